//! Sends one guest's memory, a round at a time. Between rounds QEMU waits, since nobody reads it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use memory::{Packer, Parser, Record, SentFlash, Served};
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::carrier::{Carrier, Landed};
use super::{Held, Stage};
use crate::agent::Host;
use crate::agent::flash::Flash;
use crate::moving::Sent;
use crate::paths::LaunchDir;
use crate::qemu::{Guest, Outflow};
use crate::{Hardware, VmSpec};

const READ_BYTES: usize = 1 << 20;
/// Pages that have been read and not confirmed. A batch may wait half a second for blocks that the
/// destination's disks lack, and QEMU gives about 1 GB/s.
const IN_FLIGHT_BYTES_MAX: usize = 512 << 20;
const DEVICES_BYTES_MAX: usize = 32 << 20;
const SLOWED_TIME_MAX: Duration = Duration::from_secs(60);
const TIDY_TIME_MAX: Duration = Duration::from_secs(30);
const GONE: &str = "QEMU stopped sending it, or has gone";
const ENDED: &str = "its move has ended";

type Result<T, E = String> = std::result::Result<T, E>;

pub struct Departure {
    /// As it was when the stream began.
    pub hardware: Hardware,
    wish: watch::Sender<Wish>,
    state: watch::Receiver<State>,
}

#[derive(Clone, Default)]
struct Wish {
    /// From the first round on.
    carrier: Option<Arc<Carrier>>,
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
    /// QEMU gets ready to send while the destination is still being asked.
    ///
    /// It goes on until the transit is void. QEMU then finds its stream closed, and gives it up.
    pub fn begin(
        host: &Arc<Host>,
        held: &Held,
        guest: Arc<Guest>,
        served: Arc<Served>,
        flash: Arc<Flash>,
        hardware: Hardware,
        turn: OwnedMutexGuard<()>,
    ) -> Self {
        let dir = held.dir.clone();
        let packer = Packer::new(served.clone());
        let _will_be_in_the_stream = flash.take_programmed();
        let ((wish, wishes), (states, state)) =
            (watch::channel(Wish::default()), watch::channel(State::default()));
        tokio::spawn(note_boot_files(host.clone(), held.transit.spec.clone(), served));
        let (sent, leaving) = (guest.clone(), OwnedMutexGuard::mutex(&turn).clone());
        let departing = held.void.clone().run_until_cancelled_owned(async move {
            let _turn = turn;
            let sending = async {
                let stream = guest.send().await.map_err(|error| error.to_string())?;
                let carrier = carrier(wishes.clone()).await.ok_or(ENDED)?;
                Pump::new(stream, packer, flash, carrier).run(&guest, wishes.clone(), &states).await
            };
            let ended = tokio::select! {
                ended = sending => ended,
                failed = slow_down(&guest, &dir, wishes.clone()) => failed,
            };
            states.send_modify(|state| state.ended = Some(ended));
        });
        tokio::spawn(host.stop.clone().run_until_cancelled_owned(async move {
            departing.await;
            let _or_it_has_gone = timeout(TIDY_TIME_MAX, sent.tidy(&leaving)).await;
        }));
        Self { hardware, wish, state }
    }

    /// Every round goes by the first one's carrier.
    pub async fn round(&self, carrier: Carrier, is_slowed: bool) -> Result<Sent> {
        let mut round = 0;
        self.wish.send_modify(|wish| {
            wish.carrier.get_or_insert(Arc::new(carrier));
            wish.rounds += 1;
            wish.slowed_since = wish.slowed_since.or(is_slowed.then(Instant::now));
            round = wish.rounds;
        });
        self.reach(|state| state.rounds >= round).await
    }

    pub fn has_sent_round(&self) -> bool {
        self.state.borrow().rounds > 0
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
        let state = state.map_err(|_| ENDED)?;
        state.ended.clone().unwrap_or(Ok(())).map(|()| state.sent)
    }
}

