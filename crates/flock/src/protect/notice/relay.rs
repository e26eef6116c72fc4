//! Carrying terms between sites that are paired with this one, and perhaps not with each other.
//!
//! Notices spread a promotion whatever becomes of its site. Its job learns how far that has got by a
//! [`Canvass`], whose letters the sites in between forward.

use std::collections::BTreeSet;

use catalog::{Record, Txn};
use format::Name;
use link::PairedSite;

use super::{Notice, key};
use crate::canvass::{Canvass, Succession, Testimony};
use crate::handover::{Standing, Term};
use crate::records::{Flock, Job, Key, Remnant, random_id};
use crate::transfer::wire::{Answer, Body, Letter};
use crate::{Flocks, ForgottenSite, Result, recover};

/// Keyed by the flock's lineage.
impl Record for Succession {
    const TABLE: &str = "flock_succession";
}

pub async fn update(tx: &Txn, lineage: &str, change: impl FnOnce(&mut Succession)) -> Result<()> {
    let before: Succession = tx.get(lineage).await?.unwrap_or_default();
    let mut after = before.clone();
    change(&mut after);
    if after != before {
        tx.put(lineage, &after);
    }
    Ok(())
}

/// For a flock that is being deleted at its home.
pub async fn note_end(tx: &Txn, flock: &Flock, holders: BTreeSet<Name>) -> Result<()> {
    if tx.list::<PairedSite>("").await?.is_empty() {
        return Ok(());
    }
    let term = Some(flock.standing.term.clone());
    update(tx, &flock.lineage, |it| (it.ended, it.last_holders) = (term, holders)).await
}

/// For a term that is news to site `me`, which knew of the flock what `was` says. If it is a promotion,
/// the other paired sites are told.
pub async fn pass_on(
    tx: &Txn,
    me: &Name,
    flock: &Key,
    lineage: &str,
    term: &Term,
    was: Option<Standing>,
) -> Result<()> {
    if term.promotions > 0 {
        update(tx, lineage, |it| it.learn(was, term)).await?;
    }
    if term.is_promotion() && term.home != *me {
        for (_, site) in tx.list::<PairedSite>("").await? {
            post(tx, site.name, flock, lineage, term).await?;
        }
    }
    Ok(())
}

async fn post(tx: &Txn, to: Name, flock: &Key, lineage: &str, term: &Term) -> Result<()> {
    let (key, flock, term) = (key(&to, lineage), flock.clone(), term.clone());
    let unsent = tx.get::<Notice>(&key).await?;
    if to != term.home && unsent.as_ref().is_none_or(|unsent| unsent.term < term) {
        let plan = unsent.and_then(|unsent| unsent.plan);
        tx.put(&key, &Notice { id: random_id(), to, flock, lineage: lineage.into(), term, plan });
    }
    Ok(())
}

/// Answers a notice as if a flock that awaits confirmation had given way to what it has heard.
pub async fn add_hearsay(answer: &mut Answer, flocks: &Flocks, flock: &Flock) -> Result<()> {
    let read = |tx: Txn| async move { recover::said_to_be_away(&tx, flock).await };
    if let Some(term) = flocks.transact(read).await? {
        (answer.term, answer.fencing) = (Some(term), flock.mode().is_some());
    }
    Ok(())
}

/// Adds what this site knows of third sites to its answer to a notice.
pub async fn add_to(answer: &mut Answer, flocks: &Flocks, letter: &Letter) -> Result<()> {
    let (Letter { flock, lineage, term, .. }, held) = (letter, &answer.term);
    let read = |tx: Txn| async move {
        let remnant = tx.get(lineage).await?.map(|Remnant(term)| term).filter(|_| held.is_none());
        if letter.route.is_none() {
            return Ok((None, remnant));
        }
        if let Some(present) = held.as_ref().or(remnant.as_ref()) {
            update(&tx, lineage, |it| it.note_rival(term, present)).await?;
        }
        Ok((Some(testify(&tx, flock, lineage).await?), remnant))
    };
    let (testimony, remnant) = flocks.transact(read).await?;
    answer.senders_term = remnant.clone().filter(|term| term.home == letter.from);
    // A flock that was deleted at its home here has no writer left to fence another for.
    let is_elsewhere = |term: &Term| term.home != flocks.name && term.home != letter.from;
    answer.term = answer.term.take().or(remnant.filter(is_elsewhere));
    answer.testimony = testimony.map(Box::new);
    Ok(())
}

