//! An exhaustive check of collection's rules, on three copies of two maps:
//!
//! ```text
//! ROOT ── LEAF ── DATA        FOLDED ── LEAF
//! ```
//!
//! A transfer brings `ROOT`, trusting seals. A fold replaces `ROOT` by `FOLDED`, which inherits
//! `LEAF` unchecked and is not sealed. Pins are deleted, holds are closed under their owners, writes
//! miss a node, cycles die or miss a node, sweeps run arbitrarily late, and a disk is wiped or rolled
//! back. The bounds and the choice of marks come from `collect::rules`.

use std::collections::BTreeMap;

use collect::rules::{Finished, History, Sweep, sweep_bound};
use stateright::{Checker, Model, Property};

/// A set of the chunks below, as bits.
type Chunks = u8;
const DATA: usize = 0;
const LEAF: usize = 1;
const ROOT: usize = 2;
const FOLDED: usize = 3;
const NODES: [usize; 3] = [0, 1, 2];

fn reach(top: usize) -> Chunks {
    1 << top | 1 << LEAF | 1 << DATA
}

fn members(chunks: Chunks) -> impl Iterator<Item = usize> {
    (0..4).filter(move |chunk| chunks >> chunk & 1 == 1)
}

/// A guard to leave out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    IgnoreHolds,
    SweepBelowTheNewGeneration,
    UseOnlyTheNewestMarks,
    SweepDespiteMissedMarks,
    MarkOnlyBelowSeals,
    FoldAnUnpinnedParent,
    CommitWithoutTheHold,
}

#[derive(Clone, Copy)]
struct Limits {
    cycles: u64,
    writers: u8,
    /// Missed cycles, dead coordinators and lost disks. At most one is a lost disk.
    faults: u8,
    broken: Option<Break>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// Stamp and seal, where 0 is no seal.
    copies: [Option<(u8, u8)>; 4],
    marks: BTreeMap<u64, Chunks>,
    sweep: Option<Sweep>,
    behind: bool,
}

impl Node {
    fn imported() -> Self {
        Self { copies: [Some((1, 0)), Some((1, 1)), Some((1, 1)), None], ..Self::default() }
    }

    fn put(&mut self, chunk: usize, (stamp, seal): (u8, u8)) {
        let copy = self.copies[chunk].get_or_insert_default();
        *copy = (copy.0.max(stamp), copy.1.max(seal));
    }

