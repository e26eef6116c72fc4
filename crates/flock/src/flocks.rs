//! The handle that commands hang from, and what they all share.

pub mod clock;
pub mod outages;
mod peers;
pub mod queue;
pub mod throttle;
mod wiring;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use catalog::{Catalog, Members, Node, Role, Txn};
use format::Name;
use futures::future::BoxFuture;
use host::Hosts;
use jiff::Timestamp;
use link::Link;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use site::Site;

pub(crate) use self::wiring::Wiring;
use crate::board::Board;
use crate::pairing::withdrawal::StoreOnNodes;
use crate::project::ledger;
use crate::records::{Flock, Job, Key, Kind, Lane, Outcome, Progress, Receipt, Run, no_such_job};
use crate::{Error, Result, homes, lock, protect, tidy, transfer};

const REQUEST_ID_BYTES_MAX: usize = 256;

/// How long a command waits on a stalled job before it says why. The job goes on.
const STALL_PATIENCE: Duration = Duration::from_secs(30);

type Body<'a, T> = Box<dyn FnMut(Txn) -> BoxFuture<'a, Result<T>> + Send + 'a>;

/// One site's flocks and jobs. Dropping a method's future never leaves a flock half changed.
#[derive(Clone)]
pub struct Flocks {
    /// The site's name.
    pub(crate) name: Name,
    /// This node's.
    pub(crate) me: Name,
    pub(crate) site: Site,
    /// The site's own, unless this handle is for an [errand](Self::errand).
    pub(crate) catalog: Catalog,
    pub(crate) link: Link,
    pub(crate) hosts: Hosts,
    /// Since when no host has been up, while that is so.
    pub(crate) hostless: Arc<Mutex<Option<Instant>>>,
    pub(crate) lease_sightings: Arc<Mutex<tidy::Sightings>>,
    pub(crate) snapshot_sizes: Arc<crate::usage::sizes::Sizes>,
    pub(crate) deadlines: Arc<protect::lateness::Deadlines>,
    pub(crate) outages: Arc<outages::Outages>,
    pub(crate) vigils: Arc<homes::vigil::Vigils>,
    pub(crate) pulse: homes::pulse::LastPulse,
    pub(crate) silences: Arc<homes::probe::Silences>,
    pub(crate) throttles: Arc<throttle::Throttles>,
    pub(crate) admission: Arc<crate::admission::Admission>,
    pub(crate) veils: Arc<transfer::blur::Veils>,
    pub(crate) last_room: Arc<transfer::room::LastRoom>,
    pub(crate) partners: Arc<crate::commands::health::partners::Partners>,
    pub(crate) board: Arc<Board>,
    pub(crate) lock_max_s: Option<u32>,
    pub(crate) store_on_nodes: Arc<OnceLock<StoreOnNodes>>,
    /// See [`protect::idle`].
    pub(crate) has_many_schedules: Arc<AtomicBool>,
}

/// What makes a request the same one as before.
pub(crate) struct Once {
    /// The key of its [`Receipt`], if the client gave a request id.
    pub key: Option<String>,
    request: serde_json::Value,
    obeys_quota: bool,
}

impl Once {
    pub fn new(
        command: &str,
        flock: &Key,
        request: &impl Serialize,
        id: Option<&String>,
    ) -> Result<Self> {
        if id.is_some_and(|id| id.is_empty() || id.len() > REQUEST_ID_BYTES_MAX) {
            return Err(Error::Invalid(format!(
                "a request id has 1 to {REQUEST_ID_BYTES_MAX} bytes"
            )));
        }
        let request = serde_json::json!([command, flock.name, as_typed(request)]);
        Ok(Self { key: id.map(|id| format!("{}/{id}", flock.project)), request, obeys_quota: true })
    }

    /// For a command that deletes. It can end a move, whose rounds count as snapshots until they go.
    pub fn despite_quota(self) -> Self {
        Self { obeys_quota: false, ..self }
    }

    /// Tells requests apart by a further part, which is too large to keep.
    pub fn with(mut self, part: &Option<impl Serialize>) -> Self {
        if let Some(part) = part {
            let digest = xxhash_rust::xxh3::xxh3_64(serde_json::json!(part).to_string().as_bytes());
            self.request = serde_json::json!([self.request, digest]);
        }
        self
    }

    /// For the snapshot that the command takes on its way.
    pub fn for_cut(&self) -> Self {
        Self {
            key: self.key.as_ref().map(|key| format!("{key}\ncut")),
            request: self.request.clone(),
            ..*self
        }
    }

    /// Lets a repeat take a fresh snapshot, because this attempt has come to nothing.
    pub fn forget_cut(&self, tx: &Txn) {
        self.for_cut().key.iter().for_each(|key| tx.delete::<Receipt>(key));
    }

