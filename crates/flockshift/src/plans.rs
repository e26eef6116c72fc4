//! `plan run`, and the `site` commands that are plans.

mod file;
pub mod report;

use std::path::PathBuf;

use api::{ClientError, Code};
use flock::{FailoverRequest, JobView, PlanRequest, PlanTrial, SiteMoveRequest, Until, When};
use format::Name;
use jiff::Timestamp;
use jiff::tz::TimeZone;

use crate::args::{self, Typed};
use crate::jobs::{self, Sites};
use crate::launch::Shutdown;
use crate::moment::Moment;
use crate::session::{PROJECT_VARIABLE, Session, spin};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a file's moves and copies as one job, in order of priority
    Run {
        file: PathBuf,
        /// Begin then: 22:00 in this machine's zone, 2027-01-31T22:00Z, or 2h from now
        #[arg(long, value_name = "TIME", value_parser = args::typed(Moment::to_come))]
        at: Option<Typed<Moment>>,
        /// Then give up the copies, and the moves that have not handed over
        #[arg(long, value_name = "TIME", value_parser = args::typed(Moment::to_come))]
        by: Option<Typed<Moment>>,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// Move every flock to another site, losing nothing. Stopped flocks stay stopped
    Evacuate(SiteMove),
    /// Promote every flock of a lost site at SITE2, and launch those that were running
    Failover {
        /// The lost site
        #[arg(value_parser = args::site)]
        site: Name,
        /// The site that takes over
        #[arg(value_parser = args::site)]
        site2: Name,
        /// Give up the work since each flock's last copy
        #[arg(long, required_unless_present = "dry_run")]
        force: bool,
        /// Go ahead though SITE says that it could be evacuated
        #[arg(long)]
        even_if_up: bool,
        /// Take each flock's last snapshot before a time such as 2027-01-31T22:00Z, or 2h for that long ago
        #[arg(long, value_name = "TIME", value_parser = args::typed(crate::moment::past))]
        before: Option<Typed<Timestamp>>,
        #[command(flatten)]
        common: Common,
    },
    /// Move back to SITE2 the flocks that were evacuated or failed over from there
    Failback(SiteMove),
}

#[derive(clap::Args)]
pub struct SiteMove {
    /// Where the flocks are
    #[arg(value_parser = args::site)]
    site: Name,
    /// The destination
    #[arg(value_parser = args::site)]
    site2: Name,
    /// Aim to be done then, and send data while the guests run for up to half of the time: 05:00 in this machine's zone, 2027-01-31T05:00Z, or 2h from now
    #[arg(long, value_name = "TIME", value_parser = args::typed(Moment::to_come))]
    by: Option<Typed<Moment>>,
    /// Launch each flock as soon as it can boot, or copy all of it first while it runs
    #[arg(long, default_value = "ready", value_parser = args::when())]
    when: When,
    /// Move guests with their memory where that can be done, and boot the others
    #[arg(long)]
    live: bool,
    /// With --live or --when complete: as for `move`
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    max_pause: Option<std::time::Duration>,
    #[command(flatten)]
    shutdown: Shutdown,
    #[command(flatten)]
    common: Common,
}

/// The options of every plan.
#[derive(clap::Args)]
pub struct Common {
    /// Only the flocks whose name, or PROJECT/NAME, fits this. It may hold * and ?
    #[arg(long = "match", value_name = "PATTERN")]
    pub pattern: Option<String>,
    /// Return once the job is recorded
    #[arg(long)]
    pub detach: bool,
    /// Only say what would be done and what would fail. Fails unless all is ready
    #[arg(long)]
    pub dry_run: bool,
}

fn resolve(
    time: Option<Typed<Moment>>,
    start: Option<Timestamp>,
) -> anyhow::Result<Option<Timestamp>> {
    let Some(Typed { value, text }) = time else { return Ok(None) };
    let zone = match (value, TimeZone::try_system(), std::env::var("TZ")) {
        (Moment::Daily(_), Err(_), Ok(name)) => anyhow::bail!(
            "{text} is in the time zone that TZ names, but {name:?} is unknown; set TZ to a name \
             such as Europe/Paris, or write the time with its zone, as in 2027-01-31T22:00Z"
        ),
        // A machine that names no zone is in UTC.
        (_, zone, _) => zone.unwrap_or(TimeZone::UTC),
    };
    Ok(Some(value.after(start.unwrap_or_else(Timestamp::now), zone)?))
}

