//! Calls over QUIC, one stream each, with the frames that TCP carries.
//!
//! A QUIC path only ever stands beside a TCP connection. That notices at once when the peer's
//! process ends, and carries the calls where UDP does not get through.

mod window;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn::{MtuDiscoveryConfig, RecvStream, SendStream, TransportConfig};
use rustls::pki_types::CertificateDer;
use socket2::SockRef;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::frame::{HEADER_BYTES, Header};
use crate::gate::Door;
use crate::metrics::WIRE;
use crate::network::{KEEPALIVE_AFTER, SILENCE_MAX, resolve};
use crate::reply::Route;
use crate::server::{HANDSHAKE_TIME_MAX, Unanswered};
use crate::tls::{OtherSite, Tls};
use crate::wire::Meter;
use crate::{Call, Lobby, Peer, Router, Standing, certificate, protocol};

/// Further calls wait for a stream.
const CALLS_MAX: u32 = 4096;
/// The kernel grants at most `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const QUIET_TIME_MAX: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_secs(20);
/// A lost packet of a handshake is sent again after three of these, and then ever later. With the
/// usual 333 ms, a few losses in a full queue outlast the handshake's time.
const ROUND_TRIP_GUESS: Duration = Duration::from_millis(80);
/// More frequent probes of the packet size would be most of what an idle link carries.
const REDISCOVER_AFTER: Duration = Duration::from_secs(24 * 3600);

/// The QUIC connection beside one TCP connection, while it is up.
#[derive(Default)]
pub(crate) struct Path(ArcSwapOption<quinn::Connection>);

impl Path {
    /// Dials, and dials again whenever the path breaks, until `closed`.
    pub async fn keep(
        &self,
        peer: &Peer,
        tls: &ArcSwap<Tls>,
        door: &Door,
        closed: CancellationToken,
    ) {
        let redial = async {
            let mut warned = false;
            loop {
                match dial(peer, &tls.load_full(), door).await {
                    Ok(connection) => {
                        self.0.store(Some(Arc::new(connection.clone())));
                        connection.closed().await;
                    }
                    Err(error) if !std::mem::replace(&mut warned, true) => tracing::warn!(
                        peer = %peer.name, address = peer.address, %error,
                        "guests' reads are slower without QUIC: allow UDP to this port"
                    ),
                    Err(_) => {}
                }
                sleep(REDIAL_AFTER).await;
            }
        };
        closed.run_until_cancelled(redial).await;
        if let Some(connection) = self.0.swap(None) {
            connection.close(0u32.into(), b"");
        }
    }

    /// `None` if the path is down. Nothing has been sent either way.
    pub async fn stream(&self) -> Option<Stream> {
        let (send, receive) = self.0.load_full()?.open_bi().await.ok()?;
        Some(Stream { send, receive })
    }

    /// Closes the path if it brings nothing although the peer answers beside it, as when a firewall
    /// begins to drop UDP. `ping` sends a request both ways, and says whether TCP brought a reply.
    pub async fn leave_if_silent<F: Future<Output = bool>>(&self, ping: impl Fn() -> F) {
        let Some(connection) = self.0.load_full() else { return };
        let counts = || {
            let stats = connection.stats();
            (stats.udp_rx.datagrams, stats.udp_tx.datagrams)
        };
        loop {
            let (received, sent) = counts();
            sleep(QUIET_TIME_MAX).await;
            // The first may have left during a cut, and QUIC be slow to send it again.
            if counts().0 == received && counts().1 > sent && ping().await && ping().await {
                sleep(QUIET_TIME_MAX + 3 * connection.rtt()).await;
                if counts().0 == received {
                    return connection.close(0u32.into(), b"");
                }
            }
        }
    }
}

pub(crate) struct Stream {
    send: SendStream,
    receive: RecvStream,
}

impl Stream {
    /// Returns where the reply comes.
    pub async fn send(self, frame: Vec<u8>, meter: &Meter) -> io::Result<RecvStream> {
        let Self { mut send, receive } = self;
        meter.count_sent(frame.len());
        send.write_chunk(frame.into()).await?;
        Ok(receive)
    }

    /// The reply's tag and payload. Dropping the future stops a reply that is on its way.
    pub async fn exchange(self, frame: Vec<u8>, meter: &Meter) -> io::Result<(u32, Vec<u8>)> {
        let mut receive = self.send(frame, meter).await?;
        let header = Header::read(&mut receive).await?;
        meter.count_received(HEADER_BYTES);
        let payload = header.payload(&mut receive).await?;
        meter.count_received(payload.len());
        Ok((header.tag, payload))
    }
}

