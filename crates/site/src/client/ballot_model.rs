//! An exhaustive check of the shipped [`Ballot`], on one chunk with three owners and two stand-ins.
//!
//! A writer asks whether the site has the chunk, stores it if not, and pins it. A reader then asks
//! for it. Between any two answers nodes stop and return, owners repair each other, stand-ins hand
//! over, and any owner sweeps. The chunk may start as garbage from an earlier generation,
//! and one owner may be full.
//!
//! The reader may presume, with or without racks, or be certain while a disk forgets the chunk, or
//! presume as a collection cycle does: only if the site has settled since a disk last forgot, which
//! it may do while any of the owners are full. Where a copy can go bad and be repaired, the cycle then asks
//! each node that denied the chunk whether it has lost it, or has it by now.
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
    SettleAmongOwners,
    TakeAnySettlementForTheSame,
    TakeTheWordOfTheFull,
    BelieveADamagedNode,
    LetTheDenialOfAnArrivalStand,
    AskDeniersOnce,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Setting {
    Plain,
    /// Each stand-in shares a rack with an owner, and quorums span racks.
    Racks,
    /// One node loses its copy without knowing it, and the reader does not presume.
    Forgetful,
    /// As `Forgetful`, but the reader presumes if the site stays settled throughout its search.
    Settling,
    /// As `Settling`, but the node finds its copy damaged, which does not unsettle the site.
    Damaged,
    /// As `Damaged`, but the node forgets its loss once repaired. The chunk starts out pinned.
    Mended,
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
    /// The node that lists its copy as lost.
    damaged: Option<usize>,
    inquiry: Option<Inquiry>,
    /// The owners that the site has settled without, if it has.
    settlement: Option<Row>,
    /// `settlement`, and whether a node had restarted, when the reader began.
    began_with: Option<(Option<Row>, bool)>,
    read: Option<Verdict>,
}

/// Asks the nodes that denied the chunk whether they stand by that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Inquiry {
    unanswered: [bool; NODES],
    /// Who is asked once those have all answered.
    next: [bool; NODES],
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Step,
    Answer(usize),
    Lag(usize),
    StandBy(usize),
    StopOrStart(usize),
    Offer { from: usize, to: usize },
    HandOver(usize),
    Sweep(usize),
    Forget(usize),
    Settle { full: Row },
}

struct Site(Option<Break>, Setting);

impl Site {
    fn is_moving(&self) -> bool {
        matches!(self.1, Setting::Moving { .. })
    }

