//! Decides which chunks cross next, and on which lane.
//!
//! A run is a list of neighbouring chunks. It stays on one lane, so that each piece is coded
//! against the ones before it. Only a long one is cut in two, when its lane cannot keep up.
//! One lane is kept for pages, so that those of like disks follow each other closely, and for what
//! a guest is about to read, so that it waits for no other piece to be decoded.

use std::collections::{BTreeSet, HashMap, VecDeque};

use crate::wire::PIECE_CHUNKS_MAX;

/// One pick in this many goes to the job that has waited longest, whatever its size.
const ELDER_TURN: u64 = 8;
pub const LEAD_LANE: usize = 0;
/// A lane takes this many runs before the next is used, since each lane costs a handshake and memory.
const RUNS_USUAL: usize = 4;
/// Past this, another run is started if there is one.
const LOAD_USUAL: Load = Load { pieces: 12, bytes: 6 << 20 };
/// Past this, pieces would only queue at the source, with their chunks claimed.
const LOAD_MAX: Load = Load { pieces: 32, bytes: 13 << 20 };
/// The lead lane's pieces are small and cannot go to another: thousands of disks each send a few pages.
const LEAD_LOAD_MAX: Load = Load { pieces: 256, ..LOAD_MAX };

/// Credit counts coded bytes, which can be a thousandth of these. This bounds what is claimed.
const IN_FLIGHT_BYTES_MAX: usize = 192 << 20;

/// What a lane has in flight. The bytes are raw. Limits are for a queue of depth one.
#[derive(Clone, Copy, Default)]
struct Load {
    pieces: usize,
    bytes: usize,
}

fn load_max(lane: usize) -> Load {
    if lane == LEAD_LANE { LEAD_LOAD_MAX } else { LOAD_MAX }
}

/// What chunks are for, from the first to go to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// A few upper pages that a launch waits for. They are not queued at all.
    Express,
    /// Pages, since nothing below them can be asked for until they are here.
    Pages,
    /// What directly follows a read that no profile foresaw.
    Next,
    Profile,
    /// What lies further from such a read.
    Beside,
    /// The leaves of a large disk that is in use.
    Map,
    NearFault,
    Sweep,
}

impl Tier {
    /// Whether it has the lead lane, and goes first at the source's gate.
    pub fn leads(self) -> bool {
        matches!(self, Tier::Pages | Tier::Next)
    }
}

/// What the queue needs to know of whoever submitted a run.
pub trait Owner: Clone {
    fn job(&self) -> u64;
    fn tier(&self) -> Tier;
    fn job_remaining_bytes(&self) -> u64;
    fn is_gone(&self) -> bool;
}

/// What the queue needs to know of a chunk.
pub trait Queued {
    fn bytes(&self) -> usize;
    /// Of a job's runs in one tier, the one whose next chunk has the least goes first.
    fn due(&self) -> u64;
    /// Among equals, runs of scattered chunks take turns with the others. They need the processors
    /// and the others the link, so neither may wait until the other kind is through.
    fn is_scattered(&self) -> bool {
        false
    }
}

struct Run<O, T> {
    owner: O,
    items: VecDeque<T>,
    number: u64,
    lane: Option<usize>,
}

/// The front of a run, which counts against its lane until [`Queue::finish`].
pub struct Piece<O, T> {
    pub owner: O,
    pub items: Vec<T>,
    pub lane: usize,
    run: u64,
    bytes: usize,
}

pub struct Queue<O, T> {
    runs: Vec<Run<O, T>>,
    loads: Vec<Load>,
    /// See [`crate::room::depth`].
    pub depth: usize,
    split_items_min: usize,
    runs_made: u64,
    picks: u64,
    picked_scattered: bool,
    last_pick: HashMap<u64, u64>,
}

