//! Among many schedules, waves meet snapshots, stops, restores, deletions, moves and a promotion, while collection
//! runs, the link is cut and nodes fail.
//!
//! Each flock's guest writes rising numbers to one disk and then to another, and now and then to a third. Every
//! snapshot that either site lists must be one instant, have each write that was confirmed before its date, and come
//! after none with later writes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use flock::{
    FlockState, JobState, KeepChange, LaunchRequest, MoveRequest, PromoteRequest, ProtectRequest,
    RemoveRequest, RestoreRequest, SnapshotView, StopRequest, Until,
};
use format::Name;
use futures::future::{join_all, try_join_all};
use nbd::Client;
use site::HoldRecord;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::faults::{self, pause};
use crate::guest::Contents;
use crate::scenarios::{import, import_vms, name, persist, request_id, under_faults, wait};
use crate::world::{Side, Stage};

const BLOCK: usize = 4096;
const VMS: [(&str, &[&str]); 3] = [("a", &[]), ("b", &[]), ("c", &[])];
/// The third disk gets the multiples of this, so most cuts find it idle.
const RARE: u64 = 40;
/// One more than a site takes without waves.
const OTHERS: usize = 51;
const RIVALS: usize = 7;
const AIMING_TIME_MAX: Duration = Duration::from_secs(20);

/// Of a schedule's record, its last copy's snapshot and what makes that.
#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct Schedule {
    copy: Option<(String, String)>,
}

impl catalog::Record for Schedule {
    const TABLE: &str = "flock_schedule";
}

/// What the three disks hold.
type Numbers = [u64; 3];

struct Flock<'a> {
    stage: &'a Stage,
    sides: &'a [Side],
    name: Name,
    home: Cell<usize>,
    /// Whoever has it may launch the flock, or stop it.
    turn: Mutex<()>,
    /// From each time on, the second disk has at least that number. A zero is a restore or a promotion.
    floors: RefCell<Vec<(SystemTime, u64)>>,
    /// By site and snapshot.
    seen: RefCell<BTreeMap<(usize, String), Numbers>>,
}

fn first_contents() -> Contents {
    Contents::numbered(0, 8)
}

fn date(snapshot: &SnapshotView) -> SystemTime {
    SystemTime::UNIX_EPOCH + snapshot.created.as_duration().unsigned_abs()
}

pub async fn waves(stage: &Stage, sides: &[Side]) -> Result<()> {
    let flock = |flock| {
        let (home, turn, floors, seen) = Default::default();
        Flock { stage, sides, name: name(flock), home, turn, floors, seen }
    };
    let flocks = &["f", "g", "h"].map(flock);
    try_join_all(sides.iter().map(add_schedules)).await?;
    try_join_all(flocks.iter().map(Flock::found)).await?;

    let calm = &CancellationToken::new();
    let rivals = async { meet_rivals(flocks).await.map(|()| calm.cancel()) };
    let collecting = join_all(sides.iter().map(|side| faults::collect(stage, side, calm)));
    watched(flocks, async { tokio::try_join!(rivals, async { Ok(collecting.await) }) }).await?;

    let work = async {
        let cut_link = async {
            flocks[0].await_wave().await;
            faults::cut_link(stage, &sides[0], &sides[1]).await;
            Ok(())
        };
        watched(flocks, async { tokio::try_join!(meet_rivals(flocks), cut_link) }).await?;
        try_join_all(flocks.iter().map(|flock| Box::pin(flock.fail_over()))).await.map(drop)
    };
    under_faults(stage, sides, Box::pin(work)).await?;

    for (end, what) in [("copied", "copies by waves"), ("left", "flocks left out")] {
        let prefix = format!("flockshift_wave_turns_total{{end=\"{end}\"}} ");
        let count =
            rpc::metrics::encode().lines().find_map(|it| it.strip_prefix(&prefix)?.parse().ok());
        (0..count.unwrap_or(0)).for_each(|number| stage.note(what, number));
    }
    let is_clear = async || {
        for side in sides {
            let holds = side.site.catalog().list::<HoldRecord>("wave/").await?;
            let reservations = side.site.catalog().list::<site::Reservation>("").await?.len();
            ensure!(holds.is_empty() && reservations == 0, "{holds:?}, {reservations} reserved");
        }
        Ok(())
    };
    persist("waiting for what waves have left to go", is_clear).await
}

