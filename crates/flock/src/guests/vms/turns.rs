//! Applies `after` where no job does: to VMs that a launch has left waiting, and after a host's reboot.
//!
//! It only ever changes a want from waiting to running, so it needs no flock's lock.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use futures::FutureExt;
use host::{Assignment, Change, Waiting, Wants};
use rpc::Backoff;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::flocks::heir;
use crate::records::{Flock, Job, Step, Task};
use crate::{Error, Flocks, Result};

/// The first pause leaves an ordinary launch to its job.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(4));
const FLOCKS_AT_ONCE: usize = 64;

/// Keeps one task going for each flock with waiting VMs that falls to this link node.
pub async fn give_turns(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut waiting, mut members) =
        tokio::join!(catalog.mirror::<Waiting>(""), catalog.members_loaded());
    let (mut tasks, room) = (BTreeMap::new(), std::sync::Arc::new(Semaphore::new(FLOCKS_AT_ONCE)));
    loop {
        {
            let (waiting, up) =
                (waiting.borrow_and_update().clone(), members.borrow_and_update().clone());
            let is_mine =
                |path: &String| heir(&up, path).is_some_and(|node| node.name == flocks.me);
            tasks.retain(|path, _| waiting.contains_key(path) && is_mine(path));
            for path in waiting.keys().filter(|path| is_mine(path)) {
                tasks.entry(path.clone()).or_insert_with(|| {
                    let (flock, room) =
                        (Unattended { flocks: flocks.clone(), path: path.clone() }, room.clone());
                    AbortOnDropHandle::new(tokio::spawn(catalog::in_same_epoch(async move {
                        flock.tend(&room).await
                    })))
                });
            }
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        tokio::select! {
            Ok(()) = waiting.changed() => {}
            Ok(()) = members.changed() => {}
            else => return,
        }
    }
}

struct Unattended {
    flocks: Flocks,
    path: String,
}

impl Unattended {
    /// Never returns.
    async fn tend(&self, room: &Semaphore) {
        let mut pauses = PAUSES;
        loop {
            pauses.wait().await;
            let _place = room.acquire().await;
            if let Ok(vms) = self.change(&|_| {}).await {
                let _or_the_next_round =
                    self.flocks.hosts.start_in_order(self, vms, &[]).boxed().await;
            }
        }
    }
}

impl Wants for Unattended {
    type Error = Error;

    async fn change(&self, change: Change<'_>) -> Result<Vec<Assignment>> {
        let body = |tx: Txn| async move {
            let (flock, mut vms) =
                tokio::try_join!(tx.get::<Flock>(&self.path), host::assignments(&tx, &self.path))?;
            if !vms.iter().any(|vm| vm.want.power.is_waiting()) {
                tx.delete::<Waiting>(&self.path);
            }
            let Some(Flock { busy, disks: Some(disks), .. }) = flock else { return Ok(Vec::new()) };
            // A launch may be taking a leader to another host.
            if let Some(job) = &busy
                && (vms.len() < disks.launched().count()
                    || Job::find(&tx, job).await?.is_some_and(|job| holds_guests_back(&job)))
            {
                return Ok(Vec::new());
            }
            super::put_in_order(&mut vms, &disks);
            Ok(host::change_wants(&tx, vms, change))
        };
        self.flocks.transact(body).boxed().await
    }
}

/// Whether the job that has a flock's lock is stopping its guests, or moving them off a host.
fn holds_guests_back(job: &Job) -> bool {
    match &job.task {
        Task::Stop(_) | Task::StopVms(..) | Task::Evacuate(_) => true,
        Task::Send(task) => task.step == Step::Stopping,
        _ => false,
    }
}
