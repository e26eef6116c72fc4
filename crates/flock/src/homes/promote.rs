//! `promote`, and the fencing of the site that was home before.

use catalog::{Epoch, Txn};
use format::Name;
use futures::future::join_all;
use jiff::Timestamp;
use link::PairedSite;

use crate::census::{Claim, Role, Trace, Verdict};
use crate::commands::snapshot::inherit_damage;
use crate::commands::unfolded::Unfoldable;
use crate::flocks::{Once, optional_name};
use crate::guests::vms;
use crate::handover::{Standing, Term};
use crate::homes::inquiry::{self, Finding, Inquiry, update_trace};
use crate::homes::{comeback, outbid, pulse, relay, retraction};
use crate::pairing::detour::Route;
use crate::pairing::partner;
use crate::pairing::unpair::parting;
use crate::protect::{deletion, narrowing};
use crate::records::{
    Choice, Entry, Flock, Halt, Job, Key, Label, Outcome, Outgoing, Remnant, Rescue, Schedule, Task,
};
use crate::runner::{Runner, interrupt};
use crate::transfer::wire::{Body, Letter};
use crate::transfer::{incoming, outgoing};
use crate::{Description, Error, Flocks, ForgottenSite, PromoteRequest, Restored, Result};

impl Flocks {
    /// Makes a committed snapshot the live flock, stopped. A job tells the other sites when it can.
    /// Without `force`, they must first all say that it has no home.
    #[rpc::boxed]
    pub async fn promote(
        &self,
        project: &Name,
        flock: &Name,
        request: PromoteRequest,
    ) -> Result<Restored> {
        let (key, name) = (&Key::new(project, flock), &optional_name(request.snapshot.as_ref())?);
        let once =
            Once::new("promote", key, &request, request.request_id.as_ref())?.despite_quota();
        let homeless = &match request.force {
            true => Box::pin(self.require_way_from_home(key, &once)).await.map(|()| None)?,
            false => Box::pin(self.require_homeless(key, &once)).await?,
        };
        let unfoldable = &self.fold_for_promotion(key).await?;
        pulse::await_count(self).await;
        self.once(&once, |tx| async move {
            Box::pin(ForgottenSite::take_in(&tx, &self.name, &[])).await?;
            let flock = Flock::load(&tx, key).await?;
            let latest = match homeless {
                Some(finding) => finding.verdict(&tx, key, &flock.lineage).await?.term().clone(),
                None if request.force => {
                    self.require_home_would_ask(&tx, &flock).await?;
                    flock.standing.term.clone()
                }
                None => {
                    return Err(Error::Unavailable(
                        "the request's receipt has just expired".into(),
                    ));
                }
            };
            Box::pin(self.take_flock(&tx, flock, latest, name.as_ref(), unfoldable)).await
        })
        .await
    }

    /// A home that has parted from this site cannot be told, and [asks](super::comeback) only its partners when it
    /// comes back. Nothing would ever stop it. After a restore, any former partner may be that home.
    async fn require_home_would_ask(&self, tx: &Txn, flock: &Flock) -> Result<()> {
        let (me, key, home) = (&self.name, &flock.key, &flock.standing.term.home);
        parting::require_not_begun(tx, home).await?;
        let (former, paired, epoch) = tokio::try_join!(
            inquiry::sites::<ForgottenSite>(tx),
            inquiry::sites::<PairedSite>(tx),
            partner::own_epoch(tx)
        )?;
        let mut parted = former.difference(&paired);
        let (site, place) = match parted.clone().find(|site| *site == home) {
            _ if deletion::is_deleted(tx, flock).await? => return Ok(()),
            Some(home) => (home, "last lived at"),
            None => match parted.next().filter(|_| epoch != Epoch::default()) {
                Some(site) => (site, "may, for all that the restored catalog knows, live at"),
                None => return Ok(()),
            },
        };
        Err(Error::Conflict(format!(
            "{key} {place} site {site}, which is no longer paired with this one, and so would never \
             hear of the promotion; `site pair {me} {site}`, or `site unpair {me} {site} --force` if it \
             is gone for good"
        )))
    }

