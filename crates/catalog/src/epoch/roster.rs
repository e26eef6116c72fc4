//! Which storage nodes vouch for an epoch, and how many are enough. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use rpc::Peer;
use serde::{Deserialize, Serialize};

use super::fork::BlindRestore;
use super::lease::{LEASE, ROSTER_LEASE};
use super::witness::key_in;
use crate::{Node, Record, Role};

/// In a large site this many serve in place of a majority, which bounds what a commit costs.
pub const ENOUGH: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub rack: String,
    /// From the node's key, beside which it keeps its promise. A machine that has taken over the name
    /// has another, and knows nothing. `None` if the node has no enrolment, and has yet to say.
    pub key: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub version: Version,
    pub members: BTreeMap<Name, Member>,
    /// See [`super::keepers`].
    #[serde(default)]
    pub keepers: BTreeSet<Name>,
    /// Members that a restore did without, and that may have known of more keepers.
    #[serde(default)]
    pub lost_witnesses: BTreeSet<Name>,
    /// See [`super::partners`].
    #[serde(default)]
    pub pairings: BTreeMap<String, u64>,
    /// See [`super::partners::keep_listed`].
    #[serde(default)]
    pub listed: BTreeMap<String, u64>,
    /// The number of the version that last changed the members, or gave notice of a change.
    #[serde(default)]
    pub seated: u64,
    /// The members may be about to change. That waits until enough of them have stored this notice.
    #[serde(default)]
    pub is_under_notice: bool,
    /// Members of earlier rosters that may have missed a recent change, as a host beside them may.
    #[serde(default)]
    pub behind: BTreeSet<Name>,
    /// See [`super::fork`].
    #[serde(default)]
    pub blind_restores: Vec<BlindRestore>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version {
    pub epoch: u64,
    pub number: u64,
}

/// The catalog's record of whom its leader asks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouchers {
    pub roster: Roster,
    /// Is asked as well, until enough of it has stored the new roster for any restore to find that.
    pub previous: Option<Roster>,
}

impl Record for Vouchers {
    const TABLE: &'static str = "vouchers";
}

impl Vouchers {
    pub const KEY: &'static str = "site";

    pub fn rosters(&self) -> impl Iterator<Item = &Roster> {
        [&self.roster].into_iter().chain(&self.previous)
    }

    /// Whether these nodes, each with its key, are enough.
    pub fn accept(&self, vouched: &BTreeMap<Name, u64>) -> bool {
        self.rosters().all(|roster| roster.serves_with(|name| roster.is_among(name, vouched)))
    }
}

impl From<Roster> for Vouchers {
    fn from(roster: Roster) -> Self {
        Self { roster, previous: None }
    }
}

