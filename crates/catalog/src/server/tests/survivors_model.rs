//! An exhaustive search of a site that loses voters and their disks, and of its operator.
//!
//! Elections and polls are single steps here, since [`super::model`] takes those apart. Any set of
//! nodes may be out of reach in any step, which stands for stopped, cut-off and unreadable ones. A
//! node that was given up may still run. [`Gate`], [`held`] and [`way_on`] are the code that ships.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::protocol::Ballot;
use crate::server::mark::held;
use crate::server::recovery::{Gate, Position, Report, Standing, Verdict};
use crate::server::survivors::{Way, best, way_on};
use crate::server::types::Id;

const EPOCH_IS_WHOLE: &str = "each leader holds all that was confirmed before its election";
const RECOVERY_KEEPS: &str = "a recovery keeps each confirmed entry that a surviving log holds";
const RESTORE_ASKS: &str = "a restore passes over a log that it reached only with --force";
const RESTORE_TELLS: &str = "a restore reports each confirmed entry of the logs that it reached";
const LOSSLESS: &str = "the voters that are left commit again in the same epoch";
const LOSSY: &str = "a new epoch begins from a log that outlived most voters";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    /// Without it, a voter that cannot read its file answers as one that never had any.
    UnreadableIsSilent,
    Mark,
    DistrustMarkOfEarlierBoot,
    HearEverySurvivor,
    ReadAfterFencing,
    RefuseWithoutForce,
}

struct Site {
    voters: Id,
    /// How many disks may be emptied, rolled back or unreadable.
    faults: u8,
    terms: u8,
    without: Option<Guard>,
}

