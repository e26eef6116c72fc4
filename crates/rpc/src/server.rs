//! The answering end of connections.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::frame::{self, Header, PAYLOAD_BYTES_MAX};
use crate::metrics::WIRE;
use crate::tls::{Revoked, Tls};
use crate::wire::{Metered, Outbox};
use crate::{Call, Listener, Router, Stream, certificate};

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
    while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
        match accepted {
            Ok(stream) => {
                let (tls, router, closed) = (tls.load_full(), router.clone(), stop.child_token());
                let revoked = revoked.clone();
                tokio::spawn(async move {
                    let served = serve(stream, tls, revoked, router, closed.clone());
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
    tls: Arc<Tls>,
    revoked: Revoked,
    router: Router,
    closed: CancellationToken,
) -> io::Result<()> {
    static CONNECTIONS: AtomicU64 = AtomicU64::new(0);

    let stream = timeout(HANDSHAKE_TIME_MAX, tls.acceptor.accept(Metered::new(stream))).await??;
    let (caller, key) = certificate::holder(stream.get_ref().1)?;
    let call = Call { caller, connection: CONNECTIONS.fetch_add(1, Relaxed), closed };
    let (reader, writer) = tokio::io::split(stream);
    let (outbox, drain) = Outbox::new(writer);
    tokio::select! {
        biased;
        ended = drain => ended,
        ended = dispatch(reader, outbox, router, call, || revoked.includes(&key)) => ended,
    }
}

pub(crate) async fn dispatch(
    mut reader: impl AsyncRead + Unpin,
    outbox: Outbox,
    router: Router,
    call: Call,
    is_revoked: impl Fn() -> bool,
) -> io::Result<()> {
    let room = Arc::new(Semaphore::new(UNANSWERED_BYTES_MAX));
    loop {
        let header = Header::read(&mut reader).await?;
        let cost = (header.length + REQUEST_OVERHEAD_BYTES) as u32;
        let room = room.clone().acquire_many_owned(cost).await.expect("never closed");
        let payload = header.payload(&mut reader).await?;
        // For each request, so that it reaches open connections and the caller learns the cause.
        if is_revoked() {
            outbox.send(frame::refusal(header.call, frame::REVOKED)).await;
            continue;
        }
        WIRE.requests.inc();
        let (outbox, router, call) = (outbox.clone(), router.clone(), call.clone());
        tokio::spawn(async move {
            outbox.send(router.answer(call, header, payload).await).await;
            drop(room);
        });
    }
}
