//! One launch of one VM on this host, from attaching its disks to letting them go.

mod foreign;
mod put_off;
mod reprieve;
mod steered;

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catalog::Txn;
use disk::LiveDisk;
use format::Name;
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use memory::Served;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::doorway::Doorway;
use super::export::{Access, Door, Gate, Guard};
use super::flash::Flash;
use super::freezer::Freezer;
use super::occupancy::Occupancy;
use super::throttle::Throttles;
use super::{Host, moving};
use crate::hook::{Hook, Trace};
use crate::paths::{self, LaunchDir, Mark};
use crate::qemu::{self, Guest, Phase, Wish};
use crate::wire::Report;
use crate::{Assignment, HostError, Mode, VmState, bind_for_group};

/// A little over the longest that QEMU waits between attempts to reconnect.
const RECONNECT_GRACE: Duration = Duration::from_secs(18);

pub type Disks = Arc<[(Name, Arc<LiveDisk>)]>;

pub struct Vm {
    /// As it was first read. Its disks may have been revised since.
    pub assignment: Assignment,
    revised: Mutex<Arc<Assignment>>,
    /// The last revision that the guest has been given.
    fitted: AtomicU32,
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
    occupancy: Occupancy,
    /// Set when the disks are attached and the sockets are listening.
    disks: watch::Sender<Option<Disks>>,
    /// What the sockets offer, from just before they listen.
    exported: Arc<Mutex<Disks>>,
    guest: Mutex<Option<Arc<Guest>>>,
    doorway: Mutex<Option<Arc<Doorway>>>,
    error: Mutex<Option<String>>,
    /// Orders starting, shutting down and ending.
    busy: tokio::sync::Mutex<()>,
    /// An earlier launch of this VM that must let go of the socket first.
    earlier: Vec<watch::Receiver<Option<bool>>>,
    /// Until when a client of the previous agent may still be on its way back.
    expected_back: OnceLock<Instant>,
    reprieved: Notify,
    owed: Notify,
    /// The guest is to run, and [`Self::boot_when_due`] sees to it.
    put_off: watch::Sender<bool>,
    pub ended: CancellationToken,
    pub throttles: Arc<Throttles>,
    /// Set once everything is let go, to whether the disks were detached cleanly.
    pub done: watch::Sender<Option<bool>>,
}

impl Vm {
    pub fn new(
        host: Arc<Host>,
        assignment: Assignment,
        earlier: Vec<watch::Receiver<Option<bool>>>,
    ) -> Self {
        let dir = host.run_dir.launch(&assignment.guest_id());
        // A launch stays what it was, even if the host has been given a QEMU hook since.
        let was_foreign =
            [Mark::Started, Mark::Connected, Mark::Fenced].iter().any(|it| dir.has(*it));
        let is_steered = assignment.mode != Mode::DisksOnly
            || dir.is_hooked()
            || (host.config.qemu_hook.is_some() && !was_foreign);
        let blank =
            || Arc::new(Served::new(if is_steered { assignment.spec.memory_bytes } else { 0 }));
        let ended = host.stop.child_token();
        Self {
            throttles: host.limiter.for_vm(&assignment.flock, ended.clone()),
            served: host.berths.served(&assignment.guest_id()).unwrap_or_else(blank),
            revised: Arc::new(assignment.clone()).into(),
            fitted: AtomicU32::new(0),
            exported: Arc::default(),
            assignment,
            is_steered,
            gate: Arc::new(Gate::new(dir.clone())),
            freezer: Freezer::new(dir.clone()),
            leaving: Arc::default(),
            occupancy: Occupancy::default(),
            dir,
            disks: watch::Sender::new(None),
            guest: Mutex::default(),
            doorway: Mutex::default(),
            error: Mutex::default(),
            busy: tokio::sync::Mutex::default(),
            earlier,
            expected_back: OnceLock::new(),
            reprieved: Notify::new(),
            owed: Notify::new(),
            put_off: watch::Sender::new(false),
            ended,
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
        }
    }

