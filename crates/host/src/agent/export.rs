//! A VM's disks behind its sockets.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::{DiskError, LiveDisk};
use format::Name;
use nbd::{Errno, Extent, Piece};
use parking_lot::Mutex;
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::clients::{Clients, Process, Ticket};
use crate::paths::{LaunchDir, Mark};
use crate::record::VmId;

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
    pub vm: VmId,
    pub disks: Arc<[(Name, Arc<LiveDisk>)]>,
    pub access: Access,
    pub clients: Arc<Clients>,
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
                    let process = Process::behind(&stream);
                    let caller = Caller { door: door.clone(), process, tickets: Mutex::default() };
                    tokio::spawn(async move {
                        let served =
                            caller.door.stop.run_until_cancelled(nbd::serve(stream, &caller)).await;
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

/// One connection to a door.
struct Caller {
    door: Arc<Door>,
    process: Option<Process>,
    /// Kept until the client hangs up, since it may ask about a disk before it opens it.
    tickets: Mutex<HashMap<String, Ticket>>,
}

impl Caller {
    fn is_stale(&self, disk: &str) -> std::io::Result<bool> {
        let Door { vm, access, clients, .. } = &*self.door;
        let process = self.process.as_ref().filter(|_| !matches!(access, Access::Guest));
        let Some(process) = process else { return Ok(false) };
        Ok(match self.tickets.lock().entry(disk.to_owned()) {
            Entry::Occupied(ticket) => ticket.get().is_stale,
            Entry::Vacant(place) => place.insert(clients.admit(process, vm, disk)?).is_stale,
        })
    }
}

impl nbd::Exports for Caller {
    type Export = Export;

    fn names(&self) -> Vec<String> {
        self.door.disks.iter().map(|(name, _)| name.to_string()).collect()
    }

    fn open(&self, name: &str) -> Result<Export, String> {
        let Door { vm, disks, access, stop, .. } = &*self.door;
        let found = disks.iter().find(|(disk, _)| disk.as_str() == name);
        let (_, disk) =
            found.ok_or_else(|| format!("this VM's disks are {}", self.names().join(", ")))?;
        let pass = match access {
            Access::Through(gate) => Some(gate.enter(stop).ok_or("this VM is being stopped")?),
            Access::Guest | Access::ReadOnly => None,
        };
        // After the gate: a refusal must not use up a ticket.
        let is_stale =
            self.is_stale(name).map_err(|error| format!("cannot write to the run_dir: {error}"))?;
        if is_stale {
            tracing::warn!(vm = %vm.vm, "a client of an earlier launch came back, and gets only errors");
        }
        Ok(Export {
            size: disk.size(),
            disk: (!is_stale).then(|| disk.clone()),
            // A hypervisor that found its disk read-only would hang up, and dial again.
            read_only: matches!(access, Access::ReadOnly) && !is_stale,
            _pass: pass.filter(|_| !is_stale),
        })
    }
}

struct Export {
    size: u64,
    /// `None` for a client of an earlier launch.
    disk: Option<Arc<LiveDisk>>,
    read_only: bool,
    _pass: Option<Pass>,
}

impl Export {
    fn disk(&self) -> Result<&LiveDisk, Errno> {
        self.disk.as_deref().ok_or(Errno::IO)
    }
}

impl nbd::Export for Export {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_only(&self) -> bool {
        self.read_only
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        let parts = self.disk()?.read(offset, len.into()).await.map_err(errno)?;
        Ok(parts.into_iter().map(Piece::Data).collect())
    }

    async fn write(&self, offset: u64, data: Bytes, fua: bool) -> Result<(), Errno> {
        self.disk()?.write(offset, data, fua).await.map_err(errno)
    }

    async fn zero(&self, offset: u64, len: u32, fua: bool) -> Result<(), Errno> {
        self.disk()?.zero(offset, len.into(), fua).await.map_err(errno)
    }

    async fn flush(&self) -> Result<(), Errno> {
        self.disk()?.flush().await.map_err(errno)
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        let runs = self.disk()?.block_status(offset, len.into()).await.map_err(errno)?;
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
