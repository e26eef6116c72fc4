//! The longest lock that a site grants.
//!
//! It is set in link nodes' own files, where no token reaches. They record it for any link node that has no
//! setting, such as one that has just taken the role or has lost its folder.

use std::time::Duration;

use catalog::{Catalog, CatalogError, Record, Txn};
use serde::{Deserialize, Serialize};

use crate::{Error, Flocks, Result};

const DEFAULT_S: u32 = 366 * 24 * 3600;

/// The setting of the last link node to start with one.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct LockMax {
    seconds: u32,
    /// That node's key, which lasts as long as its folder.
    set_by: String,
}

impl Record for LockMax {
    const TABLE: &str = "lock_max";
}

impl LockMax {
    const KEY: &str = "site";

    /// Records the setting of the link node that has this `key`, or that it has been taken out.
    #[rpc::boxed]
    pub async fn publish(
        catalog: &Catalog,
        key: &str,
        seconds: Option<u32>,
    ) -> Result<(), CatalogError> {
        let publish = |tx: Txn| async move {
            let known = tx.get::<Self>(Self::KEY).await?;
            match seconds.map(|seconds| Self { seconds, set_by: key.into() }) {
                Some(own) if known.as_ref() != Some(&own) => tx.put(Self::KEY, &own),
                None if known.is_some_and(|it| it.set_by == key) => tx.delete::<Self>(Self::KEY),
                _ => {}
            }
            Ok(())
        };
        catalog.transact(publish).await
    }
}

impl Flocks {
    /// Gives this handle a maximum of its own.
    pub fn with_lock_max(self, lock_max_s: Option<u32>) -> Self {
        Self { lock_max_s, ..self }
    }

    pub(super) async fn grant_ms(&self, tx: &Txn, length: Duration) -> Result<u64> {
        let recorded = tx.get::<LockMax>(LockMax::KEY).await?.map(|it| it.seconds);
        let max_s = self.lock_max_s.or(recorded).unwrap_or(DEFAULT_S);
        if length > Duration::from_secs(max_s.into()) {
            return Err(Error::Invalid(format!(
                "site {} locks for at most {max_s} s; ask for less, or raise `lock_max_s` in its link \
                 nodes' node.toml",
                self.name
            )));
        }
        Ok(length.as_millis() as u64)
    }
}