async fn add_schedules(side: &Side) -> Result<()> {
    let daily = &ProtectRequest { every_s: Some(86400.), ..Default::default() };
    let add = async |number| {
        let flock = name(&format!("{}{number}", side.plan.name));
        import(side, &flock, &Contents::numbered(1, 1)).await?;
        let protect = async || Ok(side.flocks.protect(&name("p"), &flock, daily.clone()).await?);
        persist("protecting", protect).await
    };
    try_join_all((0..OTHERS).map(add)).await.map(drop)
}

/// Each rival meets at least one of the flocks.
async fn meet_rivals(flocks: &[Flock<'_>]) -> Result<()> {
    let (first, each) = (rand::random_range(0..RIVALS), RIVALS.div_ceil(flocks.len()));
    let meet = async |(place, flock): (usize, &Flock<'_>)| {
        for rival in (first + place * each..).take(each) {
            flock.await_wave().await;
            Box::pin(flock.meet(rival % RIVALS)).await?;
        }
        Ok(())
    };
    try_join_all(flocks.iter().enumerate().map(meet)).await.map(drop)
}

/// Runs `work` while the guests write, and each new snapshot is checked.
async fn watched<T>(flocks: &[Flock<'_>], work: impl Future<Output = Result<T>>) -> Result<T> {
    let watch = async |flock: &Flock<'_>| tokio::try_join!(flock.write(), flock.audit());
    tokio::select! {
        biased;
        done = Box::pin(work) => done,
        Err(broken) = try_join_all(flocks.iter().map(|flock| Box::pin(watch(flock)))) => Err(broken),
    }
}

impl Flock<'_> {
    fn home(&self) -> &Side {
        &self.sides[self.home.get()]
    }

    fn standby(&self) -> &Side {
        &self.sides[1 - self.home.get()]
    }

    async fn found(&self) -> Result<()> {
        import_vms(self.home(), &self.name, &first_contents(), &VMS).await?;
        persist("launching", async || self.launch().await).await?;
        let keep = Some(KeepChange { last: Some(4), ..Default::default() });
        let to = Some(self.standby().plan.name.to_string());
        self.protect(ProtectRequest { to, every_s: Some(2.), keep, ..Default::default() }).await
    }

    async fn protect(&self, request: ProtectRequest) -> Result<()> {
        let flocks = &self.home().flocks;
        let protect = async || Ok(flocks.protect(&name("p"), &self.name, request.clone()).await?);
        persist("protecting", protect).await.map(drop)
    }

    async fn launch(&self) -> Result<Vec<Client>> {
        let request = LaunchRequest { disks_only: true, ..Default::default() };
        let mut disks = Vec::new();
        for vm in self.home().flocks.launch(&name("p"), &self.name, request).await?.vms {
            disks.push(Client::connect(vm.disks[0].nbd_uri.as_ref().context("not served")?).await?);
        }
        ensure!(disks.len() == VMS.len(), "only {} disks are served", disks.len());
        Ok(disks)
    }

    fn block(&self, number: u64) -> Bytes {
        let tail = format!("{} {number} ", self.name).into_bytes().into_iter().cycle();
        let block = number.to_le_bytes().into_iter().chain(tail).take(BLOCK);
        block.map(|byte| if number == 0 { 0 } else { byte }).collect()
    }

    fn number_in(&self, bytes: &[u8]) -> Result<u64> {
        let number = u64::from_le_bytes(bytes[..8].try_into()?);
        ensure!(bytes[..BLOCK] == self.block(number), "{} has wrong bytes", self.name);
        first_contents().check(1, &bytes[BLOCK..]).map(|()| number)
    }

    fn floor_at(&self, time: SystemTime) -> u64 {
        self.floors.borrow().iter().rfind(|(since, _)| *since < time).map_or(0, |it| it.1)
    }

    fn go_back(&self) {
        self.floors.borrow_mut().push((SystemTime::now(), 0));
    }

    /// Launches the flock, and reads its disks.
    async fn resume(&self) -> Result<(Vec<Client>, Numbers)> {
        let _turn = self.turn.lock().await;
        let read = async || {
            let disks = self.launch().await?;
            let blocks = try_join_all(disks.iter().map(|disk| disk.read(0, BLOCK))).await?;
            Ok((disks, blocks))
        };
        let (disks, blocks) = persist("launching", read).await?;
        let numbers = self.instant(&blocks, SystemTime::now()).context("as launched")?;
        Ok((disks, numbers))
    }

    async fn write(&self) -> Result<Infallible> {
        loop {
            let (disks, [_, mut number, _]) = self.resume().await?;
            let write =
                async |disk: usize, number| disks[disk].write(0, self.block(number), true).await;
            // A write that has failed is made again, since it may yet be lost.
            while write(1, number).await.is_ok() {
                self.floors.borrow_mut().push((SystemTime::now(), number));
                if number % RARE == 0 && write(2, number).await.is_err() {
                    break;
                }
                pause(400).await;
                number += 1;
                if write(0, number).await.is_err() {
                    break;
                }
            }
        }
    }

    /// Fails unless the disks are as they were at one instant, no earlier than `time`.
    fn instant(&self, disks: &[Bytes], time: SystemTime) -> Result<Numbers> {
        let numbers = Vec::from_iter(disks.iter().map(|bytes| self.number_in(bytes)));
        let numbers = numbers.into_iter().collect::<Result<Vec<_>>>()?;
        let (&[a, b, c], floor) = (&numbers[..].try_into()?, self.floor_at(time));
        let is_rare_right = c == b / RARE * RARE || (a == b && b % RARE == 0 && c + RARE == b);
        ensure!((a == b || a == b + 1) && is_rare_right, "{} has {numbers:?}", self.name);
        ensure!(b >= floor, "{} has {numbers:?}, and lacks write {floor}", self.name);
        Ok([a, b, c])
    }

    /// `None` if it has been deleted.
    async fn read(&self, side: usize, snapshot: &SnapshotView) -> Result<Option<Numbers>> {
        let (Side { flocks, site, .. }, project) = (&self.sides[side], &name("p"));
        let read = async || {
            let begun = flocks.export_begin(project, &self.name, Some(&name(&snapshot.name))).await;
            let export = match begun {
                Err(flock::Error::NotFound(_)) => return Ok(None),
                begun => begun?,
            };
            let vms = export.description.vms.iter();
            let disks = try_join_all(vms.map(|vm| tree::read_blob(site, vm.disks[0].root))).await;
            flocks.export_end(project, &export.id).await?;
            Ok(Some(disks?))
        };
        let Some(disks) = persist("reading a snapshot", read).await? else { return Ok(None) };
        let numbers = self.instant(&disks, date(snapshot));
        numbers.map(Some).with_context(|| format!("{snapshot:?} at site {side}"))
    }

    async fn snapshots(&self, side: &Side) -> Result<Vec<SnapshotView>> {
        Ok(side.flocks.show(&name("p"), &self.name, None).await?.snapshots)
    }

    async fn audit(&self) -> Result<Infallible> {
        loop {
            sleep(Duration::from_secs(1)).await;
            try_join_all([0, 1].map(|side| self.audit_at(side))).await?;
        }
    }

    async fn audit_at(&self, side: usize) -> Result<()> {
        let mut last = None;
        for snapshot in self.snapshots(&self.sides[side]).await.unwrap_or_default() {
            let (key, created) = ((side, snapshot.name.clone()), date(&snapshot));
            let known = self.seen.borrow().get(&key).copied();
            let read = if known.is_some() { known } else { self.read(side, &snapshot).await? };
            let Some(numbers) = read else { continue };
            if self.seen.borrow_mut().insert(key, numbers).is_none() {
                self.stage.note("snapshots checked", numbers);
            }
            // Each restore starts a count of its own.
            let era = self.floors.borrow().iter().rposition(|it| it.0 < created && it.1 == 0);
            let is_own = ["auto-", "snap-"].iter().any(|it| snapshot.name.starts_with(it));
            if is_own
                && self.floor_at(created) > 0
                && let Some((last_era, last)) = last.replace((era, numbers))
            {
                ensure!(last_era != era || last <= numbers, "{snapshot:?} comes after {last:?}");
            }
        }
        Ok(())
    }

    /// Returns while a wave copies the flock, or as the next one cuts it. Under faults it may give up.
    async fn await_wave(&self) {
        let (catalog, path) = (self.home().site.catalog(), &format!("p/{}", self.name));
        let aim = async {
            let known = catalog.get::<Schedule>(path).await?;
            let is_new = |now: &Schedule| {
                Some(now) != known.as_ref() && now.copy.iter().any(|it| it.1.starts_with("wave/"))
            };
            let Schedule { copy } =
                catalog.wait(path, |now| now.is_some_and(is_new)).await?.context("gone")?;
            if rand::random() {
                pause(3000).await;
                return anyhow::Ok("rivals of a wave's copy");
            }
            // The flock's link node is the one that runs its waves.
            let wave = copy.context("no copy")?.1;
            let mut holds =
                catalog.mirror::<HoldRecord>(wave.rsplit_once('/').context("no node")?.0).await;
            sleep(Duration::from_secs(2)).await;
            holds.wait_for(|now| !now.is_empty()).await?;
            pause(100).await;
            Ok("rivals of a wave's cut")
        };
        if let Ok(Ok(what)) = timeout(AIMING_TIME_MAX, aim).await {
            self.stage.note(what, &self.name);
        }
    }

    async fn stop(&self, vms: &[&str]) -> Result<()> {
        let vms = Vec::from_iter(vms.iter().map(ToString::to_string));
        let request = StopRequest { force: true, vms, ..Default::default() };
        let flocks = &self.home().flocks;
        persist("stopping", async || {
            Ok(flocks.stop(&name("p"), &self.name, request.clone()).await?)
        })
        .await
        .map(drop)
    }

    async fn meet(&self, rival: usize) -> Result<()> {
        let (_turn, project, flock) = (self.turn.lock().await, &name("p"), &self.name);
        let (home, standby) = (self.home(), self.standby());
        let remove_newest = async |side: &Side| {
            let snapshot = Some(self.snapshots(side).await?.pop().context("none")?.name);
            let request = RemoveRequest { snapshot, request_id: None };
            anyhow::Ok(side.flocks.remove(project, flock, request).await?)
        };
        let (what, has_happened) = match rival {
            0 => (
                "snapshots",
                home.flocks.snapshot(project, flock, Default::default()).await.is_ok(),
            ),
            1 => ("deletions at the home", remove_newest(home).await.is_ok()),
            2 => ("deletions at the standby", remove_newest(standby).await.is_ok()),
            3 => {
                let removed = standby.flocks.remove(project, flock, Default::default()).await;
                ("deleted copies", removed.is_ok())
            }
            4 => {
                self.stop(&["c"]).await?;
                sleep(Duration::from_secs(6)).await;
                persist("launching", async || self.launch().await).await?;
                ("stops of one VM", true)
            }
            5 => {
                self.stop(&[]).await?;
                self.go_back();
                let restore = async || {
                    let snapshot = self.snapshots(home).await?.remove(0).name;
                    let request = RestoreRequest { snapshot, ..Default::default() };
                    Ok(home.flocks.restore(project, flock, request).await?)
                };
                persist("restoring", restore).await?;
                self.go_back();
                ("restores", true)
            }
            _ => ("moves", self.move_away().await?),
        };
        if has_happened {
            self.stage.note(what, flock);
        }
        Ok(())
    }

    async fn move_away(&self) -> Result<bool> {
        let (home, to, project) = (self.home(), self.standby().plan.name.to_string(), &name("p"));
        let (force, detach, request_id) = (true, true, request_id());
        let request = MoveRequest { to, force, detach, request_id, ..Default::default() };
        let begin = async || Ok(home.flocks.move_to(project, &self.name, request.clone()).await?);
        let id = persist("moving", begin).await?.job;
        let job = wait(home, &id, Until::Ended).await?;
        let has_moved = job.launched || job.state == JobState::Done;
        self.home.set(self.home.get() ^ usize::from(has_moved));
        Ok(has_moved)
    }

    /// The standby must run just the snapshot that it says it took, whatever comes later.
    async fn fail_over(&self) -> Result<()> {
        let (old, new, project) = (self.home(), self.standby(), &name("p"));
        let has_copy = async || self.snapshots(new).await?.pop().context("it has no copy");
        let promoting = async {
            persist("waiting for a copy", has_copy).await?;
            self.await_wave().await;
            anyhow::Ok(())
        };
        watched(std::slice::from_ref(self), promoting).await?;
        self.go_back();
        let request = PromoteRequest { force: true, request_id: request_id(), snapshot: None };
        let promote = async || Ok(new.flocks.promote(project, &self.name, request.clone()).await?);
        let taken = persist("promoting", promote).await?.snapshot;
        self.home.set(1 - self.home.get());
        self.protect(ProtectRequest { off: Some(true), ..Default::default() }).await?;
        let is_fenced = async || {
            let state = old.flocks.show(project, &self.name, None).await?.state;
            ensure!(state == FlockState::Copy, "it is {state:?}");
            Ok(())
        };
        persist("waiting for the old home to give way", is_fenced).await?;
        let (_, running) = self.resume().await?;
        // All that has outlasted collection so far is read again.
        let seen = self.seen.take();
        try_join_all([0, 1].map(|side| self.audit_at(side))).await?;
        let key = (self.home.get(), taken);
        let held = self.seen.borrow().get(&key).or(seen.get(&key)).copied();
        ensure!(held.is_none_or(|it| it == running), "{key:?} has {held:?}, not {running:?}");
        self.stage.note("promotions", running);
        Ok(())
    }
}
