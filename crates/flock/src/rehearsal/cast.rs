//! Which flocks a rehearsal tries, and which fail before that. The failover's own plan and admission decide.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use futures::{StreamExt, TryStreamExt, stream};
use model::rehearsal::RehearsalRequest;

use crate::plan::record::{End, PlanTask};
use crate::plan::supposed::{self, Supposed};
use crate::protect::admission::{Hindrance, Unready};
use crate::protect::{candidates, readiness};
use crate::records::rehearsal::{Part, RehearsalTask};
use crate::{Error, Flocks, Result};

const CHECKS_AT_ONCE: usize = 8;

pub async fn draft(
    flocks: &Flocks,
    author: &serde_json::Value,
    project: Option<&Name>,
    request: &RehearsalRequest,
) -> Result<(RehearsalTask, Vec<Part>)> {
    let from = Name::new(&request.from)?;
    let Supposed { task, items, hindrances } =
        supposed::failover(flocks, project, &from, request.pattern.clone()).await?;
    if items.is_empty() {
        return Err(Error::NotFound(format!(
            "site {} knows of no flock that a failover would take from site {from}; `protect` some",
            flocks.name
        )));
    }
    let crowded_out = crowded_out(flocks, &task, &hindrances).await?;
    let mut by_path = BTreeMap::<_, Vec<_>>::new();
    hindrances.iter().for_each(|it| by_path.entry(&it.flock).or_default().push(it));
    let mut parts = Vec::new();
    for (place, item) in items.into_iter().enumerate() {
        let (path, mut causes) = (item.flock.path(), Vec::new());
        let mut part = Part::new(item.flock, item.lineage, place);
        part.notes.extend(item.note);
        part.findings.age_s = item.figures.age_s;
        for Unready { kind, cause, .. } in by_path.remove(&path).unwrap_or_default() {
            match kind {
                // A failover takes it all the same.
                Hindrance::Late => part.note(cause),
                Hindrance::Host if crowded_out.contains(&path) => {
                    part.note(&format!("beside the flocks before it, {cause}"));
                }
                _ => causes.push(cause.as_str()),
            }
        }
        let refusal = (!causes.is_empty()).then(|| End::failed(Error::Conflict(causes.join("; "))));
        parts.push(Part { end: refusal.or(item.end), ..part });
    }
    let task = RehearsalTask {
        from,
        scope: task.scope,
        keep_s: request.keep_s,
        check: request.check.clone(),
        is_unlisted: task.is_unlisted,
        author: Box::new(author.clone()),
        reported: None,
        ending: None,
    };
    Ok((task, parts))
}

/// The paths of the flocks that the hosts could take alone, though not with the others.
async fn crowded_out(
    flocks: &Flocks,
    task: &PlanTask,
    hindrances: &[Unready],
) -> Result<BTreeSet<String>> {
    let lacks_host = |it: &Unready| it.kind == Hindrance::Host;
    let paths =
        BTreeSet::from_iter(hindrances.iter().filter(|it| lacks_host(it)).map(|it| &it.flock));
    if paths.is_empty() {
        return Ok(BTreeSet::new());
    }
    let mut all = candidates::of(flocks, &task.from, &task.scope).await?.all;
    all.retain(|it| paths.contains(&it.key.path()));
    let checks = all.chunks(1).map(|alone| Box::pin(readiness::check(flocks, alone)));
    let found: Vec<_> =
        stream::iter(Vec::from_iter(checks)).buffer_unordered(CHECKS_AT_ONCE).try_concat().await?;
    let unfit = BTreeSet::from_iter(found.iter().filter(|it| lacks_host(it)).map(|it| &it.flock));
    Ok(paths.difference(&unfit).map(ToString::to_string).collect())
}
