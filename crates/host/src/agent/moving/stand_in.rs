//! Disks for a QEMU that starts before its guest's are here.
//!
//! QEMU will not start without them, and looks at a sector or two. It asks for nothing more until the
//! guest runs. It then finds these gone, dials again, and gets the real ones.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use nbd::{Errno, Extent, Piece};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::{DiskSpec, VmSpec};

/// Serves until the handle is dropped, which must be before the guest can run.
pub fn serve(socket: &Path, vm: &VmSpec) -> io::Result<AbortOnDropHandle<io::Result<()>>> {
    let (listener, disks) = (crate::bind(socket)?, Arc::new(Disks(vm.disks.clone())));
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            let (socket, disks) = (nbd::Socket::new(listener.accept().await?.0)?, disks.clone());
            connections.spawn(async move { _ = nbd::serve(socket, &*disks).await });
        }
    })))
}

struct Disks(Vec<DiskSpec>);

impl nbd::Exports for Disks {
    type Export = Blank;

    fn names(&self) -> Vec<String> {
        self.0.iter().map(|disk| disk.name.to_string()).collect()
    }

    fn open(&self, name: &str) -> Result<Blank, String> {
        let disk = self.0.iter().find(|disk| disk.name.as_str() == name);
        disk.map(|disk| Blank(disk.size)).ok_or_else(|| format!("this VM has no disk {name}"))
    }
}

/// It must look writable, or QEMU would not take the real disk in its place.
struct Blank(u64);

impl nbd::Export for Blank {
    fn size(&self) -> u64 {
        self.0
    }

    async fn read(&self, _: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        Ok(vec![Piece::Data(vec![0; len as usize].into())])
    }

    async fn write(&self, _: u64, _: Bytes, _: bool) -> Result<(), Errno> {
        Err(Errno::IO)
    }

    async fn zero(&self, _: u64, _: u32, _: bool) -> Result<(), Errno> {
        Err(Errno::IO)
    }

    async fn flush(&self) -> Result<(), Errno> {
        Ok(())
    }

    async fn block_status(&self, _: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        Ok(vec![Extent { len, zero: false }])
    }
}
