//! The unsynced end of a segment that grows fast, in files that can be deleted before they are ever written.
//!
//! A stream is folded within a fraction of a second, and from then on nobody needs its entries. So
//! they go to *parts*, in a folder beside the segment's file, each named by its first position. A sync
//! copies them into that file first. Until then they outlive the process and not the power, as the
//! file's own unsynced bytes do. An empty `POSITION.dropped` says how far folded ones have been
//! deleted, so that whoever still asks for those finds damage, and not the journal's end.
//!
//! Punching a hole would be simpler, but XFS and older ext4 write the pages first. See journal/unsynced-streams.md.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use files::{Anchor, is_unreadable};
use parking_lot::Mutex;

use super::file::{ReadAt, read_around_bad_sectors};
use crate::entry::Entry;

/// Appends go to parts while this much of their segment is unsynced.
pub(super) const UNSYNCED_BYTES: u64 = 8 << 20;
/// A part takes no further append once it has this much.
pub(super) const PART_BYTES: u64 = 4 << 20;

pub(super) struct Parts {
    dir: PathBuf,
    /// Never locked across I/O.
    state: Mutex<State>,
    /// Held to copy or delete parts. An append does not wait for it.
    removing: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// In order. Only the last can grow, so it is never removed.
    list: VecDeque<Part>,
    /// The segment's file has all before this that has not been dropped.
    copied_to: u64,
    dropped_to: u64,
    dropped_bytes: u64,
    is_deleted: bool,
    keeps_folded: bool,
}

#[derive(Clone)]
pub(super) struct Part {
    pub range: Range<u64>,
    file: Arc<File>,
    origin: Origin,
}

#[derive(Clone)]
enum Origin {
    Made(Arc<Anchor>),
    /// By an earlier process. Only these stretches of it are sound.
    Found(Arc<[Range<u64>]>),
}

impl Parts {
    pub fn new(segment: &Path) -> Self {
        Self { dir: dir_of(segment), state: Mutex::default(), removing: Mutex::default() }
    }

    /// Takes up what an earlier process left beside a segment whose file is synced to `synced`.
    ///
    /// After a power cut a part may have lost its bytes, though they had been copied and synced. So
    /// only its sound entries count, and those are the same wherever they lie.
    ///
    /// A part that gives read errors is like one that a power cut took: nothing that only it has was flushed.
    pub fn recall(&self, synced: u64) -> io::Result<()> {
        let mut state = State { copied_to: synced, ..State::default() };
        let paths = fs::read_dir(&self.dir).and_then(|all| all.map(|it| Ok(it?.path())).collect());
        let paths: Vec<PathBuf> = unless_lost(&self.dir, paths)?.unwrap_or_default();
        for path in paths {
            let name = path.file_stem().and_then(|name| name.to_str());
            let Some(start) = name.and_then(|name| name.parse().ok()) else { continue };
            if path.extension().is_some() {
                state.dropped_to = state.dropped_to.max(start);
            } else {
                state.list.extend(unless_lost(&path, Part::find(&path, start, synced))?.flatten());
            }
        }
        state.list.make_contiguous().sort_unstable_by_key(|part| part.range.start);
        *self.state.lock() = state;
        Ok(())
    }

    /// Puts what a part has of `bytes`, which are from `position`, in its place.
    pub fn lay_over(
        &self,
        part: &Part,
        read: ReadAt,
        bytes: &mut [u8],
        position: u64,
    ) -> io::Result<()> {
        let stretches = match &part.origin {
            Origin::Made(_) => std::slice::from_ref(&part.range),
            Origin::Found(sound) => sound,
        };
        for range in stretches {
            let start = range.start.max(position);
            let end = range.end.min(position + bytes.len() as u64);
            if start < end {
                let within = (start - position) as usize..(end - position) as usize;
                read(&part.file, &mut bytes[within], start - part.range.start)
                    .map_err(|error| naming(&self.path(part.range.start), &error))?;
            }
        }
        Ok(())
    }

