//! The `node` commands.

use std::time::Duration;

use api::{Client, Empty, NodeAction, NodeRequest};
use format::Name;
use serde_json::json;

use crate::args;
use crate::session::{Session, spin};
use crate::status::status;
use crate::text::{bytes, table, word};

#[derive(clap::Subcommand)]
pub enum Command {
    Join(Box<node::cli::Join>),
    Admit(node::cli::Admit),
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

#[derive(clap::Args)]
pub struct OneNode {
    #[arg(value_parser = args::site)]
    site: Name,
    node: Name,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Join(command) => command.run(session.json()).await,
            Self::Admit(command) => command.run(session.json()).await,
            Self::Run(command) => {
                session.keep_to_json_lines();
                command.run(session.json()).await
            }
            Self::Token { site, valid_for } => {
                crate::credentials::join_token(session, &site, valid_for).await
            }
            Self::Ls { site } => list(session, &site).await,
            Self::Drain { node, wait } => {
                node.change(session, NodeAction::Drain).await?;
                if wait {
                    spin("draining", node.drained(&session.client(&node.site)?)).await?;
                }
                node.report(session, if wait { "drained" } else { "draining" })
            }
            Self::Remove { node, force } => {
                let action = if force { NodeAction::ForceRemove } else { NodeAction::Remove };
                node.change(session, action).await?;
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
        let mut earlier = None;
        loop {
            let mut drains = client.get::<flock::JobList>("/v1/jobs").await?.jobs;
            // Release 0.6.0 does not name the host.
            let is_here = |host: &String| host == self.node.as_str();
            drains.retain(|job| job.kind == "drain" && job.host.as_ref().is_none_or(is_here));
            let ended = drains.iter().filter(|job| job.has_ended());
            let earlier =
                earlier.get_or_insert_with(|| Vec::from_iter(ended.map(|job| job.job.clone())));
            let health = status(client).await?.health;
            let Some(node) = health.nodes.iter().find(|node| node.name == self.node) else {
                anyhow::bail!(
                    "{} was removed before its drain was seen to end; `status` says whether any \
                     data is short of copies",
                    self.node
                );
            };
            anyhow::ensure!(
                word(node.state) == "draining",
                "the drain of {} was called off",
                self.node
            );
            let is_moving = drains.iter().any(|job| !job.has_ended());
            if node.partitions == 0 && !health.rebalancing && !is_moving {
                let failure = drains.last().and_then(|job| job.error.as_ref());
                let why = failure.map(|error| format!(" ({error})")).unwrap_or_default();
                anyhow::ensure!(
                    node.vms == 0,
                    "{} takes no new VMs but still serves {}{why}; `stop` and `launch` their flocks to move them, \
                     or if they are in a live move, drain it again once that has ended",
                    self.node,
                    node.vms
                );
                anyhow::ensure!(
                    !node.votes,
                    "{} still keeps the catalog, since no other catalog node is staying; join one",
                    self.node
                );
                for job in drains.iter().filter(|job| !earlier.contains(&job.job)) {
                    if let Some(loss) = job.error.as_ref().filter(|_| job.lost_memory) {
                        anyhow::bail!(
                            "{} is drained, but job {} failed: {loss}",
                            self.node,
                            job.job
                        );
                    }
                }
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

async fn list(session: &Session, site: &Name) -> anyhow::Result<()> {
    let nodes = status(&session.client(site)?).await?.health.nodes;
    let rows = nodes.iter().map(|node| {
        let roles = node.roles.iter().map(word).collect::<Vec<_>>().join(",");
        let up = match (node.catching_up, node.up) {
            (true, _) => "catching up",
            (false, true) if node.unreached => "up but unreached",
            (false, true) => "up",
            (false, false) => "down",
        };
        let state = format!("{}, {up}", word(node.state));
        let (stored, free) = (bytes(node.stored_bytes), bytes(node.free_bytes));
        [node.name.to_string(), roles, node.rack.clone(), state, stored, free]
    });
    let heads = ["NODE", "ROLES", "RACK", "STATE", "STORED", "FREE"];
    session.print(&json!({ "nodes": nodes }), table(heads, rows))
}
