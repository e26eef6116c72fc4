use std::time::Duration;

use format::Name;
use rpc::{Authority, Connection, Endpoint, Method, PAYLOAD_BYTES_MAX, Peer, Router, RpcError};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

const LIMIT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Echo(String);

impl Method for Echo {
    const NAME: &str = "test.echo.v1";
    type Reply = (Name, String);
}

#[derive(Serialize, Deserialize)]
struct Hang;

impl Method for Hang {
    const NAME: &str = "test.hang.v1";
    type Reply = ();
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn endpoint(site: &Authority, node: &str) -> Endpoint {
    Endpoint::new(site.identity(&name(node), &[]).unwrap()).unwrap()
}

async fn serve(site: &Authority) -> (Endpoint, Router, Peer) {
    let (server, router) = (endpoint(site, "server"), Router::new());
    router.handle(|call: rpc::Call, echo: Echo| async move { (call.caller, echo.0) });
    let address = server.listen("127.0.0.1:0", router.clone()).await.unwrap();
    (server, router, Peer { name: name("server"), address })
}

#[tokio::test]
async fn concurrent_calls_get_their_own_replies() {
    let site = Authority::generate(&name("east")).unwrap();
    let (_server, _, peer) = serve(&site).await;
    let client = endpoint(&site, "client");
    let calls = (0..200).map(async |n| {
        let text = n.to_string().repeat(n * n);
        let reply = client.call(&peer, &Echo(text.clone()), LIMIT).await;
        assert_eq!(reply, Ok((name("client"), text)));
    });
    futures::future::join_all(calls).await;
}

#[tokio::test]
async fn only_trusted_sites_and_the_named_node_take_part() {
    let [east, west] = ["east", "west"].map(|site| Authority::generate(&name(site)).unwrap());
    let (server, _, peer) = serve(&east).await;
    let echo = Echo("hello".into());

    let other = Peer { name: name("other"), ..peer.clone() };
    let misnamed = endpoint(&east, "client").call(&other, &echo, LIMIT).await;
    assert!(matches!(misnamed, Err(RpcError::Unreachable(_))), "{misnamed:?}");

    let stranger = endpoint(&west, "client");
    stranger.set_trust(vec![east.cert_pem.clone()]).unwrap();
    assert!(stranger.call(&peer, &echo, LIMIT).await.is_err());
    server.set_trust(vec![west.cert_pem.clone()]).unwrap();
    assert!(stranger.call(&peer, &echo, LIMIT).await.is_ok());
}

#[tokio::test]
async fn refusals_leave_the_connection_usable() {
    let site = Authority::generate(&name("east")).unwrap();
    let (_server, _, peer) = serve(&site).await;
    let connection = endpoint(&site, "client").connect(&peer).await.unwrap();
    assert!(matches!(connection.call(&Hang).await, Err(RpcError::Refused(_))));
    let oversized = Echo("x".repeat(PAYLOAD_BYTES_MAX));
    assert!(matches!(connection.call(&oversized).await, Err(RpcError::Refused(_))));
    assert!(connection.call(&Echo(String::new())).await.is_ok());
}

#[tokio::test]
async fn each_end_sees_the_other_go() {
    let site = Authority::generate(&name("east")).unwrap();
    let (server, router, peer) = serve(&site).await;
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    router.handle(move |call: rpc::Call, _: Hang| {
        arrived.send(call.closed).unwrap();
        std::future::pending()
    });

    let leaver = endpoint(&site, "client");
    let (lost, ()) = tokio::join!(leaver.call(&peer, &Hang, LIMIT), async {
        let closed = arrivals.recv().await.unwrap();
        leaver.close();
        closed.cancelled().await;
    });
    assert_eq!(lost, Err(RpcError::Lost(name("server"))));

    let stayer = endpoint(&site, "client");
    let (lost, ()) = tokio::join!(stayer.call(&peer, &Hang, LIMIT), async {
        arrivals.recv().await.unwrap();
        server.close();
    });
    assert_eq!(lost, Err(RpcError::Lost(name("server"))));
}

#[tokio::test]
async fn a_renewal_does_not_undo_a_change_of_trust() {
    let [east, west] = ["east", "west"].map(|site| Authority::generate(&name(site)).unwrap());
    let (server, _, peer) = serve(&east).await;
    let paired = endpoint(&west, "client");
    paired.set_trust(vec![east.cert_pem.clone()]).unwrap();
    for _ in 0..50 {
        server.set_trust(Vec::new()).unwrap();
        let together = std::sync::Barrier::new(2);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                together.wait();
                server.set_identity(server.identity()).unwrap();
            });
            together.wait();
            server.set_trust(vec![west.cert_pem.clone()]).unwrap();
        });
        paired.connect(&peer).await.unwrap().call(&Echo(String::new())).await.unwrap();
    }
}

