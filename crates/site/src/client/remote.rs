//! One storage node as a client sees it: a queue for each kind of traffic, sent in batches.
//!
//! A queue has a few calls in flight, and whatever any caller adds meanwhile goes out together in
//! the next. Questions that can wait do so first in a [`Lobby`].

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use format::{Chunk, Fingerprint, Name, Packed};
use parking_lot::Mutex;
use rpc::{Endpoint, Peer, RpcError};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use super::ballot::Vote;
use super::lobby::{Admitted, Beat, Bustle, Lobby};
use crate::metrics::METRICS;
use crate::wire::{Answer, Ask, AskClaiming, Question, RoundId, Version};

/// The cost (see [`cost`]) at which a batch is closed.
pub(super) const BATCH_BYTES: usize = 2 << 20;
/// A longer part of a chunk is hardly shorter than the whole, which is compressed.
pub(super) const PART_BYTES_MAX: usize = BATCH_BYTES / crate::wire::READS_MAX;
/// Past this, a queue drops the third copies of writes that have returned. Repair makes them later.
const QUEUE_BYTES_MAX: usize = 16 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a node is avoided after a failed call or a bad copy.
const DISTRUST: Duration = Duration::from_secs(1);
/// How long a node that has refused claims is sent none. It is starting.
const CLAIMLESS: Duration = Duration::from_secs(10);
/// Reports of copied rounds that wait for a call to ride in. Without one the node makes its offers.
const COPIED_MAX: usize = 4096;
/// Below this many bytes, handing work to another thread costs more than doing it.
const INLINE_BYTES_MAX: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Read,
    Write,
    Index,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Traffic {
    pub kind: Kind,
    pub urgent: bool,
}

impl Traffic {
    const COUNT: usize = 6;

    fn index(self) -> usize {
        self.kind as usize * 2 + usize::from(self.urgent)
    }

    /// Only bulk's look-ups share calls with writes, whose answers wait for a sync.
    fn lobby(self) -> usize {
        match self {
            Traffic { kind: Kind::Index, urgent: false } => Traffic { kind: Kind::Write, ..self },
            _ => self,
        }
        .index()
    }

    /// Chunks going out get connections of their own, so that no question waits behind them.
    fn lane(self) -> u8 {
        10 + 2 * u8::from(self.kind == Kind::Write) + u8::from(self.urgent)
    }

    fn calls_max(self) -> usize {
        match self.kind {
            Kind::Read => 4,
            Kind::Write => 3,
            Kind::Index => 2,
        }
    }
}

/// The bytes that a question is expected to move, or its like in work.
pub(super) fn cost(question: &Question) -> usize {
    match question {
        Question::Put(_, packed) => packed.bytes().len() + (1 << 10),
        Question::Read | Question::Check | Question::CheckLength(_) => 32 << 10,
        Question::Part(..) => PART_BYTES_MAX,
        Question::Have(_) | Question::Seal(_) | Question::Sealed(_) => 1 << 10,
        Question::Claim { .. } | Question::Release { .. } => 1 << 9,
    }
}

/// What all of a client's nodes share.
pub(crate) struct Dialer {
    pub endpoint: Endpoint,
    /// Chooses among equal owners. Each client keeps to one for each chunk, which then has it cached.
    pub(super) taste: u64,
    version: Mutex<Version>,
    latency: [Mutex<Latency>; Traffic::COUNT],
    bustle: Mutex<Bustle>,
    /// One permit a core, for bulk and for urgent work.
    cores: [Semaphore; 2],
}

