//! `import --follow` and `job cutover`.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use flock::follow::{CutoverRequest, Following};
use flock::{ImportRequest, JobView, Until};
use format::Name;
use image::{FlockFile, Follower};

use crate::args;
use crate::images::interrupt;
use crate::jobs::{self, Sites};
use crate::session::{Session, bar, spin};
use crate::text::{bytes, or_dash};

const TICK: Duration = Duration::from_millis(100);

pub async fn run(
    session: &Session,
    client: api::Client,
    file: FlockFile,
    folder: &Path,
    request: ImportRequest,
) -> anyhow::Result<()> {
    let interrupted = interrupt()?;
    let follower =
        spin("looking at the VMs", Follower::begin(&client, file, folder, request)).await?;
    let (id, watched) = (follower.job.clone(), follower.watched());
    eprintln!("Following as job {id}. Leave this running, and take over with `job cutover {id}`.");

    let (bar, mut running) = (bar(&id), std::pin::pin!(follower.run(interrupted)));
    let outcome = loop {
        let outcome = tokio::time::timeout(TICK, &mut running).await;
        let report = watched.report.lock().clone();
        let (step, behind) = (report.phase.describe(), bytes(report.behind_bytes));
        bar.set_message(format!("{step}, {behind} behind"));
        bar.set_length(report.logical_bytes);
        bar.set_position(report.logical_bytes.saturating_sub(report.behind_bytes));
        let notices = std::mem::take(&mut *watched.notices.lock());
        notices.iter().for_each(|notice| bar.suspend(|| eprintln!("{notice}")));
        if let Ok(outcome) = outcome {
            break outcome;
        }
    };
    drop(bar);
    outcome?;
    jobs::report(session, &Sites(vec![client]).follow(&id, Until::Ended, None).await?)
}

pub fn describe(following: &Following) -> String {
    let declined =
        following.declined.iter().map(|why| format!("\nThe cutover was given up: {why}"));
    format!("It is {} behind.{}", bytes(following.behind_bytes), String::from_iter(declined))
}

/// Stop the VMs that an `import --follow` mirrors, and launch their flock
#[derive(clap::Args)]
pub struct Cutover {
    id: Name,
    /// Take the disks as a power cut would: at once, or with --timeout after asking the guests
    #[arg(long)]
    force: bool,
    /// How long the guests have to shut down [default: 2m]
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    timeout: Option<Duration>,
    /// Serve the disks for someone else's hypervisor
    #[arg(long)]
    disks_only: bool,
}

impl Cutover {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { id, force, timeout, disks_only } = self;
        let site = Sites::all(session)?.show(&id).await?.from;
        let client =
            session.client(&site).with_context(|| format!("job {id} is at site {site}"))?;
        let timeout_s = timeout.map(|timeout| timeout.as_secs_f64());
        let request = CutoverRequest { force, timeout_s, disks_only, request_id: None };
        client.change::<api::Empty>(&format!("/v1/jobs/{id}/cutover"), &request).await?;

        let (route, bar) = (format!("/v1/jobs/{id}?until=ended&wait_ms=500"), bar(&id));
        loop {
            let job: JobView = client.get(&route).await?;
            let Some(following) = &job.following else { return jobs::report(session, &job) };
            let error = match &following.declined {
                Some(why) => format!("the guests run on at their source: {why}"),
                None if following.silent && job.snapshot.is_none() => format!(
                    "job {id} is stalled, and cuts over when it can: {}",
                    or_dash(job.error.as_ref())
                ),
                None => {
                    bar.set_message(format!("{id}: {}", job.step));
                    bar.set_length(job.logical_bytes);
                    bar.set_position(job.logical_bytes.saturating_sub(following.behind_bytes));
                    continue;
                }
            };
            return session.print_failure(&job, jobs::describe(&job), error);
        }
    }
}
