//! The bound on a hand-over's size, against a real catalog.

use format::Root;
use host::{DiskSpec, VmSpec};
use link::Link;
use serde_json::{from_value, json};
use site::Site;

use super::answer;
use super::wire::{Body, JobLetter, Letter};
use crate::handover::{Arrival, Ask, Standing, Term};
use crate::records::{Cargo, SnapshotRef};
use crate::samples::{cargo, flock, label, name, time};
use crate::{Description, Flocks, Image, VMS_MAX, Vm};

const EAST: &str = "a-long-site-name";

/// Disks of the largest size, which share no root.
fn description(vms: usize, disks: usize, name_bytes: usize) -> Description {
    let root = |size: u64| -> Root {
        let page = format!("{:064x}", rand::random::<u128>());
        from_value(json!({ "size": size, "top": { "page": page, "blocks": size / 4096 } })).unwrap()
    };
    let name = |number: usize| name(&format!("{number:0name_bytes$}"));
    let vm = |number| {
        let specs = (0..disks).map(|number| DiskSpec { name: name(number), size: 64 << 40 });
        let image = |_| Image { root: root(64 << 40), profile: Some(root(1 << 30)) };
        Vm {
            spec: VmSpec::new(name(number), specs.collect()),
            disks: (0..disks).map(image).collect(),
        }
    };
    Description { vms: (0..vms).map(vm).collect() }
}

/// Offers the flock to a site that holds an earlier snapshot of it, and then hands it over.
async fn hand_over(vms: usize, disks: usize, name_bytes: usize) -> Arrival {
    let cluster = catalog::testing::Cluster::start(1).await;
    let site = Site::connect(cluster.catalog(), cluster.endpoint("link"));
    let west = Flocks::new(name("west"), name("link"), site.clone(), Link::connect(site));
    let (mut shop, earlier) = (flock("shop"), &description(vms, disks, name_bytes));
    let term = Standing::founded(&name(EAST)).term;
    shop.standing = Standing::heard_of(term.clone());
    let shop = &shop;
    let hold_earlier = west.transact(|tx| async move {
        let mut shop = shop.clone();
        shop.put_snapshot(&tx, &label("earlier"), earlier, None);
        shop.save(&tx);
        Ok(())
    });
    hold_earlier.await.unwrap();

    let tell = async |ask: Ask, term: &Term, cargo: Cargo| {
        let bases = vec![SnapshotRef { flock: name("shop"), id: "earlier".into() }];
        let cargo = Cargo { description: description(vms, disks, name_bytes), bases, ..cargo };
        let asked: JobLetter = from_value(json!({
            "id": format!("{EAST}-0123456789ab"), "created": time(), "is_move": true,
            "disks_only": true, "ask": ask, "round": cargo.round, "cargo": cargo, "until": "nothing",
        }))
        .unwrap();
        let letter = Letter::new(&west, &shop.key, &shop.lineage, term, Body::Notice);
        let letter = Letter { from: name(EAST), ..letter };
        answer::answer(&west, &letter, &asked, true).await.unwrap().arrival.unwrap()
    };
    if tell(Ask::Offer, &term, cargo(1, None)).await == Arrival::Refused {
        return Arrival::Refused;
    }
    let moved = Term { promotions: 0, moves: 1, home: name("west") };
    let taken = tell(Ask::Take(moved.clone()), &moved, cargo(2, Some(label("last")))).await;
    assert_eq!(taken, Arrival::Taken, "it was refused only after its guests had stopped");
    taken
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_flock_is_taken_and_a_larger_one_refused_when_it_is_offered() {
    assert_eq!(hand_over(VMS_MAX, 12, 10).await, Arrival::Taken);
    assert_eq!(hand_over(VMS_MAX, 14, 10).await, Arrival::Refused);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_bound_holds_for_the_longest_names() {
    let fits = |vms: &usize| description(*vms, 26, 128).check_size(EAST).is_ok();
    let most = Vec::from_iter(0..VMS_MAX).partition_point(fits) - 1;
    assert_eq!(hand_over(most, 26, 128).await, Arrival::Taken);
}
