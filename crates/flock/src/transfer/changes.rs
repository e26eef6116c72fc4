//! Having the changes to a move's maps cross early, so that a salvage gives up only blocks that changed.
//!
//! The destination fetches them in one round trip while it starts the guests, and says that they have
//! started only afterwards. If they are too many for that, most cross before the guests stop.
//! See journal/maps-before-a-hand-over.md.

use std::time::Duration;

use catalog::Txn;
use format::{Name, Root};
use link::{Link, LinkError, Transfer, Wanted};
use tree::PageLimits;

use super::cargo;
use crate::records::{Cargo, Flock, Reached};
use crate::{Description, Flocks};

/// How long a launch or a preview waits for a link or a storage node that does not answer.
const PATIENCE: Duration = Duration::from_secs(4);
/// A failure may come after the pages have crossed, as if this site has lost a basis.
const TRIES_MAX: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// At the source, for [`Cargo::has_many_changes`]. A wrong answer costs time, or leaves more to the hand-over.
pub async fn are_many(
    flocks: &Flocks,
    flock: &Flock,
    to: &Name,
    now: Option<&Description>,
) -> bool {
    if flock.origin.is_none() && !flock.committed().any(|entry| entry.shared.contains(to)) {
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

/// At the destination of a hand-over. What this fails to bring crosses with the rest.
pub async fn bring(link: &Link, transfer: &Transfer, cargo: &Cargo) {
    let previewed = cargo.previewed.iter().copied().chain(std::iter::repeat(None));
    let since =
        |(it, preview): (&Wanted, Option<Root>)| Wanted { basis: preview.or(it.basis), ..*it };
    let wanted = &Vec::from_iter(cargo.wanted.iter().zip(previewed).map(since));
    let bring = async {
        for _ in 0..TRIES_MAX {
            let brought = link.bring_changes(transfer, wanted).await;
            let Err(LinkError::Unavailable(cause)) = brought else { break };
            tracing::debug!(
                job = transfer.id,
                cause,
                "the changed pages have not come; trying again"
            );
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    _ = tokio::time::timeout(PATIENCE, Box::pin(bring)).await;
}
