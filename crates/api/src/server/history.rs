//! The last day's use of the link, kept in the catalog so that every API node can show it.
//!
//! Each link node adds what its own counters gained. Records form a ring of one for each minute of
//! the day, so nothing has to delete them. A gain whose write fails is dropped: this is a chart.

use std::time::Duration;

use catalog::{Catalog, CatalogError, Record};
use jiff::Timestamp;
use link::Class;
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;
use utoipa::ToSchema;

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

pub async fn read(catalog: &Catalog) -> Result<LinkHistory, CatalogError> {
    let now_s = Timestamp::now().as_second();
    let mut steps = Vec::new();
    for (_, Minute { minute, steps: counts }) in catalog.list::<Minute>("").await? {
        let is_recent = minute > now_s / 60 - MINUTES_KEPT;
        let busy =
            (0..).zip(counts).filter(|(_, counts)| is_recent && *counts != Counts::default());
        steps.extend(busy.map(|(step, [received_bytes, sent_bytes])| LinkStep {
            at_s: minute * 60 + step * STEP_S,
            received_bytes,
            sent_bytes,
        }));
    }
    steps.sort_unstable_by_key(|step| step.at_s);
    Ok(LinkHistory { now_s, step_s: STEP_S, steps })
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