    /// The same for a home that this site was never paired with, which asks through the sites between.
    async fn require_way_from_home(&self, key: &Key, once: &Once) -> Result<()> {
        let look = |tx: Txn| async move {
            let Some(flock) = Flock::find(&tx, key).await? else { return Ok(None) };
            let home = &flock.standing.term.home;
            let is_stranger = pulse::rivals(&tx, &self.name).await?.contains(home)
                && tx.get::<PairedSite>(home).await?.is_none()
                && !deletion::is_deleted(&tx, &flock).await?
                && once.earlier::<Restored>(&tx).await?.is_none();
            Ok(is_stranger.then(|| home.clone()))
        };
        match self.transact(look).await? {
            Some(home) if relay::is_parted(self, &home).await => Err(Error::Conflict(format!(
                "{key} last lived at site {home}, to which no pairing leads, and which would never hear \
                 of the promotion; `site pair {me} {home}`, or `site unpair {me} {home} --force` if it is \
                 gone for good",
                me = self.name
            ))),
            _ => Ok(()),
        }
    }

    pub(crate) async fn fold_for_promotion(&self, key: &Key) -> Result<Unfoldable> {
        match self.catalog().get::<Flock>(&key.path()).await? {
            Some(flock) if flock.live().is_err() && flock.arriving().is_none() => {
                self.fold_stranded(key).await
            }
            _ => Ok(Unfoldable::default()),
        }
    }

    /// Promotes the snapshot `name`, or else the newest complete one, under a term above `latest`.
    pub(crate) async fn take_flock(
        &self,
        tx: &Txn,
        flock: Flock,
        latest: Term,
        name: Option<&Name>,
        unfoldable: &Unfoldable,
    ) -> Result<Restored> {
        let key = &flock.key;
        // A flock that was still arriving when its source was lost has no other way forward.
        if flock.own_disks().is_ok() && flock.arriving().is_none() {
            return Err(lives_here(key));
        }
        let damage = flock.damage(tx).await?;
        let choice = match name {
            Some(name) => Some(Choice::named(flock.whole(Some(name))?)),
            None => flock.promotable(&damage),
        };
        if let Some(choice) = &choice
            && let Some(later) = flock.passed_over_on_a_guess(choice)
        {
            let (me, later, sure) = (&self.name, &later.label.name, &choice.entry.label.name);
            return Err(Error::Conflict(format!(
                "a promotion from before 0.9.0 may have overruled {key}@{later}, and did not overrule \
                 {key}@{sure}; name the one to take, as in `promote {me}:{key}@{later} --force`"
            )));
        }
        let passed_over = choice.iter().flat_map(Choice::report).collect();
        // Either may hold the last writes alone, and would be pruned like any other.
        let holed = flock.history().next_back().filter(|it| it.missing_bytes > 0);
        let is_left = |it: &&Entry| choice.as_ref().is_some_and(|choice| choice.entry != *it);
        let left = flock.as_handed_over(&self.name).or(holed).filter(is_left).cloned();
        let chosen = match choice {
            Some(choice) => Some(contents(tx, &flock, choice.entry.label.name.clone()).await?),
            // A restored flock with no snapshot still has its present state.
            None if flock.standing.live && flock.arriving().is_none() => None,
            None if inquiry::role(&flock) == Role::Restored => {
                return Box::pin(self.keep_arriving(tx, flock, latest)).await;
            }
            None => return Err(no_copy(key)),
        };
        if let Some(id) = &flock.moving {
            let text =
                format!("{key} was promoted at site {} before the move was through", self.name);
            end_move(tx, id, Outcome::Failed(Error::Conflict(text))).await?;
            // Guests that lie paused for a hand-over can never go on here under a later term.
            host::give_up_transits(tx, id).await?;
        }
        let mut flock = Flock::load(tx, key).await?;
        let deleted_at_home = deletion::is_deleted(tx, &flock).await?;
        flock.keeps_mode = true;
        flock.follow_bulletin();
        (flock.displaced_from, flock.failed_over_from, flock.owed_vms) = Default::default();
        flock.before_promotion = flock.manner();
        // A hand-over from here that has had no answer is overruled by the new term.
        flock.moving = None;
        chosen.iter().for_each(|(label, _)| flock.retain(&label.id));
        let aside = self.set_aside(tx, &mut flock).await?;
        let is_salvage = unfoldable.give_up(tx, &mut flock).await?;
        flock.require_idle()?;
        let why = if is_salvage { Rescue::Salvaged } else { Rescue::BeforePromote };
        let stays_mixed = chosen.is_none() && flock.disks.iter().any(|disks| disks.is_mixed);
        let ((base, description), saved_as) = match chosen {
            Some(chosen) => (chosen, flock.save_later_writes(tx, why).await?),
            None => (save_present(tx, &mut flock, why).await?, None),
        };
        let saved_as = match left.filter(|_| flock.disks.is_none()) {
            Some(entry) => Some(flock.save_snapshot(tx, &entry, why).await?),
            None => saved_as,
        };
        let aside = aside.or(unfoldable.set_aside(&mut flock, why, &self.name)?);
        inherit_damage(tx, &flock, &base.name, &description).await?;
        flock.set_disks(tx, &description, None).await?;
        flock.begin_generation();
        flock.disks.iter_mut().for_each(|disks| disks.is_mixed = stays_mixed);
        let job = self.raise_term(tx, &mut flock, &latest, Some(&base.name)).await?;
        flock.fork_from(&base, Timestamp::now());
        retraction::allow(tx, &flock, latest, job);
        // A quota has a say only in the VMs. What is set aside, and any new snapshot, saves writes.
        Flock { snapshots: Vec::new(), ..flock.clone() }.save(tx);
        Box::pin(self.enforce_quota(tx)).await?;
        flock.save(tx);
        aside.iter().for_each(|aside| aside.save_aside(tx));
        Ok(Restored {
            flock: key.to_string(),
            snapshot: base.name.to_string(),
            saved_as: saved_as.map(|name| name.to_string()),
            set_aside_as: aside.map(|aside| aside.key.to_string()),
            deleted_at_home,
            passed_over,
            missing_bytes: description.missing_bytes(),
        })
    }

