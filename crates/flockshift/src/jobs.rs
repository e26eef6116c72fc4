//! Copies and moves, and following them from whichever site answers.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{anyhow, bail};
use api::{Client, ClientError, Code, Empty, LimitsRequest};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use flock::{
    CopyRequest, EstimateRequest, Estimated, JobList, JobState, JobView, Limits, MoveRequest,
    Until, When,
};
use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::args::{self, Target};
use crate::flocks::Shutdown;
use crate::listing::{Listing, Page};
use crate::session::{Session, bar, spin};
use crate::text::{self, bytes, or_dash, table, word};

const POLL: Duration = Duration::from_secs(1);
/// Once one site has answered, how long the others have.
const GRACE: Duration = Duration::from_millis(500);
/// How long `--detach` waits for the destination to hear of the job, so that a launch there works.
const OFFER_PATIENCE: Duration = Duration::from_secs(3);

/// Send a snapshot to another site. The source goes on running
#[derive(clap::Args)]
pub struct Copy {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    #[command(flatten)]
    sending: Sending,
}

/// Stop and cut a flock, and launch it at another site while the rest streams in
#[derive(clap::Args)]
pub struct Move {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    #[command(flatten)]
    sending: Sending,
    /// Launch as soon as it can boot, or copy all of it first while the source runs
    #[arg(long, default_value = "ready", value_parser = PossibleValuesParser::new(["ready", "complete"])
        .map(|when| if when == "ready" { When::Ready } else { When::Complete }))]
    when: When,
    /// Move the running guests with their memory. They pause together once, and do not boot
    #[arg(long, conflicts_with_all = ["disks_only", "force"])]
    live: bool,
    /// With --live or --when complete: stop the guests only once the rest is forecast to cross in this long. Otherwise fail, and leave them running [default with --live: 1s]
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    max_pause: Option<Duration>,
    /// Send all that can cross while the guests run, and hand over in time to be running this long from now
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    within: Option<Duration>,
    /// Serve the disks there for someone else's hypervisor
    #[arg(long)]
    disks_only: bool,
    #[command(flatten)]
    shutdown: Shutdown,
}

#[derive(clap::Args)]
struct Sending {
    /// The destination
    #[arg(value_name = "SITE2", value_parser = args::site)]
    to: Name,
    /// Return once the job is queued
    #[arg(long)]
    detach: bool,
    /// Only say how much would cross the link, and how long that would take
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// List jobs, oldest first
    #[command(mut_arg("limit", |arg| arg.requires("site")))]
    #[command(mut_arg("after", |arg| arg.requires("site")))]
    Ls {
        /// [default: every site]
        #[arg(value_parser = args::site)]
        site: Option<Name>,
        #[command(flatten)]
        listing: Listing,
    },
    /// Describe a job
    Show { id: Name },
    /// Wait until a job's snapshot is committed at its destination. Fails if the job does
    Wait {
        id: Name,
        /// Give up after this long. The job goes on
        #[arg(long, value_name = "TIME", value_parser = args::duration)]
        timeout: Option<Duration>,
    },
    /// Cancel a job. A move that has not been handed over restarts at its source
    Cancel { id: Name },
    /// Show or set how many jobs a site runs at once
    Limits {
        #[arg(value_parser = args::site)]
        site: Name,
        /// Moves between leaving the queue and launching
        #[arg(long, value_name = "N")]
        moves: Option<u32>,
        /// Incoming copies
        #[arg(long, value_name = "N")]
        copies: Option<u32>,
    },
}

impl Copy {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (to, snapshot) = (self.sending.to.to_string(), self.target.snapshot());
        let request = CopyRequest { to, snapshot, detach: self.sending.detach, request_id: None };
        self.sending
            .send(session, &self.target, "copy", &request, Until::Ended, EstimateRequest::default())
            .await
    }
}

