//! Takes in an import's spans, asking only for the chunks that it needs.
//!
//! No node remembers anything between requests, so any API node can take any of them. A receipt is
//! issued only for a leaf that is sealed at the request's floor.
//!
//! A caller limited to a project must show a leaf's bytes, unless they are in the snapshot being
//! updated or the project has shown them before. Until then the site is not even asked whether
//! it has them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use flock::Tally;
use format::{
    BLOCK_BYTES, Chunk, Extent, Fingerprint, Leaf, Name, Packed, Page, PageRef, Root, SPAN_BYTES,
};
use futures::future::try_join_all;
use site::Site;
use tree::ReadError;

use super::rebase::{self, Chunks};
use super::signer::Signer;
use crate::wire::{self, Outcome, SpanReply};
use crate::{Code, Problem};

/// Bounds a request's memory, however short its leaves say that the chunks are.
const READS_AT_ONCE: usize = 128;

type Lengths = HashMap<Fingerprint, usize>;

pub struct Intake {
    pub site: Site,
    pub tally: Arc<Tally>,
    pub floor: u64,
    pub signer: Signer,
    /// The site's own signer and the caller's project, if the caller is limited to one.
    pub limited: Option<(Signer, Name)>,
    /// The disk's root in the snapshot being updated.
    pub parent: Option<Root>,
}

/// What the snapshot being updated has in one request's spans.
#[derive(Default)]
struct Parent {
    /// By span, with the map's patches applied.
    leaves: HashMap<u64, Leaf>,
    /// The leaves as they are stored.
    pages: Vec<PageRef>,
}

/// A span whose leaf and chunks have passed their checks.
struct Offer {
    number: u64,
    leaf: Leaf,
    page: (PageRef, Chunk),
    /// The chunks that came with it, and their lengths.
    sent: Lengths,
    packed: Vec<(Fingerprint, Packed)>,
    /// Empty except in an update, since nothing else needs their bytes.
    opened: Chunks,
    /// Chunks that came with a voucher.
    vouched: HashSet<Fingerprint>,
    /// The span's leaf in the snapshot being updated.
    parent: Option<Leaf>,
    /// Whether the caller may learn which of these chunks the site has.
    may_ask: bool,
    reply: Option<SpanReply>,
}

impl Offer {
    fn id(&self) -> Fingerprint {
        self.page.0.page
    }

    /// The chunks that came with neither their bytes nor a voucher.
    fn unproven(&self) -> impl Iterator<Item = Fingerprint> {
        let ids = self.leaf.extents.iter().map(|extent| extent.chunk);
        ids.filter(|id| !self.sent.contains_key(id) && !self.vouched.contains(id))
    }
}

fn unanswered(offers: &mut [Offer]) -> Vec<&mut Offer> {
    offers.iter_mut().filter(|offer| offer.reply.is_none()).collect()
}

impl Intake {
    /// Also returns the pages to pin. The parent's own leaves are pinned with it, so a request that
    /// stores nothing else does not wait for the catalog.
    pub async fn take(
        &self,
        spans: Vec<wire::Span>,
    ) -> Result<(Vec<SpanReply>, Vec<(u8, PageRef)>), Problem> {
        let parent = self.read_parent(&spans).await?;
        let offers =
            try_join_all(spans.into_iter().map(|span| self.examine(span, &parent))).await?;
        let replies = self.answer(offers).await?;
        let stored = replies.iter().filter_map(|reply| match reply.outcome {
            Outcome::Stored(receipt) => Some((receipt.level, receipt.page)),
            Outcome::Needs(_) => None,
        });
        let unpinned = stored.filter(|(_, page)| !parent.pages.contains(page)).collect();
        Ok((replies, unpinned))
    }

