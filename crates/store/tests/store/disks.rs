//! A store that is spread over several disks.

use super::*;

#[test]
fn an_emptied_disk_loses_its_share_alone_and_a_mark_names_it() {
    let dir = tempfile::tempdir().unwrap();
    open_disks(&dir, 3).put(&chunks(0..900), 1).unwrap();
    fs::remove_dir_all(dir.path().join("1")).unwrap();

    let store = open_disks(&dir, 3);
    let read = ids(0..900).into_iter().zip(store.get(&ids(0..900)).unwrap());
    let mut gone: Vec<_> =
        read.filter_map(|(id, read)| read.is_none().then_some(id.prefix())).collect();
    gone.sort();
    assert!((240..360).contains(&gone.len()), "{} of 900 are gone", gone.len());
    assert_eq!(mark(&store, 1, &ids(0..900), ALL).missing.prefixes, gone);
    assert_eq!(store.sweep(9, &[1]).unwrap().chunks, 0);

    store.put(&chunks(0..900), 1).unwrap();
    assert_holds(&store, 0..900);
    assert_eq!(store.usage().chunks, 900);
}

#[test]
fn a_long_list_of_missing_chunks_is_cut_with_no_gap() {
    let dir = tempfile::tempdir().unwrap();
    let live = ids(0..20_000);
    let missing = mark(&open_disks(&dir, 3), 1, &live, ALL).missing;
    assert_eq!(missing.count, 20_000);
    assert!(live.iter().all(|id| missing.may_include(id.prefix())));
}
