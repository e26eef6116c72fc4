//! Searching the audit log.

use std::num::NonZeroUsize;

use api::{AuditEntry, AuditLog, AuditSearch};
use format::Name;
use jiff::Timestamp;

use crate::args;
use crate::session::Session;
use crate::text::{or_dash, table};

/// Search the record of who changed what
#[derive(clap::Args)]
pub struct Audit {
    #[arg(value_parser = args::site)]
    site: Name,
    /// Only entries that have all these words, such as a flock, an action or `forbidden`
    #[arg(value_name = "WORD")]
    words: Vec<String>,
    /// Only what this credential asked for
    #[arg(long, value_name = "NAME")]
    credential: Option<String>,
    /// Only as far back as this, such as 12h or 2027-01-31
    #[arg(long, value_name = "TIME", value_parser = crate::moment::past)]
    since: Option<Timestamp>,
    /// How many of the latest to show
    #[arg(long, value_name = "N", default_value = "100")]
    limit: NonZeroUsize,
}

impl Audit {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let search = AuditSearch {
            text: Some(self.words.join(" ")),
            credential: self.credential,
            since: self.since,
            limit: Some(self.limit),
            before: None,
        };
        let route = format!("/v1/audit?{}", serde_urlencoded::to_string(search)?);
        let log: AuditLog = session.client(&self.site)?.get(&route).await?;
        let row = |entry: &AuditEntry| {
            let owner = entry.credential_project.iter().map(|project| format!("{project}/"));
            [
                format!("{:.0}", entry.at),
                owner.collect::<String>() + &entry.credential,
                entry.address.clone(),
                or_dash(entry.project.as_ref()),
                entry.outcome.clone().unwrap_or("unknown".into()),
                format!("{} {}", entry.path.trim_start_matches("/v1/"), entry.details),
            ]
        };
        let heads = ["TIME", "CREDENTIAL", "FROM", "PROJECT", "OUTCOME", "REQUEST"];
        let more =
            if log.next.is_some() { "Earlier entries match too; raise --limit." } else { "" };
        session.print(&log, table(heads, log.entries.iter().map(row)) + more)
    }
}