impl Dialer {
    pub fn new(endpoint: Endpoint) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            endpoint,
            taste: rand::random(),
            version: Mutex::default(),
            latency: Default::default(),
            bustle: Mutex::default(),
            cores: [cores; 2].map(Semaphore::new),
        }
    }

    /// Compresses or verifies `bytes` of chunks. Urgent work never waits its turn behind bulk.
    pub(super) async fn compute<T: Send + 'static>(
        &self,
        urgent: bool,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= INLINE_BYTES_MAX {
            return work();
        }
        let _core = self.cores[usize::from(urgent)].acquire().await;
        crate::blocking(work).await
    }

    /// Keeps the higher of the known version and this one, and returns it.
    pub fn learn(&self, version: Version) -> Version {
        let mut known = self.version.lock();
        *known = known.merge(version);
        *known
    }

    pub(super) fn is_busy(&self) -> bool {
        self.bustle.lock().is_busy(Instant::now())
    }

    pub(super) fn look_up_time(&self, urgent: bool) -> Duration {
        self.latency[Traffic { kind: Kind::Index, urgent }.index()].lock().mean
    }

    /// How long an answer may take before another node is tried.
    pub(super) fn hedge_after(&self, traffic: Traffic) -> Duration {
        self.latency[traffic.index()].lock().limit(traffic)
    }
}

/// Smoothed as TCP smooths its round trips.
#[derive(Default)]
struct Latency {
    mean: Duration,
    deviation: Duration,
}

impl Latency {
    fn limit(&self, traffic: Traffic) -> Duration {
        let least = Duration::from_millis(if traffic.urgent { 10 } else { 50 });
        (self.mean + 4 * self.deviation).clamp(least, Duration::from_secs(2))
    }

    fn record(&mut self, traffic: Traffic, took: Duration) {
        // A node waking from a pause must not teach us that seconds are normal.
        let took = took.min(2 * self.limit(traffic));
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(took)) / 4;
        self.mean = (self.mean * 7 + took) / 8;
    }
}

/// An answer whose bytes, if any, have passed their hash check, if its job asked for one.
pub(super) enum Outcome {
    Found(Option<Chunk>, Packed),
    Voted(Vote),
    Claimed(Answer),
    Failed(String),
}

pub(super) type Replied = Result<(Version, Vec<Outcome>), String>;

/// One caller's questions for one node. The reply is sent to `replies` with the same `ticket`.
pub(super) struct Job {
    pub questions: Vec<(Fingerprint, Question)>,
    pub verifies: bool,
    pub round: Option<RoundId>,
    pub cost: usize,
    pub queued: Instant,
    pub ticket: usize,
    pub replies: mpsc::UnboundedSender<(usize, Replied)>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    cost: usize,
    calls: usize,
    /// When the node last replied or, if later, when it was given something to do. None while idle.
    heard: Option<Instant>,
}

#[derive(Default)]
struct Status {
    /// None if the node has no record.
    peer: Option<Peer>,
    up: bool,
    went_down: Option<Instant>,
    failed: Option<Instant>,
    /// When it last missed a claim or a write.
    missed: Option<Instant>,
    replied: Option<Instant>,
    refused_claims: Option<Instant>,
    copied: Vec<RoundId>,
}

pub(crate) struct Remote {
    pub name: Name,
    dialer: Arc<Dialer>,
    status: Mutex<Status>,
    beat: Beat,
    lobbies: [Mutex<Lobby>; Traffic::COUNT],
    queues: [Mutex<Queue>; Traffic::COUNT],
}

impl Remote {
    pub fn new(name: Name, dialer: Arc<Dialer>) -> Self {
        let (status, lobbies, queues) = Default::default();
        Self { name, dialer, status, beat: Beat::random(), lobbies, queues }
    }

    pub fn update(&self, peer: Option<Peer>, up: bool) {
        let mut status = self.status.lock();
        if status.up && !up {
            status.went_down = Some(Instant::now());
        }
        if !status.up && status.went_down.is_some() {
            status.missed = Some(Instant::now());
        }
        (status.peer, status.up) = (peer, up);
    }

    pub fn peer(&self) -> Option<Peer> {
        self.status.lock().peer.clone()
    }

    pub fn is_up(&self) -> bool {
        self.status.lock().up
    }

