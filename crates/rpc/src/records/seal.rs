//! The sending direction.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::aead::Aad;
use rustls::AlertDescription;
use rustls::crypto::cipher::make_tls13_aad;

use super::{
    ALERT, APPLICATION_DATA, BUFFER_BYTES, Direction, HANDSHAKE, HEADER_BYTES, KEY_UPDATE, Key,
    PLAIN_BYTES_MAX, SEALED_BYTES_MAX, SPARE, Schedule, TAG_BYTES, borrow_buffer,
};
use crate::frame::Sink;

/// Half of what one AES-GCM key may protect (RFC 8446, section 5.5).
const RECORDS_PER_KEY: u64 = 1 << 23;

pub(crate) struct Sealer {
    key: Key,
    schedule: Arc<Schedule>,
    pub(super) records_per_key: u64,
}

impl Sealer {
    pub(super) fn new(key: Key, schedule: Arc<Schedule>) -> Self {
        Self { key, schedule, records_per_key: RECORDS_PER_KEY }
    }

    /// Encrypts what `write` writes. `send` gets it a buffer at a time, and must send all in order.
    pub fn seal(&mut self, write: impl FnOnce(&mut Sink), mut send: impl FnMut(&[u8])) {
        let mut buffer = borrow_buffer();
        let mut start = self.begin(&mut buffer);
        let limit = |start| start + HEADER_BYTES + PLAIN_BYTES_MAX;
        write(&mut Sink::in_parts(&mut buffer, limit(start), &mut |buffer| {
            self.finish(buffer, start, APPLICATION_DATA);
            if buffer.len() + HEADER_BYTES + SEALED_BYTES_MAX > BUFFER_BYTES {
                send(buffer);
                buffer.clear();
            }
            start = self.begin(buffer);
            limit(start)
        }));
        self.finish(&mut buffer, start, APPLICATION_DATA);
        send(&buffer);
        SPARE.set(buffer);
    }

    /// The alert that answers whatever ended the receiving direction, as the last record to send.
    pub fn farewell(mut self) -> Option<Vec<u8>> {
        let alert = self.schedule.farewell.lock().take()?;
        let level = if alert == AlertDescription::CloseNotify { 1 } else { 2 };
        let mut buffer = Vec::new();
        let start = self.begin(&mut buffer);
        buffer.extend([level, alert.into()]);
        self.finish(&mut buffer, start, ALERT);
        Some(buffer)
    }

    /// Changes the key if that is due, and returns where the next record starts.
    fn begin(&mut self, buffer: &mut Vec<u8>) -> usize {
        if self.schedule.update_requested.swap(false, Relaxed)
            || self.key.sequence >= self.records_per_key
        {
            let start = buffer.len();
            buffer.extend([0; HEADER_BYTES].into_iter().chain(KEY_UPDATE).chain([0]));
            self.finish(buffer, start, HANDSHAKE);
            self.key = self.schedule.next(Direction::Sending);
        }
        buffer.extend([0; HEADER_BYTES]);
        buffer.len() - HEADER_BYTES
    }

    fn finish(&mut self, buffer: &mut Vec<u8>, start: usize, kind: u8) {
        buffer.push(kind);
        let (header, plain) = buffer[start..].split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(plain.len() + TAG_BYTES));
        let nonce = self.key.next_nonce();
        let tag = self.key.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), plain);
        buffer.extend(tag.expect("a record is not too long for the cipher").as_ref());
    }
}
