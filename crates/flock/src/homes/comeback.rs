//! The gate: no host attaches or starts a flock that has a copy elsewhere without present [`Proof`] that no site has
//! taken it during an [outage](model::outage).
//!
//! Hosts ask [`may_run`] each time. Commands and jobs ask the same beforehand, to give the cause at once.
//! Nothing is stopped or fenced on suspicion. With the link up the wait is one round trip for the whole site.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use catalog::{Catalog, Changed, Record, Txn};
use format::Name;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use host::{VmState, VmStatus};
use link::PairedSite;
use model::outage::Pulse;
use serde::{Deserialize, Serialize};
use site::Trouble;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::inquiry;
use super::pulse::{self, Proof, is_fresh};
use super::terms::STATUS_PATIENCE;
use crate::flocks::Once;
use crate::records::{Flock, Job, Key, Task};
use crate::{Error, Flocks, Result};

/// For the partners to answer, before an attachment is refused.
const PATIENCE: Duration = Duration::from_secs(3);
/// For a link node's proof, before a host looks whether it needs any.
const PROOF_PATIENCE: Duration = Duration::from_millis(100);
const READ_AT_ONCE: usize = 32;

/// The flock came here after so many [`Pulse::outages`], so those put it in no doubt. Keyed by its lineage.
#[derive(Serialize, Deserialize)]
struct CameAfter {
    outages: u64,
}

impl Record for CameAfter {
    const TABLE: &str = "flock_came_after";
}

/// For a site whose partners have all answered.
pub async fn forget_arrivals(tx: &Txn) -> Result<()> {
    tx.list::<CameAfter>("").await?.iter().for_each(|(key, _)| tx.delete::<CameAfter>(key));
    Ok(())
}

/// The last step of each transaction on flocks. It does nothing unless a partner is unheard.
pub fn note_arrivals(flocks: &Flocks, tx: &Txn) -> Result<()> {
    let last = flocks.pulse.borrow();
    let Some((Pulse { outages, .. }, _)) = last.as_ref().filter(|it| !it.0.unheard.is_empty())
    else {
        return Ok(());
    };
    for Changed { before, after } in tx.changes::<Flock>()? {
        let Some(flock) = after else { continue };
        let (was, moving) = before.map(|it| (it.standing, it.moving)).unzip();
        let (moving, jobs) = (moving.flatten(), tx.changes::<Job>()?);
        let source = |id: &Option<String>| {
            let job =
                jobs.iter().flat_map(|it| &it.after).find(|it| Some(&it.id) == id.as_ref())?;
            if let Task::Receive(task) = &job.task { Some(&task.from) } else { None }
        };
        let is_news = match was {
            // A move is offered.
            _ if !flock.standing.live => flock.moving != moving && source(&flock.moving).is_some(),
            // A hand-over may have been sent before the outage, and failed over since.
            Some(was) if was.term.promotions == flock.standing.term.promotions => false,
            // It is made or promoted.
            _ => true,
        };
        if is_news {
            tx.put(&flock.lineage, &CameAfter { outages: *outages });
        }
    }
    Ok(())
}

/// Why the flock may not run, here or at the site that it is `moving_to`. A pulse that is not current has stopped.
async fn doubt(
    tx: &Txn,
    flock: &Flock,
    moving_to: Option<&Name>,
    pulse: &Pulse,
    is_current: bool,
) -> Result<Option<String>> {
    let Flock { key, lineage, standing, .. } = flock;
    // A restore, which counts as a promotion, may have made the site forget a copy.
    let may_have_copy =
        !flock.readers.is_empty() || !flock.offered_to.is_empty() || standing.term.promotions > 0;
    if !may_have_copy {
        return Ok(None);
    }
    let me = &standing.term.home;
    if !standing.live {
        return Ok(Some(format!("{key} lives at site {me} now")));
    }
    let (rivals, came) = tokio::join!(pulse::rivals(tx, me), tx.get::<CameAfter>(lineage));
    let (mut rivals, came) = (rivals?, came?);
    // That one refuses the flock if it has taken it.
    rivals.retain(|site| Some(site) != moving_to);
    if rivals.is_empty() {
        return Ok(None);
    }
    if !is_current {
        return Ok(Some(format!(
            "no link node of site {me} is working, so another site may have failed {key} over; start one"
        )));
    }
    let unheard = rivals.intersection(&pulse.unheard).next();
    Ok(unheard.filter(|_| came.is_none_or(|it| it.outages < pulse.outages)).map(|site| {
        format!(
            "site {me} has been down, and site {site} has yet to say whether it has failed {key} over; bring \
             the link back, or make sure that it has not and run `site resume {me} --force`"
        )
    }))
}

/// A scan, so that the beats conflict with nothing.
async fn read_pulse(tx: &Txn) -> Result<Option<Pulse>> {
    let mut found = None;
    let take = |_, pulse| {
        found = Some(pulse);
        ControlFlow::Break(())
    };
    tx.scan(Pulse::KEY, take).await?;
    Ok(found)
}

fn is_sure(flocks: &Flocks) -> bool {
    pulse::proof(flocks) == Proof::Sure
}

