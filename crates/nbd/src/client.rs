//! A pipelined client. Clones share one connection, and calls on it may overlap freely.

mod negotiate;
mod replies;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use self::negotiate::Terms;
use self::replies::{Pending, Reply};
use crate::outbox::Outbox;
use crate::wire::{self, Request, Status, can, command};
use crate::{Address, Errno, Extent, Socket, Uri};

const QUEUED_REQUESTS_MAX: usize = 64;
/// The span of one request that carries no payload.
const RANGE_BYTES_MAX: u32 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(
        "{0} is not an NBD URI; write nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH"
    )]
    Uri(String),
    #[error("cannot open {uri}: {cause}")]
    Connect { uri: String, cause: io::Error },
    /// The connection is still good.
    #[error("the NBD server refused the request: {0}")]
    Refused(Errno),
    /// The request may or may not have taken effect. Connect again.
    #[error("the NBD connection was lost: {0}")]
    Lost(String),
}

/// It asks to disconnect, in the background, when the last clone is dropped. No call has a timeout,
/// and dropping one leaves the connection usable.
#[derive(Clone)]
pub struct Client {
    terms: Terms,
    requests: mpsc::Sender<(Request, Bytes)>,
    shared: Arc<Shared>,
}

struct Shared {
    next_cookie: AtomicU64,
    /// By cookie; or why the connection ended.
    pending: Mutex<Result<HashMap<u64, Pending>, String>>,
    closed: CancellationToken,
}

impl Client {
    pub async fn connect(uri: &str) -> Result<Self, ClientError> {
        let Uri { address, export } = uri.parse()?;
        let connect = async {
            match address {
                Address::Unix(path) => {
                    Self::over(Socket::new(UnixStream::connect(path).await?)?, &export).await
                }
                Address::Tcp(address) => {
                    let stream = TcpStream::connect(address).await?;
                    stream.set_nodelay(true)?;
                    Self::over(stream, &export).await
                }
            }
        };
        connect.await.map_err(|cause| ClientError::Connect { uri: uri.to_owned(), cause })
    }

    /// Opens `export` over a stream that is already connected.
    pub async fn over(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        export: &str,
    ) -> io::Result<Self> {
        Self::with_context(stream, export, wire::ALLOCATION).await
    }

    /// The ranges that one of an export's dirty bitmaps marks, ascending. It then disconnects.
    pub async fn read_bitmap(
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        export: &str,
        bitmap: &str,
    ) -> io::Result<Vec<Range<u64>>> {
        let context = format!("{}{bitmap}", wire::BITMAP);
        let client = Self::with_context(stream, export, context.as_bytes()).await?;
        if !client.terms.block_status {
            return Err(io::Error::other(format!("the server does not offer {context}")));
        }
        let parts = Vec::from_iter(split(0, client.size(), RANGE_BYTES_MAX));
        let asked = stream::iter(parts).map(|(offset, len)| client.status(offset, len.into()));
        let parts: Vec<_> =
            asked.buffered(QUEUED_REQUESTS_MAX).try_collect().await.map_err(io::Error::other)?;
        let (mut start, mut dirty) = (0, Vec::new());
        for Status { len, state } in parts.into_iter().flatten() {
            let end = start + u64::from(len);
            dirty.extend((state & wire::STATE_DIRTY != 0).then_some(start..end));
            start = end;
        }
        client.disconnect().await;
        Ok(dirty)
    }

