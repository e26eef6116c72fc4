//! An exhaustive search of the journal's rules: a writer, a janitor and a new host, over three
//! nodes that restart and drop folded entries at will, one disk that comes back old or empty, and a power cut.
//!
//! [`Chain`] and [`choose`] are the code that ships. Every entry is one position long, and since
//! there is one writer, a copy is described by where it ends.

use format::Name;
use stateright::{Checker, Model, Property};

use super::chain::{Chain, Found, Segment, Verdict, choose};

const NODES: usize = 3;
const SEGMENTS_MAX: usize = 2;

/// A rule left out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Broken {
    Nothing,
    AcknowledgesWithoutOneNode,
    BelievesRestartedNodes,
    IgnoresTickets,
    SkipsTheSecondLook,
    RollsBeforeTheOldIsSynced,
    RollsBeforeTheNewIsSynced,
    ForgetsWhatItDropped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Copy {
    end: u64,
    synced: u64,
    open: bool,
    vouched: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Made {
    segment: Segment,
    ticket: u64,
    copies: [Option<Copy>; NODES],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Writer {
    #[default]
    Between,
    Unlisted(usize),
    /// With the nodes that have confirmed the append in flight.
    Writing(usize, [bool; NODES]),
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Recovery {
    by_janitor: bool,
    chain: Chain,
    found: Vec<Vec<Option<Found>>>,
    /// A node has said that it dropped entries that this recovery still asks for.
    is_late: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    chain: Chain,
    revoked: bool,
    made: Vec<Made>,
    writer: Writer,
    written: u64,
    acknowledged: u64,
    flushed: u64,
    recovery: Option<Recovery>,
    recovered: Option<u64>,
    lost: bool,
    disk_failed: bool,
}

fn name(node: usize) -> Name {
    Name::new(node.to_string()).unwrap()
}

fn index(name: &Name) -> usize {
    name.parse().unwrap()
}

impl World {
    fn make(&mut self, nodes: &[usize], start: u64, end: u64, ticket: u64) -> usize {
        let mut copies = [None; NODES];
        let copy = Copy { end, synced: end, open: true, vouched: true };
        nodes.iter().for_each(|node| copies[*node] = Some(copy));
        let (id, nodes) = (self.made.len() as u64 + 1, nodes.iter().copied().map(name).collect());
        self.made.push(Made { segment: Segment { id, start, nodes }, ticket, copies });
        self.made.len() - 1
    }

    fn copies_on(&mut self, node: usize) -> impl Iterator<Item = (u64, &mut Option<Copy>)> {
        self.made.iter_mut().map(move |made| (made.segment.start, &mut made.copies[node]))
    }

    fn restart(&mut self, node: usize) {
        for copy in self.copies_on(node).filter_map(|(_, copy)| copy.as_mut()) {
            (copy.open, copy.vouched) = (false, false);
        }
    }

    fn fence(&mut self, id: u64, node: usize, from: u64, broken: Broken) -> Found {
        let Some(copy) = &mut self.made[id as usize - 1].copies[node] else {
            return Found::Nothing;
        };
        copy.open = false;
        let end = copy.end.max(from);
        let whole = copy.vouched || broken == Broken::BelievesRestartedNodes;
        if whole { Found::Whole { end } } else { Found::Part { end } }
    }

    /// Forgets segments that nobody will look at again, so that equal worlds compare equal.
    fn tidy(mut self) -> Self {
        for (at, made) in self.made.iter_mut().enumerate() {
            let id = made.segment.id;
            let in_use = self.chain.lists(id)
                || self.recovery.as_ref().is_some_and(|recovery| recovery.chain.lists(id))
                || matches!(self.writer, Writer::Unlisted(own) | Writer::Writing(own, _) if own == at);
            if !in_use {
                let segment = Segment { id, start: 0, nodes: Vec::new() };
                *made = Made { segment, ticket: 0, copies: [None; NODES] };
            }
        }
        self
    }

    fn begin_recovery(&self, by_janitor: bool) -> Recovery {
        let found = self.chain.segments.iter().map(|s| vec![None; s.nodes.len()]).collect();
        Recovery { by_janitor, chain: self.chain.clone(), found, is_late: false }
    }

    fn rewrite(&mut self, read: &Chain, end: u64, broken: Broken) {
        let made = self.make(&[0, 1, 2], read.folded, end, read.ticket);
        let ticket = if broken == Broken::IgnoresTickets { self.chain.ticket } else { read.ticket };
        self.chain.extend(self.made[made].segment.clone(), ticket);
    }
}

impl Recovery {
    /// `None` while it must wait, and `Some(None)` if the journal is lost.
    fn end(&self) -> Option<Option<u64>> {
        let mut reached = self.chain.folded;
        for ((_, from, end), found) in self.chain.unfolded().zip(&self.found) {
            assert_eq!(from, reached, "the chain has a gap");
            // The code goes by that node's word on how far the segment reached, which is never less.
            reached = match choose(found, end.or(self.is_late.then_some(from + 1))) {
                Verdict::Take(index) => match found[index] {
                    Some(Found::Whole { end: has } | Found::Part { end: has }) => {
                        end.unwrap_or(has)
                    }
                    _ => unreachable!("a copy was chosen"),
                },
                Verdict::Wait => return None,
                Verdict::Lost => return Some(None),
            };
        }
        Some(Some(reached))
    }
}

#[derive(Clone, Copy)]
struct Journal {
    broken: Broken,
    entries_max: u64,
    has_janitor: bool,
    has_rolls: bool,
    has_bad_disk: bool,
}

/// Two entries with everything make too many states for a quick test.
const SCOPES: [Journal; 3] = {
    let (broken, has_janitor, has_rolls, has_bad_disk) = (Broken::Nothing, true, true, true);
    let all = Journal { broken, entries_max: 2, has_janitor, has_rolls, has_bad_disk };
    [
        Journal { has_janitor: false, has_rolls: false, ..all },
        Journal { entries_max: 1, ..all },
        Journal { has_rolls: false, has_bad_disk: false, ..all },
    ]
};

/// Collects the successors of one world.
struct Steps<'a> {
    from: &'a World,
    to: Vec<World>,
}

impl Steps<'_> {
    fn when(&mut self, enabled: bool, step: impl FnOnce(&mut World)) {
        if enabled {
            let mut world = self.from.clone();
            step(&mut world);
            self.to.push(world);
        }
    }
}

impl Journal {
    fn writer_steps(&self, steps: &mut Steps) {
        let now = steps.from;
        if now.writer == Writer::Dead {
            return;
        }
        steps.when(now.written < self.entries_max, |w| w.written += 1);
        steps.when(!now.revoked, |w| w.chain.fold_to(w.written));
        steps.when(true, |w| w.writer = Writer::Between);
        match now.writer {
            Writer::Between => {
                for nodes in [&[0, 1, 2][..], &[0, 1]] {
                    // Going without a node matters only if another's disk can fail.
                    let is_tried = self.has_bad_disk || nodes.len() == NODES;
                    steps.when(is_tried && now.made.len() < SEGMENTS_MAX && !now.revoked, |w| {
                        let start = w.flushed.max(w.chain.folded);
                        w.writer =
                            Writer::Unlisted(w.make(nodes, start, w.written, w.chain.ticket));
                    });
                }
                let idle = !now.revoked && now.chain.folded == now.written;
                steps.when(idle && !now.chain.segments.is_empty(), |w| {
                    w.chain.close(100 + w.made.len() as u64);
                });
            }
            Writer::Unlisted(made) => steps.when(!now.revoked, |w| {
                let Made { segment, ticket, copies } = w.made[made].clone();
                let filled = copies.iter().flatten().map(|copy| copy.end).max();
                w.writer = Writer::Between;
                if w.chain.extend(segment, ticket) {
                    w.writer = Writer::Writing(made, [false; NODES]);
                    w.acknowledged = filled.expect("a listed segment has copies");
                    w.flushed = w.acknowledged;
                }
            }),
            Writer::Writing(made, confirmed) => {
                self.append_steps(steps, made, confirmed);
                self.roll_steps(steps, made);
            }
            Writer::Dead => {}
        }
    }

    /// The writer has fed a second segment from `start` on, beside the listed one, and now lists it.
    /// Until then nobody else knows of it, so that is one step.
    fn roll_steps(&self, steps: &mut Steps, old: usize) {
        let now = steps.from;
        let Segment { id: ticket, start: old_start, .. } = now.made[old].segment;
        let may_list = self.has_rolls
            && now.made.len() < SEGMENTS_MAX
            && !now.revoked
            && now.chain.ticket == ticket;
        for start in old_start..=now.acknowledged {
            let is_synced =
                start <= now.flushed || self.broken == Broken::RollsBeforeTheOldIsSynced;
            steps.when(may_list && (is_synced || start <= now.chain.folded), |w| {
                let new = w.make(&[0, 1, 2], start, w.acknowledged, ticket);
                let synced = match self.broken {
                    Broken::RollsBeforeTheNewIsSynced => start,
                    _ => start.max(w.flushed),
                };
                w.made[new].copies.iter_mut().flatten().for_each(|copy| copy.synced = synced);
                w.chain.extend(w.made[new].segment.clone(), ticket);
                w.writer = Writer::Writing(new, [false; NODES]);
            });
        }
    }

    fn append_steps(&self, steps: &mut Steps, made: usize, confirmed: [bool; NODES]) {
        let now = steps.from;
        let nodes: Vec<usize> = now.made[made].segment.nodes.iter().map(index).collect();
        let open = |node: usize| now.made[made].copies[node].filter(|copy| copy.open);
        for &node in &nodes {
            let fits = open(node).is_some_and(|copy| copy.end == now.acknowledged);
            steps.when(fits && now.written > now.acknowledged, |w| {
                w.made[made].copies[node].as_mut().unwrap().end += 1;
                let mut confirmed = confirmed;
                confirmed[node] = true;
                w.writer = Writer::Writing(made, confirmed);
            });
        }
        let spared = usize::from(self.broken == Broken::AcknowledgesWithoutOneNode);
        steps.when(confirmed.iter().filter(|yes| **yes).count() + spared >= nodes.len(), |w| {
            w.acknowledged += 1;
            w.writer = Writer::Writing(made, [false; NODES]);
        });
        steps.when(nodes.iter().all(|node| open(*node).is_some()), |w| {
            w.made[made].copies.iter_mut().flatten().for_each(|copy| copy.synced = copy.end);
            w.flushed = w.acknowledged;
        });
    }

    fn recovery_steps(&self, steps: &mut Steps) {
        let now = steps.from;
        let can_rewrite =
            self.has_janitor && now.made.len() < SEGMENTS_MAX && !now.chain.segments.is_empty();
        let Some(recovery) = &now.recovery else {
            steps.when(can_rewrite && !now.revoked, |w| w.recovery = Some(w.begin_recovery(true)));
            return steps.when(now.recovered.is_none(), |w| {
                (w.revoked, w.chain.ticket) = (true, 200 + w.made.len() as u64);
                w.recovery = Some(w.begin_recovery(false));
            });
        };
        for (at, (segment, from, _)) in recovery.chain.unfolded().enumerate() {
            for (place, node) in segment.nodes.iter().enumerate() {
                let asks = recovery.end().is_none() && recovery.found[at][place].is_none();
                let (made, node) = (segment.id as usize - 1, index(node));
                let garbage = now.chain.disowns(segment.id, now.made[made].ticket);
                // A restart or a deletion shows only when the node is asked, so it happens here.
                for (restarts, deletes) in [(false, false), (true, false), (false, true)] {
                    steps.when(asks && (garbage || !deletes), |w| {
                        if restarts {
                            w.restart(node);
                        }
                        w.made[made].copies[node].take_if(|_| deletes);
                        let found = w.fence(segment.id, node, from, self.broken);
                        w.recovery.as_mut().unwrap().found[at][place] = Some(found);
                    });
                }
                // So does the dropping of parts, which a fold since this recovery began allows.
                let has_more = now.made[made].copies[node].is_some_and(|copy| copy.end > from);
                steps.when(asks && has_more && now.chain.folded > from, |w| {
                    w.fence(segment.id, node, from, self.broken);
                    let recovery = w.recovery.as_mut().unwrap();
                    recovery.found[at][place] = Some(Found::Part { end: from });
                    recovery.is_late |= self.broken != Broken::ForgetsWhatItDropped;
                });
            }
        }
        // A janitor that works while the new host recovers takes all its steps at once.
        steps.when(can_rewrite && !recovery.by_janitor && recovery.chain == now.chain, |w| {
            let mut quick = w.begin_recovery(true);
            for (at, (segment, from, _)) in recovery.chain.unfolded().enumerate() {
                let fence = |node| Some(w.fence(segment.id, index(node), from, self.broken));
                quick.found[at] = segment.nodes.iter().map(fence).collect();
            }
            match quick.end().expect("all have answered") {
                Some(end) => w.rewrite(&quick.chain, end, self.broken),
                None => w.lost = true,
            }
        });
        let Some(end) = recovery.end() else { return };
        let current = recovery.chain == now.chain;
        steps.when(true, |w| {
            w.recovery = None;
            match end {
                None => w.lost |= current,
                Some(end) if recovery.by_janitor => w.rewrite(&recovery.chain, end, self.broken),
                Some(end) if current || self.broken == Broken::SkipsTheSecondLook => {
                    w.recovered = Some(end);
                }
                Some(_) => {}
            }
        });
    }

    fn node_steps(&self, steps: &mut Steps) {
        let now = steps.from;
        // Node 0 is in every segment, so no other node's disk could do more harm.
        for emptied in [false, true] {
            steps.when(self.has_bad_disk && !now.disk_failed, |w| {
                w.disk_failed = true;
                for (start, copy) in w.copies_on(0) {
                    let old = Copy { end: start, synced: start, open: false, vouched: false };
                    *copy = copy.filter(|_| !emptied).map(|_| old);
                }
            });
        }
        steps.when(now.writer != Writer::Dead, |w| {
            (w.writer, w.acknowledged, w.written, w.recovery) = (Writer::Dead, w.flushed, 0, None);
            (0..NODES).for_each(|node| w.restart(node));
            let copies = w.made.iter_mut().flat_map(|made| made.copies.iter_mut().flatten());
            copies.for_each(|copy| copy.end = copy.synced);
        });
    }
}

impl Model for Journal {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, from: &World, successors: &mut Vec<World>) {
        let mut steps = Steps { from, to: Vec::new() };
        self.writer_steps(&mut steps);
        if from.recovered.is_none() {
            self.recovery_steps(&mut steps);
            self.node_steps(&mut steps);
        }
        successors.extend(steps.to.into_iter().map(World::tidy).filter(|world| world != from));
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let kept = |_: &Self, world: &World| {
            !world.lost && world.recovered.is_none_or(|end| end >= world.acknowledged)
        };
        let mut properties = vec![Property::always("nothing acknowledged is lost", kept)];
        if self.broken == Broken::Nothing {
            properties.push(Property::sometimes(
                "recovers after a second segment and a bad disk",
                |model: &Self, w: &World| {
                    w.disk_failed == model.has_bad_disk
                        && w.made.len() == 2
                        && w.recovered == Some(model.entries_max)
                },
            ));
        }
        properties
    }
}

#[test]
fn no_acknowledged_entry_is_lost() {
    for scope in SCOPES {
        let checker = scope.checker().threads(2).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    use Broken::*;
    let all = [
        AcknowledgesWithoutOneNode,
        BelievesRestartedNodes,
        IgnoresTickets,
        SkipsTheSecondLook,
        RollsBeforeTheOldIsSynced,
        RollsBeforeTheNewIsSynced,
        ForgetsWhatItDropped,
    ];
    for (index, broken) in all.into_iter().enumerate() {
        let scope = SCOPES[if broken == ForgetsWhatItDropped { 2 } else { 1 }];
        let checker = Journal { broken, ..scope }.checker().spawn_bfs().join();
        assert!(checker.discovery("nothing acknowledged is lost").is_some(), "rule {index}");
    }
}
