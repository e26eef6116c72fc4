//! What clients and storage nodes say to each other.

use std::ops::RangeInclusive;
use std::time::Duration;

use format::{Fingerprint, Name, Packed};
use rpc::Method;
use serde::{Deserialize, Serialize};
use store::Entry;

use crate::layout::Partition;
use crate::proof::hearing::Word;

/// The version that every partition is at. Acknowledgements add up only if their versions are equal.
///
/// Every request and reply carries the sender's version and the receiver keeps the higher, so
/// versions spread with the traffic. A node reads its version *after* making a write durable. A node
/// that catches up from it raises that version first, so either it sees the write, or the write's
/// acknowledgement does not add up with any that was given before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub layout: u64,
    /// The catalog's tick at the latest start of a storage node.
    pub epoch: u64,
}

impl Version {
    pub fn merge(self, other: Self) -> Self {
        Self { layout: self.layout.max(other.layout), epoch: self.epoch.max(other.epoch) }
    }
}

/// The most chunks that one request may ask to have sent back: 16 MiB if all are of the largest size.
pub(crate) const READS_MAX: usize = 128;
/// The most index entries in one request or reply.
pub(crate) const ENTRIES_MAX: usize = 4096;

/// The longest that anyone waits for the answer to a claim.
pub(crate) const CLAIM_WAIT_MAX: Duration = Duration::from_secs(2);

/// The fetch that holds a claim. Whoever else wants the chunk asks that link node for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    pub node: Name,
    pub flight: u64,
}

/// A question about one fingerprint. The numbers are floors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Read,
    /// Read and hash the copy, and discard it if it is bad.
    Check,
    Put(u64, #[serde(deserialize_with = "rpc::in_place")] Packed),
    Have(u64),
    Seal(u64),
    Sealed(u64),
    /// This and the next travel only in [`AskClaiming`].
    Claim {
        flight: u64,
        passed_over: Option<Holder>,
    },
    /// `abandoned` if the chunk was asked for and not confirmed.
    Release {
        flight: u64,
        abandoned: bool,
    },
    /// As `Check`, but a good copy counts only if it has this many bytes.
    CheckLength(u64),
    /// These bytes of the chunk, by start and end. Nobody can verify them.
    Part(u32, u32),
}

impl Question {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Part(..) => "part",
            Self::Check | Self::CheckLength(_) => "check",
            Self::Put(..) => "put",
            Self::Have(_) => "have",
            Self::Seal(_) => "seal",
            Self::Sealed(_) => "sealed",
            Self::Claim { .. } => "claim",
            Self::Release { .. } => "release",
        }
    }

    /// The stamp that it asks for.
    pub fn floor(&self) -> Option<u64> {
        match self {
            Self::Put(floor, _) | Self::Have(floor) | Self::Seal(floor) => Some(*floor),
            _ => None,
        }
    }

    pub fn reads_the_copy(&self) -> bool {
        matches!(self, Self::Read | Self::Part(..) | Self::Check | Self::CheckLength(_))
    }

    pub fn is_about_claims(&self) -> bool {
        matches!(self, Self::Claim { .. } | Self::Release { .. })
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Answer {
    Bytes(#[serde(deserialize_with = "rpc::in_place")] Packed),
    Yes,
    /// The node has caught up on this partition, and lacks it.
    No,
    /// The node lacks it, but may have lost it.
    Unsure,
    Full,
    Failed(String),
    /// `again` if an earlier holder may have had the chunk sent and never confirmed it, and
    /// `contested` if there has been any holder within [`CLAIM_WAIT_MAX`].
    Granted {
        again: bool,
        contested: bool,
    },
    Held(Holder),
    /// The node finds no copy that reads, but one may lie where its disk gives errors.
    Unreadable,
}

/// Names one attempt of a writer to have some chunks stored or sealed. It is drawn at random.
pub(crate) type RoundId = u64;

/// The whole data path: a batch of questions from any number of callers.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub version: Version,
    /// Someone is waiting on it, so repair should make way.
    pub urgent: bool,
    pub questions: Vec<(Fingerprint, Question)>,
    /// For each question, the round that may later be among the `copied`. It may be cut short.
    pub rounds: Vec<Option<RoundId>>,
    /// Rounds that every holder has acknowledged in full at one version. They need no offers.
    pub copied: Vec<RoundId>,
}

rpc::method!(Ask, "site.ask.v1" -> (Version, Vec<Answer>));

/// A batch with claims or releases in it. One without takes no lock on the claims.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskClaiming(pub Ask);

rpc::method!(AskClaiming, "site.ask.v2" -> (Version, Vec<Answer>));

/// Asks any storage node for its word on up to [`ENTRIES_MAX`] chunks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Testify(pub Vec<Fingerprint>);

rpc::method!(Testify, "site.testify.v1" -> Vec<Word>);

/// Starts catching up: raises the peer's version, and asks how its partitions differ from the caller's.
#[derive(Serialize, Deserialize)]
pub(crate) struct Compare {
    pub version: Version,
    /// The caller's [`store::Digest::stamps`], in order.
    pub hashes: Vec<(Partition, u64)>,
    /// The chunks in which the caller expects a difference.
    pub suspects: Vec<Fingerprint>,
    /// How many of its latest changes the peer is to suspect as well. With 0 it suspects nothing.
    pub depth: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Comparison {
    pub version: Version,
    pub differing: Vec<Differing>,
    /// Both nodes' suspects in those partitions, by whether the peer has them.
    pub entries: Vec<Entry>,
    pub lacking: Vec<Fingerprint>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Differing {
    pub partition: Partition,
    pub chunks: u64,
    /// The hash of the entries that are not suspects, if the peer can tell.
    pub rest: Option<u64>,
}

rpc::method!(Compare, "site.compare.v1" -> Result<Comparison, String>);

/// Asks for the hashes of [`store::Store::slice_digests`] for each range, with its number of slices.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Slice(pub Vec<(RangeInclusive<u64>, usize)>);

rpc::method!(Slice, "site.slice.v1" -> Result<Vec<u64>, String>);

/// Asks for up to [`ENTRIES_MAX`] entries of these ranges, in order. `after` applies to the first.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct List {
    pub ranges: Vec<RangeInclusive<u64>>,
    pub after: Option<Fingerprint>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub entries: Vec<Entry>,
    /// How many of the ranges have been listed to their end.
    pub finished: usize,
}

impl List {
    pub fn of(partitions: impl IntoIterator<Item = Partition>) -> Self {
        Self { ranges: partitions.into_iter().map(Partition::range).collect(), after: None }
    }

    /// Turns this into the request for what follows `listing`.
    pub fn advance(&mut self, listing: &Listing) {
        self.ranges.drain(..listing.finished.min(self.ranges.len()));
        let (last, next) = (listing.entries.last().map(|entry| entry.id), self.ranges.first());
        self.after = last.filter(|id| next.is_some_and(|range| range.contains(&id.prefix())));
    }
}

rpc::method!(List, "site.list.v1" -> Result<Listing, String>);

/// Asks for copies with their stamps and seals, at the pace of repair. Those that the peer lacks are left out.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch(pub Vec<Fingerprint>);

rpc::method!(Fetch, "site.fetch.v1" -> Result<Vec<(Entry, Packed)>, String>);

/// Tells a peer what the caller has. Succeeds once the peer has all of it durably too.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub version: Version,
    pub entries: Vec<Entry>,
}

rpc::method!(Offer, "site.offer.v1" -> Result<Version, String>);

/// As [`Offer`], for a peer that may have no room: it takes the stamps, fetches nothing, and names
/// the chunks that it wants and lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct OfferStamps(pub Offer);

rpc::method!(OfferStamps, "site.offer-stamps.v1" -> Result<(Version, Vec<Fingerprint>), String>);

/// Tells a peer that the caller has lost track of what to offer, so the peer must compare these partitions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Invite {
    pub layout: u64,
    pub partitions: Vec<Partition>,
}

