//! Storing, confirming and reading chunks.
//!
//! Every method takes a batch of any size, in which fingerprints may repeat, and is safe to cancel.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use format::{Chunk, Fingerprint, Name, Packed};
use futures::{StreamExt, TryStreamExt, stream};
use tree::{ChunkSink, ChunkSource, ReadError, Why, WriteError};

use super::Site;
use super::ballot::{Goal, Verdict};
use super::round::{Item, settle};
use crate::records::Hold;
use crate::wire::Question;

/// A large call is worked through in windows, so that its memory and its share of the queues are bounded.
const WINDOWS_AT_ONCE: usize = 4;
const WINDOW_CHUNKS: usize = 256;
/// In a large site a smaller window would make a call for each chunk.
const WINDOW_CHUNKS_PER_NODE: usize = 6;
const WINDOW_FINGERPRINTS: usize = 8192;
/// Chunks that one thread compresses at a time.
const PACK_CHUNKS: usize = 32;
/// Each attempt to copy a chunk to more nodes can be undone only by one more failure.
const REPAIRS_MAX: usize = 4;
/// How long a read that has failed takes to find out whether its chunk is absent.
const SECOND_LOOK: Duration = Duration::from_secs(2);

impl Site {
    /// Sends the chunks to all their holders, and returns once two have synced each, stamped `floor` or later.
    #[rpc::boxed]
    pub async fn put(&self, chunks: Vec<Chunk>, floor: u64) -> Result<(), WriteError> {
        let windows: Vec<_> =
            chunks.chunks(WINDOW_CHUNKS).map(|window| self.put_window(window, floor)).collect();
        stream::iter(windows).buffer_unordered(WINDOWS_AT_ONCE).try_collect().await
    }

    /// As [`Site::put`], for chunks that the caller has verified against their fingerprints. Nodes do not.
    #[rpc::boxed]
    pub async fn put_packed(
        &self,
        chunks: Vec<(Fingerprint, Packed)>,
        floor: u64,
    ) -> Result<(), WriteError> {
        let mut items: Vec<Item> =
            chunks.into_iter().map(|(id, packed)| item(id, Question::Put(floor, packed))).collect();
        self.settle_in_windows(Goal::Store, &mut items).await
    }

    async fn put_window(&self, chunks: &[Chunk], floor: u64) -> Result<(), WriteError> {
        let pack = |part: &[Chunk]| {
            let (bytes, part) = (part.iter().map(|chunk| chunk.bytes().len()).sum(), part.to_vec());
            let pack = move || {
                Vec::from_iter(
                    part.iter().map(|chunk| item(chunk.id(), Question::Put(floor, chunk.pack()))),
                )
            };
            self.shared.dialer.compute(self.urgent, bytes, pack)
        };
        let parts: Vec<_> = chunks.chunks(PACK_CHUNKS).map(pack).collect();
        let mut items: Vec<Item> =
            futures::future::join_all(parts).await.into_iter().flatten().collect();
        settle(self, Goal::Store, &mut items).await
    }

    /// True means two durable copies stamped `floor` or later, raised or copied inside the site if need be.
    /// False means that the caller should store it: it may yet be on nodes that are down.
    #[rpc::boxed]
    pub async fn have(&self, ids: &[Fingerprint], floor: u64) -> Result<Vec<bool>, WriteError> {
        self.confirm(Goal::Confirm, ids, Question::Have(floor), floor).await
    }

    /// As [`Site::have`] at no floor, with a false that is as certain as a None from [`Site::search`].
    #[rpc::boxed]
    pub async fn holds(&self, ids: &[Fingerprint]) -> Result<Vec<bool>, WriteError> {
        self.confirm(Goal::Seal, ids, Question::Have(0), 0).await
    }

    /// As [`Site::have`], but asks a third owner only where two disagree. So it may miss a chunk that
    /// has one copy because its writer failed before it was confirmed.
    #[rpc::boxed]
    pub async fn have_confirmed(
        &self,
        ids: &[Fingerprint],
        floor: u64,
    ) -> Result<Vec<bool>, WriteError> {
        let glances = self.ask(Goal::Glance, ids, Question::Have(floor)).await?;
        let doubted = glances.iter().filter(|item| item.verdict == Some(Verdict::Short));
        let mut settled =
            self.have(&Vec::from_iter(doubted.map(|item| item.id)), floor).await?.into_iter();
        let held = |item: &Item| match item.verdict {
            Some(Verdict::Short) => settled.next() == Some(true),
            verdict => verdict == Some(Verdict::Yes),
        };
        Ok(glances.iter().map(held).collect())
    }

    /// Records on two copies that everything below these stored pages is stamped `floor` or later.
    #[rpc::boxed]
    pub async fn seal(&self, pages: &[Fingerprint], floor: u64) -> Result<(), WriteError> {
        let sealed =
            self.presuming().confirm(Goal::Seal, pages, Question::Seal(floor), floor).await?;
        match sealed.iter().position(|sealed| !sealed) {
            Some(at) => Err(WriteError::Unavailable(format!(
                "page {} is not stored, so it cannot be sealed",
                pages[at]
            ))),
            None => Ok(()),
        }
    }

