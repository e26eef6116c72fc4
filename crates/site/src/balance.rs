//! Shares the partitions out by weight and across racks, changing as few copies as it can.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::layout::{COPIES, Member, PARTITIONS, Row, Table};

/// How many of a donor's partitions are compared before one is moved.
const CANDIDATES_MAX: usize = 24;
/// A rack may be this far over its share, in copies of each partition, before it gets a second copy of any.
const RACK_SLACK: f64 = 0.25;

/// What becomes of a rack whose weight would give it every copy of some partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HeavyRack {
    /// It keeps two at most, and the other racks get more than their share.
    Capped,
    /// The other racks have no room for that.
    ByWeight,
}

/// The rack that [`HeavyRack`] is about, in a site that has one and others besides.
pub(crate) fn heavy_rack(members: &[Member]) -> Option<&str> {
    let (takers, rack_of) = (takers(members), racks(members));
    let limits = |heavy| rack_limits(members, &takers, &rack_of, heavy);
    let (by_weight, capped) = (limits(HeavyRack::ByWeight), limits(HeavyRack::Capped));
    let rack =
        (0..members.len()).find(|&rack| by_weight[rack] == COPIES && capped[rack] < COPIES)?;
    Some(&members[rack].rack)
}

/// Returns a table that gives every partition to members of non-zero weight. It starts from `start`,
/// and where it has a choice it keeps copies that `stored` says exist.
pub(crate) fn balance(
    members: &[Member],
    start: &Table,
    stored: &Table,
    heavy: HeavyRack,
) -> Table {
    let mut plan = Plan::new(members, stored, heavy);
    for (partition, row) in start.0.iter().enumerate() {
        for member in row.iter().filter(|&member| members[member].weight > 0) {
            if plan.fits(partition, member, None) {
                plan.add(partition, member);
            }
        }
    }
    plan.fill_vacancies();
    plan.level();
    Table(plan.rows)
}

struct Plan<'a> {
    members: &'a [Member],
    stored: &'a Table,
    /// The members of non-zero weight.
    takers: Vec<usize>,
    rack_of: Vec<usize>,
    /// The most copies of one partition that each rack may keep.
    rack_limit: Vec<usize>,
    rows: Vec<Row>,
    held: Vec<Vec<usize>>,
}

impl<'a> Plan<'a> {
    fn new(members: &'a [Member], stored: &'a Table, heavy: HeavyRack) -> Self {
        let (takers, rack_of) = (takers(members), racks(members));
        let rack_limit = rack_limits(members, &takers, &rack_of, heavy);
        let (rows, held) = (vec![Row::EMPTY; PARTITIONS], vec![Vec::new(); members.len()]);
        Self { members, stored, takers, rack_of, rack_limit, rows, held }
    }

    fn fits(&self, partition: usize, member: usize, leaving: Option<usize>) -> bool {
        let (row, rack) = (self.rows[partition], self.rack_of[member]);
        let neighbours = row
            .iter()
            .filter(|&other| Some(other) != leaving && self.rack_of[other] == rack)
            .count();
        !row.contains(member) && neighbours < self.rack_limit[rack]
    }

    fn add(&mut self, partition: usize, member: usize) {
        self.rows[partition] = self.rows[partition].iter().chain([member]).collect();
        self.held[member].push(partition);
    }

    /// Compares partitions per unit of weight, after giving each member some extra partitions.
    fn compare_load(&self, (a, a_extra): (usize, usize), (b, b_extra): (usize, usize)) -> Ordering {
        let scaled =
            |count: usize, other: usize| count as u128 * u128::from(self.members[other].weight);
        scaled(self.held[a].len() + a_extra, b).cmp(&scaled(self.held[b].len() + b_extra, a))
    }

    fn fill_vacancies(&mut self) {
        for partition in 0..PARTITIONS {
            while self.rows[partition].len() < COPIES.min(self.takers.len()) {
                // Ties fall at random, so that a node shares partitions with many others and is repaired by many.
                let lightest = (self
                    .takers
                    .iter()
                    .copied()
                    .filter(|&member| self.fits(partition, member, None)))
                .min_by(|&a, &b| {
                    self.compare_load((a, 1), (b, 1))
                        .then_with(|| dice(partition, a).cmp(&dice(partition, b)))
                });
                self.add(partition, lightest.expect("the racks' limits add up to a whole row"));
            }
        }
    }