#[derive(Serialize, Deserialize)]
struct WhichConnection;

impl Method for WhichConnection {
    const NAME: &str = "test.which.v1";
    type Reply = u64;
}

fn between_sites(site: &Authority, node: &str) -> Endpoint {
    Endpoint::between_sites(site.identity(&name(node), &[]).unwrap()).unwrap()
}

async fn serve_between_sites(site: &Authority) -> (Endpoint, Router, Peer) {
    let (server, router) = (between_sites(site, "server"), Router::new());
    router.handle(|call: rpc::Call, echo: Echo| async move { (call.caller, echo.0) });
    router.handle(|call: rpc::Call, _: WhichConnection| async move { call.connection });
    let address = server.listen("127.0.0.1:0", router.clone()).await.unwrap();
    (server, router, Peer { name: name("server"), address })
}

/// The kernel picks a port for TCP without a look at UDP, so about one pick in 56 is among those taken.
#[tokio::test]
async fn a_port_that_is_left_to_the_endpoint_is_free_for_quic_too() {
    let site = Authority::generate(&name("east")).unwrap();
    let _taken =
        Vec::from_iter((0..500).map(|_| std::net::UdpSocket::bind("127.0.0.1:0").unwrap()));
    for _ in 0..500 {
        serve_between_sites(&site).await.0.close();
        tokio::task::yield_now().await;
    }
}

/// On one thread the first call leaves before QUIC is dialled, so a change shows that it is up.
async fn over_quic(client: &Endpoint, peer: &Peer) -> Connection {
    let connection = client.pooled(0, peer).await.unwrap();
    let tcp = connection.call(&WhichConnection).await.unwrap();
    let switched = async { while connection.call(&WhichConnection).await.unwrap() == tcp {} };
    tokio::time::timeout(LIMIT, switched).await.unwrap();
    connection
}

#[tokio::test]
async fn prompt_calls_take_quic_and_get_their_own_replies() {
    let site = Authority::generate(&name("east")).unwrap();
    let (_server, _, peer) = serve_between_sites(&site).await;
    let connection = over_quic(&between_sites(&site, "client"), &peer).await;
    let calls = (0..200).map(async |n| {
        let text = n.to_string().repeat(n * n);
        assert_eq!(connection.call(&Echo(text.clone())).await, Ok((name("client"), text)));
    });
    futures::future::join_all(calls).await;
    assert!(connection.bytes().received > 7_000_000);
    assert!(matches!(connection.call(&Hang).await, Err(RpcError::Refused(_))));
}

#[tokio::test]
async fn prompt_calls_take_tcp_where_udp_does_not_get_through() {
    let site = Authority::generate(&name("east")).unwrap();
    let (_server, _, peer) = serve(&site).await;
    let connection = between_sites(&site, "client").pooled(0, &peer).await.unwrap();
    for text in ["first", "second"] {
        assert_eq!(connection.call(&Echo(text.into())).await.unwrap().1, text);
    }
}

