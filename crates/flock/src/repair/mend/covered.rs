//! Mending states by giving them maps of another shape, with the same bytes.
//!
//! A map still names what lies under its patches, so a state whose lost chunks have all been written
//! over could not be sent, though it reads whole. And no import makes a chunk again of which an update
//! has left only slices, but it does make the [twin](Leaf::twin) of their leaf.

use std::collections::{BTreeMap, HashMap};

use disk::DiskError;
use format::{Fingerprint, Leaf, Page, PageRef, Root};
use tree::holes::Stock as _;
use tree::{ReadError, UpdateError};

use crate::records::Flock;
use crate::repair::holes::part;
use crate::repair::holes::stock::{IfAbsent, Stock};
use crate::{Flocks, Result};

/// A root that would stay damaged keeps its shape, by which a copy can still mend it.
pub async fn shed(flocks: &Flocks, path: &str, damage: &site::Damage) -> Result<()> {
    let flock = flocks.catalog().get::<Flock>(path).await?;
    let Some(flock) = &flock.filter(|_| damage.roots_proven > 0) else { return Ok(()) };
    let mut parts = part::roots(flocks, flock, |it| damage.lists(Some(&it.label.name))).await?;
    let broken = flocks.presumed_broken(parts.iter().map(|(_, root)| *root).collect()).await?;
    parts.retain(|(_, root)| broken.contains(root));
    let mut stock = None;
    for (part, old) in &parts {
        let twins = stored_twins(flocks, *old).await?;
        let patches = tree::patch_refs(&flocks.site, *old).await.unwrap_or_default();
        if twins.is_empty() && patches.is_empty() {
            continue;
        }
        let stock = match &stock {
            Some(stock) => stock,
            None => &*stock.insert(Stock::open(flocks, IfAbsent::Prove).await?),
        };
        let new = match reshape(stock, *old, twins).await {
            Err(UpdateError::Read(ReadError::Missing(_) | ReadError::Unfound { .. })) => continue,
            new => new.map_err(DiskError::from)?,
        };
        if new != *old && flocks.presumed_broken(vec![new]).await?.is_empty() {
            let commit = |tx| async move {
                stock.require(&tx).await?;
                part::replace(&tx, &flock.key, part, *old, new).await
            };
            flocks.transact(commit).await?;
        }
    }
    Ok(())
}

/// The leaves that lack a chunk and whose twins the site has, each with that twin.
async fn stored_twins(flocks: &Flocks, root: Root) -> Result<HashMap<Fingerprint, Leaf>> {
    let (site, mut twins) = (flocks.site.bulk().for_mending(), HashMap::new());
    for pages in flocks.incomplete_pages(&[root.map()]).await? {
        let found = site.search(&pages).await?.into_iter().flatten();
        let (leaves, named): (Vec<_>, Vec<_>) =
            found.filter_map(|page| Some((page.id(), Leaf::twin(&page)?))).unzip();
        for (leaf, twin) in leaves.into_iter().zip(site.search(&named).await?) {
            if let Some(Ok(Page::Leaf(twin))) = twin.as_ref().map(Page::decode) {
                twins.insert(leaf, twin);
            }
        }
    }
    Ok(twins)
}

async fn reshape(
    stock: &Stock<'_>,
    mut root: Root,
    twins: HashMap<Fingerprint, Leaf>,
) -> Result<Root, UpdateError> {
    let mut whole = HashMap::<_, PageRef>::new();
    for (leaf, twin) in twins {
        let Some((page, _)) = twin.encode() else { continue };
        let ids = Vec::from_iter(twin.extents.iter().map(|it| it.chunk).chain([page.page]));
        whole.extend((!stock.secure(&ids).await?.contains(&false)).then_some((leaf, page)));
    }
    if !whole.is_empty() {
        let leaves = tree::leaf_refs(stock, root, std::slice::from_ref(&(0..root.size))).await?;
        let twin = |(span, leaf): (u64, PageRef)| Some((span, Some(*whole.get(&leaf.page)?)));
        let changed = BTreeMap::from_iter(leaves.into_iter().filter_map(twin));
        root = tree::update(stock, stock, root, changed).await?;
    }
    tree::holes::shed(stock, root).await
}