    /// Opens the connections that are not open. A call would try again, so a failure is no matter.
    pub(super) async fn connect(&self) {
        let Some(peer) = self.peer() else { return };
        for (kind, urgent) in
            [Kind::Read, Kind::Write].into_iter().flat_map(|kind| [(kind, true), (kind, false)])
        {
            if self.dialer.endpoint.pooled(Traffic { kind, urgent }.lane(), &peer).await.is_err() {
                return;
            }
        }
    }

    pub(super) fn keeps_claims(&self) -> bool {
        self.status.lock().refused_claims.is_none_or(|refused| refused.elapsed() > CLAIMLESS)
    }

    pub(super) fn is_distrusted(&self, now: Instant) -> bool {
        self.status.lock().failed.is_some_and(|failed| now < failed + DISTRUST)
    }

    /// Whether it has had calls to answer for longer than `limit` and answered none.
    pub(super) fn is_silent(&self, traffic: Traffic, now: Instant, limit: Duration) -> bool {
        self.queues[traffic.index()].lock().heard.is_some_and(|heard| now > heard + limit)
    }

    /// False if it has had calls for `limit`, and answered none of any kind.
    pub(super) fn answers(&self, limit: Duration) -> bool {
        let asked = self.queues.iter().filter_map(|queue| queue.lock().heard).min();
        let replied = self.status.lock().replied;
        asked.is_none_or(|asked| replied.unwrap_or(asked).max(asked).elapsed() < limit)
    }

    /// Whether it has replied since it last failed or went down.
    pub(super) fn has_returned(&self) -> bool {
        let status = self.status.lock();
        status.replied > status.failed.max(status.went_down)
    }

    /// Whether it has had every claim and write of this client for so long.
    pub(super) fn has_been_steady(&self, time: Duration) -> bool {
        let status = self.status.lock();
        status.failed.max(status.missed).is_none_or(|last| last.elapsed() > time)
    }

    pub(super) fn note_missed(&self) {
        self.status.lock().missed = Some(Instant::now());
    }

    pub(super) fn report_copied(&self, round: RoundId) {
        let copied = &mut self.status.lock().copied;
        if copied.len() < COPIED_MAX {
            copied.push(round);
        }
    }

    /// The cost of the questions that are waiting for a call.
    pub(super) fn backlog(&self, traffic: Traffic) -> usize {
        self.queues[traffic.index()].lock().cost
    }

    /// Sends the job within `linger`, with all that is waiting in its lobby.
    pub(super) fn submit(self: &Arc<Self>, traffic: Traffic, linger: Duration, job: Job) {
        // Held until the jobs are queued, so that a release does not overtake its claim.
        let mut lobby = self.lobbies[traffic.lobby()].lock();
        let wait = self.beat.wait(job.queued, linger);
        match lobby.admit(job, wait) {
            Admitted::Leaving(jobs) => self.enqueue(traffic, jobs),
            Admitted::Until(due) => {
                let remote = Arc::clone(self);
                tokio::spawn(async move {
                    tokio::time::sleep_until(due).await;
                    let mut lobby = remote.lobbies[traffic.lobby()].lock();
                    remote.enqueue(traffic, lobby.take_due(due));
                });
            }
            Admitted::Waiting => {}
        }
    }

    fn enqueue(self: &Arc<Self>, traffic: Traffic, jobs: Vec<Job>) {
        if jobs.is_empty() {
            return;
        }
        let (mut queue, now) = (self.queues[traffic.index()].lock(), Instant::now());
        queue.heard.get_or_insert(now);
        for job in jobs {
            queue.cost += job.cost;
            queue.jobs.push_back(Job { queued: now, ..job });
        }
        if queue.cost > QUEUE_BYTES_MAX {
            let before = queue.jobs.len();
            // Nobody waits for a release either, but a claim would stay without it.
            let is_put = |job: &Job| matches!(job.questions[0].1, Question::Put(..));
            queue.jobs.retain(|job| !(is_put(job) && job.replies.is_closed()));
            queue.cost = queue.jobs.iter().map(|job| job.cost).sum();
            self.note_missed();
            METRICS.shed.inc_by((before - queue.jobs.len()) as u64);
        }
        if queue.calls < traffic.calls_max() {
            queue.calls += 1;
            tokio::spawn(Arc::clone(self).send_all(traffic));
        }
    }

