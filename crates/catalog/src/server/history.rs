//! What a voter knows of the rows' past. It is local, and only serves reads. No I/O.
//!
//! Each row points to the change that made it, which holds what was there before. So a look into the
//! past costs only that row's own changes, and a row that has not changed needs no history at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::records::{Key, Rows, Stored, size};
use crate::protocol::Expired;
use crate::record::under;

/// Past either of these, the oldest changes go, and readers that needed their rows start again.
const CHANGES_MAX: usize = 1 << 16;
const BYTES_MAX: usize = 32 << 20;
/// Up to this many changes are scanned with no look at the prefix first.
const SCAN_MAX: usize = if cfg!(test) { 4 } else { 64 };

/// Of a key that has no row.
#[derive(Clone, Copy)]
struct Absence {
    since: u64,
    /// As [`Stored::change`].
    change: u64,
}

struct Change {
    revision: u64,
    key: Key,
    before: Result<Stored, Absence>,
}

pub struct History {
    /// Of changes, and of deletions.
    pub length_max: usize,
    changes: VecDeque<Change>,
    /// The number of the first of them.
    first: u64,
    bytes: usize,
    /// `changes` has every one after this revision.
    start: u64,
    deleted: BTreeMap<Key, Absence>,
    /// Each with the number of its change, oldest first.
    deletions: VecDeque<(Key, u64)>,
    /// `deleted` has every key under each of these prefixes that went after the revision.
    horizons: BTreeMap<String, u64>,
}

fn table_of(key: &str) -> &str {
    key.find('/').map_or("", |slash| &key[..=slash])
}

impl History {
    pub fn starting_at(start: u64) -> Self {
        let (changes, deleted, deletions) = Default::default();
        let (length_max, horizons) = (CHANGES_MAX, [(String::new(), start)].into());
        Self { length_max, changes, first: 1, bytes: 0, start, deleted, deletions, horizons }
    }

    pub fn next_change(&self) -> u64 {
        self.first + self.changes.len() as u64
    }

    pub fn note(&mut self, revision: u64, key: Key, before: Option<Stored>, is_deleted: bool) {
        self.bytes += size(&key, before.as_ref());
        let before = before.ok_or_else(|| self.deleted.remove(&key).unwrap_or(self.horizon(&key)));
        if is_deleted {
            let change = self.next_change();
            self.deleted.insert(key.clone(), Absence { since: revision, change });
            self.deletions.push_back((key.clone(), change));
        }
        self.changes.push_back(Change { revision, key, before });
        while (self.changes.len() > self.length_max || self.bytes > BYTES_MAX)
            && let Some(oldest) = self.changes.pop_front()
        {
            self.bytes -= size(&oldest.key, oldest.before.as_ref().ok());
            (self.first, self.start) = (self.first + 1, oldest.revision);
        }
        if self.deletions.len() > self.length_max
            && let Some((key, change)) = self.deletions.pop_front()
            && let Some(absence) = self.deleted.get(&key).filter(|it| it.change == change)
        {
            self.horizons.insert(table_of(&key).into(), absence.since);
            self.deleted.remove(&key);
        }
    }

    /// What is known of the keys under `prefix` that have no row, and no deletion on record.
    fn horizon(&self, prefix: &str) -> Absence {
        let around = ["", table_of(prefix)].into_iter().filter_map(|it| self.horizons.get(it));
        let within = under(&self.horizons, prefix).map(|(_, since)| since);
        Absence { since: around.chain(within).copied().max().unwrap_or(0), change: 0 }
    }

    /// The row that `key` had at `revision`, given the one that it has `now`.
    pub fn row_at<'a>(
        &'a self,
        revision: u64,
        key: &str,
        now: Option<&'a Stored>,
    ) -> Result<Option<&'a Stored>, Expired> {
        let absence = || self.deleted.get(key).copied().unwrap_or_else(|| self.horizon(key));
        let mut then = now.ok_or_else(absence);
        loop {
            let (since, change) = match then {
                Ok(row) => (row.version, row.change),
                Err(absence) => (absence.since, absence.change),
            };
            if since <= revision {
                return Ok(then.ok());
            }
            let at = change.checked_sub(self.first).ok_or(Expired)?;
            then = self.changes[at as usize].before.as_ref().map_err(|absence| *absence);
        }
    }

    /// The keys under `prefix` that have changed since `after`, in order. It costs the changes since
    /// then or the keys under the prefix, whichever are fewer: after a failover, every node's polls
    /// arrive at once with old revisions.
    pub fn changed<'a>(
        &'a self,
        after: u64,
        prefix: &'a str,
        rows: &'a Rows,
    ) -> Result<BTreeSet<&'a Key>, Expired> {
        let since = self.changes.range(self.changes.partition_point(|it| it.revision <= after)..);
        let keys = || {
            let deleted = under(&self.deleted, prefix).map(|(key, it)| (key, it.since));
            under(rows, prefix).map(|(key, row)| (key, row.version)).chain(deleted)
        };
        if after >= self.start && (since.len() <= SCAN_MAX || keys().nth(since.len()).is_some()) {
            Ok(since.map(|change| &change.key).filter(|key| key.starts_with(prefix)).collect())
        } else if after >= self.horizon(prefix).since {
            Ok(keys().filter(|(_, changed)| *changed > after).map(|(key, _)| key).collect())
        } else {
            Err(Expired)
        }
    }
}