    /// True means a seal stamped `floor` or later on two copies.
    #[rpc::boxed]
    pub async fn sealed(&self, pages: &[Fingerprint], floor: u64) -> Result<Vec<bool>, WriteError> {
        let items = self.ask(Goal::Probe, pages, Question::Sealed(floor)).await?;
        Ok(items.iter().map(|item| item.verdict == Some(Verdict::Yes)).collect())
    }

    /// Reads and verifies each chunk from one of its copies, trying another if that is slow or bad.
    /// For chunks that can be had elsewhere: it does not wait for nodes that are down, so None is no
    /// more certain than a false from [`Site::have`].
    #[rpc::boxed]
    pub async fn find(&self, ids: &[Fingerprint]) -> Result<Vec<Option<Chunk>>, ReadError> {
        let items = self.ask(Goal::Look, ids, Question::Read).await.map_err(unavailable)?;
        Ok(items.into_iter().map(|item| item.chunk).collect())
    }

    /// As [`Site::find`], for chunks that should be here. It waits for holders and stand-ins that are
    /// down. Only [`Site::look_up`] can tell that a chunk which this misses is nowhere.
    #[rpc::boxed]
    pub async fn search(&self, ids: &[Fingerprint]) -> Result<Vec<Option<Chunk>>, ReadError> {
        let items = self.ask(Goal::Read, ids, Question::Read).await.map_err(unavailable)?;
        Ok(items.into_iter().map(|item| item.chunk).collect())
    }

    /// As [`Site::search`], but returns the stored form, having verified it.
    #[rpc::boxed]
    pub async fn find_packed(&self, ids: &[Fingerprint]) -> Result<Vec<Option<Packed>>, ReadError> {
        let items = self.ask(Goal::Read, ids, Question::Read).await.map_err(unavailable)?;
        Ok(items.into_iter().map(|item| item.packed).collect())
    }

    /// Has every live holder read and hash its copy, and counts the good ones. Bad ones are then repaired.
    #[rpc::boxed]
    pub async fn copies(&self, ids: &[Fingerprint]) -> Result<Vec<u8>, ReadError> {
        let chunks = Vec::from_iter(ids.iter().map(|&id| (id, None)));
        Ok(self.copies_of_length(&chunks).await?.0)
    }

    /// As [`Site::copies`], but a chunk that has not the bytes given for it has no good copy.
    /// Also returns the nodes that are up and gave no answer, whose copies the counts leave out.
    #[rpc::boxed]
    pub async fn copies_of_length(
        &self,
        chunks: &[(Fingerprint, Option<u64>)],
    ) -> Result<(Vec<u8>, BTreeSet<Name>), ReadError> {
        let check = |&(id, bytes): &(Fingerprint, Option<u64>)| {
            item(id, bytes.map_or(Question::Check, Question::CheckLength))
        };
        let mut items = Vec::from_iter(chunks.iter().map(check));
        self.settle_in_windows(Goal::Count, &mut items).await.map_err(unavailable)?;
        let count = |item: &Item| {
            if let Some(Verdict::Counted(copies)) = item.verdict { copies } else { 0 }
        };
        let unheard = items.iter().flat_map(|item| &item.unheard).map(|(name, ..)| name.clone());
        Ok((items.iter().map(count).collect(), unheard.collect()))
    }

    /// A sink that stores and seals at the hold's floor.
    pub fn writer(&self, hold: &Hold) -> Writer {
        Writer { site: self.clone(), floor: hold.floor }
    }

    pub(super) async fn ask(
        &self,
        goal: Goal,
        ids: &[Fingerprint],
        question: Question,
    ) -> Result<Vec<Item>, WriteError> {
        let mut items: Vec<Item> = ids.iter().map(|&id| item(id, question.clone())).collect();
        self.settle_in_windows(goal, &mut items).await?;
        Ok(items)
    }

    /// Reads every item or fails. It does not wait for nodes that are down and too few to have
    /// confirmed a chunk, or that were given up, but names them in [`ReadError::Unfound`].
    pub(super) async fn read_all(&self, items: &mut [Item]) -> Result<(), ReadError> {
        // One who presumes has a source to turn to, or asks again.
        let site = if self.presumes { self.for_mending() } else { self.for_data() };
        let absentees = self.absentees();
        if let Err(error) = site.settle_in_windows(Goal::Read, items).await {
            // The wait may have been for one node, while the others had lost their copies.
            let site = site.for_mending().with_patience(SECOND_LOOK.min(self.patience));
            let again = Box::pin(site.settle_in_windows(Goal::Read, items)).await;
            again.map_err(|_| unavailable(error))?;
        }
        if !self.presumes {
            Box::pin(self.hear_slow_nodes(items)).await;
        }
        let absent = items.iter().filter(|item| item.packed.is_none());
        let absent = absent.map(|item| (item, absentees.that_may_have(item.id)));
        let Some((&Item { id, ref unheard, .. }, given_up)) =
            absent.min_by_key(|(item, names)| item.unheard.len() + names.len())
        else {
            return Ok(());
        };
        if unheard.is_empty() {
            return Err(ReadError::missing_unless_on(id, &given_up));
        }
        let given_up = given_up.into_iter().map(|name| (name, Why::GivenUp));
        let unheard = unheard.iter().map(|(name, _, why)| (name.clone(), *why));
        Err(ReadError::Unfound { id, unheard: given_up.chain(unheard).collect() })
    }

