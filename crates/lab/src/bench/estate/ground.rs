//! The two sites under an estate: a local cluster, or sites whose operator kills and starts them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use api::Client;
use catalog::Role;
use futures::future::try_join_all;
use tokio::net::TcpStream;

use super::{Options, PATIENCE};
use crate::client::Cli;
use crate::emulator::Side;
use crate::harness::Lab;
use crate::wait::until;

pub struct Ground {
    /// `None` if the sites were given.
    pub lab: Option<Lab>,
    pub cli: Cli,
    pub nodes: Vec<Node>,
    sites: [Client; 2],
}

pub struct Node {
    pub name: String,
    pub site: Side,
    pub is_host: bool,
    pub metrics: SocketAddr,
}

impl Ground {
    pub async fn new(options: &Options) -> anyhow::Result<Ground> {
        let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        if let Some(dir) = &options.sites {
            let nodes = read_nodes(&dir.join("nodes"))?;
            return Self::of(None, binary, dir.join("config.toml"), nodes);
        }
        let (nodes, hosts) = (options.nodes.to_string(), options.hosts.to_string());
        let size = ["--nodes", &nodes, "--hosts", &hosts, "--cache", "64MiB"];
        let lab = Lab::up(&binary, &size).await?;
        let nodes = lab.plan().nodes().into_iter().map(|it| Node {
            is_host: it.roles.contains(&Role::Host),
            name: it.name,
            site: it.site,
            metrics: it.metrics,
        });
        let config = lab.plan().config();
        Self::of(Some(lab), binary, config, nodes.collect())
    }

    fn of(
        lab: Option<Lab>,
        binary: PathBuf,
        path: PathBuf,
        nodes: Vec<Node>,
    ) -> anyhow::Result<Ground> {
        let config = api::Config::load(Some(&path))?;
        let sites = [config.client("east")?, config.client("west")?];
        Ok(Ground { lab, cli: Cli::new(binary, path), nodes, sites })
    }

    pub fn site(&self, side: Side) -> &Client {
        &self.sites[side as usize]
    }

    pub fn relay(&self, host: &str) -> anyhow::Result<Option<SocketAddr>> {
        if self.lab.is_some() {
            return Ok(None);
        }
        let node = self.nodes.iter().find(|node| node.name == host);
        let metrics = node.with_context(|| format!("the file `nodes` lacks {host}"))?.metrics;
        Ok(Some(SocketAddr::new(metrics.ip(), metrics.port().wrapping_add(1))))
    }

    /// Kills a site, or waits until its operator has.
    pub async fn lose(&self, site: Side) -> anyhow::Result<()> {
        let Some(lab) = &self.lab else { return self.await_operator(site, false).await };
        let nodes = lab.plan().nodes();
        let live = nodes.iter().filter(|node| node.site == site && node.pid.is_some());
        live.clone().try_for_each(|node| lab.pause(&node.name))?;
        live.into_iter().try_for_each(|node| lab.kill(&node.name))
    }

    /// Starts a local site's dead nodes.
    pub async fn start(&self, site: Side) -> anyhow::Result<()> {
        let Some(lab) = &self.lab else { return Ok(()) };
        let nodes = lab.plan().nodes();
        let dead = nodes.iter().filter(|node| node.site == site && node.pid.is_none());
        try_join_all(dead.map(|node| lab.start(&node.name))).await.map(drop)
    }

    /// Waits until some node of a given site is up, or none is.
    pub async fn await_operator(&self, site: Side, up: bool) -> anyhow::Result<()> {
        if self.lab.is_some() {
            return Ok(());
        }
        let what = format!("{} to be {}", site.name(), if up { "started" } else { "killed" });
        eprintln!("waiting for {what}");
        until(&what, PATIENCE, async || {
            ensure!(self.has_live_node(site).await == up, "it was not");
            Ok(())
        })
        .await
    }

    async fn has_live_node(&self, site: Side) -> bool {
        for node in self.nodes.iter().filter(|node| node.site == site) {
            if TcpStream::connect(node.metrics).await.is_ok() {
                return true;
            }
        }
        false
    }
}

fn read_nodes(file: &Path) -> anyhow::Result<Vec<Node>> {
    let text = std::fs::read_to_string(file);
    let text = text.with_context(|| format!("cannot read {}", file.display()))?;
    let node = |line: &str| {
        let [name, roles, metrics] = Vec::from_iter(line.split_whitespace()).try_into().ok()?;
        Some(Node {
            name: name.into(),
            site: Side::BOTH.into_iter().find(|side| name.starts_with(side.name()))?,
            is_host: roles.split('+').any(|role| role == "host"),
            metrics: metrics.to_socket_addrs().ok()?.next()?,
        })
    };
    let example = "east-7 storage+host e7.example:9400";
    let bad = |line| format!("{} has {line:?}; write lines like {example:?}", file.display());
    text.lines().map(|line| node(line).with_context(|| bad(line))).collect()
}
