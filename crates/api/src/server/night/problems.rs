//! Since when each of a site's problems has stood. The catalog keeps that, so every node agrees.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{CatalogError, Record, Role, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Status;
use crate::server::{Api, status};

/// A problem that nobody asks about is dated at most this late.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const KEY: &str = "site";

#[derive(Serialize, ToSchema)]
pub struct StandingProblem {
    text: String,
    #[schema(value_type = String, format = DateTime)]
    since: Timestamp,
}

/// By [`identity`].
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct FirstSeen(BTreeMap<String, Timestamp>);

impl Record for FirstSeen {
    const TABLE: &str = "problems_since";
}

/// A problem's text without what may change while it stands: figures, and a stalled job's last error.
fn identity(text: &str) -> String {
    let text = text.split_once("is stalled: ").map_or(text, |(problem, _)| problem);
    let is_figure = |word: &&str| word.starts_with(|first: char| first.is_ascii_digit());
    Vec::from_iter(text.split(' ').filter(|word| !is_figure(word))).join(" ")
}

/// Dates the problems in `status`, and forgets those that have gone.
pub async fn date(api: &Api, status: &Status) -> Result<Vec<StandingProblem>, CatalogError> {
    let texts = &Vec::from_iter(status.health.problems.iter().chain(&status.collection.error));
    let date = |tx: Txn| async move {
        let (known, now) = (tx.get::<FirstSeen>(KEY).await?.unwrap_or_default(), Timestamp::now());
        let since = |text: &str| known.0.get(&identity(text)).copied().unwrap_or(now);
        let present = FirstSeen(texts.iter().map(|text| (identity(text), since(text))).collect());
        if present != known {
            tx.put(KEY, &present);
        }
        Ok(texts
            .iter()
            .map(|&text| StandingProblem { text: text.clone(), since: since(text) })
            .collect())
    };
    api.site.catalog().transact(date).await
}

/// Keeps the dates right while no page is open. One link node does it.
pub(in crate::server) async fn watch(api: Api) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let members = api.site.catalog().members().borrow().clone();
        let first = members.up_with_role(Role::Link).map(|node| &node.name).min();
        if first == Some(api.flocks.node())
            && let Ok(status) = status::status(&api).await
        {
            _ = date(&api, &status).await;
        }
    }
}
