//! What a site's own nodes ask of its link nodes.

use std::ops::Range;

use bytes::Bytes;
use format::{Fingerprint, Name, Packed, Root};
use rpc::{Method, RpcError};
use serde::{Deserialize, Serialize};

use crate::maps::{Listed, Placed};
use crate::plan::Planned;
use crate::schedule::{Lease, Report};
use crate::wire::Disk;
use crate::{Class, Guide, LinkError, Stats, Transfer, Usage};

/// Fetches chunks that a guest waits for. The reply does not wait until they are durable.
#[derive(Serialize, Deserialize)]
pub struct Miss {
    pub transfer: Transfer,
    pub ids: Vec<Fingerprint>,
    /// Has the data around the read come next.
    pub stray: Option<Stray>,
}

/// A read that no profile foresaw.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stray {
    /// The disk's root as it arrived.
    pub root: Root,
    pub read: Range<u64>,
    pub guide: Guide,
}

impl Method for Miss {
    const NAME: &str = "link.miss.v1";
    /// The chunks. If they are pages, the data that the read needs next may follow them.
    type Reply = Result<Vec<(Fingerprint, Packed)>, LinkError>;
}

/// Makes durable the pages in which these disks' maps differ from their bases'. The reply says whether
/// those are all.
#[derive(Serialize, Deserialize)]
pub struct FetchChanges {
    pub transfer: Transfer,
    pub disks: Vec<Disk>,
}

rpc::method!(FetchChanges, "link.changes.v2" -> Result<bool, LinkError>);

/// Waits on another trip's claims.
#[derive(Serialize, Deserialize)]
pub struct Join {
    pub flight: u64,
    /// Chunks that a guest waits for: these are handed over as soon as they arrive. With none, the
    /// reply comes when the trip has ended.
    pub urgent: Vec<Fingerprint>,
}

impl Method for Join {
    const NAME: &str = "link.join.v2";
    /// `None` if the trip has not asked for those chunks and now never will.
    type Reply = Option<Vec<(Fingerprint, Packed)>>;
}

/// Tells a link node what each disk of a transfer resembles.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub transfer: Transfer,
    pub plan: Vec<Planned>,
}

impl Method for Share {
    const NAME: &str = "link.share.v1";
    type Reply = ();
}

/// Makes something durable at this site. Closing the connection ends it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    pub transfer: Transfer,
    pub class: Class,
    pub part: Part,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Part {
    Chunks(Vec<Fingerprint>),
    /// As [`Part::Chunks`], for a caller whose transfer has no hold to end with.
    Lost(Vec<Fingerprint>),
    /// As [`Part::Chunks`], for a guest that has this many bytes of its profile to read first. They
    /// are left to staging while that goes on.
    Ahead(Vec<Fingerprint>, u64),
    /// Pages of one level, and nothing below them.
    Pages(Disk, u8, Vec<Placed>),
    /// The branches above these spans, and their leaves too if the site lacks at most this many.
    Map(Disk, Range<u64>, usize),
    /// These patches, and none of their chunks.
    PatchPages(Disk, Vec<Listed>),
    /// These bytes, in this order, and the pages that lead to them.
    Ranges(Disk, Vec<Range<u64>>),
    /// These patches and all their chunks. The patches are then sealed.
    Patches(Disk, Vec<Listed>),
    Leaves(Leaves),
    /// These disks' top pages, to learn which of them have changed little.
    Muster(Vec<Disk>),
    /// All of those disks, which are then sealed, but for any that differ more than it seemed.
    Convoy(Vec<Disk>),
}

/// Leaves to bring with all their chunks, and to seal. Nobody knows what a leaf lacks until it is
/// here, and one node must not be left with gigabytes, so it may hand them back.
#[derive(Clone, Serialize, Deserialize)]
pub struct Leaves {
    pub disk: Planned,
    /// In order of position.
    pub leaves: Vec<Placed>,
    /// The site has an earlier snapshot of the flock. Such a move is always coded in full.
    pub is_repeat: bool,
    /// Another node has the same task, and reports its progress.
    pub is_relief: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Done {
    /// For [`Part::Leaves`], with the bytes that they lacked.
    Whole(u64),
    /// Nothing was done, since this many of the leaves lack enough for one task already.
    TooMuch(usize),
    /// For [`Part::Muster`] and [`Part::Convoy`], whether it went well for each disk.
    Each(Vec<bool>),
}

impl Method for Task {
    const NAME: &str = "link.task.v3";
    type Reply = Result<Done, LinkError>;
}

/// Tells a link node of a transfer's precedence, which is otherwise normal.
#[derive(Serialize, Deserialize)]
pub struct Precede(pub Transfer, pub crate::Precedence);

impl Method for Precede {
    const NAME: &str = "link.precede.v1";
    type Reply = ();
}

/// Asks how a transfer stands at one link node.
#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub transfer: String,
    /// Whether it comes from whoever stages the transfer's boot sets.
    pub is_staging: bool,
    /// About how much of those, or else of the bulk, is still to cross. It orders the jobs.
    pub remaining_bytes: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Standing {
    /// Names this count. A node that restarts begins another.
    pub count: u64,
    pub stats: Stats,
    /// The part of its unfinished [`Part::Leaves`] that is durable already.
    pub ahead_bytes: u64,
    /// For staging, what the node has yet to ask for, unless it is still finding out.
    pub unasked_bytes: Option<u64>,
}

impl Method for Poll {
    const NAME: &str = "link.poll.v3";
    type Reply = Standing;
}

/// Asks the site's first link node for a part of the link from the site `from`.
#[derive(Serialize, Deserialize)]
pub struct Renew {
    pub from: Name,
    pub report: Report,
}

impl Method for Renew {
    const NAME: &str = "link.renew.v1";
    type Reply = Option<Lease>;
}

/// Asks the same node how fast the link from a site is.
#[derive(Serialize, Deserialize)]
pub struct GetRate(pub Name);

impl Method for GetRate {
    const NAME: &str = "link.rate.v2";
    /// The bytes a second if they are known, and how many jobs' boot sets share them.
    type Reply = Option<(f64, usize)>;
}

/// Has a link node hold back its guests' new reads from a site for a moment.
#[derive(Serialize, Deserialize)]
pub struct MakeWay(pub Name);

rpc::method!(MakeWay, "link.make-way.v1" -> ());

/// Passes a call on to a link node of another site.
#[derive(Serialize, Deserialize)]
pub struct Relay {
    pub site: Name,
    pub method: String,
    pub request: Bytes,
}

impl Method for Relay {
    const NAME: &str = "link.relay.v1";
    type Reply = Result<Bytes, RpcError>;
}

#[derive(Serialize, Deserialize)]
pub struct GetUsage;

impl Method for GetUsage {
    const NAME: &str = "link.usage.v1";
    type Reply = Usage;
}

/// Has a link node store its [tallies](crate::Tally) now.
#[derive(Serialize, Deserialize)]
pub struct StoreTallies;

rpc::method!(StoreTallies, "link.store-tallies.v1" -> ());