/// A connection on QUIC, through a relay that passes nothing by UDP, or by TCP, while that is set.
async fn through_relay(
    drops_udp: tokio::sync::watch::Receiver<bool>,
    mut holds_tcp: tokio::sync::watch::Receiver<bool>,
) -> (rpc::Connection, impl Sized) {
    let site = Authority::generate(&name("east")).unwrap();
    let (serving, _, peer) = serve_between_sites(&site).await;
    let (tcp, udp) = loop {
        let tcp = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(udp) = tokio::net::UdpSocket::bind(tcp.local_addr().unwrap()).await {
            break (tcp, udp);
        }
    };
    let front = Peer { address: tcp.local_addr().unwrap().to_string(), ..peer.clone() };
    let server: std::net::SocketAddr = peer.address.parse().unwrap();
    tokio::spawn(async move {
        let (mut near, mut far) =
            (tcp.accept().await?.0, tokio::net::TcpStream::connect(server).await?);
        let mut copying = std::pin::pin!(tokio::io::copy_bidirectional(&mut near, &mut far));
        loop {
            tokio::select! {
                biased;
                Ok(()) = holds_tcp.changed() => {}
                ended = &mut copying, if !*holds_tcp.borrow() => return ended,
            }
        }
    });
    tokio::spawn(async move {
        let (mut packet, mut client) = ([0; 65536], server);
        while let Ok((length, from)) = udp.recv_from(&mut packet).await {
            client = if from == server { client } else { from };
            let to = if from == server { client } else { server };
            if !*drops_udp.borrow() {
                _ = udp.send_to(&packet[..length], to).await;
            }
        }
    });
    (over_quic(&between_sites(&site, "client"), &front).await, serving)
}

#[tokio::test]
async fn a_call_on_quic_outlasts_a_cut_that_tcp_is_quicker_to_get_over() {
    let (cut, is_cut) = tokio::sync::watch::channel(false);
    let (connection, _serving) = through_relay(is_cut.clone(), is_cut).await;
    cut.send_replace(true);
    let echo = Echo("on".into());
    // By then QUIC waits seconds between its tries.
    let (reply, ()) = tokio::join!(connection.call(&echo), async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        cut.send_replace(false);
    });
    assert_eq!(reply.unwrap().1, "on");
}

#[tokio::test]
async fn calls_leave_quic_when_udp_stops_getting_through() {
    let (drop_udp, drops_udp) = tokio::sync::watch::channel(false);
    let (connection, _serving) =
        through_relay(drops_udp, tokio::sync::watch::channel(false).1).await;

    drop_udp.send_replace(true);
    let echo = Echo("on".into());
    // QUIC by itself gives up after 30 s.
    let lost = tokio::time::timeout(Duration::from_secs(20), connection.call(&echo)).await;
    assert_eq!(lost, Ok(Err(RpcError::Lost(name("server")))));
    assert_eq!(connection.call(&echo).await.unwrap().1, "on");
}

#[tokio::test]
async fn a_call_on_quic_ends_with_its_tcp_connection() {
    let site = Authority::generate(&name("east")).unwrap();
    let (_server, router, peer) = serve_between_sites(&site).await;
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    router.handle(move |call: rpc::Call, _: Hang| {
        arrived.send(call.closed).unwrap();
        std::future::pending()
    });
    let connection = over_quic(&between_sites(&site, "client"), &peer).await;
    let (lost, ()) = tokio::join!(connection.call(&Hang), async {
        let closed = arrivals.recv().await.unwrap();
        connection.close();
        closed.cancelled().await;
    });
    assert_eq!(lost, Err(RpcError::Lost(name("server"))));
}

#[tokio::test]
async fn a_revoked_key_is_refused_on_quic() {
    let site = Authority::generate(&name("east")).unwrap();
    let (server, _, peer) = serve_between_sites(&site).await;
    let identity = site.identity(&name("client"), &[]).unwrap();
    let key = rpc::NodeKey::from_pem(&identity.key_pem).unwrap();
    let client = Endpoint::between_sites(identity).unwrap();
    let connection = over_quic(&client, &peer).await;
    server.set_revoked([rpc::KeyId::of_pem(&key.public_pem).unwrap()].into());
    assert!(matches!(connection.call(&WhichConnection).await, Err(RpcError::Refused(_))));
    client.revoked().await;
}

