//! What an import has stored so far, pinned as it goes.
//!
//! An import has no root until its end. So each page is pinned before the client hears of it, and
//! the import's hold has to protect only the requests that are under way. Collection may overtake
//! it at any time, which makes those requests run again.

mod twins;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use catalog::{Dump, Record, Txn};
use format::{BLOCK_BYTES, Branch, Name, PageRef, Root};
use jiff::SignedDuration;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use site::{Hold, Pin};
use tokio::sync::oneshot;

use crate::commands::import::Import;
use crate::commands::lease::Lease;
use crate::project::{turnover, uploads};
use crate::transfer::room;
use crate::{Error, Flocks, Result};

/// This many pages of one level are listed in a page of the next, which keeps the record small.
const LOOSE_PAGES_MAX: usize = 32;
/// The highest that a page can have.
const LEVEL_MAX: u8 = 6;
/// A request that was overtaken is given this long to run again, and twice as long each time after.
const GRACE: SignedDuration = SignedDuration::from_secs(2);
const ATTEMPTS_MAX: u32 = 6;
/// What a branch page counts for against the quota. The largest fits in this many blocks.
const BRANCH_BLOCKS: u64 = 3;

/// A sealed page, after its level.
pub type Stored = (u8, PageRef);

/// The pages that one API node has pinned for one import, by level. Its pin has the same key.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Pages(BTreeMap<u8, Vec<PageRef>>);

impl Record for Pages {
    const TABLE: &str = "tally";
}

impl Pages {
    /// Returns the pages that were made to list others, which must be stored.
    fn add(&mut self, stored: impl IntoIterator<Item = Stored>) -> Vec<format::Chunk> {
        let mut lists = Vec::new();
        for (mut level, mut page) in stored {
            loop {
                let loose = self.0.entry(level).or_default();
                loose.extend((!loose.contains(&page)).then_some(page));
                if loose.len() < LOOSE_PAGES_MAX || level == LEVEL_MAX {
                    break;
                }
                level += 1;
                let list = Branch::new(level, (0..).zip(loose.drain(..)).collect());
                let (listing, chunk) = list.encode().expect("not empty");
                lists.push(chunk);
                page = listing;
            }
        }
        lists
    }

    /// With no size, none of these is taken for a disk that a transfer could use as its base.
    fn pin(&self) -> Pin {
        let roots = self.0.values().flatten().map(|&page| Root::new(0, Some(page)));
        Pin { roots: roots.collect(), covered_by: None }
    }
}

pub(crate) fn delete(tx: &Txn, project: &Name, key: &str) {
    uploads::forget(tx, project, key);
    tx.delete::<Pages>(key);
    tx.delete::<Pin>(key);
}

pub(crate) fn delete_in(dump: &mut Dump, project: &Name, key: &str) {
    uploads::forget_in(dump, project, key);
    dump.delete::<Pages>(key);
    dump.delete::<Pin>(key);
}

/// Pins the pages of one import's requests at one API node. Requests share catalog writes.
pub struct Tally {
    flocks: Flocks,
    pub import: Import,
    /// The hold as last renewed.
    hold: Mutex<Hold>,
    waiting: Mutex<Vec<Waiting>>,
    writing: tokio::sync::Mutex<()>,
    /// Set once the project's open imports hold more than its quota allows, or only reserved room is left.
    refusal: OnceLock<Error>,
}

struct Waiting {
    floor: u64,
    pages: Vec<Stored>,
    pinned: oneshot::Sender<()>,
}

