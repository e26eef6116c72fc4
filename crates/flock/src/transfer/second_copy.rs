//! In a site of two, a hand-over needs both copies of the catalog. So a move looks for the second one
//! before its guests stop, and again before the flock is taken.

use std::time::Duration;

use catalog::{Role, Txn};

use crate::records::Job;
use crate::{Error, Flocks};

const PROBE_TIME_MAX: Duration = Duration::from_secs(2);

/// Why this site can neither give a flock away nor take one.
pub async fn lack(flocks: &Flocks) -> Option<Error> {
    let members = flocks.members();
    let keepers = members.nodes().filter(|node| node.has(Role::Catalog) || node.has(Role::Storage));
    let keepers = Vec::from_iter(keepers.take(3));
    let absent =
        keepers.iter().find(|node| keepers.len() == 2 && !members.is_running(&node.name))?;
    // `site recover` may have given it up, which only the voter knows. No job has this id.
    let probe = flocks.transact(|tx: Txn| async move {
        tx.require_second_copy();
        tx.delete::<Job>("");
        Ok(())
    });
    let has_passed = matches!(tokio::time::timeout(PROBE_TIME_MAX, probe).await, Ok(Ok(())));
    (!has_passed).then(|| {
        Error::Conflict(format!(
            "site {} has two nodes, and a move needs both; start {}, or `node remove --force` it",
            flocks.name, absent.name
        ))
    })
}
