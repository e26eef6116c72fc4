//! The `dev` commands.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use serde_json::json;

use super::{Plan, Size};
use crate::emulator::{Rate, Request, Shape, Side};

/// Run two sites on this machine, joined by an emulated link
#[derive(Debug, clap::Args)]
pub struct Dev {
    /// The cluster's folder
    #[arg(long, global = true, default_value = "flockshift-dev")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Start the sites east and west, or bring back the ones in the folder
    Up(Up),
    /// Print the nodes and the link's byte count, as JSON
    Status,
    /// Start a dead node on whatever its data folder holds, or the emulator by the name `link`
    Start { node: String },
    /// Cut, heal, reshape or share the emulated link
    #[command(subcommand)]
    Link(Link),
    /// Stop every node and guest, and keep the data
    Down,
}

#[derive(Debug, clap::Args)]
struct Up {
    /// Storage nodes in each site [default: 5]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    nodes: Option<u16>,
    /// Host agents in each site [default: 2]
    #[arg(long, value_parser = value_parser!(u16).range(0..=200))]
    hosts: Option<u16>,
    /// How many of a site's storage nodes also have the link role [default: 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    link_nodes: Option<u16>,
    /// The most space that each node's chunks may take
    #[arg(long)]
    capacity: Option<ByteSize>,
    /// Each host's chunk cache [default: 512MiB]
    #[arg(long)]
    cache: Option<ByteSize>,
    #[command(flatten)]
    shape: ShapeOptions,
}

#[derive(Debug, clap::Args)]
struct ShapeOptions {
    /// The link's round trip [default: 80ms]
    #[arg(long, value_parser = humantime::parse_duration)]
    rtt: Option<Duration>,
    /// The link's rate each way [default: 10gbit]
    #[arg(long, value_name = "RATE")]
    link: Option<Rate>,
}

#[derive(Debug, clap::Subcommand)]
enum Link {
    /// Stop carrying bytes, without closing any connection
    Cut {
        /// Cut only the direction that leads to this site
        #[arg(long)]
        to: Option<Side>,
    },
    /// Carry bytes again
    Heal,
    /// Change the round trip or the rate
    Set(ShapeOptions),
    /// Put a TCP port on the far side of the link, and print the address that leads to it
    Front {
        target: SocketAddr,
        /// The side that the port is on
        #[arg(long, default_value = "east")]
        at: Side,
    },
    /// Be the emulator's process
    #[command(hide = true)]
    Run,
}

impl ShapeOptions {
    fn over(&self, shape: Shape) -> Shape {
        Shape { rtt: self.rtt.unwrap_or(shape.rtt), rate: self.link.unwrap_or(shape.rate) }
    }
}

impl Up {
    fn size_over(&self, size: Size) -> Size {
        Size {
            nodes: self.nodes.unwrap_or(size.nodes),
            hosts: self.hosts.unwrap_or(size.hosts),
            link_nodes: self.link_nodes.unwrap_or(size.link_nodes),
            capacity_bytes: self.capacity.map(|capacity| capacity.0).or(size.capacity_bytes),
            cache_bytes: self.cache.map_or(size.cache_bytes, |cache| cache.0),
        }
    }

    fn plan(&self, dir: PathBuf) -> anyhow::Result<Plan> {
        let mut plan = if Plan::exists(&dir) {
            Plan::load(&dir)?
        } else {
            std::fs::create_dir_all(&dir)
                .with_context(|| format!("cannot make {}", dir.display()))?;
            let size = Size {
                nodes: 5,
                hosts: 2,
                link_nodes: 3,
                capacity_bytes: None,
                cache_bytes: 512 << 20,
            };
            let shape = Shape { rtt: Duration::from_millis(80), rate: Rate(10e9) };
            Plan::new(dir.canonicalize()?, self.size_over(size), shape)
        };
        ensure!(
            self.size_over(plan.size) == plan.size,
            "{} holds a cluster of another size; leave the size options out, or use another --dir",
            dir.display()
        );
        plan.shape = self.shape.over(plan.shape);
        plan.save()?;
        Ok(plan)
    }
}

impl Dev {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        let plan = match &self.command {
            Command::Up(up) => up.plan(self.dir)?,
            _ => Plan::load(&self.dir)?,
        };
        let (document, text) = match self.command {
            Command::Up(_) => {
                plan.up().await?;
                let config = plan.config();
                let pages = pages(&api::Config::load(Some(&config))?);
                let text =
                    format!("Both sites are up.\n{pages}\nexport FLOCKSHIFT_CONFIG={config:?}");
                (json!(plan.status().await), text)
            }
            Command::Status => {
                let status = json!(plan.status().await);
                (status.clone(), format!("{status:#}"))
            }
            Command::Start { node } => {
                let pid = plan.start(&node).await?;
                (json!({ "name": node, "pid": pid }), format!("{node} is running as {pid}."))
            }
            Command::Link(link) => link.run(plan).await?,
            Command::Down => {
                plan.down().await?;
                (json!({}), "Both sites are down.".into())
            }
        };
        println!("{}", if json { document.to_string() } else { text });
        Ok(())
    }
}

/// How to open each site's web page.
fn pages(config: &api::Config) -> String {
    let address = |(name, site): (&String, &api::SiteConfig)| {
        Some(format!("The web page of {name}: {}/\n", site.urls.first()?))
    };
    String::from_iter(config.sites.iter().filter_map(address))
        + "Accept its certificate. Give any user name, and as the password the site's `token` in this file:"
}

impl Link {
    async fn run(self, mut plan: Plan) -> anyhow::Result<(serde_json::Value, String)> {
        let (request, text) = match self {
            Self::Cut { to } => {
                (Request::Cut(to.map_or(Side::BOTH.into(), |to| vec![to])), "The link is cut.")
            }
            Self::Heal => (Request::Cut(Vec::new()), "The link is whole."),
            Self::Set(options) => {
                plan.shape = options.over(plan.shape);
                plan.save()?;
                (Request::Reshape(plan.shape), "The link is changed.")
            }
            Self::Front { target, at } => {
                let address = plan.front(target, at).await?;
                return Ok((json!({ "address": address }), address.to_string()));
            }
            Self::Run => match plan.emulate().await? {},
        };
        plan.control.ask::<()>(request).await?;
        Ok((json!({}), text.into()))
    }
}