    /// Each step asks the storage nodes once for all the spans.
    async fn answer(&self, mut offers: Vec<Offer>) -> Result<Vec<SpanReply>, Problem> {
        let mut first = unanswered(&mut offers);
        first.retain(|offer| offer.may_ask && offer.sent.is_empty());
        let ids: Vec<_> = first.iter().map(|offer| offer.id()).collect();
        for (offer, sealed) in first.into_iter().zip(self.site.sealed(&ids, self.floor).await?) {
            offer.reply = sealed.then(|| self.stored(offer));
        }

        self.resume(unanswered(&mut offers)).await?;
        let updates = unanswered(&mut offers).into_iter().map(|offer| async {
            let Some(parent) = offer.parent.take().filter(|parent| *parent != offer.leaf) else {
                return Ok::<_, Problem>(None);
            };
            let outcome = self.update(offer, parent).await?;
            let twin = match &outcome {
                Some(Outcome::Stored(receipt)) => Some((offer.id(), receipt.page)),
                _ => None,
            };
            offer.reply = outcome.map(|outcome| SpanReply { outcome, vouchers: Vec::new() });
            Ok(twin.filter(|(offered, stored)| *offered != stored.page))
        });
        let twins = Vec::from_iter(try_join_all(updates).await?.into_iter().flatten());
        self.tally.note_twins(&twins).await?;

        self.ask_for_chunks(unanswered(&mut offers)).await?;
        self.store(unanswered(&mut offers)).await?;
        Ok(offers.into_iter().map(|offer| offer.reply.expect("the rest were stored")).collect())
    }

    async fn examine(&self, span: wire::Span, parent: &Parent) -> Result<Offer, Problem> {
        let (signer, floor, is_update) = (self.signer, self.floor, self.parent.is_some());
        let mut offer = if span.chunks.is_empty() {
            check(span, &signer, floor, is_update)?
        } else {
            compute(move || check(span, &signer, floor, is_update)).await?
        };
        offer.parent = parent.leaves.get(&offer.number).cloned();
        offer.may_ask = match self.witness(&offer) {
            Some(witness) if offer.parent.as_ref() != Some(&offer.leaf) => {
                self.site.have(&[witness.id()], self.floor).await?[0]
            }
            _ => true,
        };
        Ok(offer)
    }

    fn witness(&self, offer: &Offer) -> Option<Chunk> {
        self.limited.as_ref().map(|(signer, project)| signer.witness(project, offer.id()))
    }

    /// Answers the offers that cannot be stored as they are.
    async fn ask_for_chunks(&self, offers: Vec<&mut Offer>) -> Result<(), Problem> {
        let askable = offers.iter().filter(|offer| offer.may_ask);
        let mut lacking =
            self.lacking(askable.clone().flat_map(|offer| offer.unproven()).collect()).await?;
        let held = askable.flat_map(|offer| offer.unproven()).filter(|id| !lacking.contains(id));
        let lengths = self.lengths(held.collect()).await?;
        for offer in offers.iter().filter(|offer| offer.may_ask) {
            lacking.extend(offer.unproven().filter(|id| !lengths.contains_key(id)));
            check_lengths(offer.number, &offer.leaf, &lengths)?;
        }
        for offer in offers {
            let (mut needed, held): (HashSet<_>, HashSet<_>) =
                offer.unproven().partition(|id| !offer.may_ask || lacking.contains(id));
            if !needed.is_empty() {
                let needs = (0..).zip(&offer.leaf.extents).filter(|(_, e)| needed.remove(&e.chunk));
                let outcome = Outcome::Needs(needs.map(|(position, _)| position).collect());
                let vouchers = self.vouchers(offer, |id| held.contains(id));
                offer.reply = Some(SpanReply { outcome, vouchers });
            }
        }
        Ok(())
    }

    async fn store(&self, mut offers: Vec<&mut Offer>) -> Result<(), Problem> {
        let mut packed = Vec::new();
        for offer in &mut offers {
            offer.opened.clear();
            packed.append(&mut offer.packed);
            let own = [offer.page.1.clone()].into_iter().chain(self.witness(offer));
            packed.extend(own.map(|chunk| (chunk.id(), chunk.pack())));
        }
        self.site.put_packed(packed, self.floor).await?;
        let ids: Vec<_> = offers.iter().map(|offer| offer.id()).collect();
        self.site.seal(&ids, self.floor).await?;
        offers.into_iter().for_each(|offer| offer.reply = Some(self.stored(offer)));
        Ok(())
    }

