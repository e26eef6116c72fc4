//! The ledger against a real catalog.

use futures::future::join_all;
use link::Link;
use serde_json::json;
use site::Site;

use super::*;
use crate::records::Flock;
use crate::samples::{West, cargo, flock, label, name};

async fn start() -> (Flocks, catalog::testing::Cluster) {
    let cluster = catalog::testing::Cluster::start(1).await;
    let site = Site::connect(cluster.catalog(), cluster.endpoint("link"));
    (Flocks::new(name("west"), name("link"), site.clone(), Link::connect(site)), cluster)
}

async fn limit_snapshots(flocks: &Flocks, most: u64) {
    let changes = Map::from_iter([("snapshots".into(), json!(most))]);
    flocks
        .change_project(
            &name("acme"),
            &crate::ProjectRequest { quota: changes, ..Default::default() },
        )
        .await
        .unwrap();
}

/// Gives a flock one more snapshot.
async fn add(flocks: &Flocks, number: usize, is_checked: bool) -> Result<()> {
    let new = &flock(&format!("f{number}"));
    let body = |tx: Txn| async move {
        let mut flock = Flock::find(&tx, &new.key).await?.unwrap_or(new.clone());
        let label = label(&format!("s{}", flock.snapshots.len()));
        flock.put_snapshot(&tx, &label, &cargo(1, None).description, None);
        flock.save(&tx);
        if is_checked { flocks.enforce_quota(&tx).await } else { Ok(()) }
    };
    flocks.transact(body).await
}

async fn remove(flocks: &Flocks, number: usize) {
    let body = |tx: Txn| async move {
        let mut flock = Flock::load(&tx, &flock(&format!("f{number}")).key).await?;
        flock.remove_snapshots(&tx, |_| true);
        flock.save(&tx);
        flocks.enforce_quota(&tx).await
    };
    flocks.transact(body).await.unwrap();
}

/// The ledger's figure, which must be that of a count however often one transaction asks.
async fn snapshots(flocks: &Flocks) -> u64 {
    let acme = &name("acme");
    let read = |tx: Txn| async move {
        let counted = ledger::count(&tx, Some(acme)).await?[acme].1;
        assert_eq!(ledger::settle(&tx, acme).await?, counted);
        assert_eq!(ledger::settle(&tx, acme).await?, counted);
        Ok(counted.snapshots)
    };
    flocks.transact(read).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_requests_fill_a_quota_exactly() {
    let (flocks, _cluster) = &start().await;
    add(flocks, 0, true).await.unwrap();
    limit_snapshots(flocks, 13).await;
    let results = join_all((0..40).map(|number| add(flocks, number % 20, true))).await;
    let refusals = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(refusals.iter().all(|error| error.to_string().contains("13 of 13")), "{refusals:?}");
    assert_eq!((refusals.len(), snapshots(flocks).await), (28, 13));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_not_checked_is_counted_even_while_the_quota_is_being_set() {
    let (flocks, _cluster) = &start().await;
    let adding = join_all((0..8).map(async |number| {
        for _ in 0..10 {
            add(flocks, number, false).await.unwrap();
        }
    }));
    tokio::join!(adding, limit_snapshots(flocks, 65));
    assert_eq!(snapshots(flocks).await, 80);
    remove(flocks, 0).await;
    assert!(add(flocks, 0, true).await.is_err(), "it is still over its quota");
    remove(flocks, 1).await;
    add(flocks, 0, true).await.unwrap();
    assert_eq!(snapshots(flocks).await, 61);
}

#[test]
fn a_misspelt_or_impossible_limit_is_refused() {
    for change in [json!({ "cpu": 1 }), json!({ "disk_iops": 0 }), json!({ "jobs": -1 })] {
        assert!(Quota::default().changed(change.as_object().unwrap()).is_err(), "{change}");
    }
}

#[tokio::test]
async fn checks_made_at_once_fill_a_large_quota_exactly() {
    use futures::StreamExt;
    let (flocks, east) = (&West::start().await.flocks, &name("east"));
    let quota = serde_json::json!({ "jobs": 130 });
    let request = serde_json::from_value(serde_json::json!({ "quota": quota })).unwrap();
    flocks.change_project(&name("acme"), &request).await.unwrap();
    let begin = |tx| async move {
        flocks.outgoing(&flock("shop"), east, true, None).save(&tx);
        flocks.enforce_quota(&tx).await
    };
    let begun = futures::stream::iter(0..160).map(|_| flocks.transact(begin)).buffer_unordered(8);
    assert_eq!(begun.collect::<Vec<_>>().await.into_iter().flatten().count(), 130);
}
