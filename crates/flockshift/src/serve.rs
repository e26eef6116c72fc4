//! `serve`.

use std::path::PathBuf;

use format::Name;
use image::{ServeOptions, Served};
use serde_json::json;

use crate::args::{self, Target};
use crate::images::interrupt;
use crate::session::{Session, spin};
use crate::text;

/// Serve a snapshot's disks read-only over NBD on this machine, until interrupted
#[derive(clap::Args)]
pub struct Serve {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    /// Offer the blocks that differ from this snapshot as qemu:dirty-bitmap:SNAP
    #[arg(long, value_name = "SNAP")]
    changed_since: Option<Name>,
    /// Where to make the Unix socket [default: in a private folder]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
}

impl Serve {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, changed_since, socket } = self;
        let bitmap = changed_since.as_ref().map(|name| format!("qemu:dirty-bitmap:{name}"));
        let options = ServeOptions { snapshot: target.snapshot.clone(), changed_since, socket };
        let (client, interrupted) = (session.client(&target.site)?, interrupt()?);
        let opening = Served::open(&client, &target.flock, options);
        let served = spin(format!("opening {target}"), opening).await?;

        let snapshot = Some(&served.snapshot).filter(|name| !name.is_empty());
        let vms = &served.vms;
        let changes = bitmap.iter().map(|it| format!("The changed blocks are in context {it}.\n"));
        let changes = String::from_iter(changes);
        session.print(
            &json!({ "flock": target.flock, "snapshot": snapshot, "bitmap": bitmap, "vms": vms }),
            format!("Serving {target} read-only, until Ctrl-C.\n{}{changes}", text::vms(vms)),
        )?;
        Ok(served.run(interrupted).await?)
    }
}
