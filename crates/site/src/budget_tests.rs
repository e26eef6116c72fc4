//! Sites of equal nodes, whose partitions are of one size and are copied whole.

use super::*;
use crate::balance::HeavyRack;
use crate::plan::{replan, replan_within};

const SIZE: u64 = 1 << 20;

struct Model {
    layout: Layout,
    /// In partitions.
    capacity: usize,
    reserved_bytes: u64,
    has: BTreeMap<Name, Vec<bool>>,
}

fn members(count: usize) -> Vec<Member> {
    let member = |at| Member { name: name(at), rack: String::new(), weight: 1 };
    (0..count).map(member).collect()
}

fn name(at: usize) -> Name {
    Name::new(format!("n{at}")).unwrap()
}

impl Model {
    fn new(members: Vec<Member>, percent_full: usize) -> Self {
        let capacity = PARTITIONS * COPIES * 100 / members.len() / percent_full;
        let layout = replan(None, members, 1, HeavyRack::Capped).unwrap();
        let has = |(at, member): (usize, &Member)| {
            (member.name.clone(), layout.owners.0.iter().map(|row| row.contains(at)).collect())
        };
        let has = layout.members.iter().enumerate().map(has).collect();
        Self { layout, capacity, reserved_bytes: 0, has }
    }

    fn used(&self, node: &Name) -> usize {
        self.has.get(node).into_iter().flatten().filter(|has| **has).count()
    }

    fn stocks(&self, members: &[Member]) -> BTreeMap<Name, Stock> {
        let stock = |node: &Name| {
            let has = |at: usize| self.has.get(node).is_some_and(|has| has[at]);
            let live_bytes = self.used(node) as u64 * SIZE;
            let free_bytes = self.capacity as u64 * SIZE - live_bytes;
            let disk_bytes = live_bytes;
            Stock {
                partitions: (0..PARTITIONS).map(|at| u64::from(has(at)) * SIZE).collect(),
                usage: store::Usage { live_bytes, disk_bytes, free_bytes, ..Default::default() },
                ..Stock::default()
            }
        };
        members.iter().map(|member| (member.name.clone(), stock(&member.name))).collect()
    }

    fn plan(&self, members: &[Member]) -> Option<Layout> {
        let budget = Budget::new(&self.layout, self.stocks(members), self.reserved_bytes);
        replan_within(&self.layout, members.into(), HeavyRack::Capped, budget)
    }

    /// Follows the planner until it rests, and checks that nothing is copied into a node's margin.
    /// Owners take what they lack while they have any room, and a stray goes once all of them have it.
    fn settle(&mut self, mut members: Vec<Member>) {
        for _ in 0..40 {
            let Some(moving) = self.plan(&members) else { return };
            for (at, member) in moving.members.iter().enumerate() {
                let before = self.used(&member.name);
                let has = self.has.entry(member.name.clone()).or_insert(vec![false; PARTITIONS]);
                gains(&moving, at).for_each(|partition| has[partition] = true);
                let after = self.used(&member.name);
                assert!(after == before || after * 16 <= self.capacity * 15 + 16, "{member:?}");
            }
            self.layout = moving.finish_move();
            members.clone_from(&self.layout.members);
            self.repair();
        }
        panic!("the planner never rests");
    }

    fn repair(&mut self) {
        for _ in 0..4 {
            for partition in Partition::all() {
                let (at, owners) =
                    (partition.index(), Vec::from_iter(self.layout.holders(partition)));
                if owners.iter().all(|owner| self.has[*owner][at]) {
                    self.has.iter_mut().for_each(|(node, has)| has[at] = owners.contains(&node));
                }
            }
            for (at, member) in self.layout.members.iter().enumerate() {
                let free = self.capacity - self.used(&member.name);
                let has = self.has.get_mut(&member.name).unwrap();
                let lacking =
                    Vec::from_iter(self.layout.owners.rows_with(at).filter(|&it| !has[it]));
                lacking.into_iter().take(free).for_each(|partition| has[partition] = true);
            }
        }
    }

    fn assert_level(&self) {
        let fair = PARTITIONS * COPIES / self.layout.members.len();
        for Member { name, .. } in &self.layout.members {
            assert!(self.used(name).abs_diff(fair) <= 1, "{name} has {}", self.used(name));
        }
        assert!(!self.layout.is_cramped && !self.layout.lacks_owners());
    }
}

#[test]
fn a_node_that_returns_with_its_old_copies_gets_its_share_in_steps() {
    for percent_full in [50, 70, 80] {
        let mut site = Model::new(members(8), percent_full);
        let away = site.has.remove(&name(7)).unwrap();
        site.settle(members(7));
        site.has.insert(name(7), away);
        site.settle(members(8));
        site.assert_level();
    }
}

#[test]
fn a_layout_from_before_the_site_grew_ends_level() {
    for percent_full in [70, 85] {
        let mut site = Model::new(members(6), percent_full);
        site.layout = replan(None, members(3), 1, HeavyRack::Capped).unwrap();
        site.repair();
        (4..=6).for_each(|count| site.settle(members(count)));
        site.assert_level();
    }
}

#[test]
fn repair_that_does_not_fit_stops_at_the_margin_and_goes_on_when_a_node_joins() {
    let mut site = Model::new(members(4), 80);
    site.reserved_bytes = u64::MAX;
    site.has.remove(&name(3));
    site.settle(members(3));
    assert!(site.layout.is_cramped && site.layout.lacks_owners());
    assert!(site.used(&name(0)) * 100 > site.capacity * 92, "no reservation holds up repair");
    site.settle(members(4));
    site.assert_level();
}

#[test]
fn a_drain_leaves_reserved_room_alone_and_ends_once_that_is_released() {
    let (mut site, mut draining) = (Model::new(members(4), 40), members(4));
    draining[3].weight = 0;
    site.reserved_bytes = PARTITIONS as u64 * SIZE;
    site.settle(draining.clone());
    assert!(site.layout.position(&name(3)).is_some());
    assert!((0..3).all(|at| 2 * site.used(&name(at)) < site.capacity));
    site.reserved_bytes = 0;
    site.settle(draining);
    assert_eq!(site.layout.members, members(3));
}

#[test]
fn a_move_is_cut_short_when_its_receiver_runs_out_of_room() {
    let mut site = Model::new(members(3), 50);
    site.layout = site.plan(&members(4)).unwrap();
    let (due, stocks) = (gains(&site.layout, 3).count(), site.stocks(&members(4)));
    assert!(Budget::new(&site.layout, stocks.clone(), 0).bears(&site.layout));
    for (free_bytes, has_failed_to_receive) in [(1000 * SIZE, false), (0, true)] {
        let mut stocks = stocks.clone();
        let stock = stocks.get_mut(&name(3)).unwrap();
        (stock.usage.free_bytes, stock.has_failed_to_receive) = (free_bytes, has_failed_to_receive);
        // By its figures it lacks nothing.
        has_failed_to_receive.then(|| stock.partitions.fill(SIZE));
        let budget = Budget::new(&site.layout, stocks, 0);
        assert!(!budget.bears(&site.layout));
        let cut = replan_within(&site.layout, members(4), HeavyRack::Capped, budget).unwrap();
        assert!(cut.is_cramped && (1..=due / 2).contains(&gains(&cut, 3).count()));
        assert!(gains(&cut, 3).all(|at| site.layout.next_table().0[at].contains(3)));
    }
}
