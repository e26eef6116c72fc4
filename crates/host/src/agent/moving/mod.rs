//! This host's [transits](crate::Transit): guests whose memory is leaving or arriving.

mod arrival;
mod carrier;
mod departure;
mod feed;
mod receiver;
pub mod requests;
mod siblings;
mod workers;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use catalog::{CatalogError, Txn};
use format::Name;
use parking_lot::Mutex;
use rpc::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;

use self::arrival::Arrival;
use self::departure::Departure;
use self::siblings::Siblings;
use self::workers::Workers;
use super::doorway::{Behind, Doorway};
use super::{Agent, Host};
use crate::paths::{LaunchDir, Mark};
use crate::qemu::{self, Guest};
use crate::record::VmId;
use crate::wire::{LANE, PATIENCE};
use crate::{Assignment, HostError, Transit};

const PAGES_LANE: u8 = LANE + 1;
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A guest is slow to pause only while a request to its disks hangs. Detaching them ends that.
const PAUSE_TIME_MAX: Duration = Duration::from_secs(4);
/// Only this host knows that the guest is owed a thaw.
const FROZEN: &str = "it is still frozen for a snapshot; try again once its guest agent answers";

/// One [`memory::Batch`], as it travels in a [`link::Parcel`].
#[derive(Serialize, Deserialize)]
struct Load {
    job: String,
    vm: Name,
    number: u64,
    stage: Stage,
    /// The hosts that references to siblings count through.
    holders: Vec<Name>,
    batch: Bytes,
    /// With the last batch, so that a console's write that is sent again is not typed again.
    typed: crate::qemu::keyboard::Writes,
}

/// When a batch was read.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    First,
    Later,
    /// While the guest is paused.
    Last,
}

/// The answer to a [`Load`]. An error is final.
type Answer = Result<memory::Receipt, String>;

#[derive(Default)]
pub struct Transits {
    held: Mutex<BTreeMap<String, Arc<Held>>>,
    posting: carrier::Posting,
    workers: Workers,
}

/// A transit, and what this agent has under way in it.
pub struct Held {
    transit: Transit,
    dir: LaunchDir,
    /// While no launch has the guest.
    guest: Mutex<Option<Arc<Guest>>>,
    doorway: Mutex<Option<Arc<Doorway>>>,
    departure: OnceCell<Departure>,
    /// A failure is kept, since the QEMU that it leaves would be in the way of another.
    arrival: OnceCell<Result<Arrival, HostError>>,
    siblings: Arc<Siblings>,
    /// The guest may have run on, so the memory that has left must never be used.
    void: CancellationToken,
    /// Why it is void, if the guest itself is the cause.
    hindrance: OnceLock<String>,
}

impl Transits {
    /// The transits that keep this QEMU. An earlier move's may linger beside the present one's.
    pub fn keeping(&self, guest: &VmId) -> Vec<Arc<Held>> {
        self.held
            .lock()
            .values()
            .filter(|held| held.transit.guest_id() == *guest)
            .cloned()
            .collect()
    }

    pub fn guests(&self) -> Vec<VmId> {
        self.held.lock().values().map(|held| held.transit.guest_id()).collect()
    }

    /// Call it before a new launch can run the guest.
    pub fn void(&self, guest: &VmId) {
        self.keeping(guest).iter().for_each(|held| held.void.cancel());
    }

    /// What is known of the blocks that a guest which has just come here had cached.
    pub fn served(&self, guest: &VmId) -> Option<Arc<memory::Served>> {
        self.keeping(guest)
            .iter()
            .find_map(|held| Some(held.arrival.get()?.as_ref().ok()?.served.clone()))
    }

    pub fn doorway(&self, guest: &VmId) -> Option<Arc<Doorway>> {
        self.keeping(guest).iter().find_map(|held| held.doorway.lock().clone())
    }

    pub fn take_guest(&self, guest: &VmId) -> Option<Arc<Guest>> {
        Vec::from_iter(self.keeping(guest).iter().filter_map(|held| held.guest.lock().take())).pop()
    }
}

fn siblings_of(transits: &BTreeMap<String, Arc<Held>>, job: &str) -> Option<Arc<Siblings>> {
    transits.values().find(|held| held.transit.job == job).map(|held| held.siblings.clone())
}

/// Pauses the guest of a launch that is ending, and has its last pages sent unless it must stay.
pub async fn park(guest: Arc<Guest>, doorway: Option<Arc<Doorway>>, transits: &[Arc<Held>]) {
    let departures = transits.iter().filter_map(|held| held.departure.get());
    let read_on = || departures.clone().for_each(Departure::finish);
    let pause = async {
        // One that sleeps or that its hypervisor has paused is left as it is, and so stays so.
        if let Some(cause) = guest.hindrance().await? {
            transits.iter().for_each(|held| held.keep_here(&cause));
            return Ok(false);
        }
        let frozen = transits.iter().filter(|held| held.dir.has(Mark::Frozen));
        frozen.for_each(|held| held.keep_here(FROZEN));
        guest.pause_for_good(read_on).await
    };
    let paused = tokio::time::timeout(PAUSE_TIME_MAX, pause).await;
    match &paused {
        Ok(Ok(_)) => doorway.iter().for_each(|doorway| doorway.lead_to(Behind::Nothing)),
        Ok(Err(error)) => tracing::warn!(%error, "cannot pause a guest"),
        Err(_) => tracing::warn!("a guest did not pause in time; its disks may be stalled"),
    }
    tracing::debug!("parked");
    for held in transits {
        *held.guest.lock() = Some(guest.clone());
        held.doorway.lock().clone_from(&doorway);
        if !held.departure.initialized() || !matches!(paused, Ok(Ok(true))) {
            held.void.cancel();
        }
    }
}

