//! What the nodes have said about one fingerprint, and what follows from it.
//!
//! Every vote on a ballot was given at one version. Time enters only as [`Vote::Late`] and
//! [`Vote::Silent`], which decide whom to ask and how long to wait, and never make a quorum.
//!
//! Where too few holders answer, the partition's stand-ins are called. A confirmed chunk is thus on
//! two owners, or on one owner and a stand-in, which keeps it until every owner has it.
//!
//! A search ends once every holder and stand-in has answered. Some callers cannot wait for that, and
//! presume that no disk has forgotten the chunk. No verdict here is a [proof](crate::proof).

use format::Fingerprint;

use crate::layout::{COPIES, Layout, Partition, QUORUM, Row};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Goal {
    /// Get one good copy, or be certain that there is none.
    Read,
    /// Get one good copy if a node that answers has one.
    Look,
    /// Count the good copies.
    Count,
    /// Have a quorum store it.
    Store,
    /// Have a quorum stamp what it has stored. A wrong "no" only makes a writer store it again.
    Confirm,
    /// As `Confirm`, for a seal or an audit, whose "no" must be certain.
    Seal,
    /// As `Confirm`, asking only a quorum of its owners.
    /// Anything but agreement is [`Verdict::Short`].
    Glance,
    /// Learn whether a quorum has a seal. A wrong "no" only makes a walk longer.
    Probe,
}

