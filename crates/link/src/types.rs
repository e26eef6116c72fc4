//! What callers hand to a [`Link`](crate::Link), and what they get back.

use std::time::Duration;

use catalog::Record;
use format::{Name, Root};
use rpc::{Peer, RpcError};
use serde::{Deserialize, Serialize};
use site::Hold;
use tree::{ReadError, WriteError};

/// The other site, as this site's catalog records it under that site's name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PairedSite {
    pub name: Name,
    pub ca_pem: String,
    /// Its link nodes, at the addresses that they offer to this site. One that answers is enough:
    /// link nodes keep the list fresh.
    pub link_nodes: Vec<Peer>,
    /// The most that bulk traffic from that site to this one may use.
    #[serde(default)]
    pub cap_bits_per_s: Option<u64>,
}

impl Record for PairedSite {
    const TABLE: &str = "pair";
}

/// One job's stream of chunks into this site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// The job's id.
    pub id: String,
    /// The site that holds the data.
    pub from: Name,
    /// The hold at this site that keeps what has arrived from being collected.
    pub hold: Hold,
    /// Whose data it is. Its pieces are never coded against another project's.
    #[serde(default)]
    pub project: Option<Name>,
}

/// A disk or blob that a transfer brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wanted {
    pub root: Root,
    /// An earlier or similar version that both sites hold. A wrong guess costs bytes, nothing more.
    pub basis: Option<Root>,
    /// The blob that holds the disk's boot profile.
    pub profile: Option<Root>,
}

/// Who is waiting for a chunk, from the most urgent down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// A guest is blocked on it.
    Demand,
    /// A boot is about to read it.
    Boot,
    /// Nobody yet.
    Bulk,
}

impl Class {
    pub const ALL: [Class; 3] = [Class::Demand, Class::Boot, Class::Bulk];

    pub fn name(self) -> &'static str {
        match self {
            Class::Demand => "demand",
            Class::Boot => "boot",
            Class::Bulk => "bulk",
        }
    }
}

/// Whose bulk crosses first when the link is short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precedence {
    High,
    #[default]
    Normal,
    Low,
    Last,
}

/// How well its profile has served a guest that reads something that the profile does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guide {
    /// It foresaw most of the latest reads, so the guest will soon be back on it.
    Strayed,
    /// It did not, so what lies around this read is the best guess that there is.
    Lost,
}

/// How long before staging ends to give notice, given the most ranges that any one boot reads.
pub type Lead = fn(usize) -> Duration;

/// How far a pull has got.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// Non-zero bytes in all the roots.
    pub logical_bytes: u64,
    /// Those of them not yet known to be durable at this site.
    pub bytes_remaining: u64,
    /// Why nothing is arriving, while that is so.
    pub stalled: Option<LinkError>,
}

/// What one transfer has cost so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Bytes on the link, in both directions.
    pub link_bytes: u64,
    /// Chunks and pages that arrived.
    pub chunks_sent: u64,
    /// Those of them that had been asked for before, by an attempt that was never confirmed.
    pub chunks_sent_again: u64,
    /// The data in those chunks that is durable, before any coding.
    #[serde(default)]
    pub landed_bytes: u64,
}

/// What a transfer would cost, from a sample of its maps.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Estimate {
    /// Non-zero bytes in all the roots.
    pub logical_bytes: u64,
    /// Those of them that this site lacks.
    pub missing_bytes: u64,
    /// What would cross the link.
    pub link_bytes: u64,
    /// What one copy of it would take here, where each chunk is compressed alone.
    pub stored_bytes: u64,
    /// `None` until a transfer has shown how fast the link is, or a cap says so.
    pub seconds: Option<f64>,
}

/// This site's use of the link. Counters start from zero when a link node restarts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Bytes received, in the order of [`Class::ALL`].
    pub received_bytes: [u64; 3],
    /// Bytes sent, in the same order.
    pub sent_bytes: [u64; 3],
    /// The latest round trip to a paired site, or `None` if none answers.
    pub round_trip_ms: Option<f64>,
}

/// Why work over the link ended early.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum LinkError {
    #[error("site {0} is not paired with this one; run `flockshift site pair`")]
    NotPaired(Name),
    /// Worth trying again. The text names what failed.
    #[error("{0}")]
    Unavailable(String),
    /// Every node that the source has not given up lacks a chunk. That may yet be mended.
    #[error("{0}")]
    SourceLacks(String),
    /// The text names the nodes, and the next step.
    #[error("{0}")]
    Full(String),
    #[error("{0}")]
    Malformed(String),
}

impl LinkError {
    pub(crate) fn stopping() -> LinkError {
        LinkError::Unavailable("the link node is stopping".into())
    }
}

impl From<LinkError> for ReadError {
    fn from(error: LinkError) -> Self {
        ReadError::Unavailable(error.to_string())
    }
}

impl From<RpcError> for LinkError {
    fn from(error: RpcError) -> Self {
        LinkError::Unavailable(error.to_string())
    }
}

impl From<ReadError> for LinkError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Malformed(_) => LinkError::Malformed(error.to_string()),
            _ => LinkError::Unavailable(error.to_string()),
        }
    }
}

impl From<WriteError> for LinkError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Full(_) => LinkError::Full(error.to_string()),
            WriteError::Unavailable(why) => LinkError::Unavailable(why),
        }
    }
}
