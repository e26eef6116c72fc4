//! A list that is read again and again, at the cost of its changes.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::Mutex;

use super::Catalog;
use super::mirror::{Batch, load};
use super::route::Route;
use super::window::apart;
use crate::protocol::{Refresh, Turn};
use crate::record::{decode, key_of, path};
use crate::{CatalogError, Priority, Record};

type Records<R> = Arc<BTreeMap<String, Arc<R>>>;

/// See [`Catalog::kept`]. Clones share one copy.
pub struct Kept<R>(Catalog, Arc<Shared<R>>);

struct Shared<R> {
    rounds_begun: AtomicU64,
    copy: Mutex<Held<R>>,
}

struct Held<R> {
    prefix: String,
    revision: Option<u64>,
    records: Records<R>,
    unreadable: BTreeMap<String, CatalogError>,
    /// The number and result of the last round that ended.
    round: (u64, Result<(), CatalogError>),
}

impl<R> Clone for Kept<R> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl Catalog {
    /// A copy of the records under `prefix` that is brought up to date whenever it is read. Does no I/O.
    pub fn kept<R: Record>(&self, prefix: &str) -> Kept<R> {
        let (revision, records, unreadable, rounds_begun) = Default::default();
        let copy =
            Held { prefix: path::<R>(prefix), revision, records, unreadable, round: (0, Ok(())) };
        Kept(self.clone(), Arc::new(Shared { rounds_begun, copy: Mutex::new(copy) }))
    }

    /// [`Kept::now`] for a whole table. This client and its clones keep one copy, from now on.
    pub async fn table<R: Record + Send + Sync + 'static>(
        &self,
    ) -> Result<Records<R>, CatalogError> {
        let new = || self.kept::<R>("").1 as _;
        let shared = self.route.tables.lock().entry(TypeId::of::<R>()).or_insert_with(new).clone();
        Kept(self.clone(), shared.downcast().expect("it is filed under its type")).now().await
    }
}

impl<R: Record + Send + Sync + 'static> Kept<R> {
    /// As [`Catalog::list`]. Callers that wait together share a round trip.
    pub async fn now(&self) -> Result<Records<R>, CatalogError> {
        let (route, priority, shared) = (self.0.route.clone(), self.0.priority(), self.1.clone());
        apart(async move {
            let begun_before = shared.rounds_begun.load(SeqCst);
            let mut copy = shared.copy.lock().await;
            if copy.round.0 <= begun_before {
                let number = shared.rounds_begun.fetch_add(1, SeqCst) + 1;
                let result = copy.refresh(&route, priority).await;
                // A failure does for all who are waiting by now, so that none waits for two.
                let next = || shared.rounds_begun.fetch_add(1, SeqCst) + 1;
                copy.round = (if result.is_ok() { number } else { next() }, result);
            }
            copy.round.1.clone()?;
            copy.unreadable.values().next().cloned().map_or(Ok(copy.records.clone()), Err)
        })
        .await
    }
}

impl<R: Record> Held<R> {
    async fn refresh(
        &mut self,
        route: &Arc<Route>,
        priority: Priority,
    ) -> Result<(), CatalogError> {
        let (turn, mut delta) = (Turn { priority, has_begun: false }, None);
        if let Some(after) = self.revision {
            let request = Refresh { turn, prefix: self.prefix.clone(), after };
            delta = route.visit(turn, 1).await?.send(&request).await?.ok();
        }
        let (revision, Batch { whole, changes }) = match delta {
            Some(delta) => (Some(delta.revision), Batch { whole: false, changes: delta.changes }),
            None => load(route, priority, &self.prefix).await?,
        };
        self.revision = revision;
        if whole {
            (self.records, self.unreadable) = Default::default();
        }
        for (path, value) in changes {
            let records = Arc::make_mut(&mut self.records);
            self.unreadable.remove(&path);
            match value.map(|value| decode(&path, &value)) {
                None => drop(records.remove(&key_of::<R>(&path))),
                Some(Ok(record)) => drop(records.insert(key_of::<R>(&path), Arc::new(record))),
                Some(Err(error)) => drop(self.unreadable.insert(path, error)),
            }
        }
        Ok(())
    }
}
