//! Waves: the routine turns of many schedules, taken together and with no jobs.
//!
//! A wave [cuts](cut) its flocks with one call to each host for each phase, lists their snapshots in one commit,
//! and [sends](send) them in one call, which the standby [answers](receive) once it has listed them in one commit.
//!
//! It locks nothing, lists nothing as arriving, and is never resumed. Each commit finds a flock just as a routine
//! turn expects it, or leaves it out. A flock that is left out, for whatever reason, takes that turn by jobs, which
//! know every other case and show why they fail. So a wave leaves only whole, ordinary snapshots, or nothing but its
//! [holds]. See journal/waves.md.

mod cut;
pub mod holds;
mod receive;
mod send;
#[cfg(test)]
mod tests;
mod together;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use catalog::Txn;
use disk::{DiskId, DiskState};
use format::Name;
use host::{Assignment, Mode};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

pub use self::holds::is_id;
use crate::flocks::Wiring;
use crate::records::{Flock, Rule, Schedule};
use crate::{Flocks, Priority, Result};

/// A turn waits for the next beat, to have company. Its cut comes after that, so its copy is no older for it.
const BEATS_PER_INTERVAL: u32 = 5;
const BEAT_MAX: Duration = Duration::from_secs(2);
/// They bound a wave's commits, and the folds that it asks for at once.
const FLOCKS_MAX: usize = 64;
const DISKS_MAX: usize = 2048;
/// At one node, and as many again of a high priority. Under overload the others wait uncut.
const CUTTING_AT_ONCE: usize = 2;
/// A flock that keeps being left out sits out twice as many turns each time, up to two to this power.
const STRIKES_MAX: u32 = 4;

static TURNS: LazyLock<Family<[(&str, &str); 1], Counter>> = LazyLock::new(|| {
    rpc::metrics::register("wave_turns", "Schedules' turns that waves took on", Family::default())
});

pub(crate) fn start(wiring: &Wiring) {
    receive::serve(wiring.flocks, wiring.wan);
    wiring.spawn(holds::sweep);
}

/// Whether a cut that is due is routine. A first one is not, since somebody may be waiting for it.
pub fn can_cut(flocks: &Flocks, flock: &Flock, schedule: &Schedule) -> bool {
    let needs_freeze = || flock.disks.iter().flat_map(|disks| disks.launched()).any(|vm| vm.freeze);
    flocks.has_many_schedules.load(std::sync::atomic::Ordering::Relaxed)
        && flock.mode().is_some_and(|mode| mode == Mode::DisksOnly || !needs_freeze())
        && is_settled(flock)
        && schedule.cut.is_some()
        && schedule.failures.cut.is_none()
}

/// Whether the flock lives here whole, and no job has a claim on it.
fn is_settled(flock: &Flock) -> bool {
    flock.live().is_ok_and(|disks| disks.arriving.is_none())
        && flock.busy.is_none()
        && flock.moving.is_none()
}

/// A flock whose cut is due, as it was found then.
pub struct Rider {
    flock: Flock,
    schedule: Schedule,
    rule: Rule,
    assigned: Vec<Assignment>,
    /// The disks of the VMs that have no host.
    stopped: BTreeMap<DiskId, DiskState>,
}

impl Rider {
    pub async fn new(tx: &Txn, flock: &Flock, schedule: &Schedule, rule: &Rule) -> Result<Self> {
        let assigned = host::assignments(tx, &flock.key.path()).await?;
        let stopped = flock.live()?.only(|name| assigned.iter().all(|vm| vm.spec.name != *name));
        let (flock, schedule, rule) = (flock.clone(), schedule.clone(), rule.clone());
        Ok(Self { flock, schedule, rule, assigned, stopped: stopped.states(tx).await? })
    }

    fn disk_count(&self) -> usize {
        self.stopped.len() + self.assigned.iter().map(|vm| vm.disks.len()).sum::<usize>()
    }
}

/// How far a wave has taken a turn.
#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    /// Jobs must make its cut, or its copy.
    Left,
    /// It needs no copy, or is known to need a job for it.
    Cut,
    Copied,
}

type Boarded = (Rider, oneshot::Sender<End>);

/// One link node's.
pub struct Waves(mpsc::UnboundedSender<Boarded>);

impl Waves {
    /// They roll for as long as the future is polled.
    pub fn new(flocks: Flocks) -> (Self, impl Future<Output = ()>) {
        let (sender, riders) = mpsc::unbounded_channel();
        (Self(sender), gather(flocks, riders))
    }

    pub fn seat(&self) -> Seat {
        Seat { waves: self.0.clone(), strikes: 0, is_left: false, barred_until: Instant::now() }
    }
}

/// One schedule's way into waves. It has one rider at a time.
pub struct Seat {
    waves: mpsc::UnboundedSender<Boarded>,
    strikes: u32,
    is_left: bool,
    barred_until: Instant,
}

