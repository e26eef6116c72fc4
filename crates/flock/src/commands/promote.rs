//! `promote`, and the fencing of the site that was home before.

use catalog::{Record, Txn};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use serde::{Deserialize, Serialize};
use site::{Damage, Reprieve};

use super::unfolded::Unfoldable;
use crate::flocks::{Once, optional_name};
use crate::handover::{Ask, Standing, Term};
use crate::protect::deletion;
use crate::protect::notice::relay;
use crate::records::{
    Flock, Halt, Job, Key, Label, Outcome, Outgoing, Remnant, Rescue, Schedule, Task,
};
use crate::runner::{Runner, interrupt};
use crate::transfer::wire::{Answer, Body, Letter};
use crate::transfer::{incoming, outgoing};
use crate::{
    Description, Error, Flocks, ForgottenSite, PromoteRequest, Restored, Result, recover,
    retraction, vms,
};

/// Keyed by a promotion's job that has told every paired site. Those pass the term on without it.
#[derive(Serialize, Deserialize)]
pub struct PartnersTold {}

impl Record for PartnersTold {
    const TABLE: &str = "job_partners_told";
}

impl Flocks {
    /// Makes a committed snapshot the live flock, stopped. A job tells the other sites when it can.
    pub async fn promote(
        &self,
        project: &Name,
        flock: &Name,
        request: PromoteRequest,
    ) -> Result<Restored> {
        if !request.force {
            return Err(Error::Invalid(
                "the flock's home site may still be running it; make sure that site is lost, then add --force".into(),
            ));
        }
        let (key, name) = (&Key::new(project, flock), &optional_name(request.snapshot.as_ref())?);
        let once =
            Once::new("promote", key, &request, request.request_id.as_ref())?.despite_quota();
        let unfoldable = &match self.catalog().get::<Flock>(&key.path()).await? {
            Some(flock) if flock.live().is_err() && flock.arriving().is_none() => {
                self.fold_stranded(key).await?
            }
            _ => Unfoldable::default(),
        };
        self.once(&once, |tx| async move {
            let flock = Flock::load(&tx, key).await?;
            // A flock that was still arriving when its source was lost has no other way forward.
            if flock.own_disks().is_ok() && flock.arriving().is_none() {
                return Err(Error::Conflict(format!(
                    "{key} already lives at this site; `restore` it instead"
                )));
            }
            let name = match name {
                Some(name) => Some(name.clone()),
                None => newest_complete(&tx, &flock).await?,
            };
            let chosen = match name {
                Some(name) => Some(contents(&tx, &flock, name).await?),
                // A restored flock with no snapshot still has its present state.
                None if flock.standing.live && flock.arriving().is_none() => None,
                None => return Err(no_copy(key)),
            };
            if let Some(id) = &flock.moving {
                let text =
                    format!("{key} was promoted at site {} before the move was through", self.name);
                end_move(&tx, id, Outcome::Failed(Error::Conflict(text))).await?;
                // Guests that lie paused for a hand-over can never go on here under a later term.
                host::give_up_berths(&tx, id).await?;
            }
            let mut flock = Flock::load(&tx, key).await?;
            let deleted_at_home = deletion::is_deleted(&tx, &flock).await?;
            flock.keeps_mode = true;
            // A hand-over from here that has had no answer is overruled by the new term.
            flock.moving = None;
            chosen.iter().for_each(|(label, _)| flock.retain(&label.id));
            let aside = self.set_aside(&tx, &mut flock).await?;
            let is_salvage = unfoldable.give_up(&tx, &mut flock).await?;
            flock.require_idle()?;
            let why = if is_salvage { Rescue::Salvaged } else { Rescue::BeforePromote };
            let stays_mixed = chosen.is_none() && flock.disks.iter().any(|disks| disks.is_mixed);
            let ((Label { name, .. }, description), saved_as) = match chosen {
                Some(chosen) => (chosen, flock.save_later_writes(&tx, why).await?),
                None => (save_present(&tx, &mut flock, why).await?, None),
            };
            let aside = aside.or(unfoldable.set_aside(&mut flock, why, &self.name)?);
            flock.set_disks(&tx, &description, None).await?;
            flock.disks.iter_mut().for_each(|disks| disks.is_mixed = stays_mixed);
            let away = recover::said_to_be_away(&tx, &flock).await?;
            let before = away.unwrap_or(flock.standing.term.clone());
            let job = self.raise_term(&tx, &mut flock, Some(&name)).await?;
            retraction::allow(&tx, &flock, before, job);
            // A quota has a say only in the VMs. What is set aside, and any new snapshot, saves writes.
            Flock { snapshots: Vec::new(), ..flock.clone() }.save(&tx);
            Box::pin(self.enforce_quota(&tx)).await?;
            flock.save(&tx);
            aside.iter().for_each(|aside| aside.save(&tx));
            Ok(Restored {
                flock: key.to_string(),
                snapshot: name.to_string(),
                saved_as: saved_as.map(|name| name.to_string()),
                set_aside_as: aside.map(|aside| aside.key.to_string()),
                deleted_at_home,
            })
        })
        .await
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
        host::assignments(tx, &flock.key.path())
            .await?
            .iter()
            .for_each(|vm| host::unassign(tx, vm));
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

    /// Makes this site the flock's home, and returns a job to tell the others. The caller saves the flock.
    /// With no `snapshot`, the paired sites have confirmed that it was the home already.
    pub(crate) async fn raise_term(
        &self,
        tx: &Txn,
        flock: &mut Flock,
        snapshot: Option<&Name>,
    ) -> Result<String> {
        if let Some(term) = recover::said_to_be_away(tx, flock).await? {
            flock.standing = Standing::heard_of(term);
        } else if let Some(term) = recover::hearsay(tx, flock).await? {
            flock.standing.term = term;
        }
        flock.unconfirmed &= snapshot.is_some();
        let was = sure_standing(flock);
        flock.standing.promote_above(&self.name, tx.next_number(0).await?);
        relay::update(tx, &flock.lineage, |it| it.promote(was, &flock.standing.term)).await?;
        flock.unconfirmed = false;
        let job = Job::new(&self.name, flock, Task::Announce(flock.standing.term.clone()));
        Schedule::take_over(tx, flock).await?;
        Ok(self.enqueue(tx, &Job { snapshot: snapshot.cloned(), ..job }, None))
    }

    /// As [`Self::learn`]. A letter may be repeated for long under the term that it was first due in,
    /// and a restored flock may have been away under that term and come back. So unless it is being
    /// sent the flock or told of a promotion, a restored site goes by the answers to its own letters.
    pub(crate) async fn learn_from(&self, letter: &Letter) -> Result<Option<Flock>> {
        let Letter { flock: key, lineage, term, body, .. } = letter;
        let must_heed = match body {
            // It is heeded once its sender has said that it still holds the flock.
            Body::Job(job) if job.is_move && job.ask == Ask::Offer => false,
            Body::Job(job) => matches!(job.ask, Ask::Offer | Ask::Take(_)),
            // Its sender takes the answer to mean that this site has given way.
            Body::Notice => term.is_promotion(),
            _ => false,
        };
        self.take_in(key, lineage, term, must_heed.then_some(&letter.from)).await
    }

    /// Takes in a term from another site, and returns the flock if this site has it. If the term
    /// ends this site's tenure, the same transaction starts a job that fences the disks.
    pub(crate) async fn learn(
        &self,
        key: &Key,
        lineage: &str,
        term: &Term,
    ) -> Result<Option<Flock>> {
        self.take_in(key, lineage, term, Some(&term.home)).await
    }

    /// As [`Self::learn`], on the word of site `teller`. A flock from a backup only notes
    /// [hearsay](Standing::is_hearsay), and passes over a term with no teller.
    pub(crate) async fn take_in(
        &self,
        key: &Key,
        lineage: &str,
        term: &Term,
        teller: Option<&Name>,
    ) -> Result<Option<Flock>> {
        self.transact(|tx| async move {
            let mut flock = Flock::find_of(&tx, key, lineage).await?;
            let mut away = None;
            if let Some(held) = flock.as_ref().filter(|it| it.unconfirmed && it.standing.live) {
                let Some(teller) = teller.filter(|_| held.standing.term < *term) else {
                    return Ok(flock);
                };
                if self.put_off(&tx, held, term, teller).await? {
                    return Ok(flock);
                }
                away = recover::said_to_be_away(&tx, held).await?.filter(|away| away > term);
            }
            let term = away.as_ref().unwrap_or(term);
            let is_news = |flock: &&mut Flock| flock.standing.term < *term;
            if let Some(flock) = flock.as_mut().filter(is_news)
                && (!flock.standing.is_untaken(term, &self.name) || Reprieve::holds(&tx).await?)
            {
                let was = Some(sure_standing(flock));
                if flock.standing.learn(term) {
                    let mut job = Job::new(&self.name, flock, Task::Fence);
                    job.seize(flock);
                    self.enqueue(&tx, &job, None);
                }
                flock.save(&tx);
                relay::pass_on(&tx, &self.name, key, lineage, term, was).await?;
            }
            if flock.is_none()
                && term.must_be_remembered()
                && let was = tx.get(lineage).await?.map(|Remnant(term)| Standing::heard_of(term))
                && was.as_ref().is_none_or(|was| was.term < *term)
            {
                tx.put(lineage, &Remnant(term.clone()));
                relay::pass_on(&tx, &self.name, key, lineage, term, was).await?;
            }
            Ok(flock)
        })
        .await
    }

    /// Returns false if a flock that awaits confirmation must give way to this later term now.
    async fn put_off(&self, tx: &Txn, flock: &Flock, term: &Term, teller: &Name) -> Result<bool> {
        let Flock { key, lineage, standing, .. } = flock;
        // A link node of release 0.6.0 would confirm the flock whatever had been noted.
        if !standing.is_hearsay(term, teller) {
            return Ok(standing.is_own_past(term));
        }
        let latest = recover::hearsay(tx, flock).await?;
        if standing.is_later_hearsay(term, latest.as_ref()) {
            tx.put(lineage, &Remnant(term.clone()));
            let was = Standing::heard_of(latest.unwrap_or(standing.term.clone()));
            relay::pass_on(tx, &self.name, key, lineage, term, Some(was)).await?;
        }
        Ok(true)
    }
}

/// A flock from a backup may have moved away since.
fn sure_standing(flock: &Flock) -> Standing {
    Standing { live: flock.standing.live && !flock.unconfirmed, ..flock.standing.clone() }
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

async fn newest_complete(tx: &Txn, flock: &Flock) -> Result<Option<Name>> {
    let damage = tx.get::<Damage>(&flock.key.path()).await?.unwrap_or_default();
    let mut names = flock.history().map(|entry| &entry.label.name);
    Ok(names.rfind(|name| !damage.snapshots.contains(name)).cloned())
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

/// Trades terms with every paired site. Succeeds once none is writing under an earlier one, and
/// returns their answers.
pub async fn tell_all(runner: &Runner, job: &Job, term: &Term) -> Result<Vec<Answer>> {
    tell_all_but(runner, job, term, None).await
}

async fn tell_all_but(
    runner: &Runner,
    job: &Job,
    term: &Term,
    but: Option<Name>,
) -> Result<Vec<Answer>> {
    let flocks = &runner.flocks;
    let plan = flocks.plan(&job.flock, &job.lineage).await?;
    let letter =
        &Letter { plan, ..Letter::new(flocks, &job.flock, &job.lineage, term, Body::Notice) };
    let tell = |site: Name| async move {
        let answer = letter.send(flocks, &site).await?;
        match answer.fencing {
            true => {
                Err(Error::Unavailable(format!("site {site} is still saving its later writes")))
            }
            false => Ok(answer),
        }
    };
    let (paired, forgotten) = flocks.catalog().snapshot2::<PairedSite, ForgottenSite>().await?;
    let sites = paired.iter().map(|(_, site)| site.name.clone());
    let sites = Vec::from_iter(sites.filter(|site| Some(site) != but.as_ref()));
    let told = join_all(sites.into_iter().map(tell)).await;
    let answers = told.into_iter().collect::<Result<Vec<_>>>()?;
    match forgotten.iter().find(|(name, _)| paired.iter().all(|(other, _)| other != name)) {
        None => Ok(answers),
        Some((site, _)) => Err(Error::Unavailable(format!(
            "this site was paired with {site}, which the restored backup does not know and which may \
             have the flock; `site pair` them again, or `promote` the flock if {site} is gone"
        ))),
    }
}

pub async fn announce(runner: &Runner, job: &Job, term: &Term) -> Result<()> {
    let read = |tx: Txn, job: Job| async move {
        Ok(match job.find_flock(&tx).await? {
            Some(flock) => Some(flock.standing.term),
            None => tx.get::<Remnant>(&job.lineage).await?.map(|last| last.0),
        })
    };
    // A later home knows of this term, and after a restore would take it for news.
    let later = runner.update(read).await?.filter(|present| present > term);
    tell_all_but(runner, job, term, later.clone().map(|term| term.home)).await?;
    if let Some(site) = Box::pin(relay::canvass(&runner.flocks, job, term, later)).await? {
        let note = |tx: Txn, job: Job| async move {
            if tx.get::<PartnersTold>(&job.id).await?.is_none() {
                tx.put(&job.id, &PartnersTold {});
            }
            Ok(())
        };
        runner.update(note).await?;
        return Err(Error::Unavailable(format!(
            "a paired site has yet to tell site {site}, or to hear that it has given way; upgrade that \
             site if it runs 0.6.0, and if it is lost for good, cancel this job"
        )));
    }
    let finish = |tx: Txn, mut job: Job| async move {
        relay::update(&tx, &job.lineage, |it| it.settle(term)).await?;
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

/// Stops a flock that now lives elsewhere, and keeps what it wrote since its last snapshot.
pub async fn fence(runner: &Runner) -> Result<()> {
    vms::halt(runner, Halt::Force).await?;
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        job.snapshot = flock.save_later_writes(&tx, Rescue::Fenced).await?;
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
    async fn a_restored_flock_is_fenced_by_an_answer_and_not_by_a_repeated_letter() {
        let (west, Flock { key, lineage, .. }) = (restored(false).await, flock("shop"));
        let away = Term { promotions: 0, moves: 1, home: name("east") };
        for body in [Body::Recheck { id: "the move back".into() }, Body::Notice] {
            let letter = Letter::new(&west.flocks, &key, &lineage, &away, body);
            assert!(west.flocks.learn_from(&letter).await.unwrap().unwrap().standing.live);
        }
        assert!(!west.flocks.learn(&key, &lineage, &away).await.unwrap().unwrap().standing.live);
    }

    #[tokio::test]
    async fn a_restored_flock_gives_way_to_a_promotion_that_it_is_told_of() {
        let (west, Flock { key, lineage, .. }) = (restored(false).await, flock("shop"));
        let promoted = Term { promotions: 1, moves: 0, home: name("east") };
        let letter = Letter::new(&west.flocks, &key, &lineage, &promoted, Body::Notice);
        let letter = Letter { from: name("east"), ..letter };
        assert!(!west.flocks.learn_from(&letter).await.unwrap().unwrap().standing.live);
    }

    #[tokio::test]
    async fn only_a_later_hand_over_to_here_outweighs_a_third_sites_news() {
        let term = |promotions, moves, home| Term { promotions, moves, home: name(home) };
        let away = term(1, 0, "north");
        for (own, is_back) in
            [(term(1, 1, "west"), true), (term(0, 2, "west"), false), (term(2, 0, "west"), false)]
        {
            for told in [[&away, &own], [&own, &away]] {
                let (west, Flock { key, lineage, .. }) = (restored(false).await, flock("shop"));
                for term in told {
                    west.flocks.take_in(&key, &lineage, term, Some(&name("east"))).await.unwrap();
                }
                let shop = &west.shop().await;
                assert!(shop.standing.live && shop.unconfirmed);
                let read = |tx| async move { recover::said_to_be_away(&tx, shop).await };
                assert_eq!(west.flocks.transact(read).await.unwrap().is_none(), is_back);
            }
        }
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
