//! The HTTPS server. It keeps no state that matters, so any link node can answer any request.

mod audit;
mod auth;
mod body;
mod changes;
mod consoles;
mod credentials;
mod edge;
mod exports;
mod extract;
mod flocks;
mod follows;
mod history;
mod imports;
mod jobs;
mod locks;
mod metrics;
mod networks;
mod night;
mod nodes;
mod once;
mod openapi;
mod overview;
mod page;
mod paging;
mod pairs;
mod parsing;
mod plans;
mod projects;
mod rebase;
mod recent;
mod rehearsals;
mod restarts;
mod signer;
mod spans;
mod stale;
mod status;
mod strangers;
mod templates;
mod totals;
mod turns;
mod usage;
mod withdrawn;

use std::io;
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::{Method, Uri};
use axum::middleware::{from_fn, from_fn_with_state};
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use format::Name;
use futures::future::BoxFuture;
use rustls::crypto::aws_lc_rs;
use rustls::server::ResolvesServerCert;
use serde_json::Value;
use tokio_util::sync::CancellationToken;
use utoipa_axum::router::OpenApiRouter;

pub use self::openapi::openapi;
use self::recent::Recent;
use self::signer::Signer;
use self::strangers::Strangers;
use self::turns::Turns;
use crate::{Code, Credential, Problem};

/// A connection is closed if the head of its next request takes longer than this.
pub const IDLE_MAX: Duration = Duration::from_secs(15);
/// Or if its client takes no byte of a reply for this long.
const UNREAD_MAX_MS: u32 = 60_000;

/// Answers a node that asks to join. It may be called twice with the same request.
pub type Enrol = Arc<dyn Fn(Value) -> BoxFuture<'static, Result<Value, Problem>> + Send + Sync>;

/// Succeeds once no restore can undo the locks, revocations and withdrawals made so far.
pub type Remember = Arc<dyn Fn() -> BoxFuture<'static, Result<(), Problem>> + Send + Sync>;

pub struct Server {
    /// The site's name.
    pub name: Name,
    pub ca_pem: String,
    pub site: site::Site,
    pub link: link::Link,
    pub flocks: flock::Flocks,
    pub enrol: Enrol,
    pub remember: Remember,
}

#[derive(Clone)]
struct Api(Arc<Shared>);

struct Shared {
    name: Name,
    ca_pem: String,
    site: site::Site,
    link: link::Link,
    flocks: flock::Flocks,
    enrol: Enrol,
    remember: Remember,
    audit: audit::writer::Writer,
    strangers: Strangers,
    turns: Arc<Turns>,
    parsing: parsing::Parsing,
    credentials: Recent<Credential>,
    signer: Recent<Signer>,
    imports: Recent<Arc<flock::Tally>>,
    exports: Recent<()>,
    overview: overview::Caches,
}

impl Api {
    /// Passes on the outcome of a change that must outlast a restore.
    async fn lasting<T>(&self, outcome: Result<T, Problem>) -> Result<T, Problem> {
        let answer = outcome?;
        (self.remember)().await.map(|()| answer)
    }
}

