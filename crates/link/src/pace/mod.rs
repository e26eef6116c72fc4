//! Keeps the link full and its queue short.
//!
//! Each link node paces what its partner at the source sends it. [`credits`] bound what it asks for,
//! and [`rate`] says how fast the partner's [`gate`] lets the replies go. The site's first link node
//! divides the link into [`parts`], and no piece waits for it. Those three and the gate's
//! [`turnstile`] have no I/O and no clock, and `tests` drives them on virtual time.

mod credits;
pub mod gate;
mod parts;
mod rate;
#[cfg(test)]
mod tests;
mod turnstile;

use std::sync::Arc;
use std::time::{Duration, Instant};

use format::Name;
use parking_lot::Mutex;
use rpc::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::credits::{Credits, Grant};
use self::parts::{Lease, Need, Parts, REPORT_EVERY_S, Report};
use self::rate::Reading;
pub use self::turnstile::Flow;
use crate::Class;
use crate::crew::Crew;
use crate::metrics::METRICS;
use crate::remote::Remotes;
use crate::wire::Stamp;

const PROBE_EVERY: Duration = Duration::from_millis(20);

/// Asks for a part of the link from the site `from`.
#[derive(Serialize, Deserialize)]
pub struct Renew {
    pub from: Name,
    report: Report,
}

impl Method for Renew {
    const NAME: &str = "link.renew.v1";
    type Reply = Option<Lease>;
}

/// Paces what one link node gets from one paired site.
pub struct Pacer {
    /// Changes whenever credit may have come free, or is wanted.
    credits: watch::Sender<Credits>,
    parts: Mutex<Parts>,
    remote_clock: Mutex<Option<u16>>,
    origin: Instant,
}

/// Goes back when it is dropped.
pub struct Credit {
    pacer: Arc<Pacer>,
    grant: Grant,
    used_bytes: u64,
    /// The size that the piece should have on the link.
    pub bytes: u64,
    /// Whether the link is so fast that coding may not keep up with it.
    pub is_fast: bool,
}

impl Credit {
    pub fn expect(&mut self, bytes: u64) {
        self.pacer.change(|credits, now| credits.resize(now, &mut self.grant, bytes));
    }

    pub fn spend(mut self, bytes: u64) {
        self.used_bytes = bytes;
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        self.pacer.change(|credits, now| credits.settle(now, self.grant, self.used_bytes));
    }
}

impl Default for Pacer {
    fn default() -> Pacer {
        let (credits, parts, remote_clock) = Default::default();
        Pacer { credits, parts, remote_clock, origin: Instant::now() }
    }
}

impl Pacer {
    fn now(&self) -> f64 {
        self.origin.elapsed().as_secs_f64() + 100.0
    }

    fn change<T>(&self, change: impl FnOnce(&mut Credits, f64) -> T) -> T {
        let mut result = None;
        self.credits.send_modify(|credits| result = Some(change(credits, self.now())));
        result.expect("the closure has run")
    }

    /// For one caller a class. Not cancel safe: the class would go on counting as waiting.
    pub async fn borrow(self: &Arc<Self>, class: Class, bytes_max: u64) -> Credit {
        let mut changes = self.credits.subscribe();
        loop {
            changes.mark_unchanged();
            let mut lent = Err(None);
            self.credits.send_if_modified(|credits| {
                let before = credits.need();
                lent = credits.lend(self.now(), class, bytes_max);
                credits.need() != before
            });
            match lent {
                Ok(grant) => {
                    let (pacer, is_fast) = (self.clone(), self.credits.borrow().rate.is_fast());
                    return Credit { pacer, grant, used_bytes: 0, bytes: grant.bytes, is_fast };
                }
                Err(at) => {
                    let wait = at.map(|at| Duration::from_secs_f64((at - self.now()).max(0.0)));
                    _ = tokio::time::timeout(wait.unwrap_or(Duration::MAX), changes.changed())
                        .await;
                }
            }
        }
    }