    fn seal(&mut self, page: usize, stamp: u8) {
        if self.copies[page].is_some() {
            self.put(page, (stamp, stamp));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Stage {
    CheckRoot,
    CheckLeaf,
    PutData,
    SealLeaf,
    SealRoot,
    CommitTransfer,
    PutFolded,
    CommitFold,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Writer {
    stage: Stage,
    floor: u8,
    hold_open: bool,
    /// The node that its writes never reach.
    misses: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Claimed,
    Listed { below: u64, marks: Chunks },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    generation: u64,
    history: History,
    /// The pinned top page, and whether an open transfer's hold covers it.
    pin: Option<(usize, bool)>,
    writers: Vec<Writer>,
    /// The running cycle, and the node that takes no part in it.
    cycle: Option<(Phase, Option<usize>)>,
    /// A reseal that is on its way: the pages, the stamp and the absent node.
    reseal: Option<(Chunks, u8, Option<usize>)>,
    nodes: [Node; 3],
    writers_begun: u8,
    faults: u8,
    disk_lost: bool,
    trusted_a_reseal: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Begin(Stage, usize),
    Advance(usize),
    CloseHold(usize),
    Unpin,
    Claim(Option<usize>),
    List,
    SaveAndFinish,
    Reseal,
    Sweep(usize),
    LoseDisk { node: usize, empty: bool },
    CatchUp(usize),
}

impl State {
    fn copies(&self, chunk: usize) -> impl Iterator<Item = (u8, u8)> {
        self.nodes.iter().filter_map(move |node| node.copies[chunk])
    }

    /// Even one copy's word is taken, which is more trusting than the site is.
    fn sealed(&self, page: usize, floor: u8) -> bool {
        self.copies(page).any(|(_, seal)| seal >= floor)
    }

    fn nodes_but(&mut self, absent: Option<usize>) -> impl Iterator<Item = &mut Node> {
        self.nodes
            .iter_mut()
            .zip(NODES)
            .filter(move |(_, n)| Some(*n) != absent)
            .map(|(node, _)| node)
    }

    fn pinned(&self) -> Chunks {
        self.pin.filter(|(_, covered)| !covered).map_or(0, |(top, _)| reach(top))
    }
}

impl Limits {
    fn breaks(&self, guard: Break) -> bool {
        self.broken == Some(guard)
    }

    fn advance(&self, state: &mut State, index: usize) -> Option<()> {
        let Writer { stage, floor, hold_open, misses } = state.writers[index];
        // A node that is catching up confirms nothing, so the write goes to the other two.
        let absent = state.nodes.iter().position(|node| node.behind).or(Some(misses));
        let put = |state: &mut State, chunk| {
            state.nodes_but(absent).for_each(|n| n.put(chunk, (floor, 0)))
        };
        let next = match stage {
            Stage::CheckRoot if state.sealed(ROOT, floor) => {
                state.trusted_a_reseal |= floor > 1 && state.writers_begun == 1;
                Stage::CommitTransfer
            }
            Stage::CheckRoot => {
                put(state, ROOT);
                Stage::CheckLeaf
            }
            Stage::CheckLeaf if state.sealed(LEAF, floor) => Stage::SealRoot,
            Stage::CheckLeaf => {
                put(state, LEAF);
                Stage::PutData
            }
            Stage::PutData => {
                put(state, DATA);
                Stage::SealLeaf
            }
            Stage::SealLeaf => {
                state.nodes_but(absent).for_each(|node| node.seal(LEAF, floor));
                Stage::SealRoot
            }
            Stage::SealRoot => {
                state.nodes_but(absent).for_each(|node| node.seal(ROOT, floor));
                Stage::CommitTransfer
            }
            Stage::PutFolded => {
                put(state, FOLDED);
                Stage::CommitFold
            }
            Stage::CommitTransfer => {
                state.writers.remove(index);
                state.pin = state.pin.map(|(top, _)| (top, false));
                return Some(());
            }
            Stage::CommitFold => {
                state.writers.remove(index);
                let parent = state.pin.filter(|(top, _)| *top == ROOT);
                if (hold_open || self.breaks(Break::CommitWithoutTheHold))
                    && (parent.is_some()
                        || (state.pin.is_none() && self.breaks(Break::FoldAnUnpinnedParent)))
                {
                    state.pin = Some((FOLDED, parent.is_some_and(|(_, covered)| covered)));
                }
                return Some(());
            }
        };
        state.writers[index].stage = next;
        Some(())
    }

    fn list(&self, state: &State) -> Phase {
        let open = state.writers.iter().filter(|w| w.hold_open && !self.breaks(Break::IgnoreHolds));
        let generation =
            state.generation + u64::from(self.breaks(Break::SweepBelowTheNewGeneration));
        let unsealed = state.pin.is_some_and(|(top, _)| !state.sealed(top, 1));
        let marks = match unsealed && self.breaks(Break::MarkOnlyBelowSeals) {
            true => state.pinned() & 1 << FOLDED,
            false => state.pinned(),
        };
        Phase::Listed { below: sweep_bound(generation, open.map(|w| w.floor.into())), marks }
    }

    fn finish(&self, state: &mut State) -> Option<()> {
        let (Phase::Listed { below, marks }, absent) = state.cycle.take()? else { return None };
        let finished = Finished { cycle: state.history.cycle, generation: state.generation };
        let mut sweep = state.history.finish(finished, below)?;
        if self.breaks(Break::UseOnlyTheNewestMarks) {
            sweep.cycles = vec![finished.cycle];
        }
        let found = |chunk: usize| state.nodes_but(absent).any(|node| node.copies[chunk].is_some());
        if members(marks).all(found) && marks != 0 {
            state.reseal = Some((marks & !(1 << DATA), finished.generation as u8, absent));
        }
        for node in state.nodes_but(absent) {
            node.marks.retain(|cycle, _| sweep.cycles.contains(cycle));
            node.marks.insert(finished.cycle, marks);
            node.sweep = (!node.behind).then(|| sweep.clone());
        }
        Some(())
    }

    fn sweep(&self, node: &mut Node) -> Option<()> {
        let Sweep { below, cycles } = node.sweep.take()?;
        let marks = cycles.iter().map(|cycle| node.marks.get(cycle));
        if marks.clone().all(|marks| marks.is_some()) || self.breaks(Break::SweepDespiteMissedMarks)
        {
            for chunk in members(!marks.flatten().fold(0, |all, marks| all | marks)) {
                node.copies[chunk].take_if(|(stamp, _)| u64::from(*stamp) < below);
            }
        }
        Some(())
    }
}

impl Model for Limits {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            generation: 2,
            history: History::default(),
            pin: Some((ROOT, false)),
            writers: Vec::new(),
            cycle: None,
            reseal: None,
            nodes: NODES.map(|_| Node::imported()),
            writers_begun: 0,
            faults: 0,
            disk_lost: false,
            trusted_a_reseal: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // The nodes are alike until one is singled out, so the first writer always misses the last.
        let misses =
            if state.writers_begun == 0 && state.faults == 0 { &NODES[2..] } else { &NODES[1..] };
        for stage in [Stage::CheckRoot, Stage::PutFolded] {
            actions.extend(misses.iter().map(|&node| Action::Begin(stage, node)));
        }
        actions.extend(
            (0..state.writers.len()).flat_map(|w| [Action::Advance(w), Action::CloseHold(w)]),
        );
        actions.extend([
            Action::Unpin,
            Action::Claim(None),
            Action::List,
            Action::SaveAndFinish,
            Action::Reseal,
        ]);
        for node in NODES {
            actions.extend([Action::Claim(Some(node)), Action::Sweep(node), Action::CatchUp(node)]);
            actions.extend([true, false].map(|empty| Action::LoseDisk { node, empty }));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Begin(stage, misses) => {
                match (stage, state.pin) {
                    (Stage::CheckRoot, None) => state.pin = Some((ROOT, true)),
                    (Stage::PutFolded, Some((ROOT, _))) => {}
                    _ => return None,
                }
                let floor = state.generation as u8 - 1;
                state.writers.push(Writer { stage, floor, hold_open: true, misses });
                state.writers_begun += 1;
            }
            Action::Advance(writer) => self.advance(&mut state, writer)?,
            Action::CloseHold(writer) => {
                let writer = &mut state.writers[writer];
                (writer.stage >= Stage::PutFolded).then(|| writer.hold_open = false)?;
            }
            // A fold's parent is never unpinned and pinned again: its disk would be another disk.
            Action::Unpin => {
                state.pin.take().filter(|(_, covered)| !covered)?;
                if !self.breaks(Break::FoldAnUnpinnedParent) {
                    state.writers.clear();
                }
            }
            Action::Claim(absent) => {
                state.faults += u8::from(absent.is_some()) + u8::from(state.cycle.is_some());
                state.generation += u64::from(state.history.needs_new_generation(state.generation));
                state.history.cycle += 1;
                state.cycle = Some((Phase::Claimed, absent));
            }
            Action::List => {
                let (_, absent) = state.cycle.filter(|(phase, _)| *phase == Phase::Claimed)?;
                state.cycle = Some((self.list(&state), absent));
            }
            Action::SaveAndFinish => self.finish(&mut state)?,
            Action::Reseal => {
                let (pages, stamp, absent) = state.reseal.take()?;
                state
                    .nodes_but(absent)
                    .for_each(|n| members(pages).for_each(|page| n.seal(page, stamp)));
            }
            Action::Sweep(node) => self.sweep(&mut state.nodes[node])?,
            Action::LoseDisk { node, empty } => {
                (!std::mem::replace(&mut state.disk_lost, true)).then(|| state.faults += 1)?;
                let disk = if empty { Node::default() } else { Node::imported() };
                state.nodes[node] = Node { behind: true, ..disk };
            }
            Action::CatchUp(node) => {
                std::mem::take(&mut state.nodes[node].behind).then_some(())?;
                for chunk in members(!0) {
                    last.copies(chunk).for_each(|copy| state.nodes[node].put(chunk, copy));
                }
            }
        }
        let within = state.history.cycle <= self.cycles
            && state.writers_begun <= self.writers
            && state.faults <= self.faults;
        within.then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(SAFE, |_, state: &State| {
            let needed = if state.nodes.iter().any(|node| node.behind) { 1 } else { 2 };
            members(state.pinned()).all(|chunk| state.copies(chunk).count() >= needed)
        })];
        if self.broken.is_none() {
            properties.extend([
                Property::sometimes("all garbage goes", |_, state: &State| {
                    members(!0).all(|chunk| state.copies(chunk).count() == 0)
                }),
                Property::sometimes("a transfer trusts a cycle's seal", |_, state: &State| {
                    state.trusted_a_reseal
                }),
                Property::sometimes("a fold outlives its parent", |_, state: &State| {
                    state.pin == Some((FOLDED, false)) && state.copies(ROOT).count() == 0
                }),
            ]);
        }
        properties
    }
}

const SAFE: &str = "a pinned chunk has two copies, or one while a lost disk catches up";

fn check(limits: Limits) -> impl Checker<Limits> {
    let threads = std::thread::available_parallelism().map_or(2, usize::from).min(8);
    limits.checker().threads(threads).spawn_dfs().join()
}

fn assert_safe(cycles: u64, writers: u8, faults: u8) {
    let checker = check(Limits { cycles, writers, faults, broken: None });
    checker.assert_properties();
    println!(
        "{cycles} cycles, {writers} writers, {faults} faults: {} states",
        checker.unique_state_count()
    );
}

#[test]
fn one_writer_and_a_fault() {
    assert_safe(3, 1, 1);
}

#[test]
fn two_writers() {
    assert_safe(3, 2, 0);
}

#[test]
#[ignore = "takes minutes"]
fn deeper() {
    assert_safe(4, 1, 2);
    assert_safe(3, 2, 1);
    assert_safe(4, 2, 0);
}

#[test]
fn each_guard_is_needed() {
    for (guard, faults) in [
        (Break::IgnoreHolds, 0),
        (Break::SweepBelowTheNewGeneration, 0),
        (Break::UseOnlyTheNewestMarks, 0),
        (Break::SweepDespiteMissedMarks, 2),
        (Break::MarkOnlyBelowSeals, 0),
        (Break::FoldAnUnpinnedParent, 0),
        (Break::CommitWithoutTheHold, 0),
    ] {
        let checker = check(Limits { cycles: 3, writers: 1, faults, broken: Some(guard) });
        assert!(checker.discovery(SAFE).is_some(), "{guard:?} went unnoticed");
    }
}
