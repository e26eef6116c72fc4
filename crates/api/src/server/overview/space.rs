//! The site's space over time, and when it would run out.
//!
//! One record holds the whole history. Old samples are thinned, so that it stays small and yet shows both
//! the last minutes and the last months.

use catalog::{Catalog, CatalogError, Record, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use site::Health;
use utoipa::ToSchema;

const KEY: &str = "site";
const SAMPLES_MAX: usize = 200;
const DAY_S: i64 = 24 * 3600;
const KEPT_S: i64 = 90 * DAY_S;
/// A sample is taken this soon if the stored bytes have changed by a thousandth of the capacity.
const GAP_MIN_S: i64 = 10;
const GAP_MAX_S: i64 = 3600;
/// The forecast goes by this much of the past, and needs at least so much.
const BASIS_MAX_S: i64 = 7 * DAY_S;
const BASIS_MIN_S: i64 = 60;
/// A later end is not worth naming.
const FORECAST_MAX_S: f64 = (3650 * DAY_S) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = SpaceSample)]
pub struct Sample {
    at_s: i64,
    stored_bytes: u64,
    free_bytes: u64,
    capacity_bytes: u64,
}

impl Sample {
    fn now(&Health { stored_bytes, free_bytes, capacity_bytes, .. }: &Health) -> Self {
        Self { at_s: Timestamp::now().as_second(), stored_bytes, free_bytes, capacity_bytes }
    }
}

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct History(Vec<Sample>);

impl Record for History {
    const TABLE: &str = "space_history";
}

impl History {
    /// False if it is no news.
    fn add(&mut self, new: Sample) -> bool {
        if let Some(last) = self.0.last() {
            let has_changed =
                new.stored_bytes.abs_diff(last.stored_bytes) > new.capacity_bytes / 1000;
            if (new.at_s - last.at_s).abs() < if has_changed { GAP_MIN_S } else { GAP_MAX_S } {
                return false;
            }
        }
        // Those from the future were dated by a clock that was ahead.
        self.0.retain(|it| (new.at_s - KEPT_S..new.at_s).contains(&it.at_s));
        self.0.push(new);
        if self.0.len() > SAMPLES_MAX {
            let hole = |at: &usize| {
                let [before, own, after] = [at - 1, *at, at + 1].map(|it| self.0[it].at_s);
                (after - before) as f64 / (new.at_s - own) as f64
            };
            let least_missed = (1..SAMPLES_MAX).min_by(|a, b| hole(a).total_cmp(&hole(b)));
            self.0.remove(least_missed.expect("there are many"));
        }
        true
    }
}

/// Adds the present to the history if it is news, and returns that.
pub async fn note(catalog: &Catalog, health: &Health) -> Result<History, CatalogError> {
    let add = |tx: Txn| async move {
        let mut history = tx.get::<History>(KEY).await?.unwrap_or_default();
        if health.capacity_bytes > 0 && history.add(Sample::now(health)) {
            tx.put(KEY, &history);
        }
        Ok(history)
    };
    catalog.transact(add).await
}

#[derive(Clone, Serialize, ToSchema)]
#[schema(as = SpaceTrend)]
pub struct Trend {
    /// Oldest first. The last is the present.
    samples: Vec<Sample>,
    /// How long the free space lasts. Null if the site is not filling, or has too short a history.
    full_in_s: Option<f64>,
    /// How much of the past that goes by.
    basis_s: i64,
}

impl Trend {
    pub fn of(history: History, health: &Health) -> Self {
        Self::until(history, Sample::now(health))
    }

    /// The growth is the median of the slopes between every two samples, each counted by the time between
    /// them. So a node that was down for a while changes nothing, nor does the last hour's many samples.
    fn until(History(mut samples): History, now: Sample) -> Self {
        samples.retain(|it| it.at_s < now.at_s);
        samples.push(now);
        let recent = &samples[samples.partition_point(|it| it.at_s < now.at_s - BASIS_MAX_S)..];
        let mut slopes = Vec::new();
        for (index, from) in recent.iter().enumerate() {
            slopes.extend(recent[index + 1..].iter().map(|to| {
                let seconds = to.at_s - from.at_s;
                ((to.stored_bytes as f64 - from.stored_bytes as f64) / seconds as f64, seconds)
            }));
        }
        slopes.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut half = slopes.iter().map(|it| it.1).sum::<i64>() / 2;
        let median = slopes.iter().find(|(_, seconds)| {
            half -= seconds;
            half < 0
        });
        let basis_s = now.at_s - recent[0].at_s;
        let growth = median.map(|it| it.0).filter(|it| *it > 0. && basis_s >= BASIS_MIN_S);
        let full_in_s =
            growth.map(|it| now.free_bytes as f64 / it).filter(|it| *it < FORECAST_MAX_S);
        Self { samples, full_in_s, basis_s }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 10_000_000;

    fn sample(at_s: i64, stored_bytes: u64) -> Sample {
        Sample { at_s, stored_bytes, free_bytes: CAPACITY - stored_bytes, capacity_bytes: CAPACITY }
    }

    #[test]
    fn a_node_that_was_down_does_not_move_the_forecast() {
        let stored = |hour: i64| hour as u64 * if (40..50).contains(&hour) { 1800 } else { 3600 };
        let history = History(Vec::from_iter((0..100).map(|it| sample(it * 3600, stored(it)))));
        let trend = Trend::until(history, sample(360_000, 360_000));
        assert_eq!(trend.full_in_s, Some((CAPACITY - 360_000) as f64));
    }

    #[test]
    fn a_site_that_is_steady_or_new_has_no_forecast() {
        assert_eq!(Trend::until(History(vec![sample(0, 9)]), sample(999, 9)).full_in_s, None);
        assert_eq!(Trend::until(History(vec![sample(0, 0)]), sample(5, 999)).full_in_s, None);
        assert_eq!(Trend::until(History::default(), sample(5, 999)).full_in_s, None);
    }

    #[test]
    fn the_history_stays_small_and_keeps_both_its_ends() {
        let mut history = History::default();
        let last_s = 30 * DAY_S;
        for at_s in (0..=last_s).step_by(3600) {
            assert!(history.add(sample(at_s, 0)));
        }
        assert!(!history.add(sample(last_s + 600, 0)));
        assert!(history.add(sample(last_s + 600, CAPACITY / 2)));
        let times = Vec::from_iter(history.0.iter().map(|it| it.at_s));
        assert_eq!(
            (times.len(), times[0], times[SAMPLES_MAX - 3]),
            (SAMPLES_MAX, 0, last_s - 3600)
        );
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < DAY_S));
    }
}
