//! What would fail if this site had to take over from another now.
//!
//! The flocks are counted in together, in order of priority, so a shortage names those that a failover
//! would come to last. One link node keeps the answer in the catalog for `status`. See journal/readiness.md.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use futures::{StreamExt, TryStreamExt, stream};
use host::{Mode, VmSpec};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use site::Damage;
use tokio::time::sleep;
use utoipa::ToSchema;

use super::{Damages, view};
use crate::flocks::heir;
use crate::guests::vms;
use crate::records::{Flock, Schedule};
use crate::transfer::room;
use crate::{Error, Flocks, Result, Usage};

const READ_AT_ONCE: usize = 16;
/// Promotion itself stores nothing, but no guest boots without writing.
const FIRST_WRITES_BYTES_PER_VM: u64 = 1 << 20;
/// Checks are this far apart for each schedule, within the bounds below.
const REST_PER_SCHEDULE: Duration = Duration::from_millis(60);
const REST_MIN: Duration = Duration::from_secs(5);
const REST_MAX: Duration = Duration::from_secs(60);
const KEY: &str = "site";

/// One reason why a flock would not come up here as it runs at its home.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Unready {
    /// `PROJECT/FLOCK`.
    pub flock: String,
    pub kind: Hindrance,
    pub cause: String,
}

/// What a flock lacks at its standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    NoCopy,
    Late,
    Quota,
    Network,
    Host,
    Room,
}

impl fmt::Display for Unready {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{}: {}", self.flock, self.cause)
    }
}

impl Hindrance {
    pub(crate) fn of(self, flock: &Flock, cause: impl ToString) -> Unready {
        Unready { flock: flock.key.path(), kind: self, cause: cause.to_string() }
    }
}

/// What the last check found of the protected flocks. Absent if that is nothing.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Findings(Vec<Unready>);

impl Record for Findings {
    const TABLE: &str = "standby_readiness";
}

/// What one flock would ask of the site.
pub struct Demand<'a> {
    pub flock: &'a Flock,
    pub gain: Usage,
    /// Of the data that it would bring.
    pub stored_bytes: u64,
    pub mode: Mode,
    /// Those that would start, or why they may not use their networks.
    pub vms: Result<Vec<VmSpec>>,
}

impl Flocks {
    /// Checks the copies here of the flocks that live at `home`, or `only` these paths, but for those deleted
    /// there. It asks no other site. An empty list means ready.
    pub async fn readiness(
        &self,
        home: &Name,
        only: Option<&BTreeSet<String>>,
    ) -> Result<Vec<Unready>> {
        let is_meant = |flock: &Flock, _: Option<&Schedule>| {
            flock.standing.term.home == *home
                && only.is_none_or(|only| only.contains(&flock.key.path()))
        };
        Box::pin(check(self, is_meant)).await
    }
}

async fn check(
    flocks: &Flocks,
    is_meant: impl Fn(&Flock, Option<&Schedule>) -> bool,
) -> Result<Vec<Unready>> {
    let (all, schedules) =
        tokio::try_join!(flocks.catalog().list::<Flock>(""), flocks.board.schedules.now())?;
    let damage = Damages::read(flocks).await?;
    let (mut copies, mut found) = (Vec::new(), Vec::new());
    for (path, flock) in all {
        let schedule = schedules.get(&path).map(|it| &**it);
        let is_deleted = schedule.is_some_and(|it| it.plan.says_deleted(&flock));
        if !flock.standing.live && !is_deleted && is_meant(&flock, schedule) {
            let damage = damage.of(&path);
            found.extend(schedule.and_then(|it| lateness(it, &flock, damage, &flocks.name)));
            if flock.promotable(damage).is_some_and(|it| it.entry.missing_bytes > 0) {
                found.push(Hindrance::Late.of(&flock, "each of its copies here has holes"));
            }
            copies.push(flock);
        }
    }
    copies.sort_by_key(|flock| flock.priority);

    let read = |flock| flocks.transact(move |tx| async move { demand(&tx, flock).await });
    let reads = stream::iter(Vec::from_iter(copies.iter().map(read)));
    let read: Vec<_> = reads.buffered(READ_AT_ONCE).try_collect().await?;
    let mut demands = Vec::new();
    for (flock, demand) in copies.iter().zip(read) {
        match demand {
            Some(demand) => demands.push(demand),
            None => found.push(
                Hindrance::NoCopy
                    .of(flock, "this site has no complete copy that is undamaged; see `job ls`"),
            ),
        }
    }
    found.extend(shortages(flocks, &demands).await?);
    found.sort();
    Ok(found)
}