    /// Moves copies from the fullest members to the emptiest while that lowers the higher load of the two.
    fn level(&mut self) {
        let mut donors = self.takers.clone();
        let mut receivers = self.takers.clone();
        loop {
            donors.sort_by(|&a, &b| self.compare_load((b, 0), (a, 0)));
            receivers.sort_by(|&a, &b| self.compare_load((b, 1), (a, 1)));
            let Some(&receiver) = receivers.last() else { return };
            let heavier = donors
                .iter()
                .take_while(|&&donor| self.compare_load((receiver, 1), (donor, 0)).is_lt());
            match heavier
                .copied()
                .find_map(|donor| Some((donor, self.cheapest_move(donor, receiver)?)))
            {
                Some((donor, at)) => {
                    let partition = self.held[donor].swap_remove(at);
                    self.rows[partition] =
                        self.rows[partition].iter().filter(|&member| member != donor).collect();
                    self.add(partition, receiver);
                }
                None => drop(receivers.pop()),
            }
        }
    }

    /// Picks a position in the donor's list: best one that undoes a move, then one whose row has changed least.
    fn cheapest_move(&self, donor: usize, receiver: usize) -> Option<usize> {
        let held = &self.held[donor];
        let first = dice(held.len(), receiver) as usize % held.len();
        (first..held.len())
            .chain(0..first)
            .filter(|&at| self.fits(held[at], receiver, Some(donor)))
            .take(CANDIDATES_MAX)
            .min_by_key(|&at| {
                let (stored, row) = (self.stored.0[held[at]], self.rows[held[at]]);
                let changed = row.iter().filter(|&member| !stored.contains(member)).count();
                (!stored.contains(receiver), stored.contains(donor), changed)
            })
    }
}

fn takers(members: &[Member]) -> Vec<usize> {
    (0..members.len()).filter(|&member| members[member].weight > 0).collect()
}

/// Each member's rack, which goes by the position of its first member.
fn racks(members: &[Member]) -> Vec<usize> {
    let mut racks = BTreeMap::new();
    let rack_of = |(at, member): (usize, &Member)| match member.rack.is_empty() {
        true => at,
        false => *racks.entry(member.rack.clone()).or_insert(at),
    };
    members.iter().enumerate().map(rack_of).collect()
}

/// Weight wins over racks: the first node of a third rack must not be handed a third of the site.
fn rack_limits(
    members: &[Member],
    takers: &[usize],
    rack_of: &[usize],
    heavy: HeavyRack,
) -> Vec<usize> {
    let copies = COPIES.min(takers.len());
    let total: f64 = takers.iter().map(|&member| members[member].weight as f64).sum();
    let mut fair = vec![0.0; members.len()];
    let mut nodes = vec![0; members.len()];
    for &member in takers {
        fair[rack_of[member]] += copies as f64 * members[member].weight as f64 / total;
        nodes[rack_of[member]] += 1;
    }
    if heavy == HeavyRack::Capped {
        let has_others = |nodes: &&mut usize| **nodes < takers.len();
        nodes.iter_mut().filter(has_others).for_each(|nodes| *nodes = (*nodes).min(COPIES - 1));
    }
    let racks = 0..members.len();
    let mut limits: Vec<usize> = racks
        .clone()
        .map(|rack| ((fair[rack] - RACK_SLACK).ceil() as usize).max(1).min(nodes[rack]))
        .collect();
    while limits.iter().sum::<usize>() < copies {
        let unmet = |rack: usize| fair[rack] - limits[rack] as f64;
        let roomy = racks.clone().filter(|&rack| limits[rack] < nodes[rack]);
        let neediest = roomy.max_by(|&a, &b| unmet(a).total_cmp(&unmet(b)));
        limits[neediest.expect("there are as many takers as copies")] += 1;
    }
    limits
}

fn dice(a: usize, b: usize) -> u64 {
    xxh3_64(&((a as u64) << 32 | b as u64).to_le_bytes())
}
