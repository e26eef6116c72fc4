//! `lock`.

use flock::{LockRequest, Locked};
use jiff::Timestamp;

use crate::args::{self, Target};
use crate::session::Session;

/// Keep a snapshot against every token, schedule and paired site. This cannot be undone
#[derive(clap::Args)]
pub struct Lock {
    #[arg(value_name = "SITE:FLOCK@SNAP", value_parser = args::snapshot)]
    target: Target,
    /// A date in UTC, a time with its zone, or a length of time from now
    #[arg(long, value_name = "TIME", value_parser = end)]
    until: Timestamp,
}

fn end(text: &str) -> Result<Timestamp, &'static str> {
    args::duration(text).map(|length| Timestamp::now() + length).or_else(|_| args::past_time(text))
}

impl Lock {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, until } = self;
        let snapshot = target.snapshot().unwrap_or_default();
        let request = LockRequest { snapshot, until, request_id: None };
        let done: Locked = session.act(&target, "lock", &request).await?;
        session.print(&done, format!("{target} is locked until {:.0}.", done.locked_until))
    }
}