    pub fn end(&self) -> u64 {
        self.state.lock().list.back().map_or(0, |part| part.range.end)
    }

    pub fn dropped_to(&self) -> u64 {
        self.state.lock().dropped_to
    }

    /// From now on no part is dropped, and none should be made.
    pub fn keep_folded(&self) {
        self.state.lock().keeps_folded = true;
    }

    /// For a node that is full.
    pub fn stop_keeping_folded(&self) {
        self.state.lock().keeps_folded = false;
    }

    pub fn keeps_folded(&self) -> bool {
        self.state.lock().keeps_folded
    }

    /// How many of the segment's bytes take no room.
    pub fn dropped_bytes(&self) -> u64 {
        self.state.lock().dropped_bytes
    }

    /// Stops counting up to `most` of those, and returns how many.
    pub fn forget_dropped(&self, most: u64) -> u64 {
        let dropped = &mut self.state.lock().dropped_bytes;
        let forgotten = most.min(*dropped);
        *dropped -= forgotten;
        forgotten
    }

    /// One at a time, at the segment's end. After an error, the bytes may go to the segment's file.
    pub fn append(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let last = self.state.lock().list.back().cloned();
        let last =
            last.filter(|it| it.range.end == position && position < it.range.start + PART_BYTES);
        let mut part = last.map_or_else(|| self.create(position), Ok)?;
        let written = part.file.write_all_at(bytes, position - part.range.start);
        let written = written.and_then(|()| match &part.origin {
            Origin::Made(anchor) => anchor.check(),
            Origin::Found(_) => unreachable!("only the process that made a segment appends to it"),
        });
        part.range.end += bytes.len() as u64;
        let mut state = self.state.lock();
        if state.is_deleted {
            drop(state);
            return delete_beside(&self.dir).and(written);
        }
        written?;
        state.list.pop_back_if(|last| last.range.start == part.range.start);
        state.list.push_back(part);
        Ok(())
    }

    fn create(&self, position: u64) -> io::Result<Part> {
        // If this fails, so does the next step.
        _ = fs::create_dir(&self.dir);
        let file = Arc::new(File::create_new(self.path(position))?);
        let origin = Origin::Made(Arc::new(Anchor::new(&file, self.path(position))?));
        Ok(Part { range: position..position, file, origin })
    }

    fn path(&self, position: u64) -> PathBuf {
        self.dir.join(position.to_string())
    }

    /// The parts that a read from `position` must lay over what the segment's file has. Take them before
    /// reading that. `None` if the bytes there may have been dropped.
    pub fn from(&self, position: u64) -> Option<Vec<Part>> {
        let state = self.state.lock();
        let needed = state.list.iter().filter(|it| it.range.end > position.max(state.copied_to));
        (position >= state.dropped_to).then(|| needed.cloned().collect())
    }

