//! A link node that is alive, and far slower than the rest.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use common::*;
use link::testing::{Options, Pair};

#[derive(serde::Serialize, serde::Deserialize)]
struct Task;

impl rpc::Method for Task {
    const NAME: &str = "link.task.v3";
    type Reply = ();
}

/// Copies many disks, while one of eight link nodes never answers its tasks.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_crew_finishes_the_tasks_that_one_node_sits_on() {
    let Pair { east, west, .. } =
        Pair::with_options(Options { link_nodes: 8, ..Options::default() }).await;
    let taken = Arc::new(AtomicUsize::new(0));
    let count = taken.clone();
    west.link_node(7).router.handle(move |_, _: Task| {
        count.fetch_add(1, Relaxed);
        std::future::pending()
    });
    let (disks, mut all) = (Vec::from_iter((0..48).map(|seed| noise(seed, MIB / 4))), Vec::new());
    for disk in &disks {
        all.push(wanted(store(&east, disk).await));
    }
    pull(&west, &west.transfer_from(&east, "job").await, &all).await;
    assert!(taken.load(Relaxed) > 0, "that node was given nothing");
    for (wanted, disk) in all.iter().zip(&disks) {
        assert_holds(&west, wanted.root, disk).await;
    }
    assert_eq!(west.link().stats("job").await.chunks_sent_again, 0);
}
