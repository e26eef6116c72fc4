//! Since when each of a site's problems has stood. The catalog keeps that, so every node agrees.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CatalogError, Record, Role, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use site::Trouble;
use utoipa::ToSchema;

use crate::Status;
use crate::server::overview::space;
use crate::server::{Api, status};

/// A problem that nobody asks about is dated at most this late.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const KEY: &str = "site";

#[derive(Serialize, ToSchema)]
pub struct StandingProblem {
    pub text: String,
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    /// The first part of its [`Trouble::identity`].
    #[serde(skip)]
    pub kind: String,
}

impl StandingProblem {
    pub fn new(trouble: &Trouble, since: Timestamp) -> Self {
        let kind = trouble.identity.split('/').next().unwrap_or_default().into();
        Self { text: trouble.text.clone(), since, kind }
    }
}

/// By [`Trouble::identity`].
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct FirstSeen(BTreeMap<String, Timestamp>);

impl Record for FirstSeen {
    const TABLE: &str = "problems_since";
}

/// Dates the problems in `status`, and forgets those that have gone.
pub async fn date(api: &Api, status: &Status) -> Result<Vec<StandingProblem>, CatalogError> {
    let collection = status.collection.error.as_ref().map(|it| Trouble::new("collection", it));
    let all = &Vec::from_iter(status.health.problems.iter().chain(&collection));
    let date = |tx: Txn| async move {
        let (known, now) = (tx.get::<FirstSeen>(KEY).await?.unwrap_or_default(), Timestamp::now());
        let since = |it: &Trouble| known.0.get(&it.identity).copied().unwrap_or(now);
        let present = FirstSeen(all.iter().map(|it| (it.identity.clone(), since(it))).collect());
        if present != known {
            tx.put(KEY, &present);
        }
        Ok(all.iter().map(|it| StandingProblem::new(it, since(it))).collect())
    };
    api.site.catalog().transact(date).await
}

/// Keeps the dates right, and the history of space whole, while no page is open. One link node does it.
pub(in crate::server) async fn watch(api: Api) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let members = api.site.catalog().members().borrow().clone();
        let first = members.up_with_role(Role::Link).map(|node| &node.name).min();
        if first == Some(api.flocks.node())
            && let Ok(status) = status::status(&api).await
        {
            _ = date(&api, &status).await;
            _ = space::note(api.site.catalog(), &status.health).await;
        }
    }
}
