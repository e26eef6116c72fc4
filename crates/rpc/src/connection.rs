//! The calling end of one connection.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::{Semaphore, oneshot};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::frame::{self, Frame, Header, PAYLOAD_BYTES_MAX, Sink};
use crate::gate::{Door, Refusals};
use crate::outbox::Outbox;
use crate::records::Session;
use crate::tls::Tls;
use crate::wire::{Meter, Metered};
use crate::{Holder, Method, Peer, RpcError, Traffic, quic};

/// Callers wait while this much is queued on a connection.
const QUEUED_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + (1 << 20);

/// Calls that await a reply's tag and payload. `None` once the connection has ended.
type Waiting = Mutex<Option<BTreeMap<u32, oneshot::Sender<(u32, Vec<u8>)>>>>;

/// Closes when the last clone is dropped.
#[derive(Clone)]
pub struct Connection(Arc<Inner>);

struct Inner {
    peer: Holder,
    outbox: Outbox,
    room: Arc<Semaphore>,
    quic: Arc<quic::Path>,
    waiting: Arc<Waiting>,
    next_call: AtomicU32,
    meter: Arc<Meter>,
    closed: CancellationToken,
    refusals: Arc<Refusals>,
    _close_on_drop: DropGuard,
}

impl Connection {
    pub(crate) fn spawn(
        peer: Holder,
        session: Session<Metered>,
        meter: Arc<Meter>,
        closed: CancellationToken,
        refusals: Arc<Refusals>,
    ) -> Self {
        let Session { reader, sealer, writer, .. } = session;
        let (outbox, drain) = Outbox::new(sealer, writer);
        let waiting = Arc::new(Mutex::new(Some(BTreeMap::new())));
        tokio::spawn({
            let (waiting, closed) = (waiting.clone(), closed.clone());
            async move {
                tokio::select! {
                    biased;
                    () = closed.cancelled() => {}
                    _ = drain => {}
                    _ = deliver(reader, &waiting) => {}
                }
                closed.cancel();
                waiting.lock().take();
            }
        });
        Self(Arc::new(Inner {
            peer,
            outbox,
            room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)),
            quic: Arc::default(),
            waiting,
            next_call: AtomicU32::new(0),
            meter,
            _close_on_drop: closed.clone().drop_guard(),
            closed,
            refusals,
        }))
    }

    /// From now on calls take QUIC whenever it is up. It ends with this connection.
    pub(crate) fn keep_quic(&self, peer: Peer, tls: Arc<ArcSwap<Tls>>, door: Door) {
        let (path, closed) = (self.0.quic.clone(), self.0.closed.clone());
        tokio::spawn(async move { path.keep(&peer, &tls, &door, closed).await });
    }

    /// Waits for as long as the connection lasts. Dropping the future forgets the reply, but does
    /// not recall a request that is already queued.
    pub async fn call<M: Method>(&self, request: &M) -> Result<M::Reply, RpcError> {
        let payload = self.exchange(M::NAME, |call, tag| frame::of(call, tag, request)).await?;
        frame::decode(payload).map_err(|_| self.refused(M::NAME, "the reply is malformed"))
    }

    /// As [`Self::call`], for a relay that has the request already encoded.
    pub async fn call_raw(&self, method: &str, request: &[u8]) -> Result<Vec<u8>, RpcError> {
        self.exchange(method, |call, tag| frame::raw(call, tag, request)).await
    }

    async fn exchange<W: Fn(&mut Sink)>(
        &self,
        method: &str,
        encode: impl FnOnce(u32, u32) -> Option<Frame<W>>,
    ) -> Result<Vec<u8>, RpcError> {
        let Inner { peer, next_call, quic, .. } = &*self.0;
        let refused = |why| self.refused(method, why);

        let call = next_call.fetch_add(1, Relaxed);
        let frame = encode(call, frame::method_tag(method))
            .ok_or_else(|| refused("the request is too large"))?;
        let (tag, payload) = match quic.stream().await {
            Some(stream) => Box::pin(self.exchange_on_quic(stream, frame.to_vec())).await?,
            None => self.exchange_on_tcp(call, frame).await?,
        };
        match tag {
            frame::ANSWERED => Ok(payload),
            frame::UNKNOWN_METHOD => Err(refused("the node is still starting, or lacks that role")),
            frame::REVOKED => {
                self.0.refusals.as_removed.cancel();
                Err(refused("this node was removed from its site"))
            }
            frame::STRANGER => {
                self.0.refusals.as_stranger.notify_waiters();
                Err(refused(match self.peer().authority {
                    None => {
                        "this node's key is not known there; its log has the `node admit` command"
                    }
                    Some(_) => {
                        "this node's key is not known there; if this site was rebuilt, run `flockshift site pair` for the two"
                    }
                }))
            }
            frame::MALFORMED => Err(refused("the request is malformed")),
            frame::TOO_LARGE => Err(refused("the reply is too large")),
            _ => Err(RpcError::Lost(peer.name.clone())),
        }
    }

    async fn exchange_on_quic(
        &self,
        stream: quic::Stream,
        frame: Vec<u8>,
    ) -> Result<(u32, Vec<u8>), RpcError> {
        let reply = tokio::select! {
            biased;
            reply = stream.exchange(frame, &self.0.meter) => reply.ok(),
            () = self.watch_quic() => None,
        };
        reply.ok_or_else(|| RpcError::Lost(self.0.peer.name.clone()))
    }

    /// Returns once later calls take TCP.
    async fn watch_quic(&self) {
        let Inner { next_call, quic, meter, .. } = &*self.0;
        let ping = || async {
            let call = next_call.fetch_add(1, Relaxed);
            // No node has this method, and each says so.
            let Some(frame) = frame::raw(call, frame::method_tag("rpc.ping"), &[]) else {
                return false;
            };
            if let Some(stream) = quic.stream().await {
                _ = stream.send(frame.to_vec(), meter).await;
            }
            self.exchange_on_tcp(call, frame).await.is_ok()
        };
        quic.leave_if_silent(ping).await;
    }

    async fn exchange_on_tcp(
        &self,
        call: u32,
        frame: Frame<impl Fn(&mut Sink)>,
    ) -> Result<(u32, Vec<u8>), RpcError> {
        let Inner { peer, outbox, room, waiting, .. } = &*self.0;
        let unsent = || RpcError::Unreachable(format!("{}: the connection is closed", peer.name));
        let (sender, reply) = oneshot::channel();
        waiting.lock().as_mut().ok_or_else(unsent)?.insert(call, sender);
        let _forget = Forget { waiting, call };
        let room = Arc::clone(room).acquire_many_owned(frame.bytes() as u32).await;
        if !outbox.send(&|sink| frame.write(sink), room.expect("never closed")) {
            return Err(unsent());
        }
        reply.await.map_err(|_| RpcError::Lost(peer.name.clone()))
    }

    fn refused(&self, method: &str, why: &str) -> RpcError {
        RpcError::Refused(format!("{method} to {} failed: {why}", self.0.peer.name))
    }

    pub fn peer(&self) -> &Holder {
        &self.0.peer
    }

    pub fn close(&self) {
        self.0.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }

    pub async fn closed(&self) {
        self.0.closed.cancelled().await;
    }

    pub fn bytes(&self) -> Traffic {
        self.0.meter.traffic()
    }

    /// The time since a byte last arrived, even part of a reply.
    pub fn idle_for(&self) -> Duration {
        self.0.meter.idle_for()
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

async fn deliver(mut reader: impl AsyncRead + Unpin, waiting: &Waiting) -> io::Result<()> {
    loop {
        let header = Header::read(&mut reader).await?;
        let payload = header.payload(&mut reader).await?;
        let caller = waiting.lock().as_mut().and_then(|calls| calls.remove(&header.call));
        if let Some(caller) = caller {
            _ = caller.send((header.tag, payload));
        }
        header.make_way().await;
    }
}

struct Forget<'a> {
    waiting: &'a Waiting,
    call: u32,
}

impl Drop for Forget<'_> {
    fn drop(&mut self) {
        if let Some(calls) = self.waiting.lock().as_mut() {
            calls.remove(&self.call);
        }
    }
}
