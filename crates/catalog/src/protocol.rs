//! What clients and voters say to each other.
//!
//! A *revision* is the index of a Raft entry, and names the catalog's state just after it.

use std::time::Duration;

use bytes::Bytes;
use format::Name;
use rpc::{Method, Peer, RpcError};
use serde::{Deserialize, Serialize};

/// A reply stops growing past this, and the client asks for the rest.
pub const PAGE_BYTES: usize = 4 << 20;
/// The most that one transaction may read-check and write. With the [`PAGE_BYTES`] of entries that
/// may go before it in one message between voters, it fits in a frame.
pub const CHANGE_BYTES_MAX: usize = 35 << 20;
/// How long the leader keeps a long poll that has no news.
pub const LONG_POLL: Duration = Duration::from_secs(15);
/// How long a follower keeps a [`Find`] while it knows no newer leader.
pub const FIND_WAIT: Duration = Duration::from_millis(400);
/// How long a voter that is behind keeps a [`CaughtUp`].
pub const CATCH_UP_WAIT: Duration = Duration::from_secs(1);
pub const VOTERS_MAX: usize = 5;
pub const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// How often a node asks others whether the catalog has been restored.
pub const SEEK_PERIOD: Duration = Duration::from_secs(5);

/// One candidate's campaign, and its time as leader if it wins. Later ballots overrule earlier ones.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub term: u64,
    pub candidate: u64,
}

