//! The emulator never carries bytes sooner or faster than its link would.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lab::emulator::{Emulator, Route, Shape, Side};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const RTT: Duration = Duration::from_millis(60);

async fn echo_across(rate: &str) -> (Emulator, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut from, mut to) = stream.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        }
    });
    let link = Emulator::new(Shape { rtt: RTT, rate: rate.parse().unwrap() });
    let route = Route { listen: "127.0.0.1:0".parse().unwrap(), target, to: Side::West };
    let address = link.front(route).await.unwrap();
    (link, address)
}

async fn exchange(address: SocketAddr, length: usize) {
    let sent: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
    let (mut from, mut to) = TcpStream::connect(address).await.unwrap().into_split();
    let mut back = Vec::new();
    let send = async {
        to.write_all(&sent).await?;
        to.shutdown().await
    };
    tokio::try_join!(send, from.read_to_end(&mut back)).unwrap();
    assert!(back == sent);
}

#[tokio::test]
async fn connections_share_one_rate_and_every_byte_is_counted() {
    let (link, address) = echo_across("80 Mbit/s").await;
    let started = Instant::now();
    tokio::join!(exchange(address, 5_000_000), exchange(address, 1_000_000));
    assert!(started.elapsed() >= Duration::from_millis(600) + 2 * RTT);
    assert_eq!((link.carried().to_west, link.carried().to_east), (6_000_000, 6_000_000));
}

#[tokio::test]
async fn a_cut_is_silent_and_loses_nothing() {
    let (link, address) = echo_across("10gbit").await;
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_u8(1).await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), 1);

    link.set_cut(Side::East, true);
    stream.write_u8(2).await.unwrap();
    assert!(timeout(5 * RTT, stream.read_u8()).await.is_err());
    link.set_cut(Side::East, false);
    assert_eq!(stream.read_u8().await.unwrap(), 2);
}

/// A route keeps its ports until its runtime ends.
#[test]
fn a_port_that_is_left_to_the_emulator_is_free_for_datagrams_too() {
    let _taken =
        Vec::from_iter((0..500).map(|_| std::net::UdpSocket::bind("127.0.0.1:0").unwrap()));
    for _ in 0..500 {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(echo_across("10gbit"));
    }
}
