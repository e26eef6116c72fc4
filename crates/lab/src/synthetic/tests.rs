use std::collections::HashSet;

use format::BLOCK_BYTES;

use super::*;

fn world() -> World {
    World { bases: 1, ..World::new(7, 128 << 20) }
}

fn whole(image: &Image) -> Vec<u8> {
    image.read(0..image.data_bytes())
}

fn share_equal_in_place(a: &[u8], b: &[u8]) -> f64 {
    let equal = a.chunks(BLOCK_BYTES).zip(b.chunks(BLOCK_BYTES)).filter(|(a, b)| a == b).count();
    (equal * BLOCK_BYTES) as f64 / b.len() as f64
}

#[test]
fn any_range_is_a_slice_of_the_whole() {
    let image = World::new(7, 4 << 20).vm(0, 0, 3);
    let all = image.read(0..image.size());
    let end = image.data_bytes();
    for range in [0..1, 4095..4097, 70_001..900_003, end - 5..end + 5000] {
        assert_eq!(image.read(range.clone()), all[range.start as usize..range.end as usize]);
    }
    assert!(format::is_zero(&all[end as usize..]));
    assert!(!all[..end as usize].chunks(BLOCK_BYTES).any(format::is_zero));
}

#[test]
fn data_compresses_two_to_three_times() {
    let bytes = whole(&world().vm(0, 0, 1));
    let ratio = bytes.len() as f64 / zstd::bulk::compress(&bytes, 3).unwrap().len() as f64;
    assert!((2.0..3.0).contains(&ratio), "{ratio}");
}

#[test]
fn siblings_share_a_base_in_place_and_packages_elsewhere() {
    let [a, b] = [0, 1].map(|vm| whole(&world().vm(0, vm, 1)));
    let in_place = share_equal_in_place(&a, &b);
    let blocks: HashSet<_> = a.chunks(BLOCK_BYTES).collect();
    let shared = b.chunks(BLOCK_BYTES).filter(|block| blocks.contains(block)).count();
    let anywhere = (shared * BLOCK_BYTES) as f64 / b.len() as f64;
    assert!((0.66..0.70).contains(&in_place), "{in_place}");
    assert!((in_place + 0.05..0.88).contains(&anywhere), "{anywhere}");
}

#[test]
fn a_night_changes_about_three_percent() {
    let [before, after] = [2, 3].map(|night| whole(&world().vm(0, 0, night)));
    let changed = 1.0 - share_equal_in_place(&before, &after);
    assert!((0.025..0.035).contains(&changed), "{changed}");
}

#[test]
fn boots_differ_by_about_a_tenth() {
    let image = World { boot_reads: 1600, ..World::new(7, 4 << 30) }.vm(0, 0, 1);
    let usual: HashSet<_> = image.boot(0).iter().map(|read| read.offset).collect();
    let next = image.boot(1);
    let new = next.iter().filter(|read| !usual.contains(&read.offset)).count();
    assert_eq!(next.len(), 1600);
    assert!((100..220).contains(&new), "{new}");
}

#[test]
fn nights_change_nothing_outside_the_changing_range() {
    let [first, third] = [1, 3].map(|night| world().vm(0, 0, night));
    let before = 0..third.changing().start;
    assert!(before.end > first.data_bytes() / 2);
    assert!(first.read(before.clone()) == third.read(before));
}

#[test]
fn recorded_boots_differ_as_the_real_ones_did() {
    let image = World::new(7, 60_000_000_000).vm(0, 0, 1);
    let traces = [
        include_str!("../../../../bench/traces/web1-night1.csv"),
        include_str!("../../../../bench/traces/web1-night2.csv"),
    ]
    .map(|text| Read::parse_trace(text).unwrap());
    let placed = traces.each_ref().map(|trace| image.recorded_boot(trace));
    let unforeseen = |[first, second]: &[Vec<Read>; 2]| {
        let known: HashSet<_> = first.iter().flat_map(|read| read.blocks()).collect();
        second.iter().filter(|read| !read.blocks().all(|block| known.contains(&block))).count()
    };
    assert!(unforeseen(&traces) > 20);
    assert_eq!(unforeseen(&placed), unforeseen(&traces));
    let base = image.bytes_of(image::Part::Base);
    let in_base = placed[1].iter().filter(|read| base.contains(&read.offset)).count();
    assert!((0.5..0.8).contains(&(in_base as f64 / placed[1].len() as f64)), "{in_base}");
}

#[test]
fn scattered_writes_spare_the_boot_and_each_other() {
    let image = World::new(7, 16 << 20).vm(0, 0, 2);
    let boot = image.boot(1);
    let mut taken: HashSet<_> = boot.iter().flat_map(|read| read.blocks()).collect();
    let writes = Vec::from_iter(image.scattered_writes(&boot));
    assert!(writes.len() > 1000);
    assert!(writes.iter().all(|(offset, _)| taken.insert(offset / BLOCK_BYTES as u64)));
}
