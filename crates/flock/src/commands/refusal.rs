//! Keeping a refused request from acting later.
//!
//! A client that gets no answer sends its request to another node, and the first node may still
//! run its copy at any time. So a refusal takes the place of the request's [`Receipt`], which every
//! command reads in the transaction by which it acts.

use catalog::Txn;
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::flocks::Once;
use crate::records::{Key, Receipt};
use crate::{Error, Flocks, Result};

/// The reply in a receipt that is for no request.
#[derive(Serialize, Deserialize)]
struct Refusal {
    error: Error,
    asked: Option<Timestamp>,
}

/// What a client says of its request, the same in every copy.
#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    pub project: &'a Name,
    pub flock: &'a Name,
    pub request_id: Option<&'a String>,
    /// By the client's clock. It is compared with that of a refused request of the same id, and with the site's clocks.
    pub asked: Option<Timestamp>,
}

impl Attempt<'_> {
    /// Follows the cause of a refusal that is being repeated, which may have gone since.
    pub const REFUSED_BEFORE: &'static str =
        "that was the first answer to this request id; to ask again, use a new request id";
}

enum Verdict {
    Refused(Error),
    /// A copy of the request has acted, or another request with its id.
    Acted,
    /// It was refused before, and the client has asked afresh since.
    Reopened,
}

impl Flocks {
    /// Runs a command. If that is refused, no copy of the request ever acts.
    pub async fn conclusively<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: Attempt<'_>,
        command: impl Fn() -> F,
    ) -> Result<T> {
        let once =
            Once::new("", &Key::new(attempt.project, attempt.flock), &(), attempt.request_id)?;
        crate::retention::lag::note(self, attempt.project, attempt.asked).await?;
        let Some(key) = &once.key else {
            return Box::pin(command()).await;
        };
        loop {
            let error = match Box::pin(command()).await {
                Err(error) if !error.is_transient() => error,
                done => return done,
            };
            let refusing = |tx: Txn| {
                once.forget_cut(&tx);
                refuse(tx, key, &error, attempt.asked)
            };
            match self.transact(refusing).await? {
                Verdict::Refused(error) => return Err(error),
                // A repeat does nothing, and gives the answer of the copy that acted.
                Verdict::Acted => return Box::pin(command()).await,
                Verdict::Reopened => {}
            }
        }
    }
}

async fn refuse(tx: Txn, key: &str, error: &Error, asked: Option<Timestamp>) -> Result<Verdict> {
    let Some(Receipt { request, reply, .. }) = tx.get(key).await? else {
        let reply = serde_json::json!(Refusal { error: error.clone(), asked });
        tx.put(key, &Receipt { request: serde_json::Value::Null, reply, at: Timestamp::now() });
        return Ok(Verdict::Refused(error.clone()));
    };
    match serde_json::from_value::<Refusal>(reply).ok().filter(|_| request.is_null()) {
        None => Ok(Verdict::Acted),
        Some(earlier) if asked > earlier.asked => {
            tx.delete::<Receipt>(key);
            Ok(Verdict::Reopened)
        }
        Some(earlier) => Ok(Verdict::Refused(earlier.error.and(Attempt::REFUSED_BEFORE))),
    }
}
