//! The cut's messages and timers.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use disk::{DiskError, DiskId, Unkept};
use futures::future::try_join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use rpc::{Call, Endpoint, Method, Peer, Router};
use serde::{Deserialize, Serialize};
use site::Hold;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::machine::{Action, Coordinator, Event, Participant, Ticket};
use crate::HostError;
use crate::record::VmId;
use crate::wire::{self, LANE, PATIENCE};

impl HostError {
    /// What a cut fails with after this. One that the same cut would meet again is told as it is.
    pub fn of_cut_at(self, host: format::Name) -> Self {
        match self {
            Self::Disk { cause: DiskError::Full(_), .. } | Self::Unsaved { .. } => self,
            Self::Unreachable { cause, .. } => Self::CutVoided { host, cause },
            _ => Self::CutVoided { host, cause: self.to_string() },
        }
    }
}

/// The longest that a cut can keep a guest's writes waiting.
pub const HOLD_TIME_MAX: Duration = Duration::from_secs(2);

static PAUSE_SECONDS: LazyLock<Histogram> = LazyLock::new(|| {
    let histogram =
        Histogram::new([0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0]);
    rpc::metrics::register(
        "cut_pause_seconds",
        "How long cuts held this host's writes",
        histogram.clone(),
    );
    histogram
});

pub type Share = Vec<(DiskId, Unkept)>;

/// A host's disks, as a cut sees them.
pub trait Writers: Send + Sync + 'static {
    /// Holds writes until it is dropped.
    type Held: Send + 'static;

    /// Returns once `hold` is likely to succeed. A cut that `is_forced` does without the word of a
    /// silent hypervisor.
    fn ready(
        &self,
        vms: &[VmId],
        is_forced: bool,
    ) -> impl Future<Output = Result<(), HostError>> + Send;

    /// As [`Self::ready`], for a coordinator that has not locked the flock. It starts and reads nothing.
    fn check(&self, vms: &[VmId]) -> impl Future<Output = Result<(), HostError>> + Send;

    fn hold(&self, vms: &[VmId]) -> Result<Self::Held, HostError>;

    /// Lets writes go on before it first waits, then makes the noted positions durable.
    fn finish(
        &self,
        held: Self::Held,
        hold: &Hold,
        is_forced: bool,
    ) -> impl Future<Output = Result<Share, HostError>> + Send;
}

/// Pauses nobody. It finds a dead host, and opens the connections, before any write is held.
#[derive(Serialize, Deserialize)]
struct Ready {
    vms: Vec<VmId>,
    is_forced: bool,
}

rpc::method!(Ready, "host.cut.ready.v1" -> Result<(), HostError>);

#[derive(Serialize, Deserialize)]
struct HoldWrites(Vec<VmId>);

rpc::method!(HoldWrites, "host.cut.hold.v1" -> Result<Ticket, HostError>);

#[derive(Serialize, Deserialize)]
struct Release {
    ticket: Ticket,
    hold: Hold,
    is_forced: bool,
}

impl Method for Release {
    const NAME: &'static str = "host.cut.release.v1";
    /// `None` if the hold was broken.
    type Reply = Option<Result<Share, HostError>>;
}

#[derive(Serialize, Deserialize)]
struct Abandon(Ticket);

rpc::method!(Abandon, "host.cut.abandon.v1" -> ());

/// Times one hold, and ends its watchdog by being dropped.
struct Pause {
    began: Instant,
    _watchdog: oneshot::Sender<()>,
}

impl Drop for Pause {
    fn drop(&mut self) {
        PAUSE_SECONDS.observe(self.began.elapsed().as_secs_f64());
    }
}

/// A host's part in every cut.
pub(super) struct Side<W: Writers> {
    pub writers: Arc<W>,
    holds: Mutex<Participant<(W::Held, Pause)>>,
}

impl<W: Writers> Side<W> {
    pub fn hold(self: &Arc<Self>, call: &Call, vms: &[VmId]) -> Result<Ticket, HostError> {
        let (watchdog, ended) = oneshot::channel();
        let held = (self.writers.hold(vms)?, Pause { began: Instant::now(), _watchdog: watchdog });
        let ticket = self.holds.lock().hold(held);
        let (side, closed) = (self.clone(), call.closed.clone());
        tokio::spawn(async move {
            let waiting = closed.run_until_cancelled(ended);
            let _whichever_came_first = tokio::time::timeout(HOLD_TIME_MAX, waiting).await;
            side.abandon(ticket);
        });
        Ok(ticket)
    }

    /// `None` if the hold was broken.
    pub async fn release(
        &self,
        ticket: Ticket,
        hold: &Hold,
        is_forced: bool,
    ) -> Option<Result<Share, HostError>> {
        let (held, pause) = self.holds.lock().release(ticket)?;
        drop(pause);
        Some(self.writers.finish(held, hold, is_forced).await)
    }

    pub fn abandon(&self, ticket: Ticket) {
        self.holds.lock().release(ticket);
    }
}

