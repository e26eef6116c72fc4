//! Listing a snapshot that has arrived. No byte of one that is already whole here ever changes.
//!
//! Salvaging and filling give one snapshot other roots at each site. So other roots under a known id
//! are neither believed nor refused unseen: their bytes are compared once all are here.

use std::collections::BTreeSet;

use catalog::Txn;
use format::Root;
use tree::{ChunkSource, Likeness, ReadError};

use super::destination::Event;
use super::incoming::apply;
use crate::records::{Cargo, Incoming, Job, Outcome, Schedule};
use crate::repair::holes::MayHaveHoles;
use crate::repair::mend;
use crate::{Description, Error, Result};

/// How a round stands to the contents that this site `held` under its snapshot's id.
pub struct Comparison {
    held: Description,
    /// `None` if those lack chunks that it would take to tell.
    likeness: Option<Likeness>,
}

impl Comparison {
    pub async fn of(site: &dyn ChunkSource, held: Description, sent: &Description) -> Result<Self> {
        match likeness(site, &held, sent).await {
            Ok(likeness) => Ok(Self { held, likeness: Some(likeness) }),
            Err(ReadError::Missing(_) | ReadError::Unfound { .. }) => {
                Ok(Self { held, likeness: None })
            }
            Err(error) => Err(error.into()),
        }
    }
}

async fn likeness(
    site: &dyn ChunkSource,
    held: &Description,
    sent: &Description,
) -> Result<Likeness, ReadError> {
    let ((machines, old), (others, new)) = (take_apart(held), take_apart(sent));
    let mut likeness =
        if machines.same_content(&others) { Likeness::Covers } else { Likeness::Differs };
    for (old, new) in old.into_iter().zip(new) {
        if likeness != Likeness::Differs {
            likeness = likeness.max(tree::likeness(site, old, new).await?);
        }
    }
    Ok(likeness)
}

/// Whether the round has only roots that the snapshot has here, or had before a salvage or a mend
/// reshaped it. That needs no byte of what is held.
fn is_former_shape(held: &Description, sent: &Description, former: &BTreeSet<Root>) -> bool {
    let ((machines, old), (others, new)) = (take_apart(held), take_apart(sent));
    let was_held =
        |(old, new): (Root, Root)| old == new || (new.holes.is_none() && former.contains(&new));
    machines.same_content(&others) && old.into_iter().zip(new).all(was_held)
}

/// The machines with nothing in their disks and files, and the roots of those.
fn take_apart(description: &Description) -> (Description, Vec<Root>) {
    let disks = description.images().map(|(_, _, image)| image.root);
    let roots = Vec::from_iter(disks.chain(description.specs().flat_map(|spec| spec.blobs())));
    let mut machines = description.clone();
    machines.replace_roots(&roots.iter().map(|root| (*root, Root::zeros(root.size))).collect());
    (machines, roots)
}

/// Commits the round's snapshot, or fails the job if that has been deleted or is another.
///
/// If it returns contents it has done nothing, and needs their [`Comparison`].
pub async fn list_whole(
    tx: &Txn,
    job: &mut Job<Incoming>,
    cargo: &Cargo,
    compared: Option<&Comparison>,
) -> Result<Option<Description>> {
    let (Some(sent), Some(_)) = (&cargo.snapshot, &job.task.target) else { return Ok(None) };
    let flock = job.find_flock(tx).await?;
    let entry = flock.as_ref().and_then(|flock| flock.entry_by_id(&sent.id)).cloned();
    let Some((mut flock, entry)) = flock.zip(entry) else {
        // It was whole already, so its deletion did not end this job.
        let text = format!("snapshot {} was deleted at the destination; send it again", sent.name);
        let deleted = Event::Deleted(Outcome::Failed(Error::Conflict(text)));
        return apply(tx, job, deleted).await.map(|()| None);
    };
    let (label, mut likeness) = (&entry.label, Some(Likeness::Covers));
    let mut replaced = Vec::new();
    if entry.arriving.is_none() {
        let held = flock.contents(tx, &entry).await?;
        replaced = held.roots();
        match compared {
            _ if held.same_content(&cargo.description) => {}
            Some(compared) if compared.held.same_content(&held) => likeness = compared.likeness,
            _ => return Ok(Some(held)),
        }
        if likeness.is_none()
            && is_former_shape(&held, &cargo.description, &flock.former_roots(tx, &entry).await?)
        {
            likeness = Some(Likeness::Covers);
        }
    }
    match likeness {
        Some(Likeness::Covers) => {
            flock.put_snapshot(tx, label, &cargo.description, None);
            flock.keep_former_roots(tx, &label.id, replaced, &cargo.description);
            Schedule::note_arrival(tx, &flock, label).await?;
            mend::note(tx, &flock.key, Some(&label.name), &cargo.description, true).await?;
            flock.save(tx);
        }
        // Its chunks may fill other holes.
        Some(Likeness::Lacks) => MayHaveHoles::note(tx, &flock.key),
        Some(Likeness::Differs) | None => {
            let what = match likeness {
                Some(_) => "with other contents",
                None => "in another shape, and too damaged to compare",
            };
            let failed = Outcome::Failed(Error::Conflict(format!(
                "the destination holds snapshot {} {what}, and keeps that; to replace it, `rm` it \
                 there and send it again",
                label.name
            )));
            apply(tx, job, Event::GiveUp(failed.clone())).await?;
            // It stays open for any flock that was made from its data.
            job.end_part(failed);
            job.save(tx);
        }
    }
    Ok(None)
}
