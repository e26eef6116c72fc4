//! One failure at a time at each site, cuts of the link, and collection without rest.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Node, Role};
use format::Name;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::world::{Event, Side, Stage};

/// Short and long pauses are equally likely, so that faults meet both races and time-outs.
pub async fn pause(millis_max: u64) {
    let limit = millis_max >> rand::random_range(0..5);
    sleep(Duration::from_millis(rand::random_range(0..=limit))).await;
}

pub async fn healthy(side: &Side) {
    while !disk::journal::health(&side.site).await.is_ok_and(|health| health.healthy) {
        sleep(Duration::from_millis(200)).await;
    }
}

fn names<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Vec<Name> {
    nodes.into_iter().map(|node| node.name.clone()).collect()
}

/// The next failure comes the moment that the site calls itself healthy.
pub async fn fail_nodes(stage: &Stage, side: &Side, calm: &CancellationToken) {
    let (everyone, mut backed_up) = (names(&side.plan.nodes), BTreeSet::new());
    while !calm.is_cancelled() {
        let node = side.plan.nodes.choose(&mut rand::rng()).expect("a site has nodes");
        let name = || node.name.clone();
        match rand::random_range(0..10) {
            0 => {
                stage.note("site restarts", &side.plan.name);
                everyone.iter().for_each(|node| stage.cause(Event::Crash(node.clone())));
                pause(2000).await;
                everyone.iter().for_each(|node| stage.cause(Event::Start(node.clone())));
            }
            1..4 => {
                stage.note("partitions", name());
                let others = [&everyone[..], &["client".parse().unwrap()]].concat();
                stage.cause(Event::Part(vec![name()], others.clone()));
                pause(12_000).await;
                stage.cause(Event::Rejoin(vec![name()], others));
            }
            draw => {
                stage.note(if node.has(Role::Host) { "host crashes" } else { "crashes" }, name());
                stage.cause(Event::Crash(name()));
                if draw >= 8 {
                    stage.note("wipes", name());
                    stage.cause(Event::Wipe(name()));
                } else if backed_up.insert(name()) {
                    stage.cause(Event::BackUp(name()));
                } else {
                    stage.note("roll-backs", name());
                    stage.cause(Event::RollBack(name()));
                }
                pause(8000).await;
                stage.cause(Event::Start(name()));
            }
        }
        // Long enough for the last event to have happened.
        sleep(Duration::from_millis(20)).await;
        healthy(side).await;
        pause(4000).await;
    }
}

pub async fn cut_link(stage: &Stage, east: &Side, west: &Side) {
    let (east, west) = (names(&east.plan.nodes), names(&west.plan.nodes));
    stage.cause(Event::Part(east.clone(), west.clone()));
    pause(30_000).await;
    stage.cause(Event::Rejoin(east, west));
}

pub async fn collect(stage: &Stage, side: &Side, calm: &CancellationToken) {
    while !calm.is_cancelled() {
        if collect::run_cycle(&side.site).await.is_ok() {
            stage.note("collections", ());
        }
        pause(2000).await;
    }
}