impl Roster {
    /// For records that hold no roster of their epoch.
    pub fn of_all<'a>(epoch: u64, nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        let member = |node: &Node| {
            let Node { name, address, rack, .. } = node.clone();
            (name, Member { address, rack, key: None })
        };
        let storage = nodes.into_iter().filter(|node| node.has(Role::Storage));
        let members = BTreeMap::from_iter(storage.map(member));
        let keepers = members.keys().cloned().collect();
        Self { version: Version { epoch, number: 0 }, members, keepers, ..Self::default() }
    }

    /// Gives each member that lacks a key the one that it has `enrolled`, as PEM. Otherwise any machine
    /// could vouch in the name of a node that is down.
    pub fn bind(&mut self, enrolled: impl Fn(&Name) -> Option<String>) {
        for (name, member) in &mut self.members {
            member.key = member.key.or_else(|| enrolled(name).map(|pem| key_in(&pem)));
        }
    }

    /// The roster that is due, if it is another. A node enters once it has `announced` its address
    /// and key, so that one which has joined and never run counts for nothing.
    pub fn next<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a Node>,
        announced: &BTreeMap<Name, (String, u64)>,
    ) -> Option<Self> {
        let member = |node: &Node| {
            let known = self.members.get(&node.name).map(|it| (&it.address, it.key));
            let running = announced.get(&node.name).map(|(address, key)| (address, Some(*key)));
            let ((address, key), rack) = (running.or(known)?, node.rack.clone());
            Some((node.name.clone(), Member { address: address.clone(), rack, key }))
        };
        let storage = nodes.into_iter().filter(|node| node.has(Role::Storage));
        let members = BTreeMap::from_iter(storage.filter_map(member));
        let version = Version { number: self.version.number + 1, ..self.version };
        (members != self.members && !members.is_empty()).then(|| Self {
            version,
            keepers: self.keepers.iter().chain(members.keys()).cloned().collect(),
            members,
            seated: version.number,
            is_under_notice: false,
            behind: self.behind.iter().chain(self.members.keys()).cloned().collect(),
            ..self.clone()
        })
    }

    /// Gives notice of a change of members, or takes that back.
    pub fn with_notice(&self, is_under_notice: bool) -> Self {
        let version = Version { number: self.version.number + 1, ..self.version };
        Self { version, seated: version.number, is_under_notice, ..self.clone() }
    }

    /// A node renews no lease for a host whose roster has an earlier one than its own.
    pub fn seating(&self) -> Version {
        Version { number: self.seated, ..self.version }
    }

    /// Whether no change of members can have begun, if those that `vouch` have had no notice of one.
    pub fn is_shown_current_by(&self, vouch: impl Fn(&Name) -> bool) -> bool {
        !self.is_under_notice && !self.serves_with(|name| !vouch(name))
    }

    /// For how long a host may go on confirming once a restore has fenced the nodes that `answer`.
    /// It takes a journal on two others.
    pub fn lease_to_outlast(
        &self,
        answer: impl Fn(&Name) -> bool,
        lost: &BTreeSet<Name>,
    ) -> Option<Duration> {
        let all = self.members.keys().chain(&self.behind);
        let unfenced = BTreeSet::from_iter(all.filter(|name| !answer(name)));
        let may_be_outdated = self.behind.difference(lost).any(|name| !answer(name));
        (unfenced.len() > 1).then_some(if may_be_outdated { ROSTER_LEASE } else { LEASE })
    }

    /// The first roster of a new epoch.
    pub fn without(&self, lost: &BTreeSet<Name>, epoch: u64) -> Self {
        let mut members = self.members.clone();
        members.retain(|name, _| !lost.contains(name));
        let mut keepers = &self.keepers - lost;
        // A stored roster may be from before there were keepers.
        keepers.extend(members.keys().cloned());
        let (version, behind) = (Version { epoch, number: 0 }, &self.behind - lost);
        Self {
            version,
            members,
            keepers,
            seated: 0,
            is_under_notice: false,
            behind,
            ..self.clone()
        }
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        let peer = |(name, member): (&Name, &Member)| Peer {
            name: name.clone(),
            address: member.address.clone(),
        };
        self.members.iter().map(peer)
    }

    /// Whether the member itself is among these, and not just a machine of its name.
    pub fn is_among(&self, name: &Name, keys: &BTreeMap<Name, u64>) -> bool {
        let both = self.members.get(name).zip(keys.get(name));
        both.is_some_and(|(member, key)| member.key.is_none_or(|own| own == *key))
    }

    /// Whether a catalog may confirm on the word of the members that `vouch`.
    pub fn serves_with(&self, vouch: impl Fn(&Name) -> bool) -> bool {
        let (up, down): (Vec<_>, Vec<_>) = self.members.iter().partition(|(name, _)| vouch(name));
        down.is_empty()
            || up.len() > down.len()
            || (!up.is_empty() && may_fail_together(&down))
            || (up.len() >= ENOUGH && !may_fail_together(&up))
    }

    /// Whether a restore may rely on the members that `answer`, with those that are `lost`: the rest
    /// cannot serve, and the next restore will meet one that answered, whichever it calls lost.
    pub fn is_fenced_by(&self, answer: impl Fn(&Name) -> bool, lost: &BTreeSet<Name>) -> bool {
        let fenced = |name: &Name| answer(name) || lost.contains(name);
        let silent = self.members.keys().filter(|name| !fenced(name)).count();
        silent == 0
            || (!self.serves_with(|name| !fenced(name))
                && self.members.keys().filter(|name| answer(name)).count() > silent)
    }
}

