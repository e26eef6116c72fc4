//! Claims, and the look-ups that travel with them.

use tokio::sync::watch;

use super::*;
use crate::wire::{Ask, AskClaiming, Question};
use crate::{Bid, Holder, Verdict};

const GRANTED: Verdict = Verdict::Granted { again: false };

fn bids(chunks: &[Chunk]) -> Vec<Bid> {
    chunks.iter().map(|chunk| (chunk.id(), None)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_what_the_site_lacks_and_nobody_holds_is_granted() {
    let cluster = Cluster::start(5).await;
    let (site, other, all) = (cluster.client("first"), cluster.client("second"), chunks(1, 90));
    site.put(all[..30].to_vec(), 1).await.unwrap();
    // A claim waits so briefly for its answer that a handshake could use up the time.
    for client in [&site, &other] {
        client.find(&ids(&all)).await.unwrap();
        client.have(&ids(&all), 0).await.unwrap();
    }
    let (held, verdicts) = site.claim_lacking(7, bids(&all[30..60]), 2).await.unwrap();
    assert_eq!(verdicts, [GRANTED; 30]);

    let (_claims, verdicts) = other.claim_lacking(8, bids(&all), 2).await.unwrap();
    let holder = Verdict::Held(Holder { node: "first".parse().unwrap(), flight: 7 });
    assert_eq!(verdicts, [vec![Verdict::Stored; 30], vec![holder; 30], vec![GRANTED; 30]].concat());
    assert_fully_stored(&cluster, &ids(&all[..30]), 2).await;

    held.release().await;
    assert_eq!(other.claim(9, bids(&all[30..60])).await.1, [GRANTED; 30]);
}

/// The look-up is answered, then another fetch comes and goes, and only then the claim arrives.
#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_stored_between_the_look_up_and_the_claim_is_not_granted() {
    let cluster = Cluster::start(3).await;
    let (quick, slow, wanted) = (cluster.client("quick"), cluster.client("slow"), chunks(1, 1));
    let (looked, open) = (watch::Sender::new(0), watch::Sender::new(false));
    for node in cluster.running() {
        let (storage, looked, open) = (node.storage.clone(), looked.clone(), open.clone());
        let also = (storage.clone(), looked.clone());
        node.router.handle(move |call: rpc::Call, AskClaiming(mut ask)| {
            let (storage, looked, mut open) = (storage.clone(), looked.clone(), open.subscribe());
            async move {
                if call.caller.as_str() != "slow" || *open.borrow() {
                    return storage.answer(call, ask).await;
                }
                let look = Ask {
                    questions: ask.questions.split_off(1),
                    rounds: vec![],
                    copied: vec![],
                    ..ask
                };
                looked.send_modify(|count| *count += look.questions.len());
                let (_, stale) = storage.clone().answer(call.clone(), look).await;
                open.wait_for(|&open| open).await.unwrap();
                let (version, mut answers) = storage.answer(call, ask).await;
                answers.extend(stale);
                (version, answers)
            }
        });
        node.router.handle(move |call, ask: Ask| {
            let (storage, looked) = also.clone();
            async move {
                let is_look = matches!(ask.questions[0].1, Question::Have(_));
                let reply = storage.answer(call, ask).await;
                looked.send_modify(|count| *count += usize::from(is_look));
                reply
            }
        });
    }
    let rival = async {
        looked.subscribe().wait_for(|&count| count >= 2).await.unwrap();
        let (claims, verdicts) = quick.claim(1, bids(&wanted)).await;
        assert_eq!(verdicts, [GRANTED]);
        quick.put(wanted.clone(), 1).await.unwrap();
        claims.release().await;
        open.send_replace(true);
    };
    let (claimed, ()) = tokio::join!(slow.claim_lacking(2, bids(&wanted), 1), rival);
    assert_eq!(claimed.unwrap().1, [Verdict::Stored]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_node_leaves_stored_chunks_found_and_the_rest_granted() {
    let mut cluster = Cluster::start(3).await;
    let (site, all) = (cluster.site(), chunks(1, 60));
    site.put(all[..30].to_vec(), 1).await.unwrap();
    cluster.settled().await;
    cluster.stop(1).await;
    let (_claims, verdicts) = site.claim_lacking(1, bids(&all), 1).await.unwrap();
    assert_eq!(verdicts, [vec![Verdict::Stored; 30], vec![GRANTED; 30]].concat());
}

/// The node stays up in the catalog, as a paused one does for some seconds.
#[tokio::test(flavor = "multi_thread")]
async fn claims_move_on_from_a_node_that_answers_nothing() {
    let cluster = Cluster::start(3).await;
    cluster.node(1).router.handle(|_, _: AskClaiming| std::future::pending());
    let (first, second) = (cluster.client("first"), cluster.client("second"));
    let (unanswered, wanted) = (chunks(1, 60), chunks(2, 60));
    for site in [&first, &second] {
        site.layout().await.unwrap();
        // The second is asked after the first has waited for all of its time.
        for _ in 0..2 {
            site.claim(1, bids(&unanswered)).await;
        }
    }
    let (_held, verdicts) = first.claim(2, bids(&wanted)).await;
    assert_eq!(verdicts, [GRANTED; 60]);
    let holder = Verdict::Held(Holder { node: "first".parse().unwrap(), flight: 2 });
    assert_eq!(second.claim(3, bids(&wanted)).await.1, vec![holder; 60]);
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_is_granted_no_stored_chunk_though_its_keeper_was_away_for_the_write() {
    let mut cluster = Cluster::start(3).await;
    let (site, all) = (cluster.site().bulk(), chunks(1, 90));
    site.put(all[..30].to_vec(), 1).await.unwrap();
    cluster.settled().await;
    let (claims, verdicts) = site.claim_lacking(1, bids(&all[..60]), 2).await.unwrap();
    assert_eq!(verdicts, [vec![Verdict::Stored; 30], vec![GRANTED; 30]].concat());
    claims.release().await;
    assert_fully_stored(&cluster, &ids(&all[..30]), 2).await;

    cluster.stop(1).await;
    site.put(all[60..].to_vec(), 1).await.unwrap();
    cluster.restart(1).await;
    let (_claims, verdicts) = site.claim_lacking(2, bids(&all[60..]), 1).await.unwrap();
    assert_eq!(verdicts, vec![Verdict::Stored; 30]);
}
