//! Counts link bytes with and without claims. Copy it to `crates/link/examples` to run it.
//!
//! Four jobs pull the same 32 MiB of noise over 200 Mbit/s and 80 ms while 64 readers fault their
//! way through its second half. Without claims, every storage node grants every request.

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::{Duration, Instant};

use common::*;
use futures::future::join_all;
use link::Class;
use link::testing::{Options, Pair};

#[derive(serde::Serialize, serde::Deserialize)]
struct AnyClaim;

impl rpc::Method for AnyClaim {
    const NAME: &str = "link.claim.v1";
    type Reply = Vec<()>;
}

#[tokio::main]
async fn main() {
    for claims in [true, false] {
        let mut options = Options::default();
        if !claims {
            options.site.hook = Arc::new(|node| node.router.handle(|_, AnyClaim| async { vec![] }));
        }
        let Pair { east, west, wire } = Pair::with_options(options).await;
        let root = store(&east, &noise(1, 32 * MIB)).await;
        let mut transfers = Vec::new();
        for job in 0..4 {
            transfers.push(west.transfer_from(&east, &format!("job{job}")).await);
        }
        wire.shape(Duration::from_millis(80), 200e6);
        let (before, began) = (wire.bytes(), Instant::now());
        let pulls = transfers.iter().map(|job| start_pull(&west, job, &[wanted(root)]).0);
        let readers = (0..64).map(|reader| {
            let source = west.link().source(&transfers[reader % 4], Class::Demand);
            async move {
                for offset in (16..32).map(|mib| mib << 20) {
                    tree::read(&source, root, offset..offset + 65_536).await.unwrap();
                }
            }
        });
        tokio::join!(join_all(pulls), join_all(readers));
        let copies = (wire.bytes() - before) as f64 / (32 * MIB) as f64;
        println!("claims {claims}: {copies:.3} copies in {:.1?}", began.elapsed());
    }
}
