//! What a fold makes of a disk's map.

use std::collections::{HashMap, HashSet};

use disk::{DiskError, testing};
use format::Page;
use rand::RngExt;
use tree::ChunkSource;

use crate::{MIB, assert_same, noise, seeded};

#[tokio::test(flavor = "multi_thread")]
async fn a_write_to_the_last_sector_of_an_odd_disk_lengthens_it() {
    let cluster = testing::cluster(3).await;
    let (site, host, mut model) =
        (cluster.site(), testing::host(&cluster, "host"), noise(1, 5000).to_vec());
    testing::create(&site, "d", model.clone()).await;
    let disk = host.attach("d").await.unwrap();
    model.resize(5120, 0);
    assert_same(&disk.read(0, disk.capacity()).await.unwrap().concat(), &model, "the padding");
    disk.write(4999, "x".into(), false).await.unwrap();
    assert_eq!(disk.checkpoint().await.unwrap().root.size, 5000);

    model[4608..].copy_from_slice(&noise(2, 512));
    disk.write(4608, noise(2, 512), true).await.unwrap();
    assert_eq!(disk.write(5120, "x".into(), false).await, Err(DiskError::OutOfRange));
    drop(disk);
    assert_same(&testing::settled_bytes(&site, "d").await, &model, "the lengthened disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_names_few_dead_blocks() {
    const BLOCKS: usize = 2048;
    let (cluster, mut rng) = (testing::cluster(3).await, seeded(1));
    let (site, mut model) = (cluster.site(), noise(1, 8 * MIB).to_vec());
    testing::create(&site, "d", model.clone()).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    for _ in 0..15 {
        for _ in 0..BLOCKS / 25 {
            let data = noise(rng.random(), rng.random_range(1..=4) * 4096);
            let at = rng.random_range(0..BLOCKS - 4) * 4096;
            model[at..at + data.len()].copy_from_slice(&data);
            disk.write(at as u64, data, false).await.unwrap();
        }
        disk.hold_writes().release().root(&hold).await.unwrap();
    }
    let root = disk.detach().await.unwrap().root;
    assert_same(&tree::read_blob(&site, root).await.unwrap(), &model, "the old disk");
    let whole = 0..root.size;
    let leaves = tree::leaves(&site, root, &[whole]).await.unwrap();
    let extents = leaves.iter().flat_map(|(_, leaf)| &leaf.extents);
    let chunks: HashMap<_, _> =
        extents.map(|at| (at.chunk, usize::from(at.chunk_blocks))).collect();
    let named: usize = chunks.values().sum();
    assert!(named <= BLOCKS * 5 / 4, "its chunks hold {named} blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_map_and_the_pages_of_a_later_one_give_every_block_that_was_not_written() {
    const BLOCKS: u64 = 2048;
    let (cluster, mut rng) = (testing::cluster(3).await, seeded(1));
    let site = cluster.site();
    testing::create(&site, "d", noise(1, 8 * MIB)).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    let mut cuts = Vec::new();
    // Few writes stay in patches, and many replace leaves.
    for writes in [8, 150, 8, 8, 150, 100, 8, 150] {
        let mut written = HashSet::new();
        for _ in 0..writes {
            let (at, blocks) = (rng.random_range(0..BLOCKS - 6), rng.random_range(1..=6));
            disk.write(at * 4096, noise(rng.random(), blocks as usize * 4096), false)
                .await
                .unwrap();
            written.extend(at..at + blocks);
        }
        cuts.push((disk.hold_writes().release().root(&hold).await.unwrap().root, written));
    }
    let (last, mut made_again) = (cuts[cuts.len() - 1].0, 0);
    for (index, (basis, _)) in cuts.iter().enumerate() {
        let stock = tree::Memory::default();
        let mut due = vec![(basis.top.unwrap().page, true), (last.top.unwrap().page, false)];
        while let Some((id, with_data)) = due.pop() {
            if id.is_page() || with_data {
                let chunk = site.get(&[id]).await.unwrap().remove(0);
                let page = id.is_page().then(|| Page::decode(&chunk).unwrap());
                due.extend(page.iter().flat_map(Page::children).map(|id| (id, with_data)));
                stock.chunks.lock().insert(id, chunk);
            }
        }
        let before = stock.chunks.lock().len();
        tree::holes::copy_again(&stock, last, *basis).await.unwrap();
        made_again += stock.chunks.lock().len() - before;
        let is_written = |block: &u64| cuts[index + 1..].iter().any(|it| it.1.contains(block));
        for block in (0..BLOCKS).filter(|block| !is_written(block)) {
            let read = tree::read(&stock, last, block * 4096..(block + 1) * 4096).await;
            assert!(read.is_ok(), "block {block} has not been written since cut {index}");
        }
    }
    assert!(made_again > 0, "no fold copied anything");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaf_in_many_pieces_waits_for_more_changes_and_is_not_cut_afresh() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    testing::create(&site, "d", noise(1, 8 * MIB)).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    let every = async |step: usize, first: u64| {
        for block in (first..1024).step_by(step) {
            disk.write(block * 4096, noise(block + step as u64 * 1024, 4096), false).await.unwrap();
        }
        let root = disk.hold_writes().release().root(&hold).await.unwrap().root;
        let leaves = tree::stored_leaves(&site, root, std::slice::from_ref(&(0..1))).await.unwrap();
        (leaves[0].1.extents.len(), tree::patch_refs(&site, root).await.unwrap().len())
    };
    let (extents, patches) = every(2, 0).await;
    assert_eq!((extents, patches), (1024, 0));
    assert_eq!(every(32, 1).await, (1024, 1));
    assert_eq!(every(8, 3).await, (1024, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn scans_of_a_disk_in_many_pieces_see_every_write() {
    let cluster = testing::cluster(3).await;
    let mut model = noise(1, 12 * MIB + 513).to_vec();
    testing::create(&cluster.site(), "d", model.clone()).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    let write = async |model: &mut [u8], at: usize, data: bytes::Bytes| {
        model[at..][..data.len()].copy_from_slice(&data);
        disk.write(at as u64, data, false).await.unwrap();
    };
    for at in (0..12 * MIB).step_by(5 * 4096) {
        write(&mut model, at, noise(at as u64, 4096)).await;
    }
    disk.checkpoint().await.unwrap();
    for (scan, step) in [MIB, 100_000, 3 * MIB / 2].into_iter().enumerate() {
        for (number, at) in (0..model.len()).step_by(step).enumerate() {
            // Within what has been fetched ahead, and now and then folded too.
            let ahead = (at + 2 * MIB + 7) % (12 * MIB - 900);
            write(&mut model, ahead, noise((at + scan) as u64, 900)).await;
            if number % 7 == 6 {
                disk.checkpoint().await.unwrap();
            }
            let wanted = &model[at..model.len().min(at + step)];
            let found = disk.read(at as u64, wanted.len() as u64).await.unwrap();
            assert_same(&found.concat(), wanted, &format!("scan {scan} at {at}"));
        }
    }
}
