//! The state that handles and the upkeep thread share, and the one path by which it changes.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use format::Fingerprint;
use parking_lot::Mutex;

use crate::cached::Places;
use crate::edit::{Edit, Slot};
use crate::gaps::Gaps;
use crate::index::Index;
use crate::ledger::{Digest, Ledger};
use crate::log::Log;
use crate::pack::{Found, Packs, Place, Position};
use crate::recent::Latest;
use crate::record::{BODY_BYTES_MAX, Record};
use crate::recover::FolderLock;
use crate::returned::Strangers;
use crate::space::Space;
use crate::unreadable::Listing;
use crate::upkeep::Wake;
use crate::{Error, Options, Result};

/// Edits applied in one turn at the writers' lock. A turn writes 64 MiB at the very most.
const TURN_EDITS: usize = 256;
/// The most log that a restart has to replay.
const CHECKPOINT_BYTES: u64 = 1 << 30;
/// Past this, writers stop to help merge the index.
const UNMERGED_RUNS_MAX: usize = 16;
pub const LOST_IDS_MAX: usize = 65_536;

/// Copies that were found damaged and dropped, or could not be read.
#[derive(Debug, Default)]
pub struct Lost {
    pub ids: Vec<Fingerprint>,
    /// There were more than `ids` holds. Compare digests with the other copies to find the rest.
    pub overflowed: bool,
}

/// Counts changes by the low bits of the prefix. An entry read after a count was taken is still
/// current, under the writers' lock, if the count is the same.
pub struct Changes(Box<[AtomicU32]>);

impl Default for Changes {
    fn default() -> Self {
        Self((0..=u16::MAX).map(|_| AtomicU32::new(0)).collect())
    }
}

impl Changes {
    pub fn count(&self, id: Fingerprint) -> u32 {
        self.0[usize::from(id.prefix() as u16)].load(Ordering::Acquire)
    }

    fn note(&self, id: Fingerprint) {
        self.0[usize::from(id.prefix() as u16)].fetch_add(1, Ordering::Release);
    }
}

/// An edit that is waiting for its turn, with the entry as it was last seen.
struct Prepared<'a> {
    position: usize,
    edit: Edit<'a>,
    old: Option<Slot>,
    changes: u32,
}

pub struct Node {
    pub dir: PathBuf,
    pub options: Options,
    pub space: Space,
    pub packs: Packs,
    pub gaps: Gaps,
    pub log: Log,
    pub index: Index,
    /// Held from checking an edit's condition until the index shows its effect.
    pub writers: Mutex<()>,
    pub changes: Changes,
    pub places: Places,
    pub ledger: Mutex<Ledger>,
    pub checkpointing: Mutex<()>,
    pub compacting: Mutex<()>,
    pub mending: Mutex<()>,
    /// A start may still take a pack that has gone for one that the index accounts for.
    pub owes_checkpoint: AtomicBool,
    pub strangers: Mutex<Strangers>,
    pub lost: Mutex<Lost>,
    /// Copies whose last read failed. They count as absent, but stay until they are replaced.
    pub unreadable: Mutex<HashMap<Fingerprint, Place>>,
    pub listing_unreadable: Listing,
    pub losses: tokio::sync::watch::Sender<u64>,
    pub wake: Wake,
    /// Last, so that the lock outlives everything that touches the folder.
    pub _folder_lock: FolderLock,
}