/// The term of each entry after the backup's last. `None` on an empty disk.
type Log = Option<Vec<u8>>;
/// A bit for each node.
type Nodes = u8;

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    log: Log,
    mark: Position,
    /// What it reports of its past until it has caught up.
    held: Position,
    /// The least log that it votes for. `None` while it abstains.
    floor: Option<Position>,
    leads: bool,
    is_given_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Command {
    None,
    /// It has asked these nodes, and the old catalog is not fenced yet.
    Recovering {
        asked: Nodes,
        found: Log,
    },
    Restoring {
        asked: Nodes,
        found: Log,
        force: bool,
    },
    Recovered(Log),
    Restored {
        asked: Nodes,
        reported: Log,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<Node>,
    term: u8,
    faults: u8,
    had_power_cut: bool,
    confirmed: Vec<u8>,
    /// What had been confirmed at the last election.
    owed: Vec<u8>,
    command: Command,
}

fn position(log: &Log) -> Position {
    log.as_ref().map_or_else(Position::default, |log| Position {
        ballot: Ballot { term: log.last().copied().unwrap_or(0).into(), candidate: 0 },
        index: log.len() as u64 + 1,
    })
}

fn ids(nodes: Nodes) -> impl Iterator<Item = Id> + Clone {
    (0..8).filter(move |id| nodes & 1 << id != 0)
}

impl World {
    fn node(&self, id: Id) -> &Node {
        &self.nodes[id as usize]
    }

    fn lost(&self) -> BTreeSet<Id> {
        (0..).zip(&self.nodes).filter(|(_, it)| it.is_given_up).map(|(id, _)| id).collect()
    }

    fn confirmed_in(&self, log: &Log) -> usize {
        log.iter().flatten().zip(&self.confirmed).take_while(|(has, is)| has == is).count()
    }
}

impl Site {
    fn has(&self, guard: Guard) -> bool {
        self.without != Some(guard)
    }

    fn gate(&self, w: &World, id: Id) -> Gate {
        let mut gate = Gate::new(w.node(id).held);
        gate.give_up(w.lost());
        gate
    }

    fn reports(&self, w: &World, asked: Nodes) -> BTreeMap<Id, Report> {
        let report = |id| {
            let log = &w.node(id).log;
            let voters = Vec::from_iter(log.iter().map(|_| (0..self.voters).collect()));
            let standing = Standing { vote: Ballot::default(), log: position(log), voters };
            (id, self.gate(w, id).report(standing))
        };
        ids(asked).map(report).collect()
    }

    fn best_log(&self, w: &World, asked: Nodes) -> Log {
        best(&self.reports(w, asked)).and_then(|(id, _)| w.node(id).log.clone())
    }

    fn restart(&self, node: &mut Node, is_same_boot: bool) {
        let is_exact = is_same_boot || !self.has(Guard::DistrustMarkOfEarlierBoot);
        node.held = held(position(&node.log), self.has(Guard::Mark).then_some(node.mark), is_exact);
        (node.floor, node.leads) = (None, false);
    }

    fn store(node: &mut Node, log: Log) {
        node.mark = node.mark.max(position(&log));
        if node.floor <= Some(position(&log)) {
            (node.held, node.floor) = (Position::default(), Some(Position::default()));
        }
        node.log = log;
    }

    fn raft(&self, now: &World, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        let majority = self.voters as usize / 2 + 1;
        for (id, node) in (0..).zip(&now.nodes) {
            let (at, log) = (id as usize, position(&node.log));
            let grants =
                |it: &&Node| it.floor.is_some_and(|f| f <= log) && position(&it.log) <= log;
            if now.term < self.terms
                && node.log.is_some()
                && grants(&node)
                && now.nodes.iter().filter(grants).count() >= majority
            {
                step(&|w| {
                    (w.term, w.owed) = (w.term + 1, w.confirmed.clone());
                    (0..).zip(&mut w.nodes).for_each(|(other, it)| it.leads = other == id);
                    let log = node.log.iter().flatten().copied().chain([w.term]).collect();
                    Self::store(&mut w.nodes[at], Some(log));
                });
            }
            if node.leads {
                step(&|w| w.nodes[at].leads = false);
                for to in (0..now.nodes.len()).filter(|&to| now.nodes[to].floor.is_some()) {
                    step(&|w| {
                        Self::store(&mut w.nodes[to], node.log.clone());
                        if w.nodes.iter().filter(|it| it.log == node.log).count() >= majority {
                            w.confirmed = node.log.clone().unwrap_or_default();
                        }
                    });
                }
            }
            let polls = (0..1 << self.voters).filter(|asked| asked & 1 << id != 0);
            for asked in polls.filter(|_| node.floor.is_none()) {
                let mut reports = self.reports(now, asked);
                let own = reports.remove(&id).unwrap().standing;
                let (none, absent) = (BTreeSet::new(), ids(!asked).collect());
                if self.gate(now, id).judge(id, &own, &none, &absent, &reports) == Verdict::Open {
                    step(&|w| {
                        w.nodes[at].floor = Some(position(&self.best_log(now, asked)));
                        Self::store(&mut w.nodes[at], node.log.clone());
                    });
                }
            }
        }
    }

    fn faults(&self, now: &World, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        // Marks are not synced, so a power cut takes them back to the start. It may empty disks too.
        for emptied in (0..1u8 << self.voters).filter(|_| !now.had_power_cut && now.faults == 0) {
            if emptied.count_ones() <= self.faults.into() {
                step(&|w| {
                    (w.had_power_cut, w.faults) = (true, self.faults);
                    ids(emptied).for_each(|id| w.nodes[id as usize].log = None);
                    for node in &mut w.nodes {
                        node.mark = position(&Some(Vec::new()));
                        self.restart(node, false);
                    }
                });
            }
        }
        for at in (0..now.nodes.len()).filter(|_| now.faults < self.faults) {
            for log in [None, Some(Vec::new())] {
                step(&|w| {
                    (w.faults, w.nodes[at].log) = (w.faults + 1, log.clone());
                    self.restart(&mut w.nodes[at], true);
                });
            }
            if !self.has(Guard::UnreadableIsSilent) {
                step(&|w| {
                    let node = &mut w.nodes[at];
                    (w.faults, node.log, node.mark) = (w.faults + 1, None, Position::default());
                    self.restart(node, true);
                });
            }
        }
    }

    fn operator(&self, now: &World, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        let read_again = |asked, found: &Log| match self.has(Guard::ReadAfterFencing) {
            true => self.best_log(now, asked),
            false => found.clone(),
        };
        let all = (1 << self.voters) - 1;
        match &now.command {
            Command::None if now.lost().is_empty() => {
                for asked in 1..=all {
                    let (found, reports) = (self.best_log(now, asked), self.reports(now, asked));
                    let is_newer = found.as_ref().is_some_and(|log| !log.is_empty());
                    let force = is_newer && self.has(Guard::RefuseWithoutForce);
                    step(&|w| {
                        w.command = Command::Restoring { asked, found: found.clone(), force }
                    });
                    for lost in (0..all).filter(|lost| lost & asked == 0) {
                        let way = way_on(&reports, &BTreeSet::new(), &ids(lost).collect(), true);
                        let command = match way {
                            Way::Elect => Command::None,
                            Way::AskFirst(_) if self.has(Guard::HearEverySurvivor) => continue,
                            Way::NoLog => continue,
                            _ => Command::Recovering { asked, found: found.clone() },
                        };
                        step(&|w| {
                            ids(lost).for_each(|id| w.nodes[id as usize].is_given_up = true);
                            w.command = command.clone();
                        });
                    }
                }
            }
            Command::Recovering { asked, found } => {
                step(&|w| w.command = Command::Recovered(read_again(*asked, found)));
            }
            &Command::Restoring { asked, ref found, .. } => {
                step(&|w| {
                    w.command = Command::Restored { asked, reported: read_again(asked, found) }
                });
            }
            _ => {}
        }
    }
}

impl Model for Site {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        let (log, none) = (Some(Vec::new()), Position::default());
        let (mark, floor) = (position(&log), Some(none));
        let node = Node { log, mark, held: none, floor, leads: false, is_given_up: false };
        vec![World {
            nodes: vec![node; self.voters as usize],
            term: 0,
            faults: 0,
            had_power_cut: false,
            confirmed: Vec::new(),
            owed: Vec::new(),
            command: Command::None,
        }]
    }

    fn actions(&self, now: &World, successors: &mut Vec<World>) {
        let step = &mut |change: &dyn Fn(&mut World)| {
            successors.push(now.clone());
            successors.last_mut().into_iter().for_each(change);
        };
        // The new epoch fences the old catalog, which has a model of its own.
        if !matches!(now.command, Command::Recovered(_) | Command::Restored { .. }) {
            // Three voters are enough to show what a commit in the middle of a command does.
            if self.voters == 3 || now.command == Command::None {
                self.raft(now, step);
            }
            self.operator(now, step);
        }
        if now.command == Command::None {
            self.faults(now, step);
        }
    }

    fn next_state(&self, _: &World, mut successor: World) -> Option<World> {
        // The nodes are alike until a command has asked some of them.
        if successor.command == Command::None {
            successor.nodes.sort();
        }
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EPOCH_IS_WHOLE, |_, w: &World| {
                let mut logs = w.nodes.iter().filter(|it| it.leads).flat_map(|it| &it.log);
                logs.all(|log| log.starts_with(&w.owed))
            }),
            Property::always(RECOVERY_KEEPS, |_, w: &World| {
                let Command::Recovered(log) = &w.command else { return true };
                let mut left = w.nodes.iter().filter(|it| !it.is_given_up);
                left.all(|it| w.confirmed_in(&it.log) <= w.confirmed_in(log))
            }),
            Property::always(
                RESTORE_ASKS,
                |_, w: &World| !matches!(&w.command, Command::Restoring { found: Some(log), force: false, .. } if !log.is_empty()),
            ),
            Property::always(RESTORE_TELLS, |_, w: &World| {
                let Command::Restored { asked, reported } = &w.command else { return true };
                ids(*asked).all(|id| w.confirmed_in(&w.node(id).log) <= w.confirmed_in(reported))
            }),
            Property::sometimes(LOSSLESS, |site: &Self, w: &World| {
                let off = w.nodes.iter().filter(|it| it.is_given_up && it.floor.is_none());
                w.had_power_cut
                    && off.count() as Id == site.voters / 2
                    && w.nodes.iter().any(|it| it.leads && it.log.as_ref() == Some(&w.confirmed))
            }),
            Property::sometimes(LOSSY, |site: &Self, w: &World| {
                w.lost().len() as Id > site.voters / 2
                    && matches!(&w.command, Command::Recovered(log) if w.confirmed_in(log) > 0)
            }),
        ]
    }
}

