//! The other site's link nodes, and which of them answer.
//!
//! No call over the link has a time limit of its own. It ends when its peer has been silent on
//! every connection, probes included, which a slow link never is and a cut or a pause always is.

pub mod absence;
mod life;
mod paths;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rpc::{Connection, Endpoint, Method, Peer, RpcError};
use tokio_util::sync::CancellationToken;

use self::absence::Absence;
use self::life::Life;
use self::paths::Paths;
pub use self::paths::{Path, Way};
use crate::LANE;
use crate::metrics::METRICS;
use crate::pulse::Pulse;
use crate::wire::{Flow, GateId, Probe, Stamp, Steer};

/// Silence is counted in ticks, so that a pause of this process is not taken for the peer's.
const TICK: Duration = Duration::from_millis(500);
const SILENT_TICKS_MAX: u32 = 6;
/// One connection can die alone, as when a firewall forgets it.
const LONE_SILENT_TICKS_MAX: u32 = 60;
/// The pacer's probes have a connection to themselves. Behind a reply that TCP is slow to send,
/// they would report a queue that the link does not have.
const STEER_LANE: u8 = LANE + 1;
const QUEUE_TIME_MIN: Duration = Duration::from_millis(100);
const STAND_IN_PAUSE: Duration = Duration::from_millis(100);
const PROBE_TIME_MAX: Duration = Duration::from_secs(3);

struct Health {
    heard: Instant,
    round_trip: Option<Duration>,
    least_round_trip: Option<Duration>,
    down: bool,
    /// Cancelled when the peer has fallen silent, which retires every path made before that.
    era: CancellationToken,
}

pub struct Remote {
    pub peer: Peer,
    wan: Endpoint,
    /// This node's, at that one.
    pub gate: GateId,
    /// Set while it refuses requests for pieces.
    pub refusal: Mutex<Option<RpcError>>,
    health: Mutex<Health>,
    paths: Mutex<Paths>,
    probing: AtomicBool,
    pulse: Pulse,
    life: Life,
    absence: Absence,
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.health.get_mut().era.cancel();
    }
}

impl Remote {
    fn new(peer: Peer, wan: Endpoint, gate: GateId) -> Arc<Remote> {
        let health = Health {
            heard: Instant::now(),
            round_trip: None,
            least_round_trip: None,
            down: false,
            era: CancellationToken::new(),
        };
        Arc::new(Remote {
            peer,
            wan,
            gate,
            refusal: Mutex::default(),
            health: Mutex::new(health),
            paths: Mutex::default(),
            probing: AtomicBool::new(false),
            pulse: Pulse::default(),
            life: Life::default(),
            absence: Absence::default(),
        })
    }

    pub fn is_down(&self) -> bool {
        self.health.lock().down || self.is_absent()
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.health.lock().round_trip
    }

    /// Zero until one is known.
    pub fn least_round_trip(&self) -> Duration {
        self.health.lock().least_round_trip.unwrap_or_default()
    }

    /// Whether the latest probe met a queue, whoever built it.
    fn is_behind_queue(&self) -> bool {
        self.round_trip().unwrap_or_default() > self.least_round_trip() + QUEUE_TIME_MIN
    }

    fn is_silent(&self) -> bool {
        self.pulse.is_silent()
    }

    pub fn mark_down(&self, why: &dyn std::fmt::Display) {
        let mut health = self.health.lock();
        if !std::mem::replace(&mut health.down, true) {
            tracing::warn!(peer = %self.peer.name, %why, "passing over a link node of the other site");
            METRICS.peer_failures.inc();
        }
        health.round_trip = None;
    }

    /// The warm connection that demand reads, probes and control calls share.
    pub async fn shared(self: &Arc<Self>) -> Result<Connection, RpcError> {
        self.dial(self.wan.pooled(LANE, &self.peer)).await
    }

    /// A connection that comes from the pool is no sign of life.
    async fn dial(
        self: &Arc<Self>,
        dial: impl Future<Output = Result<Connection, RpcError>>,
    ) -> Result<Connection, RpcError> {
        let connection = self.unless_silent(None, dial).await?;
        let mut health = self.health.lock();
        health.heard = health.heard.max(Instant::now() - connection.idle_for());
        Ok(connection)
    }

    pub async fn call<M: Method>(self: &Arc<Self>, request: &M) -> Result<M::Reply, RpcError> {
        self.call_over(&self.shared().await?, request).await
    }

