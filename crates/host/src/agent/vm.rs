//! One launch of one VM on this host, from attaching its disks to letting them go.

mod put_off;
mod reprieve;
mod steered;
mod stopping;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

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

use super::doorway::Doorway;
use super::export::{Access, Door, Gate};
use super::flash::Flash;
use super::freezer::Freezer;
use super::throttle::Throttles;
use super::{Host, ended, moving};
use crate::hypervisor::{Doubt, Hooks, Hypervisor, Monitor, Seen};
use crate::paths::{LaunchDir, Mark};
use crate::qemu::{self, Guest, Phase};
use crate::wire::{Report, Starting};
use crate::{Assignment, HostError, Mode, VmState, bind_for_group};

const CUT_OFF: &str = "its disks were fenced under a client, which then got errors; if the guest hangs, destroy it, and `launch` it";

pub type Disks = Arc<[(Name, Arc<LiveDisk>)]>;

pub struct Vm {
    /// As it was first read. Its disks may have been revised since.
    pub assignment: Assignment,
    revised: Mutex<Arc<Assignment>>,
    /// The last revision that the guest has been given.
    fitted: AtomicU32,
    /// The most [shut-downs](Assignment::shut_downs) that it has heard of.
    shut_downs: AtomicU32,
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
    doorway: Mutex<Option<Arc<Doorway>>>,
    error: Mutex<Option<String>>,
    /// Orders starting, shutting down and ending.
    busy: tokio::sync::Mutex<()>,
    /// An earlier launch of this VM that must let go of its disks first.
    earlier: Vec<watch::Receiver<Option<bool>>>,
    reprieved: Notify,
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
        let was_foreign = dir.has(Mark::Started) || dir.has(Mark::Writable);
        let is_steered = assignment.mode != Mode::DisksOnly
            || dir.is_hooked()
            || (host.config.qemu_hook.is_some() && !was_foreign);
        let blank =
            || Arc::new(Served::new(if is_steered { assignment.spec.memory_bytes } else { 0 }));
        let ended = host.stop.child_token();
        let (guest, tickets) = (Arc::default(), host.tickets.of(&dir));
        let hypervisor: Box<dyn Hypervisor> = match &host.config {
            _ if is_steered => Box::new(Monitor { guest: Arc::clone(&guest), dir: dir.clone() }),
            #[cfg(feature = "testing")]
            crate::Config { fake: Some(fake), .. } => Box::new(fake.clone()),
            config => Box::new(Hooks::new(config, dir.clone(), tickets.clone())),
        };
        Self {
            throttles: host.limiter.for_vm(&assignment.flock, ended.clone()),
            served: host.berths.served(&assignment.guest_id()).unwrap_or_else(blank),
            revised: Arc::new(assignment.clone()).into(),
            fitted: AtomicU32::new(0),
            shut_downs: assignment.shut_downs.into(),
            exported: Arc::default(),
            assignment,
            is_steered,
            gate: Arc::new(Gate::new(tickets, dir.has(Mark::Off))),
            freezer: Freezer::new(dir.clone()),
            leaving: Arc::default(),
            hypervisor,
            dir,
            disks: watch::Sender::new(None),
            guest,
            doorway: Mutex::default(),
            error: Mutex::default(),
            busy: tokio::sync::Mutex::default(),
            earlier,
            reprieved: Notify::new(),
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
            self.wake_paused().boxed().await?;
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
        let mut guest = Guest::adopt(&self.dir).await;
        guest.iter_mut().for_each(|guest| guest.is_inherited = true);
        *self.guest.lock() = guest.map(Arc::new);
    }

    fn may_have_begun(&self) -> bool {
        let is_inherited = self.guest.lock().as_ref().is_some_and(|guest| guest.is_inherited);
        (is_inherited || self.dir.has(Mark::Ran)) && !self.dir.has(Mark::Unbegun)
    }

    /// Attaches the disks and opens the sockets, unless that is done.
    pub async fn serve(&self) -> Result<(), HostError> {
        self.exclusively(self.attach()).await
    }

    /// Serves the disks and readies the guest. Refuses a request that a shut-down has overtaken.
    pub async fn start(self: &Arc<Self>, how: Starting) -> Result<(), HostError> {
        let start = async {
            if how.shut_downs < self.shut_downs.load(Relaxed) {
                return Err(HostError::NotAssigned { vm: self.name() });
            }
            self.start_now(how.runs).await
        };
        self.exclusively(start).await
    }

