//! The jobs and schedules that reports go through, kept in each link node's memory.
//!
//! A look fetches only what has changed since the last, and sees all that was committed before it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use catalog::{Catalog, Kept};
use parking_lot::Mutex;

use crate::Result;
use crate::records::{Job, Progress, Run, Schedule};

type Table<R> = Arc<BTreeMap<String, Arc<R>>>;

pub struct Board {
    jobs: Kept<Job>,
    runs: Kept<Run>,
    progress: Kept<Progress>,
    pub schedules: Kept<Schedule>,
    /// The size that is shown for each transfer that has yet to cut its disks.
    pub guessed_bytes: Mutex<HashMap<String, u64>>,
}

pub struct Jobs {
    pub all: Table<Job>,
    pub runs: Table<Run>,
    progress: Table<Progress>,
}

impl Board {
    pub fn new(catalog: &Catalog) -> Self {
        Self {
            jobs: catalog.kept(""),
            runs: catalog.kept(""),
            progress: catalog.kept(""),
            schedules: catalog.kept(""),
            guessed_bytes: Mutex::default(),
        }
    }

    pub async fn jobs(&self) -> Result<Jobs> {
        let all = self.jobs.now().await?;
        // Afterwards, so that a job with no run has no work left.
        let (runs, progress) = tokio::try_join!(self.runs.now(), self.progress.now())?;
        self.guessed_bytes.lock().retain(|id, _| all.contains_key(id));
        Ok(Jobs { all, runs, progress })
    }
}

impl Jobs {
    /// Those that have work left.
    pub fn running(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.runs.keys().filter_map(|id| self.all.get(id))
    }

    pub fn progress(&self, job: &Job) -> Progress {
        self.progress.get(&job.id).map(|it| Progress::clone(it)).unwrap_or_default()
    }
}
