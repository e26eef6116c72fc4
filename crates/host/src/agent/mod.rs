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
mod launches;
mod moving;
mod ousted;
mod owner;
mod private_network;
mod requests;
mod speed;
mod terminal;
mod throttle;
mod vm;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use disk::Disks;
use format::{Name, Root};
use futures::future::{BoxFuture, join_all};
use link::{Class, Link, Transfer};
use parking_lot::Mutex;
use rpc::{Backoff, Identity, Router};
use site::Site;
use tempfile::TempPath;
use tokio::sync::{Notify, OnceCell, SetOnce, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::boot_files::BootFiles;
use self::launches::launches_of;
use self::moving::Transits;
use self::owner::Owner;
use self::throttle::Limiter;
use self::vm::Vm;
use crate::paths::{self, LaunchDir, RunDir};
use crate::process::Process;
use crate::record::{HostFacts, Load, VmId};
use crate::strays::{Strays, all_launches};
use crate::tickets::{Tickets, TicketsByLaunch};
use crate::{Config, Doubt, HostError, grant, hook, qemu};

const CONSOLES: &str = "consoles";
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// For what each of thousands of VMs may be trying.
const RETRIES: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(3));
const SWEEP_EVERY: Duration = Duration::from_secs(300);
const SERVE_WAIT: Duration = Duration::from_secs(3);
/// A file in the data folder: the run folder went with the guests, so no record was lost with it.
const UNPLUGGED: &str = "unplugged";

/// Says why a flock's disks may not be attached for now, nor its guests started, since another site may have taken it.
/// The flag says that the launch was found at the agent's start, and that no guest waits for it.
pub type MayAttach = fn(catalog::Catalog, String, bool) -> BoxFuture<'static, Result<(), String>>;

/// Runs the agent of host `me` until `stop`. Guests outlive it, and the next agent adopts them.
///
/// It waits a little for its disks to be served again, so that a host that shows as up has its
/// sockets open.
#[rpc::boxed]
pub async fn start(
    mut config: Config,
    data_dir: &Path,
    me: Name,
    (site, link): (Site, Link),
    may_attach: MayAttach,
    router: &Router,
    stop: CancellationToken,
) -> io::Result<()> {
    let data_dir = std::path::absolute(data_dir)?;
    // QEMU has another working directory.
    for path in config.node_folders.iter_mut().chain([&mut config.firmware]) {
        *path = std::path::absolute(&*path)?;
    }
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
        began: (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()),
        agent: rand::random(),
        tickets: TicketsByLaunch::default(),
        ousting: Default::default(),
        unplugged: data_dir.join(UNPLUGGED),
        disks: Disks::new(site.clone(), link.clone(), me.clone(), config.cache_bytes),
        run_dir,
        strays: OnceLock::new(),
        earlier_qemus: OnceCell::new(),
        networks: OnceCell::new(),
        private_networks: Default::default(),
        can_confine: OnceCell::new(),
        owner: Owner::new(&site.endpoint().identity())?,
        transits: Transits::default(),
        limiter: Limiter::default(),
        boot_files: BootFiles::new(data_dir.join("boot"))?,
        consoles,
        kvm,
        config,
        me,
        site,
        link,
        may_attach,
        stop: stop.clone(),
    };
    let agent = Arc::new(Agent {
        host: Arc::new(host),
        vms: Mutex::default(),
        fenced: Mutex::default(),
        obstacle: Mutex::default(),
        is_recovered: SetOnce::new(),
        admitted: Notify::new(),
    });
    requests::register(router, &agent);
    agent.host.disks.listen(router);
    private_network::register(router, &agent.host);
    speed::register(router, &agent.host);
    let (host, tending) = (agent.host.clone(), agent.clone());
    tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
        let limiting = host.limiter.follow(&host.site, &host.me);
        tokio::join!(
            limiting,
            hook::sweep(&host.run_dir),
            speed::report(&host),
            tending.follow_catalog(),
            tending.sweep(),
            Box::pin(tending.end_ousted()),
            async {
                // Not before the run folder has been stamped.
                tending.is_recovered.wait().await;
                host.repeat_facts_after_restores().await
            }
        );
    }));
    let _goes_on_regardless = tokio::time::timeout(SERVE_WAIT, agent.serving()).await;
    Ok(())
}

