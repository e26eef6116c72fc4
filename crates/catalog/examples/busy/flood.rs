//! Transactions that begin on a schedule, however many are waiting already.

use std::time::{Duration, Instant};

use catalog::{Priority, Role};
use futures::future::join_all;
use tokio::time::sleep;

use crate::site::{HOSTS, Site};

/// Longer than a request waits, so that requests expire.
const FLOOD_SECONDS: f64 = 30.0;
const CALM_SECONDS: f64 = 15.0;
/// As shares of the peak.
const FLOOD_LOAD: f64 = 3.0;
const CALM_LOAD: f64 = 0.3;
/// Of each thousand, two are a guest's and 300 are in the background.
const MIX: [(usize, Priority); 2] = [(2, Priority::Guest), (302, Priority::Background)];

/// Times are in seconds from the flood's start.
struct Call {
    priority: Priority,
    began: f64,
    ended: f64,
    is_done: bool,
}

async fn offer(site: &'static Site, host: usize, rate: f64, start: Instant) -> Vec<Call> {
    let (now, mut calls) = (move || start.elapsed().as_secs_f64(), Vec::new());
    while now() < FLOOD_SECONDS + CALM_SECONDS {
        let (began, flooded) = (now(), now().min(FLOOD_SECONDS));
        let due = rate * (FLOOD_LOAD * flooded + CALM_LOAD * (began - flooded));
        for _ in calls.len()..due as usize {
            let drawn = rand::random_range(0..1000);
            let priority = MIX.iter().find(|it| drawn < it.0).map_or(Priority::Ordinary, |it| it.1);
            calls.push(tokio::spawn(async move {
                let is_done = Box::pin(site.small(&site.host(host).with_priority(priority))).await;
                Call { priority, began, ended: now(), is_done }
            }));
        }
        sleep(Duration::from_millis(2)).await;
    }
    join_all(calls).await.into_iter().map(Result::unwrap).collect()
}

pub async fn run(site: &'static Site, peak: f64) {
    let (start, term, mut members) = (Instant::now(), site.host(0).term(), site.host(0).members());
    let down = tokio::spawn(async move {
        drop(members.wait_for(|all| all.up_with_role(Role::Host).count() < HOSTS).await);
    });
    let hosts = (0..HOSTS).map(|host| tokio::spawn(offer(site, host, peak / HOSTS as f64, start)));
    let calls = Vec::from_iter(join_all(hosts).await.into_iter().flat_map(Result::unwrap));
    let done = || calls.iter().filter(|call| call.is_done && call.ended < FLOOD_SECONDS);

    let share = |fifth| done().filter(|call| (call.ended / 5.0) as usize == fifth).count() as f64;
    let shares = (0..6).map(|fifth| (100.0 * share(fifth) / 5.0 / peak) as u32);
    println!("flood: useful work in each 5 s, % of the peak: {:?}", Vec::from_iter(shares));
    for priority in [Priority::Guest, Priority::Ordinary, Priority::Background] {
        let own = || calls.iter().filter(|it| it.priority == priority && it.began < FLOOD_SECONDS);
        let mut times = Vec::from_iter(own().map(|call| call.ended - call.began));
        times.sort_by(f64::total_cmp);
        let (all, done) = (times.len(), own().filter(|call| call.is_done).count());
        let (median, p99) = (times[all / 2], times[all * 99 / 100]);
        let is_slow = |second: &usize| {
            let is_then = |call: &&Call| call.began as usize == FLOOD_SECONDS as usize + second;
            let then = || calls.iter().filter(is_then).filter(|it| it.priority == priority);
            20 * then().filter(|it| !it.is_done || it.ended - it.began > 0.5).count()
                > then().count()
        };
        let recovered = (0..CALM_SECONDS as usize).rfind(is_slow).map_or(0, |second| second + 1);
        print!("  {priority:?}: {done} of {all} done, median {median:.3} s, p99 {p99:.3} s; ");
        println!("over 5% took 0.5 s for {recovered} s of the calm");
    }
    let flooded = calls.iter().filter(|call| call.began < FLOOD_SECONDS);
    let drained = flooded.map(|call| call.ended - FLOOD_SECONDS).fold(0.0, f64::max);
    println!("  the backlog is gone after {drained:.0} s");
    println!(
        "  elections: {}, a host shown down: {}",
        site.host(0).term() - term,
        down.is_finished()
    );
}
