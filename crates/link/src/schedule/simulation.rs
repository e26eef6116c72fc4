//! Drives a site's schedules and their gates against a simulated link, on virtual time.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rangemap::RangeSet;

use super::tests::wants;
use super::*;
use crate::source::turnstile::{self, Turnstile};
use crate::wire::Stamp;

const CLOCK_OFFSET_S: f64 = 1234.5;
const STEP_S: f64 = 0.0005;
/// When other traffic begins, or the link or the work changes.
const CHANGE_AT: f64 = 16.0;
const URGENT: Rank = Rank { job: 1, class: Class::Bulk, tier: Tier::Sweep };

#[derive(Clone, Copy)]
struct Path {
    bits_per_s: f64,
    round_trip: f64,
    pairs: usize,
    /// Each pair has a queue of its own, and they take turns.
    is_fair: bool,
    /// The most that the first pair's own path carries.
    first_bits_per_s: f64,
    /// The share of packets that are lost. Each holds up its piece for another round trip.
    loss: f64,
    /// From the change on: the share of the link that other traffic takes, what the link's rate is
    /// multiplied by, a queue that somebody else keeps up, how many pairs have work, and whether
    /// the first pair's is a boot set.
    others: f64,
    resized: f64,
    foreign_queue: f64,
    busy_pairs: usize,
    first_boots: bool,
    /// Of the first pair's bulk.
    first_precedence: Precedence,
    /// The most that the first pair's source codes.
    first_source_bits_per_s: f64,
    /// From the change on, how many copies of high precedence begin each second, each at any one pair,
    /// and about what each takes on the link.
    urgent: (f64, f64),
    change_at: f64,
    cap_bits_per_s: Option<f64>,
    /// How long a question to storage waits for company.
    linger: f64,
    /// From the change on, this many guests replay a Debian boot whose profile is another night's.
    guests: usize,
    /// When probes are 20 ms late, as on a busy machine.
    blip: (f64, f64),
    /// At the change, a burst queues for this long, and each pair gets a new partner with another clock.
    restart_burst: f64,
    /// The destination's nodes stand still for the second of these in each stretch of the first.
    stalls: (f64, f64),
    /// From the change on, the destination's stores take this long.
    storing: f64,
    /// The seconds to report on.
    report: (f64, f64),
}

#[derive(Debug)]
struct Outcome {
    fill: f64,
    /// The first pair's share of that, and the least of any pair.
    first_share: f64,
    least_share: f64,
    queue_median: f64,
    queue_p99: f64,
    /// The longest that a piece has had to queue on the link, from the start.
    backlog_max: f64,
    /// The most that had crossed and was not stored, in seconds of the link.
    unstored_max: f64,
    /// The median and p99 of the guests' misses, in round trips.
    misses: Option<(f64, f64)>,
    /// The median and p99 of the seconds that urgent copies took, after their look-ups.
    urgent: Option<(f64, f64)>,
}

const IDLE: Path = Path {
    bits_per_s: 1e9,
    round_trip: 0.08,
    pairs: 4,
    is_fair: false,
    first_bits_per_s: f64::INFINITY,
    loss: 0.0,
    others: 0.0,
    resized: 1.0,
    foreign_queue: 0.0,
    busy_pairs: usize::MAX,
    first_boots: false,
    first_precedence: Precedence::Normal,
    first_source_bits_per_s: f64::INFINITY,
    urgent: (0.0, 0.0),
    change_at: CHANGE_AT,
    cap_bits_per_s: None,
    linger: 0.0,
    guests: 0,
    blip: (0.0, 0.0),
    restart_burst: 0.0,
    stalls: (1.0, 0.0),
    storing: 0.0,
    report: (21.0, 31.0),
};

/// A trip, its chunks' length, and their bytes on the link. A guest's has the guest's number too.
#[derive(Clone, Copy)]
struct Piece {
    trip: u64,
    class: Class,
    raw_bytes: usize,
    bytes: u64,
    guest: Option<usize>,
}