    /// Gives `write` the entries before `end` that only parts have, by position, and deletes those parts.
    pub fn copy_to(
        &self,
        end: u64,
        write: impl Fn(u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let _alone = self.removing.lock();
        let (parts, copied_to) = {
            let state = self.state.lock();
            (state.list.clone(), state.copied_to)
        };
        for Part { range, file, .. } in parts {
            let wanted = range.start.max(copied_to)..range.end.min(end);
            if !wanted.is_empty() {
                let mut bytes = vec![0; (wanted.end - wanted.start) as usize];
                file.read_exact_at(&mut bytes, wanted.start - range.start)?;
                let bytes = Bytes::from(bytes);
                // The kernel drops pages that it failed to write back, and nobody syncs these.
                if Entry::sound_end(wanted.start, &bytes) != wanted.end {
                    return Err(io::Error::other("a write to a journal did not reach the disk"));
                }
                write(wanted.start, &bytes)?;
                self.state.lock().copied_to = wanted.end;
            }
            self.remove_before(wanted.end);
        }
        Ok(())
    }

    /// Whether [`Self::drop_before`] has anything to do. It does not block.
    pub fn has_any_before(&self, folded: u64) -> bool {
        self.state.lock().last_before(folded).is_some()
    }

    /// Deletes the parts that the catalog's root has all of, and returns the room that this frees.
    pub fn drop_before(&self, folded: u64) -> u64 {
        let _alone = self.removing.lock();
        let mut state = self.state.lock();
        let (Some(end), earlier) = (state.last_before(folded), state.dropped_to) else { return 0 };
        let uncopied = |it: &Part| it.range.end.saturating_sub(it.range.start.max(state.copied_to));
        let bytes = state.list.iter().take_while(|it| it.range.end <= end).map(uncopied).sum();
        drop(state);
        if bytes > 0 {
            let note = |position| self.path(position).with_extension("dropped");
            if File::create(note(end)).is_err() {
                return 0;
            }
            _ = fs::remove_file(note(earlier));
            state = self.state.lock();
            (state.dropped_to, state.dropped_bytes) = (end, state.dropped_bytes + bytes);
            drop(state);
        }
        self.remove_before(end);
        bytes
    }

    fn remove_before(&self, position: u64) {
        let mut state = self.state.lock();
        let count = state.count_before(position);
        let removed = Vec::from_iter(state.list.drain(..count));
        drop(state);
        // One that stays, or comes back after a power cut, has nothing but sound entries to add.
        removed.into_iter().for_each(|part| _ = fs::remove_file(self.path(part.range.start)));
    }

    pub fn delete(&self) -> io::Result<()> {
        let _alone = self.removing.lock();
        let mut state = self.state.lock();
        state.is_deleted = true;
        // A read that is under way must not take the file's end for the segment's.
        state.dropped_to = state.list.back().map_or(state.dropped_to, |last| last.range.end);
        let _closed_unlocked = std::mem::take(&mut state.list);
        drop(state);
        delete_beside(&self.dir)
    }
}

impl Part {
    /// `None` if it has no sound entry beyond `synced`.
    fn find(path: &Path, start: u64, synced: u64) -> io::Result<Option<Self>> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        if start + length <= synced {
            return Ok(None);
        }
        let mut bytes = vec![0; length as usize];
        if let Err(error) = file.read_exact_at(&mut bytes, 0) {
            tracing::error!(?path, %error, "cannot read all of a journal's part");
            read_around_bad_sectors(&file, &mut bytes, 0)?;
        }
        let mut sound = Vec::<Range<u64>>::new();
        for entry in Entry::decode_around_damage(start, &[bytes.into()], u64::MAX) {
            match sound.last_mut().filter(|last| last.end == entry.position) {
                Some(last) => last.end = entry.end(),
                None => sound.push(entry.position..entry.end()),
            }
        }
        let Some(end) = sound.last().map(|last| last.end) else { return Ok(None) };
        Ok(Some(Self { range: start..end, file: file.into(), origin: Origin::Found(sound.into()) }))
    }
}

fn naming(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// `None` if the file or folder is missing, or the disk cannot read it.
fn unless_lost<T>(path: &Path, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) if is_unreadable(&error) => {
            tracing::error!(?path, %error, "cannot read the unsynced end of a journal");
            Ok(None)
        }
        other => other.map(Some).map_err(|error| naming(path, &error)),
    }
}

impl State {
    /// How many parts can be removed and end by `position`.
    fn count_before(&self, position: u64) -> usize {
        let closed = self.list.iter().take(self.list.len().saturating_sub(1));
        closed.take_while(|part| part.range.end <= position).count()
    }

    fn last_before(&self, position: u64) -> Option<u64> {
        let last = self.count_before(position).checked_sub(1).filter(|_| !self.keeps_folded)?;
        Some(self.list[last].range.end)
    }
}

fn dir_of(segment: &Path) -> PathBuf {
    segment.with_extension("parts")
}

/// Deletes a segment's parts, given its path or theirs.
pub(super) fn delete_beside(segment: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir_of(segment)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        deleted => deleted,
    }
}
