//! Slowing bulk writes while a node is short of room and is freeing some, so that they do not outrun that.
//!
//! A node that frees nothing slows nothing: it fills up, and says so. See journal/pacing-writers.md.

use std::time::Duration;

use store::Usage;
use tokio::time::Instant;

/// The room that is left should last this long.
const HORIZON_SECONDS: u64 = 15;
const BYTES_PER_SECOND_MIN: u64 = 8 << 20;
/// The node counts as freeing room for this long after its files have shrunk.
const FREEING: Duration = Duration::from_secs(30);
const SHRINKAGE_BYTES_MIN: u64 = 16 << 20;
/// Far less than a caller's patience.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Intake {
    disk_bytes: u64,
    shrank_at: Option<Instant>,
    bytes_per_second: Option<u64>,
    /// When the writes that have been let in are paid for.
    paid_at: Option<Instant>,
}

impl Intake {
    pub fn note(&mut self, now: Instant, usage: &Usage) {
        if usage.disk_bytes + SHRINKAGE_BYTES_MIN <= self.disk_bytes {
            self.shrank_at = Some(now);
        }
        self.disk_bytes = usage.disk_bytes;
        let is_short = usage.free_bytes < usage.capacity_bytes / 3 && !usage.full;
        let rate = (usage.free_bytes / HORIZON_SECONDS).max(BYTES_PER_SECOND_MIN);
        self.bytes_per_second = is_short.then_some(rate);
    }

    /// When a write of this many bytes may begin, unless that is at once.
    pub fn admit(&mut self, now: Instant, bytes: u64) -> Option<Instant> {
        let is_freeing = self.shrank_at.is_some_and(|at| now < at + FREEING);
        let rate = self.bytes_per_second.filter(|_| is_freeing && bytes > 0)?;
        let begins = self.paid_at.map_or(now, |paid| paid.clamp(now, now + WAIT_MAX));
        self.paid_at = Some(begins + Duration::from_secs_f64(bytes as f64 / rate as f64));
        (begins > now).then_some(begins)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn usage(disk_mib: u64) -> Usage {
        let (capacity_bytes, disk_bytes) = (3000 * MIB, disk_mib * MIB);
        let free_bytes = capacity_bytes - disk_bytes;
        Usage { capacity_bytes, disk_bytes, free_bytes, ..Usage::default() }
    }

    /// How long the write after one of 10 MiB waits, `later` than the node's files had these sizes.
    fn wait(sizes: [u64; 2], later: Duration) -> Option<Duration> {
        let (mut intake, start) = (Intake::default(), Instant::now());
        sizes.into_iter().for_each(|size| intake.note(start, &usage(size)));
        let now = start + later;
        assert_eq!(intake.admit(now, 10 * MIB), None);
        intake.admit(now, 1).map(|begins| begins - now)
    }

    #[test]
    fn only_a_node_that_is_short_of_room_and_freeing_some_slows_writes() {
        assert_eq!(wait([2900, 2700], Duration::ZERO), Some(Duration::from_millis(500)));
        assert_eq!(wait([2990, 2970], Duration::ZERO), Some(WAIT_MAX));
        assert_eq!(wait([2600, 2700], Duration::ZERO), None);
        assert_eq!(wait([2900, 2700], FREEING), None);
        assert_eq!(wait([2900, 1000], Duration::ZERO), None);
    }
}
