//! Cutting a wave's flocks, and listing their snapshots.
//!
//! Two checks take the place of the flock's lock. No disk had another writer at the instant, since attachments never
//! go back. And no job has got ahead of the cut, since the flock has the same disks and no later snapshot, and no job
//! has it now.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Txn;
use disk::{DiskId, Unkept};
use jiff::Timestamp;
use site::Hold;

use super::send::{self, Parcel};
use super::together::together;
use super::{Rider, is_settled};
use crate::flocks::clock;
use crate::protect::turn::{self, End};
use crate::records::{Flock, SCHEDULED, Schedule};
use crate::{Description, Flocks, Image, Result};

pub type Disks = BTreeMap<DiskId, Unkept>;

/// What the wave's cuts have in common.
pub struct Moment<'a> {
    pub hold: &'a Hold,
    pub began: Timestamp,
    pub clock: clock::Answer,
}

/// For each rider, `None` if it was not cut. Otherwise its copy, if the wave is to make one.
pub async fn all(flocks: &Flocks, riders: &[Rider], hold: &Hold) -> Vec<Option<Option<Parcel>>> {
    let (began, vms) = (Timestamp::now(), Vec::from_iter(riders.iter().map(|it| &it.assigned[..])));
    let cuts = Vec::from_iter(riders.iter().zip(host::cut_each(&flocks.site, &vms, hold).await));
    // Apart from the commit, which a fold of any disk would make start over.
    let checks = together(flocks, &cuts, |tx, (rider, cut)| async move {
        let Some(cut) = cut else { return Ok(None) };
        Ok(describe(&tx, rider, cut, hold).await?.map(|description| (*rider, cut, description)))
    });
    let (checked, clock) = tokio::join!(checks, flocks.site_clock());
    let moment = &Moment { hold, began, clock };
    let listing = together(flocks, &checked, |tx, checked| async move {
        let Some((rider, cut, description)) = checked else { return Ok(None) };
        Box::pin(list(flocks, &tx, rider, (cut, description), moment)).await
    });
    listing.await
}

/// `None` unless the cut has each of the flock's disks, from the only writer that it had then.
pub async fn describe(
    tx: &Txn,
    rider: &Rider,
    cut: &Disks,
    hold: &Hold,
) -> Result<Option<Description>> {
    let disks = rider.flock.live()?;
    let (states, is_true) = tokio::join!(disks.states(tx), disk::require_cut(tx, hold, cut));
    let mut images = BTreeMap::new();
    for (id, now) in states? {
        let image = match (cut.get(&id), rider.stopped.get(&id)) {
            (Some(Unkept { cut, .. }), _)
                if cut.attachment == now.attachment && cut.left_out.is_none() =>
            {
                Image { root: cut.root, profile: cut.profile }
            }
            (None, Some(then))
                if (then.attachment, then.root) == (now.attachment, now.root)
                    && !then.journal_open =>
            {
                Image { root: now.root, profile: now.profile }
            }
            _ => return Ok(None),
        };
        images.insert(id, image);
    }
    let description = disks.describe_with(|id| images[id]);
    // A host may have yet to hear that a disk has grown.
    let fits = description.vms.iter().all(|vm| {
        vm.spec.disks.iter().zip(&vm.disks).all(|(spec, image)| spec.size == image.root.size)
    });
    Ok((fits && is_true.is_ok()).then_some(description))
}

pub async fn list(
    flocks: &Flocks,
    tx: &Txn,
    rider: &Rider,
    (cut, description): (&Disks, &Description),
    moment: &Moment<'_>,
) -> Result<Option<Option<Parcel>>> {
    let (path, then) = (&rider.flock.key.path(), &rider.flock);
    let (flock, schedule) = tokio::try_join!(tx.get::<Flock>(path), tx.get::<Schedule>(path))?;
    let Some((mut flock, mut schedule)) = flock.zip(schedule) else { return Ok(None) };
    let label = moment.clock.label(&flock, moment.began, None, SCHEDULED);
    let is_as_found = is_settled(&flock)
        && (&flock.standing, &flock.disks) == (&then.standing, &then.disks)
        && flock.last_order() == then.last_order()
        && (&schedule.plan, &schedule.cut) == (&rider.schedule.plan, &rider.schedule.cut);
    if !is_as_found
        || flock.require_free(&label.name).is_err()
        || !is_kept(tx, &flock, (cut, description), moment.hold).await?
    {
        return Ok(None);
    }
    schedule.cut = Some((moment.began, None));
    let end = turn::end(flocks, tx, (&mut flock, &mut schedule), &label, Some(description)).await?;
    let is_routine =
        end == End::Listed && send::is_routine(flocks, tx, &flock, &schedule, description).await?;
    if is_routine {
        schedule.copy = Some((label.id.clone(), moment.hold.id.clone()));
    }
    tx.put(path, &schedule);
    flock.save(tx);
    if !is_routine {
        return Ok(Some(None));
    }
    let to = rider.rule.standby(&flock);
    Parcel::new(flocks, tx, (&flock, schedule.plan), to, label, description)
        .await
        .map(|it| Some(Some(it)))
}

/// Whether collection has spared all of the cut. What the last snapshot has needs no look at its disk's record.
async fn is_kept(
    tx: &Txn,
    flock: &Flock,
    (cut, description): (&Disks, &Description),
    hold: &Hold,
) -> Result<bool> {
    let Some(last) = flock.committed().next_back() else { return Ok(false) };
    let last = flock.contents(tx, last).await?;
    let roots = |image: &Image| [image.root].into_iter().chain(image.profile);
    let pinned = BTreeSet::from_iter(last.images().flat_map(|(.., image)| roots(image)));
    let (disks, mut new) = (flock.live()?, Disks::new());
    for (vm, name, image) in description.images() {
        if !roots(image).all(|root| pinned.contains(&root)) {
            let id = disks.id_of(vm, name);
            // Nothing else keeps the disk of a stopped VM as it was.
            let Some(disk) = cut.get(&id) else { return Ok(false) };
            new.insert(id, *disk);
        }
    }
    Ok(disk::require_cut(tx, hold, &new).await.is_ok())
}
