//! An exhaustive search of a journal under restores of the catalog.
//!
//! The host of the lost catalog writes for as long as its segment takes entries. It may follow the
//! restored catalog for a while, and go back to its own at a restart.
//! Any backup may be restored, and then any other. [`Chain`] is the code that ships.

use stateright::{Checker, Model, Property};

use super::chain::{Chain, Segment};

const NODES: usize = 3;
const SEGMENTS_MAX: usize = 2;
const ONE_WRITER: &str = "the old host acknowledges nothing once the flock is confirmed";
const NONE_DELETED: &str = "no segment is deleted between a restore and the first gc";

/// A rule left out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Rules {
    All,
    NodesCloseNothing,
    NodesMakeSegmentsForAnyHost,
    NodesGoByAnEarlierHeartbeat,
    TwoNodesMayBeSilent,
    JanitorIgnoresTheReprieve,
    FoldDeletesABackupsSegments,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Made {
    ticket: u64,
    /// Whether each node's copy takes entries, if it has one.
    open: [Option<bool>; NODES],
    is_deleted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    chain: Chain,
    made: Vec<Made>,
    backups: Vec<Chain>,
    restores: u64,
    heard: [bool; NODES],
    /// An earlier process of the old host sent the restored catalog a heartbeat.
    has_visited: bool,
    is_confirmed: bool,
    is_reprieved: bool,
    deleted_early: bool,
}

impl World {
    fn delete(&mut self, id: u64) {
        let was_deleted = std::mem::replace(&mut self.made[id as usize].is_deleted, true);
        self.deleted_early |= self.is_reprieved && !was_deleted;
    }

    fn change(&mut self, change: impl FnOnce(&mut Chain)) {
        let before = self.chain.clone();
        change(&mut self.chain);
        for segment in Vec::from_iter(before.dropped_from(&self.chain)) {
            self.delete(segment.id);
        }
    }

    fn old_host_can_write(&self) -> bool {
        self.made.last().is_some_and(|made| !made.is_deleted && !made.open.contains(&Some(false)))
    }
}

impl Model for Rules {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World { chain: Chain { ticket: 100, ..Chain::default() }, ..World::default() }]
    }

    fn actions(&self, now: &World, successors: &mut Vec<World>) {
        let mut when = |enabled: bool, step: &dyn Fn(&mut World)| {
            if enabled {
                successors.push(now.clone());
                successors.last_mut().into_iter().for_each(step);
            }
        };
        let is_lost = now.restores > 0;
        for left_out in 0..=NODES {
            when(!is_lost && now.made.len() < SEGMENTS_MAX, &|w| {
                let (id, ticket) = (w.made.len() as u64, w.chain.ticket);
                let open = std::array::from_fn(|node| (node != left_out).then_some(true));
                w.made.push(Made { ticket, open, is_deleted: false });
                let segment = Segment { id, start: id, nodes: Vec::new() };
                w.change(|chain| assert!(chain.extend(segment, ticket)));
            });
        }
        when(!is_lost, &|w| {
            let end = w.made.len() as u64;
            w.change(|chain| chain.fold_to(end));
        });
        when(!is_lost && now.backups.len() < 2, &|w| w.backups.push(w.chain.clone()));
        for backup in &now.backups {
            when(now.restores < 2, &|w| {
                w.chain = Chain { from_backup: true, ..backup.clone() };
                (w.restores, w.heard) = (w.restores + 1, [false; NODES]);
                (w.is_confirmed, w.is_reprieved) = (false, true);
            });
        }
        for node in 0..NODES {
            when(is_lost, &|w| {
                w.heard[node] = true;
                for made in w.made.iter_mut().filter(|_| *self != Self::NodesCloseNothing) {
                    made.open[node] = made.open[node].and(Some(false));
                }
            });
        }
        when(is_lost, &|w| w.has_visited = true);
        // Its own catalog has come back, and lists a new segment on any two nodes.
        let is_fooled = now.has_visited && *self == Self::NodesGoByAnEarlierHeartbeat;
        let makes = |heard: bool| !heard || is_fooled || *self == Self::NodesMakeSegmentsForAnyHost;
        let open = now.heard.map(|heard| makes(heard).then_some(true));
        when(is_lost && now.made.len() < SEGMENTS_MAX && open.iter().flatten().count() > 1, &|w| {
            w.made.push(Made { ticket: 300, open, is_deleted: false });
        });
        let silent = now.heard.iter().filter(|heard| !**heard).count();
        let silent_max = 1 + usize::from(*self == Self::TwoNodesMayBeSilent);
        when(is_lost && !now.is_confirmed && silent <= silent_max, &|w| {
            for segment in &now.chain.segments {
                w.made[segment.id as usize].open = [Some(false); NODES];
            }
            w.chain.from_backup &= *self != Self::FoldDeletesABackupsSegments;
            w.change(|chain| chain.close(200 + now.restores));
            w.is_confirmed = true;
        });
        let may_delete = !now.is_reprieved || *self == Self::JanitorIgnoresTheReprieve;
        for (id, made) in (0..).zip(&now.made) {
            when(may_delete && now.chain.disowns(id, made.ticket), &|w| w.delete(id));
        }
        when(now.is_reprieved, &|w| w.is_reprieved = false);
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WRITER, |_, w: &World| {
                !(w.is_confirmed && w.old_host_can_write())
            }),
            Property::always(NONE_DELETED, |_, w: &World| !w.deleted_early),
            Property::sometimes("all segments go in the end", |_, w: &World| {
                w.restores == 2 && w.made.iter().filter(|made| made.is_deleted).count() == 2
            }),
        ]
    }
}

#[test]
fn a_restore_fences_the_old_host_and_deletes_nothing() {
    Rules::All.checker().spawn_bfs().join().assert_properties();
    for (rules, property) in [
        (Rules::NodesCloseNothing, ONE_WRITER),
        (Rules::NodesMakeSegmentsForAnyHost, ONE_WRITER),
        (Rules::NodesGoByAnEarlierHeartbeat, ONE_WRITER),
        (Rules::TwoNodesMayBeSilent, ONE_WRITER),
        (Rules::JanitorIgnoresTheReprieve, NONE_DELETED),
        (Rules::FoldDeletesABackupsSegments, NONE_DELETED),
    ] {
        rules.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
