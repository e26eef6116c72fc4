//! Raw bytes, spelled out here from the protocol and not from the crate's own constants.

use std::sync::atomic::Ordering;

use bytes::BufMut;
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::memory::{Memory, runtime};

const GREETING_BYTES: usize = 18;

fn option(kind: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &kind.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

/// The oldest handshake, which leaves replies simple. The server answers it with ten bytes.
fn old_handshake() -> Vec<u8> {
    [&3u32.to_be_bytes()[..], &option(1, b"disk")].concat()
}

fn request(flags: u16, command: u16, offset: u64, len: u32) -> Vec<u8> {
    let mut out = 0x2560_9513u32.to_be_bytes().to_vec();
    out.put_u16(flags);
    out.put_u16(command);
    out.put_u64(9);
    out.put_u64(offset);
    out.put_u32(len);
    out
}

fn simple_reply(errno: u32) -> Vec<u8> {
    [&0x6744_6698u32.to_be_bytes()[..], &errno.to_be_bytes(), &9u64.to_be_bytes()].concat()
}

/// All that the server says after its greeting. Fails if it panics, and hangs if it does.
async fn exchange(input: Vec<u8>, hang_up: bool) -> Vec<u8> {
    let (stream, server) = Memory::new(vec![5; 20_000]).connect();
    let (mut reader, mut writer) = tokio::io::split(stream);
    let mut output = Vec::new();
    let send = async {
        let _server_left = writer.write_all(&input).await;
        if hang_up {
            writer.shutdown().await.unwrap();
        }
    };
    tokio::join!(send, reader.read_to_end(&mut output)).1.unwrap();
    let _any_verdict = server.await.expect("the server panicked");
    output.split_off(GREETING_BYTES)
}

#[tokio::test]
async fn an_old_client_gets_simple_replies() {
    let input = [old_handshake(), request(0, 0, 1, 3), request(0, 2, 0, 0)].concat();
    let output = exchange(input, false).await;
    assert_eq!(output[..8], 20_000u64.to_be_bytes());
    assert_eq!(output[10..], [simple_reply(0), vec![5; 3]].concat());
}

#[tokio::test]
async fn oversized_requests_are_refused_before_their_data() {
    let input = [old_handshake(), request(0, 0, 0, u32::MAX), request(0, 1, 0, u32::MAX)].concat();
    assert_eq!(exchange(input, false).await[10..], simple_reply(75).repeat(2));

    let input = [&3u32.to_be_bytes()[..], b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff"].concat();
    assert_eq!(exchange(input, false).await[12..16], 0x8000_0009u32.to_be_bytes());
}

#[tokio::test]
async fn a_client_that_never_reads_is_throttled() {
    let disk = Memory::new(vec![1; 1 << 20]);
    let (mut stream, _server) = disk.connect();
    let input = [old_handshake(), request(0, 0, 0, 1 << 20).repeat(300)].concat();
    stream.write_all(&input).await.unwrap();
    for _ in 0..1000 {
        tokio::task::yield_now().await;
    }
    let read = disk.bytes_read.load(Ordering::Relaxed);
    assert!((1 << 20..=34 << 20).contains(&read), "{read} bytes were read ahead");
}

fn bytes(len_max: usize) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![4 => Just(0), 2 => 0..8u8, 1 => any::<u8>()], 0..len_max)
}

fn any_request() -> impl Strategy<Value = Vec<u8>> {
    let offset = prop_oneof![0..21_000u64, u64::MAX - 9000..];
    let len = prop_oneof![8 => 0..9000u32, 1 => any::<u32>()];
    (prop_oneof![Just(0), 0..32u16], 0..9u16, offset, len).prop_map(
        |(flags, command, offset, len)| {
            let data = vec![1; if command == 1 { len.min(9000) as usize } else { 0 }];
            [request(flags, command, offset, len), data].concat()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_option_gets_a_well_formed_answer(
        options in prop::collection::vec((3..13u32, bytes(24)), 1..6),
    ) {
        let mut input = 3u32.to_be_bytes().to_vec();
        input.extend(options.iter().flat_map(|(kind, data)| option(*kind, data)));
        let output = runtime().block_on(exchange(input, true));
        let mut rest = &output[..];
        let mut answered = Vec::new();
        while let Some(header) = rest.split_off(..20) {
            let field = |at: usize| u32::from_be_bytes(header[at..at + 4].try_into().unwrap());
            prop_assert!(rest.split_off(..field(16) as usize).is_some());
            if field(12) == 1 || field(12) >> 31 == 1 {
                answered.push(field(8));
            }
        }
        prop_assert_eq!(answered, options.iter().map(|option| option.0).collect::<Vec<_>>());
    }

    #[test]
    fn no_request_stream_panics_or_hangs_the_server(
        structured: bool,
        requests in prop::collection::vec(prop_oneof![9 => any_request(), 1 => bytes(60)], 0..12),
    ) {
        let mut input = 3u32.to_be_bytes().to_vec();
        if structured {
            input.extend(option(8, b""));
            input.extend(option(10, b"\0\0\0\x04disk\0\0\0\x01\0\0\0\x0fbase:allocation"));
        }
        input.extend(option(1, b"disk"));
        input.extend(requests.concat());
        prop_assert!(runtime().block_on(exchange(input, true)).len() >= 10);
    }

    /// The server's parts are holes at arbitrary places.
    #[test]
    fn the_client_accepts_a_read_only_if_its_parts_tile_it(
        mut holes in prop::collection::vec((0..4u64, 0..5u32), 1..4),
    ) {
        let read = runtime().block_on(async {
            let (near, mut far) = tokio::io::duplex(10_000);
            let mut script = b"NBDMAGICIHAVEOPT\0\x01".to_vec();
            let size = b"\0\0\0\0\0\0\0\0\0\x04\0\x01";
            for (to, kind, data) in [(8, 1, &[][..]), (10, 1, &[]), (7, 3, size), (7, 1, &[])] {
                script.put_u64(0x0003_e889_0455_65a9);
                [to, kind, data.len() as u32].into_iter().for_each(|field| script.put_u32(field));
                script.put_slice(data);
            }
            for (i, &(offset, len)) in holes.iter().enumerate() {
                script.put_u32(0x668e_33ef);
                script.put_u16((i + 1 == holes.len()).into());
                script.put_u16(2);
                script.put_u64(1);
                script.put_u32(12);
                script.put_u64(offset);
                script.put_u32(len);
            }
            far.write_all(&script).await.unwrap();
            nbd::Client::over(near, "").await.unwrap().read(0, 4).await
        });
        holes.sort();
        let end = holes.iter().try_fold(0, |end, &(at, len)| {
            (at == end && len > 0).then_some(at + u64::from(len))
        });
        prop_assert_eq!(read.is_ok(), end == Some(4));
    }
}
