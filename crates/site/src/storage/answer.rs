//! Answers clients.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use format::{Fingerprint, Name, Packed};
use rpc::{Call, Crew};
use store::Entry;

use super::Service;
use crate::layout::Partition;
use crate::metrics::METRICS;
use crate::wire::{
    Answer, Ask, AskClaiming, ENTRIES_MAX, HasPassedOn, Holder, Inspect, IsInStep, List, Question,
    READS_MAX, Report, RoundId, Stock, TakeStock, Version,
};

/// Threads at the disk for one kind of request. Bulk reads get few, so that a guest's read finds a short
/// queue. Writes get many, since all that wait together share one sync.
const BULK_READ_THREADS: usize = 4;
const OTHER_THREADS: usize = 32;
const UPKEEP_THREADS: usize = 16;
/// How long a report waits for live peers to acknowledge recent writes.
const FLUSH_WAIT: Duration = Duration::from_secs(2);

pub(super) type Answers = (Version, Vec<Answer>);

/// Each kind has its own threads, so that none waits behind another.
pub(super) struct Crews {
    /// For guests, for bulk, and for bulk that makes way for guests.
    reads: [Crew; 3],
    changes: [Crew; 3],
    /// For repair, and for the other nodes' questions.
    pub upkeep: Crew,
}

impl Default for Crews {
    fn default() -> Self {
        let kinds = |bulk| [Crew::new(OTHER_THREADS), Crew::new(bulk), Crew::background(bulk)];
        let upkeep = Crew::new(UPKEEP_THREADS);
        Self { reads: kinds(BULK_READ_THREADS), changes: kinds(OTHER_THREADS), upkeep }
    }
}

impl Crews {
    pub fn of(&self, is_reading: bool, urgent: bool, makes_way: bool) -> &Crew {
        let crews = if is_reading { &self.reads } else { &self.changes };
        &crews[usize::from(!urgent) + usize::from(makes_way)]
    }
}

impl Service {
    /// Settles the claims at once and in order, and then answers the rest as usual.
    pub(super) async fn answer_claiming(
        self: Arc<Self>,
        call: Call,
        AskClaiming(mut ask): AskClaiming,
        reply: impl FnOnce(Answers) + Send + 'static,
    ) {
        let settled = self.settle_claims(&call, &ask.questions);
        count(&Vec::from_iter(ask.questions.extract_if(.., |(_, asked)| asked.is_about_claims())));
        let mut is_left = settled.iter().map(Option::is_none);
        ask.rounds.retain(|_| is_left.next() == Some(true));
        self.answer(ask, move |(version, rest)| reply((version, fill_in(settled, rest)))).await
    }

    /// None for each question that is not about claims.
    fn settle_claims(
        self: &Arc<Self>,
        call: &Call,
        questions: &[(Fingerprint, Question)],
    ) -> Vec<Option<Answer>> {
        let (mut table, now) = (self.claims.lock(), Instant::now());
        if table.connections.insert(call.connection) {
            let (service, call) = (Arc::clone(self), call.clone());
            self.spawn(async move {
                call.closed.cancelled().await;
                service.claims.lock().disconnect(Instant::now(), call.connection);
            });
        }
        let holder = |flight| Holder { node: call.caller.clone(), flight };
        let settle = |&(id, ref question): &(Fingerprint, Question)| match *question {
            Question::Claim { flight, ref passed_over } => {
                Some(table.claim(id, holder(flight), call.connection, passed_over.as_ref()))
            }
            Question::Release { flight, abandoned } => {
                table.release(now, id, &holder(flight), abandoned);
                Some(Answer::Yes)
            }
            _ => None,
        };
        questions.iter().map(settle).collect()
    }

