//! `import` and `export`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use flock::{Addition, Committed, ImportRequest};
use format::Name;
use image::{ExportOptions, FlockFile, Progress};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::args::{self, Target};
use crate::session::{Session, bar};
use crate::text::bytes;

/// Create a flock from a flock file, with its images as the first snapshot
#[derive(clap::Args)]
pub struct Import {
    /// The flock file
    file: PathBuf,
    #[arg(value_parser = args::site)]
    site: Name,
    /// The snapshot's name [default: made from the time]
    #[arg(long, value_name = "NAME")]
    snapshot: Option<Name>,
    /// Add a snapshot to the stopped flock of that name, storing only the blocks that differ
    #[arg(long)]
    update: bool,
    /// Let the update remove VMs and disks that the file leaves out, and shrink disks
    #[arg(long, requires = "update")]
    discard: bool,
    /// Mirror VMs that run under another QEMU or libvirt, until `job cutover`
    #[arg(long, conflicts_with = "update")]
    follow: bool,
}

impl Import {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let request = ImportRequest {
            snapshot: self.snapshot.map(|name| name.to_string()),
            update: self.update,
            discard: self.discard,
            ..ImportRequest::default()
        };
        let (client, file) = (session.client(&self.site)?, FlockFile::read(&self.file)?);
        if self.follow {
            return crate::follow::run(session, client, file, folder_of(&self.file), request).await;
        }
        let (Committed { flock, snapshot }, sent) =
            upload(&client, &file, folder_of(&self.file), request, None).await?;
        session.print(
            &json!({ "flock": flock, "snapshot": snapshot, "sent_bytes": sent }),
            format!("Imported {}:{flock}@{snapshot}, sending {}.", self.site, bytes(sent)),
        )
    }
}

/// The folder that a flock file's paths are relative to.
pub fn folder_of(file: &Path) -> &Path {
    file.parent().unwrap_or(file)
}

/// Runs an import with a progress bar. Also returns the bytes that were sent.
pub async fn upload(
    client: &api::Client,
    file: &FlockFile,
    folder: &Path,
    request: ImportRequest,
    addition: Option<Addition>,
) -> anyhow::Result<(Committed, u64)> {
    let progress = Arc::<Progress>::default();
    let import =
        image::import(client, file, folder, request, addition, progress.clone(), interrupt()?);
    let committed = watch("importing", &progress, import).await;
    image::wind_up().await;
    let committed = committed?;
    progress.notices.lock().iter().for_each(|notice| eprintln!("{notice}"));
    Ok((committed, progress.transferred.get()))
}

/// Write a snapshot as sparse images DIR/VM/DISK.raw, with a flock file
#[derive(clap::Args)]
pub struct Export {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    dir: PathBuf,
    /// The images' format. A disk whose size is no multiple of 512 bytes stays raw
    #[arg(long, default_value = "raw", value_parser = ["raw", "qcow2"])]
    format: String,
    /// Only this VM. May be repeated
    #[arg(long = "vm", value_name = "NAME")]
    vms: Vec<Name>,
    /// Replace files that are in the way
    #[arg(long)]
    force: bool,
    /// Write zeros for what a salvaged flock lacks, and list those ranges in missing.json
    #[arg(long)]
    partial: bool,
}

impl Export {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Target { site, flock, snapshot } = self.target.clone();
        let client = session.client(&site)?;
        let options = ExportOptions {
            snapshot,
            vms: self.vms,
            qcow2: self.format == "qcow2",
            overwrite: self.force,
            partial: self.partial,
        };
        let progress = Arc::<Progress>::default();
        let export =
            image::export(&client, &flock, &self.dir, &options, progress.clone(), interrupt()?);
        let done = watch("exporting", &progress, export).await?;
        let (size, file) = (bytes(done.logical_bytes), done.flock_file.display());
        let text = format!("Exported {} ({size}) as {file}.", self.target);
        session.print(&done, text + &describe_missing(&done.missing))
    }
}

fn describe_missing(missing: &[image::Missing]) -> String {
    const RANGES_SHOWN_MAX: usize = 20;
    if missing.is_empty() {
        return String::new();
    }
    let row = |it: &image::Missing| {
        [it.file.display().to_string(), it.offset.to_string(), it.length.to_string()]
    };
    format!(
        "\nIt has zeros in place of {} that never arrived. {} lists every range, {} in all.\n{}",
        bytes(missing.iter().map(|it| it.length).sum()),
        image::MISSING_FILE,
        missing.len(),
        crate::text::table(
            ["FILE", "OFFSET", "LENGTH"],
            missing.iter().take(RANGES_SHOWN_MAX).map(row)
        )
    )
}

/// Completes at the first Ctrl-C, SIGTERM or hang-up, so that the command can tidy up. A second one ends it.
pub fn interrupt() -> anyhow::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let hang_up = (!ignores_hang_up()).then(|| signal(SignalKind::hangup())).transpose()?;
    let (first, asked) = tokio::sync::oneshot::channel();
    tokio::spawn(async move {
        let mut first = Some(first);
        loop {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            match first.take() {
                // A command that no longer listens is in its last step, which must not be cut short.
                Some(first) => _ = first.send(()),
                None => std::process::exit(1),
            }
        }
    });
    // A terminal and its shell each send a hang-up, so none counts as a second signal.
    Ok(async {
        tokio::select! { _ = asked => {}, Some(()) = async { hang_up?.recv().await } => {} }
    })
}

/// As under `nohup`, which a handler would undo.
fn ignores_hang_up() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).is_none_or(|mask| mask & 1 != 0)
}

async fn watch<T>(message: &str, progress: &Progress, work: impl Future<Output = T>) -> T {
    let bar = bar(message);
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(Duration::from_millis(100), &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => bar.update(|state| {
                state.set_len(progress.total.get());
                state.set_pos(progress.done.get());
            }),
        }
    }
}
