//! Comparing the terms of all flocks after each pairing, and after an [outage](super::comeback).
//!
//! While two sites were not paired, neither told the other of a promotion, so both may be writing one
//! flock. A comparison only finds the flocks whose terms differ. An ordinary letter then settles each, in
//! both directions. It is owed until the catalog says that it was made for this very pairing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use site::Trouble;
use tokio::time::timeout;

use crate::census::{Recovery, Role};
use crate::flocks::heir;
use crate::handover::Term;
use crate::homes::{inquiry, recover, retraction, vigil};
use crate::pairing::acquaintance::{self, Acquaintance};
use crate::pairing::partner;
use crate::protect::spread;
use crate::records::{Flock, Key, Remnant, Task};
use crate::transfer::wire::{Body, Letter};
use crate::{Error, Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(50);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
/// How long `status` gives a comparison, which it may ask about the moment that the sites are paired.
pub(super) const STATUS_PATIENCE: Duration = Duration::from_millis(1500);
pub(super) const TERMS_PER_CALL: usize = 2048;
const LETTERS_AT_ONCE: usize = 64;

/// The pairing for which terms have been compared. Keyed by the other site's name.
#[derive(PartialEq, Serialize, Deserialize)]
struct Compared {
    acquaintance: String,
    pairing: u64,
}

impl Record for Compared {
    const TABLE: &str = "terms_compared";
}

/// Lineages with their terms, from which the receiver learns nothing. It answers with those that it knows
/// under another term, and their flocks if it still has them.
#[derive(Serialize, Deserialize)]
struct Compare {
    terms: Vec<(String, Term)>,
    /// The caller has been down, and will run the flocks that the receiver has not taken by now.
    is_back: bool,
}

rpc::method!(Compare, "flock.compare-terms.v1" -> Result<Vec<(String, Option<Key>)>>);

/// Asks where a flock went that the receiver no longer has, which its answers to letters do not say.
#[derive(Serialize, Deserialize)]
struct Trail(Key, String);

rpc::method!(Trail, "flock.trail.v1" -> Result<Option<(Term, Vec<Acquaintance>)>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Compare { terms: theirs, is_back }| async move {
        let caller = flocks.caller(&call).await?;
        if is_back {
            vigil::note_return(&flocks, &caller).await?;
            require_recovered(&flocks, &theirs.iter().cloned().collect()).await?;
        }
        let mut own = known(&flocks).await?;
        let differing = theirs.into_iter().filter_map(|(lineage, their_term)| {
            let (key, term) = own.remove(&lineage)?;
            (term != their_term).then_some((lineage, key))
        });
        Ok(differing.collect())
    });
    wan.handle_with(flocks, |flocks, call: Call, Trail(key, lineage)| async move {
        flocks.caller(&call).await?;
        let remnant = flocks.catalog().get::<Remnant>(&lineage).await?;
        let unannounced = retraction::unannounced(&flocks).await?;
        let Some(Remnant(term)) = remnant.filter(|it| fences(&flocks, &lineage, it, &unannounced))
        else {
            return Ok(None);
        };
        let homes = acquaintance::homes_named(&flocks, &key, &lineage, &term.home).await?;
        Ok(Some((term, homes)))
    });
}

/// Hosts may still write a flock that this site took in a time which a restore has made it forget.
/// Nor can it speak for a restored flock whose term is later than the caller's, until its `confirm` job has.
pub(super) async fn require_recovered(
    flocks: &Flocks,
    theirs: &BTreeMap<String, Term>,
) -> Result<()> {
    let epoch = flocks.transact(|tx| async move { partner::own_epoch(&tx).await }).await?;
    let is_unsettled = |flock: &&Arc<Flock>| {
        let is_earlier = |term: &Term| *term < flock.standing.term;
        inquiry::role(flock) == Role::Restored && theirs.get(&flock.lineage).is_some_and(is_earlier)
    };
    if let Some(flock) = flocks.catalog().table::<Flock>().await?.values().find(is_unsettled) {
        let (me, key) = (&flocks.name, &flock.key);
        return Err(Error::Unavailable(format!("site {me} is settling where {key} lives")));
    }
    match recover::recovery(flocks.catalog(), epoch).await? {
        Recovery::Waiting => {
            Err(Error::Unavailable(format!("site {} is being restored", flocks.name)))
        }
        Recovery::Done | Recovery::PartnersUnknown => Ok(()),
    }
}

/// A flock that was deleted at its home has no writer, so its last term need fence nobody. But the site that it
/// was taken from must not run it again while the job that tells that one is on its way.
fn fences(
    flocks: &Flocks,
    lineage: &str,
    Remnant(term): &Remnant,
    unannounced: &BTreeSet<String>,
) -> bool {
    term.home != flocks.name || unannounced.contains(lineage)
}

/// By lineage. A restored flock is left to its `confirm` job, which asks every paired site.
pub(super) async fn known(flocks: &Flocks) -> Result<BTreeMap<String, (Option<Key>, Term)>> {
    let unannounced = retraction::unannounced(flocks).await?;
    let (held, mut gone) = flocks.catalog().snapshot2::<Flock, Remnant>().await?;
    gone.retain(|(lineage, remnant)| fences(flocks, lineage, remnant, &unannounced));
    let mut known = BTreeMap::from_iter(gone.into_iter().map(|(id, it)| (id, (None, it.0))));
    for (_, flock) in held {
        match flock.unconfirmed && flock.standing.live {
            true => known.remove(&flock.lineage),
            false => {
                let term = spread::term_for_others(&flock, &flocks.name).clone();
                known.insert(flock.lineage, (Some(flock.key), term))
            }
        };
    }
    Ok(known)
}

