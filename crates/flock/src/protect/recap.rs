//! How a site hears what it has forgotten or was never sent, as after a restore or a time without a pairing.
//!
//! It lists what it knows of its copies to every partner, since any may be the home by now. Those post
//! [notices](super::notice) of whatever is later. It asks for their [inventories](inventory) too.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Txn;
use format::Name;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::deletion::Tombstone;
use super::{inventory, notice};
use crate::flocks::heir;
use crate::handover::{Standing, Term};
use crate::pairing::{acquaintance, partner};
use crate::records::{Flock, Key, Schedule};
use crate::{Flocks, Result};

/// A restore begins a new epoch, so this is only a backstop.
const PERIOD: Duration = Duration::from_secs(600);
const LOOK_PERIOD: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(10);
const COPIES_PER_CALL: usize = 64;

/// A flock, and the versions of what a site knows of it.
#[derive(Clone, Serialize, Deserialize)]
struct Known {
    key: Key,
    lineage: String,
    term: Term,
    bulletin: Option<(Term, u64)>,
    plan: Option<(Term, u64)>,
}

impl Known {
    fn of(flock: &Flock, schedule: Option<&Schedule>) -> Self {
        Self {
            key: flock.key.clone(),
            lineage: flock.lineage.clone(),
            term: flock.standing.term.clone(),
            bulletin: flock.bulletin.as_ref().map(|it| it.version.clone()),
            plan: schedule.map(|it| it.plan.version.clone()),
        }
    }
}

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

async fn retell(tx: &Txn, site: &Name, theirs: &Known) -> Result<()> {
    let Known { key, lineage, .. } = theirs;
    if let Some(mut flock) = Flock::find_of(tx, key, lineage).await? {
        let own = Known::of(&flock, Schedule::find(tx, &flock).await?.as_ref());
        if own.term > theirs.term || own.bulletin > theirs.bulletin || own.plan > theirs.plan {
            notice::post_news(tx, &flock, [site]);
        }
        // A home that has not saved the flock since 0.7.0 issues its first bulletin now.
        if flock.readers.insert(site.clone()) || (flock.live().is_ok() && own.bulletin.is_none()) {
            flock.save(tx);
        }
    } else if let Some(Tombstone(plan)) = tx.get(lineage).await? {
        let standing = Standing::heard_of(plan.version.0.clone());
        notice::post(tx, &Flock::new(key.clone(), lineage.clone(), standing), Some(&plan), [site]);
    }
    Ok(())
}

/// Asks each paired site once in each pairing, period and epoch of this site, while that falls to this node.
pub async fn run(flocks: Flocks) {
    let mut asked = BTreeMap::new();
    loop {
        sleep(LOOK_PERIOD).await;
        if heir(&flocks.members(), "recap").is_none_or(|node| node.name != flocks.me) {
            continue;
        }
        let read = |tx: Txn| async move {
            let (met, sites) = tokio::try_join!(acquaintance::all(&tx), tx.list::<PairedSite>(""))?;
            Ok((partner::own_epoch(&tx).await?, met, sites))
        };
        let Ok((epoch, met, sites)) = flocks.transact(read).await else { continue };
        asked.retain(|_, time: &mut Instant| time.elapsed() < PERIOD);
        for it in met.iter().filter(|it| sites.iter().any(|(_, site)| it.is(site))) {
            let occasion = (it.key(), it.pairing, epoch.0);
            if !asked.contains_key(&occasion)
                && !flocks.link.is_cut(&it.site)
                && ask(&flocks, &it.site).await.is_ok()
            {
                asked.insert(occasion, Instant::now());
            }
        }
    }
}

async fn ask(flocks: &Flocks, site: &Name) -> Result<()> {
    let (all, schedules) = flocks.catalog().snapshot2::<Flock, Schedule>().await?;
    let (schedules, mut copies) = (BTreeMap::from_iter(schedules), Vec::new());
    for (path, flock) in all {
        let schedule = schedules.get(&path);
        let is_deleted = schedule.is_some_and(|it| it.plan.says_deleted(&flock));
        if !flock.standing.live && !is_deleted {
            copies.push(Known::of(&flock, schedule));
        }
    }
    for some in copies.chunks(COPIES_PER_CALL) {
        flocks.ask(site, &Recap(some.to_vec()), TIMEOUT).await?;
    }
    inventory::refresh(flocks, site).await
}
