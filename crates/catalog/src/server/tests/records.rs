use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;

use crate::protocol::{Commit, Expired, Outcome, Query};
use crate::server::records::Records;

fn write(id: u128, base: u64, key: &str, value: Option<&'static str>) -> Commit {
    Commit { id, base, writes: vec![(key.into(), value.map(Bytes::from))], ..Commit::default() }
}

fn apply(records: &mut Records, commit: &Commit) -> Outcome {
    records.apply(records.revision() + 1, commit.clone(), |_| {})
}

#[test]
fn a_late_copy_keeps_the_first_ones_fate_even_after_a_checkpoint() {
    let mut records = Records::default();
    let create = |id| Commit { keys: vec![("k".into(), None)], ..write(id, 0, "k", Some("1")) };
    assert_eq!(apply(&mut records, &create(1)), Outcome::Applied);
    assert_eq!(apply(&mut records, &create(2)), Outcome::Conflict);
    apply(&mut records, &write(3, 0, "k", None));

    let mut records = Records::new(records.revision(), Vec::new(), records.fates().clone());
    assert_eq!(apply(&mut records, &create(1)), Outcome::Applied);
    assert_eq!(apply(&mut records, &create(2)), Outcome::Conflict);
    assert!(records.rows().is_empty());
}

#[test]
fn what_is_too_old_to_remember_is_refused() {
    let mut records = Records::default();
    let first = write(0, 0, "first", Some("1"));
    apply(&mut records, &first);
    for id in 1..70_000 {
        apply(&mut records, &write(id, id as u64, "first", None));
    }
    assert_eq!(apply(&mut records, &first), Outcome::Forgotten);
    assert!(records.rows().is_empty());
    assert_eq!(records.read(1, &Query::Keys(vec!["first".into()])), Err(Expired));
    assert_eq!(records.delta(1, ""), Err(Expired));
}

proptest! {
    #[test]
    fn the_past_reads_as_it_was(
        writes in prop::collection::vec(("[ab]{1,3}", prop::option::of("[0-9]")), 1..40),
        prefix in "[ab]{0,2}",
    ) {
        let mut records = Records::default();
        let mut states = vec![BTreeMap::new()];
        for (id, (key, value)) in (1..).zip(writes) {
            let (mut state, value) = (states[states.len() - 1].clone(), value.map(Bytes::from));
            match value.clone().filter(|_| key.starts_with(&prefix)) {
                Some(value) => state.insert(key.clone(), (id, value)),
                None => state.remove(&key),
            };
            states.push(state);
            apply(&mut records, &Commit { id: id.into(), writes: vec![(key, value)], ..Commit::default() });
        }
        let now = &states[states.len() - 1];
        for (revision, state) in (0..).zip(&states) {
            let page = records.read(revision, &Query::Prefix { prefix: prefix.clone(), after: None }).unwrap();
            let rows = page.rows.into_iter().map(|(key, row)| (key, (row.version, row.value)));
            prop_assert_eq!(Vec::from_iter(rows), Vec::from_iter(state.clone()));

            let mut mirror: BTreeMap<_, _> = state.iter().map(|(key, row)| (key.clone(), Some(row.1.clone()))).collect();
            mirror.extend(records.delta(revision, &prefix).unwrap().changes);
            prop_assert!(mirror.into_iter().filter_map(|(key, value)| Some((key, value?)))
                .eq(now.iter().map(|(key, row)| (key.clone(), row.1.clone()))));

            let prefixes = vec![(prefix.clone(), state.len() as u64)];
            let listing = Commit { prefixes, ..write(1000 + u128::from(revision), revision, "", None) };
            prop_assert_eq!(apply(&mut records, &listing) == Outcome::Applied, state == now);
        }
    }
}

#[test]
fn a_long_list_outlasts_history_until_it_is_left_idle() {
    let mut records = Records::default();
    let value = Bytes::from("a snapshot ".repeat(2000));
    for id in 0..300 {
        let writes = vec![(format!("t/{id:03}"), Some(value.clone()))];
        apply(&mut records, &Commit { id, writes, ..Commit::default() });
    }
    assert!(records.bytes() < 300 * value.len() / 20);
    let list = |after| Query::Prefix { prefix: "t/".into(), after };
    let first = records.read(300, &list(None)).unwrap();
    let rest = list(first.rows.last().map(|(key, _)| key.clone()));
    for id in 300..70_000 {
        apply(&mut records, &write(id, id as u64, "t/299", Some("changed")));
    }
    let second = records.read(300, &rest).unwrap();
    assert_eq!((first.more, second.more, first.rows.len() + second.rows.len()), (true, false, 300));
    assert!(second.rows.iter().all(|(_, row)| row.value == value));

    (0..100).for_each(|_| records.listings.tick());
    assert_eq!(records.read(300, &rest), Err(Expired));
}
