//! Carrying terms between sites that are paired with this one, and perhaps not with each other.

use catalog::Txn;
use format::Name;
use link::PairedSite;

use super::{Notice, key};
use crate::handover::Term;
use crate::records::{Key, Remnant, random_id};
use crate::transfer::wire::{Answer, Letter};
use crate::{Flocks, Result};

/// Has the other paired sites told of a term that is news to site `me`, if it is a promotion.
pub async fn pass_on(tx: &Txn, me: &Name, flock: &Key, lineage: &str, term: &Term) -> Result<()> {
    if !term.is_promotion() || term.home == *me {
        return Ok(());
    }
    for to in others(tx, &term.home).await? {
        let (key, flock, term) = (key(&to, lineage), flock.clone(), term.clone());
        let plan = tx.get::<Notice>(&key).await?.and_then(|unsent| unsent.plan);
        tx.put(&key, &Notice { id: random_id(), to, flock, lineage: lineage.into(), term, plan });
    }
    Ok(())
}

/// Adds what this site knows of third sites to its answer to a notice.
pub async fn add_to(answer: &mut Answer, flocks: &Flocks, letter: &Letter) -> Result<()> {
    let read = |tx: Txn| async move {
        let mut untold = None;
        for site in others(&tx, &letter.from).await? {
            let unsent = tx.get::<Notice>(&key(&site, &letter.lineage)).await?;
            untold = untold.or(unsent.filter(|it| it.term >= letter.term).map(|it| it.to));
        }
        Ok((untold, tx.get::<Remnant>(&letter.lineage).await?))
    };
    let (untold, remnant) = flocks.transact(read).await?;
    // A flock that was deleted at its home here has no writer left to fence another for.
    let is_elsewhere = |term: &Term| term.home != flocks.name && term.home != letter.from;
    answer.term = answer.term.take().or(remnant.map(|last| last.0).filter(is_elsewhere));
    answer.untold = untold;
    Ok(())
}

async fn others(tx: &Txn, but: &Name) -> Result<Vec<Name>> {
    let paired = tx.list::<PairedSite>("").await?;
    Ok(paired.into_iter().map(|(_, site)| site.name).filter(|name| name != but).collect())
}
