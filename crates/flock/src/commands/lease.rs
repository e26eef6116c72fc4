//! A client drives each import and export, so the catalog keeps a lease that outlives it.
//!
//! An idle lease is ended to free its space. That can only make the client's next call fail.

use catalog::{CatalogError, Dump, Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use site::{Hold, HoldRecord, Pin};

use crate::project::exports;
use crate::records::{Key, Receipt};
use crate::{Committed, Description, Error, Flocks, Result, tally};

pub const IDLE_MAX: SignedDuration = SignedDuration::from_hours(1);
const TOUCH_PERIOD: SignedDuration = SignedDuration::from_mins(5);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub id: String,
    pub flock: Key,
    pub touched: Timestamp,
    pub purpose: Purpose,
    /// The keys of an import's tallies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tallies: Vec<String>,
    /// How many pins it may have beside its first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Import {
        hold: Hold,
        snapshot: Option<Name>,
        /// The lineage and present state of the flock that is being updated.
        parent: Option<(String, Description)>,
        receipt: Option<String>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        discard: bool,
    },
    /// Kept so that a repeated commit gets the same answer.
    Imported(Committed),
    Export {
        snapshot: Option<Name>,
        description: Description,
    },
}

impl Record for Lease {
    const TABLE: &str = "lease";
}

impl Lease {
    pub(super) async fn find(tx: &Txn, project: &Name, id: &str) -> Result<Option<Self>> {
        Ok(tx.get::<Self>(id).await?.filter(|lease| lease.flock.project == *project))
    }

    fn pin_key(&self) -> String {
        format!("lease/{}", self.id)
    }

    fn part_key(&self, part: usize) -> String {
        format!("{}/{part}", self.pin_key())
    }

    fn pin_keys(&self) -> impl Iterator<Item = String> {
        (0..self.parts.unwrap_or(0)).map(|part| self.part_key(part)).chain([self.pin_key()])
    }

    pub(super) fn open(
        tx: &Txn,
        id: String,
        flock: &Key,
        purpose: Purpose,
        pinned: Option<&Description>,
    ) -> Self {
        let (flock, touched) = (flock.clone(), Timestamp::now());
        let lease = Self { id, flock, touched, purpose, tallies: Vec::new(), parts: None };
        tx.put(&lease.id, &lease);
        if let Some(description) = pinned {
            tx.put(&lease.pin_key(), &Pin { roots: description.roots(), covered_by: None });
        }
        lease
    }

    /// Keeps one of its `parts`. The transaction must have found the lease still open.
    pub(super) fn pin_part(&self, tx: &Txn, part: usize, vms: &Description) {
        tx.put(&self.part_key(part), &Pin { roots: vms.roots(), covered_by: None });
    }

    pub async fn add_tally(tx: &Txn, id: &str, key: &str) -> Result<()> {
        let mut lease = tx.get::<Self>(id).await?.ok_or_else(|| ended(id))?;
        lease.tallies.push(key.into());
        tx.put(id, &lease);
        Ok(())
    }

    /// Ends a flock's unfinished imports, exports and verifications. Most were cut off by a fault,
    /// and would keep its space for an hour. Returns whether there were any.
    pub async fn end_all(flocks: &Flocks, tx: &Txn, flock: &Key) -> Result<bool> {
        let mut open = Self::of(flocks, tx, flock).await?;
        open.retain(|lease| !matches!(lease.purpose, Purpose::Imported(_)));
        open.iter().for_each(|lease| lease.end(tx));
        Ok(!open.is_empty())
    }

    /// They are looked for outside the transaction, which any other flock's would start over.
    pub(super) async fn of(flocks: &Flocks, tx: &Txn, flock: &Key) -> Result<Vec<Self>> {
        let all = flocks.catalog().list::<Self>("").await?.into_iter();
        let ids = Vec::from_iter(all.filter(|(_, lease)| lease.flock == *flock).map(|(id, _)| id));
        Ok(tx.get_many(&ids).await?.into_iter().flatten().collect())
    }

