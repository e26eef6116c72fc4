//! Which function answers which method.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::Name;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;

use crate::frame::{self, Header};
use crate::metrics::WIRE;
use crate::{Method, Release};

/// Where a request came from.
#[derive(Debug, Clone)]
pub struct Call {
    /// The name in the caller's certificate.
    pub caller: Name,
    pub release: Release,
    /// The certificate of the authority that signed the caller's, if that is another site's.
    authority: Option<Arc<str>>,
    /// Unique among this process's connections.
    pub connection: u64,
    /// Cancelled when the connection ends. A handler that may wait for long should watch it.
    pub closed: CancellationToken,
}

impl Call {
    /// Whether the caller is a node of the other site that has this authority.
    pub fn is_signed_by(&self, ca_pem: &str) -> bool {
        self.authority.as_deref() == Some(ca_pem)
    }

    pub(crate) fn new(
        caller: Name,
        authority: Option<Arc<str>>,
        release: Release,
        closed: CancellationToken,
    ) -> Self {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        Self { caller, authority, release, connection: CONNECTIONS.fetch_add(1, Relaxed), closed }
    }
}

/// Takes the call's number and payload, and gives the reply's frame.
type Handler = Arc<dyn Fn(Call, u32, Vec<u8>) -> BoxFuture<'static, Vec<u8>> + Send + Sync>;

#[derive(Clone, Default)]
pub struct Router(Arc<RwLock<HashMap<u32, (&'static str, Handler)>>>);

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Answers `M` with `handler` from now on, in place of any earlier one.
    ///
    /// Each request runs as its own task, so requests are not ordered, and runs to its end even if
    /// the caller goes away.
    pub fn handle<M, F>(&self, handler: impl Fn(Call, M) -> F + Send + Sync + 'static)
    where
        M: Method,
        F: Future<Output = M::Reply> + Send + 'static,
    {
        let answered = WIRE.answered.get_or_create(&[("method", M::NAME)]).clone();
        let erased: Handler = Arc::new(move |call, number, payload| {
            answered.inc();
            let reply = postcard::from_bytes(&payload).map(|request| handler(call, request));
            Box::pin(async move {
                let Ok(reply) = reply else { return frame::refusal(number, frame::MALFORMED) };
                match AssertUnwindSafe(reply).catch_unwind().await {
                    Ok(reply) => frame::encode(number, frame::ANSWERED, &reply)
                        .unwrap_or_else(|| frame::refusal(number, frame::TOO_LARGE)),
                    Err(_) => frame::refusal(number, frame::FAILED),
                }
            })
        });
        if let Some((name, _)) =
            self.0.write().insert(frame::method_tag(M::NAME), (M::NAME, erased))
        {
            assert_eq!(name, M::NAME, "two method names have the same hash");
        }
    }

    /// Drops every handler, and so whatever they keep alive.
    pub fn clear(&self) {
        self.0.write().clear();
    }

    pub(crate) async fn answer(&self, call: Call, header: Header, payload: Vec<u8>) -> Vec<u8> {
        let handler = self.0.read().get(&header.tag).map(|(_, handler)| handler.clone());
        match handler {
            Some(handler) => handler(call, header.call, payload).await,
            None => frame::refusal(header.call, frame::UNKNOWN_METHOD),
        }
    }
}