    pub(super) async fn answer(
        self: Arc<Self>,
        ask: Ask,
        reply: impl FnOnce(Answers) + Send + 'static,
    ) {
        let Ask { version, urgent, questions, rounds, copied } = ask;
        self.raise(version);
        if !copied.is_empty() {
            self.chores.lock().note_copied(copied);
        }
        count(&questions);
        let reads = questions.iter().filter(|(_, question)| question.reads_the_copy()).count();
        if !(1..=ENTRIES_MAX).contains(&questions.len())
            || questions.iter().any(|(_, question)| question.is_about_claims())
            || reads > READS_MAX
            || (reads != 0 && reads != questions.len())
        {
            // No client sends such a batch, unless empty, and one that did would take this for a failure.
            return reply((self.version(), Vec::new()));
        }
        if urgent && questions.iter().all(|(_, question)| !matches!(question, Question::Put(..))) {
            self.copier.note_guest();
        }
        // Whether "no" counts is judged before the look-up too, or a catch-up could finish in between.
        let ids: Vec<Fingerprint> = questions.iter().map(|(id, _)| *id).collect();
        let (sure_before, had_gaps) = (self.sure_of(&ids), self.store.has_gaps());
        let finish = move |service: &Self, answers| {
            reply(service.judge(&ids, sure_before, had_gaps, answers))
        };
        if reads > 0 {
            return self.answer_reads(urgent, questions, finish).await;
        }
        let put_bytes = put_bytes(&questions);
        METRICS.written_bytes.inc_by(put_bytes);
        let admit = || self.intake.lock().admit(tokio::time::Instant::now(), put_bytes);
        if let Some(turn) = (!urgent).then(admit).flatten() {
            tokio::time::sleep_until(turn).await;
        }
        let change = move |service: &Self| service.change(&questions, &rounds);
        self.on_one_thread(urgent, false, change, finish).await
    }

    /// The thread that does the disk's work also replies. A small call costs mostly wake-ups.
    pub(super) async fn on_one_thread(
        self: Arc<Self>,
        urgent: bool,
        is_reading: bool,
        work: impl FnOnce(&Self) -> Vec<Answer> + Send + 'static,
        finish: impl FnOnce(&Self, Vec<Answer>) + Send + 'static,
    ) {
        let (service, makes_way) = (Arc::clone(&self), self.makes_way(urgent));
        let crew = self.crews.of(is_reading, urgent, makes_way);
        if makes_way {
            // A thread of low priority must not hold the connection's lock.
            finish(&self, crew.run(move || service.pulse.during(|| work(&service))).await);
        } else {
            crew.spawn(move || finish(&service, service.pulse.during(|| work(&service))));
        }
    }

    /// Withdraws each "no" that does not count.
    fn judge(
        &self,
        ids: &[Fingerprint],
        sure_before: Vec<bool>,
        had_gaps: bool,
        mut answers: Vec<Answer>,
    ) -> Answers {
        if answers.iter().any(|answer| matches!(answer, Answer::No)) {
            self.collect_damage();
            let sure = sure_before.into_iter().zip(self.sure_of(ids));
            for ((answer, &id), (before, after)) in answers.iter_mut().zip(ids).zip(sure) {
                match answer {
                    Answer::No if had_gaps || self.store.gave_read_error(id) => {
                        *answer = Answer::Unreadable;
                    }
                    Answer::No if !(before && after) => *answer = Answer::Unsure,
                    _ => {}
                }
            }
        }
        // Read last: see `Version`.
        (self.version(), answers)
    }

    fn sure_of(&self, ids: &[Fingerprint]) -> Vec<bool> {
        let (members, version, chores) = (self.site.members(), self.version(), self.chores.lock());
        let current = chores.layout().is_some_and(|layout| layout.version == version.layout);
        ids.iter()
            .map(|&id| {
                current
                    && !chores.is_missing(id)
                    && chores.is_sure(Partition::of(id), |name| members.is_up(name))
            })
            .collect()
    }

    /// Takes the store's list of damaged copies, for repair.
    pub(super) fn collect_damage(&self) {
        let mut chores = self.chores.lock();
        let damage = self.store.take_lost();
        if damage.overflowed || !damage.ids.is_empty() {
            chores.note_damage(damage.ids, damage.overflowed);
            self.chores_added.notify_one();
        }
    }

    /// While guests are asking, bulk gets the processor time that they leave.
    pub(super) fn makes_way(&self, urgent: bool) -> bool {
        !urgent && self.copier.has_guests()
    }

