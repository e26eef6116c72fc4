//! A host answers a read only while it knows that nobody else can have written to the disk.
//!
//! It reads its [notices](crate::notices) every second, or else asks the storage nodes whether it has been
//! [recalled](Catalog::recall). A disk's record lists the hosts that it was taken from, until each has said
//! that it knows or its lease is over. No write is taken, and no fence ends, before that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use catalog::{Catalog, CatalogError, Node, Priority, READ_LEASE, Restored, Txn};
use format::Name;
use futures::FutureExt;
use futures::future::try_join_all;
use rpc::Router;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::disks::Shared;
use crate::error::Backoff;
use crate::live::Attached;
use crate::notices::{Notice, Shelves};
use crate::record::{DiskRecord, Lease};
use crate::{DiskError, DiskId};

const RENEW_AFTER: Duration = Duration::from_secs(1);
/// The storage nodes are asked as well once the catalog has been silent for this long.
const CATALOG_ALONE: Duration = Duration::from_millis(500);
/// A host that answers in this time is not recalled.
const HOST_ALONE: Duration = Duration::from_millis(100);

/// Has a host look at the disk's record before its next read.
#[derive(Serialize, Deserialize)]
struct Doubt(DiskId);

rpc::method!(Doubt, "disk.doubt.v1" -> ());

/// One per host.
pub(crate) struct ReadLease {
    origin: Instant,
    /// Microseconds from `origin` to its end. Every notice from before its start has been counted.
    end: AtomicU64,
    renewed: Notify,
    /// Its receivers are the attached disks.
    users: watch::Sender<()>,
    first_user: Notify,
}

impl Default for ReadLease {
    fn default() -> Self {
        let (end, renewed, users, first_user) = Default::default();
        Self { origin: Instant::now(), end, renewed, users, first_user }
    }
}

/// One disk's share of the lease.
pub(crate) struct Tenure {
    /// The transaction that attaches a disk is its first renewal.
    first_end: Instant,
    _user: watch::Receiver<()>,
}

impl ReadLease {
    /// Call it before the disk's record is read.
    pub fn join(&self) -> Tenure {
        let tenure =
            Tenure { first_end: Instant::now() + READ_LEASE, _user: self.users.subscribe() };
        if self.users.receiver_count() == 1 {
            self.first_user.notify_one();
        }
        tenure
    }

    pub fn end(&self) -> Instant {
        self.origin + Duration::from_micros(self.end.load(SeqCst))
    }

    fn extend(&self, asked: Instant) {
        self.end.fetch_max((asked + READ_LEASE - self.origin).as_micros() as u64, SeqCst);
        self.renewed.notify_waiters();
    }

    /// Never returns.
    pub async fn keep(&self, catalog: &Catalog, prefix: &str, shelves: &Shelves) {
        let (catalog, mut known) = (catalog.with_priority(Priority::Guest), Look::default());
        // When the last look that succeeded began.
        let mut looked = None;
        loop {
            while self.users.is_closed() {
                _ = timeout(RENEW_AFTER, self.first_user.notified()).await;
            }
            let asked = Instant::now();
            let look = async {
                let look = Look::take(&catalog, prefix).await;
                if look.is_err() {
                    sleep_until(asked + RENEW_AFTER).await;
                }
                look
            };
            let look = tokio::select! {
                biased;
                look = look.boxed() => look,
                () = self.keep_without_catalog(&catalog, looked).boxed() => continue,
            };
            if let Ok(look) = look {
                look.count_news(&known, shelves);
                (known, looked) = (look, Some(asked));
                self.extend(asked);
                sleep_until(asked + RENEW_AFTER).await;
            }
        }
    }

    /// Never returns.
    async fn keep_without_catalog(&self, catalog: &Catalog, looked: Option<Instant>) {
        let Some(looked) = looked else { return std::future::pending().await };
        // The lease of a host that was paused is over, but the catalog is probably there.
        sleep(CATALOG_ALONE).await;
        loop {
            let asked = Instant::now();
            if catalog.is_unrecalled(looked).await {
                self.extend(asked);
            }
            sleep_until(asked + RENEW_AFTER).await;
        }
    }
}

/// All that the catalog has to say to a host.
#[derive(Default)]
struct Look {
    /// By shelf.
    notices: BTreeMap<u8, u32>,
    /// A restore takes every disk, and writes no notice.
    restored: Option<Restored>,
}

