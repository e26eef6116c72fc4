//! zstd for single chunks.
//!
//! Setting up a context costs more than coding a chunk, so contexts are used again. Threads share
//! them: a busy node has over a hundred threads, and few of those run at once.

use parking_lot::Mutex;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{self, WriteBuf};

use crate::CHUNK_BYTES_MAX;

const LEVEL: i32 = 1;
/// Further contexts are dropped after use.
const IDLE_MAX: usize = 32;

static COMPRESSORS: Pool<(Compressor, Vec<u8>)> = Pool(Mutex::new(Vec::new()));
static DECOMPRESSORS: Pool<(Decompressor, Vec<u8>)> = Pool(Mutex::new(Vec::new()));

struct Pool<T>(Mutex<Vec<T>>);

impl<T> Pool<T> {
    fn with<R>(&self, new: impl FnOnce() -> T, work: impl FnOnce(&mut T) -> R) -> R {
        let idle = self.0.lock().pop();
        let mut context = idle.unwrap_or_else(new);
        let result = work(&mut context);
        let mut idle = self.0.lock();
        if idle.len() < IDLE_MAX {
            idle.push(context);
        }
        result
    }
}

/// Shows `keep` a chunk's bytes as one frame.
pub fn compress<R>(bytes: &[u8], keep: impl FnOnce(&[u8]) -> R) -> R {
    let new = || {
        let frame = Vec::with_capacity(zstd_safe::compress_bound(CHUNK_BYTES_MAX));
        (Compressor::new(LEVEL).expect("the level exists"), frame)
    };
    COMPRESSORS.with(new, |(compressor, frame)| {
        compressor.compress_to_buffer(bytes, frame).expect("the buffer holds any chunk");
        keep(frame)
    })
}

/// The length that a frame declares, unless that is more than a chunk's.
pub fn length(frame: &[u8]) -> Option<usize> {
    let length = zstd_safe::get_frame_content_size(frame).ok()??;
    (length <= CHUNK_BYTES_MAX as u64).then_some(length as usize)
}

/// Returns the length written, unless the frame is damaged or does not fit.
pub fn decompress(frame: &[u8], out: &mut (impl WriteBuf + ?Sized)) -> Option<usize> {
    DECOMPRESSORS.with(decompressor, |(context, _)| context.decompress_to_buffer(frame, out).ok())
}

/// Shows `look` a frame's bytes, unless it is damaged or does not declare a chunk's length.
pub fn peek<R>(frame: &[u8], look: impl FnOnce(&[u8]) -> R) -> Option<R> {
    let declared = length(frame)?;
    DECOMPRESSORS.with(decompressor, |(context, bytes)| {
        bytes.clear();
        bytes.reserve_exact(CHUNK_BYTES_MAX);
        (context.decompress_to_buffer(frame, bytes).ok()? == declared).then(|| look(bytes))
    })
}

fn decompressor() -> (Decompressor<'static>, Vec<u8>) {
    (Decompressor::new().expect("no dictionary to load"), Vec::new())
}