    pub(super) async fn read_on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        urgent: bool,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let service = Arc::clone(self);
        self.crews.of(true, urgent, self.makes_way(urgent)).run(move || work(&service)).await
    }

    /// Applies a batch with one sync for each kind of question in it, however many callers and floors it came from.
    fn change(
        &self,
        questions: &[(Fingerprint, Question)],
        rounds: &[Option<RoundId>],
    ) -> Vec<Answer> {
        let (mut puts, mut raises, mut probes) =
            (Group::<(Entry, Packed)>::new(), Group::new(), Group::new());
        for (at, &(id, ref question)) in questions.iter().enumerate() {
            let unsealed = |floor| Entry { id, stamp: self.store.stamp_for(floor), seal: None };
            match *question {
                Question::Put(floor, ref packed) => {
                    puts.push(at, (unsealed(floor), packed.clone()))
                }
                Question::Have(floor) => raises.push(at, unsealed(floor)),
                Question::Seal(stamp) => raises.push(at, Entry { id, stamp, seal: Some(stamp) }),
                Question::Sealed(floor) => probes.push(at, (id, floor)),
                _ => unreachable!("reads and claims are answered apart"),
            }
        }
        let mut answers: Vec<Answer> = questions.iter().map(|_| Answer::No).collect();
        let shared = self.deleting.read();
        let stored = puts.apply(&mut answers, |chunks| {
            self.store.adopt(chunks).map(|()| vec![true; chunks.len()])
        });
        let mut were_low = HashSet::new();
        let mut raised =
            raises.apply(&mut answers, |entries| self.raise_stamps(entries, &mut were_low));
        raised.retain(|(_, entry)| were_low.contains(&entry.id));
        probes.apply(&mut answers, |probes| {
            let entries =
                self.store.entries(&probes.iter().map(|&(id, _)| id).collect::<Vec<_>>())?;
            Ok(entries
                .iter()
                .zip(probes)
                .map(|(entry, &(_, floor))| entry.and_then(|e| e.seal) >= Some(floor))
                .collect())
        });
        drop(shared);

        if !stored.is_empty() {
            let usage = self.store.usage();
            self.intake.lock().note(tokio::time::Instant::now(), &usage);
        }
        if !stored.is_empty() || !raised.is_empty() {
            let mut chores = self.chores.lock();
            if !chores.has_unlisted_writes() {
                self.chores_added.notify_one();
            }
            let written = stored.into_iter().map(|(at, (entry, _))| (at, entry)).chain(raised);
            chores.wrote(written.map(|(at, entry)| {
                // The other holders may not have been as generous with the stamp.
                let is_as_asked = questions[at].1.floor() == Some(entry.stamp);
                (entry, rounds.get(at).copied().flatten().filter(|_| is_as_asked))
            }));
        }
        answers
    }

    /// Says which chunks are here with these stamps and seals. Only those that had to be raised are
    /// added to `raised`: the other holders were offered the rest when it was written.
    /// A copy that gave an I/O error is raised like any other, but counts only if it reads again.
    fn raise_stamps(
        &self,
        wanted: &[Entry],
        raised: &mut HashSet<Fingerprint>,
    ) -> store::Result<Vec<bool>> {
        let found = self.store.entries(&Vec::from_iter(wanted.iter().map(|entry| entry.id)))?;
        let is_low = |at: usize| {
            found[at].is_some_and(|has| has.stamp < wanted[at].stamp || has.seal < wanted[at].seal)
        };
        let is_in_doubt = |&at: &usize| is_low(at) || self.store.gave_read_error(wanted[at].id);
        let doubts: Vec<usize> = (0..wanted.len()).filter(is_in_doubt).collect();
        let mut present: Vec<bool> = found.iter().map(Option::is_some).collect();
        if !doubts.is_empty() {
            let merged = self.store.merge(&Vec::from_iter(doubts.iter().map(|&at| wanted[at])))?;
            for (at, still_here) in doubts.into_iter().zip(merged) {
                present[at] = still_here;
                raised.extend((still_here && is_low(at)).then_some(wanted[at].id));
            }
        }
        Ok(present)
    }

    /// Offers all that is written so far, and waits a short while for live peers to acknowledge it.
    /// Returns a serial that covers it.
    async fn flush(&self, is_up: impl Fn(&Name) -> bool) -> u64 {
        self.list_writes();
        let up_to = self.list_writes();
        self.chores_added.notify_one();
        let mut done = self.chores_done.subscribe();
        let flushed = done.wait_for(|()| !self.chores.lock().awaits_live_peer(up_to, &is_up));
        let _ = tokio::time::timeout(FLUSH_WAIT, flushed).await;
        up_to
    }

    pub(super) async fn is_in_step(self: Arc<Self>, _: Call, _: IsInStep) -> bool {
        let members = self.site.members();
        let is_up = |name: &Name| members.is_up(name);
        let up_to = self.flush(is_up).await;
        let chores = self.chores.lock();
        chores.is_in_step(is_up) && !chores.awaits_live_peer(up_to, is_up)
    }

    pub(super) async fn has_passed_on(self: Arc<Self>, _: Call, request: HasPassedOn) -> bool {
        if self.store.has_gaps() {
            return false;
        }
        // A gap that has just been filled leaves chunks to pass on.
        self.collect_damage();
        let has_room = |name: &Name| !request.full.contains(name);
        let up_to = self.flush(has_room).await;
        let (layout, strays) = {
            let chores = self.chores.lock();
            let layout = chores.layout().filter(|layout| {
                layout.version == request.layout && chores.owes_only_the_full(up_to, has_room)
            });
            (layout.cloned(), Vec::from_iter(chores.strays.iter().copied()))
        };
        let Some(layout) = layout else { return false };
        self.offer_list(&layout, List::of(strays), has_room).await.is_ok()
    }

    pub(super) async fn take_stock(self: Arc<Self>, _: Call, request: TakeStock) -> Stock {
        let take = move |service: &Self| {
            let moment = service.store.moment(Partition::all().map(Partition::range).collect());
            let has_failed_to_receive = service.chores.lock().has_failed_to_receive(request.layout);
            Stock {
                partitions: moment.digests.iter().map(|digest| digest.bytes).collect(),
                usage: service.store.usage(),
                has_read_errors: service.store.has_read_errors(),
                has_failed_to_receive,
            }
        };
        self.on_disk(take).await
    }

    pub(super) async fn inspect(self: Arc<Self>, _: Call, request: Inspect) -> Report {
        self.collect_damage();
        self.forget_collected_losses().await;
        let members = self.site.members();
        let is_up = |name: &Name| members.is_up(name);
        let up_to = if request.flush { self.flush(is_up).await } else { u64::MAX };
        let (usage, version, chores) = (self.store.usage(), self.version(), self.chores.lock());
        Report {
            layout: chores
                .layout()
                .map(|layout| layout.version)
                .filter(|&at| at == version.layout)
                .unwrap_or(0),
            work: chores.work(up_to, is_up),
            chunks: usage.chunks,
            live_bytes: usage.live_bytes,
            disk_bytes: usage.disk_bytes,
            capacity_bytes: usage.capacity_bytes,
            free_bytes: usage.free_bytes,
            full: usage.full,
            owed_to: chores.owed_to(up_to),
            has_gaps: self.store.has_gaps(),
            last_error: self.last_error.lock().clone(),
        }
    }
}