    /// Confirms a restored flock that is still arriving, and has no complete snapshot, with its disks as
    /// they are.
    async fn keep_arriving(&self, tx: &Txn, mut flock: Flock, latest: Term) -> Result<Restored> {
        flock.require_idle()?;
        let salvaged = crate::homes::recover::salvage(tx, &mut flock).await?;
        let Entry { label, missing_bytes, .. } =
            salvaged.map_or_else(|| flock.latest(), |name| flock.entry(&name))?.clone();
        flock.keeps_mode = true;
        self.raise_term(tx, &mut flock, &latest, Some(&label.name)).await?;
        flock.fork_from(&label, Timestamp::now());
        flock.save(tx);
        Ok(Restored {
            flock: flock.key.to_string(),
            snapshot: label.name.to_string(),
            saved_as: None,
            set_aside_as: None,
            deleted_at_home: false,
            passed_over: Vec::new(),
            missing_bytes,
        })
    }

    /// Returns nothing for a request that has been answered before.
    async fn require_homeless(&self, key: &Key, once: &Once) -> Result<Option<Finding<Verdict>>> {
        if !self.rehearse(once, |_| async { Ok(()) }).await? {
            return Ok(None);
        }
        let flock = self.flock(key).await?;
        let cause = match inquiry::role(&flock) {
            Role::Away => {
                let inquiry = Inquiry { flocks: self, key, lineage: &flock.lineage };
                match inquiry.judge(&Claim::Operator).await {
                    Ok(finding) => return Ok(Some(finding)),
                    Err(cause) => cause.to_string(),
                }
            }
            Role::Home if flock.arriving().is_none() => return Err(lives_here(key)),
            _ => format!("a job is bringing {key} here, or settling where it lives; see `job ls`"),
        };
        Err(Error::Conflict(format!(
            "{cause}. Add --force to take the flock even though another site may be running it"
        )))
    }

