//! Keeps the link full and its queue short, for all of a site's link nodes together.
//!
//! The destination's first link node that is up lends credit, which bounds what is asked for, and
//! sets the rate at which the source's [`gate`] lets the replies go. It handles a few hundred grants
//! a second, and keeps nothing that its successor cannot learn again in a second.

mod credits;
pub mod gate;
pub mod pair;
mod rate;
mod turnstile;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use format::Name;
use parking_lot::Mutex;
use rpc::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use self::credits::Credits;
pub use self::credits::Grant;
use self::rate::Reading;
pub use self::turnstile::Flow;
use crate::metrics::METRICS;
use crate::remote::Remotes;
use crate::{Class, LinkError};

const PROBE_EVERY: Duration = Duration::from_millis(20);
const ROUND_TRIP_LIFE_S: f64 = 0.1;

/// Waits for credit for one to `pieces` pieces.
#[derive(Serialize, Deserialize)]
pub struct Borrow {
    pub from: Name,
    pub class: Class,
    pub pieces: u8,
    /// No piece will be larger than this.
    pub bytes_max: u64,
}

impl Method for Borrow {
    const NAME: &str = "link.borrow.v1";
    type Reply = Result<Vec<Grant>, LinkError>;
}

#[derive(Serialize, Deserialize)]
pub struct Settle {
    pub from: Name,
    pub grant: u64,
    pub used_bytes: u64,
}

impl Method for Settle {
    const NAME: &str = "link.settle.v1";
    type Reply = ();
}

/// Says that a piece is expected to be larger than its grant.
#[derive(Serialize, Deserialize)]
pub struct Enlarge {
    pub from: Name,
    pub grant: u64,
    pub extra_bytes: u64,
}

impl Method for Enlarge {
    const NAME: &str = "link.enlarge.v1";
    type Reply = ();
}

/// Says that a piece is expected to be smaller than its grant, as when others have claimed most of it.
#[derive(Serialize, Deserialize)]
pub struct Shrink {
    pub from: Name,
    pub grant: u64,
    pub spare_bytes: u64,
}

impl Method for Shrink {
    const NAME: &str = "link.shrink.v1";
    type Reply = ();
}

/// Gives a link node's round trip to its partner, and asks for the least that any has.
#[derive(Serialize, Deserialize)]
pub struct Compare {
    pub from: Name,
    pub node: Name,
    pub round_trip: f64,
}

impl Method for Compare {
    const NAME: &str = "link.compare.v1";
    type Reply = Option<f64>;
}

type Waiter = (Borrow, oneshot::Sender<Vec<Grant>>);

#[derive(Default)]
struct State {
    credits: Credits,
    /// Boot, then bulk. Each link node has at most one place in each.
    waiting: [VecDeque<Waiter>; 2],
    remote_clock: Option<u16>,
    /// Each busy link node's last round trip, and when it came.
    round_trips: HashMap<Name, (f64, f64)>,
    /// The queue that only this node's pair has.
    own_queue: f64,
}

impl State {
    /// Serves whoever can be served, and says when to look again.
    fn serve(&mut self, now: f64) -> Option<f64> {
        for waiting in &mut self.waiting {
            while let Some((borrow, _)) = waiting.front() {
                let mut grants = match self.credits.lend(now, borrow.class, borrow.bytes_max) {
                    Ok(grant) => vec![grant],
                    Err(at) => return Some(at),
                };
                let more = (1..borrow.pieces)
                    .map_while(|_| self.credits.lend(now, borrow.class, borrow.bytes_max).ok());
                grants.extend(more);
                let (_, reply) = waiting.pop_front().expect("looked at above");
                for unwanted in reply.send(grants).err().unwrap_or_default() {
                    self.credits.settle(now, unwanted.id, 0);
                }
            }
        }
        None
    }
}

/// Paces what arrives from one paired site.
pub struct Pacer {
    state: Mutex<State>,
    changed: Notify,
    origin: Instant,
}

impl Default for Pacer {
    fn default() -> Pacer {
        let credits = Credits::starting_at(rand::random::<u64>() >> 1);
        let state = State { credits, ..State::default() };
        Pacer { state: Mutex::new(state), changed: Notify::new(), origin: Instant::now() }
    }
}

impl Pacer {
    fn now(&self) -> f64 {
        self.origin.elapsed().as_secs_f64() + 100.0
    }

