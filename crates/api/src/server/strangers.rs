//! Keeps each connection in a [`Lobby`] until a request on it has had a working token.

pub mod keys;

use std::collections::HashMap;
use std::future::{Ready, ready};
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum_server::accept::Accept;
use parking_lot::Mutex;
use rpc::{Lobby, Place};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

#[derive(Clone, Default)]
pub struct Strangers {
    lobby: Arc<Lobby>,
    keys: Arc<keys::Keys>,
    places: Arc<Mutex<HashMap<SocketAddr, Place>>>,
}

impl Strangers {
    /// The connection from this address is known now, or has ended.
    pub fn release(&self, client: SocketAddr) {
        self.places.lock().remove(&client);
    }

    fn enter(&self, stream: TcpStream) -> io::Result<Connection> {
        stream.set_nodelay(true)?;
        let (client, close) = (stream.peer_addr()?, CancellationToken::new());
        let place = self.lobby.enter(close.clone());
        self.places.lock().insert(client, place);
        let evicted = Box::pin(close.cancelled_owned());
        Ok(Connection { stream, client, evicted, strangers: self.clone() })
    }
}

impl<S> Accept<TcpStream, S> for Strangers {
    type Stream = Connection;
    type Service = S;
    type Future = Ready<io::Result<(Connection, S)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        ready(self.enter(stream).map(|connection| (connection, service)))
    }
}

/// Fails once it has lost its place.
pub struct Connection {
    stream: TcpStream,
    client: SocketAddr,
    evicted: Pin<Box<WaitForCancellationFutureOwned>>,
    strangers: Strangers,
}

impl Connection {
    fn stream(&mut self, cx: &mut Context) -> io::Result<Pin<&mut TcpStream>> {
        match self.evicted.as_mut().poll(cx) {
            Poll::Ready(()) => Err(io::ErrorKind::ConnectionAborted.into()),
            Poll::Pending => Ok(Pin::new(&mut self.stream)),
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.strangers.release(self.client);
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream(cx)?.poll_read(cx, out)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream(cx)?.poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
