//! One direction of the link.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::Shape;

/// Linux's default ceiling on a socket's send buffer, which bounds one connection's bytes in flight.
const WINDOW_BYTES: usize = 4 << 20;
/// The queue holds one round trip of traffic, as routers commonly do, and at least this much.
const QUEUE_TIME_MIN: Duration = Duration::from_millis(20);
/// Connections take turns in pieces of about this long on the wire.
const TURN: Duration = Duration::from_millis(1);
const TURN_BYTES: (f64, f64) = (1500.0, 262_144.0);

pub struct Pipe {
    shape: parking_lot::Mutex<Shape>,
    cut: watch::Sender<bool>,
    /// The times of the last two [steps](Self::step).
    steps: watch::Sender<Option<[Instant; 2]>>,
    /// When the queue will be empty.
    busy_until: parking_lot::Mutex<Instant>,
    /// Tokio's mutex is fair, so connections are admitted in turn.
    admission: Mutex<()>,
    carried: AtomicU64,
}

impl Pipe {
    pub fn new(shape: Shape) -> Self {
        Self {
            shape: shape.into(),
            cut: watch::Sender::new(false),
            steps: watch::Sender::new(None),
            busy_until: Instant::now().into(),
            admission: Mutex::default(),
            carried: AtomicU64::new(0),
        }
    }

    pub fn reshape(&self, shape: Shape) {
        *self.shape.lock() = shape;
    }

    pub fn set_cut(&self, cut: bool) {
        self.cut.send_replace(cut);
        self.steps.send_modify(|steps| *steps = steps.filter(|_| cut));
    }

    /// Delivers only what was due by the step before this one, until the next or until the link is healed.
    pub fn step(&self) {
        let now = Instant::now();
        self.steps.send_modify(|steps| *steps = Some([steps.map_or(now, |[_, last]| last), now]));
    }

    /// Waits until what is `due` may be delivered.
    pub async fn arrival(&self, due: Instant) {
        until(due).await;
        let may_pass = |steps: &Option<[Instant; 2]>| steps.is_none_or(|[before, _]| due <= before);
        if !may_pass(&self.steps.borrow()) {
            _ = self.steps.subscribe().wait_for(may_pass).await;
        }
    }

    pub fn carried(&self) -> u64 {
        self.carried.load(Relaxed)
    }

    /// Waits for a packet with no payload to cross.
    pub async fn signal(&self) {
        sleep_until(self.enqueue(0).await).await;
        self.whole().await;
    }

    /// Relays until `from` ends or `to` fails, then closes `to` as late as a real close would arrive.
    pub async fn carry(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) {
        let (flying, mut arriving) = mpsc::unbounded_channel();
        let (acknowledge, mut acknowledged) = mpsc::unbounded_channel::<(Instant, usize)>();
        let send = async move {
            let mut in_flight_bytes = 0;
            let mut scratch = Vec::new();
            loop {
                while in_flight_bytes >= WINDOW_BYTES {
                    let Some((due, bytes)) = acknowledged.recv().await else { return };
                    until(due).await;
                    in_flight_bytes -= bytes;
                }
                scratch.resize(self.turn_bytes(), 0);
                let length = from.read(&mut scratch).await.unwrap_or(0);
                in_flight_bytes += length;
                let due = self.enqueue(length).await;
                if flying.send((due, scratch[..length].to_vec())).is_err() || length == 0 {
                    return;
                }
            }
        };
        let deliver = async move {
            while let Some((due, bytes)) = arriving.recv().await {
                self.arrival(due).await;
                self.whole().await;
                self.carried.fetch_add(bytes.len() as u64, Relaxed);
                if to.write_all(&bytes).await.is_err() {
                    break;
                }
                let delay = self.shape.lock().rtt / 2;
                _ = acknowledge.send((Instant::now() + delay, bytes.len()));
            }
            _ = to.shutdown().await;
        };
        tokio::join!(send, deliver);
    }

    /// Waits for room in the queue, and returns when the bytes will arrive.
    async fn enqueue(&self, bytes: usize) -> Instant {
        let _turn = self.admission.lock().await;
        self.whole().await;
        if let Some(excess) = self.queued().checked_sub(self.queue_time_max()) {
            sleep(excess).await;
        }
        self.append(bytes)
    }

    /// When a datagram will arrive, unless it is dropped. Connections keep the queue full, so
    /// datagrams get as much room again.
    pub fn offer(&self, bytes: usize) -> Option<Instant> {
        if *self.cut.borrow() || self.queued() > 2 * self.queue_time_max() {
            return None;
        }
        self.carried.fetch_add(bytes as u64, Relaxed);
        Some(self.append(bytes))
    }

    fn queued(&self) -> Duration {
        self.busy_until.lock().saturating_duration_since(Instant::now())
    }

    fn queue_time_max(&self) -> Duration {
        self.shape.lock().rtt.max(QUEUE_TIME_MIN)
    }

    fn append(&self, bytes: usize) -> Instant {
        let (Shape { rtt, rate }, mut busy_until) = (*self.shape.lock(), self.busy_until.lock());
        *busy_until =
            Instant::now().max(*busy_until) + Duration::from_secs_f64(bytes as f64 * 8.0 / rate.0);
        *busy_until + rtt / 2
    }

    fn turn_bytes(&self) -> usize {
        (self.shape.lock().rate.0 / 8.0 * TURN.as_secs_f64()).clamp(TURN_BYTES.0, TURN_BYTES.1)
            as usize
    }

    async fn whole(&self) {
        if *self.cut.borrow() {
            _ = self.cut.subscribe().wait_for(|cut| !cut).await;
        }
    }
}

/// A timer costs up to a millisecond even when its time has passed.
async fn until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}
