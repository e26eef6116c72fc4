//! Takes in an import's spans, asking only for the chunks that it needs.
//!
//! Nothing is remembered between requests, so any API node can take any of them. A receipt is
//! issued only for a leaf that is sealed at the import's floor.
//!
//! A caller limited to a project must show a leaf's bytes, unless they are in the snapshot being
//! updated or the project has shown them before. Until then the site is not even asked whether
//! it has them.

use std::collections::HashSet;

use format::{
    BLOCK_BYTES, Chunk, Fingerprint, Leaf, Name, Packed, Page, PageRef, Root, SPAN_BYTES,
};
use site::Site;
use tree::ReadError;

use super::rebase::{self, Chunks};
use super::signer::Signer;
use crate::wire::{self, SpanReply};
use crate::{Code, Problem};

pub struct Intake {
    pub site: Site,
    pub floor: u64,
    pub signer: Signer,
    /// The site's own signer and the caller's project, if the caller is limited to one.
    pub limited: Option<(Signer, Name)>,
    /// The disk's root in the snapshot being updated.
    pub parent: Option<Root>,
}

/// A span whose leaf and chunks have passed their checks.
struct Offer {
    number: u64,
    leaf: Leaf,
    page: (PageRef, Chunk),
    sent: Chunks,
    packed: Vec<(Fingerprint, Packed)>,
}

impl Intake {
    pub async fn take(&self, span: wire::Span) -> Result<SpanReply, Problem> {
        let offer =
            if span.chunks.is_empty() { check(span) } else { compute(|| check(span)).await }?;
        let parent = self.parent_leaf(offer.number).await?;
        let id = offer.page.0.page;
        let witness = self.limited.as_ref().map(|(signer, project)| signer.witness(project, id));
        let may_ask = match &witness {
            Some(witness) if parent.as_ref() != Some(&offer.leaf) => {
                self.site.have(&[witness.id()], self.floor).await?[0]
            }
            _ => true,
        };
        if may_ask && offer.sent.is_empty() && self.site.sealed(&[id], self.floor).await?[0] {
            return Ok(self.stored(offer.page.0));
        }
        if let Some(parent) = parent.filter(|parent| *parent != offer.leaf)
            && let Some(reply) = self.update(&offer, parent).await?
        {
            return Ok(reply);
        }

        let unsent = offer.leaf.extents.iter().map(|extent| extent.chunk);
        let unsent: HashSet<_> = unsent.filter(|id| !offer.sent.contains_key(id)).collect();
        let mut lacking = if may_ask { self.lacking(unsent).await? } else { unsent };
        if !lacking.is_empty() {
            let needs = (0..).zip(&offer.leaf.extents).filter(|(_, e)| lacking.remove(&e.chunk));
            return Ok(SpanReply::Needs(needs.map(|(position, _)| position).collect()));
        }
        let Offer { page: (page, encoded), mut packed, .. } = offer;
        packed.extend([encoded].iter().chain(&witness).map(|chunk| (chunk.id(), chunk.pack())));
        self.site.put_packed(packed, self.floor).await?;
        self.seal(page).await
    }

    /// Returns `None` if the parent has lost chunks, so that the span must be stored afresh.
    async fn update(&self, offer: &Offer, parent: Leaf) -> Result<Option<SpanReply>, Problem> {
        let needs: Vec<_> = rebase::changed(&parent, &offer.leaf)
            .filter(|(_, extent)| !offer.sent.contains_key(&extent.chunk))
            .map(|(position, _)| position)
            .collect();
        if !needs.is_empty() {
            return Ok(Some(SpanReply::Needs(needs)));
        }
        let old = self.site.find(&rebase::replaced(&parent, &offer.leaf)).await?;
        let mut chunks = offer.sent.clone();
        chunks.extend(old.into_iter().flatten().map(|chunk| (chunk.id(), chunk)));
        let fresh = offer.leaf.clone();
        let (leaf, added) = compute(move || rebase::rebase(&parent, &fresh, &chunks)).await;
        let Some((page, encoded)) = leaf.encode() else { return Ok(None) };

        // Asking about the inherited chunks also raises their stamps, as the seal requires.
        let mut lacking = self.lacking(leaf.extents.iter().map(|e| e.chunk).collect()).await?;
        let mut new: Vec<_> = added.into_iter().filter(|c| lacking.remove(&c.id())).collect();
        if !lacking.is_empty() {
            return Ok(None);
        }
        new.push(encoded);
        self.site.put(new, self.floor).await?;
        self.seal(page).await.map(Some)
    }

    async fn parent_leaf(&self, number: u64) -> Result<Option<Leaf>, Problem> {
        let Some(root) = self.parent.filter(|root| number < root.spans()) else { return Ok(None) };
        let span = number * SPAN_BYTES..number * SPAN_BYTES + 1;
        match tree::leaves(&self.site, root, &[span]).await {
            Ok(mut leaves) => Ok(leaves.pop().map(|(_, leaf)| leaf)),
            Err(ReadError::Missing(_) | ReadError::Malformed(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn lacking(&self, ids: HashSet<Fingerprint>) -> Result<HashSet<Fingerprint>, Problem> {
        let ids = Vec::from_iter(ids);
        let held = self.site.have(&ids, self.floor).await?;
        Ok(ids.into_iter().zip(held).filter(|(_, held)| !held).map(|(id, _)| id).collect())
    }

    async fn seal(&self, page: PageRef) -> Result<SpanReply, Problem> {
        self.site.seal(&[page.page], self.floor).await?;
        Ok(self.stored(page))
    }

    fn stored(&self, page: PageRef) -> SpanReply {
        SpanReply::Stored(self.signer.receipt(page, 0))
    }
}

/// Accepts only what cutting a span can give: whole chunks, each the length that its extent says.
fn check(span: wire::Span) -> Result<Offer, Problem> {
    let bad =
        |what: &str| Code::Invalid.because(format!("span {} {what}; import again", span.number));
    let page = Chunk::verify(span.leaf.0, span.leaf.1).ok().and_then(|c| Page::decode(&c).ok());
    let Some(Page::Leaf(leaf)) = page else { return Err(bad("has a damaged leaf page")) };
    let listed: HashSet<_> = leaf.extents.iter().map(|extent| extent.chunk).collect();
    let mut sent = Chunks::new();
    let mut sent_bytes = 0;
    for (id, packed) in &span.chunks {
        let fits = listed.contains(id) && packed.bytes().len() <= Packed::BYTES_MAX;
        let chunk = fits.then(|| packed.open(*id).ok()).flatten();
        let chunk = chunk.ok_or_else(|| bad("has a damaged or stray chunk"))?;
        sent_bytes += chunk.bytes().len() as u64;
        if sent_bytes > SPAN_BYTES {
            return Err(bad("has more chunks than fit in it"));
        }
        sent.insert(*id, chunk);
    }
    for extent in &leaf.extents {
        let length = usize::from(extent.blocks) * BLOCK_BYTES;
        if extent.blocks != extent.chunk_blocks
            || sent.get(&extent.chunk).is_some_and(|chunk| chunk.bytes().len() != length)
        {
            return Err(bad("has an extent that is not a whole chunk"));
        }
    }
    let page = leaf.encode().ok_or_else(|| bad("is empty"))?;
    Ok(Offer { number: span.number, leaf, page, sent, packed: span.chunks })
}

/// Keeps hashing off the threads that also answer guests' reads and clients' pings.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    rayon::spawn(move || drop(done.send(work())));
    result.await.expect("a panic in rayon ends the process")
}
