//! Sorted sets of fixed-size keys that are too large for memory.
//!
//! A run is a file of equal frames: a count (4 bytes), [`FRAME_KEYS`] keys padded with zeros, and
//! the XXH3 of both seeded with the frame's number. The last frame is the only one that is not
//! full, so neither damage nor a lost end can pass for "that key is absent".

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result};

const FRAME_KEYS: usize = 512;
const BUFFER_BYTES: usize = 8 << 20;
/// This many runs of one size are merged into one, which also removes their duplicates.
const MERGE_RUNS: usize = 16;

pub struct Run<const N: usize> {
    file: File,
    /// Where the first frame lies in the file.
    start: u64,
}

impl<const N: usize> Run<N> {
    const FRAME_BYTES: usize = 4 + FRAME_KEYS * N + 8;

    pub fn at(file: File, start: u64) -> Self {
        Self { file, start }
    }

    /// Writes ascending keys at the file's cursor.
    pub fn write(file: &File, mut keys: impl Iterator<Item = Result<[u8; N]>>) -> Result<()> {
        let mut out = BufWriter::with_capacity(256 << 10, file);
        for number in 0.. {
            let keys: Vec<_> = keys.by_ref().take(FRAME_KEYS).try_collect()?;
            let mut frame = [&(keys.len() as u32).to_le_bytes(), keys.as_flattened()].concat();
            frame.resize(Self::FRAME_BYTES - 8, 0);
            out.write_all(&frame)?;
            out.write_all(&xxh3_64_with_seed(&frame, number).to_le_bytes())?;
            if keys.len() < FRAME_KEYS {
                break;
            }
        }
        Ok(out.flush()?)
    }

    fn frame(&self, number: u64) -> Result<Vec<[u8; N]>> {
        let mut frame = vec![0; Self::FRAME_BYTES];
        self.file.read_exact_at(&mut frame, self.start + number * Self::FRAME_BYTES as u64)?;
        let (checked, checksum) = frame.split_at(Self::FRAME_BYTES - 8);
        if xxh3_64_with_seed(checked, number).to_le_bytes() != checksum {
            return Err(Error::Failed("a file of marks is damaged".into()));
        }
        let count = u32::from_le_bytes(checked.as_chunks().0[0]) as usize;
        Ok(checked[4..].as_chunks().0.iter().take(count).copied().collect())
    }

    pub fn keys(&self) -> impl Iterator<Item = Result<[u8; N]>> {
        let mut ended = false;
        let frames = (0..).map_while(move |number| {
            let frame = (!ended).then(|| self.frame(number))?;
            ended = !frame.as_ref().is_ok_and(|keys| keys.len() == FRAME_KEYS);
            Some(frame)
        });
        frames.flatten_ok()
    }

    /// Finds a key by bisection.
    pub fn contains(&self, key: &[u8; N]) -> Result<bool> {
        let frames =
            self.file.metadata()?.len().saturating_sub(self.start) / Self::FRAME_BYTES as u64;
        let (mut low, mut high) = (0, frames);
        while low < high {
            let middle = low.midpoint(high);
            match self.frame(middle)?.binary_search(key) {
                Ok(_) => return Ok(true),
                Err(0) => high = middle,
                Err(FRAME_KEYS) => low = middle + 1,
                Err(_) => return Ok(false),
            }
        }
        // Past the last frame only if the file has lost its end.
        self.frame(low).map(|_| false)
    }
}

/// Gathers keys in any order, in bounded memory. Its files have no names, so a crash leaves none.
pub struct Sorter<const N: usize> {
    dir: PathBuf,
    buffer: Vec<[u8; N]>,
    /// With the number of merges behind each, most first.
    runs: Vec<(u32, Run<N>)>,
}

impl<const N: usize> Sorter<N> {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), buffer: Vec::new(), runs: Vec::new() }
    }

    /// After an error some keys are lost, and the sorter must not be used.
    pub fn extend(&mut self, keys: impl Iterator<Item = [u8; N]>) -> Result<()> {
        for key in keys {
            self.buffer.push(key);
            if self.buffer.len() * N >= BUFFER_BYTES {
                self.spill()?;
            }
        }
        Ok(())
    }

    fn spill(&mut self) -> Result<()> {
        sort(&mut self.buffer);
        let mut run = (0, temporary_run(&self.dir, self.buffer.drain(..).map(Ok))?);
        loop {
            let merges = run.0;
            self.runs.push(run);
            let first = self.runs.partition_point(|(other, _)| *other > merges);
            if self.runs.len() - first < MERGE_RUNS {
                return Ok(());
            }
            let inputs = self.runs.split_off(first);
            run = (
                merges + 1,
                temporary_run(&self.dir, merge(inputs.iter().map(|(_, run)| run.keys())))?,
            );
        }
    }

    /// The distinct keys, ascending.
    pub fn keys(&mut self) -> impl Iterator<Item = Result<[u8; N]>> {
        sort(&mut self.buffer);
        let spilled = self.runs.iter().map(|(_, run)| itertools::Either::Left(run.keys()));
        merge(spilled.chain([itertools::Either::Right(self.buffer.iter().copied().map(Ok))]))
    }
}

/// The leading bytes as a number, which compares much faster than bytes do.
fn rank<const N: usize>(key: &[u8; N]) -> (u64, &[u8]) {
    let (leading, rest) = key.split_first_chunk().expect("keys have eight bytes or more");
    (u64::from_be_bytes(*leading), rest)
}

fn sort<const N: usize>(keys: &mut Vec<[u8; N]>) {
    keys.sort_unstable_by(|a, b| rank(a).cmp(&rank(b)));
    keys.dedup();
}

fn temporary_run<const N: usize>(
    dir: &Path,
    keys: impl Iterator<Item = Result<[u8; N]>>,
) -> Result<Run<N>> {
    let file = tempfile::tempfile_in(dir)?;
    Run::write(&file, keys)?;
    Ok(Run::at(file, 0))
}

/// The union of ascending sources. An error comes out as soon as it is met, ahead of any key that
/// its source might still have held.
pub fn merge<const N: usize>(
    sources: impl Iterator<Item = impl Iterator<Item = Result<[u8; N]>>>,
) -> impl Iterator<Item = Result<[u8; N]>> {
    let before = |a: &Result<[u8; N]>, b: &Result<[u8; N]>| {
        a.as_ref().ok().map(rank) < b.as_ref().ok().map(rank)
    };
    sources.kmerge_by(before).dedup()
}
