//! A link node that is alive, and far slower than the rest or busy with guests.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use common::*;
use link::testing::{Options, Pair};

#[derive(serde::Serialize, serde::Deserialize)]
struct Complete;

impl rpc::Method for Complete {
    const NAME: &str = "link.complete.v1";
    type Reply = ();
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Spare;

impl rpc::Method for Spare {
    const NAME: &str = "link.spare.v1";
    type Reply = Option<()>;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_crew_finishes_the_tasks_that_one_node_sits_on() {
    copy_beside::<Complete, _>(7, std::future::pending).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_it_does_for_a_node_that_is_kept_for_guests() {
    copy_beside::<Spare, _>(1, std::future::pending).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tasks_that_a_node_gives_up_for_its_guests_go_to_the_others() {
    copy_beside::<Spare, _>(1, || async { None }).await;
}

/// Copies many disks, while one of eight link nodes gives this answer to its tasks.
async fn copy_beside<M: rpc::Method, F>(node: usize, answer: fn() -> F)
where
    F: Future<Output = M::Reply> + Send + 'static,
{
    let Pair { east, west, .. } =
        Pair::with_options(Options { link_nodes: 8, ..Options::default() }).await;
    let taken = Arc::new(AtomicUsize::new(0));
    let count = taken.clone();
    west.link_node(node).router.handle(move |_, _: M| {
        count.fetch_add(1, Relaxed);
        answer()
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
