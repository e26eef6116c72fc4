use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;

use crate::protocol::{Commit, Delta, Expired, Origin, Outcome, Page, Query};
use crate::server::records::Records;

fn empty() -> Records {
    Records::new(0, Vec::new(), Default::default())
}

/// From a client that never says that any is settled.
fn write(number: u64, base: u64, key: &str, value: Option<&'static str>) -> Commit {
    let (origin, writes) =
        (Origin { client: 0, number, first_open: 0 }, (key.into(), value.map(Bytes::from)));
    Commit { origin: Some(origin), base, writes: vec![writes], ..Commit::default() }
}

fn apply(records: &mut Records, commit: &Commit) -> Outcome {
    records.advance(records.revision() + 1);
    records.apply(commit, |_| {})
}

fn read(records: &mut Records, revision: u64, query: &Query) -> Result<Page, Expired> {
    records.read(revision, query).map(Page::unpack)
}

#[test]
fn a_late_copy_keeps_the_first_ones_fate_even_after_a_checkpoint() {
    let mut records = empty();
    let create = |id| Commit { keys: vec![("k".into(), None)], ..write(id, 0, "k", Some("1")) };
    assert_eq!(apply(&mut records, &create(1)), Outcome::Applied);
    assert_eq!(apply(&mut records, &create(2)), Outcome::Conflict);
    apply(&mut records, &write(3, 0, "k", None));

    let mut records = Records::new(records.revision(), Vec::new(), records.fates().clone());
    assert_eq!(apply(&mut records, &create(1)), Outcome::Applied);
    assert_eq!(apply(&mut records, &create(2)), Outcome::Conflict);
    assert!(records.rows().is_empty());
}

/// A write by another client, all of whose earlier ones are settled.
fn write_as(records: &mut Records, client: u64, key: &str, value: Option<&'static str>) {
    let number = records.revision();
    let origin = Some(Origin { client, number, first_open: number });
    let commit = Commit { origin, ..write(number, number, key, value) };
    assert_eq!(apply(records, &commit), Outcome::Applied);
}

#[test]
fn what_is_too_old_to_remember_is_refused() {
    let mut records = empty();
    let first = write(0, 0, "t/first", Some("1"));
    apply(&mut records, &first);
    write_as(&mut records, 1, "t/first", None);
    for at in 1..70_000 {
        write_as(&mut records, 1 + at / 16, &format!("t/{at}"), Some("1"));
        write_as(&mut records, 1, &format!("t/{at}"), None);
    }
    assert_eq!(apply(&mut records, &first), Outcome::Forgotten);
    let next = write(1, records.revision(), "t/first", None);
    assert_eq!(apply(&mut records, &next), Outcome::Applied);
    assert_eq!(apply(&mut records, &first), Outcome::Forgotten, "though its client is back");
    assert!(records.rows().is_empty());
    assert_eq!(read(&mut records, 1, &Query::Keys(vec!["t/first".into()])), Err(Expired));
    for prefix in ["", "t", "t/", "t/f"] {
        assert_eq!(records.delta(1, prefix).map(Delta::unpack), Err(Expired));
    }
}

#[test]
fn no_number_of_unrelated_transactions_spoils_one() {
    let mut records = empty();
    let first = write(0, 0, "quiet/a", Some("1"));
    apply(&mut records, &first);
    for at in 1..70_000 {
        write_as(&mut records, 1, &format!("busy/{at}"), Some("1"));
        write_as(&mut records, 2, &format!("busy/{at}"), None);
    }
    let keys = Query::Keys(vec!["quiet/a".into(), "quiet/b".into()]);
    for query in [keys, Query::Prefix { prefix: "quiet/".into(), after: None }] {
        assert_eq!(read(&mut records, 1, &query).unwrap().rows.len(), 1);
    }
    assert_eq!(records.delta(0, "quiet/").unwrap().changes.len(), 1);
    assert_eq!(apply(&mut records, &write(1, 1, "quiet/a", None)), Outcome::Applied);
    assert_eq!(apply(&mut records, &first), Outcome::Applied);
    assert!(records.rows().is_empty());
    assert!(postcard::to_stdvec(records.fates()).unwrap().len() < 100);
}

