//! What must stay, and what must go.

use collect::{Cycle, Error};
use jiff::SignedDuration;
use site::HoldRecord;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_restarts_while_another_is_down_gives_space_back() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    let kept = Disk::import(site, "kept", 0).await;
    let deleted = Disk::import(site, "deleted", 5).await.ids(site).await;
    cluster.settled().await;
    cluster.stop(2).await;
    cluster.stop(0).await;
    cluster.restart(0).await;
    let storage = &cluster.node(0).storage;
    eventually("it knows when it started", async || storage.started_in().is_some()).await;
    unpin(site, "deleted").await;
    cycles(site, 3).await;
    assert!(storage.store().entries(&deleted).unwrap().iter().all(Option::is_none));
    kept.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chunks_that_only_absent_nodes_have_are_not_called_lost() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    let mut data = Disk::import(site, "kept", 0).await.ids(site).await;
    data.retain(|id| !id.is_page());
    cluster.settled().await;
    cluster.stop(1).await;
    cluster.stop(2).await;
    let prefix = data[0].prefix();
    cluster.node(0).storage.store().drop_range(prefix..=prefix).unwrap();
    let warnings = cycles(site, 1).await.warnings.join("\n");
    assert!(
        warnings.contains("no map was resealed") && !warnings.contains("no node"),
        "{warnings}"
    );
    assert_eq!(site.catalog().get::<site::Loss>(site::Loss::KEY).await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_space_comes_back() {
    let cluster = cluster(5).await;
    let site = &cluster.site();
    let (kept, _) = (Disk::import(site, "kept", 1).await, Disk::import(site, "deleted", 2).await);
    let aborted = site.open_hold("aborted", "import").await.unwrap();
    Disk::write(&site.writer(&aborted), 9).await.unwrap();
    cycles(site, 1).await;
    site.close_hold(&aborted).await.unwrap();
    unpin(site, "deleted").await;
    cluster.settled().await;
    let before = stored(&cluster, |usage| usage.live_bytes);

    let report = cycles(site, 2).await;
    assert_eq!((report.pages_marked, &report.warnings[..]), (6, &[][..]));
    assert_eq!(copies(&cluster), 3 * kept.ids(site).await.len() as u64);
    assert_eq!(report.bytes_freed, before - stored(&cluster, |usage| usage.live_bytes));
    kept.assert_whole(site).await;

    unpin(site, "kept").await;
    let report = cycles(site, 2).await;
    assert_eq!(copies(&cluster), 0);
    assert!(stored(&cluster, |usage| usage.disk_bytes) < 100 << 10);
    assert_eq!(collect::status(site).await.unwrap().last.unwrap().generation, report.generation);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_transfer_was_told_it_has_outlives_its_only_snapshot() {
    let mut cluster = cluster(4).await;
    let site = &cluster.site();
    let (by_seal, by_chunk) = (Disk::import(site, "a", 1).await, Disk::import(site, "b", 5).await);
    let garbage = Disk::import(site, "c", 9).await;
    unpin(site, "c").await;
    cycles(site, 1).await;
    let only_resealed = cycles(site, 1).await.generation;
    cycles(site, 1).await;
    assert_eq!(site.find(&[garbage.top()]).await.unwrap(), [None]);

    let hold = site.open_hold("job", Hold::TRANSFER).await.unwrap();
    assert_eq!(hold.floor, only_resealed);
    assert_eq!(site.sealed(&[by_seal.top()], hold.floor).await.unwrap(), [true]);
    assert!(!site.have(&by_chunk.ids(site).await, hold.floor).await.unwrap().contains(&false));
    unpin(site, "a").await;
    unpin(site, "b").await;
    cycles(site, 3).await;
    cluster.restart(1).await;
    cluster.settled().await;
    assert_eq!(cycles(site, 3).await.blocked_by.as_deref(), Some("job"));

    site.catalog().put("b", &Pin { roots: vec![by_chunk.root], covered_by: None }).await.unwrap();
    commit(site, &hold, "a", by_seal.root).await.unwrap();
    assert_eq!(cycles(site, 3).await.blocked_by, None);
    for disk in [by_seal, by_chunk] {
        disk.assert_whole(site).await;
        assert!(site.copies(&disk.ids(site).await).await.unwrap().iter().all(|&count| count >= 2));
    }
}

async fn give_way(site: &Site, hold: &Hold, grace: SignedDuration) {
    site.catalog().transact(|tx| async move { hold.give_way(&tx, grace).await }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deleted_data_goes_in_two_cycles_past_a_hold_that_gives_way() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    // The arriving disk shares a span with the base, and only some of its pages are here.
    let base = Disk::import(site, "base", 1).await;
    let whole = tree::Memory::default();
    let disk = Disk::write(&whole, 2).await.unwrap();
    let hold = &site.open_hold("job", Hold::TRANSFER).await.unwrap();
    let mut here = vec![disk.top()];
    let page = async |id| whole.get(&[id]).await.unwrap().remove(0);
    here.push(Page::decode(&page(disk.top()).await).unwrap().children()[0]);
    site.put(whole.get(&here).await.unwrap(), hold.floor).await.unwrap();
    let shared = base.leaves(site).await.pop().unwrap().1;
    here.extend(shared.extents.iter().map(|extent| extent.chunk));
    here.push(shared.encode().unwrap().0.page);
    let arriving = Pin { roots: vec![disk.root], covered_by: Some("job".into()) };
    site.catalog().put("arriving", &arriving).await.unwrap();
    give_way(site, hold, SignedDuration::ZERO).await;

    for seed in [10, 20, 30] {
        Disk::import(site, "later", seed).await;
        cycles(site, 1).await;
        unpin(site, "later").await;
        site.catalog().delete::<Pin>("base").await.unwrap();
        let report = cycles(site, 2).await;
        assert_eq!((report.blocked_by, &report.warnings[..]), (None, &[][..]));
        assert_eq!(site.copies(&here).await.unwrap(), vec![3; here.len()]);
        assert_eq!(copies(&cluster), 3 * here.len() as u64);
    }
    assert_eq!(site.sealed(&[disk.top()], 1).await.unwrap(), [false]);
    assert!(matches!(commit(site, hold, "arriving", disk.root).await, Err(HoldError::Gone(_))));

    let renew = |tx| async move { hold.renew(&tx, SignedDuration::from_hours(1)).await };
    let renewed = site.catalog().transact(renew).await.unwrap();
    Disk::write(&site.writer(&renewed), 2).await.unwrap();
    assert_eq!(cycles(site, 2).await.blocked_by.as_deref(), Some("job"));
    commit(site, &renewed, "arriving", disk.root).await.unwrap();
    cycles(site, 2).await;
    disk.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_an_overtaken_transfer_stores_during_a_cycle_is_not_swept() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let hold = &site.open_hold("job", Hold::TRANSFER).await.unwrap();
    give_way(site, hold, SignedDuration::ZERO).await;
    cycles(site, 2).await;
    let marked = Cycle::mark(site).await.unwrap();
    let disk = Disk::write(&site.writer(hold), 1).await.unwrap();
    assert_eq!(marked.sweep().await.bytes_freed, 0);
    disk.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_fold_keeps_no_deleted_snapshot() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let mut data = Disk::import(site, "deleted", 1).await.ids(site).await;
    data.retain(|id| !id.is_page());
    cycles(site, 2).await;
    let hold = site.open_hold("fold", Hold::FOLD).await.unwrap();
    let folded = Disk::write(&site.writer(&hold), 5).await.unwrap();
    unpin(site, "deleted").await;
    cycles(site, 2).await;
    assert_eq!(site.copies(&data).await.unwrap(), vec![0; data.len()]);
    commit(site, &hold, "folded", folded.root).await.unwrap();
    folded.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cycle_that_a_hold_makes_pointless_is_not_reported_as_run() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    Disk::import(site, "kept", 1).await;
    site.open_hold("job", Hold::TRANSFER).await.unwrap();
    cycles(site, 6).await;
    let before = collect::status(site).await.unwrap();
    let last = before.last.as_ref().unwrap();
    assert!(last.pages_marked > 0 && last.blocked_by.is_some(), "{last:?}");

    let skipped = cycles(site, 1).await;
    assert_eq!(skipped.blocked_by.as_deref(), Some("job"));
    assert!(skipped.warnings[0].starts_with("no cycle ran"), "{skipped:?}");
    assert_eq!(collect::status(site).await.unwrap(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_collector_frozen_before_its_sweep_spares_what_is_reused_meanwhile() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    Disk::import(site, "reused", 1).await;
    let doomed = Disk::import(site, "doomed", 5).await;
    cycles(site, 1).await;
    unpin(site, "reused").await;
    unpin(site, "doomed").await;
    cycles(site, 1).await;

    let frozen = Cycle::mark(site).await.unwrap();
    let reused = Disk::import(site, "again", 1).await;
    assert!(frozen.sweep().await.bytes_freed > 0);
    assert_eq!(site.find(&[doomed.top()]).await.unwrap(), [None]);
    reused.assert_whole(site).await;

    // One that wakes after later cycles has no say at all.
    let frozen = Cycle::mark(site).await.unwrap();
    let later = Disk::import(site, "later", 5).await;
    cycles(site, 3).await;
    let report = frozen.sweep().await;
    assert_eq!((report.bytes_freed, report.warnings.len()), (0, 3));
    later.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn folds_are_marked_through_their_unsealed_pages() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let mut disk = Disk::import(site, "disk", 1).await;
    let first = disk.top();
    for seed in 0..6 {
        disk.fold(site, "disk", seed).await;
        assert_eq!(site.sealed(&[disk.top()], 1).await.unwrap(), [false]);
        let generation = cycles(site, 1).await.generation;
        assert_eq!(site.sealed(&[disk.top()], generation).await.unwrap(), [true]);
    }
    assert_eq!(site.find(&[first]).await.unwrap(), [None]);
    disk.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_arriving_root_may_lack_pages_only_while_its_hold_is_open() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let hold = site.open_hold("job", Hold::TRANSFER).await.unwrap();
    let disk = Disk::write(&tree::Memory::default(), 1).await.unwrap();
    let arriving = Pin { roots: vec![disk.root], covered_by: Some("job".into()) };
    site.catalog().put("arriving", &arriving).await.unwrap();
    tree::write_span(&site.writer(&hold), disk.spans[&0].clone()).await.unwrap();
    let report = cycles(site, 4).await;
    assert_eq!((report.bytes_freed, &report.warnings[..]), (0, &[][..]));

    // Without the hold, the same pin is a damaged map, and nothing may be swept on its marks.
    site.close_hold(&hold).await.unwrap();
    cluster.settled().await;
    let before = copies(&cluster);
    let error = collect::run_cycle(site).await.unwrap_err();
    assert!(matches!(&error, Error::DamagedMap { pin, .. } if pin == "arriving"), "{error}");
    assert_eq!(collect::status(site).await.unwrap().error, Some(error.to_string()));
    assert_eq!(copies(&cluster), before);
    unpin(site, "arriving").await;
    cycles(site, 1).await;
    assert_eq!(copies(&cluster), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_absent_page_that_the_source_did_not_send_stops_the_sweep_while_a_node_is_down() {
    let mut cluster = cluster(4).await;
    let site = &cluster.site();
    let hold = site.open_hold("job", Hold::TRANSFER).await.unwrap();
    give_way(site, &hold, SignedDuration::ZERO).await;
    let pin_absent = async |key: &str, seed| {
        let disk = Disk::write(&tree::Memory::default(), seed).await.unwrap();
        let pin = Pin { roots: vec![disk.root], covered_by: Some("job".into()) };
        site.catalog().put(key, &pin).await.unwrap();
    };
    pin_absent(&format!("{}job/0", Pin::SENT), 1).await;
    pin_absent("unwritten disk", 1).await;
    cluster.stop(3).await;
    cycles(site, 1).await;

    // For all that the others know, the node that is down has this one.
    pin_absent("written disk", 5).await;
    let error = collect::run_cycle(site).await.unwrap_err().to_string();
    assert!(error.contains("may be on node3"), "{error}");
    cluster.restart(3).await;
    cluster.settled().await;
    cycles(site, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_down_stops_no_sweep_once_the_site_has_settled_after_a_restart() {
    let mut cluster = cluster(4).await;
    let site = &cluster.site();
    site.open_hold("job", Hold::TRANSFER).await.unwrap();
    let disk = Disk::write(&tree::Memory::default(), 1).await.unwrap();
    let pin = Pin { roots: vec![disk.root], covered_by: Some("job".into()) };
    site.catalog().put(&format!("{}job/0", Pin::SENT), &pin).await.unwrap();
    cluster.stop(3).await;
    cluster.restart(2).await;
    eventually("the restart is noted", async || !site.has_settled().await.unwrap()).await;
    // Its hold keeps whatever has arrived, until it is overtaken.
    cycles(site, 1).await;
    let hold = site.catalog().get::<HoldRecord>("job").await.unwrap().unwrap();
    site.catalog().put("job", &HoldRecord { overtaken: true, ..hold }).await.unwrap();
    let error = collect::run_cycle(site).await.unwrap_err().to_string();
    assert!(error.contains("node3"), "{error}");

    cluster.restart(3).await;
    cluster.settled().await;
    eventually("the site settles", async || site.has_settled().await.unwrap()).await;
    cluster.stop(3).await;
    cycles(site, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn abandoned_holds_are_closed_but_a_transfers_never_is() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let mut holds = Vec::new();
    for (purpose, hours) in [("import", 25), ("fold", 2), ("import", 2), (Hold::TRANSFER, 9000)] {
        let hold = site.open_hold(&format!("{purpose}{hours}"), purpose).await.unwrap();
        let opened_at = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(hours);
        let record = HoldRecord { opened_at, ..HoldRecord::new(hold.floor, purpose) };
        site.catalog().put(&hold.id, &record).await.unwrap();
        holds.push(hold);
    }
    cycles(site, 2).await;
    let mut open = Vec::new();
    for hold in &holds {
        open.push(commit(site, hold, "pin", Root::zeros(1)).await.is_ok());
    }
    assert_eq!(open, [false, false, true, true]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cycles_run_by_themselves_and_pass_to_another_node() {
    let mut cluster = Cluster::with_options(3, options(Duration::from_millis(100))).await;
    let site = &cluster.site();
    cluster.stop(0).await;
    let (kept, garbage) =
        (Disk::import(site, "kept", 1).await, Disk::import(site, "garbage", 5).await);
    unpin(site, "garbage").await;
    let gone = |node: &site::testing::Node| {
        node.storage.store().entries(&[garbage.top()]).unwrap() == [None]
    };
    eventually("the garbage goes", async || cluster.running().all(gone)).await;
    kept.assert_whole(site).await;
}

#[test]
fn the_first_releases_records_still_open() {
    let history: collect::rules::History =
        serde_json::from_str(r#"{"cycle":9,"finished":[{"cycle":8,"generation":7}]}"#).unwrap();
    assert_eq!((history.cycle, history.cycles(), history.finished[0].generation), (9, vec![8], 7));
}
