//! Chooses the zstd level from the link's speed and the CPU that the node has to spare.
//!
//! Pieces are sized to the link, so a slow link means small pieces, and time to work on each.

/// Each level worth using, with the bytes a second that one idle core codes at it.
const LEVELS: [(i32, f64); 7] =
    [(1, 600e6), (3, 400e6), (6, 130e6), (9, 80e6), (12, 40e6), (16, 8e6), (19, 3e6)];
/// A piece's chunks are claimed while it is coded, so a guest may have to wait this out.
const PIECE_S_MAX: f64 = 0.04;
/// The node has other work, and must be able to catch up.
const CORES_SHARE_MAX: f64 = 0.5;
const MEMORY_S: f64 = 1.0;

/// A place in the table of levels; higher is slower and smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step(usize);

impl Step {
    /// For replies that a guest is waiting for.
    pub const QUICK: Step = Step(1);
    /// The most that a boot set is worth waiting for.
    pub const BOOT_MAX: Step = Step(3);

    pub fn level(self) -> i32 {
        LEVELS[self.0].0
    }

    pub fn far_above(self, other: Step) -> bool {
        self.0 > other.0 + 1
    }
}

/// Sums over the last second or so of coding. Times are seconds on any steady clock.
#[derive(Default)]
pub struct Effort {
    at: f64,
    bytes: f64,
    pieces: f64,
    took_s: f64,
    idle_core_s: f64,
}

impl Effort {
    /// `took_s` includes the wait for a core, which is how a busy machine shows.
    pub fn record(&mut self, now: f64, step: Step, bytes: usize, took_s: f64) {
        let kept = (-(now - self.at) / MEMORY_S).exp();
        self.at = now;
        self.bytes = self.bytes * kept + bytes as f64;
        self.pieces = self.pieces * kept + 1.0;
        self.took_s = self.took_s * kept + took_s;
        // Every piece costs something however small it is.
        self.idle_core_s = self.idle_core_s * kept + bytes as f64 / LEVELS[step.0].1 + 0.0005;
    }

    pub fn choose(&self, now: f64, cores: usize) -> Step {
        if self.pieces < 8.0 || now - self.at > MEMORY_S {
            return Step::BOOT_MAX;
        }
        let slowdown = self.took_s / self.idle_core_s;
        let for_latency = self.bytes / self.pieces / PIECE_S_MAX;
        let for_cores = self.bytes / MEMORY_S / (cores as f64 * CORES_SHARE_MAX);
        let needed = for_latency.max(for_cores) * slowdown;
        Step(LEVELS.iter().rposition(|&(_, speed)| speed >= needed).unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The level that a node settles on, coding 150 pieces a second.
    fn settled(bytes_per_s: f64, cores: usize, slowdown: f64) -> i32 {
        let mut effort = Effort::default();
        let piece = bytes_per_s / 150.0;
        for i in 0..600 {
            let now = f64::from(i) / 150.0;
            let step = effort.choose(now, cores);
            effort.record(
                now,
                step,
                piece as usize,
                slowdown * (piece / LEVELS[step.0].1 + 0.0005),
            );
        }
        effort.choose(4.0, cores).level()
    }

    #[test]
    fn slow_links_and_idle_cores_get_higher_levels() {
        assert_eq!(settled(3e6, 8, 1.0), 19);
        assert_eq!(settled(50e6, 8, 1.0), 12);
        assert_eq!(settled(50e6, 1, 1.0), 6);
        assert_eq!(settled(50e6, 8, 4.0), 9);
        assert_eq!(settled(2e9, 2, 1.0), 1);
    }
}
