//! Which parts of a disk have arrived, from the seals on its map.
//!
//! A cell is judged by one page within it, so the cost does not grow with the disk.

use std::ops::Range;

use format::{FANOUT, Fingerprint, Page, PageRef, Root};
use site::Site;

use crate::Result;

const CELLS_MAX: u64 = 128;
const ZEROS: char = ' ';
const ARRIVED: char = '#';
const AWAITED: char = '.';
const BEGUN: char = '+';
/// Leaves are sealed many at a time, so a small disk would show nothing until its end. This many
/// of the first unsealed ones, which is where a transfer works, are looked into.
const PROBES_MAX: usize = 16;

struct Cells {
    cells: Vec<char>,
    spans: u64,
}

impl Cells {
    /// The cells that the page at `position` of `level` touches.
    fn under(&self, level: u8, position: u64) -> Range<usize> {
        let (width, count) = (FANOUT.pow(level.into()), self.cells.len() as u64);
        let [start, end] = [position, position + 1].map(|at| (at * width).min(self.spans) * count);
        (start / self.spans) as usize..end.div_ceil(self.spans) as usize
    }

    fn paint(&mut self, level: u8, position: u64, with: char) {
        let under = self.under(level, position);
        self.cells[under].iter_mut().filter(|cell| **cell != AWAITED).for_each(|cell| *cell = with);
    }
}

#[rpc::boxed]
pub async fn map(site: &Site, root: Root, floor: u64) -> Result<String> {
    let spans = root.spans().max(1);
    let mut cells = Cells { cells: vec![ZEROS; spans.min(CELLS_MAX) as usize], spans };
    let mut pages: Vec<(u64, PageRef)> = root.top.map(|top| (0, top)).into_iter().collect();
    let mut unsealed_leaves = Vec::new();
    for level in (0..=root.level()).rev() {
        pages.dedup_by_key(|(position, _)| cells.under(level, *position).start);
        let ids =
            |pages: &[(u64, PageRef)]| Vec::from_iter(pages.iter().map(|(_, page)| page.page));
        let mut sealed = site.sealed(&ids(&pages), floor).await?.into_iter();
        pages.retain(|(position, page)| {
            let is_sealed = sealed.next() == Some(true);
            if !is_sealed && level == 0 && unsealed_leaves.len() < PROBES_MAX {
                unsealed_leaves.push((*position, page.page));
            }
            if is_sealed || level == 0 {
                cells.paint(level, *position, if is_sealed { ARRIVED } else { AWAITED });
            }
            !is_sealed && level > 0
        });
        let found = site.find(&ids(&pages)).await?;
        for ((position, _), chunk) in std::mem::take(&mut pages).into_iter().zip(found) {
            match chunk.and_then(|chunk| Page::decode(&chunk).ok()) {
                Some(Page::Branch(branch)) => pages.extend(
                    (branch.children.into_iter())
                        .map(|(slot, child)| (position * FANOUT + u64::from(slot), child)),
                ),
                _ => cells.paint(level, position, AWAITED),
            }
        }
    }
    for position in begun(site, unsealed_leaves).await? {
        let under = cells.under(0, position);
        cells.cells[under].fill(BEGUN);
    }
    Ok(cells.cells.into_iter().collect())
}

/// The part of their data that has arrived, of disks with these sizes and maps.
pub fn share<'a>(disks: impl Iterator<Item = (u64, &'a str)>) -> f64 {
    let (mut arrived, mut all) = (0., 0.);
    for (size, cells) in disks {
        let bytes = |kind| cells.matches(kind).count() as f64 * size as f64 / cells.len() as f64;
        arrived += bytes(ARRIVED) + bytes(BEGUN) / 2.;
        all += bytes(ARRIVED) + bytes(BEGUN) + bytes(AWAITED);
    }
    arrived / f64::max(all, 1.)
}

/// The positions of the leaves whose middle chunk is here.
async fn begun(site: &Site, leaves: Vec<(u64, Fingerprint)>) -> Result<Vec<u64>> {
    let found = site.find(&Vec::from_iter(leaves.iter().map(|(_, leaf)| *leaf))).await?;
    let middles = leaves.iter().zip(found).filter_map(|((position, _), chunk)| {
        let Ok(Page::Leaf(leaf)) = Page::decode(&chunk?) else { return None };
        Some((*position, leaf.extents.get(leaf.extents.len() / 2)?.chunk))
    });
    let (positions, chunks): (Vec<_>, Vec<_>) = middles.unzip();
    // No stamp is under zero, so looking raises none.
    let here = site.have(&chunks, 0).await?;
    Ok(positions.into_iter().zip(here).filter_map(|(at, here)| here.then_some(at)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_awaited_while_any_page_that_touches_it_is() {
        let mut cells = Cells { cells: vec![ZEROS; 8], spans: 1000 };
        cells.paint(1, 1, AWAITED);
        cells.paint(1, 0, ARRIVED);
        cells.paint(0, 999, ARRIVED);
        cells.paint(1, 200, AWAITED);
        assert_eq!(String::from_iter(cells.cells), "##...  #");
    }
}
