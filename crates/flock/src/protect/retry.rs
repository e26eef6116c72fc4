//! When a cut that has failed for a passing cause is made again, ahead of the next interval.

use std::time::Duration;

use catalog::Txn;
use jiff::Timestamp;

use super::scheduler::left_of;
use crate::records::{Flock, Job, Outcome, Schedule};
use crate::{Flocks, Result};

/// After each failure in a row. Every try leaves a job's record, so then the intervals take over.
const PAUSES_S: [u64; 8] = [1, 1, 2, 4, 8, 15, 30, 60];
/// How often to look whether a host is back, at first and at last.
const LOOK_PAUSE_MIN: Duration = Duration::from_millis(500);
const LOOK_PAUSE_MAX: Duration = Duration::from_secs(5);

/// How long until the next try, or the next look at hosts that are down. `None` if there is to be neither.
pub async fn pause(
    flocks: &Flocks,
    tx: &Txn,
    flock: &Flock,
    schedule: &Schedule,
    now: Timestamp,
) -> Result<Option<Duration>> {
    let Some((_, Some(id))) = &schedule.cut else { return Ok(None) };
    let failed = match tx.get::<Job>(id).await? {
        Some(Job { outcome: Some(Outcome::Failed(error)), ended: Some(ended), .. })
            if error.is_transient() =>
        {
            ended
        }
        _ => return Ok(None),
    };
    let Some(&pause_s) = PAUSES_S.get(schedule.retries.unwrap_or(0) as usize) else {
        return Ok(None);
    };
    let (members, launched) = (flocks.members(), flock.disks.iter().flat_map(|it| it.launched()));
    if launched.filter_map(|vm| flock.hosts.get(&vm.name)).any(|host| !members.is_running(host)) {
        let away = now.duration_since(failed).unsigned_abs();
        return Ok(Some((away / 10).clamp(LOOK_PAUSE_MIN, LOOK_PAUSE_MAX)));
    }
    Ok(Some(left_of(Duration::from_secs(pause_s), failed, now).unwrap_or_default()))
}
