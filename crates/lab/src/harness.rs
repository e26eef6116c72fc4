//! A local cluster that lasts as long as a test, a demo or a benchmark, and the faults to put it through.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use catalog::Role;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::client::Cli;
use crate::dev::{NodeStatus, Plan, process};
use crate::emulator::{Carried, Request, Shape, Side};
use crate::wait::until;

/// Long enough for a busy machine with two cores.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Runs commands as a [`Cli`]. Dropping it stops every process and deletes the folder, unless
/// `FLOCKSHIFT_KEEP` is set.
pub struct Lab {
    cli: Cli,
    plan: Plan,
    _dir: TempDir,
}

impl Lab {
    /// Runs `dev up` with these options in a new temporary folder.
    pub async fn up(binary: impl Into<PathBuf>, options: &[&str]) -> anyhow::Result<Self> {
        let keep = std::env::var_os("FLOCKSHIFT_KEEP").is_some();
        let dir = tempfile::Builder::new().prefix("flockshift-").disable_cleanup(keep).tempdir()?;
        if keep {
            eprintln!("keeping {}", dir.path().display());
        }
        let binary = binary.into();
        let cli = Cli::new(binary.clone(), dir.path().join("config.toml"));
        let up = cli.json(&[&["dev", "up", "--dir", text(dir.path())], options].concat()).await;
        up.and(Self::at(binary, dir))
    }

    /// Takes over the cluster in `dir`, whether or not it is up.
    pub fn at(binary: impl Into<PathBuf>, dir: TempDir) -> anyhow::Result<Self> {
        let plan = Plan::load(dir.path())?;
        Ok(Self { cli: Cli::new(binary.into(), plan.config()), plan, _dir: dir })
    }

    /// The cluster's folder, which has room for a test's own files too.
    pub fn dir(&self) -> &Path {
        &self.plan.dir
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Runs a `dev` command on this cluster: `dev(&["down"])`, then `dev(&["up"])`, restarts it.
    pub async fn dev(&self, args: &[&str]) -> anyhow::Result<Value> {
        self.json(&[&["dev"], args, &["--dir", text(self.dir())]].concat()).await
    }

    /// The names of a site's nodes that have a role.
    pub fn nodes(&self, site: Side, role: Role) -> Vec<String> {
        let members = self.plan.members().into_iter();
        members.filter(|m| m.site == site && m.roles.contains(&role)).map(|m| m.name).collect()
    }

    pub fn node(&self, name: &str) -> anyhow::Result<NodeStatus> {
        let node = self.plan.nodes().into_iter().find(|node| node.name == name);
        node.with_context(|| format!("there is no node {name}"))
    }

    /// Kills a node, or the emulator by the name `link`, and waits until it is gone.
    pub fn kill(&self, name: &str) -> anyhow::Result<()> {
        process::wait_for_exit(self.signal(name, Signal::KILL)?)
    }

    /// Waits until a node that is ending by itself has let go of its ports.
    pub fn await_exit(&self, name: &str) -> anyhow::Result<()> {
        process::settle(&self.dir().join(name))
    }

    pub fn pause(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::STOP).map(drop)
    }

    pub fn resume(&self, name: &str) -> anyhow::Result<()> {
        self.signal(name, Signal::CONT).map(drop)
    }

    /// Empties a dead node's data folder.
    pub fn wipe(&self, name: &str) -> anyhow::Result<()> {
        Ok(std::fs::remove_dir_all(self.node(name)?.data_dir)?)
    }

    pub async fn start(&self, name: &str) -> anyhow::Result<()> {
        self.dev(&["start", name]).await.map(drop)
    }

    pub async fn healthy(&self, site: Side) -> anyhow::Result<()> {
        until("a healthy site", PATIENCE, async || self.plan.check_healthy(self, site).await).await
    }

    /// Every byte that the emulator has carried, in both directions.
    pub async fn link_bytes(&self) -> anyhow::Result<u64> {
        Ok(self.plan.control.ask::<Carried>(Request::Carried).await?.total())
    }

    pub async fn cut(&self) -> anyhow::Result<()> {
        self.plan.control.ask(Request::Cut(Side::BOTH.into())).await
    }

    /// Lets only those bytes reach `to` that were sent before the last call, until [`Self::heal`]. So if
    /// a test calls again only once it has seen that something is yet to happen, no news of that crosses.
    pub async fn step_link(&self, to: Side) -> anyhow::Result<()> {
        self.plan.control.ask(Request::Step(to)).await
    }

    pub async fn heal(&self) -> anyhow::Result<()> {
        self.plan.control.ask(Request::Cut(Vec::new())).await
    }

    /// Changes the link's rate, as in `5mbit`.
    pub async fn set_rate(&self, rate: &str) -> anyhow::Result<()> {
        let rate = rate.parse().map_err(anyhow::Error::msg)?;
        self.plan.control.ask(Request::Reshape(Shape { rate, ..self.plan.shape })).await
    }

    fn signal(&self, name: &str, signal: Signal) -> anyhow::Result<u32> {
        let pid = process::pid(&self.dir().join(name));
        let pid = pid.with_context(|| format!("{name} is not running"))?;
        process::signal(pid, signal).map(|()| pid)
    }
}

impl Deref for Lab {
    type Target = Cli;

    fn deref(&self) -> &Cli {
        &self.cli
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let mut down = self.command(&["dev", "down", "--dir", text(self.dir())]);
        if !down.as_std_mut().stdout(Stdio::null()).status().is_ok_and(|status| status.success()) {
            eprintln!("cannot stop the cluster in {}", self.dir().display());
        }
        // The test queue names a folder, which it keeps if the test fails.
        if let Some(kept) = std::env::var_os("KEPT_LOGS") {
            let cluster = self.dir().file_name().unwrap_or_default().display();
            for node in self.dir().read_dir().into_iter().flatten().flatten() {
                let name = format!("{}-{cluster}.log", node.file_name().display());
                let _or_it_has_none =
                    std::fs::copy(node.path().join("log"), Path::new(&kept).join(name));
            }
        }
    }
}

/// A path as a command's argument.
pub fn text(path: &Path) -> &str {
    path.to_str().expect("the lab's folders have UTF-8 names")
}

/// The `nbd_uri` of every disk in a reply that has `vms`, in order.
pub fn nbd_uris(reply: &Value) -> anyhow::Result<Vec<String>> {
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let disks = list(&reply["vms"]).into_iter().flat_map(|vm| list(&vm["disks"]));
    let uris: Option<Vec<_>> = disks.map(|disk| Some(disk["nbd_uri"].as_str()?.into())).collect();
    let uris = uris.unwrap_or_default();
    ensure!(!uris.is_empty(), "not every disk is served: {reply}");
    Ok(uris)
}
