//! One launch of one VM on this host, from attaching its disks to letting them go.

mod arrival;
mod foreign;
mod last_roots;
mod machine;
mod network;
mod readiness;
mod report;
mod state;
mod steered;
mod task;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use catalog::Txn;
use disk::LiveDisk;
use format::Name;
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use memory::Served;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use self::machine::Machine;
use self::state::{Life, State};
use self::steered::Loaded;
use super::doorway::Doorway;
use super::export::{Access, Door, Gate};
use super::flash::Flash;
use super::freezer::Freezer;
use super::throttle::Throttles;
use super::{Host, ended, moving, persist};
use crate::hypervisor::{Doubt, Hooks, Hypervisor, Monitor, Seen};
use crate::libvirt::Domain;
use crate::paths::{LaunchDir, Mark};
use crate::process::Process;
use crate::qemu::{self, Guest, Phase};
use crate::{Assignment, ForeignDisk, HostError, Mode, Want, bind_for_group};

pub type Disks = Arc<[(Name, Arc<LiveDisk>)]>;

pub struct Vm {
    /// As it was first read. Its disks and its want may have changed since.
    pub assignment: Assignment,
    revised: Mutex<Arc<Assignment>>,
    /// The last revision that the guest has been given.
    fitted: AtomicU32,
    was_revised: Notify,
    /// The latest that it has heard of.
    wants: watch::Sender<Want>,
    /// As its [task](Self::reconcile) last left it.
    shown: watch::Sender<Option<Machine>>,
    /// The launch has been served before, by an earlier agent or until a fence.
    is_inherited: bool,
    /// Or has tried to.
    has_attached: AtomicBool,
    /// The last restore of the catalog that the host had heard of when it took the launch on.
    pub epoch: u64,
    /// It was then open to someone else's hypervisor.
    was_foreign: bool,
    /// The agent has the guest's monitor, whether it or the QEMU hook starts QEMU.
    pub is_steered: bool,
    pub served: Arc<Served>,
    pub freezer: Freezer,
    /// Held while the guest's memory is being sent. A second sender would spoil the first one's
    /// record of the UEFI variables.
    pub leaving: Arc<tokio::sync::Mutex<()>>,
    host: Arc<Host>,
    dir: LaunchDir,
    gate: Arc<Gate>,
    hypervisor: Box<dyn Hypervisor>,
    /// Set when the disks are attached and the sockets are listening.
    disks: watch::Sender<Option<Disks>>,
    /// What the sockets offer, from just before they listen.
    exported: Arc<Mutex<Disks>>,
    guest: Arc<Mutex<Option<Arc<Guest>>>>,
    lost_qemu: Arc<Mutex<Option<Process>>>,
    doorway: Mutex<Option<Arc<Doorway>>>,
    loaded: Mutex<Loaded>,
    /// Any guest that it took over has been replaced by one that booted.
    has_spawned: AtomicBool,
    /// A fence has ended it, and its folder was kept.
    is_cut_off: AtomicBool,
    announced: Notify,
    hand_in: last_roots::HandIn,
    warning: Mutex<Option<String>>,
    /// As the catalog has it.
    recorded_disk: tokio::sync::Mutex<Option<ForeignDisk>>,
    /// The last guest to be tested, and how that stands.
    tested: Mutex<(Weak<Guest>, readiness::Readiness)>,
    network_fault: Mutex<Option<String>>,
    ports: Mutex<Option<network::Ports>>,
    /// Held while disks are attached or given to QEMU.
    serving: tokio::sync::Mutex<()>,
    /// An earlier launch of this VM that must let go of its disks first.
    earlier: Vec<watch::Receiver<Option<bool>>>,
    pub ended: CancellationToken,
    /// A later launch is waiting to resume this one's guest.
    pub awaited: CancellationToken,
    pub throttles: Arc<Throttles>,
    /// Set once everything is let go, to whether the disks were detached cleanly.
    pub done: watch::Sender<Option<bool>>,
}

