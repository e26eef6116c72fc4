//! A VM's disks behind its sockets.

mod gate;

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use disk::{DiskError, LiveDisk};
use memory::Served;
use nbd::{Errno, Extent, Piece};
use parking_lot::Mutex;
use tokio::net::{UnixListener, UnixStream};
use tokio_util::sync::CancellationToken;

pub use self::gate::Gate;
use self::gate::Pass;
use super::flash::Flash;
use super::throttle::{Throttle, Throttles};
use super::vm::Disks;
use crate::libvirt::Domain;
use crate::process::Process;

/// Further connections to one socket are closed at once.
const CONNECTIONS_MAX: usize = 256;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// A guest must be told of a hole, and must be paused for any other read that fails. This is the
/// one error that QEMU can treat apart.
pub const PAUSES_A_READ: Errno = Errno::NO_SPACE;

/// Who comes in by a socket.
#[derive(Clone)]
pub enum Access {
    /// Anyone who looks at a disk that the agent's QEMU is writing.
    ReadOnly,
    /// Someone else's hypervisor.
    Through(Arc<Gate>),
}

#[derive(Clone)]
pub struct Door {
    pub disks: Arc<Mutex<Disks>>,
    pub flash: Arc<Flash>,
    pub access: Access,
    pub throttles: Arc<Throttles>,
    /// The launch is over.
    pub ended: CancellationToken,
    /// Hang up: the agent is stopping.
    pub stop: CancellationToken,
}

impl Door {
    /// Accepts until the launch ends. Connections are then left open, answering with errors: a
    /// hypervisor that was hung up on would keep dialling, and its guest would never learn why.
    pub async fn serve(self, listener: UnixListener, domain: Domain) {
        let (ended, stop, door) = (self.ended.clone(), self.stop.clone(), Arc::new(self));
        let caller = move |stream: &_| {
            domain
                .admits(stream)
                .then(|| Caller { door: door.clone(), process: Process::behind(stream) })
        };
        accept(listener, ended, stop, caller).await;
    }
}

