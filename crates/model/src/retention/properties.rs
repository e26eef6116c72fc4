//! Seeded histories, pruned after every snapshot, against what right clocks would have kept.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use site::Damage;

use super::dates::{Clocks, Lag};
use super::*;
use crate::records::{Entry, Flock, Label, Rescue, SCHEDULED, Stamp};
use crate::samples::{flock, name, time};

const SEEDS: u64 = 1500;
const TURNS: usize = 60;

struct History {
    rng: StdRng,
    keep: Keep,
    flock: Flock,
    damage: Damage,
    now: Timestamp,
    gap_max_s: i64,
    /// Every snapshot that was ever made, and when that really was.
    made: Vec<(Label, Timestamp)>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let count = rng.random_range(1..6);
        let (keep, gap_max_s) = match rng.random_range(0..6) {
            0 => (Keep { last: count, ..Keep::NONE }, HOUR_S),
            1 => (Keep { hourly: count, ..Keep::NONE }, HOUR_S),
            2 => (Keep { daily: count, ..Keep::NONE }, DAY_S),
            3 => (Keep { weekly: count, ..Keep::NONE }, 7 * DAY_S),
            4 => (Keep { hourly: count, daily: 2, last: 2, ..Keep::NONE }, HOUR_S),
            _ => (Keep { within_s: count * 120, ..Keep::NONE }, 30),
        };
        let gap_max_s = gap_max_s / rng.random_range(1..4);
        let (flock, damage) = (flock("shop"), Damage::default());
        Self { rng, keep, flock, damage, now: time(), gap_max_s, made: Vec::new() }
    }

    /// From a second to about a year, either way.
    fn error_s(&mut self) -> i64 {
        let most = 1 << self.rng.random_range(1..26);
        self.rng.random_range(1..most) * if self.rng.random() { 1 } else { -1 }
    }

    fn read(&self, run: u32, error_s: i64) -> Stamp {
        let steady_ms = self.now.as_millisecond() - i64::from(run) * 1_000_000;
        Stamp { date: self.now + SignedDuration::from_secs(error_s), run, steady_ms }
    }

    fn take(&mut self, run: u32, error_s: i64, purpose: &str) -> Label {
        self.now += SignedDuration::from_secs(self.rng.random_range(1..=self.gap_max_s));
        let stamp = self.read(run, error_s);
        let label = Label { stamp: Some(stamp), ..self.flock.label_at(stamp.date, None, purpose) };
        self.flock.snapshots.push(Entry::new(label.clone()));
        self.made.push((label.clone(), self.now));
        label
    }

    fn prune(&mut self) {
        let unkept = self.keep.unkept(&self.flock.graded(&self.damage));
        self.flock.snapshots.retain(|entry| !unkept.contains(&entry.label.id));
    }

    fn has(&self, turn: usize) -> bool {
        self.flock.entry_by_id(&self.made[turn].0.id).is_some()
    }

    /// Which of these turns' snapshots the manual says to keep, by their true times.
    fn owed(&self, turns: &[usize]) -> BTreeSet<usize> {
        let (newest_first, time) = (turns.iter().rev().copied(), |turn: usize| self.made[turn].1);
        let mut owed = BTreeSet::from_iter(newest_first.clone().take(self.keep.last as usize));
        let age = |turn| time(turns[turns.len() - 1]).duration_since(time(turn));
        owed.extend(newest_first.clone().filter(|turn| age(*turn) <= self.keep.window()));
        for (period_of, count) in self.keep.periods() {
            let mut last = Vec::from_iter(newest_first.clone());
            last.dedup_by_key(|turn| period_of(time(*turn)));
            owed.extend(last.into_iter().take(count));
        }
        owed
    }
}

