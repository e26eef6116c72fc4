//! Keeping the site's [`Pulse`], asking the partners after an outage, and telling hosts how that stands.

use std::time::Duration;

use catalog::{Catalog, Role, Txn};
use format::Name;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use link::PairedSite;
use model::outage::{BEAT_PERIOD, GAP_MAX, Partners, Pulse};
use rpc::{Method, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{comeback, inquiry, relay, terms};
use crate::pairing::{acquaintance, site_list};
use crate::{Flocks, Result};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(50);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Between the calls to one link node and the next, so that the first is usually the only one.
const HEDGE: Duration = Duration::from_millis(20);

/// The pulse as this link node last saw it, and when.
pub type LastPulse = watch::Sender<Option<(Pulse, Instant)>>;

/// What a link node can say of its site at present.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Proof {
    /// It cannot rule out an outage that has yet to be counted.
    None,
    /// The catalog's pulse names the partners that have yet to answer.
    Working,
    /// Every partner has answered since the last outage.
    Sure,
}

/// Asks how long ago the receiver saw the site working, if that was within [`GAP_MAX`].
#[derive(Serialize, Deserialize)]
struct SeenWorking;

rpc::method!(SeenWorking, "flock.seen-working.v1" -> Option<Duration>);

#[derive(Serialize, Deserialize)]
struct Prove;

rpc::method!(Prove, "flock.prove-pulse.v1" -> Option<Proof>);

pub fn serve(flocks: &Flocks, router: &Router) {
    router.handle_with(flocks, |flocks, _, SeenWorking| async move {
        flocks.pulse.borrow().as_ref().map(|(_, at)| at.elapsed()).filter(|ago| *ago < GAP_MAX)
    });
    router.handle_with(flocks, |flocks, _, Prove| async move {
        Some(await_proof(&flocks, CALL_TIMEOUT / 2).await).filter(|it| *it != Proof::None)
    });
}

/// The first answer that any link node has. Those that are up are asked first.
async fn ask_link_nodes<T, M>(catalog: &Catalog, but: Option<&Name>, question: M) -> Option<T>
where
    M: Method<Reply = Option<T>> + Sync,
{
    let (members, question) = (catalog.members_loaded().await.borrow().clone(), &question);
    let mut nodes = Vec::from_iter(members.with_role(Role::Link));
    nodes.retain(|node| Some(&node.name) != but);
    nodes.sort_by_cached_key(|node| (!members.is_running(&node.name), rand::random::<u32>()));
    let mut answers = FuturesUnordered::new();
    for (turn, peer) in (0..).zip(Vec::from_iter(nodes.iter().map(|node| node.peer()))) {
        answers.push(async move {
            if turn > 0 {
                sleep(HEDGE * turn).await;
            }
            catalog.endpoint().call(&peer, question, CALL_TIMEOUT).await.ok()?
        });
    }
    loop {
        if let answer @ Some(_) = answers.next().await? {
            return answer;
        }
    }
}

/// For a host.
pub async fn ask_for_proof(catalog: &Catalog) -> Proof {
    let asking = timeout(CALL_TIMEOUT, ask_link_nodes(catalog, None, Prove));
    asking.await.ok().flatten().unwrap_or(Proof::None)
}

pub fn is_fresh(last: &Option<(Pulse, Instant)>) -> bool {
    last.as_ref().is_some_and(|(_, at)| at.elapsed() < GAP_MAX)
}

pub fn proof(flocks: &Flocks) -> Proof {
    match &*flocks.pulse.borrow() {
        last if !is_fresh(last) => Proof::None,
        Some((pulse, _)) if pulse.unheard.is_empty() => Proof::Sure,
        _ => Proof::Working,
    }
}

/// Gives a node that has just started, or woken, so long for its first beat.
pub async fn await_proof(flocks: &Flocks, patience: Duration) -> Proof {
    _ = timeout(patience, flocks.pulse.subscribe().wait_for(is_fresh)).await.map(drop);
    proof(flocks)
}

/// Call it before acting on an operator's word, which then covers an outage that has only just ended.
pub async fn await_count(flocks: &Flocks) {
    await_proof(flocks, GAP_MAX).await;
}

/// The sites that may take a flock from site `me` while it is down: all on its list but its former partners,
/// which refuse to.
pub async fn rivals(tx: &Txn, me: &Name) -> Result<Partners> {
    let (paired, list, met) = tokio::join!(
        inquiry::sites::<PairedSite>(tx),
        site_list::read(tx, me),
        acquaintance::all(tx)
    );
    let (listed, met) = (list?.members().into_keys().map(|id| id.name), met?);
    Ok(listed.filter(|site| met.iter().all(|it| it.site != *site)).chain(paired?).collect())
}

