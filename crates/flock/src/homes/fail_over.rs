//! Failing one flock over: whether this site may take it from a lost home, and the promotion.
//!
//! A failover and its dry run both call [`may_take`]. Which flocks they call it for is the plan's business.

use catalog::Txn;
use format::Name;
use jiff::Timestamp;

use crate::commands::unfolded::Unfoldable;
use crate::homes::third_sites::{self, circles::Known};
use crate::homes::vigil::Vigil;
use crate::records::{Flock, Key, Schedule};
use crate::{Flocks, Result};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attempt {
    /// Changes nothing at any site, and supposes that the lost one is down.
    DryRun,
    Run {
        even_if_up: bool,
    },
}

pub enum Decision {
    Take(Box<Permit>),
    /// The flock has left the lost site for this one, so there is nothing to fail over.
    LivesAt(Name),
}

/// What [`promote`] needs. A dry run's is good for nothing.
pub struct Permit {
    lost: Name,
    vigil: Option<Vigil>,
    unfoldable: Unfoldable,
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
    attempt: Attempt,
) -> Result<Decision> {
    let (mut vigil, mut unfoldable) = (None, Unfoldable::default());
    if attempt == (Attempt::Run { even_if_up: false }) {
        let vigil = vigil.insert(Vigil::over(flocks, lost).await?);
        if !vigil.is_down().await? {
            return Err(vigil.refusal(&flocks.name));
        }
    }
    if attempt == Attempt::DryRun {
        let (copy, circles) = (flocks.flock(key).await?, Known::read(flocks).await?);
        third_sites::require_no_stranger(flocks, &copy, lost).await?;
        for site in &third_sites::silent(flocks, lost).await? {
            third_sites::rule_out(flocks, &circles, &copy, lost, site)?;
        }
    } else {
        unfoldable = flocks.fold_for_promotion(key).await?;
        let copy = flocks.flock(key).await?;
        third_sites::consult(flocks, &copy, lost).await?;
        third_sites::require_no_stranger(flocks, &copy, lost).await?;
        let home = flocks.flock(key).await?.standing.term.home;
        if home != *lost {
            return Ok(Decision::LivesAt(home));
        }
    }
    Ok(Decision::Take(Box::new(Permit { lost: lost.clone(), vigil, unfoldable })))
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

/// Promotes the `snapshot`, or else the newest complete one. Call it before the transaction changes anything.
pub async fn promote(
    flocks: &Flocks,
    tx: &Txn,
    copy: Flock,
    snapshot: Option<&Name>,
    permit: &Permit,
) -> Result<Promoted> {
    let Permit { lost, unfoldable, .. } = permit;
    let displaced_from = copy.displacement().taken_from(lost);
    let owed_there = copy.bulletin.as_ref().map(|it| it.owed_vms.clone()).unwrap_or_default();
    let unchanged = tx.get::<Schedule>(&copy.key.path()).await?.and_then(|it| it.unchanged);
    let term = copy.standing.term.clone();
    let taken = Box::pin(flocks.take_flock(tx, copy.clone(), term, snapshot, unfoldable)).await?;
    let snapshot = Name::new(taken.snapshot)?;
    let as_of =
        copy.has_work_until(&copy.entry(&snapshot)?.label, unchanged.as_ref(), &flocks.name);

    let mut flock = Flock::load(tx, &copy.key).await?;
    let note = if flock.before_promotion.is_none() {
        Some("its copy does not say whether it ran; `launch` it if it did".into())
    } else if taken.missing_bytes > 0 {
        Some(format!("its copy has holes: {} bytes are missing", taken.missing_bytes))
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
