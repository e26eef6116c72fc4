//! Decides when the layout changes, and to what.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Node, NodeState, Role};
use format::Name;
use tokio::time::Instant;

use crate::balance::{HeavyRack, balance, balance_within, burdened};
use crate::budget::Budget;
use crate::layout::{COPIES, Layout, Member, PARTITIONS, Partition, Row, Table};

#[derive(Clone, Debug)]
pub struct Settings {
    /// How long a node that is not in maintenance may be down before its data is copied elsewhere.
    pub replace_after: Duration,
    /// How long the list of nodes must stay the same before data moves, so that many joins move it once.
    pub join_quiet: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self { replace_after: Duration::from_secs(600), join_quiet: Duration::from_secs(2) }
    }
}

/// Since when each storage node has been down, as one planner has seen it.
#[derive(Default)]
pub(crate) struct Outages(BTreeMap<Name, Instant>);

impl Outages {
    /// `down` leaves out nodes in maintenance, whose grace starts when that ends.
    pub fn observe<'a>(&mut self, now: Instant, down: impl Iterator<Item = &'a Name>) {
        self.0 =
            down.map(|name| (name.clone(), self.0.get(name).copied().unwrap_or(now))).collect();
    }

    /// The nodes whose grace is over, longest down first.
    pub fn overdue(&self, now: Instant, grace: Duration) -> Vec<Name> {
        let mut overdue: Vec<_> =
            self.0.iter().filter(|&(_, &since)| since + grace <= now).collect();
        overdue.sort_by_key(|&(_, since)| since);
        overdue.into_iter().map(|(name, _)| name.clone()).collect()
    }

    pub fn next_due(&self, now: Instant, grace: Duration) -> Option<Instant> {
        self.0.values().map(|&since| since + grace).filter(|&due| due > now).min()
    }
}

/// The members that the layout should have. A member that is left out is given up for lost:
/// its copies stop counting at once, and are made again from the others.
pub(crate) fn wanted_members<'a>(
    layout: Option<&Layout>,
    nodes: impl Iterator<Item = &'a Node>,
    is_up: impl Fn(&Name) -> bool,
    overdue: &[Name],
) -> Vec<Member> {
    let position = |name: &Name| layout.and_then(|layout| layout.position(name));
    let mut members: Vec<Member> = nodes
        .filter_map(|node| {
            let taking = node.has(Role::Storage) && node.state != NodeState::Draining;
            let weight = if taking { node.weight.into() } else { 0 };
            // The first layout takes nodes that have yet to start, so that early writes do not settle for one copy.
            let belongs = position(&node.name).is_some()
                || (weight > 0 && (layout.is_none() || is_up(&node.name)));
            belongs.then(|| Member { name: node.name.clone(), rack: node.rack.clone(), weight })
        })
        .collect();
    members.sort_by(|a, b| a.name.cmp(&b.name));

    let Some(layout) = layout else { return members };
    for dead in overdue {
        let Some(at) = members.iter().position(|member| member.name == *dead) else { continue };
        let member = members.remove(at);
        let owners = layout.renumber(&layout.owners, &members);
        let keeps_a_last_copy = Partition::all().any(|partition| {
            owners.0[partition.index()].len() == 0
                && position(dead).is_some_and(|old| layout.owners(partition).contains(old))
        });
        let replaceable = members.iter().filter(|member| member.weight > 0).count() >= COPIES;
        if keeps_a_last_copy || !replaceable {
            members.insert(at, member);
        }
    }
    keep_enough_takers(layout, &mut members);
    members
}

/// Leaving members keep a share until [`COPIES`] others take data, or their copies would be deleted
/// with none made in their place. Those that still have a share are the first to stay.
fn keep_enough_takers(layout: &Layout, members: &mut [Member]) {
    let takers = members.iter().filter(|member| member.weight > 0).count();
    let before = |name: &Name| layout.position(name).map_or(0, |at| layout.members[at].weight);
    let mut leaving = Vec::from_iter(members.iter_mut().filter(|member| member.weight == 0));
    leaving.sort_by_key(|member| before(&member.name) == 0);
    for member in leaving.into_iter().take(COPIES.saturating_sub(takers)) {
        member.weight = before(&member.name).max(1);
    }
}

/// Whether the change should not wait for more joins, because chunks are short of copies until it is made.
pub(crate) fn is_pressing(layout: Option<&Layout>, wanted: &[Member]) -> bool {
    let takers =
        |members: &[Member]| members.iter().filter(|member| member.weight > 0).count().min(COPIES);
    layout.is_none_or(|layout| {
        takers(&layout.members) < takers(wanted)
            || layout
                .members
                .iter()
                .any(|old| wanted.binary_search_by(|new| new.name.cmp(&old.name)).is_err())
    })
}

/// The layout that starts moving data to `members`, or None if there is nothing to change or nobody to take it.
pub(crate) fn replan(
    layout: Option<&Layout>,
    members: Vec<Member>,
    version: u64,
    heavy: HeavyRack,
) -> Option<Layout> {
    let is_current = |layout: &Layout| {
        layout.members == members
            && !layout.is_cramped
            && (burdened(&members).is_empty() || layout.heavy_rack() == heavy)
    };
    if layout.is_some_and(is_current) || members.iter().all(|member| member.weight == 0) {
        return None;
    }
    let Some(layout) = layout else {
        let empty = Table(vec![Row::EMPTY; PARTITIONS]);
        return Some(Layout {
            version,
            owners: balance(&members, &empty, &empty, heavy),
            members,
            next: None,
            absentees: BTreeMap::new(),
            is_cramped: false,
        });
    };
    let owners = layout.renumber(&layout.owners, &members);
    // A move that is called off goes back to the owners, which needs no room. Otherwise, starting
    // from an unfinished move keeps what it has copied.
    let mut next = balance(&members, &owners, &owners, heavy);
    if let Some(unfinished) = layout.next.as_ref().filter(|_| next != owners) {
        next = balance(&members, &layout.renumber(unfinished, &members), &owners, heavy);
    }
    let (next, absentees) = (Some(next), layout.absentees.clone());
    let planned = Layout { version, members, owners, next, absentees, is_cramped: false };
    differs(layout, &planned).then_some(planned)
}

/// As [`replan`], with as much of the move as there is room for. A move that is under way may be cut short.
pub(crate) fn replan_within(
    layout: &Layout,
    members: Vec<Member>,
    heavy: HeavyRack,
    budget: Budget,
) -> Option<Layout> {
    let version = layout.version + 1;
    let ideal = replan(Some(layout), members, version, heavy);
    let whole = ideal.as_ref().unwrap_or(layout);
    let budget = budget.for_plan(whole);
    if budget.covers(whole) || (ideal.is_none() && budget.bears(layout)) {
        return ideal;
    }
    let start = layout.renumber(layout.next_table(), &whole.members);
    let mut planned = Layout { version, next: Some(start), is_cramped: true, ..whole.clone() };
    let (start, purses) = (planned.next_table(), budget.purses(&planned));
    planned.next = Some(balance_within(&whole.members, start, &whole.owners, heavy, purses));
    differs(layout, &planned).then_some(planned)
}

fn differs(layout: &Layout, planned: &Layout) -> bool {
    layout.members != planned.members
        || layout.next_table() != planned.next_table()
        || layout.is_cramped != planned.is_cramped
}

#[cfg(test)]
#[path = "plan_tests.rs"]
mod tests;
