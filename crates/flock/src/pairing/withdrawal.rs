//! Rights that a site has withdrawn, and that a restored backup must not give back.
//!
//! The records are never deleted, and every node keeps them in its own folder too. A backup that has
//! a withdrawal shows its effect, and any later grant. One that lacks it has it repeated,
//! unless the right was given again after a later restore.

use catalog::{CatalogError, Dump, Record, Restored, Txn};
use format::{Fingerprint, Name};
use futures::future::BoxFuture;
use link::PairedSite;
use serde::{Deserialize, Serialize};

use crate::pairing::acquaintance::Acquaintance;
use crate::{Flocks, Network};

/// Gives true once enough nodes have the withdrawals so far for every restore to find them.
pub type StoreOnNodes = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

impl Flocks {
    /// For a node with a folder. Call it before other sites can call.
    pub fn store_withdrawals_by(&self, store: StoreOnNodes) {
        self.store_on_nodes.get_or_init(|| store);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// A project's use of a network, with the bridge and the addresses that it had then.
    Grant { network: String, project: String },
    /// The trust in one authority of a paired site.
    Pairing { site: Name, ca_pem: String },
    /// The same right, where a restored catalog has only the authority's fingerprint.
    ForgottenPairing(Acquaintance),
}

/// The last time that a right was withdrawn. Keyed by the right.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    right: Right,
    /// Rises with each, even across restores.
    number: u64,
}

impl Record for Withdrawal {
    const TABLE: &str = "withdrawal";
}

/// A right was given in a restored catalog, which may not have heard of every withdrawal yet. Keyed
/// by the right.
#[derive(Serialize, Deserialize)]
struct Given {
    /// Above the number of each withdrawal from before that restore, and of none since.
    number_floor: u64,
}

impl Record for Given {
    const TABLE: &str = "given";
}

impl Right {
    fn key(&self) -> String {
        match self {
            Self::Grant { network, project } => format!("grant/{network}/{project}"),
            Self::Pairing { site, ca_pem } => {
                format!(
                    "{}{site}/{}",
                    Withdrawal::PAIRINGS,
                    Fingerprint::of_data(ca_pem.as_bytes())
                )
            }
            Self::ForgottenPairing(known) => format!("{}{}", Withdrawal::PAIRINGS, known.key()),
        }
    }

    /// Call it in the transaction that gives the right.
    pub async fn record_giving(self, tx: &Txn) -> Result<(), CatalogError> {
        if let Some(Restored { number_floor }) = tx.get(Restored::KEY).await? {
            tx.put(&self.key(), &Given { number_floor });
        }
        Ok(())
    }

    /// Call it in the transaction that withdraws the right.
    pub async fn record_withdrawal(self, tx: &Txn) -> Result<(), CatalogError> {
        let last = tx.get::<Withdrawal>(&self.key()).await?.map_or(0, |last| last.number);
        tx.put(&self.key(), &Withdrawal { number: tx.next_number(last).await?, right: self });
        Ok(())
    }
}

impl Withdrawal {
    /// How the keys of pairings begin.
    pub(crate) const PAIRINGS: &str = "pairing/";

    pub(crate) fn acquaintance(&self) -> Option<Acquaintance> {
        match &self.right {
            Right::Pairing { site, ca_pem } => Some(Acquaintance::new(site, ca_pem)),
            Right::ForgottenPairing(known) => Some(known.clone()),
            Right::Grant { .. } => None,
        }
    }

    pub fn is_later_than(&self, known: Option<&Self>) -> bool {
        known.is_none_or(|known| known.number < self.number)
    }

    fn precedes(&self, given: Option<Given>) -> bool {
        given.is_some_and(|given| self.number < given.number_floor)
    }

    /// Withdraws the right from a backup that is older than this.
    pub fn repeat_in_backup(&self, dump: &mut Dump) -> Result<(), CatalogError> {
        if !self.is_later_than(dump.get(&self.right.key())?.as_ref()) {
            return Ok(());
        }
        dump.put(&self.right.key(), self);
        if let Some(known) = self.acquaintance()
            && dump.get::<Acquaintance>(&known.key())?.is_none()
        {
            dump.put(&known.key(), &known.doubted());
        }
        if self.precedes(dump.get(&self.right.key())?) {
            return Ok(());
        }
        match &self.right {
            Right::Grant { network: name, project } => {
                if let Some(mut network) = dump.get::<Network>(name)? {
                    network.projects.remove(project);
                    dump.put(name, &network);
                }
            }
            Right::Pairing { site, ca_pem } => {
                if dump.get::<PairedSite>(site)?.is_some_and(|known| known.ca_pem == *ca_pem) {
                    dump.delete::<PairedSite>(site);
                }
            }
            Right::ForgottenPairing(known) => {
                if dump.get(&known.site)?.is_some_and(|paired| known.is(&paired)) {
                    dump.delete::<PairedSite>(&known.site);
                }
            }
        }
        Ok(())
    }

    /// As [`Self::repeat_in_backup`], once the backup has become the catalog.
    #[rpc::boxed]
    pub async fn repeat(&self, tx: &Txn) -> Result<(), CatalogError> {
        if !self.is_later_than(tx.get(&self.right.key()).await?.as_ref()) {
            return Ok(());
        }
        tx.put(&self.right.key(), self);
        if let Some(known) = self.acquaintance()
            && tx.get::<Acquaintance>(&known.key()).await?.is_none()
        {
            tx.put(&known.key(), &known.doubted());
        }
        if self.precedes(tx.get(&self.right.key()).await?) {
            return Ok(());
        }
        match &self.right {
            Right::Grant { network: name, project } => {
                if let Some(mut network) = tx.get::<Network>(name).await? {
                    network.projects.remove(project);
                    tx.put(name, &network);
                }
            }
            Right::Pairing { site, ca_pem } => {
                if tx.get::<PairedSite>(site).await?.is_some_and(|known| known.ca_pem == *ca_pem) {
                    tx.delete::<PairedSite>(site);
                }
            }
            Right::ForgottenPairing(known) => {
                if tx.get(&known.site).await?.is_some_and(|paired| known.is(&paired)) {
                    tx.delete::<PairedSite>(&known.site);
                }
            }
        }
        Ok(())
    }
}
