//! Whether this site can take several flocks together: its quotas, networks, hosts and room.
//!
//! [`admit`] alone decides that, for a plan's moves and copies, a failover, their dry runs and `status`. It
//! counts the flocks in by their order, so a shortage names the last. See journal/every-flock.md.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use format::Name;
use host::{Mode, VmSpec};
use link::Wanted;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::project::turnover::Outlook;
use crate::records::{Flock, Key};
use crate::transfer::room;
use crate::{Error, Flocks, Result, Usage};

/// Promotion itself stores nothing, but no guest boots without writing.
const FIRST_WRITES_BYTES_PER_VM: u64 = 1 << 20;
/// After this long, what the remaining flocks share is counted once for each.
const MEASURING_TIME_MAX: Duration = Duration::from_secs(10);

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
    pub(crate) fn of(self, flock: &Key, cause: impl ToString) -> Unready {
        Unready { flock: flock.path(), kind: self, cause: cause.to_string() }
    }
}

/// What one flock would ask of the site.
pub struct Demand<'a> {
    pub flock: &'a Flock,
    pub gain: Usage,
    pub data: Data,
    pub mode: Mode,
    /// Those that would start, or why they may not use their networks.
    pub vms: Result<Vec<VmSpec>>,
}

/// What some flocks would bring over the link.
#[derive(Clone, Default)]
pub struct Data {
    wanted: Vec<Wanted>,
    /// At most so much is stored. What the flocks share may be counted more than once.
    bytes: u64,
    is_measured: bool,
}

impl Data {
    /// Of one flock.
    pub fn new(wanted: Vec<Wanted>, bytes: u64) -> Self {
        Self { wanted, bytes, is_measured: true }
    }

