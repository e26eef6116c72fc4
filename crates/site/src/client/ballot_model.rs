//! An exhaustive check of the shipped [`Ballot`], on one chunk with three owners and two stand-ins.
//!
//! A writer asks whether the site has the chunk, stores it if not, and pins it. A reader then asks
//! for it. Between any two answers nodes stop and return, owners repair each other, stand-ins hand
//! over, and any owner sweeps. The chunk may start as garbage from an earlier generation,
//! and one owner may be full.
//!
//! The reader may presume, with or without racks, or hear everyone while a disk forgets the chunk, or meet
//! nodes whose logs have unread stretches. What counts as proof of absence has [its own check](crate::proof).
//! Versions, which deal with disks that are wiped during a write, and the choice of marks have checks of their own.

use stateright::{Checker, Model, Property};

use super::*;

const OWNERS: std::ops::Range<usize> = 0..3;
const STAND_INS: std::ops::Range<usize> = 3..5;
const NODES: usize = STAND_INS.end;
const DOWN_MAX: usize = 2;

/// A guard to leave out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    ReadAsALookUp,
    SkipTheRecount,
    DeleteWithAnOwnerDown,
    SweepStandIns,
    ConfirmInOneRack,
    PresumeOfAForgetfulDisk,
    DenyDespiteAGap,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Setting {
    Plain,
    /// Each stand-in shares a rack with an owner, and quorums span racks.
    Racks,
    /// One node loses its copy without knowing it, and the reader does not presume.
    Forgetful,
    /// An owner and a stand-in each have an unread stretch, which hides the copy once it is pinned.
    Unread,
    /// The partition is moving from owners 1 and 2 to the other two nodes, which leaves no stand-in.
    Moving {
        presumes: bool,
    },
}

/// A node's copy. A sweep takes only a stale one: the writer's hold and then the marks keep the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Copy {
    None,
    Stale,
    Stamped,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    copies: [Copy; NODES],
    down: [bool; NODES],
    /// An owner that takes no new copy. It counts towards the nodes that may be down.
    full: Option<usize>,
    goal: Goal,
    ballot: Ballot,
    pinned: bool,
    has_forgotten: bool,
    read: Option<Verdict>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Step,
    Answer(usize),
    Lag(usize),
    StopOrStart(usize),
    Offer { from: usize, to: usize },
    HandOver(usize),
    Sweep(usize),
    Forget(usize),
}

struct Site(Option<Break>, Setting);

impl Site {
    fn is_moving(&self) -> bool {
        matches!(self.1, Setting::Moving { .. })
    }

    fn stand_ins(&self) -> std::ops::Range<usize> {
        if self.is_moving() { NODES..NODES } else { STAND_INS }
    }

    fn ballot(&self) -> Ballot {
        let next = if self.is_moving() { [0, 3, 4] } else { [0, 1, 2] };
        let mut ballot = Ballot::blank(OWNERS.collect(), next.into_iter().collect());
        (0..self.stand_ins().start).for_each(|holder| ballot.add(holder, Vote::Unasked));
        ballot
    }

    fn step(&self, state: &mut State) -> Option<()> {
        let ballot = &mut state.ballot;
        ballot.presumes = self.0 == Some(Break::PresumeOfAForgetfulDisk)
            || !matches!(self.1, Setting::Forgetful | Setting::Moving { presumes: false });
        match ballot.step(state.goal) {
            Step::Wait => return None,
            Step::AskAll(vote) | Step::AskOne(vote) => {
                ballot.clone().voters(vote).for_each(|node| ballot.set(node, Vote::Waiting));
            }
            Step::CallStandIns => {
                ballot.add_stand_ins(self.stand_ins().collect(), |n| !state.down[n]);
                let is_lax = self.0 == Some(Break::ConfirmInOneRack) && !state.pinned;
                if self.1 == Setting::Racks && !is_lax {
                    ballot.rack_mates = [Some(3), Some(4), None];
                }
            }
            Step::Recount if self.0 == Some(Break::SkipTheRecount) => ballot.needs_recount = false,
            Step::Recount => ballot.recount(),
            // The reader is told who may have it, and asks again.
            Step::Done(Verdict::No)
                if state.pinned && self.1 == Setting::Unread && ballot.may_have().count() > 0 =>
            {
                state.ballot = self.ballot();
            }
            Step::Done(verdict) if state.pinned => state.read = Some(verdict),
            Step::Done(verdict) => {
                state.pinned = verdict == Verdict::Yes;
                state.ballot = self.ballot();
                state.goal = match state.pinned {
                    false => Goal::Store,
                    true if self.0 == Some(Break::ReadAsALookUp) => Goal::Look,
                    true => Goal::Read,
                };
            }
        }
        Some(())
    }
}