impl Node {
    /// Applies edits durably, and says for each whether its chunk is here afterwards.
    pub fn commit<'a>(&self, edits: impl Iterator<Item = Edit<'a>>) -> Result<Vec<bool>> {
        let edits = Vec::from_iter(edits);
        let (mut present, written) = self.apply_edits(edits.iter().copied())?;
        self.log.sync_to(written)?;
        self.correct_for_unreadable(&edits, &mut present)?;
        Ok(present)
    }

    /// As [`Self::commit`], without waiting for the disk.
    pub fn write<'a>(&self, edits: impl Iterator<Item = Edit<'a>>) -> Result<Vec<bool>> {
        Ok(self.apply_edits(edits)?.0)
    }

    /// Also returns the end of the last record that the answers rest on, which may be another writer's.
    fn apply_edits<'a>(
        &self,
        edits: impl Iterator<Item = Edit<'a>>,
    ) -> Result<(Vec<bool>, Position)> {
        let (mut present, mut turn, mut through) = (Vec::new(), Vec::new(), Position::default());
        for edit in edits {
            // Looked up outside the lock, so that it is seldom held across a read from the disk.
            let changes = self.changes.count(edit.id());
            let Latest { slot: old, written } = self.index.latest(edit.id())?;
            through = through.max(written);
            if edit.record(old).is_some() {
                turn.push(Prepared { position: present.len(), edit, old, changes });
            }
            present.push(old.is_some());
            if turn.len() == TURN_EDITS {
                through = self.take_turn(&std::mem::take(&mut turn), &mut present)?;
            }
        }
        if !turn.is_empty() {
            through = self.take_turn(&turn, &mut present)?;
        }
        Ok((present, through))
    }

    /// Returns the end of the log after the turn.
    fn take_turn(&self, edits: &[Prepared], present: &mut [bool]) -> Result<Position> {
        self.log.require_folder()?;
        self.admit(edits.iter().map(|prepared| &prepared.edit))?;
        let writers = self.writers.lock();
        if self.log.end().offset >= self.space.pack_bytes {
            self.roll()?;
        }
        let mut end = self.log.end();
        let mut pending = HashMap::with_capacity(edits.len());
        let (mut records, mut changes) = (Vec::new(), Vec::new());
        for &Prepared { position, edit, old, changes: seen } in edits {
            let id = edit.id();
            let mut slot = match pending.get(&id) {
                Some(&slot) => slot,
                None if self.changes.count(id) == seen => old,
                None => self.index.get(id)?,
            };
            if let Some(record) = edit.record(slot) {
                let place =
                    Place { pack: end.pack, offset: end.offset, bytes: record.stored_bytes() };
                end.offset += place.bytes;
                let new = Slot::after(slot, &record, place);
                changes.push((slot, new));
                records.push(record);
                pending.insert(id, new);
                slot = new;
            }
            present[position] = slot.is_some();
        }
        // The log comes first, so whoever sees a change in the index and then syncs has it durable.
        self.log.append(&self.packs, &records)?;
        let mut ledger = self.ledger.lock();
        for (record, (old, new)) in records.iter().zip(changes) {
            self.apply(&mut ledger, record, old, Latest { slot: new, written: end });
            if old.map(|slot| slot.place) != new.map(|slot| slot.place) {
                self.places.set(record.entry.id, new.map(|slot| slot.place));
            }
        }
        let due = checkpoint_is_due(&ledger);
        drop((ledger, writers));
        if due {
            self.checkpoint_if(checkpoint_is_due)?;
        }
        Ok(end)
    }

    /// Refuses new chunks that are oversized or do not fit. Every other edit may use the slack.
    fn admit<'a>(&self, edits: impl Iterator<Item = &'a Edit<'a>>) -> Result<()> {
        let added = edits.filter_map(|edit| match edit {
            Edit::Add(entry, body) => Some((entry.id, body.len())),
            _ => None,
        });
        let added: Vec<_> = added.collect();
        if let Some((id, bytes)) = added.iter().find(|(_, bytes)| *bytes > BODY_BYTES_MAX) {
            return Err(Error::Refused(format!(
                "chunk {id} has {bytes} bytes, more than any chunk"
            )));
        }
        let bytes: usize = added.iter().map(|(_, bytes)| bytes).sum();
        if bytes > 0 && bytes as u64 > self.free_bytes() {
            for (id, _) in added {
                self.index.get(id)?.ok_or(Error::Full)?;
            }
        }
        Ok(())
    }

    pub fn apply(&self, ledger: &mut Ledger, record: &Record, old: Option<Slot>, new: Latest) {
        self.index.set(record.entry.id, new);
        self.changes.note(record.entry.id);
        ledger.account(record.entry.id, old, new.slot);
        ledger.unsaved.0 += 1;
        ledger.unsaved.1 += u64::from(record.stored_bytes());
    }

    /// Starts a new pack. The caller holds the writers' lock.
    pub fn roll(&self) -> Result<()> {
        let highest_stamp = self.ledger.lock().highest_stamp;
        self.log.roll(&self.packs, highest_stamp)
    }

    /// Saves the index if `due` says so, after which the log so far is needed only for its chunks.
    pub fn checkpoint_if(&self, due: impl Fn(&Ledger) -> bool) -> Result<()> {
        let _alone = self.checkpointing.lock();
        if !due(&self.ledger.lock()) {
            return Ok(());
        }
        self.checkpoint()
    }

    /// The caller holds `checkpointing`.
    pub fn checkpoint(&self) -> Result<()> {
        {
            let _writers = self.writers.lock();
            let mut ledger = self.ledger.lock();
            ledger.replay_from = self.log.end();
            self.freeze(&mut ledger);
        }
        // A power cut must not leave an index that points past the end of a pack.
        self.log.sync()?;
        self.flush()
    }

    pub fn freeze(&self, ledger: &mut Ledger) {
        ledger.tidy();
        ledger.gaps = self.gaps.all();
        ledger.listed = Some(self.packs.lengths());
        ledger.unsaved = (0, 0);
        self.index.freeze(ledger);
    }

    pub fn flush(&self) -> Result<()> {
        self.log.require_folder()?;
        self.index.flush()?;
        self.wake.signal();
        while self.index.unmerged_runs() > UNMERGED_RUNS_MAX {
            if !self.index.compact()? {
                // The upkeep thread is merging those very runs.
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    pub fn read(&self, id: Fingerprint) -> Result<Option<Bytes>> {
        // A further round happens only if compaction or repair has moved the chunk meanwhile.
        let mut known = self.known_place(id);
        while let Some(place) = known.take().map_or_else(|| self.locate(id), |it| Ok(Some(it)))? {
            match self.packs.read(id, place)? {
                Found::Sound(body) => return Ok(Some(body)),
                Found::Unreadable => return self.set_aside(id, place).map(|()| None),
                Found::Damaged => match self.lose(id, place) {
                    Err(Error::Full) => break,
                    other => other?,
                },
            }
        }
        Ok(None)
    }

    /// Drops and reports a damaged copy, unless the chunk has moved on or been deleted.
    pub fn lose(&self, id: Fingerprint, place: Place) -> Result<()> {
        if self.index.get(id)?.is_none_or(|slot| slot.place != place) {
            return Ok(());
        }
        self.disown_if_away(place.pack, place.offset + place.bytes)?;
        if self.write([Edit::DropAt(id, place)].into_iter())? == [false] {
            tracing::warn!(%id, pack = place.pack, offset = place.offset, "dropped a damaged copy");
            self.report_lost(id);
        }
        Ok(())
    }

    pub fn report_lost(&self, id: Fingerprint) {
        let mut lost = self.lost.lock();
        match lost.ids.len() < LOST_IDS_MAX {
            true => lost.ids.push(id),
            false => lost.overflowed = true,
        }
        self.losses.send_modify(|count| *count += 1);
    }

    pub fn digest(&self, range: RangeInclusive<u64>) -> Result<Digest> {
        let (mut sum, ragged) = self.ledger.lock().digest(range);
        for range in ragged {
            self.index.scan(&range, |batch| {
                batch.iter().for_each(|(id, slot)| sum += Digest::of(*id, slot));
                Ok(())
            })?;
        }
        Ok(sum)
    }
}

/// A larger index gathers more between checkpoints: it costs less merging for a longer restart.
pub fn checkpoint_is_due(ledger: &Ledger) -> bool {
    let (entries, bytes) = ledger.unsaved;
    entries >= (ledger.total.chunks / 32).clamp(1 << 17, 1 << 19) || bytes >= CHECKPOINT_BYTES
}
