//! The jobs that wait at other sites for their turn to come here.
//!
//! A source offers a job only once it leaves the queue, so a destination has to ask for the rest.

use std::collections::HashMap;
use std::time::Duration;

use format::Name;
use futures::future::join_all;
use link::PairedSite;
use rpc::{Call, Method, Router};
use serde::{Deserialize, Serialize};

use crate::records::Flock;
use crate::{Flocks, JobView, Result};

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ListQueued;

impl Method for ListQueued {
    const NAME: &str = "flock.queued.v1";
    /// [`JobView`]s in JSON, which may gain fields.
    type Reply = Result<String>;
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListQueued| async move {
        let to = flocks.caller(&call).await?;
        let mut jobs = flocks.jobs_to_watch().await?;
        jobs.retain(|job| job.to.as_deref() == Some(to.as_str()) && is_unoffered(job));
        Ok(serde_json::to_string(&jobs).expect("a job has only text keys"))
    });
}

fn is_unoffered(job: &JobView) -> bool {
    !job.offered && !job.has_ended()
}

impl Flocks {
    /// The link node that this runs on.
    pub fn node(&self) -> &Name {
        &self.me
    }

    /// Every job. One that has yet to cut its disks is given the size of its flock's newest snapshot.
    pub async fn jobs_to_watch(&self) -> Result<Vec<JobView>> {
        let mut jobs = self.jobs(None).await?.jobs;
        let is_unsized = |job: &JobView| !job.offered && job.logical_bytes == 0;
        if jobs.iter().any(is_unsized) {
            let flocks: HashMap<_, _> = HashMap::from_iter(self.catalog().list::<Flock>("").await?);
            for job in jobs.iter_mut().filter(|job| is_unsized(job)) {
                let flock = flocks.get(&format!("{}/{}", job.project, job.flock));
                let newest = flock.and_then(|flock| flock.snapshots.last());
                job.logical_bytes = newest.map_or(0, |entry| entry.logical_bytes);
                job.bytes_remaining = Some(job.logical_bytes);
            }
        }
        Ok(jobs)
    }

    pub(crate) async fn queued_at(&self, site: &Name) -> Option<Vec<JobView>> {
        serde_json::from_str(&self.link.call(site, &ListQueued, TIMEOUT).await.ok()?.ok()?).ok()
    }

    /// What each paired site has queued for this one, or `None` if it does not say.
    pub async fn queued_elsewhere(&self) -> Result<Vec<(Name, Option<Vec<JobView>>)>> {
        let ask = |(_, PairedSite { name, .. }): (String, PairedSite)| async move {
            let queued = self.queued_at(&name).await;
            (name, queued)
        };
        Ok(join_all(self.catalog().list("").await?.into_iter().map(ask)).await)
    }
}
