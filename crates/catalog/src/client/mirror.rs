//! Following changes through long polls that carry only what changed.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::watch;

use super::attempts::Reader;
use super::route::Route;
use super::transact;
use crate::protocol::{Expired, Priority, Watch};
use crate::record::{decode, key_of, path};
use crate::{CatalogError, Record};

/// A copy of some records, by key. See [`crate::Catalog::mirror`].
pub type Mirror<R> = watch::Receiver<Arc<BTreeMap<String, R>>>;

/// The changes under one prefix, in order.
struct Feed {
    route: Arc<Route>,
    priority: Priority,
    prefix: String,
    revision: Option<u64>,
}

pub struct Batch {
    /// These are all the rows, rather than the changed ones.
    pub whole: bool,
    pub changes: Vec<(String, Option<Bytes>)>,
}

impl Feed {
    #[rpc::boxed]
    async fn next(&mut self) -> Batch {
        while let Some(after) = self.revision {
            match self.route.poll(&Watch { prefix: self.prefix.clone(), after }).await {
                Ok(delta) => {
                    self.revision = Some(delta.revision);
                    self.route.saw_revision(delta.revision);
                    if !delta.changes.is_empty() {
                        return Batch { whole: false, changes: delta.changes };
                    }
                }
                Err(Expired) => self.revision = None,
            }
        }
        let prefix = &self.prefix;
        loop {
            match load(&self.route, self.priority, prefix).await {
                Ok((revision, batch)) => {
                    self.revision = revision;
                    return batch;
                }
                Err(error) => tracing::warn!(%error, prefix, "still waiting for the catalog"),
            }
        }
    }
}

/// All the rows under `prefix`, with their revision.
pub async fn load(
    route: &Arc<Route>,
    priority: Priority,
    prefix: &str,
) -> Result<(Option<u64>, Batch), CatalogError> {
    let load = |tx: super::Txn| async move {
        let rows = tx.list_paths(prefix).await?.into_iter();
        let changes = rows.map(|(path, value)| (path, Some(value))).collect();
        Ok((tx.revision(), Batch { whole: true, changes }))
    };
    transact(Reader { route, priority, groups: None, errand: None }, load).await
}

/// See [`crate::Catalog::changes`].
pub struct Changes<R>(Feed, PhantomData<fn() -> R>);

impl<R: Record> Changes<R> {
    pub(super) fn new(route: Arc<Route>, priority: Priority, prefix: &str) -> Self {
        Self(Feed { route, priority, prefix: path::<R>(prefix), revision: None }, PhantomData)
    }

    /// Waits for news, however long the catalog is away. Returns whether these are all the records, as
    /// they are at first, and the latest of each that changed, in key order. `None` is a deletion.
    /// Records that cannot be read are left out. Dropping the future loses nothing.
    pub async fn next(&mut self) -> (bool, Vec<(String, Option<R>)>) {
        let Batch { whole, changes } = self.0.next().await;
        (whole, changes.into_iter().filter_map(readable).collect())
    }
}

/// Passing an unreadable record on as `None` would look like a deletion, which readers act on.
fn readable<R: Record>((path, value): (String, Option<Bytes>)) -> Option<(String, Option<R>)> {
    let record = value.map(|value| decode(&path, &value)).transpose();
    let record = record.inspect_err(|error| tracing::error!(%error, "passing over a change"));
    Some((key_of::<R>(&path), record.ok()?))
}

pub async fn start<R>(route: Arc<Route>, priority: Priority, prefix: &str) -> Mirror<R>
where
    R: Record + Clone + Send + Sync + 'static,
{
    let mut feed = Feed { route, priority, prefix: path::<R>(prefix), revision: None };
    let mut records = BTreeMap::new();
    apply(&mut records, feed.next().await);
    let (sender, receiver) = watch::channel(Arc::new(records));
    tokio::spawn(async move {
        loop {
            tokio::select! {
                biased;
                () = sender.closed() => return,
                batch = feed.next() => sender.send_modify(|records| apply(Arc::make_mut(records), batch)),
            }
        }
    });
    receiver
}

fn apply<R: Record>(records: &mut BTreeMap<String, R>, batch: Batch) {
    if batch.whole {
        records.retain(|key, _| {
            let path = path::<R>(key);
            batch.changes.binary_search_by(|(other, _)| other.cmp(&path)).is_ok()
        });
    }
    for (key, record) in batch.changes.into_iter().filter_map(readable) {
        match record {
            Some(record) => records.insert(key, record),
            None => records.remove(&key),
        };
    }
}

pub async fn wait<R: Record>(
    reader: Reader<'_>,
    key: &str,
    mut done: impl FnMut(Option<&R>) -> bool,
) -> Result<Option<R>, CatalogError> {
    let (path, Reader { route, priority, errand, .. }) = (path::<R>(key), reader);
    let mut feed = Feed { route: route.clone(), priority, prefix: path.clone(), revision: None };
    let mut known = match errand {
        Some(_) => Box::pin(look(reader, &mut feed)).await,
        None => None,
    };
    loop {
        let batch = match known.take() {
            Some(batch) => batch,
            None => {
                let batch = feed.next().await;
                errand.inspect(|errand| errand.move_on());
                batch
            }
        };
        let value = match batch.changes.into_iter().find(|(changed, _)| *changed == path) {
            Some((_, value)) => value,
            None if batch.whole => None,
            None => continue,
        };
        let record = value.map(|value| decode(&path, &value)).transpose()?;
        if done(record.as_ref()) {
            return Ok(record);
        }
    }
}

/// Starts the feed of one record from what the reader's errand knows of it.
async fn look(reader: Reader<'_>, feed: &mut Feed) -> Option<Batch> {
    let path = &feed.prefix.clone();
    let look = |tx: super::Txn| async move {
        let values = tx.get_paths(std::slice::from_ref(path)).await?;
        Ok::<_, CatalogError>((tx.revision(), [path.clone()].into_iter().zip(values).collect()))
    };
    let (revision, changes) = transact(reader, look).await.ok()?;
    feed.revision = revision;
    Some(Batch { whole: true, changes })
}
