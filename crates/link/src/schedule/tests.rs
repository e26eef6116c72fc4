use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::LinkError;

const NOW: f64 = 100.0;

fn id(number: u64) -> Fingerprint {
    Fingerprint::of_data(&number.to_le_bytes())
}

/// Each chunk is a piece by itself, and is due in the order of its number.
pub fn wants(numbers: impl IntoIterator<Item = u64>) -> Vec<Want> {
    numbers.into_iter().map(|due| Want { bytes: 64 << 10, due, ..Want::by_id(id(due)) }).collect()
}

fn bulk(job: u64, tier: Tier) -> Rank {
    Rank { job, class: Class::Bulk, tier }
}

/// A schedule that has the whole link, at its first rate.
struct Rig {
    schedule: Schedule,
    finished: Vec<(u64, Outcome)>,
}

impl Rig {
    fn new() -> Rig {
        Rig::tuned(&Tuning::USUAL)
    }

    fn tuned(tuning: &'static Tuning) -> Rig {
        Rig { schedule: Schedule::new(tuning, 0), finished: Vec::new() }
    }

    fn run(&mut self, rank: Rank, wants: Vec<Want>) -> u64 {
        let (run, _) = self.schedule.enter(rank, wants);
        self.schedule.open(run, rank, std::iter::empty());
        run
    }

    /// The next trip, its lane and its chunks. An admitted parcel has none.
    fn fly(&mut self) -> Option<(u64, usize, Vec<Want>)> {
        loop {
            match self.schedule.next(NOW).ok()? {
                Action::Fly { trip, lane, wants, .. } => return Some((trip, lane, wants)),
                Action::Admit(trip) => return Some((trip, 0, Vec::new())),
                Action::Finish(run, outcome) => self.finished.push((run, outcome)),
                Action::Pace(Pace::Renew(report)) => {
                    let credits = &mut self.schedule.credits;
                    credits.on_lease(
                        NOW,
                        credits.rate.own_lease(NOW, f64::from(report.has_work()), 0.0),
                    );
                }
                Action::Pace(Pace::Probe(_)) => {}
            }
        }
    }

    /// Has the next trip land, and returns its first chunk.
    fn land(&mut self) -> Option<Want> {
        let (trip, _, wants) = self.fly()?;
        self.schedule.end(NOW, trip, Ok(Vec::new()));
        wants.into_iter().next()
    }

    fn land_all(&mut self) -> Vec<u64> {
        Vec::from_iter(std::iter::from_fn(|| Some(self.land()?.due)))
    }

    /// Every trip that credit allows.
    fn fly_all(&mut self) -> Vec<u64> {
        Vec::from_iter(std::iter::from_fn(|| Some(self.fly()?.0)))
    }

    /// Every trip that the lanes allow, with the number of its first chunk.
    fn fill_lanes(&mut self) -> Vec<(u64, usize, u64)> {
        Vec::from_iter(std::iter::from_fn(|| {
            let (trip, lane, wants) = self.fly()?;
            self.schedule.on_reply(NOW, trip, 0);
            Some((trip, lane, wants[0].due))
        }))
    }

    /// The chunks that a finished run must look for again.
    fn later(&mut self, run: u64) -> Option<Result<Vec<Fingerprint>, LinkError>> {
        assert!(self.fly().is_none());
        let (_, outcome) = self.finished.iter().find(|(other, _)| *other == run)?;
        Some(outcome.clone().map(|later| later.iter().map(|want| want.id).collect()))
    }

    fn assert_empty(&self) {
        let Schedule { wants, trips, memory_bytes, queues, .. } = &self.schedule;
        assert!(wants.is_empty() && trips.is_empty() && *memory_bytes == [0; 2]);
        assert!(
            queues
                .iter()
                .flat_map(|queue| queue.lanes)
                .all(|lane| lane.pieces + lane.raw_bytes == 0)
        );
    }
}

#[test]
fn the_short_job_goes_first_and_the_long_one_still_moves() {
    let mut rig = Rig::new();
    for (job, chunks) in [(1000, 1000..2000), (100, 0..100)] {
        rig.schedule.set_remaining(job, Class::Bulk, job);
        rig.run(bulk(job, Tier::Sweep), wants(chunks));
    }
    assert_eq!((0..80).filter(|_| rig.land().unwrap().due >= 1000).count(), 10);
}

