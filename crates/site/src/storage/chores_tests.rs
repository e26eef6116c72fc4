use super::*;
use crate::balance::HeavyRack;
use crate::layout::{Member, PARTITIONS};
use crate::plan::replan;

fn name(index: usize) -> Name {
    Name::new(format!("n{index}")).unwrap()
}

fn members(count: usize) -> Vec<Member> {
    (0..count).map(|index| Member { name: name(index), rack: String::new(), weight: 1 }).collect()
}

fn started(me: usize, blank: bool) -> Chores {
    let mut chores = Chores::new(name(me), blank);
    chores.adopt(Arc::new(replan(None, members(3), 1, HeavyRack::Capped).unwrap()));
    chores
}

fn do_all(chores: &mut Chores, peer: usize) {
    for pulling in [true, false] {
        while let Some((task, begun)) = chores.next(&name(peer), pulling) {
            chores.finish(&name(peer), &task, begun);
        }
    }
}

fn entries(count: usize) -> impl Iterator<Item = Entry> {
    (0..count).map(|index| Entry {
        id: Fingerprint::of_data(&index.to_le_bytes()),
        stamp: 1,
        seal: None,
    })
}

#[test]
fn a_pull_that_keeps_failing_holds_up_no_other_and_is_not_forgotten() {
    let (mut chores, peer, bad) = (started(0, false), name(1), Partition::of_prefix(0));
    for _ in 0..2 * PARTITIONS / PULL_PARTITIONS_MAX {
        match chores.next(&peer, true).unwrap() {
            (Task::Pull(some, _), _) if some.contains(&bad) => chores.put_off(&peer, &some),
            (task, begun) => chores.finish(&peer, &task, begun),
        }
    }
    assert_eq!(chores.peers[&peer].pulls.len(), PULL_PARTITIONS_MAX);
}

#[test]
fn no_counts_only_after_catching_up_and_a_blank_disk_may_leave_nobody_out() {
    let partition = Partition::of_prefix(0);
    for blank in [true, false] {
        let mut chores = started(0, blank);
        assert!(!chores.is_sure(partition, |_| false));
        do_all(&mut chores, 1);
        assert!(!chores.is_sure(partition, |_| true));
        assert_eq!(chores.is_sure(partition, |peer| *peer != name(2)), !blank);
        assert!(!chores.is_caught_up());
        do_all(&mut chores, 2);
        assert!(chores.is_sure(partition, |_| true) && chores.is_caught_up());
    }
}

#[test]
fn a_node_that_can_store_nothing_gets_to_every_stamp_and_stays_unsure() {
    let mut chores = started(0, false);
    for peer in [name(1), name(2)] {
        assert_eq!(chores.lag(), Lag::ChunksAndStamps);
        while let Some((Task::Pull(partitions, Lag::ChunksAndStamps), begun)) =
            chores.next(&peer, true)
        {
            chores.finish_stamps(&peer, &partitions, begun);
        }
    }
    assert_eq!(chores.lag(), Lag::Chunks);
    assert!(!chores.is_sure(Partition::of_prefix(0), |_| true));
    (1..3).for_each(|peer| do_all(&mut chores, peer));
    assert!(chores.is_caught_up());
}

#[test]
fn a_pull_that_began_before_a_new_layout_does_not_count_for_it() {
    let old = replan(None, members(3), 1, HeavyRack::Capped).unwrap();
    let moving = replan(Some(&old), members(4), 2, HeavyRack::Capped).unwrap();
    let replanned = Arc::new(replan(Some(&moving), members(5), 3, HeavyRack::Capped).unwrap());
    let mut chores = Chores::new(name(3), true);
    chores.adopt(Arc::new(moving));
    let (task, begun) = chores.next(&name(0), true).unwrap();
    chores.adopt(replanned);
    let before = chores.peers[&name(0)].pulls.len();
    chores.finish(&name(0), &task, begun);
    assert_eq!(chores.peers[&name(0)].pulls.len(), before);
    chores.finish_stamps(&name(0), &Vec::from_iter(Partition::all()), begun);
    assert!(chores.peers[&name(0)].pulls.values().all(|pull| pull.1 == Lag::ChunksAndStamps));
}

#[test]
fn a_write_stays_listed_until_each_peer_has_it() {
    let mut chores = started(0, false);
    (1..3).for_each(|peer| do_all(&mut chores, peer));
    chores.wrote(entries(10).map(|entry| (entry, None)));
    chores.tick();
    let listed = chores.tick();
    assert_eq!(chores.work(listed, |_| true).repair_chunks, 20);
    do_all(&mut chores, 1);
    assert_eq!(chores.work(listed, |_| true).repair_chunks, 10);
    do_all(&mut chores, 2);
    assert_eq!(chores.busy_peers().count(), 0);
}

#[test]
fn a_list_that_grows_too_long_becomes_an_invitation() {
    let mut chores = started(0, false);
    (1..3).for_each(|peer| do_all(&mut chores, peer));
    for _ in 0..4 {
        chores.wrote(entries(OWED_MAX / 3).map(|entry| (entry, None)));
        chores.tick();
        chores.tick();
        do_all(&mut chores, 1);
        assert!(chores.peers[&name(2)].owed.len() <= OWED_MAX);
    }
    let Some((Task::Invite(partitions), _)) = chores.next(&name(2), false) else {
        panic!("no invitation")
    };
    assert_eq!(partitions.len(), PARTITIONS);
}

#[path = "offers_model.rs"]
mod offers_model;
