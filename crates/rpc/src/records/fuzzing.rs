//! The way in for the fuzz target `records`. Its input is a script for the other end.
//!
//! Bytes from a fuzzer never pass a cipher's check, so the script has records sealed with the right
//! key and any contents, and then damages them.

use std::io::Cursor;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::aead::Aad;
use format::Name;
use futures::executor::block_on;
use rustls::crypto::cipher::make_tls13_aad;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::*;
use crate::tls::Tls;
use crate::{Authority, certificate};

/// Each step is a kind, a length and that many bytes.
fn steps(mut script: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&[kind, length], rest) = script.split_first_chunk()?;
        let (bytes, rest) = rest.split_at(rest.len().min(length.into()));
        script = rest;
        Some((kind, bytes))
    })
}

fn key(generation: u8) -> Key {
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[generation; 16]).unwrap());
    Key { cipher, iv: Iv::from([generation; 12]), sequence: 0 }
}

/// Both directions go through the same series of keys, so a sealer's records suit another's opener.
fn schedule() -> Arc<Schedule> {
    let mut generations = [0u8; 2];
    let derive: Derive = Box::new(move |direction| {
        let generation = &mut generations[direction as usize];
        *generation = generation.wrapping_add(1);
        Ok(key(*generation))
    });
    let (update_requested, farewell) = Default::default();
    Arc::new(Schedule { derive: derive.into(), update_requested, farewell })
}

/// All that an opener gives from `wire`, which it gets in parts of these sizes.
fn open(wire: &[u8], part_bytes: usize, schedule: Arc<Schedule>) -> Vec<u8> {
    let parts = wire.chunks(part_bytes.max(wire.len() / 256)).map(io::Result::Ok);
    let stream = tokio_util::io::StreamReader::new(futures::stream::iter(parts));
    read_to_error(Opener::new(stream, key(0), schedule))
}

fn read_to_error(mut opener: impl AsyncRead + Unpin) -> Vec<u8> {
    let mut plain = Vec::new();
    assert!(block_on(opener.read_to_end(&mut plain)).is_err(), "an end must never look clean");
    plain
}

/// A peer that has the keys, and by RFC 8446 what the other end must make of its records.
struct Peer {
    generation: u8,
    key: Key,
    wire: Vec<u8>,
    /// The data of each record that must be accepted, and where that record ends on the wire.
    accepted: Vec<(Vec<u8>, usize)>,
    has_ended: bool,
}

impl Peer {
    fn send(&mut self, mut inner: Vec<u8>) {
        let padding = inner.iter().rev().take_while(|byte| **byte == 0).count();
        let data = match &inner[..inner.len() - padding] {
            _ if inner.len() > PLAIN_BYTES_MAX + 1 => None,
            [data @ .., APPLICATION_DATA] => Some((data.to_vec(), false)),
            [24, 0, 0, 1, 0 | 1, HANDSHAKE] => Some((Vec::new(), true)),
            _ => None,
        };
        let (header, nonce) = (make_tls13_aad(inner.len() + TAG_BYTES), self.key.next_nonce());
        self.key.cipher.seal_in_place_append_tag(nonce, Aad::from(header), &mut inner).unwrap();
        self.wire.extend(header.into_iter().chain(inner));
        self.has_ended |= data.is_none();
        if let Some((data, is_update)) = data.filter(|_| !self.has_ended) {
            self.accepted.push((data, self.wire.len()));
            if is_update {
                self.generation = self.generation.wrapping_add(1);
                self.key = key(self.generation);
            }
        }
    }
}

/// Exactly the data before the first bad record is read, and the answer can be opened in turn.
fn receive(script: &[u8], part_bytes: usize) {
    let (wire, accepted) = Default::default();
    let mut peer = Peer { generation: 0, key: key(0), wire, accepted, has_ended: false };
    let mut flips = Vec::new();
    for (kind, bytes) in steps(script) {
        match (kind % 8, bytes) {
            (0, _) => peer.send([bytes, &[APPLICATION_DATA]].concat()),
            (1, _) => peer.send([&KEY_UPDATE, bytes, &[HANDSHAKE]].concat()),
            // Within 255 bytes of the longest record, either way.
            (2, [over, rest @ ..]) => {
                let filler = vec![1; PLAIN_BYTES_MAX - 255 + usize::from(*over)];
                peer.send([&filler, rest].concat());
            }
            (3, &[high, low, mask]) => flips.push((u16::from_be_bytes([high, low]), mask)),
            (4, [_, ..]) => {
                peer.wire.extend(bytes);
                peer.has_ended = true;
            }
            _ => peer.send(bytes.to_vec()),
        }
    }
    let mut wire = peer.wire.clone();
    for (at, mask) in flips {
        wire.get_mut(usize::from(at)).into_iter().for_each(|byte| *byte ^= mask);
    }
    let intact = wire.iter().zip(&peer.wire).take_while(|(got, sent)| got == sent).count();
    let whole = peer.accepted.into_iter().take_while(|(_, end)| *end <= intact);
    let shared = schedule();
    let read = open(&wire, part_bytes, shared.clone());
    let expected = Vec::from_iter(whole.flat_map(|(data, _)| data));
    assert!(read == expected);

    let (mut sealer, mut answer) = (Sealer::new(key(0), shared), Vec::new());
    sealer.seal(|sink| sink.put(script), |part| answer.extend(part));
    answer.extend(sealer.farewell().unwrap_or_default());
    assert!(open(&answer, part_bytes, schedule()) == script);
}

/// Messages of any length come back whole, across changes of key.
fn echo(script: &[u8], part_bytes: usize, records_per_key: u8) {
    let mut sealer = Sealer::new(key(0), schedule());
    sealer.records_per_key = records_per_key.into();
    let (mut sent, mut wire) = (Vec::new(), Vec::new());
    for (kind, bytes) in steps(script).take(8) {
        let message = [&vec![kind; usize::from(kind % 20) * (PLAIN_BYTES_MAX / 2 - 8)], bytes];
        sealer
            .seal(|sink| message.iter().for_each(|part| sink.put(part)), |part| wire.extend(part));
        sent.extend(message.concat());
    }
    assert!(open(&wire, part_bytes, schedule()) == sent);
}

/// A peer without a certificate gets no session, whatever it sends.
fn handshake(bytes: &[u8], dials: bool) {
    static NODE: LazyLock<(Name, Tls)> = LazyLock::new(|| {
        let node = Name::new("node").unwrap();
        let identity = Authority::generate(&node).unwrap().identity(&node, &[]).unwrap();
        (node, Tls::new(identity, Vec::new()).unwrap())
    });
    let (node, tls) = &*NODE;
    let stream = tokio::io::join(Cursor::new(bytes.to_vec()), tokio::io::sink());
    let session = if dials {
        let name = ServerName::try_from(certificate::tls_name(node)).unwrap();
        block_on(connect(stream, tls.client.clone(), name))
    } else {
        block_on(accept(stream, tls.server.clone()))
    };
    assert!(session.is_err());
}

pub fn records(input: &[u8]) {
    let Some((&[mode, size], script)) = input.split_first_chunk() else { return };
    let part_bytes = usize::from(size).pow(2) + 1;
    match mode % 8 {
        0 => handshake(script, size % 2 == 0),
        1 => echo(script, part_bytes, mode / 8),
        _ => receive(script, part_bytes),
    }
}
