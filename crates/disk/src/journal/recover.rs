//! Stopping a journal's writer and reading back everything it acknowledged.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::Peer;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::chain::{Found, Segment, Verdict, choose};
use super::header::possible_lengths;
use super::nodes::{Fault, Nodes, describe};
use super::wire::{Doubt, Fence, ReadHeadless, Refusal, Salvage, SyncedTo};
use crate::DiskError;
use crate::entry::Entry;
use crate::live::whole_sectors;
use crate::record::DiskRecord;

const THIRD_ANSWER_WAIT: Duration = Duration::from_secs(1);
const MARK_TIMEOUT: Duration = Duration::from_secs(10);

/// The entries that the root lacks. Once this returns, no more can be acknowledged in this journal.
pub(crate) async fn recover(
    nodes: &Nodes,
    disk: &str,
    record: &DiskRecord,
) -> Result<Vec<Arc<Entry>>, DiskError> {
    let mut segments = Vec::new();
    for (segment, from, end) in record.journal.unfolded() {
        segments
            .push(async move { read(nodes, disk, segment, from, end).await?.whole(disk, segment) });
    }
    let segments = futures::future::try_join_all(segments).await?;
    Ok(applicable(record, segments.into_iter().flatten()))
}

/// What is left of a journal that has lost entries.
pub(crate) struct Remains {
    /// Those before the first that is lost. With the root they are a state that the disk had.
    pub unbroken: Vec<Arc<Entry>>,
    /// The sound ones after it.
    pub later: Vec<Arc<Entry>>,
}

/// For a journal that [`recover`] has refused as damaged. `None` if it has lost no entry after all.
pub(crate) async fn remains(
    nodes: &Nodes,
    disk: &str,
    record: &DiskRecord,
) -> Result<Option<Remains>, DiskError> {
    let (mut unbroken, mut later) = (Vec::new(), None::<Vec<Entry>>);
    for (segment, from, end) in record.journal.unfolded() {
        let Read { entries, streams, is_whole } = read(nodes, disk, segment, from, end).await?;
        let reach = entries.last().map_or(from, Entry::end);
        later.as_mut().unwrap_or(&mut unbroken).extend(entries);
        if !is_whole {
            let rest = |it: Bytes| it.slice(it.len().min((reach - from) as usize)..);
            let (rests, size) = (Vec::from_iter(streams.into_iter().map(rest)), record.root.size);
            let found =
                rpc::spawn_blocking(move || Entry::decode_around_damage(reach, &rests, size));
            let found = found.await.map_err(crate::draft::stopped)?.into_iter();
            let found = found.filter(|entry| end.is_none_or(|end| entry.position < end));
            later.get_or_insert_default().extend(found);
        }
    }
    Ok(later.map(|later| Remains {
        unbroken: applicable(record, unbroken.into_iter()),
        later: later.into_iter().filter(|it| it.named.is_none()).map(Arc::new).collect(),
    }))
}

fn applicable(record: &DiskRecord, entries: impl Iterator<Item = Entry>) -> Vec<Arc<Entry>> {
    // A disk that grew after the backup has lost its new end, and so all writes from there on.
    let fits = |entry: &Entry| {
        !record.journal.from_backup || entry.range.end <= whole_sectors(record.root.size)
    };
    let is_held = |entry: &Entry| {
        entry.named.is_none() || record.journal.renewed_to.is_none_or(|end| entry.position < end)
    };
    entries.take_while(fits).take_while(is_held).map(Arc::new).collect()
}

/// What a segment's nodes have of it.
struct Read {
    /// Up to the first that no copy has sound.
    entries: Vec<Entry>,
    /// Whether those are all that were acknowledged.
    is_whole: bool,
    streams: Vec<Bytes>,
}

impl Read {
    fn whole(self, disk: &str, segment: &Segment) -> Result<Vec<Entry>, DiskError> {
        if self.is_whole {
            return Ok(self.entries);
        }
        let nodes: Vec<&str> = segment.nodes.iter().map(Name::as_str).collect();
        Err(DiskError::Damaged(format!(
            "recent writes to disk {disk} are damaged or gone on all of {}; bring back one of their \
             data folders, or `stop --force` the flock and `restore` a snapshot",
            nodes.join(", ")
        )))
    }
}

