use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use super::*;

const BATCH: u64 = 40;

/// Not a test by itself: the process that `what_was_confirmed_survives_sigkill` kills.
#[test]
#[ignore]
fn write_until_killed() {
    let Ok(dir) = std::env::var("STORE_DIR") else { return };
    let first: u64 = std::env::var("STORE_BATCH").unwrap().parse().unwrap();
    let options = Options { capacity_bytes: Some(64 << 20), ..Options::default() };
    let store = Store::open(dir, options).unwrap();
    std::thread::scope(|scope| {
        // Garbage between the kept chunks keeps compaction moving them.
        scope.spawn(|| {
            for cycle in first * 1000 + 1.. {
                store.put(&chunks(cycle << 20..(cycle << 20) + BATCH), 0).unwrap();
                mark(&store, cycle, &[], ALL);
                store.sweep(1, &[cycle]).unwrap();
            }
        });
        for batch in first.. {
            let numbers = batch * BATCH..(batch + 1) * BATCH;
            store
                .put(&[chunks(numbers.clone()), chunks(1 << 19..(1 << 19) + 20)].concat(), 0)
                .unwrap();
            if store.seal(&ids(numbers.clone()), batch + 1).unwrap().contains(&false) {
                // The sweep came between the two calls.
                store.put(&chunks(numbers.clone()), batch + 1).unwrap();
                store.seal(&ids(numbers), batch + 1).unwrap();
            }
            println!("\nconfirmed {batch}");
        }
    });
}

#[test]
fn what_was_confirmed_survives_sigkill() {
    let dir = tempfile::tempdir().unwrap();
    let mut confirmed = 0;
    for round in 0..12 {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "write_until_killed"])
            .env("STORE_DIR", dir.path())
            .env("STORE_BATCH", confirmed.to_string())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut batches =
            lines.filter_map(|line| line.strip_prefix("confirmed ")?.parse::<u64>().ok());
        confirmed = batches.nth(round).expect("the writer died by itself") + 1;
        child.kill().unwrap();
        child.wait().unwrap();
        confirmed = batches.last().map_or(confirmed, |batch| batch + 1);

        let store = open(&dir);
        assert_holds(&store, 0..confirmed * BATCH);
        for batch in 0..confirmed {
            assert!(
                !store
                    .sealed(&ids(batch * BATCH..(batch + 1) * BATCH), batch + 1)
                    .unwrap()
                    .contains(&false)
            );
        }
        assert_eq!(store.usage().chunks as usize, store.list(ALL, None, usize::MAX).unwrap().len());
        assert_eq!(store.take_lost().ids, []);
    }
}

#[test]
fn a_rebuilt_index_never_lowers_a_stamp_or_invents_a_seal() {
    let dir = tempfile::tempdir().unwrap();
    let store = open_small(&dir);
    store.put(&chunks(0..300), 1).unwrap();
    store.put(&chunks(300..600), 0).unwrap();
    store.have(&ids(0..100), 7).unwrap();
    store.seal(&ids(7..8), 5).unwrap();
    // Compaction now discards the records of those raises.
    mark(&store, 1, &[], ALL);
    assert_eq!(store.sweep(1, &[1]).unwrap().chunks, 300);
    let before = store.entries(&ids(0..300)).unwrap();
    drop(store);

    fs::remove_dir_all(dir.path().join("index")).unwrap();
    let store = open_small(&dir);
    assert_holds(&store, 0..300);
    for (old, new) in before.into_iter().zip(store.entries(&ids(0..300)).unwrap()) {
        assert!(new.unwrap().stamp >= old.unwrap().stamp && new.unwrap().seal <= old.unwrap().seal);
    }
}

#[test]
fn a_damaged_index_gives_errors_and_is_rebuilt_at_the_next_start() {
    for fraction in 0..12 {
        let dir = tempfile::tempdir().unwrap();
        let store = open(&dir);
        store.put(&chunks(0..400), 1).unwrap();
        store.expire_seals(0).unwrap();
        drop(store);
        let table = &files(dir.path().join("index/tables"))[0];
        flip(table, (fs::metadata(table).unwrap().len() as usize - 1) * fraction / 11);

        let answer = open(&dir).have(&ids(0..400), 1);
        assert!(!answer.is_ok_and(|answer| answer.contains(&false)), "damage passed for absence");
        assert_holds(&open(&dir), 0..400);
    }
}

#[test]
fn a_folder_in_use_or_from_a_later_release_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = || Store::open(&dir, Options::default()).err().unwrap().to_string();
    let store = open(&dir);
    assert!(refusal().contains("in use"));
    drop(store);
    fs::write(dir.path().join("format"), "flockshift store 2\n").unwrap();
    assert!(refusal().contains("newer release"));
}
