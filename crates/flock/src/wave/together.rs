//! One transaction for many flocks, in which no flock's trouble is another's.

use catalog::Txn;
use futures::future::try_join_all;

use crate::{Error, Flocks, Result};

/// Runs `body` on all the `items` in one transaction, which is held to their projects' quotas. If that fails or keeps
/// conflicting, each half is tried by itself. The bodies interleave, so no two may change the same record.
///
/// A body declines with `None`, and must then have written nothing. An item also gets `None` if it fails alone, or
/// if the catalog does not answer. Only in that last case may its writes have been made.
pub async fn together<'a, I: Sync, T: Send, F>(
    flocks: &Flocks,
    items: &'a [I],
    body: impl Fn(Txn, &'a I) -> F + Sync,
) -> Vec<Option<T>>
where
    F: Future<Output = Result<Option<T>>> + Send,
{
    let (mut done, mut left, body) = (Vec::new(), vec![items], &body);
    while let Some(some) = left.pop().filter(|some| !some.is_empty()) {
        let all = |tx: Txn| async move {
            if tx.is_contended() && some.len() > 1 {
                return Err(Error::Conflict("some flock of the wave keeps changing".into()));
            }
            let bodies = Vec::from_iter(some.iter().map(|item| body(tx.clone(), item)));
            let results = try_join_all(bodies).await?;
            flocks.enforce_quota(&tx).await.map(|()| results)
        };
        match flocks.transact(all).await {
            Ok(results) => done.extend(results),
            Err(error) if error.is_transient() || some.len() == 1 => {
                tracing::debug!(flocks = some.len(), %error, "a wave leaves flocks out");
                done.extend(some.iter().map(|_| None));
            }
            Err(_) => {
                let (first, second) = some.split_at(some.len() / 2);
                left.extend([second, first]);
            }
        }
    }
    done
}
