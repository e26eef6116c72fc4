//! An exhaustive search of a host's lease, beside a change of roster and a restore.
//!
//! The rules are those of [`Roster`], which ships. Time passes one [`ROSTER_LEASE`] at a step, and the
//! short lease counts as over at once. A set of nodes is a bit for each.

use std::collections::BTreeSet;

use format::Name;
use rpc::Peer;
use stateright::{Checker, Model, Property};

use super::lease::ROSTER_LEASE;
use super::roster::tests::{name, number, roster};
use super::roster::{Roster, Vouchers};
use crate::{Node, Role};

const NODES: usize = 6;
const ALL: u8 = (1 << NODES) - 1;
const NONE_CONFIRMS: &str = "no host confirms once a restore has returned";

/// A rule left out, to show that the search notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    TheNotice,
    CheckingTheRoster,
    RefusingOldRosters,
    TheLongWait,
}

struct Search {
    without: Without,
    /// The record at first, under notice, during the change and after it. Others name one by its place.
    stages: [Vouchers; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    stage: usize,
    stored: [usize; NODES],
    host: usize,
    /// What the host has lately found to be the latest.
    checked: Option<usize>,
    /// The leader has had the new roster for a whole lease, and calls nobody behind.
    is_settled: bool,
    fenced: u8,
    has_returned: bool,
}

fn has(set: u8) -> impl Fn(&Name) -> bool {
    move |name| set >> number(name) & 1 == 1
}

fn each(set: u8) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

impl Search {
    fn new(without: Without, before: u8, after: u8) -> Self {
        let first = roster(each(before).map(|at| (at, String::new())));
        let notice = first.with_notice(true);
        let node = |at| Node::new(Peer { name: name(at), address: String::new() }, [Role::Storage]);
        let announced = each(after).map(|at| (name(at), (String::new(), 0))).collect();
        let next = notice.next(&Vec::from_iter(each(after).map(node)), &announced).unwrap();
        let both = Vouchers { roster: next.clone(), previous: Some(notice.clone()) };
        Self { without, stages: [first.into(), notice.into(), both, next.into()] }
    }

    fn seated(&self, stage: usize) -> u64 {
        self.stages[stage].roster.seated
    }

    fn knowing(&self, w: &World, seated: u64) -> u8 {
        each(ALL).filter(|&at| self.seated(w.stored[at]) >= seated).map(|at| 1 << at).sum()
    }

    /// Those that would vouch for the host.
    fn willing(&self, w: &World) -> u8 {
        let wiser = self.knowing(w, self.seated(w.host) + 1);
        !w.fenced & if self.without == Without::RefusingOldRosters { ALL } else { !wiser }
    }

    fn confirms(&self, w: &World) -> bool {
        let rosters = || self.stages[w.host].rosters();
        let is_sure = w.checked.is_some_and(|stage| self.seated(stage) <= self.seated(w.host));
        let journal = self.stages[0].roster.members.keys().filter(|it| !has(w.fenced)(it));
        (is_sure || self.without == Without::CheckingTheRoster)
            && journal.count() >= 2
            && rosters().all(|it| it.serves_with(has(self.willing(w))))
    }

    /// As early as the leader may strike nodes off.
    fn newest(&self, w: &World, set: u8) -> Roster {
        let stage = each(set).map(|at| w.stored[at]).max().unwrap_or(0);
        let mut roster = self.stages[stage].roster.clone();
        let caught_up = self.knowing(w, roster.seated);
        let is_told = |it: &Name| roster.members.contains_key(it) && has(caught_up)(it);
        roster.behind.retain(|it| !w.is_settled && !is_told(it));
        roster
    }
}

impl Model for Search {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, &now: &World, next: &mut Vec<World>) {
        let vouchers = &self.stages[now.stage];
        let mut when = |enabled: bool, world: World| next.extend(enabled.then_some(world));
        for at in each(!now.fenced) {
            let mut stored = now.stored;
            stored[at] = now.stage.min(2);
            when(true, World { stored, ..now });
        }
        let knowing = self.knowing(&now, self.seated(now.stage)) & !now.fenced;
        let is_stored = vouchers.rosters().all(|it| it.serves_with(has(knowing)));
        let skips = now.stage == 1 && now.fenced == 0 && self.without == Without::TheNotice;
        when(now.stage < 3 && (is_stored || skips), World { stage: now.stage + 1, ..now });
        when(true, World { host: now.stage, ..now });
        when(true, World { checked: Some(now.stage), ..now });
        let is_shown = self.stages[now.host].roster.is_shown_current_by(has(self.willing(&now)));
        when(is_shown, World { checked: Some(now.host), ..now });
        let (is_settled, has_returned) = (now.stage == 3, now.fenced != 0);
        when(true, World { checked: None, is_settled, has_returned, ..now });
        for fenced in (1..=ALL).filter(|_| now.fenced == 0) {
            let (roster, lost) = (self.newest(&now, fenced), BTreeSet::new());
            let waits = roster.lease_to_outlast(has(fenced), &lost) == Some(ROSTER_LEASE);
            let has_returned = !waits || self.without == Without::TheLongWait;
            when(roster.is_fenced_by(has(fenced), &lost), World { fenced, has_returned, ..now });
        }
    }

    fn next_state(&self, _: &World, successor: World) -> Option<World> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NONE_CONFIRMS, |it: &Self, w: &World| {
                !w.has_returned || !it.confirms(w)
            }),
            Property::sometimes(
                "an outdated host confirms during a restore",
                |it: &Self, w: &World| {
                    (w.host, w.stage) == (0, 3) && w.fenced != 0 && it.confirms(w)
                },
            ),
        ]
    }
}

#[test]
fn no_host_confirms_by_an_old_roster_after_a_restore() {
    for (before, after) in [(0b111, 0b11111), (0b111, 0b11100), (0b1111, ALL)] {
        let checker = Search::new(Without::Nothing, before, after).checker().spawn_dfs().join();
        println!("{before:b} to {after:b}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_guard_of_the_lease_is_needed() {
    use Without::*;
    for without in [TheNotice, CheckingTheRoster, RefusingOldRosters, TheLongWait] {
        let checker = Search::new(without, 0b111, 0b111110).checker().spawn_dfs().join();
        assert!(checker.discovery(NONE_CONFIRMS).is_some(), "{without:?} is not needed");
    }
}
