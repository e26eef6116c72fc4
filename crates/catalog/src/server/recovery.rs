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
//! A voter that has set its file aside as unreadable may yet get it back. Until it has caught up it
//! reports that it doubts itself. It and all who hear that abstain while most voters are like it,
//! empty, still refilling an empty disk or silent, since that file may then have the only copy of an entry.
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
    /// Whether `ballot` comes from a catalog that was restored after this log was written. A restore
    /// sets the term to the time in microseconds, and no run of failed campaigns raises it as far.
    pub fn predates_restore_in(self, ballot: Ballot) -> bool {
        const CAMPAIGNS_MAX: u64 = 1_000_000;
        ballot.term.saturating_sub(self.ballot.term) > CAMPAIGNS_MAX
    }

    /// While the counters are ahead of the clock, two restores differ by only 1,000 terms a second.
    /// Failed campaigns can add as many, so only a node that has heard of the restore can tell.
    pub fn may_predate_restore_in(self, ballot: Ballot) -> bool {
        const CAMPAIGNS_USUAL_MAX: u64 = 100;
        ballot.term.saturating_sub(self.ballot.term) > CAMPAIGNS_USUAL_MAX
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
    /// Includes the sender if it lacks a file. That costs a reader on 0.6.0 at most an election.
    /// Includes the complement of its id, which is no node's, while it refills an empty disk.
    pub doubted: BTreeSet<Id>,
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

/// Stands between Raft and the network, in both directions. It lasts for one run of the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gate {
    ballot_floor: Ballot,
    /// `None` until a poll succeeds.
    log_floor: Option<Position>,
    /// Whether the best log named this node as a voter.
    voter: bool,
    doubts: BTreeMap<Id, u64>,
    tickets: u64,
    /// This node's own id, while a file that it has set aside may hold more than its log.
    lacks_a_file: Option<Id>,
    /// The complement of that id, from a start on an empty disk until it has caught up.
    refills: Option<Id>,
}

impl Gate {
    pub fn new(me: Id, lacks_a_file: bool, refills: bool) -> Self {
        Self {
            lacks_a_file: lacks_a_file.then_some(me),
            refills: refills.then_some(!me),
            ..Self::default()
        }
    }

    /// Call this *before* reading the standing for a report, and check a request with the gate
    /// again *after* Raft has handled it. Then each promise is either reported or withheld.
    pub fn doubt(&mut self, me: Id, absent: &BTreeSet<Id>) {
        for &peer in absent.iter().filter(|&&peer| peer != me && peer != !me) {
            self.tickets += 1;
            self.doubts.insert(peer, self.tickets);
        }
    }

    pub fn report(&self, standing: Standing) -> Report {
        Report {
            standing,
            ballot_floor: self.ballot_floor,
            doubted: self
                .doubts
                .keys()
                .copied()
                .chain(self.lacks_a_file)
                .chain(self.refills)
                .collect(),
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
        let lacks = |voter: &Id| report_of(voter).is_some_and(|it| it.doubted.contains(voter));
        let mut missing = BTreeSet::new();
        for voters in
            best.voters.iter().chain(alone.then_some(seeds).filter(|seeds| !seeds.is_empty()))
        {
            let unheard = || voters.iter().copied().filter(|voter| !reports.contains_key(voter));
            if unheard().count() > voters.len() / 2 && unheard().any(|voter| voter != me) {
                return Verdict::Wait;
            }
            let blank = voters.iter().filter(|voter| {
                lacks(voter)
                    || report_of(voter).is_none_or(|it| {
                        it.standing.log == Position::default() || it.doubted.contains(&!**voter)
                    })
            });
            if voters.iter().any(lacks) && blank.count() > voters.len() / 2 {
                return Verdict::Wait;
            }
            missing.extend(unheard().filter(|&voter| voter != me));
        }
        if best.voters.is_empty() {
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
        self.log_floor = Some(best.log);
        self.voter = best.voters.iter().any(|voters| voters.contains(&me));
        for (sender, report) in reports {
            missing
                .extend(report.doubted.iter().filter(|&peer| peer != sender && *peer != !sender));
        }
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

    /// If so it answers no poll, or the others would go on without that file.
    pub fn awaits_a_file(&self) -> bool {
        self.lacks_a_file() && !self.is_open()
    }

    pub fn lacks_a_file(&self) -> bool {
        self.lacks_a_file.is_some()
    }

    pub fn is_partial(&self) -> bool {
        self.lacks_a_file() || self.refills.is_some()
    }

    /// Call this once the disk holds a log that [is caught up](Self::is_caught_up).
    pub fn note_whole(&mut self) {
        (self.lacks_a_file, self.refills) = (None, None);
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