    async fn send_all(self: Arc<Self>, traffic: Traffic) {
        while let Some(mut jobs) = self.next_batch(traffic) {
            let counts: Vec<usize> = jobs.iter().map(|job| job.questions.len()).collect();
            let checks =
                jobs.iter().flat_map(|job| repeat_n(job.verifies, job.questions.len())).collect();
            let rounds =
                jobs.iter().flat_map(|job| repeat_n(job.round, job.questions.len())).collect();
            let questions = jobs.iter_mut().flat_map(|job| job.questions.drain(..)).collect();
            match self.call(traffic, questions, rounds, checks).await {
                Ok((version, outcomes)) => {
                    self.dialer.latency[traffic.index()]
                        .lock()
                        .record(traffic, jobs[0].queued.elapsed());
                    let mut outcomes = outcomes.into_iter();
                    for (job, count) in jobs.into_iter().zip(counts) {
                        let _ = job.replies.send((
                            job.ticket,
                            Ok((version, outcomes.by_ref().take(count).collect())),
                        ));
                    }
                }
                Err(cause) => {
                    self.status.lock().failed = Some(Instant::now());
                    // What is queued would meet the same end, one timeout after another.
                    let mut queue = self.queues[traffic.index()].lock();
                    queue.cost = 0;
                    for job in jobs.into_iter().chain(queue.jobs.drain(..)) {
                        let _ = job.replies.send((job.ticket, Err(cause.clone())));
                    }
                }
            }
        }
    }

    fn next_batch(&self, traffic: Traffic) -> Option<Vec<Job>> {
        let mut queue = self.queues[traffic.index()].lock();
        let (mut batch, mut cost) = (Vec::new(), 0);
        while let Some(job) =
            queue.jobs.pop_front_if(|job| cost == 0 || cost + job.cost <= BATCH_BYTES)
        {
            queue.cost -= job.cost;
            // A write still makes a third copy after its caller has gone. A read is of no use then.
            let is_wanted = match job.questions[0].1 {
                Question::Read
                | Question::Part(..)
                | Question::Check
                | Question::CheckLength(_)
                | Question::Claim { .. } => !job.replies.is_closed(),
                _ => true,
            };
            if is_wanted {
                cost += job.cost;
                batch.push(job);
            }
        }
        if batch.is_empty() {
            queue.calls -= 1;
            if queue.calls == 0 {
                queue.heard = None;
            }
        }
        (!batch.is_empty()).then_some(batch)
    }

