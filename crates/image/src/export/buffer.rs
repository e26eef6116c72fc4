//! Memory for a span's worth of chunks, aligned to blocks and in huge pages.
//!
//! A direct write from small pages reaches the device in as many pieces, which halves its speed.
//! Buffers are used again, since the kernel would have to clear each new one.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use format::SPAN_BYTES;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

/// Never more than were in use at once, which an export bounds.
static IDLE: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

/// [`SPAN_BYTES`] long. It starts out with whatever its last user left in it.
pub struct Buffer(Option<MmapMut>);

impl Buffer {
    pub fn take() -> Self {
        let idle = IDLE.lock().pop();
        Self(idle.or_else(|| {
            let memory = MmapMut::map_anon(SPAN_BYTES as usize).expect("out of memory");
            // Only a hint, which a kernel without huge pages refuses.
            let _ = memory.advise(Advice::HugePage);
            Some(memory)
        }))
    }

    pub fn freeze(self, length: usize) -> Bytes {
        Bytes::from_owner(self).slice(..length)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_deref_mut().unwrap_or_default()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        IDLE.lock().extend(self.0.take());
    }
}
