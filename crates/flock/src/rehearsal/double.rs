//! Making and deleting the clone that stands in for a flock. Each is one transaction, so no crash leaves half.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Txn;
use format::Name;
use futures::future::try_join_all;
use host::{Assignment, Author, Mode, VmSpec, Want};
use model::failover::Need;
use model::rehearsal::RunningClone;

use crate::handover::Standing;
use crate::homes::fail_over;
use crate::protect::{self, readiness};
use crate::records::plan::End;
use crate::records::rehearsal::{Double, Findings, Part};
use crate::records::{Flock, Schedule, random_id};
use crate::transfer::open_cuts;
use crate::{Description, Error, Result};

/// What a failover would take of a flock now.
pub struct Sketch {
    description: Description,
    pub findings: Findings,
    /// Those that it would start, as the hosts are told of their clones.
    pub vms: Vec<VmSpec>,
    pub mode: Mode,
}

impl Sketch {
    /// The inner error is how the part ends, if site `me` would take nothing from site `lost`.
    pub async fn read(tx: &Txn, me: &Name, lost: &Name, part: &Part) -> Result<Result<Self, End>> {
        let Some(flock) = Flock::find_of(tx, &part.flock, &part.lineage).await? else {
            return Ok(Err(End::Skipped("its copy here has been deleted".into())));
        };
        let (schedule, damage, parties) = tokio::try_join!(
            Schedule::find(tx, &flock),
            flock.damage(tx),
            fail_over::parties(tx, lost, me)
        )?;
        if Need::of(&flock, schedule.as_ref(), None, &parties) != Some(Need::Promotion) {
            let home = &flock.standing.term.home;
            return Ok(Err(End::Skipped(format!("it lives at site {home} by now"))));
        }
        let no_copy =
            || Error::Conflict("this site has no complete copy of it without holes".into());
        let entry = flock.promotable(&damage).map(|it| it.entry);
        let entry = entry.filter(|it| it.missing_bytes == 0).ok_or_else(no_copy)?;
        open_cuts::require_closed(tx, entry).await?;
        let demand = readiness::demand(tx, &flock, Some(&entry.label.name)).await?;
        let (mode, running) = demand.map(|it| (it.mode, it.vms)).ok_or_else(no_copy)?;
        let running = BTreeSet::from_iter(running?.into_iter().map(|vm| vm.name));
        let description = flock.contents_to_boot(tx, entry).await?;
        let mut lacking = flock.wanted_vms().unwrap_or_default();
        lacking.retain(|name| description.specs().all(|vm| vm.name != *name));
        if !lacking.is_empty() {
            return Err(Error::Conflict(format!(
                "its copy lacks VM {}, which runs at home; `copy` it again",
                Vec::from_iter(lacking.iter().map(Name::as_str)).join(", ")
            )));
        }
        let running = description.specs().filter(|vm| running.contains(&vm.name));
        let vms = Vec::from_iter(running.map(|vm| as_cloned(vm, mode)));
        let age_s = protect::age_s(&flock, &entry.label, me);
        let findings = Findings {
            snapshot: Some(entry.label.name.clone()),
            age_s: age_s.map(|age| age.max(0.)),
            caveat: caveat(&vms, mode),
            ..Findings::default()
        };
        let mode = if mode == Mode::DisksOnly { mode } else { Mode::Qemu { network: false } };
        Ok(Ok(Self { description, findings, vms, mode }))
    }

    /// Creates the disks, and assigns each VM to its host.
    pub async fn cast(
        &self,
        tx: &Txn,
        me: &Name,
        part: &Part,
        hosts: &BTreeMap<Name, Name>,
    ) -> Result<Double> {
        let id = random_id();
        let mut flock = Flock::new(part.flock.clone(), id.clone(), Standing::founded(me));
        flock.set_disks(tx, &self.description, None).await?;
        let disks = flock.disks.clone().expect("they were just made");
        let shown = RunningClone { id, networks: host::networks_of(&self.vms), vms: Vec::new() };
        // A check's frames go to the first, and only a host with a card has the clone's networks.
        let mut own_hosts = Vec::from_iter(BTreeSet::from_iter(hosts.values().cloned()));
        let wired = self.vms.iter().filter(|vm| !vm.nics.is_empty());
        let wired = BTreeSet::from_iter(wired.map(|vm| &hosts[&vm.name]));
        own_hosts.sort_by_key(|host| !wired.contains(host));
        let double = Double { flock, hosts: own_hosts, shown };

        let all = Vec::from_iter(&disks.vms);
        let waves = BTreeMap::from_iter(all.iter().map(|vm| &vm.name).zip(host::waves(&all)));
        let assign = |spec: &VmSpec| {
            let mut vm = Assignment {
                flock: double.path(),
                launch: double.shown.id.clone(),
                host: hosts[&spec.name].clone(),
                // No route may follow it.
                is_arrival: false,
                disks: disks.ids(spec),
                wave: waves[&spec.name],
                leaders: host::leaders(&all, spec),
                spec: spec.clone(),
                mode: self.mode,
                arriving: None,
                sockets: Vec::new(),
                guest: None,
                revision: 0,
                want: Want::default(),
                late_for: None,
                power_off: None,
                foreign_disk: None,
            };
            vm.spec.begin_generation();
            vm.want_boot(Author::of(&double.shown.id));
            host::assign(tx, vm)
        };
        let assigned = try_join_all(Vec::from_iter(self.vms.iter().map(assign))).await?;
        host::attach_disks(tx, &assigned).await?;
        Ok(double)
    }
}

/// `mode` is that of the real failover.
fn as_cloned(vm: &VmSpec, mode: Mode) -> VmSpec {
    match mode {
        Mode::Qemu { network: true } => vm.clone(),
        Mode::Qemu { network: false } => VmSpec { nics: Vec::new(), ..vm.clone() },
        Mode::DisksOnly => VmSpec { nics: Vec::new(), memory_bytes: 0, ..vm.clone() },
    }
}

fn caveat(vms: &[VmSpec], mode: Mode) -> Option<String> {
    let untested = vms.iter().filter(|vm| vm.ready.is_none()).count();
    match mode {
        _ if vms.is_empty() => Some("it is stopped at home, so a failover starts no VM".into()),
        Mode::DisksOnly => Some("its disks were served, and no guest was started".into()),
        _ if untested == 0 => None,
        _ => Some(format!(
            "{untested} of its {} VMs have no `ready`, and counted as ready once started",
            vms.len()
        )),
    }
}

/// Deletes a part's clone, and returns the assignments that it had. Their hosts end the guests when they notice.
pub async fn dismiss(tx: &Txn, part: &mut Part) -> Result<Vec<Assignment>> {
    let Some(mut double) = part.double.take() else { return Ok(Vec::new()) };
    let vms = host::assignments(tx, &double.path()).await?;
    host::unassign(tx, &vms).await?;
    double.flock.remove_disks(tx).await?;
    if part.end.is_none() {
        part.findings = Findings::default();
    }
    Ok(vms)
}
