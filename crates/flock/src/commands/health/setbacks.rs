//! Work that is not advancing, though every chunk may have its copies.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use futures::future::join_all;
use link::PairedSite;
use serde::{Deserialize, Serialize};
use site::Trouble;
use utoipa::ToSchema;

use super::describe_silence;
use crate::protect::lateness;
use crate::records::Flock;
use crate::{Flocks, Result};

/// A site with any of these is not `ok`. Flocks are named `PROJECT/FLOCK`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Setbacks {
    /// Flocks with a read or a write that has waited for over 5 s.
    pub stalled_flocks: BTreeSet<String>,
    /// Flocks with a VM whose host is down or has been removed.
    pub hostless_flocks: BTreeSet<String>,
    /// Protected flocks whose newest copy is over two intervals old.
    pub late_flocks: BTreeSet<String>,
    /// Paired sites that none of this site's link nodes reaches.
    pub cut_off_sites: BTreeSet<String>,
}

impl Flocks {
    /// With the problems that name them.
    pub async fn setbacks(&self) -> Result<(Setbacks, Vec<Trouble>)> {
        let (stalled, lost, (late_flocks, mut silent), cut_off) = tokio::join!(
            host::stalled_disks(self.catalog()),
            host::lost_hosts(self.catalog()),
            lateness::late(self),
            self.cut_off_sites()
        );
        let (lost, cut_off, members) = (lost?, cut_off?, self.members());
        silent.extend(stalled.iter().filter(|it| it.1.is_none()).map(|(host, _)| host.clone()));
        let disks = Vec::from_iter(stalled.into_iter().flat_map(|(_, disks)| disks).flatten());
        let stalled_flocks = self.flocks_of(&disks).await?;

        let mut problems = Vec::from_iter(
            cut_off.iter().map(|site| Trouble::of("cut off", site, describe_silence(site))),
        );
        problems.extend(lost.iter().map(|(host, flocks)| {
            let (fate, cure) = match members.get(host) {
                Some(_) => ("down", "start it, or `launch` each flock"),
                None => ("removed", "`launch` each flock"),
            };
            Trouble::of(
                "lost host",
                host,
                format!(
                    "{host}: {fate}, with VMs of {}; {cure} to run them elsewhere",
                    list(flocks)
                ),
            )
        }));
        if !stalled_flocks.is_empty() {
            problems.push(Trouble::new("stalled disks", format!(
                "{}: reads or writes have waited for over {} s; check the storage nodes, and the \
                 link if the flock is still arriving",
                list(&stalled_flocks),
                disk::STALL_AFTER.as_secs()
            )));
        }
        if !late_flocks.is_empty() {
            problems.push(Trouble::new(
                "late copies",
                format!(
                    "{}: the protected copy is late; `show` at the flock's home says why",
                    list(&late_flocks)
                ),
            ));
        }
        if !silent.is_empty() {
            problems.push(Trouble::of(
                "silent",
                list(&silent),
                format!(
                    "{}: up, but did not answer {}; check the network between them",
                    list(&silent),
                    self.me
                ),
            ));
        }
        let setbacks = Setbacks {
            stalled_flocks,
            hostless_flocks: lost.into_values().flatten().collect(),
            late_flocks,
            cut_off_sites: cut_off.iter().map(Name::to_string).collect(),
        };
        Ok((setbacks, problems))
    }

    async fn cut_off_sites(&self) -> Result<Vec<Name>> {
        let ask = async |(_, site): (String, PairedSite)| {
            // A prober is asking it all the time.
            let is_known = self.link.is_cut(&site.name) && self.outages.includes(&site.name);
            (is_known || !self.link.answers(&site.name).await).then_some(site.name)
        };
        let asks = Vec::from_iter(self.catalog().list("").await?.into_iter().map(ask));
        Ok(join_all(asks).await.into_iter().flatten().collect())
    }

    async fn flocks_of(&self, disks: &[disk::DiskId]) -> Result<BTreeSet<String>> {
        if disks.is_empty() {
            return Ok(BTreeSet::new());
        }
        let owners = self.disk_owners().await?;
        Ok(disks.iter().filter_map(|id| owners.get(id.rsplitn(3, '/').last()?)).cloned().collect())
    }

    /// The flocks, by what comes before `/VM/DISK` in the ids of their disks.
    pub(super) async fn disk_owners(&self) -> Result<BTreeMap<String, String>> {
        let mut owners = BTreeMap::new();
        for (path, flock) in self.catalog().list::<Flock>("").await? {
            let Some(disks) = flock.disks else { continue };
            let ids = disks.later_ids.into_values().chain([disks.id]);
            owners.extend(ids.map(|id| (id, path.clone())));
        }
        Ok(owners)
    }
}

fn list(names: &BTreeSet<impl ToString>) -> String {
    Vec::from_iter(names.iter().map(ToString::to_string)).join(", ")
}
