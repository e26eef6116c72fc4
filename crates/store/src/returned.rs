//! Packs that go away and come back.
//!
//! The chunks of a missing pack are dropped from the index, so that repair replaces them. The pack
//! would then look dead if it returned. So each checkpoint lists the packs that it accounts for, and no
//! chunk is dropped for a missing pack until a checkpoint has left that out. Any other pack in the folder
//! is a *stranger*. It may hold any chunk, as a [gap](crate::gaps) may. Its chunks are copied to the end
//! of the log, and only then is it deleted. Checkpoints have each pack's length too, so the end of one
//! that was cut short is a gap once it is back. See journal/files-that-are-away.md.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use itertools::Itertools;

use crate::ledger::Ledger;
use crate::node::Node;
use crate::origin::Origin;
use crate::pack::{Gap, PackName, Place, Position, path_in, scan_file};
use crate::record::{Kind, Record};
use crate::{Error, Result, free_gradually};

/// A file that has not changed for this long is no longer being copied into the folder.
const SETTLED: Duration = Duration::from_secs(8);

/// What a start makes of the files in the folder.
pub struct Found {
    /// The rest are strangers.
    pub log: BTreeSet<PackName>,
    /// Of the checkpoint's packs.
    pub highest_listed: u32,
    pub lacks_listed: bool,
    /// A pack that was to be replayed is missing. No later start may replay it, since its deletions
    /// would undo what has been confirmed meanwhile.
    pub is_out_of_turn: bool,
}

impl Found {
    pub fn sort(
        names: &BTreeSet<PackName>,
        ledger: Option<&Ledger>,
        origin: Option<Origin>,
    ) -> Self {
        let listed = ledger.and_then(|ledger| ledger.listed.as_ref());
        let last = ledger.map_or(0, |ledger| ledger.replay_from.pack);
        let is_own = |name: &PackName| origin.is_none_or(|origin| origin.may_have_made(*name));
        let own = names.iter().filter(|name| is_own(name));
        let twice = BTreeSet::from_iter(own.map(|(number, _)| *number).duplicates());
        // Then there are two logs, and nothing says which of the later packs continue this one.
        let is_forked = twice.last().is_some_and(|number| *number > last);
        let is_log = |name @ (number, _): &PackName| match listed {
            Some(listed) if listed.contains_key(name) => true,
            _ if !is_own(name) => false,
            _ if *number > last => !is_forked,
            Some(_) => false,
            None => !twice.contains(number),
        };
        let log = BTreeSet::from_iter(names.iter().copied().filter(is_log));
        let listed_names = || listed.into_iter().flat_map(BTreeMap::keys);
        let missing = Vec::from_iter(listed_names().filter(|it| !names.contains(it)));
        let later = log.iter().map(|(number, _)| *number).filter(|number| *number > last);
        Self {
            highest_listed: listed_names().next_back().map_or(0, |(number, _)| *number),
            lacks_listed: listed.is_none() || !missing.is_empty(),
            is_out_of_turn: missing.iter().any(|(number, _)| *number >= last)
                || later.zip(last + 1..).any(|(number, due)| number != due),
            log,
        }
    }
}

/// The strangers that have been read.
#[derive(Default)]
pub struct Strangers(BTreeMap<PackName, Reading>);

struct Reading {
    /// The file's inode, its length, and the time of its last change.
    version: (u64, u64, i64, i64),
    at: Instant,
    unread: Option<Gap>,
}

impl Node {
    /// Call this before dropping a chunk that did not read from this pack, before `end`.
    pub fn disown_if_away(&self, pack: u32, end: u32) -> Result<()> {
        self.log.require_folder()?;
        let _alone = self.checkpointing.lock();
        if self.log.is_open(pack) {
            return match self.log.is_unsound() {
                true => Err(Error::Failed("its newest pack has yet to be written again".into())),
                false => Ok(()),
            };
        }
        if self.packs.forget_if_away(pack)? {
            self.owes_checkpoint.store(true, SeqCst);
        }
        if let Some(bytes) = self.packs.other_length(pack).filter(|it| *it < self.packs.bytes(pack))
        {
            self.packs.set_length(pack, bytes);
            self.owes_checkpoint.store(true, SeqCst);
        }
        if self.owes_checkpoint.load(SeqCst) && self.packs.bytes(pack) < end {
            self.checkpoint()?;
            self.owes_checkpoint.store(false, SeqCst);
        }
        Ok(())
    }