async fn testify(tx: &Txn, key: &Key, lineage: &str) -> Result<Testimony> {
    let (paired, forgotten, succession) =
        tokio::try_join!(tx.list::<PairedSite>(""), tx.list::<ForgottenSite>(""), tx.get(lineage))?;
    let partners = paired.iter().map(|it| &it.0).chain(forgotten.iter().map(|it| &it.0));
    let partners = partners.map(Name::new).collect::<Result<_, _>>()?;
    let snapshots = Flock::find_of(tx, key, lineage).await?.into_iter().flat_map(|it| it.snapshots);
    let holders = snapshots.flat_map(|entry| entry.shared).collect();
    Ok(Testimony { succession: succession.unwrap_or_default(), partners, holders })
}

/// Sends a letter on to site `next`. It is not meant for this site, which takes nothing in from it.
pub async fn forward(
    flocks: &Flocks,
    letter: &Letter,
    next: &Name,
    rest: &[Name],
) -> Result<Answer> {
    let Letter { flock, lineage, term, .. } = letter;
    let sent = routed(flocks, flock, lineage, term, rest).send(flocks, next).await;
    // The job may end without that site, and this one may have had the term by way of a later move.
    if rest.is_empty() && sent.as_ref().is_err_and(|error| error.is_transient()) {
        let tell = |tx| async move { post(&tx, next.clone(), flock, lineage, term).await };
        flocks.transact(tell).await?;
    }
    Ok(Answer { forwarded: Some(Box::new(sent?)), ..Answer::default() })
}

fn routed(flocks: &Flocks, flock: &Key, lineage: &str, term: &Term, rest: &[Name]) -> Letter {
    Letter { route: Some(rest.into()), ..Letter::new(flocks, flock, lineage, term, Body::Notice) }
}

/// The answer of the site at the end of `route`, if it can be had.
async fn visit(flocks: &Flocks, job: &Job, term: &Term, route: &[Name]) -> Option<Answer> {
    let (first, rest) = route.split_first()?;
    let answer = routed(flocks, &job.flock, &job.lineage, term, rest).send(flocks, first).await;
    rest.iter().try_fold(answer.ok()?, |answer, _| answer.forwarded.map(|inner| *inner))
}

/// Asks the home of the term `told` whether it [gave way](Succession::gave_way_to) to this site, whose
/// backup has the term `own`. Only a paired site can say so.
pub async fn is_spent(flocks: &Flocks, job: &Job, own: &Term, told: &Term) -> Result<bool> {
    if flocks.catalog().get::<PairedSite>(&told.home).await?.is_none() {
        return Ok(false);
    }
    let answer =
        routed(flocks, &job.flock, &job.lineage, own, &[]).send(flocks, &told.home).await?;
    let word = answer.testimony.zip(answer.term.or(answer.senders_term));
    let gave_way = |(it, present): (Box<Testimony>, Term)| {
        it.succession.gave_way_to(&flocks.name, told, &present)
    };
    Ok(!answer.fencing && word.is_some_and(gave_way))
}

/// Tells every site that can be reached of the promotion `term`, and names one that its job must wait
/// for. The home of a `later` term is told that one instead.
pub async fn canvass(
    flocks: &Flocks,
    job: &Job,
    term: &Term,
    mut later: Option<Term>,
) -> Result<Option<Name>> {
    let own = flocks.transact(|tx| async move { testify(&tx, &job.flock, &job.lineage).await });
    let mut canvass = Canvass::new(term, own.await?);
    while let Some(mut route) = canvass.next_route() {
        let told = later.as_ref().filter(|it| route.last() == Some(&it.home)).unwrap_or(term);
        let Some(answer) = visit(flocks, job, told, &route).await else { continue };
        if answer.fencing {
            return Ok(route.pop());
        }
        if let Some(news) = answer.term.filter(|it| it > later.as_ref().unwrap_or(term)) {
            flocks.learn(&job.flock, &job.lineage, later.insert(news)).await?;
        }
        // Release 0.6.0 gives none.
        canvass.hear(&route, *answer.testimony.unwrap_or_default());
    }
    Ok(canvass.awaited().cloned())
}
