//! `verify`: every copy of every chunk is read and hashed on the node that stores it.
//!
//! The node that was asked walks the maps from the top and deals pages out to all link nodes. No
//! data crosses the network, and that node remembers only one fingerprint for each 4 MiB.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use catalog::Role;
use format::{BLOCK_BYTES, Fingerprint, Name, Page, Root};
use futures::{StreamExt, stream};
use rpc::{Method, Router};
use serde::{Deserialize, Serialize};
use site::Site;

use crate::flocks::heir;
use crate::records::Key;
use crate::{Export, Flocks, Result, Verified};

/// Up to 64 MiB of data, in all its copies.
const PAGES_PER_CALL: usize = 16;
const CALLS_PER_NODE: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const RENEW_PERIOD: Duration = Duration::from_secs(600);

#[derive(Clone, Serialize, Deserialize)]
struct Check {
    pages: Vec<Fingerprint>,
}

impl Method for Check {
    const NAME: &str = "flock.verify.v1";
    type Reply = Result<Checked>;
}

#[derive(Default, Serialize, Deserialize)]
struct Checked {
    /// For each page, in order.
    pages: Vec<Found>,
    /// How many pages and chunks have each number of good copies.
    copies: BTreeMap<u8, u64>,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
enum Found {
    Branch(Vec<Fingerprint>),
    Whole,
    Damaged,
}

pub fn serve(flocks: &Flocks, router: &Router) {
    let site = flocks.site.bulk();
    router.handle(move |_, request: Check| {
        let site = site.clone();
        async move { check(&site, &request.pages).await }
    });
}

async fn check(site: &Site, ids: &[Fingerprint]) -> Result<Checked> {
    let found = site.find(ids).await?;
    let pages: Vec<_> = found.iter().map(|chunk| Page::decode(chunk.as_ref()?).ok()).collect();
    let mut sizes: BTreeMap<_, _> = ids.iter().map(|id| (*id, 0)).collect();
    for page in &pages {
        if let Some(Page::Leaf(leaf)) = page {
            let size = |blocks| u64::from(blocks) * BLOCK_BYTES as u64;
            sizes.extend(
                leaf.extents.iter().map(|extent| (extent.chunk, size(extent.chunk_blocks))),
            );
        }
    }
    let all: Vec<_> = sizes.keys().copied().collect();
    let copies: HashMap<_, _> =
        site.copies(&all).await?.into_iter().zip(all).map(|(count, id)| (id, count)).collect();
    let judge = |page: Option<Page>| match page {
        Some(page @ Page::Branch(_)) => Found::Branch(page.children().into_iter().collect()),
        Some(Page::Leaf(leaf)) if leaf.extents.iter().all(|extent| copies[&extent.chunk] > 0) => {
            Found::Whole
        }
        _ => Found::Damaged,
    };
    let mut checked = Checked {
        pages: pages.into_iter().map(judge).collect(),
        bytes: sizes.values().sum(),
        ..Checked::default()
    };
    copies.values().for_each(|count| *checked.copies.entry(*count).or_default() += 1);
    Ok(checked)
}

impl Flocks {
    /// Damage is reported in the reply (`ok` is false), not as an error.
    pub async fn verify(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<Verified> {
        let export = self.pin_state(&Key::new(project, flock), snapshot, false).await?;
        let (flocks, project, id) = (self.clone(), project.clone(), export.id.clone());
        let (walking, mut walked) = tokio::sync::oneshot::channel::<()>();
        // Apart from the walk, so that the pin goes even if the client does.
        let lease = tokio::spawn(async move {
            while tokio::time::timeout(RENEW_PERIOD, &mut walked).await.is_err() {
                let _ = flocks.export(&project, &id).await;
            }
            flocks.export_end(&project, &id).await
        });
        let verified = self.verify_all(flock, &export).await;
        drop(walking);
        let _ = lease.await;
        verified
    }

    async fn verify_all(&self, flock: &Name, export: &Export) -> Result<Verified> {
        let mut report = Verified {
            flock: flock.to_string(),
            snapshot: export.snapshot.clone(),
            ..Default::default()
        };
        let mut leaves = HashMap::new();
        let mut roots: Vec<(String, Root)> = Vec::new();
        for (vm, disk, image) in export.description.images() {
            roots.push((format!("{vm}/{disk}"), image.root));
            roots.extend(
                image.profile.map(|profile| (format!("{vm}/{disk} (boot profile)"), profile)),
            );
        }
        for spec in export.description.specs() {
            let boot = [("kernel", spec.kernel), ("initrd", spec.initrd)];
            let files = spec.files.iter().map(|(name, root)| (name.as_str(), Some(*root)));
            let named = boot.into_iter().chain(files);
            roots.extend(
                named.filter_map(|(name, root)| Some((format!("{}/{name}", spec.name), root?))),
            );
        }
        for (name, root) in roots {
            if !self.verify_root(root, &mut leaves, &mut report).await? {
                report.damaged.push(name);
            }
        }
        report.chunks = report.copies.iter().sum();
        report.missing = report.copies.first().copied().unwrap_or(0);
        report.copies_min = report.copies.iter().position(|count| *count > 0).unwrap_or(0) as u8;
        report.ok = report.damaged.is_empty() && report.missing == 0;
        Ok(report)
    }

    /// Whether the root is whole. `leaves` says that of each leaf that has been checked.
    async fn verify_root(
        &self,
        root: Root,
        leaves: &mut HashMap<Fingerprint, bool>,
        report: &mut Verified,
    ) -> Result<bool> {
        let mut whole = true;
        let mut level: Vec<_> = root.top.map(|top| top.page).into_iter().collect();
        while !level.is_empty() {
            level.sort_unstable();
            level.dedup();
            level.retain(|page| leaves.get(page).inspect(|good| whole &= **good).is_none());
            let calls: Vec<_> =
                level.chunks(PAGES_PER_CALL).map(|pages| Check { pages: pages.to_vec() }).collect();
            let in_flight = self.members().up_with_role(Role::Link).count().max(1) * CALLS_PER_NODE;
            let mut replies =
                stream::iter(calls).map(|call| self.deal(call)).buffer_unordered(in_flight);
            level.clear();
            while let Some((call, checked)) = replies.next().await.transpose()? {
                report.bytes += checked.bytes;
                for (copies, count) in checked.copies {
                    report.copies.resize(report.copies.len().max(usize::from(copies) + 1), 0);
                    report.copies[usize::from(copies)] += count;
                }
                for (page, found) in call.pages.into_iter().zip(checked.pages) {
                    match found {
                        Found::Branch(children) => level.extend(children),
                        leaf => {
                            whole &= *leaves.entry(page).or_insert(matches!(leaf, Found::Whole))
                        }
                    }
                }
            }
        }
        Ok(whole)
    }

    /// Has some link node do the check, or this one if that node does not answer.
    async fn deal(&self, call: Check) -> Result<(Check, Checked)> {
        let peer = heir(&self.members(), &call.pages[0].to_string()).map(|node| node.peer());
        let reply = match peer.filter(|peer| peer.name != self.me) {
            Some(peer) => self.site.endpoint().call(&peer, &call, CALL_TIMEOUT).await.ok(),
            None => None,
        };
        let checked = match reply {
            Some(Ok(checked)) => checked,
            _ => check(&self.site.bulk(), &call.pages).await?,
        };
        Ok((call, checked))
    }
}
