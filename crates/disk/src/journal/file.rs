//! One segment on one node's disk.
//!
//! The file is `FSJ2`, the label's length (4 bytes), the label (postcard), an XXH3 of the label
//! (8 bytes), the mark, and then the journal's bytes from the label's start onward. `FSJ1` has no mark.
//!
//! The mark is a position (8 bytes) and its XXH3 (8 bytes). All before that position has been synced,
//! so a bad entry there is damage and not a torn tail. It is written after each sync, since a tear
//! would otherwise pass for damage, and is then synced too, or damage would pass for a tear.
//! Small flushes go to the [flush log](super::flush_log) instead, and reach the mark later.
//!
//! Only the process that made a file appends to it. One that finds a file cannot tell whether its
//! disk was rolled back, so it serves the bytes and does not vouch for their length. That is also
//! why a fence needs no record on disk. Methods that touch the file may block. No other does,
//! since the tail is never locked across I/O.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use site::is_unreadable;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::wire::{Refusal, SLICE_BYTES, Slice};
use crate::DiskId;
use crate::entry::Entry;

const MAGIC: &[u8; 4] = b"FSJ2";
const MAGIC_WITHOUT_MARK: &[u8; 4] = b"FSJ1";
const MARK_BYTES: usize = 16;
const SECTOR_BYTES: usize = 4096;
const LABEL_BYTES_MAX: usize = 64 << 10;
/// An earlier append that takes longer than this was lost with its connection.
const TURN_WAIT_MAX: Duration = Duration::from_secs(10);

/// Whose a segment is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Label {
    pub disk: DiskId,
    pub ticket: u64,
    pub start: u64,
}

pub(super) struct SegmentFile {
    pub label: Label,
    path: PathBuf,
    /// Without it, the file is opened for each use.
    kept_open: Option<Arc<File>>,
    header_bytes: u64,
    tail: Mutex<Tail>,
    /// Follows the tail's end, for appends that have overtaken an earlier one.
    turn: watch::Sender<u64>,
    /// How far the file is durable, or `None` if not even its name is. Held across an fsync, so
    /// that the callers who queue behind it share the next one.
    synced: Mutex<Option<u64>>,
}

struct Tail {
    end: u64,
    /// How far the file and the flush log together are durable, once the file's name is.
    durable: Option<u64>,
    /// The bytes before this have been given back to the file system.
    freed_to: u64,
    open: bool,
    is_appending: bool,
    vouched: bool,
    appended_at: Instant,
}

impl SegmentFile {
    pub fn create(path: PathBuf, label: Label) -> io::Result<Self> {
        let encoded = postcard::to_stdvec(&label).map_err(io::Error::other)?;
        let length = (encoded.len() as u32).to_le_bytes();
        let header =
            [MAGIC, &length, &encoded[..], &xxh3_64(&encoded).to_le_bytes(), &mark(label.start)]
                .concat();
        let mut file = File::create_new(&path)?;
        if let Err(error) = file.write_all(&header) {
            fs::remove_file(&path)?;
            return Err(error);
        }
        Ok(Self::new(path, file, label, header.len() as u64, None))
    }