    /// Stops a flock that is running on data that has not all arrived, and makes its disks a flock
    /// of their own. They cannot be saved as a snapshot without their source, which may yet return.
    /// The caller saves both.
    async fn set_aside(&self, tx: &Txn, flock: &mut Flock) -> Result<Option<Flock>> {
        let Some(disks) =
            flock.disks.take_if(|disks| disks.arriving.is_some() && disks.mode.is_some())
        else {
            return Ok(None);
        };
        host::unassign(tx, &host::assignments(tx, &flock.key.path()).await?).await?;
        // Its holder may be waiting for the link, and must find out now that it has lost the disks.
        if let Some(holder) = flock.busy.take() {
            interrupt(tx, &holder).await?;
        }
        let arriving = disks.arriving.clone();
        let mut aside = flock.aside(disks, &self.name)?;
        incoming::depend(tx, arriving.as_ref(), &aside.key).await?;
        let mut job = Job::new(&self.name, &aside, Task::Stop(Halt::Force));
        job.seize(&mut aside);
        self.enqueue(tx, &job, None);
        Ok(Some(aside))
    }

    /// Makes this site the flock's home under a term above `latest`, and returns a job to tell the
    /// others. `snapshot` is the one that an operator has promoted. The caller saves the flock.
    pub(crate) async fn raise_term(
        &self,
        tx: &Txn,
        flock: &mut Flock,
        latest: &Term,
        snapshot: Option<&Name>,
    ) -> Result<String> {
        let heard = tx.get::<Trace>(&flock.lineage).await?.unwrap_or_default().promotions();
        let was = std::mem::replace(&mut flock.standing, Standing::heard_of(latest.clone()));
        flock.standing.promote_above(&self.name, tx.next_number(heard).await?);
        flock.unconfirmed = false;
        let term = flock.standing.term.clone();
        update_trace(tx, &flock.lineage, |trace| trace.note_terms(Some(&was.term), &term)).await?;
        let job = Job::new(&self.name, flock, Task::Announce(term));
        narrowing::spare_at_new_home(tx, flock).await?;
        Schedule::take_over(tx, flock, &latest.home).await?;
        Ok(self.enqueue(tx, &Job { snapshot: snapshot.cloned(), ..job }, None))
    }

    /// Takes in a term that came with a letter or its answer, and returns the flock if this site has it.
    pub(crate) async fn learn(
        &self,
        key: &Key,
        lineage: &str,
        term: &Term,
    ) -> Result<Option<Flock>> {
        let found = self.take_in(key, lineage, term, true).await?;
        let Some(seen) = found.as_ref().filter(|it| outbid::is_challenged(it, term)) else {
            return Ok(found);
        };
        Box::pin(outbid::defend(self, seen, term)).await?;
        self.take_in(key, lineage, term, false).await
    }

    /// It changes nothing if it `spares_failover`, and the term would undo one.
    async fn take_in(
        &self,
        key: &Key,
        lineage: &str,
        term: &Term,
        spares_failover: bool,
    ) -> Result<Option<Flock>> {
        self.transact(|tx| async move {
            let mut flock = Flock::find_of(&tx, key, lineage).await?;
            let standing =
                flock.as_ref().map_or(Standing::heard_of(Term::none()), |it| it.standing.clone());
            match &mut flock {
                Some(flock) if inquiry::role(flock) == Role::Restored => {
                    update_trace(&tx, lineage, |trace| trace.note_passed_over(term)).await?
                }
                _ if standing.is_untaken(term, &self.name) => {}
                Some(flock) if spares_failover && outbid::is_challenged(flock, term) => {}
                Some(flock) if flock.standing.term != *term => {
                    let is_news = flock.standing.term < *term;
                    self.give_way(&tx, flock, term).await?;
                    if is_news {
                        flock.save(&tx);
                    }
                }
                None if term.must_be_remembered() => {
                    tx.put(lineage, &Remnant(latest_term(&tx, lineage, term).await?))
                }
                _ => {}
            }
            Ok(flock)
        })
        .await
    }

