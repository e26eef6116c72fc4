//! Which host gets which VM. A node follows what it needs from its first choice on, so later ones
//! read nothing from the catalog.

mod ledger;
mod prospect;
mod room;
mod rule;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{Catalog, Mirror, Node, NodeState, Record, Role};
use format::Name;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::ledger::{Ledger, Seat, Table, Vm};
pub use self::prospect::Spare;
use self::room::Shortage;
pub use self::room::{AskRoom, NoRoom, Room};
use self::rule::{Candidate, place};
use crate::client::{SHORT_PATIENCE, by_host};
use crate::record::{HostFacts, Load, Speed};
use crate::{
    Assignment, Hardware, HostError, Hosts, Mode, Transit, VmSpec, VmState, VmStatus, wire,
};

/// For a host's shortage to show in the catalog.
const REPORT_WAIT: Duration = Duration::from_secs(5);

/// Each VM's host.
type Placed = BTreeMap<Name, Name>;

/// What a node keeps in order to place VMs.
#[derive(Default)]
pub struct Placer(OnceCell<View>);

struct View {
    facts: Mirror<HostFacts>,
    speeds: Mirror<Speed>,
    rooms: Mirror<Room>,
    ledger: Arc<Mutex<Ledger>>,
    _following: [AbortOnDropHandle<()>; 2],
}

impl View {
    async fn open(catalog: &Catalog) -> Self {
        let ledger = Arc::default();
        let of_load = |Load { host, id, memory_bytes, .. }| {
            let is_real = !crate::is_rehearsal(&id.flock);
            is_real.then_some(((id.flock, id.vm), Seat { host, bytes: memory_bytes }))
        };
        let of_transit = |Transit { host, flock, spec, landing, .. }| {
            landing.map(|_| ((flock, spec.name), Seat { host, bytes: spec.memory_bytes }))
        };
        let (facts, speeds, rooms, loads, transits) = tokio::join!(
            catalog.mirror(""),
            catalog.mirror(""),
            catalog.mirror(""),
            follow(catalog, &ledger, Table::Loads, of_load),
            follow(catalog, &ledger, Table::Transits, of_transit),
        );
        Self { facts, speeds, rooms, ledger, _following: [loads, transits] }
    }
}

/// Returns once the ledger has the table, and keeps it up to date.
async fn follow<R: Record + Send + 'static>(
    catalog: &Catalog,
    ledger: &Arc<Mutex<Ledger>>,
    table: Table,
    seat: fn(R) -> Option<(Vm, Seat)>,
) -> AbortOnDropHandle<()> {
    let (ledger, mut changes) = (ledger.clone(), catalog.changes::<R>(""));
    let apply = move |(is_whole, rows): (bool, Vec<(String, Option<R>)>)| {
        let mut ledger = ledger.lock();
        if is_whole {
            ledger.clear(table);
        }
        rows.into_iter().for_each(|(key, row)| ledger.record(table, key, row.and_then(seat)));
    };
    apply(changes.next().await);
    AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            apply(changes.next().await);
        }
    }))
}

/// Chooses hosts for one flock's VMs. A choice counts as load until it is recorded or made again.
#[derive(Clone, Copy)]
pub struct Placing<'a> {
    hosts: &'a Hosts,
    flock: &'a str,
    last_hosts: Option<&'a Placed>,
    was_hooked: bool,
    shunned: Option<&'a BTreeMap<Name, BTreeSet<Name>>>,
}

impl<'a> Placing<'a> {
    /// Another hypervisor's VM needs a host whose hook starts it if its last host here has one, or with none if the flock `was_hooked`.
    pub fn after(self, last_hosts: &'a Placed, was_hooked: bool) -> Self {
        Self { last_hosts: Some(last_hosts), was_hooked, ..self }
    }

    /// These hosts have failed to start these VMs, and so count as unable.
    pub fn shunning(self, shunned: &'a BTreeMap<Name, BTreeSet<Name>>) -> Self {
        Self { shunned: Some(shunned), ..self }
    }
}

impl Hosts {
    /// `flock` is as in [`Assignment::flock`](crate::Assignment::flock).
    pub fn placing<'a>(&'a self, flock: &'a str) -> Placing<'a> {
        Placing { hosts: self, flock, last_hosts: None, was_hooked: false, shunned: None }
    }

    /// Those of these VMs that `host` has not started, if it says that it is near a limit. This node
    /// then chooses it no more.
    #[rpc::boxed]
    pub async fn refused(&self, host: &Name, vms: &[Assignment]) -> Vec<Assignment> {
        let is_short = |room: &Room| room.shortage.is_some();
        if !self.call(host, &AskRoom, SHORT_PATIENCE).await.as_ref().is_ok_and(is_short) {
            return Vec::new();
        }
        let mut rooms = self.view().await.rooms.clone();
        let shown = rooms.wait_for(|rooms| rooms.get(host.as_str()).is_some_and(is_short));
        drop(timeout(REPORT_WAIT, shown).await);
        let mut own = Vec::from_iter(vms.iter().filter(|vm| vm.host == *host).cloned());
        let mut statuses = self.status(&own).await.into_iter();
        let has_no_guest =
            |it: VmStatus| it.is_unbegun && matches!(it.state, VmState::Starting | VmState::Off);
        own.retain(|vm| statuses.next().is_some_and(has_no_guest) && vm.guest.is_none());
        own
    }

