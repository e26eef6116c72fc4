//! The `site` and `link` commands.

use std::path::{Path, PathBuf};

use anyhow::Context;
use api::{CapRequest, Empty, UnpairRequest};
use flock::Unpaired;
use format::Name;
use serde_json::json;

use crate::args;
use crate::session::Session;
use crate::status::describe_cap;

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    Init(Box<node::cli::SiteInit>),
    Recover(node::cli::Recover),
    Restore(node::cli::Restore),
    /// Make two sites trust each other. It needs an admin credential for both
    Pair {
        #[command(flatten)]
        sites: TwoSites,
        /// Accept a site that was founded anew under a name that is paired already
        #[arg(long)]
        replace: bool,
    },
    /// End a pairing at both sites, with its jobs and schedules. Every flock and snapshot stays
    Unpair {
        #[arg(value_parser = args::site)]
        site: Name,
        #[arg(value_parser = args::site)]
        other: Name,
        /// OTHER is gone for good: do not ask it, and strand any flock that still needs it
        #[arg(long)]
        force: bool,
    },
    #[command(flatten)]
    Plan(crate::plans::SiteCommand),
    /// Save the site's catalog to a file, which holds its secrets too
    Backup {
        #[arg(value_parser = args::site)]
        site: Name,
        file: PathBuf,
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

/// Bits a second.
#[derive(Clone, Copy)]
pub struct Cap(Option<u64>);

fn cap(text: &str) -> Result<Cap, String> {
    let rate = (text != "off").then(|| text.parse::<lab::emulator::Rate>()).transpose()?;
    Ok(Cap(rate.map(|rate| rate.0 as u64)))
}

impl SiteCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Init(command) => command.run(session.json()).await,
            Self::Recover(command) => command.run(session.json()).await,
            Self::Restore(command) => command.run(session.json()).await,
            Self::Plan(command) => command.run(session).await,
            Self::Pair { sites: TwoSites { site, site2 }, replace } => {
                let (one, other) = (session.client(&site)?, session.client(&site2)?);
                tokio::try_join!(one.trust(&other, replace), other.trust(&one, replace))?;
                session.print(
                    &json!({ "sites": [site, site2] }),
                    format!("Paired {site} and {site2}."),
                )
            }
            Self::Unpair { site, other, force } => {
                let request = UnpairRequest { force, request_id: None };
                let route = format!("/v1/pairs/{other}/unpair");
                let unpaired = session.client(&site)?.change(&route, &request).await?;
                session.print(&unpaired, describe_unpaired(&site, &unpaired))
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

fn describe_unpaired(site: &Name, unpaired: &Unpaired) -> String {
    let other = &unpaired.site;
    let mut lines = vec![match unpaired.was_paired {
        true => format!("Unpaired {site} and {other}."),
        false => format!(
            "{site} was not paired with {other}, and no longer waits for a site of that name."
        ),
    }];
    for (what, names) in [("Ended", &unpaired.jobs), ("No longer protected", &unpaired.unprotected)]
    {
        lines.extend((!names.is_empty()).then(|| format!("{what}: {}.", names.join(", "))));
    }
    lines.extend(
        unpaired.stranded.iter().map(|it| format!("Stranded: {}; {}.", it.cause, it.advice)),
    );
    lines.join("\n")
}

impl LinkCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self::Cap { sites: TwoSites { site, site2 }, rate: Cap(bits_per_s) } = self;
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
