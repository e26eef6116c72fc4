//! Shares the partitions out by weight and across racks, changing as few copies as it can.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::budget::Purse;
use crate::layout::{COPIES, Member, PARTITIONS, QUORUM, Row, Table};

/// How many of a donor's partitions are compared before one is moved.
const CANDIDATES_MAX: usize = 24;
/// A rack may be this far over its share, in copies of each partition, before it gets a second copy of any.
const RACK_SLACK: f64 = 0.25;
/// The same once the other racks have no room for that.
const TIGHT_RACK_SLACK: f64 = 0.02;

/// What becomes of a rack whose weight would give it every copy of some partitions, or a second of a few.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HeavyRack {
    /// It goes without those, and the other racks get more than their share.
    Capped,
    /// The other racks have no room for that.
    ByWeight,
}

/// The rack whose weight would give it every copy of some partitions, in a site that has one and others besides.
pub(crate) fn heavy_rack(members: &[Member]) -> Option<&str> {
    let (takers, rack_of) = (takers(members), racks(members));
    let limits = |heavy| rack_limits(members, &takers, &rack_of, heavy);
    let (by_weight, capped) = (limits(HeavyRack::ByWeight), limits(HeavyRack::Capped));
    let rack =
        (0..members.len()).find(|&rack| by_weight[rack] == COPIES && capped[rack] < COPIES)?;
    Some(&members[rack].rack)
}

/// The members that get more than their share while other racks are capped. Empty if none is.
pub(crate) fn burdened(members: &[Member]) -> Vec<&Member> {
    let (takers, rack_of) = (takers(members), racks(members));
    let limits = |heavy| rack_limits(members, &takers, &rack_of, heavy);
    let (by_weight, capped) = (limits(HeavyRack::ByWeight), limits(HeavyRack::Capped));
    let is_capped = |member: &usize| capped[rack_of[*member]] < by_weight[rack_of[*member]];
    let (capped, others): (Vec<usize>, Vec<usize>) = takers.iter().copied().partition(is_capped);
    others.into_iter().filter(|_| !capped.is_empty()).map(|member| &members[member]).collect()
}

/// Whether a rack has more copies of some partition than [`HeavyRack::Capped`] allows.
pub(crate) fn exceeds_caps(members: &[Member], table: &Table) -> bool {
    let (takers, rack_of) = (takers(members), racks(members));
    let limits = rack_limits(members, &takers, &rack_of, HeavyRack::Capped);
    table.0.iter().any(|row| {
        let racks = || row.iter().filter(|&it| members[it].weight > 0).map(|it| rack_of[it]);
        racks().any(|rack| racks().filter(|&other| other == rack).count() > limits[rack])
    })
}

/// Returns a table that gives every partition to members of non-zero weight. It starts from `start`,
/// and where it has a choice it keeps copies that `stored` says exist.
pub(crate) fn balance(
    members: &[Member],
    start: &Table,
    stored: &Table,
    heavy: HeavyRack,
) -> Table {
    Plan::new(members, stored, heavy, None).run(start)
}

/// As [`balance`], as far as the members' `purses` reach. A copy that has nowhere to go stays, even on a
/// member that is leaving, and a third copy that was lost is not made.
pub(crate) fn balance_within<'a>(
    members: &'a [Member],
    start: &Table,
    stored: &'a Table,
    heavy: HeavyRack,
    purses: Vec<Purse<'a>>,
) -> Table {
    let mut table = Plan::new(members, stored, heavy, Some(purses)).run(start);
    // So that a plan which moves nothing is seen to.
    for (row, &before) in table.0.iter_mut().zip(&start.0) {
        if row.len() == before.len() && row.iter().all(|member| before.contains(member)) {
            *row = before;
        }
    }
    table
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
    /// None if room is no object.
    purses: Option<Vec<Purse<'a>>>,
}

