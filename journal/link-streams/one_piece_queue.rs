//! Decides which chunks cross next, and on which lane.
//!
//! A run is a list of neighbouring chunks. It stays on one lane, so that each piece is coded
//! against the ones before it, and is cut in two when a lane would otherwise stand idle.

use std::collections::{HashMap, VecDeque};

/// One pick in this many goes to the job that has waited longest, whatever its size.
const ELDER_TURN: u64 = 8;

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

pub struct Run<O, T> {
    pub owner: O,
    pub items: VecDeque<T>,
    number: u64,
    lane: Option<usize>,
}

pub struct Queue<O, T> {
    runs: Vec<Run<O, T>>,
    busy: Vec<bool>,
    runs_made: u64,
    picks: u64,
    last_pick: HashMap<u64, u64>,
}

impl<O: Owner, T> Queue<O, T> {
    pub fn new(lanes: usize) -> Self {
        Queue {
            runs: Vec::new(),
            busy: vec![false; lanes],
            runs_made: 0,
            picks: 0,
            last_pick: HashMap::new(),
        }
    }

    pub fn submit(&mut self, owner: O, items: VecDeque<T>) {
        self.runs_made += 1;
        self.runs.push(Run { owner, items, number: self.runs_made, lane: None });
    }

    /// How many pieces could be picked now, at most.
    pub fn pickable(&mut self) -> usize {
        self.runs.retain(|run| !run.items.is_empty() && !run.owner.is_gone());
        if self.runs.is_empty() {
            self.last_pick.clear();
        }
        let items: usize = self.runs.iter().map(|run| run.items.len()).sum();
        self.busy.iter().filter(|busy| !**busy).count().min(items)
    }

    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.runs.iter().flat_map(|run| &run.items)
    }

    pub fn drain(&mut self) -> Vec<O> {
        self.runs.drain(..).map(|run| run.owner).collect()
    }

    /// The next piece and its lane, which is busy until [`Queue::finish`]. `take` is given the lane
    /// and the run, and says how many items to take.
    pub fn pick(
        &mut self,
        take: impl FnOnce(usize, &VecDeque<T>) -> usize,
    ) -> Option<(usize, Run<O, T>)> {
        if self.pickable() == 0 {
            return None;
        }
        self.picks += 1;
        let elder_turn = self.picks.is_multiple_of(ELDER_TURN);
        let rank = |owner: &O| {
            let last_pick =
                if elder_turn { self.last_pick.get(&owner.job()).copied().unwrap_or(0) } else { 0 };
            (last_pick, owner.tier(), owner.job_remaining_bytes(), owner.job())
        };
        let first = self.runs.iter().map(|run| &run.owner).min_by_key(|owner| rank(owner))?;
        let (job, tier) = (first.job(), first.tier());
        self.last_pick.insert(job, self.picks);

        let index = self.place(job, tier);
        let run = &mut self.runs[index];
        let lane = run.lane.expect("just placed");
        self.busy[lane] = true;
        let count = take(lane, &run.items).clamp(1, run.items.len());
        Some((
            lane,
            Run { owner: run.owner.clone(), items: run.items.drain(..count).collect(), ..*run },
        ))
    }

    /// Finds or makes a run of this job and tier that has a free lane.
    fn place(&mut self, job: u64, tier: Tier) -> usize {
        let mut group: Vec<usize> = (0..self.runs.len())
            .filter(|i| self.runs[*i].owner.job() == job && self.runs[*i].owner.tier() == tier)
            .collect();
        if tier == Tier::NearFault {
            // The newest fault is where the guest is now.
            group.reverse();
        }
        if let Some(ready) =
            group.iter().find(|i| self.runs[**i].lane.is_some_and(|lane| !self.busy[lane]))
        {
            return *ready;
        }
        // Low lanes first: the fewer in use, the fewer encoders the source keeps.
        let taken: Vec<_> = self.runs.iter().filter_map(|run| run.lane).collect();
        let free = (0..self.busy.len()).filter(|lane| !self.busy[*lane]);
        let lane = free.min_by_key(|lane| taken.contains(lane)).expect("a lane is free");
        self.runs.iter_mut().for_each(|run| _ = run.lane.take_if(|own| *own == lane));

        if let Some(waiting) = group.iter().find(|i| self.runs[**i].lane.is_none()) {
            self.runs[*waiting].lane = Some(lane);
            return *waiting;
        }
        let longest = group
            .into_iter()
            .max_by_key(|i| self.runs[*i].items.len())
            .expect("the group has a run");
        let run = &mut self.runs[longest];
        self.runs_made += 1;
        let half = Run {
            owner: run.owner.clone(),
            items: run.items.split_off(run.items.len() / 2),
            number: self.runs_made,
            lane: Some(lane),
        };
        self.runs.insert(longest + 1, half);
        longest + 1
    }

    /// Frees a lane. Any items still in its piece go back to the front of their run.
    pub fn finish(&mut self, lane: usize, piece: Run<O, T>) {
        self.busy[lane] = false;
        match self.runs.iter_mut().find(|run| run.number == piece.number) {
            Some(run) => piece.items.into_iter().rev().for_each(|item| run.items.push_front(item)),
            None if piece.items.is_empty() => {}
            None => self.runs.insert(0, piece),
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
        let (lane, mut piece) = queue.pick(|_, _| 1).unwrap();
        let item = piece.items.pop_front().unwrap();
        queue.finish(lane, piece);
        item
    }

    #[test]
    fn the_short_job_goes_first_and_the_long_one_still_moves() {
        let mut queue = Queue::new(4);
        queue.submit(Fixed(1000, Tier::Sweep), (1000..2000).collect());
        queue.submit(Fixed(100, Tier::Sweep), (0..100).collect());
        let long = (0..80).filter(|_| next(&mut queue) >= 1000).count();
        assert_eq!(long, 10);
    }

    #[test]
    fn profiles_go_before_the_newest_fault_and_then_the_sweep() {
        let mut queue = Queue::new(4);
        for (item, tier) in
            [(4, Tier::Sweep), (3, Tier::NearFault), (2, Tier::NearFault), (1, Tier::Profile)]
        {
            queue.submit(Fixed(1, tier), [item].into());
        }
        assert_eq!([(); 4].map(|()| next(&mut queue)), [1, 2, 3, 4]);
    }

    #[test]
    fn an_idle_lane_takes_the_far_half_and_a_run_keeps_its_lane() {
        let mut queue = Queue::new(2);
        queue.submit(Fixed(1, Tier::Sweep), (0..10).collect());
        let (lane, mut first) = queue.pick(|_, _| 2).unwrap();
        let (other, second) = queue.pick(|_, _| 2).unwrap();
        assert_eq!((lane, other, Vec::from(second.items)), (0, 1, vec![6, 7]));
        assert!(queue.pick(|_, _| 2).is_none());
        first.items.pop_front();
        queue.finish(lane, first);
        let (lane, third) = queue.pick(|_, _| 2).unwrap();
        assert_eq!((lane, Vec::from(third.items)), (0, vec![1, 2]));
    }
}
