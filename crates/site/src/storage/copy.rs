//! Copies chunks, stamps and seals between storage nodes. The node that lacks a chunk always fetches it.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use format::{Fingerprint, Name, Packed};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rpc::Call;
use store::Entry;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use super::Service;
use crate::layout::Partition;
use crate::metrics::METRICS;
use crate::wire::{
    Ask, ENTRIES_MAX, Fetch, Invite, List, Listing, Offer, OfferStamps, Question, READS_MAX,
    Version,
};

const FETCH_CHUNKS: usize = 64;
/// A node with less room may refuse the copies that it lacks.
pub(crate) const FETCH_BYTES_MAX: u64 = (FETCH_CHUNKS * format::CHUNK_BYTES_MAX) as u64;
/// Fetches in flight from all peers together, and from one. They bound repair's memory.
const FETCHES_MAX: usize = 8;
const FETCHES_PER_PEER: usize = 3;
/// Repair and bulk make way for this long after a guest's read or look-up.
const GUEST_WINDOW: Duration = Duration::from_millis(100);
/// While it makes way, repair rests this many times as long as it works.
const REST_FACTOR: u32 = 3;
const REST_MAX: Duration = Duration::from_millis(200);

pub(super) struct Copier {
    /// Chunks being fetched, so that two peers offering one chunk cost one fetch.
    fetching: Mutex<HashSet<Fingerprint>>,
    released: watch::Sender<()>,
    fetches: Semaphore,
    last_guest: Mutex<Option<Instant>>,
    turn: tokio::sync::Mutex<()>,
}

impl Default for Copier {
    fn default() -> Self {
        Self {
            fetching: Mutex::default(),
            released: watch::Sender::new(()),
            fetches: Semaphore::new(FETCHES_MAX),
            last_guest: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
        }
    }
}

impl Copier {
    pub fn note_guest(&self) {
        *self.last_guest.lock() = Some(Instant::now());
    }

    pub fn has_guests(&self) -> bool {
        self.last_guest.lock().is_some_and(|asked| asked.elapsed() < GUEST_WINDOW)
    }

    /// Runs disk work for repair. While guests are reading, one piece runs at a time and a rest follows it.
    pub async fn politely<T, F: Future<Output = T>>(&self, work: impl FnOnce() -> F) -> T {
        if !self.has_guests() {
            return work().await;
        }
        let _turn = self.turn.lock().await;
        let began = Instant::now();
        let result = work().await;
        tokio::time::sleep((began.elapsed() * REST_FACTOR).min(REST_MAX)).await;
        result
    }

    /// Claims the entries that nobody is fetching, and returns the others.
    fn claim(&self, entries: Vec<Entry>) -> (Claim<'_>, Vec<Entry>) {
        let mut fetching = self.fetching.lock();
        let (mine, theirs): (Vec<Entry>, _) =
            entries.into_iter().partition(|entry| fetching.insert(entry.id));
        (Claim { copier: self, ids: mine.iter().map(|entry| entry.id).collect() }, theirs)
    }
}

struct Claim<'a> {
    copier: &'a Copier,
    ids: Vec<Fingerprint>,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        if !self.ids.is_empty() {
            let mut fetching = self.copier.fetching.lock();
            self.ids.iter().for_each(|id| _ = fetching.remove(id));
            // A waiter takes this lock while it holds the watch's, so never hold both here.
            drop(fetching);
            self.copier.released.send_replace(());
        }
    }
}

impl Service {
    /// Returns once this node durably has each entry, unless the peer has since dropped it or it is
    /// garbage here. If the peer keeps any that it cannot read, this returns one of those.
    pub(super) async fn absorb(
        self: &Arc<Self>,
        peer: &Name,
        mut entries: Vec<Entry>,
    ) -> Result<Option<Fingerprint>, String> {
        let mut unsent = HashSet::new();
        loop {
            let mut released = self.copier.released.subscribe();
            let missing =
                self.on_disk(move |service| service.merge(entries)).await.map_err(text)?;
            if missing.is_empty() {
                break;
            }
            let (claim, theirs) = self.copier.claim(missing);
            let fetches: Vec<_> =
                claim.ids.chunks(FETCH_CHUNKS).map(|ids| self.fetch(peer, ids)).collect();
            let fetches = stream::iter(fetches).buffer_unordered(FETCHES_PER_PEER);
            let fetched: HashSet<_> = HashSet::from_iter(fetches.try_concat().await?);
            unsent.extend(claim.ids.iter().filter(|id| !fetched.contains(id)));
            drop(claim);
            if theirs.is_empty() {
                break;
            }
            let is_free = |(): &()| {
                let fetching = self.copier.fetching.lock();
                !theirs.iter().any(|entry| fetching.contains(&entry.id))
            };
            let _ = released.wait_for(is_free).await;
            entries = theirs;
        }
        self.find_listed(peer, &unsent).await
    }

    /// One of these chunks that the peer still lists. It sends neither those that it has dropped
    /// nor those that give an I/O error, and only the first may be done without.
    async fn find_listed(
        &self,
        peer: &Name,
        ids: &HashSet<Fingerprint>,
    ) -> Result<Option<Fingerprint>, String> {
        let prefixes = BTreeSet::from_iter(ids.iter().map(|id| id.prefix()));
        let ranges = prefixes.into_iter().map(|prefix| prefix..=prefix).collect();
        let mut list = List { ranges, after: None };
        while !list.ranges.is_empty() {
            let listing = self.call(peer, &list).await??;
            list.advance(&listing);
            if let Some(entry) = listing.entries.iter().find(|entry| ids.contains(&entry.id)) {
                return Ok(Some(entry.id));
            }
        }
        Ok(None)
    }