/// For a transaction that gives the flock's VMs hosts, or offers it to another site. Its job waits while this fails.
pub async fn require_sure(
    flocks: &Flocks,
    tx: &Txn,
    flock: &Flock,
    moving_to: Option<&Name>,
) -> Result<()> {
    let cause = doubt_now(flocks, tx, flock, moving_to).await?;
    cause.map_or(Ok(()), |cause| Err(Error::Unavailable(cause)))
}

async fn doubt_now(
    flocks: &Flocks,
    tx: &Txn,
    flock: &Flock,
    moving_to: Option<&Name>,
) -> Result<Option<String>> {
    if is_sure(flocks) {
        return Ok(None);
    }
    let is_current = is_fresh(&flocks.pulse.borrow());
    let pulse = read_pulse(tx).await?.unwrap_or_default();
    Box::pin(doubt(tx, flock, moving_to, &pulse, is_current)).await
}

/// For a flock that has turned out to be taken. Hosts serve what they have found once the partners have answered,
/// which is long before a whole site's fences have had their turns.
pub async fn withdraw_launches(flocks: &Flocks, tx: &Txn, flock: &Flock) -> Result<()> {
    if !is_sure(flocks) {
        let vms = host::assignments(tx, &flock.key.path()).await?;
        host::unassign(tx, &vms).await?;
    }
    Ok(())
}

/// Call it before reporting what is held back. It returns at once unless this site has only just come back.
pub async fn give_partners_time(flocks: &Flocks) -> Result<()> {
    if !is_sure(flocks) && !flocks.catalog().list::<PairedSite>("").await?.is_empty() {
        let is_known = |last: &Option<(Pulse, Instant)>| {
            let mut unheard = last.iter().flat_map(|(pulse, _)| &pulse.unheard);
            is_fresh(last) && unheard.all(|site| flocks.link.is_cut(site))
        };
        _ = timeout(PATIENCE, flocks.pulse.subscribe().wait_for(is_known)).await.map(drop);
    }
    Ok(())
}

/// For the dry run of a move, which is refused where the move would wait.
pub async fn refuse_move(flocks: &Flocks, key: &Key, to: &Name) -> Result<()> {
    give_partners_time(flocks).await?;
    let look = |tx: Txn| async move {
        match Flock::find(&tx, key).await?.filter(|flock| flock.standing.live) {
            Some(flock) => doubt_now(flocks, &tx, &flock, Some(to)).await,
            None => Ok(None),
        }
    };
    let cause = if is_sure(flocks) { None } else { flocks.transact(look).await? };
    cause.map_or(Ok(()), |cause| Err(Error::Conflict(cause)))
}

/// Whether the flock has been here since before an outage, after which `site` has yet to answer.
pub async fn awaits(flocks: &Flocks, flock: &Flock, site: &Name) -> Result<bool> {
    pulse::await_count(flocks).await;
    let look = |tx: Txn| async move {
        let mut pulse = read_pulse(&tx).await?.unwrap_or_default();
        pulse.unheard.retain(|it| it == site);
        Ok(flock.standing.live && doubt(&tx, flock, None, &pulse, true).await?.is_some())
    };
    flocks.transact(look).await
}

