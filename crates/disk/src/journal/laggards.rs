//! When a host stops waiting for a storage node that lags the others.
//!
//! Leaving a node costs each of its journals a new segment and a commit, which is worth it only if the
//! other nodes are quicker. So a node is judged once for all of a host's journals, and against the delays
//! that the rest of the site has lately caused. Each needless verdict is such a delay itself, so a few
//! of them double the patience. Safety never depends on any of this. See journal/laggards.md.

mod delays;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use catalog::Role;
use format::Name;
use futures::future::{BoxFuture, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rpc::Peer;
use site::Site;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::delays::Delays;
use super::nodes::{Fault, LANE};

/// Any node is the last by this much now and then. One that lags by more, and sends nothing, is pinged.
const GRACE: Duration = Duration::from_millis(50);
/// How long a node may stay silent after a ping, in a quiet site and in the slowest.
const SILENCE_MIN: Duration = Duration::from_millis(200);
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// The same for how long one that is not silent may lag.
const LAG_MIN: Duration = Duration::from_secs(1);
const LAG_MAX: Duration = Duration::from_secs(8);
/// Shorter lags add up too. A node is forgiven this share of the time that passes.
const LAG_FORGIVEN: f64 = 0.25;

/// What a host knows of the storage nodes without asking them.
pub(super) trait Surroundings: Send + Sync + 'static {
    /// The time since a byte came from the node.
    fn unheard_for(&self, node: &Peer) -> Duration;
    fn ping(&self, node: &Peer) -> BoxFuture<'static, ()>;
    fn rack(&self, node: &Name) -> String;
    fn node_count(&self) -> usize;
}

impl Surroundings for Site {
    fn unheard_for(&self, node: &Peer) -> Duration {
        let open = |lane| self.endpoint().pooled(lane, node).now_or_never()?.ok();
        let connections = [0, LANE].into_iter().filter_map(open);
        connections.map(|it| it.idle_for()).min().unwrap_or(Duration::MAX)
    }

    fn ping(&self, node: &Peer) -> BoxFuture<'static, ()> {
        // Leaving the node takes a commit, so an election should not wait until then.
        if self.catalog().leader().is_some_and(|leader| leader.name == node.name) {
            self.catalog().suspect_leader();
        }
        let (endpoint, node) = (self.endpoint().clone(), node.clone());
        async move { _ = catalog::reach::answers(&endpoint, &node).await }.boxed()
    }

    fn rack(&self, node: &Name) -> String {
        self.catalog().members().borrow().get(node).map(|it| it.rack.clone()).unwrap_or_default()
    }

    fn node_count(&self) -> usize {
        self.catalog().members().borrow().up_with_role(Role::Storage).count()
    }
}

pub(super) struct Laggards<S = Site> {
    around: S,
    /// The nodes that have been pinged and not heard since. Each says true once its node counts as frozen.
    inquiries: Mutex<HashMap<Name, watch::Receiver<bool>>>,
    /// Only those that ended, so that a lost rack does not make the host patient.
    silences: Mutex<Delays>,
    lags: Mutex<Delays>,
    debts: Mutex<HashMap<Name, Debt>>,
}

/// How long a node has lately kept writers waiting, as of its last late answer.
#[derive(Clone, Copy)]
struct Debt {
    total: Duration,
    at: Instant,
}

type Outcome = Result<(), Fault>;

impl<S: Surroundings> Laggards<S> {
    pub fn new(around: S) -> Arc<Self> {
        let (inquiries, silences, lags, debts) = Default::default();
        Arc::new(Self { around, inquiries, silences, lags, debts })
    }

    /// The outcome of a call to each node. Once `enough` have succeeded, the rest can be given up.
    pub async fn gather<'a, F: Future<Output = Outcome>>(
        self: &Arc<Self>,
        nodes: &'a [Peer],
        call: impl Fn(&'a Peer) -> F,
        enough: usize,
        began: Instant,
    ) -> Vec<Outcome> {
        let mut calls = FuturesUnordered::new();
        for (index, node) in nodes.iter().enumerate() {
            let call = call(node);
            calls.push(async move { (index, call.await) });
        }
        let mut outcomes: Vec<Option<Outcome>> = vec![None; nodes.len()];
        while outcomes.iter().flatten().flatten().count() < enough
            && let Some((index, outcome)) = calls.next().await
        {
            outcomes[index] = Some(outcome);
        }
        let mut answered_at = Instant::now();
        let prompt = async {
            while let Some((index, outcome)) = calls.next().await {
                (outcomes[index], answered_at) = (Some(outcome), Instant::now());
            }
        };
        _ = timeout(GRACE, prompt).await;
        while outcomes.iter().any(Option::is_none) {
            // A node may take twice as long again as the others did.
            let (since, fair) = (answered_at, 2 * (answered_at - began));
            let mut verdicts = Vec::new();
            for index in (0..nodes.len()).filter(|index| outcomes[*index].is_none()) {
                let verdict = self.give_up(&nodes[index], since, fair);
                verdicts.push(Box::pin(async move { (index, verdict.await) }));
            }
            tokio::select! {
                biased;
                Some((index, outcome)) = calls.next() => if outcomes[index].is_none() {
                    let judged = outcome.and_then(|()| self.note_lag(&nodes[index].name, since, fair));
                    (outcomes[index], answered_at) = (Some(judged), Instant::now());
                },
                ((index, fault), ..) = select_all(verdicts) => outcomes[index] = Some(Err(fault)),
            }
        }
        outcomes.into_iter().flatten().collect()
    }

