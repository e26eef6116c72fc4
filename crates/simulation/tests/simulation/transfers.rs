//! Moves that meet other commands, promotions and restored catalogs, with the promises watched throughout.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flock::{
    CopyRequest, FlockState, JobState, JobView, LaunchRequest, MoveRequest, PromoteRequest,
    StopRequest, When,
};
use format::Name;
use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::faults::{self, pause};
use crate::guest::{Contents, Guest};
use crate::scenarios::{check_stored, import, name, persist, request_id, uri};
use crate::world::{Side, Stage};

const BLOCKS: u64 = 600;
/// About how long a move takes that meets no fault.
const MOVE_MILLIS: u64 = 2500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    Cancels,
    Promotion,
    RestoredSource,
    RestoredDestination,
}

pub async fn rival_commands(stage: &Stage, sides: &[Side]) -> Result<()> {
    play(stage, sides, &[Upset::Cancels, Upset::Cancels, Upset::Promotion].repeat(2)).await
}

pub async fn restores(stage: &Stage, sides: &[Side]) -> Result<()> {
    play(stage, sides, &[Upset::RestoredSource, Upset::RestoredDestination].repeat(2)).await
}

async fn play(stage: &Stage, sides: &[Side], upsets: &[Upset]) -> Result<()> {
    for (number, &upset) in (0..).zip(upsets) {
        join_all(sides.iter().map(faults::healthy)).await;
        let (project, first) = (name("p"), rand::random_range(0..2));
        let (from, to, flock) = (&sides[first], &sides[1 - first], name(&format!("f{number}")));
        tracing::info!(%flock, ?upset, from = %from.plan.name, "a trial begins");
        let (shown, is_forced) = Default::default();
        let trial = Trial { stage, from, to, project, flock, upset, shown, is_forced };
        tokio::select! {
            ended = Box::pin(trial.run(Contents::numbered(1 + number * BLOCKS, BLOCKS))) => ended?,
            Err(broken) = trial.watch() => return Err(broken),
        }
    }
    Ok(())
}

/// One flock's move.
struct Trial<'a> {
    stage: &'a Stage,
    from: &'a Side,
    to: &'a Side,
    project: Name,
    flock: Name,
    upset: Upset,
    /// The first outcome that either site has shown for each job.
    shown: RefCell<BTreeMap<String, JobState>>,
    /// A forced promotion may make two writers, until its job is done.
    is_forced: Cell<bool>,
}

async fn some_time_into_the_move() {
    sleep(Duration::from_millis(rand::random_range(0..MOVE_MILLIS))).await;
}

/// Makes one call in `odds`, at some point of the move.
async fn perhaps(odds: u32, call: impl Future) {
    if rand::random_ratio(1, odds) {
        some_time_into_the_move().await;
        Box::pin(call).await;
    }
}

