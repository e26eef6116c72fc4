//! The replicated state: rows and the fates of transactions, with a little history. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::fates::Fates;
use super::history::History;
use super::listings::Listings;
use super::packed::Packed;
use crate::protocol::{Commit, Delta, Expired, Outcome, PAGE_BYTES, Page, Query, Row};
use crate::record::under;

/// A larger delta counts as expired: reading afresh comes in pages.
const DELTA_BYTES_MAX: usize = 4 * PAGE_BYTES;

pub type Key = Arc<str>;
pub type Rows = BTreeMap<Key, Stored>;

/// A [`Row`] as a voter holds it. The two are encoded alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    pub version: u64,
    pub value: Packed,
    /// The number in [`History`] of the change that made it, or 0 if it is from before that began.
    #[serde(skip)]
    pub change: u64,
}

impl Stored {
    pub fn new(version: u64, value: Packed) -> Self {
        Self { version, value, change: 0 }
    }

    /// As a voter's file has it: the version, the bytes, and their plain length only if they are compressed.
    pub fn to_file(&self) -> postcard::Result<Vec<u8>> {
        match self.value.parts() {
            (bytes, None) => postcard::to_stdvec(&(self.version, bytes)),
            (bytes, Some(plain_len)) => postcard::to_stdvec(&(self.version, bytes, plain_len)),
        }
    }

    pub fn from_file(row: &[u8]) -> postcard::Result<Self> {
        let ((version, bytes), rest) = postcard::take_from_bytes(row)?;
        let plain_len = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        let value = Packed::from_parts(bytes, plain_len);
        Ok(Self::new(version, value.ok_or(postcard::Error::DeserializeBadEncoding)?))
    }
}

pub struct Records {
    revision: u64,
    rows: Rows,
    bytes: usize,
    fates: Fates,
    pub history: History,
    unsaved: BTreeSet<Key>,
    pub listings: Listings,
}

/// In memory.
pub fn size(key: &str, row: Option<&Stored>) -> usize {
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
            fates,
            history: History::starting_at(revision),
            unsaved: BTreeSet::new(),
            listings: Listings::default(),
        }
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn fates(&self) -> &Fates {
        &self.fates
    }

    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a Key, &'a Stored)> {
        under(&self.rows, prefix)
    }

    /// The rows changed since the last call.
    pub fn take_unsaved(&mut self) -> Vec<(Key, Option<Stored>)> {
        let keys = std::mem::take(&mut self.unsaved);
        keys.into_iter().map(|key| (key.clone(), self.rows.get(&key).cloned())).collect()
    }

    /// Moves on to the next entry of the log. Its transactions all have this revision.
    pub fn advance(&mut self, revision: u64) {
        self.revision = revision;
    }

    /// What became of an earlier copy, if there may have been one.
    pub fn fate_of(&self, commit: &Commit) -> Option<Outcome> {
        self.fates.of(commit.origin?, commit.base)
    }

    pub fn apply(&mut self, commit: &Commit, mut changed: impl FnMut(&str)) -> Outcome {
        if let Some(outcome) = self.fate_of(commit) {
            return outcome;
        }
        let outcome = if self.unchanged(commit) { Outcome::Applied } else { Outcome::Conflict };
        if let Some(origin) = commit.origin {
            self.fates.remember(origin, self.revision, outcome);
        }
        for (key, value) in commit.writes.iter().filter(|_| outcome == Outcome::Applied) {
            changed(key);
            self.write(key.as_str().into(), value.clone());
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

    fn write(&mut self, key: Key, value: Option<Bytes>) {
        let (version, change, is_deleted) =
            (self.revision, self.history.next_change(), value.is_none());
        let row = value.map(|value| Stored { version, value: Packed::new(value), change });
        self.bytes += size(&key, row.as_ref());
        let before = match row {
            Some(row) => self.rows.insert(key.clone(), row),
            None => self.rows.remove(&key),
        };
        if before.is_some() || !is_deleted {
            self.bytes -= size(&key, before.as_ref());
            self.unsaved.insert(key.clone());
            self.history.note(version, key, before, is_deleted);
        }
    }

    pub fn read(&mut self, revision: u64, query: &Query) -> Result<Page<Stored>, Expired> {
        match query {
            Query::Keys(keys) => {
                let mut rows = Vec::new();
                for key in keys.iter().map(String::as_str) {
                    let row = self.history.row_at(revision, key, self.rows.get(key))?;
                    rows.extend(row.map(|row| (key, row)));
                }
                Ok(page(revision, rows.into_iter()))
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
        let changed = self.history.changed(revision, prefix, &self.rows)?.into_iter();
        let deleted = changed.filter(|key| !self.rows.contains_key(*key)).map(|key| (key, None));
        let mut rows = Vec::new();
        for (key, now) in self.under(prefix).map(|(key, row)| (key, Some(row))).chain(deleted) {
            let row = self.history.row_at(revision, key, now)?;
            rows.extend(row.map(|row| (key.clone(), row.clone())));
        }
        // Two sorted runs, which this sort merges in one pass.
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(rows)
    }

    pub fn delta(&self, after: u64, prefix: &str) -> Result<Delta<Packed>, Expired> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for key in self.history.changed(after, prefix, &self.rows)? {
            let row = self.rows.get(key);
            bytes += size_to_send(key, row);
            if bytes > DELTA_BYTES_MAX {
                return Err(Expired);
            }
            changes.push((key.to_string(), row.map(|row| row.value.clone())));
        }
        Ok(Delta { revision: self.revision, changes })
    }
}

fn page<'a>(revision: u64, rows: impl Iterator<Item = (&'a str, &'a Stored)>) -> Page<Stored> {
    let mut page = Page { revision, rows: Vec::new(), more: false };
    let mut bytes = 0;
    for (key, row) in rows {
        if bytes > PAGE_BYTES {
            page.more = true;
            break;
        }
        bytes += size_to_send(key, Some(row));
        page.rows.push((key.to_owned(), row.clone()));
    }
    page
}

/// Unpacking is most of a large read's work, so it is done without the records' lock.
impl Page<Stored> {
    pub fn unpack(self) -> Page {
        let plain =
            |(key, Stored { version, value, .. })| (key, Row { version, value: value.plain() });
        Page {
            revision: self.revision,
            rows: self.rows.into_iter().map(plain).collect(),
            more: self.more,
        }
    }
}

impl Delta<Packed> {
    pub fn unpack(self) -> Delta {
        let changes = self.changes.into_iter().map(|(key, it)| (key, it.map(|it| it.plain())));
        Delta { revision: self.revision, changes: changes.collect() }
    }
}
