//! Bulk and misses between two machines over each candidate transport, all under TLS 1.3.
//!
//!     transports serve
//!     transports pull HOST tcp-cubic|tcp-bbr|quic-cubic|quic-bbr|quic-tolerant MBIT CONNECTIONS SECONDS
//!
//! The puller asks for 512 KiB pieces at a steady MBIT, with at most six round trips' worth
//! unanswered. Beside that it makes a 32 KiB miss every 20 ms on one connection, a 256 KiB one every
//! 100 ms on another, and a 32 KiB one every 40 ms on two connections at once.
//! Both ends read cert.pem and key.pem, for the name `peer`. UDP_BUFFER sets the socket buffers.

mod tolerant;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, oneshot};

const KINDS: [&str; 5] = ["tcp-cubic", "tcp-bbr", "quic-cubic", "quic-bbr", "quic-tolerant"];
const PIECE: u32 = 512 << 10;
static ZEROS: [u8; PIECE as usize] = [0; PIECE as usize];

fn port(kind: &str) -> u16 {
    7000 + KINDS.iter().position(|known| *known == kind).unwrap() as u16
}

fn cpu_s() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

fn transport(kind: &str) -> Arc<quinn::TransportConfig> {
    let mut config = quinn::TransportConfig::default();
    config.congestion_controller_factory(match kind {
        "quic-cubic" => Arc::new(quinn::congestion::CubicConfig::default()),
        "quic-bbr" => Arc::new(quinn::congestion::BbrConfig::default()),
        _ => Arc::new(tolerant::Factory),
    });
    let mut discovery = quinn::MtuDiscoveryConfig::default();
    discovery.upper_bound(6500);
    config.mtu_discovery_config(Some(discovery)).max_concurrent_bidi_streams(1024u32.into());
    config.send_window(256 << 20).send_fairness(false);
    Arc::new(config)
}

fn udp(port: u16, server: Option<quinn::ServerConfig>) -> quinn::Endpoint {
    let socket = std::net::UdpSocket::bind(("0.0.0.0", port)).unwrap();
    let bytes = std::env::var("UDP_BUFFER").map_or(4 << 20, |bytes| bytes.parse().unwrap());
    socket2::SockRef::from(&socket).set_recv_buffer_size(bytes).unwrap();
    socket2::SockRef::from(&socket).set_send_buffer_size(bytes).unwrap();
    let mut config = quinn::EndpointConfig::default();
    config.max_udp_payload_size(6500).unwrap();
    quinn::Endpoint::new(config, server, socket, Arc::new(quinn::TokioRuntime)).unwrap()
}

/// A size of 8 asks for the server's processor time.
fn reply(size: u32) -> bytes::Bytes {
    match size {
        8 => cpu_s().to_le_bytes().to_vec().into(),
        _ => bytes::Bytes::from_static(&ZEROS[..size as usize]),
    }
}

async fn serve(kind: &'static str) {
    let chain = vec![CertificateDer::from_pem_file("cert.pem").unwrap()];
    let key = PrivateKeyDer::from_pem_file("key.pem").unwrap();
    let tls = rustls::ServerConfig::builder().with_no_client_auth();
    let tls = tls.with_single_cert(chain, key).unwrap();
    if let Some(control) = kind.strip_prefix("tcp-") {
        let listener = TcpListener::bind(("0.0.0.0", port(kind))).await.unwrap();
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(tls));
        while let Ok((stream, _)) = listener.accept().await {
            stream.set_nodelay(true).unwrap();
            socket2::SockRef::from(&stream).set_tcp_congestion(control.as_bytes()).unwrap();
            let accepted = acceptor.accept(stream);
            tokio::spawn(async move {
                let mut stream = accepted.await?;
                while let Ok(size) = stream.read_u32().await {
                    stream.write_all(&reply(size)).await?;
                    stream.flush().await?;
                }
                std::io::Result::Ok(())
            });
        }
    } else {
        let tls = Arc::new(QuicServerConfig::try_from(tls).unwrap());
        let mut config = quinn::ServerConfig::with_crypto(tls);
        config.transport_config(transport(kind));
        let endpoint = udp(port(kind), Some(config));
        while let Some(incoming) = endpoint.accept().await {
            tokio::spawn(async move {
                let Ok(connection) = incoming.await else { return };
                while let Ok((mut send, mut receive)) = connection.accept_bi().await {
                    tokio::spawn(async move {
                        let Ok(size) = receive.read_u32().await else { return };
                        _ = send.write_chunk(reply(size)).await;
                    });
                }
            });
        }
    }
}

#[derive(Clone)]
enum Path {
    Tcp(mpsc::UnboundedSender<(u32, oneshot::Sender<Vec<u8>>)>),
    Quic(quinn::Connection),
}

