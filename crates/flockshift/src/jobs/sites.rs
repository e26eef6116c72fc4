//! Following a job from whichever site answers.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::anyhow;
use api::{Client, ClientError, Code, Empty};
use flock::{JobList, JobState, JobView, Until};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::listing::{Listing, Page};
use crate::session::{Session, bar};
use crate::text::word;

const POLL: Duration = Duration::from_secs(1);
/// Once one site has answered, how long the others have.
const GRACE: Duration = Duration::from_millis(500);
/// The same before a copy is cancelled. A move's cancel races its hand-over, and does not wait.
const CANCEL_GRACE: Duration = Duration::from_secs(3);

/// The sites that may know a job. Any one that answers is enough.
pub struct Sites(pub Vec<Client>);

/// Orders two sites' views of one job. The destination is the first to know of progress.
fn freshness(job: &JobView, site: &str) -> impl Ord + use<> {
    let at_destination = job.to.as_deref() == Some(site);
    // Only the source knows how long the guests were down, and it has the last word on the rest.
    let (is_known, has_ended) = (job.state != JobState::Unknown, job.has_ended());
    let is_decided = is_known && has_ended;
    (is_decided, job.launched, is_known, has_ended, at_destination != is_decided)
}

/// Whether the job has ended, or cannot be done and has a source that may never say so.
pub fn is_over(job: &JobView) -> bool {
    job.has_ended() || (job.given_up && job.stalled)
}

fn has_reached(job: &JobView, until: Until) -> bool {
    is_over(job)
        || match until {
            Until::Offered => job.offered,
            Until::Launched => job.launched,
            Until::Ended => false,
        }
}

impl Sites {
    pub fn all(session: &Session) -> anyhow::Result<Self> {
        let config = session.config()?;
        anyhow::ensure!(!config.sites.is_empty(), "{} lists no sites", config.path.display());
        config.sites.keys().map(|site| session.client(site)).collect::<Result<_, _>>().map(Self)
    }

    pub async fn show(&self, id: &str) -> Result<JobView, ClientError> {
        Ok(self.look(id, "", |_| GRACE).await?.1)
    }

    /// Asks every site at once. `grace` says how long the rest may take after the first answer.
    /// Returns the freshest view, after the site that gave it.
    async fn look(
        &self,
        id: &str,
        query: &str,
        grace: impl Fn(&JobView) -> Duration,
    ) -> Result<(&Client, JobView), ClientError> {
        let route = &format!("/v1/jobs/{id}{query}");
        let mut asks: FuturesUnordered<_> = self
            .0
            .iter()
            .map(|site| async move { (site, site.get::<JobView>(route).await) })
            .collect();
        let mut errors = Vec::new();
        while let Some((site, answer)) = asks.next().await {
            match answer {
                Ok(job) => {
                    let deadline = Instant::now() + grace(&job);
                    let mut views = vec![(site, job)];
                    while let Ok(Some((site, answer))) = timeout_at(deadline, asks.next()).await {
                        views.extend(answer.map(|job| (site, job)));
                    }
                    let best =
                        views.into_iter().max_by_key(|(site, job)| freshness(job, site.site()));
                    return Ok(best.expect("one site answered"));
                }
                Err(error) => errors.push(error),
            }
        }
        Err(errors
            .into_iter()
            .min_by_key(|error| error.code() == Code::NotFound)
            .expect("one site"))
    }

    /// Returns the job once it reaches `until`, or as it is after `patience`.
    pub async fn follow(
        &self,
        id: &str,
        until: Until,
        patience: Option<Duration>,
    ) -> Result<JobView, ClientError> {
        let (bar, start) = (bar(id), Instant::now());
        loop {
            let left = patience.map(|patience| patience.saturating_sub(start.elapsed()));
            let wait = left.unwrap_or(POLL).min(POLL);
            let query = format!("?until={}&wait_ms={}", word(until), wait.as_millis());
            // The next command may go to either site, so both should know that the job has ended.
            let grace = |job: &JobView| match () {
                () if is_over(job) => 2 * POLL,
                () if has_reached(job, until) => Duration::ZERO,
                () => POLL / 20,
            };
            let look = self.look(id, &query, grace);
            let (_, job) = match left {
                None => look.await?,
                Some(left) => match tokio::time::timeout(left + 8 * POLL, look).await {
                    Ok(job) => job?,
                    Err(_) => {
                        Err(Code::Unavailable.because("no site answered in time; try again"))?
                    }
                },
            };
            if has_reached(&job, until) || left.is_some_and(|left| left <= POLL) {
                return Ok(job);
            }
            let counts = job.plan.map(|plan| crate::plans::report::counts(&plan.total));
            let news = job.error.or(counts).unwrap_or(job.step);
            bar.set_message(format!("{id}: {}", crate::text::inert(&news)));
            bar.set_length(job.logical_bytes);
            bar.set_position(
                job.bytes_remaining.map_or(0, |left| job.logical_bytes.saturating_sub(left)),
            );
        }
    }

    /// Asks the source, or else the destination, which can give a job up by itself.
    pub async fn cancel(&self, id: &str) -> anyhow::Result<JobView> {
        let grace = |job: &JobView| if job.kind == "copy" { CANCEL_GRACE } else { Duration::ZERO };
        let (teller, JobView { from, to, state, plan, kind, .. }) =
            self.look(id, "", grace).await?;
        // A source that has yet to hear would cancel a copy which is done. Only one site knows a plan.
        let is_plan = plan.is_some() || kind == "rehearse";
        let first = if state == JobState::Done || is_plan { teller.site() } else { &from };
        let client = |name: &str| self.0.iter().find(|client| client.site() == name);
        let route = format!("/v1/jobs/{id}/cancel");
        let mut unreachable = None;
        for site in client(first).into_iter().chain(to.as_deref().and_then(client)) {
            match site.post(&route, &Empty {}).await {
                Err(error) if error.code() == Code::Unavailable => unreachable = Some(error),
                answer => return Ok(answer?),
            }
        }
        Err(unreachable
            .map_or_else(|| anyhow!("add site {from} to the client configuration"), Into::into))
    }

    /// Each job once, as the site that knows best has it.
    pub async fn list(&self, listing: &Listing) -> anyhow::Result<Page<JobList>> {
        let route = &listing.route("/v1/jobs");
        let asks =
            self.0.iter().map(|site| async move { (site, site.get::<Page<JobList>>(route).await) });
        let (mut views, mut errors, mut next) = (Vec::new(), Vec::new(), None);
        for (site, answer) in futures::future::join_all(asks).await {
            match answer {
                Ok(page) => {
                    views.extend(page.list.jobs.into_iter().map(|job| (site.site(), job)));
                    next = page.next;
                }
                Err(error) => errors.push(error),
            }
        }
        if errors.len() == self.0.len() {
            return Err(errors.swap_remove(0).into());
        }
        errors.iter().for_each(|error| eprintln!("warning: some jobs may be missing: {error}"));
        views.sort_by_key(|(site, job)| freshness(job, site));
        let by_id: BTreeMap<_, _> =
            views.into_iter().map(|(_, job)| (job.job.clone(), job)).collect();
        let mut list = JobList { jobs: by_id.into_values().collect() };
        list.jobs.sort_by_key(|job| job.created);
        Ok(Page { list, next })
    }
}