#[test]
fn profiles_go_before_what_is_nearest_a_miss_and_then_the_sweep() {
    let mut rig = Rig::new();
    for (chunk, tier) in
        [(0, Tier::Sweep), (3, Tier::Around), (2, Tier::Around), (9, Tier::Profile)]
    {
        rig.run(bulk(1, tier), wants([chunk]));
    }
    assert_eq!(rig.land_all(), [9, 2, 3, 0]);
}

#[test]
fn scattered_and_dense_runs_take_turns_whichever_came_first() {
    for kinds in [[false, false, true], [true, true, false]] {
        let mut rig = Rig::new();
        for (first, is_scattered) in (0..).step_by(10).zip(kinds) {
            let marked = wants(first..first + 10).into_iter().map(|want| Want {
                due: 0,
                is_scattered,
                ..want
            });
            rig.run(bulk(1, Tier::Sweep), marked.collect());
        }
        assert_eq!((0..10).filter(|_| rig.land().unwrap().is_scattered).count(), 5);
    }
}

#[test]
fn boot_sets_are_interleaved_in_the_order_that_guests_read_them_and_share_their_chunks() {
    let (mut rig, rank) = (Rig::new(), Rank { job: 1, class: Class::Boot, tier: Tier::Profile });
    let first = rig.run(rank, wants([1, 2, 6]));
    let (second, new) = rig.schedule.enter(rank, wants([2, 3, 4, 4, 5, 6]));
    assert_eq!((new, rig.schedule.unasked_boot_bytes(1)), ([3, 4, 5].map(id).into(), None));
    rig.schedule.open(second, rank, [id(4)].into_iter());
    assert_eq!(rig.schedule.unasked_boot_bytes(1), Some(5 << 16));
    assert_eq!(rig.land_all(), [1, 2, 3, 5, 6]);
    assert_eq!([first, second].map(|run| rig.later(run)), [Some(Ok(vec![])), Some(Ok(vec![]))]);
    rig.assert_empty();
}

#[test]
fn a_chunk_that_another_job_or_a_guest_brought_is_looked_for_again() {
    let mut rig = Rig::new();
    let (own, other) =
        (rig.run(bulk(1, Tier::Profile), wants([1])), rig.run(bulk(2, Tier::Sweep), wants([1, 2])));
    let (guests, elsewhere) = rig.schedule.hurry(&mut wants([2]));
    assert!(elsewhere.is_empty());
    assert_eq!(rig.land_all(), [1]);
    assert_eq!([own, other].map(|run| rig.later(run)), [Some(Ok(vec![])), None]);
    rig.schedule.end(NOW, guests, Ok(Vec::new()));
    assert_eq!(rig.later(other), Some(Ok(vec![id(1), id(2)])));
    rig.assert_empty();
}

#[test]
fn a_guest_meets_the_trip_that_has_its_chunk_and_then_passes_it_over() {
    let mut rig = Rig::new();
    let run = rig.run(bulk(1, Tier::Sweep), wants([1]));
    let (slow, ..) = rig.fly().unwrap();
    let (first, elsewhere) = rig.schedule.hurry(&mut wants([1]));
    assert_eq!(Vec::from_iter(elsewhere.iter().map(|(_, trip)| *trip)), [slow]);
    let holder = Some(site::Holder { node: "node".parse().unwrap(), flight: slow });
    let (second, elsewhere) = rig.schedule.hurry(&mut vec![Want { holder, ..Want::by_id(id(1)) }]);
    assert!(elsewhere.is_empty());
    [first, slow].into_iter().for_each(|trip| rig.schedule.end(NOW, trip, Ok(Vec::new())));
    assert_eq!(rig.later(run), None, "the slow trip no longer speaks for the chunk");
    rig.schedule.end(NOW, second, Ok(Vec::new()));
    assert_eq!(rig.later(run), Some(Ok(vec![id(1)])));
    rig.assert_empty();
}

#[test]
fn a_chunk_that_is_left_to_another_holder_still_counts_as_lacking() {
    let mut rig = Rig::new();
    let run = rig.run(bulk(1, Tier::Sweep), wants(0..3));
    let (trip, _, held_by_another) = rig.fly().unwrap();
    rig.schedule.board(NOW, trip, &[], &held_by_another);
    rig.land();
    assert_eq!(rig.schedule.lacking_bytes(run), Some(2 << 16));
}

