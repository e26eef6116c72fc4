//! Counts a connection's bytes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::Stream;
use crate::metrics::WIRE;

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
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.meter.count_sent(written);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
