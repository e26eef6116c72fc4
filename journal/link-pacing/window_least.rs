//! How many bytes to keep in flight on a link whose speed nobody has told us.
//!
//! The window follows the queue at the bottleneck, which probes measure as one-way delay above
//! the least seen lately. It grows while that queue is under a target of a few milliseconds and
//! shrinks when it is over, so the link stays full, a demand read waits behind little, and other
//! people's traffic gets what it asks for. Times are seconds on any steady clock.

const WINDOW_BYTES_START: f64 = 128.0 * 1024.0;
const WINDOW_BYTES_MIN: f64 = 32.0 * 1024.0;
const WINDOW_BYTES_MAX: f64 = 1024.0 * 1024.0 * 1024.0;
/// A fixed count makes a piece take the same few milliseconds on a link of any speed.
const PIECES_PER_WINDOW: f64 = 32.0;
const PIECE_BYTES_MIN: f64 = 6.0 * 1024.0;
const PIECE_BYTES_MAX: f64 = 2.0 * 1024.0 * 1024.0;
/// The least delay is forgotten after one to two of these, so that a new route is accepted.
const BASE_MEMORY_S: f64 = 30.0;
const PEAK_HALF_LIFE_S: f64 = 10.0;
const TIMER_TICK_S: f64 = 0.0015;

/// What was seen since the window last changed. A round lasts as long as a piece is in flight.
#[derive(Default)]
struct Round {
    began: f64,
    delivered_bytes: f64,
    pieces: f64,
    latency_sum: f64,
    probes: u32,
    least_queue: f64,
    /// Whether anyone had to wait for the window. One that is not used says nothing of the link.
    limited: bool,
}

/// The least value of the last minute or so.
struct Least {
    buckets: [f64; 2],
    turned: f64,
}

impl Least {
    const NONE: Least = Least { buckets: [f64::INFINITY; 2], turned: 0.0 };

    fn add(&mut self, now: f64, value: f64) -> f64 {
        if now - self.turned > BASE_MEMORY_S {
            // After a long pause the older bucket is stale too: the two clocks have drifted.
            let stale = now - self.turned > 2.0 * BASE_MEMORY_S;
            self.buckets = [value, if stale { value } else { self.buckets[0] }];
            self.turned = now;
        }
        self.buckets[0] = self.buckets[0].min(value);
        self.buckets[0].min(self.buckets[1])
    }
}

pub struct Window {
    bytes: f64,
    round: Round,
    least_delay: Least,
    least_round_trip: Least,
    round_trip: f64,
    latency: f64,
    queue: f64,
    last_queue: f64,
    /// How late this process has been woken of late.
    lateness: f64,
    peak_rate: f64,
    /// Until the link first fills, the window doubles every round.
    starting: bool,
    rounds_since_start: u64,
    /// The rate at which the link seemed full.
    full_rate: f64,
    calm_rounds: i32,
}

impl Default for Window {
    fn default() -> Self {
        Window {
            bytes: WINDOW_BYTES_START,
            round: Round::default(),
            least_delay: Least::NONE,
            least_round_trip: Least::NONE,
            round_trip: 0.0,
            latency: 0.0,
            queue: 0.0,
            last_queue: 0.0,
            lateness: 0.0,
            peak_rate: 0.0,
            starting: true,
            rounds_since_start: 0,
            full_rate: 0.0,
            calm_rounds: 0,
        }
    }
}

