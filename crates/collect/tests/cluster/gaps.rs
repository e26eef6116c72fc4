//! Stretches of a log that cannot be read.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unread_stretch_is_written_off_only_once_every_pinned_chunk_is_found() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    let disk = Disk::import(site, "kept", 1).await;
    let chunk = site.get(&[*disk.ids(site).await.last().unwrap()]).await.unwrap();
    let (id, never_stored) = (chunk[0].id(), [Fingerprint::of_data(b"never stored")]);
    cluster.settled().await;
    cluster.running().for_each(|node| node.storage.store().discard(&[id]).unwrap());
    cluster.stop(0).await;
    let gaps = cluster.dir(0).join("store/gaps");
    std::fs::create_dir(&gaps).unwrap();
    std::fs::write(gaps.join("1-0-4096"), "").unwrap();
    // So that the stretch is not tried again.
    cluster.options.store.upkeep_thread = false;
    cluster.restart(0).await;
    eventually("it has caught up", async || cluster.node(0).storage.caught_up()).await;

    cycles(site, 5).await;
    let unheard = [(cluster.name(0), tree::Why::ReadErrors)].into_iter().collect();
    assert_eq!(site.look_up(&[id]).await.unwrap(), [site::Lookup::Unknown(unheard)]);
    assert!(matches!(site.get(&never_stored).await, Err(tree::ReadError::Unfound { .. })));

    site.put(chunk, 1).await.unwrap();
    cycles(site, 1).await;
    assert!(site.look_up(&never_stored).await.unwrap()[0].proof().is_some());
    disk.assert_whole(site).await;
}
