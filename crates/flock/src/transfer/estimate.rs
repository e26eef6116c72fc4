//! Dry runs of `copy` and `move`. Neither site records anything.

use format::Name;

use super::answer::{obstacle, other_lineage};
use super::room;
use super::wire::{Body, Letter, TrialMove};
use crate::flocks::optional_name;
use crate::handover::Standing;
use crate::records::{Cargo, Flock, Key};
use crate::{Error, EstimateRequest, Estimated, Flocks, Result, Usage, vms};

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
        let EstimateRequest { is_move, disks_only, live, .. } = request;
        let write = |tx| async move {
            let flock = Flock::load(&tx, key).await?;
            self.require_destination(&tx, to).await?;
            crate::mend::require_undamaged(&tx, key, snapshot.as_ref()).await?;
            self.require_room(&tx, project, Usage::JOB).await?;
            if is_move {
                self.require_movable(&tx, &flock).await?;
            }
            if live {
                super::live::require_running(&flock)?;
            }
            let (description, entry) = flock.state(&tx, snapshot.as_ref()).await?;
            match &entry {
                Some(entry) => drop(flock.whole(Some(&entry.label.name))?),
                None => flock.require_whole()?,
            }
            let label = entry.map(|entry| entry.label);
            let (cargo, _) = Cargo::pack(&tx, &flock, to, 0, label, description).await?;
            let letter = |body| Letter::new(self, key, &flock.lineage, &flock.standing.term, body);
            let disks_only = disks_only || flock.is_disks_only();
            let trial = is_move.then_some(TrialMove { disks_only });
            Ok((letter(Body::Notice), Letter { trial, ..letter(Body::Estimate(Box::new(cargo))) }))
        };
        let (notice, question) = self.transact(write).await?;
        if live {
            super::live::require_hooks(self, key).await?;
        }
        // An estimate may take long, so a short letter finds out beside it whether anyone is there.
        let (_, answer) = tokio::try_join!(notice.send(self, to), question.send(self, to))?;
        answer.estimate.ok_or_else(|| Error::Failed(format!("site {to} gave no estimate")))
    }
}

pub async fn answer(flocks: &Flocks, letter: &Letter, cargo: &Cargo) -> Result<Estimated> {
    let unpack = |tx| async move {
        let standing = Standing::heard_of(letter.term.clone());
        let unknown = || Flock::new(letter.flock.clone(), letter.lineage.clone(), standing);
        let flock = Flock::find(&tx, &letter.flock).await?.unwrap_or_else(unknown);
        if flock.lineage != letter.lineage {
            return Err(other_lineage(flocks, &letter.flock));
        }
        let is_move = letter.trial.is_some();
        if let Some(refusal) = obstacle(flocks, &tx, letter, is_move, cargo, &flock).await? {
            return Err(refusal);
        }
        if letter.trial.as_ref().is_some_and(|trial| !trial.disks_only) {
            vms::able_hosts(flocks, &tx, &flock, cargo).await?;
        }
        cargo.unpack(&tx, &letter.flock, None).await
    };
    let estimate = flocks.link.estimate(&letter.from, &flocks.transact(unpack).await?).await?;
    room::require(flocks, estimate.stored_bytes).await?;
    Ok(Estimated {
        flock: letter.flock.to_string(),
        logical_bytes: cargo.description.logical_bytes(),
        link_bytes: Some(estimate.link_bytes),
        seconds: estimate.seconds,
    })
}