impl Window {
    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub fn piece_bytes(&self) -> u64 {
        (self.bytes / PIECES_PER_WINDOW).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX) as u64
    }

    /// The best rate of late, in bytes a second; zero before the first transfer.
    pub fn peak_rate(&self) -> f64 {
        self.peak_rate
    }

    /// Spacing credits out at this rate keeps a window's worth from reaching the link at once.
    pub fn spacing_rate(&self) -> f64 {
        let gain = if self.starting { 2.5 } else { 1.5 };
        gain * self.bytes / self.latency.clamp(0.001, self.round_trip + 0.05)
    }

    pub fn queue_s(&self) -> f64 {
        self.queue
    }

    pub fn note_limited(&mut self) {
        self.round.limited = true;
    }

    /// Call when work begins after a pause, so that the pause does not count as a slow round.
    pub fn resume(&mut self, now: f64) {
        self.round = Round { began: now, ..Round::default() };
    }

    /// Call when probes start to be stamped by another clock.
    pub fn forget_delays(&mut self) {
        self.least_delay = Least::NONE;
    }

    /// `one_way` is the reply's time on the link plus any fixed offset between the two clocks.
    pub fn on_probe(&mut self, now: f64, one_way: f64, round_trip: f64) {
        self.round_trip = self.least_round_trip.add(now, round_trip);
        let queue = one_way - self.least_delay.add(now, one_way);
        let round = &mut self.round;
        round.least_queue = if round.probes == 0 { queue } else { round.least_queue.min(queue) };
        round.probes += 1;
        // By the time that a queue shows, the window has doubled once more than it should have.
        if std::mem::replace(&mut self.last_queue, queue).min(queue) > 4.0 * self.target()
            && self.starting
            && self.round.limited
        {
            self.starting = false;
            self.bytes = (self.bytes / 2.0).max(WINDOW_BYTES_MIN);
        }
    }

    /// On a busy machine probes wait for the CPU as well, which is no reason to back off.
    pub fn on_woken(&mut self, late_by: f64) {
        self.lateness += 0.05 * ((late_by - TIMER_TICK_S).clamp(0.0, 0.05) - self.lateness);
    }

    pub fn on_delivered(&mut self, now: f64, bytes: u64, latency: f64) {
        let round = &mut self.round;
        round.delivered_bytes += bytes as f64;
        round.pieces += 1.0;
        round.latency_sum += latency;
        self.latency = round.latency_sum / round.pieces;
        if now - round.began >= self.latency && round.probes >= 3 {
            self.end_round(now);
        }
    }

    /// The queue that should remain even at a round's emptiest. The usual one is a few pieces more.
    fn target(&self) -> f64 {
        (self.round_trip / 25.0).max(0.003) + self.lateness
    }

    fn end_round(&mut self, now: f64) {
        let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
        let elapsed = now - round.began;
        let rate = round.delivered_bytes / elapsed;
        self.peak_rate = rate.max(self.peak_rate * 0.5f64.powf(elapsed / PEAK_HALF_LIFE_S));
        // The least, since pieces come in clumps and probes wait for CPUs: neither means that the
        // link is full, but a queue that never drains does.
        self.queue = round.least_queue;

        let (queue, target) = (self.queue, self.target());
        let latency = self.latency.max(queue + 0.001);
        if self.starting {
            self.starting = queue < target || !round.limited;
        } else {
            self.rounds_since_start += 1;
        }
        if self.rounds_since_start <= 1 {
            self.full_rate = self.peak_rate;
        } else if rate > 2.0 * self.full_rate && queue < target {
            // The link was not full after all: a passing delay ended the start.
            (self.starting, self.rounds_since_start) = (true, 0);
        }
        self.calm_rounds = if queue < target / 2.0 { (self.calm_rounds + 1).min(16) } else { 0 };
        // What would bring the queue to its target if it were all ours. Half of it, since the
        // effect of a change shows a round late.
        let correction = 0.5 * (target - queue) / latency;
        let change = match (self.starting, round.limited) {
            (true, true) => 1.0,
            (true, false) => 0.0,
            (false, _) if queue > latency / 4.0 => 1.5 * correction,
            (false, _) if queue > target => correction,
            (false, true) => correction.max(f64::from(self.calm_rounds.pow(2)) / 100.0).min(1.0),
            (false, false) => 0.0,
        };
        // A queue that outlasts a retreat to a quarter of our rate is somebody else's. And where
        // the wait is one that probes do not see, more than a second's worth is no use.
        let floor = self.peak_rate * self.round_trip / 4.0;
        let ceiling = (self.peak_rate * (1.0 + 2.0 * self.round_trip)).max(WINDOW_BYTES_START);
        let ceiling = if round.limited { ceiling } else { self.bytes };
        self.bytes = (self.bytes * (1.0 + change))
            .min(ceiling)
            .max(floor)
            .clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        tracing::debug!(
            window = self.bytes,
            rate,
            latency,
            queue,
            target,
            round.limited,
            self.starting,
            "a round ended"
        );
    }
}
