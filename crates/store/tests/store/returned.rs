//! Folders and packs that go away and come back.

use std::time::{Duration, Instant};

use super::*;

fn wait_until_held(store: &Store, numbers: Range<u64>) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while store.have(&ids(numbers.clone()), 0).unwrap().contains(&false) {
        assert!(Instant::now() < deadline, "the pack was not taken in");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_holds(store, numbers);
}

/// Moves the pack at this place in the folder's order aside, and returns how to put it back.
fn take_away(dir: &Path, place: usize) -> impl FnOnce() + use<> {
    let (pack, away) = (files(dir.join("packs")).remove(place), dir.join("away"));
    fs::rename(&pack, &away).unwrap();
    move || fs::rename(away, pack).unwrap()
}

#[test]
fn a_pack_that_was_missed_is_taken_in_when_it_returns() {
    for (leaves_at_start, returns_at_start) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let dir = tempfile::tempdir().unwrap();
        open(&dir).put(&chunks(0..10), 1).unwrap();
        let store = open(&dir);
        store.put(&chunks(10..20), 1).and_then(|()| store.expire_seals(0)).unwrap();
        drop(store);

        let running = (!leaves_at_start).then(|| open(&dir));
        let put_back = take_away(dir.path(), 0);
        let store = running.unwrap_or_else(|| open(&dir));
        store.check().unwrap();
        assert_eq!(store.take_lost().ids.len(), 10);

        let running = Some(store).filter(|_| !returns_at_start);
        put_back();
        let store = running.unwrap_or_else(|| open(&dir));
        store.check().unwrap();
        wait_until_held(&store, 0..20);
        drop(store);
        assert_holds(&open(&dir), 0..20);
    }
}

#[test]
fn two_packs_of_one_number_are_both_kept() {
    for is_indexed in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        open(&dir).put(&chunks(0..10), 1).unwrap();
        open(&dir).put(&chunks(10..20), 1).unwrap();
        let put_back = take_away(dir.path(), 1);
        let store = open(&dir);
        store.put(&chunks(20..30), 1).unwrap();
        if is_indexed {
            store.expire_seals(0).unwrap();
        }
        drop(store);
        put_back();
        wait_until_held(&open(&dir), 0..30);
    }
}

#[test]
fn a_returned_packs_deletion_undoes_nothing_that_was_confirmed_meanwhile() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open(&dir, Options { upkeep_thread: false, ..Options::default() });
    open().unwrap().put(&chunks(0..1), 1).unwrap();
    open().unwrap().discard(&ids(0..1)).unwrap();
    open().unwrap().put(&chunks(1..2), 1).unwrap();
    let put_back = take_away(dir.path(), 1);
    assert_eq!(open().unwrap().have(&ids(0..1), 2).unwrap(), [true]);
    put_back();
    let store = open().unwrap();
    assert_holds(&store, 0..2);
    assert!(store.has_gaps(), "the pack that has yet to be read may hold any chunk");
}

#[test]
fn a_store_confirms_nothing_while_a_folder_is_away_and_goes_on_once_it_is_back() {
    for folder in ["store", "store/packs"] {
        let home = tempfile::tempdir().unwrap();
        let (folder, away) = (home.path().join(folder), home.path().join("away"));
        let store = open(home.path().join("store"));
        store.put(&chunks(0..5), 1).unwrap();
        fs::rename(&folder, &away).unwrap();
        assert!(store.put(&chunks(5..10), 1).is_err() && store.have(&ids(0..5), 1).is_err());
        assert!(store.check().is_err() && !folder.exists());

        fs::rename(&away, &folder).unwrap();
        store.check().and_then(|()| store.put(&chunks(5..10), 1)).unwrap();
        drop(store);
        assert_holds(&open(home.path().join("store")), 0..10);
    }
}

#[test]
fn a_store_does_not_start_without_its_folder_of_packs() {
    let dir = tempfile::tempdir().unwrap();
    open(&dir).put(&chunks(0..5), 1).unwrap();
    let (packs, away) = (dir.path().join("packs"), dir.path().join("away"));
    fs::rename(&packs, &away).unwrap();
    assert!(Store::open(&dir, Options::default()).is_err() && !packs.exists());
    fs::rename(away, packs).unwrap();
    assert_holds(&open(&dir), 0..5);
}

#[test]
fn the_end_of_a_pack_that_was_cut_short_is_taken_in_when_it_returns() {
    for (is_indexed, returns_at_start) in [(false, true), (true, true), (true, false)] {
        let dir = tempfile::tempdir().unwrap();
        let store = open(&dir);
        store.put(&chunks(0..20), 1).unwrap();
        if is_indexed {
            store.expire_seals(0).unwrap();
        }
        drop(store);
        let pack = &files(dir.path().join("packs"))[0];
        let whole = fs::read(pack).unwrap();
        fs::write(pack, &whole[..whole.len() * 9 / 10]).unwrap();
        let store = open(&dir);
        store.put(&chunks(20..21), 1).and_then(|()| store.expire_seals(0)).unwrap();
        assert_eq!(store.have(&ids(19..20), 1).unwrap(), [false]);

        let running = Some(store).filter(|_| !returns_at_start);
        fs::write(pack, whole).unwrap();
        wait_until_held(&running.unwrap_or_else(|| open(&dir)), 0..21);
    }
}

#[test]
fn another_stores_deletions_are_not_replayed() {
    let (other, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    open(&other).put(&chunks(0..1), 1).unwrap();
    let store = open(&other);
    store.put(&chunks(1..2), 1).and_then(|()| store.discard(&ids(0..1))).unwrap();
    drop(store);
    open(&dir).put(&chunks(0..1), 1).unwrap();
    let pack = files(other.path().join("packs")).remove(1);
    fs::copy(&pack, dir.path().join("packs").join(pack.file_name().unwrap())).unwrap();
    wait_until_held(&open(&dir), 0..2);
}
