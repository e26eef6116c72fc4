//! How the benchmark hands guests to a process of them, and hears what they found.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};
use tokio_util::task::AbortOnDropHandle;

use super::{Ledger, Load, Lost, Readings};

#[derive(Serialize, Deserialize)]
pub enum Order {
    Begin(Load),
    Boot(Ledger, String),
    Check(u64),
    Take(u64),
    Read,
    Copy(u64),
    BootOnce(Ledger, String),
    Quieten,
}

#[derive(Serialize, Deserialize)]
pub struct Booted {
    pub lost: Option<Lost>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Failure {
    /// The disk could not be reached, or refused. It may serve later.
    Away(String),
    Final(String),
}

impl std::fmt::Display for Failure {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self::Away(cause) | Self::Final(cause)) = self;
        out.write_str(cause)
    }
}

impl std::error::Error for Failure {}

/// Each is sent with its order's number.
type Reply = Result<Vec<u8>, Failure>;

type Callers = HashMap<u64, oneshot::Sender<Reply>>;

/// Sends what comes from `outbox`, and hands on what is heard, until the other end closes.
pub async fn exchange<Out: Serialize, In: DeserializeOwned>(
    (from, to): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    mut outbox: mpsc::UnboundedReceiver<(u64, Out)>,
    mut hear: impl FnMut(u64, In),
) -> anyhow::Result<()> {
    let send = async {
        let mut to = FramedWrite::new(to, LengthDelimitedCodec::new());
        while let Some(message) = outbox.recv().await {
            to.send(bytes::Bytes::from(postcard::to_stdvec(&message)?)).await?;
        }
        Ok(())
    };
    let receive = async {
        let mut from = FramedRead::new(from, LengthDelimitedCodec::new());
        while let Some(frame) = from.next().await {
            let (number, message) = postcard::from_bytes(&frame?)?;
            hear(number, message);
        }
        Ok(())
    };
    tokio::select! { ended = send => ended, ended = receive => ended }
}

/// The benchmark's handle on one process of guests. Dropping it ends them.
pub struct Crew {
    orders: mpsc::UnboundedSender<(u64, Order)>,
    /// `None` once the process has gone.
    waiting: Arc<Mutex<Option<Callers>>>,
    next: AtomicU64,
    _exchange: AbortOnDropHandle<()>,
}

impl Crew {
    pub fn over(
        from: impl AsyncRead + Unpin + Send + 'static,
        to: impl AsyncWrite + Unpin + Send + 'static,
    ) -> Self {
        let (orders, outbox) = mpsc::unbounded_channel();
        let waiting = Arc::new(Mutex::new(Some(Callers::new())));
        let callers = waiting.clone();
        let task = tokio::spawn(async move {
            let heard = exchange((from, to), outbox, |number, reply| {
                if let Some(caller) = callers.lock().as_mut().and_then(|it| it.remove(&number)) {
                    let _or_it_gave_up = caller.send(reply);
                }
            });
            if let Err(error) = heard.await {
                eprintln!("lost a process of guests: {error:#}");
            }
            callers.lock().take();
        });
        Self { orders, waiting, next: 0.into(), _exchange: AbortOnDropHandle::new(task) }
    }

    /// Comes first. Returns the processor seconds of a boot through a bare socket.
    pub async fn begin(&self, load: Load) -> anyhow::Result<f64> {
        self.call(Order::Begin(load)).await
    }

    /// The guest then writes on. It stays with this process until taken, even if the boot fails.
    pub async fn boot(&self, ledger: Ledger, uri: String) -> anyhow::Result<Booted> {
        self.call(Order::Boot(ledger, uri)).await
    }

    /// Returns the bytes that it read back.
    pub async fn check(&self, guest: u64) -> anyhow::Result<u64> {
        self.call(Order::Check(guest)).await
    }

    /// Pulls a guest's plug.
    pub async fn take(&self, guest: u64) -> anyhow::Result<Ledger> {
        self.call(Order::Take(guest)).await
    }

    /// A guest's ledger as it stands.
    pub async fn copy(&self, guest: u64) -> anyhow::Result<Ledger> {
        self.call(Order::Copy(guest)).await
    }

    /// Boots a guest that then ends, and that no other order can name.
    pub async fn boot_once(&self, ledger: Ledger, uri: String) -> anyhow::Result<Booted> {
        self.call(Order::BootOnce(ledger, uri)).await
    }

    /// Its guests begin no more writes, and keep their disks open.
    pub async fn quieten(&self) -> anyhow::Result<()> {
        self.call(Order::Quieten).await
    }

    pub async fn read(&self) -> anyhow::Result<Readings> {
        self.call(Order::Read).await
    }

    async fn call<T: DeserializeOwned>(&self, order: Order) -> anyhow::Result<T> {
        const GONE: &str = "a process of guests has gone";
        let (number, (caller, reply)) =
            (self.next.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.waiting.lock().as_mut().context(GONE)?.insert(number, caller);
        if self.orders.send((number, order)).is_err() {
            bail!(GONE);
        }
        Ok(postcard::from_bytes(&reply.await.context(GONE)??)?)
    }
}
