//! A running node's part: it vouches for epochs, and takes the promises that restores ask for.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use format::Name;
use parking_lot::Mutex;
use rpc::{Endpoint, NodeKey, Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::lease::Lease;
use super::pledge::Pledge;
use super::recall::Recalls;
use super::roster::{Roster, Version, Vouchers};
use crate::Catalog;
use crate::protocol::NotLeader;

const RETRY_PAUSE: Duration = Duration::from_secs(5);
const FORKS_WAITING_MAX: usize = 16;

/// Asks a node to vouch for this epoch, after storing this roster. Only a change of roster
/// sends one, so that a full disk stops no commit.
#[derive(Serialize, Deserialize)]
pub struct Vouch {
    pub epoch: u64,
    pub roster: Option<Roster>,
    /// The [`Roster::seating`] by which a host counts the answers.
    pub seating: Option<Version>,
}

impl Vouch {
    pub fn storing(roster: &Roster) -> Self {
        Self { epoch: roster.version.epoch, roster: Some(roster.clone()), seating: None }
    }

    pub fn for_lease(roster: &Roster) -> Self {
        Self { epoch: roster.version.epoch, roster: None, seating: Some(roster.seating()) }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    HasPromised(u64),
    CannotStore,
    HasLaterRoster,
    /// See [`super::fork`].
    IsForked,
}

// The answer is the node's key.
rpc::method!(Vouch, "catalog.vouch.v2" -> Result<u64, Refusal>);

/// Has a node promise this epoch and store this roster. With neither, it only says what it knows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Promise {
    pub epoch: u64,
    pub roster: Option<Roster>,
}

// With the node's key. `None` if its disk fails.
rpc::method!(Promise, "catalog.promise.v1" -> Option<(u64, Pledge)>, Rebuilder);

/// Tells each leader where a node listens. Recording a new address may take this node's own vouching.
#[derive(Serialize, Deserialize)]
pub struct Announce {
    pub address: String,
    pub key: u64,
}

rpc::method!(Announce, "catalog.announce.v2" -> Result<(), NotLeader>);

pub struct Witness {
    pub(super) dir: PathBuf,
    pub(super) key: u64,
    /// The highest term or epoch that it is known to be free to follow.
    pub(super) checked: AtomicU64,
    /// Nodes that were found to follow another history, for the catalog to record.
    pub(super) forks: mpsc::Sender<Name>,
    /// That of the roster in `dir`.
    seating: Mutex<Version>,
    /// As the catalog last listed them.
    pub(super) vouchers: Mutex<Option<Arc<Vouchers>>>,
    pub(super) lease: Lease,
    pub(super) recalls: Recalls,
}

/// The highest epoch that the stopped node whose key is in `dir` has heard of.
pub fn promise_in(dir: &Path) -> io::Result<u64> {
    Ok(Pledge::read(dir)?.promise)
}

pub(super) fn key_of(endpoint: &Endpoint) -> io::Result<u64> {
    let key = NodeKey::from_pem(&endpoint.identity().key_pem).map_err(io::Error::other)?;
    Ok(key_in(&key.public_pem))
}

pub(super) fn key_in(public_pem: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(public_pem.as_bytes()) >> 11
}

impl Catalog {
    /// Makes this the client of the node `me`, whose key is in `dir`. Nodes of every role keep the
    /// epoch and the roster there, so that a restore can learn them from any. Only storage nodes count.
    pub fn witness(
        &self,
        dir: &Path,
        me: Peer,
        router: &Router,
        stop: CancellationToken,
    ) -> io::Result<()> {
        let (pledge, key) = (Pledge::read(dir)?, key_of(self.endpoint())?);
        self.note_restore(pledge.promise);
        let (forks, found) = mpsc::channel(FORKS_WAITING_MAX);
        self.route().witness.get_or_init(|| Witness {
            checked: pledge.promise.into(),
            forks,
            dir: dir.to_owned(),
            key,
            seating: Mutex::new(pledge.roster.as_ref().map(Roster::seating).unwrap_or_default()),
            vouchers: Mutex::default(),
            lease: Lease::default(),
            recalls: Recalls::default(),
        });
        self.tell_who_leads(router);
        self.answer_about_forks(router);
        self.hear_recalls(router);
        router
            .handle_with(self, |catalog, _, request| async move { catalog.vouch(&request).await });
        router.handle_with(self, move |catalog, _, request| async move {
            Some((key, catalog.promise(request).await?))
        });
        let catalog = self.clone();
        tokio::spawn(stop.run_until_cancelled_owned(async move {
            tokio::join!(
                biased;
                catalog.tell_each_leader(Announce { address: me.address, key }),
                catalog.keep_rosters(),
                catalog.keep_restores(),
                catalog.record_forks(found),
                catalog.end_own_fork(),
            )
        }));
        Ok(())
    }

    /// Returns whether the latest restore that this node has heard of is on its disk.
    pub async fn store_latest_restore(&self) -> bool {
        let epoch = *self.latest_restore().borrow();
        self.promise(Promise { epoch, roster: None }).await.is_some()
    }

    /// The roster that a restore on this node left for `epoch`.
    pub(crate) async fn first_roster(&self, epoch: u64) -> io::Result<Option<Roster>> {
        let Some(dir) = self.own_witness().map(|it| it.dir.clone()) else { return Ok(None) };
        let pledge = rpc::joined(rpc::spawn_blocking(move || Pledge::read(&dir))).await?;
        Ok(pledge.roster.filter(|roster| roster.version.epoch == epoch))
    }

    pub(super) async fn vouch(
        &self,
        Vouch { epoch, roster, seating }: &Vouch,
    ) -> Result<u64, Refusal> {
        let witness = self.own_witness().ok_or(Refusal::CannotStore)?;
        if let Some(roster) = roster {
            if witness.refuses(roster).await {
                return Err(Refusal::IsForked);
            }
            let promise = Promise { epoch: *epoch, roster: Some(roster.clone()) };
            self.promise(promise).await.ok_or(Refusal::CannotStore)?;
        }
        // Only now, so that a restore either hears of the roster or stops this answer.
        let promise = *self.latest_restore().borrow();
        if promise > *epoch {
            Err(Refusal::HasPromised(promise))
        } else if seating.is_some_and(|seating| seating < *witness.seating.lock()) {
            Err(Refusal::HasLaterRoster)
        } else {
            Ok(witness.key)
        }
    }

    async fn promise(&self, Promise { epoch, roster }: Promise) -> Option<Pledge> {
        let witness = self.own_witness()?;
        self.note_restore(epoch);
        let dir = witness.dir.clone();
        let raised = rpc::joined(rpc::spawn_blocking(move || Pledge::raise(&dir, epoch, roster)));
        let warn = |error: &_| tracing::warn!(%error, "cannot record the catalog's epoch");
        let pledge = raised.await.inspect_err(warn).ok()?;
        let mut seating = witness.seating.lock();
        *seating = pledge.roster.iter().map(Roster::seating).fold(*seating, Version::max);
        Some(pledge)
    }

    async fn keep_rosters(&self) -> Option<()> {
        let (witness, mut records) = (self.own_witness()?, self.mirror::<Vouchers>("").await);
        loop {
            let listed = records.borrow_and_update().get(Vouchers::KEY).cloned();
            if let Some(vouchers) = listed {
                let roster = vouchers.roster.clone();
                *witness.vouchers.lock() = Some(Arc::new(vouchers));
                self.promise(Promise { epoch: roster.version.epoch, roster: Some(roster) }).await;
            }
            records.changed().await.ok()?;
        }
    }

    /// Or else the node would follow the voters of before, if they came up first after a restart.
    async fn keep_restores(&self) -> Option<()> {
        let mut latest = self.latest_restore();
        loop {
            while !self.store_latest_restore().await {
                sleep(RETRY_PAUSE).await;
            }
            latest.changed().await.ok()?;
        }
    }
}
