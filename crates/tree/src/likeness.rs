//! Whether two maps of different shapes hold the same bytes.

use format::{Root, SPAN_BYTES};
use futures::try_join;
use rangemap::RangeSet;

use crate::{ChunkSource, ReadError, holes, leaf_refs, leaves, patch_refs, read};

/// How a second root stands to a first. Each is further from it than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// It has every byte that the first has.
    Covers,
    /// It has holes where the first has bytes, and agrees elsewhere.
    Lacks,
    Differs,
}

/// Reads data only in the spans that the two map differently.
pub async fn likeness(
    source: &dyn ChunkSource,
    first: Root,
    second: Root,
) -> Result<Likeness, ReadError> {
    if first.size != second.size {
        return Ok(Likeness::Differs);
    }
    let (data, masks) = try_join!(
        unlike_spans(source, first.map(), second.map()),
        unlike_spans(source, first.mask(), second.mask())
    )?;
    let mut likeness = Likeness::Covers;
    for span in (&data | &masks).into_iter().flatten().take_while(|span| *span < first.spans()) {
        let range = span * SPAN_BYTES..first.size.min((span + 1) * SPAN_BYTES);
        let missing = |root| holes::missing(source, root, range.clone());
        let (old_holes, new_holes) = try_join!(missing(first), missing(second))?;
        let holes = &old_holes | &new_holes;
        if holes != old_holes {
            likeness = Likeness::Lacks;
        }
        let leaf = |root| leaves(source, root, std::slice::from_ref(&range));
        let ((old, new), known) =
            (try_join!(leaf(first), leaf(second))?, Vec::from_iter(holes.gaps(&range)));
        if old == new || known.is_empty() {
            continue;
        }
        let bytes = |root: Root| read(source, root.map(), range.clone());
        let (old, new) = try_join!(bytes(first), bytes(second))?;
        for part in known {
            let part = (part.start - range.start) as usize..(part.end - range.start) as usize;
            if old[part.clone()] != new[part] {
                return Ok(Likeness::Differs);
            }
        }
    }
    Ok(likeness)
}

/// Outside these spans the two maps are sure to be the same.
async fn unlike_spans(
    source: &dyn ChunkSource,
    first: Root,
    second: Root,
) -> Result<RangeSet<u64>, ReadError> {
    let mut spans = RangeSet::new();
    if first == second {
        return Ok(spans);
    }
    let all = 0..first.size;
    let stored = |root| leaf_refs(source, root, std::slice::from_ref(&all));
    let (old, new) = try_join!(stored(first), stored(second))?;
    for (these, those) in [(&old, &new), (&new, &old)] {
        let unlike = these.iter().filter(|leaf| those.binary_search(leaf).is_err());
        spans.extend(unlike.map(|(span, _)| *span..span + 1));
    }
    let (old, new) = try_join!(patch_refs(source, first), patch_refs(source, second))?;
    if old != new {
        spans.extend(old.iter().chain(&new).map(|it| it.spans()).filter(|it| !it.is_empty()));
    }
    Ok(spans)
}
