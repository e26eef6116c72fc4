//! Cycles back to back, from rival coordinators, under writers that keep reusing doomed chunks.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use rand::RngExt;

use super::*;

/// Imports, folds and deletes one disk over and over, and checks it at each turn.
async fn churn(site: &Site, writer: u64, stop: &AtomicBool, reuses: &AtomicU64) -> Disk {
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(writer);
    let key = &format!("disk{writer}");
    let mut disk = Disk::import(site, key, 0).await;
    while !stop.load(Relaxed) {
        match random.random_range(0..3) {
            0 => disk.fold(site, key, random.random()).await,
            1 => disk = Disk::import(site, key, random.random_range(0..12)).await,
            _ => {
                // As a transfer does: a seal alone vouches for a map that nothing pins any more.
                unpin(site, key).await;
                tokio::time::sleep(Duration::from_millis(random.random_range(0..150))).await;
                let hold = site.open_hold(key, Hold::TRANSFER).await.unwrap();
                if site.sealed(&[disk.top()], hold.floor).await.unwrap() == [true] {
                    reuses.fetch_add(1, Relaxed);
                    tokio::time::sleep(Duration::from_millis(random.random_range(0..150))).await;
                } else {
                    disk =
                        Disk::write(&site.writer(&hold), random.random_range(0..12)).await.unwrap();
                }
                commit(site, &hold, key, disk.root).await.unwrap();
            }
        }
        disk.assert_whole(site).await;
    }
    disk
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_pinned_is_lost_to_ceaseless_collection_while_nodes_fail() {
    let mut cluster = cluster(5).await;
    let site = &cluster.site();
    let (stop, reuses, fruitful) =
        (&AtomicBool::new(false), &AtomicU64::new(0), &AtomicU64::new(0));
    let collector = async {
        for turn in (0..).take_while(|_| !stop.load(Relaxed)) {
            let rival = async {
                if turn % 5 == 0
                    && let Ok(cycle) = collect::Cycle::mark(site).await
                {
                    cycle.sweep().await;
                }
            };
            match tokio::join!(collect::run_cycle(site), rival).0 {
                Ok(report) => _ = fruitful.fetch_add((report.bytes_freed > 0).into(), Relaxed),
                Err(error) => {
                    assert!(!matches!(error, collect::Error::DamagedMap { .. }), "{error}")
                }
            }
        }
    };
    let faults = async {
        let more_sweeps = async || {
            let target = fruitful.load(Relaxed) + 3;
            eventually("cycles free space", async || fruitful.load(Relaxed) >= target).await;
        };
        for round in 0..6 {
            more_sweeps().await;
            let node = round * 2 % 5;
            if round % 2 == 0 {
                cluster.wipe(node).await
            } else {
                cluster.stop(node).await
            }
            more_sweeps().await;
            cluster.restart(node).await;
            eventually("the node catches up", async || cluster.node(node).storage.caught_up())
                .await;
        }
        stop.store(true, Relaxed);
    };
    let writers = join_all((0..4).map(|writer| churn(site, writer, stop, reuses)));
    let (disks, ..) = tokio::join!(writers, collector, faults);
    assert!(reuses.load(Relaxed) > 0, "no writer ever leaned on a seal");

    cycles(site, 3).await;
    for (writer, disk) in disks.iter().enumerate() {
        disk.assert_whole(site).await;
        unpin(site, &format!("disk{writer}")).await;
    }
    cluster.settled().await;
    cycles(site, 3).await;
    assert_eq!(copies(&cluster), 0);
}
