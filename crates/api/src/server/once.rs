//! Request ids for changes to the site itself.
//!
//! Each such change sets a state, so doing it twice in a row is harmless. The record keeps a later
//! repeat from undoing what someone else has set since.

use axum::http::HeaderMap;
use catalog::{CatalogError, Record};
use flock::Attempt;
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::Api;
use super::extract::Reply;
use crate::{Empty, Problem};

const REMEMBERED_FOR: SignedDuration = SignedDuration::from_hours(7 * 24);

/// A change to a flock, which [`flock::Flocks::conclusively`] runs.
pub fn attempt<'a>(
    project: &'a Name,
    flock: &'a Name,
    request_id: Option<&'a String>,
    headers: &HeaderMap,
) -> Attempt<'a> {
    let asked = headers.get(crate::ASKED).and_then(|time| time.to_str().ok()?.parse().ok());
    Attempt { project, flock, request_id, asked }
}

#[derive(Serialize, Deserialize)]
struct Done {
    at: Timestamp,
}

impl Record for Done {
    const TABLE: &'static str = "api_request";
}

/// Runs `change` unless `what` has been done under `request_id` before.
pub async fn once(
    api: &Api,
    request_id: Option<&str>,
    what: impl Serialize,
    change: impl Future<Output = Result<(), Problem>>,
) -> Reply<Empty> {
    let Some(id) = request_id else { return change.await.map(|()| Empty {}.into()) };
    let key = &blake3::hash(&crate::to_postcard(&(id, what))).to_hex();
    let catalog = api.site.catalog();
    if catalog.get::<Done>(key).await?.is_none() {
        change.await?;
        let (at, earlier) = (Timestamp::now(), &catalog.list::<Done>("").await?);
        let record = catalog.transact(|tx| async move {
            let old = earlier.iter().filter(|(_, done)| done.at + REMEMBERED_FOR < at);
            old.for_each(|(key, _)| tx.delete::<Done>(key));
            tx.put(key, &Done { at });
            Ok::<_, CatalogError>(())
        });
        record.await?;
    }
    Ok(Empty {}.into())
}