    /// Whether any of these hosts has a hook that starts other hypervisors' guests.
    pub async fn start_guests(&self, hosts: &[&Name]) -> bool {
        let facts = self.view().await.facts.borrow().clone();
        hosts.iter().any(|host| facts.get(host.as_str()).is_some_and(HostFacts::starts_guests))
    }

    async fn view(&self) -> &View {
        self.placer.0.get_or_init(|| Box::pin(View::open(self.site.catalog()))).await
    }
}

impl Placing<'_> {
    /// Picks a host for each VM, by name. A VM stays on the host given in `earlier` if that one is
    /// up, active and not crowded, which keeps its warm cache. The rest go to the least loaded.
    pub async fn choose(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
    ) -> Result<BTreeMap<Name, Name>, HostError> {
        let choose = |hosts: Vec<Candidate>, placers| {
            place(vms, earlier, &hosts, placers, |_, _| true).ok_or_else(|| no_room(&hosts))
        };
        self.decide(vms, choose).await?
    }

    /// Fails if there are hosts, and they have no room for these VMs. It reserves none.
    pub async fn require_room(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
    ) -> Result<(), HostError> {
        let look = |hosts: Vec<Candidate>, placers| {
            let is_full =
                !hosts.is_empty() && place(vms, earlier, &hosts, placers, |_, _| true).is_none();
            Err(is_full.then(|| no_room(&hosts)))
        };
        self.decide(vms, look).await?.err().flatten().map_or(Ok(()), Err)
    }

    /// As [`choose`](Self::choose), among the hosts that know of no obstacle to starting the VM.
    /// The inner error says why some VM can start on none. A host that does not answer is taken
    /// to be able.
    pub async fn choose_able(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
        mode: Mode,
    ) -> Result<Result<BTreeMap<Name, Name>, String>, HostError> {
        let mut refusals = self.known_refusals(vms, mode).await;
        loop {
            let fits = |vm: &VmSpec, host: &Name| {
                refusals.get(&vm.name).is_none_or(|by_host| !by_host.contains_key(host))
            };
            let choose =
                |hosts: Vec<_>, placers| place(vms, earlier, &hosts, placers, fits).ok_or(hosts);
            let placed = match self.decide(vms, choose).await? {
                Ok(placed) => placed,
                Err(hosts) => {
                    let is_refused = |by: &BTreeMap<_, _>| {
                        !hosts.is_empty() && hosts.iter().all(|it| by.contains_key(&it.name))
                    };
                    let (vm, (host, cause)) = (refusals.iter().find(|(_, by)| is_refused(by)))
                        .and_then(|(vm, by_host)| Some((vm, by_host.first_key_value()?)))
                        .ok_or_else(|| no_room(&hosts))?;
                    return Ok(Err(format!("no host can start VM {vm}; {host} says that {cause}")));
                }
            };
            let Mode::Qemu { network } = mode else { return Ok(Ok(placed)) };
            let mut checks = Vec::new();
            for (host, vms) in by_host(vms, |vm| placed[&vm.name].clone()) {
                checks.push(async move {
                    let check = wire::CheckStart::new(&vms, network);
                    let causes =
                        self.hosts.call(&host, &check, SHORT_PATIENCE).await.unwrap_or_default();
                    (host, vms, causes)
                });
            }
            let mut is_agreed = true;
            for (host, vms, causes) in join_all(checks).await {
                for (vm, cause) in vms.iter().zip(causes) {
                    let Some(cause) = cause else { continue };
                    refusals.entry(vm.name.clone()).or_default().insert(host.clone(), cause);
                    is_agreed = false;
                }
            }
            if is_agreed {
                return Ok(Ok(placed));
            }
        }
    }

    /// For each VM, the hosts that need not be asked, with what they would say.
    async fn known_refusals(
        &self,
        vms: &[VmSpec],
        mode: Mode,
    ) -> BTreeMap<Name, BTreeMap<Name, String>> {
        let facts = self.hosts.view().await.facts.borrow().clone();
        let hookless =
            facts.iter().filter(|(_, host)| mode == Mode::DisksOnly && !host.starts_guests());
        let hookless = Vec::from_iter(hookless.filter_map(|(host, _)| Name::new(host).ok()));
        let of = |vm: &VmSpec| {
            let last = self.last_hosts.and_then(|it| facts.get(it.get(&vm.name)?.as_str()));
            let needs_hook = last.map_or(self.was_hooked, HostFacts::starts_guests);
            let hookless = if needs_hook { &hookless[..] } else { &[] };
            let failed = self.shunned.and_then(|it| it.get(&vm.name)).into_iter().flatten();
            let causes = (failed.map(|host| (host, "it has failed to start it"))).chain(
                hookless.iter().map(|host| (host, "it has no hook to start the guest with")),
            );
            (vm.name.clone(), causes.map(|(host, cause)| (host.clone(), cause.into())).collect())
        };
        vms.iter().map(of).collect()
    }

    /// As [`choose_able`](Self::choose_able), but leaves a refusal to the host that the VM then gets.
    pub async fn prefer_able(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
        mode: Mode,
    ) -> Result<BTreeMap<Name, Name>, HostError> {
        let forgiving =
            self.shunned.filter(|it| !it.is_empty()).map(|_| Self { shunned: None, ..*self });
        for placing in [*self].into_iter().chain(forgiving) {
            if let Ok(placed) = placing.choose_able(vms, earlier, mode).await? {
                return Ok(placed);
            }
        }
        let members = self.hosts.site.catalog().members().borrow().clone();
        let all = Vec::from_iter(members.with_role(Role::Host).map(|host| &host.name));
        // A host without a hook would refuse nothing, and start nothing.
        if mode == Mode::DisksOnly && self.hosts.start_guests(&all).await {
            return Err(HostError::NoHookedHosts);
        }
        self.choose(vms, earlier).await
    }

    /// As [`choose`](Self::choose), for guests that come with their memory and so need all of it at
    /// once. Refused if that would promise more memory than some host has.
    pub async fn choose_with_room(
        &self,
        vms: &[VmSpec],
        earlier: &BTreeMap<Name, Name>,
        leaving: Option<&Name>,
        hardware: &BTreeMap<Name, Hardware>,
    ) -> Result<Result<Placed, NoRoom>, HostError> {
        let facts = self.hosts.view().await.facts.borrow().clone();
        let has_hook =
            |host: &Candidate| facts.get(host.name.as_str()).is_some_and(|it| !it.lacks_qemu_hook);
        let choose = |mut hosts: Vec<Candidate>, placers| {
            hosts.retain(|host| Some(&host.name) != leaving);
            let shortage = hosts.first().ok_or(NoRoom::Hosts)?.room.shortage;
            hosts.retain(|host| host.room.shortage.is_none());
            if hosts.is_empty() && shortage == Some(Shortage::Descriptors) {
                return Err(NoRoom::Descriptors);
            }
            // If none has, the one that is chosen says so.
            if hardware.values().any(|it| it.is_hooked) && hosts.iter().any(has_hook) {
                hosts.retain(has_hook);
            }
            let has_room = |placed: &Placed| {
                hosts.iter().all(|host| {
                    let own = vms.iter().filter(|vm| placed[&vm.name] == host.name);
                    let bytes: u128 = own.map(|vm| u128::from(vm.memory_bytes)).sum();
                    bytes <= u128::from(host.memory_bytes).saturating_sub(host.recorded.bytes)
                })
            };
            let plan =
                |earlier: &_| place(vms, earlier, &hosts, placers, |_, _| true).filter(has_room);
            plan(earlier).or_else(|| plan(&BTreeMap::new())).ok_or(NoRoom::Memory)
        };
        self.decide(vms, choose).await
    }

    /// One choice at a time, so that each sees those before it.
    async fn decide<E>(
        &self,
        vms: &[VmSpec],
        choose: impl FnOnce(Vec<Candidate>, usize) -> Result<Placed, E>,
    ) -> Result<Result<Placed, E>, HostError> {
        let (catalog, view) = (self.hosts.site.catalog(), self.hosts.view().await);
        let members = catalog.members_loaded().await.borrow().clone();
        let active =
            || members.up_with_role(Role::Host).filter(|node| node.state == NodeState::Active);
        let mut facts = view.facts.borrow().clone();
        if active().any(|node| !facts.contains_key(node.name.as_str())) {
            facts = Arc::new(BTreeMap::from_iter(catalog.list("").await?));
        }
        let (speeds, rooms) = (view.speeds.borrow().clone(), view.rooms.borrow().clone());
        let (mut ledger, now) = (view.ledger.lock(), Instant::now());
        ledger.reopen(self.flock, vms, now);
        let mut hosts = Vec::from_iter(active().filter_map(|Node { name, .. }| {
            Some(Candidate {
                name: name.clone(),
                memory_bytes: facts.get(name.as_str())?.memory_bytes,
                recorded: ledger.recorded(name),
                chosen: ledger.chosen(name),
                room: rooms.get(name.as_str()).copied().unwrap_or_default(),
                speed: speeds.get(name.as_str()).map_or(1.0, |speed| speed.0),
            })
        }));
        // Or other nodes would break ties in the same way.
        hosts.shuffle(&mut rand::rng());
        let placed = choose(hosts, members.up_with_role(Role::Link).count().max(1));
        Ok(placed.inspect(|placed| ledger.note(self.flock, vms, placed, now)))
    }
}

/// Why these hosts cannot take some VM, though it fits them.
fn no_room(hosts: &[Candidate]) -> HostError {
    let fullest =
        hosts.iter().max_by_key(|it| (it.room.shortage.is_some(), it.recorded.vms, &it.name));
    fullest.map_or(HostError::NoHosts, |Candidate { name, room, .. }| {
        let shortage = room.shortage.unwrap_or(Shortage::Descriptors);
        HostError::Unavailable(format!("no host has room for more VMs: {name} {shortage}"))
    })
}