    /// Keeps the later of the flock's term and this one. If that ends this site's tenure, a job fences
    /// the disks. Last writes that the new home never got are kept, whether those or a hand-over's
    /// snapshot hold them. The caller saves the flock.
    pub(crate) async fn give_way(&self, tx: &Txn, flock: &mut Flock, term: &Term) -> Result<()> {
        let was = Some(&flock.standing.term);
        update_trace(tx, &flock.lineage, |trace| trace.note_terms(was, term)).await?;
        // Decided now, since a copy that ends from here on comes too late for the promotion.
        let is_move = term.promotions == flock.standing.term.promotions
            && term.moves > flock.standing.term.moves
            && (flock.unconfirmed || !flock.standing.live);
        let has_crossed = |entry: &Entry| is_move || entry.shared.contains(&term.home);
        let is_news = flock.standing.term < *term;
        let left = flock.as_handed_over(&self.name).filter(|_| is_news && !is_move).cloned();
        let mut job = Job::new(&self.name, flock, Task::Fence);
        if flock.standing.learn(term) {
            let last = flock.snapshots.last().filter(|entry| has_crossed(entry));
            flock.crossed = last.map(|entry| entry.label.id.clone());
            job.seize(flock);
            self.enqueue(tx, &job, None);
            Box::pin(comeback::withdraw_launches(self, tx, flock)).await?;
        } else if let Some(entry) =
            left.as_ref().filter(|it| has_crossed(it) && flock.fork_before(&it.label).is_none())
        {
            flock.crossed = Some(entry.label.id.clone());
        } else if let Some(entry) = left {
            job.snapshot = Some(flock.save_snapshot(tx, &entry, Rescue::Fenced).await?);
            job.finish(tx, None, Outcome::Done);
        }
        Ok(())
    }
}

/// For a term of a flock that this site does not hold. The caller stores the one that this returns.
pub async fn latest_term(tx: &Txn, lineage: &str, term: &Term) -> Result<Term> {
    let was = tx.get(lineage).await?.map(|Remnant(term)| term);
    update_trace(tx, lineage, |trace| trace.note_terms(was.as_ref(), term)).await?;
    Ok(was.into_iter().fold(term.clone(), Ord::max))
}

/// Ends a move to or from this site, unless it has handed the flock over from here.
async fn end_move(tx: &Txn, id: &str, outcome: Outcome) -> Result<()> {
    if Job::<Outgoing>::find(tx, id).await?.is_none() {
        incoming::abandon(tx, id, outcome).await?;
    } else if outgoing::abandon(tx, id, outcome).await? {
        interrupt(tx, id).await?;
    }
    Ok(())
}

fn lives_here(key: &Key) -> Error {
    Error::Conflict(format!("{key} already lives at this site; `restore` it instead"))
}

fn no_copy(key: &Key) -> Error {
    Error::Conflict(format!(
        "this site has no complete copy of {key}; `show` lists its snapshots, so name one of those"
    ))
}

async fn contents(tx: &Txn, flock: &Flock, name: Name) -> Result<(Label, Description)> {
    let entry = flock.whole(Some(&name))?;
    Ok((entry.label.clone(), flock.contents(tx, entry).await?))
}

async fn save_present(tx: &Txn, flock: &mut Flock, why: Rescue) -> Result<(Label, Description)> {
    let name = flock.save_disks(tx, why).await?.ok_or_else(|| no_copy(&flock.key))?;
    contents(tx, flock, name).await
}

/// Trades terms and schedules with every paired site.
pub async fn tell_all(flocks: &Flocks, job: &Job, term: &Term) -> Result<()> {
    let plan = flocks.plan(&job.flock, &job.lineage).await?;
    let letter = Letter {
        plan,
        route: Route::Any,
        ..Letter::new(flocks, &job.flock, &job.lineage, term, Body::Notice)
    };
    let paired = flocks.catalog().list::<PairedSite>("").await?;
    let telling = Vec::from_iter(paired.iter().map(|(_, site)| letter.send(flocks, &site.name)));
    join_all(telling).await.into_iter().try_for_each(|told| told.map(drop))
}