    /// Notes what a closed pack has gained as a gap.
    pub fn notice_growth(&self, pack: u32) -> Result<()> {
        if self.log.is_open(pack) || self.packs.other_length(pack).is_none() {
            return Ok(());
        }
        // It may be one that is just being opened.
        let _writers = self.writers.lock();
        let start = self.packs.bytes(pack);
        match self.packs.other_length(pack).filter(|end| *end > start && !self.log.is_open(pack)) {
            Some(end) => {
                self.gaps.note(Gap { pack, start, end }).map(|()| self.packs.set_length(pack, end))
            }
            None => Ok(()),
        }
    }

    /// The same at a start, before the replay. Returns whether any pack has lost its end instead.
    pub fn compare_lengths(&self) -> Result<bool> {
        let (ledger, mut is_any_short) = (self.ledger.lock(), false);
        for (name @ (pack, _), end) in self.packs.lengths() {
            let Some(&start) = ledger.listed.as_ref().and_then(|it| it.get(&name)) else {
                continue;
            };
            let is_replayed = Position { pack, offset: start } >= ledger.replay_from;
            if start < end && end < u32::MAX && !is_replayed {
                self.gaps.note(Gap { pack, start, end })?;
            }
            is_any_short |= end < start;
        }
        Ok(is_any_short)
    }

    pub fn take_in_strangers(&self) -> Result<()> {
        let mut outcome = Ok(());
        // The second turn frees its room for the next, if it is settled already.
        for name in self.packs.strangers().into_iter().take_while(|_| !self.wake.stopping()) {
            outcome = outcome.and(self.take_in(name).and_then(|()| self.take_in(name)));
        }
        outcome
    }

    fn stranger_path(&self, name: PackName) -> PathBuf {
        path_in(&self.dir.join("packs"), name)
    }

    /// Reads a stranger, or deletes it if all of it has been read and it is settled.
    fn take_in(&self, name: PackName) -> Result<()> {
        let mut read = self.strangers.lock();
        let file = match File::open(self.stranger_path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return self.delete_stranger(&mut read, name);
            }
            file => file?,
        };
        let found = file.metadata()?;
        let version = (found.ino(), found.len(), found.ctime(), found.ctime_nsec());
        let rest = found.modified()?.elapsed().unwrap_or_default();
        match read.0.get(&name).filter(|last| last.version == version) {
            Some(Reading { unread: None, at, .. }) if at.elapsed().max(rest) >= SETTLED => {
                return self.delete_stranger(&mut read, name);
            }
            Some(Reading { unread: Some(gap), .. })
                if file.read_at(&mut [0], gap.start.into()).is_ok() => {}
            Some(_) => return Ok(()),
            None => tracing::warn!(pack = name.0, "a pack has come back, and is being taken in"),
        }
        let (at, mut unread) = (Instant::now(), None);
        let note = |gap| {
            unread = Some(gap);
            Ok(())
        };
        let take = |records: &[(Record, Place)]| {
            // This drops an entry that still points at where the pack was.
            let mut chunks = records.iter().filter(|(record, _)| record.kind == Kind::Chunk);
            chunks.try_for_each(|(record, _)| self.read(record.entry.id).map(drop))?;
            self.regain(records.iter().map(|(record, _)| *record))
        };
        let pack = (name.1, found.len().try_into().unwrap_or(u32::MAX));
        scan_file(&file, pack, Position { pack: name.0, offset: 0 }, u32::MAX, note, take)?;
        read.0.insert(name, Reading { version, at, unread });
        self.report_regained();
        Ok(())
    }

    /// Gives up what is left of those that give read errors.
    pub fn write_off_strangers(&self) -> Result<()> {
        let mut read = self.strangers.lock();
        let unread = read.0.iter().filter(|(_, reading)| reading.unread.is_some());
        let unread = Vec::from_iter(unread.map(|(name, _)| *name));
        unread.into_iter().try_for_each(|name| self.delete_stranger(&mut read, name))
    }

    fn delete_stranger(&self, read: &mut Strangers, name: PackName) -> Result<()> {
        self.log.require_folder()?;
        let path = self.stranger_path(name);
        let file = File::options().write(true).open(&path).ok();
        match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed?,
        }
        file.inspect(free_gradually);
        read.0.remove(&name);
        self.packs.forget_stranger(name);
        Ok(())
    }
}
