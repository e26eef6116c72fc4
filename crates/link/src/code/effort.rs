//! Chooses how hard to code, so that processor time goes to compression only where that shortens
//! the transfer.
//!
//! While pieces wait for the link, fewer bytes are sooner. While they do not, the link has room, and
//! the effort falls step by step, whether the limit is this coder, a storage node or the other site.

/// Each level worth using, with the bytes a second that one idle core codes at it.
const LEVELS: [(i32, f64); 5] = [(1, 600e6), (3, 160e6), (9, 80e6), (16, 8e6), (19, 3e6)];
/// The effort rises again only to what takes this share of the cores. Reading, checking and sending
/// take as much, and a node that has once been the limit must not climb back to the edge of that.
const CORES_SHARE_MAX: f64 = 0.35;
/// A piece whose turn took longer than this was held back by the link.
const TURN_S_MAX: f64 = 0.008;
/// What the site sends to a link with room before each [`Haste`] after the first. A shorter transfer
/// would save moments. It is counted in bytes so that a busy machine changes no small transfer's.
const SITE_PATIENCE_BYTES: [f64; 2] = [0.1e9, 0.2e9];
/// Each node waits for at least this share of that, which is about a task at first.
const PATIENCE_SHARE_MIN: f64 = 1.0 / 8.0;
/// The link has room below the first share of pieces that wait for it, and is full from the second.
const HELD_SHARES: (f64, f64) = (0.5, 0.9);
/// How long the sums remember, and the pause that ends a spell of work.
const MEMORY_S: f64 = 4.0;
/// Above the usual level, one stream alone must outrun the link by this much. The last run of a
/// transfer has no other, and its chunks are claimed while they wait to be coded.
const LONE_STREAM_MARGIN: f64 = 1.5;

/// A place in the table of levels; higher is slower and smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step(usize);

impl Step {
    /// For a link that has long had room.
    pub const LEAST: Step = Step(0);
    /// For replies that a guest is waiting for.
    pub const QUICK: Step = Step(1);
    /// Where streams start, and the most that a boot set is worth waiting for.
    pub const USUAL: Step = Step(2);

    pub fn level(self) -> i32 {
        LEVELS[self.0].0
    }

    /// Whether a stream at this step should change to `better` at once, at the cost of its history.
    pub fn must_become(self, better: Step) -> bool {
        self.0.abs_diff(better.0) > 1 || self > better
    }
}

/// How much work is left out. Each step costs real disks more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    None,
    /// Level 3, for about 5% more.
    Quick,
    /// Level 1, and a disk that has no basis crosses as it is stored, for up to a quarter more.
    Forward,
}

/// Sums over the last few seconds of coding. Times are seconds on any steady clock.
#[derive(Default)]
pub struct Effort {
    at: f64,
    bytes: f64,
    busy_s: f64,
    took_s: f64,
    idle_core_s: f64,
    coded_at: f64,
    /// What this spell of work has sent to a link with room, times the site's link nodes. It fades
    /// while the link is full.
    roomy_bytes: f64,
    /// The share of about the last hundred pieces that waited for the link.
    held_share: f64,
}

/// How one piece got onto the link.
pub struct Turn {
    pub raw_bytes: usize,
    pub waited_s: f64,
    /// The destination is held back by a cap, or sees a queue on the link.
    pub is_scarce: bool,
    /// The site's.
    pub link_nodes: usize,
    /// This node's.
    pub cores: usize,
}

impl Effort {
    /// `took_s` includes the wait for a core, which is how a busy machine shows.
    pub fn record(&mut self, now: f64, step: Step, bytes: usize, took_s: f64) {
        let kept = (-(now - std::mem::replace(&mut self.coded_at, now)) / MEMORY_S).exp();
        self.took_s = self.took_s * kept + took_s;
        // Every piece costs something however small it is.
        self.idle_core_s = self.idle_core_s * kept + bytes as f64 / LEVELS[step.0].1 + 0.0005;
    }

