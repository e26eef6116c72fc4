//! The server against our client, other people's clients, and garbage.

mod departures;
mod hostile;
mod memory;
mod peers;

use bytes::Bytes;
use futures::future::join_all;
use nbd::{Address, ClientError, Errno, Uri};
use proptest::prelude::*;

use crate::memory::{Memory, runtime};

const SIZE: u64 = 300_001;

proptest! {
    #[test]
    fn behaves_like_a_byte_array(
        steps in prop::collection::vec((0..5u8, 0..SIZE, 1..150_000u64, any::<u8>()), 1..30),
    ) {
        runtime().block_on(async {
            let client = Memory::new(vec![0; SIZE as usize]).client().await;
            let mut model = vec![0; SIZE as usize];
            for (kind, offset, len, byte) in steps {
                let len = len.min(SIZE - offset);
                let part = &mut model[offset as usize..][..len as usize];
                match kind {
                    0 => {
                        part.iter_mut().zip(0u32..).for_each(|(b, i)| *b = byte ^ (i % 251) as u8);
                        client.write(offset, part.to_vec().into(), byte % 2 == 0).await.unwrap();
                    }
                    1 => client.write_zeroes(offset, len).await.map(|()| part.fill(0)).unwrap(),
                    2 => client.trim(offset, len).await.map(|()| part.fill(0)).unwrap(),
                    3 => assert_eq!(client.read(offset, len as usize).await.unwrap(), &*part),
                    _ => {
                        let mut rest = &*part;
                        for extent in client.block_status(offset, len).await.unwrap() {
                            let bytes = rest.split_off(..extent.len as usize).unwrap();
                            assert!(!extent.zero || bytes.iter().all(|&b| b == 0));
                        }
                        assert!(rest.is_empty());
                    }
                }
            }
            client.flush().await.unwrap();
            assert_eq!(client.read(0, model.len()).await.unwrap(), model);
        });
    }

    #[test]
    fn uris_keep_any_text(path in "/\\PC{1,20}", export in "[^./]\\PC{0,20}".prop_filter("dot segments", |e| !e.contains("/."))) {
        let uri = Uri { address: Address::Unix(path.into()), export };
        prop_assert_eq!(uri.to_string().parse::<Uri>().unwrap(), uri);
    }
}

#[tokio::test]
async fn a_stalled_read_holds_up_no_other() {
    let disk = Memory::new(vec![7; 1 << 20]);
    let client = disk.client().await;
    let gate = disk.stall_offset_zero().await;
    let mut stalled = std::pin::pin!(client.read(0, 10));
    assert!(futures::poll!(&mut stalled).is_pending());
    for read in join_all((1..2000).map(|offset| client.read(offset, 512))).await {
        assert_eq!(read.unwrap(), vec![7; 512]);
    }
    assert!(futures::poll!(&mut stalled).is_pending());
    drop(gate);
    assert_eq!(stalled.await.unwrap(), vec![7; 10]);
}

#[tokio::test]
async fn ranges_past_the_end_are_refused_and_the_connection_lives() {
    let client = Memory::new(vec![1; 1000]).client().await;
    assert!(matches!(client.read(999, 2).await, Err(ClientError::Refused(Errno::INVALID))));
    let write = client.write(999, Bytes::from_static(b"ab"), false).await;
    assert!(matches!(write, Err(ClientError::Refused(Errno::NO_SPACE))));
    assert_eq!(client.read(999, 1).await.unwrap(), [1][..]);
}

#[tokio::test]
async fn transfers_beyond_the_payload_limit_are_split() {
    let len = nbd::PAYLOAD_BYTES_MAX as usize + 5000;
    let client = Memory::new(vec![0; len]).client().await;
    let data: Bytes = (0..len).map(|i| (i % 253) as u8).collect();
    client.write(0, data.clone(), false).await.unwrap();
    assert!(client.read(0, len).await.unwrap() == data);
}
