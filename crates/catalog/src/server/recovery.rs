//! The rule that lets a voter come back with an old or empty disk. No I/O.
//!
//! Raft trusts a voter to remember its votes and the entries that it acknowledged, and a voter
//! cannot tell that it has forgotten. So after every start it abstains until it has polled its
//! peers, and from then on it acts as if it had made every promise that it might have made:
//!
//! 1. It follows no leader below the highest ballot reported, and votes only above that ballot.
//! 2. It votes only for a log at least as good as the best reported, its own candidacy included.
//! 3. A peer that did not answer may be counting a vote or an acknowledgement from before the
//!    restart. So the poll names the absent, and all who answer *doubt* them: they refuse a
//!    doubted peer until they have asked for its ballot, and if that ballot is the peer's own,
//!    they refuse it for good. A voter inherits the doubts of those that it polls.
//!
//! Every majority that includes this voter includes one who answered, so whatever its lost
//! promises were counted towards is either in the reports or can never be completed.
//!
//! That covers one voter that has forgotten without knowing it. Most know, by their
//! [mark](super::mark), and any number of those is covered too: nobody opens while a majority is
//! silent or has [lost more than the rest hold](holds_every_commit).
//!
//! A voter whose [memo](super::memo) proves that only its process ended can do without the poll.
//!
//! `site recover` names voters that will never answer. The poll then does without them, and so
//! trusts each of the rest to know what it has forgotten.
//!
//! Voters from before a restore take up the restored catalog's term as soon as it overrules them.
//! None votes for an old log under such a term, or the old catalog would outrank the restored one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::types::Id;
use crate::protocol::Ballot;

/// The last entry of a log. The default is the empty log, and a greater position is a better log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub ballot: Ballot,
    pub index: u64,
}

impl Position {
    /// Past every log.
    pub const UNKNOWN: Self =
        Self { ballot: Ballot { term: u64::MAX, candidate: u64::MAX }, index: u64::MAX };

    /// Whether `ballot` comes from a catalog that was restored after this log was written. A restore
    /// sets the term to its epoch, and no run of failed campaigns raises it as far.
    pub fn predates_restore_in(self, ballot: Ballot) -> bool {
        const CAMPAIGNS_MAX: u64 = 1_000_000;
        ballot.term.saturating_sub(self.ballot.term) > CAMPAIGNS_MAX
    }
}

/// What a node's Raft holds, whether or not it abstains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    pub vote: Ballot,
    pub log: Position,
    /// The voters as of that log: two sets while they are being changed, none on an empty disk.
    pub voters: Vec<BTreeSet<Id>>,
}

/// An answer to a poll.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub standing: Standing,
    pub ballot_floor: Ballot,
    pub doubted: BTreeSet<Id>,
    /// How far the sender's log may have reached before its start, until it has caught up.
    pub held: Position,
    /// The voters that an operator has given up.
    pub lost: BTreeSet<Id>,
}

/// Whether some voter that has reported holds every entry that these voters have committed. It does
/// if each majority has a member that has reported, and that never held more than one still does.
pub fn holds_every_commit<'a>(
    voters: &[BTreeSet<Id>],
    report_of: impl Fn(&Id) -> Option<&'a Report>,
) -> bool {
    let best = voters.iter().flatten().filter_map(&report_of).map(|it| it.standing.log).max();
    let may_have_had_more = |id: &&Id| report_of(id).is_none_or(|it| Some(it.held) > best);
    voters.iter().all(|set| set.iter().filter(may_have_had_more).count() <= set.len() / 2)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Abstaining,
    /// Ask the sender for its ballot, and pass it to [`Gate::resolve`] with this ticket.
    Doubted(u64),
    /// The sender should adopt this ballot, which ends its campaign or its lead.
    Overruled(Ballot),
    LogBehind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Too few answered.
    Wait,
    /// Enough answered. Poll again, naming these as absent.
    Name(BTreeSet<Id>),
    Open,
}

/// Stands between Raft and the network, in both directions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gate {
    ballot_floor: Ballot,
    /// `None` until a poll succeeds.
    log_floor: Option<Position>,
    /// That of the last run, if nothing was forgotten since.
    last_floor: Option<Position>,
    /// Whether the best log named this node as a voter.
    voter: bool,
    doubts: BTreeMap<Id, u64>,
    tickets: u64,
    /// See [`Report::held`].
    held: Position,
    lost: BTreeSet<Id>,
}

impl Gate {
    pub fn new(held: Position) -> Self {
        Self { held, ..Self::default() }
    }

    /// Keeps what the `last` run's gate promised. The disk must have all that that run stored.
    pub fn take_over(&mut self, last: Self, log: Position) {
        let held = if last.is_caught_up(log) { self.held } else { self.held.max(last.held) };
        let last_floor = last.log_floor.or(last.last_floor);
        *self = Self { log_floor: None, last_floor, held, lost: BTreeSet::new(), ..last };
    }

    /// Opens as the gate that this one took over from, if any was open. Returns whether it did.
    pub fn resume(&mut self) -> bool {
        let can = !self.is_open() && self.last_floor.is_some();
        self.log_floor = self.log_floor.or(self.last_floor.take());
        can
    }

