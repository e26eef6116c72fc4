//! Holds a large flock's bulk back while its guests' boots are a chain of misses.
//!
//! Bulk slows every call that a miss makes in the site, and in these few seconds it would bring too
//! little of such a flock to spare them any.

use std::collections::VecDeque;
use std::time::Duration;

use crate::calls::Poll;
use crate::crew::Crew;
use crate::{Transfer, Wanted};

const WAIT_MAX: Duration = Duration::from_secs(12);
const POLL_EVERY: Duration = Duration::from_millis(200);
const POLLS_COMPARED: usize = 5;
/// About one miss a second. With fewer, the guests spend their time on other things.
const CHUNKS_PER_DISK_S_MIN: f64 = 12.0;

#[rpc::boxed]
pub async fn wait(crew: &Crew, transfer: &Transfer, wanted: &[Wanted]) {
    let bytes: u64 = wanted.iter().map(|wanted| wanted.root.data_bytes()).sum();
    let limit = Duration::from_secs_f64(bytes as f64 / crew.tuning.lull_bytes_per_s).min(WAIT_MAX);
    let span = POLL_EVERY * (POLLS_COMPARED as u32 - 1);
    if limit < span {
        return;
    }
    let least = CHUNKS_PER_DISK_S_MIN * wanted.len() as f64 * span.as_secs_f64();
    let poll = Poll { transfer: transfer.id.clone(), is_staging: false, remaining_bytes: None };
    let lull = async {
        let mut counts = VecDeque::new();
        loop {
            let standings = crew.call_all(&poll).await;
            let count: u64 = standings.iter().map(|standing| standing.stats.chunks_sent).sum();
            counts.push_back(count);
            let before = (counts.len() == POLLS_COMPARED).then(|| counts.pop_front()).flatten();
            if before.is_some_and(|before| (count.saturating_sub(before) as f64) < least) {
                break;
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    };
    _ = tokio::time::timeout(limit, lull).await;
}
