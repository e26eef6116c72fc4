//! `copy` and `move`.

use std::time::Duration;

use api::{ClientError, Code};
use flock::{CopyRequest, EstimateRequest, Estimated, JobView, MoveRequest, Until, When};
use format::Name;

use crate::args::{self, Target};
use crate::jobs::{Sites, report};
use crate::launch::Shutdown;
use crate::session::{Session, spin};
use crate::text::bytes;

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
    // With `complete` the flock never depends on its source. It is not the default because the
    // guests then move only once all data has crossed. Choose it if the source or the link may fail
    // soon after. See journal/bounded-moves.md and journal/time-to-running.md.
    /// Launch as soon as it can boot, or copy all of it first while the source runs
    #[arg(long, default_value = "ready", value_parser = args::when())]
    when: When,
    // It turns a shutdown and a boot into a pause of about a second. It is off because memory must
    // cross too, the hosts' processors must match, and a busy guest can fail the move. Turn it on
    // for guests that must keep their connections. See journal/live-hand-over.md.
    /// Move the running guests with their memory. They pause together once, and do not boot
    #[arg(long, conflicts_with_all = ["disks_only", "force"])]
    live: bool,
    /// With --live or --when complete: stop the guests only once the rest is forecast to cross in this long. Otherwise fail, and leave them running [default with --live: 1s, or 2s with --when complete]
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    max_pause: Option<Duration>,
    /// Send all that can cross while the guests run, and hand over in time to be running this long from now
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    within: Option<Duration>,
    /// Its place in the queues and on the link [default: the flock's]
    #[arg(long, value_parser = crate::protect::priority())]
    priority: Option<flock::Priority>,
    /// Serve the disks there for someone else's hypervisor
    #[arg(long)]
    disks_only: bool,
    /// If the flock is stopped, leave it stopped there
    #[arg(long)]
    keep_stopped: bool,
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
            priority: self.priority,
            live: self.live,
            max_pause_s: self.max_pause.map(|time| time.as_secs_f64()),
            within_s: self.within.map(|time| time.as_secs_f64()),
            disks_only: self.disks_only,
            keep_stopped: self.keep_stopped,
            force: self.shutdown.force,
            timeout_s: self.shutdown.timeout_s(),
            request_id: None,
        };
        let trial = request.trial();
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

fn describe_estimate(estimate: &Estimated) -> String {
    let mut text = format!("{} holds {}.", estimate.flock, bytes(estimate.logical_bytes));
    text.extend(estimate.link_bytes.map(|n| format!(" About {} would cross the link.", bytes(n))));
    text.extend(estimate.seconds.map(|seconds| format!(" That would take about {seconds:.0} s.")));
    if estimate.omits_latest_writes {
        text += " The latest writes come on top of that, since a host could not count them; see `status`.";
    }
    text
}
