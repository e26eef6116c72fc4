//! A stand-in for the link that counts bytes and can be cut. It has no delay and no speed limit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone)]
pub struct Wire {
    carried: Arc<AtomicU64>,
    /// Nothing passes once this many bytes have.
    cut_at: watch::Sender<u64>,
}

impl Default for Wire {
    fn default() -> Self {
        Wire { carried: Arc::default(), cut_at: watch::Sender::new(u64::MAX) }
    }
}

impl Wire {
    /// Every byte carried, in both directions.
    pub fn bytes(&self) -> u64 {
        self.carried.load(Relaxed)
    }

    /// Delivers nothing more and closes nothing.
    pub fn cut(&self) {
        self.cut_at.send_replace(0);
    }

    /// Cuts the wire when [`Wire::bytes`] reaches `bytes`.
    pub fn cut_at(&self, bytes: u64) {
        self.cut_at.send_replace(bytes);
    }

    pub fn heal(&self) {
        self.cut_at.send_replace(u64::MAX);
    }

    /// Returns an address that leads over the wire to whatever `target` says at the time.
    pub(super) async fn front(&self, target: watch::Receiver<String>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, wire) = (listener.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(wire.clone().relay(near, target.borrow().clone()));
            }
        });
        address
    }

    async fn relay(self, mut near: TcpStream, target: String) -> io::Result<()> {
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = self.carry(from_near, to_far) => ended,
            ended = self.carry(from_far, to_near) => ended,
        }
    }

    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut buffer, mut cut_at) = (vec![0; 32 << 10], self.cut_at.subscribe());
        loop {
            let length = from.read(&mut buffer).await?;
            _ = cut_at.wait_for(|at| self.bytes() < *at).await;
            if length == 0 {
                return Ok(());
            }
            self.carried.fetch_add(length as u64, Relaxed);
            to.write_all(&buffer[..length]).await?;
        }
    }
}
