//! A stand-in for the link that counts bytes and can be cut. It has no delay or speed limit until
//! it is given them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

/// A connection that carries pieces soon passes this much. One that carries probes does not.
const BUSY_BYTES: usize = 256 << 10;
const TRICKLE: (usize, Duration) = (64, Duration::from_millis(50));

struct Shape {
    delay: Duration,
    bytes_per_s: f64,
    /// When each direction's queue will be empty.
    busy_until: [Instant; 2],
}

#[derive(Clone)]
pub struct Wire {
    carried: Arc<AtomicU64>,
    /// Only connections that were opened in this era are counted.
    era: Arc<AtomicU64>,
    /// Nothing passes once this many bytes have.
    cut_at: watch::Sender<u64>,
    shape: Arc<Mutex<Option<Shape>>>,
    trickles: Arc<AtomicBool>,
}

impl Default for Wire {
    fn default() -> Self {
        Wire {
            carried: Arc::default(),
            era: Arc::default(),
            cut_at: watch::Sender::new(u64::MAX),
            shape: Arc::default(),
            trickles: Arc::default(),
        }
    }
}

impl Wire {
    /// Every byte carried, in both directions.
    pub fn bytes(&self) -> u64 {
        self.carried.load(Relaxed)
    }

    /// The connections that are open still deliver, but no longer add to [`Wire::bytes`].
    pub fn count_only_new_connections(&self) {
        self.era.fetch_add(1, Relaxed);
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

    /// While this is set, busy connections bring almost nothing, as TCP does behind a flood of others' packets.
    pub fn starve_busy_connections(&self, starves: bool) {
        self.trickles.store(starves, Relaxed);
    }

    pub fn shape(&self, round_trip: Duration, bits_per_s: f64) {
        let busy_until = [Instant::now(); 2];
        *self.shape.lock() =
            Some(Shape { delay: round_trip / 2, bytes_per_s: bits_per_s / 8.0, busy_until });
    }

    /// Returns an address that leads over the wire to whatever `target` says at the time.
    pub(super) async fn front(&self, side: usize, target: watch::Receiver<String>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, wire) = (listener.local_addr().unwrap().to_string(), self.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(wire.clone().relay(near, side, target.borrow().clone()));
            }
        });
        address
    }

    async fn relay(self, mut near: TcpStream, side: usize, target: String) -> io::Result<()> {
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = self.carry(side, from_near, to_far) => ended,
            ended = self.carry(1 - side, from_far, to_near) => ended,
        }
    }

    /// When bytes that are sent now will arrive.
    fn enqueue(&self, direction: usize, bytes: usize) -> Option<Instant> {
        let mut shape = self.shape.lock();
        let Shape { delay, bytes_per_s, busy_until } = shape.as_mut()?;
        busy_until[direction] = Instant::now().max(busy_until[direction])
            + Duration::from_secs_f64(bytes as f64 / *bytes_per_s);
        Some(busy_until[direction] + *delay)
    }

    async fn carry(
        &self,
        direction: usize,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (era, (flying, mut arriving)) = (self.era.load(Relaxed), mpsc::channel(128));
        let send = async move {
            let mut buffer = vec![0; 32 << 10];
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                _ = flying.send((self.enqueue(direction, length), buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let deliver = async {
            let (mut cut_at, mut delivered) = (self.cut_at.subscribe(), 0);
            loop {
                let next = arriving.recv().await;
                _ = cut_at.wait_for(|at| self.bytes() < *at).await;
                let Some((due, bytes)) = next else { return Ok(()) };
                if let Some(due) = due.filter(|due| *due > Instant::now()) {
                    tokio::time::sleep_until(due).await;
                }
                if era == self.era.load(Relaxed) {
                    self.carried.fetch_add(bytes.len() as u64, Relaxed);
                }
                let mut rest = &bytes[..];
                delivered += rest.len();
                while delivered > BUSY_BYTES
                    && self.trickles.load(Relaxed)
                    && let Some(drop) = rest.split_off(..TRICKLE.0)
                {
                    to.write_all(drop).await?;
                    tokio::time::sleep(TRICKLE.1).await;
                }
                to.write_all(rest).await?;
            }
        };
        tokio::try_join!(send, deliver).map(drop)
    }
}
