//! Chooses the zstd level from the link's speed and the CPU that the node has to spare.
//!
//! The link is what is scarce, so the level falls only when coding has long kept it from being
//! full. While pieces wait for the link, the rate of coding shows how fast it is. While they do
//! not, the link has room, and the coder is held to blame if it takes a fair share of the cores.

/// Each level worth using, with the bytes a second that one idle core codes at it.
const LEVELS: [(i32, f64); 5] = [(1, 600e6), (3, 160e6), (9, 80e6), (16, 8e6), (19, 3e6)];
/// While the link is full again. Reading, checking and sending take about as much as this, and a
/// node that has once been the limit must not climb back to the edge of that.
const CORES_SHARE_MAX: f64 = 0.35;
/// While the link has room. Streams are spread unevenly, so coding is the limit well before
/// every core is busy.
const CORES_SHARE_WITH_ROOM: f64 = 0.2;
/// A piece whose turn took longer than this was held back by the link.
const TURN_S_MAX: f64 = 0.008;
/// The level does not fall until the site has coded about this much for a link with room. A
/// shorter transfer would save seconds for up to a sixth more bytes. It is counted in bytes so
/// that what a transfer sends does not depend on how busy the machine is.
const SITE_PATIENCE_BYTES: f64 = 3.2e9;
/// One node's part of that: from a few tasks to 20 s of one core.
const PATIENCE_BYTES: (f64, f64) = (0.2e9, 1.6e9);
/// The link is the limit once this share of the latest pieces have waited for it.
const HELD_SHARE_MIN: f64 = 0.9;
/// How long the sums remember, and the pause that ends a spell of work.
const MEMORY_S: f64 = 4.0;
/// Above the usual level, one stream alone must outrun the link by this much. The last run of a
/// transfer has no other, and its chunks are claimed while they wait to be coded.
const LONE_STREAM_MARGIN: f64 = 1.5;

/// A place in the table of levels; higher is slower and smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step(usize);

impl Step {
    /// For a node that cannot fill its link otherwise.
    pub const LEAST: Step = Step(0);
    /// For replies that a guest is waiting for.
    pub const QUICK: Step = Step(1);
    /// Where streams start, and the most that a boot set is worth waiting for.
    pub const USUAL: Step = Step(2);
    pub const MOST: Step = Step(LEVELS.len() - 1);

    pub fn level(self) -> i32 {
        LEVELS[self.0].0
    }

    /// Whether a stream at this step should change to `better` at once, at the cost of its history.
    pub fn must_become(self, better: Step) -> bool {
        self.0.abs_diff(better.0) > 1 || self > better.max(Step::USUAL)
    }
}

/// Sums over the last few seconds of coding. Times are seconds on any steady clock.
#[derive(Default)]
pub struct Effort {
    at: f64,
    bytes: f64,
    busy_s: f64,
    took_s: f64,
    idle_core_s: f64,
    turns: f64,
    free_turns: f64,
    /// Coded for a link with room, in the whole of this spell of work.
    roomy_bytes: f64,
    /// The share of about the last hundred pieces that waited for the link.
    held_share: f64,
}

/// What there is to code with.
#[derive(Clone, Copy)]
pub struct Means {
    /// This node's.
    pub cores: usize,
    /// The site's.
    pub link_nodes: usize,
}

impl Effort {
    /// `took_s` includes the wait for a core, which is how a busy machine shows.
    pub fn record(&mut self, now: f64, step: Step, bytes: usize, took_s: f64) {
        if now - self.at > MEMORY_S {
            *self = Self { at: self.at, ..Self::default() };
        }
        self.roomy_bytes += bytes as f64 * self.room();
        let kept = (-(now - self.at) / MEMORY_S).exp();
        self.busy_s = self.busy_s * kept + (now - self.at).min(0.25);
        self.at = now;
        (self.turns, self.free_turns) = (self.turns * kept, self.free_turns * kept);
        self.bytes = self.bytes * kept + bytes as f64;
        self.took_s = self.took_s * kept + took_s;
        // Every piece costs something however small it is.
        self.idle_core_s = self.idle_core_s * kept + bytes as f64 / LEVELS[step.0].1 + 0.0005;
    }

    /// Notes how long a coded piece waited for its turn on the link.
    pub fn record_turn(&mut self, waited_s: f64) {
        self.held_share += (f64::from(waited_s > TURN_S_MAX) - self.held_share) / 100.0;
        self.turns += 1.0;
        self.free_turns += f64::from(waited_s <= TURN_S_MAX);
    }

    /// From 0 for a full link to 1 for one that half of the pieces get onto without waiting.
    fn room(&self) -> f64 {
        (2.0 * self.free_turns / (self.turns + 1.0)).min(1.0)
    }

    /// Whether new data should cross a fast link as it is stored. That takes up to a fifth more bytes
    /// and a tenth of the processor time. So a piece is coded only while the link is the limit, and
    /// `idle_cores` are left over; the two kinds then mix so as to keep the link just full.
    pub fn forwards(&self, idle_cores: usize, cores: usize) -> bool {
        self.held_share < HELD_SHARE_MIN || idle_cores * 2 <= cores
    }

