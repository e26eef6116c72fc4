//! No change of a schedule's rules deletes a snapshot, at any site, unless someone has agreed to that.
//!
//! The home [counts](deletions) what would go there and at the standby, and the [plan](Plan::agreements) says
//! what was accepted for each. A site that takes the plan in [spares](spare) whatever else it would lose, however
//! the plan came. See journal/narrower-rules.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use catalog::Txn;
use format::Name;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::records::{Agreement, Entry, Flock, Key, Plan, Rule, Schedule};
use crate::retention::pruning::Pruning;
use crate::transfer::wire::{decode, encode};
use crate::{Error, Flocks, Keep, Result};

const TIMEOUT: Duration = Duration::from_secs(5);
const READ_AT_ONCE: usize = 32;
const FLOCKS_PER_CALL: usize = 100;

/// A flock at its home, and the rule that it is to get.
pub struct Change<'a> {
    pub flock: &'a Flock,
    pub known: Option<&'a Schedule>,
    pub rule: &'a Rule,
}

#[derive(Serialize, Deserialize)]
struct Asked {
    key: Key,
    lineage: String,
    keep: Keep,
}

/// A list of [`Asked`], encoded as a letter is.
#[derive(Serialize, Deserialize)]
struct CountDeleted(Bytes);

rpc::method!(CountDeleted, "flock.count-deleted.v2" -> Result<usize>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, CountDeleted(asked)| async move {
        flocks.caller(&call).await?;
        count(&flocks, &decode::<Vec<Asked>>(&asked)?).await
    });
}

/// The ids of the snapshots that site `me` keeps under its `known` schedule, and would not by `keep`.
async fn given_up(
    tx: &Txn,
    flock: &Flock,
    known: Option<&Schedule>,
    keep: Keep,
    me: &Name,
) -> Result<BTreeSet<String>> {
    let in_force = known.and_then(|it| it.rule_at(flock, me)).map(|rule| rule.keep);
    Pruning::given_up(tx, flock, in_force, keep).await
}

/// For a site that replaces its `known` schedule with `plan`. The snapshots that it would lose, now or sooner than
/// by its own old rules, stop being the schedule's, unless the [`Agreement`] for this site covers them.
pub async fn spare(
    tx: &Txn,
    flock: &mut Flock,
    known: Option<&Schedule>,
    plan: &Plan,
    me: &Name,
) -> Result<()> {
    let agreement = plan.agreements.get(me).copied();
    let Some(rule) = plan.rule.as_ref().filter(|_| agreement != Some(Agreement::Counted)) else {
        return Ok(());
    };
    let may_hasten =
        |old: &Rule| matches!(agreement, Some(Agreement::Hastened(from)) if old.every <= from);
    let is_covered =
        |old: &&Rule| rule.keep.covers(old.keep) && (!hastens(old, rule) || may_hasten(old));
    // A first copy may be whole before its letter's plan is taken in.
    let is_plans_own = |Entry { label, .. }: &Entry| {
        matches!(agreement, Some(Agreement::Since(order)) if Some(label.order()) > order)
            && label.term.as_ref() >= Some(plan.first_term())
    };
    let spared = match known.and_then(|it| it.plan.rule.as_ref()).filter(is_covered) {
        Some(old) if old.names(me) => given_up(tx, flock, known, rule.keep, me).await?,
        // A site that had no part in the old rules, and has more than they keep, got its history by wider ones.
        Some(_) if given_up(tx, flock, None, rule.keep, me).await?.is_empty() => BTreeSet::new(),
        _ => {
            let history = flock.committed().filter(|it| it.is_schedules() && !is_plans_own(it));
            history.map(|it| it.label.id.clone()).collect()
        }
    };
    if !spared.is_empty() {
        flock.snapshots.iter_mut().for_each(|it| it.is_recalled |= spared.contains(&it.label.id));
        flock.save(tx);
    }
    Ok(())
}

/// For a site that has just become the flock's home, before the plan is made to say so. Release 0.9.0 stored
/// plans without [sparing](spare) anything.
#[rpc::boxed]
pub async fn spare_at_new_home(tx: &Txn, flock: &mut Flock) -> Result<()> {
    let me = &flock.standing.term.home.clone();
    let is_left_out = |it: &Schedule| it.plan.rule.as_ref().is_some_and(|rule| !rule.names(me));
    match &Schedule::find(tx, flock).await?.filter(is_left_out) {
        Some(known) => spare(tx, flock, Some(known), &known.plan, me).await,
        None => Ok(()),
    }
}

/// A shorter interval deletes nothing at once, but pushes the older snapshots out sooner.
fn hastens(old: &Rule, new: &Rule) -> bool {
    new.every < old.every
}

