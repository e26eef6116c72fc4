//! One launch of one VM on this host, from attaching its disks to letting them go.

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catalog::Txn;
use disk::LiveDisk;
use format::{Name, Root};
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use memory::Served;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::doorway::{Behind, Doorway};
use super::export::{Access, Door, Gate, Guard};
use super::freezer::Freezer;
use super::occupancy::Occupancy;
use super::throttle::Throttles;
use super::{Host, RETRY_PAUSE, clock, console, moving};
use crate::hook::{self, Hook};
use crate::paths::{self, LaunchDir, Mark};
use crate::qemu::{self, Guest, Machine, Phase, Wish};
use crate::wire::Report;
use crate::{Assignment, HostError, Mode, VmState, bind_for_group};

/// Lets a client that has just hung up be seen to have gone.
const HANG_UP_GRACE: Duration = Duration::from_secs(2);
/// A little over the longest that QEMU waits between attempts to reconnect.
const RECONNECT_GRACE: Duration = Duration::from_secs(18);
/// After a shut-down that timed out, a guest that powers off within this time is taken to be
/// obeying it late, and is booted again.
const LATE_POWER_OFF: Duration = Duration::from_secs(600);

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
        let was_foreign = dir.has(Mark::Started) || dir.has(Mark::Connected);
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
            occupancy: Occupancy::default(),
            dir,
            disks: watch::Sender::new(None),
            guest: Mutex::default(),
            doorway: Mutex::default(),
            error: Mutex::default(),
            busy: tokio::sync::Mutex::default(),
            earlier,
            expected_back: OnceLock::new(),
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
    pub async fn refit(&self) -> Result<(), HostError> {
        let revised = self.revised();
        if self.fitted.load(Relaxed) >= revised.revision {
            return Ok(());
        }
        let refit = async {
            self.attach().boxed().await?;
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
        *self.guest.lock() = Guest::adopt(&self.dir).await.map(Arc::new);
    }

    /// Attaches the disks and opens the sockets, unless that is done.
    pub async fn serve(&self) -> Result<(), HostError> {
        self.exclusively(self.attach()).await
    }

    /// Serves the disks and readies the guest. With `run`, the guest also begins.
    pub async fn start(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        self.exclusively(self.start_now(run)).await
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
        paths::create_private(&self.dir.0).map_err(|error| self.did_not_start(error))?;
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

    async fn occupy(&self) -> Result<(), HostError> {
        self.occupancy.occupy(self.host.site.catalog(), &self.assignment).await
    }

    /// Leaves the socket to the next launch, unless a writer may yet dial it. The gate is shut.
    async fn vacate(&self, left_in_time: bool) -> Result<(), HostError> {
        if self.dir.has(Mark::Connected) {
            return Ok(());
        }
        self.occupancy.vacate(self.host.site.catalog(), &self.assignment, left_in_time).await
    }

    /// Lets a launch that nobody was using keep its socket through `--force`. Never returns.
    pub async fn witness_departures(&self) {
        let stands = |tx: Txn| async move { self.assignment.stands(&tx).await };
        loop {
            let stands = async { self.host.site.catalog().transact(stands).await.unwrap_or(false) };
            if !self.gate.witness_departure(stands).await {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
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

    /// A guest that waits in a berth is connected already.
    fn let_guest_in(&self, disks: &Disks) -> std::io::Result<()> {
        let behind = Behind::Disks(disks.clone(), self.served.clone(), self.throttles.clone());
        let own = self.doorway.lock().clone();
        let doorway = match own.or_else(|| self.host.berths.doorway(&self.assignment.guest_id())) {
            Some(doorway) => {
                doorway.lead_to(behind);
                doorway
            }
            None => Doorway::open(&self.dir.disk_socket(), behind, &self.host.stop)?,
        };
        *self.doorway.lock() = Some(doorway);
        Ok(())
    }

    async fn start_now(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        let started = match self.is_steered {
            true => self.start_qemu(run).await,
            false => self.start_foreign(run).await,
        };
        let lost = self.dir.has(Mark::Rebooted).then(|| crate::MEMORY_LOST.into());
        *self.error.lock() = started.as_ref().err().map(ToString::to_string).or(lost);
        started
    }

    async fn start_foreign(&self, run: bool) -> Result<(), HostError> {
        self.attach().await?;
        self.occupy().await?;
        self.dir.set(Mark::Off, false);
        self.gate.open();
        if run && !self.dir.has(Mark::Started) {
            self.begin_boot();
            if let Some(program) = &self.host.config.start_hook {
                let ran = self.hook(program).run_within(hook::START_TIME_MAX, &self.dir).await;
                ran.map_err(|cause| self.did_not_start(cause))?;
            }
            self.dir.set(Mark::Started, true);
        }
        Ok(())
    }

    async fn start_qemu(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        let revised = self.revised();
        let spec = &revised.spec;
        let is_taking_over = self.guest.lock().is_none() && self.assignment.guest.is_some();
        if is_taking_over {
            self.take_over().await;
        }
        let running = self.guest();
        let boot_file = |blob: Option<Root>| {
            let blob =
                blob.filter(|_| running.is_none() && self.assignment.mode != Mode::DisksOnly);
            OptionFuture::from(
                blob.map(|blob| self.host.boot_file(blob, self.assignment.arriving.as_ref())),
            )
        };
        let (attached, kernel, initrd) =
            tokio::join!(self.attach(), boot_file(spec.kernel), boot_file(spec.initrd));
        attached?;
        let (kernel, initrd) = (kernel.transpose()?, initrd.transpose()?);
        let guest = match running {
            Some(guest) => guest,
            None => {
                self.dir.set(Mark::Off, false);
                self.begin_boot();
                let machine = Machine {
                    spec,
                    network: self.assignment.mode == Mode::Qemu { network: true },
                    kvm: self.host.kvm.borrow().unwrap_or(false),
                    cpu_model: self.host.config.cpu_model.as_deref(),
                    takes_over: None,
                    kernel: kernel.as_ref().map(|file| file.to_path_buf()),
                    initrd: initrd.as_ref().map(|file| file.to_path_buf()),
                    firmware: &self.host.config.firmware,
                    console: &paths::console(&self.host.consoles, &self.assignment.id()),
                    dir: &self.dir,
                };
                self.dir.set(Mark::Arrived, false);
                self.dir.set(Mark::Rebooted, is_taking_over);
                let spawned = self.spawn(&machine).await;
                let guest = Arc::new(spawned.map_err(|error| self.did_not_start(error))?);
                self.fitted.fetch_max(revised.revision, Relaxed);
                self.guest.lock().insert(guest).clone()
            }
        };
        match run.then(|| guest.wish.send_replace(Wish::Run)) {
            Some(Wish::PowerOff) => self.revive_if_late(guest.clone()),
            Some(Wish::Pause | Wish::Wait) if self.assignment.guest.is_some() => {
                tokio::spawn(self.clone().welcome(guest.clone()));
            }
            _ => {}
        }
        match guest
            .reach(|phase| *phase != Phase::Loading && !(run && *phase == Phase::Waiting))
            .await
        {
            Phase::Gone(Some(cause)) => Err(self.did_not_start(cause)),
            _ => Ok(()),
        }
    }

    async fn spawn(&self, machine: &Machine<'_>) -> std::io::Result<Guest> {
        let (vm, config) = (&self.assignment, &self.host.config);
        if vm.mode != Mode::DisksOnly {
            console::begin_afresh(machine.console, self.first_disk());
            return Guest::spawn(config, machine).await;
        }
        let gone = || std::io::Error::other("the host no longer has a QEMU hook; `stop` it first");
        self.dir.set(Mark::Begun, false);
        let program = config.qemu_hook.as_ref().ok_or_else(gone)?;
        Guest::spawn_by_hook(program, &vm.flock, machine.spec, None, &self.dir).await
    }

    fn hook(&self, program: &Path) -> Hook {
        Hook::for_launch(program, &self.revised(), &self.host.run_dir)
    }

    /// Finds the paused guest that a move has left here. If it is gone, the VM boots as after a crash.
    async fn take_over(&self) {
        self.await_earlier().await;
        let id = self.assignment.guest_id();
        console::keep_for(&paths::console(&self.host.consoles, &id), self.first_disk());
        match self.host.berths.take_guest(&id) {
            Some(guest) => *self.guest.lock() = Some(guest),
            None => self.adopt().await,
        }
    }

    /// Mends the clock of a guest that was paused, once it runs, and draws its traffic here.
    async fn welcome(self: Arc<Self>, guest: Arc<Guest>) {
        if guest.reach(|phase| *phase == Phase::Running).await == Phase::Running {
            let (stepped, ()) = tokio::join!(clock::catch_up(&self.dir), self.announce(&guest));
            if let Err(error) = stepped {
                tracing::warn!(vm = %self.name(), %error, "cannot step a guest's clock past its pause");
            }
        }
    }

    async fn announce(&self, guest: &Guest) {
        if !self.dir.has(Mark::Arrived) {
            return;
        }
        _ = guest.announce().await;
        if let Some(program) = &self.host.config.arrive_hook {
            let hook = self.hook(program).run(&self.dir);
            if let Err(cause) = timeout(hook::START_TIME_MAX, hook).await.unwrap_or(Ok(())) {
                tracing::warn!(vm = %self.name(), cause, "the arrive hook failed");
                *self.error.lock() = Some(format!("its arrive hook failed: {cause}"));
            }
        }
        self.dir.set(Mark::Arrived, false);
    }

    fn first_disk(&self) -> &str {
        self.assignment.disks.first().map_or("", String::as_str)
    }

    fn revive_if_late(self: &Arc<Self>, guest: Arc<Guest>) {
        let vm = self.clone();
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(async move {
            if timeout(LATE_POWER_OFF, guest.reach(|_| false)).await != Ok(Phase::Gone(None)) {
                return Ok(());
            }
            // A later shut-down may have asked for this after all.
            let revive = async {
                if *guest.wish.borrow() == Wish::Run { vm.start_now(true).await } else { Ok(()) }
            };
            vm.exclusively(revive).await
        }));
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

    /// Fails while a hypervisor is connected that the agent has no means to stop.
    pub async fn check_shut_down(&self) -> Result<(), HostError> {
        if self.is_steered || self.host.config.stop_hook.is_some() {
            return Ok(());
        }
        self.await_returning_client().await?;
        timeout(HANG_UP_GRACE, self.gate.vacant()).await.map_err(|_| self.in_use())
    }

    async fn await_returning_client(&self) -> Result<(), HostError> {
        if self.dir.has(Mark::Connected) {
            self.serve().await?;
        }
        while self.expected_back.get().is_some_and(|until| Instant::now() < *until)
            && self.dir.has(Mark::Connected)
            && self.gate.vacant().now_or_never().is_some()
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    fn in_use(&self) -> HostError {
        HostError::InUse { vm: self.name(), host: self.host.me.clone() }
    }

    pub async fn shut_down(self: &Arc<Self>, limit: Duration) -> Result<(), HostError> {
        let shut_down = async {
            match self.is_steered {
                true => self.shut_down_qemu(limit).await?,
                false => {
                    self.shut_down_foreign(limit).await?;
                    self.vacate(false).await?;
                }
            }
            // There is no folder yet if the host has just rebooted and is about to boot the guest.
            paths::create_private(&self.dir.0)
                .map_err(|error| HostError::Unavailable(error.to_string()))?;
            self.dir.set(Mark::Off, true);
            Ok(())
        };
        self.exclusively(shut_down).await
    }

    async fn shut_down_qemu(self: &Arc<Self>, limit: Duration) -> Result<(), HostError> {
        let Some(guest) = self.guest.lock().clone() else { return Ok(()) };
        guest.wish.send_replace(Wish::PowerOff);
        if timeout(limit, guest.reach(|_| false)).await.is_ok() {
            return Ok(());
        }
        guest.wish.send_replace(Wish::Run);
        self.revive_if_late(guest);
        Err(HostError::StillRunning { vm: self.name(), timeout: limit })
    }

    async fn shut_down_foreign(&self, limit: Duration) -> Result<(), HostError> {
        let Some(program) = &self.host.config.stop_hook else {
            return timeout(HANG_UP_GRACE, self.gate.shut_when_vacant())
                .await
                .map_err(|_| self.in_use());
        };
        let stop = async {
            if self.dir.has(Mark::Started) || self.dir.has(Mark::Connected) {
                let failed = |cause| HostError::HookFailed {
                    vm: self.name(),
                    host: self.host.me.clone(),
                    cause,
                };
                self.hook(program).run(&self.dir).await.map_err(failed)?;
            }
            self.gate.shut_when_vacant().await;
            self.dir.set(Mark::Started, false);
            Ok(())
        };
        timeout(limit, stop)
            .await
            .unwrap_or(Err(HostError::StillRunning { vm: self.name(), timeout: limit }))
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
    pub async fn end(&self) -> bool {
        self.ended.cancel();
        let _turn = self.busy.lock().await;
        let (guest, doorway) = (self.guest.lock().take(), self.doorway.lock().take());
        let berths = self.host.berths.keeping(&self.assignment.guest_id());
        match guest.filter(|_| !berths.is_empty()) {
            Some(guest) => moving::park(guest, doorway, &berths).await,
            None if berths.is_empty() => qemu::kill(&self.dir).await,
            None => {}
        }
        if self.gate.shut_for_good() && self.occupancy.has_seen_every_writer() {
            let _or_the_socket_is_retired = self.vacate(true).await;
        }
        if berths.is_empty() {
            let _never_made = std::fs::remove_dir_all(&self.dir.0);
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
        let mut error = self.error.lock().clone();
        let state = match phase {
            Some(Phase::Gone(fault)) => {
                error = error.or(fault);
                VmState::Off
            }
            Some(Phase::Running) if self.disks().is_some() => VmState::Running,
            Some(Phase::Running | Phase::Stalled) => VmState::Stalled,
            None if self.dir.has(Mark::Off) => VmState::Off,
            None if !self.is_steered && self.disks().is_some() => VmState::Serving,
            None | Some(Phase::Loading | Phase::Waiting) => VmState::Starting,
        };
        Report { state, error }
    }
}
