//! Who last changed a node or a pairing, so that the repeat of an older request does not act on its successor.

use catalog::{CatalogError, Record, Txn};
use format::{Fingerprint, Name};
use serde::{Deserialize, Serialize};

/// A node or a pairing.
#[derive(Clone, Copy)]
pub struct Subject(Fingerprint);

/// Keyed by its [`Subject`].
#[derive(Serialize, Deserialize)]
struct Latest {
    request: Option<String>,
}

impl Record for Latest {
    const TABLE: &str = "api_latest";
}

impl Subject {
    pub fn node(name: &Name) -> Self {
        Self(Fingerprint::of_data(format!("node {name}").as_bytes()))
    }

    pub fn pairing(site: &Name) -> Self {
        Self(Fingerprint::of_data(format!("site {site}").as_bytes()))
    }

    /// Call it in each transaction that changes the subject.
    pub fn note_change(self, tx: &Txn, request: Option<String>) {
        tx.put(&self.0.to_string(), &Latest { request });
    }

    #[rpc::boxed]
    pub async fn has_changed_since(self, tx: &Txn, request: &str) -> Result<bool, CatalogError> {
        let latest = tx.get::<Latest>(&self.0.to_string()).await?;
        Ok(latest.is_some_and(|it| it.request.as_deref() != Some(request)))
    }
}
