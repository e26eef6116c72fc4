//! Where byte streams come from: real TCP, or a simulation.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// A peer that vanishes without closing is noticed by the kernel after this long, which ends the
/// claims and long polls that it left behind.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(30);
pub(crate) const KEEPALIVE_AFTER: Duration = Duration::from_secs(20);
const KEEPALIVE_EVERY: Duration = Duration::from_secs(3);
/// Every node of a large site may connect at once.
const BACKLOG: u32 = 4096;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

#[async_trait]
pub trait Network: Send + Sync {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Where this machine takes a host name to be. Nowhere, if it does not resolve.
    async fn look_up(&self, address: &str) -> Vec<String> {
        vec![address.into()]
    }
}

#[async_trait]
pub trait Listener: Send + Sync {
    async fn accept(&self) -> io::Result<Box<dyn Stream>>;
    fn address(&self) -> io::Result<SocketAddr>;
}

pub struct Tcp;

/// TCP for a long link. Under BBR a connection keeps its rate at 1% of random loss, where CUBIC
/// keeps a twelfth (journal/transport.md). BBR hardly yields, so callers must pace what they ask.
pub(crate) struct LongTcp;

#[async_trait]
impl Network for LongTcp {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = TcpStream::connect(address).await?;
        // The listener warns if this machine has no BBR.
        _ = SockRef::from(&stream).set_tcp_congestion(b"bbr");
        Ok(Box::new(Acknowledging(tuned(stream)?)))
    }

    /// Accepted connections inherit the listener's congestion control.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = bind(address).await?;
        if let Err(error) = SockRef::from(&listener).set_tcp_congestion(b"bbr") {
            tracing::warn!(%error, "packet loss will slow transfers: load the module tcp_bbr");
        }
        Ok(Box::new(Acknowledging(listener)))
    }
}

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(tuned(TcpStream::connect(address).await?)?))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(bind(address).await?))
    }

    async fn look_up(&self, address: &str) -> Vec<String> {
        let found = tokio::net::lookup_host(address).await;
        found.into_iter().flatten().map(|address| address.to_string()).collect()
    }
}

pub(crate) async fn resolve(address: &str) -> io::Result<SocketAddr> {
    let address = tokio::net::lookup_host(address).await?.next();
    Ok(address.ok_or(io::ErrorKind::AddrNotAvailable)?)
}

async fn bind(address: &str) -> io::Result<TcpListener> {
    let address = resolve(address).await?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(tuned(TcpListener::accept(self).await?.0)?))
    }

    fn address(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }
}

/// Acknowledges whatever it reads at once. A port forwarder holds a short message back until its
/// last is acknowledged, and the kernel's usual delay would then pass for a queue on the link.
struct Acknowledging<T>(T);

#[async_trait]
impl Listener for Acknowledging<TcpListener> {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(Acknowledging(tuned(self.0.accept().await?.0)?)))
    }

    fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl AsyncRead for Acknowledging<TcpStream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        // The option does not last.
        Poll::Ready(self.0.set_quickack(true))
    }
}

impl AsyncWrite for Acknowledging<TcpStream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    let socket = SockRef::from(&stream);
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_AFTER).with_interval(KEEPALIVE_EVERY);
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(Some(SILENCE_MAX))?;
    Ok(stream)
}