impl<O: Owner, T: Queued> Queue<O, T> {
    pub fn new(lanes: usize, split_items_min: usize) -> Self {
        let loads = vec![Load::default(); lanes];
        Queue {
            runs: Vec::new(),
            loads,
            depth: 1,
            split_items_min,
            runs_made: 0,
            picks: 0,
            picked_scattered: false,
            last_pick: HashMap::new(),
        }
    }

    pub fn submit(&mut self, owner: O, items: VecDeque<T>) {
        self.runs_made += 1;
        let lane = owner.tier().leads().then_some(LEAD_LANE);
        self.runs.push(Run { owner, items, number: self.runs_made, lane });
    }

    /// How many more pieces a lane may take.
    fn room(&self, lane: usize, limit: Load) -> usize {
        let Load { pieces, bytes } = self.loads[lane];
        let has_room = bytes < limit.bytes * self.depth;
        if has_room { (limit.pieces * self.depth).saturating_sub(pieces) } else { 0 }
    }

    /// About how many pieces could be picked now. Zero only if none could.
    pub fn pickable(&mut self) -> usize {
        self.runs.retain(|run| !run.items.is_empty() && !run.owner.is_gone());
        if self.runs.is_empty() {
            self.last_pick.clear();
        }
        if self.loads.iter().map(|load| load.bytes).sum::<usize>()
            >= IN_FLIGHT_BYTES_MAX * self.depth
        {
            return 0;
        }
        let spare = (LEAD_LANE + 1..self.loads.len())
            .map(|lane| self.room(lane, LOAD_USUAL))
            .max()
            .unwrap_or(0);
        let lightest = self.lightest_lane();
        let room = |run: &Run<O, T>| {
            let lane = run.lane.or(lightest.filter(|_| spare == 0));
            let own = lane.map_or(0, |lane| self.room(lane, load_max(lane)));
            let movable = run.lane.is_none() || run.items.len() >= self.split_items_min;
            (own + if movable { spare } else { 0 }).min(run.items.len())
        };
        self.runs.iter().map(room).sum()
    }

    /// The most raw bytes that the next piece needs, if one can be picked. Those of the lead lane go
    /// first and are counted apart, so that a few pages do not hold a large piece's credit.
    pub fn wanted_bytes(&mut self) -> Option<u64> {
        if self.pickable() == 0 {
            return None;
        }
        let bytes = |items: &mut dyn Iterator<Item = &T>| {
            items.take(PIECE_CHUNKS_MAX).map(|item| item.bytes() as u64).sum::<u64>()
        };
        let leading = self.runs.iter().filter(|run| run.lane == Some(LEAD_LANE));
        let leading = leading.take(self.room(LEAD_LANE, LEAD_LOAD_MAX));
        let most = leading.map(|run| bytes(&mut run.items.iter())).max();
        most.or_else(|| Some(bytes(&mut self.runs.iter().flat_map(|run| &run.items))))
    }

    pub fn queued_bytes(&self, counts: impl Fn(&O) -> bool) -> u64 {
        let runs = self.runs.iter().filter(|run| counts(&run.owner));
        runs.flat_map(|run| &run.items).map(|item| item.bytes() as u64).sum()
    }

    /// The next piece. `take` is given the lane and the run, and says how many items to take.
    pub fn pick(&mut self, take: impl FnOnce(usize, &VecDeque<T>) -> usize) -> Option<Piece<O, T>> {
        if self.pickable() == 0 {
            return None;
        }
        self.picks += 1;
        let elder_turn = self.picks.is_multiple_of(ELDER_TURN);
        let rank = |owner: &O| {
            let last_pick = self.last_pick.get(&owner.job()).copied().filter(|_| elder_turn);
            (last_pick, owner.tier(), owner.job_remaining_bytes(), owner.job())
        };
        let ranks: BTreeSet<_> = self.runs.iter().map(|run| rank(&run.owner)).collect();
        let index = ranks.into_iter().find_map(|(_, tier, _, job)| self.place(job, tier))?;

        let run = &mut self.runs[index];
        let lane = run.lane.expect("just placed");
        if run.owner.tier() == Tier::Sweep {
            self.picked_scattered = run.items[0].is_scattered();
        }
        let count = take(lane, &run.items).clamp(1, run.items.len());
        let items: Vec<_> = run.items.drain(..count).collect();
        let bytes = items.iter().map(T::bytes).sum();
        self.loads[lane].pieces += 1;
        self.loads[lane].bytes += bytes;
        self.last_pick.insert(run.owner.job(), self.picks);
        Some(Piece { owner: run.owner.clone(), items, lane, run: run.number, bytes })
    }

