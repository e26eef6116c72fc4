//! Decides which chunks cross next, and on which lane.
//!
//! A run is a list of neighbouring chunks. It stays on one lane, so that each piece is coded
//! against the ones before it. Only a long one is cut in two, when its lane cannot keep up.

use std::collections::{BTreeSet, HashMap, VecDeque};

/// One pick in this many goes to the job that has waited longest, whatever its size.
const ELDER_TURN: u64 = 8;
/// Past this, another run is started if there is one.
const LOAD_USUAL: Load = Load { pieces: 4, bytes: 6 << 20 };
/// Past this, pieces would only queue at the source, with their chunks claimed.
const LOAD_MAX: Load = Load { pieces: 32, bytes: 10 << 20 };

/// Credit counts coded bytes, which can be a thousandth of these. This bounds both ends' memory.
const IN_FLIGHT_BYTES_MAX: usize = 192 << 20;

/// What a lane has in flight. The bytes are raw.
#[derive(Clone, Copy, Default)]
struct Load {
    pieces: usize,
    bytes: usize,
}

impl Load {
    fn room(self, limit: Load) -> usize {
        if self.bytes < limit.bytes { limit.pieces.saturating_sub(self.pieces) } else { 0 }
    }
}

/// What chunks are for, from the first to go to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// A few upper pages that a launch waits for. They are not queued at all.
    Express,
    /// Pages, since nothing below them can be asked for until they are here.
    Pages,
    Profile,
    NearFault,
    Sweep,
}

/// What the queue needs to know of whoever submitted a run.
pub trait Owner: Clone {
    fn job(&self) -> u64;
    fn tier(&self) -> Tier;
    fn job_remaining_bytes(&self) -> u64;
    fn is_gone(&self) -> bool;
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
    split_items_min: usize,
    runs_made: u64,
    picks: u64,
    last_pick: HashMap<u64, u64>,
}

impl<O: Owner, T> Queue<O, T> {
    pub fn new(lanes: usize, split_items_min: usize) -> Self {
        let loads = vec![Load::default(); lanes];
        Queue {
            runs: Vec::new(),
            loads,
            split_items_min,
            runs_made: 0,
            picks: 0,
            last_pick: HashMap::new(),
        }
    }

    pub fn submit(&mut self, owner: O, items: VecDeque<T>) {
        self.runs_made += 1;
        self.runs.push(Run { owner, items, number: self.runs_made, lane: None });
    }

    /// About how many pieces could be picked now. Zero only if none could.
    pub fn pickable(&mut self) -> usize {
        self.runs.retain(|run| !run.items.is_empty() && !run.owner.is_gone());
        if self.runs.is_empty() {
            self.last_pick.clear();
        }
        if self.loads.iter().map(|load| load.bytes).sum::<usize>() >= IN_FLIGHT_BYTES_MAX {
            return 0;
        }
        let spare = self.loads.iter().map(|load| load.room(LOAD_USUAL)).max().unwrap_or(0);
        let room = |run: &Run<O, T>| {
            let own = run.lane.map_or(0, |lane| self.loads[lane].room(LOAD_MAX));
            let movable = run.lane.is_none() || run.items.len() >= self.split_items_min;
            (own + if movable { spare } else { 0 }).min(run.items.len())
        };
        self.runs.iter().map(room).sum()
    }

    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.runs.iter().flat_map(|run| &run.items)
    }

    pub fn drain(&mut self) -> Vec<O> {
        self.runs.drain(..).map(|run| run.owner).collect()
    }

    /// The next piece. `take` is given the lane and the run, and says how many items to take.
    pub fn pick(
        &mut self,
        take: impl FnOnce(usize, &VecDeque<T>) -> usize,
        bytes: impl Fn(&T) -> usize,
    ) -> Option<Piece<O, T>> {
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
        let count = take(lane, &run.items).clamp(1, run.items.len());
        let items: Vec<_> = run.items.drain(..count).collect();
        let bytes = items.iter().map(bytes).sum();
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
        if tier == Tier::NearFault {
            // The newest fault is where the guest is now.
            group.reverse();
        }
        let room =
            |i: usize, limit| self.runs[i].lane.map_or(0, |lane| self.loads[lane].room(limit));
        let spare = self.spare_lane();
        let ready = |i: &usize| {
            room(*i, LOAD_USUAL) > 0 || (self.runs[*i].lane.is_none() && spare.is_some())
        };
        if let Some(index) = group.iter().copied().find(ready) {
            self.runs[index].lane = self.runs[index].lane.or(spare);
            return Some(index);
        }
        let longest = group.iter().copied().max_by_key(|i| self.runs[*i].items.len())?;
        if spare.is_none() || self.runs[longest].items.len() < self.split_items_min {
            return group
                .into_iter()
                .filter(|i| room(*i, LOAD_MAX) > 0)
                .max_by_key(|i| room(*i, LOAD_MAX));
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
        (0..runs.len())
            .filter(|lane| self.loads[*lane].room(LOAD_USUAL) > 0)
            .min_by_key(|lane| runs[*lane])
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
mod tests {
    use super::*;

    #[derive(Clone)]
    struct Fixed(u64, Tier);

    impl Owner for Fixed {
        fn job(&self) -> u64 {
            self.0
        }
        fn tier(&self) -> Tier {
            self.1
        }
        fn job_remaining_bytes(&self) -> u64 {
            self.0
        }
        fn is_gone(&self) -> bool {
            false
        }
    }

    fn next(queue: &mut Queue<Fixed, u32>) -> u32 {
        let mut piece = queue.pick(|_, _| 1, |_| 1).unwrap();
        let item = piece.items.remove(0);
        queue.finish(piece);
        item
    }

    #[test]
    fn the_short_job_goes_first_and_the_long_one_still_moves() {
        let mut queue = Queue::new(4, 100);
        queue.submit(Fixed(1000, Tier::Sweep), (1000..2000).collect());
        queue.submit(Fixed(100, Tier::Sweep), (0..100).collect());
        let long = (0..80).filter(|_| next(&mut queue) >= 1000).count();
        assert_eq!(long, 10);
    }

    #[test]
    fn profiles_go_before_the_newest_fault_and_then_the_sweep() {
        let mut queue = Queue::new(4, 100);
        for (item, tier) in
            [(4, Tier::Sweep), (3, Tier::NearFault), (2, Tier::NearFault), (1, Tier::Profile)]
        {
            queue.submit(Fixed(1, tier), [item].into());
        }
        assert_eq!([(); 4].map(|()| next(&mut queue)), [1, 2, 3, 4]);
    }

    #[test]
    fn only_a_long_run_is_cut_and_each_half_keeps_its_lane() {
        let mut queue = Queue::new(3, 100);
        queue.submit(Fixed(1, Tier::Sweep), (0..104).collect());
        let pieces = Vec::from_iter(std::iter::from_fn(|| queue.pick(|_, _| 1, |_| 1)));
        let on = |lane| {
            Vec::from_iter(
                pieces.iter().filter(|piece| piece.lane == lane).map(|piece| piece.items[0]),
            )
        };
        assert_eq!([on(0), on(1), on(2)], [(0..32).collect(), (54..86).collect(), vec![]]);
        assert_eq!(queue.pickable(), 0);
        queue.finish(pieces.into_iter().next().unwrap());
        assert_eq!(next(&mut queue), 0);
    }
}
