//! The answering end of connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::frame::{Header, PAYLOAD_BYTES_MAX};
use crate::gate::Door;
use crate::outbox::Outbox;
use crate::records::{self, Session};
use crate::reply::{Reply, Route};
use crate::tls::{OtherSite, Tls};
use crate::wire::Metered;
use crate::{Call, Listener, Lobby, Place, Router, Stream};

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
    door: Door,
    router: Router,
    stop: CancellationToken,
) {
    let lobby = Lobby::default();
    while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
        match accepted {
            Ok(stream) => {
                let (tls, router, closed) = (tls.load_full(), router.clone(), stop.child_token());
                let (door, place) = (door.clone(), lobby.enter(closed.clone()));
                tokio::spawn(async move {
                    let served = serve(stream, place, tls, door, router, closed.clone());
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
    door: Door,
    router: Router,
    closed: CancellationToken,
) -> io::Result<()> {
    let handshake = records::accept(Metered::new(stream), tls.server.clone());
    let Session { chain, reader, sealer, writer } =
        timeout(HANDSHAKE_TIME_MAX, handshake).await??;
    drop(place);
    let (holder, site) = tls.holder(chain.as_deref())?;
    let call = Call::new(holder, closed);
    let (outbox, drain) = Outbox::new(sealer, writer);
    let route = || Route::Tcp(outbox.clone());
    let served = async {
        tokio::select! {
            biased;
            ended = drain => ended,
            ended = dispatch(reader, route, router, call, door) => ended,
        }
    };
    OtherSite::while_trusted(site.as_ref(), served).await.unwrap_or(Ok(()))
}

pub(crate) async fn dispatch(
    mut reader: impl AsyncRead + Unpin,
    route: impl Fn() -> Route,
    router: Router,
    call: Call,
    door: Door,
) -> io::Result<()> {
    let unanswered = Unanswered::default();
    loop {
        let request = unanswered.read(&mut reader).await?;
        let header = request.header;
        tokio::spawn(request.answer(route(), router.clone(), call.clone(), door.clone()));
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
    pub async fn answer(self, route: Route, router: Router, call: Call, door: Door) {
        let reply = Reply::new(self.header.call, route, self.room);
        router.answer(&door, call, self.header.tag, self.payload, reply).await
    }
}
