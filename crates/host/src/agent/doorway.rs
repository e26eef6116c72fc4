//! The socket by which a guest's QEMU reaches its disks.
//!
//! A guest that moves outlives its launch, or is there before it, and not every QEMU dials again in
//! time. So the connections stay, and what lies behind them changes while the guest is paused.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use memory::Served;
use nbd::{Errno, Extent, Piece};
use parking_lot::Mutex;
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::export::{self, Export};
use super::flash::Flash;
use super::throttle::Throttles;
use super::vm::Disks;
use crate::libvirt::Domain;
use crate::{DiskSpec, VmSpec};

/// Dropping it hangs up.
pub struct Doorway {
    pub flash: Arc<Flash>,
    behind: watch::Sender<Behind>,
    opened: Arc<Mutex<BTreeSet<String>>>,
    _open: DropGuard,
}

pub enum Behind {
    /// QEMU will not start without disks, and looks at a sector or two. Never for a guest that can run.
    Blanks(Vec<DiskSpec>),
    Disks(Disks, Arc<Served>, Arc<Throttles>),
    /// The guest is paused, with nothing unflushed. QEMU flushes again before it ends its stream.
    Nothing,
}

impl Doorway {
    pub fn open(
        sockets: Vec<UnixListener>,
        flock: &str,
        vm: &VmSpec,
        behind: Behind,
        stop: &CancellationToken,
    ) -> Arc<Self> {
        let open = stop.child_token();
        let (behind, caller) = watch::channel(behind);
        let flash = Arc::new(Flash::new(vm.firmware_vars.clone()));
        let (opened, flash_openings) = (Arc::<Mutex<_>>::default(), Arc::default());
        let caller =
            Caller { behind: caller, flash: flash.clone(), opened: opened.clone(), flash_openings };
        for listener in sockets {
            let (caller, domain) = (caller.clone(), Domain::of(flock, &vm.name));
            let caller = move |stream: &_| domain.admits(stream).then(|| caller.clone());
            tokio::spawn(export::accept(listener, open.clone(), open.clone(), caller));
        }
        Arc::new(Self { flash, behind, opened, _open: open.drop_guard() })
    }

    pub fn lead_to(&self, behind: Behind) {
        self.behind.send_replace(behind);
    }

    /// Whether this agent has been dialled for that disk.
    pub fn was_opened(&self, disk: &str) -> bool {
        self.opened.lock().contains(disk)
    }
}

#[derive(Clone)]
struct Caller {
    behind: watch::Receiver<Behind>,
    flash: Arc<Flash>,
    opened: Arc<Mutex<BTreeSet<String>>>,
    flash_openings: Arc<AtomicU64>,
}

impl Caller {
    fn sizes(&self) -> Vec<(String, u64)> {
        match &*self.behind.borrow() {
            Behind::Blanks(disks) => {
                disks.iter().map(|it| (it.name.to_string(), disk::whole_sectors(it.size))).collect()
            }
            Behind::Disks(disks, ..) => {
                disks.iter().map(|(name, disk)| (name.to_string(), disk.capacity())).collect()
            }
            Behind::Nothing => Vec::new(),
        }
    }
}

impl nbd::Exports for Caller {
    type Export = Passage;

    fn names(&self) -> Vec<String> {
        self.sizes().into_iter().map(|(name, _)| name).collect()
    }

    fn open(&self, name: &str) -> Result<Passage, String> {
        let found = self.sizes().into_iter().find(|(disk, _)| disk == name);
        let (name, size) = found.ok_or_else(|| format!("this VM has no disk {name} now"))?;
        self.opened.lock().insert(name.clone());
        let is_flash = self.flash.disk.as_deref() == Some(&name);
        let flash_opening = is_flash.then(|| self.flash_openings.fetch_add(1, Relaxed) + 1);
        Ok(Passage { name, size, caller: self.clone(), flash_opening })
    }
}

/// One connection, to whichever disk has its name at the time of each request.
struct Passage {
    name: String,
    size: u64,
    caller: Caller,
    /// Which connection to the UEFI variables this is, if it is one.
    flash_opening: Option<u64>,
}

impl Passage {
    fn disk(&self) -> Result<Export, Errno> {
        let Behind::Disks(disks, served, throttles) = &*self.caller.behind.borrow() else {
            return Err(Errno::IO);
        };
        let found = (0..).zip(disks.iter()).find(|(_, (name, _))| name.as_str() == self.name);
        let (number, (name, disk)) = found.ok_or(Errno::IO)?;
        let is_flash = self.flash_opening.is_some();
        Ok(Export::for_guest(disk.clone(), served.clone(), number, is_flash, throttles.of(name)))
    }

    fn is_blank(&self) -> bool {
        matches!(*self.caller.behind.borrow(), Behind::Blanks(_))
    }
}

impl nbd::Export for Passage {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        if self.is_blank() {
            return Ok(vec![Piece::Data(vec![0; len as usize].into())]);
        }
        self.disk().map_err(|_| super::export::PAUSES_A_READ)?.read(offset, len).await
    }

    async fn write(&self, offset: u64, data: Bytes, fua: bool) -> Result<(), Errno> {
        let Some(opening) = self.flash_opening else {
            return self.disk()?.write(offset, data, fua).await;
        };
        let Caller { flash, flash_openings, .. } = &self.caller;
        flash.note(offset, &data);
        // Even a fenced disk comes back, with the launch that resumes the guest. But a QEMU that
        // has taken this one's place has read the disk without this write.
        let write = || async { self.disk()?.write(offset, data.clone(), fua).await };
        flash.persist(write, |_| flash_openings.load(Relaxed) == opening).await
    }

    async fn zero(&self, offset: u64, len: u32, fua: bool) -> Result<(), Errno> {
        self.disk()?.zero(offset, len, fua).await
    }

    async fn has_room(&self) -> bool {
        let Ok(disk) = self.disk() else { return false };
        disk.has_room().await
    }

    async fn flush(&self) -> Result<(), Errno> {
        let has_disks = matches!(*self.caller.behind.borrow(), Behind::Disks(..));
        if has_disks { self.disk()?.flush().await } else { Ok(()) }
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        if self.is_blank() {
            return Ok(vec![Extent { len, zero: false }]);
        }
        self.disk()?.block_status(offset, len).await
    }
}
