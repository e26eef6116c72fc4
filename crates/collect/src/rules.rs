//! The decisions that collection's safety rests on, as plain functions. The model check drives them.

use serde::{Deserialize, Serialize};

/// A blocked sweep stops raising the generation after this many cycles, since every node has to keep
/// the marks of each.
const KEPT_CYCLES_MAX: usize = 4;

/// A cycle that got as far as being allowed to reseal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Finished {
    pub cycle: u64,
    pub generation: u64,
}

/// What the catalog remembers of past cycles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// The newest cycle to have started. It is the coordinators' fencing number.
    pub cycle: u64,
    /// The cycles whose seals an open hold may still trust, oldest first.
    pub finished: Vec<Finished>,
}

/// What a node may delete: chunks stamped under `below` that none of `cycles` marked, and only where
/// it has the whole of the marks of every one of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sweep {
    pub below: u64,
    pub cycles: Vec<u64>,
}

impl Sweep {
    /// Whether a node that started in this generation may sweep without its peers' stamps. Any that
    /// it forgot are under the bound, so it deletes just what it would have deleted with them.
    pub fn outdates(&self, started_in: u64) -> bool {
        self.below > started_in
    }
}

/// What an open hold that has not been overtaken asks of a cycle.
#[derive(Clone, Copy, Debug)]
pub struct Floor {
    pub floor: u64,
    pub trusts_seals: bool,
}

/// How far a cycle may sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// No writer relies on a chunk for having stamped it under this.
    pub stamps: u64,
    /// No writer trusts a seal under this, so the marks of earlier cycles have done their work.
    pub seals: u64,
}

impl Bounds {
    /// From the holds as they were when the pins were listed. Those opened or renewed later have a
    /// floor of `generation - 1` or more.
    pub fn new(generation: u64, holds: impl IntoIterator<Item = Floor>) -> Self {
        let free = Self { stamps: generation - 1, seals: generation - 1 };
        holds.into_iter().fold(free, |Self { stamps, seals }, hold| Self {
            stamps: stamps.min(hold.floor),
            seals: if hold.trusts_seals { seals.min(hold.floor) } else { seals },
        })
    }
}

/// Whether a hold that opened at this floor was open before the last cycle began. Younger ones are
/// left alone, so that short work never pays for being overtaken.
pub fn is_old(first_floor: u64, generation: u64) -> bool {
    first_floor + 2 < generation
}

/// Every needed chunk that was stored under this generation has been found, so an older stretch of a
/// log that cannot be read holds nothing but garbage and spare copies.
///
/// `is_all_found` says that the cycle found every chunk of the whole pins, and that no arriving disk has
/// been written to. `first_floors` are those of the open holds, overtaken or not.
pub fn accounted_below(
    sweep: &Sweep,
    is_all_found: bool,
    first_floors: impl IntoIterator<Item = u64>,
) -> u64 {
    if is_all_found { first_floors.into_iter().fold(sweep.below, u64::min) } else { 0 }
}

impl History {
    pub fn cycles(&self) -> Vec<u64> {
        self.finished.iter().map(|finished| finished.cycle).collect()
    }

    /// A cycle that failed leaves its generation to the next. Otherwise each failure would put the
    /// seals further out of date, and transfers would have to walk maps that the site holds.
    pub fn needs_new_generation(&self, generation: u64) -> bool {
        self.finished.last().is_none_or(|last| last.generation == generation)
    }

    /// Whether a hold with this floor makes another cycle pointless.
    pub fn is_blocked_by(&self, floor: u64) -> bool {
        self.finished.len() >= KEPT_CYCLES_MAX && floor <= self.finished[0].generation
    }

    /// Records that a cycle's marks are durable. It may reseal and sweep only once this is
    /// committed, and not at all (`None`) if a newer cycle has started.
    pub fn finish(&mut self, finished: Finished, bounds: Bounds) -> Option<Sweep> {
        if self.cycle != finished.cycle {
            return None;
        }
        self.finished.retain(|earlier| earlier.generation >= bounds.seals && *earlier != finished);
        self.finished.push(finished);
        Some(Sweep { below: bounds.stamps, cycles: self.cycles() })
    }
}