async fn read(
    nodes: &Nodes,
    disk: &str,
    segment: &Segment,
    from: u64,
    end: Option<u64>,
) -> Result<Read, DiskError> {
    let turn = &Mutex::new(());
    let mut reads = FuturesUnordered::new();
    for (index, node) in segment.nodes.iter().enumerate() {
        reads.push(async move { (index, read_copy(nodes, node, segment.id, from, turn).await) });
    }
    let mut copies: Vec<Option<Copy>> = segment.nodes.iter().map(|_| None).collect();
    let mut faults = Vec::new();
    let (mut verdict, mut entries) = loop {
        let (verdict, entries) = judge(&copies, &[], from, end);
        let is_doubted = |index: usize| copies[index].as_ref().is_some_and(|copy| !copy.is_whole);
        let next = match verdict {
            Verdict::Wait => reads.next().await,
            // Two answers allow for one old disk. The third, if it is prompt, allows for two.
            Verdict::Take(index) if end.is_none() && is_doubted(index) => {
                timeout(THIRD_ANSWER_WAIT, reads.next()).await.ok().flatten()
            }
            Verdict::Take(_) | Verdict::Lost => None,
        };
        match next {
            Some((index, Ok(copy))) => {
                faults.extend(copy.faults().map(|fault| (segment.nodes[index].clone(), fault)));
                copies[index] = Some(copy);
            }
            Some((index, Err(fault))) => faults.push((segment.nodes[index].clone(), fault)),
            None => break (verdict, entries),
        }
    };

    let mut headless = Vec::new();
    if !matches!(verdict, Verdict::Take(_)) {
        let is_silent =
            |node| faults.iter().any(|it| matches!(it, (name, Fault::Silent(_)) if name == node));
        for (node, copy) in segment.nodes.iter().zip(&copies) {
            if copy.as_ref().is_none_or(|copy| copy.stream.is_none()) && !is_silent(node) {
                headless.extend(read_headless(nodes, node, disk, segment, from).await);
            }
        }
        (verdict, entries) = judge(&copies, &headless, from, end);
    }
    if verdict == Verdict::Wait {
        return Err(DiskError::Unavailable(format!(
            "too few nodes answered to recover the recent writes to disk {disk} ({}); bring one \
             back",
            describe(&faults)
        )));
    }
    entries.retain(|entry| end.is_none_or(|end| entry.position < end));
    let streams = copies.into_iter().flatten().filter_map(|copy| copy.stream).chain(headless);
    Ok(Read { entries, is_whole: verdict != Verdict::Lost, streams: streams.collect() })
}

/// The stream from `from` in a file without a readable header, once for each length that this may have
/// had. An entry is valid only at its own position, so the wrong ones give none.
async fn read_headless(
    nodes: &Nodes,
    node: &Name,
    disk: &str,
    segment: &Segment,
    from: u64,
) -> Vec<Bytes> {
    let Some(node) = nodes.members().await.get(node).map(catalog::Node::peer) else {
        return Vec::new();
    };
    let mut bytes = Vec::new();
    loop {
        let offset = from - segment.start + bytes.len() as u64;
        match nodes.call(&node, &ReadHeadless { segment: segment.id, offset }).await {
            Ok(more) if !more.is_empty() => bytes.extend_from_slice(&more),
            _ => break,
        }
    }
    let bytes = Bytes::from(bytes);
    let lengths = possible_lengths(disk, segment.start).filter(|length| *length < bytes.len());
    lengths.map(|length| bytes.slice(length..)).collect()
}

/// One node's answer about a segment.
#[derive(Default)]
struct Copy {
    /// `None` if the node has no copy.
    stream: Option<Bytes>,
    /// Its node vouches for it, and every entry checks out or there is a `fault`.
    is_whole: bool,
    /// A bad entry before this position is damage, and not a tail that a power cut tore.
    sound_to: u64,
    /// Why some sectors of `stream` are zeros. They may read again, so the copy counts as an answer
    /// only once the others have filled all its holes.
    fault: Option<Fault>,
    doubt: Option<Doubt>,
}

impl Copy {
    fn faults(&self) -> impl Iterator<Item = Fault> {
        let in_log = self.doubt.as_ref().and_then(|doubt| doubt.fault.clone());
        self.fault.clone().into_iter().chain(in_log.map(|cause| Refusal::Failed(cause).into()))
    }
}

