//! The name of a chunk.

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Pages are hashed under this key, so no data that a guest writes can pass for a page.
const PAGE_KEY: &[u8; 32] = b"flockshift map page, version 1\0\0";

/// A BLAKE3 hash whose last bit says which domain it was computed in: 1 for a page, 0 for data.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    pub fn of_data(bytes: &[u8]) -> Self {
        let mut hash = *blake3::hash(bytes).as_bytes();
        hash[31] &= !1;
        Self(hash)
    }

    pub fn of_page(bytes: &[u8]) -> Self {
        let mut hash = *blake3::keyed_hash(PAGE_KEY, bytes).as_bytes();
        hash[31] |= 1;
        Self(hash)
    }

    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub const fn is_page(&self) -> bool {
        self.0[31] & 1 == 1
    }

    /// The first eight bytes: uniformly spread, and ordered as the fingerprints are.
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("32 bytes hold 8"))
    }
}

impl Hash for Fingerprint {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.prefix());
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_page() { "page" } else { "data" };
        write!(f, "{kind}:{:016x}", self.prefix())
    }
}

impl Serialize for Fingerprint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Fingerprint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return <[u8; 32]>::deserialize(deserializer).map(Self);
        }
        let mut bytes = [0; 32];
        hex::decode_to_slice(String::deserialize(deserializer)?, &mut bytes)
            .map_err(de::Error::custom)?;
        Ok(Self(bytes))
    }
}