    /// Opens a file that an earlier process made. Returns `None` if its header is torn or damaged.
    pub fn open(path: PathBuf) -> io::Result<Option<Self>> {
        let file = File::open(&path)?;
        let length = file.metadata()?.len();
        // No more than the header needs, since a bad sector further on is no reason to refuse the file.
        let read = |bytes: usize| {
            let mut head = vec![0; length.min(bytes as u64) as usize];
            file.read_exact_at(&mut head, 0).map(|()| head)
        };
        let mut head = read(SECTOR_BYTES)?;
        if parse_header(&head).is_none() {
            head = read(LABEL_BYTES_MAX)?;
        }
        if head.starts_with(&MAGIC[..3]) && head.get(3).is_some_and(|v| (b'3'..=b'9').contains(v)) {
            let message = format!("{} is from a later release; run that release", path.display());
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        let Some((label, header_bytes)) = parse_header(&head) else { return Ok(None) };
        let found = length - header_bytes;
        Ok(Some(Self::new(path, file, label, header_bytes, Some(found))))
    }

    fn new(path: PathBuf, file: File, label: Label, header_bytes: u64, found: Option<u64>) -> Self {
        let tail = Tail {
            end: label.start + found.unwrap_or(0),
            durable: None,
            freed_to: label.start,
            is_appending: false,
            open: found.is_none(),
            vouched: found.is_none(),
            appended_at: Instant::now(),
        };
        let turn = watch::Sender::new(if tail.open { tail.end } else { u64::MAX });
        let (tail, synced) = (Mutex::new(tail), Mutex::new(None));
        Self { label, path, kept_open: Some(Arc::new(file)), header_bytes, tail, turn, synced }
    }

    pub fn without_descriptor(self) -> Self {
        Self { kept_open: None, ..self }
    }

    fn file(&self) -> io::Result<Arc<File>> {
        if let Some(file) = &self.kept_open {
            return Ok(file.clone());
        }
        // A disk that has turned read-only must still give what it has.
        match self.open_to_write() {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                File::open(&self.path)
            }
            opened => opened,
        }
        .map(Arc::new)
    }

    fn open_to_write(&self) -> io::Result<File> {
        File::options().read(true).write(true).open(&self.path)
    }

    /// The room that its entries take.
    pub fn bytes(&self) -> u64 {
        let tail = self.tail.lock();
        tail.end - tail.freed_to
    }

    /// Gives back the room of the entries before `position`. The mark goes there first, so that
    /// whoever still asks for them finds damage, and not the journal's end.
    pub fn free_before(&self, position: u64) -> Result<u64, Refusal> {
        let range = {
            let tail = self.tail.lock();
            tail.freed_to..position.min(tail.end)
        };
        if range.is_empty() {
            return Ok(0);
        }
        let file = self.open_to_write()?;
        if self.marked()? < range.end {
            match self.sync() {
                Err(Refusal::Closed) => self.set_mark(&file, range.end)?,
                synced => synced?,
            }
        }
        let (flags, bytes) =
            (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, range.end - range.start);
        fallocate(file, flags, self.offset_of(range.start), bytes).map_err(io::Error::from)?;
        self.tail.lock().freed_to = range.end;
        Ok(bytes)
    }

    /// Waits until an append at `position` is next, or never will be.
    pub async fn await_turn(&self, position: u64) {
        if *self.turn.borrow() >= position {
            return;
        }
        let mut turn = self.turn.subscribe();
        _ = tokio::time::timeout(TURN_WAIT_MAX, turn.wait_for(|end| *end >= position)).await;
    }

    fn close(&self, tail: &mut Tail) {
        tail.open = false;
        self.turn.send_replace(u64::MAX);
    }

    pub fn append(&self, position: u64, bytes: &[u8]) -> Result<(), Refusal> {
        let mut tail = self.tail.lock();
        if !tail.open || position != tail.end || std::mem::replace(&mut tail.is_appending, true) {
            return Err(Refusal::Closed);
        }
        drop(tail);
        let written =
            self.file().and_then(|file| file.write_all_at(bytes, self.offset_of(position)));
        let mut tail = self.tail.lock();
        tail.is_appending = false;
        written.inspect_err(|_| self.close(&mut tail))?;
        // Whoever has fenced it meanwhile was told the old end.
        if !tail.open {
            return Err(Refusal::Closed);
        }
        tail.end += bytes.len() as u64;
        tail.appended_at = Instant::now();
        self.turn.send_replace(tail.end);
        Ok(())
    }

    /// A power cut before this returns leaves any prefix of the unsynced bytes, perhaps torn,
    /// and before the first sync perhaps no file. Nothing that FLUSH confirmed is among them.
    pub fn sync(&self) -> Result<(), Refusal> {
        let wanted = self.tail.lock().end;
        self.sync_to(wanted)
    }

