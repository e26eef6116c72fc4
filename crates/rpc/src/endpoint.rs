//! A node's identity on one network, and its pool of connections.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use format::Name;
use futures::future::{BoxFuture, Shared, select_ok};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::gate::{Door, Refusals};
use crate::network::LongTcp;
use crate::protocol::Mismatches;
use crate::server::{self, HANDSHAKE_TIME_MAX};
use crate::tls::{OtherSite, Tls};
use crate::wire::Metered;
use crate::{
    CertificateError, Connection, Gate, Holder, Identity, KeyId, Method, Network, OtherProtocol,
    Peer, Router, RpcError, Standing, Tcp, certificate, quic, records,
};

/// A pooled connection that was silent for this long, and all through a call that timed out, is
/// replaced. After a partition heals, a new one works sooner than TCP's back-off would.
const SILENCE_BEFORE_REPLACING: Duration = Duration::from_secs(2);
/// A name server that is down can take many seconds to fail.
const LAST_ADDRESS_AFTER: Duration = Duration::from_millis(250);
/// For port 0 the kernel picks one that is free for TCP, which may be taken for UDP.
const PORT_PICKS_MAX: usize = 100;

type Dial = Shared<BoxFuture<'static, Result<Connection, RpcError>>>;

/// Where one dial may find a node.
struct Ways {
    peer: Peer,
    /// See [`Endpoint::set_whereabouts`].
    elsewhere: Vec<Peer>,
    /// See [`Endpoint::set_last_addresses`].
    last: Option<Peer>,
    /// The least that whoever answers must be.
    wanted: Standing,
}

#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    name: Name,
    tls: Arc<ArcSwap<Tls>>,
    /// Held while `tls` is rebuilt, or a renewal could undo a change of trust made meanwhile.
    rebuilding: Mutex<()>,
    door: Door,
    refusals: Arc<Refusals>,
    mismatches: Arc<Mismatches>,
    network: Arc<dyn Network>,
    has_quic: bool,
    whereabouts: Mutex<BTreeSet<Peer>>,
    last_addresses: Mutex<BTreeMap<Name, String>>,
    pool: Mutex<HashMap<(Peer, u8), Dial>>,
    closed: CancellationToken,
}

impl Endpoint {
    /// On TCP, trusting only the identity's own site.
    pub fn new(identity: Identity) -> Result<Self, CertificateError> {
        #[cfg(feature = "sim")]
        if turmoil::in_simulation() {
            return Self::on(Arc::new(crate::sim::Simulated), identity);
        }
        Self::on(Arc::new(Tcp), identity)
    }

    /// For the link to other sites. It listens for TCP and for QUIC, on the same port.
    ///
    /// Its pooled connections are for small calls that someone waits for. Those take QUIC whenever
    /// that gets through, so they meet no slow start and none waits for another's lost packet. The
    /// peer sees that as a second connection. [`Self::connect`] gives TCP alone, which takes a
    /// quarter of the processor time for each byte.
    pub fn between_sites(identity: Identity) -> Result<Self, CertificateError> {
        #[cfg(feature = "sim")]
        if turmoil::in_simulation() {
            return Self::new(identity);
        }
        Self::build(Arc::new(LongTcp), true, identity)
    }

    pub fn on(network: Arc<dyn Network>, identity: Identity) -> Result<Self, CertificateError> {
        Self::build(network, false, identity)
    }

    fn build(
        network: Arc<dyn Network>,
        has_quic: bool,
        identity: Identity,
    ) -> Result<Self, CertificateError> {
        Ok(Self(Arc::new(Inner {
            name: identity.name.clone(),
            tls: Arc::new(ArcSwap::from_pointee(Tls::new(identity, Vec::new())?)),
            rebuilding: Mutex::default(),
            door: Door::default(),
            refusals: Arc::default(),
            mismatches: Arc::default(),
            network,
            has_quic,
            whereabouts: Mutex::default(),
            last_addresses: Mutex::default(),
            pool: Mutex::default(),
            closed: CancellationToken::new(),
        })))
    }