    /// How long a bulk call inside the site may wait for company. A piece makes several.
    pub fn set_linger(&self, linger: Duration) {
        self.change(|credits, _| credits.rate.linger_s = linger.as_secs_f64());
    }

    pub fn set_cap(&self, bits_per_s: Option<u64>) {
        let bytes_per_s = bits_per_s.map(|bits| bits.max(1) as f64 / 8.0);
        self.change(|credits, _| credits.cap_bytes_per_s = bytes_per_s);
    }

    /// At the site's first link node.
    pub fn renew(&self, node: Name, nodes: usize, Renew { report, .. }: Renew) -> Lease {
        self.parts.lock().report(self.now(), node, nodes, report)
    }

    /// At the same, the bytes a second that the site's bulk can expect, if that is known.
    pub fn rate(&self) -> Option<f64> {
        let seen = Some(self.parts.lock().peak()).filter(|rate| *rate > 0.0);
        seen.into_iter().chain(self.credits.borrow().cap_bytes_per_s).reduce(f64::min)
    }

    async fn is_needed(&self) {
        _ = self.credits.subscribe().wait_for(|credits| credits.need() != Need::Nothing).await;
    }

    /// Renews this node's part of the link while it has work. Never returns.
    pub async fn keep_leased(&self, crew: &Crew, from: &Name) {
        loop {
            let report = self.change(|credits, _| credits.report());
            if report.need == Need::Nothing && report.estimate.is_none() {
                self.is_needed().await;
                continue;
            }
            let (nodes, renew) =
                (crew.nodes().await.unwrap_or_default(), Renew { from: from.clone(), report });
            let leased = async { crew.call_unless_silent(nodes.first()?, &renew).await? };
            let leased = leased.await;
            self.change(|credits, now| {
                let even = || credits.rate.own_lease(now, 1.0 / nodes.len().max(1) as f64);
                credits.on_lease(now, leased.unwrap_or_else(even));
            });
            if report.need != Need::Nothing {
                tokio::time::sleep(Duration::from_secs_f64(REPORT_EVERY_S)).await;
            }
        }
    }

    /// Probes the link while this node has work. An idle link carries no probes. Never returns.
    pub async fn keep_probing(self: &Arc<Self>, remotes: &Arc<Remotes>) {
        loop {
            _ = self.credits.subscribe().wait_for(Credits::is_leased).await;
            tokio::spawn(self.clone().probe(remotes.clone()));
            let began = Instant::now();
            tokio::time::sleep(PROBE_EVERY).await;
            let late_by = began.elapsed().saturating_sub(PROBE_EVERY).as_secs_f64();
            self.change(|credits, _| credits.rate.on_woken(late_by));
        }
    }

    /// Takes any probe's reply, and returns its time on the link plus the offset between the clocks.
    pub fn note(&self, stamp: Stamp) -> f64 {
        let is_new_clock = self.remote_clock.lock().replace(stamp.clock) != Some(stamp.clock);
        self.change(|Credits { rate, .. }, now| {
            if is_new_clock {
                rate.forget_delays();
            }
            let one_way = now - stamp.micros as f64 / 1e6;
            rate.on_delay(now, one_way);
            one_way
        })
    }

    async fn probe(self: Arc<Self>, remotes: Arc<Remotes>) {
        let Some(remote) = remotes.pick().filter(|remote| !remote.is_down()) else { return };
        let bytes_per_s = self.credits.borrow().rate.sending() as u64;
        let Some((stamp, flow, round_trip)) = remote.steer(bytes_per_s).await else { return };
        let one_way = self.note(stamp);
        self.change(|Credits { rate, .. }, now| {
            rate.on_probe(now, Reading { one_way, round_trip: round_trip.as_secs_f64(), flow });
            METRICS.window.set(rate.window_bytes() as i64);
            METRICS.queue.set(rate.queue_s());
        });
    }
}
