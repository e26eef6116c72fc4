//! Rehearsals beside a schedule, a move, a cancel and a real failover, while nodes fail.
//!
//! The client is each clone's check. It reads every block, and then writes, which no real flock may ever show.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flock::{
    CheckVerdict, CloneRef, CopyRequest, JobState, MoveRequest, PlanStep, ProtectRequest,
    Rehearsal, RehearsalRequest, Rehearsals, RehearsedState,
};
use host::Assignment;
use tokio::time::{sleep, timeout};

use crate::faults::{self, pause};
use crate::guest::{Contents, Guest};
use crate::plans::{complete, failover, launch, run_list};
use crate::scenarios::{import_vms, name, persist, request_id, under_faults, uri};
use crate::world::{Side, Stage};

const BLOCKS: u64 = 100;
/// The first has a schedule, the second is written after its copy, and the third is moved.
const FLOCKS: [&str; 3] = ["scheduled", "written", "moved"];
/// A clone that has gone never answers.
const CHECK_TIME_MAX: Duration = Duration::from_secs(15);

/// What each flock's copy holds.
type Copies = BTreeMap<&'static str, Contents>;

pub async fn rehearsals(stage: &Stage, sides: &[Side]) -> Result<()> {
    let (east, west) = (&sides[0], &sides[1]);
    let work = async {
        let (copies, mut writer) = Box::pin(prepare(stage, east)).await?;
        let moving = Some(MoveRequest { to: "west".into(), force: true, ..Default::default() });
        let passing = async {
            let job = await_clone(west).await?;
            pause(1000).await;
            let step = PlanStep { flock: "p/moved".into(), moving, ..Default::default() };
            run_list(stage, east, vec![step]).await?;
            Box::pin(until_it_passes(stage, west, &copies, job)).await
        };
        tokio::try_join!(Box::pin(passing), writer.work(30))?;
        writer.read_all().await?;

        let job = &await_clone(west).await?;
        persist("cancelling", async || Ok(west.flocks.job_cancel(None, job).await?)).await?;
        let report = end(west, job).await?;
        ensure!(report.state == JobState::Cancelled, "{report:?}");

        let job = &await_clone(west).await?;
        let from_east = |id| failover(east, id);
        let taken = Box::pin(complete(stage, west, &from_east));
        tokio::join!(faults::cut_link(stage, east, west), taken).1?;
        let report = end(west, job).await?;
        ensure!(report.state == JobState::Failed && report.passed == 0, "{report:?}");
        for (flock, contents) in copies {
            Guest::new(stage, contents, launch(west, flock).await?).read_all().await?;
        }
        // Or the schedule would send again what is deleted at the end.
        protect(west, ProtectRequest { off: Some(true), ..Default::default() }).await
    };
    under_faults(stage, sides, Box::pin(work)).await
}

/// Returns the guest of the flock that is written, too.
async fn prepare<'a>(stage: &'a Stage, east: &Side) -> Result<(Copies, Guest<'a>)> {
    let mut copies = Copies::new();
    for (number, flock) in (1..).zip(FLOCKS) {
        let contents = Contents::numbered(number * BLOCKS, BLOCKS);
        import_vms(east, flock, &contents, &[("vm", &[]), ("web", &["vm"])]).await?;
        launch(east, flock).await?;
        copies.insert(flock, contents);
    }
    let copy = |flock: &&str| PlanStep {
        flock: format!("p/{flock}"),
        copy: Some(CopyRequest { to: "west".into(), ..Default::default() }),
        ..Default::default()
    };
    run_list(stage, east, FLOCKS.iter().map(copy).collect()).await?;
    let to = Some("west".into());
    protect(east, ProtectRequest { to, every_s: Some(10.), ..Default::default() }).await?;
    let writer = Guest::new(stage, copies["written"].clone(), launch(east, "written").await?);
    Ok((copies, writer))
}

async fn protect(side: &Side, request: ProtectRequest) -> Result<()> {
    let attempt =
        async || Ok(side.flocks.protect(&name("p"), &name(FLOCKS[0]), request.clone()).await?);
    persist("protecting", attempt).await.map(drop)
}

