//! What a site's own nodes ask of its link nodes.

use std::ops::Range;

use bytes::Bytes;
use format::{Fingerprint, Name, Packed, Root};
use rpc::{Method, RpcError};
use serde::{Deserialize, Serialize};
use site::Holder;

use crate::maps::{Listed, Placed};
use crate::wire::Disk;
use crate::{Class, Guide, LinkError, Stats, Transfer, Usage};

/// On whose behalf, and how urgently.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub transfer: Transfer,
    pub class: Class,
}

/// Fetches chunks that a guest waits for. The reply does not wait until they are durable.
#[derive(Serialize, Deserialize)]
pub struct Demand {
    pub transfer: Transfer,
    pub ids: Vec<Fingerprint>,
}

impl Method for Demand {
    const NAME: &str = "link.demand.v1";
    type Reply = Result<Vec<Packed>, LinkError>;
}

/// Where a guest has missed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Miss {
    /// The disk's root as it arrived.
    pub root: Root,
    pub read: Range<u64>,
    pub guide: Guide,
}

/// As [`Demand`], and has the data around the miss come next.
#[derive(Serialize, Deserialize)]
pub struct Fault {
    pub demand: Demand,
    pub miss: Miss,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Brought {
    pub demanded: Vec<Packed>,
    /// The data that the read will need once it has the page that it demanded.
    pub following: Vec<(Fingerprint, Packed)>,
    pub behind: Vec<Behind>,
}

/// Chunks that cross in the same trip as a read's own, and may be read next.
#[derive(Serialize, Deserialize)]
pub struct Behind {
    pub holder: Holder,
    pub ids: Vec<Fingerprint>,
}

impl Method for Fault {
    const NAME: &str = "link.fault.v4";
    type Reply = Result<Brought, LinkError>;
}

/// Names for each disk another that has most of its chunks, though it may not be here yet either.
#[derive(Serialize, Deserialize)]
pub struct Likeness {
    pub transfer: Transfer,
    pub likes: Vec<(Root, Root)>,
}

impl Method for Likeness {
    const NAME: &str = "link.likeness.v1";
    type Reply = ();
}

/// Makes part of a disk durable at this site. Closing the connection ends it.
#[derive(Serialize, Deserialize)]
pub struct Task {
    pub order: Order,
    pub part: Part,
}

#[derive(Serialize, Deserialize)]
pub enum Part {
    Chunks(Vec<Fingerprint>),
    /// Pages of one level, and nothing below them.
    Pages(Disk, u8, Vec<Placed>),
    /// These bytes, in this order, and the pages that lead to them.
    Ranges(Disk, Vec<Range<u64>>),
    /// Every branch, and every leaf too if the site lacks at most this many.
    Map(Disk, u32),
    /// As [`Part::Chunks`], for a guest that has this many bytes of its profile to read first. They
    /// are left to staging while that goes on.
    Ahead(Vec<Fingerprint>, u64),
    /// These patches and all their chunks. The patches are then sealed.
    Patches(Disk, Vec<Listed>),
}

impl Method for Task {
    const NAME: &str = "link.task.v2";
    /// How many bytes of data the site lacked.
    type Reply = Result<u64, LinkError>;
}

/// Makes the leaves of these spans durable, and nothing below them. Closing the connection ends it.
#[derive(Serialize, Deserialize)]
pub struct Leafage {
    pub order: Order,
    pub disk: Disk,
    pub spans: Range<u64>,
}

impl Method for Leafage {
    const NAME: &str = "link.leafage.v1";
    type Reply = Result<(), LinkError>;
}

/// Brings and seals as many of the first leaves as it takes to lack `lacking_bytes_max`.
/// Nobody knows what a leaf lacks until it is here, and one node must not be left with gigabytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Complete {
    pub order: Order,
    pub disk: Disk,
    /// In order of position.
    pub leaves: Vec<Placed>,
    pub lacking_bytes_max: u64,
    /// The basis is another clone, and so has data of its own where this disk has.
    pub basis_is_sibling: bool,
    /// The site has an earlier snapshot of the flock. Such a move is always coded in full.
    pub is_repeat: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Completed {
    /// At least one.
    pub leaves: usize,
    pub lacking_bytes: u64,
}

impl Method for Complete {
    const NAME: &str = "link.complete.v2";
    type Reply = Result<Completed, LinkError>;
}

/// Asks how a transfer stands at one link node.
#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub transfer: String,
    /// From whoever walks it: about how much is still to cross, which orders it among the others.
    pub remaining_bytes: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Standing {
    /// Names this count. A node that restarts begins another.
    pub count: u64,
    pub stats: Stats,
    /// The part of its unfinished [`Complete`] tasks that is durable already.
    pub ahead_bytes: u64,
}

impl Method for Poll {
    const NAME: &str = "link.poll.v2";
    type Reply = Standing;
}

/// Asks how much of a transfer's boot set one link node has yet to ask for.
#[derive(Serialize, Deserialize)]
pub struct Unasked {
    pub transfer: String,
    /// What all the link nodes answered last time, which orders this boot set among others.
    pub total_bytes: Option<u64>,
}

impl Method for Unasked {
    const NAME: &str = "link.unasked.v1";
    /// `None` while the node is finding out.
    type Reply = Option<u64>;
}

/// Waits on another fetch's claims.
#[derive(Serialize, Deserialize)]
pub struct Join {
    pub flight: u64,
    /// Chunks that a guest waits for: these are handed over as soon as they arrive. With none, the
    /// reply comes when the fetch has ended.
    pub urgent: Vec<Fingerprint>,
}

impl Method for Join {
    const NAME: &str = "link.join.v1";
    type Reply = Vec<(Fingerprint, Packed)>;
}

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

/// Asks the node that paces for the bytes a second that bulk from a site can expect.
#[derive(Serialize, Deserialize)]
pub struct GetRate(pub Name);

impl Method for GetRate {
    const NAME: &str = "link.rate.v1";
    type Reply = Option<f64>;
}

/// As [`GetRate`], for one of the boot sets that are being staged.
#[derive(Serialize, Deserialize)]
pub struct GetBootRate(pub Name);

impl Method for GetBootRate {
    const NAME: &str = "link.boot-rate.v1";
    type Reply = Option<f64>;
}
