//! Puts each connection's requests back in order, since they are answered concurrently.
//!
//! A stream's encoder passes from each piece to the next. A piece that fails drops it, and the next
//! starts a new frame.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rpc::Call;
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};

use crate::code::Encoder;
use crate::wire::{Disk, InStream};

/// An encoder is dropped after this long unused.
const ENCODER_IDLE_MAX: Duration = Duration::from_secs(5);

pub struct Stream {
    pub encoder: Encoder,
    /// Held by an encoder of long reach.
    pub long: Option<OwnedSemaphorePermit>,
}

#[derive(Default)]
struct Session {
    next_turn: watch::Sender<u32>,
    disk: Option<Disk>,
    encoder: Option<(oneshot::Receiver<Stream>, Instant)>,
    last_in_line: Option<oneshot::Receiver<()>>,
    /// The first turn whose coding has not begun.
    uncoded_turn: u32,
    /// The turns and positions of chunks that were sent ahead of their pieces.
    withdrawn: Vec<(u32, u16)>,
    /// The latest turn that a guest is waiting for and could not overtake.
    awaited_turn: watch::Sender<Option<u32>>,
}

/// Turns wrap around.
fn is_before(turn: u32, other: u32) -> bool {
    turn.wrapping_sub(other).cast_signed() < 0
}

/// A stream's pieces take memory in their order, or later ones could hold all that an earlier one
/// waits for. Dropping this lets the next one ask.
pub struct Line {
    ahead: Option<oneshot::Receiver<()>>,
    _behind: oneshot::Sender<()>,
}

impl Line {
    pub async fn reach_front(&mut self) {
        if let Some(ahead) = self.ahead.take() {
            _ = ahead.await;
        }
    }
}

/// One piece's place in its stream.
pub struct Place {
    pub disk: Option<Disk>,
    pub before: Option<oneshot::Receiver<Stream>>,
    pub after: oneshot::Sender<Stream>,
    pub line: Line,
}

#[derive(Clone, Default)]
pub struct Streams(Arc<Mutex<HashMap<u64, Session>>>);

impl Streams {
    /// Waits until every earlier request has its place. `None` if the connection ends first.
    pub async fn place(&self, call: &Call, ask: &InStream) -> Option<Place> {
        let open = || {
            let (streams, call) = (self.clone(), call.clone());
            tokio::spawn(async move {
                call.closed.cancelled().await;
                streams.0.lock().remove(&call.connection);
            });
            Session::default()
        };
        let mut next =
            self.0.lock().entry(call.connection).or_insert_with(open).next_turn.subscribe();
        next.wait_for(|next| *next == ask.turn).await.ok()?;

        let mut sessions = self.0.lock();
        let session = sessions.get_mut(&call.connection)?;
        let (after, receiver) = oneshot::channel();
        let before = session.encoder.replace((receiver, Instant::now())).filter(|_| !ask.restart);
        session.disk = ask.disk.or(session.disk);
        session.next_turn.send_replace(ask.turn.wrapping_add(1));
        let (_behind, last) = oneshot::channel();
        let line = Line { ahead: session.last_in_line.replace(last), _behind };
        Some(Place { disk: session.disk, before: before.map(|(encoder, _)| encoder), after, line })
    }

    /// Takes a chunk out of a piece, unless the piece's coding has begun. The piece is then awaited.
    pub fn withdraw(&self, connection: u64, turn: u32, position: u16) -> bool {
        let mut sessions = self.0.lock();
        let Some(session) = sessions.get_mut(&connection) else { return false };
        let is_coded = is_before(turn, session.uncoded_turn);
        if !is_coded {
            session.withdrawn.push((turn, position));
        } else if session.awaited_turn.borrow().is_none_or(|latest| is_before(latest, turn)) {
            session.awaited_turn.send_replace(Some(turn));
        }
        !is_coded
    }

    /// Returns when a guest is waiting for this piece, or for one that is decoded after it.
    pub async fn awaited(&self, connection: u64, turn: u32) {
        let awaited =
            self.0.lock().get(&connection).map(|session| session.awaited_turn.subscribe());
        if let Some(mut awaited) = awaited {
            _ = awaited
                .wait_for(|latest| latest.is_some_and(|latest| !is_before(latest, turn)))
                .await;
        }
    }

    /// Returns the positions that were withdrawn from this piece.
    pub fn begin_coding(&self, connection: u64, turn: u32) -> Vec<u16> {
        let mut sessions = self.0.lock();
        let Some(session) = sessions.get_mut(&connection) else { return Vec::new() };
        if !is_before(turn, session.uncoded_turn) {
            session.uncoded_turn = turn.wrapping_add(1);
        }
        // An earlier piece that failed leaves its own behind.
        let due = session.withdrawn.extract_if(.., |(other, _)| !is_before(turn, *other));
        due.filter(|(other, _)| *other == turn).map(|(_, position)| position).collect()
    }

    pub fn drop_idle_encoders(&self) {
        for session in self.0.lock().values_mut() {
            session.encoder.take_if(|(_, used)| used.elapsed() > ENCODER_IDLE_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_chunk_leaves_an_uncoded_piece_and_hurries_a_coded_one_with_those_before_it() {
        let (streams, first) = (Streams::default(), u32::MAX - 1);
        streams.0.lock().insert(7, Session { uncoded_turn: first, ..Session::default() });
        let turns = [first, u32::MAX, 0];
        let awaited = || turns.map(|turn| streams.awaited(7, turn).now_or_never().is_some());

        assert!(streams.withdraw(7, 0, 5) && streams.withdraw(7, first, 3));
        assert_eq!(turns.map(|turn| streams.begin_coding(7, turn)), [vec![3], vec![], vec![5]]);
        assert_eq!(awaited(), [false; 3]);
        assert!(!streams.withdraw(7, u32::MAX, 1) && !streams.withdraw(7, first, 1));
        assert_eq!(awaited(), [true, true, false]);
        assert!(!streams.withdraw(8, 1, 1));
    }
}
