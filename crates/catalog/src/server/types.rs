//! The types that openraft is given, and their plain equivalents.

use std::fmt;
use std::sync::Arc;

use format::Name;
use openraft::type_config::alias;
use rpc::Peer;
use serde::{Deserialize, Serialize};

use super::recovery::{Position, Standing};
use crate::protocol::{Ballot, Commit, Outcome, Voters};

openraft::declare_raft_types!(
    pub Types:
        D = Batch,
        R = Vec<Outcome>,
        Node = Peer,
);

pub type Raft = openraft::Raft<Types, super::machine::Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::StoredMembershipOf<Types>;

/// A node's number in Raft. It follows from the name, so a wiped node comes back as itself.
pub type Id = u64;

pub fn id_of(name: &Name) -> Id {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

pub fn ballot_of(vote: &Vote) -> Ballot {
    Ballot { term: vote.leader_id.term, candidate: vote.leader_id.node_id }
}

/// A vote that has not won. Adopting it binds a node to the ballot without naming a leader.
pub fn vote_for(ballot: Ballot) -> Vote {
    Vote::new(ballot.term, ballot.candidate)
}

pub fn position_of(log_id: Option<&LogId>) -> Position {
    log_id.map_or_else(Position::default, |log_id| Position {
        ballot: Ballot { term: log_id.leader_id.term, candidate: log_id.leader_id.node_id },
        index: log_id.index,
    })
}

/// With the addresses of the voters and learners.
pub fn standing_of(
    vote: &Vote,
    last: Option<&LogId>,
    members: &openraft::Membership<Id, Peer>,
) -> (Standing, Vec<Peer>) {
    let voters = members.get_joint_config().iter().filter(|set| !set.is_empty()).cloned().collect();
    let standing = Standing { vote: ballot_of(vote), log: position_of(last), voters };
    (standing, members.nodes().map(|(_, peer)| peer.clone()).collect())
}

pub fn voters_of(membership: &Membership) -> Voters {
    let mut peers: Vec<Peer> =
        membership.voter_ids().filter_map(|id| membership.get_node(&id).cloned()).collect();
    peers.sort();
    Voters { revision: position_of(membership.log_id().as_ref()).index, peers }
}

/// The transactions of one entry of the log, which are applied in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch(pub Arc<[Commit]>);

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} transactions", self.0.len())
    }
}
