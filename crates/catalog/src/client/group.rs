//! Many small transactions of one client that share their requests. See [`Catalog::grouped`](super::Catalog::grouped).
//!
//! Each runs by itself, and joins whichever request is about to leave. So a slow one holds up no
//! other, and one that is alone waits for nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::route::Route;
use super::session::submit;
use crate::CatalogError;
use crate::protocol::{Commit, Expired, Page, Priority, Query, Read, Turn};

const MEMBERS_MAX: usize = 256;
/// Larger requests gain little, and could make a shared one too large.
const MEMBER_KEYS_MAX: usize = 16;
const MEMBER_BYTES_MAX: usize = 16 << 10;
/// The next request gathers members while the last is under way, for at most this long.
const GATHER_MAX: Duration = Duration::from_millis(20);

type Answer<T> = Result<T, CatalogError>;
type Members<Q, A> = Vec<(Q, oneshot::Sender<Answer<A>>)>;
/// The revision, and the keys in ascending order.
type Wanted = (Option<u64>, Vec<String>);

/// By priority.
pub type Groups = Arc<[Group; Priority::COUNT]>;

#[derive(Default)]
pub struct Group {
    reads: Queue<Wanted, Result<Page, Expired>>,
    commits: Queue<Commit, bool>,
}

/// `None` while no task sends.
struct Queue<Q, A>(Arc<Mutex<Option<Members<Q, A>>>>);

impl<Q, A> Default for Queue<Q, A> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Q: Send + 'static, A: Send + 'static> Queue<Q, A> {
    /// `None` if `send` has left the request unanswered.
    async fn join<F: Future<Output = ()> + Send + 'static>(
        &self,
        request: Q,
        send: impl Fn(Members<Q, A>) -> F + Send + 'static,
    ) -> Option<Answer<A>> {
        let (reply, answer) = oneshot::channel();
        let queue = self.0.clone();
        let sending = async move {
            loop {
                tokio::task::yield_now().await;
                let mut members = {
                    let mut queue = queue.lock();
                    queue.take_if(|members| members.is_empty());
                    let Some(members) = &mut *queue else { return };
                    std::mem::take(members)
                };
                members.retain(|(_, reply)| !reply.is_closed());
                let mut requests = Vec::new();
                while !members.is_empty() {
                    let some = members.drain(..members.len().min(MEMBERS_MAX)).collect();
                    requests.push(tokio::spawn(send(some)));
                }
                _ = timeout(GATHER_MAX, join_all(requests)).await;
            }
        };
        let start = || {
            tokio::spawn(sending);
            Vec::new()
        };
        self.0.lock().get_or_insert_with(start).push((request, reply));
        answer.await.ok()
    }
}

/// `None` if the caller must read by itself.
pub async fn read(
    groups: &Groups,
    route: &Arc<Route>,
    priority: Priority,
    at: Option<u64>,
    query: &Query,
) -> Option<Answer<Result<Page, Expired>>> {
    let keys = match query {
        Query::Keys(keys) if keys.len() <= MEMBER_KEYS_MAX => keys.clone(),
        _ => return None,
    };
    let (queue, route) = (&groups[priority as usize].reads, route.clone());
    queue.join((at, keys), move |members| send_reads(route.clone(), priority, members)).await
}

/// Every member asked before this began, so a read with no revision is fresh enough for all.
async fn send_reads(
    route: Arc<Route>,
    priority: Priority,
    members: Members<Wanted, Result<Page, Expired>>,
) {
    let mut by_revision = BTreeMap::<_, Vec<_>>::new();
    for ((at, keys), reply) in members {
        by_revision.entry(at).or_default().push((keys, reply));
    }
    let route = &route;
    let mut reads = Vec::new();
    for (at, members) in by_revision {
        let keys = BTreeSet::from_iter(members.iter().flat_map(|member| &member.0));
        let query = Query::Keys(keys.into_iter().cloned().collect());
        let read = Read::new(Turn { priority, has_begun: at.is_some() }, at, query);
        reads.push(async move {
            let visit =
                async { route.visit(read.turn, read.query.cost()).await?.send(&read).await };
            let answer = visit.await;
            for (keys, reply) in members {
                _ = reply.send(match &answer {
                    Ok(Ok(page)) if page.more => continue,
                    Ok(Ok(page)) => Ok(Ok(part_of(page, &keys))),
                    Ok(Err(Expired)) => Ok(Err(Expired)),
                    Err(error) => Err(error.clone()),
                });
            }
        });
    }
    join_all(reads).await;
}

fn part_of(page: &Page, keys: &[String]) -> Page {
    let find = |key: &String| page.rows.binary_search_by(|(other, _)| other.cmp(key)).ok();
    Page { rows: keys.iter().filter_map(find).map(|at| page.rows[at].clone()).collect(), ..*page }
}

/// A list is checked against its own transaction's revision, so it cannot be shared.
pub fn may_share(commit: &Commit) -> bool {
    commit.prefixes.is_empty() && commit.bytes() <= MEMBER_BYTES_MAX
}

/// Returns false if nothing was applied, which may be for another member's conflict.
pub async fn commit(
    groups: &Groups,
    route: &Arc<Route>,
    priority: Priority,
    commit: Commit,
) -> Answer<bool> {
    let (queue, route) = (&groups[priority as usize].commits, route.clone());
    let answer = queue.join(commit, move |members| send_commits(route.clone(), priority, members));
    answer.await.unwrap_or(Err(CatalogError::Unknown))
}

async fn send_commits(route: Arc<Route>, priority: Priority, members: Members<Commit, bool>) {
    let mut merged = Merged::default();
    let replies = Vec::from_iter(members.into_iter().map(|(it, reply)| (merged.add(it), reply)));
    let turn = Turn { priority, has_begun: true };
    let answer =
        submit(route, turn, merged.into_commit(), false).await.map(|revision| revision.is_some());
    for (is_merged, reply) in replies {
        _ = reply.send(if is_merged { answer.clone() } else { Ok(false) });
    }
}

/// One transaction with the effect of several in turn.
#[derive(Default)]
struct Merged {
    base: Option<u64>,
    keys: BTreeMap<String, Option<u64>>,
    writes: BTreeMap<String, Option<Bytes>>,
}

impl Merged {
    /// Refuses one that has read what an earlier one writes, or saw at another version.
    fn add(&mut self, commit: Commit) -> bool {
        let holds = |(key, version): &(String, _)| {
            !self.writes.contains_key(key) && self.keys.get(key).is_none_or(|seen| seen == version)
        };
        if !commit.keys.iter().all(holds) {
            return false;
        }
        self.base = Some(self.base.map_or(commit.base, |base| base.min(commit.base)));
        self.keys.extend(commit.keys);
        self.writes.extend(commit.writes);
        true
    }

    fn into_commit(self) -> Commit {
        let (keys, writes) = (Vec::from_iter(self.keys), Vec::from_iter(self.writes));
        Commit { base: self.base.unwrap_or(0), keys, writes, ..Commit::default() }
    }
}
