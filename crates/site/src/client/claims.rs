//! Lets one link node at a time fetch a chunk.
//!
//! A claim is kept by the chunk's first owner that answers. It only saves bytes: no promise but "a
//! chunk crosses once" rests on it, so a fetch goes ahead without one when that node falls silent.
//!
//! Whoever is granted a claim must know that no earlier holder stored the chunk. A look-up that is
//! sent together with the claim shows that, unless a holder came and went in between. The table
//! remembers such holders, and only then is a second look-up made.
//!
//! Bulk has found its chunks lacking before it claims them. While no node has lately missed a claim
//! or a write, the claim's keeper has whatever was stored since, so no other owner is asked.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use format::Fingerprint;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tree::WriteError;

use super::ballot::{self, Goal};
use super::lobby::WAIT_MIN;
use super::remote::{Job, Kind, Outcome, Remote, Replied, Traffic, cost};
use super::round::SILENT_AFTER;
use super::{Site, View};
use crate::layout::Partition;
use crate::wire::{Answer, CLAIM_WAIT_MAX, Holder, Question};

/// How long a guest's fetch waits for a keeper that answers none of the calls in its claims' queue.
const GUEST_WAIT_MAX: Duration = Duration::from_millis(300);
/// The release of a stored chunk waits this long for a call to ride in. It keeps nobody waiting.
const RELEASE_WAIT: Duration = Duration::from_millis(300);
/// By this time a node has been offered the chunks that it missed.
const STEADY: Duration = Duration::from_secs(60);
const SILENCE_CHECK_EVERY: Duration = Duration::from_millis(50);

/// A chunk, and a holder that was found to be gone or stalled and may be passed over.
pub type Bid = (Fingerprint, Option<Holder>);

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// `again` if an earlier holder may have had the chunk sent, and never confirmed it.
    Granted {
        again: bool,
    },
    Held(Holder),
    /// The site has the chunk, as [`Site::have`] means it.
    Stored,
}

/// One fetch's claims. Dropping them releases them.
pub struct Claims {
    flight: u64,
    traffic: Traffic,
    homes: Vec<(Arc<Remote>, Vec<Fingerprint>)>,
    /// Chunks that have been asked for and are not yet durable.
    pub unconfirmed: HashSet<Fingerprint>,
}

type Replies = mpsc::UnboundedReceiver<(usize, Replied)>;

/// Claims that have been sent.
struct Bidding {
    claims: Claims,
    /// For each home, where its chunks stand among the bids. Empty once it has replied.
    places: Vec<Vec<usize>>,
    replies: Replies,
    deadline: Instant,
    silence_max: Duration,
    /// Each verdict, and whether a look-up that was sent with its claim may be out of date.
    verdicts: Vec<(Verdict, bool)>,
}

impl Site {
    /// Claims distinct chunks for a guest, ahead of all other look-ups. The caller then looks for
    /// those that are granted.
    #[rpc::boxed]
    pub async fn claim(&self, flight: u64, bids: Vec<Bid>) -> (Claims, Vec<Verdict>) {
        let traffic = Traffic { kind: Kind::Read, urgent: true };
        let bidding = self.bid(flight, &bids, traffic, Duration::ZERO, GUEST_WAIT_MAX, None).await;
        let (claims, verdicts) = bidding.answers().await;
        (claims, verdicts.into_iter().map(|(verdict, _)| verdict).collect())
    }

