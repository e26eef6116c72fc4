//! The commands that run on a node's own machine.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use format::Name;
use rpc::KeyId;
use serde_json::{Value, json};
use tracing_subscriber::EnvFilter;

use crate::backup::Keys;
use crate::logs::listed;
use crate::settings::DEFAULT_DIR;
use crate::{Folder, Joined, Losses, Options, Recovery, Restoration, Word};

const ADMIN_CONFIG: &str = "admin.toml";
const KEEP_THE_KEY: &str =
    "That file has the key to the site's backups too. Keep a copy of it on another machine.";

/// Found a site, with this machine as its first node
#[derive(Debug, clap::Args)]
pub struct SiteInit {
    site: Name,
    #[command(flatten)]
    options: Options,
    /// The client configuration to add the site and its admin credential to [default: DIR/admin.toml]
    #[arg(long, value_name = "FILE")]
    write_config: Option<PathBuf>,
    /// Bring back the site of this catalog backup, whose catalog nodes' machines are lost
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    #[command(flatten)]
    losses: Losses,
}

impl SiteInit {
    pub async fn run(mut self, json: bool, client_config: Option<&Path>) -> anyhow::Result<()> {
        let config = self.write_config.unwrap_or_else(|| self.options.dir.join(ADMIN_CONFIG));
        if let Some(backup) = &self.backup {
            let folder = Folder::new(&self.options.dir);
            self.losses.word.check_against(client_config, &config);
            let backup = (backup.as_path(), &Keys::in_configs(client_config, &config));
            let done =
                crate::init_from_backup(self.site, self.options, &config, backup, &self.losses)
                    .await?;
            let text = format!(
                "{}\n{}\nA new admin credential is in {}.\n{KEEP_THE_KEY}",
                describe(&done),
                new_key_advice(&folder)?,
                config.display()
            );
            report(json, json!(done), text);
            return Ok(());
        }
        let changed = crate::init(self.site.clone(), self.options, &config)?;
        let text = format!(
            "Site {} is founded, and its admin credential is in {}. Start this node with `node run`.\n{KEEP_THE_KEY}",
            self.site,
            config.display()
        );
        report(json, json!({ "site": self.site, "config": config, "changed": changed }), text);
        Ok(())
    }
}

/// Make this machine a node of a site, or change the given options of one that is
#[derive(Debug, clap::Args)]
pub struct Join {
    /// What `node token` printed
    #[arg(long, env = "FLOCKSHIFT_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    #[command(flatten)]
    options: Options,
    /// Take these options of a node that has joined before back to their defaults
    #[arg(long, value_name = "OPTION", value_delimiter = ',')]
    reset: Vec<crate::rejoin::Resettable>,
}

impl Join {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        let options = crate::rejoin::keep_earlier(self.options, &self.reset)?;
        let Joined { settings, changed } = crate::join(&self.token.parse()?, options).await?;
        let (site, node) = (&settings.site, &settings.name);
        let text = format!("Node {node} is in site {site}. Start it with `node run`.");
        report(json, json!({ "site": site, "node": node, "changed": changed }), text);
        Ok(())
    }
}

/// Let a new machine rebuild the site, or join one that has locks. Run it on one of the site's nodes
///
/// The command that was refused on that machine prints this one. The key can then do all that a node can.
#[derive(Debug, clap::Args)]
pub struct Admit {
    node: Name,
    #[arg(value_parser = key_id)]
    key: KeyId,
    /// The folder of this machine's own node
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
}

fn key_id(text: &str) -> Result<KeyId, &'static str> {
    let is_hash = text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_hash.then(|| KeyId(text.to_lowercase())).ok_or("give the 64 digits that the refusal printed")
}

impl Admit {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        let Self { node, key, dir } = self;
        let is_recorded = crate::admit(&Folder::new(dir), &node, &key).await?;
        let mut text =
            format!("Node {node} is admitted. Repeat any command that was refused on it.");
        if !is_recorded {
            text += "\nThe catalog did not answer, so this node must run to vouch for it.";
        }
        report(json, json!({ "node": node, "key": key, "recorded": is_recorded }), text);
        Ok(())
    }
}

/// Run this machine's node until it is stopped. With --json, it logs one JSON object a line
///
/// A node that was removed from its site exits with status 3.
#[derive(Debug, clap::Args)]
pub struct Run {
    /// The folder that `site init` or `node join` wrote
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// What to log, as in `debug` or `info,link=debug`
    #[arg(long, env = "FLOCKSHIFT_LOG", default_value = "info,openraft=off,lsm_tree=warn")]
    log: String,
}

impl Run {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(self.log)?)
            .with_ansi(std::io::stderr().is_terminal())
            .log_internal_errors(false)
            .with_writer(std::io::stderr);
        if json {
            logs.json().flatten_event(true).init();
        } else {
            logs.init();
        }
        let ended = crate::run::run(Folder::new(self.dir)).await;
        if json && let Err(error) = &ended {
            tracing::error!("{error:#}");
        }
        ended
    }
}

/// Print a CA certificate for browsers, which vouches only for the site's link nodes
///
/// Run it on one of the site's nodes, and again after adding a link node.
#[derive(Debug, clap::Args)]
pub struct BrowserCa {
    /// The node's own folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
}

