//! An exhaustive search of five storage nodes, a catalog, and the catalogs that are restored beside it.
//!
//! Any message may be late or never arrive, so every partition is among the runs. The quorums are
//! those of [`Roster`], which ships. A set of nodes is a bit for each.

use std::sync::LazyLock;

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::roster::Roster;
use super::roster::tests::{name, number, roster};

const NODES: usize = 5;
const ALL: u8 = 0b11111;
/// The site may grow, and lose nodes to `node remove --force` whether or not they still run.
const ROSTERS: [u8; 3] = [0b00111, ALL, 0b11100];
/// What may die, be wiped, or be named with `--lost`.
const MISHAPS: [u8; 2] = [0b00001, 0b11000];

const ONE_CONFIRMS: &str = "no catalog confirms once one of a later epoch is in force";
const LATER_WINS: &str = "a restore outranks all that were in force when it began";
const NONE_MISSED: &str = "the latest catalog knows of every node that may keep data";

/// A rule left out, to show that the search notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    AskingAtEachCommit,
    AQuorumThatMeetsTheServingOne,
    MostOfThoseNotLost,
    FollowingTheNewestRoster,
    AskingBothRosters,
    LoggingThePreviousRoster,
    KeysInTheRoster,
    StoringTheNewRoster,
    FencingBeforeStoringIt,
    CountingFromThePromises,
    LostMeaningOff,
    HandingOutBeforeAJoin,
    PassingOnTheKeepers,
    AskingForTheWord,
}

#[derive(Clone, Copy, Debug)]
struct Search {
    without: Without,
    first: u8,
    restores: usize,
    changes: u8,
    has_mishaps: bool,
    /// A sixth node may join. It need never vouch.
    has_join: bool,
    /// Otherwise nothing else happens while a restore runs, though it may fail at any step.
    overlaps: bool,
}

/// A roster's epoch, number and members, and whether the sixth node is among its keepers.
type Listed = (u8, u8, u8, bool);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unborn,
    Fencing,
    Storing,
    InForce,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Life {
    stage: Stage,
    epoch: u8,
    roster: Listed,
    previous: Option<u8>,
    /// Who has promised, or has stored the roster.
    answered: u8,
    lost: u8,
    /// The wiped nodes whose new keys its roster has.
    new_keys: u8,
    leads: bool,
    was_vouched_for: bool,
    /// The roster that a join hands out, with the previous one and who has stored it.
    joining: Option<(Listed, Option<u8>, u8)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    promises: [u8; NODES],
    rosters: [Listed; NODES],
    dead: u8,
    /// These have a new key. `promises` and `rosters` are the new machine's.
    wiped: u8,
    /// The most that a dead or wiped node knew.
    forgotten: (u8, Listed),
    lives: [Life; 3],
    changes: u8,
    /// A restore asked for the operator's word and got it, though lost or wiped nodes knew more than all
    /// who answered. [`super::fork_model`] goes on from there.
    had_false_word: bool,
    was_outranked: bool,
    has_joined: bool,
}

/// For each roster and set of nodes, whether the set serves, and with which lost nodes it fences.
static QUORUMS: LazyLock<[[Quorum; 32]; 32]> = LazyLock::new(|| {
    std::array::from_fn(|members| {
        let roster: Roster = roster(each(members as u8).map(|at| (at, String::new())));
        std::array::from_fn(|set| {
            let has = |name: &_| set >> number(name) & 1 == 1;
            let fences = |lost| roster.is_fenced_by(has, &each(lost as u8).map(name).collect());
            Quorum { serves: roster.serves_with(has), fences_with: std::array::from_fn(fences) }
        })
    })
});

struct Quorum {
    serves: bool,
    fences_with: [bool; 32],
}

fn quorum(members: u8, set: u8) -> &'static Quorum {
    &QUORUMS[usize::from(members)][usize::from(set & ALL)]
}

fn each(set: u8) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

