//! A site's stored data under a catalog that has been restored from a backup.
//!
//! What the backup pins may have been collected since, and what it does not pin may belong to a
//! newer backup. So nothing is trusted, and nothing is deleted until the operator says so.

use std::collections::BTreeSet;

use catalog::{CatalogError, Dump, Node, Record, Role, Taken, Txn, keepers};
use format::Name;
use serde::{Deserialize, Serialize};

use crate::loss::Loss;

/// Present from a restore until the operator's first `gc`. Nothing that is newer than the backup
/// may be deleted meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reprieve {}

impl Record for Reprieve {
    const TABLE: &str = "reprieve";
}

impl Reprieve {
    pub const KEY: &str = "site";

    pub async fn holds(tx: &Txn) -> Result<bool, CatalogError> {
        Ok(tx.get::<Self>(Self::KEY).await?.is_some())
    }
}

/// A storage node that the backup lacked, until it is removed. Keyed by its name. It may have any
/// chunk, and cannot be asked before it has joined again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewerNode {
    pub name: Name,
}

impl Record for NewerNode {
    const TABLE: &str = "newer_node";
}

/// Present if the restore did without nodes that may have let others join. Those could have any
/// chunk, and nobody can name them, so nothing counts as absent until the operator's first `gc`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostWitnesses {
    pub names: BTreeSet<Name>,
}

impl Record for LostWitnesses {
    const TABLE: &str = "lost_witnesses";
}

impl LostWitnesses {
    pub const KEY: &str = "site";

    pub async fn dismiss(tx: &Txn) -> Result<(), CatalogError> {
        if tx.get::<Self>(Self::KEY).await?.is_some() {
            tx.delete::<Self>(Self::KEY);
            keepers::call_complete(tx).await?;
        }
        Ok(())
    }
}

/// Edits a backup whose counters will go on from `number_floor`.
pub fn after_restore(
    dump: &mut Dump,
    number_floor: u64,
    taken: &Taken,
) -> Result<(), CatalogError> {
    if !taken.lost_witnesses.is_empty() {
        dump.put(LostWitnesses::KEY, &LostWitnesses { names: taken.lost_witnesses.clone() });
    }
    for name in &taken.keepers {
        if !dump.get::<Node>(name)?.is_some_and(|node| node.has(Role::Storage)) {
            dump.put(name, &NewerNode { name: name.clone() });
        }
    }
    let known = dump.get::<Loss>(Loss::KEY)?.unwrap_or_default();
    // The floor of the first holds that the restored catalog opens.
    dump.put(Loss::KEY, &Loss { floor: number_floor - 1, ..known });
    dump.put(Reprieve::KEY, &Reprieve {});
    crate::leaving::after_restore(dump)
}
