//! What has crossed the link for each project. It is counted here, where it arrives, whatever work asked for it.
//! See journal/usage.md.

use std::collections::BTreeMap;

use catalog::{CatalogError, Record, Txn};
use format::{Fingerprint, Name};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::PairedSite;

/// One link node's running totals for one site and one month, since it started. They only rise, so whoever stores
/// them twice counts nothing twice. Keyed by `MONTH/ID`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub id: u64,
    /// In UTC, as `YYYY-MM`.
    pub month: String,
    /// Of the sending site's certificate, since a later site may take its name.
    from: Fingerprint,
    /// By project.
    pub bytes: BTreeMap<Name, u64>,
}

impl Record for Tally {
    const TABLE: &str = "link-tally";
}

impl Tally {
    pub fn is_from(&self, site: &PairedSite) -> bool {
        self.from == authority(site)
    }

    pub fn total(&self) -> u64 {
        self.bytes.values().fold(0, |sum, bytes| sum.saturating_add(*bytes))
    }

    pub(super) async fn store(&self, tx: &Txn) -> Result<(), CatalogError> {
        let key = format!("{}/{}", self.month, self.id);
        if tx.get::<Self>(&key).await?.is_none_or(|known| known.total() < self.total()) {
            tx.put(&key, self);
        }
        Ok(())
    }
}

fn authority(site: &PairedSite) -> Fingerprint {
    Fingerprint::of_data(site.ca_pem.as_bytes())
}

/// A link node's open [`Tally`] for one site, and whether the catalog has all of that.
pub struct Counter(Mutex<(Tally, bool)>);

impl Counter {
    pub fn new(site: &PairedSite) -> Self {
        let (month, bytes) = Default::default();
        Self(Mutex::new((Tally { id: 0, month, from: authority(site), bytes }, true)))
    }

    pub fn count(&self, project: &Name, bytes: u64) {
        let (tally, is_stored) = &mut *self.0.lock();
        if std::mem::take(is_stored) {
            let month = Timestamp::now().strftime("%Y-%m").to_string();
            if month != tally.month {
                *tally =
                    Tally { id: rand::random(), month, from: tally.from, bytes: BTreeMap::new() };
            }
        }
        *tally.bytes.entry(project.clone()).or_default() += bytes;
    }

    pub fn unstored(&self) -> Option<Tally> {
        let (tally, is_stored) = &*self.0.lock();
        (!is_stored).then(|| tally.clone())
    }

    pub fn note_stored(&self, stored: &Tally) {
        let (tally, is_stored) = &mut *self.0.lock();
        *is_stored |= tally == stored;
    }
}