#[test]
fn a_failed_trip_fails_its_own_run_and_no_other() {
    let mut rig = Rig::new();
    let (own, other) = (
        rig.run(bulk(1, Tier::Profile), wants([1, 2, 3])),
        rig.run(bulk(1, Tier::Sweep), wants([1, 2])),
    );
    let (trip, ..) = rig.fly().unwrap();
    rig.schedule.end(NOW, trip, Err(LinkError::stopping()));
    assert_eq!(rig.land_all(), [2]);
    assert_eq!(
        [own, other].map(|run| rig.later(run)),
        [Some(Err(LinkError::stopping())), Some(Ok(vec![id(1)]))]
    );
    rig.assert_empty();
}

#[test]
fn what_the_source_leaves_off_goes_next_unless_its_run_is_withdrawn() {
    for is_withdrawn in [false, true] {
        let mut rig = Rig::new();
        let small = wants(1..5).into_iter().map(|want| Want { bytes: 12 << 10, ..want });
        let run = rig.run(bulk(1, Tier::Sweep), small.collect());
        let (trip, _, mut asked) = rig.fly().unwrap();
        assert_eq!(asked.len(), 3);
        if is_withdrawn {
            rig.schedule.withdraw(run, Class::Bulk);
        }
        rig.schedule.on_decoded(trip, (12 << 10, 0), asked.split_off(1));
        rig.schedule.end(NOW, trip, Ok(Vec::new()));
        assert_eq!(rig.land_all().first(), (!is_withdrawn).then_some(&2));
        rig.assert_empty();
    }
}

#[test]
fn a_new_short_job_does_not_wait_for_a_lane_to_empty() {
    let mut rig = Rig::new();
    rig.schedule.set_remaining(2, Class::Bulk, 1000);
    (1..PASSING_LANE as u64 * 4)
        .for_each(|run| _ = rig.run(bulk(2, Tier::Sweep), wants(run * 100..run * 100 + 99)));
    let trips = rig.fill_lanes();
    // Too many for the passing lane.
    rig.run(bulk(1, Tier::Sweep), wants(7..30));
    assert!(rig.fly().is_none());
    rig.schedule.end(NOW, trips[0].0, Ok(Vec::new()));
    assert_eq!(rig.land().unwrap().due, 7);
}

#[test]
fn a_few_chunks_pass_a_window_that_another_job_holds_one_piece_at_a_time() {
    let mut rig = Rig::new();
    rig.run(bulk(1, Tier::Sweep), wants(100..1000));
    assert!(rig.fly_all().len() > 10);
    let small = [(2, Tier::Pages, 0..2), (3, Tier::Sweep, 2..4)];
    let runs = small.map(|(job, tier, chunks)| rig.run(bulk(job, tier), wants(chunks)));
    for due in [0, 2, 1, 3] {
        let (trip, lane, asked) = rig.fly().unwrap();
        assert_eq!((lane, asked[0].due), (PASSING_LANE, due));
        assert!(rig.schedule.board(NOW, trip, &asked, &[]).passes && rig.fly().is_none());
        rig.schedule.end(NOW, trip, Ok(Vec::new()));
    }
    assert_eq!(runs.map(|run| rig.later(run)), [Some(Ok(vec![])), Some(Ok(vec![]))]);
}

#[test]
fn nothing_passes_its_own_job_or_a_more_urgent_one() {
    for (job, precedence) in [(1, Precedence::Normal), (2, Precedence::Low)] {
        let mut rig = Rig::new();
        rig.run(bulk(1, Tier::Sweep), wants(100..1000));
        rig.fly_all();
        rig.schedule.set_precedence(job, precedence);
        rig.run(bulk(job, Tier::Sweep), wants([0]));
        assert!(rig.fly().is_none());
    }
}