impl Vm {
    pub fn new(
        host: Arc<Host>,
        assignment: Assignment,
        earlier: Vec<watch::Receiver<Option<bool>>>,
        is_inherited: bool,
    ) -> Self {
        let dir = host.launch_dir(&assignment.guest_id());
        // A launch stays what it was, even if the host has been given a QEMU hook since.
        let was_foreign = dir.has(Mark::Writable);
        let is_rehearsal = crate::is_rehearsal(&assignment.flock);
        let is_steered = assignment.mode != Mode::DisksOnly
            || dir.is_hooked()
            || (host.config.qemu_hook.is_some() && !was_foreign && !is_rehearsal);
        let blank =
            || Arc::new(Served::new(if is_steered { assignment.spec.memory_bytes } else { 0 }));
        let ended = host.stop.child_token();
        let (guest, tickets) = (Arc::default(), host.tickets.of(&dir));
        let lost_qemu = Arc::default();
        let is_hooked = assignment.mode == Mode::DisksOnly;
        let hypervisor: Box<dyn Hypervisor> = match &host.config {
            _ if is_steered => Box::new(Monitor::new(
                Arc::clone(&guest),
                Arc::clone(&lost_qemu),
                dir.clone(),
                is_hooked,
            )),
            // No hook ever hears of a clone.
            _ if is_rehearsal => {
                Box::new(Hooks::new(&Default::default(), dir.clone(), tickets.clone()))
            }
            #[cfg(feature = "testing")]
            crate::Config { fake: Some(fake), .. } => Box::new(fake.clone()),
            config => Box::new(Hooks::new(config, dir.clone(), tickets.clone())),
        };
        Self {
            throttles: host.limiter.for_vm(&assignment.flock, ended.clone()),
            served: host.transits.served(&assignment.guest_id()).unwrap_or_else(blank),
            revised: Arc::new(assignment.clone()).into(),
            fitted: AtomicU32::new(0),
            was_revised: Notify::new(),
            wants: watch::Sender::new(assignment.want),
            shown: watch::Sender::new(None),
            is_inherited,
            has_attached: AtomicBool::new(false),
            epoch: *host.site.catalog().latest_restore().borrow(),
            was_foreign,
            exported: Arc::default(),
            recorded_disk: assignment.foreign_disk.clone().into(),
            assignment,
            is_steered,
            gate: Arc::new(Gate::new(tickets, true)),
            freezer: Freezer::new(dir.clone()),
            leaving: Arc::default(),
            hypervisor,
            dir,
            disks: watch::Sender::new(None),
            guest,
            lost_qemu,
            doorway: Mutex::default(),
            loaded: Mutex::default(),
            has_spawned: AtomicBool::new(false),
            is_cut_off: AtomicBool::new(false),
            announced: Notify::new(),
            hand_in: Default::default(),
            warning: Mutex::default(),
            tested: Mutex::default(),
            network_fault: Mutex::default(),
            ports: Mutex::default(),
            serving: tokio::sync::Mutex::default(),
            earlier,
            ended,
            awaited: CancellationToken::new(),
            done: watch::Sender::new(None),
            host,
        }
    }

    pub fn name(&self) -> Name {
        self.assignment.spec.name.clone()
    }

    pub fn disks(&self) -> Option<Disks> {
        self.disks.borrow().clone()
    }

    pub fn revised(&self) -> Arc<Assignment> {
        self.revised.lock().clone()
    }

    pub fn revise(&self, assignment: Assignment) {
        let mut revised = self.revised.lock();
        if assignment.revision > revised.revision {
            *revised = Arc::new(assignment);
            self.was_revised.notify_one();
        }
    }

    pub fn want(&self, want: Want) {
        self.wants.send_if_modified(|known| {
            let is_newer = want.serial > known.serial;
            *known = if is_newer { want } else { *known };
            is_newer
        });
    }

    /// Whether the sockets offer every disk at its length.
    pub fn is_served(&self) -> bool {
        let wanted = &self.revised().spec.disks;
        self.disks().is_some_and(|disks| {
            disks.len() == wanted.len()
                && disks.iter().zip(wanted).all(|((_, disk), spec)| disk.size() >= spec.size)
        })
    }

    /// Serves the disks at once, whatever the guest's power, and then each revision. Never returns.
    pub async fn keep_served(&self) {
        persist(|| self.serve()).await;
        loop {
            persist(|| self.refit()).await;
            self.was_revised.notified().await;
        }
    }

    /// Serves the disks as revised, and shows them to the guest.
    pub async fn refit(&self) -> Result<(), HostError> {
        let is_fitted = || self.fitted.load(Relaxed) >= self.revised().revision;
        if is_fitted() {
            return Ok(());
        }
        self.serve().await?;
        // A guest that lies paused for this launch does not boot, and takes no disk until it runs.
        self.show(|it| it.state.life != Life::Paused || it.outcome().is_some()).await;
        let refit = async {
            let revised = self.attach().boxed().await?;
            if let Some(lost) = self.lost_qemu.lock().filter(|it| !it.has_ended()) {
                let cause = Doubt::LostMonitor(lost.pid).to_string();
                return Err(HostError::Unfitted { vm: self.name(), cause });
            }
            if let Some(guest) = self.guest().filter(|_| !is_fitted()) {
                let fitted = guest.fit(&revised.spec, &self.dir, &self.throttles.recall).await;
                // One that has gone meanwhile boots with them.
                if let (Err(error), Some(_)) = (fitted, self.guest()) {
                    return Err(HostError::Unfitted { vm: self.name(), cause: error.to_string() });
                }
            }
            self.fitted.fetch_max(revised.revision, Relaxed);
            Ok(())
        };
        self.exclusively(refit.boxed()).await
    }

