//! The clients of one listening socket, and the order in which they hung up.
//!
//! A request starts only once every client that had hung up before it was sent can change nothing
//! more. The kernel is asked who has, since a connection's own task may not have run yet. A client
//! waits only for those that left before it did, so no two wait for each other.

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::event::{Timespec, epoll};
use tokio::net::{UnixStream, unix::pipe};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::server::serve_in_turn;
use crate::{Exports, Socket};

/// Serves connections that share disks.
pub struct Clients {
    /// An epoll set that reports hang-ups alone, however much a socket still has to be read.
    /// It poses as a pipe, so that Tokio can wait for it.
    hang_ups: pipe::Receiver,
    seats: Mutex<Seats>,
}

#[derive(Default)]
struct Seats {
    issued: u64,
    present: HashMap<u64, Signals>,
    /// Those that have hung up but not finished, earliest first.
    leaving: Vec<(u64, Signals)>,
}

#[derive(Clone, Default)]
struct Signals {
    hung_up: CancellationToken,
    finished: CancellationToken,
}

impl Clients {
    pub fn new() -> io::Result<Arc<Self>> {
        let set = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let hang_ups = pipe::Receiver::from_owned_fd_unchecked(set)?;
        Ok(Arc::new(Self { hang_ups, seats: Mutex::default() }))
    }

    /// As [`serve`](crate::serve). Call it in the order of accepting.
    pub fn serve<X: Exports>(
        self: &Arc<Self>,
        stream: UnixStream,
        exports: X,
    ) -> impl Future<Output = io::Result<()>> + use<X> {
        let seat = self.seat(&stream);
        async move { serve_in_turn(Socket::new(stream)?, &exports, Some(&seat?)).await }
    }

    fn seat(self: &Arc<Self>, stream: &UnixStream) -> io::Result<Seat> {
        let mut seats = self.seats.lock();
        let (number, signals) = (seats.issued, Signals::default());
        let data = epoll::EventData::new_u64(number);
        epoll::add(&self.hang_ups, stream, data, epoll::EventFlags::ONESHOT)?;
        seats.issued += 1;
        seats.present.insert(number, signals.clone());
        let Signals { hung_up, finished } = signals;
        Ok(Seat { clients: self.clone(), number, hung_up, _finished: finished.drop_guard() })
    }

    fn note_hang_ups(&self, seats: &mut Seats) -> io::Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 16];
        loop {
            let (events, _) = epoll::wait(&self.hang_ups, &mut buffer, Some(&Timespec::default()))?;
            if events.is_empty() {
                return Ok(());
            }
            for event in events {
                let gone = seats.present.remove_entry(&event.data.u64());
                gone.iter().for_each(|(_, signals)| signals.hung_up.cancel());
                seats.leaving.extend(gone);
            }
        }
    }
}

/// One connection's place. Keep it until the connection can change nothing more.
pub(crate) struct Seat {
    clients: Arc<Clients>,
    number: u64,
    hung_up: CancellationToken,
    _finished: DropGuard,
}

impl Seat {
    /// Each is cancelled once a client that has hung up before this one has finished.
    pub fn ahead(&self) -> io::Result<Vec<CancellationToken>> {
        let mut seats = self.clients.seats.lock();
        if seats.present.len() > 1 {
            self.clients.note_hang_ups(&mut seats)?;
        }
        let ahead = seats.leaving.iter().take_while(|(number, _)| *number != self.number);
        Ok(ahead.map(|(_, signals)| signals.finished.clone()).collect())
    }

    /// Returns once the client has closed its socket in both directions. Safe to cancel.
    pub async fn hung_up(&self) -> io::Result<()> {
        while let Some(ready) =
            self.hung_up.run_until_cancelled(self.clients.hang_ups.readable()).await
        {
            ready?;
            let _no_longer_ready =
                self.clients.hang_ups.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            self.clients.note_hang_ups(&mut self.clients.seats.lock())?;
        }
        Ok(())
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut seats = self.clients.seats.lock();
        seats.present.remove(&self.number);
        seats.leaving.retain(|(number, _)| *number != self.number);
    }
}