/// Pulls the plug on every guest of a host whose agent has stopped, and removes its sockets.
/// The next agent boots them again if they are still assigned.
#[rpc::boxed]
pub async fn kill_guests(config: &Config, data_dir: &Path) -> io::Result<()> {
    let run_dir = RunDir::create(config, data_dir)?;
    for (dir, qemu) in qemu::lost::survey() {
        if dir.run_dir() == run_dir && qemu::lost::is_unclaimed_elsewhere(qemu) {
            let _or_its_folder_finds_it = qemu::lost::note(&dir, qemu);
        }
    }
    let launches = all_launches(&run_dir)?;
    kill_all(&launches).await?;
    launches
        .iter()
        .filter(|dir| dir.0.exists())
        .try_for_each(|dir| std::fs::remove_dir_all(&dir.0))?;
    let _or_its_launches_need_force = std::fs::write(data_dir.join(UNPLUGGED), "");
    run_dir.remove()
}

/// Pulls the plug on the guests that `node` has run. Its run folder may be another node's by now.
#[rpc::boxed]
pub async fn end_guests(config: &Config, data_dir: &Path, node: &Identity) -> io::Result<()> {
    let (owner, mut launches) =
        (Owner::new(node)?, all_launches(&RunDir::create(config, data_dir)?)?);
    launches.retain(|dir| owner.owns(dir));
    kill_all(&launches).await
}

/// Makes the guests of earlier nodes of its name those of `node`, which has just joined, to end.
pub fn inherit_guests(config: &Config, data_dir: &Path, node: &Identity) -> io::Result<()> {
    let owner = Owner::new(node)?;
    all_launches(&RunDir::find(config, data_dir)?)?.iter().try_for_each(|dir| owner.inherit(dir))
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
    began: (Duration, Instant),
    config: Config,
    me: Name,
    /// See [`HostFacts::agent`].
    agent: u64,
    site: Site,
    link: Link,
    may_attach: MayAttach,
    disks: Disks,
    /// Where new launches go.
    run_dir: RunDir,
    /// Set before any launch is taken on.
    strays: OnceLock<Strays>,
    earlier_qemus: OnceCell<HashMap<String, (LaunchDir, Process)>>,
    /// Followed from the first guest on that needs a grant.
    networks: OnceCell<catalog::Mirror<grant::Network>>,
    private_networks: private_network::PrivateNetworks,
    /// Set once a trial has shown it.
    can_confine: OnceCell<()>,
    unplugged: PathBuf,
    tickets: TicketsByLaunch,
    ousting: ousted::Turns,
    owner: Owner,
    transits: Transits,
    limiter: Limiter,
    consoles: PathBuf,
    boot_files: BootFiles,
    /// `None` while the probe runs.
    kvm: watch::Receiver<Option<bool>>,
    stop: CancellationToken,
}

impl Host {
    /// Since 1970. It takes no step while this agent lives.
    fn now(&self) -> Duration {
        self.began.0 + self.began.1.elapsed()
    }

    fn launch_dir(&self, guest: &VmId) -> LaunchDir {
        let earlier = self.strays.get().and_then(|strays| strays.home(guest));
        earlier.unwrap_or(&self.run_dir).launch(guest)
    }

    /// The QEMUs that ran when this agent began, by the [names](LaunchDir::name) of their launches.
    async fn earlier_qemus(&self) -> &HashMap<String, (LaunchDir, Process)> {
        let survey = || qemu::lost::survey().into_iter().map(|it| (it.0.name(), it)).collect();
        self.earlier_qemus.get_or_init(|| rpc::joined(rpc::spawn_blocking(survey))).await
    }

    /// The folders that hold the node's key and its guests' data.
    fn secrets(&self) -> Vec<PathBuf> {
        let run_dirs = self.strays.get().into_iter().flat_map(Strays::homes).chain([&self.run_dir]);
        let own = run_dirs.map(RunDir::path).chain(self.consoles.parent()).map(PathBuf::from);
        self.config.node_folders.iter().cloned().chain(own).collect()
    }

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
    /// Launches that a fence has ended, and that may be served again.
    fenced: Mutex<BTreeSet<VmId>>,
    /// What last kept it from finding out what an earlier agent left.
    obstacle: Mutex<Option<String>>,
    /// Set once `vms` holds all that an earlier agent left.
    is_recovered: SetOnce<()>,
    admitted: Notify,
}