    /// Waits until the disks are attached and the sockets are listening.
    pub async fn served(&self) -> Option<Disks> {
        self.disks.subscribe().wait_for(Option::is_some).await.ok()?.clone()
    }

    /// Attaches the disks and opens the sockets, unless that is done.
    pub async fn serve(&self) -> Result<(), HostError> {
        // Its task waits for any earlier launch, and sets the gate.
        self.machine().await.ok_or_else(|| self.gone())?;
        match self.is_served() {
            true => Ok(()),
            false => self.exclusively(async { self.attach().boxed().await.map(drop) }).await,
        }
    }

    async fn exclusively(
        &self,
        work: impl Future<Output = Result<(), HostError>>,
    ) -> Result<(), HostError> {
        let work = async {
            let _turn = self.serving.lock().await;
            work.await
        };
        tokio::select! {
            biased;
            () = self.ended.cancelled() => Err(self.gone()),
            result = work => result,
        }
    }

    pub fn gone(&self) -> HostError {
        match self.host.stop.is_cancelled() {
            true => self.host.stopping(),
            false => HostError::NotAssigned { vm: self.name() },
        }
    }

    /// Returns the revision that is then served.
    async fn attach(&self) -> Result<Arc<Assignment>, HostError> {
        let (revised, served) = (self.revised(), self.disks());
        if self.is_served() {
            return Ok(revised);
        }
        self.require_isolation()?;
        // A guest that lies paused for this launch is not kept waiting.
        if served.is_none() && (self.is_inherited || !self.has_qemu()) {
            let has_guest = || self.has_qemu() || self.gate.tickets.has_user();
            self.require_still_home(self.is_inherited && !has_guest(), has_guest).await?;
        }
        if served.is_none() && self.is_unbegun() {
            self.host.make_way_for(&self.assignment).boxed().await?;
        }
        let mut disks = served.as_deref().unwrap_or_default().to_vec();
        let failed = |error| HostError::of_disk(&revised.spec.name, &error);
        for ((_, disk), spec) in disks.iter().zip(&revised.spec.disks) {
            if disk.size() < spec.size {
                disk.lengthen().await.map_err(failed)?;
            }
        }
        let assigned = |tx: Txn| async move { self.assignment.stands(&tx).await };
        let is_first = !self.is_inherited && !self.has_attached.swap(true, Relaxed);
        let token = is_first.then(|| self.assignment.token(self.host.agent));
        let attach = |id| self.host.disks.attach_with(id, token, assigned);
        let attaching = Vec::from_iter(revised.disks[disks.len()..].iter().map(|id| attach(id)));
        let attached = join_all(attaching).await;
        for (spec, disk) in revised.spec.disks[disks.len()..].iter().zip(attached) {
            disks.push((spec.name.clone(), disk.map_err(failed)?));
        }
        let disks = Disks::from(disks);
        *self.exported.lock() = disks.clone();
        self.host.owner.claim(&self.dir).map_err(|error| self.did_not_start(error))?;
        if self.is_steered {
            self.let_guest_in(&disks).map_err(|error| self.did_not_start(error))?;
        } else {
            self.host.note_launch(&revised, &self.dir);
            self.gate.tickets.begin().map_err(|error| self.did_not_start(error))?;
        }
        if served.is_none() {
            self.listen().map_err(|error| self.did_not_start(error))?;
            self.throttles.boot.begin();
        }
        self.disks.send_replace(Some(disks));
        Ok(revised)
    }

    /// The site may have been failed over. A guest that has lived through that goes on if nobody can say, as it
    /// would behind a cut link.
    async fn require_still_home(
        &self,
        can_wait: bool,
        has_guest: impl Fn() -> bool,
    ) -> Result<(), HostError> {
        let Host { may_attach, site, .. } = &*self.host;
        match may_attach(site.catalog().clone(), self.assignment.flock.clone(), can_wait).await {
            Err(cause) if !has_guest() => Err(HostError::Unavailable(cause)),
            _ => Ok(()),
        }
    }

    async fn await_earlier(&self) {
        for mut earlier in self.earlier.clone() {
            let _or_dropped = earlier.wait_for(Option::is_some).await;
        }
    }

