//! Boot profiles: the blocks of a disk that its boots read, in the order they first read them.
//! Each also carries the disk's [`Heat`].
//!
//! A profile is only ever a hint. It decides what is fetched early, never what a read returns.

mod heat;

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub use self::heat::{Counter, Heat};

const BLOCK: u64 = crate::BLOCK_BYTES as u64;
const VERSION: u8 = 1;

/// A launch waits for the boot part, so it is cut off here however busy the guest stays.
const BOOT_BLOCKS_MAX: u64 = (256 << 20) / BLOCK;
const BLOCKS_MAX: u64 = (1 << 30) / BLOCK;
const RUNS_MAX: usize = 32_768;
/// A block is forgotten once this many boots in a row have not read it.
const BOOTS_REMEMBERED: u8 = 3;
/// The boot is over once the guest has read nothing new for this long.
const BOOT_QUIET: Duration = Duration::from_secs(10);
/// Recording goes on this long after the first read, to cover the first minutes of service.
const RECORDING_TIME: Duration = Duration::from_secs(300);

/// Disjoint ranges of a disk: those that boots read, then those read in the minutes after.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    boot: Vec<Run>,
    service: Vec<Run>,
    /// Encoded after the rest, and only if there is any.
    #[serde(skip)]
    pub heat: Heat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    block: u64,
    blocks: u32,
    /// Boots since one read it.
    age: u8,
}

impl Run {
    fn span(&self) -> Range<u64> {
        self.block..self.block + u64::from(self.blocks)
    }

    fn bytes(&self) -> Range<u64> {
        self.span().start * BLOCK..self.span().end * BLOCK
    }
}

/// Why stored bytes are not a profile. Carry on without one.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProfileError {
    #[error("the boot profile has format version {0}, which this release cannot read")]
    Version(u8),
    #[error("the boot profile is malformed")]
    Malformed,
}

impl Profile {
    /// No encoded profile is longer.
    pub const ENCODED_BYTES_MAX: u64 = 16 * (RUNS_MAX as u64 + 1) + Heat::ENCODED_BYTES_MAX;

    /// A profile of one boot that read these byte ranges in this order.
    pub fn from_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        Self::from_parts(ranges, [])
    }

    /// The same, followed by ranges read once the boot was over.
    pub fn from_parts(
        boot: impl IntoIterator<Item = Range<u64>>,
        service: impl IntoIterator<Item = Range<u64>>,
    ) -> Self {
        let mut builder = Builder::default();
        boot.into_iter().for_each(|range| _ = builder.add(blocks_of(range), 0));
        builder.boot_over = true;
        service.into_iter().for_each(|range| _ = builder.add(blocks_of(range), 0));
        builder.profile
    }

    /// Every byte range, in order. Ranges are whole blocks, so one may pass the disk's end.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.boot_ranges().chain(self.service_ranges())
    }

    /// The leading ranges, which a launch waits for.
    pub fn boot_ranges(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.boot.iter().map(Run::bytes)
    }

    /// The ranges that follow [`Self::boot_ranges`].
    pub fn service_ranges(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.service.iter().map(Run::bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.boot.is_empty() && self.service.is_empty()
    }

    /// This profile after one more boot. That boot's order leads, and what it skipped follows.
    pub fn merge(&self, newest: &Profile) -> Profile {
        if newest.is_empty() {
            return self.clone();
        }
        let mut builder = Builder::default();
        for (new, old) in [(&newest.boot, &self.boot), (&newest.service, &self.service)] {
            new.iter().for_each(|run| _ = builder.add(run.span(), 0));
            for run in old.iter().filter(|run| run.age < BOOTS_REMEMBERED - 1) {
                builder.add(run.span(), run.age + 1);
            }
            builder.boot_over = true;
        }
        Profile { heat: self.heat.clone(), ..builder.profile }
    }

    pub fn encode(&self) -> Vec<u8> {
        let runs = postcard::to_extend(self, vec![VERSION]);
        let all = match self.heat.is_empty() {
            true => runs,
            false => runs.and_then(|bytes| postcard::to_extend(&self.heat, bytes)),
        };
        all.expect("a vector takes any length")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ProfileError> {
        let body = match bytes {
            [VERSION, body @ ..] if (bytes.len() as u64) <= Self::ENCODED_BYTES_MAX => body,
            [] | [VERSION, ..] => return Err(ProfileError::Malformed),
            [version, ..] => return Err(ProfileError::Version(*version)),
        };
        let (mut profile, rest): (Self, _) =
            postcard::take_from_bytes(body).map_err(|_| ProfileError::Malformed)?;
        profile.heat = postcard::from_bytes(rest).ok().filter(Heat::is_sound).unwrap_or_default();
        let runs = || profile.boot.iter().chain(&profile.service);
        let is_in_reach = |run: &Run| run.block < u64::MAX / BLOCK / 2 - u64::from(run.blocks);
        let sound = runs().all(|run| run.blocks > 0 && is_in_reach(run))
            && runs().map(|run| u64::from(run.blocks)).sum::<u64>() <= BLOCKS_MAX;
        if sound { Ok(profile) } else { Err(ProfileError::Malformed) }
    }
}

fn blocks_of(bytes: Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / BLOCK..bytes.end.div_ceil(BLOCK) }
}

/// Appends blocks that the profile lacks, within its limits.
#[derive(Debug, Default)]
struct Builder {
    profile: Profile,
    seen: RangeSet<u64>,
    blocks: u64,
    boot_over: bool,
}

