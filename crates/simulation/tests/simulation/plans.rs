//! Plans over several flocks, beside cancels, rival moves and snapshots, while nodes fail.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use flock::{
    CopyRequest, FailoverRequest, FlockState, JobState, JobView, LaunchRequest, MoveRequest,
    PlanCommand, PlanRequest, PlanStep, SiteMoveRequest,
};

use crate::faults::{self, pause};
use crate::guest::{Contents, Guest};
use crate::scenarios::{check_stored, import, name, persist, request_id, under_faults, uri};
use crate::world::{Side, Stage};

const BLOCKS: u64 = 200;
const RUNNING: [&str; 3] = ["a", "b", "c"];
const STOPPED: &str = "idle";

/// East is evacuated, and later failed over. Each time its flocks come back as they were.
pub async fn whole_sites(stage: &Stage, sides: &[Side]) -> Result<()> {
    let (east, west) = (&sides[0], &sides[1]);
    let work = async {
        let mut estate = Estate::found(stage, east).await?;
        estate.work().await?;
        let evacuation = |id| PlanCommand::Evacuate(towards(west, id));
        let first = async {
            let id = &start(east, &evacuation).await?;
            pause(3000).await;
            _ = east.flocks.job_cancel(None, id).await;
            end(stage, east, id).await
        };
        tokio::join!(Box::pin(first), Box::pin(meddle(east, west))).0?;
        let rest = Box::pin(complete(stage, east, &evacuation));
        tokio::join!(rest, Box::pin(meddle(east, west)), faults::cut_link(stage, east, west)).0?;
        estate.check(west, east).await?;

        let failback = |id| PlanCommand::Failback(towards(east, id));
        complete(stage, west, &failback).await?;
        // A failback leaves it if the rival move was the one that took it.
        let moving = Some(MoveRequest { to: "east".into(), force: true, ..Default::default() });
        let straggler = PlanStep { flock: "p/a".into(), moving, ..Default::default() };
        run_list(stage, west, vec![straggler]).await?;
        estate.check(east, west).await?;

        let copy = |flock: &&str| PlanStep {
            flock: format!("p/{flock}"),
            copy: Some(CopyRequest { to: "west".into(), ..Default::default() }),
            ..Default::default()
        };
        run_list(stage, east, RUNNING.iter().chain([&STOPPED]).map(copy).collect()).await?;
        let failover = |id| failover(east, id);
        let taken = Box::pin(complete(stage, west, &failover));
        tokio::join!(faults::cut_link(stage, east, west), taken).1?;
        estate.check(west, east).await?;
        complete(stage, west, &failback).await?;
        estate.check(east, west).await
    };
    under_faults(stage, sides, Box::pin(work)).await
}

pub fn towards(side: &Side, request_id: Option<String>) -> SiteMoveRequest {
    let to = side.plan.name.to_string();
    SiteMoveRequest { to, force: true, detach: true, request_id, ..Default::default() }
}

pub fn failover(lost: &Side, request_id: Option<String>) -> PlanCommand {
    let (from, pattern) = (lost.plan.name.to_string(), None);
    PlanCommand::Failover(FailoverRequest {
        from,
        force: true,
        even_if_up: true,
        pattern,
        request_id,
        ..FailoverRequest::default()
    })
}

/// Commands that may come before a plan's own, or after.
async fn meddle(from: &Side, to: &Side) {
    pause(300).await;
    let request = MoveRequest {
        to: to.plan.name.to_string(),
        force: true,
        detach: true,
        ..Default::default()
    };
    _ = from.flocks.move_to(&name("p"), &name("a"), request).await;
    _ = from.flocks.snapshot(&name("p"), &name("b"), Default::default()).await;
}

/// Drafts a plan under a request id.
pub trait Drafter: Fn(Option<String>) -> PlanCommand {}

impl<F: Fn(Option<String>) -> PlanCommand> Drafter for F {}

