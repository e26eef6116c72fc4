//! Publishing, listing and removing templates, and reading user data.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};
use api::Empty;
use flock::{TemplateChange, TemplateList, TemplateRequest, TemplateView, USER_DATA_BYTES_MAX};
use format::Name;
use serde_json::json;

use crate::args::{self, Target};
use crate::session::{Session, confirm};
use crate::text::{size, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Offer a snapshot to every project of its site. They can read all that it holds
    Publish {
        #[arg(value_name = "SITE:FLOCK@SNAP", value_parser = args::snapshot)]
        source: Target,
        name: Name,
    },
    /// List a site's templates
    Ls {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Remove a template. The flocks that were made from it stay
    Rm {
        #[arg(value_parser = args::site)]
        site: Name,
        name: Name,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (site, name, change, done) = match self {
            Self::Ls { site } => return list(session, &site).await,
            Self::Publish { source: Target { site, flock, snapshot }, name } => {
                let snapshot = snapshot.expect("the parser requires it");
                (site, name, TemplateChange::Publish { flock, snapshot }, "Published")
            }
            Self::Rm { site, name, yes } => {
                if !yes {
                    confirm(&format!("template {name}"))?;
                }
                (site, name, TemplateChange::Remove, "Removed")
            }
        };
        let request = TemplateRequest { change, request_id: None };
        session.client(&site)?.change::<Empty>(&format!("/v1/templates/{name}"), &request).await?;
        session.print(&json!({ "template": name }), format!("{done} template {name}."))
    }
}

async fn list(session: &Session, site: &Name) -> anyhow::Result<()> {
    let list: TemplateList = session.client(site)?.get("/v1/templates").await?;
    let row = |it: &TemplateView| {
        [
            it.name.clone(),
            format!("{:.0}", it.published),
            it.vms.len().to_string(),
            it.cpus.to_string(),
            size(it.memory_bytes),
            size(it.disk_bytes),
            it.networks.join(", "),
        ]
    };
    let heads = ["NAME", "PUBLISHED", "VMS", "CPUS", "MEMORY", "DISKS", "NETWORKS"];
    session.print(&list, table(heads, list.templates.iter().map(row)))
}

pub fn read_user_data(path: &Path) -> anyhow::Result<String> {
    let (mut bytes, name) = (Vec::new(), path.display());
    std::fs::File::open(path)
        .and_then(|file| file.take(USER_DATA_BYTES_MAX as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(
        bytes.len() <= USER_DATA_BYTES_MAX,
        "{name} has over 256 KiB; let the guest fetch the rest, as with #include"
    );
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    text.with_context(|| format!("{name} is not UTF-8 text; save it as that, uncompressed"))
}