impl World {
    fn highest_in_force(&self) -> u8 {
        let in_force = self.lives.iter().filter(|life| life.stage == Stage::InForce);
        in_force.map(|life| life.epoch).fold(0, u8::max)
    }

    fn willing(&self, epoch: u8) -> u8 {
        each(!self.dead).filter(|&node| self.promises[node] <= epoch).map(|node| 1 << node).sum()
    }

    fn tell(&mut self, life: usize, node: usize, with_roster: bool) {
        let life = &mut self.lives[life];
        self.promises[node] = life.epoch;
        life.answered |= 1 << node;
        if with_roster {
            let (_, number, members, keeps) = life.roster;
            let number = if life.stage == Stage::InForce { number } else { 0 };
            self.rosters[node] = (life.epoch, number, members & !life.lost, keeps);
        }
    }

    fn forget(&mut self, nodes: u8) {
        for node in each(nodes) {
            self.forgotten.0 = self.forgotten.0.max(std::mem::take(&mut self.promises[node]));
            self.forgotten.1 = self.forgotten.1.max(std::mem::take(&mut self.rosters[node]));
        }
    }
}

type When<'a> = dyn FnMut(bool, &dyn Fn(&mut World)) + 'a;

impl Search {
    fn fences(&self, (_, _, members, _): Listed, set: u8, lost: u8) -> bool {
        match self.without {
            Without::AQuorumThatMeetsTheServingOne => quorum(members, set | lost).serves,
            Without::MostOfThoseNotLost => quorum(members, set | lost).fences_with[0],
            _ => quorum(members, set).fences_with[usize::from(lost)],
        }
    }

    fn serves(&self, w: &World, life: &Life, set: u8) -> bool {
        let strangers = w.wiped & !life.new_keys;
        let set = if self.without == Without::KeysInTheRoster { set } else { set & !strangers };
        let mut rosters = [life.roster.2].into_iter().chain(life.previous);
        rosters.all(|members| quorum(members, set).serves)
    }

    fn confirms(&self, w: &World, life: &Life) -> bool {
        life.leads && (life.was_vouched_for || self.serves(w, life, w.willing(life.epoch)))
    }

    fn an_old_one_confirms(&self, w: &World) -> bool {
        w.lives.iter().any(|life| life.epoch < w.highest_in_force() && self.confirms(w, life))
    }

    /// A restore asks who is there, and chooses its epoch.
    fn begin(&self, now: &World, at: usize, when: &mut When) {
        let life = now.lives[at];
        // Two that know nothing of each other may come out in either order.
        let above = |known: u8| {
            let draws = [0, 1].map(|draw| (known / 2 + 1) * 2 + draw);
            draws.into_iter().filter(|epoch| now.lives.iter().all(|it| it.epoch != *epoch))
        };
        let backup = (0, 0, self.first, false);
        let named = MISHAPS.into_iter().filter(|_| self.has_mishaps).chain([0]);
        for (lost, set) in named.flat_map(|lost| (1..=ALL).map(move |set| (lost, set))) {
            let promise = each(set).map(|node| now.promises[node]).fold(0, u8::max);
            // With `--force` it starts from the backup, and otherwise from the best log.
            for source in [backup, now.lives[0].roster] {
                let roster = self.newest(now, source, set);
                if set & now.dead != 0 || !self.fences(roster, set, lost) {
                    continue;
                }
                let fencing = Life { stage: Stage::Fencing, roster, lost, ..life };
                let is_missing = self.needs_word(now, roster, set) && now.forgotten.0 > promise;
                let is_false = !self.is_truly_fenced(now, roster, set, lost);
                let known =
                    if self.without == Without::CountingFromThePromises { 0 } else { promise };
                for epoch in above(known).filter(|_| !is_false) {
                    when(true, &|w| {
                        w.was_outranked |= epoch < now.highest_in_force();
                        w.lives[at] = Life { epoch, ..fencing };
                        w.had_false_word |= is_missing;
                    });
                }
            }
        }
    }

