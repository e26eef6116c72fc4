//! qcow2, VMDK, VHD, VHDX and VDI images, decoded by QEMU's own tools.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::process::{Output, Stdio};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, RwLock};

use super::layer::{Layer, folder_of, image_options};
use super::raw::Raw;
use super::reach::Reach;
use super::remote::Remote;
use super::{Format, Source};
use crate::{Error, Progress};

const LAYERS_MAX: usize = 256;

/// An image and its backing files, flattened.
pub(super) struct Layered {
    /// From the top down.
    layers: Vec<Layer>,
    /// Started on first use, so that a flock of many disks runs few servers at a time.
    served: Mutex<Arc<OnceCell<Arc<Remote>>>>,
    runtime: Handle,
}

impl Layered {
    /// Follows the chain one layer at a time. QEMU would guess the format of a backing file
    /// whose overlay does not state it, so such a chain is refused before QEMU opens it.
    pub async fn open(
        path: &Path,
        format: Format,
        top: Raw,
        reach: &Reach,
        sector_bytes: u64,
    ) -> Result<Self, Error> {
        let mut layers = vec![Layer::open(path, format, top, reach).await?];
        while let Some(overlay) = layers.last()
            && let Some(backing) = &overlay.info.full_backing_filename
        {
            let refuse = |why: &str| {
                let (overlay, backing) = (overlay.path.display(), backing.display());
                Err(Error::Invalid(format!("{overlay} is backed by {backing}, {why}")))
            };
            if !backing.is_absolute() {
                return refuse("which is not a local file; flatten it with `qemu-img convert`");
            }
            if layers.len() == LAYERS_MAX {
                return refuse("in a chain that loops or has over 256 layers; flatten it");
            }
            let Some(format) =
                overlay.info.backing_filename_format.as_deref().and_then(Format::named)
            else {
                return refuse(
                    "but does not say that it is raw, qcow2, vmdk, vhdx, vpc or vdi; record its \
                     format with `qemu-img rebase -u -b BACKING -F FORMAT`",
                );
            };
            let file = reach.open(&overlay.path, backing)?;
            let parent = Layer::open(backing, format, file, reach).await?;
            if !overlay.matches(&parent) {
                return refuse("which has changed since; find the parent as it was");
            }
            if parent.needs_own_folder() && folder_of(backing) != folder_of(path) {
                return refuse("which has a data file in another folder; convert that first");
            }
            layers.push(parent);
        }
        for layer in layers.iter().rev() {
            layer.check(sector_bytes).await?;
        }
        Ok(Self { layers, served: Mutex::default(), runtime: Handle::current() })
    }

    fn top(&self) -> &Layer {
        &self.layers[0]
    }

    fn served(&self) -> io::Result<Arc<Remote>> {
        let (served, serve) =
            (self.served.lock().clone(), async || self.serve().await.map(Arc::new));
        self.runtime.block_on(served.get_or_try_init(serve)).cloned()
    }

    fn files(&self) -> impl Iterator<Item = &Raw> {
        self.layers.iter().flat_map(|layer| layer.files.iter())
    }

    fn require_unchanged(&self) -> io::Result<()> {
        self.files().try_for_each(|file| {
            let name = |error| io::Error::other(format!("{}: {error}", file.name()));
            file.require_in_place().map_err(name)
        })
    }

    async fn serve(&self) -> io::Result<Remote> {
        self.require_unchanged()?;
        let formats = Vec::from_iter(self.layers.iter().map(|layer| layer.format));
        Ok(Remote::new(self.name(), serve(&self.top().path, &formats).await?))
    }
}

impl Source for Layered {
    fn name(&self) -> String {
        self.top().path.display().to_string()
    }

    fn size(&self) -> u64 {
        self.top().info.virtual_size
    }

    /// From a server of its own, which ends at once.
    fn peek(&self, offset: u64, bytes: u64) -> io::Result<Bytes> {
        self.runtime.block_on(self.serve())?.peek(offset, bytes)
    }

    fn left_behind(&self) -> Option<String> {
        let names: Vec<_> = self.top().info.snapshots.iter().map(|one| one.name.as_str()).collect();
        (!names.is_empty()).then(|| format!("its internal snapshots ({})", names.join(", ")))
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        self.served()?.next_data(offset)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.served()?.read(range)?;
        self.require_unchanged().map(|()| bytes)
    }

    fn confirm(&self, progress: &Progress) -> io::Result<()> {
        self.require_unchanged()?;
        self.files().try_for_each(|file| file.confirm(progress))
    }

    fn hides_writes(&self) -> bool {
        self.files().any(Raw::hides_writes)
    }

    /// The server keeps the image's tables, so the next read starts another.
    fn forget_cache(&self) -> io::Result<()> {
        *self.served.lock() = Arc::default();
        self.files().try_for_each(Raw::forget_cache)
    }
}

pub(crate) async fn qemu_img(args: impl IntoIterator<Item = &OsStr>) -> io::Result<Vec<u8>> {
    run(Command::new("qemu-img").args(args)).await
}

/// Shared by the servers that are starting. One that has never had a client would never exit.
static STARTING: RwLock<()> = RwLock::const_new(());

/// Call this before the process exits, since the threads of an import that has failed may still be
/// starting servers. It waits for those, and lets no other start.
pub async fn wind_up() {
    std::mem::forget(STARTING.write().await);
}

/// Serves the image at `path`, which must be absolute so that QEMU sees no protocol in it.
/// The server exits when the client disconnects, even if that is because this process died.
async fn serve(path: &Path, formats: &[Format]) -> io::Result<nbd::Client> {
    let _starting = STARTING.read().await;
    let folder = super::private_folder()?;
    let socket = folder.path().join("nbd");
    let mut command = Command::new("qemu-nbd");
    command.args(["--fork", "--read-only", "--image-opts", "--socket"]).arg(&socket);
    command.arg(image_options(path, formats));
    // A terminal's Ctrl-C would kill the parent, and leave the server that it has forked.
    command.process_group(0);
    // A qcow2's data file is looked for in the current folder.
    command.current_dir(folder_of(path));
    // Before release 7.2.5 the server keeps these open, so a pipe would never end.
    let log = folder.path().join("log");
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(std::fs::File::create(&log)?);
    if !command.status().await.map_err(|error| cannot_run(&command, error))?.success() {
        return Err(complaint(&std::fs::read(log)?));
    }
    nbd::Client::over(UnixStream::connect(socket).await?, "").await.map_err(io::Error::other)
}

pub(super) async fn output(command: &mut Command) -> io::Result<Output> {
    command.stdin(Stdio::null()).output().await.map_err(|error| cannot_run(command, error))
}

fn cannot_run(command: &Command, error: io::Error) -> io::Error {
    let program = command.as_std().get_program().display();
    io::Error::other(format!("cannot run {program} ({error}); install qemu-utils"))
}

fn complaint(stderr: &[u8]) -> io::Error {
    io::Error::other(String::from_utf8_lossy(stderr).trim().to_owned())
}

pub(super) async fn run(command: &mut Command) -> io::Result<Vec<u8>> {
    let output = output(command).await?;
    if !output.status.success() {
        return Err(complaint(&output.stderr));
    }
    Ok(output.stdout)
}
