use std::time::Duration;

use format::Name;
use rpc::{Authority, Endpoint, Method, PAYLOAD_BYTES_MAX, Peer, Router, RpcError};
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
