//! Snapshots that a restored backup lists as arriving or as a job's, though they may have been finished and
//! locked since.
//!
//! Only a finished snapshot gets a lock of its own. A project's lock names none, so it covers these until it is
//! known whether they had come. A [receipt](super::receipts) says so. Without one the site's data must.

use std::collections::BTreeSet;

use catalog::{CatalogError, Dump, Txn};

use super::clock::Clock;
use super::{Locks, Pledge};
use crate::records::{Come, Entry, Flock, Job};
use crate::runner::{Runner, interrupt};
use crate::{Error, Result};

/// For a flock of a backup that is about to become the catalog. The caller saves it.
pub fn doubt(dump: &Dump, flock: &mut Flock) -> Result<(), CatalogError> {
    let clock = Clock::in_backup(dump)?;
    let is_locked =
        dump.get::<Pledge>(&flock.key.project)?.is_some_and(|it| it.binds(clock.now_ms));
    let mut jobs = BTreeSet::new();
    for entry in flock.snapshots.iter_mut().rev().filter(|it| !it.is_finished()) {
        // A job's latest snapshot may have been its last, which stays.
        entry.interim_of.take_if(|job| is_locked && jobs.insert(job.clone()));
        if entry.interim_of.is_none() {
            entry.came_ms = clock.start_ms();
            entry.may_have_come = entry.arriving.as_ref().map(|_| Come::Unchecked);
        }
    }
    Ok(())
}

fn unchecked<'a>(flock: &'a Flock, job: &str) -> Option<&'a Entry> {
    flock.snapshots.iter().find(|it| it.waits_for(job) && it.may_have_come == Some(Come::Unchecked))
}

/// Whether the job must stay open until its [`check`].
pub async fn awaits_check(tx: &Txn, flock: Option<&Flock>, job: &str) -> Result<bool> {
    let Some((flock, entry)) = flock.and_then(|it| Some((it, unchecked(it, job)?))) else {
        return Ok(false);
    };
    Ok(Locks::of(tx, &flock.key).await?.of_project(entry).is_some())
}

/// Finds out whether the snapshot that the job brings had come.
pub async fn check(runner: &Runner) -> Result<()> {
    let read = |tx: Txn, job: Job| async move {
        let Some(flock) = job.find_flock(&tx).await? else { return Ok(None) };
        let Some(entry) = unchecked(&flock, &job.id) else { return Ok(None) };
        let matters = awaits_check(&tx, Some(&flock), &job.id).await?;
        let has_receipt = Locks::of(&tx, &flock.key).await?.own.shows_finished(&entry.label.id);
        Ok(Some((entry.label.clone(), flock.contents(&tx, entry).await?, matters, has_receipt)))
    };
    let Some((label, description, matters, has_receipt)) = runner.update(read).await? else {
        return Ok(());
    };
    let mut stays = has_receipt;
    if matters && !has_receipt {
        // Boot profiles are only hints, and may have been replaced.
        let files = description.specs().flat_map(|vm| vm.blobs());
        let mut roots = Vec::new();
        for root in description.images().map(|(.., image)| image.root).chain(files) {
            // A sealed map was whole once, whatever it has lost since.
            let tops = Vec::from_iter(root.maps().filter_map(|map| Some(map.top?.page)));
            if runner.flocks.site.sealed(&tops, 0).await?.contains(&false) {
                roots.push(root);
            }
        }
        let broken = runner.flocks.survey_maps(&roots).await?;
        stays = !roots.iter().any(|root| broken.has_lost(root));
        if stays && !broken.among(roots).is_empty() {
            return Err(Error::Unavailable(format!(
                "snapshot {} may have come, and been locked, before this site was restored; that \
                 shows once every storage node has answered, so see `status`",
                label.name
            )));
        }
    }
    let id = &label.id;
    let record = |tx: Txn, job: Job| async move {
        if let Some(mut flock) = job.find_flock(&tx).await?
            && let Some(entry) = flock.entry_mut(id).filter(|it| it.may_have_come.is_some())
        {
            entry.may_have_come = stays.then_some(Come::Whole);
            flock.save(&tx);
        }
        // The job may have been waiting to close.
        if matters { interrupt(&tx, &job.id).await } else { Ok(()) }
    };
    runner.update(record).await
}

/// For the end of a job that will bring no more. A snapshot that waits for it and is locked had come
/// before the site was restored, so it stays, like any other that a backup lists.
pub async fn outlast(tx: &Txn, flock: &mut Flock, job: &str) -> Result<()> {
    for entry in Vec::from_iter(flock.snapshots.iter().filter(|it| it.waits_for(job)).cloned()) {
        if Locks::of(tx, &flock.key).await?.until(&entry).is_some() {
            let description = flock.contents(tx, &entry).await?;
            flock.put_snapshot(tx, &entry.label, &description, None);
        }
    }
    Ok(())
}
