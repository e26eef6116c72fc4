//! How a plan's second run starts a flock that has moved, and did not start.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::record::End;
use super::turn::Turn;
use crate::flocks::Once;
use crate::records::{Flock, Job, Key, Outcome, no_such_job};
use crate::transfer::wire::{decode, encode};
use crate::{Error, Flocks, Result};

/// A launch that takes longer is asked about again.
const PATIENCE: Duration = Duration::from_secs(5);

/// Has the receiver start the flock's [unstarted](Flock::unstarted) VMs, once for each plan. The answer is
/// that launch's outcome, encoded as a letter is, or none if nothing was owed.
#[derive(Serialize, Deserialize)]
struct Resume {
    flock: Key,
    lineage: String,
    plan: String,
}

rpc::method!(Resume, "flock.resume.v1" -> Result<Option<bytes::Bytes>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, asked: Resume| async move {
        flocks.caller(&call).await?;
        Ok(Box::pin(launch(&flocks, &asked)).await?.as_ref().map(encode))
    });
}

async fn launch(flocks: &Flocks, asked: &Resume) -> Result<Option<Outcome>> {
    let Resume { flock: key, lineage, plan } = asked;
    let begin = |tx: Txn| async move {
        let flock = Flock::find_of(&tx, key, lineage).await?;
        let Some(flock) = flock.filter(|it| it.standing.live && !it.unstarted().is_empty()) else {
            return Ok(None);
        };
        flocks.put_off_if_busy(&tx, &key.project).await?;
        flocks.launch_unstarted(&tx, flock).await
    };
    let once = Once::new("resume", key, &(), Some(&format!("{plan}-{lineage}")))?;
    let Some(id) = &flocks.once(&once, begin).await? else {
        return Ok(None);
    };
    let ended = flocks.catalog().wait::<Job>(id, |job| job.is_none_or(|it| it.outcome.is_some()));
    let slow = |_| Error::Unavailable(format!("job {id} is starting it at site {}", flocks.name));
    let job = tokio::time::timeout(PATIENCE, ended).await.map_err(slow)??;
    Ok(job.ok_or_else(|| no_such_job(id))?.outcome)
}

/// A move under 0.8.0 left no record that it had failed to start the flock, so one that is stopped is always
/// reported.
pub(super) fn skip(flock: &Flock) -> End {
    let stopped = flock.manner().filter(|it| !it.running && flock.unfinished_move().is_none());
    let rest = stopped.map_or("", |_| ", where it is stopped; `launch` it if it should run");
    End::Skipped(format!("it already lives at site {}{rest}", flock.standing.term.home))
}

/// The end of a flock that lives at its destination already.
pub(super) async fn finish(turn: &Turn, flock: &Flock, home: &Name) -> Result<End> {
    let skipped = skip(flock);
    let Some(leaving) = flock.unfinished_move() else { return Ok(skipped) };
    let (lineage, plan) = (flock.lineage.clone(), turn.plan.job.id.clone());
    let resume = Resume { flock: flock.key.clone(), lineage, plan };
    let answer = turn.flocks().ask(home, &resume, 2 * PATIENCE).await?;
    let end = answer.map(|bytes| decode(&bytes)).transpose()?.map_or(skipped, End::Over);
    turn.note(|item| item.note = Some("it had moved already, and had not started".into()));
    if end.is_good() {
        turn.update(|tx, item| async move {
            if let Some(mut flock) = Flock::find_of(&tx, &item.flock, &item.lineage).await? {
                flock.finish_move(&leaving.job);
                flock.save(&tx);
            }
            Ok((item, ()))
        })
        .await?;
    }
    Ok(end)
}