/// A link node, its partner, and what is on its way between them.
struct Pair {
    schedule: Schedule,
    /// Its runs that have not finished.
    runs: Vec<(u64, Class)>,
    /// Those of urgent copies, and when each one's look-up ends.
    urgent_runs: Vec<(u64, f64)>,
    gate: Turnstile<Piece>,
    steers: VecDeque<(f64, f64)>,
    at_source: Vec<(f64, Piece)>,
    on_link: Vec<(f64, Piece)>,
    at_stores: Vec<(f64, Piece)>,
    probes: Vec<(f64, Reading)>,
    /// Its own queue, with the bytes that each piece has still to send.
    queue: VecDeque<(f64, Piece)>,
    carried_bytes: f64,
}

fn stamp(now: f64) -> Stamp {
    Stamp { clock: 0, micros: ((now + CLOCK_OFFSET_S) * 1e6) as u64 }
}

fn new_chunks(count: u64, bytes: usize, next_chunk: &mut u64) -> Vec<Want> {
    *next_chunk += count;
    wants(*next_chunk - count..*next_chunk).into_iter().map(|want| Want { bytes, ..want }).collect()
}

impl Pair {
    fn new(path: Path) -> Pair {
        // Few enough pairs would otherwise be short of memory for the fastest link.
        let mut schedule =
            Schedule::new(&Tuning { unstored_bytes_max: 1 << 40, ..Tuning::USUAL }, 0);
        schedule.credits.cap_bytes_per_s = path.cap_bits_per_s.map(|cap| cap / 8.0);
        (schedule.credits.rate.linger_s, schedule.bulk_depth) = (path.linger, 64);
        schedule.credits.rate.on_stamp(0.5, stamp(0.499 - path.round_trip / 2.0));
        schedule.set_precedence(URGENT.job, Precedence::High);
        let (runs, urgent_runs, gate, steers, at_source, on_link, probes, queue, carried_bytes) =
            Default::default();
        Pair {
            schedule,
            runs,
            urgent_runs,
            gate,
            steers,
            at_source,
            on_link,
            at_stores: Vec::new(),
            probes,
            queue,
            carried_bytes,
        }
    }

    /// Keeps more than a window of chunks waiting in `class`, and none in any other.
    fn feed(&mut self, class: Option<Class>, chunk_bytes: usize, next_chunk: &mut u64) {
        for (run, class) in self.runs.extract_if(.., |(_, other)| Some(*other) != class) {
            self.schedule.withdraw(run, class);
        }
        let Some(class) = class.filter(|class| !self.schedule.queues[index(*class)].has_work())
        else {
            return;
        };
        let rank = Rank { job: 0, class, tier: Tier::Sweep };
        let (run, _) = self.schedule.enter(rank, new_chunks(1024, chunk_bytes, next_chunk));
        self.schedule.open(run, rank, std::iter::empty());
        self.runs.push((run, class));
    }
}

/// The lengths of the reads of one night's boot that the night before's did not make.
fn recorded_misses() -> Vec<usize> {
    let reads = |trace: &'static str| {
        let rows =
            trace.lines().map(|line| Vec::from_iter(line.split(','))).filter(|row| row[1] == "R");
        let range = |(offset, length): (usize, usize)| offset..offset + length;
        rows.map(move |row| range((row[2].parse().unwrap(), row[3].parse().unwrap())))
    };
    let profile =
        RangeSet::from_iter(reads(include_str!("../../../../bench/traces/web1-night1.csv")));
    let boot = reads(include_str!("../../../../bench/traces/web1-night2.csv"));
    boot.filter(|read| profile.gaps(read).next().is_some())
        .map(|read| read.len().max(32 << 10))
        .collect()
}

/// The most of `rate` that any one gets when all take turns.
fn fair_share(mut rate: f64, mut asked: Vec<f64>) -> f64 {
    asked.sort_by(|a, b| b.total_cmp(a));
    while asked.len() > 1 && asked[asked.len() - 1] * (asked.len() as f64) < rate {
        rate -= asked.pop().unwrap();
    }
    rate / asked.len() as f64
}

fn median_and_p99(mut all: Vec<f64>) -> Option<(f64, f64)> {
    all.sort_by(f64::total_cmp);
    Some((*all.get(all.len() / 2)?, all[all.len() * 99 / 100]))
}

