//! Dry runs of `copy` and `move`. Neither site records anything.

use format::Name;

use super::answer::other_lineage;
use super::wire::{Body, Letter};
use crate::flocks::optional_name;
use crate::records::{Cargo, Flock, Key};
use crate::{Error, EstimateRequest, Estimated, Flocks, Result};

impl Flocks {
    /// What sending a snapshot would cost. A running flock's disks are taken as last folded.
    pub async fn estimate(
        &self,
        project: &Name,
        flock: &Name,
        request: EstimateRequest,
    ) -> Result<Estimated> {
        let (key, to) = (&Key::new(project, flock), &Name::new(&request.to)?);
        let snapshot = &optional_name(request.snapshot.as_ref())?;
        let write = |tx| async move {
            let flock = Flock::load(&tx, key).await?;
            self.require_destination(&tx, to).await?;
            let (description, entry) = flock.state(&tx, snapshot.as_ref()).await?;
            match entry {
                Some(entry) => drop(flock.whole(Some(&entry.label.name))?),
                None => flock.require_whole()?,
            }
            let (cargo, _) = Cargo::pack(&tx, &flock, to, 0, None, description).await?;
            let letter = |body| Letter::new(self, key, &flock.lineage, &flock.standing.term, body);
            Ok((letter(Body::Notice), letter(Body::Estimate(Box::new(cargo)))))
        };
        let (notice, question) = self.transact(write).await?;
        // An estimate may take long, so a short letter finds out beside it whether anyone is there.
        let (_, answer) = tokio::try_join!(notice.send(self, to), question.send(self, to))?;
        answer.estimate.ok_or_else(|| Error::Failed(format!("site {to} gave no estimate")))
    }
}

pub async fn answer(flocks: &Flocks, letter: &Letter, cargo: &Cargo) -> Result<Estimated> {
    let unpack = |tx| async move {
        match Flock::find(&tx, &letter.flock).await? {
            Some(flock) if flock.lineage != letter.lineage => {
                Err(other_lineage(flocks, &letter.flock))
            }
            _ => cargo.unpack(&tx, &letter.flock).await,
        }
    };
    let estimate = flocks.link.estimate(&letter.from, &flocks.transact(unpack).await?).await?;
    Ok(Estimated {
        flock: letter.flock.to_string(),
        logical_bytes: cargo.description.logical_bytes(),
        link_bytes: Some(estimate.link_bytes),
        seconds: estimate.seconds,
    })
}