async fn start(side: &Side, draft: &impl Drafter) -> Result<String> {
    let id = request_id();
    let attempt = async || Ok(side.flocks.start_plan(None, &draft(id.clone()), None).await?.job);
    persist("starting a plan", attempt).await
}

async fn end(stage: &Stage, side: &Side, id: &str) -> Result<JobView> {
    let ended = async || {
        let job = side.flocks.job(None, id).await?;
        ensure!(job.has_ended(), "{job:?}");
        Ok(job)
    };
    let job = persist("waiting for a plan", ended).await?;
    stage.note(if job.state == JobState::Cancelled { "cancelled plans" } else { "plans" }, id);
    Ok(job)
}

/// Runs the plan again while it fails, as an operator would.
pub async fn complete(stage: &Stage, side: &Side, draft: &impl Drafter) -> Result<()> {
    let attempt = async || {
        let job = end(stage, side, &start(side, draft).await?).await?;
        ensure!(job.state == JobState::Done, "{job:?}");
        Ok(())
    };
    Box::pin(persist("completing a plan", attempt)).await
}

pub async fn run_list(stage: &Stage, side: &Side, steps: Vec<PlanStep>) -> Result<()> {
    let list = |request_id| {
        let request = PlanRequest { steps: steps.clone(), request_id, ..Default::default() };
        PlanCommand::List(request)
    };
    complete(stage, side, &list).await
}

struct Estate<'a> {
    guests: Vec<Guest<'a>>,
    stopped: Contents,
}

impl<'a> Estate<'a> {
    async fn found(stage: &'a Stage, side: &Side) -> Result<Self> {
        let (mut guests, stopped) = (Vec::new(), Contents::numbered(1, BLOCKS));
        import(side, STOPPED, &stopped).await?;
        for (number, flock) in (1..).zip(RUNNING) {
            let contents = Contents::numbered(number * BLOCKS, BLOCKS);
            import(side, flock, &contents).await?;
            guests.push(Guest::new(stage, contents, launch(side, flock).await?));
        }
        Ok(Self { guests, stopped })
    }

    async fn work(&mut self) -> Result<()> {
        futures::future::try_join_all(self.guests.iter_mut().map(|it| it.work(15))).await.map(drop)
    }

    /// Every flock lives only at `home`, runs if it did and has all its writes. Then the guests go on.
    async fn check(&mut self, home: &Side, other: &Side) -> Result<()> {
        let named = async |side: &Side, is_meant: fn(FlockState) -> bool| {
            let listed = persist("listing", async || Ok(side.flocks.list(None).await?)).await?;
            let meant = listed.flocks.into_iter().filter(|it| is_meant(it.state));
            anyhow::Ok(BTreeSet::from_iter(meant.map(|it| it.name)))
        };
        let (copies, stopped) = (
            named(home, |state| state == FlockState::Copy).await?,
            named(home, |state| state == FlockState::Stopped).await?,
        );
        ensure!(copies.is_empty(), "a plan is done, and {copies:?} have not come");
        ensure!(stopped == [STOPPED.into()].into(), "the stopped flocks are {stopped:?}");
        let is_fenced = async || {
            let left = named(other, |state| state != FlockState::Copy).await?;
            let jobs = other.flocks.jobs(None).await?.jobs;
            ensure!(left.is_empty() && jobs.iter().all(JobView::has_ended), "{left:?} {jobs:?}");
            Ok(())
        };
        persist("waiting for the old home to give way", is_fenced).await?;
        for (guest, flock) in self.guests.iter_mut().zip(RUNNING) {
            guest.follow(launch(home, flock).await?).await?;
            guest.read_all().await?;
        }
        check_stored(home, STOPPED, &self.stopped).await?;
        self.work().await
    }
}

pub async fn launch(side: &Side, flock: &str) -> Result<String> {
    let request = || LaunchRequest { disks_only: true, ..Default::default() };
    let attempt = async || uri(&side.flocks.launch(&name("p"), &name(flock), request()).await?.vms);
    persist("launching", attempt).await
}
