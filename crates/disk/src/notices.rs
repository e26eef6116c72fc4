//! How a host hears what others do to its disks, through one watch for all of them.
//!
//! Whoever takes a disk from its holder, or changes its roots, rewrites one of the holder's notices in
//! the same transaction. The disks that share that notice then read their records. A writer that has
//! not heard is stopped by its journal's nodes, and a reader by its [lease](crate::read_lease).

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catalog::{Catalog, Record, Restored, Txn};
use format::{Fingerprint, Name};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, WeakShared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use site::HoldRecord;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::error::Backoff;
use crate::live::Attached;
use crate::read_lease::{ReadLease, Tenure};
use crate::record::DiskRecord;

/// A host that has had a notice looks for more only after this long, so that it rereads all its
/// disks at most once a second however many are taken.
const REST_PER_NOTICE: Duration = Duration::from_millis(4);

/// Keyed by the host and a [`shelf`]. Only its changes count.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notice(pub u32);

impl Record for Notice {
    const TABLE: &str = "disk_notice";
}

/// Which of a host's notices a disk shares.
fn shelf(id: &str) -> u8 {
    Fingerprint::of_data(id.as_bytes()).as_bytes()[1]
}

impl DiskRecord {
    pub(crate) fn tell_holder(&self, tx: &Txn, id: &str) {
        if let Some(holder) = &self.holder {
            tx.put(&format!("{holder}/{}", shelf(id)), &Notice(rand::random()));
        }
    }
}

/// How many notices each shelf has had.
pub(crate) struct Shelves([watch::Sender<u64>; 256]);

impl Default for Shelves {
    fn default() -> Self {
        Self(std::array::from_fn(|_| watch::Sender::new(0)))
    }
}

impl Shelves {
    pub fn count(&self, shelf: u8) {
        self.0[usize::from(shelf)].send_modify(|count| *count += 1);
    }
}

/// One per host.
#[derive(Default)]
pub(crate) struct Notices {
    shelves: Arc<Shelves>,
    pub lease: Arc<ReadLease>,
    following: OnceLock<AbortOnDropHandle<()>>,
    /// By the transfer's hold.
    arrivals: Mutex<HashMap<String, WeakShared<BoxFuture<'static, bool>>>>,
}

/// One disk's notices: how many have come, and how many had when it was last found still held.
pub(crate) struct Ear {
    count: watch::Receiver<u64>,
    checked: AtomicU64,
    /// Held for a look, which all of the disk's reads share.
    checking: tokio::sync::Mutex<()>,
    pub tenure: Tenure,
}

impl Ear {
    pub fn has_checked_all(&self) -> bool {
        *self.count.borrow() <= self.checked.load(SeqCst)
    }

    /// Waits for more notices than `heard`, and returns their count.
    async fn beyond(&self, heard: u64) -> u64 {
        let count = self.count.clone().wait_for(|count| *count > heard).await.map(|count| *count);
        let Ok(count) = count else { return std::future::pending().await };
        count
    }
}

impl Notices {
    /// Misses no change that is made after the call.
    pub fn listen(&self, catalog: &Catalog, me: &Name, id: &str) -> Ear {
        let tenure = self.lease.join();
        self.following.get_or_init(|| {
            let (catalog, prefix) = (catalog.clone(), format!("{me}/"));
            let (shelves, lease) = (self.shelves.clone(), self.lease.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                let keeping = lease.keep(&catalog, &prefix, &shelves);
                tokio::join!(follow(&catalog, &prefix, &shelves), keeping);
            }))
        });
        let count = self.shelves.0[usize::from(shelf(id))].subscribe();
        let checked = AtomicU64::new(*count.borrow());
        Ear { count, checked, checking: Default::default(), tenure }
    }

    /// Does what a notice about this disk would.
    pub fn doubt(&self, id: &str) {
        self.shelves.count(shelf(id));
    }

    /// Returns true once the hold has closed. All of a transfer's disks share one wait.
    fn arrival(&self, catalog: &Catalog, hold: &str) -> Shared<BoxFuture<'static, bool>> {
        let mut arrivals = self.arrivals.lock();
        arrivals.get(hold).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            if arrivals.len() == arrivals.capacity() {
                arrivals.retain(|_, wait| wait.upgrade().is_some());
            }
            let (catalog, key) = (catalog.clone(), hold.to_owned());
            let wait =
                async move { catalog.wait::<HoldRecord>(&key, |it| it.is_none()).await.is_ok() };
            let wait = wait.boxed().shared();
            arrivals.extend(wait.downgrade().map(|wait| (hold.to_owned(), wait)));
            wait
        })
    }
}