    /// The nodes that answer cannot show that they know of the whole site.
    fn needs_word(&self, now: &World, roster: Listed, set: u8) -> bool {
        self.without != Without::AskingForTheWord && !self.fences(roster, set & !now.wiped, 0)
    }

    /// The operator may call running nodes lost, so long as the restore does not need them.
    fn is_truly_fenced(&self, now: &World, roster: Listed, set: u8, lost: u8) -> bool {
        let off = if self.without == Without::LostMeaningOff { lost } else { lost & now.dead };
        self.fences(roster, set, off)
    }

    fn newest(&self, now: &World, own: Listed, set: u8) -> Listed {
        let heard = each(set).filter(|_| self.without != Without::FollowingTheNewestRoster);
        heard.map(|node| now.rosters[node]).fold(own, Ord::max)
    }

    fn restore(&self, now: &World, at: usize, when: &mut When) {
        let Life { stage, epoch, roster, answered, lost, new_keys, .. } = now.lives[at];
        let is_fencing = stage == Stage::Fencing;
        for node in each(now.willing(epoch) & roster.2 & !answered) {
            when(is_fencing, &|w| {
                if now.rosters[node].0 < epoch {
                    w.lives[at].roster = self.newest(now, roster, 1 << node);
                }
                w.tell(at, node, self.without == Without::FencingBeforeStoringIt);
            });
            when(!is_fencing, &|w| w.tell(at, node, true));
        }
        let strangers = if is_fencing { 0 } else { now.wiped & !new_keys };
        let is_enough = self.is_truly_fenced(now, roster, answered & !strangers, lost);
        when(is_fencing && is_enough, &|w| {
            w.had_false_word |= self.needs_word(now, roster, answered) && now.forgotten.1 > roster;
            (w.lives[at].stage, w.lives[at].answered) = (Stage::Storing, 0);
            w.lives[at].new_keys = now.wiped & answered;
        });
        when(!is_fencing && (is_enough || self.without == Without::StoringTheNewRoster), &|w| {
            w.had_false_word |= self.needs_word(now, roster, answered) && now.forgotten.0 > epoch;
            let roster = (epoch, 0, roster.2 & !lost, roster.3);
            w.lives[at] = Life {
                stage: Stage::InForce,
                epoch,
                roster,
                new_keys,
                leads: true,
                ..Life::default()
            };
        });
    }

    fn join(&self, now: &World, at: usize, when: &mut When) {
        let life = now.lives[at];
        when(!life.roster.3 && self.confirms(now, &life), &|w| {
            let roster = (life.epoch, life.roster.1 + 1, life.roster.2, true);
            w.lives[at] = Life { roster, joining: Some((roster, life.previous, 0)), ..life };
        });
        let Some((roster, previous, stored)) = life.joining else { return };
        for node in each(now.willing(life.epoch) & (roster.2 | previous.unwrap_or(0)) & !stored) {
            when(true, &|w| {
                (w.promises[node], w.rosters[node]) = (life.epoch, now.rosters[node].max(roster));
                w.lives[at].joining = Some((roster, previous, stored | 1 << node));
            });
        }
        let is_stored = self.serves(now, &Life { roster, previous, ..life }, stored);
        when(is_stored || self.without == Without::HandingOutBeforeAJoin, &|w| {
            (w.has_joined, w.lives[at].joining) = (true, None);
        });
    }

