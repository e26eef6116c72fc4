use store::{Entry, Error, Freed};

use super::*;

#[test]
fn a_chunk_raised_during_a_sweep_stays_or_is_reported_absent() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    let tiny = Packed::from_bytes(vec![0].into());
    let mut contested = 0;
    for cycle in 1..=200 {
        let all = (0..4000u64).map(|n| Fingerprint::of_data(&(cycle << 32 | n).to_le_bytes()));
        let mut all: Vec<_> = all.collect();
        all.sort();
        store.put(&all.iter().map(|&id| (id, tiny.clone())).collect::<Vec<_>>(), 0).unwrap();
        mark(&store, cycle, &[], ALL);
        let answers = std::thread::scope(|scope| {
            scope.spawn(|| store.sweep(1, &[cycle]).unwrap());
            // Once the sweep has chosen its victims and begun on them, from the other end.
            while store.entries(&all[..1]).unwrap()[0].is_some() {
                std::thread::yield_now();
            }
            all.reverse();
            store.have(&all, 1).unwrap()
        });
        let kept: Vec<_> = store.get(&all).unwrap().iter().map(Option::is_some).collect();
        assert!(answers == kept);
        store.drop_range(ALL).unwrap();
        contested += usize::from(answers.contains(&true));
        if contested == 3 {
            return;
        }
    }
    panic!("the raise hardly ever raced the sweep");
}

#[test]
fn only_ranges_with_the_marks_of_every_cycle_are_swept() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    store.put(&chunks(0..200), 0).unwrap();
    let half = 0..=u64::MAX / 2;
    mark(&store, 1, &ids(0..50), half.clone());
    mark(&store, 2, &ids(50..100), ALL);
    let mut unfinished = store.marking(3, &[1, 2]).unwrap();
    unfinished.add(&[1], &[]).unwrap();
    drop((unfinished, store));

    let store = open(&dir);
    assert_eq!(store.sweep(1, &[1, 2, 3]).unwrap(), Freed::default());
    assert_eq!(store.sweep(1, &[]).unwrap(), Freed::default());
    store.sweep(1, &[1, 2]).unwrap();
    let doomed = (0..200).map(|n| n >= 100 && half.contains(&chunk(n).0.prefix()));
    let entries = |stamp| {
        ids(0..200).into_iter().map(|id| Entry { id, stamp, seal: None }).collect::<Vec<_>>()
    };
    assert_eq!(
        store.have(&ids(0..200), 0).unwrap(),
        doomed.clone().map(|d| !d).collect::<Vec<_>>()
    );
    assert_eq!(store.doomed(&entries(0)).unwrap(), doomed.collect::<Vec<_>>());
    assert!(!store.doomed(&entries(1)).unwrap().contains(&true));
}

#[test]
fn damaged_marks_never_cost_a_marked_chunk() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    store.put(&chunks(0..1500), 0).unwrap();
    mark(&store, 1, &ids(0..1500), ALL);
    let path = dir.path().join("marks/1");
    let sound = fs::read(&path).unwrap();
    for offset in (0..40).chain((40..sound.len()).step_by(4108)).chain([32 + 4108, sound.len() - 1])
    {
        fs::write(&path, &sound[..offset]).unwrap();
        assert!(store.sweep(1, &[1]).is_err());
        fs::write(&path, &sound).unwrap();
        flip(&path, offset);
        assert!(store.sweep(1, &[1]).is_err());
    }
    assert_holds(&store, 0..1500);
}

#[test]
fn marks_that_outgrow_memory_are_all_kept_and_checked() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    store.put(&chunks(0..2000), 0).unwrap();
    let mut marking = store.marking(1, &[]).unwrap();
    // Enough to spill seventeen times, so that the spills are merged as well.
    let absent: Vec<u64> = (0..1 << 18).map(|n| n << 46).collect();
    for batch in ids(0..1800).chunks(25) {
        let (pages, data): (Vec<_>, Vec<_>) = batch.iter().partition(|id| id.is_page());
        marking.add(&data.iter().map(Fingerprint::prefix).collect::<Vec<_>>(), &pages).unwrap();
        marking.add(&absent, &[]).unwrap();
    }
    let marked = marking.finish(&[ALL]).unwrap();
    assert_eq!(marked.missing.count as usize, absent.len());
    assert!(absent.iter().all(|&prefix| marked.missing.may_include(prefix)));
    marked.reseal(4).unwrap();
    let sealed = (0..2000).map(|n| n < 1800 && chunk(n).0.is_page());
    assert_eq!(store.sealed(&ids(0..2000), 4).unwrap(), sealed.collect::<Vec<_>>());
    assert_eq!(store.sweep(1, &[1]).unwrap().chunks, 200);
    assert_holds(&store, 0..1800);
    assert!(!store.doomed(&store.list(ALL, None, 2000).unwrap()).unwrap().contains(&true));

    store.expire_seals(5).unwrap();
    drop(store);
    assert!(!open(&dir).sealed(&ids(0..2000), 4).unwrap().contains(&true));
}