    /// Brings back what an earlier agent left, but for a guest that was meant to stay off.
    pub async fn resume(self: &Arc<Self>) -> Result<(), HostError> {
        let resume = async {
            let guest = self.guest();
            OptionFuture::from(guest.as_ref().map(|_| self.attach())).await.transpose()?;
            // An adopted guest may have powered off while no agent was there.
            OptionFuture::from(guest.as_ref().map(|g| g.reach(|phase| *phase != Phase::Loading)))
                .await;
            // One that another hypervisor was told to start is on, or is off by its own choice.
            if self.dir.has(Mark::Off) || self.dir.has(Mark::Started) {
                self.attach().await
            } else if self.assignment.is_stopping() && self.guest().is_none() {
                self.stay_off().await?;
                self.attach().await
            } else {
                self.start_now(true).await
            }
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
            self.gate.tickets.begin().map_err(|error| self.did_not_start(error))?;
        }
        if served.is_none() {
            self.listen().map_err(|error| self.did_not_start(error))?;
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
        let listener = bind_for_group(&self.host.run_dir.socket(&self.assignment))?;
        if let Some(saved) = self.host.saved_sockets.get() {
            saved.retire(&self.host.run_dir, &self.assignment);
        }
        let door = Door {
            disks: self.exported.clone(),
            flash: Arc::new(Flash::new(self.assignment.spec.firmware_vars.clone())),
            access,
            throttles: self.throttles.clone(),
            ended: self.ended.clone(),
            stop: self.host.stop.clone(),
        };
        tokio::spawn(door.serve(listener));
        Ok(())
    }

    async fn start_now(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        self.take_over().await;
        self.inherit_lateness();
        let seen = OptionFuture::from(run.then(|| self.observe())).await;
        let started = match self.is_steered {
            true => self.start_qemu(run).await,
            false => self.start_foreign(run, seen == Some(Seen::On)).await,
        };
        if run && !started.as_ref().is_err_and(HostError::is_transient) {
            self.reprieve(seen != Some(Seen::Off));
        }
        let lost = self.dir.has(Mark::Rebooted).then(|| crate::MEMORY_LOST.into());
        *self.error.lock() = started.as_ref().err().map(ToString::to_string).or(lost);
        started
    }

    async fn start_foreign(&self, run: bool, is_on: bool) -> Result<(), HostError> {
        self.attach().await?;
        self.dir.set(Mark::Off, false);
        self.gate.set_shut(false);
        // A guest that is on before this launch has started one is for the start hook to judge.
        if run && !(is_on && self.dir.has(Mark::Started)) {
            self.dir.set(Mark::Started, false);
            if self.gate.is_vacant() {
                self.begin_boot();
            }
            let started = self.hypervisor.start(&self.revised()).await;
            started.map_err(|error| self.did_not_start(error))?;
            self.dir.set(Mark::Started, true);
        }
        Ok(())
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
        self.hypervisor.stop_asking().await;
        let doorway = self.doorway.lock().take();
        let berths = self.host.berths.keeping(&self.assignment.guest_id());
        self.dir.set(Mark::Ran, false);
        self.gate.set_shut(true);
        if berths.is_empty() {
            let is_gone = self.hypervisor.kill().await;
            match is_fenced && !self.is_steered {
                true => self.gate.tickets.cut_off(),
                false => qemu::clear_away(&self.dir, is_gone || !self.is_steered, &self.host.stop),
            }
        } else {
            let guest = self.guest.lock().take();
            OptionFuture::from(guest.map(|it| moving::park(it, doorway, &berths))).await;
        }
        let socket = self.host.run_dir.socket(&self.assignment);
        let _never_made = std::fs::remove_file(&socket);
        if !is_fenced && berths.is_empty() {
            ended::retire(&socket);
        }
        let Some(disks) = self.disks() else { return false };
        let detaching: Vec<_> = disks.iter().map(|(_, disk)| disk.detach()).collect();
        join_all(detaching).await.iter().all(Result::is_ok)
    }

    /// For a fenced launch that will not be served again.
    pub fn forget_clients(&self) {
        if !self.is_steered {
            qemu::clear_away(&self.dir, true, &self.host.stop);
            ended::retire(&self.host.run_dir.socket(&self.assignment));
        }
    }

    /// What the operator should know of someone else's guest.
    fn advice(&self) -> Option<String> {
        if self.is_steered || self.dir.has(Mark::Off) {
            return None;
        }
        let lack = self.host.config.lacks_status_hook().then(|| Doubt::NoStatusHook.to_string());
        self.gate.tickets.has_cut_off().then(|| CUT_OFF.into()).or(lack)
    }

    pub fn report(&self) -> Report {
        let phase = self.guest.lock().as_ref().map(|guest| guest.phase.borrow().clone());
        let mut error = self.error.lock().clone().or_else(|| self.advice());
        let is_put_off = self.is_put_off();
        let state = match phase {
            _ if is_put_off => {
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
        Report { state, is_put_off, error }
    }
}
