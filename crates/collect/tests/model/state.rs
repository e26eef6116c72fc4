//! The catalog and the three stores.

use std::collections::BTreeMap;

use collect::rules::{Bounds, History, Sweep};

use crate::writer::Writer;

/// A set of the chunks below, as bits.
pub type Chunks = u8;
pub const DATA: usize = 0;
pub const LEAF: usize = 1;
pub const ROOT: usize = 2;
pub const FOLDED: usize = 3;
/// A guest's write, which only `FOLDED` leads to.
pub const WRITTEN: usize = 4;
pub const NODES: [usize; 3] = [0, 1, 2];

pub fn reach(top: usize) -> Chunks {
    1 << top | 1 << LEAF | 1 << DATA
}

pub fn members(chunks: Chunks) -> impl Iterator<Item = usize> {
    (0..5).filter(move |chunk| chunks >> chunk & 1 == 1)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// Stamp and seal, where 0 is no seal.
    pub copies: [Option<(u8, u8)>; 5],
    pub marks: BTreeMap<u64, Chunks>,
    pub sweep: Option<Sweep>,
    /// Since its disk was lost, until it has caught up.
    pub behind: Option<Behind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Behind {
    /// What the disk came back without. Only these may be down to one copy.
    pub lacked: Chunks,
    pub has_stamps: bool,
    /// It has found room for one chunk since it took the stamps.
    pub has_fetched: bool,
    /// The generation when it came back.
    pub started_in: u64,
}

impl Node {
    pub fn imported() -> Self {
        Self { copies: [Some((1, 0)), Some((1, 1)), Some((1, 1)), None, None], ..Self::default() }
    }

    pub fn put(&mut self, chunk: usize, (stamp, seal): (u8, u8)) {
        let copy = self.copies[chunk].get_or_insert_default();
        *copy = (copy.0.max(stamp), copy.1.max(seal));
    }

    pub fn has_every_stamp(&self) -> bool {
        self.behind.is_none_or(|behind| behind.has_stamps)
    }

    pub fn seal(&mut self, page: usize, stamp: u8) {
        if self.copies[page].is_some() {
            self.put(page, (stamp, stamp));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cycle {
    pub generation: u64,
    /// The node that takes no part in it.
    pub absent: Option<usize>,
    /// With the marks of whole pins, and those of arriving ones.
    pub listed: Option<(Bounds, Chunks, Chunks)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub generation: u64,
    pub loss_floor: u64,
    pub history: History,
    /// The pinned top page, and whether it is still arriving.
    pub pin: Option<(usize, bool)>,
    pub writers: Vec<Writer>,
    pub cycle: Option<Cycle>,
    /// A reseal that is on its way: the pages, the stamp and the absent node.
    pub reseal: Option<(Chunks, u8, Option<usize>)>,
    pub nodes: [Node; 3],
    /// Chunks that were lost, and that no commit has vouched for since the site found out.
    pub excused: Chunks,
    pub is_loss_hidden: bool,
    pub is_damage_known: bool,
    pub writers_begun: u8,
    pub faults: u8,
    pub overtakings: u8,
    pub losses: u8,
    pub disk_lost: bool,
    pub trusted_a_reseal: bool,
    /// The nodes with `FOLDED` are out of reach or behind, so that the others call it absent.
    pub is_fold_hidden: bool,
    pub has_written: bool,
    pub is_restored: bool,
}

impl State {
    pub fn copies(&self, chunk: usize) -> impl Iterator<Item = (u8, u8)> {
        self.nodes.iter().filter_map(move |node| node.copies[chunk])
    }

    /// Even one copy's word is taken, which is more trusting than the site is.
    pub fn sealed(&self, page: usize, floor: u8) -> bool {
        self.copies(page).any(|(_, seal)| seal >= floor)
    }

    pub fn nodes_but(&mut self, absent: Option<usize>) -> impl Iterator<Item = &mut Node> {
        self.nodes
            .iter_mut()
            .zip(NODES)
            .filter(move |(_, n)| Some(*n) != absent)
            .map(|(node, _)| node)
    }

    pub fn is_empty(&self) -> bool {
        members(!0).all(|chunk| self.copies(chunk).count() == 0)
    }

    /// All that a whole pin leads to, and what a fold has added to an arriving one.
    pub fn promised(&self) -> Chunks {
        let promised = match self.pin {
            Some((top, false)) => reach(top),
            Some((top, true)) => 1 << top & 1 << FOLDED,
            None => 0,
        };
        let has_written = self.has_written && self.pin.is_some_and(|(top, _)| top == FOLDED);
        (promised | u8::from(has_written) << WRITTEN) & !self.excused
    }
}
