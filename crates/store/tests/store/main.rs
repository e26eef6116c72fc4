mod collection;
mod damage;
mod disks;
mod golden;
mod model;
mod recovery;
mod returned;

use std::fs;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};

use format::{Fingerprint, Packed};
use store::{Options, Store};

const ALL: RangeInclusive<u64> = 0..=u64::MAX;

/// The store never looks inside a chunk, so any bytes will do. Every eighth is named as a page.
fn chunk(number: u64) -> (Fingerprint, Packed) {
    let name = number.to_le_bytes();
    let id =
        if number % 8 == 7 { Fingerprint::of_page(&name) } else { Fingerprint::of_data(&name) };
    let length = 1 + id.prefix() as usize % 8000;
    (id, Packed::from_bytes(id.as_bytes().iter().copied().cycle().take(length).collect()))
}

fn chunks(numbers: Range<u64>) -> Vec<(Fingerprint, Packed)> {
    numbers.map(chunk).collect()
}

fn ids(numbers: Range<u64>) -> Vec<Fingerprint> {
    numbers.map(|number| chunk(number).0).collect()
}

fn open(dir: impl AsRef<Path>) -> Store {
    Store::open(dir, Options::default()).unwrap()
}

/// A capacity this small also makes for many packs.
fn open_small(dir: impl AsRef<Path>) -> Store {
    Store::open(dir, Options { capacity_bytes: Some(8 << 20), ..Options::default() }).unwrap()
}

/// Small disks, in the folders `0`, `1` and so on of `dir`.
fn open_disks(dir: impl AsRef<Path>, disks: u64) -> Store {
    let dirs: Vec<_> = (0..disks).map(|disk| dir.as_ref().join(disk.to_string())).collect();
    let options = Options { capacity_bytes: Some(disks * (8 << 20)), ..Options::default() };
    Store::open_across(&dirs, options).unwrap()
}

fn files(dir: impl AsRef<Path>) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 0x55;
    fs::write(path, bytes).unwrap();
}

fn mark(
    store: &Store,
    cycle: u64,
    live: &[Fingerprint],
    range: RangeInclusive<u64>,
) -> store::Marked {
    let mut marking = store.marking(cycle, &[cycle - 1]).unwrap();
    let (pages, data): (Vec<_>, Vec<_>) = live.iter().partition(|id| id.is_page());
    marking.add(&data.iter().map(Fingerprint::prefix).collect::<Vec<_>>(), &pages).unwrap();
    marking.finish(&[range]).unwrap()
}

#[track_caller]
fn assert_holds(store: &Store, numbers: Range<u64>) {
    for (id, packed) in chunks(numbers) {
        assert!(store.get(&[id]).unwrap() == [Some(packed)], "{id:?} is missing or wrong");
    }
}
