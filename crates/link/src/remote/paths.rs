//! The connections that pieces take to one link node of the other site.
//!
//! A piece of any class takes the least loaded of some TCP connections. So all stay warm, and a boot
//! set does not begin with a slow start. Until one is open it takes the **prompt** one, which is QUIC
//! and always is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rpc::{Connection, Method, RpcError, Traffic};
use tokio_util::sync::CancellationToken;

use super::Remote;
use crate::metrics::Counted;
use crate::wire::Probe;

const PROMPT_LANE: u8 = crate::LANE + 3;
/// Each carries at most 4 MiB a round trip, as Linux comes.
const PATHS_MAX: usize = 16;
/// Another is opened when all have this much on its way, since each handshake costs about 5 kB.
const LOAD_BYTES_USUAL: u64 = 256 << 10;
/// They send no keep-alives, so they are closed before a firewall would forget them.
const IDLE_MAX: Duration = Duration::from_secs(240);
/// A connection that owes replies and has been silent this long is pinged.
const PING_AFTER: Duration = Duration::from_secs(1);
/// It is given up once the peer has answered this many probes beside it, one for each ping.
const UNANSWERED_PINGS_MAX: u32 = 4;

/// Which connection a call takes.
#[derive(Clone, Copy)]
pub enum Way {
    Usual,
    /// One that carries nothing else, or failing that the prompt one.
    Clear,
    Prompt,
}

pub struct Path {
    connection: Connection,
    /// Cancelled when the connection closes.
    pub closed: CancellationToken,
    load_bytes: AtomicU64,
    counted: Mutex<Traffic>,
}

impl Path {
    /// The bytes since the last call of this.
    fn count(&self) -> Traffic {
        let mut counted = self.counted.lock();
        let Traffic { received, sent } = std::mem::replace(&mut *counted, self.connection.bytes());
        Traffic { received: counted.received - received, sent: counted.sent - sent }
    }
}

#[derive(Default)]
pub struct Paths {
    prompt: Option<Arc<Path>>,
    open: Vec<Arc<Path>>,
    opening: usize,
}

impl Remote {
    pub async fn prompt(self: &Arc<Self>) -> Result<Arc<Path>, RpcError> {
        let connection = self.dial(self.wan.pooled(PROMPT_LANE, &self.peer)).await?;
        let prompt = &mut self.paths.lock().prompt;
        prompt.take_if(|path| path.connection.is_closed());
        Ok(prompt.get_or_insert_with(|| self.path(connection)).clone())
    }

    /// Keeps the prompt connection open, which saves a move its handshake.
    pub async fn keep_ready(self: &Arc<Self>) {
        let Ok(path) = self.prompt().await else { return };
        _ = self.call_over(&path.connection, &Probe).await;
        if path.load_bytes.load(Relaxed) == 0 {
            // None of this is any transfer's cost.
            path.count();
        }
    }

    /// Makes a call that carries about `bytes`. Also returns the traffic to count for it.
    pub async fn carry<M: Method>(
        self: &Arc<Self>,
        prompt: &Arc<Path>,
        way: Way,
        bytes: u64,
        request: &M,
    ) -> (Result<M::Reply, RpcError>, Traffic) {
        let path = match way {
            Way::Usual => self.lightest_path(),
            Way::Clear => self.lightest_path().filter(|path| path.load_bytes.load(Relaxed) == 0),
            Way::Prompt => None,
        };
        let path = path.as_ref().unwrap_or(prompt);
        let _load = Counted::new(&path.load_bytes, bytes);
        (self.call_over(&path.connection, request).await, path.count())
    }

    fn lightest_path(self: &Arc<Self>) -> Option<Arc<Path>> {
        let Paths { open, opening, .. } = &mut *self.paths.lock();
        open.retain(|path| !path.connection.is_closed());
        let load = |path: &Arc<Path>| path.load_bytes.load(Relaxed);
        let lightest = open.iter().min_by_key(|path| load(path)).cloned();
        // Their number at most doubles in the time of a handshake.
        if lightest.as_ref().is_none_or(|path| load(path) >= LOAD_BYTES_USUAL)
            && *opening <= open.len()
            && open.len() + *opening < PATHS_MAX
        {
            *opening += 1;
            let remote = self.clone();
            tokio::spawn(async move {
                let connection = remote.dial(remote.wan.connect(&remote.peer)).await;
                let path = connection.ok().map(|connection| remote.path(connection));
                let mut paths = remote.paths.lock();
                paths.open.extend(path.clone());
                paths.opening -= 1;
                if let Some(path) = path {
                    let watch = close_if_forgotten(Arc::downgrade(&remote), Arc::downgrade(&path));
                    tokio::spawn(path.closed.clone().run_until_cancelled_owned(watch));
                }
            });
        }
        lightest
    }

    fn path(&self, connection: Connection) -> Arc<Path> {
        let closed = self.health.lock().era.child_token();
        let (watched, retired, life) = (connection.clone(), closed.clone(), self.life.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = retired.cancelled() => {}
                () = watched.closed() => {}
                () = life.ends_behind(&watched) => {}
            }
            watched.close();
            retired.cancel();
        });
        Arc::new(Path {
            connection,
            closed,
            load_bytes: AtomicU64::new(0),
            counted: Mutex::default(),
        })
    }

    pub(super) fn close_idle_paths(&self) {
        self.close_paths_idle_for(IDLE_MAX);
    }

    fn close_paths_idle_for(&self, time: Duration) {
        let paths = self.paths.lock();
        let idle = paths.open.iter().filter(|path| path.connection.idle_for() > time);
        idle.for_each(|path| path.connection.close());
    }
}

/// A firewall that forgets a connection drops its packets, and passes those of new ones. It mostly
/// forgets them all, so the others that have been as silent are closed too.
async fn close_if_forgotten(remote: Weak<Remote>, path: Weak<Path>) -> Option<()> {
    let mut unanswered = 0;
    loop {
        tokio::time::sleep(PING_AFTER).await;
        let (remote, path) = (remote.upgrade()?, path.upgrade()?);
        if path.load_bytes.load(Relaxed) == 0 || path.connection.idle_for() < PING_AFTER {
            unanswered = 0;
        } else if unanswered == UNANSWERED_PINGS_MAX {
            remote.close_paths_idle_for(PING_AFTER * UNANSWERED_PINGS_MAX);
            unanswered = 0;
        } else {
            tokio::spawn(async move { path.connection.call(&Probe).await });
            // A full queue drops packets too, and TCP then waits ever longer to send them again.
            unanswered += u32::from(remote.probe().await.is_some() && !remote.is_behind_queue());
        }
    }
}
