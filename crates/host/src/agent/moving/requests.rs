//! The agent's answers to the steps of a live move.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{join, join_all};
use link::Parcel;
use rpc::{Method, Router};
use tokio::time::timeout;

use super::arrival::Arrival;
use super::carrier::Carrier;
use super::departure::Departure;
use super::siblings::{Claim, Share};
use super::{Answer, FROZEN, Held, Load, siblings_of};
use crate::agent::requests::all;
use crate::agent::vm::Vm;
use crate::agent::{Agent, launches_of};
use crate::moving::{
    BootDisk, Confirm, Depart, Finish, Lateness, Prepare, Round, Sent, Tend, Visit,
};
use crate::qemu::{Guest, Phase};
use crate::{Hardware, HostError};

/// For the transit of a job that has just ended to be found void.
const TURN_WAIT: Duration = Duration::from_secs(2);
/// A fold of less takes as long as the catalog does, which neither more rounds nor a slower guest
/// would shorten. A move must count that against its `--max-pause`, but a drain need not fail for it.
const DRAIN_FOLD_BYTES_MIN: u64 = 4 << 20;
/// For QEMU to answer at all.
const ANSWER_WAIT: Duration = Duration::from_secs(30);
const SILENT: &str = "its QEMU does not answer; try again once it does";
const LEAVING: &str =
    "another job is moving it live; wait for that job or cancel it, and try again";

pub fn register(router: &Router, agent: &Arc<Agent>) {
    tend(router, agent, |agent, held, Depart| depart(agent, held));
    tend(router, agent, |agent, held, Visit| async move {
        let (vm, guest) = running(&agent, &held)?;
        agent.refit(&vm).await?;
        guest.hardware().await.map(drop).map_err(|cause| held.fault(cause))
    });
    tend(
        router,
        agent,
        |agent, held, Lateness| async move { Ok(running(&agent, &held)?.0.late_for()) },
    );
    tend(router, agent, |_, held, BootDisk| async move {
        Ok(std::fs::read_to_string(held.dir.boot_disk_file()).ok().and_then(|it| it.parse().ok()))
    });
    tend(router, agent, send_round);
    tend(router, agent, |_, held, Finish| async move {
        let departure = departure(&held)?;
        held.unless_void(async { departure.finished().await.map_err(|cause| held.fault(cause)) })
            .await
    });
    tend(router, agent, |agent, held, Prepare| async move { open(&agent, &held).await.map(drop) });
    tend(router, agent, |_, held, Confirm| async move {
        let guest = held.guest.lock().clone().filter(|_| !held.void.is_cancelled());
        match guest.map(|guest| guest.phase.borrow().clone()) {
            Some(Phase::Waiting) => Ok(()),
            _ => Err(held.fault(format!("host {} lost it; try again", held.transit.host))),
        }
    });
    router.handle_with(agent, |agent, _, Claim { job, holder, keys }| async move {
        let siblings = siblings_of(&agent.host.transits.held.lock(), &job);
        siblings.map(|siblings| siblings.claim(holder, &keys)).unwrap_or_default()
    });
    router.handle_with(agent, |agent, _, Share { job, keys }| async move {
        let Some(siblings) = siblings_of(&agent.host.transits.held.lock(), &job) else {
            return Vec::new();
        };
        siblings.share(&keys).await
    });
    router.handle_with(agent, |agent, _, parcel: Parcel| async move {
        let answer: Answer = receive(agent, parcel).await;
        postcard::to_stdvec(&answer).unwrap_or_default().into()
    });
}

/// Answers a step by taking it for all of the request's transits at once.
fn tend<S, T, F>(router: &Router, agent: &Arc<Agent>, take: fn(Arc<Agent>, Arc<Held>, S) -> F)
where
    S: Clone + Send + Sync + 'static,
    T: Send + 'static,
    F: Future<Output = Result<T, HostError>> + Send + 'static,
    Tend<S>: Method<Reply = Result<Vec<T>, HostError>>,
{
    router.handle_with(agent, move |agent, _, Tend::<S> { job, vms, step }| {
        all(vms.into_iter().map(move |vm| {
            let (agent, job, step) = (agent.clone(), job.clone(), step.clone());
            async move { take(agent.clone(), agent.transit(&job, &vm).await?, step).await }
        }))
    });
}

