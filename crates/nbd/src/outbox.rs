//! Bytes waiting for a socket, gathered so that many messages leave in one `writev` and large
//! payloads are never copied.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes, BytesMut};

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

#[derive(Default)]
pub struct Outbox {
    parts: VecDeque<Bytes>,
    parts_bytes: usize,
    /// Headers written since the last payload.
    tail: BytesMut,
}

impl Outbox {
    pub fn header(&mut self) -> &mut BytesMut {
        &mut self.tail
    }

    pub fn push(&mut self, payload: Bytes) {
        for part in [self.tail.split().freeze(), payload] {
            if !part.is_empty() {
                self.parts_bytes += part.len();
                self.parts.push_back(part);
            }
        }
    }

    pub fn push_zeros(&mut self, len: usize) {
        for start in (0..len).step_by(ZEROS.len()) {
            self.push(Bytes::from_static(&ZEROS[..ZEROS.len().min(len - start)]));
        }
    }
}

impl Buf for Outbox {
    fn remaining(&self) -> usize {
        self.parts_bytes + self.tail.len()
    }

    fn chunk(&self) -> &[u8] {
        self.parts.front().map_or(&self.tail, |part| part)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let tail = Some(&self.tail[..]).filter(|tail| !tail.is_empty());
        let parts = self.parts.iter().map(|part| &part[..]).chain(tail);
        slices.iter_mut().zip(parts).map(|(slice, part)| *slice = IoSlice::new(part)).count()
    }

    fn advance(&mut self, mut count: usize) {
        while let Some(part) = self.parts.front_mut() {
            let taken = count.min(part.len());
            part.advance(taken);
            self.parts_bytes -= taken;
            count -= taken;
            if !part.is_empty() {
                return;
            }
            self.parts.pop_front();
        }
        self.tail.advance(count);
    }
}