/// The questions of one kind in a batch, and where each stood in it.
struct Group<T> {
    places: Vec<usize>,
    items: Vec<T>,
}

impl<T> Group<T> {
    fn new() -> Self {
        Self { places: Vec::new(), items: Vec::new() }
    }

    fn push(&mut self, place: usize, item: T) {
        self.places.push(place);
        self.items.push(item);
    }

    /// Fills in the answers, and returns the items whose answer is yes, with their places.
    fn apply(
        self,
        answers: &mut [Answer],
        work: impl FnOnce(&[T]) -> store::Result<Vec<bool>>,
    ) -> Vec<(usize, T)> {
        if self.items.is_empty() {
            return Vec::new();
        }
        match work(&self.items) {
            Ok(results) => {
                let granted =
                    self.places.into_iter().zip(self.items).zip(results).filter(|&(_, yes)| yes);
                let mark = |((place, item), _)| {
                    answers[place] = Answer::Yes;
                    (place, item)
                };
                granted.map(mark).collect()
            }
            Err(error) => {
                self.places.into_iter().for_each(|place| answers[place] = refusal(&error));
                Vec::new()
            }
        }
    }
}

fn put_bytes(questions: &[(Fingerprint, Question)]) -> u64 {
    let bytes = |(_, question): &(Fingerprint, Question)| match question {
        Question::Put(_, packed) => packed.bytes().len() as u64,
        _ => 0,
    };
    questions.iter().map(bytes).sum()
}

fn count(questions: &[(Fingerprint, Question)]) {
    for run in questions.chunk_by(|a, b| a.1.kind() == b.1.kind()) {
        METRICS.questions.get_or_create(&[("kind", run[0].1.kind())]).inc_by(run.len() as u64);
    }
}

/// Puts the `rest`, in order, in the places of the answers that are missing.
pub(super) fn fill_in(known: Vec<Option<Answer>>, rest: Vec<Answer>) -> Vec<Answer> {
    let mut rest = rest.into_iter();
    known.into_iter().filter_map(|answer| answer.or_else(|| rest.next())).collect()
}

pub(super) fn refusal(error: &store::Error) -> Answer {
    match error {
        store::Error::Full => Answer::Full,
        other => Answer::Failed(other.to_string()),
    }
}
