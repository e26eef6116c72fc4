//! An exhaustive search of one chunk, its three owners and two writers, either of which may die at any step.
//!
//! One owner may start again on an empty disk, and catches up. Any message may be late or lost.

use stateright::{Checker, HasDiscoveries, Model, Property};

const OWNERS: usize = 3;
const ROUNDS: usize = 2;
const LISTED: &str = "a missing copy is on some node's list";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    TheThirdAnswer,
    EqualVersions,
    NamingTheRound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    has: bool,
    version: u8,
    /// For each round, the peers to which it will offer the chunk.
    owes: [[bool; OWNERS]; ROUNDS],
    pulls: [bool; OWNERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    owners: [Owner; OWNERS],
    /// The version of each owner's yes.
    answers: [[Option<u8>; OWNERS]; ROUNDS],
    was_emptied: bool,
    was_swept: bool,
}

impl Without {
    fn may_report(self, answers: [Option<u8>; OWNERS]) -> bool {
        let given = Vec::from_iter(answers.into_iter().flatten());
        given.len() >= OWNERS - usize::from(self == Self::TheThirdAnswer)
            && (given.iter().all(|it| *it == given[0]) || self == Self::EqualVersions)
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
        let is_first_over = now.answers[0].iter().all(Option::is_some);
        when(!now.was_swept && is_first_over && now.answers[1] == [None; OWNERS], &|w| {
            w.owners.iter_mut().for_each(|owner| owner.has = false);
            w.was_swept = true;
        });
        for (me, owner) in now.owners.into_iter().enumerate() {
            let others = std::array::from_fn(|peer| peer != me);
            when(!now.was_emptied, &|w| {
                w.owners[me] = Owner { version: 1, pulls: others, ..Owner::default() };
                w.was_emptied = true;
            });
            for round in 0..ROUNDS {
                when(now.answers[round][me].is_none(), &|w| {
                    (w.owners[me].has, w.owners[me].owes[round]) = (true, others);
                    w.answers[round][me] = Some(owner.version);
                });
                when(self.may_report(now.answers[round]), &|w| match self {
                    Self::NamingTheRound => w.owners[me].owes = Default::default(),
                    _ => w.owners[me].owes[round] = Default::default(),
                });
                for peer in (0..OWNERS).filter(|&peer| owner.owes[round][peer]) {
                    when(true, &|w| {
                        w.owners[peer].has |= owner.has;
                        w.owners[me].owes[round][peer] = false;
                    });
                }
            }
            for peer in (0..OWNERS).filter(|&peer| owner.pulls[peer]) {
                when(true, &|w| {
                    w.owners[peer].version = owner.version;
                    w.owners[me].has |= now.owners[peer].has;
                    w.owners[me].pulls[peer] = false;
                });
            }
        }
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(LISTED, |_, w: &World| {
            let is_due = |to: usize, from: usize| {
                let giver = w.owners[from];
                giver.has && (giver.owes.iter().any(|it| it[to]) || w.owners[to].pulls[from])
            };
            let is_safe = |to: usize| w.owners[to].has || (0..OWNERS).any(|from| is_due(to, from));
            // Before it is confirmed, a node that is emptied may have the only list.
            let is_confirmed = |it: &[Option<u8>; OWNERS]| {
                (0..2).any(|version| it.iter().filter(|it| **it == Some(version)).count() >= 2)
            };
            !w.answers[usize::from(w.was_swept)..].iter().any(is_confirmed)
                || (0..OWNERS).all(is_safe)
        })]
    }
}

#[test]
fn a_writers_report_spares_only_offers_that_are_needless() {
    let checker = Without::Nothing.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_guard_of_a_report_is_needed() {
    for without in [Without::TheThirdAnswer, Without::EqualVersions, Without::NamingTheRound] {
        let checker = without.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        assert!(checker.discovery(LISTED).is_some(), "{without:?} is not needed");
    }
}
