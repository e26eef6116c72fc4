//! The agent: keeps this host's launches in step with the catalog, and answers [`crate::Hosts`].

mod ability;
mod boot_disk;
mod boot_files;
mod clock;
mod console;
mod doorway;
mod ended;
mod export;
mod flash;
mod freezer;
mod heirs;
mod moving;
mod owner;
mod reprieves;
mod requests;
mod speed;
mod throttle;
mod vm;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use catalog::{CatalogError, Mirror, Txn};
use disk::Disks;
use format::{Name, Root};
use futures::future::{BoxFuture, join_all, try_join_all};
use link::{Class, Link, Transfer};
use parking_lot::Mutex;
use rpc::{Identity, Router};
use site::Site;
use tempfile::TempPath;
use tokio::sync::{SetOnce, watch};
use tokio_util::sync::CancellationToken;

use self::boot_files::BootFiles;
use self::moving::Berths;
use self::owner::Owner;
use self::throttle::Limiter;
use self::vm::Vm;
use crate::paths::{self, LaunchDir, RunDir};
use crate::record::{HostFacts, Load, VmId};
use crate::tickets::{Tickets, TicketsByLaunch};
use crate::wire::Power;
use crate::{Assignment, Config, Doubt, HostError, hook, qemu};

const CONSOLES: &str = "consoles";
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const SWEEP_EVERY: Duration = Duration::from_secs(300);
const SERVE_WAIT: Duration = Duration::from_secs(3);
/// A file in the data folder: the run folder went with the guests, so no record was lost with it.
const UNPLUGGED: &str = "unplugged";

/// Runs the agent of host `me` until `stop`. Guests outlive it, and the next agent adopts them.
///
/// It waits a little for its disks to be served again, so that a host that shows as up has its
/// sockets open.
pub async fn start(
    config: Config,
    data_dir: &Path,
    me: Name,
    site: Site,
    link: Link,
    router: &Router,
    stop: CancellationToken,
) -> io::Result<()> {
    let data_dir = std::path::absolute(data_dir)?;
    let consoles = data_dir.join(CONSOLES);
    paths::create_private(&consoles)?;
    let (probe, kvm) = watch::channel(config.kvm);
    if config.kvm.is_none() {
        let program = config.qemu.clone();
        tokio::spawn(async move {
            let works = qemu::kvm_works(&program).await.unwrap_or(false);
            tracing::info!(kvm = works, "chose how to run guests");
            probe.send_replace(Some(works));
        });
    }
    let run_dir = RunDir::create(&config, &data_dir)?;
    ended::listen(&run_dir, &stop)?;
    if config.lacks_status_hook() {
        tracing::warn!("{}", Doubt::NoStatusHook);
    }
    let host = Host {
        tickets: TicketsByLaunch::default(),
        saved_sockets: SetOnce::new(),
        unplugged: data_dir.join(UNPLUGGED),
        disks: Disks::new(site.clone(), link.clone(), me.clone(), config.cache_bytes),
        run_dir,
        owner: Owner::new(&site.endpoint().identity())?,
        berths: Berths::default(),
        limiter: Limiter::default(),
        boot_files: BootFiles::new(data_dir.join("boot"))?,
        consoles,
        kvm,
        config,
        me,
        site,
        link,
        stop: stop.clone(),
    };
    let agent =
        Arc::new(Agent { host: Arc::new(host), vms: Mutex::default(), loads: SetOnce::new() });
    requests::register(router, &agent);
    let (host, tending) = (agent.host.clone(), agent.clone());
    tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
        let limiting = async { host.limiter.follow(host.site.catalog().mirror("").await).await };
        tokio::join!(
            limiting,
            hook::sweep(&host.run_dir),
            speed::report(&host),
            tending.tend_heirs(),
            tending.tend_reprieves(),
            async {
                // Not before the run folder has been stamped.
                tending.loads.wait().await;
                host.repeat_facts_after_restores().await
            }
        );
    }));
    let recovering = agent.clone();
    tokio::spawn(stop.run_until_cancelled_owned(async move {
        while let Err(error) = recovering.recover().await {
            tracing::warn!(%error, "cannot learn what this host should serve");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        loop {
            if let Err(error) = recovering.sweep_consoles().await {
                tracing::warn!(error, "cannot remove the consoles of deleted VMs");
            }
            ended::forget_oldest(&recovering.host.run_dir);
            tokio::time::sleep(SWEEP_EVERY).await;
        }
    }));
    let _goes_on_regardless = tokio::time::timeout(SERVE_WAIT, agent.serving()).await;
    Ok(())
}

