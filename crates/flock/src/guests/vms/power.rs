//! A job's wants of its flock's guests.

use std::time::{Duration, Instant};

use catalog::Txn;
use futures::FutureExt;
use host::{Assignment, Author, Change, HostError, VmState, Wants};

use super::{HOST_PATIENCE, HOST_RETRY_PAUSE, by_liveness, current, read};
use crate::guests::relief;
use crate::records::{Halt, Job};
use crate::runner::Runner;
use crate::{Error, Result};

impl Wants for Runner {
    type Error = Error;

    async fn change(&self, change: Change<'_>) -> Result<Vec<Assignment>> {
        let body = |tx: Txn, job: Job| async move {
            Ok(host::change_wants(&tx, read(&tx, &job).await?.2, change))
        };
        self.update(body).boxed().await
    }
}

impl Runner {
    pub(super) fn author(&self) -> Author {
        Author::of(&self.id)
    }
}

/// Sees these VMs through the starts that are wanted of them.
#[rpc::boxed]
pub async fn start(runner: &Runner, vms: &[Assignment]) -> Result<Result<(), HostError>> {
    if vms.is_empty() {
        return Ok(Ok(()));
    }
    let (_, _, flock) = current(runner).await?;
    Ok(runner.flocks.hosts.start_in_order(runner, flock, vms).await?.map(drop))
}

/// The part of a halt that comes before [`take_away`](super::take_away). If it is dropped, the guests
/// stay wanted off until [`resume`](super::resume).
pub async fn ask(runner: &Runner, how: Halt, vms: &[Assignment]) -> Result<()> {
    match how {
        Halt::Ask(timeout) if !vms.is_empty() => shut_down(runner, vms, timeout).boxed().await,
        Halt::AskThenForce(timeout) if !vms.is_empty() => {
            // The hosts hear through the catalog, but this runner might not hear that they are done.
            if !vms.iter().any(|vm| vm.want.power.is_off()) {
                relief::seek(runner).await;
            }
            runner.flocks.hosts.ask_in_order(runner, vms, runner.author(), timeout).boxed().await
        }
        _ => Ok(()),
    }
}

async fn shut_down(runner: &Runner, vms: &[Assignment], timeout: Duration) -> Result<()> {
    let (hosts, mut away_until) = (&runner.flocks.hosts, None);
    let end = Instant::now() + timeout;
    let error = loop {
        // No guest is asked to go while the host of another is known to be down.
        let error = match by_liveness(runner, vms).1.first() {
            Some(vm) => {
                HostError::Unreachable { host: vm.host.clone(), cause: "it is down".into() }
            }
            None => match hosts.stop_in_order(runner, vms, runner.author(), timeout).await? {
                Ok(()) => return Ok(()),
                Err(error) => error,
            },
        };
        let deadline = *away_until.get_or_insert(Instant::now() + HOST_PATIENCE.min(timeout));
        let is_last = Instant::now() >= deadline;
        if error.is_transient() && by_liveness(runner, vms).1.is_empty() {
            relief::seek(runner).await;
        }
        if !error.is_transient() || is_last {
            break error;
        }
        tokio::time::sleep(HOST_RETRY_PAUSE).await;
        // Each restart of an agent gets the same patience.
        if Instant::now() < end
            && by_liveness(runner, vms).1.is_empty()
            && hosts.status(vms).await.iter().all(|vm| vm.state != VmState::Unknown)
        {
            away_until = None;
        }
    };
    let give_up = |vms: &mut [Assignment]| vms.iter_mut().for_each(Assignment::want_as_before);
    let flock = runner.persist(|| runner.change(&give_up)).await?;
    let (reachable, _) = by_liveness(runner, vms);
    let starting = hosts.start_in_order(runner, flock, &reachable);
    let _goes_on_without_this_job = tokio::time::timeout(HOST_PATIENCE, starting).await;
    Err(Error::from(error).given_up())
}