#[tokio::test]
async fn an_authority_that_takes_anothers_name_is_told_from_it() {
    let [east, west, other] =
        ["east", "west", "west"].map(|site| Authority::generate(&name(site)).unwrap());
    let (server, router, peer) = serve(&east).await;
    server.set_trust(vec![other.cert_pem.clone(), west.cert_pem.clone()]).unwrap();
    let wests = west.cert_pem.clone();
    router.handle(move |call: rpc::Call, _: WhichConnection| {
        std::future::ready(u64::from(call.is_signed_by(&wests)))
    });
    for (site, is_west) in [(&west, 1), (&other, 0), (&east, 0)] {
        let client = endpoint(site, "client");
        client.set_trust(vec![east.cert_pem.clone()]).unwrap();
        assert_eq!(client.call(&peer, &WhichConnection, LIMIT).await, Ok(is_west));
    }
}

#[derive(Serialize, Deserialize)]
struct Relay(Vec<Part>);

#[derive(Serialize, Deserialize)]
struct Part(#[serde(deserialize_with = "rpc::in_place")] bytes::Bytes);

impl Method for Relay {
    const NAME: &str = "test.relay.v1";
    type Reply = Vec<Part>;
}

#[tokio::test]
async fn another_thread_can_reply_and_a_dropped_reply_fails_the_call() {
    let site = Authority::generate(&name("east")).unwrap();
    let (_server, router, peer) = serve(&site).await;
    router.handle_with_reply(|_, Relay(parts), reply| async {
        if !parts.is_empty() {
            std::thread::spawn(|| reply.send(parts));
        }
    });
    let client = endpoint(&site, "client");
    // The last is more than the kernel takes at once.
    let sent = [vec![], vec![1; 100], vec![2; 100], vec![3; 30 << 20]];
    let relay = Relay(sent.clone().map(|bytes| Part(bytes.into())).into());
    let parts = client.call(&peer, &relay, LIMIT).await.unwrap();
    assert!(parts.iter().map(|part| &part.0).eq(&sent));
    assert_eq!(parts[2].0.as_ptr(), parts[1].0.as_ptr().wrapping_add(101), "they were copied");
    let failed = client.call(&peer, &Relay(Vec::new()), LIMIT).await;
    assert_eq!(failed.err(), Some(RpcError::Lost(peer.name)));
}

#[tokio::test]
async fn a_site_that_is_no_longer_trusted_loses_its_open_connections() {
    let [east, west, north] =
        ["east", "west", "north"].map(|site| Authority::generate(&name(site)).unwrap());
    let start = async |site: &Authority, trusted: &[&Authority]| {
        let node = Endpoint::between_sites(site.identity(&name("link"), &[]).unwrap()).unwrap();
        node.set_trust(trusted.iter().map(|site| site.cert_pem.clone()).collect()).unwrap();
        let router = Router::new();
        router.handle(|call: rpc::Call, WhichConnection| async move { call.connection });
        let address = node.listen("127.0.0.1:0", router).await.unwrap();
        (node, Peer { name: name("link"), address })
    };
    let (ours, at_east) = start(&east, &[&west, &north]).await;
    let ((replaced, at_west), (staying, _)) =
        (start(&west, &[&east]).await, start(&north, &[&east]).await);
    let (on_quic, on_tcp) = (replaced.pooled(0, &at_east).await, replaced.connect(&at_east).await);
    let ending = [on_quic, on_tcp, ours.connect(&at_west).await].map(Result::unwrap);
    let lasting = staying.connect(&at_east).await.unwrap();
    for connection in ending.iter().chain([&lasting]) {
        connection.call(&WhichConnection).await.unwrap();
    }

    ours.set_identity(ours.identity()).unwrap();
    ours.set_trust(vec![north.cert_pem.clone()]).unwrap();
    for connection in &ending {
        tokio::time::timeout(LIMIT, connection.closed()).await.expect("the connection stays open");
        assert!(connection.call(&WhichConnection).await.is_err());
    }
    lasting.call(&WhichConnection).await.unwrap();
}
