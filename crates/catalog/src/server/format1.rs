//! Reading the log and the checkpoint's head as releases up to 0.7.0 stored them. No I/O.
//!
//! An entry was one transaction with a random id, and the last 65,536 ids told a repeat from a first
//! copy. That verdict follows from the log alone, so it is passed here, and repeats become empty entries.

use std::collections::{HashSet, VecDeque};

use bytes::Bytes;
use openraft::EntryPayload;
use rpc::Peer;
use serde::Deserialize;

use super::disk::Head;
use super::types::{Batch, Entry, Id, LogId, Membership};
use crate::protocol::{Commit, Outcome};

const FATES_MAX: usize = 1 << 16;

#[derive(Default, Deserialize)]
struct OldHead {
    applied: Option<LogId>,
    membership: Membership,
    /// Id, revision and outcome, oldest first.
    recent: VecDeque<([u8; 16], u64, Outcome)>,
    forgotten: u64,
}

#[derive(Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
enum OldPayload {
    Blank,
    Normal {
        id: u128,
        base: u64,
        keys: Vec<(String, Option<u64>)>,
        prefixes: Vec<(String, u64)>,
        writes: Vec<(String, Option<Bytes>)>,
    },
    Membership(openraft::Membership<Id, Peer>),
}

pub fn convert(head: Option<&[u8]>, log: &[Vec<u8>]) -> postcard::Result<(Head, Vec<Entry>)> {
    let OldHead { applied, membership, mut recent, mut forgotten } =
        head.map(postcard::from_bytes).transpose()?.unwrap_or_default();
    let mut ids: HashSet<_> = recent.iter().map(|(id, ..)| *id).collect();
    let firsts: HashSet<_> = recent.iter().map(|(_, revision, _)| *revision).collect();
    let mut is_first_copy = |id: u128, base, revision| {
        let is_first = base >= forgotten && ids.insert(id.to_le_bytes());
        recent.extend(is_first.then_some((id.to_le_bytes(), revision, Outcome::Applied)));
        if recent.len() > FATES_MAX
            && let Some((id, revision, _)) = recent.pop_front()
        {
            ids.remove(&id);
            forgotten = revision;
        }
        is_first
    };
    let mut entries = Vec::new();
    for bytes in log {
        let (log_id, payload): (LogId, _) = postcard::from_bytes(bytes)?;
        let payload = match payload {
            OldPayload::Blank => EntryPayload::Blank,
            OldPayload::Membership(members) => EntryPayload::Membership(members),
            OldPayload::Normal { id, base, keys, prefixes, writes } => {
                // One that the checkpoint covers may yet go to a voter that lacks it.
                let counts = match Some(log_id) <= applied {
                    true => firsts.contains(&log_id.index),
                    false => !writes.is_empty() && is_first_copy(id, base, log_id.index),
                };
                let commit = Commit { origin: None, base, keys, prefixes, writes };
                EntryPayload::Normal(Batch(counts.then_some(commit).into_iter().collect()))
            }
        };
        entries.push(Entry { log_id, payload });
    }
    Ok((Head { applied, membership, ..Head::default() }, entries))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::types::Vote;

    #[test]
    fn repeats_stay_dropped_wherever_the_checkpoint_is() {
        let log_id = |index| LogId::new(Vote::new(1, 1).leader_id, index);
        let log =
            (11..).zip([(7, 10), (7, 10), (8, 4), (9, 10), (7, 10)]).map(|(at, (id, base))| {
                let (keys, prefixes, writes) = (Vec::new(), Vec::new(), vec![("k".into(), None)]);
                let payload = OldPayload::Normal { id, base, keys, prefixes, writes };
                postcard::to_stdvec(&(log_id(at), payload)).unwrap()
            });
        let log = Vec::from_iter(log);
        for applied in 10..=15 {
            let firsts = [(7_u128, 11), (9, 14)].into_iter().filter(|(_, at)| *at <= applied);
            let recent =
                Vec::from_iter(firsts.map(|(id, at)| (id.to_le_bytes(), at, Outcome::Applied)));
            let head = (Some(log_id(applied)), Membership::default(), recent, 5_u64);
            let (_, entries) = convert(Some(&postcard::to_stdvec(&head).unwrap()), &log).unwrap();
            let counts = entries.iter().map(|entry| crate::server::log::size(entry) > 0);
            assert_eq!(Vec::from_iter(counts), [true, false, false, true, false], "{applied}");
        }
    }
}
