//! A long, narrow link between two sides, as a proxy for TCP and UDP.
//!
//! Each direction has one first-in, first-out queue that all connections share, drained at the
//! link's rate and followed by half the round trip. A full queue stops the senders instead of
//! dropping packets. Like real TCP, a connection takes a round trip to open and has a bounded
//! window. Loss and slow start are not modelled. Datagrams share the queue, and are dropped by a cut
//! or when it is twice full.

mod control;
mod datagrams;
mod pipe;

use std::io;
use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

pub use control::{Control, Request, serve};
use pipe::Pipe;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::{CancellationToken, DropGuard};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    East,
    West,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::East, Self::West];

    pub fn name(self) -> &'static str {
        match self {
            Self::East => "east",
            Self::West => "west",
        }
    }

    pub fn other(self) -> Self {
        Self::BOTH[1 - self as usize]
    }
}

/// Bits a second, written as `10gbit`, `2.5 Mbit/s` or `500kbit`.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Rate(pub f64);

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let lower = text.trim().to_lowercase();
        let number = lower.trim_end_matches("/s").strip_suffix("bit");
        let bits = number.and_then(|number| number.parse::<bytesize::ByteSize>().ok());
        match bits {
            Some(bits) if bits.0 > 0 => Ok(Self(bits.0 as f64)),
            _ => Err(format!("{text:?} is not a rate; write it as 10gbit or 50mbit")),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub rtt: Duration,
    pub rate: Rate,
}

/// Connections to `listen` cross the link and reach `target`, which is on side `to`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Route {
    pub listen: SocketAddr,
    pub target: SocketAddr,
    pub to: Side,
}

/// Bytes carried so far.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Carried {
    pub to_east: u64,
    pub to_west: u64,
}

impl Carried {
    pub fn total(&self) -> u64 {
        self.to_east + self.to_west
    }
}

/// For port 0 the kernel picks one that is free for TCP, which may be taken for UDP.
async fn bind_both(address: SocketAddr) -> io::Result<(TcpListener, Arc<datagrams::Socket>)> {
    const PICKS_MAX: usize = 100;
    let mut picks_left = if address.port() == 0 { PICKS_MAX } else { 1 };
    loop {
        let listener = TcpListener::bind(address).await?;
        picks_left -= 1;
        match datagrams::bind(listener.local_addr()?) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && picks_left > 0 => {}
            socket => return Ok((listener, socket?)),
        }
    }
}

#[derive(Clone)]
pub struct Emulator {
    /// By the side that they lead to.
    pipes: Arc<[Pipe; 2]>,
}

impl Emulator {
    pub fn new(shape: Shape) -> Self {
        Self { pipes: Arc::new([Pipe::new(shape), Pipe::new(shape)]) }
    }

    pub fn reshape(&self, shape: Shape) {
        self.pipes.iter().for_each(|pipe| pipe.reshape(shape));
    }

    /// While cut, nothing is delivered to `to` and nothing is closed.
    pub fn set_cut(&self, to: Side, cut: bool) {
        self.pipe(to).set_cut(cut);
    }

    pub fn carried(&self) -> Carried {
        let [to_east, to_west] = Side::BOTH.map(|to| self.pipe(to).carried());
        Carried { to_east, to_west }
    }

    /// Starts serving a route, and returns the address that it listens on.
    pub async fn front(&self, route: Route) -> io::Result<SocketAddr> {
        let (listener, socket) = bind_both(route.listen).await?;
        let bound = listener.local_addr()?;
        tokio::spawn(self.clone().relay_datagrams(socket, route.clone()));
        let this = self.clone();
        tokio::spawn(async move {
            let mut last = CancellationToken::new();
            last.cancel();
            while let Ok((near, _)) = listener.accept().await {
                let before = std::mem::take(&mut last);
                let opened = last.clone().drop_guard();
                tokio::spawn(this.clone().relay(near, route.clone(), before, opened));
            }
        });
        Ok(bound)
    }

    fn pipe(&self, to: Side) -> &Pipe {
        &self.pipes[to as usize]
    }

    /// Connections open in the order that they were made, which QEMU's multifd relies on.
    async fn relay(
        self,
        mut near: TcpStream,
        route: Route,
        before: CancellationToken,
        opened: DropGuard,
    ) -> io::Result<()> {
        let (out, back) = (self.pipe(route.to), self.pipe(route.to.other()));
        out.signal().await;
        before.cancelled().await;
        let far = TcpStream::connect(route.target).await;
        drop(opened);
        back.signal().await;
        let mut far = far?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::join!(out.carry(from_near, to_far), back.carry(from_far, to_near));
        Ok(())
    }
}
