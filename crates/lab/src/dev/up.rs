//! Bringing a local cluster up, for the first time or again.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use catalog::Role;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::net::TcpStream;

use super::plan::Member;
use super::{Plan, process};
use crate::client::Cli;
use crate::emulator::{Request, Side};
use crate::wait::until;

const READY_TIME_MAX: Duration = Duration::from_secs(180);
const NODES_STARTING_MAX: usize = 16;
/// Hundreds of nodes share the machine, and only link nodes and hosts compute much.
const STORAGE_THREADS: usize = 2;
const BUSY_THREADS: usize = 8;

impl Plan {
    /// Returns when both sites are healthy and paired. Whatever is in place already is kept.
    pub async fn up(&self) -> anyhow::Result<()> {
        self.start_link().await?;
        self.control.ask::<()>(Request::Reshape(self.shape)).await?;
        let members = self.members();
        let sites =
            Side::BOTH.map(|side| Vec::from_iter(members.iter().filter(|m| m.site == side)));
        for members in &sites {
            self.found(members)?;
        }
        tokio::try_join!(self.populate(&sites[0]), self.populate(&sites[1]))?;

        let cli = Cli::new(std::env::current_exe()?, self.config());
        for side in Side::BOTH {
            let what = format!("site {} to be healthy", side.name());
            until(&what, READY_TIME_MAX, async || check_ready(&cli, side).await).await?;
        }
        cli.json(&["site", "pair", Side::East.name(), Side::West.name()]).await?;
        Ok(())
    }

    pub(crate) async fn check_healthy(&self, cli: &Cli, site: Side) -> anyhow::Result<()> {
        let status = cli.json(&["status", site.name()]).await?;
        ensure!(
            status["healthy"] == true && status["rebalancing"] == false,
            "its status is {status}"
        );
        Ok(())
    }

    fn found(&self, members: &[&Member]) -> anyhow::Result<()> {
        let (first, path) = (members[0], self.config());
        if node::Folder::new(first.node_dir()).settings()?.is_none() {
            node::init(first.site.name().parse()?, self.options(first), &path)?;
            let mut config = api::Config::load(Some(&path))?;
            let site = config.sites.get_mut(first.site.name()).context("no site was written")?;
            let links = members.iter().filter(|member| member.is_link());
            site.urls = links.map(|member| format!("https://{}", member.api())).collect();
            std::fs::write(path, config.to_toml()?)?;
        }
        Ok(())
    }

    async fn populate(&self, members: &[&Member]) -> anyhow::Result<()> {
        let access = api::Config::load(Some(&self.config()))?.access(members[0].site.name())?;
        let starts = members.iter().map(async |member| {
            if node::Folder::new(member.node_dir()).settings()?.is_none() {
                let what = format!("{} to join", member.name);
                let join = async || node::join(&access, self.options(member)).await;
                until(&what, READY_TIME_MAX, join).await?;
            }
            self.start_member(member).await.map(drop)
        });
        stream::iter(starts).buffer_unordered(NODES_STARTING_MAX).try_collect().await
    }

    pub(super) async fn start_member(&self, member: &Member) -> anyhow::Result<u32> {
        let busy = member.is_link() || member.roles.contains(&Role::Host);
        let threads = if busy { BUSY_THREADS } else { STORAGE_THREADS };
        start(&member.home, &["node", "run"], &member.node_dir(), threads, member.metrics()).await
    }

    pub(super) async fn start_link(&self) -> anyhow::Result<u32> {
        let args = ["dev", "link", "run"];
        start(&self.link_home(), &args, &self.dir, BUSY_THREADS, self.control.address).await
    }
}

/// Waiting would not mend snapshots that are damaged.
async fn check_ready(cli: &Cli, site: Side) -> anyhow::Result<()> {
    let status: api::Status = serde_json::from_value(cli.json(&["status", site.name()]).await?)?;
    let health = &status.health;
    let are_up = health.nodes.iter().all(|node| node.up && !node.catching_up);
    let is_ready = health.healthy || (are_up && !health.damaged.is_empty());
    ensure!(is_ready && !health.rebalancing, "its problems are {:?}", health.problems);
    Ok(())
}

async fn start(
    home: &Path,
    args: &[&str],
    dir: &Path,
    threads: usize,
    listens: SocketAddr,
) -> anyhow::Result<u32> {
    process::settle(home)?;
    if let Some(pid) = process::pid(home) {
        return Ok(pid);
    }
    let mut child = process::spawn(home, args, dir, threads)?;
    let what = format!("{} to listen", home.display());
    let listening = until(&what, READY_TIME_MAX, async || {
        if child.try_wait()?.is_some() {
            return Ok(false);
        }
        TcpStream::connect(listens).await?;
        Ok(true)
    });
    if !listening.await? {
        bail!("{} did not start:\n{}", home.display(), process::log_tail(home));
    }
    Ok(child.id())
}
