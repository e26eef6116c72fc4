//! How many snapshots a change of a schedule would delete, at the flock's home and at its standby.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::records::{Entry, Flock, Key, Plan, Rule, Schedule};
use crate::retention::pruning::Pruning;
use crate::{Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct CountDeleted {
    key: Key,
    lineage: String,
    /// As JSON, since its optional fields have no positional form.
    rule: String,
}

rpc::method!(CountDeleted, "flock.count-deleted.v1" -> Result<usize>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, asked: CountDeleted| async move {
        let (caller, me) = (&flocks.caller(&call).await?, &flocks.name);
        let CountDeleted { key, lineage, rule } = &asked;
        let unreadable = |error| crate::Error::Invalid(format!("the rule cannot be read: {error}"));
        let rule = &serde_json::from_str(rule).map_err(unreadable)?;
        let count = |tx: Txn| async move {
            let Some(mut flock) = Flock::find_of(&tx, key, lineage).await? else { return Ok(0) };
            flock.standing.term.home = caller.clone();
            count(&tx, &flock, rule, me).await
        };
        flocks.transact(count).await
    });
}

/// The snapshots that site `me` keeps now, and would not under `rule`.
async fn count(tx: &Txn, flock: &Flock, rule: &Rule, me: &Name) -> Result<usize> {
    let now = Schedule::find(tx, flock).await?;
    let now = now.unwrap_or_else(|| Schedule::new(Plan::after(None, flock, None)));
    let mut then = now.clone();
    (then.plan.rule, then.plan.is_homeless) = (Some(rule.clone()), false);
    let anyway = Pruning::unkept(tx, flock, &now, me).await?;
    Ok(Pruning::unkept(tx, flock, &then, me).await?.difference(&anyway).count())
}

/// What would be deleted if `rule` replaced `known`, in words, or `None` for nothing.
pub async fn deletions(
    flocks: &Flocks,
    flock: &Flock,
    known: Option<&Rule>,
    rule: &Rule,
) -> Result<Option<String>> {
    let (me, standby) = (&flocks.name, rule.standby(flock));
    let keeps_as_much = known.is_some_and(|known| rule.keep.or(known.keep) == rule.keep);
    if keeps_as_much && (rule.is_local() || known.is_some_and(|it| it.standby(flock) == standby)) {
        return Ok(None);
    }
    let at = |count: usize, site: &Name| {
        let plural = if count == 1 { "" } else { "s" };
        (count > 0).then(|| format!("{count} snapshot{plural} of {} at {site}", flock.key))
    };
    let here = flocks.transact(|tx| async move { count(&tx, flock, rule, me).await }).await?;
    // A first schedule has nothing to delete there, and must not wait for the link.
    let there = if rule.is_local() || !flock.snapshots.iter().any(Entry::is_schedules) {
        None
    } else {
        let (key, lineage) = (flock.key.clone(), flock.lineage.clone());
        let ask = CountDeleted { key, lineage, rule: serde_json::json!(rule).to_string() };
        match flocks.link.call(standby, &ask, TIMEOUT).await {
            Ok(Ok(count)) => at(count, standby),
            _ if keeps_as_much => None,
            _ => Some(format!(
                "an unknown number of {}'s snapshots at {standby}, which does not answer",
                flock.key
            )),
        }
    };
    Ok(at(here, me).into_iter().chain(there).reduce(|here, there| format!("{here} and {there}")))
}
