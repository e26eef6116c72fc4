//! The one list of what a failover from a site would have to deal with.
//!
//! It joins this site's own records with that site's [inventory](super::inventory). The failover, its dry
//! run and `status` all read it, so none of them can overlook a flock that another names.

use std::collections::BTreeMap;
use std::sync::Arc;

use format::Name;
use model::failover::Need;

use super::{Damages, age_s, inventory};
use crate::handover::Term;
use crate::homes::{comeback, fail_over};
use crate::records::inventory::{Cover, Listed};
use crate::records::plan::Scope;
use crate::records::{CLOCK_SKEW_MAX, Flock, Key, Remnant, Schedule};
use crate::{Flocks, Priority, Result};

pub struct Candidate {
    pub key: Key,
    pub lineage: String,
    /// The latest that this site knows of.
    pub term: Term,
    pub priority: Priority,
    pub cover: Cover,
    pub need: Need,
    /// This site's record of it, unless it is known only from the inventory.
    pub flock: Option<Arc<Flock>>,
    pub schedule: Option<Arc<Schedule>>,
    /// Whether this site has a snapshot to promote.
    pub has_copy: bool,
    /// The one to promote, if that is not the newest.
    pub snapshot: Option<Name>,
    /// How much work the newest lacks, if that is known.
    pub age_s: Option<f64>,
}

pub struct Candidates {
    /// In the order of their paths. Two have one path if the name has been given to another flock.
    pub all: Vec<Candidate>,
    /// The site has not told this one its inventory, or not since a restore here, so it may have other flocks.
    pub is_unlisted: bool,
}

/// Those within `scope`. It asks no other site.
pub async fn of(flocks: &Flocks, lost: &Name, scope: &Scope) -> Result<Candidates> {
    // First, so that a flock which has come here since is among the records.
    let is_unlisted = inventory::is_unsure(flocks, lost).await?;
    let listed = inventory::of(flocks, lost).await?;
    let (records, schedules) =
        tokio::try_join!(flocks.catalog().table::<Flock>(), flocks.board.schedules.now())?;
    let (jobs, damage) = tokio::try_join!(flocks.board.jobs(), Damages::read(flocks))?;
    let me = &flocks.name;
    let read = |tx| async move { fail_over::parties(&tx, lost, me).await };
    let (parties, held_back) =
        tokio::try_join!(flocks.transact(read), Box::pin(comeback::awaiting(flocks, lost)))?;
    let listed = listed.into_iter().flatten().filter(|it| scope.covers(&it.key));
    let listed = listed.map(|it| Listed { cover: parties.heed(it.cover), ..it });
    let mut listed = BTreeMap::from_iter(listed.map(|it| (it.lineage.clone(), it)));

    let mut all = Vec::new();
    for (path, flock) in records.iter().filter(|(_, flock)| scope.covers(&flock.key)) {
        let listed = listed.remove(&flock.lineage).filter(|it| it.term >= flock.standing.term);
        let schedule = schedules.get(path).map(|it| &**it);
        let mover = flock.moving.as_ref().and_then(|id| jobs.all.get(id)).map(|it| &**it);
        let copy = flock.promotable(damage.of(path)).filter(|_| !flock.standing.live);
        let need = match (Need::of(flock, schedule, mover, &parties), &listed) {
            (Some(Need::Promotion), Some(listed @ Listed { cover: Cover::Waived, .. }))
                if copy.is_none() =>
            {
                Need::without_copy(listed, lost, me)
            }
            (Some(need), _) => need,
            (None, Some(listed)) if !flock.standing.live => {
                Need::with_stray_copy(flock, listed, me)
            }
            (None, _) if held_back.contains(path) => Need::held_back(&parties),
            (None, _) => continue,
        };
        let age_s = copy.as_ref().and_then(|it| age_s(flock, &it.entry.label, me));
        let known_cover = || parties.heed(Cover::of(flock, schedule.map(|it| &it.plan)));
        all.push(Candidate {
            key: flock.key.clone(),
            lineage: flock.lineage.clone(),
            term: listed.as_ref().map_or(&flock.standing.term, |it| &it.term).clone(),
            priority: flock.priority,
            cover: listed.map_or_else(known_cover, |it| it.cover),
            need,
            flock: Some(flock.clone()),
            schedule: schedules.get(path).cloned(),
            has_copy: copy.is_some(),
            snapshot: None,
            age_s: age_s
                .filter(|age_s| *age_s >= -CLOCK_SKEW_MAX.as_secs_f64())
                .map(|it| it.max(0.)),
        });
    }

    let lineages = &Vec::from_iter(listed.keys().cloned());
    let read = |tx: catalog::Txn| async move { Ok(tx.get_many::<Remnant>(lineages).await?) };
    for (listed, remnant) in listed.into_values().zip(flocks.transact(read).await?) {
        // Otherwise it has left that site since, and has been deleted here.
        if remnant.is_none_or(|Remnant(term)| term <= listed.term) {
            let need = Need::without_copy(&listed, lost, me);
            let Listed { key, lineage, term, priority, cover, .. } = listed;
            let (flock, schedule, has_copy, age_s) = (None, None, false, None);
            all.push(Candidate {
                key,
                lineage,
                term,
                priority,
                cover,
                need,
                flock,
                schedule,
                has_copy,
                snapshot: None,
                age_s,
            });
        }
    }
    all.sort_by_cached_key(|it| it.key.path());
    Ok(Candidates { all, is_unlisted })
}
