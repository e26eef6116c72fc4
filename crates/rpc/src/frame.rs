//! One message on a connection.
//!
//! ```text
//! frame = length:u32le call:u32le tag:u32le payload[length]
//! ```
//!
//! A request's tag is the hash of its method's name. A reply's is [`ANSWERED`] or a refusal.

use std::io;

use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

pub const PAYLOAD_BYTES_MAX: usize = 40 << 20;
pub(crate) const HEADER_BYTES: usize = 12;

pub(crate) const ANSWERED: u32 = 0;
pub(crate) const UNKNOWN_METHOD: u32 = 1;
pub(crate) const MALFORMED: u32 = 2;
pub(crate) const TOO_LARGE: u32 = 3;
pub(crate) const FAILED: u32 = 4;
pub(crate) const REVOKED: u32 = 5;

pub(crate) fn method_tag(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32
}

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

/// A whole frame, or `None` if the message is too large.
pub(crate) fn encode(call: u32, tag: u32, message: &impl Serialize) -> Option<Vec<u8>> {
    let length: usize =
        postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
            .expect("messages have known lengths");
    let frame = start(call, tag, length)?;
    Some(postcard::to_io(message, frame).expect("writing to memory does not fail"))
}

/// A header with room for its payload, or `None` if that is too large.
pub(crate) fn start(call: u32, tag: u32, length: usize) -> Option<Vec<u8>> {
    (length <= PAYLOAD_BYTES_MAX).then(|| {
        let mut frame = Vec::with_capacity(HEADER_BYTES + length);
        frame.extend([length as u32, call, tag].map(u32::to_le_bytes).as_flattened());
        frame
    })
}

pub(crate) fn refusal(call: u32, tag: u32) -> Vec<u8> {
    encode(call, tag, &()).expect("an empty message fits")
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_layout_is_fixed() {
        let frame = encode(7, method_tag("echo.v1"), &"hi").unwrap();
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