    /// Raises stamps and seals to the entries', and returns the entries whose chunks are wanted and not here.
    pub(super) fn merge(&self, entries: Vec<Entry>) -> store::Result<Vec<Entry>> {
        let _shared = self.deleting.read();
        let present = self.store.merge(&entries)?;
        let missing: Vec<Entry> = entries
            .into_iter()
            .zip(present)
            .filter(|&(_, here)| !here)
            .map(|(entry, _)| entry)
            .collect();
        let doomed = self.doomed(&missing)?;
        Ok(missing
            .into_iter()
            .zip(doomed)
            .filter(|&(_, doomed)| !doomed)
            .map(|(entry, _)| entry)
            .collect())
    }

    /// Fetches, verifies and stores those of the chunks that the peer has, and returns which those were.
    pub(super) async fn fetch(
        self: &Arc<Self>,
        peer: &Name,
        ids: &[Fingerprint],
    ) -> Result<Vec<Fingerprint>, String> {
        if self.store.usage().full {
            return Err(format!("the disk is full on {}", self.me));
        }
        let _permit = self.copier.fetches.acquire().await;
        let copies = self.call(peer, &Fetch(ids.to_vec())).await??;
        let keep = move |service: &Self| {
            let (good, bad): (Vec<(Entry, Packed)>, _) =
                copies.into_iter().partition(|(entry, packed)| packed.verify(entry.id).is_ok());
            let _shared = service.deleting.read();
            service.store.adopt(&good)?;
            METRICS
                .repaired_bytes
                .inc_by(good.iter().map(|(_, packed)| packed.bytes().len() as u64).sum());
            let ids = |copies: Vec<(Entry, Packed)>| {
                copies.into_iter().map(|(entry, _)| entry.id).collect::<Vec<_>>()
            };
            Ok((ids(good), ids(bad)))
        };
        let kept: store::Result<_> = self.copier.politely(|| self.on_disk(keep)).await;
        let (good, bad) = kept.map_err(text)?;
        self.chores.lock().copied(&good);
        if bad.is_empty() {
            return Ok(good);
        }
        METRICS.bad_copies.inc_by(bad.len() as u64);
        let questions = bad.iter().map(|&id| (id, Question::Check)).collect();
        self.call(peer, &Ask { version: self.version(), questions, ..Ask::default() }).await?;
        Err(format!("{peer} sent a bad copy of chunk {}", bad[0]))
    }

    pub(super) async fn offer(&self, peer: &Name, entries: Vec<Entry>) -> Result<(), String> {
        self.raise(self.call(peer, &Offer { version: self.version(), entries }).await??);
        Ok(())
    }

    pub(super) async fn invite(
        &self,
        peer: &Name,
        partitions: Vec<Partition>,
    ) -> Result<(), String> {
        let accepted =
            self.call(peer, &Invite { layout: self.version().layout, partitions }).await?;
        if accepted { Ok(()) } else { Err(format!("{peer} has yet to learn the layout")) }
    }

    pub(super) async fn list(self: Arc<Self>, _: Call, request: List) -> Result<Listing, String> {
        self.copier
            .politely(|| self.on_disk(move |service| service.listing(&request)))
            .await
            .map_err(text)
    }

    pub(super) fn listing(&self, request: &List) -> store::Result<Listing> {
        let (mut listing, mut after) =
            (Listing { entries: Vec::new(), finished: 0 }, request.after);
        for range in &request.ranges {
            let room = ENTRIES_MAX - listing.entries.len();
            listing.entries.extend(self.store.list(range.clone(), after.take(), room)?);
            if listing.entries.len() == ENTRIES_MAX {
                break;
            }
            listing.finished += 1;
        }
        METRICS.compared_entries.inc_by(listing.entries.len() as u64);
        Ok(listing)
    }

    pub(super) async fn lend(
        self: Arc<Self>,
        _: Call,
        Fetch(ids): Fetch,
    ) -> Result<Vec<(Entry, Packed)>, String> {
        if ids.len() > READS_MAX {
            return Err(format!("a fetch may ask for at most {READS_MAX} chunks"));
        }
        let read = move |service: &Self| {
            let copies = service.store.entries(&ids)?.into_iter().zip(service.store.get(&ids)?);
            Ok(copies.filter_map(|(entry, packed)| entry.zip(packed)).collect())
        };
        self.copier.politely(|| self.on_disk(read)).await.map_err(text)
    }

    pub(super) async fn take_offer(
        self: Arc<Self>,
        call: Call,
        offer: Offer,
    ) -> Result<Version, String> {
        self.raise(offer.version);
        let unread = self.absorb(&call.caller, offer.entries).await?;
        unread.map_or_else(|| Ok(self.version()), |id| Err(cannot_read(&call.caller, id)))
    }

    pub(super) async fn take_stamps(
        self: Arc<Self>,
        _: Call,
        OfferStamps(offer): OfferStamps,
    ) -> Result<(Version, Vec<Fingerprint>), String> {
        self.raise(offer.version);
        let missing = self.on_disk(|service| service.merge(offer.entries)).await.map_err(text)?;
        Ok((self.version(), missing.iter().map(|entry| entry.id).collect()))
    }

    pub(super) async fn take_invitation(self: Arc<Self>, call: Call, invite: Invite) -> bool {
        let accepted = self.chores.lock().invited(&call.caller, invite.layout, &invite.partitions);
        self.chores_added.notify_one();
        accepted
    }
}

pub(super) fn cannot_read(peer: &Name, id: Fingerprint) -> String {
    format!("{peer} cannot read chunk {id}; check its disk, or `remove --force` it if that is lost")
}

pub(super) fn text(error: store::Error) -> String {
    error.to_string()
}
