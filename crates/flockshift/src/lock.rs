//! `lock`.

use flock::{LockRequest, Locked};
use jiff::Timestamp;

use crate::args::{self, Target};
use crate::moment::{self, Moment};
use crate::session::Session;

/// Keep a snapshot against every token, schedule and paired site. This cannot be undone
#[derive(clap::Args)]
pub struct Lock {
    #[arg(value_name = "SITE:FLOCK@SNAP", value_parser = args::snapshot)]
    target: Target,
    /// A date in UTC, a time with its zone, or a length of time from now
    #[arg(long, value_name = "TIME", value_parser = end)]
    until: End,
}

/// A length is sent as it is, so that a repeated command is the same request.
#[derive(Clone)]
struct End {
    until: Option<Timestamp>,
    for_s: Option<u64>,
}

fn end(text: &str) -> Result<End, &'static str> {
    match Moment::read(text) {
        Some(Moment::Away(length)) => {
            Ok(End { until: None, for_s: Some(length.as_secs_f64().ceil() as u64) })
        }
        _ => Ok(End { until: Some(moment::past(text)?), for_s: None }),
    }
}

impl Lock {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Self { target, until: End { until, for_s } } = self;
        let snapshot = target.snapshot().unwrap_or_default();
        let request = LockRequest { snapshot, until, for_s, request_id: None };
        let done: Locked = session.act(&target, "lock", &request).await?;
        session.print(&done, format!("{target} is locked until {:.0}.", done.locked_until))
    }
}
