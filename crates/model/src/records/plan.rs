//! What the catalog stores of a plan: the job's task, and one [`Item`] for each flock.

use catalog::{Catalog, Record, Txn};
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::records::{Flock, Job, Key, Outcome, Task, random_id};
use crate::{CopyRequest, Error, MoveRequest, Priority, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanTask {
    pub purpose: Purpose,
    pub from: Name,
    /// `None` if its flocks go to several sites.
    pub to: Option<Name>,
    pub scope: Scope,
    /// For an evacuation or a failback, the move to make of each flock.
    pub each: Option<MoveRequest>,
    pub at: Option<Timestamp>,
    pub by: Option<Timestamp>,
    /// Once it is cancelled, overdue or restored from a backup: how its unfinished flocks end.
    pub ending: Option<Outcome>,
    /// A failover goes on though its site could be evacuated.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub even_if_up: bool,
    /// A failover takes snapshots from before then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<Timestamp>,
    /// The [`Word::returns`](crate::silence::Word::returns) of a failover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub returns: Option<u64>,
    /// When a failover's request came, which can be seconds before its job is recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked: Option<Timestamp>,
    /// The lost site had never told this one its [inventory](super::inventory).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unlisted: bool,
    /// For its [entries in the audit log](super::audit).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<Box<serde_json::Value>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    List,
    Evacuate,
    Failover,
    Failback,
}

impl Purpose {
    /// The job's `kind`.
    pub fn word(self) -> &'static str {
        match self {
            Self::List => "plan",
            Self::Evacuate => "evacuate",
            Self::Failover => "failover",
            Self::Failback => "failback",
        }
    }
}

impl PlanTask {
    pub fn new(purpose: Purpose, from: &Name, to: Option<Name>, scope: Scope) -> Self {
        Self {
            purpose,
            from: from.clone(),
            to,
            scope,
            each: None,
            at: None,
            by: None,
            ending: None,
            even_if_up: false,
            before: None,
            returns: None,
            asked: None,
            is_unlisted: false,
            author: None,
        }
    }

    pub fn of(job: &Job) -> Option<&Self> {
        if let Task::Plan(task) = &job.task { Some(task) } else { None }
    }
}

/// The flocks that a plan may touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    pub project: Option<Name>,
    /// For the name, or with a `/` for `PROJECT/NAME`. `*` stands for any text and `?` for one character.
    pub pattern: Option<String>,
}

impl Scope {
    /// The refusal of a scope that has fitted none of the flocks `among` which it was to choose. `None` if it
    /// narrows nothing.
    pub fn misfit(&self, among: &str) -> Option<Error> {
        let narrowing = match (&self.project, &self.pattern) {
            (None, None) => return None,
            (Some(project), None) => format!("project {project} has"),
            (None, Some(pattern)) => format!("--match {pattern:?} fits"),
            (Some(project), Some(pattern)) => {
                format!("in project {project}, --match {pattern:?} fits")
            }
        };
        Some(Error::NotFound(format!("{narrowing} none of the flocks {among}; see `ls`")))
    }

    pub fn covers(&self, key: &Key) -> bool {
        self.project.as_ref().is_none_or(|project| *project == key.project)
            && self.pattern.as_ref().is_none_or(|pattern| {
                let name = if pattern.contains('/') { key.path() } else { key.to_string() };
                wildmatch::WildMatch::new(pattern).matches(&name)
            })
    }
}

/// One flock's part in a plan. Keyed by the plan's job and the flock's path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub flock: Key,
    pub lineage: String,
    pub action: Action,
    pub priority: Priority,
    /// Orders those of one priority.
    pub place: usize,
    /// The paths of the flocks that must be up before this one begins.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub after: Vec<String>,
    /// The job that is doing its work, or did it last. Stored by the transaction that records that job.
    pub job: Option<String>,
    /// How many jobs it has had.
    pub attempts: u32,
    /// Whether the flock was launched when the last of them began.
    pub was_running: bool,
    pub figures: Figures,
    /// What an operator should know, however it ends.
    pub note: Option<String>,
    /// Why it has no job that is getting on.
    pub stalled: Option<String>,
    pub end: Option<End>,
}

