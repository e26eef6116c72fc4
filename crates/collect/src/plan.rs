//! Who takes part in a cycle, and where each mark goes.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use format::{Fingerprint, Name};
use rpc::Peer;
use serde::{Deserialize, Serialize};
use site::{Layout, Partition};
use store::Missing;

/// Fixed for the cycle, so a change of layout meanwhile cannot leave a node with part of a
/// partition's marks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub nodes: Vec<Peer>,
    /// For each partition, the positions in `nodes` of those that keep it. Never empty.
    keepers: Vec<Vec<usize>>,
}

impl Plan {
    /// `None` if some partition has no keeper among `nodes`.
    pub fn new(layout: &Layout, mut nodes: Vec<Peer>) -> Option<Self> {
        nodes.sort();
        let position = |name: &Name| nodes.binary_search_by(|node| node.name.cmp(name)).ok();
        let keepers: Vec<Vec<_>> =
            Partition::all().map(|p| layout.holders(p).filter_map(position).collect()).collect();
        keepers.iter().all(|keepers| !keepers.is_empty()).then_some(Self { nodes, keepers })
    }

    /// Whether a plan that came from another node can be indexed safely.
    pub fn is_well_formed(&self) -> bool {
        let sound =
            |row: &Vec<usize>| row.iter().max().is_some_and(|&last| last < self.nodes.len());
        self.keepers.len() == site::PARTITIONS && self.keepers.iter().all(sound)
    }

    pub fn keepers(&self, prefix: u64) -> &[usize] {
        &self.keepers[Partition::of_prefix(prefix).index()]
    }

    /// The one node that walks this page, however many maps share it.
    pub fn walker(&self, page: Fingerprint) -> usize {
        let keepers = self.keepers(page.prefix());
        keepers[page.prefix() as usize % keepers.len()]
    }

    /// The ranges for which the node gets every mark, with neighbours joined.
    pub fn ranges(&self, node: &Name) -> Vec<RangeInclusive<u64>> {
        let keeps =
            |p: &Partition| self.keepers[p.index()].iter().any(|&k| self.nodes[k].name == *node);
        let mut ranges: Vec<RangeInclusive<u64>> = Vec::new();
        for range in Partition::all().filter(keeps).map(Partition::range) {
            match ranges.last_mut() {
                Some(last) if last.end() + 1 == *range.start() => {
                    *last = *last.start()..=*range.end()
                }
                _ => ranges.push(range),
            }
        }
        ranges
    }

    /// Whether every node that `layout` gives this chunk to has said what it lacks. Only then is an
    /// unfound chunk known to be missing.
    pub fn all_looked(&self, layout: &Layout, prefix: u64, missing: &[Option<Missing>]) -> bool {
        let has_looked = |holder: &Name| {
            let mut keepers = self.keepers(prefix).iter();
            keepers.any(|&node| self.nodes[node].name == *holder && missing[node].is_some())
        };
        layout.holders(Partition::of_prefix(prefix)).all(has_looked)
    }

    /// The marked chunks that were found on no node, ascending. `None` is a node that could not say.
    pub fn unfound(&self, missing: &[Option<Missing>]) -> BTreeSet<u64> {
        let is_unfound = |&prefix: &u64| {
            let mut keepers = self.keepers(prefix).iter().flat_map(|&node| &missing[node]);
            keepers.all(|missing| missing.may_include(prefix))
        };
        // A partition's last prefix stands for whatever lies past the end of lists that were cut short.
        let listed = missing.iter().flatten().flat_map(|missing| missing.prefixes.iter().copied());
        let ends = Partition::all().map(|partition| *partition.range().end());
        listed.chain(ends).filter(is_unfound).collect()
    }
}