/// Pulls the plug on every guest of a host whose agent has stopped, and removes its sockets.
/// The next agent boots them again if they are still assigned.
pub async fn kill_guests(config: &Config, data_dir: &Path) -> io::Result<()> {
    let run_dir = RunDir::create(config, data_dir)?;
    kill_all(&run_dir.launches()?).await?;
    let _or_its_launches_need_force = std::fs::write(data_dir.join(UNPLUGGED), "");
    run_dir.remove()
}

/// Pulls the plug on the guests that `node` has run. Its run folder may be another node's by now.
pub async fn end_guests(config: &Config, data_dir: &Path, node: &Identity) -> io::Result<()> {
    let (owner, mut launches) = (Owner::new(node)?, RunDir::create(config, data_dir)?.launches()?);
    launches.retain(|dir| owner.owns(dir));
    kill_all(&launches).await
}

/// Makes the guests of earlier nodes of its name those of `node`, which has just joined, to end.
pub fn inherit_guests(config: &Config, data_dir: &Path, node: &Identity) -> io::Result<()> {
    let owner = Owner::new(node)?;
    match RunDir::find(config, data_dir)?.launches() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        launches => launches?.iter().try_for_each(|dir| owner.inherit(dir)),
    }
}

async fn kill_all(launches: &[LaunchDir]) -> io::Result<()> {
    let are_gone = join_all(launches.iter().map(qemu::kill)).await;
    if let Some((dir, _)) = launches.iter().zip(are_gone).find(|(_, is_gone)| !is_gone) {
        return Err(io::Error::other(format!("cannot kill the QEMU of {}", dir.0.display())));
    }
    Ok(())
}

/// What all of a host's VMs share.
struct Host {
    config: Config,
    me: Name,
    site: Site,
    link: Link,
    disks: Disks,
    run_dir: RunDir,
    unplugged: PathBuf,
    tickets: TicketsByLaunch,
    saved_sockets: SetOnce<ended::Saved>,
    owner: Owner,
    berths: Berths,
    limiter: Limiter,
    consoles: PathBuf,
    boot_files: BootFiles,
    /// `None` while the probe runs.
    kvm: watch::Receiver<Option<bool>>,
    stop: CancellationToken,
}

impl Host {
    async fn boot_file(
        &self,
        blob: Root,
        arriving: Option<&Transfer>,
    ) -> Result<Arc<TempPath>, boot_files::Unloaded> {
        match arriving {
            Some(transfer) => {
                self.boot_files.get(&self.link.source(transfer, Class::Boot), blob).await
            }
            None => self.boot_files.get(&self.site, blob).await,
        }
    }

    fn stopping(&self) -> HostError {
        HostError::Unreachable { host: self.me.clone(), cause: "its agent is stopping".into() }
    }
}

struct Agent {
    host: Arc<Host>,
    vms: Mutex<BTreeMap<VmId, Arc<Vm>>>,
    /// This host's assignments. Set once `vms` holds all that an earlier agent left.
    loads: SetOnce<Mirror<Load>>,
}

impl Host {
    async fn introduce(&self) -> Result<(), catalog::CatalogError> {
        let memory = rustix::system::sysinfo();
        let memory_bytes = memory.totalram * u64::from(memory.mem_unit);
        let facts = &HostFacts {
            memory_bytes,
            run_dir: self.run_dir.clone(),
            consoles: self.consoles.clone(),
            stops_guests: self.config.stop_hook.is_some() || self.config.qemu_hook.is_some(),
            stamped_in: Some(paths::boot()),
            lacks_qemu_hook: self.config.qemu_hook.is_none(),
        };
        self.site.catalog().put(&self.me, facts).await
    }

