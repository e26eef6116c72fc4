//! `rm` and `prune`.

use anyhow::ensure;
use api::Empty;
use flock::{Keep, PruneRequest, RemoveRequest, Removed};

use crate::args::{self, Target};
use crate::protect::Rules;
use crate::session::{Session, Usage, confirm};

/// Delete a snapshot, or a stopped flock with all its snapshots
#[derive(clap::Args)]
pub struct Rm {
    #[arg(value_name = "SITE:FLOCK[@SNAP]", value_parser = args::target)]
    target: Target,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
    /// Only end the flock's open imports, such as one whose client was killed
    #[arg(long)]
    imports: bool,
}

impl Rm {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, yes, imports } = self;
        if imports {
            let misuse = "--imports takes a whole flock, so leave out @SNAPSHOT";
            ensure!(target.snapshot.is_none(), Usage(misuse.into()));
            let done: Empty = session.act(&target, "abort-imports", &Empty {}).await?;
            return session.print(&done, format!("No import of {target} is open any more."));
        }
        if !yes {
            let all = if target.snapshot.is_none() { " with all its snapshots" } else { "" };
            confirm(&format!("{target}{all}"))?;
        }
        let request = RemoveRequest { snapshot: target.snapshot(), request_id: None };
        let done: Removed = session.act(&target, "remove", &request).await?;
        session.print(&done, format!("Deleted {target}."))
    }
}

/// Delete the snapshots that no rule keeps
#[derive(clap::Args)]
#[command(mut_group("Rules", |rules| rules.required(true)))]
pub struct Prune {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    #[command(flatten)]
    rules: Rules,
    /// Only say what would go
    #[arg(long)]
    dry_run: bool,
    /// Accepted as with `rm`. Pruning never asks
    #[arg(long, short, hide = true)]
    yes: bool,
}

impl Prune {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Keep { last, daily, weekly, minutely, hourly, monthly, within_s } =
            self.rules.change().unwrap_or_default().applied_to(Keep::NONE);
        let request = PruneRequest {
            keep_last: last,
            keep_daily: daily,
            keep_weekly: (weekly > 0).then_some(weekly),
            keep_minutely: (minutely > 0).then_some(minutely),
            keep_hourly: (hourly > 0).then_some(hourly),
            keep_monthly: (monthly > 0).then_some(monthly),
            keep_within_s: (within_s > 0).then_some(within_s),
            dry_run: self.dry_run,
            request_id: None,
        };
        let done: Removed = session.act(&self.target, "prune", &request).await?;
        let verb = if self.dry_run { "Would delete" } else { "Deleted" };
        let lines: String = done.removed.iter().map(|name| format!("{verb} @{name}\n")).collect();
        session.print(&done, format!("{lines}Snapshots kept: {}", done.kept.len()))
    }
}
