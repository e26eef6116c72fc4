//! The whole site in a few lists, for the web page. It reads the tables that the link node keeps in memory.

mod flocks;
pub(crate) mod plans;

use std::collections::HashMap;

pub use self::flocks::{FlockRow, Safety};
pub use self::plans::PlanReport;
use crate::commands::jobs::belongs;
use crate::records::rehearsal::RehearsalTask;
use crate::{Flocks, Result};

pub struct Overview<'a>(pub &'a Flocks);

/// What a job's view leaves out.
#[derive(Clone, Copy, Default)]
pub struct JobFacts {
    /// The data that has crossed, before any coding.
    pub landed_bytes: u64,
    /// The project that its view names may see it. A plan for the whole site is no project's.
    pub is_projects: bool,
    /// Equal for rehearsals of the same flocks with the same check.
    pub rehearsed: Option<u64>,
}

impl Overview<'_> {
    /// By the jobs' ids.
    #[rpc::boxed]
    pub async fn job_facts(&self) -> Result<HashMap<String, JobFacts>> {
        let jobs = self.0.board.jobs().await?;
        let facts = jobs.all.values().map(|job| {
            let landed_bytes = jobs.progress(job).stats.landed_bytes;
            let is_projects = belongs(job, Some(&job.flock.project));
            let rehearsed = RehearsalTask::of(job).map(|task| {
                let asked = serde_json::json!([task.from, task.scope, task.check]);
                xxhash_rust::xxh3::xxh3_64(asked.to_string().as_bytes())
            });
            (job.id.clone(), JobFacts { landed_bytes, is_projects, rehearsed })
        });
        Ok(facts.collect())
    }
}
