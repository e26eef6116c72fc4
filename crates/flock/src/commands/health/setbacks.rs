//! Work that is not advancing, though every chunk may have its copies.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use futures::future::join_all;
use link::PairedSite;
use serde::{Deserialize, Serialize};
use site::Trouble;
use tokio::time::Instant;
use utoipa::ToSchema;

use super::{describe_silence, partners, unprotected};
use crate::protect::admission::Unready;
use crate::protect::faults::{self, Faults};
use crate::protect::{lateness, readiness};
use crate::records::Flock;
use crate::{Flocks, Result};

/// A site with any of these is not `ok`, except where it says otherwise. Flocks are named `PROJECT/FLOCK`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Setbacks {
    /// Flocks with a read or a write that has waited for over 5 s.
    pub stalled_flocks: BTreeSet<String>,
    /// Flocks with a VM whose host is down or has been removed.
    pub hostless_flocks: BTreeSet<String>,
    /// Protected flocks whose newest copy is over two intervals old.
    pub late_flocks: BTreeSet<String>,
    /// Late flocks that change faster than the link can carry. Their copies go last.
    pub outrunning_flocks: BTreeSet<String>,
    /// Flocks whose schedule's last snapshot or copy failed.
    pub failing_flocks: BTreeSet<String>,
    /// Flocks here or at a partner that have no standby and no `protect --off`, or still lack their first
    /// copy. Only where their home protects no flock at all is the site `ok` beside them.
    pub unprotected_flocks: BTreeSet<String>,
    /// Running flocks whose schedule's last snapshot was taken although a guest with `freeze` was not frozen.
    pub unfrozen_flocks: BTreeSet<String>,
    /// What would fail if this site had to run all the flocks whose standby it is. It can be a minute old.
    pub unready: Vec<Unready>,
    /// Paired sites that none of this site's link nodes reaches.
    pub cut_off_sites: BTreeSet<String>,
    /// No setback: for each paired site that answers, at most how old its part of this report is.
    pub partner_age_s: BTreeMap<String, f64>,
}

impl Flocks {
    /// With the problems that name them.
    #[rpc::boxed]
    pub async fn setbacks(&self) -> Result<(Setbacks, Vec<Trouble>)> {
        let (paired, heard) =
            tokio::join!(self.catalog().list::<PairedSite>(""), partners::lately_heard(self));
        let paired = Vec::from_iter(paired?.into_iter().map(|(_, site)| site.name));
        let (heard, asked) = (heard?, Instant::now());
        let due = Vec::from_iter(paired.iter().filter(|it| !heard.contains_key(*it)).cloned());
        let (stalled, lost, (late_flocks, mut silent), cut_off, faults, unready, gaps, unfrozen) = tokio::join!(
            host::stalled_disks(self.catalog()),
            host::lost_hosts(self.catalog()),
            lateness::late(self),
            self.cut_off_sites(&due),
            Box::pin(faults::all(self, &due)),
            readiness::kept(self),
            Box::pin(unprotected::find(self, &paired, &heard)),
            Box::pin(unprotected::unfrozen(self))
        );
        let (lost, members) = (lost?, self.members());
        silent.extend(stalled.iter().filter(|it| it.1.is_none()).map(|(host, _)| host.clone()));
        let disks = Vec::from_iter(stalled.into_iter().flat_map(|(_, disks)| disks).flatten());
        let stalled_flocks = self.flocks_of(&disks).await?;

        let mut problems = Vec::from_iter(
            cut_off.iter().map(|site| Trouble::of("cut off", site, describe_silence(site))),
        );
        problems.extend(crate::homes::problems(self, &cut_off).await?);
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
        problems.extend(crate::guests::restart::report::problems(self, &lost).await?);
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
        let ((mut faults, mut unheard), unready) = (faults?, unready?);
        unheard.retain(|site| !cut_off.contains(site));
        let unheard = faults.insist(self, unheard).await;
        let mut partner_age_s = BTreeMap::new();
        for site in paired.iter().filter(|it| !unheard.contains(it) && !cut_off.contains(it)) {
            let kept = heard.get(site).inspect(|it| faults.add(it.faults.clone()));
            let age = kept.map_or(asked, |it| it.asked).elapsed();
            partner_age_s.insert(site.to_string(), age.as_secs_f64());
        }
        problems.extend(unheard.iter().map(|site| {
            let text = format!(
                "site {site} did not say in time how its schedules fare; check the link, and `status` there"
            );
            Trouble::of("silent partner", site, text)
        }));
        let Faults { failing, outrunning } = faults;
        let outrunning_flocks = &outrunning & &late_flocks;
        if !outrunning_flocks.is_empty() {
            problems.push(Trouble::new("outrunning", format!(
                "{}: changes faster than the link can carry, so its copies go last; lengthen its \
                 interval, or give the link more capacity",
                list(&outrunning_flocks)
            )));
        }
        let failing_flocks = BTreeSet::from_iter(failing.keys().cloned());
        problems.extend(failing.values().next().map(|cause| {
            let flocks = list(&failing_flocks);
            Trouble::new(
                "failing schedules",
                format!("{flocks}: the schedule's last snapshot or copy failed; {cause}"),
            )
        }));
        let (unprotected_flocks, gaps) = gaps?;
        problems.extend(gaps);
        let unfrozen_flocks = unfrozen?;
        if !unfrozen_flocks.is_empty() {
            problems.push(Trouble::new("unfrozen", format!(
                "{}: a guest could not be frozen, so the schedule's last snapshot is what a power cut \
                 would leave; `snapshot` says why",
                list(&unfrozen_flocks)
            )));
        }
        problems.extend(describe_unready(&unready));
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
            outrunning_flocks,
            failing_flocks,
            unprotected_flocks,
            unfrozen_flocks,
            unready,
            cut_off_sites: cut_off.iter().map(Name::to_string).collect(),
            partner_age_s,
        };
        Ok((setbacks, problems))
    }

    async fn cut_off_sites(&self, sites: &[Name]) -> Vec<Name> {
        let ask = async |site: &Name| {
            // A prober is asking it all the time.
            let is_known = self.link.is_cut(site) && self.outages.includes(site);
            (is_known || !self.link.answers(site).await).then(|| site.clone())
        };
        join_all(Vec::from_iter(sites.iter().map(ask))).await.into_iter().flatten().collect()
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
        for (path, flock) in self.catalog().table::<Flock>().await?.iter() {
            let Some(disks) = &flock.disks else { continue };
            let ids = disks.later_ids.values().chain([&disks.id]);
            owners.extend(ids.map(|id| (id.clone(), path.clone())));
        }
        Ok(owners)
    }
}

/// One problem for each kind, with the first flock's cause.
fn describe_unready(all: &[Unready]) -> Vec<Trouble> {
    let mut kinds = BTreeMap::new();
    for it in all {
        kinds.entry(it.kind).or_insert((it, BTreeSet::new())).1.insert(&it.flock);
    }
    let describe = |(first, flocks): (&Unready, BTreeSet<_>)| {
        let cause = if flocks.len() == 1 { first.cause.clone() } else { first.to_string() };
        let text = format!("{}: not ready for a failover to this site; {cause}", list(&flocks));
        Trouble::of("unready", format!("{:?}", first.kind), text)
    };
    kinds.into_values().map(describe).collect()
}

pub(super) fn list(names: &BTreeSet<impl ToString>) -> String {
    Vec::from_iter(names.iter().map(ToString::to_string)).join(", ")
}
