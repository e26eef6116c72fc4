//! Brings the pages in which maps differ from their bases, and none of their data.
//!
//! A salvage can then tell exactly which blocks have changed. Without a page it gives up all that the
//! page covers. See journal/maps-before-a-hand-over.md.

use std::collections::HashSet;

use format::{FANOUT, Root};
use futures::future::try_join_all;
use futures::{TryStreamExt, stream};
use site::Site;

use super::team::Team;
use super::{STAGE_PATIENCE, entry, unsealed};
use crate::calls::{FetchChanges, Part};
use crate::crew::Crew;
use crate::wire::Disk;
use crate::{Class, LinkError, Transfer, Wanted, maps};

const TASKS_PER_NODE: usize = 64;
const PATCHES_PER_TASK: usize = 32;

/// For a hand-over. It takes up to two round trips, and ignores the cap. Returns false if it has left
/// some for [`in_bulk`].
pub async fn at_once(
    crew: &Crew,
    transfer: &Transfer,
    wanted: &[Wanted],
) -> Result<bool, LinkError> {
    let (site, floor) = (&crew.site, transfer.hold.floor);
    let changed = wanted.iter().filter(|it| it.basis != Some(it.root));
    let (disks, tops): (Vec<_>, Vec<_>) =
        changed.filter_map(|it| Some((Disk::new(it.root, it.basis), it.root.top?.page))).unzip();
    let sealed = site.sealed(&tops, floor).await?;
    let unsealed = disks.into_iter().zip(sealed).filter(|(_, is_sealed)| !is_sealed);
    let if_due = async |(disk, _): (Disk, bool)| {
        let is_due = disk.basis.is_some() || !has_top_and_patches(site, disk.root).await?;
        Ok::<_, LinkError>(is_due.then_some(disk))
    };
    let disks = try_join_all(Vec::from_iter(unsealed.map(if_due))).await?;
    let disks = Vec::from_iter(disks.into_iter().flatten());
    if disks.is_empty() {
        return Ok(true);
    }
    let fetch = FetchChanges { transfer: transfer.clone(), disks };
    // No guest waits for it, so a second node is asked only once the first has failed.
    crew.call_any(&transfer.from, Class::Boot, rand::random(), &fetch).await
}

async fn has_top_and_patches(site: &Site, root: Root) -> Result<bool, LinkError> {
    let top = site.find(root.top.map(|top| top.page).as_slice()).await?;
    let Some(Some(top)) = top.first() else { return Ok(false) };
    let patches = Vec::from_iter(maps::patch_refs(top)?.iter().map(|patch| patch.page));
    Ok(!site.have(&patches, 0).await?.contains(&false))
}

/// For changes that are too many for [`at_once`]. They cross like a boot set, over all link nodes. A map
/// with no basis is left alone.
pub async fn in_bulk(crew: &Crew, transfer: &Transfer, wanted: &[Wanted]) -> Result<(), LinkError> {
    let team = &Team::new(crew, transfer, Class::Boot, Some(STAGE_PATIENCE));
    let changed = wanted.iter().filter(|it| it.basis.is_some_and(|basis| basis != it.root));
    let entries = unsealed(team, changed.map(entry).collect()).await?;
    let parts =
        try_join_all(Vec::from_iter(entries.iter().map(|it| parts(team, it.0.disk)))).await?;
    let at_once = TASKS_PER_NODE * team.size().await?;
    let run = |part| async move { team.run(part).await.map(drop) };
    stream::iter(parts.concat().into_iter().map(Ok)).try_for_each_concurrent(at_once, run).await
}

async fn parts(team: &Team, disk: Disk) -> Result<Vec<Part>, LinkError> {
    let pages = &team.pages();
    let patches = team.persist(|| tree::patch_refs(pages, disk.root)).await?;
    // A basis that cannot be read only costs look-ups.
    let earlier = tree::patch_refs(&team.site, disk.basis.unwrap_or(disk.root)).await;
    let earlier = HashSet::<_>::from_iter(earlier.into_iter().flatten().map(|patch| patch.page));
    let patches = (0..).zip(patches.iter().map(|patch| patch.page));
    let patches = Vec::from_iter(patches.filter(|(_, page)| !earlier.contains(page)));
    let patches = patches.chunks(PATCHES_PER_TASK).map(|it| Part::PatchPages(disk, it.to_vec()));
    let branch = |at| Part::Map(disk, at * FANOUT..(at + 1) * FANOUT, FANOUT as usize);
    Ok(patches.chain((0..disk.root.spans().div_ceil(FANOUT)).map(branch)).collect())
}
