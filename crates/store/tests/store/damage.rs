//! Whatever happens to a pack, the store gives the right bytes or none.

use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

const HEADER_BYTES: usize = 72;

#[derive(Clone, Debug)]
enum Harm {
    Overwrite(Index, Vec<u8>),
    /// Another stretch of the same pack, so whole records turn up in the wrong place.
    Misdirect {
        from: Index,
        to: Index,
        bytes: usize,
    },
    Zero(Index, usize),
    Truncate(Index),
    Append(Vec<u8>),
}

fn harm() -> impl Strategy<Value = Harm> {
    let junk = || {
        let piece = prop_oneof![any::<Vec<u8>>(), Just(b"FSP1\xff\xff\xff\x01".to_vec())];
        prop::collection::vec(piece, 1..4).prop_map(|pieces| pieces.concat())
    };
    prop_oneof![
        (any::<Index>(), junk()).prop_map(|(at, junk)| Harm::Overwrite(at, junk)),
        (any::<(Index, Index)>(), 1..20_000usize).prop_map(|((from, to), bytes)| Harm::Misdirect {
            from,
            to,
            bytes
        }),
        (any::<Index>(), 1..9000usize).prop_map(|(at, bytes)| Harm::Zero(at, bytes)),
        any::<Index>().prop_map(Harm::Truncate),
        junk().prop_map(Harm::Append),
    ]
}

fn inflict(pack: &mut Vec<u8>, harm: Harm) {
    let length = pack.len() + 1;
    let (at, bytes) = match harm {
        Harm::Overwrite(at, junk) => (at, junk),
        Harm::Misdirect { from, to, bytes } => {
            (to, pack[from.index(length)..].iter().copied().take(bytes).collect())
        }
        Harm::Zero(at, bytes) => (at, vec![0; bytes]),
        Harm::Truncate(at) => return pack.truncate(at.index(length)),
        Harm::Append(junk) => return pack.extend(junk),
    };
    pack[at.index(length)..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn exactly_the_damaged_chunks_are_lost(harms in prop::collection::vec(harm(), 1..5), indexed: bool) {
        let dir = tempfile::tempdir().unwrap();
        let (store, all) = (open(&dir), chunks(0..40));
        store.put(&all, 3).unwrap();
        if indexed {
            store.expire_seals(0).unwrap();
        }
        drop(store);
        let [path] = &files(dir.path().join("packs"))[..] else { panic!("one pack was expected") };
        let before = fs::read(path).unwrap();
        let mut after = before.clone();
        harms.into_iter().for_each(|harm| inflict(&mut after, harm));
        fs::write(path, &after).unwrap();

        let store = open(&dir);
        store.scrub().unwrap();
        let (lost, mut end) = (store.take_lost().ids, HEADER_BYTES);
        for (id, packed) in all.clone() {
            let record = end..end + HEADER_BYTES + packed.bytes().len();
            end = record.end;
            let intact = after.get(record.clone()) == Some(&before[record]);
            prop_assert_eq!(store.have(&[id], 3).unwrap(), [intact]);
            prop_assert_eq!(store.get(&[id]).unwrap(), [intact.then_some(packed)]);
            prop_assert_eq!(lost.contains(&id), indexed && !intact);
        }
        store.put(&all, 3).unwrap();
        assert_holds(&store, 0..40);
    }
}

#[test]
fn a_read_drops_and_reports_a_corrupt_copy() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    store.put(&chunks(0..3), 1).unwrap();
    flip(&files(dir.path().join("packs"))[0], 2 * HEADER_BYTES);
    assert_eq!(store.get(&ids(0..1)).unwrap(), [None]);
    assert_eq!(store.have(&ids(0..3), 1).unwrap(), [false, true, true]);
    assert_eq!((store.take_lost().ids, *store.losses().borrow()), (ids(0..1), 1));
}

#[test]
fn a_copy_that_gives_io_errors_is_kept_until_it_is_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    store.put(&chunks(0..3), 1).unwrap();
    let (pack, away) = (files(dir.path().join("packs")).remove(0), dir.path().join("away"));
    fs::rename(&pack, &away).unwrap();
    // Nothing is mapped at the start of a process's memory, so reads there give EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &pack).unwrap();

    assert_eq!(store.scrub().unwrap(), 3);
    assert_eq!(store.get(&ids(0..3)).unwrap(), [None, None, None]);
    store.put(&chunks(0..1), 1).unwrap();
    assert_eq!(store.have(&ids(0..3), 1).unwrap(), [true, false, false]);
    assert_eq!(store.get(&ids(0..1)).unwrap(), [Some(chunk(0).1)]);

    fs::rename(&away, &pack).unwrap();
    assert_holds(&store, 0..3);
    drop(store);
    assert_holds(&open(&dir), 0..3);
}

#[test]
fn a_start_reads_the_copies_that_the_list_of_unreadable_ones_may_lack() {
    for list_reads_again in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { upkeep_thread: false, ..Options::default() };
        let store = Store::open(&dir, options).unwrap();
        store.put(&chunks(0..3), 1).unwrap();
        // This saves the index, so that a start replays nothing.
        store.expire_seals(0).unwrap();
        let list = dir.path().join("unreadable");
        fs::remove_file(&list).unwrap();
        fs::create_dir(&list).unwrap();
        let (pack, away) = (files(dir.path().join("packs")).remove(0), dir.path().join("away"));
        fs::rename(&pack, &away).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &pack).unwrap();
        assert_eq!(store.get(&ids(0..1)).unwrap(), [None]);
        drop(store);

        fs::rename(&away, &pack).unwrap();
        flip(&pack, 2 * HEADER_BYTES);
        if list_reads_again {
            fs::remove_dir(&list).unwrap();
        }
        assert_eq!(open(&dir).have(&ids(0..3), 1).unwrap(), [false, true, true]);
    }
}