    pub fn name(&self) -> &Name {
        &self.0.name
    }

    pub fn identity(&self) -> Identity {
        self.0.tls.load().identity.clone()
    }

    /// Uses a renewed certificate for new connections.
    pub fn set_identity(&self, identity: Identity) -> Result<(), CertificateError> {
        let _alone = self.0.rebuilding.lock();
        let old = self.0.tls.load_full();
        self.0.tls.store(Arc::new(Tls::new(identity, old.also_trusted.clone())?.take_over(&old)));
        Ok(())
    }

    /// Sets which other sites' authorities are trusted, and ends all connections with any other's nodes.
    pub fn set_trust(&self, ca_pems: Vec<String>) -> Result<(), CertificateError> {
        let _alone = self.0.rebuilding.lock();
        let old = self.0.tls.load_full();
        self.0.tls.store(Arc::new(Tls::new(self.identity(), ca_pems)?.take_over(&old)));
        Ok(())
    }

    /// From now on, no call is taken from the holders of these keys and none of them is dialled.
    pub fn set_revoked(&self, keys: BTreeSet<KeyId>) {
        self.0.door.set_revoked(keys);
    }

    pub fn revoked_keys(&self) -> BTreeSet<KeyId> {
        self.0.door.revoked_keys()
    }

    pub fn is_revoked(&self, key: &KeyId) -> bool {
        self.0.door.is_revoked(key)
    }

    /// From now on, `gate` judges every caller and every node that is dialled. Call it only once.
    pub fn set_gate(&self, gate: Arc<dyn Gate>) {
        self.0.door.set_gate(gate);
    }

    /// What this endpoint would take such a caller for.
    pub async fn standing(&self, holder: &Holder) -> Standing {
        self.0.door.standing(holder, Standing::Enrolled).await
    }

    /// Sets further addresses to try whenever these nodes are dialled. A wrong one does no harm,
    /// since whoever answers must prove its name.
    pub fn set_whereabouts(&self, peers: impl IntoIterator<Item = Peer>) {
        *self.0.whereabouts.lock() = peers.into_iter().collect();
    }

    /// Sets where to dial each node when its host name fails, or is slow.
    pub fn set_last_addresses(&self, addresses: BTreeMap<Name, String>) {
        *self.0.last_addresses.lock() = addresses;
    }

    /// Returns once a peer has refused a call because this endpoint's own key is revoked.
    pub async fn revoked(&self) {
        self.0.refusals.as_removed.cancelled().await;
    }

    /// Returns when a peer next refuses a call because it does not know this endpoint's key.
    pub async fn taken_for_stranger(&self) {
        self.0.refusals.as_stranger.notified().await;
    }

    /// Answers calls at `address` until [`Self::close`]. Returns the address that was bound.
    pub async fn listen(&self, address: &str, router: Router) -> io::Result<String> {
        // Gives that pool its first thread before there can be a shortage of them.
        crate::spawn_background(|| ());
        let Inner { tls, door, closed, has_quic, .. } = &*self.0;
        let mut picks_left = if address.ends_with(":0") { PORT_PICKS_MAX } else { 1 };
        let (listener, bound) = loop {
            let listener = self.0.network.listen(address).await?;
            let bound = listener.address()?;
            if !has_quic {
                break (listener, bound);
            }
            picks_left -= 1;
            match quic::listen(bound, tls.clone(), door.clone(), router.clone(), closed.clone()) {
                Ok(()) => break (listener, bound),
                Err(error) if error.kind() == io::ErrorKind::AddrInUse && picks_left > 0 => {}
                Err(error) => return Err(error),
            }
        };
        tokio::spawn(server::accept(listener, tls.clone(), door.clone(), router, closed.clone()));
        Ok(bound.to_string())
    }

    /// Ends every listener and connection for good, as the death of the process would.
    pub fn close(&self) {
        self.0.closed.cancel();
    }

    /// Calls over the pooled connection of lane 0.
    pub async fn call<M: Method>(
        &self,
        peer: &Peer,
        request: &M,
        limit: Duration,
    ) -> Result<M::Reply, RpcError> {
        self.call_on(0, peer, request, limit).await
    }

