//! What becomes of the requests of a client that hangs up.

use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use nbd::{Client, Clients};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::memory::Memory;

const DEADLINE: Duration = Duration::from_secs(30);
const READ: u16 = 0;
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;

fn dial(clients: &Arc<Clients>, disk: &Memory) -> (UnixStream, JoinHandle<std::io::Result<()>>) {
    let (near, far) = UnixStream::pair().unwrap();
    (near, tokio::spawn(clients.serve(far, disk.clone())))
}

/// Each write is of one byte, a 1. The server has taken what it will of them when this returns.
async fn send(stream: &mut UnixStream, requests: impl IntoIterator<Item = (u16, u64)>) {
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk").await.unwrap();
    stream.read_exact(&mut [0; 18 + 10]).await.unwrap();
    let mut out = Vec::new();
    for (command, offset) in requests {
        out.put_u32(0x2560_9513);
        out.put_u32(command.into());
        out.put_u64(0);
        out.put_u64(offset);
        out.put_u32((command != DISCONNECT).into());
        out.extend((command == WRITE).then_some(1));
    }
    stream.write_all(&out).await.unwrap();
    settle().await;
}

async fn settle() {
    tokio::time::sleep(Duration::from_millis(50)).await;
}

#[tokio::test]
async fn a_client_that_hangs_up_is_let_go_however_many_of_its_requests_wait() {
    for (command, count, asks) in [(READ, 300, 0), (READ, 300, 1), (READ, 9, 1), (WRITE, 300, 0)] {
        let (clients, disk) = (Clients::new().unwrap(), Memory::new(vec![0; 10]));
        let _stalled = disk.stall_offset_zero().await;
        let (mut stream, served) = dial(&clients, &disk);
        send(&mut stream, [vec![(command, 0); count], vec![(DISCONNECT, 0); asks]].concat()).await;
        drop(stream);
        timeout(DEADLINE, served).await.expect("it still counts").unwrap().unwrap();
    }
}

#[tokio::test]
async fn no_write_of_a_client_that_has_gone_lands_on_a_later_one() {
    for (count, asks) in [(1, 0), (1, 1), (300, 0), (300, 1)] {
        let (clients, disk) = (Clients::new().unwrap(), Memory::new(vec![0; 10]));
        let later = Client::over(dial(&clients, &disk).0, "disk").await.unwrap();
        let stalled = disk.stall_offset_zero().await;
        let (mut stream, served) = dial(&clients, &disk);
        send(&mut stream, [vec![(WRITE, 0); count], vec![(DISCONNECT, 0); asks]].concat()).await;
        drop(stream);
        let zeroing = async { later.write_zeroes(0, 1).await.unwrap() };
        tokio::join!(zeroing, async move { (settle().await, drop(stalled)) });
        served.await.unwrap().unwrap();
        assert_eq!(disk.bytes.lock()[0], 0, "{count} writes, {asks} requests to disconnect");
    }
}

#[tokio::test]
async fn every_write_before_a_request_to_disconnect_is_made() {
    let (clients, disk) = (Clients::new().unwrap(), Memory::new(vec![0; 1000]));
    let stalled = disk.stall_offset_zero().await;
    let (mut stream, served) = dial(&clients, &disk);
    let offsets = std::iter::repeat_n(0, 300).chain(1..1000);
    send(&mut stream, offsets.map(|offset| (WRITE, offset)).chain([(DISCONNECT, 0)])).await;
    drop((stream, stalled));
    served.await.unwrap().unwrap();
    assert!(disk.bytes.lock().iter().all(|byte| *byte == 1));
}
