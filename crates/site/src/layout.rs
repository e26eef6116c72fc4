//! Which nodes keep which fingerprints.
//!
//! The layout is an explicit table with one row for each partition. While data moves there are two
//! tables: the *owners*, who have it, and the *next* owners. A write then needs a quorum in both.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_STANDARD, Engine};
use catalog::Record;
use format::{Fingerprint, Name};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::balance::{HeavyRack, exceeds_caps};
use crate::loss::absent::Partitions;

const PARTITION_BITS: u32 = 12;
/// Enough that each of 500 nodes has about 25, and so is within 4% of its fair share.
pub const PARTITIONS: usize = 1 << PARTITION_BITS;
/// The copies kept of each chunk, in a site with at least this many storage nodes.
pub const COPIES: usize = 3;
/// The durable copies that confirm a write.
pub(crate) const QUORUM: usize = 2;

/// A range of fingerprint prefixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Partition(u16);

impl Partition {
    pub fn of(id: Fingerprint) -> Self {
        Self::of_prefix(id.prefix())
    }

    pub fn of_prefix(prefix: u64) -> Self {
        Self((prefix >> (64 - PARTITION_BITS)) as u16)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..PARTITIONS as u16).map(Self)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }

    /// The values of [`Fingerprint::prefix`] that fall in this partition.
    pub fn range(self) -> RangeInclusive<u64> {
        let first = u64::from(self.0) << (64 - PARTITION_BITS);
        first..=first | (u64::MAX >> PARTITION_BITS)
    }
}

impl TryFrom<u16> for Partition {
    type Error = &'static str;

    fn try_from(index: u16) -> Result<Self, Self::Error> {
        if usize::from(index) < PARTITIONS { Ok(Self(index)) } else { Err("no such partition") }
    }
}

/// A storage node as the layout was planned for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: Name,
    /// Empty for a node that shares a rack with no other.
    pub rack: String,
    /// Zero for a node that is giving up its partitions.
    pub weight: u64,
}

/// The members that keep one partition, as positions in [`Layout::members`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Row([u16; COPIES]);

impl Row {
    const VACANT: u16 = u16::MAX;
    pub const EMPTY: Self = Self([Self::VACANT; COPIES]);

    pub fn iter(self) -> impl Iterator<Item = usize> {
        self.0.into_iter().filter(|&slot| slot != Self::VACANT).map(usize::from)
    }

    /// In an order that is the same for every client, and spreads first places over the members.
    pub fn in_order_for(self, id: Fingerprint) -> impl Iterator<Item = usize> {
        let first = id.prefix() as usize % self.len().max(1);
        self.iter().skip(first).chain(self.iter().take(first))
    }

    pub fn len(self) -> usize {
        self.iter().count()
    }

    pub fn contains(self, member: usize) -> bool {
        self.iter().any(|held| held == member)
    }

    pub fn quorum(self) -> usize {
        self.len().min(QUORUM)
    }
}

impl FromIterator<usize> for Row {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Self {
        let mut row = Self::EMPTY;
        for (slot, member) in members.into_iter().enumerate() {
            row.0[slot] = member as u16;
        }
        row
    }
}

/// One row for each partition. Stored as base64 of little-endian `u16`s, 32 KiB in all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct Table(pub Vec<Row>);

impl From<Table> for String {
    fn from(table: Table) -> Self {
        BASE64_STANDARD.encode(
            table.0.iter().flat_map(|row| row.0).flat_map(u16::to_le_bytes).collect::<Vec<_>>(),
        )
    }
}

