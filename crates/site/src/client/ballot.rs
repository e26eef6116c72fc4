//! What the holders have said about one fingerprint, and what follows from it.
//!
//! Every vote on a ballot was given at one version. Time enters only as [`Vote::Late`], which
//! decides whom to ask and how long to wait, and never makes a quorum.

use format::Fingerprint;

use crate::layout::{COPIES, Layout, Partition, Row};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal {
    /// Get one good copy.
    Read,
    /// Count the good copies.
    Count,
    /// Have a quorum store it.
    Store,
    /// Have a quorum stamp or seal what it has stored.
    Confirm,
    /// As `Confirm`, asking only a quorum of its owners.
    /// Anything but agreement is [`Verdict::Short`].
    Glance,
    /// Learn whether a quorum has a seal. A wrong "no" only makes a walk longer.
    Probe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Vote {
    Unasked,
    /// Not asked, and only to be asked if the others cannot settle it.
    Avoided,
    Waiting,
    /// Asked, and no longer worth waiting for if the others can settle it.
    Late,
    /// Becomes `Unasked` after a pause.
    Failed,
    Yes,
    No,
    /// Becomes `Unasked` after a pause too.
    Unsure,
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Yes,
    No,
    /// Some holders have it and others need a copy before there can be a quorum.
    Short,
    Full,
    Counted(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Done(Verdict),
    /// Ask every holder whose vote is this.
    AskAll(Vote),
    /// Ask the least busy holder whose vote is this.
    AskOne(Vote),
    Wait,
}

#[derive(Clone, Debug)]
pub(super) struct Ballot {
    owners: Row,
    next: Row,
    votes: [(u16, Vote); 2 * COPIES],
    holders: usize,
}

impl Ballot {
    /// `avoid` says which members to leave alone at first.
    pub fn new(
        goal: Goal,
        layout: &Layout,
        id: Fingerprint,
        mut avoid: impl FnMut(usize) -> bool,
    ) -> Self {
        let partition = Partition::of(id);
        let (owners, next) = (layout.owners(partition), layout.next_owners(partition));
        let mut ballot = Self { owners, next, votes: [(0, Vote::Unasked); 2 * COPIES], holders: 0 };
        for member in layout.holder_positions(partition) {
            let still_receiving = goal == Goal::Read && !owners.contains(member);
            let vote = if still_receiving || avoid(member) { Vote::Avoided } else { Vote::Unasked };
            ballot.votes[ballot.holders] = (member as u16, vote);
            ballot.holders += 1;
        }
        if goal == Goal::Glance {
            // The first keeps the chunk's claim, so one call serves for both.
            let willing = ballot.clone();
            let asked = |&owner: &usize| willing.voters(Vote::Unasked).any(|other| other == owner);
            ballot.votes.iter_mut().for_each(|slot| slot.1 = Vote::Avoided);
            for owner in owners.in_order_for(id).filter(asked).take(owners.quorum()) {
                ballot.set(owner, Vote::Unasked);
            }
        }
        ballot
    }

    pub fn set(&mut self, member: usize, vote: Vote) {
        for slot in
            self.votes[..self.holders].iter_mut().filter(|slot| usize::from(slot.0) == member)
        {
            slot.1 = vote;
        }
    }

    pub fn votes(&self) -> impl Iterator<Item = (usize, Vote)> {
        self.votes[..self.holders].iter().map(|&(member, vote)| (member.into(), vote))
    }

    pub fn voters(&self, wanted: Vote) -> impl Iterator<Item = usize> {
        self.votes().filter(move |&(_, vote)| vote == wanted).map(|(member, _)| member)
    }

    pub fn step(&self, goal: Goal) -> Step {
        use Vote::{Avoided, Full, Late, No, Unasked, Unsure, Waiting, Yes};
        let any = |vote| self.voters(vote).next().is_some();
        let missed = any(No) || any(Unsure);
        // One copy is enough for a read, until a miss suggests that there may be none.
        let ask = |vote| {
            if goal == Goal::Read && !missed { Step::AskOne(vote) } else { Step::AskAll(vote) }
        };
        let patient = any(Waiting);

        match goal {
            Goal::Read if any(Yes) => Step::Done(Verdict::Yes),
            Goal::Read if patient => Step::Wait,
            Goal::Store | Goal::Confirm | Goal::Glance | Goal::Probe
                if self.quorum(|vote| vote == Yes) =>
            {
                Step::Done(Verdict::Yes)
            }
            _ if any(Unasked) => ask(Unasked),
            Goal::Glance if patient => Step::Wait,
            Goal::Glance if self.absent() && !any(Yes) => Step::Done(Verdict::No),
            Goal::Glance => Step::Done(Verdict::Short),
            Goal::Count if patient || any(Late) => Step::Wait,
            Goal::Count => Step::Done(Verdict::Counted(self.voters(Yes).count().min(COPIES) as u8)),
            _ if any(Full) && !self.quorum(|vote| vote != Full) => Step::Done(Verdict::Full),
            Goal::Probe
                if missed && !(patient && self.quorum(|vote| matches!(vote, Yes | Waiting))) =>
            {
                Step::Done(Verdict::No)
            }
            _ if patient => Step::Wait,
            Goal::Confirm if any(Yes) && missed => Step::Done(Verdict::Short),
            Goal::Read | Goal::Confirm if self.absent() => Step::Done(Verdict::No),
            _ if any(Avoided) => ask(Avoided),
            _ => Step::Wait,
        }
    }

    /// Whether votes of this kind are a quorum of the owners and a quorum of the next owners.
    fn quorum(&self, counts: impl Fn(Vote) -> bool) -> bool {
        self.holders > 0
            && [self.owners, self.next].iter().all(|&row| self.count(row, &counts) >= row.quorum())
    }

    /// Whether it was never confirmed (any quorum includes one of a quorum that says no), or nobody has it now.
    fn absent(&self) -> bool {
        let denied =
            self.count(self.owners, |vote| vote == Vote::No) >= self.owners.quorum().max(1);
        denied || self.votes().all(|(_, vote)| matches!(vote, Vote::No | Vote::Unsure))
    }

    fn count(&self, row: Row, counts: impl Fn(Vote) -> bool) -> usize {
        self.votes().filter(|&(member, vote)| row.contains(member) && counts(vote)).count()
    }
}

#[cfg(test)]
#[path = "ballot_tests.rs"]
mod tests;
