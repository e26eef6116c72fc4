//! A disk in memory, exported as "disk".

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use nbd::{Client, Errno, Export, Exports, Extent, Piece};
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::task::JoinHandle;

#[derive(Clone)]
pub struct Memory {
    pub bytes: Arc<Mutex<Vec<u8>>>,
    pub bytes_read: Arc<AtomicU64>,
    gate: Arc<RwLock<()>>,
}

pub fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

impl Memory {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self {
            bytes: Arc::new(Mutex::new(bytes)),
            bytes_read: Arc::default(),
            gate: Arc::default(),
        }
    }

    pub fn connect(&self) -> (DuplexStream, JoinHandle<std::io::Result<()>>) {
        let (near, far) = tokio::io::duplex(10_000);
        let disk = self.clone();
        (near, tokio::spawn(async move { nbd::serve(far, &disk).await }))
    }

    pub async fn client(&self) -> Client {
        Client::over(self.connect().0, "disk").await.unwrap()
    }

    pub async fn stall_offset_zero(&self) -> OwnedRwLockWriteGuard<()> {
        self.gate.clone().write_owned().await
    }

    fn pieces(&self, offset: u64, len: u32) -> Vec<Piece> {
        let piece = |block: &[u8]| match block.iter().all(|&byte| byte == 0) {
            true => Piece::Zeros(block.len() as u32),
            false => Piece::Data(block.to_vec().into()),
        };
        self.bytes.lock()[offset as usize..][..len as usize].chunks(4096).map(piece).collect()
    }
}

impl Exports for Memory {
    type Export = Self;

    fn names(&self) -> Vec<String> {
        vec!["disk".into()]
    }

    fn open(&self, name: &str) -> Result<Self, String> {
        if name == "disk" { Ok(self.clone()) } else { Err(format!("no disk is called {name}")) }
    }
}

impl Export for Memory {
    fn size(&self) -> u64 {
        self.bytes.lock().len() as u64
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        if offset == 0 {
            drop(self.gate.read().await);
        }
        self.bytes_read.fetch_add(len.into(), Ordering::Relaxed);
        Ok(self.pieces(offset, len))
    }

    async fn write(&self, offset: u64, data: Bytes, _fua: bool) -> Result<(), Errno> {
        tokio::task::yield_now().await;
        if offset == 0 {
            drop(self.gate.read().await);
        }
        self.bytes.lock()[offset as usize..][..data.len()].copy_from_slice(&data);
        Ok(())
    }

    async fn zero(&self, offset: u64, len: u32, _fua: bool) -> Result<(), Errno> {
        self.bytes.lock()[offset as usize..][..len as usize].fill(0);
        Ok(())
    }

    async fn flush(&self) -> Result<(), Errno> {
        Ok(())
    }

    async fn block_status(&self, offset: u64, len: u32) -> Result<Vec<Extent>, Errno> {
        let extent = |piece| match piece {
            Piece::Zeros(len) => Extent { len, zero: true },
            Piece::Data(data) => Extent { len: data.len() as u32, zero: false },
        };
        Ok(self.pieces(offset, len).into_iter().map(extent).collect())
    }
}