impl TryFrom<String> for Table {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let bytes = BASE64_STANDARD.decode(text).map_err(|error| error.to_string())?;
        if bytes.len() != PARTITIONS * COPIES * 2 {
            return Err(format!(
                "a layout table of {} bytes does not have {PARTITIONS} rows",
                bytes.len()
            ));
        }
        let row = |row: &[u8]| {
            Row(std::array::from_fn(|slot| u16::from_le_bytes([row[2 * slot], row[2 * slot + 1]])))
        };
        Ok(Self(bytes.chunks_exact(COPIES * 2).map(row).collect()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub(crate) version: u64,
    /// In order of name.
    pub(crate) members: Vec<Member>,
    pub(crate) owners: Table,
    #[serde(default)]
    pub(crate) next: Option<Table>,
    /// What each node held or stood in for when it was given up, until it has handed that over.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) absentees: BTreeMap<Name, Partitions>,
    /// Lack of room has kept it from what weights and racks ask for, so more may move when there is some.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_cramped: bool,
}

impl Record for Layout {
    const TABLE: &str = "layout.v1";
}

impl Layout {
    pub const KEY: &str = "current";

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Every node that keeps a partition or is about to.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// Whether some partitions are being copied to new owners.
    pub fn is_moving(&self) -> bool {
        self.next.is_some()
    }

    /// The partition's owners, then the nodes that it is moving to.
    pub fn holders(&self, partition: Partition) -> impl Iterator<Item = &Name> {
        self.holder_positions(partition).map(|member| &self.members[member].name)
    }

    /// The partitions that the node owns or is receiving.
    pub fn held_by(&self, node: &Name) -> Vec<Partition> {
        let Some(member) = self.position(node) else { return Vec::new() };
        Partition::all().filter(|&partition| self.holds(member, partition)).collect()
    }

    pub(crate) fn position(&self, node: &Name) -> Option<usize> {
        self.members.binary_search_by(|member| member.name.cmp(node)).ok()
    }

    pub(crate) fn owners(&self, partition: Partition) -> Row {
        self.owners.0[partition.index()]
    }

    /// Who will own the partition once the move, if any, is over.
    pub(crate) fn next_owners(&self, partition: Partition) -> Row {
        self.next_table().0[partition.index()]
    }

    pub(crate) fn next_table(&self) -> &Table {
        self.next.as_ref().unwrap_or(&self.owners)
    }

    /// Whether some partition has fewer owners than the site has nodes for.
    pub(crate) fn lacks_owners(&self) -> bool {
        let takers = self.members.iter().filter(|member| member.weight > 0).count();
        self.owners.0.iter().any(|row| row.len() < COPIES.min(takers))
    }

    pub(crate) fn holds(&self, member: usize, partition: Partition) -> bool {
        self.owners(partition).contains(member) || self.next_owners(partition).contains(member)
    }

    pub(crate) fn holder_positions(
        &self,
        partition: Partition,
    ) -> impl Iterator<Item = usize> + use<> {
        let owners = self.owners(partition);
        owners.iter().chain(
            self.next_owners(partition).iter().filter(move |&member| !owners.contains(member)),
        )
    }

    /// Whether a rack is over its cap in some partition, once the move, if any, is over.
    pub(crate) fn heavy_rack(&self) -> HeavyRack {
        match exceeds_caps(&self.members, self.next_table()) {
            true => HeavyRack::ByWeight,
            false => HeavyRack::Capped,
        }
    }

    pub(crate) fn share_a_rack(&self, a: usize, b: usize) -> bool {
        !self.members[a].rack.is_empty() && self.members[a].rack == self.members[b].rack
    }

    /// The members that take a partition's writes while too few of its holders answer.
    ///
    /// They are in different racks where there are that many, so that one outlives any rack. The
    /// choice goes by names alone, so a change of layout seldom alters it.
    pub(crate) fn stand_ins(&self, partition: Partition) -> Row {
        let draw = |&member: &usize| {
            xxh3_64_with_seed(self.members[member].name.as_str().as_bytes(), partition.0.into())
        };
        let mut others =
            Vec::from_iter((0..self.members.len()).filter(|&other| !self.holds(other, partition)));
        others.sort_by_cached_key(draw);
        let mut chosen: Vec<usize> = Vec::new();
        while chosen.len() < COPIES && !others.is_empty() {
            let is_apart = |&other: &usize| !chosen.iter().any(|&it| self.share_a_rack(it, other));
            chosen.push(others.remove(others.iter().position(is_apart).unwrap_or(0)));
        }
        chosen.into_iter().collect()
    }

    /// The layout after every new owner has caught up.
    pub(crate) fn finish_move(&self) -> Self {
        let stays = |&(at, member): &(usize, &Member)| {
            member.weight > 0 || self.next_table().rows_with(at).next().is_some()
        };
        let kept = self.members.iter().enumerate().filter(stays);
        let members = Vec::from_iter(kept.map(|(_, member)| member.clone()));
        let owners = self.renumber(self.next_table(), &members);
        Self { version: self.version + 1, members, owners, next: None, ..self.clone() }
    }

    /// Rewrites one of this layout's tables for another list of members, leaving out nodes that are not on it.
    pub(crate) fn renumber(&self, table: &Table, members: &[Member]) -> Table {
        let find = |old: &Member| members.binary_search_by(|new| new.name.cmp(&old.name)).ok();
        let positions: Vec<Option<usize>> = self.members.iter().map(find).collect();
        Table(
            table
                .0
                .iter()
                .map(|row| row.iter().filter_map(|member| positions[member]).collect())
                .collect(),
        )
    }
}
