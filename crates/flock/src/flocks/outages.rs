//! The paired sites that this node cannot call. One prober watches each, and wakes the jobs that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use link::PairedSite;
use parking_lot::Mutex;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::{Flocks, Result};

const PROBE_PAUSE: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Parked jobs take turns, this far apart, to see whether they still need the site.
const LOOK_PAUSE: Duration = Duration::from_millis(200);
/// The same, while more than [`FEW_PARKED`] wait.
const LONG_LOOK_PAUSE: Duration = Duration::from_secs(1);
const FEW_PARKED: usize = 100;
const ANSWER_AGE_MAX: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Probe;

rpc::method!(Probe, "flock.probe.v1" -> Result<()>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, Probe| async move {
        flocks.caller(&call).await.map(drop)
    });
}

#[derive(Default)]
pub struct Outages {
    silent: Mutex<BTreeSet<Name>>,
    /// Those of them that have no prober yet.
    unprobed: watch::Sender<Vec<Name>>,
    /// Rises whenever a call that failed may fare differently.
    news: watch::Sender<u64>,
    looks: tokio::sync::Mutex<()>,
    /// When each site last answered this node.
    answered: Mutex<BTreeMap<Name, Instant>>,
}

impl Outages {
    /// For a call that has failed.
    pub fn note(&self, site: &Name) {
        if self.silent.lock().insert(site.clone()) {
            self.unprobed.send_modify(|sites| sites.push(site.clone()));
        }
    }

    pub fn note_answer(&self, site: &Name) {
        self.answered.lock().insert(site.clone(), Instant::now());
    }

    pub fn has_just_answered(&self, site: &Name) -> bool {
        let is_recent = |time: &Instant| time.elapsed() < ANSWER_AGE_MAX;
        self.answered.lock().get(site).is_some_and(is_recent) && !self.includes(site)
    }

    pub fn includes(&self, site: &Name) -> bool {
        self.silent.lock().contains(site)
    }

    /// Take it before a call, for [`Self::park`].
    pub fn mark(&self) -> u64 {
        *self.news.borrow()
    }

    /// Waits for news since `mark`, or for the caller's turn to look for itself.
    pub async fn park(&self, mark: u64) {
        if self.silent.lock().is_empty() {
            return;
        }
        let mut news = self.news.subscribe();
        let look = async {
            let _turn = self.looks.lock().await;
            let are_few = self.news.receiver_count() <= FEW_PARKED;
            sleep(if are_few { LOOK_PAUSE } else { LONG_LOOK_PAUSE }).await;
        };
        tokio::select! {
            biased;
            _ = news.wait_for(|now| *now != mark) => {}
            () = look => {}
        }
    }

    fn wake(&self) {
        self.news.send_modify(|news| *news += 1);
    }
}

impl Flocks {
    /// Whether a link node of `site` answers, and its catalog does.
    pub(crate) async fn is_answered_by(&self, site: &Name) -> bool {
        matches!(self.link.call(site, &Probe, PROBE_TIMEOUT).await, Ok(Ok(())))
    }
}

pub async fn run(flocks: Flocks) {
    let (mut unprobed, mut probers) = (flocks.outages.unprobed.subscribe(), JoinSet::new());
    while unprobed.wait_for(|sites| !sites.is_empty()).await.is_ok() {
        while probers.try_join_next().is_some() {}
        for site in flocks.outages.unprobed.send_replace(Vec::new()) {
            probers.spawn(probe(flocks.clone(), site));
        }
    }
}

/// Ends once the site answers or is unpaired.
async fn probe(flocks: Flocks, site: Name) {
    let mut known = None;
    while flocks.link.call(&site, &Probe, PROBE_TIMEOUT).await.is_err() {
        if let Ok(paired) = flocks.catalog().list::<PairedSite>("").await {
            let paired = Vec::from_iter(paired.into_iter().map(|(_, it)| it.name));
            if !paired.contains(&site) {
                break;
            }
            // A promotion has a new site to tell.
            if known.replace(paired.clone()).is_some_and(|known| known != paired) {
                flocks.outages.wake();
            }
        }
        sleep(PROBE_PAUSE).await;
    }
    flocks.outages.silent.lock().remove(&site);
    flocks.outages.wake();
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use tokio::time::Instant;

    use super::*;
    use crate::samples::name;

    #[tokio::test(start_paused = true)]
    async fn parked_jobs_look_one_at_a_time_and_all_wake_at_news_even_if_that_came_first() {
        let (outages, began) = (Outages::default(), Instant::now());
        let mark = outages.mark();
        outages.note(&name("east"));
        let mut parked = FuturesUnordered::from_iter((0..100).map(|_| outages.park(mark)));
        parked.by_ref().take(3).count().await;
        assert_eq!(began.elapsed(), 3 * LOOK_PAUSE);
        outages.wake();
        outages.park(mark).await;
        assert_eq!((parked.count().await, began.elapsed()), (97, 3 * LOOK_PAUSE));
    }
}
