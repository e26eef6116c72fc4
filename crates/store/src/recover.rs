//! Opening a store after a clean stop, a crash, a power cut or the loss of its index.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::path::Path;

use files::Anchor;
use format::Fingerprint;

use tokio::sync::watch::Sender;

use crate::disks::together;
use crate::edit::Slot;
use crate::gaps::Gaps;
use crate::index::Index;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::node::{Node, checkpoint_is_due};
use crate::origin::Origin;
use crate::pack::{Gap, Packs, Place, Position, names_in, require_packs};
use crate::recent::Latest;
use crate::record::{Kind, Record};
use crate::returned::Found;
use crate::space::Space;
use crate::{Error, Options, Result};

/// Names the layout of the folder. A release that changes the pack format changes this too.
const FORMAT: &str = "flockshift store 1\n";
const LOOK_UP_THREADS_MAX: usize = 16;

/// Unlocks explicitly: a child that is being spawned shares the descriptor until it execs.
pub struct FolderLock(File);

impl Drop for FolderLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// `losses` is counted over all the disks of a store.
pub fn open(dir: &Path, options: &Options, losses: &Sender<u64>) -> Result<Node> {
    match open_once(dir, options, losses) {
        Err(_) if Index::is_damaged(&dir.join("index")) => open_once(dir, options, losses),
        other => other,
    }
}

fn open_once(dir: &Path, options: &Options, losses: &Sender<u64>) -> Result<Node> {
    let folder_lock = claim(dir)?;
    require_packs(dir)?;
    let (index, ledger) = Index::open(&dir.join("index"))?;
    let names = names_in(&dir.join("packs"))?;
    let origin = Origin::open(dir, names.last().map_or(0, |(number, _)| *number));
    let found = Found::sort(&names, ledger.as_ref(), origin);
    let packs = Packs::open(&dir.join("packs"), origin, |name| found.log.contains(&name))?;
    _ = fs::remove_file(packs.draft_path());
    let gaps = Gaps::open(&dir.join("gaps"), ledger.iter().flat_map(|it| &it.gaps))?;
    let ledger = ledger.map_or_else(|| ledger_for_rebuild(&packs, &gaps), Ok)?;
    folder_lock.0.sync_all()?;
    let node = Node {
        dir: dir.into(),
        space: Space::new(dir, options.capacity_bytes)?,
        options: options.clone(),
        log: Log::after(
            ledger.replay_from.pack.max(packs.highest_number()).max(found.highest_listed),
            Anchor::new(&folder_lock.0, dir)?,
        ),
        packs,
        gaps,
        index,
        writers: Default::default(),
        places: Default::default(),
        changes: Default::default(),
        ledger: ledger.into(),
        checkpointing: Default::default(),
        compacting: Default::default(),
        mending: Default::default(),
        owes_checkpoint: found.lacks_listed.into(),
        strangers: Default::default(),
        lost: Default::default(),
        unreadable: Default::default(),
        listing_unreadable: Default::default(),
        losses: losses.clone(),
        wake: Default::default(),
        _folder_lock: folder_lock,
    };
    node.adjust_ballast();
    let is_any_short = node.compare_lengths()?;
    node.owes_checkpoint.fetch_or(is_any_short, std::sync::atomic::Ordering::SeqCst);
    replay(&node)?;
    if is_any_short || found.is_out_of_turn || node.packs.has_strangers() {
        if node.packs.has_strangers() {
            node.gaps.note_skipped_records();
        }
        // A full disk must still open.
        node.checkpoint_if(|_| true).or_else(|e| if e == Error::Full { Ok(()) } else { Err(e) })?;
        node.wake.signal();
    }
    let used = node.ledger.lock().packs.clone();
    let short = used.into_iter().filter(|(pack, used)| node.packs.bytes(*pack) < used.end);
    node.drop_unreadable(&short.map(|(pack, _)| pack).collect())?;
    node.recall_unreadable()?;
    Ok(node)
}