/// Takes connections until `ended`, and serves each that has a `caller` until `stop`.
pub async fn accept<C: nbd::Exports + Send + 'static>(
    listener: UnixListener,
    ended: CancellationToken,
    stop: CancellationToken,
    caller: impl Fn(&UnixStream) -> Option<C>,
) {
    // Weak, so that a socket with no client takes no second descriptor.
    let (stop, mut clients) = (Arc::new(stop), Weak::new());
    while let Some(accepted) = ended.run_until_cancelled(listener.accept()).await {
        let accepted = accepted.and_then(|(stream, _)| {
            let known = clients.upgrade().map_or_else(nbd::Clients::new, Ok)?;
            clients = Arc::downgrade(&known);
            Ok((stream, known))
        });
        match accepted {
            Ok(_) if Arc::strong_count(&stop) > CONNECTIONS_MAX => {}
            Ok((stream, clients)) => {
                let (Some(caller), stop) = (caller(&stream), stop.clone()) else { continue };
                let serve = disk::repolling(Box::pin(clients.serve(stream, caller)));
                tokio::spawn(async move {
                    if let Some(Err(error)) = stop.run_until_cancelled(serve).await {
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

/// One connection to a door.
struct Caller {
    door: Arc<Door>,
    process: Option<Process>,
}

impl nbd::Exports for Caller {
    type Export = Export;

    fn names(&self) -> Vec<String> {
        self.door.disks.lock().iter().map(|(name, _)| name.to_string()).collect()
    }

    fn open(&self, name: &str) -> Result<Export, String> {
        let Door { disks, access, .. } = &*self.door;
        let disks = disks.lock().clone();
        let found = disks.iter().find(|(disk, _)| disk.as_str() == name);
        let (disk_name, disk) =
            found.ok_or_else(|| format!("this VM's disks are {}", self.names().join(", ")))?;
        let holder = self.process.map(|process| (process, disk_name.clone()));
        let pass = match access {
            Access::Through(gate) => Some(gate.enter(holder)?),
            Access::ReadOnly => None,
        };
        Ok(Export {
            // QEMU rounds the length up, and its guest may then write what it thinks is there.
            size: match self.process.is_some_and(|process| process.counts_sectors) {
                true => disk.capacity(),
                false => disk.size(),
            },
            disk: disk.clone(),
            read_only: pass.is_none(),
            served: None,
            flash: Some(self.door.flash.clone()).filter(|it| it.disk.as_ref() == Some(disk_name)),
            is_flash: false,
            throttle: self.door.throttles.of(disk_name),
            pass,
        })
    }
}

pub struct Export {
    size: u64,
    disk: Arc<LiveDisk>,
    read_only: bool,
    /// With the disk's number, for a guest whose memory may move.
    served: Option<(Arc<Served>, u8)>,
    /// For UEFI variables that someone else's hypervisor writes.
    flash: Option<Arc<Flash>>,
    /// For those that a steered guest writes. Its [doorway](super::doorway) repeats what fails.
    is_flash: bool,
    throttle: Throttle,
    pass: Option<Pass>,
}

impl Export {
    pub fn for_guest(
        disk: Arc<LiveDisk>,
        served: Arc<Served>,
        number: u8,
        is_flash: bool,
        throttle: Throttle,
    ) -> Self {
        let (size, served) = (disk.capacity(), Some((served, number)));
        Self { size, disk, read_only: false, served, flash: None, is_flash, throttle, pass: None }
    }

    fn note(&self, mut offset: u64, parts: &[Bytes]) {
        let Some((served, disk)) = &self.served else { return };
        for part in parts {
            served.note(*disk, offset, part);
            offset += part.len() as u64;
        }
    }

    /// Fails if `admission` has to wait while the guest's requests are recalled. QEMU would not repeat a
    /// write to UEFI variables, and answers nobody until it is made, so that one is let through.
    async fn unless_recalled<'a>(
        &'a self,
        admission: impl Future<Output = &'a LiveDisk>,
    ) -> Result<&'a LiveDisk, Errno> {
        let admitted = self.throttle.unless_recalled(admission).await;
        admitted.or(self.is_flash.then_some(&*self.disk)).ok_or(Errno::NO_SPACE)
    }

    /// The disk, once its limit allows a request that carries `bytes`.
    async fn admitted(&self, bytes: u64) -> &LiveDisk {
        self.throttle.admit(bytes).await;
        &self.disk
    }
}

impl nbd::Export for Export {
    fn size(&self) -> u64 {
        self.size
    }

    fn read_only(&self) -> bool {
        self.read_only
    }

    fn connected(&mut self) -> std::io::Result<()> {
        let taken = self.pass.iter_mut().try_for_each(Pass::take_ticket);
        taken.inspect_err(|error| tracing::warn!(%error, "cannot record an NBD connection"))
    }

    fn disconnected(&self) {
        self.pass.iter().for_each(Pass::hand_in);
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        self.throttle.boot().note_read();
        let read = pin!(async { self.admitted(len.into()).await.read(offset, len.into()).await });
        let read = match self.served {
            Some(_) => self.throttle.unless_recalled(read).await.ok_or(PAUSES_A_READ)?,
            // Only the guest would ask again.
            None => read.await,
        };
        let parts = read.map_err(|error| {
            let pauses = self.served.is_some() && !matches!(error, DiskError::NeverArrived(_));
            let errno = errno(error);
            if pauses { PAUSES_A_READ } else { errno }
        })?;
        self.note(offset, &parts);
        Ok(parts.into_iter().map(Piece::Data).collect())
    }

    async fn write(&self, offset: u64, data: Bytes, fua: bool) -> Result<(), Errno> {
        let admitted = async {
            // Zeros are not stored.
            if data.iter().any(|byte| *byte != 0) {
                self.throttle.admit_churn(data.len() as u64).await;
            }
            self.throttle.brake().pass().await;
            self.admitted(data.len() as u64).await
        };
        let disk = self.unless_recalled(admitted).await?;
        self.note(offset, std::slice::from_ref(&data));
        let Some(flash) = &self.flash else {
            return disk.write(offset, data, fua).await.map_err(errno);
        };
        let write = || async { disk.write(offset, data.clone(), fua).await.map_err(errno) };
        Box::pin(flash.persist(write, |error| error == Errno::NO_SPACE)).await
    }

    async fn zero(&self, offset: u64, len: u32, fua: bool) -> Result<(), Errno> {
        let disk = self.unless_recalled(self.admitted(0)).await?;
        disk.zero(offset, len.into(), fua).await.map_err(errno)
    }

    async fn has_room(&self) -> bool {
        Box::pin(self.disk.has_room()).await
    }

    async fn flush(&self) -> Result<(), Errno> {
        self.disk.flush().await.map_err(errno)
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        let runs = self.admitted(0).await.block_status(offset, len.into()).await.map_err(errno)?;
        Ok(runs.into_iter().map(|run| Extent { len: run.len as u32, zero: run.zero }).collect())
    }
}

fn errno(error: DiskError) -> Errno {
    match error {
        DiskError::Full { .. } => Errno::NO_SPACE,
        DiskError::Fenced { .. } | DiskError::NeverArrived(_) => Errno::IO,
        _ => {
            tracing::warn!(%error, "a guest's request failed");
            Errno::IO
        }
    }
}
