//! Starting [owed](crate::guests::owed) VMs again, on other hosts where there are any.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use futures::{StreamExt, stream};
use rpc::Backoff;
use tokio::time::{Instant, sleep};

use super::setting::{self, RestartAfter};
use super::watch::is_my_turn;
use crate::guests::owed::{Debt, Overdue};
use crate::guests::vms;
use crate::homes::comeback;
use crate::records::Flock;
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_secs(1);
/// Each try is a job, and may run a hook.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(30));
const FLOCKS_AT_ONCE: usize = 32;

/// Tries only where restarts are turned on, and forgets what is no longer owed everywhere.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut overdue, settings) =
        tokio::join!(catalog.mirror::<Overdue>(""), catalog.mirror::<RestartAfter>(""));
    let mut turns = BTreeMap::<String, (Instant, Backoff)>::new();
    loop {
        turns.retain(|path, _| overdue.borrow().contains_key(path));
        if overdue.wait_for(|all| !all.is_empty()).await.is_err() {
            return;
        }
        sleep(PERIOD).await;
        if !is_my_turn(&flocks) {
            continue;
        }
        let (paths, settings, flocks) =
            (overdue.borrow().clone(), &settings.borrow().clone(), &flocks);
        let see_to = async |path: &String| {
            let may_start = setting::of_flock(settings, path).is_some();
            (path.clone(), may_start, see_to(flocks, path, may_start).await)
        };
        let due = paths.keys().filter(|it| turns.get(*it).is_none_or(|it| it.0 <= Instant::now()));
        let each = stream::iter(Vec::from_iter(due.map(see_to))).buffer_unordered(FLOCKS_AT_ONCE);
        for (flock, may_start, tried) in each.collect::<Vec<_>>().await {
            match tried {
                Ok(Some(job)) => tracing::warn!(flock, job, "trying again to start VMs"),
                Err(error) => tracing::warn!(flock, %error, "cannot start the VMs that it is owed"),
                Ok(None) if may_start => continue,
                Ok(None) => {}
            }
            let (at, pauses) = turns.entry(flock).or_insert((Instant::now(), PAUSES));
            *at = Instant::now() + pauses.next_pause();
        }
    }
}

async fn see_to(flocks: &Flocks, path: &str, may_start: bool) -> Result<Option<String>> {
    let Some(mut debt) = Debt::find(flocks, path).await? else {
        let forget = |tx: Txn| async move {
            let (flock, overdue) =
                tokio::try_join!(tx.get::<Flock>(path), tx.get::<Overdue>(path))?;
            if overdue.is_some_and(|overdue| flock.is_none_or(|flock| !overdue.is_of(&flock))) {
                tx.delete::<Overdue>(path);
            }
            Ok(None)
        };
        return flocks.transact(forget).await;
    };
    debt.due.retain(|_| may_start);
    begin(flocks, &debt).await
}

/// Begins a launch of the VMs that are due, unless the flock has changed since.
pub async fn begin(flocks: &Flocks, debt: &Debt) -> Result<Option<String>> {
    let Debt { flock: seen, overdue, begun, due, assigned } = debt;
    if (begun.is_empty() && due.is_empty()) || seen.busy.is_some() || seen.moving.is_some() {
        return Ok(None);
    }
    // A start that has failed may have left a guest. That VM is tried again where it is.
    let vacant = &if due.is_empty() { Vec::new() } else { flocks.hosts.vacant(assigned).await };
    let path = &seen.key.path();
    let begin = |tx: Txn| async move {
        let (flock, mut leaving) =
            tokio::try_join!(tx.get::<Flock>(path), host::assignments(&tx, path))?;
        let Some(mut flock) = flock.filter(|it| it == seen) else { return Ok(None) };
        if !begun.is_empty() {
            flock.settle_launch(begun);
            flock.save(&tx);
        }
        if due.is_empty() {
            return Ok(None);
        }
        comeback::require_sure(flocks, &tx, &flock, None).await?;
        let placing = vms::placing(flocks, path, &flock).shunning(&overdue.failed_on);
        leaving.retain(|vm| {
            vacant.iter().any(|it| it.spec.name == vm.spec.name && it.launch == vm.launch)
                && overdue.failed_on.get(&vm.spec.name).is_some_and(|it| it.contains(&vm.host))
                && vm.require_own_disks().is_ok()
        });
        for vm in leaving.chunks(1) {
            let (specs, nowhere) = ([vm[0].spec.clone()], BTreeMap::new());
            if let Ok(Ok(_)) = placing.choose_able(&specs, &nowhere, vm[0].mode).await {
                host::unassign(&tx, vm).await?;
            }
        }
        let disks_only = flock.is_disks_only();
        flocks.begin_launch(&tx, flock.clone(), disks_only, false, due).await.map(Some)
    };
    flocks.transact(begin).await
}