/// Whether these are any two nodes, or a rack and one more. A node with no rack is one by itself.
fn may_fail_together(nodes: &[(&Name, &Member)]) -> bool {
    let outside = |rack: &str| nodes.iter().filter(|(_, member)| member.rack != rack).count();
    nodes.len() <= 2
        || nodes[..2].iter().any(|(_, it)| !it.rack.is_empty() && outside(&it.rack) <= 1)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn name(number: usize) -> Name {
        Name::new(format!("s{number}")).unwrap()
    }

    pub fn number(name: &Name) -> usize {
        name[1..].parse().unwrap()
    }

    /// Each node is its number and its rack.
    pub fn roster(nodes: impl IntoIterator<Item = (usize, String)>) -> Roster {
        let member = |(at, rack)| (name(at), Member { address: String::new(), rack, key: None });
        Roster { members: nodes.into_iter().map(member).collect(), ..Roster::default() }
    }

    /// A letter for each node's rack, and a dot for none.
    fn racked(racks: &str) -> Roster {
        roster(racks.chars().map(|rack| rack.to_string().replace('.', "")).enumerate())
    }

    #[test]
    fn any_two_nodes_may_be_down_or_a_rack_and_one_more_and_every_restore_meets_the_rest() {
        for racks in [".", "..", "...", "....", "......", "aabbc", "aaabbb", "aaaaab.", "aabbccdd"]
        {
            let (roster, sets) = (racked(racks), 0..1_u32 << racks.len());
            let has = |set: u32| move |name: &Name| set >> number(name) & 1 == 1;
            let fences = Vec::from_iter(
                sets.clone().filter(|set| roster.is_fenced_by(has(*set), &[].into())),
            );
            assert_eq!(fences.last(), Some(&(sets.end - 1)));
            for up in sets {
                let down = || racks.char_indices().filter(|(at, _)| up >> at & 1 == 0);
                let is_promised = down().count() <= 2
                    || ('a'..='d').any(|rack| down().filter(|(_, it)| *it != rack).count() <= 1);
                let serves = roster.serves_with(has(up));
                assert!(serves || !is_promised || up == 0, "{racks} {up:b}");
                assert!(!serves || fences.iter().all(|fence| fence & up != 0), "{racks} {up:b}");
            }
        }
    }

    #[test]
    fn a_large_site_serves_with_sixteen_and_is_restored_without_a_rack_and_one_more() {
        let roster = roster((0..300).map(|at| (at, format!("r{}", at / 30))));
        assert!(roster.serves_with(|name| (22..38).contains(&number(name))));
        assert!(!roster.serves_with(|name| (22..37).contains(&number(name))));
        assert!(!roster.serves_with(|name| number(name) <= 30));
        assert!(roster.is_fenced_by(|name| number(name) > 30, &[].into()));
        assert!(!roster.is_fenced_by(|name| number(name) > 31, &[].into()));
        assert!(roster.is_fenced_by(|name| number(name) > 31, &[name(31)].into()));
    }

    #[test]
    fn a_node_enters_the_roster_once_it_has_run_and_leaves_with_its_record() {
        let node = |at| Node::new(Peer { name: name(at), address: String::new() }, [Role::Storage]);
        let (first, mut announced) = (racked(".."), BTreeMap::new());
        assert_eq!(first.next(&[0, 1, 2].map(node), &announced), None);
        announced.insert(name(2), ("there".into(), 7));
        let next = first.next(&[1, 2].map(node), &announced).unwrap();
        assert_eq!(Vec::from_iter(next.members.keys().map(number)), [1, 2]);
        assert!(next.version > first.version);

        let next = Vouchers::from(next);
        assert!(next.accept(&[(name(2), 7)].into()) && !next.accept(&[(name(2), 8)].into()));
    }
}