/// Work begins at second 1. Pieces vary in size and in time spent at the source.
fn simulate(whole: Path) -> Outcome {
    let (mut rng, one_way) = (StdRng::seed_from_u64(1), whole.round_trip / 2.0);
    let mut pairs = Vec::from_iter((0..whole.pairs).map(|_| Pair::new(whole)));
    pairs[0].schedule.set_precedence(0, whole.first_precedence);
    let before = Path {
        others: 0.0,
        resized: 1.0,
        foreign_queue: 0.0,
        busy_pairs: usize::MAX,
        first_boots: false,
        guests: 0,
        urgent: (0.0, 0.0),
        restart_burst: 0.0,
        storing: 0.0,
        ..whole
    };
    let (mut parts, mut free_at, mut queues) = (Parts::default(), 0.0f64, Vec::new());
    // A fast link's chunks stand for several, so that the test is quick.
    let (mut next_chunk, chunk_bytes) = (0, (whole.bits_per_s / 4e4).clamp(16e3, 256e3) as usize);
    let (mut missed_at, mut misses) = (vec![None; whole.guests], Vec::new());
    let mut reads = recorded_misses().into_iter().cycle();
    let (mut burst, mut coded_at) = (whole.restart_burst, 0.0f64);
    let (mut urgent_due, mut urgent_took, mut backlog_max) = (0.0, Vec::new(), 0.0f64);
    let mut unstored_max = 0.0f64;
    for step in 0..((whole.report.1 - 1.0) / STEP_S) as usize {
        let now = 1.0 + step as f64 * STEP_S;
        let path = if now > whole.change_at { whole } else { before };
        let rate = path.bits_per_s / 8.0 * path.resized;
        free_at = free_at.max(now - STEP_S + path.foreign_queue) + path.others * STEP_S;
        backlog_max = backlog_max.max(free_at - now);
        let unstored = pairs.iter().flat_map(|pair| &pair.at_stores).map(|(_, piece)| piece.bytes);
        unstored_max = unstored_max.max(unstored.sum::<u64>() as f64 / rate);
        // Pieces are read at a lower priority than probes, so they come some time after them.
        let [is_awake, takes_pieces] =
            [1.0, 1.3].map(|times| now % path.stalls.0 >= times * path.stalls.1);
        if now > whole.change_at {
            free_at += std::mem::take(&mut burst);
        }
        if let Some(guest) = missed_at[..path.guests].iter().position(Option::is_none) {
            let (pair, raw_bytes) =
                (&mut pairs[rng.random_range(0..path.pairs)], reads.next().unwrap());
            let (trip, _) = pair.schedule.hurry(&mut Vec::new());
            let piece = Piece {
                trip,
                class: Class::Demand,
                raw_bytes,
                bytes: raw_bytes as u64 / 3,
                guest: Some(guest),
            };
            pair.at_source.push((now + one_way + 0.002, piece));
            missed_at[guest] = Some(now);
        }
        urgent_due += path.urgent.0 * STEP_S;
        if urgent_due >= 1.0 {
            urgent_due -= 1.0;
            let pair = &mut pairs[rng.random_range(0..path.pairs)];
            let count = (path.urgent.1 * 2.75 / chunk_bytes as f64) as u64;
            let chunks = new_chunks(count, chunk_bytes, &mut next_chunk);
            let (run, _) = pair.schedule.enter(URGENT, chunks);
            pair.urgent_runs.push((run, now + 0.01 + path.linger));
        }
        let queued = |pair: &Pair| pair.queue.iter().map(|(left, ..)| left).sum::<f64>();
        let rate_max = |index| if index == 0 { path.first_bits_per_s / 8.0 } else { f64::MAX };
        let asked =
            pairs.iter().enumerate().map(|(at, pair)| rate_max(at).min(queued(pair) / STEP_S));
        let turn = if path.is_fair { fair_share(rate, asked.collect()) } else { f64::MAX };
        for (index, pair) in pairs.iter_mut().enumerate() {
            let class = if index == 0 && path.first_boots { Class::Boot } else { Class::Bulk };
            // Nodes begin a few milliseconds apart.
            let has_work = index < path.busy_pairs && step >= 7 * index % 60;
            for (run, _) in pair.urgent_runs.iter().filter(|(_, at)| *at <= now) {
                pair.schedule.open(*run, URGENT, std::iter::empty());
            }
            loop {
                pair.feed(has_work.then_some(class), chunk_bytes, &mut next_chunk);
                match if is_awake { pair.schedule.next(now) } else { Err(None) } {
                    Ok(Action::Fly { trip, wants, .. }) => {
                        let raw_bytes = total_bytes(&wants) as usize;
                        let bytes = (raw_bytes as f64 / rng.random_range(2.0..3.5)) as u64;
                        let mut ready =
                            now + one_way + 1.7 * path.linger + rng.random_range(0.002..0.04);
                        if index == 0 {
                            let coding_s = bytes as f64 * 8.0 / path.first_source_bits_per_s;
                            coded_at = coded_at.max(now + one_way) + coding_s;
                            ready = ready.max(coded_at);
                        }
                        pair.at_source
                            .push((ready, Piece { trip, class, raw_bytes, bytes, guest: None }));
                    }
                    Ok(Action::Finish(run, _)) => {
                        pair.runs.retain(|(other, _)| *other != run);
                        let urgent = pair.urgent_runs.extract_if(.., |(other, _)| *other == run);
                        urgent_took.extend(urgent.map(|(_, opened_at)| now - opened_at));
                    }
                    Ok(Action::Pace(Pace::Renew(report))) => {
                        let name = format!("node{index}").parse().unwrap();
                        pair.schedule
                            .credits
                            .on_lease(now, parts.report(now, name, path.pairs, report));
                    }
                    Ok(Action::Pace(Pace::Probe(rate))) => {
                        pair.steers.push_back((now + one_way, rate as f64))
                    }
                    Ok(Action::Admit(_)) | Err(_) => break,
                }
            }
            for (_, piece) in pair.at_source.extract_if(.., |(ready, _)| *ready <= now) {
                pair.gate.join(
                    now,
                    turnstile::Rank { class: piece.class, leads: false },
                    piece.bytes as u32,
                    piece,
                );
            }
            let own_rate = rate_max(index).min(turn);
            let mut sendable = own_rate * STEP_S;
            while let Some((_, piece)) = pair.queue.pop_front_if(|(left, _)| {
                (*left, sendable) = (*left - sendable, sendable - *left);
                sendable >= 0.0
            }) {
                let sent_s = if path.is_fair { 0.0 } else { piece.bytes as f64 / rate };
                free_at = free_at.max(now - STEP_S) + sent_s;
                let is_lost =
                    rng.random_bool(1.0 - (1.0 - path.loss).powf(piece.bytes as f64 / 1500.0));
                let repair =
                    if is_lost { path.round_trip * rng.random_range(1.0..3.0) } else { 0.0 };
                pair.on_link.push((free_at + one_way + repair, piece));
            }
            // The gate's timer has a tick of a millisecond.
            while let Some(Ok(piece)) = (step % 2 == index % 2).then(|| pair.gate.next(now)) {
                pair.queue.push_back((piece.bytes as f64, piece));
            }
            for (_, piece) in pair.on_link.extract_if(.., |(at, _)| takes_pieces && *at <= now) {
                pair.schedule.on_reply(now, piece.trip, piece.bytes);
                pair.schedule.on_decoded(piece.trip, (piece.raw_bytes, 0), Vec::new());
                pair.at_stores.push((now + path.storing, piece));
                let missed_at = piece.guest.and_then(|guest| missed_at[guest].take());
                if now > path.report.0 {
                    pair.carried_bytes += piece.bytes as f64;
                    misses.extend(missed_at.map(|at| (now - at) / path.round_trip));
                }
            }
            for (_, piece) in pair.at_stores.extract_if(.., |(at, _)| *at <= now) {
                pair.schedule.end(now, piece.trip, Ok(Vec::new()));
            }
            while let Some((_, bytes_per_s)) = pair.steers.pop_front_if(|(at, _)| *at <= now) {
                pair.gate.set_rate(now, bytes_per_s);
                let ahead_bytes = (queued(pair) - own_rate * STEP_S).max(0.0);
                let queue = ahead_bytes / own_rate + (free_at - now).max(0.0);
                let is_lost = rng.random_bool(2.0 * path.loss);
                let delay = queue
                    + if (path.blip.0..path.blip.1).contains(&now) { 0.02 } else { 0.0 }
                    + rng.random_range(0.0..0.002)
                    + if is_lost { path.round_trip } else { 0.0 };
                let (round_trip, flow) = (path.round_trip + delay, pair.gate.flow);
                let stamp = Stamp { clock: u16::from(path.restart_burst > 0.0), ..stamp(now) };
                pair.probes.push((now + delay + one_way, Reading { stamp, round_trip, flow }));
                queues.extend((now > path.report.0).then_some(queue));
            }
            for (_, reading) in pair.probes.extract_if(.., |(at, _)| is_awake && *at <= now) {
                pair.schedule.credits.rate.on_probe(now, reading);
            }
        }
    }
    let carried = || pairs.iter().map(|pair| pair.carried_bytes);
    let (total, (queue_median, queue_p99)): (f64, _) =
        (carried().sum(), median_and_p99(queues).unwrap());
    let outcome = Outcome {
        fill: total * 8.0 / (whole.bits_per_s * whole.resized) / (whole.report.1 - whole.report.0),
        first_share: pairs[0].carried_bytes / total,
        least_share: carried().fold(total, f64::min) / total,
        queue_median,
        queue_p99,
        backlog_max,
        unstored_max,
        misses: median_and_p99(misses),
        urgent: median_and_p99(urgent_took),
    };
    println!(
        "{:e} bit/s, {} s, {} pairs: {outcome:.4?}",
        whole.bits_per_s, whole.round_trip, whole.pairs
    );
    outcome
}

