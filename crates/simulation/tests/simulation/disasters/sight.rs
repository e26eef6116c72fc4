//! What the operator sees at one site.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flock::{FlockState, JobView};

use super::ledger::{FlockName, SiteName};
use super::{FLOCKS, SITES};
use crate::datacenter::Datacenter;

const LOOK_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Sight {
    /// False if the site did not answer, so that the rest is what it showed before.
    pub is_fresh: bool,
    /// Each with the site that this one takes for its home.
    pub flocks: BTreeMap<FlockName, (FlockState, SiteName)>,
    pub partners: BTreeSet<SiteName>,
    pub open_jobs: Vec<JobView>,
}

pub fn site_named(name: &str) -> Option<SiteName> {
    SITES.into_iter().find(|it| *it == name)
}

pub fn flock_named(name: &str) -> Option<FlockName> {
    FLOCKS.into_iter().find(|it| *it == name)
}

impl Sight {
    pub async fn of(site: &Datacenter) -> Option<Self> {
        let services = site.front().services()?;
        let look = async move {
            let listed = services.flocks.list(None).await.ok()?.flocks.into_iter();
            let flocks = listed
                .filter_map(|it| Some((flock_named(&it.name)?, (it.state, site_named(&it.home)?))));
            let paired = services.site.catalog().list::<link::PairedSite>("").await.ok()?;
            let jobs = services.flocks.jobs(None).await.ok()?.jobs.into_iter();
            Some(Self {
                is_fresh: true,
                flocks: flocks.collect(),
                partners: paired.iter().filter_map(|(name, _)| site_named(name)).collect(),
                open_jobs: jobs.filter(|job| !job.has_ended()).collect(),
            })
        };
        tokio::time::timeout(LOOK_TIME_MAX, site.front().run(look)).await.ok()??
    }

    pub fn is_home(&self, flock: FlockName) -> bool {
        self.flocks.get(flock).is_some_and(|(state, _)| *state != FlockState::Copy)
    }

    /// Whether no job is open that could start or end the flock's writes at any site.
    pub fn is_calm(&self, flock: FlockName) -> bool {
        let concerns = |job: &JobView| flock_named(&job.flock).is_none_or(|it| it == flock);
        self.is_fresh && !self.open_jobs.iter().any(|job| concerns(job) && job.kind != "copy")
    }

    /// Whether the site is known not to run the flock, nor to be about to.
    pub fn is_without(&self, flock: FlockName) -> bool {
        self.is_calm(flock) && !self.is_home(flock)
    }
}
