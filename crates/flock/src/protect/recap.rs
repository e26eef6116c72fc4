//! How a site hears again what it was told of its copies, as it must once its catalog has been restored.
//!
//! It lists what it knows to each home, which posts [notices](super::notice) of whatever is later.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::deletion::Tombstone;
use super::notice;
use crate::flocks::heir;
use crate::handover::{Standing, Term};
use crate::records::{Flock, Key, Schedule};
use crate::{Flocks, Result};

/// A restore begins a new epoch, so this is only a backstop.
const PERIOD: Duration = Duration::from_secs(600);
const LOOK_PERIOD: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(10);
const COPIES_PER_CALL: usize = 64;

/// A copy, and the version of its bulletin.
#[derive(Clone, Serialize, Deserialize)]
struct Known(Key, String, Option<(Term, u64)>);

#[derive(Serialize, Deserialize)]
struct Recap(Vec<Known>);

rpc::method!(Recap, "flock.recap.v1" -> Result<()>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Recap(copies)| async move {
        let site = &flocks.caller(&call).await?;
        for known in &copies {
            flocks.transact(|tx| async move { retell(&tx, site, known).await }).await?;
        }
        Ok(())
    });
}

async fn retell(tx: &Txn, site: &Name, Known(key, lineage, version): &Known) -> Result<()> {
    if let Some(mut flock) = Flock::find_of(tx, key, lineage).await? {
        if flock.standing.live && flock.latest_bulletin().map(|it| it.version) > *version {
            notice::post_bulletin(tx, &flock, &[site.clone()].into());
            if flock.readers.insert(site.clone()) {
                flock.save(tx);
            }
        }
    } else if let Some(Tombstone(plan)) = tx.get(lineage).await? {
        let standing = Standing::heard_of(plan.version.0.clone());
        notice::post(tx, &Flock::new(key.clone(), lineage.clone(), standing), Some(&plan), [site]);
    }
    Ok(())
}

/// Asks each paired site once in each of this site's epochs and periods, while that falls to this node.
pub async fn run(flocks: Flocks) {
    let mut asked = BTreeMap::new();
    loop {
        sleep(LOOK_PERIOD).await;
        if heir(&flocks.members(), "recap").is_none_or(|node| node.name != flocks.me) {
            continue;
        }
        let read = |tx: Txn| async move {
            Ok((crate::partner::own_epoch(&tx).await?, tx.list::<PairedSite>("").await?))
        };
        let Ok((epoch, sites)) = flocks.transact(read).await else { continue };
        asked
            .retain(|_, (then, time): &mut (_, Instant)| *then == epoch && time.elapsed() < PERIOD);
        for (_, PairedSite { name, .. }) in sites {
            if !asked.contains_key(&name)
                && !flocks.link.is_cut(&name)
                && ask(&flocks, &name).await.is_ok()
            {
                asked.insert(name, (epoch, Instant::now()));
            }
        }
    }
}

async fn ask(flocks: &Flocks, home: &Name) -> Result<()> {
    let (all, schedules) = flocks.catalog().snapshot2::<Flock, Schedule>().await?;
    let (schedules, mut copies) = (BTreeMap::from_iter(schedules), Vec::new());
    for (path, flock) in all {
        let is_deleted = schedules.get(&path).is_some_and(|it| it.plan.says_deleted(&flock));
        if flock.standing.term.home == *home && !is_deleted {
            copies.push(Known(flock.key, flock.lineage, flock.bulletin.map(|it| it.version)));
        }
    }
    for some in copies.chunks(COPIES_PER_CALL) {
        flocks.ask(home, &Recap(some.to_vec()), TIMEOUT).await?;
    }
    Ok(())
}
