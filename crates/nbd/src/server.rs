//! One client's connection, from handshake to hang-up.
//!
//! A single task reads requests, answers those that need no waiting on the spot, and sends all
//! ready replies in one `writev`. It also polls those that must wait, which saves waking other threads.
//! When too much is in flight the socket is left unread, so memory stays bounded whatever the client does.
//!
//! A client that hangs up is owed nothing, and its requests are dropped. If it asked to disconnect
//! first, the protocol demands that its changes are made, even those that are still in the socket.

use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, poll, stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_util::sync::CancellationToken;

use crate::clients::Seat;
use crate::handshake::Contexts;
use crate::outbox::Outbox;
use crate::wire::{self, Request, command, part};
use crate::{Errno, Export, Exports, Piece, handshake, status};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
const IN_FLIGHT_REQUESTS_MAX: usize = 256;
/// Counts payloads being worked on and replies not yet sent. One more request may overshoot it.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;
/// Replies leave once this much is ready, so the client works on them while the next are made.
const BATCH_BYTES: usize = 64 << 10;
const INPUT_BYTES: usize = 64 << 10;

/// Serves one connection until the client leaves or breaks the protocol.
///
/// Returns only once none of the client's requests is under way. Connections that share a disk
/// which takes writes belong in [`Clients`](crate::Clients).
pub async fn serve<X: Exports>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    exports: &X,
) -> io::Result<()> {
    serve_in_turn(stream, exports, None).await
}

pub(crate) async fn serve_in_turn<X: Exports>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    exports: &X,
    seat: Option<&Seat>,
) -> io::Result<()> {
    let handshake = handshake::accept(&mut stream, exports);
    let Some(agreed) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?? else {
        return Ok(());
    };
    let mut connection = Connection {
        export: Arc::new(agreed.export),
        structured: agreed.structured,
        block_status: agreed.block_status,
        input: BytesMut::with_capacity(INPUT_BYTES),
        receiving: None,
        closing: false,
        seat,
        ahead: Vec::new(),
        queries: FuturesUnordered::new(),
        changes: FuturesUnordered::new(),
        working_bytes: 0,
        outbox: Outbox::default(),
    };
    let result = async {
        connection.run(&mut stream).await?;
        connection.wind_up(&mut stream).await
    };
    let result = result.await;
    // Before the socket closes, since the client may then dial again.
    connection.changes.clear();
    result
}

enum Done {
    Nothing,
    Read(Vec<Piece>),
    Status(status::Answer),
}

type Finished = (Request, Result<Done, Errno>);

struct Connection<'a, E> {
    export: Arc<E>,
    structured: bool,
    block_status: Contexts,
    input: BytesMut,
    /// A write whose data is still arriving, straight into its own buffer.
    receiving: Option<(Request, Vec<u8>)>,
    /// No more requests will be read.
    closing: bool,
    seat: Option<&'a Seat>,
    /// The clients that must finish before any more requests start.
    ahead: Vec<CancellationToken>,
    queries: FuturesUnordered<BoxFuture<'static, Finished>>,
    changes: FuturesUnordered<BoxFuture<'static, Finished>>,
    working_bytes: usize,
    outbox: Outbox,
}