    fn lead(&self, now: &World, at: usize, when: &mut When) {
        let life = now.lives[at];
        if self.has_join {
            self.join(now, at, when);
        }
        when(!life.leads, &|w| w.lives[at].leads = true);
        // It steps down, and its successor has only the log.
        when(life.leads && (life.previous.is_some() || life.was_vouched_for), &|w| {
            let previous =
                life.previous.filter(|_| self.without != Without::LoggingThePreviousRoster);
            w.lives[at] =
                Life { leads: false, answered: 0, was_vouched_for: false, previous, ..life };
        });
        if !life.leads {
            return;
        }
        for node in each(now.willing(life.epoch) & (life.roster.2 | life.previous.unwrap_or(0))) {
            when(true, &|w| {
                w.tell(at, node, true);
                w.lives[at].answered &= if life.previous.is_some() { ALL } else { 0 };
            });
        }
        when(self.without == Without::AskingAtEachCommit && self.confirms(now, &life), &|w| {
            w.lives[at].was_vouched_for = true;
        });
        when(self.serves(now, &life, life.answered), &|w| {
            (w.lives[at].previous, w.lives[at].answered) = (None, 0);
        });
        let may_change = life.previous.is_none() && now.changes < self.changes;
        for members in ROSTERS.into_iter().filter(|members| *members != life.roster.2) {
            when(may_change, &|w| {
                let previous =
                    (self.without != Without::AskingBothRosters).then_some(life.roster.2);
                let keeps = life.roster.3 && self.without != Without::PassingOnTheKeepers;
                let roster = (life.epoch, life.roster.1 + 1, members, keeps);
                (w.lives[at], w.changes) = (Life { roster, previous, ..life }, w.changes + 1);
            });
        }
    }
}

impl Model for Search {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        let (mut world, roster) = (World::default(), (0, 0, self.first, false));
        world.lives[0] = Life { stage: Stage::InForce, roster, leads: true, ..Life::default() };
        world.rosters = [roster; NODES];
        vec![world]
    }

    fn actions(&self, now: &World, successors: &mut Vec<World>) {
        let when: &mut When = &mut |enabled, step| {
            if enabled {
                successors.push(*now);
                successors.last_mut().into_iter().for_each(step);
            }
        };
        if now.had_false_word {
            return;
        }
        let is_running = |life: &Life| matches!(life.stage, Stage::Fencing | Stage::Storing);
        if let Some(at) = now.lives.iter().position(is_running).filter(|_| !self.overlaps) {
            let failed =
                Life { stage: Stage::Failed, epoch: now.lives[at].epoch, ..Life::default() };
            when(true, &|w| w.lives[at] = failed);
            return self.restore(now, at, when);
        }
        for nodes in MISHAPS.into_iter().filter(|_| self.has_mishaps && now.dead | now.wiped == 0) {
            for (dead, wiped) in [(nodes, 0), (0, nodes)] {
                when(true, &|w| {
                    w.forget(nodes);
                    (w.dead, w.wiped) = (dead, wiped);
                    for life in w.lives.iter_mut().filter(|life| life.stage == Stage::Fencing) {
                        life.answered &= !wiped;
                    }
                });
            }
        }
        for at in 0..=self.restores {
            match now.lives[at].stage {
                Stage::Unborn if now.lives[at - 1].stage == Stage::Unborn => {}
                Stage::Unborn => self.begin(now, at, when),
                Stage::Failed => {}
                Stage::Fencing | Stage::Storing => self.restore(now, at, when),
                Stage::InForce => self.lead(now, at, when),
            }
        }
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CONFIRMS, |it: &Self, w: &World| {
                w.had_false_word || !it.an_old_one_confirms(w)
            }),
            Property::always(LATER_WINS, |_, w: &World| w.had_false_word || !w.was_outranked),
            Property::always(NONE_MISSED, |_, w: &World| {
                let misses = |it: &Life| {
                    it.stage == Stage::InForce && it.epoch == w.highest_in_force() && !it.roster.3
                };
                w.had_false_word || !w.has_joined || !w.lives.iter().any(misses)
            }),
            Property::sometimes("the last restore confirms", |it: &Self, w: &World| {
                (w.changes, w.has_joined) == (it.changes, it.has_join)
                    && it.confirms(w, &w.lives[it.restores])
            }),
        ]
    }
}