fn lateness(schedule: &Schedule, flock: &Flock, damage: &Damage, me: &Name) -> Option<Unready> {
    let exposure = view(schedule, flock, damage, me)?.exposure(Timestamp::now());
    let cause = format!("its copy is late, and {:.0} s of work may be lost", exposure.age_s);
    exposure.is_late().then(|| Hindrance::Late.of(flock, cause))
}

/// `None` if there is no snapshot to promote.
async fn demand<'a>(tx: &Txn, flock: &'a Flock) -> Result<Option<Demand<'a>>> {
    // Its schedule may have pruned the listed snapshots since.
    let now = Flock::find_of(tx, &flock.key, &flock.lineage).await?;
    let Some(now) = now else { return Ok(None) };
    let Some(choice) = now.promotable(&now.damage(tx).await?) else { return Ok(None) };
    let description = now.contents(tx, choice.entry).await?;
    let mode =
        if now.is_disks_only() { Mode::DisksOnly } else { Mode::Qemu { network: !now.isolated } };
    let manner = now.manner();
    let running =
        description.specs().filter(|vm| manner.as_ref().is_none_or(|it| it.runs(&vm.name)));
    let vms = match vms::as_run(tx, &now, mode, Vec::from_iter(running).into_iter()).await {
        Err(error) if error.is_transient() => return Err(error),
        vms => vms,
    };
    Ok(Some(Demand {
        flock,
        gain: description.usage().over(now.usage()),
        stored_bytes: 0,
        mode,
        vms,
    }))
}

/// Names those that would not fit beside the ones before them. One that is refused takes no quota or room.
pub async fn shortages(flocks: &Flocks, demands: &[Demand<'_>]) -> Result<Vec<Unready>> {
    let mut tight = tight_projects(flocks, demands).await?;
    let is_idle = |it: &Demand| it.stored_bytes == 0 && it.vms.as_ref().is_ok_and(Vec::is_empty);
    if tight.is_empty() && demands.iter().all(is_idle) {
        return Ok(Vec::new());
    }
    let (hosts, room, reserved) =
        tokio::join!(flocks.hosts.prospect(), flocks.site.room(), room::all_reserved(flocks));
    let (mut hosts, room, mut found) = (hosts?, room.unwrap_or(u64::MAX), Vec::new());
    let (mut unreserved, mut written_bytes) = (room.saturating_sub(reserved?), 0);
    for Demand { flock, gain, stored_bytes, mode, vms } in demands {
        let (project, faults_before) = (&flock.key.project, found.len());
        if let Some(admitted) = tight.get(project) {
            let cause = refusal(flocks, project, admitted.plus(*gain)).await?;
            found.extend(cause.map(|cause| Hindrance::Quota.of(flock, cause)));
        }
        found.extend(vms.as_ref().err().map(|cause| Hindrance::Network.of(flock, cause)));
        if *stored_bytes > unreserved {
            let cause = format!(
                "site {} has no room for it beside the flocks before it; free some, or add a storage node",
                flocks.name
            );
            found.push(Hindrance::Room.of(flock, cause));
        }
        if found.len() == faults_before {
            tight.entry(project).and_modify(|admitted| *admitted = admitted.plus(*gain));
            unreserved -= stored_bytes;
        }
        // Even for one that is refused, so that an operator learns all that it lacks at once.
        let vms = vms.as_deref().unwrap_or_default();
        if let Err(cause) = hosts.admit(vms, *mode).await {
            found.push(Hindrance::Host.of(flock, cause));
        }
        written_bytes += vms.len() as u64 * FIRST_WRITES_BYTES_PER_VM;
        if !vms.is_empty() && room < written_bytes {
            let cause =
                "this site has no room for its guests' writes; free some, or add a storage node";
            found.push(Hindrance::Room.of(flock, cause));
        }
    }
    Ok(found)
}

/// Those whose quotas would not hold all of their demands, with nothing admitted yet.
async fn tight_projects<'a>(
    flocks: &Flocks,
    demands: &[Demand<'a>],
) -> Result<BTreeMap<&'a Name, Usage>> {
    let (mut sums, mut tight) = (BTreeMap::<_, Usage>::new(), BTreeMap::new());
    for demand in demands {
        let sum = sums.entry(&demand.flock.key.project).or_default();
        *sum = sum.plus(demand.gain);
    }
    for (project, sum) in sums {
        tight.extend(refusal(flocks, project, sum).await?.map(|_| (project, Usage::NONE)));
    }
    Ok(tight)
}

