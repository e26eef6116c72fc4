//! `ls` and `show`.

use std::collections::{BTreeSet, HashMap};

use format::Name;

use crate::description::idle_view;
use crate::guests::vms;
use crate::lock::Locks;
use crate::protect::{self, deletion};
use crate::records::{Entry, Flock, Key, Schedule};
use crate::{FlockList, FlockState, FlockSummary, FlockView, Flocks, Result, SnapshotView, VmView};

impl Flocks {
    /// With no `project`, everyone's.
    #[rpc::boxed]
    pub async fn list(&self, project: Option<&Name>) -> Result<FlockList> {
        let prefix = &project.map(|project| format!("{project}/")).unwrap_or_default();
        let catalog = self.catalog();
        let (flocks, schedules, lost) = tokio::try_join!(
            catalog.list::<Flock>(prefix),
            catalog.list::<Schedule>(prefix),
            host::lost_hosts(catalog)
        )?;
        let damage = protect::Damages::read(self).await?;
        let hostless = BTreeSet::from_iter(lost.into_values().flatten());
        let schedules: HashMap<_, _> = schedules.into_iter().collect();
        let summarise = |(path, flock): (String, Flock)| FlockSummary {
            project: flock.key.project.to_string(),
            name: flock.key.to_string(),
            state: state(&flock, hostless.contains(&path)),
            home: flock.standing.term.home.to_string(),
            deleted_at_home: schedules.get(&path).is_some_and(|it| it.plan.says_deleted(&flock)),
            priority: flock.priority,
            at_home: at_home(&flock),
            copy_age_s: protect::copy_age_s(
                schedules.get(&path),
                &flock,
                damage.of(&path),
                &self.name,
            ),
            unprotected: protect::lack(schedules.get(&path), &flock, &self.name),
            vm_count: match &flock.disks {
                Some(disks) => disks.vms.len(),
                None => flock.latest().map_or(0, |entry| entry.vm_count),
            },
            snapshot_count: flock.shown().count(),
            depends_on_source: flock.arriving().is_some(),
        };
        Ok(FlockList { flocks: flocks.into_iter().map(summarise).collect() })
    }

    /// Describes a snapshot or else the present state, which for a copy is its newest complete snapshot.
    #[rpc::boxed]
    pub async fn show(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<FlockView> {
        let key = &Key::new(project, flock);
        let read = |tx| async move {
            let (flock, locks) = tokio::try_join!(Flock::load(&tx, key), Locks::of(&tx, key))?;
            let entry = match (snapshot, &flock.disks) {
                (Some(name), _) => Some(flock.entry(name)?.clone()),
                (None, Some(_)) => None,
                (None, None) => flock.latest().ok().cloned(),
            };
            let (specs, assigned) = match (&entry, &flock.disks) {
                (Some(entry), _) => {
                    (flock.contents(&tx, entry).await?.specs().cloned().collect(), Vec::new())
                }
                (None, Some(disks)) => {
                    (disks.vms.clone(), host::assignments(&tx, &key.path()).await?)
                }
                (None, None) => (Vec::new(), Vec::new()),
            };
            let protection = self.protection(&tx, &flock).await?;
            let deleted_at_home = deletion::is_deleted(&tx, &flock).await?;
            Ok((entry, flock, locks, specs, assigned, protection, deleted_at_home))
        };
        let (entry, flock, locks, specs, assigned, protection, deleted_at_home) =
            self.transact(read).await?;
        let off = flock.off();
        let statuses = self.hosts.status(&assigned).await;
        let members = self.catalog().members_loaded().await.borrow().clone();
        let vm = |spec: &host::VmSpec| match statuses.iter().find(|status| status.name == spec.name)
        {
            Some(status) => vms::view(status.clone()),
            None => {
                let is_off = entry.is_none() && off.contains(&spec.name);
                VmView { state: is_off.then(|| "stopped".into()), ..idle_view(spec) }
            }
        };
        let missing_bytes = match &entry {
            Some(entry) => entry.missing_bytes,
            None => self.missing_bytes(&flock).await?,
        };
        let snapshot_view = |entry| snapshot_view(entry, &locks);
        Ok(FlockView {
            missing_bytes,
            name: key.to_string(),
            snapshot: entry.as_ref().map(|entry| entry.label.name.to_string()),
            state: state(&flock, assigned.iter().any(|vm| !members.is_running(&vm.host))),
            home: flock.standing.term.home.to_string(),
            deleted_at_home,
            priority: flock.priority,
            at_home: at_home(&flock),
            depends_on_source: entry
                .as_ref()
                .map_or(flock.arriving().is_some(), |entry| entry.arriving.is_some()),
            job: flock.moving.clone().or(flock.arriving().map(|transfer| transfer.id.clone())),
            vms: specs.iter().map(|spec| vm(spec).with_settings(spec)).collect(),
            firmware_vars: Some(Vec::from_iter(
                specs
                    .iter()
                    .filter_map(|vm| Some(format!("{}/{}", vm.name, vm.firmware_vars.as_ref()?))),
            )),
            large_sectors: specs
                .iter()
                .flat_map(|vm| vm.large_sectors.iter().map(|disk| format!("{}/{disk}", vm.name)))
                .collect(),
            snapshots: flock.shown().map(snapshot_view).collect(),
            arriving: flock
                .snapshots
                .iter()
                .filter(|entry| entry.arriving.is_some())
                .map(snapshot_view)
                .collect(),
            protection,
        })
    }
}

/// A flock that is being fenced counts as running until its disks are.
pub fn state(flock: &Flock, has_lost_host: bool) -> FlockState {
    match (&flock.disks, flock.mode()) {
        (None, _) => FlockState::Copy,
        (Some(_), None) => FlockState::Stopped,
        (Some(_), Some(_)) if has_lost_host => FlockState::Unknown,
        (Some(_), Some(_)) => FlockState::Running,
    }
}

fn at_home(flock: &Flock) -> Option<crate::Manner> {
    flock.manner().filter(|_| !flock.standing.live)
}

fn snapshot_view(entry: &Entry, locks: &Locks) -> SnapshotView {
    SnapshotView {
        name: entry.label.name.to_string(),
        created: entry.label.created,
        logical_bytes: entry.logical_bytes,
        missing_bytes: entry.missing_bytes,
        unfrozen: entry.label.is_unfrozen,
        locked_until: locks.until(entry),
    }
}
