//! The routes behind the web page. Each cuts a small reply from a [survey](survey) that the link node
//! renews while anyone is looking, so no call waits for the storage nodes or the link.

mod cache;
mod failovers;
mod flocks;
mod jobs;
mod nodes;
mod pace;
mod plans;
mod shorten;
mod slice;
pub mod space;
mod summary;
mod survey;

use std::sync::Arc;

use catalog::Priority;
use format::Name;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::cache::{Cache, Rest};
use self::failovers::Failover;
use self::survey::Survey;
use super::Api;
use super::auth::Caller;
use crate::{Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(summary::overview))
        .routes(routes!(flocks::overview_flocks))
        .routes(routes!(flocks::overview_flock))
        .routes(routes!(flocks::overview_ages))
        .routes(routes!(jobs::overview_jobs))
        .routes(routes!(plans::overview_plans))
        .routes(routes!(plans::overview_plan))
        .routes(routes!(nodes::overview_nodes))
}

#[derive(Default)]
pub struct Caches {
    survey: Cache<Result<Arc<Survey>, Problem>>,
    failovers: Cache<Arc<Vec<Failover>>>,
}

impl Caches {
    /// Whether the latest survey is of a catalog that [too few nodes vouch for](super::stale).
    pub fn is_unvouched(&self) -> bool {
        self.survey.latest().and_then(Result::ok).is_some_and(|it| !it.is_vouched_for)
    }
}

pub async fn keep(api: Api) {
    let (api, Caches { survey, failovers }) = (&api, &api.overview);
    let take = |before: Option<Result<Arc<Survey>, Problem>>| async move {
        Box::pin(Survey::take(api, before.and_then(Result::ok))).await.map(Arc::new)
    };
    let check = |_| Priority::Background.run(Box::pin(failovers::check(api)));
    tokio::join!(
        survey.keep(Rest { times_work: 2, min_s: 1, max_s: 3 }, take),
        failovers.keep(Rest { times_work: 10, min_s: 3, max_s: 60 }, check),
    );
}

/// The part of the latest survey that one caller may see.
struct Sight {
    survey: Arc<Survey>,
    /// `None` is the whole site.
    project: Option<Name>,
}

impl Sight {
    async fn of(api: &Api, caller: &Caller) -> Result<Self, Problem> {
        let project = caller.projects(Role::ReadOnly)?.cloned();
        Ok(Self { survey: api.overview.survey.get().await?, project })
    }

    fn covers(&self, project: &str) -> bool {
        self.project.as_ref().is_none_or(|own| own.as_str() == project)
    }
}