impl State {
    fn answer(&mut self, site: &Site, node: usize) -> Vote {
        let has_gap = site.1 == Setting::Unread && [1, STAND_INS.start].contains(&node);
        match (self.goal, self.copies[node]) {
            _ if self.down[node] => Vote::Silent,
            (Goal::Read, _) | (Goal::Confirm, Copy::None) if has_gap => {
                if site.0 == Some(Break::DenyDespiteAGap) { Vote::No } else { Vote::Unreadable }
            }
            (Goal::Store, Copy::None) if self.full == Some(node) => Vote::Full,
            (Goal::Store, _) | (Goal::Confirm, Copy::Stale) => {
                self.copies[node] = Copy::Stamped;
                Vote::Yes
            }
            (_, Copy::None) if STAND_INS.contains(&node) => Vote::Unsure,
            (_, Copy::None) => Vote::No,
            _ => Vote::Yes,
        }
    }

    /// What a writer would be told of the chunk if no node stopped or started meanwhile.
    fn confirmation(&self, site: &Site) -> Option<Verdict> {
        let mut state = Self { goal: Goal::Confirm, ballot: site.ballot(), ..self.clone() };
        while state.read.is_none() {
            site.step(&mut state)?;
            for node in state.ballot.clone().voters(Vote::Waiting) {
                let vote = state.answer(site, node);
                state.ballot.set(node, vote);
            }
        }
        state.read
    }

    /// Whether the client would wait for good if no node stopped or started.
    fn is_stalled(&self) -> bool {
        let is_silent_if_down = |(node, vote): (usize, Vote)| match vote {
            Vote::Waiting | Vote::Late => false,
            Vote::Silent => self.down[node],
            _ => true,
        };
        self.ballot.step(self.goal) == Step::Wait && self.ballot.votes().all(is_silent_if_down)
    }
}

