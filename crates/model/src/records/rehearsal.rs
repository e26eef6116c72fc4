//! What the catalog stores of a rehearsal: the job's task, and one [`Part`] for each flock.

use catalog::{Catalog, Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::plan::{End, Scope};
use super::{Flock, Job, Key, Outcome, Task};
use crate::Result;
use crate::rehearsal::RunningClone;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RehearsalTask {
    pub from: Name,
    pub scope: Scope,
    pub keep_s: u32,
    pub check: Option<String>,
    /// That site had never told this one its [inventory](super::inventory).
    pub is_unlisted: bool,
    /// For its entries in the audit log.
    pub author: Box<serde_json::Value>,
    /// When its last part ended, if clones were then kept.
    pub reported: Option<Timestamp>,
    /// Once it is to begin nothing more: how the job ends, when its clones are gone.
    pub ending: Option<Outcome>,
}

impl RehearsalTask {
    pub fn of(job: &Job) -> Option<&Self> {
        if let Task::Rehearse(task) = &job.task { Some(task) } else { None }
    }

    pub fn kept_until(&self) -> Option<Timestamp> {
        self.reported?.checked_add(SignedDuration::from_secs(self.keep_s.into())).ok()
    }
}

/// One flock's part in a rehearsal. Keyed by the job and the flock's path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub flock: Key,
    pub lineage: String,
    /// In the failover's order.
    pub place: usize,
    pub notes: Vec<String>,
    /// How many of its clones have lost a host.
    pub losses: u32,
    pub findings: Findings,
    /// Written and cleared by the transactions that make and delete its disks and assignments.
    pub double: Option<Box<Double>>,
    pub end: Option<End>,
}

impl Record for Part {
    const TABLE: &str = "rehearsal_part";
}

/// Of a part's last clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Findings {
    pub snapshot: Option<Name>,
    pub age_s: Option<f64>,
    pub batch: Option<u32>,
    pub ready_s: Option<f64>,
    pub check_output: Option<String>,
    /// What its pass does not show.
    pub caveat: Option<String>,
}

/// The clone that stands in for a flock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Double {
    /// It owns the disks. It is never in the table of flocks, so no command, schedule, quota or other site sees it.
    pub flock: Flock,
    /// The check's port is on the first.
    pub hosts: Vec<Name>,
    pub shown: RunningClone,
}

impl Double {
    /// Names its VMs' assignments.
    pub fn path(&self) -> String {
        host::rehearsal_path(&self.flock.key.path(), &self.shown.id)
    }
}

impl Part {
    pub fn new(flock: Key, lineage: String, place: usize) -> Self {
        let (notes, findings) = Default::default();
        Self { flock, lineage, place, notes, losses: 0, findings, double: None, end: None }
    }

    pub fn key(job: &str, flock: &Key) -> String {
        format!("{job}/{}", flock.path())
    }

    pub fn save(&self, tx: &Txn, job: &str) {
        tx.put(&Self::key(job, &self.flock), self);
    }

    /// In the failover's order.
    pub async fn all(catalog: &Catalog, job: &str) -> Result<Vec<Self>> {
        let listed = catalog.list::<Self>(&format!("{job}/")).await?;
        let mut parts = Vec::from_iter(listed.into_iter().map(|(_, part)| part));
        parts.sort_by_key(|part| part.place);
        Ok(parts)
    }

    pub fn note(&mut self, note: &str) {
        if !self.notes.iter().any(|known| known == note) {
            self.notes.push(note.into());
        }
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.end, Some(End::Over(Outcome::Failed(_))))
    }
}

/// The job of a project's last rehearsal, or of the whole site's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Latest(pub String);

impl Record for Latest {
    const TABLE: &str = "rehearsal_latest";
}

impl Latest {
    pub fn key(project: Option<&Name>) -> &str {
        project.map_or("*", Name::as_str)
    }
}
