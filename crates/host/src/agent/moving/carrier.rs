//! Takes one guest's batches to the host that it is moving to.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use format::Name;
use link::{LinkError, Parcel};
use memory::{Draft, Lacking, Likeness};
use tokio::sync::Semaphore;

use super::siblings::{Claim, Siblings};
use super::{Answer, Held, Load, Stage};
use crate::agent::Host;
use crate::moving::{Round, Route};
use crate::paths::LaunchDir;
use crate::qemu::keyboard;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// For a host of this site. A drain holds its flock's lock, so it must not wait out a cut.
const NEIGHBOUR_PATIENCE: Duration = Duration::from_secs(10);

/// A little less than a link node takes from one connection before it stops reading it. The rest is
/// for guests' misses and last pages.
const POSTED_BYTES_MAX: usize = 72 << 20;

/// What a host may have with its link nodes.
pub struct Posting(Semaphore);

impl Default for Posting {
    fn default() -> Self {
        Self(Semaphore::new(POSTED_BYTES_MAX))
    }
}

pub struct Carrier {
    host: Arc<Host>,
    site: Option<Name>,
    to: Name,
    /// Every host that the job's guests are moving to.
    holders: Vec<Name>,
    keeper: Name,
    siblings: Arc<Siblings>,
    job: String,
    /// `PROJECT/FLOCK`.
    flock: String,
    dir: LaunchDir,
    pub vm: Name,
}

pub struct Landed {
    pub lacking: Lacking,
    pub bytes: u64,
}

impl Carrier {
    pub fn new(host: &Arc<Host>, held: &Held, round: Round) -> Self {
        let (job, vm) = (held.transit.job.clone(), held.transit.spec.name.clone());
        let Round { route: Route { site, hosts }, keeper, .. } = round;
        let to = hosts.get(&vm).unwrap_or(&host.me).clone();
        let holders = Vec::from_iter(BTreeSet::from_iter(hosts.into_values()));
        let dir = held.dir.clone();
        let (siblings, flock) = (held.siblings.clone(), held.transit.flock.clone());
        Self { host: host.clone(), site, to, holders, keeper, siblings, job, flock, dir, vm }
    }

    /// Waits out a cut link and the loss of link nodes.
    pub(super) async fn carry(
        self: Arc<Self>,
        number: u64,
        mut draft: Draft,
        stage: Stage,
    ) -> Result<Landed, String> {
        let is_urgent = stage == Stage::Last;
        let (draft, keys) = self
            .work(stage, move |sent| {
                let keys = if is_urgent { Vec::new() } else { draft.liken(sent) };
                (draft, keys)
            })
            .await;
        let to = self.holders.iter().position(|host| *host == self.to).unwrap_or(0) as u16;
        let holders = self.claim(to, keys).await;
        let (is_last, batch, referred) = self
            .work(stage, move |sent| {
                let (batch, referred) = draft.finish(to, holders, sent);
                (batch.is_last(), batch.encode(), referred)
            })
            .await;
        let (job, vm, holders) = (self.job.clone(), self.vm.clone(), self.holders.clone());
        let typed = if is_last { keyboard::hand_over(&self.dir) } else { Vec::new() };
        let load = postcard::to_stdvec(&Load { job, vm, number, stage, holders, batch, typed });
        let load = Bytes::from(load.map_err(|error| error.to_string())?);
        let turn = self.host.transits.posting.0.acquire_many(if is_urgent {
            0
        } else {
            load.len() as u32
        });
        let _turn = turn.await;
        let began = Instant::now();
        loop {
            match self.post(load.clone(), is_urgent).await {
                Ok(answer) => {
                    let answer: Answer =
                        postcard::from_bytes(&answer).map_err(|e| e.to_string())?;
                    let (receipt, bytes) = (answer?, load.len() as u64);
                    let lacking = self.work(stage, move |_| referred.check(&receipt)).await;
                    return Ok(Landed { lacking, bytes });
                }
                Err(LinkError::Unavailable(cause))
                    if self.site.is_none() && began.elapsed() > NEIGHBOUR_PATIENCE =>
                {
                    return Err(format!(
                        "{me} cannot reach {to} ({cause}); let the hosts dial each other, or put \
                         {to} in maintenance, and drain again",
                        me = self.host.me,
                        to = self.to,
                    ));
                }
                Err(LinkError::Unavailable(cause)) => {
                    tracing::debug!(vm = %self.vm, cause, "a batch of memory will be sent again");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(error) => return Err(error.to_string()),
            }
        }
    }

    async fn work<T: Send + 'static>(
        &self,
        stage: Stage,
        work: impl FnOnce(&Likeness) -> T + Send + 'static,
    ) -> T {
        let siblings = self.siblings.clone();
        self.host.transits.workers.run(stage, move || work(&siblings.sent)).await
    }

    /// A keeper that does not answer only costs bytes.
    async fn claim(&self, holder: u16, keys: Vec<u64>) -> Vec<Option<u16>> {
        if keys.is_empty() {
            return Vec::new();
        }
        let claim = Claim { job: self.job.clone(), holder, keys };
        self.host.ask(&self.keeper, &claim).await.unwrap_or_default()
    }

    async fn post(&self, bytes: Bytes, is_urgent: bool) -> Result<Bytes, LinkError> {
        match &self.site {
            Some(site) => {
                let project = Name::new(self.flock.split('/').next().unwrap_or_default());
                let project = project.map_err(|error| LinkError::Malformed(error.to_string()))?;
                self.host.link.post(site, &self.to, &project, bytes, is_urgent).await
            }
            None => Parcel { from: None, bytes }.hand_to(&self.host.site, &self.to).await,
        }
    }
}