    pub(super) fn unpin(&self, tx: &Txn) {
        self.pin_keys().for_each(|key| tx.delete::<Pin>(&key));
        self.tallies.iter().for_each(|key| tally::delete(tx, &self.flock.project, key));
    }

    pub fn end(&self, tx: &Txn) {
        tx.delete::<Self>(&self.id);
        self.unpin(tx);
        if let Purpose::Export { .. } = self.purpose {
            exports::forget(tx, &self.flock, &self.id);
        }
        if let Purpose::Import { hold, receipt, .. } = &self.purpose {
            hold.close(tx);
            // It did not act, so its request id may be used again.
            receipt.iter().for_each(|key| tx.delete::<Receipt>(key));
        }
    }

    /// As [`Self::end`], for each unfinished one in a backup. What it kept may have been collected since.
    pub fn end_all_in(dump: &mut Dump) -> Result<(), CatalogError> {
        for (id, lease) in dump.list::<Self>()? {
            match &lease.purpose {
                Purpose::Imported(_) => continue,
                Purpose::Import { hold, receipt, .. } => {
                    dump.delete::<HoldRecord>(&hold.id);
                    receipt.iter().for_each(|key| dump.delete::<Receipt>(key));
                }
                Purpose::Export { .. } => exports::forget_in(dump, &lease.flock, &id),
            }
            dump.delete::<Self>(&id);
            lease.pin_keys().for_each(|key| dump.delete::<Pin>(&key));
            lease.tallies.iter().for_each(|key| tally::delete_in(dump, &lease.flock.project, key));
        }
        Ok(())
    }
}

pub(super) fn ended(id: &str) -> Error {
    Error::NotFound(format!(
        "import or export {id:?} has ended or was idle for an hour; start it again"
    ))
}

impl Flocks {
    pub(super) async fn touch(&self, project: &Name, id: &str) -> Result<Lease> {
        self.transact(|tx| async move {
            let mut lease = Lease::find(&tx, project, id).await?.ok_or_else(|| ended(id))?;
            // It must change also if a clock that is ahead of this one wrote it.
            if Timestamp::now().duration_since(lease.touched).abs() > TOUCH_PERIOD {
                lease.touched = Timestamp::now();
                tx.put(id, &lease);
            }
            Ok(lease)
        })
        .await
    }

    pub(super) async fn end_lease(
        &self,
        project: &Name,
        id: &str,
        is_meant: fn(&Purpose) -> bool,
    ) -> Result<()> {
        self.transact(|tx| async move {
            let lease = Lease::find(&tx, project, id).await?;
            lease.iter().filter(|lease| is_meant(&lease.purpose)).for_each(|lease| lease.end(&tx));
            Ok(())
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, cargo, flock};

    #[tokio::test]
    async fn a_lease_ends_only_after_an_hour_in_which_no_node_has_touched_it() {
        let (west, key) = (West::start().await, flock("shop").key);
        let (flocks, now) = (&west.flocks, Timestamp::now());
        for (id, ahead_h) in [("idle", -2), ("behind", -2), ("ahead", 2)] {
            let touched = now + SignedDuration::from_hours(ahead_h);
            let purpose =
                Purpose::Export { snapshot: None, description: cargo(0, None).description };
            let lease = Lease {
                id: id.into(),
                flock: key.clone(),
                touched,
                purpose,
                tallies: vec![],
                parts: None,
            };
            flocks.catalog().put(id, &lease).await.unwrap();
        }
        flocks.tidy(now).await.unwrap();
        flocks.tidy(now + IDLE_MAX).await.unwrap();
        assert_eq!(
            flocks.catalog().list::<Lease>("").await.unwrap().len(),
            3,
            "only the date moved"
        );
        for id in ["behind", "ahead"] {
            assert!(flocks.touch(&key.project, id).await.unwrap().touched <= Timestamp::now());
        }
        for since in flocks.lease_sightings.lock().values_mut() {
            *since -= IDLE_MAX.unsigned_abs();
        }
        flocks.tidy(now).await.unwrap();
        let left = flocks.catalog().list::<Lease>("").await.unwrap();
        assert_eq!(Vec::from_iter(left.iter().map(|(id, _)| id)), ["ahead", "behind"]);
    }
}