fn running(agent: &Agent, held: &Held) -> Result<(Arc<Vm>, Arc<Guest>), HostError> {
    let id = held.transit.guest_id();
    let vms = launches_of(&agent.vms.lock(), &id);
    let mut launches = vms.iter().filter(|vm| vm.assignment.guest_id() == id);
    let found = launches.find_map(|vm| Some((vm.clone(), vm.guest()?)));
    let found = found.filter(|(vm, _)| !vm.ended.is_cancelled() && !vm.is_unbegun());
    found.ok_or_else(|| {
        held.fault(match vms.iter().any(|vm| vm.assignment.guest_id() == id && !vm.is_steered) {
            true => {
                "no QEMU hook started it; give its host one and restart it, or move without --live"
            }
            false => "it is not running; `launch` it, or move without --live",
        })
    })
}

fn departure(held: &Held) -> Result<&Departure, HostError> {
    held.departure.get().ok_or_else(|| held.fault("its host's agent restarted; try again"))
}

async fn depart(agent: Arc<Agent>, held: Arc<Held>) -> Result<Hardware, HostError> {
    let (vm, guest) = running(&agent, &held)?;
    let begin = async || {
        let turn = timeout(TURN_WAIT, vm.leaving.clone().lock_owned()).await;
        let turn = turn.map_err(|_| held.fault(LEAVING))?;
        // The QEMU that takes it over will have the disks that the catalog has.
        agent.refit(&vm).await?;
        if !vm.freezer.thaws_in_time().await {
            return Err(held.fault(FROZEN));
        }
        let flash = vm.flash().await?;
        if flash.is_stalled() {
            return Err(held.fault("it is stalled on a disk error; try again once it runs"));
        }
        let describe = vm.reconnect(&guest).and_then(|()| guest.describe());
        let hardware = timeout(ANSWER_WAIT, describe).await.map_err(|_| held.fault(SILENT))?;
        let hardware = hardware.map_err(|cause| held.fault(cause))?;
        Ok(Departure::begin(&agent.host, &held, guest, vm.served.clone(), flash, hardware, turn))
    };
    Ok(held.unless_void(held.departure.get_or_try_init(begin)).await?.hardware.clone())
}

async fn send_round(agent: Arc<Agent>, held: Arc<Held>, round: Round) -> Result<Sent, HostError> {
    let ((vm, guest), departure) = (running(&agent, &held)?, departure(&held)?);
    let folds_all = round.route.site.is_some() || !departure.has_sent_round();
    let (is_slowed, carrier) = (round.is_slowed, Carrier::new(&agent.host, &held, round));
    // What is folded now need not be while the guest is paused. A failure only costs that time.
    let disks = vm.disks().unwrap_or_default();
    let has_much = |disk: &disk::LiveDisk| disk.unfolded_bytes() >= DRAIN_FOLD_BYTES_MIN;
    let has_folded_much = disks.iter().any(|(_, disk)| has_much(disk));
    let due = disks.iter().filter(|(_, disk)| folds_all || has_much(disk));
    let folding = join_all(Vec::from_iter(due.map(|(_, disk)| disk.checkpoint())));
    let sending =
        async { departure.round(carrier, is_slowed).await.map_err(|cause| held.fault(cause)) };
    let round = async {
        tokio::select! {
            biased;
            // The pause would find it too, but only after stopping the flock's other guests.
            Ok(Some(cause)) = guest.hindrance() => Err(held.fault(cause)),
            (sent, _) = join(sending, folding) => sent.map(|sent| Sent { has_folded_much, ..sent }),
        }
    };
    held.unless_void(round).await
}

async fn open<'a>(agent: &Agent, held: &'a Held) -> Result<&'a Arrival, HostError> {
    let opened = held.arrival.get_or_init(|| Arrival::open(&agent.host, held));
    held.unless_void(async { opened.await.as_ref().map_err(Clone::clone) }).await
}

/// The source does not wait for [`Prepare`], so a batch may come first.
async fn receive(agent: Arc<Agent>, Parcel { from, bytes }: Parcel) -> Answer {
    let load: Load = postcard::from_bytes(&bytes).map_err(|error| error.to_string())?;
    let lost = || format!("host {} is not expecting it; try again", agent.host.me);
    let held = agent.transit(&load.job, &load.vm).await.map_err(|_| lost())?;
    let landing = held.transit.landing.as_ref().ok_or_else(lost)?;
    if landing.arriving.as_ref().map(|transfer| &transfer.from) != from.as_ref() {
        return Err(lost());
    }
    let arrival = open(&agent, &held).await.map_err(|error| match error {
        HostError::Immovable { cause, .. } => cause,
        error => error.to_string(),
    })?;
    held.void.run_until_cancelled(arrival.receive(load)).await.ok_or_else(lost)?
}