#[test]
fn fills_links_of_any_speed_behind_a_short_queue() {
    for bits_per_s in [5e6, 20e6, 100e6, 1e9, 10e9] {
        for pairs in [1, 4] {
            let Outcome { fill, queue_median, queue_p99, .. } =
                simulate(Path { bits_per_s, pairs, ..IDLE });
            assert!(fill > 0.97 && queue_median < 0.016 && queue_p99 < 0.04);
        }
    }
}

#[test]
fn many_pairs_share_a_link_evenly_however_it_queues() {
    for (is_fair, bits_per_s) in [(false, 100e6), (false, 10e9), (true, 10e9)] {
        let outcome = simulate(Path { bits_per_s, pairs: 32, is_fair, ..IDLE });
        assert!(
            outcome.fill > 0.95 && outcome.least_share > 0.5 / 32.0 && outcome.queue_p99 < 0.08
        );
    }
}

#[test]
fn a_slow_pair_takes_what_its_path_carries_and_holds_no_other_back() {
    for is_fair in [false, true] {
        let outcome = simulate(Path { first_bits_per_s: 50e6, is_fair, ..IDLE });
        assert!(outcome.fill > 0.93 && outcome.first_share > 0.04 && outcome.queue_p99 < 0.1);
    }
}

#[test]
fn random_loss_costs_no_fill() {
    for loss in [0.001, 0.01] {
        assert!(simulate(Path { loss, ..IDLE }).fill > 0.93);
    }
}

