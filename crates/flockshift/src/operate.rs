//! Commands that concern a site itself, its nodes and its link.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use api::{CapRequest, Client, Collected, Empty, NodeAction, NodeRequest, Status};
use format::Name;
use serde_json::json;

use crate::args;
use crate::session::{Session, spin};
use crate::text::{bytes, or_dash, table, word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a site's health, space, repair backlog and link use
    Status {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Run one whole collection cycle now
    Gc {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Found, pair, back up and restore sites
    #[command(subcommand)]
    Site(SiteCommand),
    /// Run, join, drain and remove nodes
    #[command(subcommand)]
    Node(NodeCommand),
    /// Cap the link between two sites
    #[command(subcommand)]
    Link(LinkCommand),
}

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    Init(Box<node::cli::SiteInit>),
    Restore(node::cli::Restore),
    /// Make two sites trust each other. It needs an admin credential for both
    Pair {
        #[command(flatten)]
        sites: TwoSites,
        /// Accept a site that was founded anew under a name that is paired already
        #[arg(long)]
        replace: bool,
    },
    /// Save the site's catalog to a file, which holds its secrets too
    Backup {
        #[arg(value_parser = args::site)]
        site: Name,
        file: PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    Join(Box<node::cli::Join>),
    Run(node::cli::Run),
    /// Print a token with which machines can join a site
    Token {
        #[arg(value_parser = args::site)]
        site: Name,
        /// How long it works
        #[arg(long, value_name = "TIME", default_value = "24h", value_parser = args::duration)]
        valid_for: Duration,
    },
    /// List a site's nodes
    Ls {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Move a node's data and running guests to the others, so that it can be removed
    Drain {
        #[command(flatten)]
        node: OneNode,
        /// Return only once it holds nothing
        #[arg(long)]
        wait: bool,
    },
    /// Forget a drained node
    Remove {
        #[command(flatten)]
        node: OneNode,
        /// Forget a node that is lost for good. Its data is copied again from the others
        #[arg(long)]
        force: bool,
    },
    /// Succeed only if a node's machine can be stopped now with no data, guest or command at risk
    OkToStop {
        #[command(flatten)]
        node: OneNode,
        /// Ask about a restart of its Flockshift service alone, which guests outlive
        #[arg(long)]
        restart: bool,
    },
    /// Let a node be down without its data being moved. `off` also calls off a drain
    Maintenance {
        #[command(flatten)]
        node: OneNode,
        #[arg(value_parser = ["on", "off"])]
        mode: String,
    },
}

#[derive(clap::Subcommand)]
pub enum LinkCommand {
    /// Limit traffic between two sites, each way. Reads that guests wait for are not capped
    Cap {
        #[command(flatten)]
        sites: TwoSites,
        /// Such as `4gbit` or `500mbit`, or `off`
        #[arg(value_parser = cap)]
        rate: Cap,
    },
}

#[derive(clap::Args)]
pub struct TwoSites {
    #[arg(value_parser = args::site)]
    site: Name,
    #[arg(value_parser = args::site)]
    site2: Name,
}

#[derive(clap::Args)]
pub struct OneNode {
    #[arg(value_parser = args::site)]
    site: Name,
    node: Name,
}

/// Bits a second.
#[derive(Clone, Copy)]
pub struct Cap(Option<u64>);

fn cap(text: &str) -> Result<Cap, String> {
    let rate = (text != "off").then(|| text.parse::<lab::emulator::Rate>()).transpose()?;
    Ok(Cap(rate.map(|rate| rate.0 as u64)))
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Status { site } => {
                let status = status(&session.client(&site)?).await?;
                session.print(&status, describe(&status))
            }
            Self::Gc { site } => {
                let client = session.client(&site)?;
                let done: Collected = spin("collecting", client.post("/v1/gc", &Empty {})).await?;
                session.print(&done, describe_cycle(&done))
            }
            Self::Site(command) => command.run(session).await,
            Self::Node(command) => command.run(session).await,
            Self::Link(LinkCommand::Cap {
                sites: TwoSites { site, site2 },
                rate: Cap(bits_per_s),
            }) => {
                let request = CapRequest { bits_per_s, request_id: None };
                for (at, from) in [(&site, &site2), (&site2, &site)] {
                    let route = format!("/v1/pairs/{from}/cap");
                    session.client(at)?.change::<Empty>(&route, &request).await?;
                }
                session.print(
                    &json!({ "sites": [site, site2], "cap_bits_per_s": bits_per_s }),
                    format!("Between {site} and {site2}: {}.", describe_cap(bits_per_s)),
                )
            }
        }
    }
}

impl SiteCommand {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Init(command) => command.run(session.json()).await,
            Self::Restore(command) => command.run(session.json()).await,
            Self::Pair { sites: TwoSites { site, site2 }, replace } => {
                let (one, other) = (session.client(&site)?, session.client(&site2)?);
                tokio::try_join!(one.trust(&other, replace), other.trust(&one, replace))?;
                session.print(
                    &json!({ "sites": [site, site2] }),
                    format!("Paired {site} and {site2}."),
                )
            }
            Self::Backup { site, file } => {
                let saved = save_backup(&session.client(&site)?, &file).await;
                let bytes =
                    saved.with_context(|| format!("cannot back up to {}", file.display()))?;
                session.print(
                    &json!({ "site": site, "file": file.display().to_string(), "bytes": bytes }),
                    format!("Saved the catalog of {site} as {}.", file.display()),
                )
            }
        }
    }
}

