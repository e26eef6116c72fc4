//! Which function answers which method.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::Name;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;

use crate::frame;
use crate::gate::Door;
use crate::metrics::WIRE;
use crate::{Holder, Method, Reply, Standing};

/// Where a request came from.
#[derive(Debug, Clone)]
pub struct Call {
    /// The name in the caller's certificate.
    pub caller: Name,
    pub holder: Arc<Holder>,
    /// Unique among this process's connections.
    pub connection: u64,
    /// Cancelled when the connection ends. A handler that may wait for long should watch it.
    pub closed: CancellationToken,
}

impl Call {
    /// Whether the caller is a node of the other site that has this authority.
    pub fn is_signed_by(&self, ca_pem: &str) -> bool {
        self.holder.authority.as_deref() == Some(ca_pem)
    }

    pub(crate) fn new(holder: Holder, closed: CancellationToken) -> Self {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        let (caller, holder) = (holder.name.clone(), Arc::new(holder));
        Self { caller, holder, connection: CONNECTIONS.fetch_add(1, Relaxed), closed }
    }
}

/// Takes the request's payload.
type Handler = Arc<dyn Fn(Call, Vec<u8>, Reply<()>) -> BoxFuture<'static, ()> + Send + Sync>;

/// With [`Method::NAME`] and [`Method::CALLERS`].
type Served = (&'static str, Standing, Handler);

#[derive(Clone, Default)]
pub struct Router(Arc<RwLock<HashMap<u32, Served>>>);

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
        self.handle_with_reply(move |call, request, reply| {
            handler(call, request).map(|message| reply.send(message))
        });
    }

    /// As [`Self::handle`], for a handler that ends on another thread. Replying from there saves
    /// waking this one.
    pub fn handle_with_reply<M, F>(
        &self,
        handler: impl Fn(Call, M, Reply<M::Reply>) -> F + Send + Sync + 'static,
    ) where
        M: Method,
        F: Future<Output = ()> + Send + 'static,
    {
        let answered = WIRE.answered.get_or_create(&[("method", M::NAME)]).clone();
        let erased: Handler = Arc::new(move |call, payload, reply| {
            answered.inc();
            match frame::decode(payload) {
                Ok(request) => Box::pin(handler(call, request, reply.of())),
                Err(_) => Box::pin(async { reply.refuse(frame::MALFORMED) }),
            }
        });
        if let Some((name, ..)) =
            self.0.write().insert(frame::method_tag(M::NAME), (M::NAME, M::CALLERS, erased))
        {
            assert_eq!(name, M::NAME, "two method names have the same hash");
        }
    }

    /// As [`Self::handle`], for a handler that needs its own handle on `state`.
    pub fn handle_with<S, M, F>(
        &self,
        state: &S,
        handler: impl Fn(S, Call, M) -> F + Send + Sync + 'static,
    ) where
        S: Clone + Send + Sync + 'static,
        M: Method,
        F: Future<Output = M::Reply> + Send + 'static,
    {
        let state = state.clone();
        self.handle(move |call, request| handler(state.clone(), call, request));
    }

    /// Drops every handler, and so whatever they keep alive.
    pub fn clear(&self) {
        self.0.write().clear();
    }

    /// The caller is judged for each request, so that a revocation reaches open connections and the
    /// caller learns the cause.
    pub(crate) async fn answer(
        &self,
        door: &Door,
        call: Call,
        tag: u32,
        payload: Vec<u8>,
        reply: Reply<()>,
    ) {
        let method = self.0.read().get(&tag).cloned();
        let wanted = method.as_ref().map_or(Standing::Enrolled, |(_, callers, _)| *callers);
        match door.standing(&call.holder, wanted).await {
            Standing::Removed => return reply.refuse(frame::REVOKED),
            found if found < wanted => return reply.refuse(frame::STRANGER),
            _ => WIRE.requests.inc(),
        };
        match method {
            Some((.., handler)) => handler(call, payload, reply).await,
            None => reply.refuse(frame::UNKNOWN_METHOD),
        }
    }
}
