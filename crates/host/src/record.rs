//! The catalog's account of which host serves which VM.
//!
//! A host may attach a disk only in a transaction that finds the VM's [`Assignment`]. Once the
//! assignment is gone and the disks are fenced, no agent can write again, however late it wakes.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use catalog::{Catalog, CatalogError, Dump, NodeState, Record, Txn};
use disk::DiskId;
use format::Name;
use futures::future::try_join_all;
use link::Transfer;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

use crate::ousted::Ousted;
use crate::paths::RunDir;
use crate::spec::is_zero;
use crate::strays::Strays;
use crate::{Author, ForeignDisk, HostError, Nic, Unsaved, VmSpec, Waiting, Want, is_rehearsal};

/// Keeps a launch's transaction small.
const ATTACHED_AT_ONCE_MAX: usize = 512;

/// One VM that a host should be serving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// Names the flock within the site, such as `project/name`. Socket paths derive from it.
    pub flock: String,
    /// Differs from one launch to the next, so that a late request cannot touch a later launch.
    pub launch: String,
    pub host: Name,
    pub spec: VmSpec,
    /// One for each of `spec.disks`.
    pub disks: Vec<DiskId>,
    pub mode: Mode,
    /// Where to fetch the kernel and initrd from, if the site may not hold them yet.
    #[serde(default)]
    pub arriving: Option<Transfer>,
    /// The last of these names its socket. [`assign`] chooses one, but stored launches have any number.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sockets: Vec<String>,
    /// Names a paused QEMU that this launch takes over. Otherwise its QEMU is named as the launch is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guest: Option<String>,
    /// Counts the calls of [`revise`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revision: u32,
    /// Its place among the [`waves`](crate::waves) of the whole flock, which keeps the order among
    /// any few of its VMs.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub wave: usize,
    /// Its [`leaders`](crate::leaders) in the whole flock, some of whose VMs may have no host.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub leaders: BTreeSet<Name>,
    /// Changed by [`change_wants`](crate::change_wants).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub want: Want,
    /// How much longer the guest that it takes over may obey a shut-down that failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_for: Option<Duration>,
    /// Written by its host, whose run folder may be full, and may not outlive a reboot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub power_off: Option<PowerOff>,
    /// Written by its host, so that nobody goes on without the writes there while that cannot be asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub foreign_disk: Option<ForeignDisk>,
    /// The VM has run elsewhere before, so its host runs the arrival hook once it has booted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub is_arrival: bool,
}

/// Says that a guest has powered itself off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PowerOff {
    /// The [boot](Want::boot) that has ended.
    pub(crate) boot: Author,
    /// For a hooked guest, the boot of its host in which this holds. libvirt shuts its guests down
    /// with the host, and those are owed a start.
    pub(crate) only_in: Option<String>,
}

/// Who runs the guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// The agent does. Without `network` the VM's network cards are left out, as for a clone.
    Qemu { network: bool },
    /// Someone else's hypervisor does, and the agent only serves the disks.
    DisksOnly,
}

impl Record for Assignment {
    const TABLE: &str = "assignment";
}

/// Names one launch of one VM.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct VmId {
    pub flock: String,
    pub vm: Name,
    pub launch: String,
}

impl VmId {
    /// The key of its [`Assignment`]. No name holds a newline, so one flock's prefix never
    /// matches another's keys.
    pub fn key(&self) -> String {
        format!("{}\n{}", self.flock, self.vm)
    }
}

/// An assignment in brief, keyed by host: what an agent watches and what placement adds up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Load {
    pub host: Name,
    pub id: VmId,
    pub memory_bytes: u64,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revision: u32,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub want: Want,
}

impl Record for Load {
    const TABLE: &str = "host_load";
}

/// The most I/O that each disk of a project gets, keyed by the project. Every agent watches these.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskLimit {
    pub iops: Option<NonZeroU64>,
    pub bytes_per_s: Option<NonZeroU64>,
}

impl Record for DiskLimit {
    const TABLE: &str = "disk_limit";
}

/// What others need to know of a host, written by its agent and keyed by its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostFacts {
    pub memory_bytes: u64,
    /// These let a VM's URIs and console be given while the host is away.
    pub run_dir: RunDir,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub strays: Strays,
    pub consoles: PathBuf,
    /// It has a hook by which to shut `--disks-only` VMs down.
    #[serde(default)]
    pub stops_guests: bool,
    /// It has a hook that starts them. Up to 0.10.0 only `stops_guests` hints at that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starts_guests: Option<bool>,
    /// The machine's boot in which its run folder was last [stamped](RunDir::stamp).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamped_in: Option<String>,
    #[serde(default)]
    pub lacks_qemu_hook: bool,
    /// It can tell whether another hypervisor's guest writes to a disk that is not the flock's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checks_disks: bool,
    /// Drawn by each agent as it starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent: Option<u64>,
}