#[test]
fn scrubbing_runs_by_itself_and_notices_a_deleted_pack() {
    let dir = tempfile::tempdir().unwrap();
    let options =
        Options { scrub_delay: std::time::Duration::from_millis(2), ..Options::default() };
    let store = Store::open(&dir, options).unwrap();
    store.put(&chunks(0..20), 1).unwrap();
    fs::remove_file(&files(dir.path().join("packs"))[0]).unwrap();
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(60);
    while *store.losses().borrow() < 20 {
        assert!(std::time::Instant::now() < deadline, "the loss went unnoticed");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    assert_eq!(store.usage().chunks, 0);
}

#[test]
fn deleted_packs_are_put_back_if_they_are_open_and_reported_if_not() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { upkeep_thread: false, ..Options::default() };
    open(&dir).put(&chunks(0..10), 1).unwrap();
    open(&dir).put(&chunks(10..20), 1).unwrap();
    // This saves the index, so that a start opens no earlier pack.
    let store = open(&dir);
    store.put(&chunks(20..21), 1).and_then(|()| store.expire_seals(0)).unwrap();
    drop(store);

    let store = Store::open(&dir, options).unwrap();
    assert_holds(&store, 10..21);
    store.put(&chunks(21..30), 1).unwrap();
    fs::remove_dir_all(dir.path().join("packs")).unwrap();
    assert!(store.put(&chunks(30..35), 1).is_err(), "a deleted file took chunks");
    assert!(store.check().is_err() && store.take_lost().ids.is_empty(), "it may only be away");
    fs::create_dir(dir.path().join("packs")).unwrap();
    store.check().unwrap();
    let (mut lost, mut unopened) = (store.take_lost().ids, ids(0..10));
    lost.sort();
    unopened.sort();
    assert_eq!(lost, unopened);

    store.put(&chunks(30..40), 1).unwrap();
    drop(store);
    assert_holds(&open(&dir), 10..40);
}

#[test]
fn a_pack_whose_unsynced_records_are_gone_is_not_mended() {
    use std::os::unix::fs::FileExt;

    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    store.put(&chunks(0..1), 1).unwrap();
    let path = &files(dir.path().join("packs"))[0];
    let file = fs::File::options().write(true).open(path).unwrap();
    let synced = file.metadata().unwrap().len();
    fs::remove_file(path).unwrap();
    store.put(&chunks(1..3), 1).unwrap_err();
    file.write_all_at(&[0; 8], synced).unwrap();
    assert!(store.check().is_err() && store.have(&ids(1..2), 1).is_err());
}

#[test]
fn a_store_whose_folder_was_replaced_fails_its_check() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path().join("store"));
    store.check().unwrap();
    fs::rename(dir.path().join("store"), dir.path().join("away")).unwrap();
    drop(open(dir.path().join("store")));
    assert!(store.check().is_err());
}

#[test]
fn a_pack_stored_inside_a_chunk_is_never_taken_for_records() {
    let (guest_dir, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    open(&guest_dir).put(&chunks(0..5), 1).unwrap();
    // The inner records even land at the offsets that they were written for.
    let inner =
        fs::read(&files(guest_dir.path().join("packs"))[0]).unwrap().split_off(2 * HEADER_BYTES);
    open(&dir).put(&[(Fingerprint::of_data(&inner), Packed::from_bytes(inner.into()))], 1).unwrap();
    flip(&files(dir.path().join("packs"))[0], HEADER_BYTES + 10);
    assert_eq!(open(&dir).usage().chunks, 0);
}

#[test]
fn damage_across_a_scan_window_costs_only_its_own_chunks() {
    let dir = tempfile::tempdir().unwrap();
    open(&dir).put(&chunks(0..1500), 1).unwrap();
    let path = &files(dir.path().join("packs"))[0];
    let mut pack = fs::read(path).unwrap();
    let hole = 1_500_000..4_500_000;
    pack[hole.clone()].fill(b'F');
    fs::write(path, pack).unwrap();
    let (store, mut end) = (open(&dir), HEADER_BYTES);
    for (id, packed) in chunks(0..1500) {
        let start = end;
        end += HEADER_BYTES + packed.bytes().len();
        assert_eq!(
            store.get(&[id]).unwrap(),
            [(end <= hole.start || start >= hole.end).then_some(packed)]
        );
    }
    assert!(end > hole.end);
}

#[test]
fn an_oversized_chunk_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let huge = (chunk(0).0, Packed::from_bytes(vec![1; 1 << 20].into()));
    assert!(matches!(open(&dir).put(&[huge], 1), Err(store::Error::Refused(_))));
}

#[test]
fn a_read_from_memory_gives_no_copy_that_was_dropped_and_searches_no_index() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let open = || store::Store::open(&dir, store::Options::default()).unwrap();
    let [kept, dropped] = [1, 2].map(|byte| format::Chunk::data(vec![byte; 4096].into()));
    let cached = |store: &store::Store, id| Some(store.read_cached(id)?.open(id).unwrap());
    let store = open();
    store.put(&[&kept, &dropped].map(|chunk| (chunk.id(), chunk.pack())), 1).unwrap();
    store.read(kept.id()).unwrap().expect("this opens the pack");
    assert!(cached(&store, dropped.id()) == Some(dropped.clone()));
    store.discard(&[dropped.id()]).unwrap();
    assert!(cached(&store, dropped.id()).is_none());

    drop(store);
    let store = open();
    assert!(cached(&store, kept.id()).is_none());
    store.read(kept.id()).unwrap().unwrap();
    assert!(cached(&store, kept.id()) == Some(kept));
}
