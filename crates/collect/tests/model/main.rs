//! An exhaustive check of collection's rules, on three copies of two maps:
//!
//! ```text
//! ROOT ── LEAF ── DATA        FOLDED ── LEAF
//! ```
//!
//! A transfer brings `ROOT` from the top, trusting seals. An import builds it from the bottom, and
//! pins each page as it goes. A fold replaces `ROOT` by `FOLDED`, which inherits `LEAF` unchecked and
//! is not sealed. It needs no hold if the generation has not changed. Pins are deleted, holds are closed or overtaken under their owners, writes miss a
//! node, cycles die or miss a node, sweeps run arbitrarily late, a disk is wiped or rolled back, and
//! every copy of a chunk is lost. A node that catches up may be full for any length of time, and then
//! copies stamps but only some chunks. A fold's or a transfer's page may be out of reach,
//! as on a node that is down or in an unread stretch.
//! The catalog may be restored from a backup of the first state. The bounds and the choice of marks
//! come from `collect::rules`.

mod cycle;
mod state;
mod writer;

use site::Loss;
use stateright::{Checker, Model, Property};

use crate::state::*;
use crate::writer::{Kind, Writer};

/// A guard to leave out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    IgnoreHolds,
    SweepBelowTheNewGeneration,
    UseOnlyTheNewestMarks,
    SweepDespiteMissedMarks,
    SweepOnOldStamps,
    OutdateStampsTooSoon,
    MarkOnlyBelowSeals,
    FoldAnUnpinnedParent,
    CommitWithoutTheHold,
    CommitAGenerationLate,
    CommitThoughOvertaken,
    SkipArrivingPins,
    ResealArrivingPages,
    SkipTallies,
    SealBranchesAtTheRenewedFloor,
    SweepPastALostPage,
    ResealDespiteALoss,
    VoidOneGenerationTooFew,
    CommitDespiteALoss,
    LetKnownDamageExplainALoss,
    TakeAFoldForUnsent,
    KeepTheBackupsGeneration,
    RepairByMarksFromBeforeARestore,
}

#[derive(Clone, Copy, Debug)]
struct Limits {
    cycles: u64,
    writers: u8,
    /// Missed cycles, dead coordinators and lost disks. At most one is a lost disk.
    faults: u8,
    /// Whether the node that lost its disk may be full while it catches up.
    fills: bool,
    /// How often a hold is overtaken.
    overtakings: u8,
    /// How often every copy of a chunk is lost.
    losses: u8,
    /// Whether a fold adds data, and the nodes with its page can be out of reach.
    hides: bool,
    restores: bool,
    kinds: &'static [Kind],
    broken: Option<Break>,
}

const PLAIN: Limits = Limits {
    cycles: 3,
    writers: 1,
    faults: 0,
    fills: false,
    overtakings: 0,
    losses: 0,
    hides: false,
    restores: false,
    kinds: &[Kind::Transfer, Kind::Fold],
    broken: None,
};
const FULL: Limits = Limits { cycles: 2, faults: 1, fills: true, ..PLAIN };
const OVERTAKEN: Limits = Limits { cycles: 2, writers: 2, overtakings: 1, ..PLAIN };
const RESTORING: Limits = Limits { restores: true, ..PLAIN };
const HIDING: Limits = Limits { hides: true, ..OVERTAKEN };
const IMPORTING: Limits = Limits { cycles: 3, writers: 1, kinds: &[Kind::Import], ..OVERTAKEN };
const IMPORTING_AND_SENDING: Limits =
    Limits { kinds: &[Kind::Import, Kind::Transfer], ..OVERTAKEN };
const LOSING: Limits = Limits { cycles: 2, losses: 1, kinds: Kind::ALL, ..PLAIN };
const LOSING_TWICE: Limits =
    Limits { cycles: 0, writers: 2, losses: 2, kinds: &[Kind::Transfer], ..LOSING };

impl Limits {
    fn breaks(&self, guard: Break) -> bool {
        self.broken == Some(guard)
    }