impl Trial<'_> {
    async fn run(&self, contents: Contents) -> Result<()> {
        let Self { stage, from, to, project, flock, .. } = self;
        import(from, flock, &contents).await?;
        if self.upset == Upset::Promotion {
            persist("copying", async || Ok(self.copy().await?)).await?;
            self.settle().await?;
        }
        let mut guest = Guest::new(stage, contents, self.launch(from).await?);
        guest.work(20).await?;
        // A backup need not have the writes that come after it.
        let is_idle = self.upset == Upset::RestoredSource;
        if is_idle {
            from.flocks.snapshot(project, flock, Default::default()).await?;
        }
        let calm = &CancellationToken::new();
        let trouble = async |side, restored| {
            if self.upset != restored {
                some_time_into_the_move().await;
                tokio::join!(
                    faults::fail_nodes(stage, side, calm),
                    faults::collect(stage, side, calm)
                );
            }
            Ok(())
        };
        let work = async {
            tokio::select! {
                done = async { Box::pin(self.command()).await.and(self.settle().await) } => done?,
                Err(error) = guest.work_until_fenced(), if !is_idle => return Err(error),
            }
            calm.cancel();
            Ok(())
        };
        let (here, there) = (Upset::RestoredSource, Upset::RestoredDestination);
        tokio::try_join!(work, trouble(from, here), trouble(to, there))?;
        self.is_forced.set(false);
        self.check_end(&mut guest).await
    }

    async fn command(&self) -> Result<()> {
        let Self { stage, from, to, project, flock, .. } = self;
        let kinds = [
            (When::Complete, None, None),
            (When::Complete, Some(5.), None),
            (When::Ready, None, Some(4.)),
        ];
        let (when, max_pause_s, within_s) =
            kinds.get(rand::random_range(0..8)).copied().unwrap_or_default();
        let request = MoveRequest {
            to: to.plan.name.to_string(),
            when,
            max_pause_s,
            within_s,
            force: true,
            detach: true,
            request_id: request_id(),
            ..Default::default()
        };
        let begin = async || Ok(from.flocks.move_to(project, flock, request.clone()).await?);
        let id = &persist("starting a move", begin).await?.job;
        let cancel = async |side: &Side, id: &str| {
            if side.flocks.job_cancel(None, id).await.is_ok() {
                stage.note("cancels", id);
            }
        };
        let odds = if self.upset == Upset::Cancels { 2 } else { 6 };
        let cancels = async |id: &str| {
            tokio::join!(perhaps(odds, cancel(from, id)), perhaps(odds, cancel(to, id)))
        };
        let late_cancel = async {
            let is_early =
                |job: JobView| !job.has_ended() && !job.launched && job.step != "handing over";
            while from.flocks.job(None, id).await.is_ok_and(is_early) {
                sleep(Duration::from_millis(50)).await;
            }
            cancel(from, id).await
        };
        let force = StopRequest { force: true, ..Default::default() };
        let (upset, ..) = tokio::join!(
            Box::pin(self.upset(id)),
            Box::pin(late_cancel),
            cancels(id),
            perhaps(2, async { anyhow::Ok(cancels(&self.copy().await?.job).await) }),
            perhaps(2, from.flocks.snapshot(project, flock, Default::default())),
            perhaps(5, from.flocks.stop(project, flock, force)),
            perhaps(2, faults::cut_link(stage, from, to)),
        );
        upset
    }

    async fn upset(&self, id: &str) -> Result<()> {
        let (side, what) = match self.upset {
            Upset::Cancels => return Ok(()),
            Upset::RestoredSource => (self.from, "restored sources"),
            Upset::RestoredDestination => (self.to, "restored destinations"),
            Upset::Promotion => {
                pause(MOVE_MILLIS).await;
                self.is_forced.set(true);
                let force = PromoteRequest { force: true, ..Default::default() };
                if self.to.flocks.promote(&self.project, &self.flock, force).await.is_ok() {
                    self.stage.note("promotions", ());
                }
                return Ok(());
            }
        };
        pause(MOVE_MILLIS).await;
        let backup = side.site.catalog().backup().await?;
        let was_open = side.flocks.job(None, id).await.is_ok_and(|job| !job.has_ended());
        some_time_into_the_move().await;
        side.plan.restore(self.stage, &backup).await?;
        self.stage.note(what, ());
        if was_open && self.upset == Upset::RestoredSource {
            self.settle().await?;
            let job = persist("showing", async || Ok(side.flocks.job(None, id).await?)).await?;
            ensure!(job.state == JobState::Unknown, "a restored source decided {job:?}");
        }
        Ok(())
    }

    async fn copy(&self) -> flock::Result<JobView> {
        let to = self.to.plan.name.to_string();
        let request = CopyRequest { to, snapshot: None, detach: true, request_id: None };
        self.from.flocks.copy(&self.project, &self.flock, request).await
    }

    async fn launch(&self, side: &Side) -> Result<String> {
        let request = || LaunchRequest { disks_only: true, ..Default::default() };
        let launch =
            async || uri(&side.flocks.launch(&self.project, &self.flock, request()).await?.vms);
        persist("launching", launch).await
    }

    async fn state(&self, side: &Side) -> Result<FlockState> {
        let mut listed = side.flocks.list(Some(&self.project)).await?.flocks.into_iter();
        Ok(listed.find(|it| it.name == *self.flock).map_or(FlockState::Copy, |it| it.state))
    }

    /// The flock's jobs at one site. Fails if one has ever been shown with another outcome.
    fn check_outcomes(&self, mut jobs: Vec<JobView>) -> Result<Vec<JobView>> {
        for job in jobs.iter().filter(|job| job.has_ended() && job.state != JobState::Unknown) {
            let first = *self.shown.borrow_mut().entry(job.job.clone()).or_insert(job.state);
            ensure!(first == job.state, "two outcomes: {first:?}, and then {job:?}");
        }
        jobs.retain(|job| job.flock == *self.flock);
        Ok(jobs)
    }

    async fn watch(&self) -> Result<Infallible> {
        loop {
            sleep(Duration::from_millis(200)).await;
            // Not by its state, which a restored catalog shows as it was until the flock is confirmed.
            let path = &format!("{}/{}", self.project, self.flock);
            let runs = async |side: &Side| {
                let read = |tx| async move { host::assignments(&tx, path).await };
                side.site.catalog().transact(read).await.is_ok_and(|vms| !vms.is_empty())
            };
            // In this order, since it may leave the source between the two.
            let runs_twice = runs(self.to).await && runs(self.from).await;
            ensure!(!runs_twice || self.is_forced.get(), "two writers of {}", self.flock);
            for side in [self.to, self.from] {
                let Ok(listed) = side.flocks.jobs(None).await else { continue };
                for job in self.check_outcomes(listed.jobs)? {
                    let is_undecided = job.from == *side.plan.name && !job.has_ended();
                    let is_early = is_undecided && self.shown.borrow().contains_key(&job.job);
                    ensure!(!is_early || self.is_restored(), "its destination decided {job:?}");
                }
            }
        }
    }

    /// Waits until every job has ended. One at either site can begin one at the other.
    async fn settle(&self) -> Result<()> {
        let ended = async || {
            let mut all = Vec::new();
            for side in [self.from, self.to, self.from] {
                all.extend(self.check_outcomes(side.flocks.jobs(None).await?.jobs)?);
            }
            let open = Vec::from_iter(all.iter().filter(|job| !job.has_ended()));
            ensure!(open.is_empty(), "{open:?}");
            Ok(all)
        };
        for job in persist("waiting for every job", ended).await? {
            let what = match job.state {
                JobState::Unknown if !self.is_restored() => bail!("with no restore: {job:?}"),
                _ if job.kind == "fence" && self.upset == Upset::Cancels => {
                    bail!("two homes: {job:?}")
                }
                _ if job.kind != "move" => continue,
                JobState::Done => "done",
                JobState::Cancelled => "cancelled",
                JobState::Failed => "failed",
                _ => "unknown",
            };
            self.stage.note(what, job.job);
        }
        Ok(())
    }

    fn is_restored(&self) -> bool {
        matches!(self.upset, Upset::RestoredSource | Upset::RestoredDestination)
    }

    async fn check_end(&self, guest: &mut Guest<'_>) -> Result<()> {
        let mut homes = Vec::new();
        for side in [self.from, self.to] {
            let state = persist("listing", async || self.state(side).await).await?;
            homes.extend((state != FlockState::Copy).then_some(side));
        }
        let home = match homes[..] {
            [home] => Some(home),
            // It has forgotten a move that was over.
            [] if self.upset == Upset::RestoredDestination => None,
            _ => bail!("{} has {} homes", self.flock, homes.len()),
        };
        let new_home = home.filter(|home| std::ptr::eq(*home, self.to));
        if self.upset == Upset::Cancels {
            let listed = persist("listing", async || Ok(self.to.flocks.jobs(None).await?)).await?;
            for job in self.check_outcomes(listed.jobs)?.iter().filter(|job| job.kind == "move") {
                let has_moved = job.launched || job.state == JobState::Done;
                let is_true =
                    if new_home.is_some() { job.state != JobState::Cancelled } else { !has_moved };
                ensure!(is_true, "the flock is not where its move says: {job:?}");
            }
        }
        if let Some(home) = new_home {
            guest.follow(self.launch(home).await?).await?;
        }
        match home {
            Some(home) if self.upset == Upset::Cancels => {
                check_stored(home, &self.flock, &guest.contents).await
            }
            _ => persist("finding the writes", async || self.find(&guest.contents).await).await,
        }
    }

    /// Fails unless some present state or snapshot has every write that was acknowledged.
    async fn find(&self, contents: &Contents) -> Result<()> {
        let Self { project, flock, .. } = self;
        for Side { flocks, site, .. } in [self.from, self.to] {
            let Ok(shown) = flocks.show(project, flock, None).await else { continue };
            let names = shown.snapshots.iter().rev().map(|it| Some(name(&it.name)));
            for snapshot in [None].into_iter().chain(names) {
                let begun = flocks.export_begin(project, flock, snapshot.as_ref()).await;
                let Ok(export) = begun else { continue };
                let bytes = tree::read_blob(site, export.description.vms[0].disks[0].root).await;
                flocks.export_end(project, &export.id).await?;
                if contents.check(0, &bytes?).is_ok() {
                    return Ok(());
                }
            }
        }
        bail!("no state of {flock} has all of its writes")
    }
}