#[test]
fn only_a_long_run_is_cut_and_pages_keep_their_lane() {
    let mut rig = Rig::tuned(&Tuning { split_chunks_min: 100, ..Tuning::USUAL });
    for (tier, chunks) in [(Tier::Profile, 0..112), (Tier::Pages, 500..503)] {
        rig.run(Rank { job: 1, class: Class::Boot, tier }, wants(chunks));
    }
    let trips = rig.fill_lanes();
    let on = |lane| Vec::from_iter(trips.iter().filter(|trip| trip.1 == lane).map(|trip| trip.2));
    let expected: [Range<u64>; 4] = [500..503, 0..32, 62..94, 0..0];
    assert_eq!([0, 1, 2, 3].map(on), expected.map(Vec::from_iter));
}

#[test]
fn a_boot_set_gets_the_whole_window_while_bulk_holds_it_and_bulk_then_waits_for_both() {
    let mut rig = Rig::new();
    rig.run(bulk(1, Tier::Sweep), wants(0..100));
    let bulk = rig.fly_all();
    let boot_set =
        rig.run(Rank { job: 1, class: Class::Boot, tier: Tier::Profile }, wants(100..200));
    let boot = rig.fly_all();
    assert!(boot.len() == bulk.len() && boot.len() > 10);
    rig.schedule.withdraw(boot_set, Class::Boot);
    bulk.iter().for_each(|trip| rig.schedule.end(NOW, *trip, Ok(Vec::new())));
    assert!(rig.fly().is_none());
    // Chunks that the site turns out to have give their credit back.
    boot[..3].iter().for_each(|trip| _ = rig.schedule.board(NOW, *trip, &[], &[]));
    assert_eq!(rig.fly_all().len(), 3);
}

#[test]
fn credit_that_a_piece_will_not_need_is_lent_again() {
    let (mut rig, rank) = (Rig::new(), Rank { job: 1, class: Class::Boot, tier: Tier::Profile });
    // Several runs, so that credit is the limit and not one lane.
    (0..8).for_each(|run| _ = rig.run(rank, wants(run * 20..run * 20 + 20)));
    let first = Vec::from_iter(std::iter::from_fn(|| rig.fly()));
    for (trip, _, asked) in &first {
        let half = Want { bytes: asked[0].bytes / 2, ..asked[0].clone() };
        rig.schedule.board(NOW, *trip, &[half], &[]);
    }
    let (first, more) = (first.len(), rig.fly_all().len());
    assert!(first > 10 && more.abs_diff(first / 2) <= 1, "{first}, then {more}");
}

#[test]
fn many_disks_pages_cross_at_once_on_credit_of_their_own_size() {
    let (mut rig, boot) = (Rig::new(), |job, tier| Rank { job, class: Class::Boot, tier });
    rig.run(boot(1, Tier::Profile), wants(1000..1090));
    for disk in 0..100 {
        let pages = wants([2 * disk, 2 * disk + 1]).into_iter();
        rig.run(boot(2, Tier::Pages), pages.map(|page| Want { bytes: 1024, ..page }).collect());
    }
    let trips = std::iter::from_fn(|| rig.fly()).filter(|(_, lane, _)| *lane == 0);
    assert!(trips.flat_map(|(.., pages)| pages).map(|page| page.due).eq(0..200));
}

#[test]
fn nothing_leaves_while_memory_is_full_of_what_is_not_stored() {
    let mut rig = Rig::tuned(&Tuning { unstored_bytes_max: 1 << 20, ..Tuning::USUAL });
    rig.run(bulk(1, Tier::Sweep), wants(0..2));
    let (trip, ..) = rig.fly().unwrap();
    rig.schedule.on_reply(NOW, trip, 100);
    rig.schedule.on_decoded(trip, (100, 1 << 20), Vec::new());
    assert!(rig.fly().is_none());
    rig.schedule.end(NOW, trip, Ok(Vec::new()));
    assert_eq!(rig.land_all(), [1]);
}

#[test]
fn announced_bytes_and_bulk_get_like_shares() {
    let mut rig = Rig::new();
    rig.run(bulk(1, Tier::Sweep), wants(0..100));
    (0..100).for_each(|_| _ = rig.schedule.announce(8 << 10));
    // A piece is expected to take 21 KiB.
    assert_eq!((0..40).filter(|_| rig.land().is_some()).count(), 10);
}

