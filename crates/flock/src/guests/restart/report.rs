//! What `status` says of restarts that have not happened, and how long their records are kept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use model::restart::{RESTARTS_MAX, Restart};
use serde::{Deserialize, Serialize};
use site::Trouble;

use super::Vanished;
use crate::guests::owed;
use crate::records::Flock;
use crate::{Flocks, Result};

const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Beyond this many the oldest go, unless they are too young.
const RECORDS_MAX: usize = 20_000;

/// How release 0.10.0 stored [`Flock::given_up`]. Keyed by the flock.
#[derive(Clone, Serialize, Deserialize)]
struct GivenUp {
    lineage: String,
    vms: BTreeSet<Name>,
}

impl Record for GivenUp {
    const TABLE: &str = "vms_given_up";
}

/// Moves each [`GivenUp`] into its flock's record, also when a restore brings one back.
pub(super) async fn take_up_earlier_records(flocks: Flocks) {
    let take_up = |tx: Txn| async move {
        for (path, GivenUp { lineage, vms }) in tx.list("").await? {
            if let Some(mut flock) =
                tx.get::<Flock>(&path).await?.filter(|it| it.lineage == lineage)
            {
                flock.given_up.extend(vms);
                flock.save(&tx);
            }
            tx.delete::<GivenUp>(&path);
        }
        Ok(())
    };
    let mut earlier = flocks.catalog().mirror::<GivenUp>("").await;
    while earlier.wait_for(|all| !all.is_empty()).await.is_ok() {
        let _or_the_next_round = flocks.transact(take_up).await;
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// For `status`, which has found these hosts `lost`.
#[rpc::boxed]
pub async fn problems(
    flocks: &Flocks,
    lost: &BTreeMap<Name, BTreeSet<String>>,
) -> Result<Vec<Trouble>> {
    let (catalog, site) = (flocks.catalog(), &flocks.name);
    let (vanished, all, overdue, unended) = tokio::join!(
        catalog.list::<Vanished>(""),
        catalog.table::<Flock>(),
        owed::problems(flocks),
        host::unended_guests(catalog)
    );
    let (vanished, all) = (vanished?, all?);
    let waiting = vanished.iter().map(|(host, _)| host.as_str());
    let waiting = Vec::from_iter(waiting.filter(|it| lost.keys().any(|host| host.as_str() == *it)));
    let mut problems = Vec::from_iter((!waiting.is_empty()).then(|| {
        let text = format!(
            "{}: vanished with more hosts than a rack has, so their VMs do not restart by \
             themselves; bring the hosts back, or run `site relaunch {site}`",
            waiting.join(", ")
        );
        Trouble::new("vanished hosts", text)
    }));
    for (path, flock) in all.iter().filter(|(_, it)| it.standing.live && !it.given_up.is_empty()) {
        let text = format!(
            "{path}: VM {} was given up and stopped, since it lost another host after \
             {RESTARTS_MAX} restarts within an hour; find out why, and then `launch` it",
            Vec::from_iter(flock.given_up.iter().map(Name::as_str)).join(", ")
        );
        problems.push(Trouble::of("given up", path, text));
    }
    problems.extend(overdue?.into_iter().chain(unended?));
    Ok(problems)
}

/// The keys of the [`Restart`]s to drop.
pub async fn surplus(flocks: &Flocks, now: Timestamp, keep: SignedDuration) -> Result<Vec<String>> {
    let mut all = flocks.catalog().list::<Restart>("").await?;
    all.sort_by_key(|(_, it)| Reverse(it.at));
    let old = all.into_iter().skip(RECORDS_MAX).filter(|(_, it)| now.duration_since(it.at) > keep);
    Ok(old.map(|(key, _)| key).collect())
}
