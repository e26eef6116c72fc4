//! Typed records, and how they map to the keys and JSON values that voters store.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A value stored in the catalog as JSON. Add fields with `#[serde(default)]`.
pub trait Record: Serialize + DeserializeOwned {
    /// The table's name: unique to this type, and without a `/`.
    const TABLE: &'static str;

    /// A large record that is read far more often than it changes goes through a [`Parsed`](crate::Parsed).
    fn from_json(json: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(json)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum CatalogError {
    /// Nothing was changed, so trying again is safe.
    #[error(
        "the catalog did not answer; \
         check that most catalog nodes and most storage nodes, or both of two, are running and reachable, then try again. \
         If some are lost, run `site recover` on one that is left"
    )]
    Unavailable,
    /// The transaction may have been applied, or may still be, but at most once.
    #[error(
        "the catalog stopped answering and the change may or may not have been made; \
         check that most catalog nodes are running, then look before trying again"
    )]
    Unknown,
    #[error("the change is {bytes} bytes and the catalog takes at most {bytes_max}; split it up")]
    TooLarge { bytes: usize, bytes_max: usize },
    #[error(
        "catalog record {key} is not in a form that this release understands ({cause}); \
         upgrade this node if others run a newer release"
    )]
    Malformed { key: String, cause: String },
}

/// Present once a catalog has been restored from a backup, under the key [`Restored::KEY`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// Above every counter (fencing number, generation, version) that the lost catalog gave out.
    pub number_floor: u64,
}

impl Restored {
    pub const KEY: &'static str = "last";
}

impl Record for Restored {
    const TABLE: &'static str = "restored";
}

/// One life of a site's catalog. Each restore, and each recovery that may have dropped a commit,
/// begins another. Other sites compare epochs only for equality, since a site that is rebuilt from a
/// backup alone cannot know which came before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Epoch(pub u64);

impl Epoch {
    /// From the record under [`Restored::KEY`]. A site that was never restored has the default.
    pub fn of(last: Option<&Restored>) -> Self {
        Self(last.map_or(0, |last| last.number_floor))
    }
}

/// All tables share one ordered key space, so a table or a prefix of it is one range.
pub(crate) fn path<R: Record>(key: &str) -> String {
    debug_assert!(!R::TABLE.contains('/'), "a table's name cannot hold a slash");
    format!("{}/{key}", R::TABLE)
}

pub(crate) fn under<'a, K: Borrow<str> + Ord, V>(
    map: &'a BTreeMap<K, V>,
    prefix: &'a str,
) -> impl Iterator<Item = (&'a K, &'a V)> {
    let from = map.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
    from.take_while(move |(key, _)| (*key).borrow().starts_with(prefix))
}

pub(crate) fn key_of<R: Record>(path: &str) -> String {
    path[R::TABLE.len() + 1..].to_owned()
}

pub(crate) fn encode<R: Record>(path: &str, record: &R) -> Result<Bytes, CatalogError> {
    serde_json::to_vec(record).map(Bytes::from).map_err(|error| malformed(path, error))
}

pub(crate) fn decode<R: Record>(path: &str, value: &[u8]) -> Result<R, CatalogError> {
    R::from_json(value).map_err(|error| malformed(path, error))
}

fn malformed(path: &str, error: serde_json::Error) -> CatalogError {
    CatalogError::Malformed { key: path.to_owned(), cause: error.to_string() }
}
