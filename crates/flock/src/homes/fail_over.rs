//! Failing one flock over: whether this site may take it from a lost home, and the promotion.
//!
//! A failover and its dry run both call [`may_take`], which takes a [census](crate::census). Which flocks they call it for is the plan's business.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use futures::future::join_all;
use jiff::Timestamp;
use link::PairedSite;
use model::failover::{Need, Parties};

use crate::census::{Age, Claim, Trace, Verdict};
use crate::commands::snapshot::Moment;
use crate::commands::unfolded::Unfoldable;
use crate::homes::inquiry::{self, Finding, Inquiry};
use crate::homes::terms;
use crate::homes::vigil::Vigil;
use crate::pairing::unpair::parting;
use crate::records::{Flock, Key, Schedule};
use crate::{Error, Flocks, GoneSite, Result};

/// Longer than a census usually takes.
const TURN: Duration = Duration::from_millis(500);
const TURNS_MAX: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attempt {
    /// Changes nothing at any site, and supposes that the lost one is down.
    DryRun,
    Run {
        even_if_up: bool,
        /// See [`Vigil::over`].
        returns: u64,
    },
}

pub enum Decision {
    Take(Box<Permit>),
    /// The flock has left the lost site for this one, so there is nothing to fail over.
    LivesAt(Name),
}

/// What [`promote`] needs. A dry run's is good for nothing.
pub struct Permit {
    /// If the newest will not do.
    pub earlier: Option<Earlier>,
    lost: Name,
    vigil: Option<Vigil>,
    finding: Option<Finding<Verdict>>,
    unfoldable: Unfoldable,
}

pub struct Earlier {
    pub snapshot: Name,
    /// As in [`Promoted`].
    pub as_of: Option<Timestamp>,
}

impl Permit {
    /// The last step of the transaction that promotes.
    pub fn require_current(&self) -> Result<()> {
        self.vigil.iter().try_for_each(Vigil::require_down)
    }
}

/// Whether this site may take its copy of a flock from site `lost`. An error says why not, and what ends that.
///
/// A silent site holds it up for some seconds, so call it for many flocks at once.
pub async fn may_take(
    flocks: &Flocks,
    key: &Key,
    lost: &Name,
    before: Option<Timestamp>,
    attempt: Attempt,
) -> Result<Decision> {
    // One that is neither paired nor given up would not ask this site when it came back.
    Vigil::require_possible(flocks, lost).await?;
    let mut permit = Permit {
        earlier: None,
        lost: lost.clone(),
        vigil: None,
        finding: None,
        unfoldable: Unfoldable::default(),
    };
    if let Attempt::Run { even_if_up: false, returns } = attempt {
        let vigil = permit.vigil.insert(Vigil::over(flocks, lost, returns).await?);
        vigil.objection().await?.map_or(Ok(()), Err)?;
    }
    let read = |tx: Txn| async move {
        let copy = Flock::load(&tx, key).await?;
        Ok((copy.promotable(&copy.damage(&tx).await?).map(|it| Age::of(&it.entry.label)), copy))
    };
    let (age, copy) = &flocks.transact(read).await?;
    let claim = &Claim::Failover { lost: lost.clone(), copy: age.clone() };
    let inquiry = Inquiry { flocks, key, lineage: &copy.lineage };
    let verdict = if attempt == Attempt::DryRun {
        inquiry.foresee(claim).await?
    } else {
        permit.unfoldable = flocks.fold_for_promotion(key).await?;
        await_turn(flocks, &copy.lineage, lost).await?;
        let verdict = permit.finding.insert(inquiry.judge(claim).await?).foreseen().clone();
        if let Verdict::GiveWay(_) = verdict {
            catch_up(flocks, copy, lost).await?;
        }
        verdict
    };
    Ok(match verdict {
        Verdict::Take(_) => {
            if let Some(time) = before {
                permit.earlier = Some(Box::pin(last_before(flocks, key, time)).await?);
            }
            Decision::Take(Box::new(permit))
        }
        Verdict::GiveWay(term) => Decision::LivesAt(term.home),
    })
}

/// The snapshot that `restore --before` would choose.
async fn last_before(flocks: &Flocks, key: &Key, time: Timestamp) -> Result<Earlier> {
    let moment = &Moment::of(flocks, &key.project, "", Some(time)).await?;
    let find = |tx: Txn| async move {
        let copy = Flock::load(&tx, key).await?;
        let label = &moment.find(&copy, &copy.damage(&tx).await?)?.entry.label;
        Ok(Earlier {
            snapshot: label.name.clone(),
            as_of: copy.has_work_until(label, &flocks.name),
        })
    };
    flocks.transact(find).await
}

/// For a flock that lives here already, and that a failover to before `time` would start as it is.
pub async fn require_no_later(flocks: &Flocks, key: &Key, time: Timestamp) -> Result<()> {
    let sound = &match last_before(flocks, key, time).await {
        Err(error) if error.is_transient() => return Err(error),
        found => found.ok(),
    };
    let compare = |tx: Txn| async move {
        let flock = Flock::load(&tx, key).await?;
        let Some(Earlier { snapshot, .. }) = sound else { return Ok(false) };
        let then = flock.contents(&tx, flock.entry(snapshot)?).await?;
        Ok(flock.live()?.describe(&tx).await?.same_content(&then))
    };
    let (me, project) = (&flocks.name, &key.project);
    flocks.transact(compare).await?.then_some(()).ok_or_else(|| {
        Error::Conflict(format!(
            "it lives here already, in a state that may be later, and was not started; `stop` it, \
             `restore {me}:{key} --before {time:.0} --project {project}`, and `launch` it"
        ))
    })
}