impl Move {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let request = MoveRequest {
            to: self.sending.to.to_string(),
            detach: self.sending.detach,
            when: self.when,
            live: self.live,
            max_pause_s: self.max_pause.map(|time| time.as_secs_f64()),
            within_s: self.within.map(|time| time.as_secs_f64()),
            disks_only: self.disks_only,
            force: self.shutdown.force,
            timeout_s: self.shutdown.timeout_s(),
            request_id: None,
        };
        let Self { disks_only, live, .. } = self;
        let trial = EstimateRequest { is_move: true, disks_only, live, ..Default::default() };
        self.sending.send(session, &self.target, "move", &request, Until::Launched, trial).await
    }
}

impl Sending {
    async fn send(
        &self,
        session: &Session,
        target: &Target,
        action: &str,
        request: &impl serde::Serialize,
        until: Until,
        trial: EstimateRequest,
    ) -> anyhow::Result<()> {
        let source = session.client(&target.site)?;
        if self.dry_run {
            let request =
                EstimateRequest { to: self.to.to_string(), snapshot: target.snapshot(), ..trial };
            let estimate =
                spin("estimating", source.post(&target.route("estimate"), &request)).await?;
            return session.print(&estimate, describe_estimate(&estimate));
        }
        let queued: JobView = source.change(&target.route(action), request).await?;
        let id = queued.job.clone();
        let sites = Sites([source].into_iter().chain(session.client(&self.to).ok()).collect());
        let job = if self.detach {
            // The job will run, so a script must not be told that the command failed.
            sites.follow(&id, Until::Offered, Some(OFFER_PATIENCE)).await.unwrap_or(queued)
        } else {
            // Not `failed`, which would say that the flock has stayed where it was.
            sites.follow(&id, until, None).await.map_err(|error| {
                let lost = format!("{error}. The job goes on: follow it with `job wait {id}`");
                ClientError::from(Code::Unavailable.because(lost))
            })?
        };
        report(session, &job)
    }
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Ls { site: Some(site), listing } => {
                Sites(vec![session.client(&site)?]).list(session, &listing).await
            }
            Self::Ls { site: None, listing } => Sites::all(session)?.list(session, &listing).await,
            Self::Show { id } => {
                let job = Sites::all(session)?.look(&id, "", |_| GRACE).await?;
                session.print(&job, describe(&job))
            }
            Self::Wait { id, timeout } => {
                let job = Sites::all(session)?.follow(&id, Until::Ended, timeout).await?;
                report(session, &job)?;
                if !job.state.has_ended() {
                    bail!("job {id} is still {}; wait again, or give it longer", word(job.state));
                }
                Ok(())
            }
            Self::Cancel { id } => {
                let job = spin("cancelling", Sites::all(session)?.cancel(&id)).await?;
                session.print(&job, describe(&job))
            }
            Self::Limits { site, moves, copies } => {
                let client = session.client(&site)?;
                if moves.or(copies).is_some() {
                    let request = LimitsRequest { moves, copies, request_id: None };
                    client.change::<Empty>("/v1/limits", &request).await?;
                }
                let limits: Limits = client.get("/v1/limits").await?;
                let Limits { moves, copies } = limits;
                session.print(
                    &limits,
                    format!("{site} runs {moves} moves and {copies} copies at once."),
                )
            }
        }
    }
}

/// The sites that may know a job. Any one that answers is enough.
struct Sites(Vec<Client>);

/// Orders two sites' views of one job. The destination is the first to know of progress.
fn freshness(job: &JobView, site: &str) -> impl Ord + use<> {
    let at_destination = job.to.as_deref() == Some(site);
    // Only the source knows how long the guests were down, and it has the last word on the rest.
    (job.state.has_ended(), job.launched, at_destination != job.state.has_ended())
}

fn has_reached(job: &JobView, until: Until) -> bool {
    job.state.has_ended()
        || match until {
            Until::Offered => job.offered,
            Until::Launched => job.launched,
            Until::Ended => false,
        }
}

