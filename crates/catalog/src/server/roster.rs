//! Who should vote. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rpc::Peer;

use super::types::Id;
use crate::protocol::VOTERS_MAX;

/// A dead voter keeps its seat while fewer than this many others would remain: it is more likely
/// to return than the site is to be better off without it.
const VOTERS_MIN: usize = 3;

/// How many vote, given whether each node that could [is preferred](Candidate::is_preferred).
///
/// A second or fourth voter would be one more that can fail, with no more failures survived. So
/// two vote only if the operator has chosen both.
pub fn seats(are_preferred: impl Iterator<Item = bool>) -> usize {
    match Vec::from_iter(are_preferred.take(VOTERS_MAX))[..] {
        [true, true] => 2,
        [] | [_] | [_, _] => 1,
        [_, _, _] | [_, _, _, _] => VOTERS_MIN,
        _ => VOTERS_MAX,
    }
}

/// A node that can vote, and is not draining.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub peer: Peer,
    pub rack: String,
    pub health: Health,
    /// It has the catalog role.
    pub is_preferred: bool,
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
    pub draining: BTreeSet<Id>,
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
        // A lone voter's log would die with it, so the other node keeps a copy.
        let is_kept = |id: &Id| {
            wanted.contains(id) || (self.seats() == 1 && self.candidates.contains_key(id))
        };
        if let Some(&id) = self.members.keys().find(|id| !self.voters.contains(id) && !is_kept(id))
        {
            return Some(Step::DropLearner(id));
        }
        for (id, Candidate { peer, health, .. }) in &self.candidates {
            let is_due = is_kept(id) && *health == Health::Up;
            if self.members.get(id).map_or(is_due, |known| known != peer) {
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
        // So does one that drains, if its successor has yet to start and too few would be left.
        let draining = &(&(&self.voters & &self.draining) & &self.caught_up) - &voters;
        let dead = self.voters.iter().filter(|id| self.health(id) == Some(Health::Dead));
        let lacking = VOTERS_MIN.min(self.seats()).saturating_sub(voters.len());
        voters.extend(dead.chain(&draining).take(lacking));
        if let Some(early) = self.one_too_early(&voters, &wanted) {
            voters.remove(&early);
        }
        let has_quorum = voters.intersection(&self.caught_up).count() > voters.len() / 2;
        (voters != self.voters && has_quorum).then_some(Step::SetVoters(voters))
    }

    /// Seats fill two at a time. A second voter by itself would stop the catalog by stopping, so it
    /// only keeps a copy for as long as a third may come.
    fn one_too_early(&self, next: &BTreeSet<Id>, wanted: &BTreeSet<Id>) -> Option<Id> {
        let is_chosen = |id| self.candidates.get(id).is_some_and(|it| it.is_preferred);
        let is_awaited = |id: &Id| match self.health(id) {
            _ if next.contains(id) => false,
            Some(Health::Away) => !next.iter().all(is_chosen),
            _ => wanted.contains(id),
        };
        let is_early = next.len() > self.voters.len()
            && next.len().is_multiple_of(2)
            && self.candidates.keys().any(is_awaited);
        let newcomer = next.difference(&self.voters).next().copied().filter(|_| is_early)?;
        // The one that waits is the one that fills a seat worst, whichever caught up first.
        let seated = next & wanted;
        let may_wait = |id: &Id| *id != self.leader && self.caught_up.contains(id);
        let order = |id: &Id| (self.drawback(id, &seated), !self.voters.contains(id), Reverse(*id));
        seated.iter().copied().filter(may_wait).max_by_key(order).or(Some(newcomer))
    }

    /// Whether a learner is to vote once it has caught up.
    pub fn is_changing(&self) -> bool {
        !self.wanted().is_subset(&(&self.voters | &self.caught_up))
    }

    pub fn is_short_of_candidates(&self) -> bool {
        self.candidates.values().filter(|it| it.health == Health::Up).count() < self.seats()
    }

    fn seats(&self) -> usize {
        seats(self.candidates.values().map(|candidate| candidate.is_preferred))
    }

    fn health(&self, id: &Id) -> Option<Health> {
        // A voter that answers Raft is doing its job, whatever has become of its heartbeats.
        self.candidates.get(id).map(|candidate| match candidate.health {
            Health::Dead if self.caught_up.contains(id) => Health::Away,
            health => health,
        })
    }

    /// The voters that may stay, then spares: first learners, then those in the emptiest racks.
    /// Seats that are all taken and could be better filled change hands one at a time.
    fn wanted(&self) -> BTreeSet<Id> {
        let stays = |id: &&Id| matches!(self.health(id), Some(Health::Up | Health::Away));
        let mut wanted: BTreeSet<Id> = self.voters.iter().filter(stays).copied().collect();
        let seats = self.seats();
        while wanted.len() > seats {
            let order = |id: &Id| (!self.caught_up.contains(id), self.turn_to_go(id, &wanted));
            wanted.iter().copied().max_by_key(order).map(|id| wanted.remove(&id));
        }
        if wanted.len() == seats
            && let Some(leaving) = self.one_too_many_away(&wanted)
        {
            wanted.remove(&leaving);
        } else if wanted.len() == seats
            && let Some((leaving, coming)) = self.trade(&wanted)
        {
            wanted.remove(&leaving);
            wanted.insert(coming);
        }
        while wanted.len() < seats {
            let order = |id: &Id| (!self.members.contains_key(id), self.drawback(id, &wanted));
            match self.spares(&wanted).min_by_key(order) {
                Some(id) => wanted.insert(id),
                None => break,
            };
        }
        wanted
    }

    /// With two voters away, as a rack's may be, one more failure would stop the catalog. So one of
    /// them gives its seat to a spare without waiting.
    fn one_too_many_away(&self, seated: &BTreeSet<Id>) -> Option<Id> {
        let away = || seated.iter().copied().filter(|id| self.health(id) == Some(Health::Away));
        away().nth(1).and(self.spares(seated).next())?;
        away().max_by_key(|id| (!self.caught_up.contains(id), self.turn_to_go(id, seated)))
    }

    /// A voter that should give its seat to a spare that would fill it better, and that spare.
    fn trade(&self, seated: &BTreeSet<Id>) -> Option<(Id, Id)> {
        // One that is away keeps its seat.
        let present = seated.iter().filter(|id| self.health(id) == Some(Health::Up));
        let trades = present.filter_map(|&leaving| {
            let rest = seated - &BTreeSet::from([leaving]);
            let drawback = |id: &Id| self.drawback(id, &rest);
            let better = self.spares(seated).filter(|spare| drawback(spare) < drawback(&leaving));
            Some((leaving, better.min_by_key(|id| (!self.members.contains_key(id), drawback(id)))?))
        });
        trades.max_by_key(|(leaving, _)| self.turn_to_go(leaving, seated))
    }

    /// Of equals the leader goes last, to spare an election.
    fn turn_to_go(&self, id: &Id, seated: &BTreeSet<Id>) -> impl Ord + use<> {
        (self.drawback(id, seated), *id != self.leader)
    }

    fn spares<'a>(&'a self, seated: &'a BTreeSet<Id>) -> impl Iterator<Item = Id> + 'a {
        let up = self.candidates.iter().filter(|(_, spare)| spare.health == Health::Up);
        up.map(|(&id, _)| id).filter(|id| !seated.contains(id))
    }

    /// First how many other voters would fail with its rack, and then whether it lacks the role.
    /// A node with no rack is one by itself, as it is for chunks.
    fn drawback(&self, id: &Id, seated: &BTreeSet<Id>) -> (usize, bool) {
        let Candidate { rack, is_preferred, .. } = &self.candidates[id];
        let beside = seated.iter().filter(|&it| it != id && self.candidates[it].rack == *rack);
        (if rack.is_empty() { 0 } else { beside.count() }, !is_preferred)
    }
}
