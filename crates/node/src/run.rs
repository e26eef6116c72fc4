//! Starting a node's roles.
//!
//! Whatever was confirmed is on disk already, so a node may stop by exiting. At a signal it first
//! closes its journals, which then outlive damage to their flush log.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use catalog::{Catalog, Role};
use link::{Link, Tuning};
use rpc::{Endpoint, Router};
use site::Site;
use store::Store;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::address::{advertised, bind_address};
use crate::admission::{Doorman, partners};
use crate::certificate::{Presented, Renewal};
use crate::{Folder, Settings, data, enrol, fitness, memory, publish, remember, revoke, usage};

/// Why a node stops, and is not worth starting again.
#[derive(Debug)]
pub struct Removed;

impl std::fmt::Display for Removed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "this node was removed from its site; run `node join` to make it a member again",
        )
    }
}

impl std::error::Error for Removed {}

/// Stands in for the process of a node that runs in a simulation, on its thread and its network.
pub trait Simulator: Send + Sync {
    fn adjust(&self, host: &mut host::Config);
    /// The router's handlers keep the node's files open, so a crash must clear it.
    fn clear_at_crash(&self, router: &Router);
    /// Takes the place of the API's socket.
    fn serve_api(&self, server: api::Server, stop: &CancellationToken);
}

/// As `node run`, until it is dropped.
pub async fn run_simulated(folder: Folder, simulator: Arc<dyn Simulator>) -> anyhow::Result<()> {
    let (_running, settings, endpoint) = open(&folder)?;
    serve(folder, settings, endpoint, &OnceLock::new(), Some(simulator)).await
}

/// The file is the lock on the folder.
fn open(folder: &Folder) -> anyhow::Result<(std::fs::File, Settings, Endpoint)> {
    folder.required_settings()?;
    let running = folder.lock_to_run()?;
    // A recovery that had the folder may have changed them.
    let settings = folder.required_settings()?;
    let identity = folder.identity(&settings)?;
    data::claim(&settings, &identity.ca_pem)?;
    Ok((running, settings, Endpoint::new(identity)?))
}

/// Runs until a signal asks the node to stop, or one of its roles fails.
pub(crate) async fn run(folder: Folder) -> anyhow::Result<()> {
    let (_running, settings, endpoint) = open(&folder)?;
    let mut terminate = signal(SignalKind::terminate())?;
    let journals = OnceLock::new();
    let ended = tokio::select! {
        _ = terminate.recv() => Ok(()),
        interrupt = tokio::signal::ctrl_c() => Ok(interrupt?),
        () = endpoint.revoked() => Err(leave(&settings, &endpoint).await.into()),
        failed = serve(folder, settings.clone(), endpoint.clone(), &journals, None) => failed,
    };
    if let Some(journals) = journals.into_inner() {
        journals.close().await;
    }
    ended
}

