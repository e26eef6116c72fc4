//! Finds what a peer has and this node lacks, at a cost that follows the difference.
//!
//! Partitions whose digests differ are compared again without the chunks that either node suspects:
//! those that the other has not acknowledged, and ever more of its latest changes. What still differs
//! is read from both indexes and compared in small slices, and only unequal slices are listed.
//! Equal hashes alone end a comparison, so no node's memory of what another has is ever believed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use format::{Fingerprint, Name};
use rpc::Call;
use store::{Entry, HISTORY_CHANGES, Moment, Remainder};

use super::Service;
use super::chores::Lag;
use super::copy::{cannot_read, text};
use crate::layout::Partition;
use crate::metrics::METRICS;
use crate::wire::{Compare, Comparison, Differing, ENTRIES_MAX, List, Slice};

/// How many of each node's latest changes are suspected, in one attempt after another.
const DEPTHS: [usize; 5] = [0, 1 << 8, 1 << 11, 1 << 14, HISTORY_CHANGES];
/// From each node. Both nodes' entries fit in one reply.
const SUSPECTS_MAX: usize = 1 << 17;
/// The entries in a slice, at most and on average.
const SLICE_ENTRIES: u64 = 32;
/// Slices in one request. Each node reads their entries, which must take far less than a call may.
const SLICES_MAX: usize = 4096;

#[derive(PartialEq)]
pub(super) enum Pulled {
    Everything,
    /// Those of the chunks that are here, and not every chunk that is not.
    Stamps,
}

/// One pull that is under way.
struct Pull<'a> {
    service: &'a Arc<Service>,
    peer: &'a Name,
    lag: Lag,
    pulled: Pulled,
    /// A chunk that the peer keeps and cannot read.
    unread: Option<Fingerprint>,
}

impl Service {
    /// Copies whatever the peer has in these partitions and this node lacks, raising the peer's version first.
    pub(super) async fn pull(
        self: &Arc<Self>,
        peer: &Name,
        partitions: &[Partition],
        lag: Lag,
    ) -> Result<Pulled, String> {
        let mut pull = Pull { service: self, peer, lag, pulled: Pulled::Everything, unread: None };
        let mut open = pull.compare(partitions.to_vec(), DEPTHS[0]).await?;

        let ranges = Vec::from_iter(open.iter().map(|it| it.partition.range()));
        let mut own =
            self.on_disk(|service| service.store.moment(ranges)).await.digests.into_iter();
        let mostly_missing =
            open.extract_if(.., |it| own.next().is_some_and(|own| own.chunks < it.chunks / 2));
        let whole = List::of(mostly_missing.map(|it| it.partition));

        for &depth in &DEPTHS[1..] {
            if open.iter().map(|it| it.chunks).sum::<u64>() > depth as u64 {
                open = pull.compare(open.iter().map(|it| it.partition).collect(), depth).await?;
            }
        }
        for request in slicings(&open) {
            pull.compare_slices(request).await?;
        }
        pull.take_all(whole).await?;
        match pull.unread {
            None => Ok(pull.pulled),
            Some(_) if lag == Lag::ChunksAndStamps => Ok(Pulled::Stamps),
            Some(id) => Err(cannot_read(peer, id)),
        }
    }

    fn suspects(
        &self,
        peer: &Name,
        depth: usize,
        is_meant: impl Fn(&Fingerprint) -> bool,
    ) -> Vec<Fingerprint> {
        if depth == 0 {
            return Vec::new();
        }
        let mut suspects = self.chores.lock().unacknowledged_by(peer);
        suspects.extend(self.store.lately_changed(depth));
        suspects.retain(is_meant);
        suspects.sort_unstable();
        suspects.dedup();
        suspects.truncate(SUSPECTS_MAX);
        suspects
    }

    fn remainder(&self, moment: &Moment, suspects: &[Fingerprint]) -> Result<Remainder, String> {
        METRICS.compared_entries.inc_by(suspects.len() as u64);
        self.store.remainder(moment, suspects).map_err(text)
    }