    /// Whether the sockets offer every disk at its length.
    pub fn is_served(&self) -> bool {
        let wanted = &self.revised().spec.disks;
        self.disks().is_some_and(|disks| {
            disks.len() == wanted.len()
                && disks.iter().zip(wanted).all(|((_, disk), spec)| disk.size() >= spec.size)
        })
    }

    /// Serves the disks as revised, and shows them to the guest.
    pub async fn refit(self: &Arc<Self>) -> Result<(), HostError> {
        let revised = self.revised();
        if self.fitted.load(Relaxed) >= revised.revision {
            return Ok(());
        }
        let refit = async {
            self.attach().boxed().await?;
            // A guest that lies paused for this launch does not boot, so it must be given them too.
            // One that has gone boots with them, in its turn.
            self.take_over().boxed().await;
            let is_paused = self.guest().is_some_and(|guest| *guest.wish.borrow() != Wish::Run);
            if self.assignment.guest.is_some() && is_paused && !self.dir.has(Mark::Off) {
                self.start_now(true).boxed().await?;
            }
            if let Some(guest) = self.guest() {
                let fitted = guest.fit(&revised.spec, &self.dir).await;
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

    pub async fn adopt(&self) {
        // Its time limit went with its agent. A shut-down that is still wanted is asked for again.
        Trace::of_stop(&self.dir).end(false);
        let mut guest = Guest::adopt(&self.dir).await;
        guest.iter_mut().for_each(|guest| guest.is_inherited = true);
        *self.guest.lock() = guest.map(Arc::new);
    }

    /// An agent of 0.6.0 left no mark either way.
    fn may_have_begun(&self) -> bool {
        let is_inherited = self.guest.lock().as_ref().is_some_and(|guest| guest.is_inherited);
        (is_inherited || self.dir.has(Mark::Ran)) && !self.dir.has(Mark::Unbegun)
    }

    /// Attaches the disks and opens the sockets, unless that is done.
    pub async fn serve(&self) -> Result<(), HostError> {
        self.exclusively(self.attach()).await
    }

    /// Serves the disks and readies the guest. With `run`, the guest also begins.
    pub async fn start(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        self.exclusively(self.start_again(run)).await
    }

    async fn start_again(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        // Its guest may have powered off, and a start hook does nothing to one that runs.
        let signs = [Mark::Connected, Mark::Left, Mark::Fenced, Mark::Owed];
        let has_come = signs.into_iter().any(|mark| self.dir.has(mark));
        if run && has_come && self.gate.is_vacant() {
            self.dir.set(Mark::Started, false);
        }
        self.start_now(run).await
    }

    /// Brings back what an earlier agent left, but for a guest that was meant to stay off.
    pub async fn resume(self: &Arc<Self>) -> Result<(), HostError> {
        let resume = async {
            let guest = self.guest();
            OptionFuture::from(guest.as_ref().map(|_| self.attach())).await.transpose()?;
            // An adopted guest may have powered off while no agent was there.
            OptionFuture::from(guest.as_ref().map(|g| g.reach(|phase| *phase != Phase::Loading)))
                .await;
            if self.dir.has(Mark::Off) { self.attach().await } else { self.start_now(true).await }
        };
        self.exclusively(resume).await
    }

    async fn exclusively(
        &self,
        work: impl Future<Output = Result<(), HostError>>,
    ) -> Result<(), HostError> {
        let work = async {
            let _turn = self.busy.lock().await;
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

    async fn attach(&self) -> Result<(), HostError> {
        if self.is_served() {
            return Ok(());
        }
        self.await_earlier().await;
        let (revised, served) = (self.revised(), self.disks());
        let mut disks = served.as_deref().unwrap_or_default().to_vec();
        let failed = |error| HostError::of_disk(&revised.spec.name, &error);
        for ((_, disk), spec) in disks.iter().zip(&revised.spec.disks) {
            if disk.size() < spec.size {
                disk.lengthen().await.map_err(failed)?;
            }
        }
        let assigned = |tx: Txn| async move { self.assignment.stands(&tx).await };
        let attach = |id| self.host.disks.attach_if(id, assigned);
        let attaching = Vec::from_iter(revised.disks[disks.len()..].iter().map(|id| attach(id)));
        let admits_writers = served.is_none() && !self.is_steered && !self.gate.is_shut();
        let occupying = OptionFuture::from(admits_writers.then(|| self.occupy()));
        let (attached, occupied) = tokio::join!(join_all(attaching), occupying);
        occupied.transpose()?;
        for (spec, disk) in revised.spec.disks[disks.len()..].iter().zip(attached) {
            disks.push((spec.name.clone(), disk.map_err(failed)?));
        }
        let disks = Disks::from(disks);
        *self.exported.lock() = disks.clone();
        self.host.owner.claim(&self.dir).map_err(|error| self.did_not_start(error))?;
        if self.is_steered {
            self.let_guest_in(&disks).map_err(|error| self.did_not_start(error))?;
        }
        if served.is_none() {
            self.listen().map_err(|error| self.did_not_start(error))?;
            if self.dir.has(Mark::Connected) {
                self.expected_back.get_or_init(|| Instant::now() + RECONNECT_GRACE);
            }
        }
        self.disks.send_replace(Some(disks));
        Ok(())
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
        let present = bind_for_group(&self.host.run_dir.socket(&self.assignment))?;
        let mut doors = vec![(present, access.clone(), Guard::Unneeded)];
        if let [first, rest @ ..] = &self.host.run_dir.retired_sockets(&self.assignment)[..] {
            let guard = Guard::Retired { served_since: self.dir.first_served()? };
            doors.push((bind_for_group(first)?, access, guard));
            for path in rest {
                let _nothing_there = std::fs::remove_file(path);
                std::fs::hard_link(first, path)?;
            }
        }
        for (listener, access, guard) in doors {
            let door = Door {
                vm: self.assignment.id(),
                disks: self.exported.clone(),
                flash: Arc::new(Flash::new(self.assignment.spec.firmware_vars.clone())),
                access,
                guard,
                throttles: self.throttles.clone(),
                ended: self.ended.clone(),
                stop: self.host.stop.clone(),
            };
            tokio::spawn(door.serve(listener));
        }
        Ok(())
    }

    async fn start_now(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        self.take_over().await;
        self.inherit_lateness();
        let (was_on, was_in_doubt) = (self.is_on(), self.is_foreign_in_doubt());
        let had_left = self.gate.has_sign_of_guest();
        if run && (!was_on || was_in_doubt && had_left) {
            self.owe_boot_if_it_obeyed();
        }
        let started = match self.is_steered {
            true => self.start_qemu(run).await,
            false => self.start_foreign(run).await,
        };
        if run && !started.as_ref().is_err_and(HostError::is_transient) {
            let has_booted = was_in_doubt && (had_left || !self.gate.is_vacant());
            self.reprieve(was_on && !has_booted);
        }
        let lost = self.dir.has(Mark::Rebooted).then(|| crate::MEMORY_LOST.into());
        *self.error.lock() = started.as_ref().err().map(ToString::to_string).or(lost);
        started
    }

    fn hook(&self, program: &Path) -> Hook {
        Hook::for_launch(program, &self.revised(), &self.host.run_dir)
    }

    fn begin_boot(&self) {
        self.disks().iter().flat_map(|disks| disks.iter()).for_each(|(_, disk)| disk.start_boot());
    }

    /// The guest, unless it has gone.
    pub fn guest(&self) -> Option<Arc<Guest>> {
        self.guest.lock().clone().filter(|guest| !matches!(*guest.phase.borrow(), Phase::Gone(_)))
    }

    fn did_not_start(&self, cause: impl ToString) -> HostError {
        HostError::DidNotStart {
            vm: self.name(),
            host: self.host.me.clone(),
            cause: cause.to_string(),
        }
    }

    /// A guest that has yet to answer a new agent cannot be asked anything, and a start that waits
    /// for it holds the VM's turn. Returns what is left of `limit`.
    async fn await_inherited(&self, limit: Duration) -> Result<Duration, HostError> {
        let Some(guest) = self.guest().filter(|guest| guest.is_inherited) else { return Ok(limit) };
        let (began, answer) = (Instant::now(), guest.reach(|phase| *phase != Phase::Loading));
        match tokio::time::timeout(limit, self.ended.run_until_cancelled(answer)).await {
            Ok(_) => Ok(limit.saturating_sub(began.elapsed())),
            Err(_) => Err(HostError::StillRunning { vm: self.name(), timeout: limit }),
        }
    }

    pub async fn shut_down(self: &Arc<Self>, limit: Duration) -> Result<(), HostError> {
        let limit = self.await_inherited(limit).await?;
        let shut_down = async {
            let is_owed = self.late_for().is_some() || self.is_owed_boot();
            // There is no folder yet if the host has just rebooted and is about to boot the guest.
            let noted = paths::create_private(&self.dir.0).and_then(|()| self.note_asked());
            noted.map_err(|error| HostError::Unavailable(error.to_string()))?;
            let may_obey =
                self.is_on() && (self.is_steered || self.host.config.stop_hook.is_some());
            let gone = match self.is_steered {
                true => self.shut_down_qemu(limit).await,
                false => self.shut_down_foreign(limit).await,
            };
            gone.inspect_err(|_| self.reprieve(may_obey || is_owed))?;
            if !self.is_steered {
                self.vacate(false).await?;
            }
            self.dir.set(Mark::Off, true);
            Ok(())
        };
        self.exclusively(shut_down).await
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

    /// Kills the guest, or pauses it if a berth keeps it, and detaches the disks. Returns whether every disk was detached cleanly.
    ///
    /// A launch that `is_fenced` may be served again, so what is known of another hypervisor stays.
    pub async fn end(&self, is_fenced: bool) -> bool {
        self.ended.cancel();
        let _turn = self.busy.lock().await;
        let (guest, doorway) = (self.guest.lock().take(), self.doorway.lock().take());
        let berths = self.host.berths.keeping(&self.assignment.guest_id());
        self.dir.set(Mark::Ran, false);
        let mut is_gone = false;
        match guest.filter(|_| !berths.is_empty()) {
            Some(guest) => moving::park(guest, doorway, &berths).await,
            None if berths.is_empty() => is_gone = qemu::kill(&self.dir).await,
            None => {}
        }
        if self.gate.shut_for_good() && self.occupancy.has_seen_every_writer() {
            let _or_the_socket_is_retired = self.vacate(true).await;
        }
        if is_fenced && !self.is_steered {
            self.gate.cut_off();
        } else if berths.is_empty() {
            qemu::clear_away(&self.dir, is_gone, &self.host.stop);
        }
        let Some(disks) = self.disks() else { return false };
        let (run_dir, vm) = (&self.host.run_dir, &self.assignment);
        for socket in run_dir.retired_sockets(vm).into_iter().chain([run_dir.socket(vm)]) {
            let _never_made = std::fs::remove_file(socket);
        }
        let detaching: Vec<_> = disks.iter().map(|(_, disk)| disk.detach()).collect();
        join_all(detaching).await.iter().all(Result::is_ok)
    }

    pub fn report(&self) -> Report {
        let phase = self.guest.lock().as_ref().map(|guest| guest.phase.borrow().clone());
        let advice = self.gate.advice().filter(|_| !self.dir.has(Mark::Off));
        let mut error = self.error.lock().clone().or(advice.map(String::from));
        let state = match phase {
            _ if self.is_put_off() => {
                error = Some(self.why_put_off().into());
                VmState::Starting
            }
            Some(Phase::Gone(fault)) => {
                error = error.or(fault);
                VmState::Off
            }
            Some(_) if self.doorway.lock().as_ref().is_some_and(|it| it.flash.is_stalled()) => {
                VmState::Stalled
            }
            Some(Phase::Running) if self.disks().is_some() => VmState::Running,
            Some(Phase::Running | Phase::Stalled) => VmState::Stalled,
            // Its QEMU has yet to answer a new agent. One that is starting has no memory to lose.
            Some(Phase::Loading) if self.may_have_begun() => VmState::Stalled,
            None if self.dir.has(Mark::Off) => VmState::Off,
            None if !self.is_steered && self.disks().is_some() => VmState::Serving,
            None | Some(Phase::Loading | Phase::Waiting) => VmState::Starting,
        };
        Report { state, error }
    }
}