impl Builder {
    /// Returns whether any block was new.
    fn add(&mut self, span: Range<u64>, age: u8) -> bool {
        let before = self.blocks;
        for mut gap in self.seen.gaps(&span).collect::<Vec<_>>() {
            while !gap.is_empty() && !self.is_full() {
                self.boot_over |= self.blocks >= BOOT_BLOCKS_MAX;
                let (runs, limit) = match self.boot_over {
                    false => (&mut self.profile.boot, BOOT_BLOCKS_MAX),
                    true => (&mut self.profile.service, BLOCKS_MAX),
                };
                let blocks = (gap.end - gap.start).min(limit - self.blocks);
                match runs.last_mut() {
                    Some(last) if last.span().end == gap.start && last.age == age => {
                        last.blocks += blocks as u32;
                    }
                    _ => runs.push(Run { block: gap.start, blocks: blocks as u32, age }),
                }
                self.seen.insert(gap.start..gap.start + blocks);
                self.blocks += blocks;
                gap.start += blocks;
            }
        }
        self.blocks > before
    }

    fn is_full(&self) -> bool {
        self.blocks >= BLOCKS_MAX
            || self.profile.boot.len() + self.profile.service.len() >= RUNS_MAX
    }
}

/// Records one boot. Times are measured from any fixed moment.
#[derive(Debug, Default)]
pub struct Recorder {
    builder: Builder,
    /// From the first read to the latest that touched a new block.
    active: Option<Range<Duration>>,
}

impl Recorder {
    /// Notes a read of these bytes.
    pub fn touch(&mut self, now: Duration, bytes: Range<u64>) {
        if self.is_finished(now) {
            return;
        }
        self.builder.boot_over = self.has_booted(now);
        if self.builder.add(blocks_of(bytes), 0) {
            self.active.get_or_insert(now..now).end = now;
        }
    }

    /// Whether the boot part is complete.
    pub fn has_booted(&self, now: Duration) -> bool {
        self.builder.boot_over || self.active.as_ref().is_some_and(|at| now >= at.end + BOOT_QUIET)
    }

    /// Whether later reads will be ignored.
    pub fn is_finished(&self, now: Duration) -> bool {
        self.builder.is_full()
            || self.active.as_ref().is_some_and(|at| now >= at.start + RECORDING_TIME)
    }

    /// The number of distinct blocks read so far.
    pub fn blocks(&self) -> u64 {
        self.builder.blocks
    }

    /// This boot alone, so far.
    pub fn profile(&self) -> &Profile {
        &self.builder.profile
    }
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init)]
mod tests {
    use super::*;

    fn blocks(ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
        ranges.map(blocks_of).collect()
    }

    fn of_blocks(spans: &[Range<u64>]) -> Profile {
        Profile::from_ranges(spans.iter().map(|span| span.start * BLOCK..span.end * BLOCK))
    }

    #[test]
    fn keeps_first_touches_in_order() {
        let profile = Profile::from_ranges([40_960..40_961, 5..5, 0..512, 36_000..50_000]);
        assert_eq!(blocks(profile.ranges()), [10..11, 0..1, 8..10, 11..13]);
    }

    #[test]
    fn a_quiet_spell_ends_the_boot_and_minutes_end_the_recording() {
        let mut recorder = Recorder::default();
        for (second, block) in [(50, 1), (55, 3), (64, 1), (66, 5), (67, 7), (350, 9)] {
            recorder.touch(Duration::from_secs(second), block * BLOCK..(block + 1) * BLOCK);
        }
        assert_eq!(blocks(recorder.profile().boot_ranges()), [1..2, 3..4]);
        assert_eq!(blocks(recorder.profile().service_ranges()), [5..6, 7..8]);
    }

    #[test]
    fn a_block_is_forgotten_after_three_boots_without_it() {
        let newest = of_blocks(&[7..8, 0..2]);
        let once = of_blocks(&[0..4]).merge(&newest);
        assert_eq!(blocks(once.ranges()), [7..8, 0..2, 2..4]);
        assert_eq!(once.merge(&Profile::default()), once);
        let twice = once.merge(&newest);
        assert_eq!(blocks(twice.ranges()), [7..8, 0..2, 2..4]);
        assert_eq!(twice.merge(&newest), newest);
    }

    #[test]
    fn a_guest_that_reads_everything_leaves_a_bounded_profile() {
        let scan = Profile::from_ranges([0..1 << 42]);
        assert_eq!(blocks(scan.boot_ranges()), [0..BOOT_BLOCKS_MAX]);
        assert_eq!(blocks(scan.service_ranges()), [BOOT_BLOCKS_MAX..BLOCKS_MAX]);
        let scattered = Profile::from_ranges((0..100_000u64).map(|n| n << 44..(n << 44) + 1));
        assert_eq!(scattered.ranges().count(), RUNS_MAX);
        assert_eq!(Profile::decode(&scattered.encode()), Ok(scattered));
    }

    #[test]
    fn opens_version_1() {
        let golden = [1, 2, 0xac, 2, 2, 0, 0, 1, 0, 1, 9, 1, 0];
        let profile = Profile::from_parts([300 * BLOCK..302 * BLOCK, 0..1], [9 * BLOCK..40_000]);
        assert_eq!(profile.encode(), golden);
        assert_eq!(Profile::decode(&golden).as_ref(), Ok(&profile));
        let mut counter = Counter::new(1 << 20, &Heat::default());
        [0..100_000, 0..1].iter().for_each(|bytes| counter.note(bytes));
        let heated = Profile { heat: counter.heat().clone(), ..profile };
        assert_eq!(heated.encode(), [&golden[..], &[15, 2, 0x12, 0x11]].concat());
        assert_eq!(Profile::decode(&heated.encode()), Ok(heated));
        assert_eq!(Profile::decode(&golden[..7]), Err(ProfileError::Malformed));
        assert_eq!(Profile::decode(&[2, 0, 0]), Err(ProfileError::Version(2)));
    }
}
