//! The room that moving copies about may use. No I/O.
//!
//! One rule serves repair, joins and drains: a plan gives no node more than it has room for, beside a
//! margin and what arriving flocks have reserved. What does not fit stays where it is. Each finished
//! move frees room at its donors, so the planner goes on in steps for as long as anything fits.

use std::collections::BTreeMap;

use format::Name;

use crate::layout::{COPIES, Layout, Member, PARTITIONS, Partition, Table};
use crate::storage::copy::FETCH_BYTES_MAX;
use crate::wire::Stock;

/// The part of a node that no move is planned to use. A move is cut short once it would use half of that.
const MARGIN_DIVISOR: u64 = 16;
/// A node with a smaller part to spare is not worth a step, since each layout has all nodes compare.
const STEP_DIVISOR: u64 = 64;

pub(crate) struct Budget {
    stocks: BTreeMap<Name, Stock>,
    /// Of each partition, the most bytes that any node has.
    sizes: Vec<u64>,
    /// For each partition.
    reserved: u64,
    /// Whether a node that did not answer is taken to have room.
    trusts_the_silent: bool,
}

/// What one member can still be given.
pub(crate) struct Purse<'a> {
    budget: &'a Budget,
    stock: Option<&'a Stock>,
    /// Negative if the node is into its margin.
    bytes: i64,
    /// It takes no new partition with less than this. Else it would be given only the empty ones.
    bytes_min: u64,
    partitions: usize,
}

impl Stock {
    fn usable_bytes(&self) -> u64 {
        self.usage.free_bytes + self.usage.disk_bytes
    }

    fn margin(&self) -> u64 {
        self.usable_bytes() / MARGIN_DIVISOR
    }

    /// What is free once compaction has done all that it will.
    fn spare_bytes(&self) -> u64 {
        let store::Usage { disk_bytes, index_bytes, live_bytes, free_bytes, .. } = self.usage;
        let kept = index_bytes + live_bytes + live_bytes / 16;
        free_bytes + if self.has_read_errors { 0 } else { disk_bytes.saturating_sub(kept) }
    }

    fn is_out_of_room(&self) -> bool {
        self.has_failed_to_receive && self.usage.free_bytes < FETCH_BYTES_MAX.max(self.margin() / 2)
    }
}

impl Budget {
    /// `reserved_bytes` are of one copy. They count as far as the present owners still have that room.
    pub fn new(layout: &Layout, stocks: BTreeMap<Name, Stock>, reserved_bytes: u64) -> Self {
        let size = |at: usize| stocks.values().map(|it| it.partitions[at]).max().unwrap_or(0);
        let room = |(at, member): (usize, &Member)| {
            let owned = layout.owners.rows_with(at).count() as u64;
            stocks.get(&member.name)?.spare_bytes().checked_div(owned)
        };
        let room = site_room(layout.members.iter().enumerate().filter_map(room).collect());
        Self {
            sizes: (0..PARTITIONS).map(size).collect(),
            reserved: reserved_bytes.div_ceil(PARTITIONS as u64).min(room.unwrap_or(u64::MAX)),
            trusts_the_silent: !layout.is_cramped,
            stocks,
        }
    }

    /// Missing copies come before a flock that has yet to arrive.
    pub fn for_plan(self, planned: &Layout) -> Self {
        if planned.lacks_owners() { Self { reserved: 0, ..self } } else { self }
    }

