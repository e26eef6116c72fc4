//! What both ends of a connection share: counting its bytes, and queueing its frames.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

use crate::Stream;
use crate::frame::PAYLOAD_BYTES_MAX;
use crate::metrics::WIRE;

/// Senders wait while this much is queued on a connection.
const QUEUED_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + (1 << 20);
/// Small frames that are queued together leave in one write of up to this size.
const COALESCED_BYTES_MAX: usize = 64 << 10;

/// Bytes on the wire, TLS included.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

pub(crate) struct Meter {
    opened: Instant,
    sent: AtomicU64,
    received: AtomicU64,
    heard_after_us: AtomicU64,
}

impl Meter {
    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.sent.load(Relaxed), received: self.received.load(Relaxed) }
    }

    pub fn count_sent(&self, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
        WIRE.sent.inc_by(bytes as u64);
    }

    pub fn count_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
        self.heard_after_us.store(self.opened.elapsed().as_micros() as u64, Relaxed);
        WIRE.received.inc_by(bytes as u64);
    }

    pub fn idle_for(&self) -> Duration {
        let heard_after = Duration::from_micros(self.heard_after_us.load(Relaxed));
        self.opened.elapsed().saturating_sub(heard_after)
    }
}

pub(crate) struct Metered {
    stream: Box<dyn Stream>,
    pub meter: Arc<Meter>,
}

impl Metered {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        WIRE.connections.inc();
        let [sent, received, heard_after_us] = Default::default();
        let meter = Meter { opened: Instant::now(), sent, received, heard_after_us };
        Self { stream, meter: Arc::new(meter) }
    }

    fn count_sent(&self, written: io::Result<usize>) -> Poll<io::Result<usize>> {
        self.meter.count_sent(*written.as_ref().unwrap_or(&0));
        Poll::Ready(written)
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        WIRE.connections.dec();
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.meter.count_received(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes));
        self.count_sent(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, slices));
        self.count_sent(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

type Queued = (Vec<u8>, OwnedSemaphorePermit);

/// Frames waiting to be written, bounded in bytes. A frame is queued whole or not at all, so a
/// sender may be dropped at any point.
#[derive(Clone)]
pub(crate) struct Outbox {
    frames: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
}

impl Outbox {
    /// The queue, and the future that writes it to `stream` until that fails.
    pub fn new(
        mut stream: impl AsyncWrite + Unpin,
    ) -> (Self, impl Future<Output = io::Result<()>>) {
        let (frames, mut queue) = mpsc::unbounded_channel::<Queued>();
        let drain = async move {
            while let Some((mut bytes, _room)) = queue.recv().await {
                while bytes.len() < COALESCED_BYTES_MAX
                    && let Ok((next, _room)) = queue.try_recv()
                {
                    if next.len() < COALESCED_BYTES_MAX {
                        bytes.extend_from_slice(&next);
                    } else {
                        stream.write_all(&std::mem::replace(&mut bytes, next)).await?;
                    }
                }
                stream.write_all(&bytes).await?;
                stream.flush().await?;
            }
            Ok(())
        };
        (Self { frames, room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)) }, drain)
    }

    /// False if the connection has ended.
    pub async fn send(&self, frame: Vec<u8>) -> bool {
        let room = self.room.clone().acquire_many_owned(frame.len() as u32).await;
        self.frames.send((frame, room.expect("never closed"))).is_ok()
    }
}