impl Tally {
    /// From now on, the import keeps only what goes through [`Tally::keep`].
    #[rpc::boxed]
    pub async fn open(flocks: &Flocks, import: Import) -> Result<Self> {
        let (first, project) = (&import.hold, &import.project);
        let open = |tx: Txn| async move {
            flocks.upload_refusal(&tx, project, 0).await?.map_or(Ok(()), Err)?;
            if !first.gives_way(&tx).await? {
                first.give_way(&tx, SignedDuration::ZERO).await?;
            }
            Ok(first.renew(&tx, SignedDuration::ZERO).await?)
        };
        let hold = flocks.transact(open).await?.into();
        // Its size is not known, so an import stops once only reserved room is left.
        tokio::try_join!(
            room::require_unreserved(flocks),
            turnover::require_modest(flocks, project)
        )?;
        let (waiting, writing, refusal) = Default::default();
        Ok(Self { flocks: flocks.clone(), import, hold, waiting, writing, refusal })
    }

    /// Runs `store` at a floor that holds until the pages that it returns are pinned.
    pub async fn keep<T, E: From<Error>, F: Future<Output = Result<(T, Vec<Stored>), E>>>(
        &self,
        store: impl Fn(u64) -> F,
    ) -> Result<T, E> {
        let kept = self.try_keep(store).await;
        if kept.is_err() {
            end_grace(&self.flocks, &self.import.hold).await;
        }
        kept
    }

    /// As [`Self::keep`]. If nothing comes to be pinned, the `carried_bytes` count as stored and deleted.
    pub async fn keep_upload<T, E: From<Error>, F: Future<Output = Result<(T, Vec<Stored>), E>>>(
        &self,
        carried_bytes: u64,
        store: impl Fn(u64) -> F,
    ) -> Result<T, E> {
        self.refusal.get().cloned().map_or(Ok(()), Err)?;
        let (flocks, project) = (&self.flocks, &self.import.project);
        let mut uncounted = turnover::Uncounted { flocks, project, bytes: carried_bytes };
        let kept = self.keep(store).await.inspect(|_| uncounted.bytes = 0);
        if kept.is_err()
            && let Err(ended @ Error::NotFound(_)) = flocks.import(project, &self.import.id).await
        {
            return Err(ended.into());
        }
        kept
    }

    async fn try_keep<T, E: From<Error>, F: Future<Output = Result<(T, Vec<Stored>), E>>>(
        &self,
        store: impl Fn(u64) -> F,
    ) -> Result<T, E> {
        self.refusal.get().cloned().map_or(Ok(()), Err)?;
        for attempt in 0..ATTEMPTS_MAX {
            let floor = self.hold.lock().floor;
            let (reply, pages) = store(floor).await?;
            if pages.is_empty() || self.pin(floor, pages).await? {
                return Ok(reply);
            }
            let (first, grace) = (&self.import.hold, GRACE * (1 << attempt));
            let renew = |tx: Txn| async move { Ok(first.renew(&tx, grace).await?) };
            *self.hold.lock() = self.flocks.transact(renew).await?;
        }
        Err(Error::Unavailable("collection keeps overtaking the import; try again".into()).into())
    }

    /// Whoever's turn it is writes for all who wait. False if the pages may not have been pinned.
    async fn pin(&self, floor: u64, pages: Vec<Stored>) -> Result<bool> {
        let (pinned, mut outcome) = oneshot::channel();
        self.waiting.lock().push(Waiting { floor, pages, pinned });
        let turn = tokio::select! {
            biased;
            outcome = &mut outcome => return Ok(outcome.is_ok()),
            turn = self.writing.lock() => turn,
        };
        let hold = self.hold.lock().clone();
        let mut batch = std::mem::take(&mut *self.waiting.lock());
        batch.retain(|waiting| waiting.floor == hold.floor);
        let pages = Vec::from_iter(batch.iter().flat_map(|waiting| waiting.pages.iter().copied()));
        let record = self.flocks.transact(|tx| self.record(tx, &hold, &pages));
        let (is_pinned, room) = tokio::join!(record, room::require_unreserved(&self.flocks));
        if let Err(full @ Error::Full(_)) = room {
            _ = self.refusal.set(full);
        }
        if is_pinned? {
            batch.drain(..).for_each(|waiting| _ = waiting.pinned.send(()));
        }
        drop((batch, turn));
        Ok(outcome.await.is_ok())
    }

