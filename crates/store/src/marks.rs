//! A collection cycle's marks on this node.
//!
//! Marks never touch the index. They are sorted into one file per cycle, `marks/CYCLE`: `FSM1`, the
//! number of ranges (4 bytes, little-endian), the ranges for which the marks are complete (first and
//! last prefix, 8 bytes each), the XXH3 of all that, and a run of 8-byte prefixes. A prefix shared by
//! two chunks can only keep garbage, so pages to be resealed are held by their whole fingerprint.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::iter::Peekable;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use format::Fingerprint;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::disks::together;
use crate::edit::Edit;
use crate::node::Node;
use crate::runs::{Run, Sorter, merge};
use crate::{Entry, Error, Result, Store};

const MAGIC: [u8; 4] = *b"FSM1";
const MISSING_PREFIXES_MAX: usize = 4096;
const RESEAL_PAGES: usize = 16_384;

/// Marked chunks that this node does not hold, or cannot read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    /// The first few thousand, ascending.
    pub prefixes: Vec<u64>,
    pub count: u64,
}

impl Missing {
    /// Whether the chunk is missing, or lies past the end of a list that was cut short.
    pub fn may_include(&self, prefix: u64) -> bool {
        self.prefixes.binary_search(&prefix).is_ok()
            || self.unknown_from().is_some_and(|from| prefix >= from)
    }

    /// Where the list was cut short, if it was.
    pub fn unknown_from(&self) -> Option<u64> {
        (self.count > self.prefixes.len() as u64)
            .then(|| self.prefixes.last().copied().unwrap_or(0))
    }

    fn note(&mut self, prefix: u64) {
        self.count += 1;
        if self.prefixes.len() < MISSING_PREFIXES_MAX {
            self.prefixes.push(prefix);
        }
    }
}

/// Marks being gathered. They count for nothing until [`Marking::finish`] returns.
pub struct Marking {
    store: Store,
    cycle: u64,
    /// One for each of the store's disks.
    shares: Vec<Share>,
    /// Once a mark is lost, the cycle cannot be finished here.
    health: Result<()>,
}

/// Marks that are durable.
pub struct Marked {
    store: Store,
    pages: Vec<Sorter<32>>,
    pub missing: Missing,
}

/// The marks for one disk's chunks.
struct Share {
    node: Arc<Node>,
    prefixes: Sorter<8>,
    pages: Sorter<32>,
    spared: Sorter<8>,
}

fn folder(store_dir: &Path) -> PathBuf {
    store_dir.join("marks")
}

/// The marks that belong on the disk at `position`.
fn keys_on(
    store: &Store,
    position: usize,
    data: &[u64],
    pages: &[Fingerprint],
) -> impl Iterator<Item = [u8; 8]> {
    let prefixes = data.iter().copied().chain(pages.iter().map(|page| page.prefix()));
    prefixes.filter(move |&prefix| store.disks.position(prefix) == position).map(u64::to_be_bytes)
}

impl Marking {
    pub(crate) fn start(store: Store, cycle: u64, keep: &[u64]) -> Result<Self> {
        let shares = store.disks.all.iter().map(|node| Share::start(node.clone(), cycle, keep));
        Ok(Self { shares: shares.try_collect()?, store, cycle, health: Ok(()) })
    }

    /// Marks data chunks by prefix, and pages by fingerprint.
    pub fn add(&mut self, data: &[u64], pages: &[Fingerprint]) -> Result<()> {
        self.health.clone()?;
        self.health = self.shares.iter_mut().enumerate().try_for_each(|(position, share)| {
            share.prefixes.extend(keys_on(&self.store, position, data, pages))?;
            let here =
                pages.iter().filter(|page| self.store.disks.position(page.prefix()) == position);
            share.pages.extend(here.map(|page| *page.as_bytes()))
        });
        self.health.clone()
    }

    /// Keeps chunks and pages that may not have arrived. They are neither missed nor resealed.
    pub fn spare(&mut self, data: &[u64], pages: &[Fingerprint]) -> Result<()> {
        self.health.clone()?;
        self.health = self.shares.iter_mut().enumerate().try_for_each(|(position, share)| {
            share.spared.extend(keys_on(&self.store, position, data, pages))
        });
        self.health.clone()
    }

    /// Saves the marks as complete for `ranges`, and finds the marked chunks that are not here.
    pub fn finish(self, ranges: &[RangeInclusive<u64>]) -> Result<Marked> {
        self.health?;
        let finished = together(self.shares, |share| share.finish(self.cycle, ranges))?;
        let (pages, lists): (_, Vec<Missing>) = finished.into_iter().unzip();
        // A list that was cut short is this long too, so the merged one ends no later than it.
        let count = lists.iter().map(|list| list.count).sum();
        let prefixes = lists.into_iter().map(|list| list.prefixes).kmerge();
        let missing = Missing { prefixes: prefixes.take(MISSING_PREFIXES_MAX).collect(), count };
        Ok(Marked { store: self.store, pages, missing })
    }
}

