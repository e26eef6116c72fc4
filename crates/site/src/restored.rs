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

    #[rpc::boxed]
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
    /// The epoch that `site recover` began, if its log showed no sign of being behind. The doubt
    /// then ends once they are all removed, which the operator does after joining any newer node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_in: Option<u64>,
}

impl Record for LostWitnesses {
    const TABLE: &str = "lost_witnesses";
}

impl LostWitnesses {
    pub const KEY: &str = "site";

    /// For the records of a surviving log, before [`after_restore`].
    pub fn note_recovery(log: &mut Dump, taken: &Taken) -> Result<(), CatalogError> {
        let listed = BTreeSet::from_iter(log.list::<Node>()?.into_iter().map(|(_, it)| it.name));
        let names = taken.lost_witnesses.clone();
        let is_of_a_backup =
            log.get::<Self>(Self::KEY)?.is_some_and(|it| it.recovered_in.is_none());
        if !names.is_empty() && !is_of_a_backup && listed.is_superset(&(&names | &taken.keepers)) {
            log.put(Self::KEY, &Self { names, recovered_in: Some(taken.epoch.0) });
        }
        Ok(())
    }

    /// Those that still keep chunks from counting as absent.
    pub(crate) fn in_doubt(mut self, is_listed: impl Fn(&Name) -> bool) -> BTreeSet<Name> {
        self.names.retain(|name| self.recovered_in.is_none() || is_listed(name));
        self.names
    }

    #[rpc::boxed]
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
    let noted = dump.get::<LostWitnesses>(LostWitnesses::KEY)?.and_then(|it| it.recovered_in);
    if !taken.lost_witnesses.is_empty() && noted != Some(taken.epoch.0) {
        let names = taken.lost_witnesses.clone();
        dump.put(LostWitnesses::KEY, &LostWitnesses { names, recovered_in: None });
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
