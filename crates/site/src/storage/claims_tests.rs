use super::*;

fn holder(flight: u64) -> Holder {
    Holder { node: "link".parse().unwrap(), flight }
}

fn granted(again: bool, contested: bool) -> Answer {
    Answer::Granted { again, contested }
}

#[test]
fn only_the_named_holder_is_passed_over() {
    let (mut table, id) = (Table::default(), Fingerprint::of_data(b"x"));
    assert_eq!(table.claim(id, holder(1), 1, None), granted(false, false));
    assert_eq!(table.claim(id, holder(2), 2, None), Answer::Held(holder(1)));
    assert_eq!(table.claim(id, holder(2), 2, Some(&holder(1))), granted(true, true));
    assert_eq!(table.claim(id, holder(3), 3, Some(&holder(1))), Answer::Held(holder(2)));
    table.release(Instant::now(), id, &holder(1), false);
    assert_eq!(table.claim(id, holder(3), 3, None), Answer::Held(holder(2)));
}

#[test]
fn a_disconnect_ends_that_connections_claims() {
    let (mut table, ids) =
        (Table::default(), [b"a", b"b"].map(|bytes| Fingerprint::of_data(bytes)));
    table.claim(ids[0], holder(1), 1, None);
    table.claim(ids[1], holder(2), 2, None);
    table.disconnect(Instant::now(), 1);
    assert_eq!(table.claim(ids[0], holder(3), 3, None), granted(true, true));
    assert_eq!(table.claim(ids[1], holder(3), 3, None), Answer::Held(holder(2)));
}

#[test]
fn a_release_is_remembered_for_as_long_as_a_claim_can_take_and_not_for_ever() {
    let (mut table, start) = (Table::default(), Instant::now());
    let (step, id) = (CLAIM_WAIT_MAX / 10, |n: u32| Fingerprint::of_data(&n.to_le_bytes()));
    for n in 10..200 {
        table.claim(id(n), holder(1), 1, None);
        table.release(start + step * n, id(n), &holder(1), false);
        if n >= 20 {
            assert_eq!(table.claim(id(n - 10), holder(2), 2, None), granted(false, true));
        }
    }
    assert!(table.released.iter().map(HashSet::len).sum::<usize>() < 50);
}
