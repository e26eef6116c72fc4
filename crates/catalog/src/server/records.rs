//! The replicated state: rows, the fate of recent transactions, and a little history. No I/O.
//!
//! Rows and fates are the same on every voter. History is local, and only serves reads.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::listings::Listings;
use super::packed::Packed;
use crate::protocol::{Commit, Delta, Expired, Outcome, PAGE_BYTES, Page, Query, Row};

/// Past this many transactions, a late copy of an old one is refused instead of recognised.
/// Every voter must use the same value.
const FATES_MAX: usize = 1 << 16;
/// Past either of these, the oldest history goes, and readers that needed it start again.
const HISTORY_CHANGES_MAX: usize = 1 << 16;
const HISTORY_BYTES_MAX: usize = 32 << 20;

/// Up to this many changes are scanned. Past it, looking up the prefix is cheaper.
const HISTORY_SCAN_MAX: usize = if cfg!(test) { 8 } else { 512 };

pub type Key = Arc<str>;

/// A [`Row`] as a voter holds it. The two are encoded alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    pub version: u64,
    pub value: Packed,
}

impl Stored {
    pub fn new(version: u64, value: Bytes) -> Self {
        Self { version, value: Packed::new(value) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fates {
    /// Transaction id, revision and outcome, oldest first.
    recent: VecDeque<([u8; 16], u64, Outcome)>,
    /// Transactions up to this revision are no longer listed.
    forgotten: u64,
}

impl Fates {
    /// Refuses every transaction that began before `revision`.
    pub fn forgotten_before(revision: u64) -> Self {
        Self { recent: VecDeque::new(), forgotten: revision }
    }
}

struct Change {
    revision: u64,
    key: Key,
    before: Option<Stored>,
}

#[derive(Default)]
pub struct Records {
    revision: u64,
    rows: BTreeMap<Key, Stored>,
    bytes: usize,
    fates: Fates,
    fate_by_id: HashMap<[u8; 16], Outcome>,
    history: VecDeque<Change>,
    /// The last revision in history to change or delete each key.
    last_changed: BTreeMap<Key, u64>,
    history_bytes: usize,
    /// The oldest revision that history can rebuild.
    history_start: u64,
    unsaved: BTreeSet<Key>,
    pub listings: Listings,
}

/// In memory.
fn size(key: &str, row: Option<&Stored>) -> usize {
    row.map_or(0, |row| key.len() + row.value.held_len())
}

fn size_to_send(key: &str, row: Option<&Stored>) -> usize {
    key.len() + row.map_or(0, |row| row.value.plain_len())
}

impl Records {
    pub fn new(revision: u64, rows: Vec<(Key, Stored)>, fates: Fates) -> Self {
        Self {
            revision,
            bytes: rows.iter().map(|(key, row)| size(key, Some(row))).sum(),
            rows: rows.into_iter().collect(),
            fate_by_id: fates.recent.iter().map(|&(id, _, outcome)| (id, outcome)).collect(),
            fates,
            history_start: revision,
            ..Self::default()
        }
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn rows(&self) -> &BTreeMap<Key, Stored> {
        &self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn fates(&self) -> &Fates {
        &self.fates
    }

    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a Key, &'a Stored)> {
        self.rows
            .range::<str, _>((Included(prefix), Unbounded))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// The rows changed since the last call.
    pub fn take_unsaved(&mut self) -> Vec<(Key, Option<Stored>)> {
        let keys = std::mem::take(&mut self.unsaved);
        keys.into_iter().map(|key| (key.clone(), self.rows.get(&key).cloned())).collect()
    }

    /// Passes over an entry that holds no transaction.
    pub fn skip(&mut self, revision: u64) {
        self.revision = revision;
    }

    pub fn apply(
        &mut self,
        revision: u64,
        commit: Commit,
        mut changed: impl FnMut(&str),
    ) -> Outcome {
        self.revision = revision;
        let id = commit.id.to_le_bytes();
        if commit.writes.is_empty() {
            return Outcome::Applied;
        }
        if let Some(&outcome) = self.fate_by_id.get(&id) {
            return outcome;
        }
        if commit.base < self.fates.forgotten {
            return Outcome::Forgotten;
        }
        // A conflict is remembered too: a key that was absent, and is absent again, would let a
        // late copy through after the client had run the transaction anew.
        let outcome = if self.unchanged(&commit) { Outcome::Applied } else { Outcome::Conflict };
        self.remember(id, outcome);
        if outcome == Outcome::Applied {
            for (key, value) in commit.writes {
                changed(&key);
                self.write(key.into(), value.map(|value| Stored::new(revision, value)));
            }
        }
        outcome
    }

    fn unchanged(&self, commit: &Commit) -> bool {
        let key_holds = |(key, version): &(String, _)| {
            self.rows.get(key.as_str()).map(|row| row.version) == *version
        };
        // With nothing newer than the read, the same count means that nothing was deleted either.
        let prefix_holds = |(prefix, count): &(String, u64)| {
            let old_rows = self
                .under(prefix)
                .try_fold(0, |n, (_, row)| (row.version <= commit.base).then_some(n + 1));
            old_rows == Some(*count)
        };
        commit.keys.iter().all(key_holds) && commit.prefixes.iter().all(prefix_holds)
    }

    fn remember(&mut self, id: [u8; 16], outcome: Outcome) {
        self.fate_by_id.insert(id, outcome);
        self.fates.recent.push_back((id, self.revision, outcome));
        if self.fates.recent.len() > FATES_MAX
            && let Some((id, revision, _)) = self.fates.recent.pop_front()
        {
            self.fate_by_id.remove(&id);
            self.fates.forgotten = revision;
        }
    }

    fn write(&mut self, key: Key, row: Option<Stored>) {
        self.bytes += size(&key, row.as_ref());
        let before = match row {
            Some(row) => self.rows.insert(key.clone(), row),
            None => self.rows.remove(&key),
        };
        self.bytes -= size(&key, before.as_ref());
        self.history_bytes += size(&key, before.as_ref());
        self.unsaved.insert(key.clone());
        self.last_changed.insert(key.clone(), self.revision);
        self.history.push_back(Change { revision: self.revision, key, before });
        while (self.history.len() > HISTORY_CHANGES_MAX || self.history_bytes > HISTORY_BYTES_MAX)
            && let Some(oldest) = self.history.pop_front()
        {
            self.history_bytes -= size(&oldest.key, oldest.before.as_ref());
            self.history_start = oldest.revision;
            if self.last_changed.get(&oldest.key) == Some(&oldest.revision) {
                self.last_changed.remove(&oldest.key);
            }
        }
    }

    /// What each wanted key that has changed since `revision` held at that revision.
    fn undo(
        &self,
        revision: u64,
        wanted: impl Fn(&str) -> bool,
    ) -> Result<BTreeMap<&Key, Option<&Stored>>, Expired> {
        if revision < self.history_start {
            return Err(Expired);
        }
        let mut before = BTreeMap::new();
        for change in self.history.iter().rev().take_while(|change| change.revision > revision) {
            if wanted(&change.key) {
                before.insert(&change.key, change.before.as_ref());
            }
        }
        Ok(before)
    }

    pub fn read(&mut self, revision: u64, query: &Query) -> Result<Page, Expired> {
        match query {
            Query::Keys(keys) => {
                let before = self
                    .undo(revision, |key| keys.binary_search_by(|k| k.as_str().cmp(key)).is_ok())?;
                let before: BTreeMap<_, _> =
                    before.into_iter().map(|(key, row)| (&**key, row)).collect();
                let row =
                    |key: &str| before.get(key).copied().unwrap_or_else(|| self.rows.get(key));
                Ok(page(revision, keys.iter().filter_map(|key| Some((key.as_str(), row(key)?)))))
            }
            Query::Prefix { prefix, after } => {
                let first = |rows: &[(Key, Stored)]| {
                    page(revision, rows.iter().map(|(key, row)| (&**key, row)))
                };
                if let Some(rest) = self.listings.rest(revision, prefix, after.as_deref()) {
                    return Ok(first(rest));
                }
                let rows = self.list(revision, prefix)?;
                let page = first(
                    &rows[rows.partition_point(|(key, _)| Some(&**key) <= after.as_deref())..],
                );
                if page.more {
                    self.listings.keep(revision, prefix, rows);
                }
                Ok(page)
            }
        }
    }

    /// Every row that was under `prefix` at `revision`, in key order.
    fn list(&self, revision: u64, prefix: &str) -> Result<Vec<(Key, Stored)>, Expired> {
        let before = self.undo(revision, |key| key.starts_with(prefix))?;
        let kept = self.under(prefix).filter(|(key, _)| !before.contains_key(key));
        let undone = before.iter().filter_map(|(key, row)| Some((*key, (*row)?)));
        let mut rows =
            Vec::from_iter(kept.chain(undone).map(|(key, row)| (key.clone(), row.clone())));
        // Two sorted runs, which this sort merges in one pass.
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(rows)
    }

    /// After a failover every node's polls arrive at once with old revisions, so the cost must not
    /// follow the length of history.
    fn changed(&self, after: u64, prefix: &str) -> Result<Vec<&str>, Expired> {
        let since =
            self.history.len() - self.history.partition_point(|change| change.revision <= after);
        if since <= HISTORY_SCAN_MAX || after < self.history_start {
            return Ok(self
                .undo(after, |key| key.starts_with(prefix))?
                .into_keys()
                .map(|key| &**key)
                .collect());
        }
        let from = self.last_changed.range::<str, _>((Included(prefix), Unbounded));
        let under = from.take_while(|(key, _)| key.starts_with(prefix));
        Ok(under.filter(|(_, revision)| **revision > after).map(|(key, _)| &**key).collect())
    }

    /// A delta too large for one reply also counts as expired: reading afresh comes in pages.
    pub fn delta(&self, after: u64, prefix: &str) -> Result<Delta, Expired> {
        let changed = self.changed(after, prefix)?;
        if changed.iter().map(|key| size_to_send(key, self.rows.get(*key))).sum::<usize>()
            > PAGE_BYTES
        {
            return Err(Expired);
        }
        let latest = |key: &str| (key.to_owned(), self.rows.get(key).map(|row| row.value.plain()));
        Ok(Delta { revision: self.revision, changes: changed.into_iter().map(latest).collect() })
    }
}

fn page<'a>(revision: u64, rows: impl Iterator<Item = (&'a str, &'a Stored)>) -> Page {
    let mut page = Page { revision, rows: Vec::new(), more: false };
    let mut bytes = 0;
    for (key, row) in rows {
        if bytes > PAGE_BYTES {
            page.more = true;
            break;
        }
        bytes += size_to_send(key, Some(row));
        page.rows.push((key.to_owned(), Row { version: row.version, value: row.value.plain() }));
    }
    page
}
