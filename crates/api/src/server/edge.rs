//! Checks that an uploaded map ends within its disk. A page does not say where it lies, so only
//! the commit can tell.

use std::collections::BTreeSet;

use format::{BLOCK_BYTES, Page, Root, SPAN_BYTES};
use futures::{StreamExt, TryStreamExt, stream};
use site::Site;
use tree::{ChunkSource, ReadError};

use crate::{Code, Problem};

const ROOTS_AT_ONCE: usize = 32;
const BLOCK: u64 = BLOCK_BYTES as u64;

/// The roots must have receipts for their levels.
pub async fn check_all(site: &Site, roots: BTreeSet<Root>) -> Result<(), Problem> {
    let check = async |root: Root| match overhangs(site, root).await {
        Ok(true) => Err(Code::Invalid.because(format!(
            "a map has data past the end of its {} bytes; import again",
            root.size
        ))),
        // Either the import has ended or the site has had a loss, and the commit deals with both.
        Ok(false) | Err(ReadError::Missing(_)) => Ok(()),
        // The same, where a node that was given up or cannot read may have the chunk.
        Err(error @ ReadError::Unfound { id, .. }) => {
            if site.search(&[id]).await? == [None] {
                Ok(())
            } else {
                Err(error.into())
            }
        }
        Err(error) => Err(error.into()),
    };
    let checks = Vec::from_iter(roots.into_iter().map(check));
    stream::iter(checks).buffer_unordered(ROOTS_AT_ONCE).try_collect().await
}

/// Follows the last entry of each page down to the last block that holds data.
async fn overhangs(site: &Site, root: Root) -> Result<bool, ReadError> {
    let Some(mut below) = root.top else { return Ok(false) };
    let mut span = 0;
    let last = loop {
        let malformed = ReadError::Malformed(below.page);
        match &*site.pages(&[below.page]).await?[0] {
            Page::Branch(branch) => {
                let (slot, child) = branch.children.last_key_value().ok_or(malformed)?;
                span += u64::from(*slot) * branch.spans_per_child();
                below = *child;
            }
            Page::Leaf(leaf) => break *leaf.extents.last().ok_or(malformed)?,
            Page::Patch(_) => return Err(malformed),
        }
    };
    let end = span * SPAN_BYTES + last.block_range().end as u64 * BLOCK;
    let past = end.saturating_sub(root.size);
    if past == 0 || past >= BLOCK {
        return Ok(past > 0);
    }
    // The padding of a last block would show once the disk grew.
    let chunk = site.get(&[last.chunk]).await?.remove(0);
    let used = usize::from(last.chunk_block + last.blocks) * BLOCK_BYTES;
    let padding = chunk.bytes().get(used - past as usize..used);
    Ok(padding.is_none_or(|padding| padding.iter().any(|byte| *byte != 0)))
}
