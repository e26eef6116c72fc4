//! The source's half of pacing. A coded piece waits at a gate for its turn on the link.
//!
//! A link node keeps one gate for each node that asks of it, whose pacer sets its rate. A piece goes
//! without waiting if a guest needs it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use format::{Fingerprint, Name, Packed};
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rpc::{Call, Method, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use super::turnstile::{Flow, Rank, Turnstile};

use crate::metrics::{CALL_OVERHEAD_BYTES, timed};
use crate::source::Source;
use crate::wire::{Ask, Item, Piece, Stamp};
use crate::{Class, handle};

/// Names one of a destination's link nodes at its partner's gates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GateId([u8; 4]);

impl GateId {
    pub fn of(site: &Name, node: &Name) -> GateId {
        let hash = Fingerprint::of_data(format!("{site}/{node}").as_bytes());
        GateId((hash.prefix() as u32).to_le_bytes())
    }
}

/// An [`Ask`] whose reply passes a gate.
#[derive(Serialize, Deserialize)]
pub struct Paced {
    pub gate: GateId,
    /// Whether it goes ahead of the rest of its class.
    pub leads: bool,
    pub ask: Ask,
    /// What the destination holds in place of some items' bases: an item's position, and a hash of
    /// each block of the bytes to code it against.
    pub held: Vec<(u16, Bytes)>,
}

impl Method for Paced {
    const NAME: &str = "link.wan.paced.v1";
    type Reply = Result<Piece, String>;
}

/// As [`Paced`], on a link so fast that the source may send [`Piece::forwarded`].
#[derive(Serialize, Deserialize)]
pub struct Forwarding(pub Paced);

impl Method for Forwarding {
    const NAME: &str = "link.wan.paced.v2";
    type Reply = Result<(Vec<Option<Packed>>, Piece), String>;
}

/// Asks for one chunk of an earlier request on this connection now, and not in that request's piece.
#[derive(Serialize, Deserialize)]
pub struct Overtake {
    pub gate: GateId,
    pub turn: u32,
    pub position: u16,
    pub id: Fingerprint,
}

impl Method for Overtake {
    const NAME: &str = "link.wan.overtake.v1";
    type Reply = Option<Piece>;
}

/// A probe that also sets a gate's rate.
#[derive(Serialize, Deserialize)]
pub struct Steer {
    pub gate: GateId,
    pub bytes_per_s: u64,
}

impl Method for Steer {
    const NAME: &str = "link.wan.steer.v1";
    type Reply = (Stamp, Option<Flow>);
}

pub struct Gates {
    turnstiles: Mutex<HashMap<GateId, Turnstile<oneshot::Sender<()>>>>,
    changed: Notify,
    origin: Instant,
    source: Arc<Source>,
}

impl Gates {
    pub fn serve(source: Arc<Source>, wan: &Router) -> Arc<Gates> {
        let (turnstiles, changed) = Default::default();
        let gates = Arc::new(Gates { turnstiles, changed, origin: Instant::now(), source });
        handle(wan, &gates, |gates, _, steer| async move {
            (gates.source.stamp(), Some(gates.set_rate(steer)))
        });
        handle(wan, &gates, |gates, call, paced| gates.answer(call, paced, false));
        handle(wan, &gates, |gates, call, Forwarding(paced)| async move {
            let mut piece = gates.answer(call, paced, true).await?;
            Ok((std::mem::take(&mut piece.forwarded), piece))
        });
        handle(wan, &gates, |gates, call, Overtake { gate, turn, position, id }| async move {
            gates.source.streams.withdraw(call.connection, turn, position).then_some(())?;
            let ask = Ask::alone(Class::Demand, vec![Item::Id(id)]);
            gates.answer(call, Paced { gate, leads: true, ask, held: Vec::new() }, false).await.ok()
        });
        gates
    }

    async fn answer(
        self: Arc<Self>,
        call: Call,
        paced: Paced,
        may_forward: bool,
    ) -> Result<Piece, String> {
        let Paced { gate, leads, ask, held } = paced;
        let (rank, source) = (Rank { class: ask.class, leads }, self.source.clone());
        let (connection, number) = (call.connection, ask.turn.map(|turn| turn.number));
        let piece = source.answer(call, ask, held, may_forward).await?;
        let bytes = (piece.len() as u64 + CALL_OVERHEAD_BYTES) as u32;
        // A piece that does not wait for its turn still uses it up.
        let turn = self.join(gate, rank, bytes).map(drop);
        if rank.class != Class::Demand {
            let awaited = OptionFuture::from(number.map(|n| source.streams.awaited(connection, n)));
            tokio::select! {
                () = source.await_turn(timed(rank.class, "gate", turn)) => {}
                Some(()) = awaited => {}
            }
        }
        Ok(piece)
    }

    /// Takes a turn for bytes that nobody asked for. They go first in their class.
    pub async fn pass(&self, gate: GateId, class: Class, bytes: u64) {
        let turn = self.join(gate, Rank { class, leads: true }, bytes as u32);
        if class != Class::Demand {
            _ = turn.await;
        }
    }

    /// Opens the gates on time. Never returns.
    pub async fn run(self: Arc<Self>) {
        loop {
            let (now, mut wait) = (self.now(), Duration::MAX);
            self.turnstiles.lock().retain(|_, turnstile| {
                loop {
                    match turnstile.next(now) {
                        Ok(turn) => _ = turn.send(()),
                        Err(None) => return !turnstile.is_idle(now),
                        Err(Some(at)) => {
                            wait = wait.min(Duration::from_secs_f64(at - now));
                            return true;
                        }
                    }
                }
            });
            _ = tokio::time::timeout(wait, self.changed.notified()).await;
        }
    }

    fn now(&self) -> f64 {
        self.origin.elapsed().as_secs_f64()
    }

    fn set_rate(&self, Steer { gate, bytes_per_s }: Steer) -> Flow {
        let mut turnstiles = self.turnstiles.lock();
        let turnstile = turnstiles.entry(gate).or_default();
        turnstile.set_rate(self.now(), bytes_per_s as f64);
        self.changed.notify_one();
        turnstile.flow
    }

    fn join(&self, gate: GateId, rank: Rank, bytes: u32) -> oneshot::Receiver<()> {
        let (turn, came) = oneshot::channel();
        self.turnstiles.lock().entry(gate).or_default().join(self.now(), rank, bytes, turn);
        self.changed.notify_one();
        came
    }
}
