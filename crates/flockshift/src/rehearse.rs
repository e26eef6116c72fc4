//! `site rehearse` and `site rehearsal`.

mod check;
pub mod sandbox;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use api::{Client, ClientError, Empty};
use flock::{JobState, JobView, Rehearsal, RehearsalRequest, RehearsedState};
use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use self::check::Check;
use crate::args;
use crate::session::{Session, spin};
use crate::text::{or_dash, table, word};

/// The pause between two looks at the report grows with its length.
const PAUSE: Duration = Duration::from_millis(200);
const PAUSE_PER_FLOCK: Duration = Duration::from_millis(1);

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// Run a failover on clones at SITE2, on private networks, and report on each flock
    ///
    /// It touches no real flock, and gives way to a real move or failover.
    Rehearse(Rehearse),
    /// Print the report of a rehearsal
    Rehearsal {
        /// The site at which the clones ran
        #[arg(value_parser = args::site)]
        site: Name,
        /// Its job
        #[arg(default_value = "last")]
        job: Name,
    },
}

#[derive(clap::Args)]
pub struct Rehearse {
    /// The site whose loss is rehearsed
    #[arg(value_parser = args::site)]
    site: Name,
    /// The site that would take over
    #[arg(value_parser = args::site)]
    site2: Name,
    /// Only the flocks whose name, or PROJECT/NAME, fits this. It may hold * and ?
    #[arg(long = "match", value_name = "PATTERN")]
    pattern: Option<String>,
    /// Leave the clones running for this long afterwards, up to a day
    #[arg(long, value_name = "T", value_parser = args::duration)]
    keep: Option<Duration>,
    /// Run this here for each flock that is ready, inside that flock's networks
    #[arg(long, value_name = "PROGRAM")]
    check: Option<PathBuf>,
    /// Also write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Return once the job is recorded
    #[arg(long, conflicts_with_all = ["check", "report"])]
    detach: bool,
}

impl SiteCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Rehearse(rehearse) => rehearse.run(session).await,
            Self::Rehearsal { site, job } => {
                let report = read(&session.client(&site)?, &job).await?;
                session.print(&report, describe(&report))
            }
        }
    }
}

impl Rehearse {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        let client = &session.client(&self.site2)?;
        // Whatever is wrong with either shows before any clone is made.
        let file = self.report.as_deref().map(ReportFile::new).transpose()?;
        let check = self.check.as_deref().map(|program| Check::new(client, program)).transpose()?;
        let request = RehearsalRequest {
            from: self.site.to_string(),
            pattern: self.pattern,
            keep_s: self.keep.map_or(0, |time| time.as_secs_f64().ceil() as u32),
            check: self.check.as_ref().map(|program| program.display().to_string()),
            request_id: None,
        };
        let mut report: Rehearsal =
            spin("planning", client.change("/v1/site/rehearse", &request)).await?;
        if !self.detach {
            let (site, job) = (&self.site2, report.job.clone());
            let interrupt = crate::images::interrupt()?;
            let followed = tokio::select! {
                followed = spin("rehearsing", follow(client, &job, check.as_ref())) => followed,
                () = interrupt => Err(anyhow::anyhow!("interrupted")),
            };
            // Its clones would wait for checks that nobody runs.
            if let (Err(error), Some(_)) = (&followed, &check)
                && client
                    .post::<JobView>(&format!("/v1/jobs/{job}/cancel"), &Empty {})
                    .await
                    .is_ok()
            {
                anyhow::bail!("{error:#}; job {job} is cancelled, since its checks ran here");
            }
            report = followed.with_context(|| {
                format!("job {job} goes on, and `site rehearsal {site} {job}` shows it")
            })?;
        }
        let unsaved = file.and_then(|file| file.save(&report).err());
        let failure = match report.state {
            JobState::Failed => report.error.clone(),
            JobState::Cancelled => Some(format!("job {} was cancelled", report.job)),
            _ => None,
        };
        match unsaved.map(|error| format!("{error:#}")).or(failure) {
            Some(error) => session.print_failure(&report, describe(&report), error),
            None => session.print(&report, describe(&report)),
        }
    }
}

async fn read(client: &Client, job: &str) -> Result<Rehearsal, ClientError> {
    client.get(&format!("/v1/rehearsals/{job}")).await
}

/// Returns the report once it is complete, having run the check once for each clone that awaits it.
async fn follow(client: &Client, job: &str, check: Option<&Check>) -> anyhow::Result<Rehearsal> {
    let (mut begun, mut checks, mut pause) = (HashSet::new(), FuturesUnordered::new(), PAUSE);
    loop {
        let mut look = std::pin::pin!(async move {
            tokio::time::sleep(pause).await;
            read(client, job).await
        });
        let report = loop {
            tokio::select! {
                report = &mut look => break report?,
                Some(checked) = checks.next() => checked?,
            }
        };
        if report.ended.is_some() {
            return Ok(report);
        }
        pause = PAUSE + PAUSE_PER_FLOCK * report.flocks.len() as u32;
        for flock in report.flocks.into_iter().filter(|it| it.state == RehearsedState::Checking) {
            if let Some((check, clone)) = check.zip(flock.clone.clone())
                && begun.insert(clone.id.clone())
            {
                checks.push(check.run(job, flock, clone));
            }
        }
    }
}

struct ReportFile<'a>(&'a Path, node::OutFile);

impl<'a> ReportFile<'a> {
    fn new(path: &'a Path) -> anyhow::Result<Self> {
        let file = node::OutFile::new(path, 0o666);
        Ok(Self(path, file.with_context(|| format!("cannot write {}", path.display()))?))
    }

    fn save(self, report: &Rehearsal) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(report)? + "\n";
        let saved = self.1.write(text.as_bytes()).map(drop);
        saved.with_context(|| format!("cannot write {}", self.0.display()))
    }
}

fn describe(report: &Rehearsal) -> String {
    let seconds = |time: Option<f64>| or_dash(time.map(|seconds| format!("{seconds:.1} s")));
    let rows = report.flocks.iter().map(|it| {
        let remarks = Vec::from_iter(it.error.iter().chain(&it.notes).map(String::as_str));
        [
            it.project.clone(),
            it.flock.clone(),
            word(it.state),
            or_dash(it.snapshot.as_ref()),
            seconds(it.age_s),
            seconds(it.ready_s),
            or_dash(it.batch),
            or_dash((!remarks.is_empty()).then(|| remarks.join("; "))),
        ]
    });
    let heads = ["PROJECT", "FLOCK", "STATE", "SNAPSHOT", "AGE", "READY", "BATCH", "REMARK"];
    let Rehearsal { job, from, to, passed, failed, .. } = report;
    let (state, all) = (word(report.state), report.flocks.len());
    let mut lines = vec![
        table(heads, rows),
        format!(
            "Job {job}, rehearse {from} to {to}: {state}. {passed} of {all} flocks passed, and {failed} failed."
        ),
    ];
    lines.extend(
        report.error.iter().filter(|_| report.ended.is_none()).map(|it| format!("Now: {it}.")),
    );
    lines.extend(crate::plans::report::narrowing(&report.project, &report.pattern));
    lines.extend(report.notes.iter().cloned());
    lines.extend(report.kept_until.map(|time| {
        format!("The clones run until {time:.0}. `job cancel {job}` deletes them sooner.")
    }));
    lines.join("\n")
}