impl Ballot {
    /// Whether a node that follows `known`, and knows of this restore, may follow this leader.
    pub fn displaces(self, known: Option<Self>, restore: u64) -> bool {
        self.term >= restore && Some(self) >= known
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub ballot: Ballot,
    pub peer: Peer,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    /// When this set was chosen; the highest is the newest.
    pub revision: u64,
    pub peers: Vec<Peer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The revision that last wrote it.
    pub version: u64,
    pub value: Bytes,
}

/// The request had no effect. Find the leader and send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotLeader;

/// The revision asked for is older than the history that the leader keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expired;

/// Asks any catalog node who leads. The leader answers at once; others wait for a newer ballot.
#[derive(Serialize, Deserialize)]
pub struct Find {
    pub known: Option<Ballot>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub leader: Option<Leader>,
    pub voters: Voters,
}

impl Sighting {
    /// A term or revision of the latest epoch that it tells of.
    pub fn highest(&self) -> u64 {
        self.leader.iter().map(|it| it.ballot.term).fold(self.voters.revision, u64::max)
    }
}

rpc::method!(Find, "catalog.find.v1" -> Sighting);

/// Asks a node of any role which leader it follows, and for the latest restore that it knows of.
#[derive(Serialize, Deserialize)]
pub struct Following;

rpc::method!(Following, "catalog.following.v1" -> (Sighting, u64));

/// Has a catalog node pass a call on to the leader, once. An error says what became of that call.
#[derive(Serialize, Deserialize)]
pub struct Relay {
    pub leader: Peer,
    pub method: String,
    pub request: Bytes,
}

rpc::method!(Relay, "catalog.relay.v1" -> Result<Bytes, RpcError>);

/// Asks a voter whether it may vote, and has applied this revision.
#[derive(Serialize, Deserialize)]
pub struct CaughtUp(pub u64);

rpc::method!(CaughtUp, "catalog.caught-up.v1" -> bool);

/// Reads at revision `at`, or else at one that includes every transaction acknowledged so far.
#[derive(Serialize, Deserialize)]
pub struct Read {
    pub turn: Turn,
    pub at: Option<u64>,
    /// Without `at`, any revision from this on will do.
    pub not_before: Option<u64>,
    pub query: Query,
    /// For each key, the version that the client has. Such a row comes without its value.
    pub held: Vec<Option<u64>>,
}

impl Read {
    pub fn new(turn: Turn, at: Option<u64>, query: Query) -> Self {
        Self { turn, at, not_before: None, query, held: Vec::new() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// In ascending order.
    Keys(Vec<String>),
    Prefix {
        prefix: String,
        after: Option<String>,
    },
}

impl Query {
    /// About how many of the smallest reads it is worth.
    pub fn cost(&self) -> usize {
        match self {
            Self::Keys(keys) => 1 + keys.len() / 16,
            Self::Prefix { .. } => 2,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<R = Row> {
    pub revision: u64,
    /// In key order, and only those that exist.
    pub rows: Vec<(String, R)>,
    /// Keys after the last row were left out.
    pub more: bool,
}

rpc::method!(Read, "catalog.read.v2" -> Answer<Result<Page, Expired>>);

/// Tells the copies of one transaction from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// Drawn at random by each client.
    pub client: u64,
    pub number: u64,
    /// The client will not ask again about any with a lower number.
    pub first_open: u64,
}

/// A transaction: applied if all that it read is unchanged. The log stores it like this too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// `None` if it is sent only once, or a repeat would do no harm.
    pub origin: Option<Origin>,
    /// A revision from before this was first sent. Any earlier copy was applied after it.
    pub base: u64,
    /// Each key's version, or `None` if it was absent.
    pub keys: Vec<(String, Option<u64>)>,
    /// Each prefix's count of rows at `base`.
    pub prefixes: Vec<(String, u64)>,
    /// `None` deletes.
    pub writes: Vec<(String, Option<Bytes>)>,
}

impl Commit {
    pub fn bytes(&self) -> usize {
        let checks =
            self.keys.iter().map(|(key, _)| key).chain(self.prefixes.iter().map(|(key, _)| key));
        let writes =
            self.writes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        checks.map(String::len).chain(writes).map(|bytes| bytes + 16).sum()
    }

    /// About how many of the smallest transactions it is worth.
    pub fn cost(&self) -> usize {
        let listed: u64 = self.prefixes.iter().map(|(_, rows)| rows / 1024).sum();
        1 + self.bytes() / 4096 + (self.keys.len() + self.writes.len()) / 16 + listed as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Applied,
    /// No copy of this transaction was or ever will be applied.
    Conflict,
    /// This copy was not applied, and the catalog no longer remembers whether an earlier one was.
    Forgotten,
}

#[derive(Serialize, Deserialize)]
pub struct Submit {
    pub turn: Turn,
    pub commit: Commit,
    /// See [`crate::Txn::require_second_copy`].
    pub needs_copy: bool,
}

impl Method for Submit {
    const NAME: &'static str = "catalog.commit.v1";
    /// With the entry's revision. `None` if the leader lost its place after logging the entry.
    type Reply = Answer<Option<(Outcome, u64)>>;
}

/// Asks the leader whether enough storage nodes vouch for it from now on.
#[derive(Serialize, Deserialize)]
pub struct IsVouchedFor;

rpc::method!(IsVouchedFor, "catalog.is-vouched-for.v1" -> Result<bool, NotLeader>);

/// Tells a voter that the leader with this ballot keeps a guest waiting, and is late with a ping.
#[derive(Serialize, Deserialize)]
pub struct Suspect(pub Ballot);

rpc::method!(Suspect, "catalog.suspect.v1" -> ());

/// A long poll for changes under a prefix.
#[derive(Serialize, Deserialize)]
pub struct Watch {
    pub prefix: String,
    pub after: u64,
}

/// The latest value of each key that changed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta<V = Bytes> {
    pub revision: u64,
    pub changes: Vec<(String, Option<V>)>,
}

rpc::method!(Watch, "catalog.watch.v1" -> Result<Result<Delta, Expired>, NotLeader>);

/// Asks for the changes under a prefix, up to every transaction acknowledged so far.
#[derive(Serialize, Deserialize)]
pub struct Refresh {
    pub turn: Turn,
    pub prefix: String,
    pub after: u64,
}

rpc::method!(Refresh, "catalog.refresh.v1" -> Answer<Result<Delta, Expired>>);

/// The caller is up until these stop or their connection closes.
#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    pub voters_revision: u64,
}

impl Method for Heartbeat {
    const NAME: &'static str = "catalog.heartbeat.v2";
    /// The voters, if the sender's are out of date.
    type Reply = Result<Option<Voters>, NotLeader>;
}

/// A long poll for nodes going up and down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub ballot: Ballot,
    pub after: u64,
}

/// A node that is not named keeps its last state, so a new leader's ignorance changes nothing.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresenceDelta {
    pub next: Presence,
    pub changes: Vec<(Name, bool)>,
}

rpc::method!(Presence, "catalog.presence.v1" -> Result<PresenceDelta, NotLeader>);

/// Whose turn comes first when the catalog is busy. Each keeps a share, so none starves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// What a guest's write waits for, such as a new segment of its journal.
    Guest,
    #[default]
    Ordinary,
    /// What nobody waits for: checkpoints of profiles, progress, collection and upkeep.
    Background,
}

impl Priority {
    pub(crate) const COUNT: usize = 3;
}

/// Where a request stands in line.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Turn {
    pub priority: Priority,
    /// Its transaction has been served before.
    pub has_begun: bool,
}

/// This copy of the request had no effect. Pause, and send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busy;

/// To a request that takes its [`Turn`].
pub type Answer<T> = Result<Result<T, Busy>, NotLeader>;
