//! Typed calls between nodes over mutual TLS.
//!
//! A request is a [`Method`]. An [`Endpoint`] sends it, and a [`Router`] at the other end answers.
//! Many calls share a connection and may be answered in any order. A call is sent at most once:
//! whether to repeat it is the caller's decision.
//!
//! Connections are TCP. Between sites, calls that someone waits for can take QUIC beside it; see
//! [`Endpoint::between_sites`].

mod backoff;
mod certificate;
mod connection;
mod crew;
mod endpoint;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gate;
mod lobby;
pub mod metrics;
mod network;
mod outbox;
mod protocol;
mod quic;
mod records;
mod reply;
mod router;
mod server;
#[cfg(feature = "sim")]
pub mod sim;
mod tls;
mod wire;

/// Makes an `async fn` return a boxed future. Put it on one that other crates call, or that many
/// futures contain. Otherwise each caller's crate compiles it again, and checks all that it awaits.
pub use async_recursion::async_recursion as boxed;
pub use backoff::Backoff;
pub use certificate::{Authority, CertificateError, Identity, KeyId, NodeKey};
pub use connection::Connection;
pub use crew::Crew;
pub use endpoint::Endpoint;
use format::Name;
pub use frame::{PAYLOAD_BYTES_MAX, in_place};
pub use gate::{Gate, Holder, Standing};
pub use lobby::{Lobby, Place};
pub use network::{Listener, Network, Stream, Tcp};
pub use protocol::{OtherProtocol, PROTOCOL};
pub use reply::Reply;
pub use router::{Call, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use wire::Traffic;

/// A request, encoded with postcard. Postcard is positional, so a change to the request or its
/// reply needs a new `NAME`. Carry bulk bytes as `Bytes`: a `Vec<u8>` is coded byte by byte.
pub trait Method: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique and versioned, as in `site.put.v1`.
    const NAME: &'static str;
    /// The least that a caller must be.
    const CALLERS: Standing = Standing::Enrolled;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Makes a type a [`Method`], as in `method!(Ping, "host.ping.v1" -> ())`. A [`Standing`] may follow.
#[macro_export]
macro_rules! method {
    ($request:ty, $name:literal -> $reply:ty $(, $callers:ident)?) => {
        impl $crate::Method for $request {
            const NAME: &'static str = $name;
            $(const CALLERS: $crate::Standing = $crate::Standing::$callers;)?
            type Reply = $reply;
        }
    };
}

/// A node to call. TLS checks that whoever answers at `address` holds a certificate for `name`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub name: Name,
    /// `HOST:PORT`.
    pub address: String,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RpcError {
    /// The request was never sent.
    #[error("cannot reach {0}")]
    Unreachable(String),
    /// The request may or may not have been acted on.
    #[error("the connection to {0} broke before it answered")]
    Lost(Name),
    /// The request may or may not have been acted on, and may still be.
    #[error("{0} did not answer in time")]
    TimedOut(Name),
    /// The method is not served there, or a message was malformed or too large.
    #[error("{0}")]
    Refused(String),
}

/// As [`tokio::task::spawn_blocking`]. A simulation must decide the order of everything, so there
/// the work is an ordinary task.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> tokio::task::JoinHandle<T> {
    #[cfg(feature = "sim")]
    if turmoil::in_simulation() {
        return tokio::spawn(async { work() });
    }
    tokio::task::spawn_blocking(work)
}

/// As [`spawn_blocking`], on threads that get a tenth of the others' share of a busy processor.
pub fn spawn_background<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> tokio::task::JoinHandle<T> {
    // A thread may not raise its priority again, so these have a pool of their own.
    static POOL: std::sync::LazyLock<tokio::runtime::Runtime> = std::sync::LazyLock::new(|| {
        let mut pool = tokio::runtime::Builder::new_current_thread();
        pool.thread_name("background").on_thread_start(|| _ = rustix::process::nice(10));
        // Tokio panics if it has no thread and the system refuses it one, so those that it has stay.
        pool.thread_keep_alive(std::time::Duration::from_secs(u32::MAX.into()));
        pool.build().expect("a runtime without drivers takes nothing from the system")
    });
    #[cfg(feature = "sim")]
    if turmoil::in_simulation() {
        return spawn_blocking(work);
    }
    POOL.spawn_blocking(work)
}

/// The result of such work. Its panic becomes the caller's.
pub async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