    fn usual(&self, delays: &Mutex<Delays>, node: &Name) -> Duration {
        let (rack, node_count) = (self.around.rack(node), self.around.node_count());
        delays.lock().usual_apart_from(node, &rack, node_count)
    }

    fn note(&self, delays: &Mutex<Delays>, node: &Name, length: Duration) {
        let rack = self.around.rack(node);
        delays.lock().note(node, rack, length);
    }

    /// Waits until a node that has lagged `since` then need be waited for no longer.
    async fn give_up(self: &Arc<Self>, node: &Peer, since: Instant, fair: Duration) -> Fault {
        let mut frozen = pin!(self.frozen(node));
        loop {
            let until = since + fair.max(lag_limit(self.usual(&self.lags, &node.name)));
            if until <= Instant::now() {
                self.note(&self.lags, &node.name, since.elapsed());
                return Fault::Silent("it lags the others".into());
            }
            if timeout_at(until, &mut frozen).await.is_ok() {
                return Fault::Frozen;
            }
        }
    }

    /// Takes in a late answer. Waits that overlap count once, however many disks share them.
    fn note_lag(&self, node: &Name, since: Instant, fair: Duration) -> Outcome {
        let now = Instant::now();
        if now <= since + GRACE {
            return Ok(());
        }
        self.note(&self.lags, node, now - since);
        let usual = self.usual(&self.lags, node);
        let due = since + GRACE.max(fair).max(usual);
        if now <= due {
            return Ok(());
        }
        let mut debts = self.debts.lock();
        let debt = debts.entry(node.clone()).or_insert(Debt { total: Duration::ZERO, at: due });
        let remembered = debt.total.saturating_sub((now - debt.at).mul_f64(LAG_FORGIVEN));
        *debt = Debt { total: remembered + (now - due.max(debt.at)), at: now };
        match debt.total > lag_limit(usual) {
            true => Err(Fault::Silent("it keeps lagging the others".into())),
            false => Ok(()),
        }
    }

    async fn frozen(self: &Arc<Self>, node: &Peer) {
        loop {
            let unheard = self.around.unheard_for(node);
            if unheard >= GRACE && self.inquiry(node).wait_for(|is_frozen| *is_frozen).await.is_ok()
            {
                return;
            }
            sleep(GRACE.checked_sub(unheard).unwrap_or(GRACE)).await;
        }
    }

    fn inquiry(self: &Arc<Self>, node: &Peer) -> watch::Receiver<bool> {
        let begin = || {
            let (verdict, inquiry) = watch::channel(false);
            // It outlasts the writers' wait, to learn whether they need have left.
            tokio::spawn(self.clone().inquire(node.clone(), verdict));
            inquiry
        };
        self.inquiries.lock().entry(node.name.clone()).or_insert_with(begin).clone()
    }

    async fn inquire(self: Arc<Self>, node: Peer, verdict: watch::Sender<bool>) {
        let (asked, mut ping) = (Instant::now(), self.around.ping(&node).fuse());
        let mut silent = Duration::ZERO;
        while silent < SILENCE_MAX {
            let step = Instant::now();
            tokio::select! {
                biased;
                () = &mut ping => {}
                () = sleep(GRACE) => {}
            }
            // While the host itself did not run, an answer may have been lying in its socket.
            silent += step.elapsed().min(2 * GRACE);
            if self.around.unheard_for(&node) <= asked.elapsed() {
                self.note(&self.silences, &node.name, silent);
                break;
            }
            let usual = self.usual(&self.silences, &node.name);
            if silent >= (2 * usual).clamp(SILENCE_MIN, SILENCE_MAX) {
                verdict.send_replace(true);
            }
        }
        self.inquiries.lock().remove(&node.name);
    }
}

fn lag_limit(usual: Duration) -> Duration {
    (2 * usual).clamp(LAG_MIN, LAG_MAX)
}