pub async fn announce(runner: &Runner, job: &Job, term: &Term) -> Result<()> {
    let (flocks, key, lineage) = (&runner.flocks, &job.flock, &*job.lineage);
    // The term of a confirmation that has been undone would fence the site that it had left out.
    let is_undone = |tx: Txn, job: Job| async move {
        Ok(job.find_flock(&tx).await?.is_some_and(|flock| flock.standing.term < *term))
    };
    let mut fenced = None;
    if !runner.update(is_undone).await? {
        let told = tell_all(flocks, job, term).await;
        // Otherwise a census has just found no home to fence.
        if job.snapshot.is_some() {
            fenced = Some(Inquiry { flocks, key, lineage }.require_fenced(term).await?);
        }
        told?;
    }
    let fenced = &fenced;
    let finish = |tx: Txn, mut job: Job| async move {
        if let Some(finding) = fenced {
            finding.verdict(&tx, key, lineage).await?;
        }
        inquiry::settle(&tx, lineage);
        job.finish(&tx, None, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// Ends a fence whose disks have been set aside or deleted. Returns false if they are still its own.
pub async fn end_needless_fence(tx: &Txn, job: &mut Job) -> Result<bool> {
    let flock = job.find_flock(tx).await?;
    let is_needless = flock.is_none_or(|flock| flock.busy.as_ref() != Some(&job.id));
    if is_needless {
        job.finish(tx, None, Outcome::Cancelled);
    }
    Ok(is_needless)
}

/// Stops a flock that now lives elsewhere, and keeps whatever it wrote that the new home did not go on from.
pub async fn fence(runner: &Runner) -> Result<()> {
    vms::halt(runner, Halt::Force).await?;
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        let (crossed, last) = (flock.crossed.take(), flock.snapshots.last().map(|it| &it.label));
        let went_on =
            |last: &Label| Some(&last.id) == crossed.as_ref() && flock.fork_before(last).is_none();
        job.snapshot = match last.is_some_and(went_on) {
            true => flock.save_later_writes(&tx, Rescue::Fenced).await?,
            false => flock.save_disks(&tx, Rescue::Fenced).await?,
        };
        flock.crossed = crossed.filter(|_| job.snapshot.is_none());
        flock.remove_disks(&tx).await?;
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, cargo, flock, name};

    /// West is the home of `shop`, which has no snapshot, as far as a restored backup knows.
    async fn restored(is_mixed: bool) -> West {
        let west = West::start().await;
        let put = |tx: Txn| async move {
            let mut shop = Flock { standing: Standing::founded(&name("west")), ..flock("shop") };
            shop.set_disks(&tx, &cargo(0, None).description, None).await?;
            shop.disks.iter_mut().for_each(|disks| disks.is_mixed = is_mixed);
            Flock { unconfirmed: true, ..shop }.save(&tx);
            Ok(())
        };
        west.flocks.transact(put).await.unwrap();
        west
    }

    #[tokio::test]
    async fn a_restored_flock_is_fenced_by_no_letter_but_a_promotion_here_outranks_them() {
        let (west, Flock { key, lineage, .. }) = (restored(false).await, flock("shop"));
        for (promotions, moves) in [(0, 1), (7, 0), (7, 2)] {
            let away = Term { promotions, moves, home: name("yonder") };
            let shop = west.flocks.learn(&key, &lineage, &away).await.unwrap().unwrap();
            assert_eq!(inquiry::role(&shop), Role::Restored);
        }
        west.promote().await;
        assert_eq!(west.shop().await.standing.term.promotions, 8);
    }

    #[tokio::test]
    async fn a_restored_flock_with_no_snapshot_is_promoted_as_it_is() {
        for is_mixed in [false, true] {
            let west = restored(is_mixed).await;
            assert_eq!(west.promote().await.starts_with("salvaged-"), is_mixed);
            assert_eq!(west.shop().await.own_disks().unwrap().is_mixed, is_mixed);
        }
    }
}