#[test]
fn a_right_clock_keeps_exactly_what_the_rules_say() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        for turn in 0..TURNS {
            history.take(0, 0, "snap");
            history.prune();
            let kept = BTreeSet::from_iter((0..=turn).filter(|turn| history.has(*turn)));
            assert_eq!(kept, history.owed(&Vec::from_iter(0..=turn)), "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_clock_that_is_set_wrong_again_and_again_costs_no_rightly_dated_snapshot() {
    for seed in 0..SEEDS {
        let (mut history, mut errors_s, mut steps) = (History::new(seed), Vec::new(), 0);
        for turn in 0..TURNS {
            let was = errors_s.last().copied().unwrap_or(0);
            errors_s.push(match history.rng.random_range(0..20) {
                0 => history.error_s(),
                1 | 2 => 0,
                _ => was,
            });
            steps += usize::from(errors_s[turn] != was);
            history.take(0, errors_s[turn], ["snap", SCHEDULED][seed as usize % 2]);
            history.prune();
            let owed = history.owed(&Vec::from_iter(0..=turn));
            let lost = owed.iter().find(|it| errors_s[**it] == 0 && !history.has(**it));
            assert_eq!(lost, None, "seed {seed}, with the errors {errors_s:?}");
            let most = 3 * owed.len() + 2 * steps;
            assert!(history.flock.snapshots.len() <= most, "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn no_skew_step_or_restart_shortens_a_window() {
    for seed in 0..SEEDS {
        let keep = Keep { within_s: 120, ..Keep::NONE };
        let mut history = History { keep, gap_max_s: 30, ..History::new(seed) };
        let mut nodes = [0, 1, 2].map(|run| (run, history.error_s()));
        for turn in 0..TURNS {
            let (run, error_s) = &mut nodes[history.rng.random_range(0..3)];
            match history.rng.random_range(0..20) {
                0 => *run += 3,
                1..4 => *error_s = history.error_s(),
                _ => {}
            }
            history.take(*run, *error_s, "snap");
            history.prune();
            let owed = history.owed(&Vec::from_iter(0..=turn));
            assert!(owed.iter().all(|turn| history.has(*turn)), "seed {seed}, turn {turn}");
        }
        assert!(history.flock.snapshots.len() < TURNS / 2, "seed {seed}");
    }
}

#[test]
fn nothing_unsound_takes_a_sound_snapshots_place_or_is_promoted_before_it() {
    for seed in 0..SEEDS {
        let (mut history, mut sound, mut saved) = (History::new(seed), vec![0], Vec::new());
        history.take(0, 0, "snap");
        for turn in 1..TURNS {
            let fate = history.rng.random_range(0..8);
            let label =
                history.take(0, 0, if fate == 0 { Rescue::Fenced.purpose() } else { "snap" });
            let History { flock, damage, made, now, .. } = &mut history;
            let last_sound = &made[*sound.last().unwrap()].0;
            match fate {
                0 => saved.push(turn),
                1 | 2 => damage.snapshots.push(label.name),
                3 => flock.entry_mut(&label.id).unwrap().missing_bytes = 1,
                4 => {
                    flock.standing.promote(&name("west"));
                    flock.fork_from(last_sound, *now);
                }
                _ => sound.push(turn),
            }
            history.prune();
            let owed = history.owed(&sound);
            assert!(
                owed.iter().chain(&saved).all(|it| history.has(*it)),
                "seed {seed}, turn {turn}"
            );
            let promoted = &history.flock.promotable(&history.damage).unwrap().entry.label;
            assert_eq!(
                *promoted,
                history.made[*sound.last().unwrap()].0,
                "seed {seed}, turn {turn}"
            );
        }
    }
}

#[test]
fn once_the_clock_is_right_again_no_later_snapshot_passes_for_one_before_a_time() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let (from, error_s) = (history.rng.random_range(1..10), history.error_s());
        let wrong = from..from + history.rng.random_range(1..10);
        let error_at = |turn| if wrong.contains(&turn) { error_s } else { 0 };
        let labels = Vec::from_iter((0..20).map(|turn| history.take(0, error_at(turn), "snap")));
        let (labels, clocks) =
            (Vec::from_iter(&labels), Clocks::new(vec![history.read(0, 0)], vec![]));
        let last = history.rng.random_range(0..19);
        let moment = history.made[last].1 + SignedDuration::from_millis(1);
        for turn in 0..labels.len() {
            let is_before = clocks.is_before(&labels, turn, moment);
            let may_doubt = wrong.contains(&turn) && !is_before;
            assert!(is_before == (turn <= last) || may_doubt, "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_clock_that_is_behind_from_its_start_displaces_no_other_clocks_snapshot() {
    for seed in 0..SEEDS {
        let (mut history, mut run, mut error_s) = (History::new(seed), 0, 0);
        let mut right = Vec::new();
        for turn in 0..TURNS {
            if history.rng.random_range(0..10) == 0 {
                let behind_s = history.rng.random_range(1..2 * history.gap_max_s);
                (run, error_s) = (run + 1, if history.rng.random() { -behind_s } else { 0 });
            }
            right.push(error_s == 0);
            history.take(run, error_s, SCHEDULED);
            history.prune();
            let owed = history.owed(&Vec::from_iter(0..=turn));
            let lost = owed.iter().find(|it| right[**it] && !history.has(**it));
            assert_eq!(lost, None, "seed {seed}, turn {turn}");
            let most = 3 * owed.len() + 2 * run as usize;
            assert!(history.flock.snapshots.len() <= most, "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_client_that_has_seen_a_clock_behind_lets_no_later_snapshot_pass_for_an_earlier_one() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let error_s = -history.error_s().abs();
        let labels = Vec::from_iter((0..20).map(|_| history.take(0, error_s, "snap")));
        let lag = Lag { stamp: history.read(0, error_s), asked: history.now };
        // It is still wrong, has been set right, or has been restarted.
        let now = history.read(u32::from(seed % 3 == 2), if seed % 3 == 0 { error_s } else { 0 });
        let (labels, clocks) = (Vec::from_iter(&labels), Clocks::new(vec![now], vec![lag]));
        let last = history.rng.random_range(0..19);
        let moment = history.made[last].1 + SignedDuration::from_millis(1);
        for turn in 0..labels.len() {
            assert_eq!(clocks.is_before(&labels, turn, moment), turn <= last, "seed {seed}");
        }
    }
}
