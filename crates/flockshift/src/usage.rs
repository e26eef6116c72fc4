//! `usage`.

use std::io::Write;

use flock::{Month, ProjectUsage, UsageReport};
use format::Name;

use crate::args;
use crate::session::{self, Session};
use crate::text::{bytes, or_dash, table};

/// Say what each project has used in a month
#[derive(clap::Args)]
pub struct Usage {
    #[arg(value_parser = args::site)]
    site: Name,
    /// In UTC [default: the present one]
    #[arg(long, value_name = "YYYY-MM")]
    month: Option<Month>,
    /// Print CSV, for a spreadsheet
    #[arg(long)]
    csv: bool,
}

impl Usage {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let misuse = session::Usage("give either --csv or --json".into());
        anyhow::ensure!(!(self.csv && session.json()), misuse);
        let query = self.month.map(|month| format!("?month={month}")).unwrap_or_default();
        let client = session.client(&self.site)?;
        let report: UsageReport = client.get(&format!("/v1/usage{query}")).await?;
        if self.csv {
            return Ok(std::io::stdout().write_all(report.csv().as_bytes())?);
        }
        let row = |it: &ProjectUsage| {
            [
                it.project.clone(),
                format!("{:.2}", it.cpu_hours),
                format!("{:.2}", it.memory_gib_hours),
                format!("{:.2}", it.disk_gib_hours),
                format!("{:.2}", it.snapshot_gib_hours),
                or_dash(it.link_sent_bytes.map(bytes)),
                or_dash(it.link_received_bytes.map(bytes)),
            ]
        };
        let heads = [
            "PROJECT",
            "CPU H",
            "MEMORY GIB H",
            "DISK GIB H",
            "SNAPSHOT GIB H",
            "SENT",
            "RECEIVED",
        ];
        let rows = table(heads, report.projects.iter().map(row));
        session.print(&report, format!("Site {} in {}:\n{rows}", report.site, report.month))
    }
}
