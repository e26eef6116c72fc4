//! How far a lone voter's log has come, kept outside its data folder.
//!
//! Other voters tell one that returns with an old disk what it has forgotten. A lone voter has
//! nobody to ask, so it writes this mark before it confirms anything, and does not serve while every
//! log that it knows of is behind the mark.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use openraft::EntryPayload;
use xxhash_rust::xxh3::xxh3_64;

use super::disk::{Contents, Update};
use super::recovery::Position;
use super::types::{Entry, Id, position_of};

/// The file is a [`Position`] (postcard) padded to this length, and an XXH3 of that.
const POSITION_BYTES: usize = 32;

pub const BEHIND_THE_MARK: &str = "this node's catalog lacks changes that it confirmed as the only \
    voter; mount its latest disk, or restore the catalog from a backup";

pub struct Mark {
    file: File,
    me: Id,
    /// Whether the log so far makes this node the only voter.
    is_alone: bool,
}

impl Mark {
    /// Also returns the position that was marked last. A damaged mark says nothing.
    pub fn open(path: &Path, me: Id, contents: &Contents) -> io::Result<(Self, Position)> {
        let file = super::file::open(path)?;
        let mut bytes = [0; POSITION_BYTES + 8];
        let was_read = file.read_exact_at(&mut bytes, 0).is_ok();
        let (position, sum) = bytes.split_at(POSITION_BYTES);
        let is_sound = was_read && sum == xxh3_64(position).to_le_bytes();
        let marked = postcard::from_bytes(position).ok().filter(|_| is_sound);
        let is_alone = contents.image.head.membership.voter_ids().eq([me]);
        let mut mark = Self { file, me, is_alone };
        mark.follow(&contents.log);
        if let Some(folder) = std::path::absolute(path)?.parent() {
            File::open(folder)?.sync_all()?;
        }
        Ok((mark, marked.unwrap_or_default()))
    }

    /// The position to [write](Self::write) once `updates` are durable.
    pub fn due_after(&mut self, updates: &[Update]) -> Option<Position> {
        updates.iter().fold(None, |due, update| match update {
            Update::Append(entries) => self.follow(entries).or(due),
            // Only a follower's log is cut or replaced.
            Update::TruncateFrom(_) | Update::Replace(_) => {
                self.is_alone = false;
                None
            }
            Update::Vote(_) | Update::Purge(_) | Update::Checkpoint(..) => due,
        })
    }

    /// Returns the last of the entries that this node commits alone.
    fn follow(&mut self, entries: &[Entry]) -> Option<Position> {
        entries.iter().fold(None, |last, entry| {
            if let EntryPayload::Membership(members) = &entry.payload {
                self.is_alone = members.voter_ids().eq([self.me]);
            }
            self.is_alone.then(|| position_of(Some(&entry.log_id))).or(last)
        })
    }

    /// A crash before this returns leaves the last mark, and nothing past that has been confirmed.
    pub fn write(&self, position: Position) -> io::Result<()> {
        let mut bytes = [0; POSITION_BYTES];
        postcard::to_slice(&position, &mut bytes).map_err(io::Error::other)?;
        let bytes = [&bytes[..], &xxh3_64(&bytes).to_le_bytes()].concat();
        match self.file.write_all_at(&bytes, 0).and_then(|()| self.file.sync_data()) {
            // Making room takes the catalog. An earlier mark is still true.
            Err(error) if super::file::is_full(&error) => {
                tracing::warn!("the node's own folder is full, so an old disk could go unnoticed");
                Ok(())
            }
            written => written,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_that_finds_no_room_does_not_stop_the_catalog() {
        let file = File::options().write(true).open("/dev/full").unwrap();
        Mark { file, me: 1, is_alone: true }.write(Position::default()).unwrap();
    }
}
