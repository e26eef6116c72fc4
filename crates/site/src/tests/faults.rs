use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use format::Packed;
use tokio::sync::watch;
use tree::{ChunkSource, ReadError, WriteError};

use super::*;
use crate::State;
use crate::proof::hearing::Word;
use crate::testing::Options;
use crate::wire::{Answer, Ask, Fetch, Question};

/// Node 0 acknowledges, is wiped, and catches up before the write reaches anyone else. Its
/// acknowledgement and node 1's must not add up, for only node 1 has the chunk.
#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledgement_from_before_a_wipe_does_not_count() {
    let mut cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site(), chunks(1, 1));
    site.put(chunks(2, 100), 1).await.unwrap();
    cluster.settled().await;

    let gates = [watch::channel(false), watch::channel(false)];
    for (node, (_, gate)) in [1, 2].map(|index| cluster.node(index)).into_iter().zip(&gates) {
        let (storage, gate) = (node.storage.clone(), gate.clone());
        node.router.handle(move |call, ask: Ask| {
            let (storage, mut gate) = (storage.clone(), gate.clone());
            async move {
                let _ = gate.wait_for(|&open| open).await;
                storage.answer(call, ask).await
            }
        });
        // With offers refused, only the writer can put the chunk on a second node.
        node.router.handle(|_, _: crate::wire::Offer| async { Err("refused".to_owned()) });
    }
    cluster.options.hook = Arc::new(|node| {
        node.router.handle(|_, _: crate::wire::Offer| async { Err("refused".to_owned()) });
    });
    let has = |cluster: &Cluster, node| {
        cluster.node(node).storage.store().entries(&ids(&stored)).unwrap()[0].is_some()
    };

    let put = tokio::spawn({
        let (site, stored) = (site.clone(), stored.clone());
        async move { site.put(stored, 1).await }
    });
    eventually("node 0 has the chunk", async || has(&cluster, 0)).await;
    // Queued behind the first, so its acknowledgement has been sent by the time that this one is stored.
    site.with_patience(Duration::from_millis(200)).put(chunks(3, 1), 1).await.unwrap_err();
    cluster.wipe(0).await;
    cluster.restart(0).await;
    eventually("node 0 has caught up", async || cluster.node(0).storage.caught_up()).await;
    assert!(!has(&cluster, 0));

    gates[0].0.send_replace(true);
    put.await.unwrap().unwrap();
    assert!(has(&cluster, 0) && has(&cluster, 1) && !has(&cluster, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_cannot_deny_a_chunk_until_it_has_caught_up() {
    let mut cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site().with_patience(SHORT_PATIENCE), chunks(1, 50));
    site.open_hold("writer", crate::Hold::TRANSFER).await.unwrap();
    cluster.stop(2).await;
    cluster.site().put(stored.clone(), 1).await.unwrap();
    cluster.stop(1).await;
    cluster.wipe(0).await;
    cluster.restart(0).await;
    cluster.restart(2).await;

    // Only node 1 has them, and it is down.
    assert!(matches!(site.holds(&ids(&stored)).await, Err(WriteError::Unavailable(_))));
    for found in [site.look_up(&ids(&stored)).await, site.look_up_sent(&ids(&stored)).await] {
        let names_it = |found: &crate::Lookup| matches!(found, crate::Lookup::Unknown(nodes) if nodes.0.contains_key(&cluster.name(1)));
        assert!(found.unwrap().iter().all(names_it));
    }
    let Err(ReadError::Unavailable(cause)) = site.search(&ids(&stored)).await else {
        panic!("the read was answered")
    };
    assert!(cause.contains("node1") && cause.contains("node0: it is catching up"), "{cause}");
    assert_eq!(site.health().await.unwrap().state, State::AtRisk);

    cluster.restart(1).await;
    assert_eq!(cluster.site().get(&ids(&stored)).await.unwrap(), stored);
    assert_fully_stored(&cluster, &ids(&stored), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolled_back_node_regains_chunks_and_stamps() {
    let mut cluster = Cluster::start(4).await;
    let (site, old, new) = (cluster.site(), chunks(1, 500), chunks(2, 6000));
    site.put(old.clone(), 1).await.unwrap();
    let backup = Backup::take(&mut cluster, 0).await;
    site.put(new.clone(), 7).await.unwrap();
    assert_eq!(site.have(&ids(&old), 7).await.unwrap(), [true; 500]);
    cluster.settled().await;
    let standing = cluster.node(0).storage.standing().unwrap();

    backup.roll_back(&mut cluster, 0).await;
    cluster.restart(0).await;
    assert_fully_stored(&cluster, &ids(&[old, new].concat()), 7).await;
    assert_ne!(cluster.node(0).storage.standing().unwrap(), standing);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_site_restarts_with_one_node_missing() {
    let mut cluster = Cluster::start(4).await;
    let (site, before, after) = (cluster.site(), chunks(1, 500), chunks(2, 500));
    site.put(before.clone(), 1).await.unwrap();
    for node in 0..4 {
        cluster.stop(node).await;
    }
    cluster.catalog_mut().restart(0).await;
    for node in 1..4 {
        cluster.restart(node).await;
    }
    assert_eq!(site.get(&ids(&before)).await.unwrap(), before);
    assert_eq!(site.have(&ids(&after), 1).await.unwrap(), [false; 500]);
    site.put(after.clone(), 1).await.unwrap();
    eventually("the site is only degraded", async || {
        site.health().await.unwrap().state == State::Degraded
    })
    .await;

    cluster.restart(0).await;
    assert_fully_stored(&cluster, &ids(&[before, after].concat()), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_writes_go_on_without_the_catalog() {
    let mut cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site(), chunks(1, 200));
    site.put(stored[..100].to_vec(), 1).await.unwrap();
    cluster.catalog_mut().stop(0).await;
    cluster.stop(0).await;
    site.put(stored[100..].to_vec(), 1).await.unwrap();
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_node_holds_up_nobody_and_gets_its_copies_later() {
    let mut cluster = Cluster::start(3).await;
    // More than a client queues for one node, so some third copies are left to repair.
    let (site, stored) = (cluster.site(), chunks(1, 4000));
    let shed = crate::metrics::METRICS.shed.get();
    cluster.pause(1).await;
    for part in stored.chunks(100) {
        site.put(part.to_vec(), 1).await.unwrap();
    }
    assert!(crate::metrics::METRICS.shed.get() > shed);
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
    assert_eq!(site.find(&ids(&chunks(2, 20))).await.unwrap(), vec![None; 20]);
    assert!(!site.health().await.unwrap().healthy);
    cluster.resume(1);
    assert_fully_stored(&cluster, &ids(&stored), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_refused_with_two_owners_down() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop(0).await;
    cluster.pause(1).await;
    let refused = cluster.site().with_patience(SHORT_PATIENCE).put(chunks(1, 1), 1).await;
    let Err(WriteError::Unavailable(cause)) = refused else { panic!("one copy confirmed a write") };
    assert!(
        cause.contains("node0") && cause.contains("node1") && !cause.contains("node2"),
        "{cause}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_packs_are_never_served_and_are_repaired() {
    let cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site(), chunks(1, 600));
    site.put(stored.clone(), 3).await.unwrap();
    cluster.settled().await;
    let damage = |node, shift: u64| {
        let largest = files(&cluster.dir(node))
            .into_iter()
            .filter(|path| path.to_string_lossy().contains("pack"));
        let path = largest.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let file = std::fs::File::options().write(true).open(path).unwrap();
        (1..20).for_each(|at| file.write_all_at(&[0xA5; 3000], at * 200_000 + shift).unwrap());
    };

    damage(0, 0);
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
    // Hedged reads may have met all of that damage, and had it repaired already.
    damage(0, 100_000);
    let counted = site.copies(&ids(&stored)).await.unwrap();
    assert!(counted.contains(&2) && counted.iter().all(|&copies| copies >= 2));
    assert_fully_stored(&cluster, &ids(&stored), 3).await;

    damage(1, 0);
    assert!(cluster.node(1).storage.store().scrub().unwrap() > 0);
    assert_fully_stored(&cluster, &ids(&stored), 3).await;
    assert_eq!(site.copies(&ids(&stored)).await.unwrap(), [3; 600]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_with_no_copy_left_is_reported_until_it_is_stored_again() {
    let cluster = Cluster::start(1).await;
    let (site, stored) = (cluster.site(), chunks(1, 5));
    site.put(stored.clone(), 1).await.unwrap();
    cluster.node(0).storage.store().discard(&ids(&stored[..1])).unwrap();
    eventually("the loss is reported", async || {
        site.health().await.unwrap().state == State::AtRisk
    })
    .await;
    assert_eq!(site.have(&ids(&stored[..2]), 1).await.unwrap(), [false, true]);
    site.put(stored.clone(), 1).await.unwrap();
    assert_fully_stored(&cluster, &ids(&stored), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_refuses_writes_by_name_and_still_serves() {
    let store = store::Options { capacity_bytes: Some(24 << 20), ..store::Options::default() };
    let cluster = Cluster::with_options(3, Options { store, ..Options::default() }).await;
    let (site, mut stored) = (cluster.site(), Vec::new());
    let roomy = async || site.room().await.is_some_and(|room| (8 << 20..=24 << 20).contains(&room));
    eventually("the site reports its room", roomy).await;
    let refusal = loop {
        let batch = chunks(stored.len() as u64, 100);
        match site.put(batch.clone(), 1).await {
            Ok(()) => stored.extend(batch),
            Err(error) => break error,
        }
    };
    assert!(matches!(&refusal, WriteError::Full(nodes) if nodes.contains("node")), "{refusal}");
    // A `spawn` shows that the future can be sent between threads.
    let room = async || {
        tokio::spawn({
            let site = site.clone();
            async move { site.room().await }
        })
        .await
        .unwrap()
    };
    eventually("the site reports no room", async || {
        room().await.is_some_and(|room| room < 2 << 20)
    })
    .await;
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
    assert!(site.have(&ids(&stored), 2).await.unwrap().iter().all(|&have| have));
    let health = site.health().await.unwrap();
    assert!(
        health.state != State::Ok && health.problems.iter().any(|problem| problem.contains("full")),
        "{health:?}"
    );
}

/// Empty, short, zeroed, or another chunk's bytes.
fn lie(turn: usize, truth: &Packed) -> Packed {
    Packed::from_bytes(match turn % 4 {
        0 => Bytes::new(),
        1 => truth.bytes().slice(..truth.bytes().len() - 1),
        2 => vec![0; truth.bytes().len()].into(),
        _ => chunks(999, 1)[0].pack().bytes().clone(),
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_bytes_from_a_peer_reach_neither_readers_nor_other_nodes() {
    let mut cluster = Cluster::start(3).await;
    let (site, stored) = (cluster.site(), chunks(1, 400));
    site.put(stored.clone(), 1).await.unwrap();
    cluster.settled().await;

    let (lies, liar) = (Arc::new(AtomicUsize::new(0)), cluster.node(0));
    let (storage, told) = (liar.storage.clone(), Arc::clone(&lies));
    liar.router.handle(move |call, ask: Ask| {
        let (storage, told) = (storage.clone(), Arc::clone(&told));
        async move {
            let reading = matches!(ask.questions[0].1, Question::Read);
            let (version, mut answers) = storage.answer(call, ask).await;
            for answer in &mut answers {
                if let Answer::Bytes(truth) = answer {
                    *truth = lie(told.fetch_add(1, Ordering::Relaxed), truth);
                }
            }
            if reading && answers.len() % 5 == 0 {
                answers.pop();
            }
            (version, answers)
        }
    });
    let (storage, told) = (liar.storage.clone(), Arc::clone(&lies));
    liar.router.handle(move |_, Fetch(ids)| {
        let copies = storage
            .store()
            .entries(&ids)
            .unwrap()
            .into_iter()
            .zip(storage.store().get(&ids).unwrap());
        let forge = |(entry, truth)| (entry, lie(told.fetch_add(1, Ordering::Relaxed), &truth));
        std::future::ready(Ok(copies
            .filter_map(|(entry, truth)| entry.zip(truth))
            .map(forge)
            .collect()))
    });
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
    assert!(lies.load(Ordering::Relaxed) >= 4);

    // With the only honest copy away, the wiped node hears from the liar alone.
    cluster.stop(2).await;
    cluster.wipe(1).await;
    let told = lies.load(Ordering::Relaxed);
    cluster.restart(1).await;
    eventually("the wiped node has been lied to", async || {
        lies.load(Ordering::Relaxed) > told + 400
    })
    .await;
    assert!(site.with_patience(SHORT_PATIENCE).get(&ids(&stored)).await.is_err());
    assert_eq!(cluster.node(1).storage.store().usage().chunks, 0);

    cluster.restart(2).await;
    assert_fully_stored(&cluster, &ids(&stored), 1).await;
    let copies = cluster.node(1).storage.store().get(&ids(&stored)).unwrap();
    assert!(stored.iter().zip(copies).all(|(chunk, copy)| copy.unwrap().open(chunk.id()).is_ok()));
}

async fn loss(site: &crate::Site) -> crate::Loss {
    site.catalog().get(crate::Loss::KEY).await.unwrap().unwrap_or_default()
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_that_restart_together_void_every_seal_and_one_alone_does_not() {
    let mut cluster = Cluster::start(4).await;
    let site = cluster.site();
    let hold = site.open_hold("import", "import").await.unwrap();
    site.put(chunks(1, 100), hold.floor).await.unwrap();
    cluster.settled().await;
    cluster.stop(0).await;
    cluster.restart(0).await;
    cluster.settled().await;
    assert_eq!(loss(&site).await.floor, 0);

    for node in 0..3 {
        cluster.stop(node).await;
    }
    for node in 0..3 {
        cluster.restart(node).await;
    }
    cluster.settled().await;
    let voided = loss(&site).await;
    assert!(voided.floor > hold.floor && voided.surveyed < voided.floor, "{voided:?}");
    assert!(voided.is_precaution());
}

#[tokio::test(flavor = "multi_thread")]
async fn two_owners_that_are_removed_one_after_the_other_are_a_loss() {
    let mut cluster = Cluster::start(5).await;
    let site = cluster.site();
    let hold = site.open_hold("import", "import").await.unwrap();
    cluster.stop(3).await;
    cluster.stop(4).await;
    site.remove(&cluster.name(3), true, &[]).await.unwrap();
    eventually("the layout has dropped it", async || {
        site.fresh_layout().await.unwrap().unwrap().position(&cluster.name(3)).is_none()
    })
    .await;
    assert_eq!(loss(&site).await.floor, 0);
    site.remove(&cluster.name(4), true, &[]).await.unwrap();
    assert!(loss(&site).await.floor > hold.floor);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_chunk_that_nothing_needs_leaves_the_site_healthy() {
    let cluster = Cluster::start(1).await;
    let (site, stored) = (cluster.site(), chunks(1, 5));
    site.put(stored.clone(), 1).await.unwrap();
    cluster.node(0).storage.store().discard(&ids(&stored[..1])).unwrap();
    eventually("the loss", async || site.health().await.unwrap().state == State::AtRisk).await;
    let found = loss(&site).await;
    site.catalog()
        .put(crate::Loss::KEY, &crate::Loss { surveyed: found.floor, ..found })
        .await
        .unwrap();
    assert_eq!(site.health().await.unwrap().state, State::Ok);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stray_goes_once_its_owners_have_it_although_they_have_no_room_for_others() {
    let cluster = Cluster::start(4).await;
    let (site, stored) = (cluster.site(), chunks(1, 800));
    let layout = site.layout().await.unwrap();
    let is_stray = |chunk: &Chunk| {
        layout.holders(Partition::of(chunk.id())).all(|owner| *owner != cluster.name(3))
    };
    let strays = Vec::from_iter(stored.into_iter().filter(is_stray));
    let (held, lacked) = strays.split_at(strays.len() / 2);
    site.put(held.to_vec(), 1).await.unwrap();
    cluster.settled().await;
    cluster.node(0).router.handle(|_, _: crate::wire::Offer| async { Err("full".to_owned()) });

    let questions = strays.iter().map(|chunk| (chunk.id(), Question::Put(1, chunk.pack())));
    let ask = Ask { questions: questions.collect(), ..Ask::default() };
    site.endpoint().call(&cluster.peer(3), &ask, Duration::from_secs(60)).await.unwrap();
    let here = |chunks| cluster.node(3).storage.store().entries(&ids(chunks)).unwrap();
    eventually("its room is back", async || here(held).iter().all(Option::is_none)).await;
    assert!(here(lacked).iter().all(Option::is_some));
}

#[tokio::test]
async fn a_node_stands_by_nothing_once_its_list_of_losses_has_overflowed() {
    let cluster = Cluster::start(2).await;
    let denied = chunks(1, 1)[0].id();
    let too_many = (0..=1u32 << 16).map(|n| Fingerprint::of_data(&n.to_le_bytes()));
    // The store's list, and then the node's own.
    for (node, (lost, overflowed)) in
        cluster.running().zip([(Vec::new(), true), (too_many.collect(), false)])
    {
        assert_eq!(node.storage.word(denied), Word::NeverHad);
        node.storage.note_damage(lost, overflowed);
        assert_eq!(node.storage.word(denied), Word::Lacks);
        eventually("it has caught up", async || node.storage.caught_up()).await;
        assert_eq!(node.storage.word(denied), Word::Lacks);
    }
}

#[tokio::test]
async fn a_node_stands_by_nothing_until_the_catalog_knows_of_its_start() {
    let (mut cluster, denied) = (Cluster::start(4).await, chunks(1, 1)[0].id());
    cluster.catalog_mut().stop(0).await;
    cluster.wipe(0).await;
    cluster.restart(0).await;
    assert_eq!(cluster.node(0).storage.word(denied), Word::Lacks);
    assert_eq!(cluster.node(1).storage.word(denied), Word::NeverHad);
}