impl HostFacts {
    pub fn starts_guests(&self) -> bool {
        self.starts_guests.unwrap_or(self.stops_guests)
    }
}

impl Record for HostFacts {
    const TABLE: &str = "host";
}

/// The share of the processor time that a host wants which it lately gets, keyed by its name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Speed(pub f64);

impl Record for Speed {
    const TABLE: &str = "host_speed";
}

impl Assignment {
    pub(crate) fn id(&self) -> VmId {
        VmId { flock: self.flock.clone(), vm: self.spec.name.clone(), launch: self.launch.clone() }
    }

    /// Whether its guest would stay off if its host rebooted.
    pub fn stays_off(&self) -> bool {
        let holds = |it: &PowerOff| it.boot == self.want.boot && it.only_in.is_none();
        self.power_off.as_ref().is_some_and(holds)
    }

    /// Fails if its host last said that the guest writes to a disk which is not the flock's.
    pub fn require_own_disks(&self) -> Result<(), HostError> {
        let Some(disk) = self.foreign_disk.clone() else { return Ok(()) };
        Err(HostError::Unsaved { vm: self.spec.name.clone(), cause: Unsaved::Foreign(disk) })
    }

    /// Those that the agent connects.
    pub(crate) fn cards(&self) -> &[Nic] {
        if self.mode == (Mode::Qemu { network: true }) { &self.spec.nics } else { &[] }
    }

    /// Lets one agent take up the attachments that were made with this launch.
    pub(crate) fn token(&self, agent: u64) -> u64 {
        agent ^ format::Fingerprint::of_data(self.launch.as_bytes()).prefix()
    }

    pub(crate) fn guest_id(&self) -> VmId {
        VmId { launch: self.guest.as_ref().unwrap_or(&self.launch).clone(), ..self.id() }
    }

    pub(crate) async fn stands(&self, tx: &Txn) -> Result<bool, CatalogError> {
        let standing = tx.get::<Self>(&self.id().key()).await?;
        Ok(standing.is_some_and(|vm| vm.launch == self.launch))
    }

    pub(crate) fn save(&self, tx: &Txn) {
        let (host, memory_bytes) = (self.host.clone(), self.spec.memory_bytes);
        let Self { revision, want, .. } = *self;
        // A rehearsal gives its own turns.
        if want.power.is_waiting() && !is_rehearsal(&self.flock) {
            tx.put(&self.flock, &Waiting {});
        }
        tx.put(&self.load_key(), &Load { host, id: self.id(), memory_bytes, revision, want });
        tx.put(&self.id().key(), self);
    }

    pub(crate) fn load_key(&self) -> String {
        format!("{}/{}", self.host, self.id().key())
    }
}

/// Records that a host should serve this VM, which must have no assignment yet.
/// Its host follows when it notices; [`Hosts::start_in_order`](crate::Hosts::start_in_order) waits for that.
#[rpc::boxed]
pub async fn assign(tx: &Txn, mut vm: Assignment) -> Result<Assignment, CatalogError> {
    // No client of an earlier launch knows it. A guest that goes on with its memory keeps its URIs.
    vm.sockets = vec![vm.guest_id().launch];
    vm.save(tx);
    Ok(vm)
}

/// Attaches the disks of VMs that this transaction has assigned, which spares each of their hosts a commit.
/// A host attaches any others itself.
#[rpc::boxed]
pub async fn attach_disks(tx: &Txn, vms: &[Assignment]) -> Result<(), CatalogError> {
    let attach = async |(vm, id): (&Assignment, &DiskId)| {
        let (facts, _read_early) =
            tokio::join!(tx.get::<HostFacts>(&vm.host), disk::has_journal(tx, id));
        let Some(agent) = facts?.and_then(|it| it.agent) else { return Ok(()) };
        disk::attach_for(tx, id, &vm.host, vm.token(agent)).await
    };
    let disks = vms.iter().flat_map(|vm| vm.disks.iter().map(move |id| (vm, id)));
    try_join_all(Vec::from_iter(disks.take(ATTACHED_AT_ONCE_MAX).map(attach))).await.map(drop)
}

/// Records that an assignment which was read in this transaction has more disks or longer ones. Its
/// host follows when it notices; [`Hosts::refit`](crate::Hosts::refit) waits for that.
pub fn revise(tx: &Txn, vm: Assignment) {
    Assignment { revision: vm.revision + 1, ..vm }.save(tx);
}

