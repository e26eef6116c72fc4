//! The clock that locks run by. It counts only time that a link node has seen pass on its monotonic
//! clock, so no change of date moves it, and it stands still while the site is down.

use std::ops::ControlFlow;
use std::time::Duration;

use catalog::{CatalogError, Dump, Record, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::flocks::heir;
use crate::{Flocks, Result};

const KEY: &str = "site";
const PERIOD: Duration = Duration::from_secs(1);
/// The most time that can have passed before a reading, and be counted after it.
const LAG_MAX: Duration = Duration::from_secs(2);

/// Absent until the site's first lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    pub now_ms: u64,
    /// The date at which it would have read 0, had it never stood still. Only for showing dates.
    origin: Timestamp,
}

impl Record for Clock {
    const TABLE: &str = "lock_clock";
}

impl Clock {
    fn started() -> Self {
        Self { now_ms: 0, origin: Timestamp::now() }
    }

    pub fn in_backup(dump: &Dump) -> Result<Self, CatalogError> {
        Ok(dump.get(KEY)?.unwrap_or_else(Self::started))
    }

    pub fn start_in_backup(dump: &mut Dump) -> Result<Self, CatalogError> {
        let clock = Self::in_backup(dump)?;
        dump.put(KEY, &clock);
        Ok(clock)
    }

    /// A scan, so that its ticks conflict with nothing.
    #[rpc::boxed]
    pub async fn read(tx: &Txn) -> Result<Option<Self>, CatalogError> {
        let mut found = None;
        tx.scan(KEY, |_, clock| {
            found = Some(clock);
            ControlFlow::Break(())
        })
        .await?;
        Ok(found)
    }

    pub async fn read_or_start(tx: &Txn) -> Result<Self, CatalogError> {
        if let Some(clock) = Self::read(tx).await? {
            return Ok(clock);
        }
        let clock = tx.get(KEY).await?.unwrap_or_else(Self::started);
        tx.put(KEY, &clock);
        Ok(clock)
    }

    /// What a lock that begins now counts from.
    pub fn start_ms(self) -> u64 {
        self.now_ms + LAG_MAX.as_millis() as u64
    }

    pub fn date(self, at_ms: u64) -> Timestamp {
        Timestamp::from_second((self.origin.as_millisecond() + at_ms as i64) / 1000)
            .unwrap_or(Timestamp::MAX)
    }
}

pub async fn run(flocks: Flocks) {
    while flocks.catalog().wait::<Clock>(KEY, |clock| clock.is_some()).await.is_err() {
        sleep(PERIOD).await;
    }
    let mut seen = None;
    loop {
        let is_keeper =
            heir(&flocks.members(), Clock::TABLE).is_some_and(|it| it.name == flocks.me);
        seen = if is_keeper { tick(&flocks, seen).await.ok().flatten() } else { None };
        sleep(PERIOD).await;
    }
}

/// A reading, and since when this node may count time on top of it.
type Seen = Option<(Clock, Instant)>;

async fn tick(flocks: &Flocks, seen: Seen) -> Result<Seen> {
    let advance = |tx: Txn| async move {
        let Some(mut clock) = tx.get::<Clock>(KEY).await? else { return Ok(None) };
        let (now, mut step) = (Instant::now(), Duration::ZERO);
        if let Some((_, since)) = seen.filter(|(seen, _)| *seen == clock) {
            step = LAG_MAX.min(now - since);
            clock.now_ms += step.as_millis() as u64;
            let origin = Timestamp::now() - Duration::from_millis(clock.now_ms);
            if origin.duration_since(clock.origin).unsigned_abs() > PERIOD {
                clock.origin = origin;
            }
            tx.put(KEY, &clock);
        }
        let uncounted = Duration::from_nanos(u64::from(step.subsec_nanos() % 1_000_000));
        Ok(Some((clock, now - uncounted, LAG_MAX - step)))
    };
    let ticked = flocks.transact(advance).await?;
    Ok(ticked.map(|(clock, at, spare)| (clock, at + at.elapsed().saturating_sub(spare))))
}