impl Held {
    fn fault(&self, cause: impl ToString) -> HostError {
        HostError::Immovable { vm: self.transit.spec.name.clone(), cause: cause.to_string() }
    }

    fn keep_here(&self, cause: &str) {
        self.hindrance.get_or_init(|| cause.into());
        self.void.cancel();
    }

    async fn unless_void<T>(
        &self,
        work: impl Future<Output = Result<T, HostError>>,
    ) -> Result<T, HostError> {
        let done = self.void.run_until_cancelled(work).await.filter(|_| !self.void.is_cancelled());
        let interrupted = format!("it was interrupted on host {}; try again", self.transit.host);
        done.unwrap_or_else(|| Err(self.fault(self.hindrance.get().unwrap_or(&interrupted))))
    }
}

impl Host {
    /// Calls another host about pages, on a connection that no cut shares.
    async fn ask<M: Method>(&self, host: &Name, request: &M) -> Option<M::Reply> {
        let peer = self.site.catalog().members().borrow().get(host)?.peer();
        self.site.endpoint().call_on(PAGES_LANE, &peer, request, PATIENCE).await.ok()
    }
}

impl Agent {
    /// Takes on the transits that an earlier agent left. What it had under way in them is lost.
    pub(super) async fn recover_transits(self: &Arc<Self>) -> Result<(), CatalogError> {
        let all = self.host.site.catalog().list::<Transit>("").await?.into_iter();
        for (_, transit) in all.filter(|(_, transit)| transit.host == self.host.me) {
            self.hold(transit).void.cancel();
        }
        Ok(())
    }

    /// A transit, taken on from the catalog if it is new here.
    async fn transit(self: &Arc<Self>, job: &str, vm: &Name) -> Result<Arc<Held>, HostError> {
        self.recovered().await?;
        let key = crate::transit::key(job, vm, &self.host.me);
        if let Some(held) = self.host.transits.held.lock().get(&key) {
            return Ok(held.clone());
        }
        let transit = self.host.site.catalog().get::<Transit>(&key).await?;
        let ended = || HostError::Immovable { vm: vm.clone(), cause: "its move has ended".into() };
        Ok(self.hold(transit.ok_or_else(ended)?))
    }

    fn hold(self: &Arc<Self>, transit: Transit) -> Arc<Held> {
        let mut transits = self.host.transits.held.lock();
        let siblings = siblings_of(&transits, &transit.job);
        let held = transits.entry(transit.key()).or_insert_with(|| {
            let held = Arc::new(Held {
                dir: self.host.launch_dir(&transit.guest_id()),
                transit,
                guest: Mutex::default(),
                doorway: Mutex::default(),
                departure: OnceCell::new(),
                arrival: OnceCell::new(),
                siblings: siblings.unwrap_or_default(),
                void: self.host.stop.child_token(),
                hindrance: OnceLock::new(),
            });
            let keep = self.clone().keep(held.clone());
            tokio::spawn(self.host.stop.clone().run_until_cancelled_owned(keep));
            held
        });
        held.clone()
    }

    /// Returns once the transit has been given up, and its QEMU is killed or in a launch's care.
    async fn keep(self: Arc<Self>, held: Arc<Held>) {
        let (key, id, transits) =
            (&held.transit.key(), &held.transit.guest_id(), &self.host.transits);
        let me = &self.host.me;
        let claims = |tx: Txn| async move {
            let (transit, vm) =
                (tx.get::<Transit>(key).await?, tx.get::<Assignment>(&id.key()).await?);
            let vm = vm.filter(|vm| vm.guest_id() == *id && vm.host == *me);
            Ok::<_, CatalogError>((transit, vm))
        };
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let Ok((None, assigned)) = self.host.site.catalog().transact(claims).await else {
                continue;
            };
            held.void.cancel();
            let launch = assigned.as_ref().and_then(|vm| self.find(&vm.id()));
            {
                // Held, since a launch that ends looks here to learn whether to kill its guest.
                let mut all = transits.held.lock();
                let has_successor = all.values().filter(|other| other.dir == held.dir).count() > 1;
                if has_successor
                    || launch.is_some_and(|vm| vm.disks().is_some() && !vm.ended.is_cancelled())
                {
                    all.remove(key);
                    return;
                }
            }
            if assigned.is_none() {
                break;
            }
        }
        // A QEMU that was being started is in the way of this by now, or will never be.
        _ = held.arrival.get_or_try_init(|| async { Err(()) }).await;
        held.guest.lock().take();
        qemu::clear_away(&held.dir, qemu::kill(&held.dir).await, &self.host.stop);
        transits.held.lock().remove(key);
    }
}