/// The one way to take a VM from a host, given an assignment that was read in this transaction. The host ends the guest and
/// lets go of the disks when it notices, however late; [`Hosts::release`](crate::Hosts::release) waits for the disks.
#[rpc::boxed]
pub async fn unassign(tx: &Txn, vms: &[Assignment]) -> Result<(), CatalogError> {
    for vm in vms {
        tx.delete::<Load>(&vm.load_key());
        tx.delete::<Assignment>(&vm.id().key());
    }
    let others = Vec::from_iter(vms.iter().filter(|vm| Ousted::may_outlive_launch(vm)));
    let hosts = Vec::from_iter(others.iter().map(|vm| vm.host.to_string()));
    for (vm, host) in others.into_iter().zip(tx.get_many::<HostFacts>(&hosts).await?) {
        if host.is_some_and(|host| host.stops_guests) {
            tx.put(&Ousted::key(vm), &Ousted::of(vm));
        }
    }
    Ok(())
}

/// The flock's assignments, by VM name. Empty for a stopped flock.
#[rpc::boxed]
pub async fn assignments(tx: &Txn, flock: &str) -> Result<Vec<Assignment>, CatalogError> {
    let found = tx.list::<Assignment>(&format!("{flock}\n")).await?;
    Ok(found.into_iter().map(|(_, vm)| vm).collect())
}

/// Whether some guest of the flock may be writing elsewhere than to its disks, and its host could tell.
#[rpc::boxed]
pub async fn must_check_disks(tx: &Txn, flock: &str) -> Result<bool, CatalogError> {
    let others = assignments(tx, flock).await?.into_iter().filter(|vm| vm.mode == Mode::DisksOnly);
    let hosts = Vec::from_iter(BTreeSet::from_iter(others.map(|vm| vm.host.to_string())));
    Ok(tx.get_many::<HostFacts>(&hosts).await?.iter().flatten().any(|it| it.checks_disks))
}

/// The flocks that have VMs on this host. A rehearsal sees to its own clones.
#[rpc::boxed]
pub async fn flocks_on(catalog: &Catalog, host: &Name) -> Result<BTreeSet<String>, CatalogError> {
    let loads = catalog.list::<Load>(&format!("{host}/")).await?;
    Ok(loads.into_iter().map(|(_, load)| load.id.flock).filter(|it| !is_rehearsal(it)).collect())
}

/// Whether a shutdown of the flock would wait for any guest. Without a hook, none is even asked.
#[rpc::boxed]
pub async fn may_linger(tx: &Txn, flock: &str) -> Result<bool, CatalogError> {
    let vms = assignments(tx, flock).await?;
    let hosts = Vec::from_iter(vms.iter().map(|vm| vm.host.to_string()));
    let has_hook =
        tx.get_many::<HostFacts>(&hosts).await?.iter().flatten().any(|it| it.stops_guests);
    Ok(has_hook || vms.iter().any(|vm| vm.mode != Mode::DisksOnly))
}

/// How many VMs each host has been given, with those that a live move is bringing or has paused.
/// A host that is draining loses a rehearsal's clones by itself, so they do not count there.
#[rpc::boxed]
pub async fn vm_counts(catalog: &Catalog) -> Result<BTreeMap<Name, u64>, CatalogError> {
    let (loads, transits) =
        tokio::try_join!(catalog.table::<Load>(), catalog.list::<crate::Transit>(""))?;
    let moving = transits.iter().map(|(_, it)| (&it.host, &it.flock, &it.spec.name));
    let (mut moving, mut counts) = (std::collections::BTreeSet::from_iter(moving), BTreeMap::new());
    let members = catalog.members().borrow().clone();
    let is_draining = |host| members.get(host).is_some_and(|it| it.state == NodeState::Draining);
    for load in loads.values().filter(|it| !(is_rehearsal(&it.id.flock) && is_draining(&it.host))) {
        moving.remove(&(&load.host, &load.id.flock, &load.id.vm));
        *counts.entry(&load.host).or_default() += 1;
    }
    moving.into_iter().for_each(|(host, ..)| *counts.entry(host).or_default() += 1);
    Ok(counts.into_iter().map(|(host, count)| (host.clone(), count)).collect())
}

/// Withdraws every assignment from a catalog backup that is about to be restored. The VMs may have
/// been stopped, or moved to another site, since it was taken.
pub fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    for (key, vm) in dump.list::<Assignment>()? {
        dump.delete::<Load>(&vm.load_key());
        dump.delete::<Assignment>(&key);
        let has_hook = dump.get::<HostFacts>(&vm.host)?.is_some_and(|host| host.stops_guests);
        if has_hook && Ousted::may_outlive_launch(&vm) {
            dump.put(&Ousted::key(&vm), &Ousted::of(&vm));
        }
    }
    crate::transit::after_restore(dump)
}
