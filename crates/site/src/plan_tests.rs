use std::collections::BTreeSet;

use rpc::Peer;

use super::*;
use crate::balance::heavy_rack;

fn name(index: usize) -> Name {
    Name::new(format!("n{index:04}")).unwrap()
}

fn members(count: usize, racks: usize) -> Vec<Member> {
    let rack = |index| if racks == 0 { String::new() } else { format!("r{}", index % racks) };
    (0..count).map(|index| Member { name: name(index), rack: rack(index), weight: 1 }).collect()
}

fn first(members: Vec<Member>) -> Layout {
    replan(None, members, 1, HeavyRack::Capped).unwrap()
}

/// Returns the layout after the move, and how many copies of partitions were made.
fn change(layout: &Layout, members: Vec<Member>) -> (Layout, usize) {
    let moving = replan(Some(layout), members, layout.version + 1, HeavyRack::Capped).unwrap();
    let made =
        Partition::all().map(|p| moving.holder_positions(p).count() - moving.owners(p).len()).sum();
    (moving.finish_move(), made)
}

fn loads(layout: &Layout) -> Vec<usize> {
    let mut loads = vec![0; layout.members.len()];
    layout.owners.0.iter().flat_map(|row| row.iter()).for_each(|member| loads[member] += 1);
    loads
}

fn spread(layout: &Layout) -> usize {
    let loads = loads(layout);
    loads.iter().max().unwrap() - loads.iter().min().unwrap()
}

fn fewest_racks(layout: &Layout) -> usize {
    let racks = |row: &Row| {
        row.iter().map(|member| &layout.members[member].rack).collect::<BTreeSet<_>>().len()
    };
    layout.owners.0.iter().map(racks).min().unwrap()
}

#[test]
fn every_size_is_level_and_has_distinct_owners() {
    for count in [1, 2, 3, 4, 5, 7, 16, 100, 300, 500] {
        let layout = first(members(count, 0));
        assert!(spread(&layout) <= 1, "{count} nodes");
        assert!(
            layout
                .owners
                .0
                .iter()
                .all(|row| row.iter().collect::<BTreeSet<_>>().len() == count.min(COPIES))
        );
    }
}

#[test]
fn copies_are_in_different_racks() {
    for (count, racks) in [(6, 3), (10, 4), (300, 3), (300, 15), (301, 4)] {
        let layout = first(members(count, racks));
        assert_eq!(fewest_racks(&layout), 3, "{count} nodes in {racks} racks");
        assert!(spread(&layout) <= 1, "{count} nodes in {racks} racks");
    }
    assert_eq!(fewest_racks(&first(members(8, 2))), 2);
    assert!(spread(&first(members(8, 1))) <= 1);
}

#[test]
fn the_first_node_of_a_third_rack_gets_an_ordinary_share() {
    let mut nodes = members(41, 2);
    nodes[40].rack = "new".into();
    let layout = first(nodes);
    assert!(spread(&layout) <= 1);
    assert_eq!(fewest_racks(&layout), 2);
}

#[test]
fn a_heavy_rack_keeps_two_copies_at_most_or_else_its_share() {
    for (count, others) in [(5, 1), (9, 2), (41, 1), (40, 8)] {
        let mut nodes = members(count, 1);
        nodes[..others].iter_mut().for_each(|node| node.rack = "small".into());
        assert_eq!(heavy_rack(&nodes), Some("r0"));
        let change = |from: &Layout, heavy| replan(Some(from), nodes.clone(), 2, heavy);
        let by_weight = change(&first(nodes.clone()), HeavyRack::ByWeight).unwrap().finish_move();
        assert!(spread(&by_weight) <= 1 && change(&by_weight, HeavyRack::ByWeight).is_none());
        let capped = change(&by_weight, HeavyRack::Capped).unwrap().finish_move();
        assert!(fewest_racks(&capped) == 2 && change(&capped, HeavyRack::Capped).is_none());
    }
    for racks in [0, 1, 2] {
        assert_eq!(heavy_rack(&members(8, racks)), None);
    }
}

#[test]
fn a_small_rack_keeps_a_copy_of_everything_or_else_its_share() {
    let nodes = members(5, 3);
    assert_eq!(Vec::from_iter(burdened(&nodes).iter().map(|it| it.name.clone())), [name(2)]);
    let change = |from: &Layout, heavy| replan(Some(from), nodes.clone(), 2, heavy);
    let by_weight = change(&first(nodes.clone()), HeavyRack::ByWeight).unwrap().finish_move();
    assert!(spread(&by_weight) <= 1 && change(&by_weight, HeavyRack::ByWeight).is_none());
    assert_eq!(fewest_racks(&change(&by_weight, HeavyRack::Capped).unwrap().finish_move()), 3);
    for (count, racks) in [(6, 3), (299, 3), (8, 2), (8, 1), (5, 0)] {
        assert!(burdened(&members(count, racks)).is_empty(), "{count} nodes in {racks} racks");
    }
}

