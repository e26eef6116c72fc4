//! Chooses the zstd level from the link's speed and the CPU that the node has to spare.
//!
//! Pieces are asked for at the link's pace, so the rate of coding shows how fast the link is.

/// Each level worth using, with the bytes a second that one idle core codes at it.
const LEVELS: [(i32, f64); 6] =
    [(1, 600e6), (3, 300e6), (6, 120e6), (9, 80e6), (16, 8e6), (19, 3e6)];
/// The node has other work, and must be able to catch up.
const CORES_SHARE_MAX: f64 = 0.75;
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
}

impl Effort {
    /// `took_s` includes the wait for a core, which is how a busy machine shows.
    pub fn record(&mut self, now: f64, step: Step, bytes: usize, took_s: f64) {
        let kept = (-(now - self.at) / MEMORY_S).exp();
        self.busy_s = self.busy_s * kept + (now - self.at).min(0.25);
        self.at = now;
        self.bytes = self.bytes * kept + bytes as f64;
        self.took_s = self.took_s * kept + took_s;
        // Every piece costs something however small it is.
        self.idle_core_s = self.idle_core_s * kept + bytes as f64 / LEVELS[step.0].1 + 0.0005;
    }

    pub fn choose(&self, now: f64, cores: usize) -> Step {
        if self.busy_s < 1.0 || now - self.at > 1.0 {
            return Step::USUAL;
        }
        let slowdown = self.took_s / self.idle_core_s;
        let for_cores = slowdown * self.bytes / MEMORY_S / (cores as f64 * CORES_SHARE_MAX);
        let for_one_stream = slowdown * self.bytes / self.busy_s * LONE_STREAM_MARGIN;
        let fits = |step: &Step| {
            LEVELS[step.0].1
                >= if *step > Step::USUAL { for_one_stream.max(for_cores) } else { for_cores }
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
    fn slow_links_and_idle_cores_get_higher_levels() {
        assert_eq!(settled(1e6, 8, 1.0), 19);
        assert_eq!(settled(4e6, 8, 1.0), 16);
        assert_eq!(settled(300e6, 8, 1.0), 9);
        assert_eq!(settled(300e6, 8, 2.0), 6);
        assert_eq!(settled(200e6, 1, 1.0), 3);
        assert_eq!(settled(2e9, 2, 1.0), 1);
    }
}