/// Pieces the entries together from all the copies so far, and says whether those are all. The
/// `headless` streams give entries, but have no say in that.
fn judge(
    copies: &[Option<Copy>],
    headless: &[Bytes],
    from: u64,
    end: Option<u64>,
) -> (Verdict, Vec<Entry>) {
    let streams = copies.iter().flatten().filter_map(|copy| copy.stream.as_ref());
    let streams = Vec::from_iter(streams.chain(headless).cloned());
    let entries = Entry::decode_all(from, &streams);
    let reach = entries.last().map_or(from, Entry::end);
    // Like an empty disk, a copy that may have been longer than what was found has no say.
    let doubt = |copy: &Copy| {
        copy.doubt.clone().filter(|doubt| reach < doubt.may_reach.min(end.unwrap_or(u64::MAX)))
    };
    let counts = |copy: &&Copy| {
        let has = from + copy.stream.as_ref().map_or(0, Bytes::len) as u64;
        (copy.fault.is_none() || reach >= end.unwrap_or(has).min(has))
            && doubt(copy).is_none_or(|doubt| doubt.fault.is_none())
    };
    let copies = Vec::from_iter(copies.iter().map(|copy| copy.as_ref().filter(counts)));
    let answered = || copies.iter().flatten();
    let found = |copy: &Copy| match copy {
        Copy { stream: None, .. } => Found::Nothing,
        _ if doubt(copy).is_some() => Found::Nothing,
        Copy { is_whole: true, .. } => Found::Whole { end: reach },
        _ => Found::Part { end: reach },
    };
    let found: Vec<_> = copies.iter().map(|copy| copy.map(found)).collect();
    let known_end = answered().map(|copy| copy.sound_to).max().filter(|&known| known > reach);
    let known_end = known_end.filter(|_| !answered().any(|copy| copy.is_whole));
    (choose(&found, end.or(known_end)), entries)
}

/// Long copies are read one at a time, by `turn`, because the first is nearly always enough.
async fn read_copy(
    nodes: &Nodes,
    node: &Name,
    segment: u64,
    from: u64,
    turn: &Mutex<()>,
) -> Result<Copy, Fault> {
    let nothing = Ok(Copy::default());
    let Some(node) = nodes.members().await.get(node).map(catalog::Node::peer) else {
        // The list of members may lag, and only a node that has truly left counts as empty.
        return match nodes.catalog().get::<catalog::Node>(node).await {
            Ok(None) => nothing,
            _ => Err(Fault::Silent("its address is not known yet".into())),
        };
    };
    let (mut stream, mut vouched, mut own_turn, mut fault) = (Vec::new(), true, None, None);
    loop {
        let position = from + stream.len() as u64;
        let slice = match nodes.call(&node, &Fence { segment, position }).await {
            Err(Fault::Refused(Refusal::Unknown)) => return nothing,
            Err(failed @ Fault::Refused(Refusal::Failed(_))) => {
                fault = Some(failed.clone());
                nodes.call(&node, &Salvage { segment, position }).await.map_err(|_| failed)?
            }
            other => other?,
        };
        vouched &= slice.vouched;
        stream.extend_from_slice(&slice.bytes);
        if slice.bytes.is_empty() || from + stream.len() as u64 >= slice.end {
            let stream = Bytes::from(stream);
            let entries = Entry::decode_all(from, std::slice::from_ref(&stream));
            let is_whole = vouched
                && (fault.is_some() || entries.last().map_or(from, Entry::end) >= slice.end);
            let (sound_to, doubt) =
                if vouched { (slice.end, None) } else { synced_to(nodes, &node, segment).await? };
            return Ok(Copy { stream: Some(stream), is_whole, sound_to, fault, doubt });
        }
        if own_turn.is_none() {
            own_turn = Some(turn.lock().await);
        }
    }
}

async fn synced_to(
    nodes: &Nodes,
    node: &Peer,
    segment: u64,
) -> Result<(u64, Option<Doubt>), Fault> {
    match nodes.catalog().endpoint().call(node, &SyncedTo { segment }, MARK_TIMEOUT).await {
        Ok(Ok(known)) => Ok(known),
        Ok(Err(refusal)) => Err(Fault::Refused(refusal)),
        Err(error) => Err(Fault::Silent(error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A copy of three entries, of which one gave a read error.
    fn holed(hole: u64, is_vouched: bool) -> Copy {
        let mut stream = Vec::new();
        for number in 0..3 {
            let start = stream.len();
            Entry::new(start as u64, 0..1, None).encode(&mut stream);
            if number == hole {
                stream[start..].fill(0);
            }
        }
        let (sound_to, fault) = (stream.len() as u64, Some(Refusal::Failed("EIO".into()).into()));
        Copy { stream: Some(stream.into()), is_whole: is_vouched, sound_to, fault, doubt: None }
    }

    #[test]
    fn read_errors_neither_shorten_a_journal_nor_make_it_lost() {
        for (is_vouched, end) in
            [false, true].into_iter().flat_map(|it| [(it, None), (it, Some(holed(0, it).sound_to))])
        {
            let judge = |holes: [Option<u64>; 3]| {
                let copies = holes.map(|hole| {
                    Some(hole.map_or_else(Copy::default, |hole| holed(hole, is_vouched)))
                });
                judge(&copies, &[], 0, end)
            };
            let (verdict, entries) = judge([0, 1, 2].map(Some));
            assert!(matches!(verdict, Verdict::Take(_)) && entries.len() == 3);
            for hole in (0..3).map(Some) {
                assert!(matches!(judge([hole; 3]).0, Verdict::Wait));
                assert!(matches!(judge([hole, None, None]).0, Verdict::Wait));
            }
        }
    }
}
