//! Gives one paired site's [`Schedule`] a clock, and carries out what it decides.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use format::Fingerprint;
use parking_lot::Mutex;
use site::Holder;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::fetch::Errand;
use super::flight::Flight;
use super::{Job, LinkNode, Pairing};
use crate::calls::Renew;
use crate::metrics::METRICS;
use crate::schedule::{Action, Outcome, Pace, Reading, Report, Schedule, Want};
use crate::{Class, LinkError, Tuning, wait_for};

struct State {
    schedule: Schedule,
    /// Who waits for each run to finish, or each announced trip to be admitted.
    waiters: HashMap<u64, (Option<Errand>, oneshot::Sender<Outcome>)>,
}

pub struct Dispatcher {
    state: Mutex<State>,
    changed: Notify,
    origin: Instant,
}

/// A run in the schedule. Dropping it stops whatever has not yet been asked for.
pub struct Run<'a> {
    errand: &'a Errand,
    number: u64,
    outcome: oneshot::Receiver<Outcome>,
}

impl Run<'_> {
    /// Lets its chunks go, but for those that are `held`, and waits until all are settled.
    pub async fn finish(mut self, held: impl Iterator<Item = Fingerprint>) -> Outcome {
        let dispatcher = &self.errand.job.pairing.dispatcher;
        dispatcher.change(|schedule, _| schedule.open(self.number, self.errand.rank(), held));
        (&mut self.outcome).await.unwrap_or_else(|_| Err(LinkError::stopping()))
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let dispatcher = &self.errand.job.pairing.dispatcher;
        let waiter = dispatcher.with_state(|State { schedule, waiters }, _| {
            schedule.withdraw(self.number, self.errand.class);
            waiters.remove(&self.number)
        });
        drop(waiter);
    }
}

impl Dispatcher {
    pub fn new(tuning: &'static Tuning) -> Dispatcher {
        // A trip's number names its claims, which may outlive this process.
        let state =
            State { schedule: Schedule::new(tuning, rand::random()), waiters: HashMap::new() };
        Dispatcher { state: Mutex::new(state), changed: Notify::new(), origin: Instant::now() }
    }

    /// Far enough from zero that the schedule's first moment is long after its last.
    pub fn now(&self) -> f64 {
        self.origin.elapsed().as_secs_f64() + 100.0
    }

    fn with_state<T>(&self, change: impl FnOnce(&mut State, f64) -> T) -> T {
        let result = change(&mut self.state.lock(), self.now());
        self.changed.notify_one();
        result
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Schedule, f64) -> T) -> T {
        self.with_state(|state, now| change(&mut state.schedule, now))
    }

    /// Returns the chunks that the caller must look for in the site.
    pub fn enter<'a>(&self, errand: &'a Errand, wants: Vec<Want>) -> (Run<'a>, Vec<Fingerprint>) {
        let (sender, outcome) = oneshot::channel();
        self.with_state(|State { schedule, waiters }, _| {
            let (number, new) = schedule.enter(errand.rank(), wants);
            waiters.insert(number, (Some(errand.clone()), sender));
            (Run { errand, number, outcome }, new)
        })
    }

    /// What is durable of the data that a job's runs complete. It may be too little, but never too much.
    pub fn ahead_bytes(&self, job: u64) -> u64 {
        let State { schedule, waiters } = &*self.state.lock();
        let ahead = waiters.iter().filter_map(|(run, (errand, _))| {
            let errand = errand.as_ref().filter(|errand| errand.job.number == job)?;
            Some(errand.completes_bytes.saturating_sub(schedule.lacking_bytes(*run)?))
        });
        ahead.sum()
    }

    /// Fails whoever waits, once nothing carries the schedule out any more.
    pub fn close(&self) {
        let waiters = std::mem::take(&mut self.state.lock().waiters);
        drop(waiters);
    }
}

/// Room on the link for bytes that the other site sends unasked. It goes back when it is dropped.
pub struct Credit(Arc<Pairing>, u64);

impl Credit {
    pub fn spend(self, bytes: u64) {
        self.0.dispatcher.change(|schedule, now| schedule.on_reply(now, self.1, bytes));
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        self.0.dispatcher.with_state(|State { schedule, waiters }, now| {
            schedule.end(now, self.1, Ok(Vec::new()));
            waiters.remove(&self.1);
        });
    }
}

