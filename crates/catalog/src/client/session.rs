//! Numbering a client's transactions, so that each is applied once however often it is sent.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::route::Route;
use super::window::apart;
use crate::CatalogError;
use crate::protocol::{Commit, Origin, Outcome, Submit, Turn};

#[derive(Default)]
pub struct Session {
    client: Option<u64>,
    last: u64,
    /// The transactions whose fate this client still wants to know.
    open: BTreeSet<u64>,
}

/// A transaction's number, until it is settled.
struct Open<'a>(&'a Route, Origin);

impl<'a> Open<'a> {
    fn next(route: &'a Route) -> Self {
        let Session { client, last, open } = &mut *route.session.lock();
        let client = *client.get_or_insert_with(|| route.random());
        *last += 1;
        let first_open = *open.first().unwrap_or(last);
        open.insert(*last);
        Self(route, Origin { client, number: *last, first_open })
    }
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.session.lock().open.remove(&self.1.number);
    }
}

/// Sends copies until one is answered. Returns a revision that holds the writes, if they applied.
pub async fn submit(
    route: Arc<Route>,
    turn: Turn,
    mut commit: Commit,
    needs_copy: bool,
) -> Result<Option<u64>, CatalogError> {
    apart(async move {
        let mut visit = route.visit(turn, commit.cost()).await?;
        let open = (!commit.writes.is_empty()).then(|| Open::next(&route));
        commit.origin = open.as_ref().map(|open| open.1);
        let request = Submit { turn, commit, needs_copy };
        loop {
            let (outcome, revision) = match visit.send(&request).await {
                Ok(Some(answer)) => answer,
                Ok(None) => {
                    visit.unanswered = true;
                    continue;
                }
                Err(_) if visit.unanswered => return Err(CatalogError::Unknown),
                Err(error) => return Err(error),
            };
            route.saw_revision(revision);
            return match outcome {
                Outcome::Applied => Ok(Some(revision)),
                Outcome::Forgotten if visit.unanswered => Err(CatalogError::Unknown),
                Outcome::Conflict | Outcome::Forgotten => Ok(None),
            };
        }
    })
    .await
}