/// Locks the folder, and checks that it is in this release's format.
fn claim(dir: &Path) -> Result<FolderLock> {
    let shown = dir.display();
    fs::create_dir_all(dir).map_err(|e| Error::Failed(format!("creating {shown}: {e}")))?;
    let folder = File::open(dir)?;
    folder.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::Refused(format!("{shown} is in use by another node")),
        TryLockError::Error(error) => error.into(),
    })?;
    let folder = FolderLock(folder);
    let path = dir.join("format");
    match fs::read_to_string(&path).unwrap_or_default() {
        found if found == FORMAT => {}
        found if found.starts_with("flockshift store ") && found.ends_with('\n') => {
            let found = found.trim();
            return Err(Error::Refused(format!("{shown} is a `{found}`; run a newer release")));
        }
        _ => {
            if !dir.join("index").try_exists()? {
                fs::create_dir_all(dir.join("packs"))?;
                folder.0.sync_all()?;
            }
            fs::write(&path, FORMAT)?;
            File::open(path)?.sync_all()?;
            File::open(dir.join(".."))?.sync_all()?;
        }
    }
    Ok(folder)
}

/// Compaction discards raises once a checkpoint holds them, so a rebuilt index gives every chunk the
/// highest stamp ever seen. That only delays collection. Seals that are lost are merely absent.
fn ledger_for_rebuild(packs: &Packs, gaps: &Gaps) -> Result<Ledger> {
    let numbers = packs.numbers();
    if numbers.iter().copied().eq(1..=numbers.len() as u32) {
        // The log is whole, as it is in a store that has yet to make its first checkpoint.
        return Ok(Ledger::default());
    }
    let highest_stamp = highest_stamp(packs, |gap| gaps.note(gap))?;
    let mut ledger = Ledger::default();
    (ledger.highest_stamp, ledger.rebuild_stamp) = (highest_stamp, highest_stamp);
    Ok(ledger)
}

/// Reads only the newest packs, since each starts with the highest stamp of those before it.
pub fn highest_stamp(packs: &Packs, note: impl Fn(Gap) -> Result<()>) -> Result<u64> {
    let (mut highest_stamp, mut covers_earlier_packs) = (0, false);
    for pack in packs.numbers().into_iter().rev() {
        packs.scan_to(Position { pack, offset: 0 }, u32::MAX, &note, |records| {
            for (record, _) in records {
                highest_stamp = highest_stamp.max(record.entry.stamp);
                covers_earlier_packs |= record.kind == Kind::Start;
            }
            Ok(())
        })?;
        if covers_earlier_packs {
            break;
        }
    }
    Ok(highest_stamp)
}

fn replay(node: &Node) -> Result<()> {
    let mut ledger = node.ledger.lock();
    let from = ledger.replay_from;
    for pack in node.packs.numbers().into_iter().filter(|&pack| pack >= from.pack) {
        // After a mere crash the records may be in the page cache only, and they are about to count.
        node.packs.settle(pack)?;
        let start = Position { pack, offset: 0 }.max(from);
        let note = |gap| node.gaps.note(gap);
        node.packs.scan_to(start, u32::MAX, note, |records| {
            let mut slots = look_up(&node.index, records)?;
            for &(mut record, place) in records.iter().filter(|(r, _)| r.kind != Kind::Start) {
                record.entry.stamp = record.entry.stamp.max(ledger.rebuild_stamp);
                // Also that of a raise whose chunk lies in a gap.
                ledger.highest_stamp = ledger.highest_stamp.max(record.entry.stamp);
                let slot = slots.entry(record.entry.id).or_default();
                // A deletion has its chunk's last stamp. So this one is from a pack that has been away.
                if record.kind == Kind::Drop && slot.is_some_and(|it| it.stamp > record.entry.stamp)
                {
                    continue;
                }
                let old = std::mem::replace(slot, Slot::after(*slot, &record, place));
                let written = Position { pack, offset: place.offset + place.bytes };
                node.apply(&mut ledger, &record, old, Latest { slot: *slot, written });
                ledger.replay_from = written;
            }
            if checkpoint_is_due(&ledger) {
                node.freeze(&mut ledger);
                // A full disk must still open. What could not be saved stays in memory.
                node.flush().or_else(|e| if e == Error::Full { Ok(()) } else { Err(e) })?;
            }
            Ok(())
        })?;
    }
    ledger.rebuild_stamp = 0;
    Ok(())
}

/// Most of a restart's time goes here, and after a power cut each look-up waits for the disk.
fn look_up(
    index: &Index,
    records: &[(Record, Place)],
) -> Result<HashMap<Fingerprint, Option<Slot>>> {
    let shares = records.chunks(records.len().div_ceil(LOOK_UP_THREADS_MAX).max(64));
    let find = |share: &[(Record, Place)]| -> Result<Vec<_>> {
        share.iter().map(|(record, _)| Ok((record.entry.id, index.get(record.entry.id)?))).collect()
    };
    Ok(together(shares.collect(), find)?.into_iter().flatten().collect())
}
