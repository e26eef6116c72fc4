//! How a host hears what others do to its disks, through one watch for all of them.
//!
//! Whoever takes a disk from its holder, or changes its roots, rewrites one of the holder's notices in
//! the same transaction. The disks that share that notice then read their records. A notice only
//! saves time: a writer that has not heard is stopped by its journal's nodes.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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
use crate::record::DiskRecord;
use crate::wake::Pulse;

/// A host that has had a notice looks for more only after this long, so that it rereads all its
/// disks at most once a second however many are taken.
const REST_PER_NOTICE: Duration = Duration::from_millis(4);

/// Keyed by the host and a [`shelf`]. Only its changes count.
#[derive(Serialize, Deserialize)]
struct Notice(u32);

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

/// One per host.
#[derive(Default)]
pub(crate) struct Notices {
    following: OnceLock<(Vec<watch::Receiver<u64>>, AbortOnDropHandle<()>)>,
    pub pulse: Arc<Pulse>,
    /// By the transfer's hold.
    arrivals: Mutex<HashMap<String, WeakShared<BoxFuture<'static, bool>>>>,
}

/// One disk's notices: how many have come, and how many had when it was last found still held.
pub(crate) struct Ear {
    count: watch::Receiver<u64>,
    checked: AtomicU64,
    /// The end of the host's last pause that has been looked into.
    pub woke: AtomicU64,
}

impl Ear {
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
        let (shelves, _) = self.following.get_or_init(|| {
            let (senders, receivers) = (0..=u8::MAX).map(|_| watch::channel(0)).unzip();
            let following = follow(catalog.clone(), format!("{me}/"), senders);
            let pulse = self.pulse.clone();
            let both = async move { _ = tokio::join!(following, pulse.keep_beating()) };
            (receivers, AbortOnDropHandle::new(tokio::spawn(both)))
        });
        let count = shelves[usize::from(shelf(id))].clone();
        let checked = AtomicU64::new(*count.borrow());
        Ear { count, checked, woke: self.pulse.woke().into() }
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

async fn follow(catalog: Catalog, prefix: String, shelves: Vec<watch::Sender<u64>>) {
    let mut notices = catalog.changes::<Notice>(&prefix);
    // A restore takes every disk, and writes no notice.
    let mut restores = catalog.mirror::<Restored>("").await;
    loop {
        let (is_for_all, changed) = tokio::select! {
            biased;
            Ok(()) = restores.changed() => (true, Vec::new()),
            news = notices.next() => news,
        };
        let named =
            |(key, _): &(String, _)| shelves.get(key[prefix.len()..].parse::<usize>().ok()?);
        let told: Vec<_> = match is_for_all {
            true => shelves.iter().collect(),
            false => changed.iter().filter_map(named).collect(),
        };
        told.iter().for_each(|shelf| shelf.send_modify(|count| *count += 1));
        if !is_for_all {
            tokio::time::sleep(REST_PER_NOTICE * told.len() as u32).await;
        }
    }
}

impl Attached {
    /// Returns once the catalog no longer has this attachment.
    pub async fn taken_away(&self) {
        loop {
            let heard = self.ear.beyond(self.ear.checked.load(Relaxed)).await;
            if !self.look().boxed().await {
                return;
            }
            self.ear.checked.fetch_max(heard, Relaxed);
        }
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
        let mut heard = self.ear.checked.load(Relaxed);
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