    /// Each lane has its own connection, so that small calls need not queue behind large ones.
    pub async fn call_on<M: Method>(
        &self,
        lane: u8,
        peer: &Peer,
        request: &M,
        limit: Duration,
    ) -> Result<M::Reply, RpcError> {
        let deadline = Instant::now() + limit;
        let connection = timeout_at(deadline, self.pooled(lane, peer))
            .await
            .map_err(|_| unreachable(peer, "no answer"))??;
        let reply = timeout_at(deadline, connection.call(request)).await;
        reply.unwrap_or_else(|_| {
            if connection.idle_for() >= limit.max(SILENCE_BEFORE_REPLACING) {
                self.retire(lane, peer, &connection);
            }
            Err(RpcError::TimedOut(peer.name.clone()))
        })
    }

    /// Pings `peer` after each `pause`, and returns once a ping fails or takes over `limit`. Race it
    /// with a call whose work may rightly take any time.
    pub async fn silence(
        &self,
        lane: u8,
        peer: &Peer,
        ping: &impl Method,
        pause: Duration,
        limit: Duration,
    ) -> RpcError {
        loop {
            tokio::time::sleep(pause).await;
            if let Err(error) = self.call_on(lane, peer, ping, limit).await {
                return error;
            }
        }
    }

    /// The lane's connection, opened if need be. Callers that arrive together share one attempt.
    pub async fn pooled(&self, lane: u8, peer: &Peer) -> Result<Connection, RpcError> {
        let dial = {
            let mut pool = self.0.pool.lock();
            let key = (peer.clone(), lane);
            match pool.get(&key).map(|dial| (dial, dial.peek())) {
                Some((_, Some(Ok(connection)))) if !connection.is_closed() => {
                    return Ok(connection.clone());
                }
                Some((dial, None)) => dial.clone(),
                _ => {
                    let dial = self.dial(self.ways_to(peer), self.0.has_quic).boxed().shared();
                    // Spawned, so that a handshake outlives callers with short time limits.
                    tokio::spawn(dial.clone());
                    pool.insert(key, dial.clone());
                    dial
                }
            }
        };
        dial.await
    }

    /// What the peer speaks, if that is not this program's protocol. A dial that outlasts `wait` goes on, and
    /// the last one answers for it.
    pub async fn other_protocol(&self, peer: &Peer, wait: Duration) -> Option<OtherProtocol> {
        _ = timeout(wait, self.pooled(0, peer)).await;
        self.0.mismatches.of(peer)
    }

    /// An address that the peer's host name resolves to here, and at which the peer answers.
    /// With a choice, it is the `known` one.
    pub async fn locate(&self, peer: &Peer, known: Option<&String>) -> Option<String> {
        let found = self.0.network.look_up(&peer.address).await;
        let answers = |address: &String| {
            let (peer, address) =
                (Peer { address: address.clone(), ..peer.clone() }, address.clone());
            let dial = self.dial(
                Ways { peer, elsewhere: Vec::new(), last: None, wanted: Standing::Enrolled },
                false,
            );
            dial.map_ok(|_| address).map_err(io::Error::other).boxed()
        };
        found.first()?;
        let any = select_ok(found.iter().map(answers)).map_ok(|(address, _)| address).boxed();
        match known.filter(|known| found.contains(known)) {
            Some(known) => with_fallback(answers(known), Some(any)).await.ok(),
            None => any.await.ok(),
        }
    }

    /// A connection of the caller's own, outside the pool.
    #[crate::boxed]
    pub async fn connect(&self, peer: &Peer) -> Result<Connection, RpcError> {
        self.dial(self.ways_to(peer), false).await
    }

    /// As [`Self::connect`], for a gate's own inquiries. Whoever answers may be a stranger.
    #[crate::boxed]
    pub async fn connect_to_anyone(&self, peer: &Peer) -> Result<Connection, RpcError> {
        self.dial(Ways { wanted: Standing::Stranger, ..self.ways_to(peer) }, false).await
    }