    pub fn choose(&self, now: f64, Means { cores, link_nodes }: Means) -> Step {
        if self.busy_s < 1.0 || now - self.at > 1.0 {
            return Step::USUAL;
        }
        let demand = self.bytes / self.busy_s * self.took_s / self.idle_core_s;
        let share = CORES_SHARE_MAX + (CORES_SHARE_WITH_ROOM - CORES_SHARE_MAX) * self.room();
        let patience =
            (SITE_PATIENCE_BYTES / link_nodes as f64).clamp(PATIENCE_BYTES.0, PATIENCE_BYTES.1);
        let fits = |step: &Step| {
            let cores_needed = demand / LEVELS[step.0].1;
            match *step > Step::USUAL {
                true => cores_needed * LONE_STREAM_MARGIN <= 1.0,
                false => self.roomy_bytes < patience || cores_needed <= cores as f64 * share,
            }
        };
        (0..LEVELS.len()).map(Step).rfind(fits).unwrap_or(Step::LEAST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source that codes 150 pieces a second, as fast as its link and half of its cores allow.
    struct Source {
        effort: Effort,
        now: f64,
        cores: usize,
        link_nodes: usize,
        /// How much longer coding takes than on an idle core.
        slowdown: f64,
    }

    impl Source {
        fn new(cores: usize, slowdown: f64) -> Self {
            Self { effort: Effort::default(), now: 0.0, cores, link_nodes: 2, slowdown }
        }

        /// Returns the lowest level used, the last, and the share of the link that was filled.
        fn send(&mut self, bytes: f64, link_bytes_per_s: f64) -> (i32, i32, f64) {
            let (began, mut sent, mut lowest, mut last) = (self.now, 0.0, i32::MAX, 0);
            while sent < bytes {
                let step = self
                    .effort
                    .choose(self.now, Means { cores: self.cores, link_nodes: self.link_nodes });
                let speed = LEVELS[step.0].1 / self.slowdown;
                let rate = link_bytes_per_s.min(speed * self.cores as f64 / 2.0);
                let piece = rate / 150.0;
                self.now += 1.0 / 150.0;
                self.effort.record(self.now, step, piece as usize, piece / speed + 0.0005);
                self.effort.record_turn(if rate < link_bytes_per_s { 0.001 } else { 0.02 });
                (sent, lowest, last) = (sent + piece, lowest.min(step.level()), step.level());
            }
            (lowest, last, sent / (self.now - began) / link_bytes_per_s)
        }
    }

    #[test]
    fn a_coder_that_leaves_the_link_idle_for_long_speeds_up() {
        let (lowest, _, fill) = Source::new(4, 1.0).send(100e9, 400e6);
        assert_eq!(lowest, 1);
        assert!(fill > 0.9, "{fill}");
    }

    #[test]
    fn a_large_crew_of_slow_nodes_speeds_up_within_seconds_and_stays_fast() {
        let mut source = Source { link_nodes: 32, ..Source::new(4, 2.0) };
        assert_eq!(source.send(0.4e9, 120e6).1, 1);
        let (_, last, fill) = source.send(10e9, 120e6);
        assert!(last == 1 && fill > 0.99, "level {last}, {fill}");
    }

    #[test]
    fn short_transfers_keep_their_level_however_busy_the_machine() {
        for slowdown in [1.0, 3.0, 10.0] {
            let mut source = Source::new(4, slowdown);
            for _ in 0..3 {
                assert_eq!(source.send(1.5e9, 1e9).0, 9);
                source.now += 5.0;
            }
        }
    }

    #[test]
    fn the_level_falls_no_further_than_it_must() {
        assert_eq!(Source::new(8, 1.0).send(100e9, 330e6).1, 3);
    }

    #[test]
    fn chunks_are_forwarded_unless_the_link_is_full_and_cores_are_idle() {
        let forwards = |link: f64, idle_cores| {
            let mut source = Source::new(4, 1.0);
            source.send(1e9, link);
            source.effort.forwards(idle_cores, 4)
        };
        assert!(forwards(1250e6, 4) && forwards(150e6, 2) && !forwards(150e6, 4));
    }

    #[test]
    fn a_full_link_keeps_its_level() {
        assert_eq!(Source::new(4, 1.0).send(100e9, 150e6).0, 9);
    }

    #[test]
    fn the_level_comes_back_when_the_link_slows() {
        let mut source = Source::new(4, 1.0);
        assert_eq!(source.send(10e9, 1e9).1, 1);
        assert_eq!(source.send(2e9, 100e6).1, 9);
    }

    #[test]
    fn slow_links_get_higher_levels() {
        let settled = |rate: f64| Source::new(8, 1.0).send(20.0 * rate, rate).1;
        assert_eq!([1e6, 4e6, 20e6].map(settled), [19, 16, 9]);
    }
}
