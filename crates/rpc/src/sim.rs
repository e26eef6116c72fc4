//! The network of a turmoil simulation. Addresses are `HOST:PORT` with turmoil's host names.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use async_trait::async_trait;
use turmoil::net::{TcpListener, TcpStream};

use crate::{Listener, Network, Stream};

pub struct Simulated;

#[async_trait]
impl Network for Simulated {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(TcpStream::connect(address).await?))
    }

    /// Only the port counts, since turmoil binds only the unspecified address.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let port = address.parse::<SocketAddr>().map_err(io::Error::other)?.port();
        Ok(Box::new(TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(TcpListener::accept(self).await?.0))
    }

    fn address(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }
}