async fn refusal(flocks: &Flocks, project: &Name, gain: Usage) -> Result<Option<String>> {
    match flocks.transact(|tx| async move { flocks.require_room(&tx, project, gain).await }).await {
        Err(Error::Conflict(cause)) => Ok(Some(cause)),
        checked => checked.map(|()| None),
    }
}

/// What the last check found of the flocks whose standby this site is, apart from their copies' ages.
pub async fn kept(flocks: &Flocks) -> Result<Vec<Unready>> {
    Ok(flocks.catalog().get::<Findings>(KEY).await?.unwrap_or_default().0)
}

/// Checks again and again, while that falls to this node.
pub async fn keep(flocks: Flocks) {
    let mut rest = REST_MIN;
    loop {
        sleep(rest).await;
        if heir(&flocks.members(), Findings::TABLE).is_some_and(|node| node.name == flocks.me) {
            rest = match catalog::Priority::Background.run(Box::pin(renew(&flocks))).await {
                Ok(schedules) => (REST_PER_SCHEDULE * schedules as u32).clamp(REST_MIN, REST_MAX),
                Err(error) => {
                    tracing::debug!(%error, "readiness could not be checked; trying again");
                    REST_MIN
                }
            };
        }
    }
}

/// Returns the number of schedules.
async fn renew(flocks: &Flocks) -> Result<usize> {
    let is_protected = |flock: &Flock, schedule: Option<&Schedule>| {
        schedule.is_some_and(|it| it.rule_at(flock, &flocks.name).is_some())
    };
    let count =
        flocks.board.schedules.now().await?.values().filter(|it| it.plan.rule.is_some()).count();
    let mut found = if count > 0 { check(flocks, is_protected).await? } else { Vec::new() };
    // `status` has fresher word of these, and gives a first copy its time.
    found.retain(|it| !matches!(it.kind, Hindrance::Late | Hindrance::NoCopy));
    let found = &found;
    let store = |tx: Txn| async move {
        match tx.get::<Findings>(KEY).await?.unwrap_or_default() {
            Findings(known) if known == *found => {}
            _ if found.is_empty() => tx.delete::<Findings>(KEY),
            _ => tx.put(KEY, &Findings(found.clone())),
        }
        Ok(())
    };
    flocks.transact(store).await.map(|()| count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{West, cargo, flock, label, name};

    #[tokio::test]
    async fn a_copy_needs_a_whole_snapshot_and_its_networks() {
        let West { flocks, .. } = &West::start().await;
        let put = |tx: Txn| async move {
            let mut description = cargo(0, None).description;
            let nic = serde_json::json!({ "mac": "52:54:00:12:34:56", "bridge": "public" });
            description.vms[0].spec.nics.push(serde_json::from_value(nic).unwrap());
            let mut shop = Flock {
                standing: crate::handover::Standing::heard_of(flock("shop").standing.term),
                ..flock("shop")
            };
            Flock {
                standing: shop.standing.clone(),
                moving: Some("east-1".into()),
                ..flock("mail")
            }
            .save(&tx);
            shop.put_snapshot(&tx, &label("one"), &description, None);
            shop.save(&tx);
            Ok(())
        };
        flocks.transact(put).await.unwrap();
        let kinds = async |home, only: Option<BTreeSet<String>>| {
            let found = flocks.readiness(&name(home), only.as_ref()).await.unwrap();
            Vec::from_iter(found.iter().map(|it| it.kind))
        };
        assert_eq!(kinds("east", None).await, [Hindrance::NoCopy, Hindrance::Network]);
        assert_eq!(kinds("east", Some(["acme/shop".into()].into())).await, [Hindrance::Network]);
        assert_eq!(kinds("north", None).await, []);
    }
}
