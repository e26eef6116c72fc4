//! Moving what an earlier process left in its flush log into the segments' own files.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::file::SegmentFile;
use super::flush_log::{RING_BYTES, has_passed};
use super::older_log::OlderLog;
use super::ring::{Contents, PAGE_BYTES, Record, scan};
use super::summary::{SUMMARY_BYTES, Summary};
use super::wire::Doubt;

/// Who may still need the log. With nobody, it is spent.
#[derive(Default)]
pub(super) struct Needs {
    /// The segments that may lack something that was flushed.
    pub doubts: HashMap<u64, Doubt>,
    /// Those that have no file. Most were deleted, but only the catalog can tell them from one that is away.
    pub absent: HashSet<u64>,
}

/// It can be done again, and gives the same doubts unless an error has passed.
pub(super) fn replay(log: &Path, segments: &[(u64, PathBuf)]) -> Needs {
    let (older, found) = (OlderLog::read(log), read(log));
    let mut contents = found.as_ref().map(|(bytes, _)| {
        let (ring, summary) = bytes.split_at(RING_BYTES);
        scan(ring, Summary::decode(summary))
    });
    let mut records = HashMap::<u64, Vec<Record>>::new();
    for record in contents.iter_mut().flat_map(|it| it.records.drain(..)) {
        records.entry(record.segment).or_default().push(record);
    }
    let replay_one = |(id, path): &(u64, PathBuf)| {
        let records = records.remove(id).unwrap_or_default();
        let end = records.last().map_or(0, |last| last.range.end);
        // A damaged last record may be one that no other node has, and that was never confirmed.
        let flushed_to =
            records.last().map_or(0, |it| if it.is_whole() { end } else { it.range.start });
        let mut may_reach = u64::MAX;
        let mut is_restored = || {
            let Some(file) = SegmentFile::open(path.clone())? else { return Ok(true) };
            may_reach = match need(&file, *id, contents.as_ref(), &older)? {
                Need::None => return Ok(true),
                Need::UpTo(hidden) => hidden.max(end),
            };
            let parts = records.iter().flat_map(|record| &record.parts);
            let is_whole = may_reach == 0 || file.restore(parts, flushed_to)? >= may_reach;
            if is_whole { file.forget_log().map(|()| true) } else { io::Result::Ok(false) }
        };
        let fault = match is_restored() {
            Ok(true) => return None,
            Ok(false) => found.as_ref().and_then(|(_, fault)| fault.clone()),
            Err(error) => Some(format!("{}: {error}", path.display())),
        };
        tracing::error!(?path, ?fault, "flushed writes may be missing from a journal segment");
        Some((*id, Doubt { flushed_to, may_reach, fault }))
    };
    let doubts = segments.iter().filter_map(replay_one).collect();
    let summarized = contents.iter().flat_map(Contents::summarized);
    let mut absent = HashSet::from_iter(records.into_keys().chain(summarized));
    segments.iter().for_each(|(id, _)| _ = absent.remove(id));
    Needs { doubts, absent }
}

/// What a segment needs of the log.
enum Need {
    None,
    /// Its records, and any flushes up to this position that the log has lost.
    UpTo(u64),
}

fn need(file: &SegmentFile, id: u64, log: Option<&Contents>, older: &OlderLog) -> io::Result<Need> {
    // A log that is gone, or is not the right one, is as good as damaged throughout.
    let hidden_in =
        |log: Option<&Contents>| Need::UpTo(log.map_or(u64::MAX, |it| it.may_hide_to(id)));
    if !file.notes_log() {
        let is_due = older.may_be_needed_by(id) && (log.is_some() || older.was_in_use());
        return Ok(if is_due { hidden_in(log) } else { Need::None });
    }
    Ok(match file.sound_mark()?.map(|mark| mark.log_sector) {
        Some(Some(sector)) => hidden_in(log.filter(|log| has_passed(log.end, sector))),
        None if log.is_some() => hidden_in(log),
        Some(None) | None => Need::None,
    })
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