    fn ways_to(&self, peer: &Peer) -> Ways {
        let is_elsewhere = |known: &&Peer| known.name == peer.name && *known != peer;
        let elsewhere = self.0.whereabouts.lock().iter().filter(is_elsewhere).cloned().collect();
        let last = self.0.last_addresses.lock().get(&peer.name).cloned();
        let last = last.map(|address| Peer { name: peer.name.clone(), address });
        Ways { peer: peer.clone(), elsewhere, last, wanted: Standing::Enrolled }
    }

    fn dial(
        &self,
        Ways { peer, elsewhere, last, wanted }: Ways,
        with_quic: bool,
    ) -> impl Future<Output = Result<Connection, RpcError>> + use<> {
        let (network, tls) = (self.0.network.clone(), self.0.tls.load_full());
        let (closed, renewed) = (self.0.closed.child_token(), self.0.tls.clone());
        let (door, refusals) = (self.0.door.clone(), self.0.refusals.clone());
        let mismatches = self.0.mismatches.clone();
        async move {
            let handshake = async |peer: &Peer| {
                if closed.is_cancelled() {
                    return Err(io::Error::other("this node is stopping"));
                }
                let name = ServerName::try_from(certificate::tls_name(&peer.name))
                    .map_err(io::Error::other)?;
                let stream = Metered::new(network.connect(&peer.address).await?);
                let meter = Arc::clone(&stream.meter);
                let session = records::connect(stream, tls.client.clone(), name).await?;
                let (holder, site) = tls.holder(session.chain.as_deref())?;
                door.admit(&holder, &peer.name, wanted).await?;
                Ok((session, meter, holder, site))
            };
            let tries = [&peer].into_iter().chain(&elsewhere).map(|at| Box::pin(handshake(at)));
            let first = select_ok(Vec::from_iter(tries)).map_ok(|(first, _)| first);
            let last = last.as_ref().map(|at| Box::pin(handshake(at)));
            let shaken = timeout(HANDSHAKE_TIME_MAX, with_fallback(first, last)).await;
            let shaken = shaken.unwrap_or_else(|_| Err(io::Error::other("no answer")));
            mismatches.note(&peer, shaken.as_ref().err());
            match shaken {
                Ok((session, meter, holder, site)) => {
                    if let Some(site) = site {
                        let closed = closed.clone();
                        tokio::spawn(async move {
                            OtherSite::while_trusted(Some(&site), closed.cancelled()).await;
                            closed.cancel();
                        });
                    }
                    let connection = Connection::spawn(holder, session, meter, closed, refusals);
                    if with_quic {
                        connection.keep_quic(peer, renewed, door);
                    }
                    Ok(connection)
                }
                Err(error) => Err(unreachable(&peer, error)),
            }
        }
    }

    /// Calls that are still using the connection carry on until their own limits.
    fn retire(&self, lane: u8, peer: &Peer, silent: &Connection) {
        let mut pool = self.0.pool.lock();
        let key = (peer.clone(), lane);
        if let Some(Ok(pooled)) = pool.get(&key).and_then(Shared::peek)
            && pooled.is(silent)
        {
            pool.remove(&key);
        }
    }
}

/// The first success. `fallback` begins once `first` has failed or is slow.
async fn with_fallback<T>(
    mut first: impl Future<Output = io::Result<T>> + Unpin,
    fallback: Option<impl Future<Output = io::Result<T>> + Unpin>,
) -> io::Result<T> {
    let Some(fallback) = fallback else { return first.await };
    match timeout(LAST_ADDRESS_AFTER, &mut first).await {
        Ok(Ok(done)) => Ok(done),
        Ok(Err(error)) => fallback.await.map_err(|_| error),
        Err(_) => Ok(select_ok([first.left_future(), fallback.right_future()]).await?.0),
    }
}

fn unreachable(peer: &Peer, cause: impl std::fmt::Display) -> RpcError {
    RpcError::Unreachable(format!("{} at {}: {cause}", peer.name, peer.address))
}