    pub async fn call_over<M: Method>(
        self: &Arc<Self>,
        connection: &Connection,
        request: &M,
    ) -> Result<M::Reply, RpcError> {
        self.watch(connection, connection.call(request)).await
    }

    /// For advice, whose failure says nothing of the peer.
    pub async fn advise<M: Method>(self: &Arc<Self>, request: &M) {
        if let Ok(connection) = self.shared().await {
            _ = tokio::time::timeout(PROBE_TIME_MAX, connection.call(request)).await;
        }
    }

    /// Sets the rate of this node's gate. Returns the reply and the round trip.
    pub async fn steer(&self, bytes_per_s: u64) -> Option<((Stamp, Flow), Duration)> {
        let (reply, asked) = self.time(STEER_LANE, &Steer { gate: self.gate, bytes_per_s }).await?;
        self.life.note(asked, reply.0);
        Some((reply, asked.elapsed()))
    }

    /// The peer's clock, and the round trip.
    pub async fn probe(&self) -> Option<(Stamp, Duration)> {
        let (stamp, asked) = self.time(LANE, &Probe).await?;
        self.life.note(asked, stamp);
        Some((stamp, asked.elapsed()))
    }

    /// The round trip on the connection of [`Remote::steer`], which this also keeps open.
    pub async fn sound(&self) -> Option<Duration> {
        Some(self.time(STEER_LANE, &Probe).await?.1.elapsed())
    }

    /// The reply, and when the request was sent.
    async fn time<M: Method>(&self, lane: u8, request: &M) -> Option<(M::Reply, Instant)> {
        let connection = tokio::time::timeout(PROBE_TIME_MAX, self.wan.pooled(lane, &self.peer))
            .await
            .ok()?
            .ok()?;
        let sent = Instant::now();
        self.pulse.expect(self.round_trip().unwrap_or(TICK));
        let Ok(reply) = tokio::time::timeout(PROBE_TIME_MAX, connection.call(request)).await else {
            // After a cut, a new connection works sooner than TCP's back-off would.
            if (self.is_down() || lane == STEER_LANE) && connection.idle_for() >= PROBE_TIME_MAX {
                connection.close();
            }
            return None;
        };
        self.pulse.heard();
        let reply = reply.ok()?;
        let mut health = self.health.lock();
        (health.heard, health.round_trip, health.down) =
            (Instant::now(), Some(sent.elapsed()), false);
        health.least_round_trip =
            health.least_round_trip.into_iter().chain(health.round_trip).min();
        Some((reply, sent))
    }

    async fn falls_silent(self: &Arc<Self>) {
        let ping = || {
            let remote = self.clone();
            async move { _ = remote.sound().await }
        };
        self.pulse.falls_silent(self.round_trip().unwrap_or(TICK), ping).await;
    }

    pub fn probe_soon(self: &Arc<Self>) {
        if !self.probing.swap(true, Relaxed) {
            let remote = self.clone();
            tokio::spawn(async move {
                remote.probe().await;
                remote.probing.store(false, Relaxed);
            });
        }
    }

    /// Waits for a call over `connection`, for as long as the peer shows signs of life.
    pub async fn watch<T>(
        self: &Arc<Self>,
        connection: &Connection,
        call: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let reply = self.unless_silent(Some(connection), call).await?;
        self.health.lock().heard = Instant::now();
        self.pulse.heard();
        Ok(reply)
    }

    async fn unless_silent<T>(
        self: &Arc<Self>,
        connection: Option<&Connection>,
        work: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let falls_silent = async {
            let (mut silent, mut lone_silent) = (0, 0);
            while silent < SILENT_TICKS_MAX && lone_silent < LONE_SILENT_TICKS_MAX {
                let tick = Instant::now();
                tokio::time::sleep(TICK).await;
                if self.is_absent() {
                    return Err(RpcError::TimedOut(self.peer.name.clone()));
                }
                self.doubt();
                if connection.is_some_and(|connection| connection.idle_for() < TICK) {
                    (self.health.lock().heard, silent, lone_silent) = (Instant::now(), 0, 0);
                    continue;
                }
                silent = if self.health.lock().heard >= tick { 0 } else { silent + 1 };
                lone_silent += 1;
                self.probe_soon();
            }
            connection.inspect(|connection| connection.close());
            if silent > 0 {
                std::mem::take(&mut self.health.lock().era).cancel();
            }
            Err(RpcError::TimedOut(self.peer.name.clone()))
        };
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            silence = falls_silent => silence,
        };
        outcome.inspect_err(|error| self.mark_down(error))
    }
}