/// The paths of this site's flocks that run no guest, and can start none until `site` answers.
pub async fn awaiting(flocks: &Flocks, site: &Name) -> Result<BTreeSet<String>> {
    let pulse = flocks.catalog().get::<Pulse>(Pulse::KEY).await?;
    let Some(pulse) = pulse.filter(|it| it.unheard.contains(site)) else {
        return Ok(BTreeSet::new());
    };
    let pulse = &Pulse { unheard: [site.clone()].into(), ..pulse };
    let look = |flock: Arc<Flock>| async move {
        let (flock, path) = (&*flock, &flock.key.path());
        let read = |tx: Txn| async move {
            let (cause, vms) =
                tokio::join!(doubt(&tx, flock, None, pulse, true), host::assignments(&tx, path));
            Ok(cause?.and(Some(vms?)))
        };
        let Some(vms) = flocks.transact(read).await? else { return Ok::<_, Error>(None) };
        let has_run_on = |vm: &VmStatus| !matches!(vm.state, VmState::Starting | VmState::Unknown);
        Ok((!flocks.hosts.status(&vms).await.iter().any(has_run_on)).then(|| path.clone()))
    };
    let all = flocks.catalog().table::<Flock>().await?;
    let own = all.values().filter(|flock| flock.standing.live);
    let looks = Vec::from_iter(own.map(|flock| look(flock.clone()).boxed()));
    let found: Vec<_> = stream::iter(looks).buffered(READ_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

/// For `launch`, which is refused in place of a job that would wait.
pub async fn refuse_launch(flocks: &Flocks, key: &Key, once: &Once) -> Result<()> {
    if is_sure(flocks) || !flocks.rehearse(once, |_| async { Ok(()) }).await? {
        return Ok(());
    }
    let proof = || pulse::await_proof(flocks, PATIENCE);
    let (path, deadline) = (&key.path(), Instant::now() + PATIENCE);
    let cause = Box::pin(await_answers(flocks.catalog(), path, deadline, proof)).await?;
    match cause {
        // Any other flock gets its own refusal.
        Some(cause) if flocks.flock(key).await?.live().is_ok() => Err(Error::Conflict(cause)),
        _ => Ok(()),
    }
}

/// What a host asks before it attaches a VM's disks or starts its guest. A launch that `can_wait` was found at the
/// agent's start, and has no guest.
pub fn may_run(
    catalog: Catalog,
    path: String,
    can_wait: bool,
) -> BoxFuture<'static, Result<(), String>> {
    let ask = async move {
        let (catalog, deadline) = (&catalog, Instant::now() + PATIENCE);
        let proof = || pulse::ask_for_proof(catalog);
        let ask_link_nodes = async {
            // If every VM of the site read its flock meanwhile, that would hold the answers up.
            if can_wait {
                // All of the host's VMs share the reads of whole tables.
                match proof().await {
                    Proof::Sure => return Ok(None),
                    first => {
                        let seen = catalog.table::<Pulse>().await?.get(Pulse::KEY).cloned();
                        let is_heard = |now: &Pulse| {
                            now.unheard.is_empty()
                                && (first == Proof::Working || Some(now) != seen.as_deref())
                        };
                        let heard = catalog.wait(Pulse::KEY, |now| now.is_some_and(is_heard));
                        let _or_not_yet = timeout_at(deadline, heard).await;
                    }
                }
            }
            await_answers(catalog, &path, deadline, proof).await
        };
        let was_never_paired = async {
            sleep(PROOF_PATIENCE).await;
            let (pulse, paired) =
                tokio::join!(catalog.table::<Pulse>(), catalog.table::<PairedSite>());
            pulse.is_ok_and(|it| it.is_empty()) && paired.is_ok_and(|it| it.is_empty())
        };
        tokio::select! {
            biased;
            cause = ask_link_nodes => cause,
            true = was_never_paired => Ok(None),
        }
    };
    ask.map(|cause| cause.map_err(|error| error.to_string())?.map_or(Ok(()), Err)).boxed()
}

/// Gives the partners until the `deadline`. Returns the [`doubt`] that is then left.
async fn await_answers<F: Future<Output = Proof>>(
    catalog: &Catalog,
    path: &str,
    deadline: Instant,
    proof: impl Fn() -> F,
) -> Result<Option<String>> {
    loop {
        let was_current = match proof().await {
            Proof::Sure => return Ok(None),
            proof => proof == Proof::Working,
        };
        let look = |tx: Txn| async move {
            let (pulse, flock) = tokio::try_join!(tx.get(Pulse::KEY), tx.get::<Flock>(path))?;
            let (pulse, Some(flock)) = (pulse.unwrap_or_default(), flock) else { return Ok(None) };
            let cause = doubt(&tx, &flock, None, &pulse, was_current).await?;
            Ok::<_, Error>(cause.map(|cause| (cause, pulse)))
        };
        let Some((cause, seen)) = catalog.transact(look).await? else { return Ok(None) };
        // Every VM of the site may be waiting, so a mere beat wakes none.
        let is_news = |now: &Pulse| now.unheard != seen.unheard || (!was_current && *now != seen);
        let news = catalog.wait::<Pulse>(Pulse::KEY, |now| now.is_some_and(is_news));
        if Instant::now() >= deadline || timeout_at(deadline, news).await.is_err() {
            return Ok(Some(cause));
        }
    }
}

/// For `status`.
pub async fn problems(flocks: &Flocks, cut_off: &[Name]) -> Result<Vec<Trouble>> {
    let (me, catalog) = (&flocks.name, flocks.catalog());
    if is_sure(flocks) {
        return Ok(Vec::new());
    }
    // It may be asked the moment that the site is back.
    let is_known = |now: Option<&Pulse>| {
        now.is_none_or(|pulse| pulse.unheard.iter().all(|site| cut_off.contains(site)))
    };
    let _or_they_are_slow = timeout(STATUS_PATIENCE, catalog.wait(Pulse::KEY, is_known)).await;
    let read = |tx: Txn| async move {
        let (pulse, rivals, paired) = tokio::try_join!(
            read_pulse(&tx),
            pulse::rivals(&tx, me),
            inquiry::sites::<PairedSite>(&tx)
        )?;
        Ok((&pulse.unwrap_or_default().unheard & &rivals, paired))
    };
    let (unheard, paired) = flocks.transact(read).await?;
    let describe = |site: &Name| {
        let cure = match (paired.contains(site), cut_off.contains(site)) {
            (true, true) => "bring the link back".into(),
            (true, false) => format!("see what `status {site}` says holds it up"),
            (false, _) => {
                format!(
                    "`site pair {me} {site}`, or `site unpair {me} {site} --force` if it is lost"
                )
            }
        };
        let text = format!(
            "this site has been down, and site {site} has yet to say whether it has failed it over, so flocks \
             that have a copy elsewhere do not start; {cure}, or make sure that it has not and \
             run `site resume {me} --force`"
        );
        Trouble::of("may have been failed over", site, text)
    };
    Ok(unheard.iter().map(describe).collect())
}