impl Method for Invite {
    const NAME: &str = "site.invite.v1";
    /// False if the peer has yet to learn that layout.
    type Reply = bool;
}

/// Asks how a node is doing.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inspect {
    /// First offer everything written so far to the other owners, waiting a short while for them.
    pub flush: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The layout that the counts below are for. Zero until the node has started to catch up.
    pub layout: u64,
    pub work: Work,
    pub chunks: u64,
    pub live_bytes: u64,
    pub disk_bytes: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub full: bool,
    /// The peers that have yet to take copies from it.
    pub owed_to: Vec<format::Name>,
    /// A stretch of its log cannot be read.
    pub has_gaps: bool,
    pub last_error: Option<String>,
}

/// Asks what a node has of each partition, and how much room.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeStock {
    pub layout: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stock {
    /// The bytes of each, in order.
    pub partitions: Vec<u64>,
    pub usage: store::Usage,
    /// Packs that give them are not compacted.
    pub has_read_errors: bool,
    /// It could not copy all of some partition that the layout in question moves to it.
    pub has_failed_to_receive: bool,
}

rpc::method!(TakeStock, "site.stock.v1" -> Stock);

/// What a node has left to do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Work {
    /// Partitions that it owns in which its "no" does not count yet.
    pub unsure_partitions: u64,
    /// Comparisons with a peer that are due for partitions that it owns, in either direction.
    pub repair_partitions: u64,
    /// Copies that it lost, or that another owner has not acknowledged.
    pub repair_chunks: u64,
    /// Copies that it lost and that no other node could supply.
    pub lost_chunks: u64,
    /// Partitions that are moving to it.
    pub incoming_partitions: u64,
    /// Partitions that it no longer holds and has not yet deleted.
    pub outgoing_partitions: u64,
}

/// Asks whether a node has nothing to repair, apart from what it owes to nodes that are down.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsInStep;

rpc::method!(IsInStep, "site.in_step.v1" -> bool);

/// Asks whether a node has passed on all that it has under this layout, except to those that are `full`.
#[derive(Serialize, Deserialize)]
pub(crate) struct HasPassedOn {
    pub layout: u64,
    pub full: Vec<Name>,
}

rpc::method!(HasPassedOn, "site.passed-on.v1" -> bool);

rpc::method!(Inspect, "site.inspect.v1" -> Report);