    /// Syncs what only the flush log has made durable.
    pub fn take_over_from_log(&self) -> Result<(), Refusal> {
        let logged = self.tail.lock().durable;
        self.sync_to(logged.unwrap_or(0))
    }

    fn sync_to(&self, wanted: u64) -> Result<(), Refusal> {
        let mut synced = self.synced.lock();
        let end = match &*self.tail.lock() {
            Tail { vouched: true, end, .. } => *end,
            _ => return Err(Refusal::Closed),
        };
        let file = self.file()?;
        let outcome = match *synced {
            Some(synced) if synced >= wanted => return Ok(()),
            Some(_) => file.sync_data(),
            None => file.sync_all().and_then(|()| sync_parent(&self.path)),
        };
        let outcome = outcome.and_then(|()| {
            // The kernel may forget that it failed to write a file which nobody has open.
            if self.kept_open.is_none() {
                self.read_sound(&file, synced.unwrap_or(self.label.start)..end)?;
            }
            self.set_mark(&file, end)
        });
        if outcome.is_err() {
            // The kernel may have dropped the pages, and a second fsync would not say so.
            let mut tail = self.tail.lock();
            tail.vouched = false;
            self.close(&mut tail);
        }
        outcome?;
        *synced = Some(end);
        self.note_durable(end);
        Ok(())
    }

    fn set_mark(&self, file: &File, position: u64) -> io::Result<()> {
        file.write_all_at(&mark(position), self.header_bytes - MARK_BYTES as u64)?;
        file.sync_data()
    }

    /// Refuses a flush to `position` unless the segment is open, and has all before it.
    pub fn require_open_to(&self, position: u64) -> Result<(), Refusal> {
        let tail = self.tail.lock();
        if tail.open && tail.end >= position { Ok(()) } else { Err(Refusal::Closed) }
    }

    /// `None` before the first sync.
    pub fn unsynced(&self) -> Option<Range<u64>> {
        let tail = self.tail.lock();
        Some(tail.durable?..tail.end)
    }

    /// Those bytes and their position, unless they are too many or cannot be trusted.
    pub fn read_unsynced(&self, bytes_max: u64) -> Option<(u64, Bytes)> {
        let range = self.unsynced().filter(|range| range.end - range.start <= bytes_max)?;
        // The kernel drops pages that it failed to write back, and only a sync would say so.
        let bytes = self.read_sound(&*self.file().ok()?, range.clone()).ok()?;
        self.tail.lock().vouched.then_some((range.start, bytes))
    }

