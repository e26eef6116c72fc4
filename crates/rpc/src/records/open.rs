//! The receiving direction.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use aws_lc_rs::aead::Aad;
use rustls::AlertDescription::{
    self, BadRecordMac, CloseNotify, RecordOverflow, UnexpectedMessage,
};
use tokio::io::{AsyncRead, ReadBuf};
use tokio_util::io::poll_read_buf;

use super::{
    ALERT, APPLICATION_DATA, Direction, HANDSHAKE, HEADER_BYTES, KEY_UPDATE, Key, PLAIN_BYTES_MAX,
    SPARE, Schedule, borrow_buffer, invalid, record_bytes,
};

/// Reads as the plain bytes, each only once its record is authenticated. Of no use after an error.
pub(crate) struct Opener<R> {
    stream: R,
    key: Key,
    schedule: Arc<Schedule>,
    buffer: Vec<u8>,
    /// The part of the last record that has not been read.
    plain: Range<usize>,
    /// Where the next record starts.
    next: usize,
}

impl<R> Opener<R> {
    pub(super) fn new(stream: R, key: Key, schedule: Arc<Schedule>) -> Self {
        Self { stream, key, schedule, buffer: Vec::new(), plain: 0..0, next: 0 }
    }

    /// False if the next record is not all here.
    fn open_next(&mut self) -> io::Result<bool> {
        let Some(&header) = self.buffer[self.next..].first_chunk() else { return Ok(false) };
        let oversized = || self.schedule.end(RecordOverflow, "an oversized TLS record");
        let unexpected = || self.schedule.end(UnexpectedMessage, "an unexpected TLS record");
        let length = record_bytes(&header).map_err(|_| oversized())?;
        if header[0] != APPLICATION_DATA {
            return Err(unexpected());
        }
        let (start, end) = (self.next + HEADER_BYTES, self.next + length);
        let Some(sealed) = self.buffer.get_mut(start..end) else { return Ok(false) };
        let nonce = self.key.next_nonce();
        let opened = self.key.cipher.open_in_place(nonce, Aad::from(header), sealed);
        let opened =
            opened.map_err(|_| self.schedule.end(BadRecordMac, "a TLS record failed its check"))?;
        if opened.len() > PLAIN_BYTES_MAX + 1 {
            return Err(oversized());
        }
        // The last byte before any padding says what the record holds.
        let length = opened.iter().rposition(|&byte| byte != 0);
        match length.map(|length| (opened[length], &opened[..length])) {
            Some((APPLICATION_DATA, plain)) => self.plain = start..start + plain.len(),
            Some((HANDSHAKE, [update @ .., requested @ (0 | 1)])) if *update == KEY_UPDATE => {
                self.schedule.update_requested.fetch_or(*requested == 1, Relaxed);
                self.key = self.schedule.next(Direction::Receiving);
            }
            Some((ALERT, &[_, alert])) => {
                return Err(match AlertDescription::from(alert) {
                    CloseNotify => self.schedule.end(CloseNotify, "the peer ended the TLS session"),
                    alert => invalid(format!("the peer ended the TLS session with {alert:?}")),
                });
            }
            _ => return Err(unexpected()),
        }
        self.next = end;
        Ok(true)
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Opener<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.plain.is_empty() {
            if this.open_next()? {
                continue;
            }
            this.buffer.drain(..std::mem::take(&mut this.next));
            if this.buffer.capacity() == 0 {
                this.buffer = borrow_buffer();
            }
            let read = poll_read_buf(Pin::new(&mut this.stream), cx, &mut this.buffer);
            if this.buffer.is_empty() {
                SPARE.set(std::mem::take(&mut this.buffer));
            }
            if ready!(read)? == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
        let length = this.plain.len().min(out.remaining());
        out.put_slice(&this.buffer[this.plain.start..][..length]);
        this.plain.start += length;
        Poll::Ready(Ok(()))
    }
}