async fn start(side: &Side) -> Result<String> {
    let request = RehearsalRequest {
        from: "east".into(),
        check: Some("the client".into()),
        request_id: request_id(),
        ..Default::default()
    };
    let attempt = async || {
        let author = &serde_json::Value::Null;
        Ok(Rehearsals::new(&side.flocks).start(author, None, &request, None).await?.job)
    };
    persist("starting a rehearsal", attempt).await
}

async fn report(side: &Side, job: &str) -> Result<Rehearsal> {
    sleep(Duration::from_millis(200)).await;
    let read = async || Ok(Rehearsals::new(&side.flocks).report(None, Some(job)).await?);
    persist("reading a report", read).await
}

/// Waits for the job's end, by which nothing may be left of its clones.
async fn end(side: &Side, job: &str) -> Result<Rehearsal> {
    let ended =
        async || Some(report(side, job).await?).filter(|it| it.ended.is_some()).context("open");
    let report = persist("waiting for a rehearsal", ended).await?;
    let list = async || Ok(side.site.catalog().list::<Assignment>("").await?);
    let assigned = persist("listing VMs", list).await?;
    ensure!(!assigned.iter().any(|(_, vm)| host::is_rehearsal(&vm.flock)), "{assigned:?}");
    ensure!(report.flocks.iter().all(|it| it.clone.is_none()), "{report:?}");
    ensure!(report.flocks.len() <= FLOCKS.len(), "a clone was taken for a flock: {report:?}");
    Ok(report)
}

/// Starts a rehearsal that nobody checks, and returns its job once it has a clone.
async fn await_clone(side: &Side) -> Result<String> {
    loop {
        let job = start(side).await?;
        while let Rehearsal { ended: None, flocks, .. } = report(side, &job).await? {
            if flocks.iter().any(|it| it.clone.is_some()) {
                return Ok(job);
            }
        }
    }
}

/// A flock may fail only for lack of hosts, and may pass only by a check that has read it whole.
async fn until_it_passes(stage: &Stage, side: &Side, copies: &Copies, first: String) -> Result<()> {
    let mut next = first;
    loop {
        let (job, mut guests, mut checked) = (&next, BTreeMap::new(), Vec::new());
        while let Rehearsal { ended: None, flocks, .. } = report(side, job).await? {
            for it in flocks.into_iter().filter(|it| it.state == RehearsedState::Checking) {
                let clone = it.clone.context("it awaits a check, and has no clone")?;
                let new = Guest::new(stage, copies[&*it.flock].clone(), uri(&clone.vms)?);
                // One that is checked again has the writes of the first time.
                let guest = guests.entry(clone.id.clone()).or_insert(new);
                let check = async { guest.read_all().await.and(guest.work(10).await) };
                let Ok(found) = timeout(CHECK_TIME_MAX, Box::pin(check)).await else { continue };
                found.with_context(|| format!("the clone of {}", it.flock))?;
                stage.note("checked clones", &it.flock);
                let (project, flock) = (name(&it.project), name(&it.flock));
                let clone = CloneRef { job: job.clone(), project, flock, id: clone.id };
                let passed = CheckVerdict { passed: true, cause: None, output: String::new() };
                let _or_again = Rehearsals::new(&side.flocks).judge(None, &clone, &passed).await;
                checked.push(it.flock);
            }
        }
        let report = end(side, job).await?;
        for it in &report.flocks {
            let is_right = match it.state {
                RehearsedState::Done => checked.contains(&it.flock) && it.ready_s.is_some(),
                RehearsedState::Failed => it.error.iter().any(|cause| cause.contains("host")),
                state => state == RehearsedState::Skipped && it.flock == "moved",
            };
            ensure!(is_right, "{it:?}");
            if it.notes.iter().any(|note| note.contains("begun again")) {
                stage.note("clones begun again", &it.notes);
            }
        }
        if report.state == JobState::Done {
            ensure!(report.passed >= 2, "{report:?}");
            return Ok(());
        }
        next = start(side).await?;
    }
}