/// Overlapping runs are withdrawn, and their trips fail, fall short and are passed over, at random.
#[test]
fn whatever_happens_every_run_ends_and_is_told_of_each_chunk_that_its_job_did_not_store() {
    for seed in 0..2000 {
        let (mut rig, rng) = (Rig::new(), &mut StdRng::seed_from_u64(seed));
        let (mut runs, mut trips, mut stored) = (Vec::new(), Vec::new(), Vec::new());
        let some = |rng: &mut StdRng| {
            let chunks = wants((0..8).filter(|_| rng.random_bool(0.5)));
            Vec::from_iter(chunks.into_iter().map(|want| Want { bytes: 12 << 10, ..want }))
        };
        for step in 0.. {
            let is_draining = step >= 40;
            match rng.random_range(if is_draining { 3..7 } else { 0..7 }) {
                0 => {
                    let (rank, wants) = (bulk(rng.random_range(0..2), Tier::Sweep), some(rng));
                    runs.push((rig.run(rank, wants.clone()), rank.job, wants));
                }
                1 if !runs.is_empty() => {
                    rig.schedule
                        .withdraw(runs.swap_remove(rng.random_range(0..runs.len())).0, Class::Bulk);
                }
                2 => {
                    let holder = trips.first().map(|(flight, _)| site::Holder {
                        node: "n".parse().unwrap(),
                        flight: *flight,
                    });
                    let wants =
                        some(rng).into_iter().map(|want| Want { holder: holder.clone(), ..want });
                    trips.push((rig.schedule.hurry(&mut wants.collect()).0, Vec::new()));
                }
                3 | 4 if !trips.is_empty() => {
                    let (trip, mut asked): (_, Vec<Want>) =
                        trips.swap_remove(rng.random_range(0..trips.len()));
                    if rng.random_bool(0.2) {
                        rig.schedule.end(NOW, trip, Err(LinkError::stopping()));
                        continue;
                    }
                    let job = rig.schedule.trips[&trip].queued.map(|(_, rank, _)| rank.job);
                    let left_off = asked.split_off(rng.random_range(1..4).min(asked.len()));
                    rig.schedule.on_decoded(trip, (0, 0), left_off);
                    let later = asked.split_off(rng.random_range(0..=asked.len()));
                    stored.extend(asked.iter().map(|want| (job, want.id)));
                    rig.schedule.end(NOW, trip, Ok(later));
                }
                _ => match rig.fly() {
                    Some((trip, _, wants)) => trips.push((trip, wants)),
                    None if is_draining && trips.is_empty() => break,
                    None => {}
                },
            }
        }
        for (run, job, wants) in runs {
            let Ok(later) = rig.later(run).unwrap_or_else(|| panic!("seed {seed} hangs")) else {
                continue;
            };
            let is_accounted_for =
                |want: &Want| later.contains(&want.id) || stored.contains(&(Some(job), want.id));
            assert!(wants.iter().all(is_accounted_for), "seed {seed}");
        }
        rig.assert_empty();
    }
}

#[test]
fn a_chunk_that_was_put_back_does_not_end_with_its_run_while_another_waits() {
    let mut rig = Rig::new();
    let small = || Vec::from_iter(wants(1..3).into_iter().map(|want| Want { bytes: 4096, ..want }));
    let own = rig.run(bulk(1, Tier::Around), small());
    let other = rig.run(bulk(1, Tier::Sweep), small());
    let (trip, _, mut asked) = rig.fly().unwrap();
    assert!(asked.len() == 2 && rig.fly().is_none());
    rig.schedule.on_decoded(trip, (4096, 0), asked.split_off(1));
    rig.schedule.withdraw(own, Class::Bulk);
    rig.schedule.end(NOW, trip, Ok(Vec::new()));
    let landed = rig.land_all();
    let later = rig.later(other).expect("the other run ends").unwrap();
    assert_eq!([Vec::from_iter(landed.into_iter().map(id)), later].concat(), [id(2)]);
    rig.assert_empty();
}

#[test]
fn precedence_comes_before_size_and_starves_nobody() {
    let mut rig = Rig::new();
    for (job, precedence, bytes) in [(0, Precedence::Low, 1), (1, Precedence::High, 1 << 40)] {
        rig.run(bulk(job, Tier::Sweep), wants(job * 100..job * 100 + 50));
        rig.schedule.set_remaining(job, Class::Bulk, bytes);
        rig.schedule.set_precedence(job, precedence);
    }
    assert_eq!(rig.land_all()[..32].iter().filter(|due| **due >= 100).count(), 28);
}