impl Sites {
    fn all(session: &Session) -> anyhow::Result<Self> {
        let config = session.config()?;
        anyhow::ensure!(!config.sites.is_empty(), "{} lists no sites", config.path.display());
        config.sites.keys().map(|site| session.client(site)).collect::<Result<_, _>>().map(Self)
    }

    /// Asks every site at once. `grace` says how long the rest may take after the first answer.
    async fn look(
        &self,
        id: &str,
        query: &str,
        grace: impl Fn(&JobView) -> Duration,
    ) -> Result<JobView, ClientError> {
        let route = &format!("/v1/jobs/{id}{query}");
        let mut asks: FuturesUnordered<_> = self
            .0
            .iter()
            .map(|site| async move { (site, site.get::<JobView>(route).await) })
            .collect();
        let mut errors = Vec::new();
        while let Some((site, answer)) = asks.next().await {
            match answer {
                Ok(job) => {
                    let deadline = Instant::now() + grace(&job);
                    let mut views = vec![(site, job)];
                    while let Ok(Some((site, answer))) = timeout_at(deadline, asks.next()).await {
                        views.extend(answer.map(|job| (site, job)));
                    }
                    let best =
                        views.into_iter().max_by_key(|(site, job)| freshness(job, site.site()));
                    return Ok(best.expect("one site answered").1);
                }
                Err(error) => errors.push(error),
            }
        }
        Err(errors
            .into_iter()
            .min_by_key(|error| error.code() == Code::NotFound)
            .expect("one site"))
    }

    /// Returns the job once it reaches `until`, or as it is after `patience`.
    async fn follow(
        &self,
        id: &str,
        until: Until,
        patience: Option<Duration>,
    ) -> Result<JobView, ClientError> {
        let (bar, start) = (bar(id), Instant::now());
        loop {
            let left = patience.map(|patience| patience.saturating_sub(start.elapsed()));
            let wait = left.unwrap_or(POLL).min(POLL);
            let query = format!("?until={}&wait_ms={}", word(until), wait.as_millis());
            // The next command may go to either site, so both should know that the job has ended.
            let grace = |job: &JobView| match () {
                () if job.state.has_ended() => 2 * POLL,
                () if has_reached(job, until) => Duration::ZERO,
                () => POLL / 20,
            };
            let look = self.look(id, &query, grace);
            let job = match left {
                None => look.await?,
                Some(left) => match tokio::time::timeout(left + 8 * POLL, look).await {
                    Ok(job) => job?,
                    Err(_) => {
                        Err(Code::Unavailable.because("no site answered in time; try again"))?
                    }
                },
            };
            if has_reached(&job, until) || left.is_some_and(|left| left <= POLL) {
                return Ok(job);
            }
            bar.set_message(format!("{id}: {}", job.error.as_ref().unwrap_or(&job.step)));
            bar.set_length(job.logical_bytes);
            bar.set_position(
                job.bytes_remaining.map_or(0, |left| job.logical_bytes.saturating_sub(left)),
            );
        }
    }

    /// Asks the source, or else the destination, which can give a job up by itself.
    async fn cancel(&self, id: &str) -> anyhow::Result<JobView> {
        let JobView { from, to, .. } = self.look(id, "", |_| Duration::ZERO).await?;
        let client = |name: &str| self.0.iter().find(|client| client.site() == name);
        let route = format!("/v1/jobs/{id}/cancel");
        let mut unreachable = None;
        for site in client(&from).into_iter().chain(to.as_deref().and_then(client)) {
            match site.post(&route, &Empty {}).await {
                Err(error) if error.code() == Code::Unavailable => unreachable = Some(error),
                answer => return Ok(answer?),
            }
        }
        Err(unreachable
            .map_or_else(|| anyhow!("add site {from} to the client configuration"), Into::into))
    }