    /// A run folder that was emptied since the machine booted took the record of the clients with
    /// it. They may still run, so no launch of that time can count them as gone.
    async fn stamp_run_dir(&self) -> Result<(), HostError> {
        let (catalog, stamp) = (self.site.catalog(), self.run_dir.stamp());
        let was_stamped = |facts: HostFacts| facts.stamped_in == Some(paths::boot());
        if !stamp.exists()
            && !self.unplugged.exists()
            && catalog.get(&self.me).await?.is_some_and(was_stamped)
        {
            for (_, load) in catalog.list::<Load>(&format!("{}/", self.me)).await? {
                let noted = Tickets::note_strangers(&self.run_dir.launch(&load.id));
                noted.map_err(|error| HostError::Unavailable(error.to_string()))?;
            }
        }
        let _or_the_next_agent_doubts = std::fs::write(stamp, "");
        let _was_not_unplugged = std::fs::remove_file(&self.unplugged);
        Ok(())
    }

    /// A restored catalog has a host's facts as of its backup, or none.
    async fn repeat_facts_after_restores(&self) {
        let catalog = self.site.catalog();
        let mut restores = catalog.mirror::<catalog::Restored>("").await;
        loop {
            let is_restored = !restores.borrow_and_update().is_empty();
            if is_restored && self.introduce().await.is_err() {
                tokio::time::sleep(RETRY_PAUSE).await;
            } else if restores.changed().await.is_err() {
                return;
            }
        }
    }
}

impl Agent {
    async fn recover(self: &Arc<Self>) -> Result<(), HostError> {
        let host = &self.host;
        let catalog = host.site.catalog();
        host.stamp_run_dir().await?;
        host.introduce().await?;
        let _set_by_an_earlier_attempt =
            host.saved_sockets.set(ended::Saved::read(catalog, &host.me).await?);
        // Before the assignments, and again after, since a QEMU may pass either way meanwhile.
        self.recover_berths().await?;
        let loads = catalog.mirror::<Load>(&format!("{}/", host.me)).await;
        let ids: Vec<_> = loads.borrow().values().map(|load| load.id.clone()).collect();
        let assigned: Vec<_> = self.read(&ids).await?.into_iter().flatten().collect();

        self.recover_berths().await?;
        let guests = assigned.iter().map(Assignment::guest_id).chain(host.berths.guests());
        let kept: Vec<_> = guests.map(|id| host.run_dir.launch(&id)).collect();
        let found =
            host.run_dir.launches().map_err(|error| HostError::Unavailable(error.to_string()))?;
        for dir in
            found.iter().filter(|dir| !kept.contains(dir) && !host.owner.has_neighbour_in(dir))
        {
            qemu::clear_away(dir, qemu::kill(dir).await, &host.stop);
        }
        let sockets = Vec::from_iter(assigned.iter().map(|vm| host.run_dir.socket(vm)));
        ended::retire_all_but(&host.run_dir, &sockets).await;
        let mut flocks = BTreeMap::<_, Vec<_>>::new();
        for assignment in assigned {
            hook::adopt(&host.run_dir.launch(&assignment.guest_id()), &assignment);
            self.admit(assignment.clone(), &loads).adopt().await;
            flocks.entry(assignment.flock.clone()).or_default().push(assignment);
        }
        let _set_only_here = self.loads.set(loads);
        join_all(flocks.values().map(|flock| self.resume(flock))).await;
        Ok(())
    }

