//! What a transfer brings, and what it costs by the wire's own count.

mod common;

use std::time::Duration;

use common::*;
use format::profile::Profile;
use format::{Fingerprint, Root, SPAN_BYTES};
use link::testing::{Options, Pair};
use link::{Class, Guide, LinkError, Wanted};
use serde::{Deserialize, Serialize};

#[tokio::test(flavor = "multi_thread")]
async fn disks_of_every_shape_arrive_whole_and_then_cost_nothing() {
    let Pair { east, west, wire } = Pair::start().await;
    let twice = noise(1, 4 * MIB).repeat(2);
    let disks = [
        vec![],
        vec![0; MIB],
        noise(2, 1),
        noise(3, 513),
        noise(4, 4 * MIB),
        noise(5, 9 * MIB + 7),
        twice,
    ];
    let mut all = Vec::new();
    for bytes in &disks {
        all.push(wanted(store(&east, bytes).await));
    }
    // A sparse disk of 4 TiB has three levels of branches.
    let (site, far) = (east.site(), noise(6, MIB));
    let writer = site.writer(&site.open_hold("sparse", "import").await.unwrap());
    let leaf = tree::write_span(&writer, far.clone().into()).await.unwrap().unwrap();
    let sparse = tree::build(&writer, 4 << 40, [(3, leaf), (70_000, leaf), (1_000_000, leaf)])
        .await
        .unwrap();
    all.push(wanted(sparse));

    let (transfer, before) = (west.transfer_from(&east, "first").await, wire.bytes());
    let (done, progress) = start_pull(&west, &transfer, &all);
    done.await;
    assert_eq!(progress.borrow().bytes_remaining, 0);
    for (wanted, bytes) in all.iter().zip(&disks) {
        assert_holds(&west, wanted.root, bytes).await;
    }
    let at = 1_000_000 * SPAN_BYTES;
    assert!(tree::read(&west.site(), sparse, at..at + MIB as u64).await.unwrap() == far);
    let (stats, carried) = (west.link().stats("first").await, wire.bytes() - before);
    assert!((18 * MIB..19 * MIB).contains(&(carried as usize)), "{carried}");
    assert!(stats.link_bytes.abs_diff(carried) < carried / 50, "{stats:?} against {carried}");
    assert_eq!(stats.chunks_sent_again, 0);

    wire.cut();
    let again = west.transfer_from(&east, "second").await;
    west.link().stage(&again, &all).await.unwrap();
    pull(&west, &again, &all).await;
    assert_eq!(west.link().stats("second").await, Default::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn two_transfers_and_a_reader_that_share_a_base_send_it_once() {
    let Pair { east, west, wire } = Pair::start().await;
    let base = noise(1, 24 * MIB);
    let disks = [[&noise(2, MIB)[..], &base].concat(), [&base[..], &noise(3, MIB)].concat()];
    let roots = [store(&east, &disks[0]).await, store(&east, &disks[1]).await];
    let transfers = [west.transfer_from(&east, "a").await, west.transfer_from(&east, "b").await];
    let before = wire.bytes();
    let pulls = [0, 1].map(|i| start_pull(&west, &transfers[i], &[wanted(roots[i])]).0);
    let reader = west.link().source(&transfers[0], Class::Demand);
    for offset in (0..24 * MIB).step_by(MIB) {
        let range = offset as u64..offset as u64 + 70_000;
        let read =
            tree::read(&reader.near(roots[0], range.clone(), Guide::Lost, |_| ()), roots[0], range)
                .await
                .unwrap();
        assert!(read == disks[0][offset..][..70_000]);
    }
    futures::future::join_all(pulls).await;
    assert_holds(&west, roots[0], &disks[0]).await;
    assert_holds(&west, roots[1], &disks[1]).await;
    // Chunks are cut at each span's edge, so a few differ between the two offsets.
    assert!(wire.bytes() - before < 28 * MIB as u64, "{}", wire.bytes() - before);
}

/// Changes 100 bytes in every 64 KiB, and so most chunks.
fn scribble(bytes: &[u8]) -> Vec<u8> {
    let mut changed = bytes.to_vec();
    for (i, part) in changed.chunks_exact_mut(64 << 10).enumerate() {
        part[5000..5100].copy_from_slice(&noise(i as u64 + 100, 100));
    }
    changed
}

#[tokio::test(flavor = "multi_thread")]
async fn clones_of_a_missing_base_are_coded_against_the_first_of_their_kind() {
    let Pair { east, west, wire } = Pair::start().await;
    let bases = [noise(1, 9 * MIB), noise(2, 9 * MIB)];
    let disks = [bases[0].clone(), bases[1].clone(), scribble(&bases[1]), scribble(&bases[0])];
    let mut all = Vec::new();
    for bytes in &disks {
        all.push(wanted(store(&east, bytes).await));
    }
    let (transfer, before) = (west.transfer_from(&east, "job").await, wire.bytes());
    pull(&west, &transfer, &all).await;
    for (wanted, bytes) in all.iter().zip(&disks) {
        assert_holds(&west, wanted.root, bytes).await;
    }
    // Most chunks of each clone differ from its base's, so whole they would take 30 MiB.
    assert!(wire.bytes() - before < 19 * MIB as u64, "{}", wire.bytes() - before);
}

/// The disks have a few leaves in each of six branches, and so are walked in several batches.
#[tokio::test(flavor = "multi_thread")]
async fn clones_that_follow_their_elder_send_only_what_it_lacks() {
    let Pair { east, west, wire } = Pair::start().await;
    let site = east.site();
    let writer = site.writer(&site.open_hold("clones", "import").await.unwrap());
    let mut disks = Vec::new();
    for clone in 0..3 {
        let mut spans = Vec::from_iter((0..4).map(|branch| (branch * 256, noise(branch, MIB))));
        // The first branch is the same in all, and the elder has nothing in the last.
        for (_, bytes) in &mut spans[1..] {
            bytes[clone * 8192] ^= 1;
        }
        spans.push((4 * 256, noise(10 + clone as u64, MIB)));
        spans.extend((clone > 0).then(|| (5 * 256, noise(20 + clone as u64, MIB))));
        let mut leaves = Vec::new();
        for (span, bytes) in &spans {
            let leaf = tree::write_span(&writer, bytes.clone().into()).await.unwrap();
            leaves.push((*span, leaf.unwrap()));
        }
        disks.push((tree::build(&writer, 6 << 30, leaves).await.unwrap(), spans));
    }
    let (transfer, before) = (west.transfer_from(&east, "job").await, wire.bytes());
    pull(&west, &transfer, &Vec::from_iter(disks.iter().map(|(root, _)| wanted(*root)))).await;
    let (carried, site) = (wire.bytes() - before, west.site());
    for (root, spans) in disks {
        assert!(west.cluster.is_sealed(root.top.unwrap().page, 1));
        for (span, bytes) in spans {
            let at = span * SPAN_BYTES;
            assert!(tree::read(&site, root, at..at + MIB as u64).await.unwrap() == bytes);
        }
    }
    assert!(carried < 9 * MIB as u64 + 300_000, "{carried}");
    assert_eq!(west.link().stats("job").await.chunks_sent_again, 0);
}

/// The basis's one branch is sealed only after it has arrived whole.
#[tokio::test(flavor = "multi_thread")]
async fn a_branch_vouches_for_its_many_leaves_only_once_it_is_sealed() {
    let Pair { east, west, .. } = Pair::start().await;
    let disk = |version: u8| {
        let mut bytes = vec![0; 16 * SPAN_BYTES as usize];
        for (seed, span) in (0..).zip(bytes.chunks_mut(SPAN_BYTES as usize)) {
            span[..256 << 10].copy_from_slice(&noise(seed, 256 << 10));
            span[0] ^= version;
        }
        bytes
    };
    let (basis, transfer) = (store(&east, &disk(0)).await, west.transfer_from(&east, "job").await);
    let pages = west.link().source(&transfer, Class::Boot);
    tree::leaves(&pages, basis, std::slice::from_ref(&(0..basis.size))).await.unwrap();
    for version in [1, 2] {
        let root = store(&east, &disk(version)).await;
        pull(&west, &transfer, &[Wanted { root, basis: Some(basis), profile: None }]).await;
        assert_holds(&west, root, &disk(version)).await;
        pull(&west, &transfer, &[wanted(basis)]).await;
    }
}

/// A basis makes the walk expect little, so its first task is 256 MiB.
#[tokio::test(flavor = "multi_thread")]
async fn a_task_that_lacks_far_more_than_expected_is_still_done_whole() {
    let Pair { east, west, .. } = Pair::start().await;
    let blocks = (1..=(150 * MIB / 4096) as u64).flat_map(|n| n.to_le_bytes().repeat(512));
    let mut bytes = Vec::from_iter(blocks);
    // The leaves that are handed back share chunks with those that are not.
    bytes.extend_from_within(MIB..9 * MIB);
    let (root, basis) = (store(&east, &bytes).await, Some(store(&west, &noise(1, MIB)).await));
    pull(&west, &west.transfer_from(&east, "job").await, &[Wanted { root, basis, profile: None }])
        .await;
    assert_holds(&west, root, &bytes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_is_coded_against_its_base_without_being_told() {
    let Pair { east, west, wire } = Pair::start().await;
    let (base, decoy) = (noise(1, 16 * MIB), noise(2, 16 * MIB));
    for side in [&east, &west] {
        store(side, &base).await;
        store(side, &decoy).await;
    }
    let clone = scribble(&base);
    let root = store(&east, &clone).await;
    let estimate = west.link().estimate(&east.name, &[wanted(root)]).await.unwrap();
    assert!(
        estimate.missing_bytes > 8 * MIB as u64 && estimate.link_bytes < 200_000,
        "{estimate:?}"
    );

    let (transfer, before) = (west.transfer_from(&east, "job").await, wire.bytes());
    pull(&west, &transfer, &[wanted(root)]).await;
    assert_holds(&west, root, &clone).await;
    assert!(wire.bytes() - before < 400_000, "{}", wire.bytes() - before);
}

#[tokio::test(flavor = "multi_thread")]
async fn unchanged_blocks_stay_home_when_only_the_destination_holds_the_base() {
    let Pair { east, west, wire } = Pair::start().await;
    let base = noise(1, 16 * MIB);
    store(&west, &base).await;
    let clone = scribble(&base);
    let root = store(&east, &clone).await;
    let (transfer, before) = (west.transfer_from(&east, "job").await, wire.bytes());
    pull(&west, &transfer, &[wanted(root)]).await;
    assert_holds(&west, root, &clone).await;
    // 1 MiB of blocks have changed, in over 8 MiB of chunks.
    assert!(wire.bytes() - before < 4 * MIB as u64, "{}", wire.bytes() - before);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ends_of_files_that_another_disk_has_elsewhere_stay_home() {
    let Pair { east, west, wire } =
        Pair::with_options(Options { link_nodes: 1, ..Options::default() }).await;
    let files = Vec::from_iter((0..48).map(|seed| noise(seed, 256 << 10)));
    let disks = [files.concat(), files.into_iter().rev().flatten().collect()];
    let (transfer, mut cost) = (west.transfer_from(&east, "job").await, 0);
    for disk in &disks {
        let (root, before) = (store(&east, disk).await, wire.bytes());
        pull(&west, &transfer, &[wanted(root)]).await;
        assert_holds(&west, root, disk).await;
        cost = wire.bytes() - before;
    }
    // The chunks that straddle two files add up to about 3 MiB.
    assert!(cost < MIB as u64, "{cost}");
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_have_crossed_in_other_chunks_are_borrowed_or_else_sent_again() {
    let Pair { east, west, wire } =
        Pair::with_options(Options { link_nodes: 3, ..Options::default() }).await;
    let blocks = Vec::from_iter((0..2048).map(|seed| noise(seed, 4096)));
    let shuffled =
        |step: usize| Vec::from_iter((0..2048).map(|at| &blocks[at * step % 2048][..])).concat();
    let (transfer, mut costs) = (west.transfer_from(&east, "job").await, Vec::new());
    for step in [1, 37, 101] {
        let disk = shuffled(step);
        let root = store(&east, &disk).await;
        // A cap makes the link the limit, however busy the machine is.
        cap(&west, &east, 1_000_000_000, &[wanted(root)]).await;
        if step == 101 {
            // The source's table now names chunks that this site has never had, and cannot get.
            let lie = |_, Find(hashes)| async move {
                vec![Some((Fingerprint::of_data(b"none"), 0)); hashes.len()]
            };
            east.link_node(0).router.handle(lie);
        }
        let before = wire.bytes();
        pull(&west, &transfer, &[wanted(root)]).await;
        assert_holds(&west, root, &disk).await;
        costs.push(wire.bytes() - before);
    }
    assert!(costs[0] > 8 << 20 && costs[1] < 1 << 19 && costs[2] > 4 << 20, "{costs:?}");
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Find(Vec<u64>);

impl rpc::Method for Find {
    const NAME: &str = "link.find-blocks.v1";
    type Reply = Vec<Option<(Fingerprint, u8)>>;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_basis_that_either_site_lacks_costs_only_bytes() {
    let Pair { east, west, .. } = Pair::start().await;
    let transfer = west.transfer_from(&east, "job").await;
    for (seed, holder) in [(1, &east), (2, &west)] {
        let base = noise(seed, 6 * MIB);
        let (basis, clone) = (Some(store(holder, &base).await), scribble(&base));
        let root = store(&east, &clone).await;
        pull(&west, &transfer, &[Wanted { root, basis, profile: None }]).await;
        assert_holds(&west, root, &clone).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_basis_whose_pages_alone_are_here_vouches_for_nothing() {
    let Pair { east, west, .. } = Pair::start().await;
    let base = noise(1, 8 * MIB);
    let (basis, clone) = (store(&east, &base).await, scribble(&base));
    let root = store(&east, &clone).await;
    let transfer = west.transfer_from(&east, "job").await;
    let pages = west.link().source(&transfer, Class::Boot);
    tree::leaves(&pages, basis, std::slice::from_ref(&(0..basis.size))).await.unwrap();
    pull(&west, &transfer, &[Wanted { root, basis: Some(basis), profile: None }]).await;
    assert_holds(&west, root, &clone).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn staging_brings_the_boot_set_and_no_more() {
    let Pair { east, west, wire } = Pair::start().await;
    let disk = noise(1, 32 * MIB);
    let ranges = [20 * MIB..21 * MIB, 4 * MIB - 8192..4 * MIB + 8192, 0..4096];
    let profile =
        Profile::from_ranges(ranges.iter().map(|range| range.start as u64..range.end as u64));
    let (root, profile) = (store(&east, &disk).await, store(&east, &profile.encode()).await);
    let (transfer, before) = (west.transfer_from(&east, "job").await, wire.bytes());
    let all = [Wanted { root, basis: None, profile: Some(profile) }];
    west.link().stage(&transfer, &all).await.unwrap();
    assert!(wire.bytes() - before < 2 * MIB as u64);
    for range in ranges {
        let read = tree::read(&west.site(), root, range.start as u64..range.end as u64).await;
        assert!(read.unwrap() == disk[range]);
    }
    let prefetch = west.link().source(&transfer, Class::Boot);
    assert!(
        tree::read(&prefetch, root, 9 << 20..10 << 20).await.unwrap() == disk[9 << 20..10 << 20]
    );
    pull(&west, &transfer, &all).await;
    assert_holds(&west, root, &disk).await;
    assert!(west.cluster.is_sealed(profile.top.unwrap().page, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_brings_the_data_after_it() {
    let Pair { east, west, .. } = Pair::start().await;
    let root = store(&east, &noise(1, 40 * MIB)).await;
    let transfer = west.transfer_from(&east, "job").await;
    let read = 16 << 20..(16 << 20) + 4096;
    let source =
        west.link().source(&transfer, Class::Demand).near(root, read.clone(), Guide::Lost, |_| ());
    tree::read(&source, root, read).await.unwrap();
    until(async || tree::read(&west.site(), root, 15 << 20..22 << 20).await.is_ok()).await;
    assert!(tree::read(&west.site(), root, 32 << 20..33 << 20).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_map_comes_without_its_data_and_a_guess_with_what_follows_the_read() {
    let Pair { east, west, wire } = Pair::start().await;
    let disk = noise(1, 40 * MIB);
    let (root, site) = (store(&east, &disk).await, west.site());
    let transfer = west.transfer_from(&east, "job").await;
    west.link().stage(&transfer, &[wanted(root)]).await.unwrap();
    let whole = 0..root.size;
    let extents = tree::extents(&site, root, &[whole]).await.unwrap();
    let ids = Vec::from_iter(extents.iter().map(|extent| extent.chunk));
    assert!(site.find(&ids).await.unwrap().iter().all(Option::is_none));

    let read = (16 << 20) - 4096..16 << 20;
    let source = west.link().source(&transfer, Class::Demand).near(
        root,
        read.clone(),
        Guide::Strayed,
        |_| (),
    );
    tree::read(&source, root, read).await.unwrap();
    let next = async || tree::read(&site, root, 16 << 20..(16 << 20) + (256 << 10)).await;
    until(async || next().await.is_ok()).await;
    assert!(next().await.unwrap() == disk[16 * MIB..][..256 << 10]);
    // The guess runs by itself, and has ended only when the link has gone quiet.
    until_quiet(&wire, std::time::Duration::from_secs(1), 64 << 10).await;
    assert!(tree::read(&site, root, 20 << 20..21 << 20).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn of_large_clones_one_brings_its_leaves_early_and_a_large_crew_sends_each_chunk_once() {
    let Pair { east, west, wire } =
        Pair::with_options(Options { link_nodes: 8, ..Options::default() }).await;
    let (span, mut roots) = (SPAN_BYTES as usize, Vec::new());
    let mut disk = noise(1, span).repeat(260);
    for clone in 0..2 {
        // Every leaf differs from every other, by one block.
        for (number, bytes) in (0..).zip(disk.chunks_mut(span)) {
            bytes[..4096].copy_from_slice(&noise(1000 * clone + number + 2, 4096));
        }
        roots.push(store(&east, &disk).await);
    }
    let (all, site) = (Vec::from_iter(roots.iter().copied().map(wanted)), west.site());
    let transfer = west.transfer_from(&east, "job").await;
    let (link, likeliest_here) = (west.link(), tokio_util::sync::CancellationToken::new());
    likeliest_here.run_until_cancelled(link.bring_maps(&transfer, &all, &likeliest_here)).await;
    let whole = 0..roots[0].size;
    let whole = [whole];
    let extents = tree::extents(&site, roots[0], &whole).await.unwrap();
    assert_eq!(site.find(&[extents[0].chunk]).await.unwrap(), [None]);
    assert!(tree::extents(&site, roots[1], &whole).await.is_err());

    let read = 100 * SPAN_BYTES..100 * SPAN_BYTES + 200_000;
    let source = west.link().source(&transfer, Class::Demand).near(
        roots[1],
        read.clone(),
        Guide::Strayed,
        |_| (),
    );
    assert!(tree::read(&source, roots[1], read).await.unwrap() == disk[100 * span..][..200_000]);

    link.bring_maps(&transfer, &all, &Default::default()).await.unwrap();
    assert!(tree::extents(&site, roots[1], &whole).await.is_err());

    // Against a basis that is here, all of them come.
    pull(&west, &transfer, &all[..1]).await;
    until_quiet(&wire, std::time::Duration::from_millis(500), 64 << 10).await;
    let (before, clone) =
        (wire.bytes(), link::Wanted { basis: Some(roots[0]), ..wanted(roots[1]) });
    link.bring_maps(&transfer, &[clone], &Default::default()).await.unwrap();
    let extents = tree::extents(&site, roots[1], &whole).await.unwrap();
    let (sent, uncoded) = (wire.bytes() - before, extents.len() as u64 * 32);
    assert!(sent < uncoded / 4, "{sent} bytes crossed for {uncoded} of fingerprints");
    pull(&west, &transfer, &all).await;
    assert_holds(&west, roots[1], &disk).await;
    assert_eq!(west.link().stats("job").await.chunks_sent_again, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_estimate_stores_nothing_and_is_close() {
    let Pair { east, west, .. } = Pair::start().await;
    let half: Vec<u8> = noise(1, 24 * MIB).iter().map(|byte| byte & 0x0f).collect();
    let root = store(&east, &half).await;
    let estimate = west.link().estimate(&east.name, &[wanted(root), wanted(root)]).await.unwrap();
    assert_eq!((estimate.logical_bytes, estimate.missing_bytes), (48 << 20, 24 << 20));
    assert!((12 << 20..14 << 20).contains(&estimate.link_bytes), "{estimate:?}");
    assert!((12 << 20..15 << 20).contains(&estimate.stored_bytes), "{estimate:?}");
    assert!(west.site().find(&[root.top.unwrap().page]).await.unwrap()[0].is_none());

    let (link, transfer) = (west.link(), west.transfer_from(&east, "job").await);
    let missing = link.missing_bytes(&transfer, &[wanted(root), wanted(root)]).await.unwrap();
    assert!((24 << 20..25 << 20).contains(&missing), "{missing}");
}

#[derive(Serialize, Deserialize)]
struct Double(u32);

impl rpc::Method for Double {
    const NAME: &str = "test.double.v1";
    type Reply = u32;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_reach_the_paired_site_only() {
    let Pair { mut east, west, .. } = Pair::start().await;
    east.link_node(1).wan_router.handle(|_, Double(value)| async move { value * 2 });
    east.stop_link_node(0);
    until(async || {
        west.link().call(&east.name, &Double(21), Duration::from_secs(10)).await == Ok(42)
    })
    .await;

    let mut transfer = west.transfer_from(&east, "job").await;
    transfer.from = "north".parse().unwrap();
    let root: Root = store(&east, &noise(1, 4096)).await;
    let refused = west.link().stage(&transfer, &[wanted(root)]).await;
    assert_eq!(refused, Err(LinkError::NotPaired(transfer.from)));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_another_project_has_just_sent_makes_no_piece_shorter() {
    // The second disk has the first one's bytes, but none of its blocks.
    let cost_after_default = async |project: &str| {
        let Pair { east, west, wire } = Pair::start().await;
        cap(&west, &east, 2_000_000, &[]).await;
        let secret = noise(1, 16 << 10);
        let roots = [store(&east, &secret).await, store(&east, &secret[1..]).await];
        let first = west.transfer_from(&east, "first").await;
        let project = format::Name::new(project).ok();
        let second = link::Transfer { project, ..west.transfer_from(&east, "second").await };
        pull(&west, &first, &[wanted(roots[0])]).await;
        let before = wire.bytes();
        pull(&west, &second, &[wanted(roots[1])]).await;
        assert_holds(&west, roots[1], &secret[1..]).await;
        wire.bytes() - before
    };
    let (same, other) = (cost_after_default("default").await, cost_after_default("other").await);
    assert!(other > 16 << 10, "{other} bytes, against {same} within a project");
}