#[test]
fn the_last_pair_with_work_has_the_link_at_once() {
    assert!(
        simulate(Path { busy_pairs: 1, report: (CHANGE_AT, CHANGE_AT + 1.0), ..IDLE }).fill > 0.85,
    );
}

#[test]
fn a_boot_set_at_one_node_goes_ahead_of_bulk_at_the_others() {
    let outcome =
        simulate(Path { first_boots: true, report: (CHANGE_AT + 0.3, CHANGE_AT + 1.3), ..IDLE });
    assert!(outcome.fill > 0.9 && outcome.first_share > 0.75);
}

#[test]
fn precedence_holds_between_nodes_and_starves_none() {
    for (pairs, cap_bits_per_s) in [(3, None), (3, Some(4e7)), (8, None), (32, None)] {
        let path = Path { pairs, cap_bits_per_s, ..IDLE };
        let high = simulate(Path { first_precedence: Precedence::High, ..path });
        assert!((0.8..0.9).contains(&high.first_share) && high.least_share > 0.05 / pairs as f64);
        assert!(high.fill > 0.95 * simulate(path).fill && high.queue_p99 < 0.04);
        let low = simulate(Path { first_precedence: Precedence::Low, ..path });
        assert!((0.02..0.14).contains(&low.first_share));
    }
}