impl BrowserCa {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        let ca_pem = crate::certificate::for_browsers(&Folder::new(self.dir)).await?;
        report(json, json!({ "ca_pem": ca_pem }), ca_pem.trim_end().into());
        Ok(())
    }
}

/// Bring the catalog back from the logs that survive, with no backup
///
/// Run it on one surviving catalog or storage node, with the others running.
#[derive(Debug, clap::Args)]
pub struct Recover {
    /// Nodes whose machines are off for good
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',')]
    lost: Vec<Name>,
    /// The node's own folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Each data folder of a node that has lost its own folder, which is then made again
    #[arg(long, value_name = "DIR")]
    data: Vec<PathBuf>,
    #[command(flatten)]
    word: Word,
}

impl Recover {
    pub async fn run(mut self, json: bool, client_config: Option<&Path>) -> anyhow::Result<()> {
        self.word.check_against(client_config, &self.dir.join(ADMIN_CONFIG));
        let lost = self.lost.into_iter().collect();
        let folder = Folder::new(self.dir);
        let done = crate::recover(&folder, &self.data, &lost, &self.word).await?;
        let Recovery { lost_nothing, from, revision, to_start, has_new_roles, token, .. } = &done;
        let mut text = match lost_nothing {
            true => "Most voters are left, so they go on and nothing is lost.".to_owned(),
            false => format!(
                "The catalog goes on from the log of {from}, at revision {revision}. Changes that \
                 only the lost voters held are dropped, and every flock is stopped as after a restore."
            ),
        };
        if !to_start.is_empty() {
            text += &format!("\nStart these nodes: {}.", listed(to_start));
        }
        if *has_new_roles {
            text +=
                "\nThis node now has the link role. Put its API in your configuration's `urls`.";
        }
        if !self.data.is_empty() {
            text += &format!("\n{}", new_key_advice(&folder)?);
            text += "\nThe log lacks this node's other options, such as --capacity and hooks. \
                     Repeat `node join` to give them.";
        }
        if !lost.is_empty() {
            text += &format!("\nThen run `node remove --force` for {}.", listed(&lost));
        }
        if let Some(token) = token {
            text += &format!("\nThe site's admins may be revoked or lost. A new token is {token}");
        }
        report(json, json!(done), text);
        crate::forget_recovery(&folder, &done).await;
        Ok(())
    }
}

/// Rebuild a lost catalog from a backup, on one stopped node, with the others running
///
/// The backup's key must be in the client configuration, or in DIR/admin.toml.
#[derive(Debug, clap::Args)]
pub struct Restore {
    backup: PathBuf,
    /// The node's own folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    #[command(flatten)]
    losses: Losses,
}

impl Restore {
    pub async fn run(mut self, json: bool, client_config: Option<&Path>) -> anyhow::Result<()> {
        let written = self.dir.join(ADMIN_CONFIG);
        let keys = Keys::in_configs(client_config, &written);
        self.losses.word.check_against(client_config, &written);
        let done =
            crate::restore(&Folder::new(self.dir), (&self.backup, &keys), &self.losses).await?;
        report(json, json!(done), describe(&done));
        Ok(())
    }
}

fn new_key_advice(folder: &Folder) -> anyhow::Result<String> {
    let settings = folder.required_settings()?;
    Ok(format!(
        "This node has a new key. If nodes that are off now do not come back, run `{}` on one of \
         them. If a paired site stays out of reach, run `flockshift site pair {} OTHER`.",
        crate::admission::admit_command(&settings.name, &folder.key_id()?),
        settings.site
    ))
}

fn describe(done: &Restoration) -> String {
    let mut text = format!("Restored {} records. Start this node.", done.records);
    text += &match &done.dropped {
        Some(dropped) => format!("\nDropped from the log of {}: {dropped}.", dropped.node),
        None if done.kept_log => {
            "\nIts data folder had a newer log than the backup, so the site goes on from that."
                .into()
        }
        None => {
            "\nNo newer log was found, so whatever was recorded after the backup is lost.".into()
        }
    };
    if let Some(file) = done.dropped.as_ref().and_then(|it| it.saved_as.as_ref()) {
        text += &format!("\nThat log is saved as the backup {}.", file.display());
    }
    if !done.unread.is_empty() {
        text += &format!(
            "\nThe logs of {} could not be read, and what only they hold is dropped.",
            listed(&done.unread)
        );
    }
    if done.has_new_roles {
        text += "\nThis node now has the catalog and link roles. Put its API in your configuration's \
                 `urls`. Unless it is a storage node, repeat `node join` on any node that is off \
                 now, so that it finds this one.";
    }
    let sites = Vec::from_iter(done.paired_sites.iter().map(Name::to_string));
    let lists = [
        ("credentials", &done.credentials),
        ("network grants", &done.grants),
        ("pairings", &sites),
    ];
    for (kind, names) in lists.into_iter().filter(|(_, names)| !names.is_empty()) {
        text += &format!(
            "\nThese {kind} work again, unless a node that did not answer remembers their revocation: {}.",
            names.join(", ")
        );
    }
    if let Some(token) = &done.token {
        text += &format!("\nThe backup's admins may be revoked or lost. A new token is {token}");
    }
    text
}

fn report(json: bool, document: Value, text: String) {
    println!("{}", if json { document.to_string() } else { text });
}