impl NodeCommand {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Join(command) => command.run(session.json()).await,
            Self::Run(command) => {
                session.keep_to_json_lines();
                command.run(session.json()).await
            }
            Self::Token { site, valid_for } => {
                crate::credentials::join_token(session, &site, valid_for).await
            }
            Self::Ls { site } => {
                let nodes = status(&session.client(&site)?).await?.health.nodes;
                let rows = nodes.iter().map(|node| {
                    let roles = node.roles.iter().map(word).collect::<Vec<_>>().join(",");
                    let up = if node.catching_up {
                        "catching up"
                    } else if node.up {
                        "up"
                    } else {
                        "down"
                    };
                    let state = format!("{}, {up}", word(node.state));
                    let (stored, free) = (bytes(node.stored_bytes), bytes(node.free_bytes));
                    [node.name.to_string(), roles, node.rack.clone(), state, stored, free]
                });
                let heads = ["NODE", "ROLES", "RACK", "STATE", "STORED", "FREE"];
                session.print(&json!({ "nodes": nodes }), table(heads, rows))
            }
            Self::Drain { node, wait } => {
                node.change(session, NodeAction::Drain).await?;
                if wait {
                    spin("draining", node.drained(&session.client(&node.site)?)).await?;
                }
                node.report(session, if wait { "drained" } else { "draining" })
            }
            Self::Remove { node, force } => {
                node.change(
                    session,
                    if force { NodeAction::ForceRemove } else { NodeAction::Remove },
                )
                .await?;
                node.report(session, "removed")
            }
            Self::OkToStop { node, restart } => {
                let route = format!("/v1/nodes/{}/ok-to-stop?restart={restart}", node.node);
                session.client(&node.site)?.get::<Empty>(&route).await?;
                node.report(session, if restart { "safe to restart" } else { "safe to stop" })
            }
            Self::Maintenance { node, mode } => {
                let (action, state) = match mode.as_str() {
                    "on" => (NodeAction::Maintain, "in maintenance"),
                    _ => (NodeAction::Activate, "active"),
                };
                node.change(session, action).await?;
                node.report(session, state)
            }
        }
    }
}

impl OneNode {
    async fn change(&self, session: &Session, action: NodeAction) -> anyhow::Result<Empty> {
        let (route, request) =
            (format!("/v1/nodes/{}", self.node), NodeRequest { action, request_id: None });
        Ok(session.client(&self.site)?.change(&route, &request).await?)
    }