/// `None` if the guest is paused before its first round.
async fn carrier(mut wishes: watch::Receiver<Wish>) -> Option<Arc<Carrier>> {
    wishes.wait_for(|wish| wish.carrier.is_some() || wish.is_over).await.ok()?.carrier.clone()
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
async fn slow_down(
    guest: &Guest,
    dir: &LaunchDir,
    mut wishes: watch::Receiver<Wish>,
) -> Result<()> {
    wishes.wait_for(|wish| wish.slowed_since.is_some()).await.map_err(|_| ENDED)?;
    let slowing = guest.slow_by_half(dir).await.map_err(|error| error.to_string())?;
    if timeout(SLOWED_TIME_MAX, wishes.wait_for(|wish| wish.is_over)).await.is_ok() {
        drop(slowing);
        return std::future::pending().await;
    }
    Err("it still outran the link after a minute at half speed".into())
}

struct Pump {
    stream: Outflow,
    buffer: BytesMut,
    parser: Parser,
    packer: Packer,
    flash: Arc<Flash>,
    sent_flash: SentFlash,
    carrier: Arc<Carrier>,
    flights: VecDeque<Flight>,
    batches: u64,
    sent: Sent,
    stage: Stage,
}

/// A batch on its way.
struct Flight {
    held_bytes: usize,
    may_refer: bool,
    landed: AbortOnDropHandle<Result<Landed>>,
}

impl Pump {
    fn new(stream: Outflow, packer: Packer, flash: Arc<Flash>, carrier: Arc<Carrier>) -> Self {
        let (buffer, parser, sent_flash, flights, batches, sent) = Default::default();
        Self {
            stream,
            buffer,
            parser,
            packer,
            flash,
            sent_flash,
            carrier,
            flights,
            batches,
            sent,
            stage: Stage::First,
        }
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
            let wish = wish.map_err(|_| ENDED)?.clone();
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
        let mut passes = guest.passes.clone();
        // The second rise shows that the pass which the first began has been written.
        let enough = if self.stage == Stage::First { 2 } else { passes.borrow().saturating_add(2) };
        self.stream.open().map_err(|error| error.to_string())?;
        loop {
            let passed = async { passes.wait_for(|passes| *passes >= enough).await.map(drop) };
            tokio::select! {
                biased;
                passed = passed => break passed.map_err(|_| GONE)?,
                read = self.read() => read?,
            };
            self.pack().await?;
        }
        let mut unread = self.stream.narrow().map_err(|error| error.to_string())?;
        while unread > 0 {
            unread = unread.saturating_sub(self.read().await?);
            self.pack().await?;
        }
        if !self.packer.is_empty() {
            self.dispatch(None);
        }
        while !self.flights.is_empty() {
            self.land().await?;
        }
        // The few pages that were referred to in vain go with the next round.
        self.stage = Stage::Later;
        Ok(())
    }

    async fn finish(&mut self, guest: &Guest) -> Result<()> {
        self.stage = Stage::Last;
        self.stream.open_for_good().map_err(|error| error.to_string())?;
        let weighing = guest.weigh_anchor(self.stream.read_bytes());
        tokio::select! {
            read = self.read_to_end() => read?,
            Err(error) = weighing => return Err(error.to_string()),
        }
        guest.close_latch().await.map_err(|error| error.to_string())?;
        // One may have been added between the last look and the pause.
        if let Some(disk) = guest.foreign_disk().await.map_err(|error| error.to_string())? {
            return Err(disk.to_string());
        }
        let mut programmed = self.flash.take_programmed();
        if programmed.is_empty() {
            let changed = guest.changed_flash().await.map_err(|error| error.to_string())?;
            changed.inspect(|flash| programmed.note(0, flash));
        }
        let amended = self.sent_flash.amend(programmed);
        for record in amended.map_err(|error| error.to_string())? {
            self.add(record).await?;
        }
        self.settle(|flight| flight.may_refer).await?;
        let devices = self.buffer.split().freeze();
        self.dispatch(Some(devices));
        self.settle(|_| true).await
    }

    async fn read_to_end(&mut self) -> Result<()> {
        while self.read().await? > 0 {
            self.pack().await?;
        }
        Ok(())
    }

    /// Returns the bytes read, which are none at the end of a whole stream. Survives cancellation.
    async fn read(&mut self) -> Result<usize> {
        if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 16 {
            self.buffer.reserve(READ_BYTES);
        }
        match self.stream.read(&mut self.buffer).await {
            Ok(0) if self.parser.is_at_devices() => Ok(0),
            Ok(0) | Err(_) => Err(GONE.into()),
            Ok(_) if self.buffer.len() > DEVICES_BYTES_MAX => {
                Err("its devices are too large".into())
            }
            Ok(bytes) => Ok(bytes),
        }
    }

    async fn pack(&mut self) -> Result<()> {
        while let Some(record) = self.parser.next(&mut self.buffer).map_err(|e| e.to_string())? {
            self.sent_flash.see(&record);
            self.add(record).await?;
        }
        Ok(())
    }

    async fn add(&mut self, record: Record) -> Result<()> {
        self.sent.pages += u64::from(matches!(record, Record::Page(..)));
        self.packer.add(record);
        if self.packer.is_full() {
            self.dispatch(None);
            while self.in_flight_bytes() > IN_FLIGHT_BYTES_MAX {
                self.land().await?;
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
        let carry = self.carrier.clone().carry(self.batches, draft, self.stage);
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