    /// Answers the offers that an earlier update has stored, if the site still has all of that.
    async fn resume(&self, mut offers: Vec<&mut Offer>) -> Result<(), Problem> {
        offers.retain(|offer| {
            offer.sent.is_empty() && offer.parent.as_ref().is_some_and(|it| *it != offer.leaf)
        });
        let twins = self.tally.twins(&Vec::from_iter(offers.iter().map(|it| it.id()))).await?;
        let resumed = offers.into_iter().zip(twins).map(|(offer, twin)| async move {
            let Some(twin) = twin else { return Ok(()) };
            let page = self.site.find(&[twin.page]).await?.pop().flatten();
            let Some(Ok(Page::Leaf(leaf))) = page.as_ref().map(Page::decode) else { return Ok(()) };
            // Asking also raises the stamps, as the seal requires.
            let ids = leaf.extents.iter().map(|extent| extent.chunk).chain([twin.page]);
            if self.lacking(ids.collect()).await?.is_empty() {
                self.site.seal(&[twin.page], self.floor).await?;
                let outcome = Outcome::Stored(self.signer.receipt(twin, 0));
                offer.reply = Some(SpanReply { outcome, vouchers: Vec::new() });
            }
            Ok::<_, Problem>(())
        });
        try_join_all(Vec::from_iter(resumed)).await.map(drop)
    }

    /// Returns `None` if the parent has lost chunks, so that the span must be stored afresh.
    async fn update(&self, offer: &Offer, parent: Leaf) -> Result<Option<Outcome>, Problem> {
        let needs: Vec<_> = rebase::changed(&parent, &offer.leaf)
            .filter(|(_, extent)| !offer.sent.contains_key(&extent.chunk))
            .map(|(position, _)| position)
            .collect();
        if !needs.is_empty() {
            return Ok(Some(Outcome::Needs(needs)));
        }
        let old = self.site.find(&rebase::replaced(&parent, &offer.leaf)).await?;
        let mut chunks = offer.opened.clone();
        chunks.extend(old.into_iter().flatten().map(|chunk| (chunk.id(), chunk)));
        let fresh = offer.leaf.clone();
        let (leaf, added) = compute(move || rebase::rebase(&parent, &fresh, &chunks)).await;
        let Some((page, encoded)) = leaf.encode_with_twin(offer.id()) else { return Ok(None) };

        // Asking about the inherited chunks also raises their stamps, as the seal requires.
        let mut lacking = self.lacking(leaf.extents.iter().map(|e| e.chunk).collect()).await?;
        let mut new: Vec<_> = added.into_iter().filter(|c| lacking.remove(&c.id())).collect();
        if !lacking.is_empty() {
            return Ok(None);
        }
        new.push(encoded);
        self.site.put(new, self.floor).await?;
        self.site.seal(&[page.page], self.floor).await?;
        Ok(Some(Outcome::Stored(self.signer.receipt(page, 0))))
    }