    async fn record(&self, tx: Txn, hold: &Hold, stored: &[Stored]) -> Result<bool> {
        let key = format!("lease/{}/{}", self.import.id, self.flocks.me);
        let (is_intact, known) = tokio::join!(hold.is_intact(&tx), tx.get::<Pages>(&key));
        if !is_intact? {
            return Ok(false);
        }
        let blocks = |&(level, page): &Stored| if level == 0 { page.blocks } else { BRANCH_BLOCKS };
        let bytes = stored.iter().map(blocks).sum::<u64>() * BLOCK_BYTES as u64;
        let project = &self.import.project;
        if let Some(refusal) = self.flocks.count_upload(&tx, project, &key, bytes).await? {
            _ = self.refusal.set(refusal);
        }
        let mut pages = match known? {
            Some(pages) => pages,
            None => {
                Lease::add_tally(&tx, &self.import.id, &key).await.map(|()| Pages::default())?
            }
        };
        self.flocks.site.put(pages.add(stored.iter().copied()), hold.floor).await?;
        tx.put(&key, &pages);
        tx.put(&key, &pages.pin());
        Ok(true)
    }
}

/// For an import whose request has failed. On a full site it may be waiting for the very collection
/// that its grace would hold up.
pub(crate) async fn end_grace(flocks: &Flocks, hold: &Hold) {
    let end = |tx: Txn| async move {
        if hold.gives_way(&tx).await? {
            hold.give_way(&tx, SignedDuration::ZERO).await?;
        }
        Ok(())
    };
    // The grace runs out by itself too.
    _ = flocks.transact(end).await;
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use format::{Fingerprint, Page, SPAN_BLOCKS};
    use futures::FutureExt;

    use super::*;
    use crate::samples::{West, name};
    use crate::{Begun, Quota};

    #[tokio::test]
    async fn an_upload_that_is_dropped_counts_as_turnover() {
        let flocks = &West::start().await.flocks;
        let (catalog, acme) = (flocks.catalog(), &name("acme"));
        catalog.put(acme, &Quota { disk_bytes: Some(1 << 20), ..Quota::default() }).await.unwrap();
        let begun = flocks.import_begin(acme, &name("shop"), Default::default()).await.unwrap();
        let Begun::Open(import) = begun else { panic!("nothing was imported before") };
        let tally = Tally::open(flocks, import).await.unwrap();
        tally.keep_upload(1, async |_| Ok::<_, Error>(((), Vec::new()))).await.unwrap();
        let storing = |_| std::future::pending::<Result<((), _)>>();
        assert!(tally.keep_upload(4096, storing).now_or_never().is_none());

        let counted = async {
            loop {
                if let Some((_, it)) = catalog.list::<turnover::Turnover>("").await.unwrap().pop() {
                    return serde_json::json!(it);
                }
            }
        };
        let counted = tokio::time::timeout(std::time::Duration::from_secs(30), counted).await;
        assert_eq!(counted.unwrap()["bytes"], 4096);
    }

    #[test]
    fn a_few_roots_lead_to_every_page() {
        let page = |n: u32| Fingerprint::of_page(&n.to_le_bytes());
        let leaves = (0..40_000).map(|n| PageRef { page: page(n), blocks: SPAN_BLOCKS as u64 });
        let mut pages = Pages::default();
        let lists = pages.add(leaves.map(|leaf| (0, leaf)));
        let lists: HashMap<_, _> = lists.into_iter().map(|list| (list.id(), list)).collect();

        let mut next = Vec::from_iter(pages.pin().roots.iter().map(|root| root.top.unwrap().page));
        assert!(next.len() < 4 * LOOSE_PAGES_MAX);
        let mut reached = HashSet::new();
        while let Some(id) = next.pop() {
            match lists.get(&id) {
                Some(list) => next.extend(Page::decode(list).unwrap().children()),
                None => _ = reached.insert(id),
            }
        }
        assert_eq!(reached, (0..40_000).map(page).collect());
    }
}