/// Answers coordinators on `router`. `first_ticket` should be random.
pub fn participate<W: Writers>(router: &Router, writers: Arc<W>, first_ticket: Ticket) {
    let side = Arc::new(Side { writers, holds: Mutex::new(Participant::new(first_ticket)) });
    router.handle_with(&side, |side, _, Ready { vms, is_forced }| async move {
        side.writers.ready(&vms, is_forced).await
    });
    router.handle_with(&side, |side, call, HoldWrites(vms)| async move { side.hold(&call, &vms) });
    router.handle_with(&side, |side, _, Release { ticket, hold, is_forced }| async move {
        side.release(ticket, &hold, is_forced).await
    });
    router.handle_with(&side, |side, _, Abandon(ticket)| async move { side.abandon(ticket) });
    super::bundle::serve(router, &side);
}

/// Runs one cut. Once writes may be held it carries on even if this future is dropped, so that
/// hosts are released promptly. Cancels `noted` once every disk's position is, which fixes the cut.
pub async fn coordinate(
    endpoint: &Endpoint,
    hosts: Vec<(Peer, Vec<VmId>)>,
    hold: &Hold,
    is_forced: bool,
    noted: CancellationToken,
) -> Result<BTreeMap<DiskId, Unkept>, HostError> {
    let checks: Vec<_> =
        hosts.iter().map(|(peer, vms)| ready(endpoint, peer, vms, is_forced)).collect();
    try_join_all(checks).await?;
    let (outcomes, mut outcome) = mpsc::unbounded_channel();
    tokio::spawn(
        Arc::new(Cut { endpoint: endpoint.clone(), hosts, hold: hold.clone(), is_forced, noted })
            .run(outcomes),
    );
    outcome
        .recv()
        .await
        .unwrap_or_else(|| Err(HostError::Unavailable("this node is stopping".into())))
}

async fn ready(
    endpoint: &Endpoint,
    peer: &Peer,
    vms: &[VmId],
    is_forced: bool,
) -> Result<(), HostError> {
    wire::call(endpoint, peer, &Ready { vms: vms.to_vec(), is_forced }, PATIENCE).await?
}

struct Cut {
    endpoint: Endpoint,
    hosts: Vec<(Peer, Vec<VmId>)>,
    hold: Hold,
    is_forced: bool,
    noted: CancellationToken,
}

impl Cut {
    /// Sends one outcome, and stays to release any host that answers after it.
    async fn run(
        self: Arc<Self>,
        outcome: mpsc::UnboundedSender<Result<BTreeMap<DiskId, Unkept>, HostError>>,
    ) {
        let (mut machine, mut actions) = Coordinator::<Share>::begin(self.hosts.len());
        let mut calls = futures::stream::FuturesUnordered::new();
        loop {
            for action in actions {
                let _caller_left = match action {
                    Action::Commit(shares) => {
                        outcome.send(Ok(shares.into_iter().flatten().collect()))
                    }
                    Action::Void(_, error) => outcome.send(Err(error)),
                    message => {
                        calls.push(self.send(message));
                        continue;
                    }
                };
            }
            actions = match futures::StreamExt::next(&mut calls).await {
                Some(Some((host, event))) => machine.apply(host, event),
                Some(None) => Vec::new(),
                None => return,
            };
        }
    }

    fn failed(&self, host: usize, error: HostError) -> Event<Share, HostError> {
        Event::Failed(error.of_cut_at(self.hosts[host].0.name.clone()))
    }

    fn voided(&self, host: usize, cause: impl ToString) -> Event<Share, HostError> {
        let host = self.hosts[host].0.name.clone();
        Event::Failed(HostError::CutVoided { host, cause: cause.to_string() })
    }

    async fn send(
        &self,
        message: Action<Share, HostError>,
    ) -> Option<(usize, Event<Share, HostError>)> {
        match message {
            Action::Hold(host) => {
                let (peer, vms) = &self.hosts[host];
                let request = HoldWrites(vms.clone());
                Some((
                    host,
                    match self.endpoint.call_on(LANE, peer, &request, HOLD_TIME_MAX).await {
                        Ok(Ok(ticket)) => Event::Held(ticket),
                        Ok(Err(error)) => self.failed(host, error),
                        Err(error) => self.voided(host, error),
                    },
                ))
            }
            Action::Release(host, ticket) => {
                self.noted.cancel();
                let request =
                    Release { ticket, hold: self.hold.clone(), is_forced: self.is_forced };
                Some((
                    host,
                    match wire::call(&self.endpoint, &self.hosts[host].0, &request, PATIENCE).await
                    {
                        Ok(Some(Ok(share))) => Event::Cut(share),
                        Ok(None) => self.voided(host, "it gave up waiting and let writes go on"),
                        Ok(Some(Err(error))) | Err(error) => self.failed(host, error),
                    },
                ))
            }
            Action::Abandon(host, ticket) => {
                let peer = &self.hosts[host].0;
                // If this is lost, the host's own timer frees it.
                self.endpoint
                    .call_on(LANE, peer, &Abandon(ticket), HOLD_TIME_MAX)
                    .await
                    .ok()
                    .and(None)
            }
            Action::Commit(_) | Action::Void(..) => unreachable!("outcomes are not messages"),
        }
    }
}