impl Seat {
    /// It is not when first asked after a wave has left the flock out.
    pub fn is_open(&mut self) -> bool {
        !std::mem::take(&mut self.is_left) && Instant::now() >= self.barred_until
    }

    /// Returns once the wave has ended. The records show what is left to do.
    pub async fn ride(&mut self, rider: Rider) {
        let ((reply, end), every) = (oneshot::channel(), rider.rule.every);
        _ = self.waves.send((rider, reply));
        let end = end.await.unwrap_or(End::Left);
        let name = match end {
            End::Left => "left",
            End::Cut => "cut",
            End::Copied => "copied",
        };
        TURNS.get_or_create(&[("end", name)]).inc();
        if end == End::Left {
            // It may have kept the others waiting, and would again.
            let barred = every.saturating_mul((1 << self.strikes) - 1);
            self.barred_until = Instant::now() + barred.min(Duration::from_secs(3600));
            (self.strikes, self.is_left) = ((self.strikes + 1).min(STRIKES_MAX), true);
        } else if end == End::Copied {
            self.strikes = self.strikes.saturating_sub(1);
        }
    }
}

/// What the flocks of one wave have in common.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    priority: Priority,
    to: Name,
}

async fn gather(flocks: Flocks, mut riders: mpsc::UnboundedReceiver<Boarded>) {
    let (origin, mut rolling) = (Instant::now(), JoinSet::new());
    let mut waiting = BTreeMap::<(Instant, Route), Vec<Boarded>>::new();
    let places = [(); 2].map(|()| Arc::new(Semaphore::new(CUTTING_AT_ONCE)));
    loop {
        let next = waiting.keys().next().map(|(beat, _)| *beat);
        tokio::select! {
            boarded = riders.recv() => {
                let Some((rider, reply)) = boarded else { return };
                let (priority, to) = (rider.flock.priority, rider.rule.standby(&rider.flock).clone());
                let beat = origin + next_beat(origin.elapsed(), rider.rule.every);
                waiting.entry((beat, Route { priority, to })).or_default().push((rider, reply));
            }
            () = sleep_until(next.unwrap_or(origin)), if next.is_some() => {
                let ((_, route), due) = waiting.pop_first().expect("it has a next beat");
                let places = &places[usize::from(route.priority == Priority::High)];
                for wave in divide(due) {
                    let wave = roll(flocks.clone(), route.clone(), wave, places.clone());
                    rolling.spawn(catalog::Priority::Background.run(Box::pin(wave)));
                }
            }
            Some(_) = rolling.join_next() => {}
        }
    }
}

fn next_beat(now: Duration, every: Duration) -> Duration {
    let beat_ms = (every / BEATS_PER_INTERVAL).min(BEAT_MAX).as_millis().max(1) as u64;
    Duration::from_millis((now.as_millis() as u64 + 1).next_multiple_of(beat_ms))
}

/// Keeps each project's flocks together, since they share a transfer.
fn divide(mut due: Vec<Boarded>) -> Vec<Vec<Boarded>> {
    due.sort_by_cached_key(|(rider, _)| rider.flock.key.path());
    // A schedule that has been changed meanwhile has boarded again.
    due.dedup_by(|one, other| one.0.flock.key == other.0.flock.key);
    let (mut waves, mut disks) = (Vec::<Vec<_>>::new(), 0);
    for boarded in due {
        disks += boarded.0.disk_count();
        match waves.last_mut().filter(|wave| wave.len() < FLOCKS_MAX && disks <= DISKS_MAX) {
            Some(wave) => wave.push(boarded),
            None => {
                disks = boarded.0.disk_count();
                waves.push(vec![boarded]);
            }
        }
    }
    waves
}

async fn roll(flocks: Flocks, route: Route, mut wave: Vec<Boarded>, places: Arc<Semaphore>) {
    let place = places.acquire().await;
    wave.retain(|(_, reply)| !reply.is_closed());
    let (riders, replies): (Vec<_>, Vec<_>) = wave.into_iter().unzip();
    let hold = match holds::open_for_cut(&flocks).await {
        Ok(hold) => hold,
        Err(error) => return tracing::debug!(%error, "a wave cannot begin"),
    };
    let listed = cut::all(&flocks, &riders, &hold).await;
    drop((place, riders));
    let mut parcels = Vec::new();
    for (listed, reply) in listed.into_iter().zip(replies) {
        match listed {
            Some(Some(parcel)) => parcels.push((parcel, reply)),
            Some(None) => _ = reply.send(End::Cut),
            None => _ = reply.send(End::Left),
        }
    }
    tokio::join!(holds::close(&flocks, &hold.id), send::all(&flocks, &route, &hold.id, parcels));
}