impl Record for Item {
    const TABLE: &str = "plan_item";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Move(MoveRequest),
    Copy(CopyRequest),
    /// Promotes the flock, and launches it as it last ran.
    TakeOver,
}

impl Action {
    pub fn destination(&self) -> Option<&String> {
        match self {
            Self::Move(MoveRequest { to, .. }) | Self::Copy(CopyRequest { to, .. }) => Some(to),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// There was nothing to do, for this reason. It does not fail the plan.
    Skipped(String),
    /// A failback is not meant to take it, for this reason. It is reported apart from the plan's flocks.
    LeftOut(String),
    Over(Outcome),
}

impl End {
    pub const DONE: Self = Self::Over(Outcome::Done);

    pub fn failed(error: Error) -> Self {
        Self::Over(Outcome::Failed(error))
    }

    pub fn is_good(&self) -> bool {
        matches!(self, Self::Skipped(_) | Self::LeftOut(_) | Self::Over(Outcome::Done))
    }
}

/// Kept here, since the jobs that they come from may be pruned before the plan is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Figures {
    pub snapshot: Option<Name>,
    pub logical_bytes: u64,
    /// Of the last job, once that has ended, and of those before it.
    pub link_bytes: u64,
    pub earlier_link_bytes: u64,
    pub downtime_s: Option<f64>,
    /// Of earlier moves, which stopped the guests and started them again at the source.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub earlier_downtime_s: Option<f64>,
    pub work_lost_s: Option<f64>,
    /// In a failover, the age of this site's copy when the flock was listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub age_s: Option<f64>,
    /// In a failover, how many VMs that copy has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vms: Option<u32>,
}

impl Figures {
    pub fn with_earlier_downtime(&self, seconds: Option<f64>) -> Option<f64> {
        seconds.into_iter().chain(self.earlier_downtime_s).reduce(|a, b| a + b)
    }
}

impl Item {
    pub fn new(flock: &Flock, action: Action) -> Self {
        let logical_bytes = flock.snapshots.last().map_or(0, |entry| entry.logical_bytes);
        let item = Self::named(flock.key.clone(), flock.lineage.clone(), flock.priority, action);
        Self { figures: Figures { logical_bytes, ..Figures::default() }, ..item }
    }

    /// For a flock of which this site may have no record.
    pub fn named(flock: Key, lineage: String, priority: Priority, action: Action) -> Self {
        Self {
            flock,
            lineage,
            action,
            priority,
            place: 0,
            after: Vec::new(),
            job: None,
            attempts: 0,
            was_running: false,
            figures: Figures::default(),
            note: None,
            stalled: None,
            end: None,
        }
    }

    pub fn key(plan: &str, flock: &Key) -> String {
        format!("{plan}/{}", flock.path())
    }

    pub fn save(&self, tx: &Txn, plan: &str) {
        tx.put(&Self::key(plan, &self.flock), self);
    }

    /// In the order in which they begin.
    pub async fn all(catalog: &Catalog, plan: &str) -> Result<Vec<Self>> {
        let listed = catalog.list::<Self>(&format!("{plan}/")).await?;
        let mut items = Vec::from_iter(listed.into_iter().map(|(_, item)| item));
        items.sort_by_key(Self::rank);
        Ok(items)
    }

    pub async fn delete_all(tx: &Txn, plan: &str) -> Result<()> {
        let listed = tx.list::<Self>(&format!("{plan}/")).await?;
        listed.iter().for_each(|(key, _)| tx.delete::<Self>(key));
        Ok(())
    }

    pub fn is_left_out(&self) -> bool {
        matches!(self.end, Some(End::LeftOut(_)))
    }

    pub fn rank(&self) -> (Priority, usize) {
        (self.priority, self.place)
    }
}

/// The flocks that no move may bring here. Keyed by the evacuation's job, until that ends.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Closure(pub Scope);

impl Record for Closure {
    const TABLE: &str = "plan_closure";
}

/// Changes whenever a flock gets writable disks at this site. Its writers do not read it, so it costs them
/// no conflict, and an evacuation can end in a transaction that reads this and not every flock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Newcomer(String);

impl Record for Newcomer {
    const TABLE: &str = "flock_newcomer";
}

impl Newcomer {
    pub const KEY: &str = "site";

    pub fn note(tx: &Txn) {
        tx.put(Self::KEY, &Self(random_id()));
    }
}
