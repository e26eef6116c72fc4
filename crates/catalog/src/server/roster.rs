//! Who should vote. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use rpc::Peer;

use super::types::Id;
use crate::protocol::VOTERS_MAX;

/// A dead voter keeps its seat while fewer than this many others would remain: it is more likely
/// to return than the site is to be better off without it.
const VOTERS_MIN: usize = 3;

/// A node whose record gives it the catalog role, and that is not draining.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub peer: Peer,
    pub rack: String,
    pub health: Health,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Up,
    /// Down for a short while, or for maintenance. It keeps a seat but is not given one.
    Away,
    Dead,
}

#[derive(Clone, Debug, Default)]
pub struct Roster {
    pub leader: Id,
    pub voters: BTreeSet<Id>,
    /// Voters and learners.
    pub members: BTreeMap<Id, Peer>,
    /// Members that answer the leader and hold nearly all of its log.
    pub caught_up: BTreeSet<Id>,
    pub candidates: BTreeMap<Id, Candidate>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Adds a learner, or changes a member's address.
    SetNode(Id, Peer),
    DropLearner(Id),
    SetVoters(BTreeSet<Id>),
}

impl Roster {
    pub fn next_step(&self) -> Option<Step> {
        let wanted = self.wanted();
        if let Some(&id) =
            self.members.keys().find(|id| !self.voters.contains(id) && !wanted.contains(id))
        {
            return Some(Step::DropLearner(id));
        }
        for (id, Candidate { peer, .. }) in &self.candidates {
            if self.members.get(id).map_or(wanted.contains(id), |known| known != peer) {
                return Some(Step::SetNode(*id, peer.clone()));
            }
        }
        let ready = |id: &Id| self.voters.contains(id) || self.caught_up.contains(id);
        let mut voters: BTreeSet<Id> = wanted.iter().copied().filter(ready).collect();
        // A live voter that is leaving stays until its successor is ready.
        let pending = wanted.len() - voters.len();
        let leaving =
            self.voters.iter().filter(|id| !wanted.contains(id) && self.caught_up.contains(id));
        voters.extend(leaving.take(pending));
        let dead = self.voters.iter().filter(|id| self.health(id) == Some(Health::Dead));
        voters.extend(dead.take(VOTERS_MIN.saturating_sub(voters.len())));
        let has_quorum = voters.intersection(&self.caught_up).count() > voters.len() / 2;
        (voters != self.voters && has_quorum).then_some(Step::SetVoters(voters))
    }

    fn health(&self, id: &Id) -> Option<Health> {
        // A voter that answers Raft is doing its job, whatever has become of its heartbeats.
        self.candidates.get(id).map(|candidate| match candidate.health {
            Health::Dead if self.caught_up.contains(id) => Health::Away,
            health => health,
        })
    }

    /// The voters that may stay, then spares: first learners, then those in the emptiest racks.
    /// Seats that are all taken and unevenly spread change hands one at a time.
    fn wanted(&self) -> BTreeSet<Id> {
        let stays = |id: &&Id| matches!(self.health(id), Some(Health::Up | Health::Away));
        let mut wanted: BTreeSet<Id> = self.voters.iter().filter(stays).copied().collect();
        if wanted.len() == VOTERS_MAX
            && let Some((leaving, coming)) = self.trade(&wanted)
        {
            wanted.remove(&leaving);
            wanted.insert(coming);
        }
        while wanted.len() < VOTERS_MAX {
            let order = |id: &Id| (!self.members.contains_key(id), self.in_rack_of(id, &wanted));
            match self.spares(&wanted).min_by_key(order) {
                Some(id) => wanted.insert(id),
                None => break,
            };
        }
        wanted
    }

    /// A voter that should give its seat to a spare in an emptier rack, and that spare.
    fn trade(&self, seated: &BTreeSet<Id>) -> Option<(Id, Id)> {
        let crowd = |id: &Id| self.in_rack_of(id, seated);
        // One that is away keeps its seat. Of equals the leader goes last, to spare an election.
        let present = seated.iter().filter(|id| self.health(id) == Some(Health::Up));
        let leaving = *present.max_by_key(|&id| (crowd(id), *id != self.leader))?;
        let better = self.spares(seated).filter(|spare| crowd(spare) + 1 < crowd(&leaving));
        Some((leaving, better.min_by_key(|id| (!self.members.contains_key(id), crowd(id)))?))
    }

    fn spares<'a>(&'a self, seated: &'a BTreeSet<Id>) -> impl Iterator<Item = Id> + 'a {
        let up = self.candidates.iter().filter(|(_, spare)| spare.health == Health::Up);
        up.map(|(&id, _)| id).filter(|id| !seated.contains(id))
    }

    fn in_rack_of(&self, id: &Id, seated: &BTreeSet<Id>) -> usize {
        let rack = &self.candidates[id].rack;
        seated.iter().filter(|other| self.candidates[other].rack == *rack).count()
    }
}