    /// The restored layout has a new version, so no node acts on an earlier cycle. The nodes compare
    /// their chunks again, and a survey names those that are gone.
    fn restore(&self, state: &mut State) {
        let last = state.clone();
        (state.is_restored, state.pin, state.cycle, state.reseal) =
            (true, Some((ROOT, false)), None, None);
        state.writers.clear();
        state.history.finished.clear();
        state.generation =
            if self.breaks(Break::KeepTheBackupsGeneration) { 2 } else { last.generation + 2 };
        state.loss_floor = state.generation - 1;
        state.nodes.iter_mut().for_each(|node| node.sweep = None);
        for chunk in members(reach(ROOT)) {
            state.excused |= u8::from(last.copies(chunk).count() == 0) << chunk;
            for node in &mut state.nodes {
                let copies = last.copies(chunk);
                let copies =
                    copies.filter(|_| !self.breaks(Break::RepairByMarksFromBeforeARestore));
                copies.for_each(|copy| node.put(chunk, copy));
            }
        }
        state.is_damage_known = state.excused != 0;
    }

    /// A read, a scrub or a cycle has found a chunk missing.
    fn notice_loss(&self, state: &mut State) {
        let is_explained = state.is_damage_known && self.breaks(Break::LetKnownDamageExplainALoss);
        (state.is_loss_hidden, state.is_damage_known) = (false, true);
        if !is_explained {
            let short = u64::from(self.breaks(Break::VoidOneGenerationTooFew));
            state.loss_floor = Loss::floor_after(state.generation) - short;
            state.generation = state.loss_floor + 1;
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Begin(Kind, usize),
    Advance(usize),
    /// Closes a fold's hold, and overtakes any other.
    TakeHold(usize),
    /// The writer starts over, as after a crash, and renews its hold if it must.
    Restart(usize),
    Cancel(usize),
    Unpin,
    Claim(Option<usize>),
    List,
    SaveAndFinish,
    Reseal,
    Sweep(usize),
    LoseDisk {
        node: usize,
        empty: bool,
    },
    /// A full node raises the stamps of what it has, and copies nothing.
    TakeStamps(usize),
    /// It then copies one peer's chunk, whose stamp may be older than the other peer's.
    Fetch {
        node: usize,
        peer: usize,
        chunk: usize,
    },
    CatchUp(usize),
    LoseChunk(usize),
    NoticeLoss,
    HideOrShowFold,
    Restore,
}

impl Model for Limits {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut pin, mut nodes) = (Some((ROOT, false)), NODES.map(|_| Node::imported()));
        // What matters to an overtaken writer is a leaf that some deleted map left behind.
        if self.overtakings > 0 {
            pin = None;
            nodes.iter_mut().for_each(|node| node.copies[ROOT] = None);
        }
        vec![State { generation: 2, pin, nodes, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // The nodes are alike until one is singled out, so the first writer always misses the last.
        let misses =
            if state.writers_begun == 0 && state.faults == 0 { &NODES[2..] } else { &NODES[1..] };
        for &kind in self.kinds {
            actions.extend(misses.iter().map(|&node| Action::Begin(kind, node)));
        }
        for w in 0..state.writers.len() {
            actions.extend([Action::Advance, Action::TakeHold, Action::Restart].map(|act| act(w)));
            actions.extend((self.overtakings > 0).then_some(Action::Cancel(w)));
        }
        actions.extend([Action::Unpin, Action::Claim(None), Action::List, Action::SaveAndFinish]);
        actions.extend([Action::Reseal, Action::NoticeLoss]);
        actions.extend(self.hides.then_some(Action::HideOrShowFold));
        actions.extend((self.restores && !state.is_restored).then_some(Action::Restore));
        actions.extend([DATA, LEAF].map(Action::LoseChunk));
        for node in NODES {
            actions.extend([Action::Claim(Some(node)), Action::Sweep(node), Action::CatchUp(node)]);
            actions.extend([true, false].map(|empty| Action::LoseDisk { node, empty }));
            if self.fills && state.nodes[node].behind.is_some() {
                actions.push(Action::TakeStamps(node));
                for peer in NODES {
                    actions.extend(members(!0).map(|chunk| Action::Fetch { node, peer, chunk }));
                }
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Begin(kind, misses) => Writer::begin(&mut state, kind, misses)?,
            Action::Advance(writer) => self.advance(&mut state, writer),
            Action::TakeHold(writer) => {
                let writer = &mut state.writers[writer];
                std::mem::take(&mut writer.is_held).then_some(())?;
                if writer.kind != Kind::Fold {
                    let cycle = state.cycle.filter(|cycle| cycle.listed.is_none())?;
                    (u64::from(writer.floor) + 1 < cycle.generation).then_some(())?;
                    state.overtakings += 1;
                }
            }
            Action::Restart(writer) => Writer::restart(&mut state, writer)?,
            Action::Cancel(writer) => Writer::cancel(&mut state, writer)?,
            // A fold's parent is never unpinned and pinned again: its disk would be another disk.
            Action::Unpin => {
                state.pin.take().filter(|(_, arriving)| !arriving)?;
                if !self.breaks(Break::FoldAnUnpinnedParent) {
                    state.writers.retain(|writer| writer.kind == Kind::Import);
                }
            }
            Action::Claim(absent) => {
                state.faults += u8::from(absent.is_some()) + u8::from(state.cycle.is_some());
                state.generation += u64::from(state.history.needs_new_generation(state.generation));
                state.history.cycle += 1;
                state.cycle = Some(Cycle { generation: state.generation, absent, listed: None });
            }
            Action::List => self.list(&mut state)?,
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
                let lacked = if empty { !0 } else { 1 << FOLDED };
                let behind = Some(Behind {
                    lacked,
                    has_stamps: false,
                    has_fetched: false,
                    started_in: state.generation,
                });
                state.nodes[node] = Node { behind, ..disk };
            }
            Action::TakeStamps(node) => {
                let node = &mut state.nodes[node];
                (!std::mem::replace(&mut node.behind.as_mut()?.has_stamps, true)).then_some(())?;
                for chunk in members(!0) {
                    if node.copies[chunk].is_some() {
                        last.copies(chunk).for_each(|copy| node.put(chunk, copy));
                    }
                }
            }
            Action::Fetch { node, peer, chunk } => {
                let node = &mut state.nodes[node];
                node.behind.as_mut().filter(|b| b.has_stamps && !b.has_fetched)?.has_fetched = true;
                node.copies[chunk].is_none().then_some(())?;
                node.put(chunk, last.nodes[peer].copies[chunk]?);
            }
            Action::CatchUp(node) => {
                state.nodes[node].behind.take()?;
                for chunk in members(!0) {
                    last.copies(chunk).for_each(|copy| state.nodes[node].put(chunk, copy));
                }
            }
            Action::LoseChunk(chunk) => {
                state.copies(chunk).next()?;
                state.nodes.iter_mut().for_each(|node| node.copies[chunk] = None);
                state.excused |= 1 << chunk;
                (state.losses, state.is_loss_hidden) = (state.losses + 1, true);
            }
            Action::HideOrShowFold => {
                last.has_written.then(|| state.is_fold_hidden = !last.is_fold_hidden)?
            }
            Action::Restore => self.restore(&mut state),
            Action::NoticeLoss => last.is_loss_hidden.then(|| self.notice_loss(&mut state))?,
        }
        let within = state.history.cycle <= self.cycles
            && state.writers_begun <= self.writers
            && state.faults <= self.faults
            && state.overtakings <= self.overtakings
            && state.losses <= self.losses;
        within.then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(SAFE, |_, state: &State| {
            let lacked = state.nodes.iter().find_map(|node| node.behind).map_or(0, |b| b.lacked);
            let needed = |chunk| 2 - usize::from(lacked >> chunk & 1);
            members(state.promised()).all(|chunk| state.copies(chunk).count() >= needed(chunk))
        })];
        let mut sometimes = |is_due: bool, name, happens: fn(&Self, &State) -> bool| {
            let is_due = is_due && self.broken.is_none();
            properties.extend(is_due.then(|| Property::sometimes(name, happens)));
        };
        let is_plain = self.overtakings + self.losses == 0 && !self.fills;
        sometimes(is_plain, "all garbage goes", |_, state| state.is_empty());
        sometimes(is_plain, "a transfer trusts a cycle's seal", |_, state| state.trusted_a_reseal);
        sometimes(is_plain, "a fold outlives its parent", |_, state| {
            state.pin == Some((FOLDED, false)) && state.copies(ROOT).count() == 0
        });
        sometimes(self.fills, "a node sweeps while it lacks a chunk", |_, state| {
            let has_swept =
                |node: &Node| node.copies[ROOT].is_none() && node.copies[LEAF].is_some();
            state.pin == Some((FOLDED, false))
                && state.nodes.iter().any(|node| {
                    node.behind.is_some_and(|behind| behind.lacked == 1 << FOLDED)
                        && node.copies[FOLDED].is_none()
                        && has_swept(node)
                })
        });
        sometimes(self.fills, "a node sweeps without its peers' stamps", |_, state| {
            state.nodes.iter().any(|node| !node.has_every_stamp() && node.sweep.is_some())
        });
        sometimes(self.overtakings > 0, "garbage goes past an older hold", |_, state| {
            state.writers.iter().any(|writer| writer.floor == 1 && writer.kind != Kind::Fold)
                && state.copies(DATA).count() == 0
        });
        sometimes(self.losses > 0, "a loss is repaired", |_, state| {
            state.losses > 0 && state.excused == 0 && state.pin == Some((ROOT, false))
        });
        properties
    }
}

const SAFE: &str = "a promised chunk has two copies, or one while a disk that lost it catches up";

fn check(limits: Limits) -> impl Checker<Limits> {
    let threads = std::thread::available_parallelism().map_or(2, usize::from).min(8);
    limits.checker().threads(threads).spawn_dfs().join()
}

fn assert_safe(limits: Limits) {
    let checker = check(limits);
    checker.assert_properties();
    println!("{limits:?}: {} states", checker.unique_state_count());
}

#[test]
fn one_writer_and_a_fault() {
    assert_safe(Limits { faults: 1, ..PLAIN });
}

#[test]
fn a_full_node_sweeps_before_it_has_caught_up() {
    assert_safe(FULL);
}

#[test]
fn two_writers() {
    assert_safe(Limits { writers: 2, ..PLAIN });
}

#[test]
fn an_overtaken_transfer() {
    assert_safe(OVERTAKEN);
    assert_safe(Limits { cycles: 3, writers: 1, overtakings: 2, ..OVERTAKEN });
}

#[test]
fn a_fold_of_an_arriving_disk_is_out_of_reach() {
    assert_safe(HIDING);
}

#[test]
fn the_catalog_is_restored_after_later_cycles() {
    assert_safe(RESTORING);
}

#[test]
fn an_overtaken_import() {
    assert_safe(IMPORTING);
}

#[test]
fn every_copy_of_a_chunk_is_lost() {
    assert_safe(LOSING);
    assert_safe(LOSING_TWICE);
}

#[test]
#[ignore = "takes minutes"]
fn deeper() {
    assert_safe(Limits { cycles: 4, faults: 2, ..PLAIN });
    assert_safe(Limits { writers: 2, faults: 1, ..PLAIN });
    assert_safe(Limits { cycles: 4, writers: 2, ..PLAIN });
    assert_safe(Limits { writers: 1, faults: 1, overtakings: 2, kinds: Kind::ALL, ..PLAIN });
    assert_safe(Limits { overtakings: 1, ..LOSING });
    assert_safe(Limits { cycles: 1, ..LOSING_TWICE });
    assert_safe(IMPORTING_AND_SENDING);
    assert_safe(Limits { cycles: 3, ..FULL });
}

#[test]
fn each_guard_is_needed() {
    let mut unnoticed = Vec::new();
    for (guard, limits) in [
        (Break::IgnoreHolds, PLAIN),
        (Break::SweepBelowTheNewGeneration, PLAIN),
        (Break::UseOnlyTheNewestMarks, PLAIN),
        (Break::SweepDespiteMissedMarks, Limits { faults: 2, ..PLAIN }),
        (Break::SweepOnOldStamps, FULL),
        (Break::OutdateStampsTooSoon, FULL),
        (Break::MarkOnlyBelowSeals, PLAIN),
        (Break::FoldAnUnpinnedParent, PLAIN),
        (Break::CommitWithoutTheHold, PLAIN),
        (Break::CommitAGenerationLate, PLAIN),
        (Break::CommitThoughOvertaken, OVERTAKEN),
        (Break::SkipArrivingPins, OVERTAKEN),
        (Break::ResealArrivingPages, OVERTAKEN),
        (Break::CommitThoughOvertaken, IMPORTING),
        (Break::SkipTallies, IMPORTING),
        (Break::SealBranchesAtTheRenewedFloor, IMPORTING_AND_SENDING),
        (Break::SweepPastALostPage, LOSING),
        (Break::ResealDespiteALoss, LOSING),
        (Break::VoidOneGenerationTooFew, LOSING),
        (Break::CommitDespiteALoss, LOSING),
        (Break::LetKnownDamageExplainALoss, LOSING_TWICE),
        (Break::TakeAFoldForUnsent, HIDING),
        (Break::KeepTheBackupsGeneration, Limits { writers: 2, ..RESTORING }),
        (Break::RepairByMarksFromBeforeARestore, RESTORING),
    ] {
        let checker = check(Limits { broken: Some(guard), ..limits });
        unnoticed.extend(checker.discovery(SAFE).is_none().then_some(guard));
    }
    assert_eq!(unnoticed, []);
}