impl Model for Site {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |copy, full| State {
            full,
            copies: [copy, copy, copy, Copy::None, Copy::None],
            down: [false; NODES],
            goal: Goal::Confirm,
            ballot: self.ballot(),
            pinned: false,
            has_forgotten: false,
            read: None,
        };
        vec![start(Copy::None, None), start(Copy::Stale, None), start(Copy::None, Some(0))]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.read.is_some() {
            return;
        }
        actions.push(Action::Step);
        let forgets = self.1 == Setting::Forgetful;
        for node in 0..NODES {
            actions.extend([Action::Answer, Action::Lag, Action::StopOrStart].map(|act| act(node)));
            if forgets && state.pinned && !state.has_forgotten {
                actions.push(Action::Forget(node));
            }
            if !state.down[node] {
                actions.push(Action::Sweep(node));
                actions.extend(self.stand_ins().contains(&node).then_some(Action::HandOver(node)));
                let takers = OWNERS.filter(|&to| !state.down[to] && state.full != Some(to));
                actions.extend(takers.map(|to| Action::Offer { from: node, to }));
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Step => self.step(&mut state)?,
            Action::Answer(node) => {
                let asked = [Vote::Waiting, Vote::Late, Vote::Silent];
                last.ballot.vote(node).filter(|vote| asked.contains(vote))?;
                let vote = state.answer(self, node);
                state.ballot.set(node, vote);
            }
            Action::Lag(node) => {
                last.ballot.vote(node).filter(|&vote| vote == Vote::Waiting)?;
                state.ballot.set(node, Vote::Late);
            }
            Action::Forget(node) => {
                (state.copies[node], state.has_forgotten) = (Copy::None, true);
            }
            Action::StopOrStart(node) => state.down[node] ^= true,
            Action::Offer { from, to } => {
                state.copies[to] = last.copies[to].max(last.copies[from]);
            }
            Action::HandOver(node) => {
                let excused =
                    |owner| last.down[owner] && self.0 == Some(Break::DeleteWithAnOwnerDown);
                let has_it = |owner: usize| last.copies[owner] >= last.copies[node];
                OWNERS.into_iter().all(|owner| has_it(owner) || excused(owner)).then_some(())?;
                state.copies[node] = Copy::None;
            }
            // Marks go only to owners, so a stand-in that swept would find its copy unmarked.
            Action::Sweep(node) if self.stand_ins().contains(&node) => {
                (last.pinned && self.0 == Some(Break::SweepStandIns)).then_some(())?;
                state.copies[node] = Copy::None;
            }
            Action::Sweep(node) => {
                (last.copies[node] == Copy::Stale).then(|| state.copies[node] = Copy::None)?;
            }
        }
        let faulty = (0..NODES).filter(|&node| state.down[node] || state.full == Some(node));
        (faulty.count() <= DOWN_MAX).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| {
                let copies = state.copies.iter().filter(|&&copy| copy == Copy::Stamped);
                !state.pinned || copies.count() + usize::from(state.has_forgotten) >= QUORUM
            }),
            Property::always(FOUND, |_, state: &State| state.read != Some(Verdict::No)),
            Property::always("a writer never waits for two nodes", |_, state: &State| {
                state.pinned || !state.is_stalled()
            }),
            Property::always(
                "a chunk that needs no further copy is confirmed",
                |site: &Site, state: &State| {
                    let has_it =
                        |node: usize| !state.down[node] && state.copies[node] == Copy::Stamped;
                    let cannot_take_it = |node: usize| state.down[node] || state.full == Some(node);
                    let are_apart = |a: usize, b: usize| site.1 != Setting::Racks || a % 3 != b % 3;
                    let has_partner = |a| site.stand_ins().any(|b| has_it(b) && are_apart(a, b));
                    let is_stored = OWNERS.into_iter().any(|a| has_it(a) && has_partner(a))
                        && OWNERS.into_iter().all(|owner| has_it(owner) || cannot_take_it(owner));
                    !(state.pinned && is_stored) || state.confirmation(site) == Some(Verdict::Yes)
                },
            ),
            Property::sometimes("only a stand-in can serve the read", |_, state: &State| {
                let is_useless =
                    |owner: usize| state.down[owner] || state.copies[owner] == Copy::None;
                state.read == Some(Verdict::Yes) && OWNERS.into_iter().all(is_useless)
            }),
        ]
    }
}

const DURABLE: &str = "a confirmed chunk has two stamped copies";
const FOUND: &str = "a read never calls a confirmed chunk absent";

fn check(setting: Setting) {
    let checker = Site(None, setting).checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!("{setting:?}: {} states", checker.unique_state_count());
}

fn assert_noticed(guard: Break, setting: Setting, promise: &'static str) {
    let finish = stateright::HasDiscoveries::AnyFailures;
    let checker = Site(Some(guard), setting).checker().finish_when(finish).spawn_bfs().join();
    assert!(checker.discovery(promise).is_some(), "{guard:?} went unnoticed");
}

#[test]
fn two_nodes_down_stall_no_writer_and_hide_no_chunk() {
    [Setting::Plain, Setting::Racks, Setting::Forgetful].into_iter().for_each(check);
}

#[test]
fn two_nodes_down_stall_no_writer_while_the_partition_moves() {
    check(Setting::Moving { presumes: false });
}

#[test]
fn two_nodes_down_hide_no_chunk_from_one_who_presumes_while_the_partition_moves() {
    check(Setting::Moving { presumes: true });
}

#[test]
fn unread_stretches_stall_no_writer_and_make_no_chunk_missing() {
    check(Setting::Unread);
}

#[test]
fn each_guard_is_needed() {
    for (guard, setting, promise) in [
        (Break::ReadAsALookUp, Setting::Plain, FOUND),
        (Break::SkipTheRecount, Setting::Plain, FOUND),
        (Break::DeleteWithAnOwnerDown, Setting::Plain, DURABLE),
        (Break::SweepStandIns, Setting::Plain, DURABLE),
        (Break::ConfirmInOneRack, Setting::Racks, FOUND),
        (Break::PresumeOfAForgetfulDisk, Setting::Forgetful, FOUND),
        (Break::DenyDespiteAGap, Setting::Unread, FOUND),
    ] {
        assert_noticed(guard, setting, promise);
    }
}