    async fn list(&self, session: &Session, listing: &Listing) -> anyhow::Result<()> {
        let route = &listing.route("/v1/jobs");
        let asks =
            self.0.iter().map(|site| async move { (site, site.get::<Page<JobList>>(route).await) });
        let (mut views, mut errors, mut next) = (Vec::new(), Vec::new(), None);
        for (site, answer) in futures::future::join_all(asks).await {
            match answer {
                Ok(page) => {
                    views.extend(page.list.jobs.into_iter().map(|job| (site.site(), job)));
                    next = page.next;
                }
                Err(error) => errors.push(error),
            }
        }
        if errors.len() == self.0.len() {
            return Err(errors.swap_remove(0).into());
        }
        errors.iter().for_each(|error| eprintln!("warning: some jobs may be missing: {error}"));
        views.sort_by_key(|(site, job)| freshness(job, site));
        let by_id: BTreeMap<_, _> =
            views.into_iter().map(|(_, job)| (job.job.clone(), job)).collect();
        let mut list = JobList { jobs: by_id.into_values().collect() };
        list.jobs.sort_by_key(|job| job.created);
        let page = Page { list, next };
        let rows = page.list.jobs.iter().map(|job| {
            let (flock, to) = (format!("{}:{}", job.from, job.flock), or_dash(job.to.as_ref()));
            let [sent, left] = [job.link_bytes, job.bytes_remaining].map(|n| or_dash(n.map(bytes)));
            [
                job.job.clone(),
                job.kind.clone(),
                job.project.clone(),
                flock,
                to,
                word(job.state),
                sent,
                left,
            ]
        });
        let head = ["JOB", "KIND", "PROJECT", "FLOCK", "TO", "STATE", "LINK", "LEFT"];
        session.print(&page, page.text(table(head, rows)))
    }
}

/// Prints a job, and fails if it did.
fn report(session: &Session, job: &JobView) -> anyhow::Result<()> {
    session.print(job, describe(job))?;
    match job.state {
        JobState::Failed => bail!("job {} failed: {}", job.job, or_dash(job.error.as_ref())),
        JobState::Cancelled => bail!("job {} was cancelled", job.job),
        _ => Ok(()),
    }
}

fn describe(job: &JobView) -> String {
    let JobView { job: id, kind, from, flock, .. } = job;
    let snapshot: String = job.snapshot.iter().map(|name| format!("@{name}")).collect();
    let to: String = job.to.iter().map(|site| format!(" to {site}")).collect();
    let mut lines =
        vec![format!("Job {id}, {kind} {from}:{flock}{snapshot}{to}: {}", word(job.state))];
    lines.extend((!job.state.has_ended()).then(|| format!("Step: {}", job.step)));
    lines.extend(job.error.iter().map(|error| format!("Error: {error}")));
    if let (Some(_), Some(sent), Some(left)) = (&job.to, job.link_bytes, job.bytes_remaining) {
        let [all, sent, left] = [job.logical_bytes, sent, left].map(bytes);
        lines.push(format!("Of {all}, {left} has yet to arrive. {sent} crossed the link."));
    }
    lines.extend(match (job.pause_ms, job.memory_bytes) {
        (Some(pause), Some(memory)) => Some(format!("The guests paused for {pause} ms. Their memory took {} on the link.", bytes(memory))),
        _ => job.downtime_s.map(|seconds| format!("From their stop to their start took {seconds:.1} s. The guests are down until they have booted too.")),
    });
    lines.extend((!job.vms.is_empty()).then(|| text::vms(&job.vms).trim_end().into()));
    lines.extend(job.depends_on_source.then(|| {
        format!(
            "The rest is streaming in. The flock depends on {from} until `job wait {id}` returns."
        )
    }));
    lines.join("\n")
}

fn describe_estimate(estimate: &Estimated) -> String {
    let mut text = format!("{} holds {}.", estimate.flock, bytes(estimate.logical_bytes));
    text.extend(estimate.link_bytes.map(|n| format!(" About {} would cross the link.", bytes(n))));
    text.extend(estimate.seconds.map(|seconds| format!(" That would take about {seconds:.0} s.")));
    text
}
