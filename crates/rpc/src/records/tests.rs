//! Each test has rustls's own record layer at the other end.

use format::Name;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::*;
use crate::tls::Tls;
use crate::{Authority, certificate};

/// Lengths around those of a record and of a buffer.
const LENGTHS: [usize; 8] = [1, 16_383, 16_384, 16_385, 8 << 14, (8 << 14) + 1, 12, 1 << 20];

async fn pair(dials: bool, pipe_bytes: usize) -> (Session<DuplexStream>, TlsStream<DuplexStream>) {
    let node = Name::new("node").unwrap();
    let identity = Authority::generate(&node).unwrap().identity(&node, &[]).unwrap();
    let Tls { client, server, .. } = Tls::new(identity, Vec::new()).unwrap();
    let name = ServerName::try_from(certificate::tls_name(&node)).unwrap();
    let (ours, theirs) = duplex(pipe_bytes);
    let theirs = async {
        Ok(match dials {
            true => TlsAcceptor::from(server.clone()).accept(theirs).await?.into(),
            false => TlsConnector::from(client.clone()).connect(name.clone(), theirs).await?.into(),
        })
    };
    let ours = async {
        match dials {
            true => connect(ours, client.clone(), name.clone()).await,
            false => accept(ours, server.clone()).await,
        }
    };
    tokio::try_join!(ours, theirs).unwrap()
}

fn sealed(sealer: &mut Sealer, plain: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    sealer.seal(|sink| sink.put(plain), |part| records.extend(part));
    records
}

fn pattern(length: usize) -> Vec<u8> {
    Vec::from_iter((0..length).map(|at| (at % 251) as u8))
}

#[tokio::test]
async fn bytes_cross_both_ways_while_both_ends_change_keys() {
    for (dials, pipe_bytes) in [(true, 4099), (false, 4099), (true, 1 << 22), (false, 1 << 22)] {
        let (mut ours, mut theirs) = pair(dials, pipe_bytes).await;
        ours.sealer.records_per_key = 5;
        for (round, plain) in LENGTHS.map(pattern).into_iter().enumerate() {
            let (records, mut read) = (sealed(&mut ours.sealer, &plain), vec![0; plain.len()]);
            tokio::try_join!(ours.writer.write_all(&records), theirs.read_exact(&mut read))
                .unwrap();
            assert!(read == plain);

            match &mut theirs {
                _ if round % 2 == 0 => {}
                TlsStream::Client(tls) => tls.get_mut().1.refresh_traffic_keys().unwrap(),
                TlsStream::Server(tls) => tls.get_mut().1.refresh_traffic_keys().unwrap(),
            }
            read.fill(1);
            let write = async { theirs.write_all(&plain).await.and(theirs.flush().await) };
            tokio::try_join!(write, ours.reader.read_exact(&mut read)).unwrap();
            assert!(read == plain);
        }
    }
}

#[tokio::test]
async fn the_key_changes_at_its_limit_and_when_the_peer_asks() {
    let (mut ours, TlsStream::Server(mut theirs)) = pair(true, 1 << 16).await else { panic!() };
    ours.sealer.records_per_key = 2;
    let [plain, updating] = [23, 23 + 27];
    let lengths = [(); 5].map(|()| sealed(&mut ours.sealer, b"x").len());
    assert_eq!(lengths, [plain, plain, updating, plain, updating]);

    theirs.get_mut().1.refresh_traffic_keys().unwrap();
    theirs.write_all(b"y").await.unwrap();
    assert_eq!(ours.reader.read_u8().await.unwrap(), b'y');
    assert_eq!(sealed(&mut ours.sealer, b"x").len(), updating);
}

#[tokio::test]
async fn a_record_that_is_changed_repeated_or_left_out_gives_no_bytes() {
    type Tamper = Box<dyn Fn([Vec<u8>; 2]) -> Vec<u8>>;
    let flip = |at: usize| -> Tamper {
        Box::new(move |[first, mut second]| {
            second[at] ^= 1;
            [first, second].concat()
        })
    };
    let others: [(Tamper, &[u8]); 2] =
        [(Box::new(|[first, _]| first.repeat(2)), b"one"), (Box::new(|[_, second]| second), b"")];
    for (tamper, expected) in (0..25).map(|at| (flip(at), &b"one"[..])).chain(others) {
        let (mut ours, TlsStream::Server(theirs)) = pair(true, 1 << 16).await else { panic!() };
        let (mut pipe, mut tls) = theirs.into_inner();
        let records = [b"one", b"two"].map(|plain| {
            let mut record = Vec::new();
            io::Write::write_all(&mut tls.writer(), plain).unwrap();
            tls.write_tls(&mut record).unwrap();
            record
        });
        pipe.write_all(&tamper(records)).await.unwrap();
        drop(pipe);
        let mut read = Vec::new();
        assert!(ours.reader.read_to_end(&mut read).await.is_err());
        assert_eq!(read, expected);
    }
}

#[tokio::test]
async fn the_peer_is_told_why_its_records_are_no_longer_read() {
    let record = |kind: u8, length: u16| {
        [&[kind, 3, 3][..], &length.to_be_bytes(), &vec![0; length.into()]].concat()
    };
    for (record, expected) in [
        (record(23, 32), Some("BadRecordMac")),
        (record(23, 0x4801), Some("RecordOverflow")),
        (record(22, 32), Some("UnexpectedMessage")),
        (Vec::new(), None),
    ] {
        let (Session { mut reader, sealer, writer, .. }, mut theirs) = pair(false, 1 << 16).await;
        match expected {
            Some(_) => theirs.get_mut().0.write_all(&record).await.unwrap(),
            None => theirs.shutdown().await.unwrap(),
        }
        assert!(reader.read_u8().await.is_err());
        drop((crate::outbox::Outbox::new(sealer, writer), reader));
        let said = theirs.read(&mut [0]).await.err().map(|error| error.to_string());
        assert_eq!(said, expected.map(|alert| format!("received fatal alert: {alert}")));
    }
}

#[tokio::test]
async fn a_handshake_that_is_not_tls_gets_one_alert() {
    let node = Name::new("node").unwrap();
    let identity = Authority::generate(&node).unwrap().identity(&node, &[]).unwrap();
    let ((ours, mut theirs), mut answer) = (duplex(1 << 16), Vec::new());
    theirs.write_all(&[0; HEADER_BYTES]).await.unwrap();
    assert!(accept(ours, Tls::new(identity, Vec::new()).unwrap().server).await.is_err());
    theirs.read_to_end(&mut answer).await.unwrap();
    assert_eq!((answer[0], answer.len()), (ALERT, HEADER_BYTES + 2));
}
