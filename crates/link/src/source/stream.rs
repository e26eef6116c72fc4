//! Puts each stream's requests back in order, since they come by any connection.
//!
//! A stream's encoder passes from each piece to the next. A piece that fails drops it, and the next
//! starts a new frame.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};
use tokio::time::Instant;

use crate::code::Encoder;
use crate::wire::{STREAM_IDLE_MAX, Subject, Turn};

/// A request that has not come this long after a later one never will.
const TURN_WAIT_MAX: Duration = Duration::from_secs(20);

pub struct Coder {
    pub encoder: Encoder,
    /// Held by an encoder of long reach.
    pub long: Option<OwnedSemaphorePermit>,
    /// The scattered bytes that must pass before the stream may drop to the least level for them.
    pub unpaid_bytes: usize,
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
    pub subject: Option<Subject>,
    pub before: Option<oneshot::Receiver<Coder>>,
    pub after: oneshot::Sender<Coder>,
    pub line: Line,
}

#[derive(Default)]
struct State {
    subject: Option<Subject>,
    coder: Option<oneshot::Receiver<Coder>>,
    last_in_line: Option<oneshot::Receiver<()>>,
    /// The first turn whose coding has not begun.
    uncoded: u64,
    /// The turns and positions of chunks that were sent ahead of their pieces.
    withdrawn: Vec<(u64, u16)>,
}

#[derive(Default)]
pub struct Stream {
    state: Mutex<State>,
    next: watch::Sender<u64>,
    /// The turns before this hold up a piece that a guest is waiting for and could not overtake.
    awaited: watch::Sender<u64>,
}

impl Stream {
    /// Waits until every earlier request has its place. `None` if one never comes.
    pub async fn place(&self, turn: u64, subject: Option<Subject>) -> Option<Place> {
        let mut next = self.next.subscribe();
        tokio::time::timeout(TURN_WAIT_MAX, next.wait_for(|next| *next == turn))
            .await
            .ok()?
            .ok()?;
        let (mut state, (after, coder), (_behind, last)) =
            (self.state.lock(), oneshot::channel(), oneshot::channel());
        state.subject = subject.or(state.subject.take());
        self.next.send_replace(turn + 1);
        let line = Line { ahead: state.last_in_line.replace(last), _behind };
        Some(Place {
            subject: state.subject.clone(),
            before: state.coder.replace(coder),
            after,
            line,
        })
    }

    /// Takes a chunk out of a piece, unless the piece's coding has begun. The piece is then awaited.
    pub fn withdraw(&self, turn: u64, position: u16) -> bool {
        let mut state = self.state.lock();
        if turn < state.uncoded {
            self.awaited.send_modify(|awaited| *awaited = (*awaited).max(turn + 1));
            return false;
        }
        state.withdrawn.push((turn, position));
        true
    }

    /// Returns when a guest is waiting for this piece, or for one that is decoded after it.
    pub async fn awaited(&self, turn: u64) {
        _ = self.awaited.subscribe().wait_for(|awaited| turn < *awaited).await;
    }

    /// Returns the positions that were withdrawn from this piece.
    pub fn begin_coding(&self, turn: u64) -> Vec<u16> {
        let mut state = self.state.lock();
        state.uncoded = state.uncoded.max(turn + 1);
        // An earlier piece that failed leaves its own behind.
        let due = state.withdrawn.extract_if(.., |(other, _)| *other <= turn);
        due.filter(|(other, _)| *other == turn).map(|(_, position)| position).collect()
    }
}

#[derive(Default)]
pub struct Streams(Mutex<HashMap<u64, (Arc<Stream>, Instant)>>);

impl Streams {
    pub fn of(&self, turn: Turn) -> Arc<Stream> {
        let mut streams = self.0.lock();
        let (stream, used) =
            streams.entry(turn.stream).or_insert_with(|| (Arc::default(), Instant::now()));
        *used = Instant::now();
        stream.clone()
    }

    /// Frees idle encoders. A stream is kept longer, for a request that is late.
    pub fn shed(&self) {
        self.0.lock().retain(|_, (stream, used)| {
            stream.state.lock().coder.take_if(|_| used.elapsed() > STREAM_IDLE_MAX);
            used.elapsed() < TURN_WAIT_MAX || Arc::strong_count(stream) > 1
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_chunk_leaves_an_uncoded_piece_and_hurries_a_coded_one_with_those_before_it() {
        let (stream, turns) = (Stream::default(), [0, 1, 2]);
        let awaited = || turns.map(|turn| stream.awaited(turn).now_or_never().is_some());

        assert!(stream.withdraw(2, 5) && stream.withdraw(0, 3));
        assert_eq!(turns.map(|turn| stream.begin_coding(turn)), [vec![3], vec![], vec![5]]);
        assert_eq!(awaited(), [false; 3]);
        assert!(!stream.withdraw(1, 1) && !stream.withdraw(0, 1));
        assert_eq!(awaited(), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_earlier_ones_and_not_for_one_that_is_lost() {
        let stream = Stream::default();
        let (second, first, fourth) =
            tokio::join!(stream.place(1, None), stream.place(0, None), stream.place(3, None));
        assert!(
            first.unwrap().before.is_none() && second.unwrap().before.is_some() && fourth.is_none()
        );
    }
}
