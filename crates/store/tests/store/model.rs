//! Random operations, compared with a plain map.

use std::collections::BTreeMap;

use proptest::prelude::*;
use store::Entry;

use super::*;

const CHUNKS: u64 = 96;

#[derive(Clone, Debug)]
enum Step {
    Put(Vec<u64>, u64),
    Have(Vec<u64>, u64),
    Seal(Vec<u64>, u64),
    Collect { live: Vec<u64>, below: u64 },
    DropRange(u64, u64),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let some = || prop::collection::vec(0..CHUNKS, 0..60);
    prop_oneof![
        4 => (some(), 0..6u64).prop_map(|(numbers, floor)| Step::Put(numbers, floor)),
        2 => (some(), 0..6u64).prop_map(|(numbers, floor)| Step::Have(numbers, floor)),
        2 => (some(), 0..6u64).prop_map(|(numbers, floor)| Step::Seal(numbers, floor)),
        2 => (some(), 0..6u64).prop_map(|(live, below)| Step::Collect { live, below }),
        1 => any::<(u64, u64)>().prop_map(|(first, last)| Step::DropRange(first, last)),
        2 => Just(Step::Restart),
    ]
}

type Model = BTreeMap<Fingerprint, Entry>;

fn named(numbers: &[u64]) -> Vec<Fingerprint> {
    numbers.iter().map(|&number| chunk(number).0).collect()
}

fn raise(model: &mut Model, ids: &[Fingerprint], stamp: u64, seal: Option<u64>) -> Vec<bool> {
    let raise = |entry: &mut Entry| {
        (entry.stamp, entry.seal) = (entry.stamp.max(stamp), entry.seal.max(seal))
    };
    ids.iter().map(|id| model.get_mut(id).map(raise).is_some()).collect()
}

fn compare(store: &Store, model: &Model, split: u64) {
    let mut listed: Vec<Entry> = Vec::new();
    while let page @ [_, ..] =
        &store.list(ALL, listed.last().map(|entry| entry.id), 25).unwrap()[..]
    {
        listed.extend(page);
    }
    assert_eq!(listed, model.values().copied().collect::<Vec<_>>());
    for (id, packed) in chunks(0..CHUNKS) {
        assert!(store.get(&[id]).unwrap() == [model.contains_key(&id).then_some(packed)]);
    }
    // Cut at an entry, so that a ragged end is read from the index.
    let split =
        listed.get(split as usize % CHUNKS as usize).map_or(split, |entry| entry.id.prefix());
    let mut halves = store.digest(0..=split).unwrap();
    assert_eq!(halves.chunks as usize, model.keys().filter(|id| id.prefix() <= split).count());
    halves += store.digest(split + 1..=u64::MAX).unwrap();
    assert_eq!(halves, store.digest(ALL).unwrap());
    assert_eq!((halves.chunks, halves.bytes), (store.usage().chunks, store.usage().live_bytes));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_store_behaves_like_a_map(steps in prop::collection::vec(step(), 1..30), split in 0..u64::MAX, disks in 1..4u64) {
        let dir = tempfile::tempdir().unwrap();
        let (mut store, mut model) = (open_disks(&dir, disks), Model::new());
        for (cycle, step) in (1..).zip(steps) {
            match step {
                Step::Put(numbers, stamp) => {
                    store.put(&numbers.iter().map(|&n| chunk(n)).collect::<Vec<_>>(), stamp).unwrap();
                    for id in named(&numbers) {
                        model.entry(id).or_insert(Entry { id, stamp, seal: None });
                    }
                    raise(&mut model, &named(&numbers), stamp, None);
                }
                Step::Have(numbers, floor) => {
                    let ids = named(&numbers);
                    assert_eq!(store.have(&ids, floor).unwrap(), raise(&mut model, &ids, floor, None));
                }
                Step::Seal(numbers, floor) => {
                    let ids = named(&numbers);
                    let sealed = ids.iter().map(|id| model.get(id).and_then(|e| e.seal) >= Some(floor));
                    assert_eq!(store.sealed(&ids, floor).unwrap(), sealed.collect::<Vec<_>>());
                    assert_eq!(store.seal(&ids, floor).unwrap(), raise(&mut model, &ids, floor, Some(floor)));
                }
                Step::Collect { live, below } => {
                    let (live, before) = (named(&live), model.len());
                    mark(&store, cycle, &live, ALL);
                    model.retain(|id, entry| entry.stamp >= below || live.contains(id));
                    assert_eq!(store.sweep(below, &[cycle]).unwrap().chunks as usize, before - model.len());
                }
                Step::DropRange(first, last) => {
                    store.drop_range(first..=last).unwrap();
                    model.retain(|id, _| !(first..=last).contains(&id.prefix()));
                }
                Step::Restart => {
                    drop(store);
                    store = open_disks(&dir, disks);
                }
            }
            compare(&store, &model, split);
        }

        // A node that got the same entries another way has the same digest, until a stamp differs.
        let other_dir = tempfile::tempdir().unwrap();
        let other = open(&other_dir);
        let copies = chunks(0..CHUNKS).into_iter().filter_map(|(id, packed)| Some((*model.get(&id)?, packed)));
        other.adopt(&copies.collect::<Vec<_>>()).unwrap();
        let digest = store.digest(ALL).unwrap();
        assert_eq!(other.digest(ALL).unwrap(), digest);
        if let Some(&id) = model.keys().next() {
            other.have(&[id], 9).unwrap();
            let raised = other.digest(ALL).unwrap();
            assert!(raised.ids == digest.ids && raised.stamps != digest.stamps);
        }
    }
}
