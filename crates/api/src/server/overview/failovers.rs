//! Whether a failover from each paired site would work now, by the dry run that the command line makes.

use std::sync::Arc;

use flock::{FailoverRequest, PlanCommand};
use jiff::Timestamp;
use link::PairedSite;
use serde::Serialize;
use utoipa::ToSchema;

use super::shorten::shorten;
use crate::server::Api;

const PROBLEMS_MAX: usize = 5;

#[derive(Clone, Serialize, ToSchema)]
#[schema(as = FailoverOutlook)]
pub struct Failover {
    /// The site that would be lost.
    from: String,
    #[schema(value_type = String, format = DateTime)]
    checked: Timestamp,
    /// Null if the dry run itself failed, for the cause in `problems`.
    ready: Option<bool>,
    flocks: usize,
    would_fail: usize,
    /// The age of the oldest copy that would be promoted.
    age_s_max: Option<f64>,
    /// The first few.
    problems: Vec<String>,
    problem_count: usize,
}

pub async fn check(api: &Api) -> Arc<Vec<Failover>> {
    let mut all = Vec::new();
    for (from, _) in api.site.catalog().list::<PairedSite>("").await.unwrap_or_default() {
        let request = FailoverRequest { from: from.clone(), ..FailoverRequest::default() };
        let trial = api.flocks.try_command(None, &PlanCommand::Failover(request), false).await;
        let (ready, flocks, problems) = match trial {
            Ok(trial) => (Some(trial.ready), trial.flocks, trial.problems),
            Err(error) => (None, Vec::new(), vec![error.to_string()]),
        };
        all.push(Failover {
            from,
            checked: Timestamp::now(),
            ready,
            flocks: flocks.len(),
            would_fail: flocks.iter().filter(|it| it.error.is_some()).count(),
            age_s_max: flocks.iter().filter_map(|it| it.age_s).reduce(f64::max),
            problems: problems.iter().take(PROBLEMS_MAX).map(|it| shorten(it)).collect(),
            problem_count: problems.len(),
        });
    }
    Arc::new(all)
}