async fn dial(peer: &Peer, tls: &Tls, door: &Door) -> io::Result<quinn::Connection> {
    let crypto = QuicClientConfig::try_from(tls.client.clone()).expect("the suite is QUIC's");
    let mut config = quinn::ClientConfig::new(Arc::new(crypto));
    config.transport_config(transport());
    let address = resolve(&peer.address).await?;
    let local = match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    let name = certificate::tls_name(&peer.name);
    let dialling = bind(local, None)?.connect_with(config, address, &name);
    let connection = timeout(HANDSHAKE_TIME_MAX, dialling.map_err(io::Error::other)?).await??;
    let (holder, _) = tls.holder(chain(&connection).as_deref())?;
    door.admit(&holder, &peer.name, Standing::Enrolled).await?;
    require_protocol(&connection)?;
    Ok(connection)
}

fn require_protocol(connection: &quinn::Connection) -> io::Result<()> {
    let handshake = connection.handshake_data().and_then(|data| data.downcast().ok());
    protocol::require(handshake.and_then(|data: Box<HandshakeData>| data.protocol).as_deref())
}

/// Answers calls at `address` until `stop`.
pub(crate) fn listen(
    address: SocketAddr,
    tls: Arc<ArcSwap<Tls>>,
    door: Door,
    router: Router,
    stop: CancellationToken,
) -> io::Result<()> {
    let endpoint = bind(address, Some(server_config(&tls.load())))?;
    let lobby = Lobby::default();
    tokio::spawn(async move {
        while let Some(Some(incoming)) = stop.run_until_cancelled(endpoint.accept()).await {
            // Or packets with forged senders would cost a signature each, and push callers out.
            if lobby.is_crowded() && incoming.may_retry() {
                _ = incoming.retry();
                continue;
            }
            // Certificates and trust change while the node runs.
            let tls = tls.load_full();
            let dialled = incoming.accept_with(Arc::new(server_config(&tls)));
            let (door, router, closed) = (door.clone(), router.clone(), stop.child_token());
            let place = lobby.enter(closed.clone());
            tokio::spawn(async move {
                let _closing = closed.clone().drop_guard();
                let handshake = closed.run_until_cancelled(timeout(HANDSHAKE_TIME_MAX, dialled?));
                let connection = handshake.await.ok_or(io::ErrorKind::ConnectionAborted)???;
                drop(place);
                serve(connection, tls, door, router, closed).await
            });
        }
        endpoint.close(0u32.into(), b"");
    });
    Ok(())
}

async fn serve(
    connection: quinn::Connection,
    tls: Arc<Tls>,
    door: Door,
    router: Router,
    closed: CancellationToken,
) -> io::Result<()> {
    let (holder, site) = tls.holder(chain(&connection).as_deref())?;
    require_protocol(&connection)?;
    let call = Call::new(holder, closed);
    let unanswered = Unanswered::default();
    while let Some(stream) = OtherSite::while_trusted(site.as_ref(), connection.accept_bi()).await {
        let (mut send, mut receive) = stream?;
        let (unanswered, router, call) = (unanswered.clone(), router.clone(), call.clone());
        let door = door.clone();
        tokio::spawn(async move {
            let request = unanswered.read(&mut receive).await?;
            let (route, reply) = oneshot::channel();
            request.answer(Route::Quic(route), router, call, door).await;
            let (reply, _room) = reply.await.map_err(io::Error::other)?;
            WIRE.sent.inc_by(reply.len() as u64);
            io::Result::Ok(send.write_chunk(reply.into()).await?)
        });
    }
    connection.close(0u32.into(), b"");
    Ok(())
}

fn chain(connection: &quinn::Connection) -> Option<Vec<CertificateDer<'static>>> {
    Some(*connection.peer_identity()?.downcast().ok()?)
}

fn server_config(tls: &Tls) -> quinn::ServerConfig {
    let crypto = QuicServerConfig::try_from(tls.server.clone()).expect("the suite is QUIC's");
    let mut config = quinn::ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(transport());
    config
}

fn transport() -> Arc<TransportConfig> {
    let (mut config, mut discovery) = (TransportConfig::default(), MtuDiscoveryConfig::default());
    discovery.interval(REDISCOVER_AFTER);
    config
        .congestion_controller_factory(Arc::new(window::Factory))
        .initial_rtt(ROUND_TRIP_GUESS)
        .max_concurrent_bidi_streams(CALLS_MAX.into())
        .max_concurrent_uni_streams(0u32.into())
        .stream_receive_window((window::FIRST_BYTES as u32 * 2).into())
        .receive_window((window::BYTES_MAX as u32 * 2).into())
        .send_window(window::BYTES_MAX * 2)
        // The oldest reply leaves whole first, which is sooner on average than all side by side.
        .send_fairness(false)
        .mtu_discovery_config(Some(discovery))
        .max_idle_timeout(Some(SILENCE_MAX.try_into().expect("a short time")))
        .keep_alive_interval(Some(KEEPALIVE_AFTER));
    Arc::new(config)
}

fn bind(address: SocketAddr, server: Option<quinn::ServerConfig>) -> io::Result<quinn::Endpoint> {
    let socket = UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    quinn::Endpoint::new(Default::default(), server, socket, Arc::new(quinn::TokioRuntime))
}
