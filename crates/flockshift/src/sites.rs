//! The `site` and `link` commands.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use api::{CapRequest, Empty, ResumeRequest, UnpairRequest};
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
    /// Let a site that has been down start its flocks, though it cannot ask whether it was failed over
    Resume {
        #[arg(value_parser = args::site)]
        site: Name,
        /// No other site has failed it over. If one has, both run the flocks until they meet
        #[arg(long)]
        force: bool,
    },
    #[command(flatten)]
    Plan(crate::plans::SiteCommand),
    #[command(flatten)]
    Rehearse(crate::rehearse::SiteCommand),
    #[command(flatten)]
    Restart(crate::restarts::SiteCommand),
    /// Save the site's catalog to a file, with its secrets, encrypted to the configuration's backup_key
    ///
    /// It replaces a file only if that is empty, or a backup of the same site.
    Backup {
        #[arg(value_parser = args::site)]
        site: Name,
        file: PathBuf,
        /// Do not encrypt it. The file then has the key of the site's authority in the clear
        #[arg(long)]
        plain: bool,
    },
    /// Print a new backup_key, for a configuration that lacks one. It changes nothing
    BackupKey,
    BrowserCa(node::cli::BrowserCa),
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
            Self::Init(command) => command.run(session.json(), session.config_path()).await,
            Self::BrowserCa(command) => command.run(session.json()).await,
            Self::Recover(command) => command.run(session.json(), session.config_path()).await,
            Self::Plan(command) => command.run(session).await,
            Self::Rehearse(command) => command.run(session).await,
            Self::Restart(command) => command.run(session).await,
            Self::Restore(command) => command.run(session.json(), session.config_path()).await,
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
            Self::Resume { site, force } => {
                let request = ResumeRequest { force, request_id: None };
                let Empty {} = session.client(&site)?.change("/v1/resume", &request).await?;
                session
                    .print(&json!({ "site": site }), format!("Site {site} may start its flocks."))
            }
            Self::Backup { site, file, plain } => back_up(session, site, file, plain).await,
            Self::BackupKey => {
                let (secret, public) = node::backup::new_key_pair();
                let text = format!(
                    "Add this line to the site's part of your configuration, and keep a copy on \
                     another machine:\nbackup_key = \"{secret}\"\n\nA machine that only makes \
                     backups needs just the public half:\nbackup_key = \"{public}\""
                );
                session.print(&json!({ "secret": secret, "public": public }), text)
            }
        }
    }
}

async fn back_up(session: &Session, site: Name, path: PathBuf, plain: bool) -> anyhow::Result<()> {
    let (config, client) = (session.config()?, session.client(&site)?);
    let key = (!plain).then(|| node::backup::PublicKey::of(&config, &site)).transpose()?;
    let keys = node::backup::Keys::in_configs(Some(&config.path), &config.path);
    let file = path.display().to_string();
    let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let is_stdout = inode(&path).is_some_and(|it| Some(it) == inode("/proc/self/fd/1".as_ref()));
    let saved = node::backup::save(&client, key.as_ref(), (&path, &keys)).await;
    let bytes = saved.with_context(|| format!("cannot back up to {file}"))?;
    let mut text = format!("Saved the catalog of {site} as {file}.");
    if key.is_none() {
        text += " It is not encrypted, so keep it secret.";
    }
    if is_stdout {
        eprintln!("{text}");
        return Ok(());
    }
    let encrypted = key.is_some();
    session
        .print(&json!({ "site": site, "file": file, "bytes": bytes, "encrypted": encrypted }), text)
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