/// A removed host's guests may run elsewhere by now, and nobody else could end them.
async fn leave(settings: &Settings, endpoint: &Endpoint) -> Removed {
    const TRIES: usize = 300;
    let (data_dir, me) = (data::host_dir(settings), endpoint.identity());
    for _ in (0..TRIES).filter(|_| settings.roles.contains(&Role::Host)) {
        let Err(error) = host::end_guests(&settings.host, &data_dir, &me).await else {
            break;
        };
        tracing::error!(%error, "this host was removed, and a guest of it still runs");
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    Removed
}

/// What every role is started with.
struct Node {
    settings: Settings,
    site: Site,
    doorman: Arc<Doorman>,
    router: Router,
    stop: CancellationToken,
    /// Tasks that the node cannot do without.
    vital: JoinSet<anyhow::Result<()>>,
    simulator: Option<Arc<dyn Simulator>>,
}

async fn serve(
    folder: Folder,
    settings: Settings,
    endpoint: Endpoint,
    journals: &OnceLock<disk::journal::Service>,
    simulator: Option<Arc<dyn Simulator>>,
) -> anyhow::Result<()> {
    let (identity, seeds, refused) = (endpoint.identity(), folder.seeds()?, folder.refused()?);
    let router = Router::new();
    simulator.iter().for_each(|it| it.clear_at_crash(&router));
    endpoint.set_revoked(refused.here);
    let stop = CancellationToken::new();
    // The host agent must not take the connections that an exit drops for clients that have left.
    let _stopping = stop.clone().drop_guard();
    let mut vital = JoinSet::new();
    let catalog = Catalog::connect(endpoint.clone(), seeds.clone()).also_asking(folder.spares()?);
    let doorman = Doorman::start(&folder, &catalog, &router)?;
    crate::last_addresses::follow(folder.clone(), catalog.clone());
    catalog.witness(folder.path(), settings.peer(), &router, stop.clone())?;
    host::answer_for_others(&router, &catalog);
    memory::serve(&folder, &router);
    collect::serve_restore_age(&router);
    listen(&endpoint, bind_address(&settings.address)?, &router).await?;
    // The voters may all have moved since the catalog last met, this node among them.
    let known = Vec::from_iter(seeds.iter().cloned().chain(folder.spares()?));
    endpoint.set_whereabouts(known.iter().cloned().chain([settings.peer()]));
    catalog::reach::serve(&endpoint, &router);

    // First, because the other roles wait for a catalog that may need this node's vote.
    if settings.can_vote() {
        let kept =
            data::keeper(&folder, &settings).run(catalog.clone(), router.clone(), stop.clone());
        vital.spawn(async move { kept.await.context("this node's catalog has stopped") });
    }
    tokio::spawn(doorman.clone().introduce_when_refused());
    let unwritten = remember::start(&folder, &catalog, doorman.clone(), settings.peer());
    let site = Site::connect(catalog.clone(), endpoint.clone());
    let mut node = Node { settings, site, doorman, router, stop, vital, simulator };

    let presented = Arc::new(Presented::new(&identity)?);
    let disks = node
        .settings
        .has(Role::Storage)
        .then(|| node.start_storage(&folder, journals))
        .transpose()?;
    let me = node.settings.name.clone();
    tokio::spawn(crate::recover::forget_reported(folder.clone(), catalog.clone()));
    tokio::spawn(remember::recall(folder.clone(), catalog.clone(), me, known));
    // Only for tests: see `Tuning::TIGHT`.
    let is_tight = std::env::var_os("FLOCKSHIFT_TIGHT").is_some();
    let link =
        Link::tuned(node.site.clone(), if is_tight { &Tuning::TIGHT } else { &Tuning::USUAL });
    let mut wan = None;
    if node.settings.has(Role::Link) {
        wan = Some(node.start_link(&folder, link.clone(), presented.clone()).await?);
    }
    if node.settings.has(Role::Host) {
        node.start_host(&folder, link.clone()).await?;
    }
    if let Some(address) = node.settings.metrics_listen {
        node.start_metrics(address)?;
    }
    // Last, so that nobody is sent here before every role answers.
    let beating = fitness::run(catalog.clone(), node.settings.peer(), disks, unwritten);
    tokio::spawn(node.stop.clone().run_until_cancelled_owned(beating));
    let mut upkeep = node.start_upkeep(&folder, wan, presented.clone());
    let release = env!("CARGO_PKG_VERSION");
    tracing::info!(site = %node.settings.site, node = %node.settings.name, release, "started");

    loop {
        let wanted = tokio::select! {
            Some(ended) = node.vital.join_next() => return ended?,
            // It tries real sockets.
            wanted = link_role_is_due(&folder, &catalog, &node.settings), if node.simulator.is_none() => wanted,
            else => std::future::pending().await,
        };
        let before = std::mem::replace(&mut node.settings, wanted);
        match node.start_link(&folder, link.clone(), presented.clone()).await {
            Ok(wan) => {
                upkeep.shutdown().await;
                upkeep = node.start_upkeep(&folder, Some(wan), presented.clone());
                tracing::info!("this node has taken the link role");
            }
            Err(error) => {
                node.settings = before;
                tracing::error!("cannot take the link role: {error:#}");
            }
        }
    }
}

/// Returns `running` with the link role, once node.toml adds that and the site has no link node up.
///
/// Such a site can enrol no node, and may have none that it can restart without losing its catalog.
/// For the same reason no mistake in the file stops this node.
async fn link_role_is_due(folder: &Folder, catalog: &Catalog, running: &Settings) -> Settings {
    const PERIOD: Duration = Duration::from_secs(2);
    let wanted = || {
        let Settings { roles, address, api_address, wan_address, wan_listen, .. } =
            folder.required_settings()?;
        if !roles.contains(&Role::Link) || address != running.address {
            return Ok(None);
        }
        let mut wanted = Settings { api_address, wan_address, wan_listen, ..running.clone() };
        wanted.roles.insert(Role::Link);
        for address in wanted.api_address.iter().chain(&wanted.wan_address) {
            advertised(address)?;
        }
        let (api, wan) = link_addresses(&wanted)?;
        // Only a restart could correct these, and any name can be bound.
        if let Some(name) = &wanted.api_address {
            name.to_socket_addrs().with_context(|| format!("cannot look up {name}"))?;
        }
        ensure!(
            !api.ip().is_loopback() || bind_address(&address)?.ip().is_loopback(),
            "other machines cannot reach {api}; give this machine's own name or address"
        );
        let _all_are_free = (bind(api)?, bind(wan)?, UdpSocket::bind(wan)?);
        anyhow::Ok(Some(wanted))
    };
    while !running.has(Role::Link) {
        tokio::time::sleep(PERIOD).await;
        let members = catalog.members().borrow().clone();
        if members.is_loaded() && members.up_with_role(Role::Link).next().is_none() {
            match tokio::task::block_in_place(wanted) {
                Ok(Some(wanted)) => return wanted,
                Ok(None) => {}
                Err(error) => tracing::error!("cannot take the link role: {error:#}"),
            }
        }
    }
    std::future::pending().await
}

/// What to bind for the API, and for other sites.
fn link_addresses(settings: &Settings) -> anyhow::Result<(SocketAddr, SocketAddr)> {
    let (Some(api), Some(wan)) = (&settings.api_address, &settings.wan_address) else {
        bail!("a link node needs `api_address` and `wan_address` in node.toml")
    };
    Ok((bind_address(api)?, settings.wan_listen.unwrap_or(bind_address(wan)?)))
}

impl Node {
    /// The tasks that depend on whether this is a link node.
    fn start_upkeep(
        &self,
        folder: &Folder,
        wan: Option<Endpoint>,
        presented: Arc<Presented>,
    ) -> JoinSet<()> {
        let (folder, catalog) = (folder.clone(), self.site.catalog().clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(publish::settings(catalog.clone(), folder.clone(), self.settings.clone()));
        tasks.spawn(revoke::follow(folder.clone(), catalog.clone(), wan.clone()));
        let endpoints = [catalog.endpoint().clone()].into_iter().chain(wan).collect();
        let api_address = self.settings.api_address.clone();
        tasks.spawn(Renewal { folder, catalog, endpoints, presented, api_address }.run());
        tasks
    }

    fn start_storage(
        &self,
        folder: &Folder,
        started: &OnceLock<disk::journal::Service>,
    ) -> anyhow::Result<fitness::Disks> {
        let Self { settings, site, router, stop, .. } = self;
        let (dir, me) = (&settings.data_dir, &settings.name);
        let (capacity_bytes, has_threads) = (settings.capacity_bytes, self.simulator.is_none());
        let options =
            store::Options { capacity_bytes, upkeep_thread: has_threads, ..Default::default() };
        let open = || Store::open_across(&data::store_dirs(settings), options);
        let store = if has_threads { tokio::task::block_in_place(open) } else { open() }?;
        let (journals, witness) = (dir.join("journal"), folder.journal_witness());
        let service = disk::journal::serve(
            &journals,
            Some(&witness),
            me.clone(),
            site.clone(),
            router,
            stop.clone(),
        )
        .with_context(|| format!("cannot open the journals in {}", journals.display()))?;
        _ = started.set(service.clone());
        let journals = service.clone();
        store.share_with_journals(move || service.bytes());
        let storage = site::serve(site, me.clone(), store.clone(), dir, router, stop.clone())?;
        collect::start(site, storage, router, collect::Options::default(), stop.clone());
        let folders = settings.data_folders().into_iter().map(|it| it.data_dir).collect();
        Ok(fitness::Disks { store, journals: Some(journals), folders })
    }

    /// Returns the endpoint for other sites.
    async fn start_link(
        &mut self,
        folder: &Folder,
        link: Link,
        certificate: Arc<Presented>,
    ) -> anyhow::Result<Endpoint> {
        let Self { settings, site, doorman, router, stop, vital, simulator } = self;
        let (api_address, wan_address) = link_addresses(settings)?;
        let listener = simulator.is_none().then(|| bind(api_address)).transpose()?;
        let wan = Endpoint::between_sites(site.catalog().endpoint().identity())?;
        wan.set_revoked(folder.refused()?.anywhere);
        let stop = stop.child_token();
        let on_failure = stop.clone().drop_guard();
        let (me, wan_router) = (&settings.name, Router::new());
        simulator.iter().for_each(|it| it.clear_at_crash(&wan_router));
        let guard = partners::guard(doorman, settings.site.clone(), &wan, &wan_router);
        tokio::spawn(stop.clone().run_until_cancelled_owned(guard));
        link::start(
            &settings.site,
            me.clone(),
            &link,
            router,
            wan.clone(),
            &wan_router,
            stop.clone(),
        );
        let flocks = flock::start(
            settings.site.clone(),
            me.clone(),
            site.clone(),
            link.clone(),
            router,
            &wan_router,
            stop.clone(),
        );
        memory::store_withdrawals_of(&flocks, site.catalog().clone());
        tokio::spawn(revoke::revoke_removed(site.catalog().clone()));
        listen(&wan, wan_address, &wan_router).await?;

        let [catalog, records] = [(); 2].map(|()| site.catalog().clone());
        let folder = folder.clone();
        let server = api::Server {
            name: settings.site.clone(),
            ca_pem: wan.identity().ca_pem,
            site: site.clone(),
            link,
            flocks: flocks.with_lock_max(settings.lock_max_s),
            enrol: Arc::new(move |request| {
                Box::pin(enrol::admit(folder.clone(), catalog.clone(), request))
            }),
            remember: Arc::new(move || Box::pin(memory::spread(records.clone()))),
        };
        if let Some(listener) = listener {
            let served = api::serve(server, listener, certificate, stop.clone());
            vital.spawn(async move { served.await.context("the API has stopped") });
        } else if let Some(simulator) = simulator {
            simulator.serve_api(server, &stop);
        }
        on_failure.disarm();
        Ok(wan)
    }

    async fn start_host(&self, folder: &Folder, link: Link) -> anyhow::Result<()> {
        let Self { settings, site, router, stop, .. } = self;
        let (mut config, dir) = (settings.host.clone(), data::host_dir(settings));
        config.node_folders.push(folder.path().into());
        config.node_folders.extend(settings.data_folders().into_iter().map(|it| it.data_dir));
        self.simulator.iter().for_each(|it| it.adjust(&mut config));
        let me = settings.name.clone();
        Ok(host::start(
            config,
            &dir,
            me,
            (site.clone(), link),
            flock::may_run,
            router,
            stop.clone(),
        )
        .await?)
    }

    fn start_metrics(&mut self, address: SocketAddr) -> anyhow::Result<()> {
        const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        let page = async || match usage::refresh() {
            Ok(()) => Ok(([("content-type", FORMAT)], rpc::metrics::encode())),
            Err(error) => Err((axum::http::StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
        };
        let routes = axum::Router::new().route("/metrics", axum::routing::get(page));
        let listener = tokio::net::TcpListener::from_std(bind(address)?)?;
        self.vital.spawn(async move { Ok(axum::serve(listener, routes).await?) });
        Ok(())
    }
}

async fn listen(endpoint: &Endpoint, address: SocketAddr, router: &Router) -> anyhow::Result<()> {
    let bound = endpoint.listen(&address.to_string(), router.clone()).await;
    bound.map(drop).with_context(|| format!("cannot listen on {address}"))
}

fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}