    /// The answer that the request got before.
    pub async fn earlier<T: DeserializeOwned>(&self, tx: &Txn) -> Result<Option<T>> {
        let Some(key) = &self.key else { return Ok(None) };
        let Some(receipt) = tx.get::<Receipt>(key).await? else { return Ok(None) };
        let reused = || {
            Error::Invalid(
                "this request id was used for a different request; choose a new one".into(),
            )
        };
        let reply =
            (receipt.request == self.request).then_some(receipt.reply).ok_or_else(reused)?;
        serde_json::from_value(reply).map(Some).map_err(|_| reused())
    }
}

/// A request without the times that were worked out from its `typed_times`, since a repeat of `2h` names others.
pub(crate) fn as_typed(request: &impl Serialize) -> serde_json::Value {
    let mut request = serde_json::json!(request);
    if let Some(fields) = request.as_object_mut().filter(|it| it.contains_key("typed_times")) {
        fields.retain(|name, _| !["at", "by", "before"].contains(&name.as_str()));
    }
    request
}

impl Flocks {
    pub(crate) fn new(name: Name, me: Name, site: Site, link: Link) -> Self {
        let hosts = Hosts::new(site.clone(), link.clone());
        Self {
            board: Arc::new(Board::new(site.catalog())),
            catalog: site.catalog().clone(),
            name,
            me,
            site,
            link,
            hosts,
            lock_max_s: None,
            store_on_nodes: Arc::default(),
            hostless: Arc::default(),
            lease_sightings: Arc::default(),
            snapshot_sizes: Arc::default(),
            deadlines: Arc::default(),
            outages: Arc::default(),
            vigils: Arc::default(),
            pulse: Default::default(),
            silences: Arc::default(),
            partners: Arc::default(),
            throttles: Arc::default(),
            admission: Arc::default(),
            veils: Arc::default(),
            last_room: Arc::default(),
            has_many_schedules: Arc::default(),
        }
    }

    pub fn site_name(&self) -> &Name {
        &self.name
    }

    pub(crate) fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// A handle for work that begins now, and whose reads [share one round](Catalog::errand) of heartbeats.
    pub(crate) fn errand(&self) -> Self {
        Self { catalog: self.catalog.errand(), ..self.clone() }
    }

    /// As [`Self::errand`], for work that follows from records which this node has seen.
    pub(crate) fn errand_from_known(&self) -> Self {
        Self { catalog: self.catalog.errand_from_known(), ..self.clone() }
    }

    pub(crate) fn members(&self) -> Arc<Members> {
        self.catalog().members().borrow().clone()
    }

    /// Boxed, because futures that nest transactions by value grow too large for a thread's stack,
    /// and so that those with one type of reply share their code.
    pub(crate) fn transact<'a, T: Send + 'a, F>(
        &'a self,
        mut body: impl FnMut(Txn) -> F + Send + 'a,
    ) -> BoxFuture<'a, Result<T>>
    where
        F: Future<Output = Result<T>> + Send + 'a,
    {
        self.transact_boxed(Box::new(move |tx| Box::pin(body(tx))))
    }