impl<E: Export> Connection<'_, E> {
    /// Returns when all is answered after the last request, or when the client takes no more answers.
    async fn run(&mut self, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut hung_up = std::pin::pin!(OptionFuture::from(self.seat.map(Seat::hung_up)));
        loop {
            while let Poll::Ready(Some(finished)) = poll!(self.changes.next()) {
                self.finish(finished);
            }
            while let Poll::Ready(Some(finished)) = poll!(self.queries.next()) {
                self.finish(finished);
            }
            let starved = self.take_requests()?;
            let sending = self.outbox.has_remaining();
            if self.closing && !sending && self.queries.is_empty() && self.changes.is_empty() {
                return Ok(());
            }
            let backlog = !starved && self.has_room();
            let receive = async {
                match &mut self.receiving {
                    Some((request, data)) => {
                        let missing = request.len as usize - data.len();
                        reader.read_buf(&mut data.limit(missing)).await
                    }
                    None => {
                        self.input.reserve(INPUT_BYTES - self.input.len().min(INPUT_BYTES));
                        reader.read_buf(&mut self.input).await
                    }
                }
            };
            tokio::select! {
                biased;
                sent = writer.write_buf(&mut self.outbox), if sending => {
                    if !matches!(sent, Ok(1..)) {
                        return Ok(());
                    }
                }
                Some(finished) = self.queries.next() => self.finish(finished),
                Some(finished) = self.changes.next() => self.finish(finished),
                received = receive, if starved => {
                    if received? == 0 {
                        return Ok(());
                    }
                    self.look_ahead()?;
                }
                Some(()) = OptionFuture::from(self.ahead.last().map(CancellationToken::cancelled)) => {
                    self.ahead.pop();
                }
                Some(left) = &mut hung_up, if !starved && !backlog => return left,
                // A batch is ready and the socket is full. A client may send all its requests
                // before it reads any reply, so go on taking them.
                () = std::future::ready(()), if backlog => {}
            }
        }
    }

    fn look_ahead(&mut self) -> io::Result<()> {
        self.ahead = self.seat.map_or(Ok(Vec::new()), Seat::ahead)?;
        Ok(())
    }

    /// Makes the changes of a client that takes no more answers, if it asked to disconnect.
    async fn wind_up(&mut self, reader: impl AsyncRead + Unpin) -> io::Result<()> {
        self.queries.clear();
        let mut unread = Vec::new();
        if !self.closing {
            // Far more than a closed socket holds. A reset comes only after all that it holds.
            let mut rest = reader.take(IN_FLIGHT_BYTES_MAX as u64);
            while let Ok(1..) = rest.read_buf(&mut self.input).await {}
            let Some(changes) = self.changes_before_disconnect()? else { return Ok(()) };
            unread = changes;
            self.export.disconnected();
            self.look_ahead()?;
        }
        while self.changes.next().await.is_some() {}
        for client in &self.ahead {
            client.cancelled().await;
        }
        let export = &*self.export;
        let change = |(request, data)| perform(export, request, data, self.block_status).map(drop);
        stream::iter(unread).for_each_concurrent(IN_FLIGHT_REQUESTS_MAX, change).await;
        Ok(())
    }

    /// `None` unless the input has a request to disconnect.
    fn changes_before_disconnect(&mut self) -> io::Result<Option<Vec<(Request, Bytes)>>> {
        let mut changes = Vec::new();
        loop {
            let (request, mut data) = match self.receiving.take() {
                Some(begun) => begun,
                None => match Request::decode(&mut self.input)? {
                    Some(request) => (request, Vec::new()),
                    None => return Ok(None),
                },
            };
            match request.command {
                command::DISCONNECT => return Ok(Some(changes)),
                command::READ | command::BLOCK_STATUS => continue,
                command::WRITE => {
                    let missing = request.len as usize - data.len();
                    let Some(rest) = self.input.get(..missing) else { return Ok(None) };
                    data.reserve_exact(missing);
                    data.extend_from_slice(rest);
                    self.input.advance(missing);
                }
                _ => {}
            }
            if check(&request, &*self.export, self.block_status).is_ok() {
                changes.push((request, data.into()));
            }
        }
    }

    fn has_room(&self) -> bool {
        !self.closing
            && self.ahead.is_empty()
            && self.queries.len() + self.changes.len() < IN_FLIGHT_REQUESTS_MAX
            && self.working_bytes + self.outbox.remaining() < IN_FLIGHT_BYTES_MAX
    }

    /// Starts requests that have arrived whole. Returns whether it stopped for want of input.
    fn take_requests(&mut self) -> io::Result<bool> {
        let batch_end = self.outbox.remaining() + BATCH_BYTES;
        while self.has_room() && self.outbox.remaining() < batch_end {
            if let Some((request, data)) = &self.receiving {
                if data.len() < request.len as usize {
                    return Ok(true);
                }
                let (request, data) = self.receiving.take().expect("matched above");
                self.begin(request, data.into());
                continue;
            }
            let Some(request) = Request::decode(&mut self.input)? else { return Ok(true) };
            match request.command {
                command::DISCONNECT => {
                    self.export.disconnected();
                    self.closing = true;
                }
                // Its data would have to be read to find the next request.
                command::WRITE if request.len > wire::PAYLOAD_BYTES_MAX => {
                    self.reply(request, Err(Errno::OVERFLOW));
                    self.closing = true;
                }
                command::WRITE => {
                    let mut data = Vec::with_capacity(request.len as usize);
                    data.put((&mut self.input).take(request.len as usize));
                    self.receiving = Some((request, data));
                }
                _ => self.begin(request, Bytes::new()),
            }
        }
        Ok(false)
    }

    fn begin(&mut self, request: Request, data: Bytes) {
        if let Err(errno) = check(&request, &*self.export, self.block_status) {
            return self.reply(request, Err(errno));
        }
        let (export, contexts) = (self.export.clone(), self.block_status);
        let mut work =
            Box::pin(async move { (request, perform(&*export, request, data, contexts).await) });
        self.working_bytes += payload_bytes(&request);
        match (&mut work).now_or_never() {
            Some(finished) => self.finish(finished),
            None if matches!(request.command, command::READ | command::BLOCK_STATUS) => {
                self.queries.push(work);
            }
            None => self.changes.push(work),
        }
    }

    fn finish(&mut self, (request, result): Finished) {
        self.working_bytes -= payload_bytes(&request);
        self.reply(request, result);
    }

    fn reply(&mut self, request: Request, result: Result<Done, Errno>) {
        let must_structure =
            self.structured && matches!(request.command, command::READ | command::BLOCK_STATUS);
        match result {
            Ok(Done::Nothing) => self.simple(&request, 0),
            Err(errno) if !must_structure => self.simple(&request, errno.0),
            Err(errno) => {
                let out = self.only_part(&request, part::ERROR, 6);
                out.put_u32(errno.0);
                out.put_u16(0);
            }
            Ok(Done::Read(pieces)) => self.reply_to_read(&request, pieces),
            Ok(Done::Status(answer)) => answer.encode(request.cookie, self.outbox.header()),
        }
    }

    /// Always one part: each further part costs QEMU more system calls than the zeros it saves.
    fn reply_to_read(&mut self, request: &Request, pieces: Vec<Piece>) {
        if !self.structured {
            self.simple(request, 0);
        } else if pieces.iter().all(|piece| matches!(piece, Piece::Zeros(_))) {
            let out = self.only_part(request, part::HOLE, 12);
            out.put_u64(request.offset);
            out.put_u32(request.len);
            return;
        } else {
            self.only_part(request, part::DATA, 8 + request.len).put_u64(request.offset);
        }
        for piece in pieces {
            match piece {
                Piece::Data(bytes) => self.outbox.push(bytes),
                Piece::Zeros(len) => self.outbox.push_zeros(len as usize),
            }
        }
    }

    fn simple(&mut self, request: &Request, errno: u32) {
        let out = self.outbox.header();
        out.put_u32(wire::SIMPLE_REPLY_MAGIC);
        out.put_u32(errno);
        out.put_u64(request.cookie);
    }

    /// Starts a structured reply of one part, whose `len` bytes the caller adds.
    fn only_part(&mut self, request: &Request, kind: u16, len: u32) -> &mut BytesMut {
        let out = self.outbox.header();
        out.put_u32(wire::STRUCTURED_REPLY_MAGIC);
        out.put_u16(part::FLAG_DONE);
        out.put_u16(kind);
        out.put_u64(request.cookie);
        out.put_u32(len);
        out
    }
}

