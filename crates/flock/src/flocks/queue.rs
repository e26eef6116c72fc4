//! The jobs that wait at other sites for their turn to come here.
//!
//! A source offers a job only once it leaves the queue, so a destination has to ask for the rest.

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
        let mut jobs = flocks.jobs_of_note().await?;
        jobs.retain(|job| job.to.as_deref() == Some(to.as_str()) && is_unoffered(job));
        flocks.guess_sizes(&mut jobs).await?;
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

    /// Gives each transfer that has yet to cut its disks the size of its flock's newest snapshot.
    pub async fn guess_sizes(&self, jobs: &mut [JobView]) -> Result<()> {
        let (guesses, mut new) = (&self.board.guessed_bytes, Vec::new());
        for job in
            jobs.iter_mut().filter(|it| it.to.is_some() && !it.offered && it.logical_bytes == 0)
        {
            match guesses.lock().get(&job.job) {
                Some(&bytes) => (job.logical_bytes, job.bytes_remaining) = (bytes, Some(bytes)),
                None => new.push(job),
            }
        }
        let paths = &Vec::from_iter(new.iter().map(|job| format!("{}/{}", job.project, job.flock)));
        let flocks =
            self.transact(|tx| async move { Ok(tx.get_many::<Flock>(paths).await?) }).await?;
        for (job, flock) in new.into_iter().zip(flocks) {
            let bytes = flock.and_then(|it| Some(it.snapshots.last()?.logical_bytes)).unwrap_or(0);
            (job.logical_bytes, job.bytes_remaining) = (bytes, Some(bytes));
            guesses.lock().insert(job.job.clone(), bytes);
        }
        Ok(())
    }

    async fn queued_at(&self, site: &Name) -> Option<Vec<JobView>> {
        serde_json::from_str(&self.link.call(site, &ListQueued, TIMEOUT).await.ok()?.ok()?).ok()
    }

    /// What each paired site has queued for this one, or `None` if it does not say.
    #[rpc::boxed]
    pub async fn queued_elsewhere(&self) -> Result<Vec<(Name, Option<Vec<JobView>>)>> {
        let ask = |(_, PairedSite { name, .. }): (String, PairedSite)| async move {
            let queued = self.queued_at(&name).await;
            (name, queued)
        };
        Ok(join_all(self.catalog().list("").await?.into_iter().map(ask)).await)
    }
}