impl Deref for Api {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

/// The API without a socket, as the simulation calls it. Each request needs its client's `ConnectInfo`.
pub fn routes(server: Server, stop: &CancellationToken) -> axum::Router {
    router(start(server, stop))
}

fn start(server: Server, stop: &CancellationToken) -> Api {
    let Server { name, ca_pem, site, link, flocks, enrol, remember } = server;
    tokio::spawn(stop.clone().run_until_cancelled_owned(history::record(site.catalog().clone())));
    let api = Api(Arc::new(Shared {
        audit: audit::writer::Writer::start(site.catalog().clone()),
        name,
        ca_pem,
        site,
        link,
        flocks,
        enrol,
        remember,
        strangers: Strangers::default(),
        turns: Arc::default(),
        parsing: parsing::Parsing::default(),
        credentials: Recent::default(),
        signer: Recent::default(),
        imports: Recent::default(),
        exports: Recent::default(),
        overview: overview::Caches::default(),
    }));
    tokio::spawn(stop.clone().run_until_cancelled_owned(night::problems::watch(api.clone())));
    tokio::spawn(stop.clone().run_until_cancelled_owned(overview::keep(api.clone())));
    api
}

/// Serves until `stop`, then drops its connections: clients carry on at another node.
///
/// The certificate is asked for at each handshake, so a renewed one takes effect at once.
pub async fn serve(
    server: Server,
    listener: std::net::TcpListener,
    certificate: Arc<dyn ResolvesServerCert>,
    stop: CancellationToken,
) -> io::Result<()> {
    // Rayon starts its threads at first use, and panics if the system has none to give by then.
    rayon::spawn(|| ());
    let api = start(server, &stop);
    let tls = rustls::ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    let tls = RustlsAcceptor::new(RustlsConfig::from_config(Arc::new(tls)))
        .acceptor(api.strangers.clone());
    let handle = axum_server::Handle::new();
    listener.set_nonblocking(true)?;
    // Accepted connections inherit it.
    rustix::net::sockopt::set_tcp_user_timeout(&listener, UNREAD_MAX_MS)?;
    let mut server =
        axum_server::from_tcp(listener)?.acceptor(tls).handle(handle.clone()).http1_only();
    server.http_builder().http1().header_read_timeout(IDLE_MAX);
    let service = router(api).into_make_service_with_connect_info::<SocketAddr>();
    let served = stop.run_until_cancelled(server.serve(service)).await;
    handle.shutdown();
    served.unwrap_or(Ok(()))
}

fn router(api: Api) -> axum::Router {
    // Each group is wrapped whole, so that no route can be left open by oversight. A request
    // meets the last layer first. Its token is checked before its body is read, and again after,
    // since a client can take as long as it likes over that.
    let control = axum::Router::from(control_routes())
        .fallback(unknown)
        .method_not_allowed_fallback(unknown)
        .layer(from_fn(once::note_time))
        .layer(from_fn_with_state(api.clone(), audit::record))
        .layer(from_fn_with_state(api.clone(), stale::guard))
        .layer(from_fn_with_state(api.clone(), auth::again))
        .layer(from_fn_with_state(api.clone(), turns::if_large))
        .layer(from_fn(auth::check_parameters))
        .layer(from_fn_with_state(api.clone(), audit::record_refusal))
        .layer(from_fn_with_state(api.clone(), auth::fresh));
    let bulk = axum::Router::from(bulk_routes())
        .layer(from_fn_with_state(api.clone(), withdrawn::refuse))
        .layer(from_fn_with_state(api.clone(), auth::recent))
        .layer(from_fn_with_state(api.clone(), turns::always))
        .layer(from_fn(auth::check_parameters))
        .layer(from_fn_with_state(api.clone(), audit::record_refusal))
        .layer(from_fn_with_state(api.clone(), auth::recent));
    let consoles = axum::Router::from(consoles::ticketed_routes())
        .layer(from_fn_with_state(api.clone(), turns::if_large))
        .layer(from_fn(auth::check_parameters))
        .layer(from_fn_with_state(api.clone(), audit::record_refusal))
        .layer(from_fn_with_state(api.clone(), auth::recent));
    bulk.merge(consoles)
        .merge(control)
        .layer(DefaultBodyLimit::max(turns::BODY_BYTES_MAX))
        .layer(from_fn_with_state(api.clone(), strangers::keys::answer))
        .layer(from_fn(crate::protocol::require_of_client))
        .with_state(api)
}

fn control_routes() -> OpenApiRouter<Api> {
    flocks::routes()
        .merge(locks::routes())
        .merge(changes::routes())
        .merge(consoles::routes())
        .merge(imports::routes())
        .merge(follows::routes())
        .merge(exports::routes())
        .merge(jobs::routes())
        .merge(plans::routes())
        .merge(rehearsals::routes())
        .merge(status::routes())
        .merge(pairs::routes())
        .merge(nodes::routes())
        .merge(credentials::routes())
        .merge(networks::routes())
        .merge(projects::routes())
        .merge(templates::routes())
        .merge(usage::routes())
        .merge(restarts::routes())
        .merge(audit::routes())
        .merge(metrics::routes())
        .merge(night::routes())
        .merge(overview::routes())
        .merge(page::routes())
}

fn bulk_routes() -> OpenApiRouter<Api> {
    imports::bulk_routes()
        .merge(follows::bulk_routes())
        .merge(exports::bulk_routes())
        .merge(rehearsals::bulk_routes())
}

async fn unknown(method: Method, uri: Uri) -> Problem {
    let path = uri.path();
    Code::NotFound.because(format!("this release has no route {method} {path}; see openapi.json"))
}
