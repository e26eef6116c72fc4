use std::fs;
use std::path::Path;
use std::time::Duration;

use catalog::testing::Cluster;
use catalog::{Keeper, Node, Plan, Survey, SurveyError};

use crate::{Count, increment};

fn database(cluster: &Cluster, node: usize) -> impl AsRef<Path> + use<> {
    cluster.data_dir(node).join("catalog.redb")
}

#[tokio::test(flavor = "multi_thread")]
async fn each_leader_in_turn_is_wiped() {
    let mut cluster = Cluster::start(3).await;
    for round in 1..=4 {
        assert_eq!(increment(&cluster.catalog(), "n").await, Ok(round));
        let leader = cluster.leader().await;
        cluster.wipe(leader).await;
        cluster.restart(leader).await;
    }
    assert_eq!(cluster.catalog().get("n").await, Ok(Some(Count(4))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_voter_and_a_lagging_one_do_not_forget_a_commit() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    let leader = cluster.leader().await;
    let (lagging, wiped) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.stop(lagging).await;
    assert_eq!(increment(&catalog, "n").await, Ok(1));
    cluster.stop(leader).await;
    cluster.wipe(wiped).await;
    cluster.restart(wiped).await;
    cluster.restart(lagging).await;

    let answer = tokio::time::timeout(Duration::from_secs(4), catalog.get::<Count>("n")).await;
    assert!(answer.is_err(), "a majority that lacks the commit answered {answer:?}");
    cluster.restart(leader).await;
    assert_eq!(increment(&catalog, "n").await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_node_rolled_back_to_when_it_was_alone_does_not_lead_alone() {
    let mut cluster = Cluster::start(1).await;
    let catalog = cluster.catalog();
    let old = fs::read(database(&cluster, 0)).unwrap();
    cluster.add().await;
    cluster.add().await;
    cluster.wait_for_voters(&[0, 1, 2]).await;
    assert_eq!(increment(&catalog, "n").await, Ok(1));
    for node in 0..3 {
        cluster.stop(node).await;
    }
    fs::write(database(&cluster, 0), old).unwrap();
    cluster.restart(0).await;

    let fresh = catalog::Catalog::connect(cluster.endpoint("fresh"), cluster.seeds());
    let answer = tokio::time::timeout(Duration::from_secs(3), fresh.get::<Count>("n")).await;
    assert!(answer.is_err(), "the old disk answered {answer:?}");
    cluster.restart(1).await;
    cluster.restart(2).await;
    assert_eq!(increment(&fresh, "n").await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_restarts_with_one_voter_gone_and_another_damaged() {
    let mut cluster = Cluster::start(5).await;
    let catalog = cluster.catalog();
    assert_eq!(increment(&catalog, "n").await, Ok(1));
    let leader = cluster.leader().await;
    for node in 0..5 {
        cluster.stop(node).await;
    }
    let damaged = (leader + 1) % 5;
    let mut bytes = fs::read(database(&cluster, damaged)).unwrap();
    bytes[4096..].fill(0x5a);
    fs::write(database(&cluster, damaged), bytes).unwrap();
    for node in (0..5).filter(|&node| node != leader) {
        cluster.restart(node).await;
    }
    assert_eq!(increment(&catalog, "n").await, Ok(2));
    assert!(cluster.data_dir(damaged).join("catalog.damaged").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn records_survive_checkpoints_and_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let catalog = &cluster.catalog();
    for round in 0..25 {
        let write =
            |n: u64| async move { catalog.put(&format!("{n:03}"), &Count(round)).await.unwrap() };
        futures::future::join_all((round..200).map(write)).await;
        catalog.delete::<Count>(&format!("{round:03}")).await.unwrap();
    }
    cluster.restart(0).await;
    let wanted = (25..200).map(|n| (format!("{n:03}"), Count(24)));
    assert_eq!(catalog.list("").await.unwrap(), Vec::from_iter(wanted));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_replaces_a_dead_voter() {
    let mut cluster = Cluster::start(5).await;
    cluster.add().await;
    assert_eq!(increment(&cluster.catalog(), "n").await, Ok(1));
    cluster.stop(0).await;
    cluster.wait_for_voters(&[1, 2, 3, 4, 5]).await;
    cluster.stop(1).await;
    cluster.stop(2).await;
    assert_eq!(increment(&cluster.catalog(), "n").await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_outlives_all_of_its_seeds() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    for old in 0..3 {
        assert_eq!(increment(&catalog, "n").await, Ok(old as u64 + 1));
        cluster.add().await;
        catalog.delete::<Node>(&cluster.peer(old).name).await.unwrap();
        cluster.wait_for_voters(&[old + 1, old + 2, old + 3]).await;
        cluster.stop(old).await;
    }
    cluster.stop(cluster.leader().await).await;
    assert_eq!(increment(&catalog, "n").await, Ok(4));
    let restarted = catalog::Catalog::connect(cluster.endpoint("again"), cluster.seeds());
    assert_eq!(increment(&restarted, "n").await, Ok(5));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "fills the temporary folder's file system; scripts/test-full-disk.sh runs it"]
async fn a_full_disk_still_takes_deletions_and_recovers() {
    let disk = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    assert!(
        disk.f_blocks * disk.f_frsize <= 64 << 20,
        "set TMPDIR to a file system of 64 MiB or less"
    );
    let mut cluster = Cluster::start(1).await;
    let catalog = cluster.catalog();
    let text = crate::Text("x".repeat(1000));
    for n in 0..300 {
        catalog.put(&n.to_string(), &text).await.unwrap();
    }
    let mut filler = tempfile::tempfile().unwrap();
    let mut fill = || while std::io::Write::write_all(&mut filler, &[1; 4096]).is_ok() {};
    fill();
    cluster.restart(0).await;
    for n in 0..300 {
        fill();
        catalog.delete::<crate::Text>(&n.to_string()).await.unwrap();
    }

    let (writer, large) = (catalog.clone(), crate::Text("y".repeat(4 << 20)));
    let writing = tokio::spawn(async move { writer.put("large", &large).await });
    let reserve = cluster.data_dir(0).join("reserve");
    while fs::metadata(&reserve).unwrap().len() > 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(!writing.is_finished());
    drop(filler);
    assert_eq!(writing.await.unwrap(), Ok(()));
    cluster.restart(0).await;
    assert_eq!(catalog.list::<crate::Text>("").await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_voter_starts_only_on_its_latest_disk() {
    let mut cluster = Cluster::start(1).await;
    let (catalog, dir) = (cluster.catalog(), cluster.data_dir(0));
    let mut disks = Vec::new();
    for _ in 0..2 {
        cluster.restart(0).await;
        increment(&catalog, "a").await.unwrap();
        cluster.stop(0).await;
        disks.push(fs::read(database(&cluster, 0)).unwrap());
    }
    fs::write(database(&cluster, 0), &disks[0]).unwrap();
    let (endpoint, router, _) = cluster.listen("catalog0").await;
    let (mark, me, stop) = (dir.with_extension("mark"), cluster.peer(0), Default::default());
    let own = catalog::Catalog::connect(endpoint, cluster.seeds());
    let started = Keeper { me, dir, mark, has_role: true }.run(own, router, stop).await;
    assert!(started.is_err_and(|error| error.to_string().contains("lacks changes")));

    fs::write(database(&cluster, 0), &disks[1]).unwrap();
    cluster.restart(0).await;
    assert_eq!(catalog.get("a").await, Ok(Some(Count(2))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_the_last_release_set_aside_is_taken_back_by_a_voter_with_nothing_better() {
    let mut cluster = Cluster::start(1).await;
    increment(&cluster.catalog(), "a").await.unwrap();
    for aside in ["catalog.unreadable-1", "catalog.unreadable-2"] {
        cluster.stop(0).await;
        fs::rename(database(&cluster, 0), cluster.data_dir(0).join(aside)).unwrap();
        cluster.restart(0).await;
        assert_eq!(cluster.catalog().get("a").await, Ok(Some(Count(1))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_three_voters_go_on_after_a_power_cut_once_the_third_is_given_up() {
    let mut cluster = Cluster::start(3).await;
    let (catalog, lost) = (cluster.catalog(), [cluster.peer(2).name].into());
    increment(&catalog, "n").await.unwrap();
    for node in 0..3 {
        cluster.cut_power(node).await;
    }
    cluster.restart(0).await;
    let survey = survey(&cluster).await;
    assert_eq!(survey.plan(&lost, true).unwrap(), Plan::Elect);
    assert!(
        matches!(survey.plan(&lost, false), Err(SurveyError::Silent(it)) if it == ["catalog1"])
    );
    survey.give_up(&lost).await.unwrap();
    // It has the word from the other.
    cluster.restart(1).await;
    assert_eq!(increment(&catalog, "n").await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_of_three_down_a_restarted_voter_goes_on_only_if_it_has_forgotten_nothing() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    let files =
        [cluster.data_dir(1).join("catalog.redb"), cluster.data_dir(1).with_extension("mark")];
    cluster.stop(2).await;
    cluster.stop(1).await;
    let old = files.each_ref().map(|file| fs::read(file).unwrap());
    cluster.restart(1).await;
    assert_eq!(increment(&catalog, "n").await, Ok(1));

    cluster.stop(0).await;
    cluster.stop(1).await;
    files.iter().zip(old).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    // Twice, since the first start writes a memo that the old disk does match.
    for node in [1, 1, 2] {
        cluster.restart(node).await;
    }
    let answer = tokio::time::timeout(Duration::from_secs(6), catalog.get::<Count>("n")).await;
    assert!(answer.is_err(), "a majority that lacks the commit answered {answer:?}");
    cluster.restart(0).await;
    assert_eq!(increment(&catalog, "n").await, Ok(2));
}

async fn survey(cluster: &Cluster) -> Survey {
    Survey::take(&cluster.endpoint("operator"), cluster.seeds(), Vec::new(), None).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_and_an_old_one_do_not_elect_a_lagging_voter() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    cluster.stop(2).await;
    let old = fs::read(database(&cluster, 2)).unwrap();
    cluster.restart(2).await;
    let up = cluster.peer(2).name;
    catalog.members().wait_for(|members| members.is_up(&up)).await.unwrap();
    while !catalog.unready_voters().await.unwrap().is_empty() {}
    cluster.stop(1).await;
    assert_eq!(increment(&catalog, "n").await, Ok(1));
    cluster.stop(2).await;
    let latest = fs::read(database(&cluster, 2)).unwrap();
    fs::write(database(&cluster, 2), old).unwrap();
    cluster.wipe(0).await;
    for node in 0..3 {
        cluster.restart(node).await;
    }
    let answer = tokio::time::timeout(Duration::from_secs(4), catalog.get::<Count>("n")).await;
    assert!(answer.is_err(), "voters that lack the commit answered {answer:?}");
    assert_eq!(survey(&cluster).await.plan(&[].into(), true).unwrap(), Plan::NewEpoch);

    cluster.stop(2).await;
    fs::write(database(&cluster, 2), latest).unwrap();
    cluster.restart(2).await;
    assert_eq!(increment(&catalog, "n").await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_voters_log_gives_every_record_without_a_leader() {
    let mut cluster = Cluster::start(3).await;
    let (catalog, large) = (cluster.catalog(), crate::Text("x".repeat(3 << 20)));
    for key in ["a", "b", "c", "d"] {
        catalog.put(key, &large).await.unwrap();
    }
    catalog.delete::<crate::Text>("a").await.unwrap();
    let (last, backup) = (cluster.leader().await, catalog.backup().await.unwrap());
    for node in 0..3 {
        cluster.stop(node).await;
    }
    cluster.restart(last).await;
    let lost = (0..3).filter(|&node| node != last).map(|node| cluster.peer(node).name).collect();
    let survey = survey(&cluster).await;
    assert_eq!(survey.plan(&lost, true).unwrap(), Plan::NewEpoch);
    let records = survey.records().await.unwrap();
    assert_eq!(records.differences(&backup), [].into());
    assert_eq!(records.differences(&catalog::Dump::new())["text"].len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_awaited_file_is_taken_back_only_if_its_log_is_better() {
    let mut cluster = Cluster::start(1).await;
    let dir = cluster.data_dir(0);
    for (count, older) in [(1, "catalog.redb"), (2, "catalog.unreadable-1")] {
        cluster.stop(0).await;
        let before = fs::read(database(&cluster, 0)).unwrap();
        cluster.restart(0).await;
        increment(&cluster.catalog(), "a").await.unwrap();
        cluster.stop(0).await;
        fs::copy(database(&cluster, 0), dir.join("catalog.unreadable-1")).unwrap();
        fs::write(dir.join(older), before).unwrap();
        fs::write(dir.join("catalog.awaited-1"), "").unwrap();
        cluster.restart(0).await;
        assert_eq!(cluster.catalog().get("a").await, Ok(Some(Count(count))));
    }
}
