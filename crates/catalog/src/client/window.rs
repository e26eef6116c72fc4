//! How many requests a client has with the leader at once. The rest wait here, and cost it nothing.

use std::time::Duration;

use parking_lot::Mutex;
use rpc::{Backoff, Method};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::route::{DEADLINE, LAST_TRY, PATIENCE, Route};
use super::turns::{Place, Turns};
use crate::CatalogError;
use crate::protocol::{Answer, Busy, Priority, Turn};

const WINDOW_MIN: usize = 2;
const WINDOW_MAX: usize = 256;
/// A refusal takes one from the window, and this many answers add one. So under any load the leader
/// refuses about one request in this many.
const ANSWERS_PER_REFUSAL: usize = 32;
/// Silence for this long ends a run of replies.
const GAP: Duration = Duration::from_secs(2);
const BUSY_PAUSES: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

pub struct Window {
    turns: Turns,
    /// The size, times [`ANSWERS_PER_REFUSAL`].
    credit: Mutex<usize>,
    /// The first and last of the latest run of replies.
    replies: Mutex<Option<(Instant, Instant)>>,
}

impl Default for Window {
    fn default() -> Self {
        let credit = Mutex::new(WINDOW_MAX * ANSWERS_PER_REFUSAL);
        Self { turns: Turns::new(WINDOW_MAX, usize::MAX), credit, replies: Mutex::default() }
    }
}

impl Window {
    /// A burst gets the whole deadline, and so does an outage. Only a flood outlasts it among replies.
    fn note_expiry(&self, priority: Priority) {
        let is_steady =
            |(first, last): (Instant, Instant)| last - first > DEADLINE / 2 && last.elapsed() < GAP;
        if priority != Priority::Guest && self.replies.lock().is_some_and(is_steady) {
            self.turns.shed(priority);
        }
    }

    fn note(&self, was_refused: bool) {
        let (mut replies, now) = (self.replies.lock(), Instant::now());
        let first = replies.filter(|(_, last)| now - *last < GAP).map_or(now, |(first, _)| first);
        *replies = Some((first, now));
        drop(replies);
        let mut credit = self.credit.lock();
        let next = if was_refused { *credit - ANSWERS_PER_REFUSAL } else { *credit + 1 };
        let next = next.clamp(WINDOW_MIN * ANSWERS_PER_REFUSAL, WINDOW_MAX * ANSWERS_PER_REFUSAL);
        if std::mem::replace(&mut *credit, next) != next {
            self.turns.set_limit(next / ANSWERS_PER_REFUSAL);
        }
    }
}

/// A request's place in its window.
pub struct Visit<'a> {
    route: &'a Route,
    turn: Turn,
    cost: usize,
    deadline: Instant,
    place: Option<Place>,
    /// A copy of the request may have reached a leader that did not say what became of it.
    pub unanswered: bool,
}

impl Route {
    pub async fn visit(&self, turn: Turn, cost: usize) -> Result<Visit<'_>, CatalogError> {
        // A window has room for a few of even the largest.
        let (cost, deadline) = (cost.min(WINDOW_MAX / 8), Instant::now() + DEADLINE);
        let mut visit = Visit { route: self, turn, cost, deadline, place: None, unanswered: false };
        visit.enter().await?;
        Ok(visit)
    }
}

impl Visit<'_> {
    /// Sends a request that is safe to repeat, until a leader has time for it.
    pub async fn send<T>(
        &mut self,
        request: &impl Method<Reply = Answer<T>>,
    ) -> Result<T, CatalogError> {
        let (route, mut pauses) = (self.route, BUSY_PAUSES);
        loop {
            let reply = route.send(request, PATIENCE, self.deadline, &mut self.unanswered).await?;
            self.window().note(reply.is_err());
            if let Ok(reply) = reply {
                return Ok(reply);
            }
            sleep(route.some_of(pauses.next_pause())).await;
            if Instant::now() + LAST_TRY > self.deadline {
                return Err(CatalogError::Unavailable);
            }
            self.enter().await?;
        }
    }

    /// Gives up any place first, since the window may have shrunk.
    async fn enter(&mut self) -> Result<(), CatalogError> {
        self.place = None;
        let place = self.window().turns.enter(self.turn, self.cost, self.deadline - LAST_TRY).await;
        if place.is_err() && Instant::now() + LAST_TRY >= self.deadline {
            self.window().note_expiry(self.turn.priority);
        }
        self.place = Some(place.map_err(|Busy| CatalogError::Unavailable)?);
        self.turn.has_begun = true;
        Ok(())
    }

    fn window(&self) -> &Window {
        &self.route.windows[self.turn.priority as usize]
    }
}

/// Runs a visit as a task. A caller that left it unpolled would otherwise keep its place from others,
/// and might be waiting for those.
pub async fn apart<T: Send + 'static>(visit: impl Future<Output = T> + Send + 'static) -> T {
    match AbortOnDropHandle::new(tokio::spawn(visit)).await.map_err(|it| it.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}
