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

use super::{Vanished, watch};
use crate::records::Flock;
use crate::{Flocks, Result};

const FORGET_PERIOD: Duration = Duration::from_secs(2);
/// Beyond this many the oldest go, unless they are too young.
const RECORDS_MAX: usize = 20_000;

/// VMs that were stopped since they kept losing their hosts. Keyed by the flock.
#[derive(Clone, Serialize, Deserialize)]
pub struct GivenUp {
    lineage: String,
    /// The last to stop any of them.
    job: String,
    vms: BTreeSet<Name>,
}

impl Record for GivenUp {
    const TABLE: &str = "vms_given_up";
}

impl GivenUp {
    pub async fn note(tx: &Txn, restart: &Restart) -> Result<()> {
        let Restart { flock, lineage, job, vms, .. } = restart.clone();
        let earlier = tx.get::<Self>(&flock.path()).await?.filter(|it| it.lineage == lineage);
        let vms = vms.into_keys().chain(earlier.into_iter().flat_map(|it| it.vms)).collect();
        tx.put(&flock.path(), &Self { lineage, job, vms });
        Ok(())
    }

    /// Each record, with those of its VMs that have not been launched or removed since.
    async fn all(tx: &Txn) -> Result<Vec<(String, Self, BTreeSet<Name>)>> {
        let all = tx.list::<Self>("").await?;
        let paths = Vec::from_iter(all.iter().map(|(path, _)| path.clone()));
        let with_rest = |((path, it), flock): ((String, Self), Option<Flock>)| {
            let flock = flock.filter(|flock| flock.lineage == it.lineage);
            let is_stopping = flock.as_ref().is_some_and(|f| f.busy.as_ref() == Some(&it.job));
            let disks = flock.as_ref().and_then(|flock| flock.live().ok());
            let is_off = |vm: &&Name| {
                disks.is_some_and(|disks| {
                    disks.vm(vm).is_ok()
                        && (is_stopping || disks.launched().all(|on| on.name != **vm))
                })
            };
            let rest = it.vms.iter().filter(is_off).cloned().collect();
            (path, it, rest)
        };
        Ok(all.into_iter().zip(tx.get_many::<Flock>(&paths).await?).map(with_rest).collect())
    }
}

/// So that a VM which is launched and later stopped is not named again. Never returns.
pub(super) async fn forget_launched(flocks: &Flocks) {
    let forget = |tx: Txn| async move {
        for (path, given_up, vms) in GivenUp::all(&tx).await? {
            if vms.is_empty() {
                tx.delete::<GivenUp>(&path);
            } else if vms != given_up.vms {
                tx.put(&path, &GivenUp { vms, ..given_up });
            }
        }
        Ok(())
    };
    let mut given_up = flocks.catalog().mirror::<GivenUp>("").await;
    while given_up.wait_for(|all| !all.is_empty()).await.is_ok() {
        tokio::time::sleep(FORGET_PERIOD).await;
        if watch::is_my_turn(flocks) {
            let _or_the_next_round = flocks.transact(forget).await;
        }
    }
    std::future::pending().await
}

/// For `status`, which has found these hosts `lost`.
#[rpc::boxed]
pub async fn problems(
    flocks: &Flocks,
    lost: &BTreeMap<Name, BTreeSet<String>>,
) -> Result<Vec<Trouble>> {
    let read = |tx: Txn| async move {
        let (vanished, given_up) = tokio::join!(tx.list::<Vanished>(""), GivenUp::all(&tx));
        Ok((vanished?, given_up?))
    };
    let ((vanished, given_up), site) = (flocks.transact(read).await?, &flocks.name);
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
    for (path, _, vms) in given_up.iter().filter(|(_, _, vms)| !vms.is_empty()) {
        let text = format!(
            "{path}: VM {} was given up and stopped, since it lost another host after \
             {RESTARTS_MAX} restarts within an hour; find out why, and then `launch` it",
            Vec::from_iter(vms.iter().map(Name::as_str)).join(", ")
        );
        problems.push(Trouble::of("given up", path, text));
    }
    Ok(problems)
}

/// The keys of the [`Restart`]s to drop.
pub async fn surplus(flocks: &Flocks, now: Timestamp, keep: SignedDuration) -> Result<Vec<String>> {
    let mut all = flocks.catalog().list::<Restart>("").await?;
    all.sort_by_key(|(_, it)| Reverse(it.at));
    let old = all.into_iter().skip(RECORDS_MAX).filter(|(_, it)| now.duration_since(it.at) > keep);
    Ok(old.map(|(key, _)| key).collect())
}