impl<'a> Plan<'a> {
    fn new(
        members: &'a [Member],
        stored: &'a Table,
        heavy: HeavyRack,
        purses: Option<Vec<Purse<'a>>>,
    ) -> Self {
        let (takers, rack_of) = (takers(members), racks(members));
        let rack_limit = rack_limits(members, &takers, &rack_of, heavy);
        let (rows, held) = (vec![Row::EMPTY; PARTITIONS], vec![Vec::new(); members.len()]);
        Self { members, stored, takers, rack_of, rack_limit, rows, held, purses }
    }

    fn run(mut self, start: &Table) -> Table {
        // In the order in which receivers copy, so a move that is cut short keeps what it has done.
        for (partition, row) in start.0.iter().enumerate() {
            let is_needed = self.stored.0[partition].len() < QUORUM;
            for member in row.iter().filter(|&member| self.members[member].weight > 0) {
                if self.fits(partition, member, None)
                    && (is_needed || self.affords(partition, member, |it| it.can_keep(partition)))
                {
                    self.add(partition, member);
                }
            }
        }
        self.fill_vacancies();
        self.level();
        Table(self.rows)
    }

    fn affords(&self, partition: usize, member: usize, can: impl Fn(&Purse<'a>) -> bool) -> bool {
        self.purses
            .as_ref()
            .is_none_or(|purses| self.stored.0[partition].contains(member) || can(&purses[member]))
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
        if let Some(purses) = &mut self.purses
            && !self.stored.0[partition].contains(member)
        {
            purses[member].pay(partition);
        }
    }

    /// Compares partitions per unit of weight, after giving each member some extra partitions.
    fn compare_load(&self, (a, a_extra): (usize, usize), (b, b_extra): (usize, usize)) -> Ordering {
        let scaled =
            |count: usize, other: usize| count as u128 * u128::from(self.members[other].weight);
        scaled(self.held[a].len() + a_extra, b).cmp(&scaled(self.held[b].len() + b_extra, a))
    }

    fn fill_vacancies(&mut self) {
        let mut partitions = Vec::from_iter(0..PARTITIONS);
        partitions.sort_by_key(|&partition| self.stored.0[partition].len());
        for partition in partitions {
            while self.rows[partition].len() < COPIES.min(self.takers.len())
                && let Some(member) = self.choose(partition)
            {
                self.add(partition, member);
            }
        }
    }

    /// The racks' limits add up to a whole row, so only lack of room leads past the first choice.
    fn choose(&self, partition: usize) -> Option<usize> {
        let row = self.rows[partition];
        let others = || self.takers.iter().copied().filter(move |&member| !row.contains(member));
        let roomy = || others().filter(|&it| self.affords(partition, it, Purse::can_take_any));
        // Ties fall at random, so that a node shares partitions with many others and is repaired by many.
        let by_load = |&a: &usize, &b: &usize| {
            self.compare_load((a, 1), (b, 1))
                .then_with(|| dice(partition, a).cmp(&dice(partition, b)))
        };
        (roomy().filter(|&member| self.fits(partition, member, None)).min_by(by_load))
            .or_else(|| self.stored.0[partition].iter().find(|&member| !row.contains(member)))
            .or_else(|| roomy().min_by(by_load))
            .or_else(|| {
                // With fewer owners, a write would be confirmed on one copy.
                let purses = self.purses.as_ref().filter(|_| row.len() < QUORUM)?;
                others().max_by_key(|&member| purses[member].bytes())
            })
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
        let has_room = |partition| {
            let donor = self.purses.as_ref().map(|purses| &purses[donor]);
            self.affords(partition, receiver, |purse| {
                purse.can_take_any() || donor.is_some_and(|it| purse.can_relieve(it, partition))
            })
        };
        (first..held.len())
            .chain(0..first)
            .filter(|&at| self.fits(held[at], receiver, Some(donor)) && has_room(held[at]))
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
    let limit = |rack: usize| {
        let with = |slack: f64| (fair[rack] - slack).ceil() as usize;
        let least = if heavy == HeavyRack::ByWeight { with(TIGHT_RACK_SLACK) } else { 1 };
        with(RACK_SLACK).max(least.clamp(1, COPIES - 1)).min(nodes[rack])
    };
    let mut limits: Vec<usize> = racks.clone().map(limit).collect();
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