impl Pairing {
    pub(super) async fn admit(self: Arc<Self>, bytes: u64) -> Credit {
        let (sender, admitted) = oneshot::channel();
        let credit = self.dispatcher.with_state(|State { schedule, waiters }, _| {
            let trip = schedule.announce(bytes);
            waiters.insert(trip, (None, sender));
            Credit(self.clone(), trip)
        });
        _ = admitted.await;
        credit
    }
}

impl LinkNode {
    /// Begins a trip for a guest. Chunks that this node's other trips have start out in its `later`.
    pub(super) fn hurry(self: &Arc<Self>, job: &Arc<Job>, mut wants: Vec<Want>) -> Flight {
        job.pairing.dispatcher.change(|schedule, _| {
            let (trip, elsewhere) = schedule.hurry(&mut wants);
            let mut flight = Flight::new(self, job, Class::Demand, trip, wants);
            let held = |(want, flight)| Want {
                holder: Some(Holder { node: self.me.clone(), flight }),
                ..want
            };
            flight.later.extend(elsewhere.into_iter().map(held));
            flight
        })
    }

    /// Never returns.
    pub(super) async fn dispatch(self: &Arc<Self>, pairing: &Arc<Pairing>) {
        let dispatcher = &pairing.dispatcher;
        let gauges = [Class::Boot, Class::Bulk].map(|class| METRICS.held(class, "unstored"));
        let mut shown = [0; 2];
        loop {
            let (now, mut trips) = (dispatcher.now(), Vec::new());
            let wake_at = {
                let State { schedule, waiters } = &mut *dispatcher.state.lock();
                let wake_at = loop {
                    match schedule.next(now) {
                        // Listed under the lock, so that a guest who finds a chunk on it can join it.
                        Ok(Action::Fly { trip, run, lane, wants }) => match waiters.get(&run) {
                            Some((Some(errand), _)) => {
                                let flight =
                                    Flight::new(self, &errand.job, errand.class, trip, wants);
                                trips.push((errand.clone(), lane, flight));
                            }
                            _ => schedule.end(now, trip, Err(LinkError::stopping())),
                        },
                        Ok(Action::Finish(run, outcome)) => {
                            waiters.remove(&run).map(|(_, waiter)| waiter.send(outcome));
                        }
                        Ok(Action::Admit(trip)) => {
                            waiters.remove(&trip).map(|(_, waiter)| waiter.send(Ok(Vec::new())));
                        }
                        Ok(Action::Pace(Pace::Renew(report))) => {
                            self.spawn(self.clone().renew(pairing.clone(), report))
                        }
                        Ok(Action::Pace(Pace::Probe(rate))) => {
                            self.spawn(probe(pairing.clone(), rate))
                        }
                        Err(at) => break at,
                    }
                };
                for ((gauge, shown), held) in
                    gauges.iter().zip(&mut shown).zip(schedule.memory_bytes)
                {
                    gauge.inc_by(held as i64 - std::mem::replace(shown, held as i64));
                }
                wake_at
            };
            for (errand, lane, flight) in trips {
                self.spawn(flight.fly_on(errand, lane));
            }
            let wait = wake_at.map(|at| wait_for(at - dispatcher.now()));
            _ = tokio::time::timeout(wait.unwrap_or(Duration::MAX), dispatcher.changed.notified())
                .await;
        }
    }

    /// While the site's first link node is silent, all take even parts.
    async fn renew(self: Arc<Self>, pairing: Arc<Pairing>, report: Report) {
        let nodes = self.crew.nodes().await.unwrap_or_default();
        let renew = Renew { from: pairing.from.clone(), report };
        let leased = async { self.crew.call_unless_silent(nodes.first()?, &renew).await? }.await;
        pairing.dispatcher.change(|Schedule { credits, .. }, now| {
            let part = if report.has_work() { 1.0 / nodes.len().max(1) as f64 } else { 0.0 };
            let own = || credits.rate.own_lease(now, part, report.demand * nodes.len() as f64);
            credits.on_lease(now, leased.unwrap_or_else(own));
        });
    }
}

async fn probe(pairing: Arc<Pairing>, bytes_per_s: u64) {
    let Some(remote) = pairing.remotes.pick().filter(|remote| !remote.is_down()) else { return };
    let Some(((stamp, flow), round_trip)) = remote.steer(bytes_per_s).await else { return };
    pairing.dispatcher.change(|Schedule { credits, .. }, now| {
        credits.rate.on_probe(now, Reading { stamp, round_trip: round_trip.as_secs_f64(), flow });
        METRICS.window.set(credits.rate.window_bytes() as i64);
        METRICS.queue.set(credits.rate.queue_s());
    });
}
