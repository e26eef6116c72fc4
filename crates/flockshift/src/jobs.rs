//! The `job` commands, and how a job is shown.

mod sites;

use std::time::Duration;

use api::{Empty, LimitsRequest};
use flock::{JobState, JobView, Limits, Until};
use format::Name;

pub use self::sites::Sites;
use crate::args;
use crate::listing::Listing;
use crate::session::{Session, spin};
use crate::text::{self, bytes, or_dash, table, word};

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
    Show {
        id: Name,
    },
    /// Wait until a job's snapshot is committed at its destination. Fails unless the job ends as done
    Wait {
        id: Name,
        /// Give up after this long. The job goes on
        #[arg(long, value_name = "TIME", value_parser = args::duration)]
        timeout: Option<Duration>,
    },
    /// Cancel a job. A move that has not been handed over restarts at its source
    Cancel {
        id: Name,
    },
    Cutover(crate::follow::Cutover),
    /// Show or set how many jobs a site runs at once
    Limits {
        #[arg(value_parser = args::site)]
        site: Name,
        /// The most moves between leaving the queue and launching
        #[arg(long, value_name = "N")]
        moves: Option<u32>,
        /// Incoming copies
        #[arg(long, value_name = "N")]
        copies: Option<u32>,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Ls { site, listing } => {
                let sites = match site {
                    Some(site) => Sites(vec![session.client(&site)?]),
                    None => Sites::all(session)?,
                };
                let page = sites.list(&listing).await?;
                session.print(&page, page.text(list(&page.list.jobs)))
            }
            Self::Show { id } => {
                let job = Sites::all(session)?.show(&id).await?;
                session.print(&job, describe(&job))
            }
            Self::Wait { id, timeout } => {
                let job = Sites::all(session)?.follow(&id, Until::Ended, timeout).await?;
                if sites::is_over(&job) {
                    return report(session, &job);
                }
                let why: String = job.error.iter().map(|error| format!(" ({error})")).collect();
                let state = word(job.state);
                let error =
                    format!("job {id} is still {state}{why}; wait again, or give it longer");
                session.print_failure(&job, describe(&job), error)
            }
            Self::Cancel { id } => {
                let job = spin("cancelling", Sites::all(session)?.cancel(&id)).await?;
                match job.state {
                    JobState::Failed => report(session, &job),
                    _ => session.print(&job, describe(&job)),
                }
            }
            Self::Cutover(command) => command.run(session).await,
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

/// Prints a job, and fails if it did.
pub fn report(session: &Session, job: &JobView) -> anyhow::Result<()> {
    let error = match job.state {
        JobState::Failed => format!("job {} failed: {}", job.job, or_dash(job.error.as_ref())),
        JobState::Cancelled => format!("job {} was cancelled", job.job),
        JobState::Unknown if sites::is_over(job) => {
            format!("the outcome of job {} is unknown: {}", job.job, or_dash(job.error.as_ref()))
        }
        _ => return session.print(job, describe(job)),
    };
    session.print_failure(job, describe(job), error)
}

fn list(jobs: &[JobView]) -> String {
    let rows = jobs.iter().map(|job| {
        let (flock, to) = (format!("{}:{}", job.from, job.flock), or_dash(job.to.as_ref()));
        let [sent, left] = [job.link_bytes, job.bytes_remaining].map(|n| or_dash(n.map(bytes)));
        let [id, kind, project] = [&job.job, &job.kind, &job.project].map(String::clone);
        [id, kind, project, flock, to, word(job.state), sent, left]
    });
    table(["JOB", "KIND", "PROJECT", "FLOCK", "TO", "STATE", "LINK", "LEFT"], rows)
}

pub fn describe(job: &JobView) -> String {
    if let Some(plan) = &job.plan {
        return crate::plans::report::job(job, plan);
    }
    let JobView { job: id, kind, from, flock, .. } = job;
    let snapshot: String = job.snapshot.iter().map(|name| format!("@{name}")).collect();
    let to: String = job.to.iter().map(|site| format!(" to {site}")).collect();
    let mut lines =
        vec![format!("Job {id}, {kind} {from}:{flock}{snapshot}{to}: {}", word(job.state))];
    lines.extend((!job.has_ended()).then(|| format!("Step: {}", job.step)));
    lines.extend(job.following.iter().map(crate::follow::describe));
    lines.extend(job.error.iter().map(|error| format!("Error: {error}")));
    if let (Some(_), Some(sent), Some(left)) = (&job.to, job.link_bytes, job.bytes_remaining) {
        let [all, sent, left] = [job.logical_bytes, sent, left].map(bytes);
        lines.push(format!("Of {all}, {left} has yet to arrive. {sent} crossed the link."));
    }
    if let Some((pause, memory)) = job.pause_ms.zip(job.memory_bytes.map(bytes)) {
        lines.push(format!(
            "The guests paused for {pause} ms. Their memory took {memory} on the link."
        ));
    } else if let Some(seconds) = job.downtime_s {
        lines.push(format!(
            "From their stop to their start took {seconds:.1} s. The guests are down until they \
             have booted too."
        ));
    }
    lines.extend((!job.vms.is_empty()).then(|| text::vms(&job.vms).trim_end().into()));
    lines.extend(job.depends_on_source.then(|| {
        format!(
            "The rest is streaming in. The flock depends on {from} until `job wait {id}` returns."
        )
    }));
    lines.join("\n")
}
