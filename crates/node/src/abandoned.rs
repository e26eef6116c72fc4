//! The revisions that restores have left behind. A restored log counts on from above all of them, so its
//! revision alone does not show that it has what a backup has.

use std::ops::Range;

use catalog::{CatalogError, Dump, Record};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Abandoned {
    revisions: Vec<Range<u64>>,
}

impl Record for Abandoned {
    const TABLE: &str = "abandoned_revisions";
}

const KEY: &str = "site";

/// Records that a catalog goes on from `dump` at the revision `floor`.
pub(crate) fn note(dump: &mut Dump, floor: u64) -> Result<(), CatalogError> {
    let mut known = dump.get::<Abandoned>(KEY)?.unwrap_or_default();
    known.revisions.push(dump.revision() + 1..floor);
    dump.put(KEY, &known);
    Ok(())
}

/// Whether `log` went on from the state in `backup`.
pub(crate) fn follows(log: &Dump, backup: &Dump) -> Result<bool, CatalogError> {
    let Abandoned { revisions } = log.get(KEY)?.unwrap_or_default();
    let revision = backup.revision();
    Ok(log.revision() > revision && !revisions.iter().any(|it| it.contains(&revision)))
}
