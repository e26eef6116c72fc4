//! What an unpairing has ended and stranded, kept for a repeat of its request, which finds none of that.

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use super::Unpaired;
use crate::{Flocks, Result};

/// The last that had anything to say. Keyed by the other site.
#[derive(Serialize, Deserialize)]
struct Kept {
    request_id: String,
    report: Unpaired,
}

impl Record for Kept {
    const TABLE: &str = "unpair_report";
}

fn blank(site: &str) -> Unpaired {
    Unpaired { site: site.into(), ..Unpaired::default() }
}

async fn read(tx: &Txn, site: &str, request_id: Option<&str>) -> Result<Unpaired> {
    let kept = tx.get::<Kept>(site).await?.filter(|it| Some(&*it.request_id) == request_id);
    Ok(kept.map_or_else(|| blank(site), |it| it.report))
}

/// Adds to the request's report, and returns all of it.
pub async fn keep(tx: &Txn, request_id: Option<&str>, more: Unpaired) -> Result<Unpaired> {
    let mut report = read(tx, &more.site, request_id).await?;
    report.was_paired |= more.was_paired;
    for (all, more) in [(&mut report.jobs, more.jobs), (&mut report.unprotected, more.unprotected)]
    {
        all.extend(more);
        all.sort();
        all.dedup();
    }
    for flock in more.stranded {
        if !report.stranded.contains(&flock) {
            report.stranded.push(flock);
        }
    }
    if let Some(request_id) = request_id.filter(|_| report != blank(&report.site)) {
        tx.put(&report.site, &Kept { request_id: request_id.into(), report: report.clone() });
    }
    Ok(report)
}

impl Flocks {
    /// The report of a request that has been answered. It is blank if a later one has replaced it.
    #[rpc::boxed]
    pub async fn unpaired_by(&self, other: &Name, request_id: Option<&str>) -> Result<Unpaired> {
        self.transact(|tx| async move { read(&tx, other, request_id).await }).await
    }
}
