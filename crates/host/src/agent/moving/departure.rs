//! Sends one guest's memory, a round at a time. Between rounds QEMU waits, since nobody reads it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use memory::{Packer, Parser, Served};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Held;
use super::carrier::{Carrier, Landed};
use crate::VmSpec;
use crate::agent::Host;
use crate::moving::{Round, Route, Sent};
use crate::qemu::Guest;

const READ_BYTES: usize = 1 << 20;
/// Pages that have been read and not confirmed. A batch may wait half a second for blocks that the
/// destination's disks lack, and QEMU gives about 1 GB/s.
const IN_FLIGHT_BYTES_MAX: usize = 512 << 20;
const DEVICES_BYTES_MAX: usize = 32 << 20;
const PASS_POLL: Duration = Duration::from_millis(2);
const SLOWED_PERCENT: u8 = 50;
const SLOWED_TIME_MAX: Duration = Duration::from_secs(60);

type Result<T, E = String> = std::result::Result<T, E>;

pub struct Departure {
    wish: watch::Sender<Wish>,
    state: watch::Receiver<State>,
}

#[derive(Clone, Copy, Default)]
struct Wish {
    rounds: u64,
    slowed_since: Option<Instant>,
    /// The guest has been paused.
    is_over: bool,
}

#[derive(Default)]
struct State {
    rounds: u64,
    sent: Sent,
    ended: Option<Result<()>>,
}

impl Departure {
    /// It goes on until the berth is void. QEMU then finds its stream closed, and gives it up.
    pub fn begin(
        host: &Arc<Host>,
        held: &Held,
        guest: Arc<Guest>,
        served: Arc<Served>,
        round: &Round,
    ) -> Arc<Self> {
        let (job, vm) = (held.berth.job.clone(), held.berth.spec.name.clone());
        let Round { route: Route { site, hosts }, keeper, .. } = round.clone();
        let to = hosts.get(&vm).unwrap_or(&host.me).clone();
        let holders = Vec::from_iter(BTreeSet::from_iter(hosts.into_values()));
        let siblings = held.siblings.clone();
        let carrier = Carrier { host: host.clone(), site, to, holders, keeper, siblings, job, vm };
        let packer = Packer::new(served.clone());
        let ((wish, wishes), (states, state)) =
            (watch::channel(Wish::default()), watch::channel(State::default()));
        let socket = held.dir.memory_socket();
        tokio::spawn(note_boot_files(host.clone(), held.berth.spec.clone(), served));
        tokio::spawn(held.void.clone().run_until_cancelled_owned(async move {
            let sending = async {
                let socket = guest.send_to(&socket).await.map_err(|error| error.to_string())?;
                Pump::new(socket, packer, carrier).run(&guest, wishes.clone(), &states).await
            };
            let ended = tokio::select! {
                ended = sending => ended,
                failed = slow_down(&guest, wishes.clone()) => failed,
            };
            states.send_modify(|state| state.ended = Some(ended));
        }));
        Arc::new(Self { wish, state })
    }

    pub async fn round(&self, is_slowed: bool) -> Result<Sent> {
        let mut round = 0;
        self.wish.send_modify(|wish| {
            wish.rounds += 1;
            wish.slowed_since = wish.slowed_since.or(is_slowed.then(Instant::now));
            round = wish.rounds;
        });
        self.reach(|state| state.rounds >= round).await
    }

    pub fn finish(&self) {
        self.wish.send_modify(|wish| wish.is_over = true);
    }

    pub async fn finished(&self) -> Result<Sent> {
        self.reach(|_| false).await
    }

    async fn reach(&self, is_reached: impl Fn(&State) -> bool) -> Result<Sent> {
        let mut state = self.state.clone();
        let state = state.wait_for(|state| state.ended.is_some() || is_reached(state)).await;
        let state = state.map_err(|_| "its move has ended")?;
        state.ended.clone().unwrap_or(Ok(())).map(|()| state.sent)
    }
}

/// QEMU itself put the kernel and initrd into memory, where much of them stays. They count as further disks.
async fn note_boot_files(host: Arc<Host>, spec: VmSpec, served: Arc<Served>) {
    for (disk, blob) in (spec.disks.len() as u8..).zip(spec.boot_blobs()) {
        let (Ok(file), served) = (host.boot_file(blob, None).await, served.clone()) else {
            continue;
        };
        let note = move || std::fs::read(&*file).map(|bytes| served.note(disk, 0, &bytes));
        let _only_costs_bytes = rpc::joined(rpc::spawn_blocking(note)).await;
    }
}

/// Slows the guest once asked to, and fails when that has lasted too long.
async fn slow_down(guest: &Guest, mut wishes: watch::Receiver<Wish>) -> Result<()> {
    let asked = wishes.wait_for(|wish| wish.slowed_since.is_some()).await.is_ok();
    if asked {
        guest.throttle(SLOWED_PERCENT).await.map_err(|error| error.to_string())?;
    }
    if timeout(SLOWED_TIME_MAX, wishes.wait_for(|wish| wish.is_over)).await.is_ok() {
        return std::future::pending().await;
    }
    Err("it still outran the link after a minute at half speed; allow a longer --max-pause".into())
}

