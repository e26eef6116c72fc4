//! Shares a node's memory for request and reply bodies between projects.
//!
//! A turn lasts from a body's first byte to its reply's last, so a slow client keeps it for as long
//! as it likes. A project therefore gets only a share of the turns that are free, and always one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use format::Name;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Api;
use super::auth::Caller;
use crate::{Code, Problem, Role};

/// Room for the most spans in a request, even if nothing in them compresses.
pub const BODY_BYTES_MAX: usize = 20 << 20;
/// A body this small costs no more than its connection does.
pub const SMALL_BODY_BYTES: usize = 64 << 10;
const BODY_IDLE_MAX: Duration = Duration::from_secs(30);
/// Each takes up to about 40 MiB. A project that is alone gets 32.
const TURNS: usize = 48;

/// `None` stands for the credentials of the whole site.
type Project = Option<Name>;

#[derive(Default)]
pub struct Turns {
    held: Mutex<HashMap<Project, usize>>,
    freed: Notify,
}

struct Turn(Arc<Turns>, Project);

impl Turns {
    fn try_take(self: &Arc<Self>, project: &Project) -> Option<Turn> {
        let mut held = self.held.lock();
        let free = TURNS.saturating_sub(held.values().sum());
        let own = held.entry(project.clone()).or_default();
        (*own == 0 || *own < 2 * free).then(|| {
            *own += 1;
            Turn(self.clone(), project.clone())
        })
    }

    async fn take(self: &Arc<Self>, project: &Project) -> Turn {
        loop {
            let freed = self.freed.notified();
            match self.try_take(project) {
                Some(turn) => return turn,
                None => freed.await,
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut held = self.0.held.lock();
        held.entry(self.1.take()).and_modify(|own| *own -= 1);
        held.retain(|_, own| *own > 0);
        self.0.freed.notify_waiters();
    }
}

/// A reply's bytes, which keep their turn until the connection has written them.
struct Leaving {
    bytes: Bytes,
    _turn: Turn,
}

impl AsRef<[u8]> for Leaving {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// For chunk traffic. A request that has no turn yet waits unread.
pub async fn always(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    caller.projects(Role::Operator)?;
    let turn = api.turns.take(&caller.credential.project).await;
    let (head, body) = next.run(whole(request).await?).await.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await;
    let bytes = bytes.map_err(|error| Code::Failed.because(error))?;
    Ok(Response::from_parts(head, Bytes::from_owner(Leaving { bytes, _turn: turn }).into()))
}

/// For the other routes, where only the commit of an import has reason to be large.
pub async fn if_large(
    api: State<Api>,
    caller: Extension<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (head, body) = request.into_parts();
    match read_up_to(SMALL_BODY_BYTES, body).await? {
        Ok(bytes) => Ok(next.run(Request::from_parts(head, bytes.into())).await),
        Err(body) => always(api, caller, Request::from_parts(head, body), next).await,
    }
}

async fn whole(request: Request) -> Result<Request, Problem> {
    let (head, body) = request.into_parts();
    let too_large = |_| Code::Invalid.because("the request is over 20 MiB; send less at a time");
    let bytes = read_up_to(BODY_BYTES_MAX, body).await?.map_err(too_large)?;
    Ok(Request::from_parts(head, bytes.into()))
}

/// The body's bytes, or else the whole body again as soon as it proves to be longer.
async fn read_up_to(bytes_max: usize, body: Body) -> Result<Result<Vec<u8>, Body>, Problem> {
    let declared = body.size_hint().lower() as usize;
    if declared > bytes_max {
        return Ok(Err(body));
    }
    let broken = || Code::Unavailable.because("the request did not arrive whole; send it again");
    let (mut frames, mut bytes) = (body.into_data_stream(), Vec::with_capacity(declared));
    while let Some(frame) =
        tokio::time::timeout(BODY_IDLE_MAX, frames.next()).await.map_err(|_| broken())?
    {
        bytes.extend_from_slice(&frame.map_err(|_| broken())?);
        if bytes.len() > bytes_max {
            let read = futures::stream::iter([Ok(Bytes::from(bytes))]);
            return Ok(Err(Body::from_stream(read.chain(frames))));
        }
    }
    Ok(Ok(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn projects_that_never_let_go_leave_a_turn_for_the_next() {
        let turns = Arc::new(Turns::default());
        let grab = |number: usize| {
            let project = Some(Name::new(format!("p{number}")).unwrap());
            Vec::from_iter(std::iter::from_fn(|| turns.try_take(&project)))
        };
        let held = Vec::from_iter((0..6).map(grab));
        assert_eq!(Vec::from_iter(held.iter().map(Vec::len)), [32, 11, 4, 1, 1, 1]);
        drop(held);
        assert_eq!(grab(5).len(), 32);
    }
}
