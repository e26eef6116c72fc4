//! An exhaustive search of what follows a false word, where [`super::model`] stops.
//!
//! Five nodes grow and shrink a site, and confirm changes. At any moment one of them is restored alone,
//! whatever it has missed. News of that then passes between any two, in any order. The rules for vouching
//! and for refusing an epoch are those that ship. A set of nodes is a bit for each.

use stateright::{Checker, Model, Property};

use super::fork::BlindRestore;
use super::roster::tests::{number, roster};
use super::roster::{Roster, Version};

const NODES: usize = 5;
const RESTORED: usize = 2;
/// By version.
const ROSTERS: [u8; 3] = [0b00111, 0b11111, 0b11000];
const COMMITS_MAX: u8 = 1;
const EPOCH: u64 = 1;

const GOES_ON: &str = "a site that the restore missed confirms until the operator chooses";
const NONE_DESTROYED: &str = "every confirmed change is in a log or a saved one";
const NO_FALSE_FORK: &str = "a restore that missed no node is refused by none";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    CheckingHearsay,
    PassingOnWhatItKnew,
    ComparingTheNodes,
    SavingTheLog,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// Of the old catalog's roster, and of the one that each node has stored.
    version: u8,
    stored: [u8; NODES],
    confirmed: u8,
    /// How many of the confirmed changes each node's log has.
    logs: [u8; NODES],
    saved: u8,
    /// The version and the changes that the restore found.
    restore: Option<(u8, u8)>,
    /// These have taken up its epoch.
    fenced: u8,
    /// The old catalog could confirm with nodes alone that had seen the site outgrow the restore.
    was_missed: bool,
    has_chosen: bool,
}

fn each(set: u8) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

fn old_roster(version: u8) -> Roster {
    let members = roster(each(ROSTERS[usize::from(version)]).map(|at| (at, String::new())));
    Roster { version: Version { epoch: 0, number: version.into() }, ..members }
}

impl World {
    fn confirms_with(&self, set: u8) -> bool {
        old_roster(self.version).serves_with(|name| set >> number(name) & 1 == 1)
    }
}

impl Without {
    fn refuses(self, w: &World, node: usize, teller: usize) -> bool {
        let Some((found, _)) = w.restore else { return false };
        let found = old_roster(found);
        let nodes = found.members.into_keys().filter(|_| self != Self::ComparingTheNodes).collect();
        let knew = BlindRestore { epoch: EPOCH, found: found.version, nodes };
        let is_told = match self {
            Self::CheckingHearsay => false,
            Self::PassingOnWhatItKnew => teller == RESTORED,
            _ => true,
        };
        let blind_restores = Vec::from_iter(is_told.then_some(knew));
        old_roster(w.stored[node]).is_missed_by(&Roster { blind_restores, ..Roster::default() })
    }
}

impl Model for Without {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, now: &World, successors: &mut Vec<World>) {
        let mut when = |enabled: bool, step: &dyn Fn(&mut World)| {
            if enabled {
                successors.push(*now);
                successors.last_mut().into_iter().for_each(step);
            }
        };
        let confirms = now.confirms_with(!now.fenced);
        when(
            confirms && now.restore.is_none() && usize::from(now.version) + 1 < ROSTERS.len(),
            &|w| {
                w.version += 1;
            },
        );
        when(now.restore.is_none(), &|w| {
            let found = now.stored[RESTORED];
            let knows_more = |node: &usize| {
                let stored = now.stored[*node];
                stored > found && ROSTERS[usize::from(stored)] & !ROSTERS[usize::from(found)] != 0
            };
            w.was_missed = now.confirms_with((0..NODES).filter(knows_more).map(|it| 1 << it).sum());
            (w.restore, w.fenced) = (Some((found, now.logs[RESTORED])), 1 << RESTORED);
        });
        for node in each(!now.fenced) {
            when(true, &|w| w.stored[node] = now.version);
            when(now.logs.contains(&now.confirmed), &|w| w.logs[node] = now.confirmed);
            when(
                confirms && now.logs[node] == now.confirmed && now.confirmed < COMMITS_MAX,
                &|w| {
                    w.confirmed += 1;
                    w.logs[node] = w.confirmed;
                },
            );
            for teller in each(now.fenced) {
                when(!self.refuses(now, node, teller), &|w| w.fenced |= 1 << node);
            }
            // The operator joins it to the restored catalog.
            when(now.restore.is_some(), &|w| {
                (w.fenced, w.has_chosen) = (now.fenced | 1 << node, true)
            });
        }
        for (node, (_, seen)) in each(now.fenced).zip(now.restore.into_iter().cycle()) {
            when(true, &|w| {
                let log = std::mem::take(&mut w.logs[node]);
                if log > seen && *self != Self::SavingTheLog {
                    w.saved = w.saved.max(log);
                }
            });
        }
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(GOES_ON, |_, w: &World| {
                !w.was_missed || w.has_chosen || w.confirms_with(!w.fenced)
            }),
            Property::always(NONE_DESTROYED, |_, w: &World| {
                let seen = w.restore.map_or(0, |(_, seen)| seen);
                w.logs.into_iter().chain([w.saved, seen]).max() == Some(w.confirmed)
            }),
            Property::always(NO_FALSE_FORK, |it: &Self, w: &World| {
                let knew_all = w.restore.is_some_and(|(found, _)| found == 1);
                !knew_all || (0..NODES).all(|node| !it.refuses(w, node, RESTORED))
            }),
            Property::sometimes("a missed site confirms, and is then given up", |_, w: &World| {
                w.was_missed && w.saved == COMMITS_MAX && each(!w.fenced).next().is_none()
            }),
        ]
    }
}

#[test]
fn a_false_word_destroys_nothing() {
    let checker = Without::Nothing.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_guard_of_a_fork_is_needed() {
    for (without, property) in [
        (Without::CheckingHearsay, GOES_ON),
        (Without::PassingOnWhatItKnew, GOES_ON),
        (Without::ComparingTheNodes, NO_FALSE_FORK),
        (Without::SavingTheLog, NONE_DESTROYED),
    ] {
        let found = stateright::HasDiscoveries::AnyOf([property].into());
        let checker = without.checker().finish_when(found).spawn_dfs().join();
        assert!(checker.discovery(property).is_some(), "{without:?} is not needed");
    }
}