impl Path {
    async fn open(kind: &str, address: SocketAddr) -> Self {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file("cert.pem").unwrap()).unwrap();
        let tls = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        if kind.starts_with("quic") {
            let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
            config.transport_config(transport(kind));
            return Self::Quic(udp(0, None).connect_with(config, address, "peer").unwrap().await.unwrap());
        }
        let stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(tls));
        let stream = connector.connect("peer".try_into().unwrap(), stream).await.unwrap();
        let (mut reader, mut writer) = tokio::io::split(stream);
        let (ask, mut asked) = mpsc::unbounded_channel::<(u32, oneshot::Sender<Vec<u8>>)>();
        let (expect, mut expected) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some((size, done)) = asked.recv().await {
                _ = writer.write_u32(size).await;
                _ = writer.flush().await;
                _ = expect.send((size, done));
            }
        });
        tokio::spawn(async move {
            while let Some((size, done)) = expected.recv().await {
                let mut bytes = vec![0; size as usize];
                reader.read_exact(&mut bytes).await.unwrap();
                _ = done.send(bytes);
            }
        });
        Self::Tcp(ask)
    }

    async fn get(&self, size: u32) -> Vec<u8> {
        match self {
            Self::Tcp(ask) => {
                let (done, reply) = oneshot::channel();
                ask.send((size, done)).unwrap();
                reply.await.unwrap()
            }
            Self::Quic(connection) => {
                let (mut send, mut receive) = connection.open_bi().await.unwrap();
                send.write_u32(size).await.unwrap();
                drop(send);
                let bytes = receive.read_to_end(size as usize).await.unwrap();
                assert_eq!(bytes.len(), size as usize);
                bytes
            }
        }
    }

    async fn server_cpu_s(&self) -> f64 {
        f64::from_le_bytes(self.get(8).await.try_into().unwrap())
    }
}

/// A miss that is still unanswered at the end counts as 9,999 ms.
fn misses(paths: Vec<Path>, size: u32, every_ms: u64, end: Instant) -> Arc<Mutex<Vec<u128>>> {
    let times = Arc::new(Mutex::new(Vec::new()));
    let shared = times.clone();
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(2)).await;
        while Instant::now() + Duration::from_secs(1) < end {
            let (asked, slot) = (Instant::now(), shared.lock().unwrap().len());
            shared.lock().unwrap().push(9999);
            for path in paths.clone() {
                let times = shared.clone();
                tokio::spawn(async move {
                    path.get(size).await;
                    let time = &mut times.lock().unwrap()[slot];
                    *time = (*time).min(asked.elapsed().as_millis());
                });
            }
            tokio::time::sleep(Duration::from_millis(every_ms)).await;
        }
    });
    times
}

#[tokio::main]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    if args[1] == "serve" {
        KINDS.iter().for_each(|kind| _ = tokio::spawn(serve(kind)));
        return std::future::pending().await;
    }
    let kind = args[3].clone();
    let [mbit, connections, seconds] = [4, 5, 6].map(|at| args[at].parse::<f64>().unwrap());
    let address = tokio::net::lookup_host((&*args[2], port(&kind))).await.unwrap().next().unwrap();
    let opening = (0..connections as usize + 4).map(|_| {
        let kind = kind.clone();
        tokio::spawn(async move { Path::open(&kind, address).await })
    });
    let mut paths = Vec::new();
    for path in opening.collect::<Vec<_>>() {
        paths.push(path.await.unwrap());
    }
    let meter = Path::open(&kind, address).await;
    let before = cpu_s() + meter.server_cpu_s().await;

    let (start, rate) = (Instant::now(), mbit * 1e6 / 8.0);
    let end = start + Duration::from_secs_f64(seconds);
    let times = [(1, 32, 20), (1, 256, 100), (2, 32, 40)]
        .map(|(ways, kib, every)| misses(paths.drain(..ways).collect(), kib << 10, every, end));
    let room = Arc::new(Semaphore::new((rate * 0.48) as usize / PIECE as usize + 1));
    let loads: Arc<Vec<AtomicU64>> = Arc::new(paths.iter().map(|_| 0.into()).collect());
    let arrived = Arc::new(AtomicU64::new(0));
    let mut pace = tokio::time::interval(Duration::from_secs_f64(PIECE as f64 / rate));
    let bulk = async {
        for turn in 0.. {
            pace.tick().await;
            let room = room.clone().acquire_owned().await;
            let order = (0..paths.len()).map(|at| (at + turn) % paths.len());
            let at = order.min_by_key(|at| loads[*at].load(Relaxed)).unwrap();
            loads[at].fetch_add(1, Relaxed);
            let (path, loads, arrived) = (paths[at].clone(), loads.clone(), arrived.clone());
            tokio::spawn(async move {
                path.get(PIECE).await;
                arrived.fetch_add(PIECE.into(), Relaxed);
                loads[at].fetch_sub(1, Relaxed);
                drop(room);
            });
        }
    };
    _ = tokio::time::timeout_at(end.into(), bulk).await;
    let bytes = arrived.load(Relaxed) as f64;
    let [small, large, twice] = times.map(|times| {
        let mut times = times.lock().unwrap().clone();
        times.sort();
        format!("{}/{}", times[times.len() / 2], times[times.len() * 99 / 100])
    });
    let cpu = (cpu_s() + meter.server_cpu_s().await - before) / (bytes / 1e9);
    let mbit = bytes * 8e-6 / seconds;
    println!("{kind} x{connections} bulk {mbit:.0} miss32 {small} miss256 {large} twice {twice} cpu/GB {cpu:.1}");
    std::process::exit(0);
}
