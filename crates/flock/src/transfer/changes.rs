//! Having the changes to a move's maps cross early, so that a salvage gives up only blocks that changed.
//!
//! The destination fetches them while it starts the guests, and says that they have
//! started only afterwards. If they are too many for that, most cross before the guests stop.
//! See journal/maps-before-a-hand-over.md.

use std::time::Duration;

use catalog::Txn;
use format::{Name, Root};
use link::{Transfer, Wanted};
use tokio_util::sync::CancellationToken;
use tree::PageLimits;

use super::{cargo, joined};
use crate::records::{Cargo, Flock, Reached};
use crate::repair::mend::stuck;
use crate::{Description, Flocks, Result};

/// How long a preview waits for their measure, the source may be silent, and a launch keeps its flock locked for them.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// While the source answers. A failure may come after the pages have crossed, as if this site has lost a basis.
const TRIES_MAX: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// At the source, for [`Cargo::has_many_changes`]. A wrong answer costs time, or leaves more to the hand-over.
pub async fn are_many(
    flocks: &Flocks,
    flock: &Flock,
    to: &Name,
    now: Option<&Description>,
) -> bool {
    let is_first = flock.origin.is_none() && flock.template.is_empty();
    if is_first && !flock.committed().any(|entry| entry.shared.contains(to)) {
        return false;
    }
    let read = |tx: Txn| async move {
        let description = match now {
            Some(description) => description.clone(),
            None => flock.live()?.describe(&tx).await?,
        };
        let (cargo, _) = cargo::pack(&tx, flock, to, 0, None, description).await?;
        cargo::unpack(&cargo, &tx, &flock.key, None).await
    };
    let measure = async {
        let wanted = flocks.transact(read).await.ok()?;
        let maps = wanted.iter().filter(|it| it.basis.is_some()).map(|it| (it.root, it.basis));
        let bytes = flocks.link.tuning().hand_over_page_bytes;
        let few = PageLimits { bytes, first_patch_bytes: 0 };
        tree::changed_pages(&flocks.site, &Vec::from_iter(maps), few).await.ok()
    };
    let measured = tokio::time::timeout(PATIENCE, Box::pin(measure)).await;
    measured.ok().flatten().is_some_and(|changes| !changes.is_complete)
}

/// For the [`Cargo::previewed`] of the round `next`, given how far the one `before` it has `reached`.
pub fn previewed(before: &Cargo, reached: Reached, next: &Description) -> Vec<Option<Root>> {
    if !before.has_many_changes || reached < Reached::Checked {
        return before.previewed.clone();
    }
    let brought = before.wanted.iter().filter(|it| it.basis.is_some()).map(|it| it.root);
    let brought = std::collections::HashSet::<_>::from_iter(brought);
    let earlier = |(vm, disk, _)| Some(before.description.image(vm, disk)?.root.map());
    next.images().map(|image| earlier(image).filter(|root| brought.contains(root))).collect()
}

/// At the destination of a hand-over. It waits for as long as bytes arrive, and goes on through any silence, at which
/// it cancels `is_silent`. What a source that answers fails to give crosses with the rest.
pub async fn bring(
    flocks: &Flocks,
    transfer: &Transfer,
    cargo: &Cargo,
    is_silent: &CancellationToken,
) {
    let previewed = cargo.previewed.iter().copied().chain(std::iter::repeat(None));
    let since =
        |(it, preview): (&Wanted, Option<Root>)| Wanted { basis: preview.or(it.basis), ..*it };
    let wanted = &Vec::from_iter(cargo.wanted.iter().zip(previewed).map(since));
    let bring = async || -> Result<()> {
        if !flocks.link.bring_changes(transfer, wanted).await? {
            Box::pin(flocks.link.bring_many_changes(transfer, &cargo.wanted)).await?;
        }
        if cargo.has_old_basis {
            Box::pin(joined::bring(flocks, transfer, &cargo.wanted)).await?;
        }
        Ok(())
    };
    let mut tries = 0;
    while let Err(cause) = Box::pin(bring()).await
        && cause.is_transient()
    {
        tracing::debug!(job = transfer.id, %cause, "the changed pages have not come; trying again");
        tokio::time::sleep(RETRY_PAUSE).await;
        let answers = tokio::time::timeout(PATIENCE, stuck::answers(flocks, &transfer.from));
        if answers.await != Ok(true) {
            is_silent.cancel();
            continue;
        }
        tries += 1;
        if tries == TRIES_MAX {
            return;
        }
    }
}
