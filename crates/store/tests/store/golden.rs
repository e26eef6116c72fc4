//! A store written by the first release, which every later release must open.

use super::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1");

/// Writes a fixture for a new format version. Never overwrite an old one.
#[test]
#[ignore]
fn write_fixture() {
    assert!(!Path::new(FIXTURE).exists());
    let store = open(FIXTURE);
    store.put(&chunks(4..8), 2).unwrap();
    mark(&store, 1, &ids(6..8), ALL).reseal(3).unwrap();
    store.expire_seals(1).unwrap();
    // These are in the pack alone.
    store.put(&chunks(8..10), 4).unwrap();
    store.have(&ids(5..6), 5).unwrap();
    store.discard(&ids(9..10)).unwrap();
    drop(store);
    fs::remove_file(Path::new(FIXTURE).join("ballast")).unwrap();
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in files(from) {
        let target = to.join(path.file_name().unwrap());
        if path.is_dir() {
            copy(&path, &target);
        } else {
            fs::copy(path, target).unwrap();
        }
    }
}

#[test]
fn version_1_opens_with_and_without_its_index() {
    for keep_index in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        copy(Path::new(FIXTURE), dir.path());
        if !keep_index {
            fs::remove_dir_all(dir.path().join("index")).unwrap();
        }
        let store = open(&dir);
        assert_holds(&store, 4..9);
        assert_eq!(dir.path().join("index/v2").exists(), keep_index, "the index was rebuilt");
        let entries: Vec<_> = store.entries(&ids(4..10)).unwrap().into_iter().flatten().collect();
        assert_eq!(entries.iter().map(|entry| entry.stamp).collect::<Vec<_>>(), [2, 5, 2, 3, 4]);
        assert_eq!(
            entries.iter().map(|entry| entry.seal).collect::<Vec<_>>(),
            [None, None, None, Some(3), None]
        );
        assert_eq!(store.sweep(6, &[1]).unwrap().chunks, 3);
        assert_holds(&store, 6..8);
    }
}
