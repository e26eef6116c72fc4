//! Whether a segment is as safe as the site can make it.
//!
//! The writer, the janitor, `status` and `ok-to-stop` all judge by this.

use catalog::{Members, Node, NodeState, Role};

pub(super) const COPIES: usize = 3;
/// Any one node may be lost, so a segment never starts on fewer, unless the site has only one.
pub(super) const COPIES_MIN: usize = 2;

/// What some nodes give a segment, or could at best.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Spread {
    pub copies: usize,
    pub racks: usize,
}

impl Spread {
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        let (mut copies, mut apart) = (0, Vec::<&Node>::new());
        for node in nodes {
            copies += 1;
            if !apart.iter().any(|other| share_a_rack(node, other)) {
                apart.push(node);
            }
            if apart.len() == COPIES {
                break;
            }
        }
        Self { copies: COPIES.min(copies), racks: apart.len() }
    }

    pub fn falls_short_of(self, best: Self) -> bool {
        self.copies < best.copies || self.racks < best.racks
    }
}

/// As for chunks, a node with no rack is alone in one.
pub(super) fn share_a_rack(one: &Node, other: &Node) -> bool {
    !one.rack.is_empty() && one.rack == other.rack
}

/// A node in maintenance stays, and takes journals for as long as it is up.
pub(super) fn is_staying(node: &Node) -> bool {
    node.state != NodeState::Draining
}

/// The nodes that journals belong on, whether or not they are up.
pub(super) fn takers(members: &Members) -> impl Iterator<Item = &Node> {
    members.with_role(Role::Storage).filter(|node| is_staying(node))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spread(racks: &[&str]) -> Spread {
        let peer = rpc::Peer { name: "n".parse().unwrap(), address: String::new() };
        let node = |rack: &&str| Node { rack: (*rack).into(), ..Node::new(peer.clone(), []) };
        Spread::of(&Vec::from_iter(racks.iter().map(node)))
    }

    #[test]
    fn a_segment_needs_as_many_copies_and_racks_as_the_site_can_give() {
        let site = spread(&["a", "a", "b", "b", "c", "d"]);
        assert!(spread(&["a", "a", "b"]).falls_short_of(site));
        assert!(!spread(&["a", "b", "d"]).falls_short_of(site));
        assert!(!spread(&["a", "a", "b"]).falls_short_of(spread(&["a", "a", "b", "b"])));
        assert!(spread(&["a", "b"]).falls_short_of(spread(&["a", "a", "b"])));
        assert!(spread(&["a", "a", ""]).falls_short_of(spread(&["a", "a", "", ""])));
    }
}