async fn count(flocks: &Flocks, all: &[Asked]) -> Result<usize> {
    let counts = all.iter().map(|Asked { key, lineage, keep }| {
        flocks.transact(move |tx| async move {
            let Some(flock) = Flock::find_of(&tx, key, lineage).await? else { return Ok(0) };
            let known = Schedule::find(&tx, &flock).await?;
            Ok(given_up(&tx, &flock, known.as_ref(), *keep, &flocks.name).await?.len())
        })
    });
    let counts = stream::iter(Vec::from_iter(counts)).buffer_unordered(READ_AT_ONCE);
    Ok(counts.try_collect::<Vec<usize>>().await?.iter().sum())
}

/// `None` if the site does not answer.
async fn count_at(flocks: &Flocks, site: &Name, all: &[Asked]) -> Option<usize> {
    let mut sum = 0;
    for some in all.chunks(FLOCKS_PER_CALL) {
        sum += flocks.link.call(site, &CountDeleted(encode(&some)), TIMEOUT).await.ok()?.ok()?;
    }
    Some(sum)
}

impl Change<'_> {
    /// For [`Plan::agreements`], given whether an operator has accepted its [`deletions`].
    pub fn agreements(&self, is_accepted: bool) -> BTreeMap<Name, Agreement> {
        let sites = [&self.flock.standing.term.home, self.rule.standby(self.flock)];
        let with_agreement = |site: &Name| Some((site.clone(), self.agreement(site, is_accepted)?));
        sites.into_iter().filter_map(with_agreement).collect()
    }

    fn agreement(&self, site: &Name, is_accepted: bool) -> Option<Agreement> {
        if !self.is_harmless_at(site) {
            return match *site == self.flock.standing.term.home || self.standby_at_risk().is_some()
            {
                true => is_accepted.then_some(Agreement::Counted),
                false => Some(Agreement::Since(self.flock.last_order())),
            };
        }
        // Nothing has been counted, and the site may have yet to hear of the rules that this changes.
        let Plan { rule, agreements, .. } = &self.known?.plan;
        let (old, earlier) = (rule.as_ref()?, agreements.get(site).copied());
        match earlier {
            _ if !hastens(old, self.rule) => earlier,
            _ if !is_accepted => None,
            Some(Agreement::Counted) => earlier,
            Some(Agreement::Hastened(from)) => Some(Agreement::Hastened(from.max(old.every))),
            Some(Agreement::Since(_)) | None => Some(Agreement::Hastened(old.every)),
        }
    }

    fn asked(&self) -> Asked {
        let Flock { key, lineage, .. } = self.flock;
        Asked { key: key.clone(), lineage: lineage.clone(), keep: self.rule.keep }
    }

    /// Whether the site has kept the schedule's snapshots by rules that the new ones cover.
    fn is_harmless_at(&self, site: &Name) -> bool {
        let in_force = self.known.and_then(|it| it.rule_at(self.flock, site));
        in_force.is_some_and(|known| self.rule.keep.covers(known.keep))
    }

    /// The standby, if it may lose snapshots. A first schedule, and one with a standby that has never held
    /// the flock, do not wait for the link.
    fn standby_at_risk(&self) -> Option<&Name> {
        let Self { flock, known, rule } = self;
        let standby = Some(rule.standby(flock)).filter(|_| !rule.is_local())?;
        let has_had_one =
            known.is_some() || flock.snapshots.iter().any(|it| it.label.is_scheduled());
        let was_sent_some = flock.readers.contains(standby) || flock.offered_to.contains(standby);
        (has_had_one && was_sent_some && !self.is_harmless_at(standby)).then_some(standby)
    }
}

/// What the changes would delete, in words, or `None` for nothing. They are to the flocks of `owner`.
pub async fn deletions(
    flocks: &Flocks,
    owner: &str,
    changes: &[Change<'_>],
) -> Result<Option<String>> {
    let (me, mut by_standby) = (&flocks.name, BTreeMap::<_, Vec<_>>::new());
    for change in changes {
        if let Some(standby) = change.standby_at_risk() {
            by_standby.entry(standby).or_default().push(change.asked());
        }
    }
    let here =
        Vec::from_iter(changes.iter().filter(|it| !it.is_harmless_at(me)).map(Change::asked));
    let there = Vec::from_iter(by_standby.iter().map(|(site, all)| count_at(flocks, site, all)));
    let (here, there) = tokio::join!(count(flocks, &here), join_all(there));
    let counts = [(me, Some(here?))].into_iter().chain(by_standby.keys().copied().zip(there));
    let words = counts.filter_map(|(site, count)| match count {
        Some(0) => None,
        Some(1) => Some(format!("1 snapshot of {owner} at {site}")),
        Some(count) => Some(format!("{count} snapshots of {owner} at {site}")),
        None => Some(format!(
            "an unknown number of {owner}'s snapshots at {site}, which does not answer"
        )),
    });
    Ok(words.reduce(|all, next| format!("{all} and {next}")))
}

pub fn refusal(deletions: &str) -> Error {
    Error::Conflict(format!(
        "these rules would delete {deletions}, for good; add --yes (in the API, may_delete) to do so"
    ))
}
