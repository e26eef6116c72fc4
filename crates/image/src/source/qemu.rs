//! qcow2, VMDK and VHDX images, decoded by QEMU's own tools.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use bytes::Bytes;
use serde::Deserialize;
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use super::raw::Raw;
use super::remote::Remote;
use super::{Format, Source};
use crate::Error;

const LAYERS_MAX: usize = 256;

/// An image and its backing files, flattened.
pub(super) struct Layered {
    path: PathBuf,
    format: Format,
    size: u64,
    /// Started on first use, so that a flock of many disks runs few servers at a time.
    served: OnceCell<Remote>,
    runtime: Handle,
    _locked: Vec<Raw>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Info {
    virtual_size: u64,
    full_backing_filename: Option<PathBuf>,
    backing_filename_format: Option<String>,
}

impl Layered {
    /// Follows the chain one layer at a time. QEMU would guess the format of a backing file
    /// whose overlay does not state it, so such a chain is refused before QEMU opens it.
    pub async fn open(path: &Path, format: Format, top: Raw) -> Result<Self, Error> {
        let mut locked = vec![top];
        let mut overlay = path.to_owned();
        let mut layer = info(path, format).await?;
        let size = layer.virtual_size;
        while let Some(backing) = layer.full_backing_filename {
            let refuse = |why: &str| {
                let (overlay, backing) = (overlay.display(), backing.display());
                Err(Error::Invalid(format!("{overlay} is backed by {backing}, {why}")))
            };
            if !backing.is_absolute() {
                return refuse("which is not a local file; flatten it with `qemu-img convert`");
            }
            if locked.len() == LAYERS_MAX {
                return refuse("in a chain that loops or has over 256 layers; flatten it");
            }
            let Some(format) = layer.backing_filename_format.as_deref().and_then(Format::named)
            else {
                return refuse(
                    "but does not say that it is raw, qcow2, vmdk or vhdx; record its format \
                     with `qemu-img rebase -u -b BACKING -F FORMAT`",
                );
            };
            locked.push(Raw::open(&backing)?);
            layer = info(&backing, format).await?;
            overlay = backing;
        }
        let (served, runtime) = (OnceCell::new(), Handle::current());
        Ok(Self { path: path.into(), format, size, served, runtime, _locked: locked })
    }

    fn served(&self) -> io::Result<&Remote> {
        self.runtime.block_on(self.served.get_or_try_init(|| async {
            Ok(Remote::new(self.name(), serve(&self.path, self.format).await?))
        }))
    }
}

impl Source for Layered {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn size(&self) -> u64 {
        self.size
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        self.served()?.next_data(offset)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.served()?.read(range)
    }
}

async fn info(path: &Path, format: Format) -> Result<Info, Error> {
    let options = ["info", "--output=json", "-f", format.as_str()].map(OsStr::new);
    let json = qemu_img(options.into_iter().chain([path.as_os_str()])).await;
    json.and_then(|json| Ok(serde_json::from_slice(&json)?)).map_err(|error| {
        let (path, format) = (path.display(), format.as_str());
        Error::Invalid(format!("cannot open {path} as {format}: {error}"))
    })
}

pub(crate) async fn qemu_img(args: impl IntoIterator<Item = &OsStr>) -> io::Result<Vec<u8>> {
    run(Command::new("qemu-img").args(args)).await
}

/// Serves the image at `path`, which must be absolute so that QEMU sees no protocol in it.
/// The server exits when the client disconnects, even if that is because this process died.
async fn serve(path: &Path, format: Format) -> io::Result<nbd::Client> {
    let folder = tempfile::tempdir()?;
    let socket = folder.path().join("nbd");
    let mut command = Command::new("qemu-nbd");
    command.args(["--fork", "--read-only", "--format", format.as_str(), "--socket"]).arg(&socket);
    run(command.arg(path)).await?;
    nbd::Client::over(UnixStream::connect(socket).await?, "").await.map_err(io::Error::other)
}

async fn run(command: &mut Command) -> io::Result<Vec<u8>> {
    let output = command.stdin(Stdio::null()).output().await.map_err(|error| {
        let program = command.as_std().get_program().display();
        io::Error::other(format!("cannot run {program} ({error}); install qemu-utils"))
    })?;
    if !output.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned()));
    }
    Ok(output.stdout)
}