    /// Empty if the parent has lost a page on the way, so that these spans are stored afresh.
    async fn read_parent(&self, spans: &[wire::Span]) -> Result<Parent, Problem> {
        let Some(root) = self.parent else { return Ok(Parent::default()) };
        let numbers = spans.iter().map(|span| span.number).filter(|&number| number < root.spans());
        let ranges = Vec::from_iter(numbers.map(|n| n * SPAN_BYTES..n * SPAN_BYTES + 1));
        let site = &self.site;
        match tokio::try_join!(
            tree::leaves(site, root, &ranges),
            tree::leaf_refs(site, root, &ranges)
        ) {
            Ok((leaves, pages)) => Ok(Parent {
                leaves: leaves.into_iter().collect(),
                pages: pages.into_iter().map(|(_, page)| page).collect(),
            }),
            Err(ReadError::Missing(_) | ReadError::Unfound { .. } | ReadError::Malformed(_)) => {
                Ok(Parent::default())
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn lacking(&self, ids: HashSet<Fingerprint>) -> Result<HashSet<Fingerprint>, Problem> {
        let ids = Vec::from_iter(ids);
        let held = self.site.have_confirmed(&ids, self.floor).await?;
        Ok(ids.into_iter().zip(held).filter(|(_, held)| !held).map(|(id, _)| id).collect())
    }

    /// Of those of the chunks that can be read. No index knows a chunk's length before packing.
    async fn lengths(&self, ids: HashSet<Fingerprint>) -> Result<Lengths, Problem> {
        let mut lengths = Lengths::new();
        for some in Vec::from_iter(ids).chunks(READS_AT_ONCE) {
            let found = self.site.find(some).await?.into_iter().flatten();
            lengths.extend(found.map(|chunk| (chunk.id(), chunk.bytes().len())));
        }
        Ok(lengths)
    }

    fn stored(&self, offer: &Offer) -> SpanReply {
        let outcome = Outcome::Stored(self.signer.receipt(offer.page.0, 0));
        SpanReply { outcome, vouchers: self.vouchers(offer, |id| !offer.vouched.contains(id)) }
    }

    fn vouchers(&self, offer: &Offer, wanted: impl Fn(&Fingerprint) -> bool) -> Vec<wire::Voucher> {
        let extents = (0..).zip(&offer.leaf.extents).filter(|(_, extent)| wanted(&extent.chunk));
        extents
            .map(|(position, extent)| (position, self.signer.voucher(extent, self.floor)))
            .collect()
    }
}

/// Accepts only what cutting a span can give: whole chunks, each the length that its extent says.
fn check(
    mut span: wire::Span,
    signer: &Signer,
    floor: u64,
    is_update: bool,
) -> Result<Offer, Problem> {
    let bad = |what: &str| bad_span(span.number, what);
    let page = Chunk::verify(span.leaf.0, span.leaf.1).ok().and_then(|c| Page::decode(&c).ok());
    let Some(Page::Leaf(leaf)) = page else { return Err(bad("has a damaged leaf page")) };
    let listed: Lengths =
        leaf.extents.iter().map(|extent| (extent.chunk, length_of(extent))).collect();
    check_lengths(span.number, &leaf, &listed)?;
    let (mut sent, mut opened) = (HashMap::new(), Chunks::new());
    let mut sent_bytes = 0;
    for (id, packed) in &mut span.chunks {
        let damaged = || bad("has a damaged or stray chunk");
        if !listed.contains_key(id) || packed.bytes().len() > Packed::BYTES_MAX {
            return Err(damaged());
        }
        let length = if is_update {
            let chunk = packed.open(*id).map_err(|_| damaged())?;
            opened.entry(*id).or_insert(chunk).bytes().len()
        } else {
            packed.verify(*id).map_err(|_| damaged())?
        };
        sent_bytes += length as u64;
        if sent_bytes > SPAN_BYTES {
            return Err(bad("has more chunks than fit in it"));
        }
        // Quotas and reservations count unpacked bytes, so no chunk may be stored longer than those
        // and its codec's byte.
        if packed.bytes().len() > length + 1 {
            *packed = packed.open(*id).map_err(|_| damaged())?.pack();
        }
        sent.insert(*id, length);
    }
    check_lengths(span.number, &leaf, &sent)?;
    let mut vouched = HashSet::new();
    for (position, mac) in span.vouchers {
        let extent = leaf.extents.get(usize::from(position));
        let extent = extent.ok_or_else(|| bad("has a stray voucher"))?;
        vouched.extend(signer.check_voucher(extent, floor, mac)?.then_some(extent.chunk));
    }
    let page = leaf.encode().ok_or_else(|| bad("is empty"))?;
    Ok(Offer {
        number: span.number,
        leaf,
        page,
        sent,
        packed: span.chunks,
        opened,
        vouched,
        parent: None,
        may_ask: false,
        reply: None,
    })
}

fn length_of(extent: &Extent) -> usize {
    usize::from(extent.blocks) * BLOCK_BYTES
}

fn check_lengths(span: u64, leaf: &Leaf, known: &Lengths) -> Result<(), Problem> {
    let is_whole = |extent: &Extent| {
        extent.blocks == extent.chunk_blocks
            && known.get(&extent.chunk).is_none_or(|length| *length == length_of(extent))
    };
    if !leaf.extents.iter().all(is_whole) {
        return Err(bad_span(span, "has an extent that is not a whole chunk"));
    }
    Ok(())
}

fn bad_span(number: u64, what: &str) -> Problem {
    Code::Invalid.because(format!("span {number} {what}; import again"))
}

/// Keeps hashing off the threads that also answer guests' reads and clients' pings.
pub async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    rayon::spawn(move || drop(done.send(work())));
    result.await.expect("a panic in rayon ends the process")
}
