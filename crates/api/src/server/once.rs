//! Request ids for changes to the site itself.
//!
//! Each such change sets a state, so doing it twice in a row is harmless. The record keeps a later
//! repeat from undoing what someone else has set since, and a late copy of a refused request from
//! acting.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use catalog::{CatalogError, Record, Txn};
use flock::Attempt;
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::Api;
use super::extract::Reply;
use crate::{Code, Empty, Problem};

const REMEMBERED_FOR: SignedDuration = SignedDuration::from_hours(7 * 24);

tokio::task_local! {
    /// See [`Attempt::asked`].
    static ASKED: Option<Timestamp>;
}

pub async fn note_time(request: Request, next: Next) -> Response {
    let header = request.headers().get(crate::ASKED);
    let asked = header.and_then(|time| time.to_str().ok()?.parse().ok());
    ASKED.scope(asked, next.run(request)).await
}

/// A change to a flock, which [`flock::Flocks::conclusively`] runs.
pub fn attempt<'a>(
    project: &'a Name,
    flock: &'a Name,
    request_id: Option<&'a String>,
) -> Attempt<'a> {
    Attempt { project, flock, request_id, asked: ASKED.get() }
}

#[derive(Serialize, Deserialize)]
struct Done {
    at: Timestamp,
}

impl Record for Done {
    const TABLE: &'static str = "api_request";
}

#[derive(Serialize, Deserialize)]
struct Refused {
    at: Timestamp,
    asked: Option<Timestamp>,
    problem: Problem,
}

impl Record for Refused {
    const TABLE: &'static str = "api_refusal";
}

/// Runs `change` unless `what` has been done or refused under `request_id` before.
pub async fn once(
    api: &Api,
    request_id: Option<&str>,
    what: impl Serialize,
    change: impl Future<Output = Result<(), Problem>>,
) -> Reply<Empty> {
    let Some(id) = request_id else { return change.await.map(|()| Empty {}.into()) };
    let key = &blake3::hash(&crate::to_postcard(&(id, what))).to_hex();
    let (catalog, asked) = (api.site.catalog(), ASKED.get());
    match tokio::try_join!(catalog.get::<Done>(key), catalog.get::<Refused>(key))? {
        (Some(_), _) => return Ok(Empty {}.into()),
        (None, Some(Refused { asked: then, problem, .. })) if asked <= then => {
            return Err(problem
                .code
                .because(format!("{problem} (to ask again, use a new request id)")));
        }
        (None, _) => {}
    }
    let outcome = &match change.await {
        Err(problem) if problem.code == Code::Unavailable => return Err(problem),
        outcome => outcome,
    };
    let (at, (done, refused)) = (Timestamp::now(), &catalog.snapshot2::<Done, Refused>().await?);
    let is_old = |then: Timestamp| then + REMEMBERED_FOR < at;
    let record = |tx: Txn| async move {
        done.iter().filter(|old| is_old(old.1.at)).for_each(|old| tx.delete::<Done>(&old.0));
        refused.iter().filter(|old| is_old(old.1.at)).for_each(|old| tx.delete::<Refused>(&old.0));
        match outcome {
            // Another copy of the request may be why this one was refused.
            Err(problem) if tx.get::<Done>(key).await?.is_none() => {
                let asked = asked.max(tx.get::<Refused>(key).await?.and_then(|later| later.asked));
                tx.put(key, &Refused { at, asked, problem: problem.clone() });
                return Ok(Err(problem.clone()));
            }
            _ => tx.put(key, &Done { at }),
        }
        Ok::<_, CatalogError>(Ok(Empty {}.into()))
    };
    catalog.transact(record).await?
}
