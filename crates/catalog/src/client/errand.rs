//! A run of transactions that belong to one piece of work, and share what they have read.
//!
//! Its transactions that write are strictly serializable like any, since their commits check all that they
//! read. One that only reads sees a state that existed, and that is no older than
//!
//! - the errand's start, or the last call of [`Catalog::catch_up`](super::Catalog::catch_up), and
//! - whatever the errand has read, written or waited for before.
//!
//! So it is like a read that was made earlier, by a node that then paused. It needs no round of heartbeats.
//! It will not do after news from outside the catalog, such as a host's answer, if the order of the two
//! matters. See journal/errands.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::protocol::{Page, Query, Row};

/// Transactions that follow a read so closely go on from it. Only how soon they see others' changes rests on this.
const VIEW_TIME: Duration = Duration::from_millis(20);
/// A record is refreshed with every read until this many reads have gone without it.
const UNUSED_READS_MAX: u64 = 12;
const ROWS_MAX: usize = 256;

pub struct Errand(Mutex<State>);

#[derive(Default)]
struct State {
    /// The leader has confirmed a read since the errand began or was told to catch up.
    is_confirmed: bool,
    /// The revision of the last read, and when it came, unless something later is known.
    view: Option<(u64, Instant)>,
    /// Rises when something later becomes known, so that a read which is under way then counts for nothing.
    era: u64,
    /// The highest revision that it has read at.
    latest: u64,
    reads: u64,
    rows: BTreeMap<String, Known>,
    /// Whole lists, by prefix.
    lists: BTreeMap<String, Page>,
}

#[derive(Default)]
struct Known {
    row: Option<Row>,
    /// The revision at which it was last seen to be so.
    at: Option<u64>,
    /// The count of reads when a transaction last asked for it.
    used: u64,
}

impl State {
    fn recall<'a>(
        &mut self,
        revision: u64,
        keys: impl IntoIterator<Item = &'a String>,
    ) -> Option<Vec<(String, Row)>> {
        let mut rows = Vec::new();
        for key in keys {
            let known = self.rows.get_mut(key).filter(|known| known.at == Some(revision))?;
            known.used = self.reads;
            rows.extend(known.row.clone().map(|row| (key.clone(), row)));
        }
        Some(rows)
    }
}

/// A read that the leader must answer.
pub struct Ask {
    pub query: Query,
    /// For each key, the row that the errand has of it.
    held: Vec<Option<Row>>,
    pub is_confirmed: bool,
    era: u64,
}

impl Ask {
    pub fn versions(&self) -> Vec<Option<u64>> {
        self.held.iter().map(|row| Some(row.as_ref()?.version)).collect()
    }
}

impl Errand {
    pub fn new(is_confirmed: bool) -> Self {
        Self(Mutex::new(State { is_confirmed, ..State::default() }))
    }

    /// The revision that a transaction may begin at without asking.
    pub fn view(&self) -> Option<u64> {
        self.0.lock().view.filter(|(_, came)| came.elapsed() < VIEW_TIME).map(|view| view.0)
    }

    /// For when the client has heard of a later revision that the errand must see.
    pub fn move_on(&self) {
        let mut state = self.0.lock();
        (state.view, state.era) = (None, state.era + 1);
    }

    pub fn catch_up(&self) {
        let mut state = self.0.lock();
        (state.view, state.era, state.is_confirmed) = (None, state.era + 1, false);
    }

    /// Has the next read bring this record too.
    pub fn expect(&self, path: String) {
        let state = &mut *self.0.lock();
        state.rows.entry(path).or_default().used = state.reads;
    }

    /// Those of these records that exist at the revision, if that is known of them all.
    pub fn recall(&self, revision: u64, keys: &BTreeSet<String>) -> Option<Vec<(String, Row)>> {
        self.0.lock().recall(revision, keys)
    }

    /// The answer at revision `at`, or else what to ask. That includes all that has been in use lately.
    pub fn look_up(&self, at: Option<u64>, query: &Query) -> Result<Page, Ask> {
        let state = &mut *self.0.lock();
        let (is_confirmed, era, reads) = (state.is_confirmed, state.era, state.reads);
        let as_it_is = || Ask { query: query.clone(), held: Vec::new(), is_confirmed, era };
        let keys = match query {
            Query::Keys(keys) if keys.len() <= ROWS_MAX / 2 => keys,
            Query::Prefix { prefix, after: None } => {
                let list = state.lists.get(prefix).filter(|page| Some(page.revision) == at);
                return list.cloned().ok_or_else(as_it_is);
            }
            _ => return Err(as_it_is()),
        };
        let is_full = state.rows.len() + keys.len() > ROWS_MAX;
        state.rows.retain(|_, known| !is_full && reads - known.used < UNUSED_READS_MAX);
        keys.iter().for_each(|key| state.rows.entry(key.clone()).or_default().used = reads);
        if let Some(revision) = at
            && let Some(rows) = state.recall(revision, keys)
        {
            return Ok(Page { revision, rows, more: false });
        }
        let is_due = |(key, known): &(&String, &Known)| {
            at.is_none() || known.at < at || keys.binary_search(key).is_ok()
        };
        let due = state.rows.iter().filter(is_due);
        let (keys, held) = due.map(|(key, known)| (key.clone(), known.row.clone())).unzip();
        state.reads += u64::from(at.is_none());
        Err(Ask { query: Query::Keys(keys), held, is_confirmed, era })
    }

    /// Takes in the leader's answer to a read at revision `at`, and returns the part of it that answers `wanted`.
    /// `None` if that did not fit in the page beside the rest.
    pub fn take(&self, at: Option<u64>, ask: Ask, page: Page, wanted: &Query) -> Option<Page> {
        let (state, revision) = (&mut *self.0.lock(), page.revision);
        state.latest = state.latest.max(revision);
        state.view.take_if(|view| view.0 < state.latest);
        if at.is_none() && ask.era == state.era && revision == state.latest {
            (state.view, state.is_confirmed) = (Some((revision, Instant::now())), true);
        }
        match (ask.query, wanted) {
            (Query::Keys(keys), Query::Keys(wanted)) if !ask.held.is_empty() => {
                if page.more {
                    state.rows.clear();
                    return None;
                }
                let (mut sent, mut rows) = (page.rows.into_iter().peekable(), Vec::new());
                for (key, held) in keys.into_iter().zip(ask.held) {
                    let sent = sent.next_if(|(other, _)| *other == key).map(|(_, row)| row);
                    let row =
                        sent.map(|it| held.filter(|held| held.version == it.version).unwrap_or(it));
                    if let Some(known) =
                        state.rows.get_mut(&key).filter(|it| it.at <= Some(revision))
                    {
                        (known.row, known.at) = (row.clone(), Some(revision));
                    }
                    rows.extend(
                        row.filter(|_| wanted.binary_search(&key).is_ok()).map(|row| (key, row)),
                    );
                }
                Some(Page { revision, rows, more: false })
            }
            (Query::Prefix { prefix, after: None }, _)
                if page.rows.len() <= ROWS_MAX && !page.more =>
            {
                state.lists.retain(|_, list| list.revision >= revision);
                state.lists.insert(prefix, page.clone());
                Some(page)
            }
            _ => Some(page),
        }
    }
}
