//! The last day's use of the link, kept in the catalog so that every API node can show it.
//!
//! Each link node adds what its own counters gained. Records form a ring of one for each minute of
//! the day, so nothing has to delete them. A gain whose write fails is dropped: this is a chart.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Catalog, CatalogError, Record};
use jiff::Timestamp;
use link::Class;
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;
use utoipa::{IntoParams, ToSchema};

const STEP_S: i64 = 10;
const MINUTES_KEPT: i64 = 24 * 60;
/// Less than this waits for the next step, so that an idle link's pings cause few writes.
const GAIN_BYTES_MIN: u64 = 256 << 10;

/// Bytes received, then bytes sent, each in the order of [`Class::ALL`].
type Counts = [[u64; 3]; 2];

#[derive(Default, Serialize, Deserialize)]
struct Minute {
    /// Since the Unix epoch.
    minute: i64,
    steps: [Counts; (60 / STEP_S) as usize],
}

impl Record for Minute {
    const TABLE: &'static str = "link_history";
}

#[derive(Serialize, ToSchema)]
pub struct LinkHistory {
    /// The server's clock, in seconds since the Unix epoch.
    now_s: i64,
    step_s: i64,
    /// Oldest first. Steps with no traffic are left out.
    steps: Vec<LinkStep>,
}

#[derive(Serialize, ToSchema)]
struct LinkStep {
    /// When the step began.
    at_s: i64,
    /// Of the classes demand, boot and bulk.
    received_bytes: [u64; 3],
    sent_bytes: [u64; 3],
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Stretch {
    /// How far back to go. A day is the most, and the default.
    last_s: Option<u32>,
    /// The length of a step, which is rounded up to a multiple of ten seconds.
    step_s: Option<u32>,
}

pub async fn read(catalog: &Catalog, stretch: Stretch) -> Result<LinkHistory, CatalogError> {
    let now_s = Timestamp::now().as_second();
    let step_s = (stretch.step_s.map_or(1, i64::from).max(1) + STEP_S - 1) / STEP_S * STEP_S;
    let since_s = stretch.last_s.map_or(0, |last_s| (now_s - i64::from(last_s)) / step_s * step_s);
    let mut sums = BTreeMap::<i64, Counts>::new();
    for (_, Minute { minute, steps }) in catalog.list::<Minute>("").await? {
        let is_recent = minute > now_s / 60 - MINUTES_KEPT;
        for (at_s, counts) in (minute * 60..).step_by(STEP_S as usize).zip(steps) {
            if is_recent && at_s >= since_s && counts != Counts::default() {
                let sum = sums.entry(at_s / step_s * step_s).or_default();
                *sum = combine(*sum, counts, u64::saturating_add);
            }
        }
    }
    let step = |(at_s, [received_bytes, sent_bytes]): (i64, Counts)| LinkStep {
        at_s,
        received_bytes,
        sent_bytes,
    };
    Ok(LinkHistory { now_s, step_s, steps: sums.into_iter().map(step).collect() })
}

/// Records this process's share, for ever.
pub async fn record(catalog: Catalog) {
    let mut ticks = tokio::time::interval(Duration::from_secs(STEP_S as u64));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut recorded = Counts::default();
    loop {
        ticks.tick().await;
        let counts = own_counts(&rpc::metrics::encode());
        let gain = combine(counts, recorded, u64::saturating_sub);
        if gain.as_flattened().iter().sum::<u64>() >= GAIN_BYTES_MIN {
            recorded = counts;
            if let Err(error) = add(&catalog, Timestamp::now().as_second() - STEP_S / 2, gain).await
            {
                tracing::debug!(%error, "a step of the link's history was not recorded");
            }
        }
    }
}

async fn add(catalog: &Catalog, at_s: i64, gain: Counts) -> Result<(), CatalogError> {
    let (minute, step) = (at_s / 60, (at_s % 60 / STEP_S) as usize);
    let key = &(minute % MINUTES_KEPT).to_string();
    let add = |tx: catalog::Txn| async move {
        let today = tx.get::<Minute>(key).await?.filter(|record| record.minute == minute);
        let mut record = today.unwrap_or(Minute { minute, ..Minute::default() });
        record.steps[step] = combine(record.steps[step], gain, u64::saturating_add);
        tx.put(key, &record);
        Ok(())
    };
    catalog.transact(add).await
}

/// The site's sum would not do: it drops while a node is slow to answer, and then seems to leap.
fn own_counts(metrics: &str) -> Counts {
    ["received", "sent"].map(|way| {
        Class::ALL.map(|class| {
            let name = format!("flockshift_link_{way}_bytes_total{{class=\"{}\"}} ", class.name());
            metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap_or(0)
        })
    })
}

fn combine(a: Counts, b: Counts, with: fn(u64, u64) -> u64) -> Counts {
    std::array::from_fn(|way| std::array::from_fn(|class| with(a[way][class], b[way][class])))
}