    pub async fn lend(&self, borrow: Borrow) -> Vec<Grant> {
        let (reply, grants) = oneshot::channel();
        self.state.lock().waiting[usize::from(borrow.class == Class::Bulk)]
            .push_back((borrow, reply));
        self.changed.notify_one();
        grants.await.unwrap_or_default()
    }

    pub fn settle(&self, grant: u64, used_bytes: u64) {
        self.state.lock().credits.settle(self.now(), grant, used_bytes);
        self.changed.notify_one();
    }

    pub fn enlarge(&self, grant: u64, extra_bytes: u64) {
        self.state.lock().credits.enlarge(self.now(), grant, extra_bytes);
    }

    pub fn shrink(&self, grant: u64, spare_bytes: u64) {
        self.state.lock().credits.shrink(self.now(), grant, spare_bytes);
        self.changed.notify_one();
    }

    pub fn compare(&self, Compare { node, round_trip, .. }: Compare) -> f64 {
        let (now, round_trips) = (self.now(), &mut self.state.lock().round_trips);
        round_trips.insert(node, (round_trip, now));
        round_trips.retain(|_, (_, at)| now - *at < ROUND_TRIP_LIFE_S);
        round_trips.values().map(|(round_trip, _)| *round_trip).fold(round_trip, f64::min)
    }

    /// Probes go by this node's pair, whose own queue says nothing of the link.
    pub fn discount(&self, own_queue: f64) {
        self.state.lock().own_queue = own_queue;
    }

    /// How long a bulk call inside the site may wait for company. A piece makes several.
    pub fn set_linger(&self, linger: Duration) {
        self.state.lock().credits.rate.linger_s = linger.as_secs_f64();
    }

    pub fn set_cap(&self, bits_per_s: Option<u64>) {
        self.state.lock().credits.cap_bytes_per_s = bits_per_s.map(|bits| bits.max(1) as f64 / 8.0);
        self.changed.notify_one();
    }

    /// The bytes a second that bulk can expect, if that is known.
    pub fn rate(&self) -> Option<f64> {
        let credits = &self.state.lock().credits;
        let seen = Some(credits.rate.peak()).filter(|rate| *rate > 0.0);
        seen.into_iter().chain(credits.cap_bytes_per_s).reduce(f64::min)
    }

    /// Grants credit, and probes the link while any is out. An idle link carries no probes.
    pub async fn run(self: Arc<Self>, remotes: Arc<Remotes>) {
        let mut probe_at = 0.0;
        loop {
            let now = self.now();
            let (serve_at, active) = {
                let mut state = self.state.lock();
                (state.serve(now), state.credits.is_active(now))
            };
            if active && now >= probe_at {
                probe_at = now + PROBE_EVERY.as_secs_f64();
                tokio::spawn(self.clone().probe(remotes.clone()));
            }
            let wake_at = serve_at.into_iter().chain(active.then_some(probe_at)).reduce(f64::min);
            let wait =
                wake_at.map_or(Duration::MAX, |at| Duration::from_secs_f64((at - now).max(0.0)));
            _ = tokio::time::timeout(wait, self.changed.notified()).await;
            if let Some(late_by) =
                wake_at.map(|at| self.now() - at).filter(|late_by| *late_by >= 0.0)
            {
                self.state.lock().credits.rate.on_woken(late_by);
            }
        }
    }

    async fn probe(self: Arc<Self>, remotes: Arc<Remotes>) {
        let Some(remote) = remotes.pick(0).filter(|remote| !remote.is_down()) else { return };
        let bytes_per_s = self.state.lock().credits.rate.sending() as u64;
        let Some((stamp, flow, round_trip)) = remote.steer(bytes_per_s).await else { return };
        let (now, mut state) = (self.now(), self.state.lock());
        if state.remote_clock.replace(stamp.clock) != Some(stamp.clock) {
            state.credits.rate.forget_delays();
        }
        let (one_way, own_queue) = (now - stamp.micros as f64 / 1e6, state.own_queue);
        let (rate, round_trip) = (&mut state.credits.rate, round_trip.as_secs_f64());
        rate.on_probe(now, Reading { one_way, own_queue, round_trip, flow });
        METRICS.window.set(rate.window_bytes() as i64);
        METRICS.queue.set(rate.queue_s());
        self.changed.notify_one();
    }
}