    /// Looks again for chunks that were presumed absent although none of their nodes is gone.
    async fn hear_slow_nodes(&self, items: &mut [Item]) {
        let mut absent = Vec::from_iter(items.iter_mut().filter(|item| item.packed.is_none()));
        // One that is certainly absent fails the read anyway.
        if absent.iter().any(|item| item.unheard.is_empty()) {
            return;
        }
        absent.retain(|item| !item.unheard.iter().any(|(_, vote, _)| vote.is_gone()));
        let mut again = Vec::from_iter(
            absent
                .iter()
                .map(|old| Item { verifies: old.verifies, ..item(old.id, Question::Read) }),
        );
        // What this leaves unsettled stays presumed absent.
        _ = self.with_patience(SECOND_LOOK).settle_in_windows(Goal::Read, &mut again).await;
        for (old, new) in absent.into_iter().zip(again).filter(|(_, new)| new.verdict.is_some()) {
            *old = new;
        }
    }

    pub(super) async fn settle_in_windows(
        &self,
        goal: Goal,
        items: &mut [Item],
    ) -> Result<(), WriteError> {
        let window = if matches!(goal, Goal::Confirm | Goal::Seal | Goal::Glance | Goal::Probe) {
            WINDOW_FINGERPRINTS
        } else {
            WINDOW_CHUNKS.max(WINDOW_CHUNKS_PER_NODE * self.nodes())
        };
        let windows: Vec<_> =
            items.chunks_mut(window).map(|items| settle(self, goal, items)).collect();
        stream::iter(windows).buffer_unordered(WINDOWS_AT_ONCE).try_collect().await
    }

    /// Gets a quorum to say yes, first copying any chunk that too few of the answering holders have.
    async fn confirm(
        &self,
        goal: Goal,
        ids: &[Fingerprint],
        question: Question,
        floor: u64,
    ) -> Result<Vec<bool>, WriteError> {
        let mut confirmed = vec![false; ids.len()];
        let mut open: Vec<usize> = (0..ids.len()).collect();
        for _ in 0..REPAIRS_MAX {
            let asked: Vec<Fingerprint> = open.iter().map(|&at| ids[at]).collect();
            let items = self.ask(goal, &asked, question.clone()).await?;
            let mut short = Vec::new();
            for (at, item) in open.drain(..).zip(items) {
                confirmed[at] = item.verdict == Some(Verdict::Yes);
                short.extend((item.verdict == Some(Verdict::Short)).then_some(at));
            }
            for part in short.chunks(WINDOW_CHUNKS * WINDOWS_AT_ONCE) {
                let wanted: Vec<Fingerprint> = part.iter().map(|&at| ids[at]).collect();
                let found = self.presuming().ask(Goal::Read, &wanted, Question::Read).await?;
                open.extend(
                    part.iter()
                        .zip(&found)
                        .filter(|(_, item)| item.packed.is_some())
                        .map(|(&at, _)| at),
                );
                self.put_packed(
                    found.into_iter().filter_map(|item| Some((item.id, item.packed?))).collect(),
                    floor,
                )
                .await?;
            }
            if open.is_empty() {
                return Ok(confirmed);
            }
        }
        Err(WriteError::Unavailable(format!(
            "storage nodes keep losing chunk {}; look at their logs",
            ids[open[0]]
        )))
    }
}

pub(super) fn item(id: Fingerprint, question: Question) -> Item {
    let (verdict, packed, chunk, unheard, is_in_one_rack) = Default::default();
    Item { id, question, verdict, verifies: true, packed, chunk, unheard, is_in_one_rack }
}

fn unavailable(error: WriteError) -> ReadError {
    ReadError::Unavailable(error.to_string())
}

#[async_trait]
impl ChunkSource for Site {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let mut items = Vec::from_iter(ids.iter().map(|&id| item(id, Question::Read)));
        self.read_all(&mut items).await?;
        Ok(items.into_iter().map(|item| item.chunk.expect("all were read")).collect())
    }
}

/// Made by [`Site::writer`].
#[derive(Clone)]
pub struct Writer {
    site: Site,
    floor: u64,
}

#[async_trait]
impl ChunkSink for Writer {
    async fn put(&self, chunks: Vec<Chunk>) -> Result<(), WriteError> {
        self.site.put(chunks, self.floor).await
    }

    async fn seal(&self, pages: &[Fingerprint]) -> Result<(), WriteError> {
        self.site.seal(pages, self.floor).await
    }
}