    /// Claims distinct chunks, and grants only those that the site does not have at `floor`.
    #[rpc::boxed]
    pub async fn claim_lacking(
        &self,
        flight: u64,
        bids: Vec<Bid>,
        floor: u64,
    ) -> Result<(Claims, Vec<Verdict>), WriteError> {
        let traffic = Traffic { kind: Kind::Index, urgent: self.urgent };
        let ids: Vec<_> = bids.iter().map(|(id, _)| *id).collect();
        let linger = self.linger().max(WAIT_MIN);
        let patience = if self.linger_per_node.is_zero() { GUEST_WAIT_MAX } else { CLAIM_WAIT_MAX };
        let is_steady = |view: &Arc<View>| view.remotes.iter().all(|it| it.has_been_steady(STEADY));
        let asks_keeper =
            !self.urgent && self.shared.views.borrow().as_ref().is_some_and(is_steady);
        let look_up_at = asks_keeper.then_some(floor);
        let bidding = self.bid(flight, &bids, traffic, linger, patience, look_up_at).await;
        let glanced = if asks_keeper { &[][..] } else { &ids };
        let ((claims, answers), glances) =
            tokio::join!(bidding.answers(), self.ask(Goal::Glance, glanced, Question::Have(floor)));
        let glances = glances?.into_iter().map(|glance| glance.verdict);
        // A keeper's answer other than "no" has made its claim contested.
        let glances = glances.chain(std::iter::repeat(Some(ballot::Verdict::No)));

        let (mut verdicts, mut doubted) = (Vec::new(), Vec::new());
        for ((verdict, contested), glance) in answers.into_iter().zip(glances) {
            let stored = glance == Some(ballot::Verdict::Yes);
            let absent = glance == Some(ballot::Verdict::No) && !contested;
            if !stored && !absent && matches!(verdict, Verdict::Granted { .. }) {
                doubted.push(verdicts.len());
            }
            verdicts.push(if stored { Verdict::Stored } else { verdict });
        }
        let held = self.have(&Vec::from_iter(doubted.iter().map(|&at| ids[at])), floor).await?;
        for (at, _) in doubted.into_iter().zip(held).filter(|(_, held)| *held) {
            verdicts[at] = Verdict::Stored;
        }
        Ok((claims, verdicts))
    }

    /// With `look_up_at`, each keeper also looks for its chunks at that floor, after it has taken the claims.
    async fn bid(
        &self,
        flight: u64,
        bids: &[Bid],
        traffic: Traffic,
        linger: Duration,
        patience: Duration,
        look_up_at: Option<u64>,
    ) -> Bidding {
        let (deadline, mut by_home) = (Instant::now() + patience, BTreeMap::<_, Vec<_>>::new());
        let (mut homes, (sender, replies)) = (Vec::new(), mpsc::unbounded_channel());
        let silence_max = if traffic.urgent { patience.min(SILENT_AFTER) } else { patience };
        if let Ok(view) = self.view(0, deadline).await {
            let mut known = BTreeMap::new();
            let mut answers = |&owner: &usize| {
                let remote = &view.remotes[owner];
                *known.entry(owner).or_insert_with(|| {
                    let answers = remote.is_up() && remote.answers(silence_max);
                    if !answers {
                        remote.note_missed();
                    }
                    answers
                })
            };
            for (at, (id, _)) in bids.iter().enumerate() {
                let mut owners = view.layout.owners(Partition::of(*id)).in_order_for(*id);
                if let Some(home) = owners.find(&mut answers) {
                    by_home.entry(home).or_default().push(at);
                }
            }
            by_home.retain(|&home, _| view.remotes[home].keeps_claims());
            for (ticket, (&home, places)) in by_home.iter().enumerate() {
                let claim = |&at: &usize| {
                    let (id, passed_over) = bids[at].clone();
                    (id, Question::Claim { flight, passed_over })
                };
                let look = |&at: &usize| Some((bids[at].0, Question::Have(look_up_at?)));
                let questions = places.iter().map(claim).chain(places.iter().filter_map(look));
                let job = job(questions.collect(), ticket, &sender);
                view.remotes[home].submit(traffic, linger, job);
                homes.push((
                    Arc::clone(&view.remotes[home]),
                    places.iter().map(|&at| bids[at].0).collect(),
                ));
            }
        }
        Bidding {
            claims: Claims { flight, traffic, homes, unconfirmed: HashSet::new() },
            places: by_home.into_values().collect(),
            replies,
            deadline: deadline - patience + CLAIM_WAIT_MAX,
            silence_max,
            verdicts: vec![(Verdict::Granted { again: false }, true); bids.len()],
        }
    }
}