    fn listen(&self) -> std::io::Result<()> {
        let access = match self.is_steered {
            false => Access::Through(self.gate.clone()),
            true => Access::ReadOnly,
        };
        let listener = bind_for_group(&self.dir.run_dir().socket(&self.assignment))?;
        let door = Door {
            disks: self.exported.clone(),
            flash: Arc::new(Flash::new(self.assignment.spec.firmware_vars.clone())),
            access,
            throttles: self.throttles.clone(),
            ended: self.ended.clone(),
            stop: self.host.stop.clone(),
        };
        tokio::spawn(door.serve(listener, Domain::of(&self.assignment.flock, &self.name())));
        Ok(())
    }

    fn begin_boot(&self) {
        self.disks().iter().flat_map(|disks| disks.iter()).for_each(|(_, disk)| disk.start_boot());
    }

    /// The guest, unless it has gone.
    pub fn guest(&self) -> Option<Arc<Guest>> {
        self.guest.lock().clone().filter(|guest| !matches!(*guest.phase.borrow(), Phase::Gone(_)))
    }

    /// Whether the guest came with its memory, and has not booted since.
    fn has_moved_in(&self) -> bool {
        self.assignment.guest.is_some() && !self.has_spawned.load(Relaxed)
    }

    /// The process of a guest that an agent has started, whether or not its monitor answers.
    fn own_qemu(&self) -> Option<Process> {
        let known = self.guest().and_then(|guest| guest.process()).or(*self.lost_qemu.lock());
        known.or_else(|| qemu::own_process(&self.dir)).filter(|qemu| !qemu.has_ended())
    }

    fn phase(&self) -> Option<Phase> {
        Some(self.guest.lock().as_ref()?.phase.borrow().clone())
    }

    fn did_not_start(&self, cause: impl ToString) -> HostError {
        HostError::DidNotStart {
            vm: self.name(),
            host: self.host.me.clone(),
            cause: cause.to_string(),
        }
    }

    /// Returns when another writer or an operator has taken one of the disks.
    pub async fn fenced(&self) {
        let mut served = self.disks.subscribe();
        loop {
            let disks = served.borrow_and_update().clone().unwrap_or_default();
            let mut fences = FuturesUnordered::from_iter(disks.iter().map(|disk| disk.1.fenced()));
            tokio::select! {
                Some(()) = fences.next() => return,
                _ = served.changed() => {}
            }
        }
    }

    /// Kills the guest, or pauses it if a transit keeps it, and detaches the disks. Returns whether every disk was detached cleanly.
    ///
    /// A launch that `is_fenced` may be served again, so what is known of its guest stays.
    pub async fn end(&self, is_fenced: bool) -> bool {
        self.ended.cancel();
        let _turn = self.serving.lock().await;
        self.hypervisor.stop_asking().await;
        let doorway = self.doorway.lock().take();
        let transits = self.host.transits.keeping(&self.assignment.guest_id());
        self.gate.set_shut(true);
        if transits.is_empty() {
            let is_gone = self.hypervisor.kill().await || !self.is_steered;
            match is_fenced && is_gone {
                true => self.cut_off().await,
                false => qemu::clear_away(&self.dir, is_gone, &self.host.stop),
            }
        } else {
            let guest = self.guest.lock().take();
            OptionFuture::from(guest.map(|it| moving::park(it, doorway, &transits))).await;
        }
        let socket = self.dir.run_dir().socket(&self.assignment);
        let _never_made = std::fs::remove_file(&socket);
        if !is_fenced && transits.is_empty() {
            ended::retire(&socket);
        }
        let Some(disks) = self.disks() else { return false };
        self.awaited.run_until_cancelled(self.let_go(&disks)).await == Some(true)
    }

    /// The guest has been killed, or may die of its errors, so it is owed a start unless it was off already.
    async fn cut_off(&self) {
        self.is_cut_off.store(true, Relaxed);
        self.gate.tickets.cut_off();
        let state = self.shown.borrow().as_ref().map(|machine| machine.state.clone());
        if let Some(state) = state.filter(|it| it.life == Life::Begun)
            && self.hypervisor.abilities().starts
            && (self.is_steered || self.hypervisor.observe(&self.revised()).await != Seen::Off)
        {
            let has_lost_memory = self.assignment.guest.is_some();
            let owed = State { life: Life::Unbegun, has_lost_memory, ..state };
            let _or_it_needs_a_launch = owed.save(&self.dir);
        }
    }

    /// For a fenced launch that will not be served again.
    pub fn forget(&self) {
        if self.is_cut_off.load(Relaxed) {
            qemu::clear_away(&self.dir, true, &self.host.stop);
            ended::retire(&self.dir.run_dir().socket(&self.assignment));
        }
    }
}