#[test]
fn a_full_store_refuses_new_chunks_and_still_collects() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_small(&dir);
    let batches = (0..).take_while(|n| store.put(&chunks(n * 10..n * 10 + 10), 0).is_ok()).count();
    let held = batches as u64 * 10;
    assert_eq!(store.put(&chunks(held..held + 10), 0), Err(Error::Full));
    let full = store.usage();
    assert!(full.full && (6 << 20..=7 << 20).contains(&full.disk_bytes), "{full:?}");

    assert_holds(&store, 0..held);
    store.put(&chunks(0..100), 1).unwrap();
    mark(&store, 1, &ids(0..held).into_iter().step_by(2).collect::<Vec<_>>(), ALL);
    assert_eq!(store.sweep(1, &[1]).unwrap().chunks, (held - 100) / 2);
    store.put(&chunks(held..held + 500), 0).unwrap();
    assert_holds(&store, 0..100);

    mark(&store, 2, &[], ALL);
    store.sweep(2, &[2]).unwrap();
    let on_disk: u64 = ["packs", "index/tables"]
        .iter()
        .flat_map(|folder| files(dir.path().join(folder)))
        .map(|path| fs::metadata(path).map_or(0, |file| file.len()))
        .sum();
    assert!(on_disk < 16 << 10 && store.usage().disk_bytes < 16 << 10, "{on_disk} bytes are left");
}

#[test]
fn reads_are_right_while_compaction_moves_their_chunks() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_small(&dir);
    store.put(&chunks(0..10), 1).unwrap();
    std::thread::scope(|scope| {
        let collector = scope.spawn(|| {
            for cycle in 1..30 {
                store.put(&chunks(10..40), 0).unwrap();
                mark(&store, cycle, &[], ALL);
                store.sweep(1, &[cycle]).unwrap();
            }
        });
        while !collector.is_finished() {
            assert_holds(&store, 0..10);
        }
    });
    assert_eq!(store.take_lost().ids, []);
    assert!(files(dir.path().join("packs")).len() <= 2);
}

#[test]
#[ignore = "needs a file system of its own; scripts/test-full-disk.sh runs it"]
fn a_file_system_that_something_else_filled_still_serves_and_collects() {
    let dir = tempfile::tempdir_in(std::env::var("STORE_SMALL_FS").unwrap()).unwrap();
    let fill = || {
        let filler = fs::File::options().create(true).append(true).open(dir.path().join("filler"));
        std::io::copy(&mut std::io::repeat(1), &mut filler.unwrap()).unwrap_err();
    };
    let store = open(dir.path().join("store"));
    store.put(&chunks(0..8000), 0).unwrap();
    let mut marking = store.marking(1, &[]).unwrap();
    fill();
    assert_eq!(store.put(&chunks(8000..8001), 0), Err(Error::Full));
    assert_holds(&store, 0..8000);
    marking.add(&[chunk(0).0.prefix()], &[]).unwrap();
    assert_eq!(marking.finish(&[ALL]).err(), Some(Error::Full));
    assert_eq!(store.sweep(1, &[1]).unwrap(), Freed::default());
    drop(store);

    let store = open(dir.path().join("store"));
    let live: Vec<_> = ids(0..8000).into_iter().step_by(2).collect();
    mark(&store, 2, &live, ALL).reseal(1).unwrap();
    store.expire_seals(1).unwrap();
    assert_eq!(store.sweep(1, &[2]).unwrap().chunks, 4000);
    store.put(&chunks(8000..9000), 0).unwrap();
    (0..8000).step_by(2).for_each(|number| assert_holds(&store, number..number + 1));
}

#[test]
fn a_store_that_is_short_of_room_gives_back_a_sixth_of_each_pack() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_small(&dir);
    store.put(&chunks(0..1500), 0).unwrap();
    let before = store.usage();
    assert!(!before.full && before.free_bytes < 2 << 20, "{before:?}");
    let live = (0..1500).filter(|number| number % 6 != 0).map(|number| chunk(number).0);
    mark(&store, 1, &Vec::from_iter(live), ALL);
    let freed = store.sweep(1, &[1]).unwrap().bytes;
    let gained = store.usage().free_bytes.saturating_sub(before.free_bytes);
    assert!(gained > freed * 2 / 3, "{gained} of {freed} bytes came back");
}