async fn follow(catalog: &Catalog, prefix: &str, shelves: &Shelves) {
    let mut notices = catalog.changes::<Notice>(prefix);
    // A restore takes every disk, and writes no notice.
    let mut restores = catalog.mirror::<Restored>("").await;
    loop {
        let (is_for_all, changed) = tokio::select! {
            biased;
            Ok(()) = restores.changed() => (true, Vec::new()),
            news = notices.next() => news,
        };
        let named = |(key, _): &(String, _)| key[prefix.len()..].parse().ok();
        let told: Vec<u8> = match is_for_all {
            true => (0..=u8::MAX).collect(),
            false => changed.iter().filter_map(named).collect(),
        };
        told.iter().for_each(|shelf| shelves.count(*shelf));
        if !is_for_all {
            tokio::time::sleep(REST_PER_NOTICE * told.len() as u32).await;
        }
    }
}

impl Attached {
    /// Returns once the catalog no longer has this attachment.
    pub async fn taken_away(&self) {
        loop {
            self.ear.beyond(self.ear.checked.load(SeqCst)).await;
            if !self.check_notices().boxed().await {
                return;
            }
        }
    }

    /// Looks at the record if a notice has come since the last look. Returns whether the disk is still held.
    pub async fn check_notices(&self) -> bool {
        let due = *self.ear.count.borrow();
        let _turn = self.ear.checking.lock().await;
        if due <= self.ear.checked.load(SeqCst) {
            return true;
        }
        let heard = *self.ear.count.borrow();
        let is_held = self.look().await;
        if is_held {
            self.ear.checked.fetch_max(heard, SeqCst);
        }
        is_held
    }

    /// Takes up a new edition, and returns whether the disk is still held.
    pub async fn look(&self) -> bool {
        let mut backoff = Backoff::default();
        let record = loop {
            match self.shared.catalog.get::<DiskRecord>(&self.lease.disk).await {
                Ok(record) => break record.filter(|it| self.lease.is_held_in(it)),
                Err(error) => backoff.after(&self.lease.disk, "a look", &error.into()).await,
            }
        };
        let Some(record) = record else { return false };
        if record.edition > self.state.lock().edition {
            self.adopt(&record);
        }
        // A look may be older than a fold, so only a fold takes up the rest.
        let mut state = self.state.lock();
        state.doubts += u64::from((state.root, state.profile) != (record.root, record.profile));
        true
    }

    /// Stops going by way of the link once the transfer has ended, and takes up each new
    /// [edition](crate::replace), for as long as there can be one.
    pub fn follow_arrival(self: &Arc<Self>) {
        if !self.state.lock().may_be_replaced() {
            return;
        }
        let mut heard = self.ear.checked.load(SeqCst);
        self.spawn(|disk| async move {
            let arriving = disk.state.lock().arriving.clone();
            let (notices, catalog) = (&disk.shared.notices, &disk.shared.catalog);
            let mut arrival = arriving.map(|it| notices.arrival(catalog, &it.transfer.hold.id));
            while disk.state.lock().may_be_replaced() {
                let mut has_ended = false;
                tokio::select! {
                    biased;
                    count = disk.ear.beyond(heard) => heard = count,
                    Some(is_so) = OptionFuture::from(arrival.as_mut()) => {
                        (arrival, has_ended) = (None, is_so);
                    }
                }
                // A salvage ends the transfer too, and its notice may come second.
                if !disk.look().boxed().await {
                    return;
                }
                disk.state.lock().arriving.take_if(|_| has_ended);
            }
        });
    }
}