#[test]
fn urgent_copies_cross_promptly_and_leave_the_link_full_of_a_backlog() {
    for (pairs, bits_per_s, urgent, took_s_max) in [
        (3, 2.5e9, (5.0, 2e6), 0.6),
        (6, 10e9, (20.0, 2e6), 0.6),
        (12, 10e9, (20.0, 2e6), 0.6),
        (12, 10e9, (2.0, 60e6), 1.0),
    ] {
        let outcome = simulate(Path { pairs, bits_per_s, urgent, linger: 0.1, ..IDLE });
        assert!(outcome.fill > 0.97 && outcome.queue_p99 < 0.02);
        assert!(outcome.urgent.unwrap().1 < took_s_max);
    }
}

#[test]
fn an_urgent_copy_leaves_to_others_what_its_source_cannot_fill() {
    for (pairs, bits_per_s, source) in [(3, 2.5e9, 1.2e9), (12, 10e9, 2e9)] {
        let path = Path { pairs, bits_per_s, first_source_bits_per_s: source, ..IDLE };
        let outcome = simulate(Path { first_precedence: Precedence::High, ..path });
        assert!(outcome.fill > 0.92 && outcome.first_share > 0.9 * source / bits_per_s);
    }
}

#[test]
fn fills_the_link_between_sites_whose_calls_linger() {
    for linger in [0.06, 0.18] {
        let outcome = simulate(Path { bits_per_s: 10e9, linger, report: (4.0, 31.0), ..IDLE });
        assert!(outcome.fill > 0.95 && outcome.queue_p99 < 0.04);
    }
}

#[test]
fn finds_the_rate_within_a_second() {
    for (bits_per_s, fill_min) in [(5e6, 0.8), (100e6, 0.8), (1e9, 0.6), (10e9, 0.5)] {
        for pairs in [1, 4] {
            assert!(
                simulate(Path { bits_per_s, pairs, report: (1.0, 3.0), ..IDLE }).fill > fill_min
            );
        }
    }
}

#[test]
fn the_queue_does_not_creep_up_over_five_minutes() {
    let outcome = simulate(Path { bits_per_s: 100e6, report: (270.0, 300.0), ..IDLE });
    assert!(outcome.fill > 0.97 && outcome.queue_median < 0.008);
}

#[test]
fn fills_near_and_far_links() {
    for round_trip in [0.001, 0.3] {
        assert!(simulate(Path { round_trip, ..IDLE }).fill > 0.9);
    }
}

#[test]
fn takes_what_other_traffic_leaves() {
    let outcome = simulate(Path { others: 0.5, ..IDLE });
    assert!(outcome.fill > 0.47 && outcome.queue_p99 < 0.05);
}

#[test]
fn makes_room_soon_after_the_link_shrinks_tenfold() {
    let outcome = simulate(Path { others: 0.5, resized: 0.1, report: (22.0, 27.0), ..IDLE });
    assert!((0.4..0.52).contains(&outcome.fill) && outcome.queue_p99 < 0.05);
}

#[test]
fn follows_a_link_that_grows_tenfold() {
    assert!(simulate(Path { resized: 10.0, report: (19.0, 24.0), ..IDLE }).fill > 0.9);
}

#[test]
fn keeps_going_behind_a_queue_that_is_not_its_own() {
    let outcome = simulate(Path { foreign_queue: 0.08, report: (30.0, 45.0), ..IDLE });
    assert!((0.1..0.17).contains(&outcome.fill));
}