/// One paired site's link nodes, starting from this node's own partner.
#[derive(Default)]
pub struct Remotes {
    list: Mutex<Vec<Arc<Remote>>>,
    turn: AtomicUsize,
}

impl Remotes {
    /// This node is number `index` of its site's link nodes.
    pub fn set(&self, wan: &Endpoint, gate: GateId, peers: &[Peer], index: usize) {
        let mut list = self.list.lock();
        let known = |peer: &Peer| list.iter().find(|remote| remote.peer == *peer).cloned();
        let remote =
            |peer| known(peer).unwrap_or_else(|| Remote::new(peer.clone(), wan.clone(), gate));
        *list = peers.iter().map(remote).collect();
        list.rotate_left(index % peers.len().max(1));
    }

    /// The partner, or the next that is up. With none up, each is tried in turn.
    pub fn pick(&self) -> Option<Arc<Remote>> {
        let list = self.list.lock();
        let any = || list.get(self.turn.fetch_add(1, Relaxed) % list.len().max(1));
        list.iter().find(|remote| !remote.is_down()).or_else(any).cloned()
    }

    /// The partner, or the next that is neither down nor silent.
    pub fn pick_heard(&self) -> Option<Arc<Remote>> {
        let is_heard = |remote: &&Arc<Remote>| !remote.is_down() && !remote.is_silent();
        self.list.lock().iter().find(is_heard).cloned()
    }

    /// Returns another node once a guest should stop counting on `first`. That takes an answer to a later
    /// ping than the one that `first` owes, since a queue or a cut silences all alike.
    pub async fn stand_in_for(&self, first: &Arc<Remote>) -> Arc<Remote> {
        loop {
            first.falls_silent().await;
            if let Some(other) = self.pick_heard()
                && other.probe().await.is_some()
                && first.is_silent()
            {
                return other;
            }
            tokio::time::sleep(STAND_IN_PAUSE).await;
        }
    }

    pub fn are_all_down(&self) -> bool {
        self.list.lock().iter().all(|remote| remote.is_down())
    }

    /// Whether all are down, and none has been heard for `time`.
    pub fn have_been_down_for(&self, time: Duration) -> bool {
        let is_gone =
            |remote: &Arc<Remote>| remote.is_down() && remote.health.lock().heard.elapsed() > time;
        self.list.lock().iter().all(is_gone)
    }

    /// Whether any answers a probe now. The others are asked only if the partner is slow to.
    pub async fn is_any_heard(&self) -> bool {
        let list = self.list.lock().clone();
        let partner = list.iter().position(|remote| !remote.is_down());
        let probe = async |(index, remote): (usize, Arc<Remote>)| {
            if partner.is_some_and(|partner| partner != index) {
                tokio::time::sleep(TICK).await;
            }
            remote.probe().await.is_some()
        };
        let probes = FuturesUnordered::from_iter(list.into_iter().enumerate().map(probe));
        probes.any(std::future::ready).await
    }

    /// Those that answer a probe now.
    pub async fn all_heard(&self) -> Vec<Name> {
        let list = self.list.lock().clone();
        let probe =
            async |remote: Arc<Remote>| remote.probe().await.map(|_| remote.peer.name.clone());
        FuturesUnordered::from_iter(list.into_iter().map(probe))
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    pub fn len(&self) -> usize {
        self.list.lock().len()
    }

    /// Opens the connections to the node that would be next. On a crowded link their handshakes
    /// take seconds, which guests would otherwise wait out when the partner fails.
    pub fn keep_spare_ready(&self) {
        let spare = self.list.lock().iter().filter(|remote| !remote.is_down()).nth(1).cloned();
        if let Some(spare) = spare {
            tokio::spawn(
                async move { tokio::join!(spare.probe(), spare.sound(), spare.keep_ready()) },
            );
        }
    }

    /// Probes those that are down and that this node would rather use, and closes idle connections.
    pub fn upkeep(&self) {
        let list = self.list.lock();
        list.iter().take_while(|remote| remote.is_down()).for_each(Remote::probe_soon);
        list.iter().for_each(|remote| remote.close_idle_paths());
        list.iter().for_each(|remote| remote.settle_doubt(&list));
    }
}