pub async fn compare(flocks: &Flocks, site: &Name, is_back: bool) -> Result<()> {
    let own = &known(flocks).await?;
    let terms = Vec::from_iter(own.iter().map(|(lineage, it)| (lineage.clone(), it.1.clone())));
    // A site with no terms must still say that it is back, and be heard.
    for some in terms.chunks(TERMS_PER_CALL).chain((is_back && terms.is_empty()).then_some(&[][..]))
    {
        let differing =
            flocks.ask(site, &Compare { terms: some.to_vec(), is_back }, TIMEOUT).await?;
        let settle = |(lineage, there): (String, Option<Key>)| async move {
            match (own.get(&lineage), there) {
                (Some((_, term)), Some(key)) => trade(flocks, site, &key, &lineage, term).await,
                (Some((Some(key), _)), None) => follow(flocks, site, key, &lineage).await,
                _ => Ok(()),
            }
        };
        let settling = Vec::from_iter(differing.into_iter().map(|it| Box::pin(settle(it))));
        stream::iter(settling).buffer_unordered(LETTERS_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

async fn trade(flocks: &Flocks, site: &Name, key: &Key, lineage: &str, term: &Term) -> Result<()> {
    Letter::new(flocks, key, lineage, term, Body::Notice).send(flocks, site).await.map(drop)
}

/// Takes in whatever later term `site` knows of the flock.
pub async fn catch_up(flocks: &Flocks, site: &Name, flock: &Flock) -> Result<()> {
    let Flock { key, lineage, standing, .. } = flock;
    let letter = Letter::new(flocks, key, lineage, &standing.term, Body::Notice);
    match letter.send(flocks, site).await?.term {
        Some(_) => Ok(()),
        None => follow(flocks, site, key, lineage).await,
    }
}

/// Takes in where a flock went that `site` no longer has.
async fn follow(flocks: &Flocks, site: &Name, key: &Key, lineage: &str) -> Result<()> {
    let trail = flocks.ask(site, &Trail(key.clone(), lineage.into()), TIMEOUT).await?;
    let Some((term, homes)) = trail else { return Ok(()) };
    acquaintance::note_homes(flocks, lineage, &homes).await?;
    flocks.learn(key, lineage, &term).await.map(drop)
}

/// The paired sites with which a comparison is owed, each with the record that will end that.
async fn owed(flocks: &Flocks) -> Result<Vec<(Name, Compared)>> {
    let read = |tx: Txn| async move {
        let (met, paired, done) = tokio::try_join!(
            acquaintance::all(&tx),
            tx.list::<PairedSite>(""),
            tx.list::<Compared>("")
        )?;
        let current = met.into_iter().filter(|it| paired.iter().any(|(_, pair)| it.is(pair)));
        let due = current
            .map(|it| (it.site.clone(), Compared { acquaintance: it.key(), pairing: it.pairing }));
        Ok(due.filter(|(_, due)| done.iter().all(|(_, done)| done != due)).collect())
    };
    flocks.transact(read).await
}

/// Makes the comparisons that are owed, while that falls to this node.
pub async fn run(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut pairings, mut members) =
        tokio::join!(catalog.mirror::<Acquaintance>(""), catalog.members_loaded());
    let is_mine = |up: &_| heir(up, "terms").is_some_and(|node| node.name == flocks.me);
    while members.wait_for(|up| is_mine(up)).await.is_ok() {
        pairings.mark_unchanged();
        let work = async {
            let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
            while compare_owed(&flocks).await.is_err() {
                backoff.wait().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            changed = pairings.changed() => if changed.is_err() { return },
            () = async { _ = members.wait_for(|up| !is_mine(up)).await } => {}
            () = work => {}
        }
    }
}

async fn compare_owed(flocks: &Flocks) -> Result<()> {
    let each = |(site, done): (Name, Compared)| async move {
        compare(flocks, &site, false).await?;
        Ok(flocks.catalog().put(&site, &done).await?)
    };
    join_all(Vec::from_iter(owed(flocks).await?.into_iter().map(each))).await.into_iter().collect()
}

/// For `status`.
pub async fn problems(flocks: &Flocks, cut_off: &[Name]) -> Result<Vec<Trouble>> {
    let check = |(site, due): (Name, Compared)| async move {
        let patience = if cut_off.contains(&site) { Duration::ZERO } else { STATUS_PATIENCE };
        let done = flocks.catalog().wait::<Compared>(&site, |done| done == Some(&due));
        let is_done = matches!(timeout(patience, done).await, Ok(Ok(_)));
        let text = format!(
            "site {site} has yet to say which flocks it has taken, as it does after each pairing and \
             the upgrade to 0.9.0, so any such may be running at both; check the link, and that \
             `site pair` or the upgrade has reached both"
        );
        (!is_done).then(|| Trouble::of("terms not compared", &site, text))
    };
    let checks = Vec::from_iter(owed(flocks).await?.into_iter().map(check));
    let mut problems = Vec::from_iter(join_all(checks).await.into_iter().flatten());
    // Afterwards, so that the fences of a comparison which has just ended are among them.
    let jobs = flocks.board.jobs().await?;
    let fences = jobs.running().filter(|job| job.task == Task::Fence && job.outcome.is_none());
    let paths = Vec::from_iter(fences.map(|job| job.flock.path())).join(", ");
    problems.extend((!paths.is_empty()).then(|| {
        let text = format!(
            "{paths}: taken over by another site, and still being stopped here; see `job ls`"
        );
        Trouble::new("being fenced", text)
    }));
    Ok(problems)
}
