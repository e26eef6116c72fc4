use format::Name;
use proptest::prelude::*;
use rpc::Peer;

use crate::server::roster::Health::{self, Away, Dead, Up};
use crate::server::roster::{Candidate, Roster, Step};

fn peer(id: u64) -> Peer {
    Peer { name: Name::new(format!("n{id}")).unwrap(), address: format!("n{id}:1") }
}

/// The first `voters` vote. `None` is a live node that has no record or is draining.
fn roster(voters: u64, nodes: &[Option<Health>]) -> Roster {
    let candidate = |id, health| {
        (id, Candidate { peer: peer(id), rack: String::new(), health, is_preferred: true })
    };
    Roster {
        leader: 0,
        draining: [].into(),
        voters: (0..voters).collect(),
        members: (0..voters).map(|id| (id, peer(id))).collect(),
        caught_up: (0..voters)
            .filter(|&id| matches!(nodes[id as usize], Some(Up) | None))
            .collect(),
        candidates: (0..)
            .zip(nodes)
            .filter_map(|(id, health)| Some(candidate(id, (*health)?)))
            .collect(),
    }
}

fn set(voters: &[u64]) -> Option<Step> {
    Some(Step::SetVoters(voters.iter().copied().collect()))
}

#[test]
fn a_dead_voter_goes_only_if_three_remain() {
    assert_eq!(roster(3, &[Up, Up, Dead].map(Some)).next_step(), None);
    assert_eq!(roster(4, &[Up, Up, Dead, Up].map(Some)).next_step(), set(&[0, 1, 3]));
}

#[test]
fn a_voter_that_is_away_keeps_its_seat() {
    assert_eq!(roster(5, &[Up, Up, Away, Up, Up, Up].map(Some)).next_step(), None);
}

#[test]
fn of_two_voters_that_are_away_one_gives_its_seat_to_a_spare() {
    assert_eq!(roster(5, &[Up, Up, Up, Away, Away, Away].map(Some)).next_step(), None);
    let mut roster = roster(5, &[Up, Up, Up, Away, Away, Up, Up].map(Some));
    assert_eq!(roster.next_step(), Some(Step::SetNode(5, peer(5))));
    roster.members.insert(5, peer(5));
    roster.caught_up.insert(5);
    assert_eq!(settle(&mut roster), [0, 1, 2, 3, 5]);
}

#[test]
fn a_leaving_voter_waits_for_its_successor() {
    let mut roster = roster(3, &[None, Some(Up), Some(Up), Some(Up)]);
    assert_eq!(roster.next_step(), Some(Step::SetNode(3, peer(3))));
    roster.members.insert(3, peer(3));
    assert_eq!(roster.next_step(), None);
    roster.caught_up.insert(3);
    assert_eq!(roster.next_step(), set(&[1, 2, 3]));
}

#[test]
fn a_drain_leaves_three_voters_while_a_successor_has_yet_to_start() {
    let mut roster = roster(3, &[Some(Up), Some(Up), None, Some(Away)]);
    assert_eq!(roster.next_step(), set(&[0, 1]), "a removed node goes at once");
    roster.draining.insert(2);
    assert_eq!(roster.next_step(), None);
}

#[test]
fn no_change_leaves_the_catalog_without_a_live_majority() {
    assert_eq!(roster(1, &[None]).next_step(), None);
    assert_eq!(roster(3, &[None, Some(Up), Some(Away)]).next_step(), None);
}

#[test]
fn a_spare_in_an_unused_rack_comes_first() {
    let mut roster = roster(4, &[Some(Up); 6]);
    roster.candidates.values_mut().for_each(|node| node.rack = "used".into());
    roster.candidates.get_mut(&5).unwrap().rack = "other".into();
    assert_eq!(roster.next_step(), Some(Step::SetNode(5, peer(5))));
}

/// Takes every step, with each learner catching up once it is added. Returns the voters.
fn settle(roster: &mut Roster) -> Vec<u64> {
    for _ in 0..20 {
        match roster.next_step() {
            Some(Step::SetNode(id, peer)) => {
                roster.members.insert(id, peer);
                let early = matches!(roster.next_step(), Some(Step::SetVoters(it)) if it.contains(&id) || it.len() < roster.voters.len());
                assert!(!early, "nobody comes or leaves before {id} has caught up");
                roster.caught_up.insert(id);
            }
            Some(Step::SetVoters(voters)) => roster.voters = voters,
            Some(Step::DropLearner(id)) => drop(roster.members.remove(&id)),
            None => break,
        }
    }
    assert_eq!(roster.next_step(), None);
    Vec::from_iter(roster.voters.clone())
}