impl Bidding {
    async fn answers(mut self) -> (Claims, Vec<(Verdict, bool)>) {
        loop {
            let due = self.deadline.min(Instant::now() + SILENCE_CHECK_EVERY);
            let (home, replied) = match timeout_at(due, self.replies.recv()).await {
                Ok(Some(reply)) => reply,
                Err(_) if self.is_worth_waiting() => continue,
                _ => return (self.claims, self.verdicts),
            };
            let places = std::mem::take(&mut self.places[home]);
            let Ok((_, outcomes)) = replied else { continue };
            // A process that was paused finds replies that are older than the table's memory.
            let late = Instant::now() > self.deadline;
            for (at, outcome) in places.iter().copied().cycle().zip(outcomes) {
                match outcome {
                    Outcome::Claimed(Answer::Held(holder)) => {
                        self.verdicts[at].0 = Verdict::Held(holder);
                    }
                    Outcome::Claimed(Answer::Granted { again, contested }) => {
                        self.verdicts[at] =
                            (Verdict::Granted { again }, contested || again || late);
                    }
                    Outcome::Voted(ballot::Vote::No) => {}
                    _ => self.verdicts[at].1 = true,
                }
            }
        }
    }

    fn is_worth_waiting(&self) -> bool {
        let (now, mut homes) = (Instant::now(), self.claims.homes.iter().zip(&self.places));
        let is_at_work =
            |home: &Remote| !home.is_silent(self.claims.traffic, now, self.silence_max);
        now < self.deadline
            && homes.any(|((home, _), places)| !places.is_empty() && is_at_work(home))
    }
}

impl Claims {
    /// Splits off the claims on chunks that are not on their way.
    pub fn split_off_idle(&mut self) -> Claims {
        let idle = |(home, ids): &mut (Arc<Remote>, Vec<Fingerprint>)| {
            let ids: Vec<_> = ids.extract_if(.., |id| !self.unconfirmed.contains(id)).collect();
            (!ids.is_empty()).then(|| (Arc::clone(home), ids))
        };
        let homes = self.homes.iter_mut().filter_map(idle).collect();
        self.homes.retain(|(_, ids)| !ids.is_empty());
        Claims { homes, unconfirmed: HashSet::new(), ..*self }
    }

    /// As dropping them, but returns once the storage nodes know.
    #[rpc::boxed]
    pub async fn release(mut self) {
        let (deadline, mut replies) =
            (Instant::now() + CLAIM_WAIT_MAX, self.send_releases(Duration::ZERO));
        while let Ok(Some(_)) = timeout_at(deadline, replies.recv()).await {}
    }

    /// For chunks that are stored, or were never granted. Whoever meets such a claim finds that its
    /// fetch has ended and then finds the chunk, so the releases can wait for other calls.
    pub fn release_at_leisure(mut self) {
        let linger = if self.unconfirmed.is_empty() { RELEASE_WAIT } else { Duration::ZERO };
        self.send_releases(linger);
    }

    /// A claim that outlives its fetch is passed over by the next to want the chunk.
    fn send_releases(&mut self, linger: Duration) -> Replies {
        let (sender, replies) = mpsc::unbounded_channel();
        for (home, ids) in std::mem::take(&mut self.homes) {
            let release = |id| {
                let abandoned = self.unconfirmed.contains(&id);
                (id, Question::Release { flight: self.flight, abandoned })
            };
            if home.keeps_claims() {
                home.submit(
                    self.traffic,
                    linger,
                    job(ids.into_iter().map(release).collect(), 0, &sender),
                );
            }
        }
        replies
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        self.send_releases(Duration::ZERO);
    }
}

fn job(
    questions: Vec<(Fingerprint, Question)>,
    ticket: usize,
    replies: &mpsc::UnboundedSender<(usize, Replied)>,
) -> Job {
    let cost = questions.iter().map(|(_, question)| cost(question)).sum();
    Job {
        questions,
        verifies: true,
        round: None,
        cost,
        queued: Instant::now(),
        ticket,
        replies: replies.clone(),
    }
}
