//! Appending to the newest pack, with one fsync shared by everyone who is waiting.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::pack::{Packs, Position};
use crate::record::Record;
use crate::{Error, Result};

pub struct Log {
    state: Mutex<State>,
    synced: Condvar,
}

struct State {
    /// `None` until the first write. A pack from before a restart may have a torn end, so it is
    /// never appended to.
    active: Option<(Arc<File>, u64)>,
    written: Position,
    synced: Position,
    syncing: bool,
    /// After a failed fsync the kernel may have dropped the pages, so nothing is confirmed again.
    broken: Option<Error>,
}

impl Log {
    /// A log whose packs, up to number `last`, are synced and closed.
    pub fn after(last: u32) -> Self {
        let end = Position { pack: last, offset: u32::MAX };
        let state = State { active: None, written: end, synced: end, syncing: false, broken: None };
        Self { state: state.into(), synced: Condvar::new() }
    }

    pub fn end(&self) -> Position {
        self.state.lock().written
    }

    /// Closes the newest pack and starts another. The caller holds the writers' lock.
    pub fn roll(&self, packs: &Packs, highest_stamp: u64) -> Result<()> {
        // Later syncs cover only the new file.
        self.sync()?;
        let pack = self.end().pack.max(packs.numbers().pop().unwrap_or(0)) + 1;
        let (file, salt) = packs.create(pack)?;
        let mut start = Vec::new();
        Record::start(highest_stamp).encode(salt, 0, &mut start);
        file.write_all_at(&start, 0)?;
        packs.grew(pack, start.len() as u32);
        let mut state = self.state.lock();
        state.active = Some((Arc::new(file), salt));
        state.written = Position { pack, offset: start.len() as u32 };
        Ok(())
    }

    /// Writes records at [`Self::end`], without syncing. The caller holds the writers' lock and has
    /// rolled at least once.
    pub fn append(&self, packs: &Packs, records: &[Record]) -> Result<()> {
        let state = self.state.lock();
        state.broken.clone().map_or(Ok(()), Err)?;
        let (file, salt) = state.active.clone().expect("a log with no pack counts as full");
        let at = state.written;
        drop(state);

        let mut bytes = Vec::with_capacity(records.iter().map(|r| r.stored_bytes() as usize).sum());
        for record in records {
            record.encode(salt, at.offset + bytes.len() as u32, &mut bytes);
        }
        if let Err(error) = file.write_all_at(&bytes, at.offset.into()) {
            // Records left behind were never applied, but a restart would replay them.
            if let Err(error) = file.set_len(at.offset.into()) {
                self.state.lock().broken =
                    Some(Error::Failed(format!("truncating a pack: {error}")));
            }
            return Err(error.into());
        }
        packs.grew(at.pack, bytes.len() as u32);
        self.state.lock().written.offset += bytes.len() as u32;
        Ok(())
    }

    /// Returns once everything appended before the call is durable.
    pub fn sync(&self) -> Result<()> {
        let mut state = self.state.lock();
        let wanted = state.written;
        loop {
            state.broken.clone().map_or(Ok(()), Err)?;
            if state.synced >= wanted {
                return Ok(());
            }
            if state.syncing {
                self.synced.wait(&mut state);
                continue;
            }
            let (file, _) = state.active.clone().expect("only an open pack has unsynced records");
            let covered = state.written;
            state.syncing = true;
            match MutexGuard::unlocked(&mut state, || file.sync_data()) {
                Ok(()) => state.synced = covered,
                Err(error) => {
                    state.broken = Some(Error::Failed(format!("syncing a pack: {error}")))
                }
            }
            state.syncing = false;
            self.synced.notify_all();
        }
    }
}
