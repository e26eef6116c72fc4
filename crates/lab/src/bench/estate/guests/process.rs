//! The `bench guests` command: a process that boots guests, and keeps them writing.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use nbd::{Address, Client, ClientError, Uri};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::guest::Guest;
use super::readings::bare_boot_s;
use super::wire::{Order, exchange};
use super::{BASES, Booted, Failure, Ledger, Load, Readings, base_image};
use crate::synthetic::rng;

/// A guest that falls further behind skips writes.
const BACKLOG_MAX: Duration = Duration::from_secs(5);

/// Be the guests of `bench estate` on this machine, and tell it how the machine spends its time
#[derive(Debug, clap::Args)]
pub struct Guests {
    /// Only disks whose sockets are in this folder are used, so give the hosts' --run-dir
    dir: PathBuf,
    /// Whoever can connect here may overwrite those disks [default: standard input and output]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

impl Guests {
    pub async fn run(&self) -> anyhow::Result<()> {
        ensure!(self.dir.is_dir(), "{} is not a folder", self.dir.display());
        let dir = self.dir.canonicalize()?;
        let Some(address) = self.listen else {
            return serve(dir, (tokio::io::stdin(), tokio::io::stdout())).await;
        };
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        loop {
            let (stream, _) = listener.accept().await?;
            stream.set_nodelay(true)?;
            // The benchmark learns of a failure from its connection's end.
            tokio::spawn(serve(dir.clone(), stream.into_split()));
        }
    }
}

async fn serve(
    dir: PathBuf,
    ends: (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
) -> anyhow::Result<()> {
    let process = Arc::new(Process { dir, ..Process::default() });
    let _ends_all_guests = process.power.clone().drop_guard();
    let (replies, outbox) = mpsc::unbounded_channel();
    exchange(ends, outbox, |number, order| {
        let (process, replies) = (process.clone(), replies.clone());
        // Here, so that a guest can be taken as soon as its boot has been ordered.
        if let Order::Boot(ledger, _) = &order {
            process.admit(ledger.clone());
        }
        tokio::spawn(async move {
            let reply =
                process.obey(order).await.map_err(|error| match error.is::<ClientError>() {
                    true => Failure::Away(format!("{error:#}")),
                    false => Failure::Final(format!("{error:#}")),
                });
            let _or_the_benchmark_has_ended = replies.send((number, reply));
        });
    })
    .await
}

#[derive(Default)]
struct Process {
    dir: PathBuf,
    world: OnceLock<(Load, Vec<Bytes>)>,
    seats: Mutex<HashMap<u64, Arc<Seat>>>,
    readings: Mutex<Readings>,
    power: CancellationToken,
}

struct Seat {
    guest: tokio::sync::Mutex<Guest>,
    /// Only while the guest is on.
    disk: Mutex<Option<Client>>,
    is_quiet: AtomicBool,
    power: CancellationToken,
}

impl Process {
    fn guest(&self, ledger: Ledger) -> Option<Guest> {
        let (load, bases) = self.world.get()?;
        Some(Guest { base: bases[(ledger.base % BASES) as usize].clone(), load: *load, ledger })
    }

    fn admit(&self, ledger: Ledger) {
        let (id, power) = (ledger.id, self.power.child_token());
        let Some(guest) = self.guest(ledger) else { return };
        let seat = Seat { guest: guest.into(), disk: None.into(), is_quiet: false.into(), power };
        self.seats.lock().insert(id, Arc::new(seat));
    }

    fn seat(&self, guest: u64) -> anyhow::Result<Arc<Seat>> {
        self.seats.lock().get(&guest).cloned().context("the guest is not in this process")
    }

    async fn obey(self: Arc<Self>, order: Order) -> anyhow::Result<Vec<u8>> {
        const UNPLUGGED: &str = "the guest was taken away";
        Ok(match order {
            Order::Begin(load) => {
                let bases = move || (0..BASES).map(|it| base_image(&load, it).into()).collect();
                let bases = spawn_blocking(bases).await?;
                ensure!(self.world.set((load, bases)).is_ok(), "the load has begun already");
                postcard::to_stdvec(&spawn_blocking(move || bare_boot_s(&load)).await??)
            }
            Order::Boot(ledger, uri) => {
                let seat = self.seat(ledger.id)?;
                let booted = seat.power.run_until_cancelled(self.boot(&seat, &uri)).await;
                let booted = booted.context(UNPLUGGED)??;
                let writing = async move {
                    seat.power.run_until_cancelled(self.keep_writing(&seat)).await;
                };
                tokio::spawn(writing);
                postcard::to_stdvec(&booted)
            }
            Order::Check(guest) => {
                let seat = self.seat(guest)?;
                let check = async {
                    let guest = seat.guest.lock().await;
                    let disk = seat.disk.lock().clone().context("the guest is off")?;
                    guest.check(&disk).await
                };
                let bytes = seat.power.run_until_cancelled(check).await;
                postcard::to_stdvec(&bytes.context(UNPLUGGED)??)
            }
            Order::Take(guest) => {
                let seat = self.seat(guest)?;
                self.seats.lock().remove(&guest);
                seat.power.cancel();
                postcard::to_stdvec(&seat.guest.lock().await.ledger)
            }
            Order::Copy(guest) => postcard::to_stdvec(&self.seat(guest)?.guest.lock().await.ledger),
            Order::BootOnce(ledger, uri) => {
                let mut guest = self.guest(ledger).context("the load has not begun")?;
                let disk = self.connect(&uri).await?;
                self.power.run_until_cancelled(guest.boot(&disk)).await.context(UNPLUGGED)??;
                disk.disconnect().await;
                postcard::to_stdvec(&Booted { lost: guest.ledger.lost })
            }
            Order::Quieten => {
                self.seats
                    .lock()
                    .values()
                    .for_each(|it| it.is_quiet.store(true, Ordering::Relaxed));
                Ok(Vec::new())
            }
            Order::Read => {
                let mut readings = self.readings.lock().clone();
                for (guest, seat) in &*self.seats.lock() {
                    readings.off.extend(seat.disk.lock().is_none().then_some(guest));
                }
                postcard::to_stdvec(&readings.with_machine()?)
            }
        }?)
    }

    async fn connect(&self, uri: &str) -> anyhow::Result<Client> {
        let Uri { address: Address::Unix(socket), .. } = uri.parse()? else {
            bail!("{uri} is not a socket on this machine");
        };
        let socket = socket.canonicalize();
        let socket = socket.map_err(|cause| ClientError::Connect { uri: uri.into(), cause })?;
        ensure!(socket.starts_with(&self.dir), "{uri} is not in {}", self.dir.display());
        Ok(Client::connect(uri).await?)
    }

    async fn boot(&self, seat: &Seat, uri: &str) -> anyhow::Result<Booted> {
        let (disk, mut guest) = (self.connect(uri).await?, seat.guest.lock().await);
        guest.boot(&disk).await?;
        *seat.disk.lock() = Some(disk);
        Ok(Booted { lost: guest.ledger.lost.take() })
    }

    /// Writes at the guest's rate, however long each write takes, until the disk fails.
    async fn keep_writing(&self, seat: &Seat) {
        let (gap_s, mut rng) = {
            let Guest { ledger, .. } = &*seat.guest.lock().await;
            (
                1.0 / ledger.surge_per_s.unwrap_or(ledger.writes_per_s),
                rng(&[ledger.id, ledger.sent]),
            )
        };
        let Some(disk) = seat.disk.lock().clone() else { return };
        let mut due = Instant::now() + Duration::from_secs_f64(gap_s * rng.random::<f64>());
        loop {
            let mut began = due;
            if due > Instant::now() {
                sleep_until(due).await;
                began = Instant::now();
                self.readings.lock().wakings.note(began - due);
            }
            if seat.is_quiet.load(Ordering::Relaxed) {
                return;
            } else if began.elapsed() > BACKLOG_MAX {
                self.readings.lock().skipped_writes += 1;
            } else if let Ok(bytes) = seat.guest.lock().await.write(&disk).await {
                let mut readings = self.readings.lock();
                readings.writes.note(began.elapsed());
                readings.written_bytes += bytes;
            } else {
                *seat.disk.lock() = None;
                return;
            }
            due += Duration::from_secs_f64(gap_s * rng.random_range(0.5..1.5));
        }
    }
}