    /// Removes the console of each VM whose disks the site no longer has.
    async fn sweep_consoles(&self) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let Host { consoles, site, .. } = &*self.host;
        let is_in_use = |vms: &BTreeMap<VmId, _>, console: &Path| {
            let moving = self.host.berths.guests();
            vms.keys().chain(&moving).any(|id| paths::console(consoles, id) == console)
        };
        for (console, disk) in console::list(consoles)? {
            if is_in_use(&self.vms.lock(), &console) {
                continue;
            }
            let disk = &disk;
            if site
                .catalog()
                .transact(|tx| async move { disk::state(&tx, disk).await })
                .await?
                .is_none()
            {
                // Held, so that no launch begins to use the file meanwhile.
                let vms = self.vms.lock();
                if !is_in_use(&vms, &console) {
                    console::remove(&console, disk);
                }
            }
        }
        Ok(())
    }

    async fn serving(&self) {
        self.loads.wait().await;
        let vms: Vec<_> = self.vms.lock().values().cloned().collect();
        join_all(vms.iter().map(|vm| vm.served())).await;
    }

    /// Serves every disk at once, since guests are waiting on them, and then boots the guests that
    /// died with the host. `after` is kept among this host's VMs only.
    async fn resume(&self, flock: &[Assignment]) {
        let find = |vm: &Assignment| self.find(&vm.id());
        let serving =
            flock.iter().filter_map(find).map(|vm| async move { persist(|| vm.serve()).await });
        join_all(serving.collect::<Vec<_>>()).await;
        if flock.iter().any(|vm| vm.mode != crate::Mode::DisksOnly) {
            drop(self.host.kvm.clone().wait_for(Option::is_some).await);
        }
        for wave in crate::client::start_order(flock) {
            let resuming = wave
                .into_iter()
                .filter_map(find)
                .map(|vm| async move { persist(|| vm.resume()).await });
            join_all(resuming.collect::<Vec<_>>()).await;
        }
    }

    /// The assignments that still stand for these launches on this host.
    async fn read(&self, ids: &[VmId]) -> Result<Vec<Option<Assignment>>, CatalogError> {
        let keys = &ids.iter().map(VmId::key).collect::<Vec<_>>();
        let read = |tx: Txn| async move { tx.get_many::<Assignment>(keys).await };
        let found = self.host.site.catalog().transact(read).await?.into_iter().zip(ids);
        Ok(found
            .map(|(vm, id)| vm.filter(|vm| vm.launch == id.launch && vm.host == self.host.me))
            .collect())
    }

    async fn recovered(&self) -> Result<&Mirror<Load>, HostError> {
        self.host
            .stop
            .run_until_cancelled(self.loads.wait())
            .await
            .ok_or_else(|| self.host.stopping())
    }

    fn find(&self, id: &VmId) -> Option<Arc<Vm>> {
        self.vms.lock().get(id).cloned()
    }

    /// These launches, taken on from the catalog if they are new here.
    async fn open(self: &Arc<Self>, ids: &[VmId]) -> Result<Vec<Arc<Vm>>, HostError> {
        let loads = self.recovered().await?;
        if let Some(known) = ids.iter().map(|id| self.find(id)).collect() {
            return Ok(known);
        }
        let admit = |(vm, id): (Option<Assignment>, &VmId)| {
            Ok(self.admit(vm.ok_or_else(|| HostError::NotAssigned { vm: id.vm.clone() })?, loads))
        };
        self.read(ids).await?.into_iter().zip(ids).map(admit).collect()
    }

    /// As [`Self::open`], with each launch told of its assignment's latest revision.
    async fn open_revised(self: &Arc<Self>, ids: &[VmId]) -> Result<Vec<Arc<Vm>>, HostError> {
        let (vms, assigned) = (Box::pin(self.open(ids)).await?, Box::pin(self.read(ids)).await?);
        for (vm, assignment) in vms.iter().zip(assigned) {
            vm.revise(assignment.ok_or_else(|| HostError::NotAssigned { vm: vm.name() })?);
        }
        Ok(vms)
    }

    async fn refit(self: &Arc<Self>, vm: &Arc<Vm>) -> Result<(), HostError> {
        self.open_revised(&[vm.assignment.id()]).await?;
        vm.refit().await
    }

    /// Catches up with each revision, since the request to do so may never come. Never returns.
    async fn follow_revisions(self: &Arc<Self>, vm: &Arc<Vm>, mut loads: Mirror<Load>) {
        let (key, mut seen) = (vm.assignment.load_key(), 0);
        let revision = |loads: &BTreeMap<String, Load>| {
            let load = loads.get(&key).filter(|load| load.id.launch == vm.assignment.launch);
            load.map_or(0, |load| load.revision)
        };
        while loads.wait_for(|loads| revision(loads) > seen).await.is_ok() {
            seen = revision(&loads.borrow());
            persist(|| self.refit(vm)).await;
        }
        std::future::pending().await
    }

    fn admit(self: &Arc<Self>, assignment: Assignment, loads: &Mirror<Load>) -> Arc<Vm> {
        let id = assignment.id();
        let mut vms = self.vms.lock();
        if let Some(vm) = vms.get(&id) {
            return vm.clone();
        }
        // Whichever of two launches is stale ends by itself, so a late request evicts nobody.
        let others = vms.iter().filter(|(other, _)| other.flock == id.flock && other.vm == id.vm);
        let earlier = others.map(|(_, vm)| vm.done.subscribe()).collect();
        self.host.berths.void(&assignment.guest_id());
        let vm = Arc::new(Vm::new(self.host.clone(), assignment, earlier));
        vms.insert(id, vm.clone());
        let supervise = self.clone().supervise(vm.clone(), loads.clone());
        tokio::spawn(self.host.stop.clone().run_until_cancelled_owned(supervise));
        vm
    }

    async fn supervise(self: Arc<Self>, vm: Arc<Vm>, loads: Mirror<Load>) {
        let console = paths::console(&self.host.consoles, &vm.assignment.id());
        let mut fenced_while = None;
        tokio::select! {
            () = console::keep_small(&console) => {}
            () = self.follow_revisions(&vm, loads.clone()) => {}
            () = vm.freezer.tend() => {}
            () = vm.revive_if_late() => {}
            () = vm.boot_when_due() => {}
            () = vm.ended.cancelled() => {}
            () = vm.fenced() => {
                tracing::warn!(vm = %vm.name(), "a disk was fenced, so its guest is ended");
                fenced_while = Some(vm.power());
            }
            () = self.withdrawn(&vm.assignment, loads.clone()) => {}
        }
        // A stopping agent drops its disks too, and that is no reason to kill a guest.
        if !self.host.stop.is_cancelled() {
            let detached = vm.end(fenced_while.is_some()).await;
            self.vms.lock().remove(&vm.assignment.id());
            vm.done.send_replace(Some(detached));
            if let Some(power) = fenced_while {
                persist(|| self.take_up_again(&vm, power)).await;
            }
        }
    }

    /// Serves a launch again that was fenced for a forced cut, and has kept its place.
    fn take_up_again<'a>(
        self: &'a Arc<Self>,
        fenced: &'a Vm,
        power: Power,
    ) -> BoxFuture<'a, Result<(), HostError>> {
        let id = [fenced.assignment.id()];
        Box::pin(async move {
            let Some(Some(vm)) = self.read(&id).await?.pop() else {
                fenced.forget_clients();
                return Ok(());
            };
            let disks = &vm.disks;
            let read = |tx: Txn| async move {
                try_join_all(Vec::from_iter(disks.iter().map(|id| disk::state(&tx, id)))).await
            };
            let states = self.host.site.catalog().transact(read).await?;
            // Two agents of one name would otherwise take the disks from each other for ever.
            let is_free = states.iter().flatten().all(|disk| disk.holder.is_none());
            if !is_free || !self.host.berths.keeping(&vm.guest_id()).is_empty() {
                return Ok(());
            }
            let vm = self.admit(vm, self.recovered().await?);
            vm.inherit_power(power).await?;
            persist(|| vm.resume()).await;
            Ok(())
        })
    }

    /// Returns once the catalog has confirmed that the assignment is gone. The mirror alone could
    /// be too old to have seen it made.
    async fn withdrawn(&self, vm: &Assignment, mut loads: Mirror<Load>) {
        let (key, id) = (vm.load_key(), [vm.id()]);
        loop {
            if loads
                .wait_for(|loads| loads.get(&key).is_none_or(|load| load.id != id[0]))
                .await
                .is_ok()
                && self.read(&id).await.is_ok_and(|found| found[0].is_none())
            {
                return;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// Repeats `attempt` until it succeeds or fails for good.
async fn persist<F: Future<Output = Result<(), HostError>>>(attempt: impl Fn() -> F) {
    while let Err(error) = attempt().await {
        tracing::warn!(%error, "cannot resume a VM");
        if !error.is_transient() {
            return;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
