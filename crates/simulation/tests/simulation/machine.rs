//! A machine that runs a whole node as it ships, or one of the commands that are run on a node.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use api::{Code, Problem};
use axum::body::Body;
use axum::extract::ConnectInfo;
use axum::http::Request;
use catalog::{Node, Role};
use format::Name;
use futures::future::LocalBoxFuture;
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::world::{Event, Stage};

/// What a link node serves.
#[derive(Clone)]
pub struct Services {
    routes: axum::Router,
    pub site: site::Site,
    pub flocks: flock::Flocks,
}

/// What a node's process hands to the simulation.
#[derive(Default)]
struct Process {
    routers: Mutex<Vec<rpc::Router>>,
    services: Mutex<Option<Services>>,
}

impl node::Simulator for Process {
    fn adjust(&self, host: &mut host::Config) {
        (host.kvm, host.measures_speed) = (Some(false), false);
        host.fake = crate::scenarios::HYPERVISOR.get().cloned();
    }

    fn clear_at_crash(&self, router: &rpc::Router) {
        self.routers.lock().unwrap().push(router.clone());
    }

    fn serve_api(&self, server: api::Server, stop: &CancellationToken) {
        let (site, flocks) = (server.site.clone(), server.flocks.clone());
        let routes = api::routes(server, stop);
        *self.services.lock().unwrap() = Some(Services { routes, site, flocks });
    }
}

/// Ends what the death of a process would, so that its folders are unlocked.
struct Death(Arc<Process>);

impl Drop for Death {
    fn drop(&mut self) {
        self.0.routers.lock().unwrap().drain(..).for_each(|router| router.clear());
        self.0.services.lock().unwrap().take();
    }
}

type Errand = LocalBoxFuture<'static, ()>;

pub struct Machine {
    pub name: Name,
    /// As it joins its site.
    pub node: Node,
    data_dir: PathBuf,
    /// The node's process, unless it is meant to be stopped.
    process: RefCell<Option<Arc<Process>>>,
    errands: RefCell<Option<mpsc::UnboundedSender<Errand>>>,
}

impl Machine {
    pub fn new(name: Name, roles: &[Role], root: &Path) -> Self {
        let (process, errands) = Default::default();
        let peer = rpc::Peer { name: name.clone(), address: format!("{name}:1") };
        let node = Node::new(peer, roles.iter().copied());
        Self { data_dir: root.join(name.as_str()), name, node, process, errands }
    }

    pub fn own_dir(&self) -> PathBuf {
        self.data_dir.with_extension("node")
    }

    pub fn run_dir(&self) -> PathBuf {
        self.data_dir.with_extension("run")
    }

    /// The options of `site init` and `node join`.
    pub fn options(&self) -> String {
        let [own, data, run] = [self.own_dir(), self.data_dir.clone(), self.run_dir()];
        let roles =
            Vec::from_iter(self.node.roles.iter().map(|it| format!("{it:?}").to_lowercase()));
        format!(
            "--name {} --address {} --roles {} --dir {} --data {} --run-dir {}",
            self.name,
            self.node.address,
            roles.join(","),
            own.display(),
            data.display(),
            run.display()
        )
    }

    /// All that the machine does between a start and a crash. It fails if the node exits.
    pub async fn boot(&self) -> Result<()> {
        let (sender, mut errands) = mpsc::unbounded_channel::<Errand>();
        self.errands.replace(Some(sender));
        tokio::task::spawn_local(async move {
            while let Some(errand) = errands.recv().await {
                tokio::task::spawn_local(errand);
            }
        });
        let Some(process) = self.process.borrow().clone() else {
            return std::future::pending().await;
        };
        let _death = Death(process.clone());
        let ended = Box::pin(node::run_simulated(node::Folder::new(self.own_dir()), process)).await;
        ended.with_context(|| format!("node {} has exited", self.name))
    }

    pub fn is_up(&self) -> bool {
        self.process.borrow().is_some()
    }

    pub async fn start(&self, stage: &Stage) {
        if !self.is_up() {
            self.process.replace(Some(Arc::default()));
            self.reboot(stage, Event::Crash).await;
        }
    }

    /// Ends the node. Commands can still be run on the machine.
    pub async fn stop(&self, stage: &Stage, how: fn(Name) -> Event) {
        self.process.take();
        self.reboot(stage, how).await;
    }

    async fn reboot(&self, stage: &Stage, how: fn(Name) -> Event) {
        self.errands.take();
        stage.cause(how(self.name.clone()));
        stage.cause(Event::Start(self.name.clone()));
        while self.errands.borrow().is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Does `work` on this machine, so that it meets the machine's cuts and ends at its crash.
    pub async fn run<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> Option<T> {
        let (done, outcome) = oneshot::channel();
        let errand = Box::pin(async move { _ = done.send(work.await) });
        self.errands.borrow().as_ref()?.send(errand).ok()?;
        outcome.await.ok()
    }

    pub fn services(&self) -> Option<Services> {
        self.process.borrow().as_ref()?.services.lock().unwrap().clone()
    }

    /// A request to the node's API: a POST if it has a body.
    pub async fn call(
        &self,
        token: &str,
        path: &str,
        body: Option<Value>,
    ) -> Result<Value, Problem> {
        let down = || Code::Unavailable.because(format!("node {} is down", self.name));
        let routes = self.services().ok_or_else(down)?.routes;
        let request = if body.is_some() { Request::post(path) } else { Request::get(path) }
            .header("authorization", format!("Bearer {token}"))
            .header("content-type", "application/json")
            .extension(ConnectInfo(SocketAddr::from(([192, 0, 2, 1], 1))))
            .body(body.map_or(Body::empty(), |body| body.to_string().into()))
            .expect("the scenario's requests are valid");
        let answer = async {
            let Ok(response) = routes.oneshot(request).await;
            let is_success = response.status().is_success();
            Some((is_success, axum::body::to_bytes(response.into_body(), usize::MAX).await.ok()?))
        };
        match self.run(answer).await.flatten().ok_or_else(down)? {
            (true, body) => Ok(serde_json::from_slice(&body).expect("replies are JSON")),
            (false, body) => Err(serde_json::from_slice(&body).expect("failures are JSON")),
        }
    }
}
