use std::sync::atomic::{AtomicU32, Ordering};

use catalog::testing::Cluster;
use catalog::{Catalog, CatalogError};
use futures::future::join_all;

use crate::{Count, Text, increment, soon};

#[tokio::test(flavor = "multi_thread")]
async fn racing_increments_each_get_their_own_number() {
    let cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    let mut numbers: Vec<u64> =
        join_all((0..40).map(|_| increment(&catalog, "n"))).await.into_iter().flatten().collect();
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(1..=40));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_under_a_listed_prefix_conflicts() {
    let cluster = Cluster::start(1).await;
    let catalog = &cluster.catalog();
    let take_seat = |guest: u64| {
        catalog.transact(move |tx| async move {
            let free = tx.list::<Count>("seat/").await?.len() < 3;
            if free {
                tx.put(&format!("seat/{guest}"), &Count(guest));
            }
            Ok::<_, CatalogError>(free)
        })
    };
    let seated = join_all((0..12).map(take_seat)).await;
    assert_eq!(seated.iter().filter(|seated| **seated == Ok(true)).count(), 3);
    assert_eq!(catalog.list::<Count>("seat/").await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_keep_to_one_revision_and_see_their_own_writes() {
    let cluster = Cluster::start(1).await;
    let (catalog, runs) = (&cluster.catalog(), &AtomicU32::new(0));
    catalog.put("a", &Count(1)).await.unwrap();
    catalog.put("b", &Count(1)).await.unwrap();
    let read = catalog.transact(|tx| async move {
        runs.fetch_add(1, Ordering::Relaxed);
        tx.get::<Count>("a").await?;
        catalog.delete::<Count>("b").await?;
        catalog.put("c", &Count(2)).await?;
        tx.list::<Count>("").await
    });
    assert_eq!(read.await.unwrap(), [("a".into(), Count(1)), ("b".into(), Count(1))]);
    assert_eq!(runs.load(Ordering::Relaxed), 1);

    let refused = catalog.transact(|tx| async move {
        tx.delete::<Count>("a");
        tx.put("d", &Count(3));
        assert_eq!(tx.list("").await?, [("c".into(), Count(2)), ("d".into(), Count(3))]);
        assert_eq!(tx.get_many(&["d", "a", "c"]).await?, [Some(Count(3)), None, Some(Count(2))]);
        Err::<(), _>(CatalogError::Unknown)
    });
    assert_eq!(refused.await, Err(CatalogError::Unknown));
    assert_eq!(catalog.list("").await.unwrap(), [("a".into(), Count(1)), ("c".into(), Count(2))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_larger_than_a_frame_is_listed_and_copied_to_a_new_voter() {
    let mut cluster = Cluster::start(1).await;
    let catalog = cluster.catalog();
    let text = |n: usize| Text(format!("{n:08}").repeat(1 << 17));
    let keys: Vec<String> = (0..45).map(|n| format!("{n:02}")).collect();
    for (n, key) in keys.iter().enumerate() {
        catalog.put(key, &text(n)).await.unwrap();
    }
    let huge = catalog.put("huge", &Text("x".repeat(catalog::CHANGE_BYTES_MAX))).await;
    assert!(matches!(huge, Err(CatalogError::TooLarge { .. })));

    cluster.add().await;
    cluster.wait_for_voters(&[0, 1]).await;
    catalog.delete::<catalog::Node>("catalog0").await.unwrap();
    cluster.wait_for_voters(&[1]).await;
    cluster.stop(0).await;
    let listed = catalog.list::<Text>("").await.unwrap();
    assert!(listed.into_iter().eq(keys.iter().cloned().zip((0..).map(text))));
    let keys = &keys;
    let got = catalog.transact(|tx| async move { tx.get_many::<Text>(keys).await }).await.unwrap();
    assert!(got.into_iter().eq((0..45).map(|n| Some(text(n)))));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_change_survives_its_leader() {
    let mut cluster = Cluster::start(3).await;
    let (catalog, largest) = (cluster.catalog(), Text("x".repeat(catalog::CHANGE_BYTES_MAX - 100)));
    catalog.put("largest", &largest).await.unwrap();
    cluster.stop(cluster.leader().await).await;
    assert!(catalog.get("largest").await.unwrap() == Some(largest));
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_and_waits_follow_changes_through_a_failover() {
    let mut cluster = Cluster::start(3).await;
    let catalog = cluster.catalog();
    catalog.put("x/old", &Count(1)).await.unwrap();
    let reader = Catalog::connect(cluster.endpoint("reader"), cluster.seeds());
    let mut mirror = reader.mirror::<Count>("x/").await;
    assert_eq!(mirror.borrow().get("x/old"), Some(&Count(1)));
    let waiting =
        tokio::spawn(async move { reader.wait::<Count>("x/new", |count| count.is_some()).await });

    catalog.put("x/newer", &Count(2)).await.unwrap();
    catalog.put("y", &Count(3)).await.unwrap();
    cluster.stop(cluster.leader().await).await;
    catalog.delete::<Count>("x/old").await.unwrap();
    catalog.put("x/new", &Count(4)).await.unwrap();

    assert_eq!(soon(waiting).await.unwrap(), Ok(Some(Count(4))));
    let copy = soon(mirror.wait_for(|copy| copy.contains_key("x/new"))).await.unwrap().clone();
    assert_eq!(*copy, [("x/new".into(), Count(4)), ("x/newer".into(), Count(2))].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn joined_reads_are_all_answered_and_none_waits_for_an_unpolled_one() {
    let cluster = Cluster::start(1).await;
    let catalog = &cluster.catalog();
    let fill = catalog.transact(|tx| async move {
        (0..3000).step_by(2).for_each(|number| tx.put(&number.to_string(), &Count(number)));
        Ok::<_, CatalogError>(())
    });
    fill.await.unwrap();
    let read = catalog.transact(|tx| async move {
        // The first read fixes the revision, and all others do wait for it.
        tx.get::<Count>("first").await?;
        let (mut unpolled, mut dropped) =
            (Box::pin(tx.get::<Count>("0")), Box::pin(tx.get::<Count>("2")));
        assert!(
            futures::poll!(&mut unpolled).is_pending() && futures::poll!(&mut dropped).is_pending()
        );
        drop(dropped);
        let get = async |number: u64| tx.get::<Count>(&number.to_string()).await;
        let all = futures::future::try_join_all((0..3000).map(get)).await?;
        assert_eq!(unpolled.await?, Some(Count(0)));
        Ok::<_, CatalogError>(all)
    });
    let expected = (0..3000).map(|number| (number % 2 == 0).then_some(Count(number)));
    assert_eq!(read.await.unwrap(), Vec::from_iter(expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_that_are_left_unpolled_do_not_fill_the_window() {
    let cluster = Cluster::start(1).await;
    let catalog = cluster.catalog();
    let mut left = Vec::from_iter((0..1000).map(|_| Box::pin(catalog.put("n", &Count(0)))));
    for put in &mut left {
        let _ = futures::poll!(put);
    }
    assert_eq!(increment(&catalog, "other").await, Ok(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_list_has_every_change_that_was_confirmed_before_it_was_read() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct NotACount(String);
    impl catalog::Record for NotACount {
        const TABLE: &'static str = "count";
    }

    let cluster = Cluster::start(3).await;
    let catalog = &cluster.catalog();
    let kept = &catalog.kept::<Count>("k/");
    let count = async |writer: u32| {
        let key = format!("k/{writer}");
        for _ in 0..10 {
            let written = increment(catalog, &key).await.unwrap();
            assert_eq!(*kept.now().await.unwrap()[&key], Count(written));
        }
    };
    join_all((0..20).map(count)).await;
    catalog.put("k/0", &NotACount("x".into())).await.unwrap();
    for _ in 0..2 {
        assert!(matches!(kept.now().await, Err(CatalogError::Malformed { .. })));
    }
    catalog.delete::<Count>("k/0").await.unwrap();
    assert_eq!(kept.now().await.unwrap().len(), 19);
}

#[tokio::test(flavor = "multi_thread")]
async fn grouped_transactions_each_apply_once_whatever_the_others_do() {
    let cluster = Cluster::start(3).await;
    let (alone, grouped) = (&cluster.catalog(), &cluster.catalog().grouped());
    let stuck = grouped.transact(|tx| async move {
        tx.get::<Count>("hot").await?;
        std::future::pending::<Result<(), CatalogError>>().await
    });
    let one = |n: u64| async move {
        let key = &format!("own/{n}");
        let refused = grouped.transact(|tx| async move {
            tx.put(key, &Count(9));
            Err::<(), _>(CatalogError::Unavailable)
        });
        assert!(refused.await.is_err());
        match n % 20 {
            0 => increment(alone, "hot").await.ok(),
            1 | 2 => increment(grouped, "hot").await.ok(),
            _ => Some(increment(grouped, key).await.unwrap()).filter(|count| *count != 1),
        }
    };
    let mut numbers = tokio::select! {
        biased;
        _ = stuck => unreachable!(),
        all = soon(join_all((0..400).map(one))) => Vec::from_iter(all.into_iter().flatten()),
    };
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(1..=60));
    let own = alone.list::<Count>("own/").await.unwrap();
    assert!(own.len() == 340 && own.iter().all(|(_, count)| *count == Count(1)));
}
