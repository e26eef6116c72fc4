//! How far a voter's log has come, kept outside its data folder.
//!
//! By this a voter knows that it has come back with an old or empty disk, and how much it has lost.
//! It is written before any entry is acknowledged. Only a lone voter, which has nobody to ask, waits
//! for a sync. So a mark from before the machine's last boot may be too low.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use openraft::EntryPayload;
use xxhash_rust::xxh3::xxh3_64;

use super::disk::{Contents, Update, reach};
use super::recovery::Position;
use super::types::{Entry, Id, position_of};

/// The file is a [`Position`] (postcard) padded to this length, an XXH3 of that, and the [`BOOT`].
const POSITION_BYTES: usize = 32;

/// Differs after each boot.
static BOOT: LazyLock<[u8; 8]> = LazyLock::new(|| {
    let id = std::fs::read("/proc/sys/kernel/random/boot_id");
    id.map_or_else(|_| rand::random(), |id| xxh3_64(&id)).to_le_bytes()
});

pub const BEHIND_THE_MARK: &str = "this node's catalog lacks changes that it confirmed as the only \
    voter; mount its latest disk, or run `site recover` to go on from the best log that is left";

pub struct Mark {
    file: File,
    me: Id,
    /// Whether the log so far makes this node the only voter.
    is_alone: bool,
    position: Position,
}

impl Mark {
    /// Also returns how far this node's log may ever have reached. A damaged mark says nothing.
    pub fn open(path: &Path, me: Id, contents: &Contents) -> io::Result<(Self, Position)> {
        let file = super::file::open(path)?;
        let (mut bytes, mut boot) = ([0; POSITION_BYTES + 8], [0; 8]);
        let was_read = file.read_exact_at(&mut bytes, 0).is_ok();
        let is_exact = file.read_exact_at(&mut boot, bytes.len() as u64).is_ok() && boot == *BOOT;
        let (position, sum) = bytes.split_at(POSITION_BYTES);
        let is_sound = was_read && sum == xxh3_64(position).to_le_bytes();
        let marked = postcard::from_bytes(position).ok().filter(|_| is_sound);
        let held = held(position_of(contents.last().as_ref()), marked, is_exact);
        let is_alone = contents.image.head.membership.voter_ids().eq([me]);
        let mut mark = Self { file, me, is_alone, position: marked.unwrap_or_default() };
        mark.follow(&contents.log);
        if let Some(folder) = std::path::absolute(path)?.parent() {
            File::open(folder)?.sync_all()?;
        }
        Ok((mark, held))
    }

    /// The position to [write](Self::write) once `updates` are durable, and whether to sync it.
    pub fn due_after(&mut self, updates: &[Update]) -> Option<(Position, bool)> {
        let (before, mut must_sync) = (self.position, false);
        for update in updates {
            match update {
                Update::Append(entries) => must_sync |= self.follow(entries),
                // Only a follower's log is cut or replaced.
                Update::TruncateFrom(_) | Update::Replace(_) => self.is_alone = false,
                Update::Vote(_) | Update::Purge(_) | Update::Checkpoint(..) => {}
            }
        }
        self.position = self.position.max(reach(updates).1);
        (self.position > before).then_some((self.position, must_sync))
    }

    /// Returns whether this node commits any of the entries alone.
    fn follow(&mut self, entries: &[Entry]) -> bool {
        entries.iter().fold(false, |any, entry| {
            if let EntryPayload::Membership(members) = &entry.payload {
                self.is_alone = members.voter_ids().eq([self.me]);
            }
            any || self.is_alone
        })
    }

    /// A crash before this returns leaves the last mark, and nothing past that has been confirmed.
    pub fn write(&self, (position, must_sync): (Position, bool)) -> io::Result<()> {
        let mut bytes = [0; POSITION_BYTES];
        postcard::to_slice(&position, &mut bytes).map_err(io::Error::other)?;
        let bytes = [&bytes[..], &xxh3_64(&bytes).to_le_bytes(), &*BOOT].concat();
        let sync = |()| if must_sync { self.file.sync_data() } else { Ok(()) };
        match self.file.write_all_at(&bytes, 0).and_then(sync) {
            // Making room takes the catalog. An earlier mark is still true.
            Err(error) if super::file::is_full(&error) => {
                tracing::warn!("the node's own folder is full, so an old disk could go unnoticed");
                Ok(())
            }
            written => written,
        }
    }
}

/// How far a node's log may ever have reached, if its disk has `log` now.
pub fn held(log: Position, marked: Option<Position>, is_exact: bool) -> Position {
    match marked {
        Some(marked) if is_exact => marked.max(log),
        _ if log == Position::default() || Some(log) < marked => Position::UNKNOWN,
        _ => log,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_that_finds_no_room_does_not_stop_the_catalog() {
        let file = File::options().write(true).open("/dev/full").unwrap();
        let position = Position::default();
        Mark { file, me: 1, is_alone: true, position }.write((position, true)).unwrap();
    }
}
