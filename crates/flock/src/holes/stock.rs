//! The site's chunks, as a salvage and a filling see them.

use async_trait::async_trait;
use catalog::Txn;
use format::{Chunk, Fingerprint, Name};
use site::{Hold, Loss, Site};
use tree::{ChunkSink, ChunkSource, ReadError, UpdateError, WriteError};

use crate::records::random_id;
use crate::{Error, Flocks, Result};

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
}

impl<'a> Stock<'a> {
    pub async fn open(flocks: &'a Flocks, if_absent: IfAbsent<'a>) -> Result<Self> {
        let hold = flocks.site.open_hold(&format!("salvage/{}", random_id()), "salvage").await?;
        Ok(Self { flocks, site: flocks.site.bulk(), hold, if_absent })
    }

    /// Makes the transaction depend on all that has been secured or stored being there still.
    pub async fn require(&self, tx: &Txn) -> Result<()> {
        self.hold.require(tx).await?;
        if Loss::read(tx).await?.floor > self.hold.floor {
            return Err(Error::Unavailable("storage nodes changed meanwhile; try again".into()));
        }
        Ok(())
    }
}

/// If this fails, collection closes the hold in time.
impl Drop for Stock<'_> {
    fn drop(&mut self) {
        let (site, hold) = (self.site.clone(), self.hold.clone());
        tokio::spawn(async move { site.close_hold(&hold).await });
    }
}

#[async_trait]
impl tree::holes::Stock for Stock<'_> {
    async fn secure(&self, ids: &[Fingerprint]) -> Result<Vec<bool>, UpdateError> {
        let (site, floor) = (&self.site, self.hold.floor);
        let mut held = site.have(ids, floor).await?;
        let absent = ids.iter().zip(&held).filter(|(_, is_held)| !**is_held);
        let absent = Vec::from_iter(absent.map(|(id, _)| *id));
        let gained = match self.if_absent {
            IfAbsent::Prove => {
                let found = PROVE;
                let gained = Vec::from_iter(found.iter().map(Option::is_some));
                site.put(found.into_iter().flatten().collect(), floor).await.map(|()| gained)?
            }
            IfAbsent::FetchFrom(sites) => {
                for from in sites {
                    self.flocks.link.fetch_lost(from, &absent, floor).await;
                }
                site.have(&absent, floor).await?
            }
        };
        held.iter_mut().filter(|is_held| !**is_held).zip(gained).for_each(|(it, now)| *it = now);
        Ok(held)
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