    fn read_sound(&self, file: &File, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, self.offset_of(range.start))?;
        let bytes = Bytes::from(bytes);
        let entries = Entry::decode_all(range.start, std::slice::from_ref(&bytes));
        match entries.last().map_or(range.start, Entry::end) == range.end {
            true => Ok(bytes),
            false => Err(io::Error::other("a write to a journal did not reach the disk")),
        }
    }

    pub fn note_durable(&self, position: u64) {
        let mut tail = self.tail.lock();
        tail.durable = tail.durable.max(Some(position));
    }

    /// Adds what the flush log has, by position, to a file that an earlier process made. Returns how
    /// far its entries are sound and synced now.
    ///
    /// The mark follows up to `flushed`. It never passes a gap, which a later replay may yet fill.
    pub fn restore<'a>(
        &self,
        parts: impl Iterator<Item = &'a (u64, &'a [u8])>,
        flushed: u64,
    ) -> io::Result<u64> {
        let marked = self.marked()?;
        let mut file = self.open_to_write()?;
        for (at, bytes) in parts.filter(|(at, bytes)| at + bytes.len() as u64 > marked) {
            file.write_all_at(bytes, self.offset_of(*at))?;
        }
        file.sync_data()?;
        let mut rest = Vec::new();
        file.seek(SeekFrom::Start(self.offset_of(marked)))?;
        file.read_to_end(&mut rest)?;
        let sound_to = Entry::decode_all(marked, &[rest.into()]).last().map_or(marked, Entry::end);
        if flushed.min(sound_to) > marked {
            self.set_mark(&file, flushed.min(sound_to))?;
        }
        Ok(sound_to)
    }

    /// A position up to which this copy is known to have been synced. It may have been further.
    pub fn synced_to(&self) -> Result<u64, Refusal> {
        let durable = self.tail.lock().durable;
        Ok(self.marked()?.max(durable.unwrap_or(0)))
    }

    fn marked(&self) -> io::Result<u64> {
        let mut head = vec![0; self.header_bytes as usize];
        self.file()?.read_exact_at(&mut head, 0)?;
        let found = head.last_chunk::<MARK_BYTES>().filter(|_| head.starts_with(MAGIC));
        let position = |found: &[u8; MARK_BYTES]| {
            let position = u64::from_le_bytes(*found.first_chunk()?);
            (mark(position) == *found).then_some(position)
        };
        Ok(found.and_then(position).unwrap_or(self.label.start))
    }

    pub fn fence_and_read(&self, position: u64) -> Result<Slice, Refusal> {
        self.fence_and(File::read_exact_at, position)
    }

    pub fn fence_and_salvage(&self, position: u64) -> Result<Slice, Refusal> {
        self.fence_and(read_around_bad_sectors, position)
    }

    fn fence_and(
        &self,
        read: fn(&File, &mut [u8], u64) -> io::Result<()>,
        position: u64,
    ) -> Result<Slice, Refusal> {
        let (end, vouched) = {
            let mut tail = self.tail.lock();
            self.close(&mut tail);
            (tail.end, tail.vouched)
        };
        if position < self.label.start {
            return Err(Refusal::Unknown);
        }
        let mut bytes = vec![0; end.saturating_sub(position).min(SLICE_BYTES as u64) as usize];
        match read(&*self.file()?, &mut bytes, self.offset_of(position.min(end))) {
            Ok(()) => Ok(Slice { bytes: bytes.into(), end, vouched }),
            // Cut short behind our back: a damaged copy is one that ends early.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Ok(Slice { bytes: Vec::new().into(), end: position, vouched: false })
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The check of the name notices a data folder that was emptied under a running node.
    pub fn is_vouched(&self) -> bool {
        self.tail.lock().vouched && self.path.exists()
    }

    pub fn idle_for(&self) -> Duration {
        self.tail.lock().appended_at.elapsed()
    }

    pub fn fence(&self) {
        self.close(&mut self.tail.lock());
    }

    pub fn delete(&self) -> io::Result<()> {
        self.fence();
        fs::remove_file(&self.path)
    }

    fn offset_of(&self, position: u64) -> u64 {
        self.header_bytes + (position - self.label.start)
    }
}

fn read_around_bad_sectors(file: &File, bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
    let ragged = offset.next_multiple_of(SECTOR_BYTES as u64) - offset;
    let (first, rest) = bytes.split_at_mut(bytes.len().min(ragged as usize));
    for sector in [first].into_iter().chain(rest.chunks_mut(SECTOR_BYTES)) {
        match file.read_exact_at(sector, offset) {
            Err(error) if is_unreadable(&error) => sector.fill(0),
            read => read?,
        }
        offset += sector.len() as u64;
    }
    Ok(())
}

fn mark(position: u64) -> [u8; MARK_BYTES] {
    (u128::from(xxh3_64(&position.to_le_bytes())) << 64 | u128::from(position)).to_le_bytes()
}

pub(super) fn parse_header(head: &[u8]) -> Option<(Label, u64)> {
    let (mark_bytes, rest) = match head.split_first_chunk()? {
        (MAGIC, rest) => (MARK_BYTES, rest),
        (MAGIC_WITHOUT_MARK, rest) => (0, rest),
        _ => return None,
    };
    let (length, rest) = rest.split_first_chunk()?;
    let (label, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (sum, rest) = rest.split_first_chunk()?;
    (u64::from_le_bytes(*sum) == xxh3_64(label)).then_some(())?;
    Some((postcard::from_bytes(label).ok()?, (head.len() - rest.get(mark_bytes..)?.len()) as u64))
}

pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
