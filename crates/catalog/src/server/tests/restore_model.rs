//! An exhaustive search of a site whose lost voters return after a restore.
//!
//! The restored voter leads whenever it is up. One old voter stands for a majority of them. Any node
//! may stop and start at any time. [`Gate`] and [`Ballot::displaces`] are the code that ships.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, Model, Property};

use crate::protocol::Ballot;
use crate::server::recovery::{Gate, Position, Standing};

const RESTORED: usize = 0;
const OLD: usize = 1;
/// With two that have no vote.
const NODES: usize = 4;
const FLOOR: u64 = 1 << 50;
const RESTORED_BALLOT: Ballot = Ballot { term: FLOOR + 1, candidate: RESTORED as u64 };
const OLD_LOG: Position = Position { ballot: Ballot { term: 1, candidate: OLD as u64 }, index: 9 };
const NEVER_BACK: &str = "a node that has read the restored catalog never follows the old one";
const NOTHING_CONFIRMED: &str = "the old catalog serves nobody if a node could have told it";

/// A rule left out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Rules {
    All,
    NodesForget,
    OldLogsTakeAnyTerm,
    LeaderAsksNobody,
    NodesTellOnlyTheirLeader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_up: bool,
    leader: Option<Ballot>,
    restore: u64,
    has_read: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; NODES],
    old_vote: Ballot,
    old_leads: bool,
    has_asked: bool,
    campaigns: u8,
    /// Nodes that had read the restored catalog when the old voter first led after its start, and
    /// have been up from then until it served.
    could_tell: [bool; NODES],
}

impl Node {
    fn saw_leader(&mut self, seen: Ballot) {
        if seen.displaces(self.leader, self.restore) {
            self.leader = Some(seen);
        }
    }

    fn saw_restore(&mut self, restore: u64) {
        self.restore = self.restore.max(restore);
        self.leader.take_if(|leader| !leader.displaces(None, restore));
    }
}

impl World {
    fn old_serves(&self) -> bool {
        self.old_leads && self.has_asked && self.old_vote.term >= self.nodes[OLD].restore
    }
}

impl Rules {
    fn ask(self, w: &mut World, from: usize, to: usize) {
        let Node { is_up: true, leader, restore, .. } = w.nodes[to] else { return };
        if self != Self::NodesTellOnlyTheirLeader {
            w.nodes[from].saw_restore(restore);
        }
        leader.into_iter().for_each(|leader| w.nodes[from].saw_leader(leader));
    }

    fn elects(self, ballot: Ballot) -> bool {
        let (mut gate, me, none) = (Gate::default(), OLD as u64, BTreeSet::new());
        let own = Standing { vote: OLD_LOG.ballot, log: OLD_LOG, voters: vec![[me].into()] };
        gate.judge(me, &own, &none, &none, &BTreeMap::new());
        self == Self::OldLogsTakeAnyTerm || gate.admit_candidate(ballot, OLD_LOG).is_ok()
    }
}

impl Model for Rules {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { old_vote: OLD_LOG.ballot, ..World::default() };
        world.nodes[2..].fill(Node {
            is_up: true,
            leader: Some(OLD_LOG.ballot),
            ..Node::default()
        });
        vec![world]
    }

    fn actions(&self, now: &World, successors: &mut Vec<World>) {
        let mut when = |enabled: bool, step: &dyn Fn(&mut World)| {
            if enabled {
                successors.push(now.clone());
                successors.last_mut().into_iter().for_each(step);
            }
        };
        let is_restored_up = now.nodes[RESTORED].is_up;
        for (at, node) in now.nodes.into_iter().enumerate() {
            when(true, &|w| {
                let restore = if *self == Self::NodesForget { 0 } else { node.restore };
                w.nodes[at] = Node { is_up: !node.is_up, leader: None, restore, ..node };
                w.could_tell[at] &= w.has_asked;
                if at == OLD {
                    (w.old_leads, w.has_asked, w.could_tell) = Default::default();
                }
            });
            when(node.is_up && is_restored_up, &|w| w.nodes[at].saw_leader(RESTORED_BALLOT));
            when(node.is_up && now.old_serves(), &|w| w.nodes[at].saw_leader(now.old_vote));
            when(is_restored_up && node.leader == Some(RESTORED_BALLOT), &|w| {
                w.nodes[at].saw_restore(FLOOR);
                w.nodes[at].has_read = true;
            });
            (0..NODES).for_each(|to| when(node.is_up, &|w| self.ask(w, at, to)));
        }
        // The restored voter overrules any message of the old one, or calls it.
        when(is_restored_up && now.nodes[OLD].is_up && now.old_vote < RESTORED_BALLOT, &|w| {
            (w.old_vote, w.old_leads) = (RESTORED_BALLOT, false);
        });
        let ballot = Ballot { term: now.old_vote.term + 1, candidate: OLD as u64 };
        when(now.nodes[OLD].is_up && now.campaigns < 2 && self.elects(ballot), &|w| {
            (w.old_vote, w.old_leads, w.campaigns) = (ballot, true, w.campaigns + 1);
            if !w.has_asked {
                w.could_tell = w.nodes.map(|node| node.is_up && node.has_read);
            }
        });
        when(now.old_leads && !now.has_asked, &|w| {
            let asked = (0..NODES).filter(|_| *self != Self::LeaderAsksNobody);
            asked.for_each(|to| self.ask(w, OLD, to));
            w.has_asked = w.nodes[OLD].leader <= Some(w.old_vote);
        });
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_BACK, |_, w: &World| {
                let mut readers = w.nodes.iter().filter(|node| node.has_read);
                readers.all(|node| node.leader.is_none_or(|leader| leader == RESTORED_BALLOT))
            }),
            Property::always(NOTHING_CONFIRMED, |_, w: &World| {
                !(w.old_serves() && w.could_tell.contains(&true))
            }),
            // To the old voter this is a site that was never restored, whose other nodes are down.
            Property::sometimes("it serves if it reaches nobody", |_, w: &World| {
                w.old_serves() && w.nodes.iter().filter(|node| node.has_read).count() == NODES - 1
            }),
            Property::sometimes("all follow the restored catalog in the end", |_, w: &World| {
                w.campaigns == 2 && w.nodes.iter().all(|node| node.leader == Some(RESTORED_BALLOT))
            }),
        ]
    }
}

#[test]
fn no_node_goes_back_to_the_catalog_of_before_a_restore() {
    Rules::All.checker().spawn_bfs().join().assert_properties();
    for (rules, property) in [
        (Rules::NodesForget, NEVER_BACK),
        (Rules::OldLogsTakeAnyTerm, NEVER_BACK),
        (Rules::LeaderAsksNobody, NOTHING_CONFIRMED),
        (Rules::NodesTellOnlyTheirLeader, NOTHING_CONFIRMED),
    ] {
        rules.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
