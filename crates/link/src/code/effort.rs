//! Chooses the zstd level from the link's speed and the CPU that the node has to spare.
//!
//! While pieces wait for the link, the rate of coding shows how fast it is. While they do not,
//! the coder itself may be what holds them back.

/// Each level worth using, with the bytes a second that one idle core codes at it.
const LEVELS: [(i32, f64); 6] =
    [(1, 600e6), (3, 300e6), (6, 120e6), (9, 80e6), (16, 8e6), (19, 3e6)];
/// The node has other work, and must be able to catch up.
const CORES_SHARE_MAX: f64 = 0.75;
/// While the link has room. Streams are spread unevenly, so coding is the limit well before
/// every core is busy.
const CORES_SHARE_WITH_ROOM: f64 = 0.2;
/// A piece whose turn took longer than this was held back by the link.
const TURN_S_MAX: f64 = 0.008;
/// Less coding than this, such as a few maps, does not show that the link has room.
const BOOT_BYTES_MIN: f64 = 12e6;
/// A burst of a few seconds keeps its level: it would save little time by sending more bytes.
const MEMORY_S: f64 = 4.0;
/// Above the usual level, one stream alone must outrun the link by this much. The last run of a
/// transfer has no other, and its chunks are claimed while they wait to be coded.
const LONE_STREAM_MARGIN: f64 = 1.5;

/// A place in the table of levels; higher is slower and smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step(usize);

impl Step {
    /// For replies that a guest is waiting for.
    pub const QUICK: Step = Step(1);
    /// Where streams start, and the most that a boot set is worth waiting for.
    pub const USUAL: Step = Step(3);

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
}

impl Effort {
    /// `took_s` includes the wait for a core, which is how a busy machine shows.
    pub fn record(&mut self, now: f64, step: Step, bytes: usize, took_s: f64) {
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
        self.turns += 1.0;
        self.free_turns += f64::from(waited_s <= TURN_S_MAX);
    }

    /// A boot set is over in seconds, so it cannot wait for [`Effort::choose`] to see that the link
    /// has room.
    pub fn choose_for_boot(&self, now: f64, cores: usize) -> Step {
        let is_busy = self.bytes > BOOT_BYTES_MIN && now - self.at <= 1.0;
        let has_room = is_busy && self.free_turns > 0.6 * self.turns;
        self.choose(now, cores).min(if has_room { Step::QUICK } else { Step::USUAL })
    }

    pub fn choose(&self, now: f64, cores: usize) -> Step {
        if self.busy_s < 1.0 || now - self.at > 1.0 {
            return Step::USUAL;
        }
        let slowdown = self.took_s / self.idle_core_s;
        // A full link lets a few pieces pass at once too.
        let room = (self.free_turns / (self.turns + 1.0) * 2.0).min(1.0);
        let share = CORES_SHARE_MAX + (CORES_SHARE_WITH_ROOM - CORES_SHARE_MAX) * room;
        let for_share = |share: f64| slowdown * self.bytes / MEMORY_S / (cores as f64 * share);
        let for_one_stream = slowdown * self.bytes / self.busy_s * LONE_STREAM_MARGIN;
        let fits = |step: &Step| {
            let needed = match *step {
                step if step > Step::USUAL => for_one_stream.max(for_share(share)),
                step if step > Step::QUICK => for_share(share),
                // The last step down costs the most bytes, so it waits until the cores are short.
                _ => for_share(CORES_SHARE_MAX),
            };
            LEVELS[step.0].1 >= needed
        };
        (0..LEVELS.len()).map(Step).rfind(fits).unwrap_or(Step(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level that a node settles on, coding 150 pieces a second.
    fn settled(bytes_per_s: f64, cores: usize, slowdown: f64) -> i32 {
        let mut effort = Effort::default();
        let piece = bytes_per_s / 150.0;
        for i in 0..3000 {
            let now = f64::from(i) / 150.0;
            let step = effort.choose(now, cores);
            effort.record(
                now,
                step,
                piece as usize,
                slowdown * (piece / LEVELS[step.0].1 + 0.0005),
            );
        }
        effort.choose(20.0, cores).level()
    }

    #[test]
    fn a_coder_that_leaves_the_link_idle_speeds_up() {
        let (mut effort, link_bytes_per_s, mut rate) = (Effort::default(), 400e6, 0.0);
        for i in 0..3000 {
            let now = f64::from(i) / 150.0;
            let step = effort.choose(now, 4);
            // Two of the four cores have streams to code.
            rate = f64::min(2.0 * LEVELS[step.0].1, link_bytes_per_s);
            effort.record(now, step, (rate / 150.0) as usize, rate / 150.0 / LEVELS[step.0].1);
            effort.record_turn(if rate < link_bytes_per_s { 0.001 } else { 0.02 });
        }
        assert_eq!(rate, link_bytes_per_s);
    }

    #[test]
    fn slow_links_and_idle_cores_get_higher_levels() {
        assert_eq!(settled(1e6, 8, 1.0), 19);
        assert_eq!(settled(4e6, 8, 1.0), 16);
        assert_eq!(settled(300e6, 8, 1.0), 9);
        assert_eq!(settled(300e6, 8, 2.0), 6);
        assert_eq!(settled(200e6, 1, 1.0), 3);
        assert_eq!(settled(2e9, 2, 1.0), 1);
    }
}
