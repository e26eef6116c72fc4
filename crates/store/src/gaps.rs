//! Stretches of the log that gave an I/O error when they were to be replayed.
//!
//! Nobody knows which records they hold, so the index lacks them and their packs look deader than
//! they are. Such a pack is left alone, and the records are taken in once they read again. Each gap
//! is an empty file named `PACK-START-END`, which is durable before any checkpoint passes it. Checkpoints
//! list the gaps too, so the loss of those files costs nothing.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use crate::edit::Edit;
use crate::node::Node;
use crate::pack::{Gap, Place, Position};
use crate::record::{BODY_BYTES_MAX, HEADER_BYTES, Kind, Record};
use crate::unreadable::RETRY_FAILURES_MAX;
use crate::{Entry, Result};

const RECORD_BYTES_MAX: u32 = (HEADER_BYTES + BODY_BYTES_MAX) as u32;

pub struct Gaps {
    dir: PathBuf,
    open: Mutex<BTreeSet<Gap>>,
    /// Stays true once they have been filled.
    were_met: AtomicBool,
}

impl Gaps {
    pub fn open<'a>(dir: &Path, checkpointed: impl Iterator<Item = &'a Gap>) -> Result<Self> {
        let mut open = BTreeSet::from_iter(checkpointed.copied());
        match fs::read_dir(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            files => {
                for file in files? {
                    open.extend(file?.file_name().to_str().and_then(parse_name));
                }
            }
        }
        Ok(Self { dir: dir.into(), were_met: (!open.is_empty()).into(), open: open.into() })
    }

    pub fn note(&self, gap: Gap) -> Result<()> {
        self.were_met.store(true, Relaxed);
        if !self.open.lock().contains(&gap) {
            tracing::warn!(?gap, "cannot read a part of the log; its pack is kept until it reads");
            fs::create_dir_all(&self.dir)?;
            File::create(self.path(gap))?;
            for folder in [&self.dir, &self.dir.join("..")] {
                File::open(folder)?.sync_all()?;
            }
            self.open.lock().insert(gap);
        }
        Ok(())
    }

    /// Some of the log was left out of the replay, though it gave no error.
    pub fn note_skipped_records(&self) {
        self.were_met.store(true, Relaxed);
    }

    pub fn were_met(&self) -> bool {
        self.were_met.load(Relaxed)
    }

    pub fn are_open(&self) -> bool {
        !self.open.lock().is_empty()
    }

    pub fn all(&self) -> BTreeSet<Gap> {
        self.open.lock().clone()
    }

    pub fn packs(&self) -> BTreeSet<u32> {
        self.open.lock().iter().map(|gap| gap.pack).collect()
    }

    /// Not synced, since filling a gap twice does no harm.
    fn forget(&self, gap: Gap) -> Result<()> {
        self.open.lock().remove(&gap);
        match fs::remove_file(self.path(gap)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => Ok(removed?),
        }
    }

    fn path(&self, Gap { pack, start, end }: Gap) -> PathBuf {
        self.dir.join(format!("{pack}-{start}-{end}"))
    }
}

fn parse_name(name: &str) -> Option<Gap> {
    let (pack, start, end) = name.split('-').map(|number| number.parse().ok()).collect_tuple()?;
    Some(Gap { pack: pack?, start: start?, end: end? }).filter(|gap| gap.start < gap.end)
}

impl Node {
    /// Tries one byte of each gap, and fills those that give it.
    pub fn fill_gaps(&self) -> Result<()> {
        let mut gaps = Vec::from_iter(self.gaps.all());
        gaps.shuffle(&mut rand::rng());
        let mut failures = 0;
        while let Some(gap) = gaps.pop().filter(|_| failures < RETRY_FAILURES_MAX) {
            let offset = rand::random_range(gap.start..gap.end);
            match self.packs.is_unreadable(Position { pack: gap.pack, offset })? {
                true => failures += 1,
                false => self.fill(gap)?,
            }
        }
        Ok(())
    }

    /// Scrubbing then replaces their packs.
    pub fn write_off_gaps(&self) -> Result<()> {
        let _alone = self.compacting.lock();
        for gap in self.gaps.all() {
            tracing::info!(?gap, "nothing needs a part of the log that cannot be read");
            self.gaps.forget(gap)?;
        }
        self.checkpoint_if(|ledger| !ledger.gaps.is_empty())
    }

    /// Takes in records out of turn. So deletions and seals are left out, and each chunk gets a stamp
    /// as high as any later raise gave it. That only delays collection.
    pub fn regain<'a>(&self, records: impl Iterator<Item = Record<'a>>) -> Result<()> {
        let highest = self.ledger.lock().highest_stamp;
        let edits = records.filter_map(|Record { kind, entry, body }| {
            let entry = Entry::unsealed(entry.id, entry.stamp.max(highest));
            match kind {
                Kind::Chunk => Some(Edit::Regain(entry, body)),
                Kind::Raise => Some(Edit::Raise(entry)),
                Kind::Start | Kind::Drop => None,
            }
        });
        self.commit(edits).map(drop)
    }

    /// Has repair offer the other owners what was regained.
    pub fn report_regained(&self) {
        self.lost.lock().overflowed = true;
        self.losses.send_modify(|_| ());
    }

    fn fill(&self, gap: Gap) -> Result<()> {
        let _alone = self.compacting.lock();
        if !self.gaps.open.lock().contains(&gap) {
            return Ok(());
        }
        let take = |records: &[(Record, Place)]| {
            let within = records.iter().filter(|(_, place)| {
                place.offset < gap.end && gap.start < place.offset + place.bytes
            });
            self.regain(within.map(|(record, _)| *record))
        };
        let from = Position { pack: gap.pack, offset: gap.start.saturating_sub(RECORD_BYTES_MAX) };
        let mut stays = false;
        let note = |left: Gap| {
            stays |= left == gap;
            self.gaps.note(left)
        };
        self.packs.scan_to(from, gap.end, note, take)?;
        if !stays {
            self.report_regained();
            self.gaps.forget(gap)?;
            if self.usage().full {
                // The next gap needs the slack that this one took.
                self.compact_packs(false)?;
            }
        }
        Ok(())
    }
}
