//! The sending end of a connection.
//!
//! Whoever has a frame encodes it, encrypts it and hands it to the kernel, in one pass and on its
//! own thread. Only what the kernel has no room for is queued, and wakes the connection's task.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::OwnedSemaphorePermit;

use crate::frame::Sink;
use crate::records::Sealer;

/// A frame is sent whole or not at all, so a sender may be dropped at any point.
#[derive(Clone)]
pub(crate) struct Outbox(Arc<Mutex<Option<(Sealer, Writer)>>>);

struct Writer {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    /// A frame's last part keeps the room that the frame was sent with.
    backlog: VecDeque<(Bytes, Option<OwnedSemaphorePermit>)>,
    task: Waker,
}

impl Outbox {
    /// Also returns the future that writes the backlog until that fails. Dropping it ends the outbox.
    pub fn new(
        sealer: Sealer,
        stream: impl AsyncWrite + Send + Unpin + 'static,
    ) -> (Self, impl Future<Output = io::Result<()>>) {
        let (stream, task) = (Box::new(stream), Waker::noop().clone());
        let writer = Writer { stream, backlog: VecDeque::new(), task };
        let outbox = Self(Arc::new(Mutex::new(Some((sealer, writer)))));
        let drain = Drain(outbox.clone());
        (outbox, poll_fn(move |cx| drain.poll(cx)))
    }

    /// Keeps `room` until the kernel has the frame. False if the connection has ended.
    pub fn send(&self, frame: &dyn Fn(&mut Sink), room: OwnedSemaphorePermit) -> bool {
        let mut open = self.0.lock();
        let Some((sealer, writer)) = &mut *open else { return false };
        sealer.seal(frame, |records| writer.write(records));
        if let Some((_, kept)) = writer.backlog.back_mut() {
            *kept = Some(room);
        }
        true
    }
}

impl Writer {
    fn write(&mut self, mut bytes: &[u8]) {
        while self.backlog.is_empty() && !bytes.is_empty() {
            let cx = &mut Context::from_waker(&self.task);
            match Pin::new(&mut self.stream).poll_write(cx, bytes) {
                Poll::Ready(Ok(written @ 1..)) => bytes = &bytes[written..],
                Poll::Ready(_) => {
                    // The task will meet the same failure.
                    self.task.wake_by_ref();
                    break;
                }
                Poll::Pending => break,
            }
        }
        if !bytes.is_empty() {
            self.backlog.push_back((Bytes::copy_from_slice(bytes), None));
        }
    }
}

struct Drain(Outbox);

impl Drain {
    fn poll(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut open = self.0.0.lock();
        let (_, writer) = open.as_mut().expect("only dropping this ends the outbox");
        writer.task.clone_from(cx.waker());
        while let Some((bytes, _)) = writer.backlog.front_mut() {
            match ready!(Pin::new(&mut writer.stream).poll_write(cx, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => bytes.advance(written),
            }
            writer.backlog.pop_front_if(|(bytes, _)| bytes.is_empty());
        }
        Poll::Pending
    }
}

impl Drop for Drain {
    fn drop(&mut self) {
        let open = self.0.0.lock().take();
        // The alert is left out if the kernel has no room for it.
        if let Some((sealer, mut writer)) = open
            && let Some(alert) = sealer.farewell()
        {
            writer.write(&alert);
        }
    }
}