proptest! {
    #[test]
    fn the_past_reads_as_it_was(
        writes in prop::collection::vec(("[ab]{1,3}", prop::option::of("[0-9]")), 1..40),
        prefix in "[ab]{0,2}",
    ) {
        let mut records = empty();
        let mut states = vec![BTreeMap::new()];
        for (id, (key, value)) in (1..).zip(writes) {
            let (mut state, value) = (states[states.len() - 1].clone(), value.map(Bytes::from));
            match value.clone().filter(|_| key.starts_with(&prefix)) {
                Some(value) => state.insert(key.clone(), (id, value)),
                None => state.remove(&key),
            };
            states.push(state);
            apply(&mut records, &Commit { writes: vec![(key, value)], ..Commit::default() });
        }
        let now = &states[states.len() - 1];
        for (revision, state) in (0..).zip(&states) {
            let page = read(&mut records, revision, &Query::Prefix { prefix: prefix.clone(), after: None }).unwrap();
            let rows = page.rows.into_iter().map(|(key, row)| (key, (row.version, row.value)));
            prop_assert_eq!(Vec::from_iter(rows), Vec::from_iter(state.clone()));

            let mut mirror: BTreeMap<_, _> = state.iter().map(|(key, row)| (key.clone(), Some(row.1.clone()))).collect();
            mirror.extend(records.delta(revision, &prefix).unwrap().unpack().changes);
            prop_assert!(mirror.into_iter().filter_map(|(key, value)| Some((key, value?)))
                .eq(now.iter().map(|(key, row)| (key.clone(), row.1.clone()))));

            let prefixes = vec![(prefix.clone(), state.len() as u64)];
            let listing = Commit { prefixes, ..write(1000 + revision, revision, "", None) };
            prop_assert_eq!(apply(&mut records, &listing) == Outcome::Applied, state == now);
        }
    }

    #[test]
    fn a_short_history_answers_rightly_or_not_at_all(
        entries in prop::collection::vec(prop::collection::vec(("[ab]/[abc]", any::<bool>()), 1..3), 1..30),
        prefix in "([ab](/[ab]?)?)?",
        length_max in 1..12_usize,
    ) {
        let mut records = empty();
        records.history.length_max = length_max;
        let keys = Vec::from_iter(["a/a", "a/b", "a/c", "b/a"].map(|key| Query::Keys(vec![key.into()])));
        let queries = [vec![Query::Prefix { prefix: prefix.clone(), after: None }], keys].concat();
        let mut answers = Vec::new();
        for (revision, writes) in (1..).zip(entries) {
            records.advance(revision);
            for (key, is_put) in writes {
                let writes = vec![(key, is_put.then(|| revision.to_string().into()))];
                records.apply(&Commit { writes, ..Commit::default() }, |_| {});
            }
            answers.push(Vec::from_iter(queries.iter().map(|it| read(&mut records, revision, it).unwrap())));
        }
        let values = |page: &Page| BTreeMap::from_iter(page.rows.iter().map(|(key, row)| (key.clone(), Some(row.value.clone()))));
        for (revision, then) in (1..).zip(&answers) {
            for (query, then) in queries.iter().zip(then) {
                prop_assert!(read(&mut records, revision, query).ok().is_none_or(|now| now == *then));
            }
            if let Ok(delta) = records.delta(revision, &prefix) {
                let mut mirror = values(&then[0]);
                mirror.extend(delta.unpack().changes);
                mirror.retain(|_, value| value.is_some());
                prop_assert_eq!(mirror, values(&answers[answers.len() - 1][0]));
            }
        }
    }
}

#[test]
fn a_long_list_outlasts_history_until_it_is_left_idle() {
    let mut records = empty();
    let value = Bytes::from("a snapshot ".repeat(2000));
    for id in 0..300 {
        let writes = vec![(format!("t/{id:03}"), Some(value.clone()))];
        apply(&mut records, &Commit { writes, ..Commit::default() });
    }
    assert!(records.bytes() < 300 * value.len() / 20);
    let list = |after| Query::Prefix { prefix: "t/".into(), after };
    let first = read(&mut records, 300, &list(None)).unwrap();
    let rest = list(first.rows.last().map(|(key, _)| key.clone()));
    for id in 300..70_000 {
        apply(&mut records, &write(id, id, "t/299", Some("changed")));
    }
    let second = read(&mut records, 300, &rest).unwrap();
    assert_eq!((first.more, second.more, first.rows.len() + second.rows.len()), (true, false, 300));
    assert!(second.rows.iter().all(|(_, row)| row.value == value));

    (0..100).for_each(|_| records.listings.tick());
    assert_eq!(read(&mut records, 300, &rest), Err(Expired));
}
