//! Stopping a journal's writer and reading back everything it acknowledged.

use std::sync::Arc;
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::chain::{Chain, Found, Segment, Verdict, choose};
use super::nodes::{Fault, Nodes, describe};
use super::wire::{Fence, Refusal};
use crate::DiskError;
use crate::entry::Entry;

const THIRD_ANSWER_WAIT: Duration = Duration::from_secs(1);

/// The entries that the root lacks. Once this returns, no more can be acknowledged in `chain`.
pub(crate) async fn recover(
    nodes: &Nodes,
    disk: &str,
    chain: &Chain,
) -> Result<Vec<Arc<Entry>>, DiskError> {
    let mut segments = Vec::new();
    for (segment, from, end) in chain.unfolded() {
        segments.push(recover_segment(nodes, disk, segment, from, end));
    }
    let segments = futures::future::try_join_all(segments).await?;
    Ok(segments.into_iter().flatten().map(Arc::new).collect())
}

async fn recover_segment(
    nodes: &Nodes,
    disk: &str,
    segment: &Segment,
    from: u64,
    end: Option<u64>,
) -> Result<Vec<Entry>, DiskError> {
    let turn = &Mutex::new(());
    let mut reads = FuturesUnordered::new();
    for (index, node) in segment.nodes.iter().enumerate() {
        reads.push(async move { (index, read_copy(nodes, node, segment.id, from, turn).await) });
    }
    let mut found = vec![None; segment.nodes.len()];
    let mut copies: Vec<Vec<Entry>> = segment.nodes.iter().map(|_| Vec::new()).collect();
    let mut faults = Vec::new();
    loop {
        let next = match choose(&found, end) {
            Verdict::Wait => reads.next().await,
            // Two answers allow for one old disk. The third, if it is prompt, allows for two.
            Verdict::Take(index)
                if end.is_none() && matches!(found[index], Some(Found::Part { .. })) =>
            {
                timeout(THIRD_ANSWER_WAIT, reads.next()).await.ok().flatten()
            }
            Verdict::Take(_) | Verdict::Lost => None,
        };
        match next {
            Some((index, Ok((copy, entries)))) => {
                (found[index], copies[index]) = (Some(copy), entries)
            }
            Some((index, Err(fault))) => faults.push((segment.nodes[index].clone(), fault)),
            None => break,
        }
    }
    match choose(&found, end) {
        Verdict::Take(index) => {
            let mut entries = copies.swap_remove(index);
            entries.retain(|entry| end.is_none_or(|end| entry.position < end));
            Ok(entries)
        }
        Verdict::Lost => {
            let nodes: Vec<&str> = segment.nodes.iter().map(Name::as_str).collect();
            Err(DiskError::Damaged(format!(
                "recent writes to disk {disk} are gone from all of {}; bring back one of their \
                 data folders, or `stop --force` the flock and `restore` a snapshot",
                nodes.join(", ")
            )))
        }
        Verdict::Wait => Err(DiskError::Unavailable(format!(
            "too few nodes answered to recover the recent writes to disk {disk} ({}); bring one \
             back",
            describe(&faults)
        ))),
    }
}

/// Long copies are read one at a time, by `turn`, because the first is nearly always enough.
async fn read_copy(
    nodes: &Nodes,
    node: &Name,
    segment: u64,
    from: u64,
    turn: &Mutex<()>,
) -> Result<(Found, Vec<Entry>), Fault> {
    let nothing = Ok((Found::Nothing, Vec::new()));
    let Some(node) = nodes.members().await.get(node).map(catalog::Node::peer) else {
        // The list of members may lag, and only a node that has truly left counts as empty.
        return match nodes.catalog().get::<catalog::Node>(node).await {
            Ok(None) => nothing,
            _ => Err(Fault::Silent("its address is not known yet".into())),
        };
    };
    let (mut stream, mut vouched, mut own_turn) = (Vec::new(), true, None);
    loop {
        let position = from + stream.len() as u64;
        let slice = match nodes.call(&node, &Fence { segment, position }).await {
            Err(Fault::Refused(Refusal::Unknown)) => return nothing,
            other => other?,
        };
        vouched &= slice.vouched;
        stream.extend_from_slice(&slice.bytes);
        if slice.bytes.is_empty() || from + stream.len() as u64 >= slice.end {
            let entries = Entry::decode_all(from, stream.into());
            let end = entries.last().map_or(from, Entry::end);
            let whole = vouched && end >= slice.end;
            return Ok((if whole { Found::Whole { end } } else { Found::Part { end } }, entries));
        }
        if own_turn.is_none() {
            own_turn = Some(turn.lock().await);
        }
    }
}