    async fn with_context(
        mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        export: &str,
        context: &[u8],
    ) -> io::Result<Self> {
        let terms = negotiate::open(&mut stream, export, context).await?;
        let (requests, queue) = mpsc::channel(QUEUED_REQUESTS_MAX);
        let pending = Mutex::new(Ok(HashMap::new()));
        let closed = CancellationToken::new();
        let shared = Arc::new(Shared { next_cookie: AtomicU64::new(1), pending, closed });
        let client = Self { terms, requests, shared: shared.clone() };
        tokio::spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            let ended = tokio::select! {
                ended = send(writer, queue) => ended,
                ended = replies::receive(BufReader::with_capacity(32 << 10, reader), &shared) => ended,
            };
            *shared.pending.lock() = Err(ended.err().map_or("closed".into(), |e| e.to_string()));
            shared.closed.cancel();
        });
        Ok(client)
    }

    /// Returns once every clone is gone and the server has been asked to disconnect. A program that
    /// exits before that looks as if it had crashed.
    pub async fn disconnect(self) {
        let closed = self.shared.closed.clone();
        drop(self);
        closed.cancelled().await;
    }

    pub fn size(&self) -> u64 {
        self.terms.size
    }

    /// Reads any length, as several requests if need be.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Bytes, ClientError> {
        let reads = split(offset, len as u64, self.terms.payload_bytes_max)
            .map(|(offset, len)| self.call(command::READ, 0, offset, len, Bytes::new()));
        let mut parts: Vec<_> = try_join_all(reads).await?.into_iter().map(|r| r.data).collect();
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat() }.into())
    }

    /// With `fua`, returns only once the data is durable.
    pub async fn write(&self, offset: u64, data: Bytes, fua: bool) -> Result<(), ClientError> {
        let flags = if fua { command::FLAG_FUA } else { 0 };
        let writes =
            split(offset, data.len() as u64, self.terms.payload_bytes_max).map(|(at, len)| {
                let part = data.slice((at - offset) as usize..).slice(..len as usize);
                self.call(command::WRITE, flags, at, len, part)
            });
        try_join_all(writes).await.map(drop)
    }

    pub async fn write_zeroes(&self, offset: u64, len: u64) -> Result<(), ClientError> {
        self.over_range(command::WRITE_ZEROES, offset, len).await
    }

    pub async fn trim(&self, offset: u64, len: u64) -> Result<(), ClientError> {
        self.over_range(command::TRIM, offset, len).await
    }

    pub async fn flush(&self) -> Result<(), ClientError> {
        if self.terms.flags & can::FLUSH != 0 {
            self.call(command::FLUSH, 0, 0, 0, Bytes::new()).await?;
        }
        Ok(())
    }

    /// Consecutive extents that cover exactly this range. A server that does not report block
    /// status yields only extents that may hold data.
    pub async fn block_status(&self, offset: u64, len: u64) -> Result<Vec<Extent>, ClientError> {
        let extent = |Status { len, state }| Extent { len, zero: state & wire::STATE_ZERO != 0 };
        Ok(self.status(offset, len).await?.into_iter().map(extent).collect())
    }

    async fn status(&self, offset: u64, len: u64) -> Result<Vec<Status>, ClientError> {
        let (mut at, end) = (offset, offset + len);
        let mut extents = Vec::new();
        while at < end {
            let len = (end - at).min(RANGE_BYTES_MAX.into()) as u32;
            let found = if self.terms.block_status {
                self.call(command::BLOCK_STATUS, 0, at, len, Bytes::new()).await?.extents
            } else {
                vec![Status { len, state: 0 }]
            };
            for extent in found {
                let len = (end - at).min(extent.len.into()) as u32;
                extents.extend((len > 0).then_some(Status { len, ..extent }));
                at += u64::from(len);
            }
        }
        Ok(extents)
    }

    async fn over_range(&self, command: u16, offset: u64, len: u64) -> Result<(), ClientError> {
        let calls = split(offset, len, RANGE_BYTES_MAX)
            .map(|(offset, len)| self.call(command, 0, offset, len, Bytes::new()));
        try_join_all(calls).await.map(drop)
    }

    async fn call(
        &self,
        command: u16,
        flags: u16,
        offset: u64,
        len: u32,
        data: Bytes,
    ) -> Result<Reply, ClientError> {
        let cookie = self.shared.next_cookie.fetch_add(1, Ordering::Relaxed);
        let request = Request { flags, command, cookie, offset, len };
        let (done, reply) = oneshot::channel();
        if let Ok(slot) = self.requests.reserve().await
            && let Ok(pending) = &mut *self.shared.pending.lock()
        {
            pending.insert(cookie, Pending::new(request, done));
            slot.send((request, data));
        } else {
            drop(done);
        }
        match reply.await {
            Ok(reply) => reply.map_err(ClientError::Refused),
            Err(_) => {
                // The connection's task may not have recorded the cause yet.
                let cause = self.shared.pending.lock().as_ref().err().cloned();
                Err(ClientError::Lost(
                    cause.unwrap_or_else(|| "a reply was cut short or malformed".into()),
                ))
            }
        }
    }
}

fn split(offset: u64, len: u64, part_max: u32) -> impl Iterator<Item = (u64, u32)> {
    let starts = (0..len).step_by(part_max as usize);
    starts.map(move |start| (offset + start, (len - start).min(part_max.into()) as u32))
}

async fn send(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<(Request, Bytes)>,
) -> io::Result<()> {
    let mut outbox = Outbox::default();
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, QUEUED_REQUESTS_MAX).await > 0 {
        for (request, data) in batch.drain(..) {
            request.encode(outbox.header());
            if data.has_remaining() {
                outbox.push(data);
            }
        }
        writer.write_all_buf(&mut outbox).await?;
    }
    let goodbye = Request { flags: 0, command: command::DISCONNECT, cookie: 0, offset: 0, len: 0 };
    goodbye.encode(outbox.header());
    writer.write_all_buf(&mut outbox).await
}
