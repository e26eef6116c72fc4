//! One message on a connection.
//!
//! ```text
//! frame = length:u32le call:u32le tag:u32le payload[length]
//! ```
//!
//! A request's tag is the hash of its method's name. A reply's is [`ANSWERED`] or a refusal.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use postcard::ser_flavors::{Flavor, Size};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

pub const PAYLOAD_BYTES_MAX: usize = 40 << 20;
pub(crate) const HEADER_BYTES: usize = 12;

const TURN_BYTES: usize = 128 << 10;

pub(crate) const ANSWERED: u32 = 0;
pub(crate) const UNKNOWN_METHOD: u32 = 1;
pub(crate) const MALFORMED: u32 = 2;
pub(crate) const TOO_LARGE: u32 = 3;
pub(crate) const FAILED: u32 = 4;
pub(crate) const REVOKED: u32 = 5;
pub(crate) const STRANGER: u32 = 6;

pub(crate) fn method_tag(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub length: usize,
    pub call: u32,
    pub tag: u32,
}

impl Header {
    /// Fails on an oversized frame before any room is made for it.
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = [0; HEADER_BYTES];
        stream.read_exact(&mut bytes).await?;
        let word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        let header = Self { length: word(0) as usize, call: word(1), tag: word(2) };
        if header.length > PAYLOAD_BYTES_MAX {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "oversized frame"));
        }
        Ok(header)
    }

    /// A connection that never runs dry must not keep its thread from the others.
    pub async fn make_way(&self) {
        if self.length > TURN_BYTES {
            tokio::task::yield_now().await;
        }
    }

    pub async fn payload(&self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
        let mut payload = Vec::with_capacity(self.length);
        let mut rest = stream.take(self.length as u64);
        while payload.len() < self.length {
            if rest.read_buf(&mut payload).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(payload)
    }
}

/// A frame that is encoded as it is sent.
pub(crate) struct Frame<W> {
    header: Header,
    write_payload: W,
}

/// `None` if the message is too large.
pub(crate) fn of(
    call: u32,
    tag: u32,
    message: &impl Serialize,
) -> Option<Frame<impl Fn(&mut Sink)>> {
    let length = postcard::serialize_with_flavor(message, Size::default());
    Frame::new(call, tag, length.expect("messages have known lengths"), move |sink: &mut Sink| {
        postcard::serialize_with_flavor(message, sink).expect("it was encoded once to measure it")
    })
}

/// For a payload that is encoded already.
pub(crate) fn raw(call: u32, tag: u32, payload: &[u8]) -> Option<Frame<impl Fn(&mut Sink)>> {
    Frame::new(call, tag, payload.len(), move |sink: &mut Sink| sink.put(payload))
}

impl<W: Fn(&mut Sink)> Frame<W> {
    fn new(call: u32, tag: u32, length: usize, write_payload: W) -> Option<Self> {
        (length <= PAYLOAD_BYTES_MAX)
            .then_some(Self { header: Header { length, call, tag }, write_payload })
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.header.length
    }

    pub fn write(&self, sink: &mut Sink) {
        let Header { length, call, tag } = self.header;
        sink.put([length as u32, call, tag].map(u32::to_le_bytes).as_flattened());
        (self.write_payload)(sink);
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.bytes());
        self.write(&mut Sink::in_parts(&mut bytes, usize::MAX, &mut |_| usize::MAX));
        bytes
    }
}

/// Where a frame's bytes go.
pub(crate) struct Sink<'a> {
    buffer: &'a mut Vec<u8>,
    limit: usize,
    next_part: &'a mut dyn FnMut(&mut Vec<u8>) -> usize,
}

impl<'a> Sink<'a> {
    /// Fills `buffer` to the length `limit`. If more follows, `next_part` gives the next limit.
    pub fn in_parts(
        buffer: &'a mut Vec<u8>,
        limit: usize,
        next_part: &'a mut dyn FnMut(&mut Vec<u8>) -> usize,
    ) -> Self {
        Self { buffer, limit, next_part }
    }

    #[inline]
    pub fn put(&mut self, mut bytes: &[u8]) {
        while bytes.len() > self.limit - self.buffer.len() {
            let (fitting, rest) = bytes.split_at(self.limit - self.buffer.len());
            self.buffer.extend_from_slice(fitting);
            (self.limit, bytes) = ((self.next_part)(self.buffer), rest);
        }
        self.buffer.extend_from_slice(bytes);
    }
}

impl Flavor for &mut Sink<'_> {
    type Output = ();

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.put(bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

thread_local! {
    /// The payload that this thread is decoding.
    static DECODING: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

pub(crate) fn decode<T: DeserializeOwned>(payload: Vec<u8>) -> postcard::Result<T> {
    let payload = Bytes::from(payload);
    DECODING.set(payload.clone());
    let message = postcard::from_bytes(&payload);
    DECODING.take();
    message
}

/// For `#[serde(deserialize_with)]`: takes bytes out of a message without copying them. They keep
/// the whole message in memory, so this is for bytes that are passed on and not kept.
pub fn in_place<'de, D: Deserializer<'de>, T: From<Bytes>>(field: D) -> Result<T, D::Error> {
    let bytes = <&[u8]>::deserialize(field)?;
    let share = |payload: &Bytes| match payload.as_ptr_range().contains(&bytes.as_ptr()) {
        true => payload.slice_ref(bytes),
        false => Bytes::copy_from_slice(bytes),
    };
    Ok(DECODING.with_borrow(share).into())
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_layout_is_fixed() {
        let frame = of(7, method_tag("echo.v1"), &"hi").unwrap().to_vec();
        assert_eq!(frame[..8], [3, 0, 0, 0, 7, 0, 0, 0]);
        assert_eq!(frame[12..], [2, b'h', b'i']);
    }

    proptest! {
        #[test]
        fn any_bytes_give_the_declared_payload_or_an_error(
            length in prop_oneof![0..64u32, any::<u32>()],
            rest in prop::collection::vec(any::<u8>(), 0..80),
        ) {
            let bytes = [&length.to_le_bytes()[..], &rest].concat();
            let mut stream = &bytes[..];
            let payload = block_on(async { Header::read(&mut stream).await?.payload(&mut stream).await });
            let expected = rest.get(8..).and_then(|body| body.get(..length as usize));
            prop_assert_eq!(payload.as_deref().ok(), expected);
        }
    }
}