const THREE: Site = Site { voters: 3, faults: 2, terms: 3, without: None };

fn assert_holds(site: Site) {
    let checker = site.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn three_voters_lose_nothing_that_a_surviving_log_holds() {
    assert_holds(THREE);
}

#[test]
fn five_voters_lose_nothing_that_a_surviving_log_holds() {
    assert_holds(Site { voters: 5, faults: 0, terms: 2, without: None });
}

#[test]
fn each_guard_of_a_recovery_is_needed() {
    for (guard, property) in [
        (Guard::UnreadableIsSilent, EPOCH_IS_WHOLE),
        (Guard::Mark, EPOCH_IS_WHOLE),
        (Guard::DistrustMarkOfEarlierBoot, EPOCH_IS_WHOLE),
        (Guard::HearEverySurvivor, RECOVERY_KEEPS),
        (Guard::ReadAfterFencing, RECOVERY_KEEPS),
        (Guard::ReadAfterFencing, RESTORE_TELLS),
        (Guard::RefuseWithoutForce, RESTORE_ASKS),
    ] {
        let checker = Site { without: Some(guard), terms: 2, ..THREE }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs();
        let steps = checker.join().assert_any_discovery(property).into_actions().len();
        println!("without {guard:?}, {steps} steps break this: {property}");
    }
}