    pub(super) async fn compare(
        self: Arc<Self>,
        call: Call,
        Compare { version, hashes, mut suspects, depth }: Compare,
    ) -> Result<Comparison, String> {
        // Else an emptied peer could catch up from this one, and neither be seen to lack anything.
        self.stop.run_until_cancelled(self.confessed.cancelled()).await;
        // Raised before the store is read: see `Version`.
        let version = self.raise(version);
        let compare = move |service: &Self| {
            let moment = service.store.moment(hashes.iter().map(|(it, _)| it.range()).collect());
            let differs = |at: usize| {
                moment.digests[at].chunks > 0 && moment.digests[at].stamps != hashes[at].1
            };
            let is_meant = |id: &Fingerprint| moment.position(*id).is_some_and(differs);
            suspects.retain(is_meant);
            suspects.extend(service.suspects(&call.caller, depth, is_meant));
            suspects.sort_unstable();
            suspects.dedup();
            let found = service.remainder(&moment, &suspects)?;
            let differing = (0..hashes.len()).filter(|&at| differs(at)).map(|at| Differing {
                partition: hashes[at].0,
                chunks: moment.digests[at].chunks,
                rest: found.hashes.as_ref().map(|hashes| hashes[at][0]),
            });
            let lacking = suspects.iter().zip(&found.entries).filter(|(_, entry)| entry.is_none());
            Ok(Comparison {
                version,
                differing: differing.collect(),
                lacking: lacking.map(|(id, _)| *id).collect(),
                entries: found.entries.into_iter().flatten().collect(),
            })
        };
        self.on_disk(compare).await
    }

    pub(super) async fn slice(
        self: Arc<Self>,
        _: Call,
        request: Slice,
    ) -> Result<Vec<u64>, String> {
        self.slice_hashes(request).await
    }

    async fn slice_hashes(self: &Arc<Self>, Slice(ranges): Slice) -> Result<Vec<u64>, String> {
        let is_odd = |(range, slices): &(RangeInclusive<u64>, usize)| {
            !(1..=SLICES_MAX).contains(slices)
                || range.is_empty()
                || Partition::of_prefix(*range.start()) != Partition::of_prefix(*range.end())
        };
        if ranges.iter().any(is_odd) || ranges.iter().map(|it| it.1).sum::<usize>() > SLICES_MAX {
            return Err(format!("a request may have {SLICES_MAX} slices of partitions at most"));
        }
        let read = move |service: &Self| {
            let mut hashes = Vec::new();
            for (range, slices) in ranges {
                let digests = service.store.slice_digests(range, slices)?;
                METRICS.compared_entries.inc_by(digests.iter().map(|digest| digest.chunks).sum());
                hashes.extend(digests.iter().map(|digest| digest.stamps));
            }
            Ok(hashes)
        };
        self.copier.politely(|| self.on_disk(read)).await.map_err(text)
    }
}

impl Pull<'_> {
    /// Takes the peer's suspects, and returns the partitions that differ in more than those.
    async fn compare(
        &mut self,
        partitions: Vec<Partition>,
        depth: usize,
    ) -> Result<Vec<Differing>, String> {
        let peer = self.peer.clone();
        let prepare = move |service: &Service| {
            let moment = service.store.moment(partitions.iter().map(|it| it.range()).collect());
            let suspects = service.suspects(&peer, depth, |id| moment.position(*id).is_some());
            let hashes = partitions.into_iter().zip(moment.digests.iter().map(|it| it.stamps));
            let (version, hashes) = (service.version(), hashes.collect());
            (moment, Compare { version, hashes, suspects, depth })
        };
        let (moment, request) = self.service.on_disk(prepare).await;
        let Comparison { version, mut differing, entries, lacking: mut suspects } =
            self.service.call(self.peer, &request).await??;
        self.service.raise(version);

        suspects.extend(entries.iter().map(|entry| entry.id));
        let own =
            self.service.on_disk(move |service| service.remainder(&moment, &suspects)).await?;
        differing.retain(|Differing { partition, rest, .. }| {
            let at = request.hashes.binary_search_by_key(partition, |it| it.0).ok();
            let own = own.hashes.as_ref().zip(at).map(|(hashes, at)| &hashes[at]);
            !own.zip(rest.as_ref()).is_some_and(|(own, rest)| own.contains(rest))
        });
        let here = &own.entries[own.entries.len() - entries.len()..];
        let news = entries.into_iter().zip(here).filter(|(entry, here)| Some(*entry) != **here);
        let news = Vec::from_iter(news.map(|(entry, _)| entry));
        for entries in news.chunks(ENTRIES_MAX) {
            self.take(entries.to_vec()).await?;
        }
        Ok(differing)
    }

    async fn compare_slices(&mut self, request: Slice) -> Result<(), String> {
        let (theirs, own) = tokio::join!(
            self.service.call(self.peer, &request),
            self.service.slice_hashes(request.clone())
        );
        let (theirs, own) = (theirs??, own?);
        let differs = |at: usize| theirs.get(at).is_none_or(|&hash| hash != own[at] && hash != 0);
        self.take_all(List { ranges: ranges_of(&request, differs), after: None }).await
    }

    async fn take_all(&mut self, mut list: List) -> Result<(), String> {
        while !list.ranges.is_empty() {
            let listing = self.service.call(self.peer, &list).await??;
            list.advance(&listing);
            self.take(listing.entries).await?;
        }
        Ok(())
    }

    /// A node that lags in stamps goes on taking them when it cannot take chunks. It needs them to
    /// sweep, and if it is full then it must sweep before it can store anything.
    async fn take(&mut self, entries: Vec<Entry>) -> Result<(), String> {
        METRICS.compared_entries.inc_by(entries.len() as u64);
        let missing = self.service.on_disk(|service| service.merge(entries)).await.map_err(text)?;
        if self.pulled == Pulled::Everything && !missing.is_empty() {
            match self.service.absorb(self.peer, missing).await {
                Err(_) if self.lag == Lag::ChunksAndStamps => self.pulled = Pulled::Stamps,
                // One bad sector must not keep the peer's other chunks from being copied.
                absorbed => self.unread = absorbed?.or(self.unread),
            }
        }
        Ok(())
    }
}