/// All are up, and only the `preferred` have the catalog role.
fn with_storage(voters: u64, nodes: usize, preferred: &[u64]) -> Roster {
    let mut roster = roster(voters, &vec![Some(Up); nodes]);
    roster.candidates.iter_mut().for_each(|(id, node)| node.is_preferred = preferred.contains(id));
    roster
}

#[test]
fn seats_change_hands_until_they_are_spread_over_the_racks() {
    let mut roster = roster(5, &[Some(Up); 9]);
    roster.candidates.iter_mut().for_each(|(id, node)| node.rack = format!("r{}", id / 3));
    assert_eq!(settle(&mut roster), [0, 1, 3, 4, 6]);
}

#[test]
fn storage_nodes_fill_three_or_five_seats() {
    let seated = (1..8).map(|nodes| settle(&mut with_storage(1, nodes, &[0])).len());
    assert_eq!(Vec::from_iter(seated), [1, 1, 3, 3, 5, 5, 5]);
    assert_eq!(settle(&mut with_storage(4, 4, &[0, 1, 2, 3])), [0, 1, 2]);
}

#[test]
fn a_second_node_keeps_a_copy_and_votes_only_with_the_role() {
    let mut roster = with_storage(1, 2, &[0]);
    assert_eq!((settle(&mut roster), roster.members.len()), (vec![0], 2));
    assert!(!roster.is_changing());
    assert_eq!(settle(&mut with_storage(1, 2, &[0, 1])), [0, 1]);
}

#[test]
fn racks_count_for_more_than_the_catalog_role() {
    assert_eq!(settle(&mut with_storage(5, 7, &[0, 5, 6])), [0, 1, 2, 5, 6]);
    let mut roster = with_storage(5, 8, &[0, 1, 2, 3, 4]);
    (5..8).for_each(|id| roster.candidates.get_mut(&id).unwrap().rack = format!("r{}", id / 2));
    assert_eq!(settle(&mut roster), [0, 1, 2, 3, 4], "nodes with no rack share none");
    (0..5).for_each(|id| roster.candidates.get_mut(&id).unwrap().rack = "r0".into());
    assert_eq!(settle(&mut roster), [0, 1, 5, 6, 7]);
}

#[test]
fn a_lone_voter_is_joined_by_two_at_once() {
    let mut roster = with_storage(1, 4, &[0, 3]);
    roster.candidates.get_mut(&3).unwrap().health = Away;
    roster.members.extend([1, 2].map(|id| (id, peer(id))));
    roster.caught_up.insert(1);
    assert_eq!(roster.next_step(), None, "the third is catching up");
    roster.caught_up.insert(2);
    assert_eq!(roster.next_step(), set(&[0, 1, 2]));

    let mut roster = with_storage(1, 3, &[0]);
    roster.candidates.get_mut(&2).unwrap().health = Away;
    assert_eq!((settle(&mut roster), roster.members.len()), (vec![0], 2));
    roster.candidates.get_mut(&2).unwrap().health = Dead;
    assert_eq!(settle(&mut roster), [0, 1], "two logs are safer than one");
}

proptest! {
    #[test]
    fn no_seating_of_five_would_lose_fewer_voters_with_a_rack(
        nodes in prop::collection::vec(("[a-f]?", any::<bool>()), 5..14),
        first_voters in 1..=5_u64,
    ) {
        let mut roster = roster(first_voters, &vec![Some(Up); nodes.len()]);
        for (node, (rack, is_preferred)) in roster.candidates.values_mut().zip(nodes.clone()) {
            (node.rack, node.is_preferred) = (rack, is_preferred);
        }
        let lost_with_a_rack = |seated: u32| {
            let racks = || (0..nodes.len()).filter(|at| seated >> at & 1 == 1).map(|at| &nodes[at].0);
            let sharing = |rack| racks().filter(|it| *it == rack && !it.is_empty()).count();
            racks().map(sharing).fold(1, usize::max)
        };
        let seated: u32 = settle(&mut roster).iter().map(|id| 1 << id).sum();
        let seatings = (0..1_u32 << nodes.len()).filter(|it| it.count_ones() == 5);
        prop_assert_eq!(seated.count_ones(), 5);
        prop_assert_eq!(Some(lost_with_a_rack(seated)), seatings.map(lost_with_a_rack).min());
    }
}