impl Goal {
    pub fn wants_bytes(self) -> bool {
        matches!(self, Self::Read | Self::Look)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Vote {
    Unasked,
    /// Not asked, and only to be asked if the other holders cannot settle it.
    Avoided,
    /// Not asked, and only to be asked if the stand-ins cannot settle it either.
    Down,
    Waiting,
    /// Asked, and no longer worth waiting for if the other holders can settle it.
    Late,
    /// Asked, and has answered nobody for so long that it may be down.
    Silent,
    /// Becomes `Unasked` after a pause.
    Failed,
    Yes,
    No,
    /// Becomes `Unasked` after a pause too.
    Unsure,
    /// It has no copy to give, but cannot say that it has none.
    Unreadable,
    Full,
}

impl Vote {
    pub fn is_gone(self) -> bool {
        matches!(self, Self::Down | Self::Silent | Self::Failed)
    }

    fn is_denial(self) -> bool {
        matches!(self, Self::No | Self::Unsure | Self::Unreadable)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Verdict {
    Yes,
    No,
    /// Some nodes have it and others need a copy before there can be a quorum.
    Short,
    Full,
    Counted(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Done(Verdict),
    /// Ask every node whose vote is this.
    AskAll(Vote),
    /// Ask the least busy node whose vote is this.
    AskOne(Vote),
    /// Call [`Ballot::add_stand_ins`].
    CallStandIns,
    /// Call [`Ballot::recount`].
    Recount,
    Wait,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Ballot {
    owners: Row,
    next: Row,
    /// None until they are called.
    stand_ins: Option<Row>,
    /// A stand-in has said no since the holders were asked. It may just have handed the chunk to them.
    needs_recount: bool,
    /// The holders' votes, then the stand-ins'.
    votes: [(u16, Vote); 3 * COPIES],
    voters: usize,
    /// Whether [`Goal::Read`] and [`Goal::Seal`] may say no without having heard from everyone.
    pub presumes: bool,
    /// Whether they may also take the word of holders that know they have lost copies.
    pub believes_unsure: bool,
    /// For each owner, the stand-in that makes no quorum with it alone.
    rack_mates: [Option<u16>; COPIES],
}

/// Whether these members alone could have told a transfer that the page is stored, and have
/// left the site settled.
pub(crate) fn could_confirm_sent_page(
    layout: &Layout,
    page: Fingerprint,
    is_meant: impl Fn(usize) -> bool,
) -> bool {
    let vote = |member| if is_meant(member) { Vote::Down } else { Vote::Unasked };
    let mut ballot = Ballot::new(Goal::Store, layout, page, vote);
    ballot.add_stand_ins(layout.stand_ins(Partition::of(page)), |member| !is_meant(member));
    ballot.span_racks(|a, b| layout.share_a_rack(a, b));
    ballot.quorum(Vote::is_gone)
}

impl Ballot {
    /// `first_vote` says which members to leave alone at first, and is otherwise [`Vote::Unasked`].
    pub fn new(
        goal: Goal,
        layout: &Layout,
        id: Fingerprint,
        mut first_vote: impl FnMut(usize) -> Vote,
    ) -> Self {
        let partition = Partition::of(id);
        let mut ballot = Self::blank(layout.owners(partition), layout.next_owners(partition));
        let owners = ballot.owners;
        for member in layout.holder_positions(partition) {
            let still_receiving = goal.wants_bytes() && !owners.contains(member);
            match first_vote(member) {
                Vote::Unasked if still_receiving => ballot.add(member, Vote::Avoided),
                vote => ballot.add(member, vote),
            }
        }
        if goal == Goal::Glance {
            // The first keeps the chunk's claim, so one call serves for both.
            let willing = ballot.clone();
            let asked = |&owner: &usize| willing.vote(owner) == Some(Vote::Unasked);
            ballot.votes.iter_mut().for_each(|slot| slot.1 = Vote::Avoided);
            for owner in owners.in_order_for(id).filter(asked).take(owners.quorum()) {
                ballot.set(owner, Vote::Unasked);
            }
        }
        ballot
    }

    fn blank(owners: Row, next: Row) -> Self {
        let votes = [(0, Vote::Unasked); 3 * COPIES];
        let (stand_ins, needs_recount, presumes, believes_unsure, rack_mates) = Default::default();
        Self {
            owners,
            next,
            stand_ins,
            needs_recount,
            votes,
            voters: 0,
            presumes,
            believes_unsure,
            rack_mates,
        }
    }

    fn add(&mut self, member: usize, vote: Vote) {
        self.votes[self.voters] = (member as u16, vote);
        self.voters += 1;
    }

    pub fn add_stand_ins(&mut self, stand_ins: Row, is_up: impl Fn(usize) -> bool) {
        self.stand_ins = Some(stand_ins);
        for member in stand_ins.iter() {
            self.add(member, if is_up(member) { Vote::Unasked } else { Vote::Down });
        }
    }

    /// Has a quorum span two racks, so that a chunk is absent if all but one rack lack it. Does nothing
    /// unless there are racks enough for writes to go on without one of them and a node more.
    pub fn span_racks(&mut self, share_a_rack: impl Fn(usize, usize) -> bool) {
        let is_spread = |row: Row| {
            row.iter().all(|one| row.iter().all(|other| other == one || !share_a_rack(one, other)))
        };
        let (owners, stand_ins) = (self.owners, self.stand_ins());
        // An owner that is left alone needs a stand-in outside its own rack and the one that is down.
        let is_never_alone = |left| {
            let helps = |it, down| !share_a_rack(it, left) && !share_a_rack(it, down);
            owners.iter().all(|down| stand_ins.iter().any(|it| helps(it, down)))
        };
        if owners.len() == COPIES
            && is_spread(owners)
            && is_spread(stand_ins)
            && owners.iter().all(is_never_alone)
        {
            for (mate, owner) in self.rack_mates.iter_mut().zip(self.owners.iter()) {
                *mate = stand_ins.iter().find(|&it| share_a_rack(owner, it)).map(|it| it as u16);
            }
        }
    }

    /// Whether it has a quorum but for [`Ballot::span_racks`], and no node in another rack can help.
    pub fn is_confined_to_a_rack(&self) -> bool {
        self.rack_mates != [None; COPIES]
            && self
                .votes()
                .all(|(_, vote)| matches!(vote, Vote::Yes | Vote::Full) || vote.is_gone())
            && !self.quorum(|vote| vote == Vote::Yes)
            && Self { rack_mates: [None; COPIES], ..self.clone() }.quorum(|vote| vote == Vote::Yes)
    }

    /// Forgets the holders' denials, so that they are asked again.
    pub fn recount(&mut self) {
        self.needs_recount = false;
        for (member, vote) in self.clone().votes() {
            if vote.is_denial() && !self.stand_ins().contains(member) {
                self.set(member, Vote::Unasked);
            }
        }
    }

    pub fn set(&mut self, member: usize, mut vote: Vote) {
        // A node is never sure of a partition that it does not own.
        if vote.is_denial() && self.stand_ins().contains(member) {
            self.needs_recount = true;
            vote = if vote == Vote::Unsure { Vote::No } else { vote };
        }
        for slot in
            self.votes[..self.voters].iter_mut().filter(|slot| usize::from(slot.0) == member)
        {
            slot.1 = vote;
        }
    }

    pub fn vote(&self, member: usize) -> Option<Vote> {
        self.votes().find(|&(voter, _)| voter == member).map(|(_, vote)| vote)
    }

    pub fn votes(&self) -> impl Iterator<Item = (usize, Vote)> {
        self.votes[..self.voters].iter().map(|&(member, vote)| (member.into(), vote))
    }

    pub fn voters(&self, wanted: Vote) -> impl Iterator<Item = usize> {
        self.votes().filter(move |&(_, vote)| vote == wanted).map(|(member, _)| member)
    }

    /// Those that have not said that they lack the chunk.
    pub fn may_have(&self) -> impl Iterator<Item = (usize, Vote)> {
        self.votes().filter(|(_, vote)| !matches!(vote, Vote::No | Vote::Unsure))
    }

    pub fn is_stand_in(&self, member: usize) -> bool {
        self.stand_ins().contains(member)
    }

    fn unheard(&self) -> impl Iterator<Item = (usize, Vote)> {
        self.votes().filter(|(_, vote)| !vote.is_denial())
    }

    pub fn step(&self, goal: Goal) -> Step {
        use Goal::{Confirm, Count, Glance, Look, Probe, Read, Seal, Store};
        use Vote::{Avoided, Down, Full, Late, Silent, Unasked, Waiting, Yes};
        let any = |vote| self.voters(vote).next().is_some();
        let missed = self.votes().any(|(_, vote)| vote.is_denial());
        // One copy is enough for a read, until a miss suggests that there may be none.
        let ask = |vote| {
            if goal.wants_bytes() && !missed { Step::AskOne(vote) } else { Step::AskAll(vote) }
        };
        let (patient, uncalled) = (any(Waiting), self.stand_ins.is_none());

        match goal {
            Read | Look if any(Yes) => Step::Done(Verdict::Yes),
            Read | Look if patient => Step::Wait,
            Store | Confirm | Seal | Glance | Probe if self.quorum(|vote| vote == Yes) => {
                Step::Done(Verdict::Yes)
            }
            Store | Confirm | Seal | Probe if uncalled && !self.quorum(|vote| !vote.is_gone()) => {
                Step::CallStandIns
            }
            _ if any(Unasked) => ask(Unasked),
            Glance if patient => Step::Wait,
            Glance if self.is_denied() && !any(Yes) => Step::Done(Verdict::No),
            Glance => Step::Done(Verdict::Short),
            Count if patient || any(Late) || any(Silent) => Step::Wait,
            Count if uncalled && self.voters(Yes).count() < QUORUM => Step::CallStandIns,
            Count => Step::Done(Verdict::Counted(self.voters(Yes).count().min(COPIES) as u8)),
            _ if any(Full) && !self.quorum(|vote| vote != Full) => Step::Done(Verdict::Full),
            // The third copy of a new seal is often still on its way, and one of the first two slow.
            Probe if missed && !self.quorum(|vote| matches!(vote, Yes | Waiting | Late)) => {
                Step::Done(Verdict::No)
            }
            _ if patient => Step::Wait,
            // The owner that lacks it may be full, so that a stand-in has the second copy.
            Confirm | Seal if any(Yes) && missed && uncalled && !self.all_answered() => {
                Step::CallStandIns
            }
            Confirm | Seal if any(Yes) && missed => Step::Done(Verdict::Short),
            Look | Confirm if self.is_denied() || self.is_out_of_reach() => Step::Done(Verdict::No),
            Read | Seal if uncalled && self.is_denied() => Step::CallStandIns,
            Read | Seal if self.is_absent() && self.needs_recount => Step::Recount,
            Read | Seal if self.is_absent() => Step::Done(Verdict::No),
            _ if any(Avoided) => ask(Avoided),
            _ if uncalled && !any(Late) => Step::CallStandIns,
            _ if any(Down) => ask(Down),
            _ => Step::Wait,
        }
    }

    fn stand_ins(&self) -> Row {
        self.stand_ins.unwrap_or(Row::EMPTY)
    }

    /// Whether votes of this kind are a quorum of the owners and a quorum of the next owners.
    /// Stand-ins can make up a quorum that has an owner in it. Once they are called, so can the holders
    /// from the other side of a move, which keep a copy until every owner has it too.
    fn quorum(&self, counts: impl Fn(Vote) -> bool) -> bool {
        self.voters > 0
            && self.quorum_of(self.owners, &counts)
            && self.quorum_of(self.next, &counts)
    }

    fn quorum_of(&self, row: Row, counts: impl Fn(Vote) -> bool) -> bool {
        let is_counted = |member: usize| self.vote(member).is_some_and(&counts);
        let is_in_one_rack = |(owner, mate): (usize, Option<u16>)| {
            row.contains(owner) && is_counted(owner) && mate.is_some_and(|m| is_counted(m.into()))
        };
        match (self.count(row, &counts), self.count_standing_in(row, &counts)) {
            (0, _) => row.quorum() == 0,
            (1, 1) if self.owners.iter().zip(self.rack_mates).any(is_in_one_rack) => false,
            (owners, stand_ins) => owners + stand_ins >= row.quorum(),
        }
    }

    /// Whether no two owners can have confirmed it, or no holder has it now.
    pub fn is_denied(&self) -> bool {
        self.count(self.owners, |vote| vote == Vote::No) >= self.owners.quorum().max(1)
            || self.no_holder_has_it()
    }

    fn all_answered(&self) -> bool {
        self.votes().all(|(_, vote)| vote == Vote::Yes || vote.is_denial())
    }

    fn no_holder_has_it(&self) -> bool {
        self.all(self.owners, Vote::is_denial) && self.all(self.next, Vote::is_denial)
    }

    /// Whether it was never confirmed, or every copy is lost. It is presumed so if those that have
    /// not said no are too few to have confirmed it.
    fn is_absent(&self) -> bool {
        let is_needless = |vote: Vote| vote.is_gone() && self.no_holder_has_it();
        let is_presumed = |stand_ins| {
            self.all(stand_ins, |vote| vote == Vote::No || is_needless(vote))
                || (self.votes().all(|(_, vote)| vote.is_denial() || vote.is_gone())
                    && !self.quorum_of(self.owners, |vote| vote != Vote::No))
        };
        // One of them may have stood in for an owner.
        let has_heard_receivers = || {
            self.unheard().all(|(member, vote)| self.owners.contains(member) || vote.is_gone())
                && !self.quorum(|vote| !vote.is_denial())
        };
        let seems_lost = || {
            self.count(self.owners, Vote::is_denial) > 0
                && self.unheard().all(|(_, vote)| vote.is_gone())
                && !self.quorum_of(self.owners, Vote::is_gone)
        };
        self.stand_ins.is_some_and(|stand_ins| match self.presumes {
            _ if self.unheard().next().is_none() => true,
            true if self.believes_unsure && seems_lost() => true,
            true => self.is_denied() && is_presumed(stand_ins) && has_heard_receivers(),
            false => false,
        })
    }

    /// Whether every node that answers lacks it, and they could take new copies.
    fn is_out_of_reach(&self) -> bool {
        (self.count_standing_in(self.owners, Vote::is_denial) > 0
            || (self.stand_ins.is_some() && self.quorum(Vote::is_denial)))
            && self.votes().all(|(_, vote)| vote.is_denial() || vote.is_gone())
    }

    fn count_standing_in(&self, row: Row, counts: impl Fn(Vote) -> bool) -> usize {
        let others = self.votes().filter(|&(member, vote)| !row.contains(member) && counts(vote));
        if self.stand_ins.is_some() { others.count() } else { 0 }
    }

    fn all(&self, row: Row, holds: impl Fn(Vote) -> bool) -> bool {
        self.count(row, holds) == row.len()
    }

    fn count(&self, row: Row, counts: impl Fn(Vote) -> bool) -> usize {
        self.votes().filter(|&(member, vote)| row.contains(member) && counts(vote)).count()
    }
}

#[cfg(test)]
#[path = "ballot_tests.rs"]
mod tests;

#[cfg(test)]
#[path = "ballot_model.rs"]
mod model;