struct Pump {
    socket: UnixStream,
    buffer: BytesMut,
    parser: Parser,
    packer: Packer,
    carrier: Arc<Carrier>,
    flights: VecDeque<Flight>,
    batches: u64,
    sent: Sent,
    is_urgent: bool,
}

/// A batch on its way.
struct Flight {
    held_bytes: usize,
    may_refer: bool,
    landed: AbortOnDropHandle<Result<Landed>>,
}

impl Pump {
    fn new(socket: UnixStream, packer: Packer, carrier: Carrier) -> Self {
        let (buffer, parser, flights, batches, sent, is_urgent) = Default::default();
        let carrier = Arc::new(carrier);
        Self { socket, buffer, parser, packer, carrier, flights, batches, sent, is_urgent }
    }

    async fn run(
        mut self,
        guest: &Guest,
        mut wishes: watch::Receiver<Wish>,
        states: &watch::Sender<State>,
    ) -> Result<()> {
        let mut rounds = 0;
        loop {
            let wish = wishes.wait_for(|wish| wish.is_over || wish.rounds > rounds).await;
            let wish = *wish.map_err(|_| "its move has ended")?;
            match wish.is_over {
                true => self.finish(guest).await?,
                false => self.round(guest).await?,
            }
            rounds = wish.rounds;
            states.send_modify(|state| (state.rounds, state.sent) = (rounds, self.sent));
            if wish.is_over {
                let (vm, bytes, pages) = (&self.carrier.vm, self.sent.bytes, self.packer.tally);
                tracing::info!(%vm, rounds, bytes, ?pages, "a guest's memory has left");
                return Ok(());
            }
        }
    }

    /// Sends all that QEMU collects in a pass that begins after this call.
    async fn round(&mut self, guest: &Guest) -> Result<()> {
        let is_first = self.batches == 0;
        let mut passed = std::pin::pin!(async {
            let enough = if is_first { 2 } else { guest.passes().await? + 2 };
            let began = Instant::now();
            while guest.passes().await? < enough {
                sleep((began.elapsed() / 32).clamp(PASS_POLL, 16 * PASS_POLL)).await;
            }
            Ok::<_, std::io::Error>(())
        });
        loop {
            tokio::select! {
                passed = &mut passed => break passed.map_err(|error| error.to_string())?,
                is_open = self.read() => if !is_open? {
                    break;
                },
            }
            self.pack().await?;
        }
        if !self.packer.is_empty() {
            self.dispatch(None);
        }
        while !self.flights.is_empty() {
            self.land().await?;
        }
        // The few pages that were referred to in vain go with the next round.
        Ok(())
    }

    async fn finish(&mut self, guest: &Guest) -> Result<()> {
        self.is_urgent = true;
        while self.read().await? {
            self.pack().await?;
        }
        guest.close_latch().await.map_err(|error| error.to_string())?;
        self.settle(|flight| flight.may_refer).await?;
        let devices = self.buffer.split().freeze();
        self.dispatch(Some(devices));
        self.settle(|_| true).await
    }

    /// Returns false at the end of a whole stream. Survives cancellation.
    async fn read(&mut self) -> Result<bool> {
        if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 16 {
            self.buffer.reserve(READ_BYTES);
        }
        match self.socket.read_buf(&mut self.buffer).await {
            Ok(0) if self.parser.is_at_devices() => Ok(false),
            Ok(0) | Err(_) => Err("QEMU stopped sending it, or has gone".into()),
            Ok(_) if self.buffer.len() > DEVICES_BYTES_MAX => {
                Err("its devices are too large".into())
            }
            Ok(_) => Ok(true),
        }
    }

    async fn pack(&mut self) -> Result<()> {
        while let Some(record) = self.parser.next(&mut self.buffer).map_err(|e| e.to_string())? {
            self.packer.add(record);
            if self.packer.is_full() {
                self.dispatch(None);
                while self.in_flight_bytes() > IN_FLIGHT_BYTES_MAX {
                    self.land().await?;
                }
            }
        }
        Ok(())
    }

    fn in_flight_bytes(&self) -> usize {
        self.flights.iter().map(|flight| flight.held_bytes).sum()
    }

    /// Sends all that is packed, and waits until no flight that is `awaited` is left.
    async fn settle(&mut self, awaited: impl Fn(&Flight) -> bool) -> Result<()> {
        loop {
            if !self.packer.is_empty() {
                self.dispatch(None);
            }
            if !self.flights.iter().any(&awaited) {
                return Ok(());
            }
            self.land().await?;
        }
    }

    fn dispatch(&mut self, devices: Option<Bytes>) {
        let held_bytes = self.packer.batch_bytes();
        let draft = self.packer.take(devices);
        let may_refer = draft.may_refer();
        let carry = self.carrier.clone().carry(self.batches, draft, self.is_urgent);
        let landed = AbortOnDropHandle::new(tokio::spawn(carry));
        self.flights.push_back(Flight { held_bytes, may_refer, landed });
        self.batches += 1;
    }

    async fn land(&mut self) -> Result<()> {
        let Some(Flight { landed, .. }) = self.flights.pop_front() else { return Ok(()) };
        let Landed { lacking, bytes } = landed.await.map_err(|error| error.to_string())??;
        self.sent.bytes += bytes;
        self.packer.make_up(lacking);
        if self.packer.is_full() {
            self.dispatch(None);
        }
        Ok(())
    }
}