    /// For each member of `planned`, with none of its new partitions paid for.
    pub fn purses(&self, planned: &Layout) -> Vec<Purse<'_>> {
        let largest = self.sizes.iter().max().unwrap_or(&0) + self.reserved;
        let purse = |(at, member): (usize, &Member)| {
            let stock = self.stocks.get(&member.name);
            let (bytes, bytes_min, partitions) = (0, largest.max(1), PARTITIONS);
            let mut purse = Purse { budget: self, stock, bytes, bytes_min, partitions };
            if let Some(stock) = stock {
                let due: u64 = planned.owners.rows_with(at).map(|it| purse.cost(it)).sum();
                purse.bytes = stock.spare_bytes() as i64 - (stock.margin() + due) as i64;
                if purse.bytes < (stock.usable_bytes() / STEP_DIVISOR) as i64 {
                    purse.bytes_min = u64::MAX;
                }
                // The sizes have misled, so only less will do.
                if stock.is_out_of_room() {
                    (purse.partitions, purse.bytes_min) =
                        (gains(planned, at).count() / 2, u64::MAX);
                }
            }
            purse
        };
        planned.members.iter().enumerate().map(purse).collect()
    }

    /// Whether the whole of this layout's move may begin.
    pub fn covers(&self, planned: &Layout) -> bool {
        self.fits(planned, |_| 0, self.trusts_the_silent)
    }

    /// Whether the move that is under way may go on as it is.
    pub fn bears(&self, moving: &Layout) -> bool {
        self.fits(moving, |stock| stock.margin() / 2, true)
    }

    fn fits(&self, layout: &Layout, excess: fn(&Stock) -> u64, trusts_the_silent: bool) -> bool {
        self.purses(layout).iter().enumerate().all(|(at, purse)| {
            let (count, cost) = gains(layout, at)
                .fold((0, 0), |(count, cost), it| (count + 1, cost + purse.cost(it)));
            match purse.stock {
                Some(stock) => {
                    count <= purse.partitions
                        && cost as i64 <= (purse.bytes + excess(stock) as i64).max(0)
                }
                None => count == 0 || trusts_the_silent,
            }
        })
    }

    /// The members that gain partitions, and could not hold their share even with nothing else.
    pub fn overfilled(&self, planned: &Layout) -> Vec<Name> {
        let is_overfilled = |&(at, member): &(usize, &Member)| {
            self.stocks.get(&member.name).is_some_and(|stock| {
                let share = planned.next_table().rows_with(at);
                let due: u64 = share.map(|it| self.sizes[it] + self.reserved).sum();
                gains(planned, at).next().is_some()
                    && due + stock.margin() > stock.spare_bytes() + stock.usage.live_bytes
            })
        };
        let overfilled = planned.members.iter().enumerate().filter(is_overfilled);
        overfilled.map(|(_, member)| member.name.clone()).collect()
    }
}

impl Purse<'_> {
    fn cost(&self, partition: usize) -> u64 {
        let here = self.stock.map_or(0, |stock| stock.partitions[partition]);
        self.budget.sizes[partition] - here + self.budget.reserved
    }

    pub fn pay(&mut self, partition: usize) {
        self.bytes -= self.cost(partition) as i64;
        self.partitions = self.partitions.saturating_sub(1);
    }

    /// Whether it may go on receiving this one.
    pub fn can_keep(&self, partition: usize) -> bool {
        self.stock.is_none()
            || (self.partitions > 0 && self.cost(partition) as i64 <= self.bytes.max(0))
    }

    pub fn can_take_any(&self) -> bool {
        self.stock.is_some() && self.bytes.max(0) as u64 >= self.bytes_min
    }

    /// Whether it has all of this one already, and `donor` needs the room. Full nodes that each keep
    /// the others' partitions, as after a restore, can make room in no other way.
    pub fn can_relieve(&self, donor: &Self, partition: usize) -> bool {
        donor.bytes < 0
            && self.stock.is_some_and(|stock| {
                !stock.is_out_of_room()
                    && stock.partitions[partition] >= self.budget.sizes[partition].max(1)
            })
    }

    pub fn bytes(&self) -> i64 {
        self.bytes
    }
}

/// From each node's room. Writes go on with one node full, if there is a third copy to do without.
pub(crate) fn site_room(mut rooms: Vec<u64>) -> Option<u64> {
    rooms.sort_unstable();
    rooms.get(usize::from(rooms.len() >= COPIES)).copied()
}

fn gains(layout: &Layout, member: usize) -> impl Iterator<Item = usize> {
    layout.next_table().rows_with(member).filter(move |&at| !layout.owners.0[at].contains(member))
}

impl Table {
    /// The [`Partition::index`] of each that the member keeps.
    pub fn rows_with(&self, member: usize) -> impl Iterator<Item = usize> {
        Partition::all().map(Partition::index).filter(move |&at| self.0[at].contains(member))
    }
}

#[cfg(test)]
#[path = "budget_tests.rs"]
mod tests;