fn search(first: u8, restores: usize, changes: u8, has_mishaps: bool) -> Search {
    Search {
        without: Without::Nothing,
        first,
        restores,
        changes,
        has_mishaps,
        has_join: false,
        overlaps: restores == 1,
    }
}

fn assert_safe(search: Search) {
    let checker = search.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{search:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_restore_fences_a_site_that_changes_its_nodes() {
    assert_safe(search(ROSTERS[0], 1, 2, false));
}

#[test]
fn a_restore_fences_a_site_whose_nodes_are_lost_or_wiped() {
    assert_safe(search(ALL, 1, 1, true));
}

#[test]
fn of_two_restores_around_a_change_one_confirms() {
    assert_safe(search(ROSTERS[0], 2, 1, false));
}

#[test]
fn of_two_restores_around_a_loss_one_confirms() {
    assert_safe(search(ALL, 2, 0, true));
}

#[test]
fn of_two_restores_at_once_one_confirms() {
    assert_safe(Search { overlaps: true, ..search(ALL, 2, 0, false) });
}

#[test]
fn a_restore_learns_of_a_node_that_joins_around_a_change_or_a_loss() {
    assert_safe(Search { has_join: true, overlaps: false, ..search(ROSTERS[0], 1, 1, false) });
    assert_safe(Search { has_join: true, ..search(ALL, 1, 0, true) });
    assert_safe(Search { has_join: true, ..search(ROSTERS[0], 2, 0, false) });
}

#[test]
#[ignore = "takes minutes"]
fn of_two_restores_at_once_around_a_change_or_a_loss_one_confirms() {
    assert_safe(Search { overlaps: true, ..search(ROSTERS[0], 2, 1, false) });
    assert_safe(Search { overlaps: true, ..search(ALL, 2, 0, true) });
}

#[test]
fn a_restore_learns_of_a_node_that_joins_during_it_and_a_change() {
    assert_safe(Search { has_join: true, ..search(ROSTERS[0], 1, 1, false) });
}

#[test]
fn each_guard_of_the_epochs_is_needed() {
    let (three, five) = (ROSTERS[0], ALL);
    let joining = |changes| Search { has_join: true, ..search(three, 1, changes, false) };
    for (without, search, property) in [
        (Without::AskingAtEachCommit, search(five, 1, 0, false), ONE_CONFIRMS),
        (Without::AQuorumThatMeetsTheServingOne, search(three, 1, 0, false), ONE_CONFIRMS),
        (Without::MostOfThoseNotLost, search(five, 2, 0, true), ONE_CONFIRMS),
        (Without::FollowingTheNewestRoster, search(five, 1, 1, false), ONE_CONFIRMS),
        (Without::AskingBothRosters, search(five, 1, 1, false), ONE_CONFIRMS),
        (Without::LoggingThePreviousRoster, search(five, 1, 1, false), ONE_CONFIRMS),
        (Without::KeysInTheRoster, search(three, 1, 0, true), ONE_CONFIRMS),
        (Without::StoringTheNewRoster, search(five, 2, 0, true), ONE_CONFIRMS),
        (Without::FencingBeforeStoringIt, search(five, 2, 1, false), ONE_CONFIRMS),
        (Without::CountingFromThePromises, search(three, 2, 0, false), LATER_WINS),
        (Without::LostMeaningOff, search(three, 1, 0, true), ONE_CONFIRMS),
        (Without::AskingForTheWord, Search { has_mishaps: true, ..joining(0) }, NONE_MISSED),
        (Without::HandingOutBeforeAJoin, joining(0), NONE_MISSED),
        (Without::PassingOnTheKeepers, joining(1), NONE_MISSED),
    ] {
        let checker = Search { without, ..search }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into()));
        let checker = checker.spawn_dfs().join();
        println!("{without:?}: {} states", checker.unique_state_count());
        assert!(checker.discovery(property).is_some(), "{without:?} is not needed");
    }
}
