//! The answering end of connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::frame::{self, Header, PAYLOAD_BYTES_MAX};
use crate::metrics::WIRE;
use crate::outbox::Outbox;
use crate::records::{self, Session};
use crate::reply::{Reply, Route};
use crate::tls::{OtherSite, Revoked, Tls};
use crate::wire::Metered;
use crate::{Call, Listener, Lobby, Place, Router, Stream, certificate};

pub(crate) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// A connection is not read while its unanswered requests add up to this much.
const UNANSWERED_BYTES_MAX: usize = 2 * PAYLOAD_BYTES_MAX;
/// What each request counts for besides its payload, which bounds the number of tasks too.
const REQUEST_OVERHEAD_BYTES: usize = 2048;
/// Accepting fails while the process is out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub(crate) async fn accept(
    listener: Box<dyn Listener>,
    tls: Arc<ArcSwap<Tls>>,
    revoked: Revoked,
    router: Router,
    stop: CancellationToken,
) {
    let lobby = Lobby::default();
    while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
        match accepted {
            Ok(stream) => {
                let (tls, router, closed) = (tls.load_full(), router.clone(), stop.child_token());
                let (revoked, place) = (revoked.clone(), lobby.enter(closed.clone()));
                tokio::spawn(async move {
                    let served = serve(stream, place, tls, revoked, router, closed.clone());
                    if let Some(Err(error)) = closed.run_until_cancelled(served).await {
                        tracing::debug!(%error, "a caller's connection ended");
                    }
                    closed.cancel();
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve(
    stream: Box<dyn Stream>,
    place: Place,
    tls: Arc<Tls>,
    revoked: Revoked,
    router: Router,
    closed: CancellationToken,
) -> io::Result<()> {
    let handshake = records::accept(Metered::new(stream), tls.server.clone());
    let Session { chain, reader, sealer, writer } =
        timeout(HANDSHAKE_TIME_MAX, handshake).await??;
    drop(place);
    let (caller, key) = certificate::holder(chain.as_deref())?;
    let site = tls.authority_of(chain.as_deref());
    let call = Call::new(caller, site.as_ref().map(|site| site.ca_pem.clone()), closed);
    let (outbox, drain) = Outbox::new(sealer, writer);
    let route = || Route::Tcp(outbox.clone());
    let served = async {
        tokio::select! {
            biased;
            ended = drain => ended,
            ended = dispatch(reader, route, router, call, || revoked.includes(&key)) => ended,
        }
    };
    OtherSite::while_trusted(site.as_ref(), served).await.unwrap_or(Ok(()))
}

pub(crate) async fn dispatch(
    mut reader: impl AsyncRead + Unpin,
    route: impl Fn() -> Route,
    router: Router,
    call: Call,
    is_revoked: impl Fn() -> bool,
) -> io::Result<()> {
    let unanswered = Unanswered::default();
    loop {
        let request = unanswered.read(&mut reader).await?;
        let header = request.header;
        tokio::spawn(request.answer(route(), router.clone(), call.clone(), is_revoked()));
        header.make_way().await;
    }
}

/// Bounds the memory and the tasks of one connection's requests.
#[derive(Clone)]
pub(crate) struct Unanswered(Arc<Semaphore>);

impl Default for Unanswered {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(UNANSWERED_BYTES_MAX)))
    }
}

impl Unanswered {
    pub async fn read(&self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Request> {
        let header = Header::read(reader).await?;
        let cost = (header.length + REQUEST_OVERHEAD_BYTES) as u32;
        let room = self.0.clone().acquire_many_owned(cost).await.expect("never closed");
        let payload = header.payload(reader).await?;
        Ok(Request { header, payload, room })
    }
}

pub(crate) struct Request {
    header: Header,
    payload: Vec<u8>,
    room: OwnedSemaphorePermit,
}

impl Request {
    /// Revocation is judged for each request, so that it reaches open connections and the caller
    /// learns the cause.
    pub async fn answer(self, route: Route, router: Router, call: Call, revoked: bool) {
        let reply = Reply::new(self.header.call, route, self.room);
        if revoked {
            return reply.refuse(frame::REVOKED);
        }
        WIRE.requests.inc();
        router.answer(call, self.header.tag, self.payload, reply).await
    }
}