    fn plus(&self, more: &Self) -> Self {
        match (self.bytes, more.bytes) {
            (_, 0) => self.clone(),
            (0, _) => more.clone(),
            _ => Self {
                wanted: [&self.wanted[..], &more.wanted].concat(),
                bytes: self.bytes.saturating_add(more.bytes),
                is_measured: false,
            },
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    pub refused: Vec<Unready>,
    /// The paths of flocks that must wait until those before them have ended. Some fit only because they share
    /// data with those, and a transfer reserves room for all that the site lacks. Others would take their project
    /// past its turnover, after which no transfer begins.
    pub deferred: BTreeSet<String>,
}

impl Verdict {
    pub fn add(&mut self, other: Self) {
        self.refused.extend(other.refused);
        self.deferred.extend(other.deferred);
    }
}

/// Names those that would not fit beside the ones before them. One that is refused takes no quota or room.
/// Their data would come `from` that site.
pub async fn admit(flocks: &Flocks, from: &Name, demands: &[Demand<'_>]) -> Result<Verdict> {
    let (mut tight, mut verdict) = (tight_projects(flocks, demands).await?, Verdict::default());
    let is_idle = |it: &Demand| it.data.bytes == 0 && it.vms.as_ref().is_ok_and(Vec::is_empty);
    if tight.is_empty() && demands.iter().all(is_idle) {
        return Ok(verdict);
    }
    let (mut hosts, mut space) = tokio::try_join!(
        async { Ok::<_, Error>(flocks.hosts.prospect().await?) },
        Box::pin(Space::read(flocks, from, demands))
    )?;
    let mut written_bytes = 0;
    for Demand { flock: Flock { key, .. }, gain, data, mode, vms } in demands {
        let (project, refused) = (&key.project, &mut verdict.refused);
        let faults_before = refused.len();
        if let Some(admitted) = tight.get(project) {
            let cause = over_quota(flocks, project, admitted.plus(*gain)).await?;
            refused.extend(cause.map(|cause| Hindrance::Quota.of(key, cause)));
        }
        refused.extend(vms.as_ref().err().map(|cause| Hindrance::Network.of(key, cause)));
        match space.with(key, data).await? {
            Err(refusal) => refused.push(refusal),
            Ok(all) if refused.len() == faults_before => {
                tight.entry(project).and_modify(|admitted| *admitted = admitted.plus(*gain));
                if space.take(project, data, all) {
                    verdict.deferred.insert(key.path());
                }
            }
            Ok(_) => {}
        }
        // Even for one that is refused, so that an operator learns all that it lacks at once.
        let vms = vms.as_deref().unwrap_or_default();
        if let Err(cause) = hosts.admit(vms, *mode).await {
            refused.push(Hindrance::Host.of(key, cause));
        }
        written_bytes += vms.len() as u64 * FIRST_WRITES_BYTES_PER_VM;
        if !vms.is_empty() && space.room < written_bytes {
            let cause =
                "this site has no room for its guests' writes; free some, or add a storage node";
            refused.push(Hindrance::Room.of(key, cause));
        }
    }
    Ok(verdict)
}

/// The site's room, and the data of the flocks that have been admitted. What they share is measured only
/// when a flock would be refused without that.
struct Space<'a> {
    flocks: &'a Flocks,
    from: &'a Name,
    measures_until: Instant,
    room: u64,
    unreserved: u64,
    outlook: Outlook,
    all: Data,
    projects: BTreeMap<Name, Data>,
    /// What their transfers would reserve if all began at once.
    reserved_bytes: u64,
}

impl<'a> Space<'a> {
    async fn read(flocks: &'a Flocks, from: &'a Name, demands: &[Demand<'_>]) -> Result<Self> {
        let bringing = Vec::from_iter(demands.iter().filter(|it| it.data.bytes > 0));
        // If they do not fit, this lowers the reservations of running transfers to what those still lack.
        let sum = bringing.iter().map(|it| it.data.bytes).fold(0, u64::saturating_add);
        _ = room::require(flocks, sum).await;
        let projects = bringing.iter().map(|it| &it.flock.key.project).collect();
        let (room, reserved, outlook) = tokio::join!(
            flocks.site.room(),
            room::all_reserved(flocks),
            Outlook::read(flocks, projects)
        );
        let room = room.unwrap_or(u64::MAX);
        Ok(Self {
            flocks,
            from,
            measures_until: Instant::now() + MEASURING_TIME_MAX,
            room,
            unreserved: room.saturating_sub(reserved?),
            outlook: outlook?,
            all: Data::default(),
            projects: BTreeMap::new(),
            reserved_bytes: 0,
        })
    }

    async fn measured(&self, mut data: Data) -> Result<Data> {
        if !data.is_measured && data.bytes > 0 && Instant::now() < self.measures_until {
            let estimate = Box::pin(self.flocks.link.estimate(self.from, &data.wanted)).await?;
            (data.bytes, data.is_measured) = (data.bytes.min(estimate.stored_bytes), true);
        }
        Ok(data)
    }

    /// All the admitted data with a flock's, or why there is no room for that.
    async fn with(&mut self, key: &Key, data: &Data) -> Result<Result<Data, Unready>> {
        if self.over_turnover(&key.project).is_some() {
            let own = self.projects.remove(&key.project).unwrap_or_default();
            self.projects.insert(key.project.clone(), self.measured(own).await?);
            self.all = self.measured(self.all.clone()).await?;
            if let Some(cause) = self.over_turnover(&key.project) {
                return Ok(Err(Hindrance::Quota.of(key, cause)));
            }
        }
        let mut all = self.all.plus(data);
        if all.bytes > self.unreserved {
            all = self.measured(all).await?;
        }
        if all.bytes > self.unreserved {
            let cause = format!(
                "site {} has no room for it beside the flocks before it; free some, or add a storage node",
                self.flocks.name
            );
            return Ok(Err(Hindrance::Room.of(key, cause)));
        }
        Ok(Ok(all))
    }

    fn over_turnover(&self, project: &Name) -> Option<Error> {
        let added = self.projects.get(project).map_or(0, |it| it.bytes);
        self.outlook.refusal(self.flocks, project, added, self.room.saturating_sub(self.all.bytes))
    }

    /// Admits a flock, given the answer of [`Self::with`]. Returns whether it is [deferred](Verdict::deferred).
    fn take(&mut self, project: &Name, data: &Data, all: Data) -> bool {
        let is_first = !self.projects.contains_key(project);
        let own = self.projects.entry(project.clone()).or_default();
        (*own, self.all) = (own.plus(data), all);
        self.reserved_bytes = self.reserved_bytes.saturating_add(data.bytes);
        let may_bar_others = !is_first && self.over_turnover(project).is_some();
        data.bytes > 0 && (self.reserved_bytes > self.unreserved || may_bar_others)
    }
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
        tight.extend(over_quota(flocks, project, sum).await?.map(|_| (project, Usage::NONE)));
    }
    Ok(tight)
}

async fn over_quota(flocks: &Flocks, project: &Name, gain: Usage) -> Result<Option<String>> {
    match flocks.transact(|tx| async move { flocks.require_room(&tx, project, gain).await }).await {
        Err(Error::Conflict(cause)) => Ok(Some(cause)),
        checked => checked.map(|()| None),
    }
}
