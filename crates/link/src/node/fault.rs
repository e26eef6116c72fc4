//! Answers a read that no profile foresaw. On a fast link, the rest of its file crosses in the same trip.
//!
//! A boot's misses come one after another, so every call that one waits for in the site counts a
//! hundred times. Here it waits for two, its leaf and its claims, and the source reads meanwhile.

use std::ops::Range;
use std::sync::Arc;

use format::{Chunk, Fingerprint, Packed, Root, SPAN_BYTES};
use futures::future::{OptionFuture, join_all};
use site::Holder;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;
use tree::{ChunkSource, Mapped};

use super::around::{GUESSES_MAX, NEXT_BYTES};
use super::flight::Arrived;
use super::{Job, LinkNode};
use crate::calls::{Behind, Brought, Fault, Miss};
use crate::maps::Placed;
use crate::metrics::timed;
use crate::wire::Expect;
use crate::{Class, LinkError, maps};

/// As much as the link carries in this time crosses with the read itself, if that covers what comes next.
const AT_ONCE_S: f64 = 0.003;
const AT_ONCE_BYTES_MAX: u64 = 384 << 10;
/// It goes in pieces of this many chunks, which are claimed and coded side by side.
const PIECE_CHUNKS: usize = 5;

/// An unforeseen read, and what was to cross with it.
pub struct Hurried {
    root: Root,
    range: Range<u64>,
    /// Its leaf was absent, so at best the chunks of a like disk crossed.
    is_guess: bool,
}

/// A piece on its way. One that fails gives nothing.
type Sent = (Behind, oneshot::Receiver<Arrived>);

impl LinkNode {
    pub(super) async fn fault(
        self: Arc<Self>,
        Fault { demand, miss }: Fault,
    ) -> Result<Brought, LinkError> {
        let (job, ids) = (&self.job(&demand.transfer).await?, &demand.ids);
        let rate = self.rate(&job.pairing).await;
        let at_once = match (rate * AT_ONCE_S) as u64 {
            bytes if bytes < NEXT_BYTES => 0,
            bytes => bytes.min(AT_ONCE_BYTES_MAX),
        };
        let range = &(miss.read.start..miss.read.end.saturating_add(at_once));
        if let Some(remote) = job.pairing.remotes.pick_heard().filter(|_| at_once > 0) {
            let expect = Expect { root: miss.root, range: range.clone(), ids: ids.clone() };
            self.spawn(async move { remote.advise(&expect).await });
        }

        let (pages, wants_page) = (&self.pages.hasty(), ids.iter().any(|id| id.is_page()));
        let around = (wants_page && at_once > 0).then(|| self.look_around(job, miss.root, range));
        let here = OptionFuture::from(wants_page.then(|| pages.get(ids)));
        let look = async { tokio::join!(OptionFuture::from(around), here) };
        let (around, here) = timed(Class::Demand, "leaf", look).await;
        let ((alike, leaves), here) = (around.unwrap_or_default(), here.and_then(Result::ok));
        let mut brought = Brought { demanded: packed(here.iter().flatten()), ..Brought::default() };
        if here.is_some() && at_once == 0 {
            return Ok(brought);
        }

        let is_guess = wants_page && here.is_none();
        let hurried = Hurried { root: miss.root, range: range.clone(), is_guess };
        let is_new = self.note(job, hurried, &miss, at_once, rate) && at_once > 0;
        let send = async {
            let extents = match is_new {
                true if is_guess => alike,
                true => maps::extents_in(pages, miss.root, range).await,
                false => return Default::default(),
            };
            let (own, rest) =
                extents.split_at(extents.partition_point(|at| at.offset < miss.read.end));
            let [own, mut rest] =
                [own, rest].map(|extents| Vec::from_iter(extents.iter().map(|at| at.chunk)));
            // The file may run on into the next span.
            let is_later = |(span, _): &&Placed| span * SPAN_BYTES >= miss.read.end;
            rest.extend(leaves.iter().filter(is_later).map(|(_, leaf)| leaf.page));
            [own, rest].map(|mut chunks| {
                chunks.retain(|chunk| !ids.contains(chunk));
                self.send_for(job, &chunks)
            })
        };
        let demand = OptionFuture::from(here.is_none().then(|| self.demand(job, ids)));
        let ([own, rest], demanded) = tokio::join!(send, demand);
        let held = match demanded {
            Some(demanded) => {
                brought.demanded = packed(&demanded?);
                None
            }
            None => self.held(&own).await,
        };
        brought.following = match held {
            Some(held) => held,
            None => timed(Class::Demand, "following", gather(own)).await,
        };
        brought.behind = rest.into_iter().filter_map(worth_asking_for).collect();
        Ok(brought)
    }

    /// What a like disk has in `range`, and this disk's leaves there. While a leaf crosses so do the
    /// like disk's chunks, which are mostly the same.
    async fn look_around(
        &self,
        job: &Job,
        root: Root,
        range: &Range<u64>,
    ) -> (Vec<Mapped>, Vec<Placed>) {
        let (pages, like) = (&self.pages.hasty(), job.likes.lock().get(&root).copied());
        let alike = OptionFuture::from(like.map(|like| maps::extents_in(pages, like, range)));
        let (alike, leaves) = tokio::join!(alike, maps::leaves_in(pages, root, range));
        (alike.unwrap_or_default(), leaves)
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

    /// The pieces' chunks, if the site has them all.
    async fn held(&self, pieces: &[Sent]) -> Option<Vec<(Fingerprint, Packed)>> {
        let ids = Vec::from_iter(pieces.iter().flat_map(|(piece, _)| &piece.ids).copied());
        let found = self.site.hasty().find_packed(&ids).await.ok()?;
        ids.into_iter().zip(found).map(|(id, packed)| Some((id, packed?))).collect()
    }

    /// Sends for as many pieces as the job has room to guess at.
    fn send_for(self: &Arc<Self>, job: &Arc<Job>, ids: &[Fingerprint]) -> Vec<Sent> {
        let send = |ids: &[Fingerprint]| {
            let slot = job.guesses.clone().try_acquire_owned().ok()?;
            let (ids, flight, (sender, arrival)) =
                (ids.to_vec(), rand::random(), oneshot::channel());
            let piece =
                Behind { holder: Holder { node: self.me.clone(), flight }, ids: ids.clone() };
            let (node, job) = (self.clone(), job.clone());
            let show = move |arrived| drop((sender.send(arrived), slot));
            self.spawn(async move { _ = node.hurry(&job, flight, ids, show).await });
            Some((piece, arrival))
        };
        ids.chunks(PIECE_CHUNKS).map_while(send).collect()
    }
}

async fn gather(pieces: Vec<Sent>) -> Vec<(Fingerprint, Packed)> {
    let arrived = join_all(pieces.into_iter().map(|(_, arrival)| arrival)).await;
    arrived.iter().flatten().flat_map(|piece| piece.iter().cloned()).collect()
}

/// `None` if it has ended with nothing, as when the site has its chunks.
fn worth_asking_for((piece, mut arrival): Sent) -> Option<Behind> {
    match arrival.try_recv() {
        Ok(arrived) => (!arrived.is_empty()).then_some(piece),
        Err(TryRecvError::Empty) => Some(piece),
        Err(TryRecvError::Closed) => None,
    }
}

fn packed<'a>(chunks: impl IntoIterator<Item = &'a Chunk>) -> Vec<Packed> {
    chunks.into_iter().map(Chunk::pack).collect()
}