    /// Finds or makes a run of this job and tier whose lane has room.
    fn place(&mut self, job: u64, tier: Tier) -> Option<usize> {
        let in_group =
            |i: &usize| self.runs[*i].owner.job() == job && self.runs[*i].owner.tier() == tier;
        let mut group: Vec<usize> = (0..self.runs.len()).filter(in_group).collect();
        group.sort_by_key(|i| {
            let next = &self.runs[*i].items[0];
            (next.due(), next.is_scattered() == self.picked_scattered)
        });
        let room = |i: usize, limit| self.runs[i].lane.map_or(0, |lane| self.room(lane, limit));
        let spare = self.spare_lane();
        let open = spare.or_else(|| self.lightest_lane());
        let ready = |i: &usize| {
            room(*i, LOAD_USUAL) > 0 || (self.runs[*i].lane.is_none() && open.is_some())
        };
        if let Some(index) = group.iter().copied().find(ready) {
            self.runs[index].lane = self.runs[index].lane.or(open);
            return Some(index);
        }
        let longest = group.iter().copied().max_by_key(|i| self.runs[*i].items.len())?;
        if spare.is_none() || self.runs[longest].items.len() < self.split_items_min {
            let room = |i: &usize| room(*i, self.runs[*i].lane.map_or(LOAD_MAX, load_max));
            // Of those with the most room, the one that is due first.
            return group.into_iter().rev().filter(|i| room(i) > 0).max_by_key(room);
        }
        let run = &mut self.runs[longest];
        self.runs_made += 1;
        let items = run.items.split_off(run.items.len() / 2);
        let half = Run { owner: run.owner.clone(), items, number: self.runs_made, lane: spare };
        self.runs.insert(longest + 1, half);
        Some(longest + 1)
    }

    /// Low lanes first: the fewer in use, the fewer encoders the source keeps.
    fn spare_lane(&self) -> Option<usize> {
        let mut runs = vec![0; self.loads.len()];
        self.runs.iter().filter_map(|run| run.lane).for_each(|lane| runs[lane] += 1);
        (LEAD_LANE + 1..runs.len())
            .filter(|lane| self.room(*lane, LOAD_USUAL) > 0)
            .min_by_key(|lane| runs[*lane] / RUNS_USUAL)
    }

    /// Where a new run goes when every lane has its usual load, so that it does not wait for old ones.
    fn lightest_lane(&self) -> Option<usize> {
        (LEAD_LANE + 1..self.loads.len())
            .filter(|lane| self.room(*lane, LOAD_MAX) > 0)
            .min_by_key(|lane| self.loads[*lane].bytes)
    }

    /// Any items still in the piece go back to the front of their run.
    pub fn finish(&mut self, Piece { owner, items, lane, run, bytes }: Piece<O, T>) {
        self.loads[lane].pieces -= 1;
        self.loads[lane].bytes -= bytes;
        match self.runs.iter_mut().find(|listed| listed.number == run) {
            Some(run) => items.into_iter().rev().for_each(|item| run.items.push_front(item)),
            None if items.is_empty() => {}
            None => self
                .runs
                .insert(0, Run { owner, items: items.into(), number: run, lane: Some(lane) }),
        }
    }
}

#[cfg(test)]
#[path = "queue_tests.rs"]
mod tests;