pub async fn parties(tx: &Txn, lost: &Name, me: &Name) -> Result<Parties> {
    let gone = inquiry::sites::<GoneSite>(tx).await?;
    Ok(Parties { lost: lost.clone(), me: me.clone(), gone })
}

/// The whole copy that a failover of site `lost` would take at site `me`, or that the flock left there.
pub async fn offer(tx: &Txn, flock: &Flock, lost: &Name, me: &Name) -> Result<Option<Age>> {
    let (parties, schedule, damage) =
        tokio::try_join!(parties(tx, lost, me), Schedule::find(tx, flock), flock.damage(tx))?;
    // The state in which a flock left is later than its standby's copy, until its new home has sent one.
    let is_offered = |need: Need| {
        need == Need::Promotion
            || (need.other_standby().is_some() && flock.as_handed_over(me).is_some())
    };
    let would_take = Need::of(flock, schedule.as_ref(), None, &parties).is_some_and(is_offered)
        && (parties.gone.contains(lost) || tx.get::<PairedSite>(lost).await?.is_some());
    let choice = flock.promotable(&damage).filter(|it| would_take && it.entry.missing_bytes == 0);
    Ok(choice.map(|it| Age::of(&it.entry.label)))
}

/// Two sites that claim a flock at once void each other's census. The one whose name sorts later then waits, and for
/// longer each time, since a census is slow on a busy site.
async fn await_turn(flocks: &Flocks, lineage: &str, lost: &Name) -> Result<()> {
    let trace = flocks.catalog().get::<Trace>(lineage).await?.unwrap_or_default();
    let earlier = trace.rivals.keys().filter(|rival| **rival < flocks.name && *rival != lost);
    tokio::time::sleep(TURN * (earlier.count() as u64 * trace.claims.min(TURNS_MAX)) as u32).await;
    Ok(())
}

/// Has the copy name its new home. The verdict holds whether or not that works.
async fn catch_up(flocks: &Flocks, copy: &Flock, lost: &Name) -> Result<()> {
    let paired = flocks.catalog().list::<PairedSite>("").await?;
    let others = paired.iter().map(|(_, site)| &site.name).filter(|site| *site != lost);
    join_all(Vec::from_iter(others.map(|site| Box::pin(terms::catch_up(flocks, site, copy)))))
        .await;
    Ok(())
}

pub struct Promoted {
    /// As it has been saved, with the VMs that are to start as its `owed_vms`.
    pub flock: Flock,
    pub snapshot: Name,
    /// The home's work is in that snapshot up to this time.
    pub as_of: Option<Timestamp>,
    /// What the operator should know.
    pub note: Option<String>,
}

/// Promotes the permit's snapshot, or else the newest complete one. Call it before the transaction changes anything.
pub async fn promote(flocks: &Flocks, tx: &Txn, copy: Flock, permit: &Permit) -> Result<Promoted> {
    let Permit { earlier, lost, vigil, finding, unfoldable } = permit;
    // It would have nobody to ask when it came back.
    parting::require_not_begun(tx, lost).await?;
    if let Some(vigil) = vigil {
        vigil.require_no_return(tx).await?;
    }
    let finding = finding.as_ref().ok_or(Error::Invalid("a dry run promotes nothing".into()))?;
    let term = Box::pin(finding.verdict(tx, &copy.key, &copy.lineage)).await?.term().clone();
    let displaced_from = copy.displacement().taken_from(lost);
    let owed_there = copy.bulletin.as_ref().map(|it| it.owed_vms.clone()).unwrap_or_default();
    // First, since the promotion renews the schedule.
    let newest = copy.promotable(&copy.damage(tx).await?).map(|it| &it.entry.label);
    let as_of = match (earlier, newest) {
        (None, Some(label)) => copy.has_work_until(label, &flocks.name),
        _ => earlier.as_ref().and_then(|it| it.as_of),
    };
    let name = earlier.as_ref().map(|it| &it.snapshot);
    let taken = Box::pin(flocks.take_flock(tx, copy.clone(), term, name, unfoldable)).await?;
    let snapshot = Name::new(taken.snapshot)?;

    let mut flock = Flock::load(tx, &copy.key).await?;
    let mut lacking = copy.wanted_vms().unwrap_or_default();
    lacking.retain(|vm| flock.disks.as_ref().is_some_and(|disks| disks.vm(vm).is_err()));
    let note = if flock.before_promotion.is_none() {
        Some("its copy does not say whether it ran; `launch` it if it did".into())
    } else if taken.missing_bytes > 0 {
        Some(format!("its copy has holes: {} bytes are missing", taken.missing_bytes))
    } else if !lacking.is_empty() {
        let vms = Vec::from_iter(lacking.iter().map(Name::as_str));
        Some(format!("its copy lacks VM {}, which ran at its home", vms.join(", ")))
    } else {
        taken.passed_over.first().map(|later| format!("a later snapshot was passed over: {later}"))
    };
    flock.failed_over_from = Some(lost.clone());
    flock.displaced_from = displaced_from;
    let vms = flock.disks.iter().flat_map(|disks| &disks.vms).map(|vm| vm.name.clone());
    let ran = |vm: &Name| flock.before_promotion.as_ref().is_some_and(|it| it.runs(vm));
    flock.owed_vms = Some(vms.filter(|vm| ran(vm) || owed_there.contains(vm)).collect());
    flock.save(tx);
    Ok(Promoted { flock, snapshot, as_of, note })
}
