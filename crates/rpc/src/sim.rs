//! The network of a turmoil simulation. Addresses are `HOST:PORT` with turmoil's host names.

use std::io;
use std::net::SocketAddr;

use async_trait::async_trait;
use turmoil::net::{TcpListener, TcpStream};

use crate::{Listener, Network, Stream};

pub struct Simulated;

#[async_trait]
impl Network for Simulated {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(TcpStream::connect(address).await?))
    }

    /// Turmoil binds only the unspecified address, so pass `0.0.0.0:PORT`.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(TcpListener::bind(address).await?))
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