    fn has_damage(&self) -> bool {
        matches!(self.1, Setting::Damaged | Setting::Mended)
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

    fn read_without_presuming(&self, state: &mut State) {
        (state.began_with, state.ballot) = (Some((None, true)), self.ballot());
        state.inquiry = None;
    }

    fn step(&self, state: &mut State) -> Option<()> {
        let ballot = &mut state.ballot;
        let is_rash = self.0 == Some(Break::PresumeOfAForgetfulDisk);
        let has_restarted = state.has_forgotten && !self.has_damage();
        if state.pinned
            && let (Some(full), _) =
                *state.began_with.get_or_insert((state.settlement, has_restarted))
            && self.0 != Some(Break::TakeTheWordOfTheFull)
        {
            ballot.excuse(|owner| full.contains(owner));
        }
        let stayed_settled = match self.0 {
            Some(Break::TakeAnySettlementForTheSame) => state.settlement.is_some(),
            _ => state.began_with.is_none_or(|then| then.0.is_some() && then.1 == has_restarted),
        };
        ballot.presumes = is_rash
            || (!matches!(self.1, Setting::Forgetful | Setting::Moving { presumes: false })
                && state.began_with.is_none_or(|then| then.0.is_some()));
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
            Step::Done(Verdict::No) if ballot.presumes && !stayed_settled && !is_rash => {
                self.read_without_presuming(state);
            }
            Step::Done(Verdict::No)
                if ballot.presumes && state.goal == Goal::Read && self.has_damage() =>
            {
                let deniers =
                    std::array::from_fn(|node| ballot.vote(node).is_some_and(Vote::is_denial));
                let next = deniers.map(|denied| denied && self.0 != Some(Break::AskDeniersOnce));
                (state.inquiry, state.ballot) =
                    (Some(Inquiry { unanswered: deniers, next }), self.ballot());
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
    fn answer(&mut self, node: usize) -> Vote {
        match (self.goal, self.copies[node]) {
            _ if self.down[node] => Vote::Silent,
            (Goal::Store, Copy::None) if self.full == Some(node) => Vote::Full,
            (Goal::Store, _) | (Goal::Confirm, Copy::Stale) => {
                self.copies[node] = Copy::Stamped;
                Vote::Yes
            }
            (_, Copy::None) if STAND_INS.contains(&node) || self.damaged == Some(node) => {
                Vote::Unsure
            }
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
                let vote = state.answer(node);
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
            damaged: None,
            inquiry: None,
            settlement: Some(Row::EMPTY),
            began_with: None,
            read: None,
        };
        if self.1 == Setting::Mended {
            let pinned = |second: usize| {
                let mut state = State { pinned: true, goal: Goal::Read, ..start(Copy::None, None) };
                (state.copies[0], state.copies[second]) = (Copy::Stamped, Copy::Stamped);
                state
            };
            return vec![pinned(1), pinned(STAND_INS.start)];
        }
        let excused = if self.1 == Setting::Damaged { 0..1 } else { 0..0 };
        let full = State { settlement: Some(excused.collect()), ..start(Copy::None, Some(0)) };
        vec![start(Copy::None, None), start(Copy::Stale, None), full]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.read.is_some() {
            return;
        }
        actions.extend(state.inquiry.is_none().then_some(Action::Step));
        if self.1 == Setting::Settling && state.settlement.is_none() {
            // Owners 1 and 2 are alike, and owner 0 is like them unless it was full from the start.
            actions.extend((0..=COPIES).map(|full| Action::Settle { full: (0..full).collect() }));
        }
        let forgets = matches!(self.1, Setting::Forgetful | Setting::Settling) || self.has_damage();
        for node in 0..NODES {
            actions.extend([Action::Answer, Action::Lag, Action::StopOrStart].map(|act| act(node)));
            let is_asked = state.inquiry.is_some_and(|inquiry| inquiry.unanswered[node]);
            actions.extend(is_asked.then_some(Action::StandBy(node)));
            if forgets && state.pinned && !state.has_forgotten {
                actions.push(Action::Forget(node));
            }
            if !state.down[node] {
                actions.push(Action::Sweep(node));
                actions.extend(self.stand_ins().contains(&node).then_some(Action::HandOver(node)));
                let takers = OWNERS.filter(|&to| !state.down[to] && state.full != Some(to));
                let mended = state.damaged.filter(|to| STAND_INS.contains(to) && !state.down[*to]);
                let takers = takers.chain(mended.filter(|_| self.1 == Setting::Mended));
                actions.extend(takers.map(|to| Action::Offer { from: node, to }));
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Step => self.step(&mut state)?,
            Action::StandBy(node) => {
                let Inquiry { unanswered, next } = state.inquiry.as_mut()?;
                unanswered[node] = false;
                if !unanswered.contains(&true) {
                    std::mem::swap(unanswered, next);
                }
                let has_lost = last.damaged == Some(node);
                let has_arrived = last.copies[node] != Copy::None;
                if (has_lost && self.0 != Some(Break::BelieveADamagedNode))
                    || (has_arrived && self.0 != Some(Break::LetTheDenialOfAnArrivalStand))
                {
                    self.read_without_presuming(&mut state);
                } else if !unanswered.contains(&true) {
                    state.read = Some(Verdict::No);
                }
            }
            Action::Answer(node) => {
                let asked = [Vote::Waiting, Vote::Late, Vote::Silent];
                last.ballot.vote(node).filter(|vote| asked.contains(vote))?;
                let vote = state.answer(node);
                state.ballot.set(node, vote);
            }
            Action::Lag(node) => {
                last.ballot.vote(node).filter(|&vote| vote == Vote::Waiting)?;
                state.ballot.set(node, Vote::Late);
            }
            Action::Forget(node) => {
                (state.copies[node], state.has_forgotten) = (Copy::None, true);
                match self.1 {
                    Setting::Damaged | Setting::Mended if last.copies[node] == Copy::None => {
                        return None;
                    }
                    Setting::Damaged | Setting::Mended => state.damaged = Some(node),
                    _ => state.settlement = None,
                }
            }
            Action::Settle { full } => {
                let mut asked =
                    if self.0 == Some(Break::SettleAmongOwners) { OWNERS } else { 0..NODES };
                let owes = |n: usize| {
                    OWNERS
                        .into_iter()
                        .any(|to| last.copies[to] < last.copies[n] && !full.contains(to))
                };
                asked
                    .all(|node| !last.down[node] && !owes(node))
                    .then(|| state.settlement = Some(full))?;
            }
            Action::StopOrStart(node) => state.down[node] ^= true,
            Action::Offer { from, to } => {
                state.copies[to] = last.copies[to].max(last.copies[from]);
                if self.1 == Setting::Mended {
                    state.damaged.take_if(|node| state.copies[*node] != Copy::None);
                }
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
fn a_cycle_misses_no_page_that_a_disk_has_forgotten_however_many_owners_are_full() {
    check(Setting::Settling);
}

#[test]
fn a_cycle_misses_no_page_of_which_a_copy_is_damaged() {
    check(Setting::Damaged);
}

#[test]
fn a_cycle_misses_no_page_of_which_a_copy_is_damaged_and_repaired() {
    assert_noticed(Break::LetTheDenialOfAnArrivalStand, Setting::Mended, FOUND);
    assert_noticed(Break::AskDeniersOnce, Setting::Mended, FOUND);
    check(Setting::Mended);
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
        (Break::SettleAmongOwners, Setting::Settling, FOUND),
        (Break::TakeAnySettlementForTheSame, Setting::Settling, FOUND),
        (Break::TakeTheWordOfTheFull, Setting::Settling, FOUND),
        (Break::BelieveADamagedNode, Setting::Damaged, FOUND),
    ] {
        assert_noticed(guard, setting, promise);
    }
}