    pub fn record_turn(&mut self, now: f64, turn: Turn) {
        if now - self.at > MEMORY_S {
            *self = Self { at: self.at, ..Self::default() };
        }
        let since_s = now - std::mem::replace(&mut self.at, now);
        let kept = (-since_s / MEMORY_S).exp();
        self.busy_s = self.busy_s * kept + since_s.min(0.25);
        self.bytes = self.bytes * kept + turn.raw_bytes as f64;
        let is_held = turn.is_scarce || turn.waited_s > TURN_S_MAX;
        self.held_share += (f64::from(is_held) - self.held_share) / 100.0;
        if self.is_link_full() {
            self.roomy_bytes =
                (self.roomy_bytes * 0.98).max(self.needed_bytes(turn.cores).min(self.roomy_bytes));
        } else if self.held_share < HELD_SHARES.0 && !is_held {
            let share = (1.0 / turn.link_nodes as f64).clamp(PATIENCE_SHARE_MIN, 1.0);
            let more = self.roomy_bytes + turn.raw_bytes as f64 / share;
            self.roomy_bytes = more.min(4.0 * SITE_PATIENCE_BYTES[1]);
        }
    }

    /// The `roomy_bytes` of the least haste with which the cores could keep up the present rate.
    fn needed_bytes(&self, cores: usize) -> f64 {
        let fits = |step: Step| self.demand() <= LEVELS[step.0].1 * cores as f64 * CORES_SHARE_MAX;
        match (fits(Step::USUAL), fits(Step::QUICK)) {
            (true, _) => 0.0,
            (false, true) => SITE_PATIENCE_BYTES[0],
            (false, false) => SITE_PATIENCE_BYTES[1],
        }
    }

    /// The bytes a second that are sent, weighted by how much slower than an idle core the coder runs.
    fn demand(&self) -> f64 {
        self.bytes / self.busy_s.max(1.0)
            * if self.idle_core_s > 0.0 { self.took_s / self.idle_core_s } else { 1.0 }
    }

    pub fn is_link_full(&self) -> bool {
        self.held_share >= HELD_SHARES.1
    }

    pub fn haste(&self, now: f64) -> Haste {
        let roomy_bytes = if now - self.at > MEMORY_S { 0.0 } else { self.roomy_bytes };
        let passed = SITE_PATIENCE_BYTES.partition_point(|bytes| *bytes <= roomy_bytes);
        [Haste::None, Haste::Quick, Haste::Forward][passed]
    }

    /// For new data on a link that is known to be fast, which needs no patience. A piece is coded
    /// only while the link is the limit and `idle_cores` are left over, which keeps it just full.
    pub fn haste_on_fast_link(&self, now: f64, idle_cores: usize, cores: usize) -> Haste {
        let forwards = self.held_share < HELD_SHARES.1 || idle_cores * 2 <= cores;
        self.haste(now).max(if forwards { Haste::Forward } else { Haste::Quick })
    }

