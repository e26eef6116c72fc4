//! What other sites' schedules have made this site delete, for its audit log.
//!
//! A record is written with the deletion. It sums up one version of one flock's schedule on one day, so
//! routine pruning takes little room, and a changed rule stands out.

use std::cmp::Reverse;

use catalog::{Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::records::{Entry, Flock, Key, Plan};
use crate::retention::Keep;
use crate::{Flocks, Result};

const DAY_S: i64 = 24 * 3600;
/// Beyond this many the oldest go, unless they are too young.
const RECORDS_MAX: usize = 20_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartnerDeletion {
    /// Of the latest deletion. Before 0.9.0, of the first.
    pub at: Timestamp,
    /// Of the first, if there have been several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<Timestamp>,
    pub site: Name,
    pub flock: Key,
    pub keep: Keep,
    pub count: u64,
    pub first: Name,
    pub last: Name,
}

impl Record for PartnerDeletion {
    const TABLE: &str = "audit_partner";
}

/// Records that `plan` has `removed` snapshots at site `me`, unless that is the home and set it itself.
pub async fn note(
    tx: &Txn,
    me: &Name,
    flock: &Flock,
    plan: &Plan,
    removed: &[Entry],
) -> Result<()> {
    let (term, changes) = &plan.version;
    let site = [&term.home, &flock.standing.term.home].into_iter().find(|site| *site != me);
    let (Some(site), Some(rule), Some(first), Some(last)) =
        (site, &plan.rule, removed.first(), removed.last())
    else {
        return Ok(());
    };
    let at = Timestamp::now();
    let version = serde_json::json!([site, flock.lineage, term, changes, rule.keep]).to_string();
    let version = xxhash_rust::xxh3::xxh3_64(version.as_bytes());
    let key = format!("{}/{}/{version:016x}", flock.key.path(), at.as_second() / DAY_S);
    let mut record = PartnerDeletion {
        at,
        began: None,
        site: site.clone(),
        flock: flock.key.clone(),
        keep: rule.keep,
        count: removed.len() as u64,
        first: first.label.name.clone(),
        last: last.label.name.clone(),
    };
    if let Some(known) = tx.get::<PartnerDeletion>(&key).await? {
        record.began = known.began.or(Some(known.at));
        record.at = at.max(known.at);
        record.count += known.count;
        record.first = known.first;
    }
    tx.put(&key, &record);
    Ok(())
}

/// The keys of the records to drop.
pub async fn surplus(flocks: &Flocks, now: Timestamp, keep: SignedDuration) -> Result<Vec<String>> {
    let mut all = flocks.catalog().list::<PartnerDeletion>("").await?;
    all.sort_by_key(|(_, it)| Reverse(it.at));
    let old = all.into_iter().skip(RECORDS_MAX).filter(|(_, it)| now.duration_since(it.at) > keep);
    Ok(old.map(|(key, _)| key).collect())
}
