//! The site's chunks, as a salvage and a filling see them.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use catalog::Txn;
use format::{Chunk, Fingerprint, Name};
use jiff::Timestamp;
use site::{Hold, HoldRecord, Lookup, Loss, Site};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tree::{ChunkSink, ChunkSource, ReadError, UpdateError, WriteError};

use crate::records::random_id;
use crate::repair::mend;
use crate::{Error, Flocks, Result};

const HOLD_PREFIX: &str = "salvage/";
/// A hold that is not renewed for this long is given up. That can only make its owner's commit fail.
const LEASE: Duration = Duration::from_secs(20);
const RENEWAL_PERIOD: Duration = Duration::from_secs(4);

/// What to do about a chunk that the site does not seem to have.
#[derive(Clone, Copy)]
pub enum IfAbsent<'a> {
    /// It may be a guest's write, so it is given up only on proof.
    Prove,
    FetchFrom(&'a [Name]),
}

pub struct Stock<'a> {
    flocks: &'a Flocks,
    site: Site,
    hold: Hold,
    if_absent: IfAbsent<'a>,
    has_missed: AtomicBool,
    _renewals: AbortOnDropHandle<()>,
}

impl<'a> Stock<'a> {
    pub async fn open(flocks: &'a Flocks, if_absent: IfAbsent<'a>) -> Result<Self> {
        let id = &format!("{HOLD_PREFIX}{}", random_id());
        let hold = flocks.site.open_hold(id, "salvage").await?;
        let _renewals = AbortOnDropHandle::new(tokio::spawn(renew(flocks.clone(), id.clone())));
        Ok(Self {
            flocks,
            site: flocks.site.bulk(),
            hold,
            if_absent,
            has_missed: false.into(),
            _renewals,
        })
    }

    /// Whether some chunk did not come, though a site has not denied having it.
    pub fn has_missed(&self) -> bool {
        self.has_missed.load(Relaxed)
    }

    pub fn hold(&self) -> &Hold {
        &self.hold
    }

    /// Makes the transaction depend on all that has been secured or stored being there still.
    pub async fn require(&self, tx: &Txn) -> Result<()> {
        self.hold.require(tx).await?;
        if Loss::read(tx).await?.floor > self.hold.floor {
            return Err(Error::Unavailable("storage nodes changed meanwhile; try again".into()));
        }
        Ok(())
    }

    /// Secures what it can, and returns the rest.
    async fn unconfirmed(&self, ids: &[Fingerprint]) -> Result<Vec<Fingerprint>, WriteError> {
        let answers = ids.iter().zip(self.site.have(ids, self.hold.floor).await?);
        Ok(answers.filter(|(_, is_held)| !is_held).map(|(id, _)| *id).collect())
    }

    /// Returns those that no node has, and secures the others, which may only now have arrived.
    async fn prove_absent(&self, ids: Vec<Fingerprint>) -> Result<Vec<Fingerprint>, UpdateError> {
        let (mut absent, mut present) = (Vec::new(), Vec::new());
        for (&id, lookup) in ids.iter().zip(self.site.look_up(&ids).await?) {
            match lookup {
                Lookup::Absent(proof) => absent.push(proof.chunk()),
                Lookup::Present => present.push(id),
                Lookup::Unknown(unheard) => return Err(ReadError::Unfound { id, unheard }.into()),
            }
        }
        match self.unconfirmed(&present).await?.first() {
            None => Ok(absent),
            Some(id) => {
                let text = format!("chunk {id} has yet to reach its storage nodes; try again");
                Err(ReadError::Unavailable(text).into())
            }
        }
    }
}

/// Shows that the hold's owner is alive.
async fn renew(flocks: Flocks, id: String) {
    let id = &id;
    let touch = |tx: Txn| async move {
        if let Some(hold) = tx.get::<HoldRecord>(id).await? {
            tx.put(id, &HoldRecord { opened_at: Timestamp::now(), ..hold });
        }
        Ok(())
    };
    loop {
        sleep(RENEWAL_PERIOD).await;
        // The next one makes up for a failure.
        _ = flocks.transact(touch).await;
    }
}

/// Closes the holds of stocks whose nodes have gone. It compares no two nodes' clocks.
pub async fn close_abandoned(flocks: &Flocks) {
    let mut holds = flocks.catalog().mirror::<HoldRecord>(HOLD_PREFIX).await;
    while holds.wait_for(|holds| !holds.is_empty()).await.is_ok() {
        let seen = flocks.catalog().list::<HoldRecord>(HOLD_PREFIX).await;
        sleep(LEASE).await;
        for (id, hold) in seen.iter().flatten() {
            let close = |tx: Txn| async move {
                if tx.get::<HoldRecord>(id).await?.as_ref() == Some(hold) {
                    tx.delete::<HoldRecord>(id);
                }
                Ok(())
            };
            if let Err(error) = flocks.transact(close).await {
                tracing::debug!(id, %error, "could not look at a hold; trying again");
            }
        }
    }
}

/// If this fails, [`close_abandoned`] does it.
impl Drop for Stock<'_> {
    fn drop(&mut self) {
        let (site, hold) = (self.site.clone(), self.hold.clone());
        tokio::spawn(async move { site.close_hold(&hold).await });
    }
}

#[async_trait]
impl tree::holes::Stock for Stock<'_> {
    async fn secure(&self, ids: &[Fingerprint]) -> Result<Vec<bool>, UpdateError> {
        let (unconfirmed, floor) = (self.unconfirmed(ids).await?, self.hold.floor);
        let absent = match self.if_absent {
            IfAbsent::Prove => self.prove_absent(unconfirmed).await?,
            IfAbsent::FetchFrom(sites) => {
                let left = mend::fetch(self.flocks, sites, unconfirmed, floor).await?;
                for site in sites {
                    if !left.is_empty() && !self.has_missed() {
                        let lacked = mend::stuck::lacked_at(self.flocks, site, &left).await;
                        let is_denied = lacked.is_ok_and(|lacked| lacked.len() == left.len());
                        self.has_missed.fetch_or(!is_denied, Relaxed);
                    }
                }
                left
            }
        };
        let absent = HashSet::<_>::from_iter(absent);
        Ok(ids.iter().map(|id| !absent.contains(id)).collect())
    }

    async fn sealed(&self, pages: &[Fingerprint]) -> Result<Vec<bool>, UpdateError> {
        Ok(self.site.sealed(pages, self.hold.floor).await?)
    }
}

#[async_trait]
impl ChunkSource for Stock<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        self.site.get(ids).await
    }
}

#[async_trait]
impl ChunkSink for Stock<'_> {
    async fn put(&self, chunks: Vec<Chunk>) -> Result<(), WriteError> {
        self.site.put(chunks, self.hold.floor).await
    }

    async fn seal(&self, pages: &[Fingerprint]) -> Result<(), WriteError> {
        self.site.seal(pages, self.hold.floor).await
    }
}
