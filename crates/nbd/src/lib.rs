//! The Network Block Device protocol: a server over the [`Export`] trait, and a [`Client`].

mod client;
mod clients;
mod export;
mod handshake;
mod outbox;
mod server;
mod socket;
mod status;
mod uri;
mod wire;

pub use client::{Client, ClientError};
pub use clients::Clients;
pub use export::{Errno, Export, Exports, Extent, Piece, Stretch};
pub use server::serve;
pub use socket::Socket;
pub use uri::{Address, Uri};
pub use wire::PAYLOAD_BYTES_MAX;
