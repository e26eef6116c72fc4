//! A VM's disks behind its sockets.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::{DiskError, LiveDisk};
use format::Name;
use nbd::{Errno, Extent, Piece};
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::paths::{LaunchDir, Mark};

/// Further connections to one socket are closed at once.
const CONNECTIONS_MAX: usize = 256;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Counts the connections of someone else's hypervisor, and can keep new ones out.
pub struct Gate {
    state: watch::Sender<GateState>,
    dir: LaunchDir,
}

#[derive(Default)]
struct GateState {
    shut: bool,
    connections: usize,
}

impl Gate {
    pub fn new(dir: LaunchDir) -> Self {
        let state = GateState { shut: dir.has(Mark::Off), connections: 0 };
        Self { state: watch::Sender::new(state), dir }
    }

    pub fn open(&self) {
        self.state.send_modify(|state| state.shut = false);
    }

    pub async fn vacant(&self) {
        drop(self.state.subscribe().wait_for(|state| state.connections == 0).await);
    }

    /// Shuts the gate at a moment when nobody is inside.
    pub async fn shut_when_vacant(&self) {
        let shut = |state: &mut GateState| {
            state.shut |= state.connections == 0;
            state.shut
        };
        while !self.state.send_if_modified(shut) {
            self.vacant().await;
        }
    }

    fn enter(self: &Arc<Self>, stop: &CancellationToken) -> Option<Pass> {
        let entered = self.state.send_if_modified(|state| {
            if !state.shut {
                state.connections += 1;
                self.dir.set(Mark::Connected, true);
            }
            !state.shut
        });
        entered.then(|| Pass { gate: self.clone(), stop: stop.clone() })
    }
}

struct Pass {
    gate: Arc<Gate>,
    stop: CancellationToken,
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.gate.state.send_modify(|state| {
            state.connections -= 1;
            // A client that the agent hangs up on will be back.
            if state.connections == 0 && !self.stop.is_cancelled() {
                self.gate.dir.set(Mark::Connected, false);
            }
        });
    }
}

/// Who comes in by a socket.
#[derive(Clone)]
pub enum Access {
    /// The agent's own QEMU.
    Guest,
    /// Anyone who looks at a disk that the agent's QEMU is writing.
    ReadOnly,
    /// Someone else's hypervisor.
    Through(Arc<Gate>),
}

#[derive(Clone)]
pub struct Door {
    pub disks: Arc<[(Name, Arc<LiveDisk>)]>,
    pub access: Access,
    /// The launch is over.
    pub ended: CancellationToken,
    /// The agent is stopping.
    pub stop: CancellationToken,
}

impl Door {
    /// Accepts until the launch ends. Connections are then left open, answering with errors: a
    /// hypervisor that was hung up on would keep dialling, and might get into a later launch.
    pub async fn serve(self, listener: UnixListener) {
        let door = Arc::new(self);
        while let Some(accepted) = door.ended.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok(_) if Arc::strong_count(&door) > CONNECTIONS_MAX => {}
                Ok((stream, _)) => {
                    let door = door.clone();
                    tokio::spawn(async move {
                        let served =
                            door.stop.run_until_cancelled(nbd::serve(stream, &*door)).await;
                        if let Some(Err(error)) = served {
                            tracing::debug!(%error, "an NBD connection broke");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an NBD connection");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            }
        }
    }
}

impl nbd::Exports for Door {
    type Export = Export;

    fn names(&self) -> Vec<String> {
        self.disks.iter().map(|(name, _)| name.to_string()).collect()
    }

    fn open(&self, name: &str) -> Result<Export, String> {
        let found = self.disks.iter().find(|(disk, _)| disk.as_str() == name);
        let (_, disk) =
            found.ok_or_else(|| format!("this VM's disks are {}", self.names().join(", ")))?;
        let pass = match &self.access {
            Access::Through(gate) => {
                Some(gate.enter(&self.stop).ok_or("this VM is being stopped")?)
            }
            Access::Guest | Access::ReadOnly => None,
        };
        Ok(Export {
            disk: disk.clone(),
            read_only: matches!(self.access, Access::ReadOnly),
            _pass: pass,
        })
    }
}

pub struct Export {
    disk: Arc<LiveDisk>,
    read_only: bool,
    _pass: Option<Pass>,
}

impl nbd::Export for Export {
    fn size(&self) -> u64 {
        self.disk.size()
    }

    fn read_only(&self) -> bool {
        self.read_only
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        let parts = self.disk.read(offset, len.into()).await.map_err(errno)?;
        Ok(parts.into_iter().map(Piece::Data).collect())
    }

    async fn write(&self, offset: u64, data: Bytes, fua: bool) -> Result<(), Errno> {
        self.disk.write(offset, data, fua).await.map_err(errno)
    }

    async fn zero(&self, offset: u64, len: u32, fua: bool) -> Result<(), Errno> {
        self.disk.zero(offset, len.into(), fua).await.map_err(errno)
    }

    async fn flush(&self) -> Result<(), Errno> {
        self.disk.flush().await.map_err(errno)
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        let runs = self.disk.block_status(offset, len.into()).await.map_err(errno)?;
        Ok(runs.into_iter().map(|run| Extent { len: run.len as u32, zero: run.zero }).collect())
    }
}

fn errno(error: DiskError) -> Errno {
    match error {
        DiskError::Full { .. } => Errno::NO_SPACE,
        DiskError::Fenced { .. } => Errno::IO,
        _ => {
            tracing::warn!(%error, "a guest's request failed");
            Errno::IO
        }
    }
}