    /// `checks` says for each question whether bytes in its answer are to be verified.
    async fn call(
        &self,
        traffic: Traffic,
        questions: Vec<(Fingerprint, Question)>,
        rounds: Vec<Option<RoundId>>,
        checks: Vec<bool>,
    ) -> Replied {
        let peer = self.peer().ok_or("it is not a member of the site")?;
        let ask = Ask {
            version: self.dialer.learn(Version::default()),
            urgent: traffic.urgent,
            questions,
            rounds,
            copied: std::mem::take(&mut self.status.lock().copied),
        };
        self.dialer.bustle.lock().note_call(Instant::now());
        let (endpoint, lane) = (&self.dialer.endpoint, traffic.lane());
        let (reply, ask) = if ask.questions.iter().any(|(_, asked)| asked.is_about_claims()) {
            let claiming = AskClaiming(ask);
            let reply = endpoint.call_on(lane, &peer, &claiming, CALL_TIMEOUT).await;
            if let Err(RpcError::Refused(_)) = reply {
                self.status.lock().refused_claims = Some(Instant::now());
            }
            (reply, claiming.0)
        } else {
            (endpoint.call_on(lane, &peer, &ask, CALL_TIMEOUT).await, ask)
        };
        let (version, answers) = reply.map_err(|error| error.to_string())?;
        self.queues[traffic.index()].lock().heard = Some(Instant::now());
        self.status.lock().replied = Some(Instant::now());
        self.dialer.learn(version);
        if answers.len() != ask.questions.len() {
            return Err(format!(
                "it gave {} answers to {} questions",
                answers.len(),
                ask.questions.len()
            ));
        }

        if answers.iter().any(|answer| matches!(answer, Answer::Full | Answer::Failed(_))) {
            self.note_missed();
        }
        let size = |answer: (&Answer, &bool)| match answer {
            (Answer::Bytes(packed), true) => packed.bytes().len(),
            _ => 0,
        };
        let bytes = answers.iter().zip(&checks).map(size).sum();
        let (outcomes, bad) =
            self.dialer.compute(traffic.urgent, bytes, move || verify(ask, answers, checks)).await;
        if !bad.is_empty() {
            self.complain(traffic, peer, bad);
        }
        Ok((version, outcomes))
    }

    /// Has the node check the copies that came back wrong, so that it replaces those that are wrong on its disk.
    fn complain(&self, traffic: Traffic, peer: Peer, bad: Vec<Fingerprint>) {
        tracing::warn!(node = %self.name, copies = bad.len(), first = %bad[0], "a node sent bytes that fail their hash check");
        METRICS.bad_copies.inc_by(bad.len() as u64);
        self.status.lock().failed = Some(Instant::now());
        let questions = bad.into_iter().map(|id| (id, Question::Check)).collect();
        let ask = Ask { questions, ..Ask::default() };
        let endpoint = self.dialer.endpoint.clone();
        tokio::spawn(
            async move { endpoint.call_on(traffic.lane(), &peer, &ask, CALL_TIMEOUT).await },
        );
    }
}

/// Returns an outcome for each answer, and the fingerprints whose bytes were wrong.
fn verify(ask: Ask, answers: Vec<Answer>, checks: Vec<bool>) -> (Vec<Outcome>, Vec<Fingerprint>) {
    let mut bad = Vec::new();
    let outcome = |(((id, question), answer), check): (_, bool)| match (question, answer) {
        (Question::Part(..), Answer::Bytes(part)) => Outcome::Found(None, part),
        (Question::Read, Answer::Bytes(packed)) if !check => Outcome::Found(None, packed),
        (Question::Read, Answer::Bytes(packed)) => {
            packed.open(id).map(|chunk| Outcome::Found(Some(chunk), packed)).unwrap_or_else(|_| {
                bad.push(id);
                Outcome::Voted(Vote::Unsure)
            })
        }
        (Question::Read | Question::Part(..), Answer::Yes) | (_, Answer::Bytes(_)) => {
            Outcome::Failed("it answered another question".into())
        }
        (_, answer @ (Answer::Granted { .. } | Answer::Held(_))) => Outcome::Claimed(answer),
        (_, Answer::Yes) => Outcome::Voted(Vote::Yes),
        (_, Answer::No) => Outcome::Voted(Vote::No),
        (_, Answer::Unsure) => Outcome::Voted(Vote::Unsure),
        (_, Answer::Unreadable) => Outcome::Voted(Vote::Unreadable),
        (_, Answer::Full) => Outcome::Voted(Vote::Full),
        (_, Answer::Failed(cause)) => Outcome::Failed(cause),
    };
    (ask.questions.into_iter().zip(answers).zip(checks).map(outcome).collect(), bad)
}

#[cfg(test)]
#[path = "remote_tests.rs"]
mod tests;