    fn transact_boxed<'a, T: Send + 'a>(
        &'a self,
        mut body: Body<'a, T>,
    ) -> BoxFuture<'a, Result<T>> {
        Box::pin(self.catalog().transact(move |tx: Txn| {
            let work = body(tx.clone());
            async move {
                let reply = work.await?;
                homes::comeback::note_arrivals(self, &tx)?;
                conclude(self, &tx).await.map(|()| reply)
            }
        }))
    }

    pub(crate) async fn flock(&self, key: &Key) -> Result<Flock> {
        self.transact(|tx| async move { Flock::load(&tx, key).await }).await
    }

    /// A command's transaction. It is held to the project's quota, and stores its answer with its
    /// writes, so that a repeat only reads it back.
    pub(crate) async fn once<T, F>(&self, once: &Once, body: impl Fn(Txn) -> F + Sync) -> Result<T>
    where
        T: Serialize + DeserializeOwned + Send,
        F: Future<Output = Result<T>> + Send,
    {
        let body = &body;
        self.transact(|tx| async move {
            if let Some(reply) = once.earlier(&tx).await? {
                return Ok(reply);
            }
            let reply = Box::pin(body(tx.clone())).await?;
            if once.obeys_quota {
                Box::pin(self.enforce_quota(&tx)).await?;
            }
            if let Some(key) = &once.key {
                let receipt = Receipt {
                    request: once.request.clone(),
                    reply: serde_json::json!(reply),
                    at: Timestamp::now(),
                };
                tx.put(key, &receipt);
            }
            Ok(reply)
        })
        .await
    }

    /// Fails as [`Self::once`] would now, and changes nothing. Returns whether the request is new.
    pub(crate) async fn rehearse<T, F>(
        &self,
        once: &Once,
        body: impl Fn(Txn) -> F + Sync,
    ) -> Result<bool>
    where
        F: Future<Output = Result<T>> + Send,
    {
        let body = &body;
        self.transact(|tx| async move {
            if once.earlier::<serde_json::Value>(&tx).await?.is_some() {
                return Ok(false);
            }
            Box::pin(body(tx.clone())).await?;
            Box::pin(self.enforce_quota(&tx)).await?;
            tx.discard_writes();
            Ok(true)
        })
        .await
    }

    /// Records a new job and names its first runner. Returns its id.
    pub(crate) fn enqueue<T: Kind>(&self, tx: &Txn, job: &Job<T>, lane: Option<Lane>) -> String {
        let runner = heir(&self.members(), &job.id).map_or(&self.me, |node| &node.name).clone();
        Self::enqueue_at(tx, job, lane, runner)
    }

    pub(crate) fn enqueue_at<T: Kind>(
        tx: &Txn,
        job: &Job<T>,
        lane: Option<Lane>,
        runner: Name,
    ) -> String {
        job.save(tx);
        tx.put(
            &job.id,
            &Run {
                runner,
                fence: 0,
                queue: lane.map(|lane| (lane, Timestamp::now())),
                priority: job.priority,
                is_stalled: false,
            },
        );
        job.id.clone()
    }

    /// Waits for a job to end well.
    pub(crate) async fn completed(&self, id: &str) -> Result<Job> {
        self.progressed(id, |_| false).await
    }

    /// As [`Self::completed`], or only until the job `is_far_enough`.
    pub(crate) async fn progressed(
        &self,
        id: &str,
        is_far_enough: fn(&Job) -> bool,
    ) -> Result<Job> {
        let is_over = |job: &Job| job.outcome.is_some() || is_far_enough(job);
        let ended = self.catalog().wait::<Job>(id, |job| job.is_none_or(is_over));
        let job = tokio::select! {
            job = ended => job?.ok_or_else(|| no_such_job(id))?,
            error = self.stuck(id) => return Err(error),
        };
        match &job.outcome {
            Some(Outcome::Failed(error)) => Err(error.clone()),
            Some(Outcome::Cancelled) => Err(Error::Conflict(format!("job {id} was cancelled"))),
            Some(Outcome::Unknown(why)) => Err(Error::Conflict(why.to_string())),
            Some(Outcome::Done) | None => Ok(job),
        }
    }

    async fn stuck(&self, id: &str) -> Error {
        let mut moving = Instant::now();
        loop {
            tokio::time::sleep(STALL_PATIENCE / 6).await;
            match self.catalog().get::<Progress>(id).await.map(|progress| progress?.stalled) {
                Ok(None) => moving = Instant::now(),
                Ok(Some(_)) if moving.elapsed() <= STALL_PATIENCE => {}
                Ok(Some(cause)) => {
                    return Error::Unavailable(format!(
                        "job {id} is stalled, and goes on by itself when it can: {cause}"
                    ));
                }
                Err(error) => return error.into(),
            }
        }
    }
}

/// The last step of every transaction on flocks and jobs.
#[rpc::boxed]
async fn conclude(site: &Flocks, tx: &Txn) -> Result<()> {
    let flocks = tx.changes::<Flock>()?;
    protect::inheritance::bestow(site, tx, &flocks).await?;
    let postings = ledger::postings(tx, &flocks)?;
    crate::guests::addresses::note(tx, &flocks);
    crate::usage::note(tx, &flocks);
    protect::spread::post(tx, &flocks);
    protect::inventory::note(tx, &flocks);
    tokio::try_join!(ledger::post(tx, postings), lock::seal(tx, flocks)).map(drop)
}

/// The link node that should do the work named `id`. Nodes that see the same members agree on it.
pub(crate) fn heir<'a>(members: &'a Members, id: &str) -> Option<&'a Node> {
    let score = |node: &&Node| xxhash_rust::xxh3::xxh3_64(format!("{}/{id}", node.name).as_bytes());
    members.up_with_role(Role::Link).max_by_key(score)
}

pub(crate) fn optional_name(text: Option<&String>) -> Result<Option<Name>> {
    Ok(text.map(Name::new).transpose()?)
}

pub(crate) fn names(texts: &[String]) -> Result<Vec<Name>> {
    Ok(texts.iter().map(Name::new).collect::<Result<_, _>>()?)
}