    /// Has polls do without these voters, both this node's and those that it answers.
    pub fn give_up(&mut self, lost: BTreeSet<Id>) {
        self.lost = lost;
    }

    pub fn has_given_up(&self, node: &Id) -> bool {
        self.lost.contains(node)
    }

    /// Call this *before* reading the standing for a report, and check a request with the gate
    /// again *after* Raft has handled it. Then each promise is either reported or withheld.
    pub fn doubt(&mut self, me: Id, absent: &BTreeSet<Id>) {
        for &peer in absent.iter().filter(|&&peer| peer != me) {
            self.tickets += 1;
            self.doubts.insert(peer, self.tickets);
        }
    }

    pub fn report(&self, standing: Standing) -> Report {
        Report {
            held: if self.is_caught_up(standing.log) { Position::default() } else { self.held },
            standing,
            ballot_floor: self.ballot_floor,
            doubted: self.doubts.keys().copied().collect(),
            lost: self.lost.clone(),
        }
    }

    /// Takes a doubted peer's vote. An answer to a question asked before the latest doubt is stale.
    pub fn resolve(&mut self, peer: Id, ticket: u64, vote: Ballot) {
        if self.doubts.get(&peer) == Some(&ticket) {
            self.doubts.remove(&peer);
            if vote.candidate == peer {
                self.ballot_floor =
                    self.ballot_floor.max(Ballot { term: vote.term + 1, candidate: 0 });
            }
        }
    }

    /// Weighs the `reports` of one poll that named `absent`. `seeds` are the voters as this node
    /// last saved them outside its data folder.
    ///
    /// A later poll replaces the log floor, even with a lower one: the best log may have ended in
    /// entries that were never committed, on a node that has since died.
    pub fn judge(
        &mut self,
        me: Id,
        own: &Standing,
        seeds: &BTreeSet<Id>,
        absent: &BTreeSet<Id>,
        reports: &BTreeMap<Id, Report>,
    ) -> Verdict {
        let standings = || reports.values().map(|report| &report.standing).chain([own]);
        let best = standings().max_by_key(|standing| standing.log).unwrap_or(own);
        // A disk from the site's first minutes says that there is nobody to ask.
        let alone = best.voters.iter().flatten().all(|&voter| voter == me);
        let mine = self.report(own.clone());
        let report_of = |voter: &Id| if *voter == me { Some(&mine) } else { reports.get(voter) };
        let is_lost =
            |id: &Id| !alone && reports.values().chain([&mine]).any(|it| it.lost.contains(id));
        let mut missing = BTreeSet::new();
        for voters in
            best.voters.iter().chain(alone.then_some(seeds).filter(|seeds| !seeds.is_empty()))
        {
            let unheard = || voters.iter().copied().filter(|voter| !reports.contains_key(voter));
            let awaited = || unheard().filter(|voter| !is_lost(voter));
            if awaited().count() > voters.len() / 2 && awaited().any(|voter| voter != me) {
                return Verdict::Wait;
            }
            missing.extend(unheard().filter(|&voter| voter != me));
        }
        if best.voters.is_empty() || !holds_every_commit(&best.voters, report_of) {
            return Verdict::Wait;
        }
        if !missing.is_subset(absent) {
            return Verdict::Name(missing);
        }
        let floors = reports.values().map(|report| report.ballot_floor);
        self.ballot_floor = standings()
            .map(|standing| standing.vote)
            .chain(floors)
            .fold(self.ballot_floor, Ballot::max);
        (self.log_floor, self.last_floor) = (Some(best.log), None);
        self.voter = best.voters.iter().any(|voters| voters.contains(&me));
        missing.extend(reports.values().flat_map(|report| &report.doubted));
        self.doubt(me, &missing);
        Verdict::Open
    }

    /// Whether this node may acknowledge a leader's entries, snapshots and heartbeats.
    pub fn admit_leader(&self, ballot: Ballot) -> Result<(), Refusal> {
        if self.log_floor.is_none() {
            Err(Refusal::Abstaining)
        } else if ballot < self.ballot_floor {
            Err(Refusal::Overruled(self.ballot_floor))
        } else {
            self.doubts
                .get(&ballot.candidate)
                .map_or(Ok(()), |&ticket| Err(Refusal::Doubted(ticket)))
        }
    }

    /// Whether this node may vote for a candidate, which may be itself.
    pub fn admit_candidate(&self, ballot: Ballot, log: Position) -> Result<(), Refusal> {
        self.admit_leader(ballot)?;
        if ballot == self.ballot_floor {
            // A former leader must not lead again under a ballot whose entries it has forgotten.
            Err(Refusal::Overruled(ballot))
        } else if self.is_caught_up(log) && !log.predates_restore_in(ballot) {
            Ok(())
        } else {
            Err(Refusal::LogBehind)
        }
    }

    pub fn is_open(&self) -> bool {
        self.log_floor.is_some()
    }

    pub fn is_voter(&self) -> bool {
        self.voter
    }

    pub fn is_caught_up(&self, log: Position) -> bool {
        self.log_floor.is_some_and(|floor| log >= floor)
    }
}