/// The options that give times, as they were typed.
fn typed_times(options: &[(&str, &Option<Typed<Moment>>)]) -> Option<String> {
    let given =
        options.iter().filter_map(|(name, it)| Some(format!("{name} {}", it.as_ref()?.text)));
    given.reduce(|first, next| format!("{first}, {next}"))
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self::Run { file, at, by, common } = self;
        let typed_times = typed_times(&[("at", &at), ("by", &by)]);
        let ((site, steps), at) = (file::read(&file)?, resolve(at, None)?);
        let (by, pattern) = (resolve(by, at)?, common.pattern.clone());
        let request = PlanRequest { steps, at, by, typed_times, pattern, request_id: None };
        common.run(session, &site, "/v1/plans", &request).await
    }
}

impl SiteCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        if let Some(project) = session.project_from_environment() {
            eprintln!(
                "{PROJECT_VARIABLE} narrows this to project {project}; unset it to take the whole site"
            );
        }
        match self {
            Self::Evacuate(moves) => moves.run(session, "/v1/site/evacuate").await,
            Self::Failback(moves) => moves.run(session, "/v1/site/failback").await,
            Self::Failover { site, site2, force, even_if_up, before, common } => {
                let (from, pattern) = (site.to_string(), common.pattern.clone());
                let (before, typed_times) = before.map(|it| (it.value, it.text)).unzip();
                let request = FailoverRequest {
                    from,
                    force,
                    even_if_up,
                    before,
                    typed_times,
                    pattern,
                    request_id: None,
                };
                common.run(session, &site2, "/v1/site/failover", &request).await
            }
        }
    }
}

impl SiteMove {
    async fn run(self, session: &Session, route: &str) -> anyhow::Result<()> {
        let request = SiteMoveRequest {
            to: self.site2.to_string(),
            when: self.when,
            live: self.live,
            max_pause_s: self.max_pause.map(|time| time.as_secs_f64()),
            force: self.shutdown.force,
            timeout_s: self.shutdown.timeout_s(),
            typed_times: typed_times(&[("by", &self.by)]),
            by: resolve(self.by, None)?,
            pattern: self.common.pattern.clone(),
            detach: self.common.detach,
            request_id: None,
        };
        self.common.run(session, &self.site, route, &request).await
    }
}

impl Common {
    /// Starts the plan or tries it, and prints the result.
    pub async fn run(
        &self,
        session: &Session,
        site: &Name,
        route: &str,
        request: &impl serde::Serialize,
    ) -> anyhow::Result<()> {
        if !self.dry_run {
            let job = &self.start(session, site, route, request).await?;
            return match self.detach {
                // A plan can end before the reply is made, and the exit code must not depend on that.
                true => session.print(job, jobs::describe(job)),
                false => jobs::report(session, job),
            };
        }
        let (client, route) = (session.client(site)?, format!("{route}/estimate"));
        let trial: PlanTrial = spin("checking", client.post(&route, request)).await?;
        match trial.problems.first() {
            None => session.print(&trial, report::trial(&trial)),
            Some(first) => {
                session.print_failure(&trial, report::trial(&trial), format!("not ready: {first}"))
            }
        }
    }

    /// Returns the plan's job once it has ended, or with `--detach` at once.
    pub async fn start(
        &self,
        session: &Session,
        site: &Name,
        route: &str,
        request: &impl serde::Serialize,
    ) -> anyhow::Result<JobView> {
        let client = session.client(site)?;
        let job: JobView = spin("planning", client.change(route, request)).await?;
        if self.detach {
            return Ok(job);
        }
        let id = &job.job;
        Sites(vec![client]).follow(id, Until::Ended, None).await.map_err(|error| {
            let lost = format!("{error}. The job goes on: follow it with `job wait {id}`");
            ClientError::from(Code::Unavailable.because(lost)).into()
        })
    }
}