#[test]
fn shares_follow_weights() {
    let mut nodes = members(40, 5);
    nodes
        .iter_mut()
        .enumerate()
        .for_each(|(index, node)| node.weight = [4000, 8000, 16_000][index % 3]);
    let total: u64 = nodes.iter().map(|node| node.weight).sum();
    let layout = first(nodes);
    for (member, load) in layout.members.iter().zip(loads(&layout)) {
        let fair = (PARTITIONS * COPIES) as f64 * member.weight as f64 / total as f64;
        assert!((load as f64 - fair).abs() <= 2.0, "{load} partitions instead of {fair}");
    }
}

#[test]
fn joining_and_draining_move_only_the_share_that_must_move() {
    for (before, after, racks) in [(3, 4, 0), (5, 8, 0), (300, 301, 15), (300, 330, 15)] {
        let (grown, made) = change(&first(members(before, racks)), members(after, racks));
        assert_eq!(made, loads(&grown)[before..].iter().sum::<usize>(), "{before} to {after}");
        assert!(spread(&grown) <= 1);

        let mut drained = members(after, racks);
        drained[1].weight = 0;
        let (shrunk, made) = change(&grown, drained);
        assert!(made <= loads(&grown)[1] * 101 / 100 + 1, "{made} copies for {}", loads(&grown)[1]);
        assert!(spread(&shrunk) <= 1);
        assert_eq!(shrunk.position(&name(1)), None);
    }
}

#[test]
fn a_site_grown_from_one_node_is_level_and_well_mixed() {
    let mut layout = first(members(1, 15));
    for count in [2, 3, 40, 300] {
        layout = change(&layout, members(count, 15)).0;
    }
    assert!(spread(&layout) <= 1);
    assert_eq!(fewest_racks(&layout), 3);
    for member in &layout.members {
        let peers: BTreeSet<_> =
            layout.held_by(&member.name).into_iter().flat_map(|p| layout.holders(p)).collect();
        assert!(
            peers.len() >= 30,
            "{} would be repaired by only {} peers",
            member.name,
            peers.len()
        );
    }
}

fn records(count: usize) -> Vec<Node> {
    (0..count)
        .map(|index| Node::new(Peer { name: name(index), address: String::new() }, [Role::Storage]))
        .collect()
}

#[test]
fn a_dead_node_is_not_replaced_if_it_has_the_last_copy_or_nobody_can_take_over() {
    let left = |count, dead: &[usize]| {
        let dead: Vec<Name> = dead.iter().map(|&index| name(index)).collect();
        wanted_members(
            Some(&first(members(count, 0))),
            records(count).iter(),
            |name| !dead.contains(name),
            &dead,
        )
        .len()
    };
    assert_eq!(left(3, &[0]), 3);
    assert_eq!(left(4, &[0]), 3);
    assert_eq!(left(7, &[0, 1]), 5);
    assert_eq!(left(7, &[0, 1, 2]), 5);
}

#[test]
fn grace_starts_again_when_a_node_returns() {
    let (mut outages, start, grace) = (Outages::default(), Instant::now(), Duration::from_secs(10));
    let at = |seconds| start + Duration::from_secs(seconds);
    outages.observe(at(0), [name(0), name(1)].iter());
    outages.observe(at(4), [name(0)].iter());
    outages.observe(at(5), [name(0), name(1)].iter());
    assert_eq!(outages.overdue(at(12), grace), [name(0)]);
    assert_eq!(outages.next_due(at(12), grace), Some(at(15)));
}

#[test]
fn draining_nodes_keep_their_copies_until_three_others_take_data() {
    let layout = first(members(3, 0));
    let nodes = Vec::from_iter((0..5).map(|index| Node {
        state: if [1, 2].contains(&index) { NodeState::Draining } else { NodeState::Active },
        ..Node::new(Peer { name: name(index), address: String::new() }, [Role::Storage])
    }));
    for (running, expected) in [(3, [0, 1, 2]), (4, [0, 1, 3]), (5, [0, 3, 4])] {
        let wanted = wanted_members(Some(&layout), nodes.iter(), |up| *up < name(running), &[]);
        let takers = wanted.into_iter().filter(|member| member.weight > 0);
        assert_eq!(Vec::from_iter(takers.map(|member| member.name)), expected.map(name));
    }
}

#[test]
fn a_drain_that_is_called_off_moves_nothing() {
    for (count, racks) in [(5, 0), (9, 3), (40, 4)] {
        let (all, mut draining) = (members(count, racks), members(count, racks));
        draining[1].weight = 0;
        let moving = replan(Some(&first(all.clone())), draining, 2, HeavyRack::Capped).unwrap();
        assert_eq!(change(&moving, all).1, 0, "{count} nodes");
    }
}
