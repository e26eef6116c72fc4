//! The version of what nodes, sites and the command line say to each other.
//!
//! Two programs work together only if their versions are equal.

use std::collections::HashMap;
use std::io;

use parking_lot::Mutex;

use crate::Peer;

/// Raise it with any change that the last release could not work beside.
pub const PROTOCOL: u16 = 11;

/// How far another version may be from this one and still be named in a refusal.
const NAMED_WITHIN: u16 = 4;
const PREFIX: &str = "flockshift/0.";

/// The other end speaks this version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "it speaks protocol {0}, and this program speaks protocol {PROTOCOL}; upgrade the one with the \
     lower number"
)]
pub struct OtherProtocol(pub u16);

impl OtherProtocol {
    /// Why a dial failed is passed on only in words.
    pub fn named_in(error: &impl ToString) -> Option<Self> {
        let cause = error.to_string();
        (0..2 * PROTOCOL).map(Self).find(|it| cause.contains(&it.to_string()))
    }
}

/// The nodes whose last dial found another version.
#[derive(Default)]
pub(crate) struct Mismatches(Mutex<HashMap<Peer, OtherProtocol>>);

impl Mismatches {
    pub fn of(&self, peer: &Peer) -> Option<OtherProtocol> {
        self.0.lock().get(peer).copied()
    }

    /// Takes in how a dial has ended, and logs a mismatch when it begins.
    pub fn note(&self, peer: &Peer, failure: Option<&io::Error>) {
        let found = failure.and_then(|error| error.get_ref()?.downcast_ref::<OtherProtocol>());
        let Some(other) = found else {
            self.0.lock().remove(peer);
            return;
        };
        if self.0.lock().insert(peer.clone(), *other) != Some(*other) {
            tracing::warn!("node {} at {} runs another release: {other}", peer.name, peer.address);
        }
    }
}

fn name(version: u16) -> Vec<u8> {
    format!("{PREFIX}{version}").into_bytes()
}

/// What to list in a TLS handshake, with this program's version first. A server picks the first of its
/// own list that the client has, so the others only let the two learn that they differ, and how.
pub(crate) fn names() -> Vec<Vec<u8>> {
    let others = (PROTOCOL - NAMED_WITHIN..=PROTOCOL + NAMED_WITHIN).rev();
    [PROTOCOL].into_iter().chain(others.filter(|other| *other != PROTOCOL)).map(name).collect()
}

/// Checks what the handshake picked. Both ends do so before any call.
pub(crate) fn require(picked: Option<&[u8]>) -> io::Result<()> {
    let version = || str::from_utf8(picked?).ok()?.strip_prefix(PREFIX)?.parse().ok();
    match version() {
        Some(PROTOCOL) => Ok(()),
        Some(other) => Err(io::Error::other(OtherProtocol(other))),
        None => Err(io::Error::other("it named no protocol in the handshake")),
    }
}
