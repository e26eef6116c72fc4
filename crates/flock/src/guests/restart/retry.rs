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
/// A try is taken for over after this long, which is more than a start hook gets.
const TRY_TIME_MAX: Duration = Duration::from_secs(150);
const FLOCKS_AT_ONCE: usize = 32;

/// One flock's tries.
struct Tries {
    began: Instant,
    /// The pause runs from when the last was last seen to be under way.
    busy_at: Instant,
    pause: Duration,
    pauses: Backoff,
}

impl Tries {
    fn new() -> Self {
        Self {
            began: Instant::now(),
            busy_at: Instant::now(),
            pause: Duration::ZERO,
            pauses: PAUSES,
        }
    }

    fn is_due(&mut self, overdue: &Overdue) -> bool {
        if overdue.trying.is_some() && self.began.elapsed() < TRY_TIME_MAX {
            self.busy_at = Instant::now();
            return false;
        }
        self.busy_at.elapsed() >= self.pause
    }

    fn note(&mut self) {
        *self = Self { pause: self.pauses.next_pause(), pauses: self.pauses, ..Self::new() };
    }
}

/// Tries only where restarts are turned on, and forgets what is no longer owed everywhere.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut overdue, settings) =
        tokio::join!(catalog.mirror::<Overdue>(""), catalog.mirror::<RestartAfter>(""));
    let mut turns = BTreeMap::<String, Tries>::new();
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
        let mut each = Vec::new();
        for (path, overdue) in paths.iter() {
            let is_due = turns.entry(path.clone()).or_insert_with(Tries::new).is_due(overdue);
            let may_start = is_due && setting::of_flock(settings, path).is_some();
            each.push(async move { (path, see_to(flocks, path, may_start).await) });
        }
        for (flock, tried) in
            stream::iter(each).buffer_unordered(FLOCKS_AT_ONCE).collect::<Vec<_>>().await
        {
            match tried {
                Ok(Some(job)) => tracing::warn!(flock, job, "trying again to start VMs"),
                Err(error) => tracing::warn!(flock, %error, "cannot start the VMs that it is owed"),
                Ok(None) => continue,
            }
            turns.entry(flock.clone()).and_modify(Tries::note);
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
    begin(flocks, &debt, false).await
}

/// Begins a launch of the VMs that are due, unless the flock has changed since. Unless an operator
/// `is_waiting`, that keeps the flock from other jobs only briefly.
pub async fn begin(flocks: &Flocks, debt: &Debt, is_waiting: bool) -> Result<Option<String>> {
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
        let job = flocks.begin_launch(&tx, flock.clone(), disks_only, false, due).await?;
        if !is_waiting {
            let mut overdue = Overdue::of(&tx, &flock).await?;
            overdue.trying = Some(job.clone());
            tx.put(path, &overdue);
        }
        Ok(Some(job))
    };
    flocks.transact(begin).await
}