/// A site with no partner only reads, so that its first pairing counts as no outage.
pub async fn keep(flocks: Flocks) {
    loop {
        let began = Instant::now();
        // A beat that commits long after it was judged would hide the wait.
        match timeout(GAP_MAX, beat(&flocks)).await {
            Ok(Ok(seen)) => {
                flocks.pulse.send_replace(Some(seen));
                sleep(BEAT_PERIOD.saturating_sub(began.elapsed())).await;
            }
            _ => sleep(RETRY_PAUSE_MIN).await,
        }
    }
}

async fn beat(flocks: &Flocks) -> Result<(Pulse, Instant)> {
    let (began, last) = (Instant::now(), flocks.pulse.borrow().clone());
    let read = |tx: Txn| async move {
        let (stored, rivals) = tokio::join!(tx.get::<Pulse>(Pulse::KEY), rivals(&tx, &flocks.name));
        Ok((stored?.unwrap_or_default(), rivals?))
    };
    let (before, worked) = &match last {
        Some((pulse, at)) if is_fresh(&last) => (pulse, Some(at)),
        _ => {
            let (pulse, partners): (_, Partners) = flocks.transact(read).await?;
            if partners.is_empty() {
                return Ok((Pulse { unheard: partners, ..pulse }, began));
            }
            let asked = Instant::now();
            let ago = ask_link_nodes(flocks.catalog(), Some(&flocks.me), SeenWorking).await;
            (pulse, ago.and_then(|ago| asked.checked_sub(ago)))
        }
    };
    let beat = |tx: Txn| async move {
        let (mut pulse, partners) = read(tx.clone()).await?;
        let now = Instant::now();
        // Link nodes that start together count one outage between them.
        let worked = if pulse.outages == before.outages { *worked } else { Some(began) };
        let ago = worked.map(|at| now - at);
        // Another link node's beat will do.
        let is_kept = pulse.beats != before.beats && ago.is_some_and(|ago| ago < GAP_MAX);
        if partners.is_empty() {
            return Ok((Pulse { unheard: partners, ..pulse }, began));
        } else if !is_kept {
            pulse.beat(ago, &partners);
            tx.put(Pulse::KEY, &pulse);
        }
        Ok((pulse, now))
    };
    flocks.transact(beat).await
}

/// Compares terms with each partner after an outage, which fences the flocks that it has taken.
pub async fn ask_partners(flocks: Flocks) {
    let owed = |last: &Option<(Pulse, Instant)>| {
        last.as_ref().map(|(pulse, _)| (pulse.outages, pulse.unheard.clone())).unwrap_or_default()
    };
    let ask = async |site: &Name, outages| {
        match flocks.catalog().get::<PairedSite>(site).await? {
            Some(_) => Box::pin(terms::compare(&flocks, site, true)).await?,
            None => Box::pin(relay::compare(&flocks, site)).await?,
        }
        change(&flocks, |pulse| pulse.hear(site, outages)).await
    };
    let mut last = flocks.pulse.subscribe();
    loop {
        let now = owed(&last.borrow());
        let insist = async |site: &Name| {
            let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
            while ask(site, now.0).await.is_err() {
                backoff.wait().await;
            }
        };
        let asking = async {
            join_all(Vec::from_iter(now.1.iter().map(insist))).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = async { _ = last.wait_for(|last| owed(last) != now).await } => {}
            () = asking => {}
        }
    }
}

async fn change(flocks: &Flocks, edit: impl Fn(&mut Pulse) + Sync) -> Result<()> {
    let edit = &edit;
    let update = |tx: Txn| async move {
        let before = tx.get::<Pulse>(Pulse::KEY).await?.unwrap_or_default();
        let mut after = before.clone();
        edit(&mut after);
        if after != before {
            tx.put(Pulse::KEY, &after);
        }
        if after != before && after.unheard.is_empty() {
            comeback::forget_arrivals(&tx).await?;
        }
        Ok(after)
    };
    let after = flocks.transact(update).await?;
    flocks.pulse.send_modify(|last| {
        if let Some((seen, _)) = last.as_mut().filter(|(seen, _)| seen.outages == after.outages) {
            seen.unheard.retain(|site| after.unheard.contains(site));
        }
    });
    Ok(())
}

impl Flocks {
    /// The operator's word that no site has failed this one over.
    #[rpc::boxed]
    pub async fn resume(&self) -> Result<()> {
        await_count(self).await;
        change(self, |pulse| pulse.unheard.clear()).await
    }
}
