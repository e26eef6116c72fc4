//! Answers reads: at once if the chunk is in memory, and otherwise on a thread that may wait.

use std::sync::Arc;
use std::time::Duration;

use format::{Fingerprint, Packed};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Service;
use super::answer::{fill_in, refusal};
use crate::metrics::METRICS;
use crate::wire::{Answer, Question};

/// Reads that one thread does. A larger batch is split up, so that index searches overlap too.
const READS_PER_THREAD: usize = 16;
/// One call's reads from memory leave the rest to other threads after this long.
const IN_PLACE_MAX: Duration = Duration::from_millis(1);
/// A read that finds nothing in memory still queues a request, and a full queue makes it wait. So
/// none is tried once the disk has finished nothing for this long.
const STALLED_AFTER: Duration = Duration::from_millis(20);

/// Tells a disk that has work and finishes none.
#[derive(Default)]
pub(super) struct Pulse(Mutex<(usize, Option<Instant>)>);

impl Pulse {
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        {
            let (waiting, since) = &mut *self.0.lock();
            *waiting += 1;
            since.get_or_insert_with(Instant::now);
        }
        let done = work();
        let (waiting, since) = &mut *self.0.lock();
        *waiting -= 1;
        *since = (*waiting > 0).then(Instant::now);
        done
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.0.lock().1.is_some_and(|since| now > since + STALLED_AFTER)
    }
}

impl Service {
    pub(super) async fn answer_reads(
        self: Arc<Self>,
        urgent: bool,
        mut questions: Vec<(Fingerprint, Question)>,
        finish: impl FnOnce(&Self, Vec<Answer>) + Send + 'static,
    ) {
        let cached = self.read_in_place(urgent, &questions);
        let mut is_left = cached.iter().map(Option::is_none);
        questions.retain(|_| is_left.next() == Some(true));
        let finish = move |service: &Self, rest| finish(service, fill_in(cached, rest));

        if (1..=READS_PER_THREAD).contains(&questions.len()) {
            let work = move |service: &Self| {
                let answers = service.read(&questions);
                if service.must_sync_before(&answers) {
                    service.store.sync_read_errors();
                }
                answers
            };
            return self.on_one_thread(urgent, true, work, finish).await;
        }
        let read = async |part: Vec<_>| {
            self.read_on_disk(urgent, move |it| it.pulse.during(|| it.read(&part))).await
        };
        let parts = questions.chunks(READS_PER_THREAD).map(<[_]>::to_vec).map(read);
        let parts = futures::future::join_all(Vec::from_iter(parts)).await;
        let answers = Vec::from_iter(parts.into_iter().flatten());
        if self.must_sync_before(&answers) {
            self.read_on_disk(urgent, |service| service.store.sync_read_errors()).await;
        }
        finish(&self, answers)
    }

    fn read_in_place(
        &self,
        urgent: bool,
        questions: &[(Fingerprint, Question)],
    ) -> Vec<Option<Answer>> {
        let began = Instant::now();
        let may = !self.makes_way(urgent) && !self.pulse.is_stalled(began);
        let read = |(id, question): &(Fingerprint, Question)| {
            let is_read = matches!(question, Question::Read | Question::Part(..));
            let may = may && is_read && began.elapsed() < IN_PLACE_MAX;
            may.then(|| self.store.read_cached(*id))?.map(|packed| serve(question, packed))
        };
        questions.iter().map(read).collect()
    }

    /// Whether a "no" may come of a read error that a power cut would make this node forget.
    fn must_sync_before(&self, answers: &[Answer]) -> bool {
        self.store.has_unsynced_read_errors()
            && answers.iter().any(|answer| matches!(answer, Answer::No))
    }

    fn read(&self, questions: &[(Fingerprint, Question)]) -> Vec<Answer> {
        if questions.len() > 1 {
            self.store.read_ahead(questions.iter().map(|(id, _)| *id));
        }
        let one = |(id, question): &(Fingerprint, Question)| match (self.store.read(*id)?, question)
        {
            (None, _) => Ok(Answer::No),
            (Some(packed), Question::Read | Question::Part(..)) => Ok(serve(question, packed)),
            (Some(packed), _) => match (packed.verify(*id), question) {
                (Ok(has), Question::CheckLength(due)) if has as u64 != *due => Ok(Answer::No),
                (Ok(_), _) => Ok(Answer::Yes),
                (Err(_), _) => self.store.discard(&[*id]).map(|()| Answer::No),
            },
        };
        questions
            .iter()
            .map(|question| one(question).unwrap_or_else(|error| refusal(&error)))
            .collect()
    }
}

fn serve(question: &Question, mut packed: Packed) -> Answer {
    if let Question::Part(start, end) = *question {
        let Some(part) = packed.part(start as usize..end as usize) else { return Answer::No };
        packed = part;
    }
    METRICS.served_chunks.inc();
    METRICS.served_bytes.inc_by(packed.bytes().len() as u64);
    Answer::Bytes(packed)
}