/// Cuts a range into equal parts. Their number and its length are powers of two.
fn parts_of(range: RangeInclusive<u64>, parts: u64) -> impl Iterator<Item = RangeInclusive<u64>> {
    let (first, width) = (*range.start(), (range.end() - range.start()) / parts + 1);
    (0..parts).map(move |part| first + part * width..=first + part * width + (width - 1))
}

/// Requests that cover these partitions.
fn slicings(partitions: &[Differing]) -> Vec<Slice> {
    let (mut requests, mut room) = (Vec::<Slice>::new(), 0);
    for Differing { partition, chunks, .. } in partitions {
        let all = chunks.div_ceil(SLICE_ENTRIES).next_power_of_two();
        let slices = SLICES_MAX.min(all as usize);
        for range in parts_of(partition.range(), all / slices as u64) {
            match requests.last_mut().filter(|_| slices <= room) {
                Some(last) => last.0.push((range, slices)),
                None => {
                    requests.push(Slice(vec![(range, slices)]));
                    room = SLICES_MAX;
                }
            }
            room -= slices;
        }
    }
    requests
}

/// The slices at the chosen positions, with neighbours joined.
fn ranges_of(request: &Slice, is_chosen: impl Fn(usize) -> bool) -> Vec<RangeInclusive<u64>> {
    let slices = request.0.iter().flat_map(|(range, count)| parts_of(range.clone(), *count as u64));
    let mut ranges = Vec::<RangeInclusive<u64>>::new();
    for (_, slice) in slices.enumerate().filter(|(at, _)| is_chosen(*at)) {
        let before = ranges.pop_if(|last| last.end().checked_add(1) == Some(*slice.start()));
        ranges.push(*before.as_ref().unwrap_or(&slice).start()..=*slice.end());
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_their_partitions_exactly_in_requests_of_bounded_size() {
        let sizes = [0, 1, 33, 70_000, 131_072, 131_073, 15_000_000];
        let last = Vec::from_iter(Partition::all()).split_off(crate::PARTITIONS - sizes.len());
        let differing = |(&partition, chunks)| Differing { partition, chunks, rest: None };
        let requests = slicings(&Vec::from_iter(last.iter().zip(sizes).map(differing)));
        assert!(requests.iter().all(|it| it.0.iter().map(|it| it.1).sum::<usize>() <= SLICES_MAX));
        let all = Slice(requests.into_iter().flat_map(|it| it.0).collect());
        assert_eq!(ranges_of(&all, |_| true), [*last[0].range().start()..=u64::MAX]);
        assert_eq!(ranges_of(&all, |at| at == 1), [last[1].range()]);
    }
}