    async fn drained(&self, client: &Client) -> anyhow::Result<()> {
        loop {
            let mut drains = client.get::<flock::JobList>("/v1/jobs").await?.jobs;
            drains.retain(|job| job.kind == "drain");
            let health = status(client).await?.health;
            let Some(node) = health.nodes.iter().find(|node| node.name == self.node) else {
                return Ok(());
            };
            anyhow::ensure!(
                word(node.state) == "draining",
                "the drain of {} was called off",
                self.node
            );
            let is_moving = drains.iter().any(|job| !job.state.has_ended());
            if node.partitions == 0 && !health.rebalancing && !is_moving {
                let failure = drains.last().and_then(|job| job.error.as_ref());
                let why = failure.map(|error| format!(" ({error})")).unwrap_or_default();
                anyhow::ensure!(
                    node.vms == 0,
                    "{} takes no new VMs but still serves {}{why}; `stop` and `launch` their flocks to move them",
                    self.node,
                    node.vms
                );
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    fn report(&self, session: &Session, state: &str) -> anyhow::Result<()> {
        let Self { site, node } = self;
        session.print(
            &json!({ "site": site, "node": node, "state": state }),
            format!("Node {node} is {state}."),
        )
    }
}

async fn status(client: &Client) -> anyhow::Result<Status> {
    Ok(client.get("/v1/status").await?)
}

fn describe(Status { site, health, link, imports, collection }: &Status) -> String {
    let up = health.nodes.iter().filter(|node| node.up).count();
    let [stored, free] = [health.stored_bytes, health.free_bytes].map(bytes);
    let mut lines = vec![format!("{site} is {}", word(health.state).replace('_', " "))];
    lines.extend(health.problems.iter().map(|problem| format!("  {problem}")));
    lines.push(format!("Nodes:  {up} of {} up", health.nodes.len()));
    lines.push(format!("Space:  {stored} stored in {} copies, {free} free", health.copies));
    let moving = if health.rebalancing { "; rebalancing" } else { "" };
    let (chunks, partitions) = (health.repair_chunks, health.repair_partitions);
    lines.push(format!("Repair: {chunks} chunks, {partitions} partitions to compare{moving}"));
    lines.extend(
        collection.last.iter().map(|last| format!("Last collection: {}", describe_cycle(last))),
    );
    lines.extend(collection.error.iter().map(|error| format!("Collection is failing: {error}")));
    lines.extend(imports.iter().map(|flock::OpenImport { project, flock, .. }| {
        format!(
            "Import: {flock} of project {project} is open; if its client has gone, \
             run `rm {site}:{flock} --imports --project {project}`"
        )
    }));
    for pair in &link.paired {
        let trip = or_dash(link.round_trip_ms.map(|ms| format!("{ms:.0} ms")));
        lines.push(format!(
            "Link:   to {}, round trip {trip}, {}",
            pair.site,
            describe_cap(pair.cap_bits_per_s)
        ));
    }
    lines.extend(link.classes.iter().filter(|_| !link.paired.is_empty()).map(|class| {
        let [received, sent] = [class.received_bytes, class.sent_bytes].map(bytes);
        format!("        {:6} {received} in, {sent} out", class.class)
    }));
    lines.join("\n")
}

fn describe_cycle(cycle: &Collected) -> String {
    let mut text = format!("Freed {}.", bytes(cycle.bytes_freed));
    text.extend(
        cycle.blocked_by.iter().map(|hold| format!("\n  More is kept until this ends: {hold}")),
    );
    text.extend(cycle.warnings.iter().map(|warning| format!("\n  {warning}")));
    text
}

fn describe_cap(bits_per_s: Option<u64>) -> String {
    bits_per_s.map_or("no cap".into(), |bits| format!("capped at {} Mbit/s", bits as f64 / 1e6))
}

/// Replaces `path` in one step with a file that only its owner can read.
async fn save_backup(client: &api::Client, path: &Path) -> anyhow::Result<u64> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(&path);
    let file = tempfile::NamedTempFile::new_in(folder)?;
    client.download("/v1/backup", file.as_file()).await?;
    file.as_file().sync_all()?;
    let bytes = file.persist(&path)?.metadata()?.len();
    std::fs::File::open(folder)?.sync_all()?;
    Ok(bytes)
}
