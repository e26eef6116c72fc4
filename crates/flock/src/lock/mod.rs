//! Locks: snapshots that this site keeps against every token, schedule and paired site.
//!
//! [`seal`] fails any transaction that loses a locked snapshot. Whatever thins snapshots out asks
//! [`Locks`] first, and passes over those. See journal/locks.md.

pub(crate) mod arrivals;
pub(crate) mod clock;
mod maximum;
mod pledge;
mod policy;
mod receipts;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::time::Duration;

use catalog::{CatalogError, Changed, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::clock::Clock;
pub use self::maximum::LockMax;
use self::pledge::End;
pub use self::pledge::Pledge;
use self::policy::Policy;
use self::receipts::ReceiptsDue;
use crate::flocks::Once;
use crate::records::{Entry, Flock, Key};
use crate::{Error, Flocks, Result};

const PERIODS_MAX: usize = 16;
/// A lock that outlasts its date by less is shown with that date.
const LATENESS_UNSHOWN: SignedDuration = SignedDuration::from_secs(5);

/// Keeps a snapshot until a time. A lock that it has already is never shortened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LockRequest {
    pub snapshot: String,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub until: Option<Timestamp>,
    /// Seconds from now, in place of `until`.
    pub for_s: Option<u64>,
    #[serde(default)]
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Locked {
    pub flock: String,
    pub snapshot: String,
    #[schema(value_type = String, format = DateTime)]
    pub locked_until: Timestamp,
}

/// Says which of a flock's snapshots are locked, as of one transaction.
pub struct Locks {
    policy: Option<Policy>,
    own: Pledge,
    clock: Clock,
}

impl Locks {
    pub async fn of(tx: &Txn, flock: &Key) -> Result<Self> {
        let path = flock.path();
        let (project, own) = tokio::try_join!(tx.get::<Pledge>(&flock.project), tx.get(&path))?;
        let clock = if project.is_some() || own.is_some() { Clock::read(tx).await? } else { None };
        let policy = project.and_then(|it| it.policy);
        Ok(Self { policy, own: own.unwrap_or_default(), clock: clock.unwrap_or_default() })
    }

    /// `None` if it is not locked.
    pub fn until(&self, entry: &Entry) -> Option<Timestamp> {
        let own =
            self.own.snapshots.get(&entry.label.id).and_then(|end| match self.date(end.at_ms) {
                Some(late) if late.duration_since(end.date) > LATENESS_UNSHOWN => Some(late),
                Some(_) => Some(end.date),
                None => (Timestamp::now() < end.date).then_some(end.date),
            });
        own.max(self.of_project(entry))
    }

    fn of_project(&self, entry: &Entry) -> Option<Timestamp> {
        let policy =
            self.policy.as_ref().filter(|_| entry.is_finished() || entry.may_have_come.is_some());
        self.date(policy?.end_ms(entry.came_ms)?)
    }

    /// Gives these snapshots locks of their own that end with their project's, so that every node
    /// remembers them by name. Their dates are in the past, lest a wrong clock lengthen them.
    pub fn name_each(&mut self, tx: &Txn, flock: &Key, entries: &[&Entry]) {
        let before = self.own.clone();
        for entry in entries {
            let end_ms = self.policy.as_ref().and_then(|it| it.end_ms(entry.came_ms));
            let known_ms = self.own.snapshots.get(&entry.label.id).map_or(0, |it| it.at_ms);
            if let Some(at_ms) = end_ms.filter(|end| *end > known_ms.max(self.clock.now_ms)) {
                let (date, since_ms) = (Timestamp::UNIX_EPOCH, Some(self.clock.start_ms()));
                self.own.extend(&entry.label.id, End { at_ms, date, since_ms });
            }
        }
        if self.own != before {
            self.own.save(tx, &flock.path());
        }
    }

    /// `None` once the lock clock has passed it.
    fn date(&self, end_ms: u64) -> Option<Timestamp> {
        (end_ms > self.clock.now_ms).then(|| self.clock.date(end_ms))
    }

    fn require_none(&self, flock: &Key, entry: &Entry) -> Result<()> {
        self.until(entry).map_or(Ok(()), |until| {
            Err(Error::Conflict(format!(
                "{flock}@{} is locked until {until:.0}, and nobody can delete it sooner; \
                 try again then",
                entry.label.name
            )))
        })
    }
}

/// Takes the locked snapshots out of the `doomed`, which are ids.
pub async fn spare(tx: &Txn, flock: &Flock, doomed: &mut BTreeSet<String>) -> Result<()> {
    if !doomed.is_empty() {
        let locks = Locks::of(tx, &flock.key).await?;
        for entry in flock.snapshots.iter().filter(|entry| locks.until(entry).is_some()) {
            doomed.remove(&entry.label.id);
        }
    }
    Ok(())
}

/// The length in seconds of each project's lock.
pub async fn of_projects(tx: &Txn) -> Result<BTreeMap<String, u64>> {
    let mut lengths = BTreeMap::new();
    tx.scan("", |project, pledge: Pledge| {
        lengths.extend(pledge.policy.and_then(|it| Some((project, it.length_ms()? / 1000))));
        ControlFlow::Continue(())
    })
    .await?;
    Ok(lengths)
}

/// Ends every transaction on flocks. It dates the snapshots that are new or have [stood](Entry::stood) for a new one, and
/// refuses the loss of a locked one.
pub async fn seal(tx: &Txn, changes: Vec<Changed<Flock>>) -> Result<()> {
    for Changed { before, after } in changes {
        let (old, new) = (finished(before.as_ref()), finished(after.as_ref()));
        let left = BTreeSet::from_iter(entries(after.as_ref()).map(|it| &*it.label.id));
        let stays = |it: &Entry| match it.is_finished() {
            true => new.contains_key(&*it.label.id),
            false => left.contains(&*it.label.id),
        };
        let lost = Vec::from_iter(entries(before.as_ref()).filter(|it| !stays(it)));
        let is_new = |it: &Entry| old.get(&*it.label.id).is_none_or(|old| old.stood != it.stood);
        let has_more = new.values().any(|it| is_new(it));
        let flock = before.as_ref().or(after.as_ref());
        let Some(Flock { key, .. }) = flock.filter(|_| has_more || !lost.is_empty()) else {
            continue;
        };
        let path = key.path();
        let (locks, due) = tokio::join!(Locks::of(tx, key), tx.get::<ReceiptsDue>(&path));
        let mut locks = locks?;
        let known = locks.own.clone();
        for entry in lost {
            locks.require_none(key, entry)?;
            locks.own.snapshots.remove(&entry.label.id);
        }
        if let Some(due) = due? {
            due.settle(tx, key, after.as_ref(), &mut locks.own);
        }
        if locks.own != known {
            locks.own.save(tx, &path);
        }
        if let Some(mut after) = after.filter(|_| has_more && locks.policy.is_some()) {
            for entry in after.snapshots.iter_mut().filter(|it| it.is_finished() && is_new(it)) {
                entry.came_ms = entry.came_ms.max(locks.clock.start_ms());
            }
            after.save(tx);
        }
    }
    Ok(())
}

fn entries(flock: Option<&Flock>) -> impl Iterator<Item = &Entry> {
    flock.into_iter().flat_map(|flock| &flock.snapshots)
}

fn finished(flock: Option<&Flock>) -> HashMap<&str, &Entry> {
    entries(flock).filter(|it| it.is_finished()).map(|it| (&*it.label.id, it)).collect()
}

impl Pledge {
    /// Whether the site has a lock.
    #[rpc::boxed]
    pub async fn any_binds(tx: &Txn) -> Result<bool, CatalogError> {
        let now_ms = Clock::read(tx).await?.unwrap_or_default().now_ms;
        Ok(tx.list::<Self>("").await?.iter().any(|(_, pledge)| pledge.binds(now_ms)))
    }
}

impl Flocks {
    #[rpc::boxed]
    pub async fn lock(&self, project: &Name, flock: &Name, request: LockRequest) -> Result<Locked> {
        let (key, name) = (&Key::new(project, flock), &Name::new(&request.snapshot)?);
        let once = Once::new("lock", key, &request, request.request_id.as_ref())?;
        let end = (request.until, request.for_s);
        self.once(&once.despite_quota(), |tx| async move {
            let asked = Timestamp::now();
            let length = match end {
                (Some(until), None) => {
                    Duration::try_from(until.duration_since(asked)).map_err(|_| {
                        Error::Invalid(format!(
                            "it is {asked:.0} at site {}; give a later time",
                            self.name
                        ))
                    })?
                }
                (None, Some(seconds)) => Duration::from_secs(seconds),
                _ => return Err(Error::Invalid("give either `until` or `for_s`".into())),
            };
            let length_ms = self.grant_ms(&tx, length).await?;
            let until = asked + length;
            let mut flock = Flock::load(&tx, key).await?;
            let id = flock.whole(Some(name))?.label.id.clone();
            flock.retain(&id);
            flock.save(&tx);
            let clock = Clock::read_or_start(&tx).await?;
            let mut locks = Locks { clock, ..Locks::of(&tx, key).await? };
            let (at_ms, since_ms) = (clock.start_ms() + length_ms, Some(clock.start_ms()));
            locks.own.extend(&id, End { at_ms, date: until, since_ms });
            locks.own.save(&tx, &key.path());
            let locked_until = locks.until(flock.entry(name)?).unwrap_or(until);
            Ok(Locked { flock: key.to_string(), snapshot: name.to_string(), locked_until })
        })
        .await
    }

    pub(crate) async fn lock_project(&self, tx: &Txn, project: &Name, length_s: u64) -> Result<()> {
        let length_ms = self.grant_ms(tx, Duration::from_secs(length_s)).await?;
        let known = tx.get::<Pledge>(project).await?.and_then(|it| it.policy);
        if known.is_none() && length_s == 0 {
            return Ok(());
        }
        let (mut policy, clock) = (known.unwrap_or_default(), Clock::read_or_start(tx).await?);
        policy.number = tx.next_number(policy.number).await?;
        policy.set(length_ms, clock.now_ms, clock.start_ms());
        if policy.periods.len() > PERIODS_MAX {
            return Err(Error::Conflict(format!(
                "{PERIODS_MAX} longer locks of project {project} still bind; wait until one has run out"
            )));
        }
        tx.put(project, &Pledge { policy: Some(policy), ..Pledge::default() });
        Ok(())
    }
}
