//! Lets an update find what an interrupted one has stored.
//!
//! An update stores a span as changes to its earlier leaf, so the result is not the leaf that the
//! client offers, only its **twin**: a leaf with the same bytes. These records say which. They pin
//! nothing, and losing one only has a span sent again, so they share a fixed number of slots.

use catalog::{Record, Txn};
use format::{Fingerprint, Name, PageRef};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Tally;
use crate::{Flocks, Result};

/// For the whole site: 512 GiB of changed spans, in about 40 MB.
const SLOTS: u64 = 1 << 17;
const KEEP: SignedDuration = SignedDuration::from_hours(12);
const PRUNED_AT_ONCE: usize = 1024;

#[derive(Serialize, Deserialize)]
struct Twin {
    /// Only the project that has shown the bytes may use it.
    project: Name,
    offered: Fingerprint,
    stored: PageRef,
    at: Timestamp,
}

impl Record for Twin {
    const TABLE: &str = "import_twin";
}

impl Tally {
    /// For each offered leaf, one with its bytes, which may have been collected since.
    #[rpc::boxed]
    pub async fn twins(&self, offered: &[Fingerprint]) -> Result<Vec<Option<PageRef>>> {
        let slots = &Vec::from_iter(offered.iter().map(|id| self.slot(*id)));
        let read = |tx: Txn| async move { tx.get_many::<Twin>(slots).await };
        let found = self.flocks.catalog().transact(read).await?.into_iter().zip(offered);
        let stored = |(twin, id): (Option<Twin>, &Fingerprint)| {
            let twin = twin.filter(|it| it.offered == *id && it.project == self.import.project)?;
            Some(twin.stored)
        };
        Ok(found.map(stored).collect())
    }

    #[rpc::boxed]
    pub async fn note_twins(&self, twins: &[(Fingerprint, PageRef)]) -> Result<()> {
        let write = |tx: Txn| async move {
            for &(offered, stored) in twins {
                let (project, at) = (self.import.project.clone(), Timestamp::now());
                tx.put(&self.slot(offered), &Twin { project, offered, stored, at });
            }
            Ok(())
        };
        self.flocks.catalog().transact(write).await
    }

    fn slot(&self, offered: Fingerprint) -> String {
        let project = xxh3_64(self.import.project.as_bytes());
        format!("{:05x}", xxh3_64_with_seed(offered.as_bytes(), project) % SLOTS)
    }
}

impl Flocks {
    pub(crate) async fn prune_twins(&self, now: Timestamp) -> Result<()> {
        let mut old = self.catalog().list::<Twin>("").await?;
        old.retain(|(_, twin)| now.duration_since(twin.at) > KEEP);
        for some in old.chunks(PRUNED_AT_ONCE) {
            self.transact(|tx| async move {
                some.iter().for_each(|(slot, _)| tx.delete::<Twin>(slot));
                Ok(())
            })
            .await?;
        }
        Ok(())
    }
}
