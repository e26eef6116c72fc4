//! TLS 1.3 records (RFC 8446, section 5) after the handshake, sealed and opened in place.
//!
//! rustls makes the handshake and derives every key, as it does for the kernel's TLS. Its own
//! record layer allocates and copies each record twice, which cost more than the cipher
//! (journal/transport-cost.md). The bytes are standard, and the tests have rustls at the other end.

#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod handshake;
mod open;
mod seal;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicBool;

use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};
use parking_lot::Mutex;
use rustls::crypto::cipher::{self, Iv};
use rustls::{AlertDescription, ConnectionTrafficSecrets};

pub(crate) use self::handshake::{Session, accept, connect};
pub(crate) use self::open::Opener;
pub(crate) use self::seal::Sealer;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const PLAIN_BYTES_MAX: usize = 1 << 14;
const SEALED_BYTES_MAX: usize = PLAIN_BYTES_MAX + 256;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A handshake message's type and length. One more byte says whether the peer must update too.
const KEY_UPDATE: [u8; 4] = [24, 0, 0, 1];

/// What one system call moves. It stays in a core's cache from the cipher to the kernel.
const BUFFER_BYTES: usize = 8 * (HEADER_BYTES + SEALED_BYTES_MAX);

thread_local! {
    /// A node has thousands of connections, so one has a buffer only while it is using it.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

fn borrow_buffer() -> Vec<u8> {
    let mut buffer = SPARE.take();
    buffer.clear();
    buffer.reserve_exact(BUFFER_BYTES);
    buffer
}

type Secrets = (u64, ConnectionTrafficSecrets);

/// One direction's key, and the number of its next record.
struct Key {
    cipher: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): Secrets) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("only one suite is offered")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key is this cipher's");
        Self { cipher: LessSafeKey::new(key), iv, sequence }
    }

    fn next_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }
}

#[derive(Clone, Copy)]
enum Direction {
    Sending,
    Receiving,
}

type Derive = Box<dyn FnMut(Direction) -> Result<Key, rustls::Error> + Send>;

/// What a connection's two directions share.
struct Schedule {
    derive: Mutex<Derive>,
    /// The peer has asked for a new sending key.
    update_requested: AtomicBool,
    /// Why receiving has ended, which the peer is yet to be told.
    farewell: Mutex<Option<AlertDescription>>,
}

impl Schedule {
    fn end(&self, alert: AlertDescription, why: &str) -> io::Error {
        *self.farewell.lock() = Some(alert);
        invalid(why)
    }

    fn next(&self, direction: Direction) -> Key {
        self.derive.lock()(direction).expect("TLS 1.3 has key updates")
    }
}

/// The length of the record that starts with this header, with the header.
fn record_bytes(header: &[u8; HEADER_BYTES]) -> io::Result<usize> {
    match usize::from(u16::from_be_bytes([header[3], header[4]])) {
        length @ ..=SEALED_BYTES_MAX => Ok(HEADER_BYTES + length),
        _ => Err(invalid("an oversized TLS record")),
    }
}

fn invalid(what: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
