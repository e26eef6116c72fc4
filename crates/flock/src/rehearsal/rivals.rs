//! The real work to which a rehearsal gives way.

use std::collections::BTreeSet;
use std::time::Duration;

use format::Name;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::records::plan::Purpose;
use crate::records::{Job, Task};
use crate::{Flocks, Result};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// So that it does not begin again between two moves of one plan.
const QUIET: Duration = Duration::from_secs(2);

/// With its job.
pub enum Rival {
    /// It ends the rehearsal.
    Failover(String),
    /// It brings a flock here. The rehearsal goes on once that has started.
    Move(String),
}

impl Rival {
    /// With whether it has started all the guests that it will.
    fn of(job: &Job) -> Option<(Self, bool)> {
        match &job.task {
            Task::Plan(it) if it.purpose == Purpose::Failover => {
                Some((Self::Failover(job.id.clone()), job.outcome.is_some()))
            }
            Task::Receive(it) if it.arrival.is_some() && !it.stays_stopped => {
                let is_over = job.outcome.is_some() || it.part.is_some() || it.launched.is_some();
                Some((Self::Move(job.id.clone()), is_over))
            }
            _ => None,
        }
    }
}

pub struct Rivals<'a> {
    flocks: &'a Flocks,
    /// The jobs that had their guests started by the last look. Any other counts, however soon it was over.
    past: Mutex<BTreeSet<String>>,
    /// The hosts on which clones may stay, as of the last look by [`Self::next`].
    hospitable: watch::Sender<Option<BTreeSet<Name>>>,
}

impl<'a> Rivals<'a> {
    pub async fn new(flocks: &'a Flocks) -> Result<Self> {
        let rivals = Self { flocks, past: Mutex::default(), hospitable: watch::Sender::new(None) };
        rivals.now().await.map(|_| rivals)
    }

    /// One that is under way, or has come and gone since the last look. A failover comes first.
    pub async fn now(&self) -> Result<Option<Rival>> {
        let jobs = self.flocks.board.jobs().await?;
        let (mut past, mut found) = (self.past.lock(), None);
        for (rival, is_over) in jobs.all.values().filter_map(|job| Rival::of(job)) {
            let (Rival::Failover(id) | Rival::Move(id)) = &rival;
            if !past.contains(id) {
                past.extend(is_over.then(|| id.clone()));
                found = found.filter(|it| matches!(it, Rival::Failover(_))).or(Some(rival));
            }
        }
        Ok(found)
    }

    /// Waits for one, and meanwhile keeps track of the hosts.
    pub async fn next(&self) -> Rival {
        loop {
            if let Ok(Some(rival)) = self.now().await {
                return rival;
            }
            if let Ok(spare) = self.flocks.hosts.spare().await {
                let now = Some(spare.hospitable());
                self.hospitable.send_if_modified(|was| std::mem::replace(was, now.clone()) != now);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Waits until no move has been seen for a while. Returns any failover that begins first.
    pub async fn moves_over(&self) -> Result<Option<Rival>> {
        let mut seen = Instant::now();
        while seen.elapsed() < QUIET {
            sleep(LOOK_EVERY).await;
            match self.now().await? {
                Some(Rival::Move(_)) => seen = Instant::now(),
                None => {}
                failover => return Ok(failover),
            }
        }
        Ok(None)
    }

    /// Returns one of these hosts once it is down, out of service, or needed by real VMs.
    pub async fn loss(&self, hosts: &[Name]) -> Name {
        let mut hospitable = self.hospitable.subscribe();
        loop {
            let is_lost =
                |host: &&Name| hospitable.borrow().as_ref().is_some_and(|all| !all.contains(*host));
            if let Some(host) = hosts.iter().find(is_lost) {
                return host.clone();
            }
            hospitable.changed().await.expect("its sender is borrowed");
        }
    }
}