    pub fn choose(&self, now: f64, haste: Haste) -> Step {
        match haste {
            Haste::Forward => Step::LEAST,
            Haste::Quick => Step::QUICK,
            Haste::None if self.busy_s < 1.0 || now - self.at > 1.0 => Step::USUAL,
            Haste::None if self.held_share < HELD_SHARES.0 => Step::USUAL,
            Haste::None => {
                let fits = |step: &Step| self.demand() * LONE_STREAM_MARGIN <= LEVELS[step.0].1;
                (Step::USUAL.0..LEVELS.len()).map(Step).rfind(fits).unwrap_or(Step::USUAL)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source that codes 150 pieces a second, as fast as its link, its disks and two cores allow.
    struct Source {
        effort: Effort,
        now: f64,
        link_nodes: usize,
        /// How much longer coding takes than on an idle core.
        slowdown: f64,
        read_bytes_per_s: f64,
        /// Whether the link's rate is a cap, under which no piece waits at the gate.
        is_capped: bool,
    }

    impl Source {
        fn new(slowdown: f64) -> Self {
            let (effort, now, is_capped) = Default::default();
            Self { effort, now, link_nodes: 2, slowdown, read_bytes_per_s: 1e12, is_capped }
        }

        /// Returns the lowest level used, the last, and the share of the link that was filled.
        fn send(&mut self, bytes: f64, link_bytes_per_s: f64) -> (i32, i32, f64) {
            let (began, mut sent, mut lowest, mut last) = (self.now, 0.0, i32::MAX, 0);
            while sent < bytes {
                let step = self.effort.choose(self.now, self.haste());
                let speed = LEVELS[step.0].1 / self.slowdown;
                let rate = link_bytes_per_s.min(speed * 2.0).min(self.read_bytes_per_s);
                let (piece, is_full) = (rate / 150.0, rate == link_bytes_per_s);
                self.now += 1.0 / 150.0;
                self.effort.record(self.now, step, piece as usize, piece / speed + 0.0005);
                let turn = Turn {
                    raw_bytes: piece as usize,
                    waited_s: if is_full && !self.is_capped { 0.02 } else { 0.001 },
                    is_scarce: is_full && self.is_capped,
                    link_nodes: self.link_nodes,
                    cores: 4,
                };
                self.effort.record_turn(self.now, turn);
                (sent, lowest, last) = (sent + piece, lowest.min(step.level()), step.level());
            }
            (lowest, last, sent / (self.now - began) / link_bytes_per_s)
        }

        fn haste(&self) -> Haste {
            self.effort.haste(self.now)
        }
    }

    #[test]
    fn a_coder_that_leaves_the_link_idle_for_long_speeds_up() {
        let (lowest, _, fill) = Source::new(1.0).send(100e9, 400e6);
        assert_eq!(lowest, 1);
        assert!(fill > 0.9, "{fill}");
    }

    #[test]
    fn a_large_crew_of_slow_nodes_speeds_up_within_seconds_and_stays_fast() {
        let mut source = Source { link_nodes: 32, ..Source::new(4.0) };
        assert_eq!(source.send(0.1e9, 120e6).1, 1);
        let (_, last, fill) = source.send(10e9, 120e6);
        assert!(last == 1 && fill > 0.99, "level {last}, {fill}");
    }

    #[test]
    fn a_source_that_is_starved_of_chunks_codes_less_and_less() {
        let mut source = Source { read_bytes_per_s: 2e6, ..Source::new(1.0) };
        assert_eq!([0.04e9, 0.03e9, 0.1e9].map(|bytes| source.send(bytes, 1e9).1), [9, 3, 1]);
    }

    #[test]
    fn short_transfers_keep_their_level_however_busy_the_machine() {
        for slowdown in [1.0, 3.0, 10.0] {
            let mut source = Source::new(slowdown);
            for _ in 0..3 {
                assert_eq!(source.send(45e6, 1e9).0, 9);
                source.now += 5.0;
            }
        }
    }

    #[test]
    fn the_level_falls_no_further_than_it_must() {
        let mut source = Source::new(1.0);
        assert_eq!((source.send(100e9, 300e6).0, source.haste()), (3, Haste::Quick));
    }

    #[test]
    fn new_chunks_are_forwarded_on_a_fast_link_unless_it_is_full_and_cores_are_idle() {
        let forwards = |link: f64, idle_cores| {
            let mut source = Source::new(1.0);
            source.send(1e9, link);
            source.effort.haste_on_fast_link(source.now, idle_cores, 4) >= Haste::Forward
        };
        assert!(forwards(1250e6, 4) && forwards(150e6, 2) && !forwards(150e6, 4));
    }

    #[test]
    fn a_full_or_capped_link_keeps_its_level() {
        for is_capped in [false, true] {
            assert_eq!(Source { is_capped, ..Source::new(1.0) }.send(100e9, 150e6).0, 9);
        }
    }

    #[test]
    fn the_level_comes_back_when_the_link_slows() {
        let mut source = Source::new(1.0);
        assert_eq!(source.send(10e9, 1e9).1, 1);
        assert_eq!(source.send(2e9, 100e6).1, 9);
    }

    #[test]
    fn slow_links_get_higher_levels() {
        let settled = |rate: f64| Source::new(1.0).send(20.0 * rate, rate).1;
        assert_eq!([1e6, 4e6, 20e6].map(settled), [19, 16, 9]);
    }
}
