//! One row for each flock, with how well it is protected.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Overview;
use crate::commands::show;
use crate::protect::{self, Damages};
use crate::records::Flock;
use crate::records::inventory::Cover;
use crate::{FlockState, Priority, Result, Unprotected};

/// What would be left of a flock if its home were lost. The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// Its standby has no complete copy yet.
    NoCopy,
    Late,
    /// No schedule copies it, and nobody chose that.
    NoStandby,
    Fresh,
    /// Someone chose to have no copy.
    Waived,
    /// It is a copy that no schedule renews here.
    Unscheduled,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct FlockRow {
    pub project: String,
    pub name: String,
    pub state: FlockState,
    pub home: String,
    pub priority: Priority,
    pub vm_count: usize,
    pub snapshot_count: usize,
    /// The non-zero bytes of its newest snapshot.
    pub logical_bytes: u64,
    /// Those of all its snapshots here.
    pub history_bytes: u64,
    pub depends_on_source: bool,
    pub safety: Safety,
    /// The site that a schedule copies it to.
    pub standby: Option<String>,
    /// As `copy_age_s` in `ls`.
    pub age_s: Option<f64>,
    /// The age at which its copy is late.
    pub promise_s: Option<f64>,
    /// Those of `stalled`, `failing`, `outrunning`, `unfrozen` and `unready` that `status` says of it.
    pub troubles: Vec<&'static str>,
    #[serde(skip)]
    record: Arc<Flock>,
}

impl FlockRow {
    pub fn path(&self) -> String {
        self.record.key.path()
    }

    /// Whether the word is in `PROJECT/FLOCK`, or in the name of one of its VMs.
    pub fn mentions(&self, word: &str) -> bool {
        let mut vms = self.record.disks.iter().flat_map(|disks| &disks.vms);
        self.path().contains(word) || vms.any(|vm| vm.name.as_str().contains(word))
    }

    pub fn runs_on(&self, host: &str) -> bool {
        let mut launched = self.record.disks.iter().flat_map(|disks| disks.launched());
        launched.any(|vm| self.record.hosts.get(&vm.name).is_some_and(|it| it.as_str() == host))
    }
}

impl Overview<'_> {
    /// By project and name, and with no `troubles` yet.
    #[rpc::boxed]
    pub async fn flocks(&self) -> Result<Vec<FlockRow>> {
        let (flocks, me) = (self.0, &self.0.name);
        let (records, schedules, lost) = tokio::try_join!(
            flocks.catalog().table::<Flock>(),
            flocks.board.schedules.now(),
            host::lost_hosts(flocks.catalog())
        )?;
        let (damage, exposures) = tokio::try_join!(Damages::read(flocks), flocks.exposures())?;
        let hostless = BTreeSet::from_iter(lost.into_values().flatten());
        let row = |(path, flock): (&String, &Arc<Flock>)| {
            let schedule = schedules.get(path).map(|it| &**it);
            let age_s = protect::copy_age_s(schedule, flock, damage.of(path), me);
            let standby = match Cover::of(flock, schedule.map(|it| &it.plan)) {
                Cover::Standby(site) if flock.standing.live || site == *me => Some(site),
                _ => None,
            };
            let exposure = exposures.get(path).filter(|_| standby.is_some());
            let safety = match (protect::lack(schedule, flock, me), exposure) {
                (Some(Unprotected::NoStandby), _) => Safety::NoStandby,
                (Some(Unprotected::NoCopy), _) => Safety::NoCopy,
                (Some(Unprotected::Late), _) => Safety::Late,
                (None, Some(_)) if age_s.is_none() => Safety::NoCopy,
                (None, Some(exposure)) if exposure.is_late() => Safety::Late,
                (None, _) if !flock.standing.live && exposure.is_none() => Safety::Unscheduled,
                (None, _) if standby.is_some() => Safety::Fresh,
                (None, _) => Safety::Waived,
            };
            let newest = flock.latest().ok();
            FlockRow {
                project: flock.key.project.to_string(),
                name: flock.key.to_string(),
                state: show::state(flock, hostless.contains(path)),
                home: flock.standing.term.home.to_string(),
                priority: flock.priority,
                vm_count: match &flock.disks {
                    Some(disks) => disks.vms.len(),
                    None => newest.map_or(0, |entry| entry.vm_count),
                },
                snapshot_count: flock.shown().count(),
                logical_bytes: newest.map_or(0, |entry| entry.logical_bytes),
                history_bytes: flock.shown().map(|entry| entry.logical_bytes).sum(),
                depends_on_source: flock.arriving().is_some(),
                safety,
                standby: standby.map(|site| site.to_string()),
                age_s,
                promise_s: exposure.map(|it| it.promise_s()),
                troubles: Vec::new(),
                record: flock.clone(),
            }
        };
        Ok(records.iter().map(row).collect())
    }
}
