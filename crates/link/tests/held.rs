//! Disks whose blocks both sites hold in another disk, and in another order.

mod common;

use common::*;
use link::Tuning;
use link::testing::{Options, Pair};
use rand::seq::SliceRandom;
use rand::{SeedableRng, rngs::StdRng};

/// Every link counts as one so fast that a first transfer's chunks cross unopened.
static FAST: Tuning = Tuning { fast_bytes_per_s: 0.0, ..Tuning::USUAL };

#[tokio::test(flavor = "multi_thread")]
async fn blocks_of_a_disk_of_another_size_do_not_cross_on_a_link_of_any_speed() {
    for tuning in [&Tuning::USUAL, &FAST] {
        let Pair { east, west, wire } =
            Pair::with_options(Options { tuning, ..Options::default() }).await;
        let held = noise(1, 24 * MIB);
        for disk in [&held, &noise(2, 16 * MIB)] {
            tokio::join!(store(&east, disk), store(&west, disk));
        }
        let mut blocks = Vec::from_iter(held.chunks(4096));
        blocks.shuffle(&mut StdRng::seed_from_u64(3));
        let disk = blocks[..4096].concat();
        let (root, before) = (store(&east, &disk).await, wire.bytes());
        pull(&west, &west.transfer_from(&east, "job").await, &[wanted(root)]).await;
        assert_holds(&west, root, &disk).await;
        let carried = (wire.bytes() - before) as usize;
        println!("{carried} bytes crossed");
        assert!(carried < disk.len() / 4);
    }
}
