//! An exhaustive search of one node that catches up from another while both are written to.
//!
//! Each starts with any entries at all, so old, rolled-back and empty disks are among the runs, and
//! the suspects are any set. The hashes are those of [`Moment`], which ships.

use stateright::{Checker, Model, Property};

use super::*;

const CHUNKS: usize = 2;
const STAMP_MAX: u8 = 2;
const WRITES_MAX: u8 = 3;
const NOTHING_MISSED: &str = "a node that is done has all that its peer had, or knows of its loss";
const NOT_IN_VAIN: &str = "stores that differ only in suspects are found to";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    ComparingTheRest,
    UndoingLaterChanges,
    TakingTheSuspects,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Side {
    /// 0 for an absent chunk.
    stamps: [u8; CHUNKS],
    at_moment: Option<[u8; CHUNKS]>,
    /// Since the moment.
    history: History,
    /// Chunks that it has dropped since. It repairs those, or has swept them.
    dropped: [bool; CHUNKS],
    found: Option<[u8; CHUNKS]>,
    hashes: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// The node that catches up, and its peer.
    sides: [Side; 2],
    suspects: [bool; CHUNKS],
    steps: usize,
    writes: u8,
    is_done: Option<bool>,
}

fn id(chunk: usize) -> Fingerprint {
    Fingerprint::from_bytes([chunk as u8; 32])
}

fn hash(chunk: usize, stamp: u8) -> u64 {
    if stamp == 0 { 0 } else { 1 << (4 * chunk + usize::from(stamp)) }
}

impl Without {
    /// The node takes its moment, the peer takes all three steps, and the node takes the other two.
    fn step(self, w: &mut World) {
        let suspects = Vec::from_iter((0..CHUNKS).filter(|&chunk| w.suspects[chunk]));
        let side = &mut w.sides[usize::from((1..=3).contains(&w.steps))];
        match (side.at_moment, side.found) {
            (None, _) => side.at_moment = Some(side.stamps),
            (Some(_), None) => side.found = Some(side.stamps),
            (Some(then), Some(found)) => {
                let stamps = (0..CHUNKS).fold(0, |sum, chunk| sum ^ hash(chunk, then[chunk]));
                let digests = vec![Digest { stamps, ..Digest::default() }];
                let moment = Moment { ranges: vec![0..=u64::MAX], digests, counts: vec![0] };
                let found = suspects.iter().map(|&chunk| (id(chunk), hash(chunk, found[chunk])));
                let changes = side.history.since(0).filter(|_| self != Self::UndoingLaterChanges);
                let hashes = moment.hashes_without(found.collect(), &changes.unwrap_or_default());
                side.hashes = hashes.concat();
            }
        }
        w.steps += 1;
        let [mine, peers] = &mut w.sides;
        if let (false, Some(sent)) = (mine.hashes.is_empty(), peers.found) {
            w.is_done =
                Some(mine.hashes.contains(&peers.hashes[0]) || self == Self::ComparingTheRest);
            for chunk in suspects.into_iter().filter(|_| self != Self::TakingTheSuspects) {
                mine.stamps[chunk] = mine.stamps[chunk].max(sent[chunk]);
            }
        }
    }
}

impl Model for Without {
    type State = World;
    /// A side's chunk gets this stamp. With None the catch-up takes a step.
    type Action = Option<(usize, usize, u8)>;

    fn init_states(&self) -> Vec<World> {
        let side = |(a, b)| Side { stamps: [a, b], ..Side::default() };
        let sides = || itertools::iproduct!(0..=STAMP_MAX, 0..=STAMP_MAX).map(side);
        let worlds = itertools::iproduct!(sides(), sides(), [false, true], [false, true]);
        let world = |(mine, peers, a, b)| World {
            sides: [mine, peers],
            suspects: [a, b],
            steps: 0,
            writes: 0,
            is_done: None,
        };
        worlds.map(world).collect()
    }

    fn actions(&self, w: &World, actions: &mut Vec<Self::Action>) {
        if w.is_done.is_none() {
            let is_possible = |&(side, chunk, stamp): &(usize, usize, u8)| {
                let old = w.sides[side].stamps[chunk];
                w.writes < WRITES_MAX && (stamp > old || (stamp == 0 && old > 0))
            };
            let writes = itertools::iproduct!(0..2, 0..CHUNKS, 0..=STAMP_MAX).filter(is_possible);
            actions.extend(writes.map(Some).chain([None]));
        }
    }

    fn next_state(&self, now: &World, action: Self::Action) -> Option<World> {
        let mut w = now.clone();
        let Some((side, chunk, stamp)) = action else {
            self.step(&mut w);
            return Some(w);
        };
        let side = &mut w.sides[side];
        let old = hash(chunk, std::mem::replace(&mut side.stamps[chunk], stamp));
        if side.at_moment.is_some() {
            side.history.note(Change { id: id(chunk), old, new: hash(chunk, stamp) });
            side.dropped[chunk] |= stamp == 0;
        }
        w.writes += 1;
        Some(w)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_MISSED, |_, w: &World| {
                let [mine, peers] = &w.sides;
                let has = |at: usize| {
                    let due = peers.at_moment.unwrap_or_default()[at];
                    mine.stamps[at] >= due || mine.dropped[at] || peers.dropped[at]
                };
                w.is_done != Some(true) || (0..CHUNKS).all(has)
            }),
            Property::always(NOT_IN_VAIN, |_, w: &World| {
                let [mine, peers] = w.sides.each_ref().map(|it| it.at_moment.unwrap_or_default());
                w.is_done != Some(false)
                    || (0..CHUNKS).any(|at| mine[at] != peers[at] && !w.suspects[at])
            }),
        ]
    }
}

#[test]
fn equal_remainders_show_that_nothing_was_missed_whatever_the_disks_held() {
    let checker = Without::Nothing.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_guard_of_a_comparison_is_needed() {
    for (without, property) in [
        (Without::ComparingTheRest, NOTHING_MISSED),
        (Without::TakingTheSuspects, NOTHING_MISSED),
        (Without::UndoingLaterChanges, NOT_IN_VAIN),
    ] {
        let failure = stateright::HasDiscoveries::AnyOf([property].into());
        let checker = without.checker().finish_when(failure).spawn_dfs().join();
        assert!(checker.discovery(property).is_some(), "{without:?} is not needed");
    }
}
