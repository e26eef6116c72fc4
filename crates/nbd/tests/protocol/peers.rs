//! libnbd and QEMU, as clients of our server and as a server for our client.

use std::path::Path;
use std::time::Duration;

use nbd::{Address, Client, Uri};
use tokio::net::{TcpListener, UnixListener};
use tokio::process::Command;

use crate::memory::Memory;

fn patchy_bytes() -> Vec<u8> {
    (0..8u32 << 20).map(|i| if i >> 19 & 1 == 0 { (i % 251) as u8 + 1 } else { 0 }).collect()
}

fn listen(disk: Memory, socket: &Path) -> String {
    let listener = UnixListener::bind(socket).unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let disk = disk.clone();
            tokio::spawn(async move { nbd::serve(stream, &disk).await });
        }
    });
    Uri { address: Address::Unix(socket.into()), export: "disk".into() }.to_string()
}

async fn run(program: &str, args: &[&str]) -> String {
    let output = Command::new(program).args(args).output().await.expect(program);
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn libnbd_and_qemu_read_and_write() {
    let dir = tempfile::tempdir().unwrap();
    let image = dir.path().join("image.raw");
    std::fs::write(&image, patchy_bytes()).unwrap();
    let image = image.to_str().unwrap();
    let disk = Memory::new(vec![0xff; patchy_bytes().len()]);
    let uri = listen(disk.clone(), &dir.path().join("a b+é.sock"));

    run("nbdcopy", &["--flush", image, &uri]).await;
    assert!(*disk.bytes.lock() == patchy_bytes());
    run("qemu-img", &["compare", "-f", "raw", "-F", "raw", image, &uri]).await;
    disk.bytes.lock().fill(0xff);
    run("qemu-img", &["convert", "-n", "-f", "raw", "-O", "raw", image, &uri]).await;
    assert!(*disk.bytes.lock() == patchy_bytes());

    let info: serde_json::Value =
        serde_json::from_str(&run("nbdinfo", &["--list", "--json", &uri]).await).unwrap();
    assert_eq!(info["structured"], true);
    for ability in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
        assert_eq!(info["exports"][0][ability], true, "{ability}");
    }
    let totals: serde_json::Value =
        serde_json::from_str(&run("nbdinfo", &["--map", "--totals", "--json", &uri]).await)
            .unwrap();
    assert_eq!(
        (&totals[1]["description"], &totals[1]["size"]),
        (&"hole,zero".into(), &(4 << 20).into())
    );
}

#[tokio::test]
async fn our_client_reads_from_qemu_nbd() {
    let dir = tempfile::tempdir().unwrap();
    let [raw, qcow2, socket] =
        ["raw", "qcow2", "sock"].map(|name| format!("{}/{name}", dir.path().display()));
    std::fs::write(&raw, patchy_bytes()).unwrap();
    run("qemu-img", &["convert", "-f", "raw", "-O", "qcow2", &raw, &qcow2]).await;
    let mut server = Command::new("qemu-nbd");
    let _server =
        server.args(["-f", "qcow2", "-k", &socket, &qcow2]).kill_on_drop(true).spawn().unwrap();
    let connect = async {
        loop {
            match Client::connect(&format!("nbd+unix:///?socket={socket}")).await {
                Ok(client) => break client,
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let client = tokio::time::timeout(Duration::from_secs(60), connect).await.unwrap();
    assert!(client.read(0, client.size() as usize).await.unwrap() == patchy_bytes());
    let extents = client.block_status(0, client.size()).await.unwrap();
    assert_eq!(extents.iter().filter(|e| e.zero).map(|e| e.len).sum::<u32>(), 4 << 20);
}

#[tokio::test]
async fn tcp_works_and_a_refusal_gives_its_reason() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let _client_left = nbd::serve(stream, &Memory::new(vec![3; 9])).await;
        }
    });
    let refusal = Client::connect(&format!("nbd://{address}/other")).await.err().unwrap();
    assert!(refusal.to_string().contains("no disk is called other"), "{refusal}");
    let client = Client::connect(&format!("nbd://{address}/disk")).await.unwrap();
    assert_eq!(client.read(0, 9).await.unwrap(), vec![3; 9]);
}
