//! `usage`: a month's sums, with what the meter has yet to take in.

use std::collections::BTreeMap;

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::sums::{Accrued, Sums};
use super::{Meter, Month, Unread, crossed, link_bytes};
use crate::Result;

/// What one project used at one site in one month.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProjectUsage {
    pub project: String,
    /// Of VMs while they were launched.
    pub cpu_hours: f64,
    pub memory_gib_hours: f64,
    /// Of the sizes of the disks that lived here, running or not.
    pub disk_gib_hours: f64,
    /// Each snapshot counts with all its bytes that are not zero, whatever it shares.
    pub snapshot_gib_hours: f64,
    /// The most that its snapshots came to at once, counted in that way.
    pub snapshot_bytes: u64,
    /// By its copies and moves. `null` for a credential that is limited to a project.
    pub link_sent_bytes: Option<u64>,
    pub link_received_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    pub site: String,
    /// In UTC.
    pub month: String,
    /// By name. A project that used nothing is left out.
    pub projects: Vec<ProjectUsage>,
}

impl Meter<'_> {
    /// For one project, or for each.
    #[rpc::boxed]
    pub async fn report(&self, month: Month, only: Option<&Name>) -> Result<UsageReport> {
        let prefix = &prefix(only);
        tokio::join!(
            link_bytes::refresh(self.0, month),
            super::sizes::count_newest(self.0, prefix)
        );
        self.report_at(month, only, Some(Timestamp::now())).await
    }

    /// The present month, with its hours as of the last reading. It reads no flock.
    #[rpc::boxed]
    pub async fn glance(&self) -> Result<UsageReport> {
        self.report_at(Month::of(Timestamp::now()), None, None).await
    }

    pub(super) async fn report_at(
        &self,
        month: Month,
        only: Option<&Name>,
        now: Option<Timestamp>,
    ) -> Result<UsageReport> {
        let prefix = &prefix(only);
        let read = |tx: Txn| async move {
            let mut all = Unread::find(self.0, &tx, prefix, now).await?.accrued;
            let stored = format!("{month}/{}", only.map_or("", Name::as_str));
            for (key, sums) in tx.list::<Sums>(&stored).await? {
                all.add(&Name::new(key.rsplit('/').next().unwrap_or_default())?, month, sums);
            }
            link_bytes::add(&tx, month, &mut all).await.map(|()| all)
        };
        let mut after = self.0.board.jobs().await?;
        let (mut all, jobs): (Accrued, _) = loop {
            let all = self.0.transact(read).await?;
            let before = std::mem::replace(&mut after, self.0.board.jobs().await?);
            // A job that was pruned meanwhile may or may not be among the events.
            if before.all.keys().all(|id| after.all.contains_key(id)) {
                break (all, before);
            }
        };
        for job in jobs.all.values().filter(|job| job.task.partner().is_some()) {
            all.cross(&job.flock.project, job.created, crossed(job, &jobs.progress(job)));
        }
        let is_wanted =
            |(of, name): &(Month, Name)| *of == month && only.is_none_or(|it| it == name);
        let wanted = BTreeMap::from_iter(all.0.into_iter().filter(|(key, _)| is_wanted(key)));
        let row = |((_, project), sums): ((Month, Name), Sums)| ProjectUsage {
            project: project.to_string(),
            cpu_hours: sums.cpu_hours,
            memory_gib_hours: sums.memory_gib_hours,
            disk_gib_hours: sums.disk_gib_hours,
            snapshot_gib_hours: sums.snapshot_gib_hours,
            snapshot_bytes: sums.snapshot_bytes,
            link_sent_bytes: Some(sums.link.sent),
            link_received_bytes: Some(sums.link.received),
        };
        let projects = wanted.into_iter().map(row).collect();
        Ok(UsageReport { site: self.0.name.to_string(), month: month.to_string(), projects })
    }
}

fn prefix(only: Option<&Name>) -> String {
    only.map(|project| format!("{project}/")).unwrap_or_default()
}

impl UsageReport {
    /// Link bytes show how much of a project's data the other site held already, perhaps for another project.
    pub fn hide_link_bytes(&mut self) {
        self.projects
            .iter_mut()
            .for_each(|it| (it.link_sent_bytes, it.link_received_bytes) = (None, None));
        self.projects.retain(|it| it.disk_gib_hours + it.snapshot_gib_hours + it.cpu_hours > 0.0);
    }

    pub fn csv(&self) -> String {
        let mut text = String::from(
            "site,month,project,cpu_hours,memory_gib_hours,disk_gib_hours,snapshot_gib_hours,\
             snapshot_bytes,link_sent_bytes,link_received_bytes\r\n",
        );
        for it in &self.projects {
            let hours =
                [it.cpu_hours, it.memory_gib_hours, it.disk_gib_hours, it.snapshot_gib_hours];
            let bytes = [Some(it.snapshot_bytes), it.link_sent_bytes, it.link_received_bytes];
            let cells = [as_text(&self.site), self.month.clone(), as_text(&it.project)]
                .into_iter()
                .chain(hours.map(|hours| format!("{hours:.6}")))
                .chain(bytes.map(|bytes| bytes.map(|it| it.to_string()).unwrap_or_default()));
            text += &(Vec::from_iter(cells).join(",") + "\r\n");
        }
        // Without the mark, Excel would not read it as UTF-8.
        if text.is_ascii() { text } else { format!("\u{feff}{text}") }
    }
}

/// Puts an apostrophe, which no name holds, before one that a spreadsheet may take for a number, a date
/// or a truth value. No name holds a comma or a quote, or begins as a formula does.
fn as_text(name: &str) -> String {
    const MONTHS: [&str; 12] = [
        "january",
        "february",
        "march",
        "april",
        "may",
        "june",
        "july",
        "august",
        "september",
        "october",
        "november",
        "december",
    ];
    let lower = name.to_lowercase();
    let word = lower.trim_end_matches(|it: char| !it.is_alphabetic());
    let is_date = word.len() >= 3 && word != lower && MONTHS.iter().any(|it| it.starts_with(word));
    let is_value =
        name.starts_with(char::is_numeric) || ["true", "false"].contains(&lower.as_str());
    if is_date || is_value { format!("'{name}") } else { name.into() }
}

#[cfg(test)]
mod tests {
    use super::as_text;

    #[test]
    fn only_names_that_a_spreadsheet_would_change_are_marked() {
        for name in ["007", "1e5", "2027-01", "TRUE", "sept2", "Mar-1", "jan-5-2027"] {
            assert_eq!(as_text(name), format!("'{name}"));
        }
        for name in ["acme", "march", "market-1", "web2", "商店"] {
            assert_eq!(as_text(name), name);
        }
    }
}