#[test]
fn finds_its_share_behind_a_queue_that_was_there_first() {
    for (bits_per_s, pairs) in [(1e9, 1), (1e9, 4), (10e9, 32)] {
        let path = Path { bits_per_s, pairs, foreign_queue: 0.08, change_at: 0.0, ..IDLE };
        assert!((0.1..0.2).contains(&simulate(path).fill));
    }
}

#[test]
fn a_queue_that_a_new_partner_meets_is_not_taken_for_part_of_the_way() {
    for (bits_per_s, pairs) in [(30e6, 1), (30e6, 3), (1e9, 4)] {
        let report = (CHANGE_AT + 2.0, CHANGE_AT + 5.0);
        let outcome = simulate(Path { bits_per_s, pairs, restart_burst: 0.08, report, ..IDLE });
        assert!(outcome.fill > 0.95 && outcome.queue_median < 0.016);
    }
}

#[test]
fn what_comes_while_probes_fail_does_not_pass_for_a_faster_link() {
    let (mut parts, mut credits) = (Parts::default(), Credits::default());
    let report = Report {
        need: parts::Need::Some,
        estimate: None,
        carried_bytes: 0,
        demand: 0.0,
        is_held_down: false,
    };
    let mut lease = parts.report(1.0, "node".parse().unwrap(), 1, report);
    lease.estimate.starting = false;
    credits.on_lease(1.0, lease);
    // The link carries 3 MB/s throughout, and no probe comes back for the first two seconds.
    for step in 50..250 {
        let now = f64::from(step) * 0.02;
        credits.rate.on_delivered(60_000);
        if now > 3.0 {
            let (stamp, flow) = (stamp(now), Default::default());
            credits.rate.on_probe(now, Reading { stamp, round_trip: 0.08, flow });
        }
    }
    assert!(credits.rate.estimate().peak < 4e6, "{:?}", credits.rate.estimate());
}

#[test]
fn what_comes_at_once_after_a_stall_leads_to_no_long_backlog() {
    for period in [0.43, 0.61, 0.77, 0.93, 1.21, 1.43, 1.67, 2.3] {
        for length in [0.0, 0.1, 0.3] {
            let (stalls, report) = ((period, length), (3.0, 9.0));
            let path = Path { bits_per_s: 30e6, pairs: 2, stalls, report, ..IDLE };
            assert!(simulate(path).backlog_max < 0.5, "{stalls:?}");
        }
    }
}

#[test]
fn stalled_stores_hold_a_slow_link_back_and_slow_ones_do_not() {
    let slow = Path { bits_per_s: 30e6, pairs: 2, ..IDLE };
    assert!(simulate(Path { storing: 5.0, ..slow }).unstored_max < 0.6);
    assert!(simulate(Path { storing: 0.15, ..slow }).fill > 0.97);
    assert!(simulate(Path { storing: 1.0, ..IDLE }).fill > 0.97);
}

#[test]
fn a_stall_of_the_probes_does_not_end_the_start() {
    let start = Path { bits_per_s: 10e9, report: (1.0, 3.0), ..IDLE };
    assert!(simulate(Path { blip: (1.3, 1.37), ..start }).fill > 0.8 * simulate(start).fill);
}

#[test]
fn bulk_and_boot_sets_obey_the_cap_on_any_number_of_pairs() {
    for (busy_pairs, first_boots) in [(4, false), (1, false), (4, true)] {
        let outcome = simulate(Path { cap_bits_per_s: Some(2e8), busy_pairs, first_boots, ..IDLE });
        assert!((0.19..0.204).contains(&outcome.fill));
    }
}

#[test]
fn a_recorded_boots_misses_pass_bulk_and_boot_sets() {
    for (bits_per_s, pairs) in [(100e6, 1), (100e6, 4), (1e9, 4), (10e9, 32)] {
        for first_boots in [false, true] {
            let report = (CHANGE_AT, CHANGE_AT + 5.0);
            let outcome =
                simulate(Path { bits_per_s, pairs, guests: 20, first_boots, report, ..IDLE });
            let (median, p99) = outcome.misses.unwrap();
            assert!(outcome.fill > 0.95 && median < 1.2 && p99 < 2.0);
        }
    }
}
