//! Answers a read that no profile foresaw. On a fast link, the rest of its file comes in the same reply.
//!
//! A boot's misses come one after another, so every call that one waits for in the site counts a
//! hundred times. Here it waits for two: its leaf, and its claims.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use format::{Chunk, Fingerprint, Packed, Root};
use futures::future::OptionFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tree::{ChunkSource, Mapped};

use super::around::{GUESSES_MAX, NEXT_BYTES};
use super::flight::Arrived;
use super::{Job, LinkNode};
use crate::calls::{Brought, Fault, Miss};
use crate::metrics::timed;
use crate::{Class, LinkError};

/// As much as the link carries in this time crosses with the read itself, if that covers what comes next.
const AT_ONCE_S: f64 = 0.003;
const AT_ONCE_BYTES_MAX: u64 = 384 << 10;
/// It goes in pieces of this many chunks, which are claimed and coded side by side.
const PIECE_CHUNKS: usize = 5;
/// Once its own chunks are here, a read waits for the rest for this share of its time so far.
const FOLLOWING_WAIT_SHARE: f64 = 0.25;

/// An unforeseen read, and what was to cross with it.
pub struct Hurried {
    root: Root,
    range: Range<u64>,
    /// Its leaf was absent, so at best the chunks of a like disk crossed.
    is_guess: bool,
}

/// Pieces on their way. One that fails gives nothing.
type Coming = FuturesUnordered<oneshot::Receiver<Arrived>>;

impl LinkNode {
    pub(super) async fn fault(
        self: Arc<Self>,
        Fault { demand, miss }: Fault,
    ) -> Result<Brought, LinkError> {
        let (began, job, ids) = (Instant::now(), &self.job(&demand.transfer).await?, &demand.ids);
        let rate = self.rate(&job.pairing).await;
        let at_once = match (rate * AT_ONCE_S) as u64 {
            bytes if bytes < NEXT_BYTES => 0,
            bytes => bytes.min(AT_ONCE_BYTES_MAX),
        };
        let range = miss.read.start..miss.read.end.saturating_add(at_once);

        // While a leaf crosses, so does what a like disk has in that place, which is mostly the same.
        let (pages, wants_page) = (self.pages.hasty(), ids.iter().any(|id| id.is_page()));
        let like = job.likes.lock().get(&miss.root).copied().filter(|_| wants_page && at_once > 0);
        let alike = OptionFuture::from(like.map(|like| self.extents_in(like, &range)));
        let here = OptionFuture::from(wants_page.then(|| pages.get(ids)));
        let (alike, here) = timed(Class::Demand, "leaf", async { tokio::join!(alike, here) }).await;
        let here = here.and_then(Result::ok);
        let mut brought =
            Brought { demanded: packed(here.iter().flatten()), following: Vec::new() };
        if here.is_some() && at_once == 0 {
            return Ok(brought);
        }

        let is_guess = wants_page && here.is_none();
        let hurried = Hurried { root: miss.root, range: range.clone(), is_guess };
        let mut extents = match self.note(job, hurried, &miss, at_once, rate) && at_once > 0 {
            true if is_guess => alike.unwrap_or_default(),
            true => self.extents_in(miss.root, &range).await,
            false => Vec::new(),
        };
        extents.retain(|extent| !ids.contains(&extent.chunk));
        let (own, rest) = self.send_for(job, &extents, miss.read.end);
        if here.is_none() {
            brought.demanded = packed(&self.demand(job, ids).await?);
        } else if let Some(held) = self.held(&extents, miss.read.end).await {
            return Ok(Brought { following: held, ..brought });
        }
        gather(own, &mut brought).await;
        let patience = began.elapsed().mul_f64(FOLLOWING_WAIT_SHARE);
        _ = timed(Class::Demand, "following", timeout(patience, gather(rest, &mut brought))).await;
        Ok(brought)
    }

    /// Starts the wider guesses around a new miss. Returns false if an earlier one has brought what this would.
    fn note(
        self: &Arc<Self>,
        job: &Arc<Job>,
        new: Hurried,
        miss: &Miss,
        at_once: u64,
        rate: f64,
    ) -> bool {
        let mut latest = job.hurried.lock();
        let covers = |Hurried { root, range, .. }: &&Hurried| {
            *root == miss.root && range.start <= miss.read.start && miss.read.end <= range.end
        };
        match latest.iter().find(covers) {
            Some(earlier) if new.is_guess || !earlier.is_guess => return false,
            Some(_) => {}
            None => self.bring_around(job, miss, at_once, rate),
        }
        latest.truncate(GUESSES_MAX);
        latest.push_front(new);
        true
    }

    /// Empty if a page is not here.
    async fn extents_in(&self, root: Root, range: &Range<u64>) -> Vec<Mapped> {
        let (pages, ranges) = (self.pages.hasty(), std::slice::from_ref(range));
        tree::extents(&pages, root, ranges).await.unwrap_or_default()
    }

    /// The chunks that begin before `end`, if the site has them all.
    async fn held(&self, extents: &[Mapped], end: u64) -> Option<Vec<(Fingerprint, Packed)>> {
        let ids = Vec::from_iter(extents.iter().filter(|at| at.offset < end).map(|at| at.chunk));
        let found = self.site.hasty().find_packed(&ids).await.ok()?;
        ids.into_iter().zip(found).map(|(id, packed)| Some((id, packed?))).collect()
    }

    /// Returns the pieces that begin before `end`, and the rest.
    fn send_for(
        self: &Arc<Self>,
        job: &Arc<Job>,
        extents: &[Mapped],
        end: u64,
    ) -> (Coming, Coming) {
        let (own, rest) = (Coming::new(), Coming::new());
        for piece in extents.chunks(PIECE_CHUNKS) {
            let Ok(slot) = job.guesses.clone().try_acquire_owned() else { break };
            let (node, job, (sender, arrival)) = (self.clone(), job.clone(), oneshot::channel());
            let ids = piece.iter().map(|extent| extent.chunk).collect();
            let show = move |arrived| drop((sender.send(arrived), slot));
            self.spawn(async move { _ = node.hurry(&job, ids, show).await });
            if piece[0].offset < end { &own } else { &rest }.push(arrival);
        }
        (own, rest)
    }
}

async fn gather(mut coming: Coming, brought: &mut Brought) {
    while let Some(arrived) = coming.next().await {
        brought.following.extend(arrived.unwrap_or_default().iter().cloned());
    }
}

fn packed<'a>(chunks: impl IntoIterator<Item = &'a Chunk>) -> Vec<Packed> {
    chunks.into_iter().map(Chunk::pack).collect()
}
