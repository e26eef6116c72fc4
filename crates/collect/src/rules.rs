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

/// The stamp under which no writer can be relying on a chunk, given the floors of the holds that
/// were open when the pins were listed. Holds opened later have a floor of `generation - 1` or more.
pub fn sweep_bound(generation: u64, floors: impl IntoIterator<Item = u64>) -> u64 {
    floors.into_iter().fold(generation - 1, u64::min)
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
    pub fn finish(&mut self, finished: Finished, below: u64) -> Option<Sweep> {
        if self.cycle != finished.cycle {
            return None;
        }
        self.finished.retain(|earlier| earlier.generation >= below && *earlier != finished);
        self.finished.push(finished);
        Some(Sweep { below, cycles: self.cycles() })
    }
}
