//! A site whose link nodes do not all know the same calls.

mod common;

use std::time::Instant;

use common::*;
use link::testing::Pair;

const CAP_BYTES_PER_S: usize = 2 * MIB;

/// A call that release 0.2.0 lacks, and that every busy link node makes to the one that paces.
/// In this form that node refuses it, unless it is its own, which 0.2.0 would not have made.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(try_from = "(String, String)")]
struct Compare;

impl TryFrom<(String, String)> for Compare {
    type Error = &'static str;

    fn try_from((_site, node): (String, String)) -> Result<Self, Self::Error> {
        if node == "west-link0" { Ok(Compare) } else { Err("unknown") }
    }
}

impl rpc::Method for Compare {
    const NAME: &str = "link.compare.v1";
    type Reply = Option<f64>;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cap_holds_while_the_node_that_paces_refuses_a_newer_call() {
    let Pair { east, west, wire } = Pair::start().await;
    west.link_node(0).router.handle(|_, Compare| async { None });
    let disks = Vec::from_iter((0..4).map(|seed| noise(seed, 4 * MIB)));
    let mut all = Vec::new();
    for disk in &disks {
        all.push(wanted(store(&east, disk).await));
    }
    cap(&west, &east, 8 * CAP_BYTES_PER_S as u64, &all).await;

    let transfer = west.transfer_from(&east, "job").await;
    let (began, before) = (Instant::now(), wire.bytes());
    pull(&west, &transfer, &all).await;
    let share =
        (wire.bytes() - before) as f64 / began.elapsed().as_secs_f64() / CAP_BYTES_PER_S as f64;
    assert!(share < 1.2, "bulk ran at {share:.2} times its cap");
    for (wanted, disk) in all.iter().zip(&disks) {
        assert_holds(&west, wanted.root, disk).await;
    }
}