impl Look {
    async fn take(catalog: &Catalog, prefix: &str) -> Result<Self, CatalogError> {
        let read = |tx: Txn| async move {
            tokio::try_join!(tx.list::<Notice>(prefix), tx.get::<Restored>(Restored::KEY))
        };
        let term = catalog.term();
        // A catalog that a restore has replaced may still answer.
        let (read, is_current) = tokio::join!(catalog.transact(read), catalog.may_confirm(term));
        let (notices, restored) =
            read.and_then(|it| is_current.then_some(it).ok_or(CatalogError::Unavailable))?;
        let by_shelf =
            |(key, Notice(value)): (String, _)| Some((key[prefix.len()..].parse().ok()?, value));
        Ok(Self { notices: notices.into_iter().filter_map(by_shelf).collect(), restored })
    }

    fn count_news(&self, known: &Self, shelves: &Shelves) {
        let is_new = |shelf: &u8| {
            self.restored != known.restored || self.notices.get(shelf) != known.notices.get(shelf)
        };
        (0..=u8::MAX).filter(is_new).for_each(|shelf| shelves.count(shelf));
    }
}

impl Attached {
    /// Waits for as long as the disk may have been taken, and fails if it has been.
    pub async fn require_read_lease(&self) -> Result<(), DiskError> {
        let lease = &self.shared.notices.lease;
        // The lease first, so that whoever sees it renewed sees the notices.
        let is_current = || Instant::now() < lease.end().max(self.ear.tenure.first_end);
        while !(is_current() && self.ear.has_checked_all()) {
            let renewed = lease.renewed.notified();
            if !self.check_notices().boxed().await {
                return Err(self.lease.fenced());
            }
            if !is_current() {
                renewed.await;
            }
        }
        Ok(())
    }

    /// Lets go of the hold on writes with which a disk that has `readers` is attached.
    pub fn outlast_readers(self: &Arc<Self>, readers: BTreeSet<Name>) {
        if readers.is_empty() {
            return self.is_alone.cancel();
        }
        let held = crate::Held::new(self.clone());
        self.spawn(|disk| async move {
            let (catalog, id) = (&disk.shared.catalog, &disk.lease.disk);
            let mut backoff = Backoff::default();
            while let Err(error) = outlast(catalog, id, &readers).await {
                backoff.after(id, "ending the last host's reads", &error).await;
            }
            drop(held);
            while let Err(error) = forget(catalog, &disk.lease, &readers).await {
                backoff.after(id, "forgetting the last host", &error).await;
            }
            disk.is_alone.cancel();
        });
    }
}

/// Returns once none of these hosts can answer a read from an attachment that had ended at the call.
pub(crate) async fn outlast(
    catalog: &Catalog,
    id: &str,
    readers: &BTreeSet<Name>,
) -> Result<(), DiskError> {
    let outlast = async |host: &Name| {
        let tell = async {
            let peer = catalog.members_loaded().await.borrow().get(host).map(Node::peer)?;
            catalog.endpoint().call(&peer, &Doubt(id.to_owned()), READ_LEASE).await.ok()
        };
        let recall = async {
            sleep(HOST_ALONE).await;
            catalog.recall(host).await
        };
        tokio::select! {
            Some(()) = tell => Ok(()),
            recalled = recall => recalled,
        }
    };
    if catalog.is_of_node() {
        try_join_all(Vec::from_iter(readers.iter().map(outlast))).await?;
    }
    Ok(())
}

/// Takes hosts that have been [outlasted](outlast) off the record, unless the disk has been attached since.
pub(crate) async fn forget(
    catalog: &Catalog,
    lease: &Lease,
    readers: &BTreeSet<Name>,
) -> Result<(), DiskError> {
    let forget = |tx: Txn| async move {
        let record = DiskRecord::load(&tx, &lease.disk).await?;
        if let Some(mut record) = record.filter(|it| it.lease(&lease.disk) == *lease) {
            record.readers = &record.readers - readers;
            record.save(&tx, &lease.disk);
        }
        Ok(())
    };
    catalog.transact(forget).await
}

pub(crate) fn hear_doubts(shared: &Arc<Shared>, router: &Router) {
    router.handle_with(&Arc::downgrade(shared), |shared, _, Doubt(id)| async move {
        shared.upgrade().inspect(|shared| shared.notices.doubt(&id));
    });
}