impl Host {
    async fn introduce(&self) -> Result<(), catalog::CatalogError> {
        let memory = rustix::system::sysinfo();
        let memory_bytes = memory.totalram * u64::from(memory.mem_unit);
        let facts = &HostFacts {
            memory_bytes,
            run_dir: self.run_dir.clone(),
            strays: self.strays.get().cloned().unwrap_or_default(),
            consoles: self.consoles.clone(),
            stops_guests: self.config.stops_guests(),
            starts_guests: Some(
                self.config.start_hook.is_some() || self.config.qemu_hook.is_some(),
            ),
            stamped_in: Some(paths::boot()),
            lacks_qemu_hook: self.config.qemu_hook.is_none(),
            checks_disks: self.config.qemu_hook.is_some() || self.config.disks_program().is_some(),
            agent: Some(self.agent),
        };
        self.site.catalog().put(&self.me, facts).await
    }

    /// Finds the launches that are not in the present run folder, given the `last` agent's facts.
    fn find_strays(&self, last: Option<&HostFacts>) -> Result<&Strays, String> {
        let find = |last: &HostFacts| {
            let is_own = |dir: &_| !self.owner.has_stranger_in(dir);
            let strays = last.strays.clone().after_change(&last.run_dir, &self.run_dir, is_own)?;
            strays.homes().try_for_each(|home| ended::listen(home, &self.stop))?;
            io::Result::Ok(strays)
        };
        if let Some(strays) = self.strays.get() {
            return Ok(strays);
        }
        let strays = last.map_or(Ok(Strays::default()), |last| {
            find(last).map_err(|error| {
                format!(
                    "its guests began in the run folder {}, which it cannot use: {error}; put that \
                     folder back, and join the node again with it as --run-dir",
                    last.run_dir.path().display()
                )
            })
        })?;
        let _or_the_folder_is_full = strays.save(&self.run_dir);
        Ok(self.strays.get_or_init(|| strays))
    }

    /// A run folder that was emptied since the machine booted took the record of the clients with
    /// it. They may still run, so no launch of that time can count them as gone.
    async fn stamp_run_dir(&self, last: Option<&HostFacts>) -> Result<(), HostError> {
        let (catalog, stamp) = (self.site.catalog(), self.run_dir.stamp());
        let was_emptied = |last: &HostFacts| {
            last.stamped_in == Some(paths::boot())
                && last.strays.homes().chain([&last.run_dir]).any(|dir| !dir.stamp().exists())
        };
        if !self.unplugged.exists() && last.is_some_and(was_emptied) {
            for (_, load) in catalog.list::<Load>(&format!("{}/", self.me)).await? {
                let noted = Tickets::note_strangers(&self.launch_dir(&load.id));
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
    /// Never returns.
    async fn sweep(&self) {
        self.is_recovered.wait().await;
        loop {
            if let Err(error) = self.sweep_consoles().await {
                tracing::warn!(error, "cannot remove the consoles of deleted VMs");
            }
            ended::forget_oldest(&self.host.run_dir);
            tokio::time::sleep(SWEEP_EVERY).await;
        }
    }

    /// Removes the console of each VM whose disks the site no longer has.
    async fn sweep_consoles(&self) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let Host { consoles, site, .. } = &*self.host;
        let in_use = |vms: &BTreeMap<VmId, _>| {
            let moving = self.host.transits.guests();
            BTreeSet::from_iter(vms.keys().chain(&moving).map(|id| paths::console(consoles, id)))
        };
        let (used, mut orphans) = (in_use(&self.vms.lock()), Vec::new());
        for (console, id) in console::list(consoles)?.into_iter().filter(|it| !used.contains(&it.0))
        {
            let disk = &id;
            let read = |tx| async move { disk::state(&tx, disk).await };
            if site.catalog().transact(read).await?.is_none() {
                orphans.push((console, id));
            }
        }
        // Held, so that no launch begins to use a file meanwhile.
        let vms = self.vms.lock();
        let used = in_use(&vms);
        orphans.retain(|(console, _)| !used.contains(console));
        orphans.iter().for_each(|(console, disk)| console::remove(console, disk));
        Ok(())
    }

    async fn serving(&self) {
        self.is_recovered.wait().await;
        let vms: Vec<_> = self.vms.lock().values().cloned().collect();
        join_all(vms.iter().map(|vm| vm.served())).await;
    }
}

/// Repeats `attempt` until it succeeds or fails for good. Many that fail together try again apart.
async fn persist<F: Future<Output = Result<(), HostError>>>(attempt: impl Fn() -> F) {
    let mut pauses = RETRIES;
    while let Err(error) = attempt().await {
        tracing::warn!(%error, "cannot serve a VM");
        if !error.is_transient() {
            return;
        }
        tokio::time::sleep(pauses.next_pause().mul_f32(rand::random_range(0.5..1.0))).await;
    }
}
