//! Nodes that the layout has given up, and that may still have the last copy of a chunk.
//!
//! Repair copies only what the other owners have, and an owner that was paused or cut off does not
//! know what it missed. So until such a node has handed over or is removed, a chunk that it may have
//! is out of reach, and not lost. No request waits for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use catalog::{Node, Role};
use format::{Fingerprint, Name};
use serde::{Deserialize, Serialize};

use crate::Site;
use crate::layout::{Layout, PARTITIONS, Partition};

/// A bit for each partition. Stored as base64.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct Partitions([u8; PARTITIONS / 8]);

impl Partitions {
    const NONE: Self = Self([0; PARTITIONS / 8]);

    fn insert(&mut self, partition: Partition) {
        self.0[partition.index() / 8] |= 1 << (partition.index() % 8);
    }

    fn contains(&self, partition: Partition) -> bool {
        self.0[partition.index() / 8] & (1 << (partition.index() % 8)) != 0
    }
}

impl From<Partitions> for String {
    fn from(partitions: Partitions) -> Self {
        BASE64_STANDARD.encode(partitions.0)
    }
}

impl TryFrom<String> for Partitions {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bits = BASE64_STANDARD.decode(text).ok().and_then(|bytes| bytes.try_into().ok());
        bits.map(Self).ok_or("not a set of partitions")
    }
}

impl Layout {
    pub(crate) fn gave_up(&self, node: &Name, partition: Partition) -> bool {
        self.absentees.get(node).is_some_and(|partitions| partitions.contains(partition))
    }

    /// Adds the members of `old` that this layout gives up, and forgets absentees that were removed.
    pub(crate) fn noting_absentees(mut self, old: &Self, nodes: &[Node]) -> Self {
        let is_known = |name: &Name| nodes.iter().any(|node| node.name == *name);
        let is_given_up = |name| self.position(name).is_none() && is_known(name);
        let given_up = Vec::from_iter(old.members.iter().map(|member| is_given_up(&member.name)));
        self.absentees.retain(|name, _| is_known(name));
        if given_up.contains(&true) {
            for partition in Partition::all() {
                let asked = old.holder_positions(partition).chain(old.stand_ins(partition).iter());
                for member in asked.filter(|&member| given_up[member]) {
                    let name = old.members[member].name.clone();
                    self.absentees.entry(name).or_insert(Partitions::NONE).insert(partition);
                }
            }
        }
        self
    }
}

/// Made by [`Site::absentees`].
pub struct Absentees<'a> {
    site: &'a Site,
    earlier: Option<Arc<Layout>>,
}

impl Absentees<'_> {
    pub fn all(&self) -> BTreeSet<Name> {
        self.with(|_| true)
    }

    pub fn that_may_have(&self, id: Fingerprint) -> BTreeSet<Name> {
        self.with(|partitions| partitions.contains(Partition::of(id)))
    }

    /// Those that may have chunks of the partition, with its stand-ins that are down.
    pub fn and_stand_ins_for(&self, partition: Partition) -> BTreeSet<Name> {
        let (mut names, members) = (self.with(|it| it.contains(partition)), self.site.members());
        if let Some(layout) = &self.earlier {
            let stand_ins = layout.stand_ins(partition).iter().map(|at| &layout.members[at].name);
            let is_down = |name: &&Name| members.get(name).is_some() && !members.is_up(name);
            names.extend(stand_ins.filter(is_down).cloned());
        }
        names
    }

    fn with(&self, is_meant: impl Fn(&Partitions) -> bool) -> BTreeSet<Name> {
        let (now, members) = (self.site.absentees().earlier, self.site.members());
        let stores = |name| members.get(name).is_some_and(|node| node.has(Role::Storage));
        let all = self.earlier.iter().chain(&now).flat_map(|layout| &layout.absentees);
        let meant = all.filter(|(name, partitions)| stores(name) && is_meant(partitions));
        meant.map(|(name, _)| name.clone()).collect()
    }
}

impl Site {
    /// The nodes that are given up, now or when the result is asked. Call it before a search, since
    /// one can be given up, or return and hand over, while that runs.
    pub fn absentees(&self) -> Absentees<'_> {
        let earlier = self.views().borrow().as_ref().map(|view| Arc::clone(&view.layout));
        Absentees { site: self, earlier }
    }
}

#[cfg(test)]
mod tests {
    use crate::balance::HeavyRack;
    use crate::plan::{replan, wanted_members};

    use super::*;

    #[test]
    fn an_absentee_counts_only_where_a_read_would_have_asked_it() {
        let node = |n| {
            let name = Name::new(format!("n{n:02}")).unwrap();
            Node::new(rpc::Peer { name, address: "127.0.0.1:1".into() }, [Role::Storage])
        };
        let nodes = Vec::from_iter((0..20).map(node));
        let plan = |old, nodes: &[Node]| {
            replan(old, wanted_members(old, nodes.iter(), |_| true, &[]), 1, HeavyRack::Capped)
        };
        let old = plan(None, &nodes).unwrap();
        // The first is removed, and the second given up.
        let new = plan(Some(&old), &nodes[2..]).unwrap().noting_absentees(&old, &nodes[1..]);
        let stored = serde_json::to_string(&new.finish_move()).unwrap();
        let absentees = serde_json::from_str::<Layout>(&stored).unwrap().absentees;
        assert_eq!(Vec::from_iter(absentees.keys()), [&nodes[1].name]);
        for partition in Partition::all() {
            let was_asked = old.holds(1, partition) || old.stand_ins(partition).contains(1);
            assert_eq!(absentees[&nodes[1].name].contains(partition), was_asked);
        }
    }
}
