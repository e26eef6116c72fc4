//! Moving what an earlier process left in its flush log into the segments' own files.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::file::{SegmentFile, sync_parent};
use super::flush_log::{RING_BYTES, is_marked, spent_path};
use super::ring::{PAGE_BYTES, Record, scan};
use super::summary::{SUMMARY_BYTES, Summary};
use super::wire::Doubt;

/// Returns the `segments` that may still lack something that was flushed. With none, the log is spent.
/// It can be done again, and gives the same doubts unless an error has passed.
pub(super) fn replay(log: &Path, segments: &[(u64, PathBuf)]) -> HashMap<u64, Doubt> {
    let unspent = unspent(log);
    // A log that was in use or kept for some segments, and is gone, is as good as damaged throughout.
    let is_due = is_marked(log) || unspent.as_ref().is_some_and(|it| !it.is_empty());
    let gone = || is_due.then(|| (vec![0; RING_BYTES], None));
    let Some((bytes, fault)) = read(log).or_else(gone) else { return HashMap::new() };
    let (ring, summary) = bytes.split_at(RING_BYTES);
    let mut contents = scan(ring, Summary::decode(summary));
    let mut records = HashMap::<u64, Vec<Record>>::new();
    contents.records.drain(..).for_each(|it| records.entry(it.segment).or_default().push(it));
    let replay_one = |(id, path): &(u64, PathBuf)| {
        let records = records.remove(id).unwrap_or_default();
        let end = records.last().map_or(0, |last| last.range.end);
        let may_reach = contents.may_hide_to(*id).max(end);
        if may_reach == 0 {
            return None;
        }
        // A damaged last record may be one that no other node has, and that was never confirmed.
        let flushed_to =
            records.last().map_or(0, |it| if it.is_whole() { end } else { it.range.start });
        let fault = match restore(path, &records, flushed_to) {
            Ok(synced) if synced >= may_reach => return None,
            Ok(_) => fault.clone(),
            Err(error) => Some(format!("{}: {error}", path.display())),
        };
        tracing::error!(?path, ?fault, "flushed writes may be missing from a journal segment");
        Some((*id, Doubt { flushed_to, may_reach, fault }))
    };
    let due = segments.iter().filter(|(id, _)| unspent.as_ref().is_none_or(|it| it.contains(id)));
    due.filter_map(replay_one).collect()
}

/// Records that no segment but these can need the log, which takes no more records. Damage to it then
/// costs no other, such as one that is made later.
pub(super) fn note_spent(log: &Path, except: impl Iterator<Item = u64>) -> io::Result<()> {
    let mut bytes = Vec::from_iter(except.flat_map(u64::to_le_bytes));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let mut file = File::create(spent_path(log))?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    sync_parent(log)
}

/// Those exceptions. `None` if there is no such record, or it is torn.
pub(super) fn unspent(log: &Path) -> Option<HashSet<u64>> {
    let bytes = fs::read(spent_path(log)).ok()?;
    let (ids, sum) = bytes.split_last_chunk()?;
    let is_sound = u64::from_le_bytes(*sum) == xxh3_64(ids);
    is_sound.then(|| ids.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

/// Returns how far the file is now known to have been synced.
fn restore(path: &Path, records: &[Record], flushed_to: u64) -> io::Result<u64> {
    let Some(file) = SegmentFile::open(path.to_owned())? else { return Ok(u64::MAX) };
    file.restore(records.iter().flat_map(|record| &record.parts), flushed_to)
}

/// The ring and its summary with zeros for what cannot be read, and why. `None` if there is no ring.
fn read(log: &Path) -> Option<(Vec<u8>, Option<String>)> {
    let describe = |error| Some(format!("{}: {error}", log.display()));
    let file = match File::open(log) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
        Err(error) => return Some((vec![0; RING_BYTES + SUMMARY_BYTES], describe(error))),
        Ok(file) => file,
    };
    let (mut ring, mut fault) = (vec![0; RING_BYTES + SUMMARY_BYTES], None);
    for (offset, page) in (0..).step_by(PAGE_BYTES).zip(ring.chunks_mut(PAGE_BYTES)) {
        match file.read_exact_at(page, offset) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => fault = describe(error),
            _ => {}
        }
    }
    Some((ring, fault))
}