fn payload_bytes(request: &Request) -> usize {
    match request.command {
        command::READ | command::WRITE => request.len as usize,
        _ => 0,
    }
}

fn check(request: &Request, export: &impl Export, contexts: Contexts) -> Result<(), Errno> {
    let (own_flags, past_end) = match request.command {
        command::WRITE | command::WRITE_ZEROES | command::TRIM if export.read_only() => {
            return Err(Errno::PERMISSION);
        }
        command::READ | command::TRIM | command::FLUSH => (0, Errno::INVALID),
        command::WRITE => (0, Errno::NO_SPACE),
        command::WRITE_ZEROES => (command::FLAG_NO_HOLE, Errno::NO_SPACE),
        command::BLOCK_STATUS if contexts.any() => (command::FLAG_ONE_EXTENT, Errno::INVALID),
        _ => return Err(Errno::INVALID),
    };
    if request.flags & !(own_flags | command::FLAG_FUA) != 0 {
        Err(Errno::INVALID)
    } else if request.command == command::FLUSH {
        Ok(())
    } else if payload_bytes(request) > wire::PAYLOAD_BYTES_MAX as usize {
        Err(Errno::OVERFLOW)
    } else if request.len == 0 {
        Err(Errno::INVALID)
    } else if request.offset.checked_add(request.len.into()).is_none_or(|end| end > export.size()) {
        Err(past_end)
    } else {
        Ok(())
    }
}

async fn perform(
    export: &impl Export,
    request: Request,
    data: Bytes,
    contexts: Contexts,
) -> Result<Done, Errno> {
    let Request { offset, len, flags, .. } = request;
    let fua = flags & command::FLAG_FUA != 0;
    match request.command {
        command::READ => {
            let pieces = export.read(offset, len).await?;
            // A wrong length would shift every later reply.
            if pieces.iter().map(Piece::len).sum::<u64>() != u64::from(len) {
                return Err(Errno::IO);
            }
            return Ok(Done::Read(pieces));
        }
        command::BLOCK_STATUS => {
            return status::ask(export, request, contexts).await.map(Done::Status);
        }
        command::WRITE => export.write(offset, data, fua).await?,
        command::FLUSH => export.flush().await?,
        // On this error, and no other, QEMU writes the zeros itself.
        _ if flags & command::FLAG_NO_HOLE != 0 && !export.has_room().await => {
            return Err(Errno::UNSUPPORTED);
        }
        _ => export.zero(offset, len, fua).await?,
    }
    Ok(Done::Nothing)
}
