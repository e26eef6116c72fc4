//! Carries NBD between the estate's guests and the sockets of a host on another machine.
//!
//! A connection begins with a line that names the socket.

use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use nbd::{Address, Client, ClientError, Uri};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream, UnixStream};

const LINE_BYTES_MAX: u64 = 4096;
const BUFFER_BYTES: usize = 64 << 10;

/// Let `bench estate --sites` reach this host's disks. Whoever can connect may read and write them all
#[derive(Debug, clap::Args)]
pub struct Relay {
    /// The port after that of the host's metrics
    #[arg(value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The host's --run-dir
    dir: PathBuf,
}

impl Relay {
    pub async fn run(&self) -> anyhow::Result<()> {
        ensure!(self.dir.is_dir(), "{} is not a folder", self.dir.display());
        let (dir, listener) = (self.dir.canonicalize()?, TcpListener::bind(self.listen).await?);
        loop {
            let ((guest, _), dir) = (listener.accept().await?, dir.clone());
            // The guest learns of a failure from its connection's end.
            tokio::spawn(async move { carry(guest, &dir).await });
        }
    }
}

async fn carry(guest: TcpStream, dir: &Path) -> anyhow::Result<()> {
    guest.set_nodelay(true)?;
    let (mut guest, mut line) = (BufReader::new(guest), String::new());
    (&mut guest).take(LINE_BYTES_MAX).read_line(&mut line).await?;
    let socket = Path::new(line.trim_end()).canonicalize()?;
    ensure!(socket.starts_with(dir), "that is not one of the host's sockets");
    let mut disk = UnixStream::connect(socket).await?;
    tokio::io::copy_bidirectional_with_sizes(&mut guest, &mut disk, BUFFER_BYTES, BUFFER_BYTES)
        .await?;
    Ok(())
}

/// Where a disk is served.
#[derive(Clone)]
pub struct Place {
    pub uri: String,
    /// `None` on this machine.
    pub relay: Option<SocketAddr>,
}

impl Place {
    pub async fn open(&self) -> Result<Client, ClientError> {
        let (Some(relay), Uri { address: Address::Unix(socket), export }) =
            (self.relay, self.uri.parse()?)
        else {
            return Client::connect(&self.uri).await;
        };
        let connect = async {
            let mut stream = TcpStream::connect(relay).await?;
            stream.set_nodelay(true)?;
            stream.write_all(&[socket.as_os_str().as_bytes(), b"\n"].concat()).await?;
            Client::over(stream, &export).await
        };
        connect.await.map_err(|cause| ClientError::Connect { uri: self.uri.clone(), cause })
    }
}