impl Share {
    fn start(node: Arc<Node>, cycle: u64, keep: &[u64]) -> Result<Self> {
        node.adjust_ballast();
        let dir = folder(&node.dir);
        fs::create_dir_all(&dir)?;
        let last_swept = node.ledger.lock().swept_cycles.clone();
        for file in fs::read_dir(&dir)? {
            let file = file?;
            let number = file.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            if number.is_none_or(|n| n == cycle || !(keep.contains(&n) || last_swept.contains(&n)))
            {
                fs::remove_file(file.path())?;
            }
        }
        Ok(Self {
            node,
            prefixes: Sorter::new(&dir),
            pages: Sorter::new(&dir),
            spared: Sorter::new(&dir),
        })
    }

    fn finish(
        mut self,
        cycle: u64,
        ranges: &[RangeInclusive<u64>],
    ) -> Result<(Sorter<32>, Missing)> {
        let dir = folder(&self.node.dir);
        let mut header = [MAGIC, (ranges.len() as u32).to_le_bytes()].concat();
        header
            .extend(ranges.iter().flat_map(|r| [r.start(), r.end()]).flat_map(|p| p.to_le_bytes()));
        header.extend(xxh3_64(&header).to_le_bytes());
        let mut file = tempfile::NamedTempFile::new_in(&dir)?;
        file.write_all(&header)?;
        Run::write(file.as_file(), merge([self.prefixes.keys(), self.spared.keys()].into_iter()))?;
        drop(self.spared);
        // A crash before the rename leaves no marks, and so no sweep.
        file.as_file().sync_data()?;
        file.persist(dir.join(cycle.to_string())).map_err(|e| e.error)?;
        File::open(&dir)?.sync_all()?;

        let (mut marks, mut missing) = (Cursor::new(self.prefixes.keys()), Missing::default());
        // An error that has passed must not be taken for a loss.
        _ = self.node.retry_unreadable();
        let unreadable = self.node.unreadable.lock().clone();
        self.node.index.scan(&(0..=u64::MAX), |batch| {
            for (id, slot) in batch {
                if unreadable.get(id) == Some(&slot.place) {
                    continue;
                }
                if marks.seek(id.prefix(), |skipped| missing.note(skipped))? {
                    marks.keys.next();
                }
            }
            Ok(())
        })?;
        for key in marks.keys {
            missing.note(u64::from_be_bytes(key?));
        }
        // What was counted as present must be durable too.
        self.node.log.sync()?;
        Ok((self.pages, missing))
    }
}

impl Marked {
    /// Seals every marked page that is here. Sound only once the cycle's marks are durable on all
    /// the nodes that take part, and every marked chunk is known to exist.
    pub fn reseal(self, stamp: u64) -> Result<()> {
        for (node, mut pages) in self.store.disks.all.iter().zip(self.pages) {
            for batch in &pages.keys().chunks(RESEAL_PAGES) {
                let pages: Vec<_> = batch.map_ok(Fingerprint::from_bytes).try_collect()?;
                node.write(pages.into_iter().map(|id| Edit::Raise(Entry::sealed(id, stamp))))?;
            }
            node.log.sync()?;
        }
        Ok(())
    }
}

impl Store {
    /// Whether a cycle's marks can be read, and are complete for `ranges`.
    pub fn has_marks(&self, cycle: u64, ranges: &[RangeInclusive<u64>]) -> bool {
        self.disks.all.iter().all(|node| {
            let Ok(Some(file)) = MarkFile::open(&node.dir, cycle) else { return false };
            let is_marked = |range: &RangeInclusive<u64>| {
                file.ranges.iter().any(|it| it.contains(range.start()) && it.contains(range.end()))
            };
            ranges.iter().all(is_marked)
        })
    }
}

/// A finished cycle's marks, read back.
pub(crate) struct MarkFile {
    pub ranges: Vec<RangeInclusive<u64>>,
    pub run: Run<8>,
}

impl MarkFile {
    /// `None` if this node did not finish that cycle.
    pub fn open(store_dir: &Path, cycle: u64) -> Result<Option<Self>> {
        let mut file = match File::open(folder(store_dir).join(cycle.to_string())) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let mut header = vec![0; 8];
        file.read_exact(&mut header)?;
        let bytes = 16 * u64::from(u32::from_le_bytes(header.as_chunks().0[1]).min(1 << 20)) + 8;
        (&file).take(bytes).read_to_end(&mut header)?;
        let (fields, checksum) = header.split_at(header.len() - 8);
        if !fields.starts_with(&MAGIC) || xxh3_64(fields).to_le_bytes() != checksum {
            return Err(Error::Failed(format!("the marks of cycle {cycle} are damaged")));
        }
        let ends = fields[8..].as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        let ranges = ends.tuples().map(|(first, last)| first..=last).collect();
        Ok(Some(Self { ranges, run: Run::at(file, header.len() as u64) }))
    }
}

/// Reads marks in step with an ascending scan of the index.
pub(crate) struct Cursor<I: Iterator> {
    keys: Peekable<I>,
}

impl<I: Iterator<Item = Result<[u8; 8]>>> Cursor<I> {
    pub fn new(keys: I) -> Self {
        Self { keys: keys.peekable() }
    }

    /// Moves up to `prefix`, showing `skipped` the marks before it, and says whether it is marked.
    pub fn seek(&mut self, prefix: u64, mut skipped: impl FnMut(u64)) -> Result<bool> {
        while let Some(next) = self.keys.peek() {
            let next = u64::from_be_bytes(next.clone()?);
            if next >= prefix {
                return Ok(next == prefix);
            }
            skipped(next);
            self.keys.next();
        }
        Ok(false)
    }
}
