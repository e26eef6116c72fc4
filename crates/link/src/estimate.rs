//! A dry run. It follows a sample of each level down, so it costs little for a flock of any size.

use std::collections::HashSet;

use format::{Chunk, Extent, Fingerprint, Name, PatchRef};
use futures::future::try_join_all;
use parking_lot::Mutex;
use site::Site;
use tree::{ChunkSource, ReadError};

use crate::code::Decoder;
use crate::crew::Crew;
use crate::maps;
use crate::plan::{at_common_places, basis};
use crate::wire::{Ask, Disk, Item, Weigh, Weight};
use crate::{Class, Estimate, LinkError, Wanted};

/// How many pages of one level are read, over all disks. Leaves are about 5 KiB each.
const PAGES_PER_LEVEL: usize = 512;
const PAGES_PER_DISK_MIN: usize = 8;
/// The source codes this many runs of this many chunks, to see how small they get.
const WEIGHED_RUNS: usize = 64;
const WEIGHED_RUN_CHUNKS: usize = 32;
/// Nothing is stored or kept, so any stamp will do.
const FLOOR: u64 = 0;

/// The pages and [shares](Extent::share) of chunks that have been counted.
type Seen = Mutex<HashSet<(Fingerprint, u8)>>;

/// Reads pages from either site, and stores none.
struct Peek<'a> {
    crew: &'a Crew,
    from: &'a Name,
}

impl Peek<'_> {
    async fn pages(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, LinkError> {
        let found = self.crew.site.find(ids).await?;
        let (absent, mut sent) = (maps::absent(ids, &found), Vec::new());
        while sent.len() < absent.len() {
            let rest = &absent[sent.len()..];
            let items = rest.iter().copied().map(Item::Id).collect();
            let ask = Ask { class: Class::Bulk, gate: None, items, stream: None };
            let piece = self.crew.relay(self.from, &ask).await??;
            let entries =
                Decoder::default().piece(&piece.bytes, (piece.count as usize).clamp(1, rest.len()));
            let pages = entries.and_then(|entries| {
                entries.into_iter().zip(rest).map(|(entry, id)| entry.open(*id, None)).collect()
            });
            let bad = || {
                LinkError::Unavailable(format!(
                    "site {} sent pages that fail verification",
                    self.from
                ))
            };
            sent.append(&mut pages.ok_or_else(bad)?);
        }
        Ok(maps::fill(found, sent))
    }
}

#[async_trait::async_trait]
impl ChunkSource for Peek<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        Ok(self.pages(ids).await?)
    }
}

#[rpc::boxed]
pub async fn estimate(crew: &Crew, from: &Name, wanted: &[Wanted]) -> Result<Estimate, LinkError> {
    let (peek, mut disks) = (Peek { crew, from }, disks(wanted));
    basis::infer(crew, from, &peek, &mut disks).await;
    let samples = sample_all(&crew.site.bulk(), &peek, &disks).await?;
    let runs = WEIGHED_RUNS.div_ceil(large(&disks));
    let each = disks.iter().zip(&samples).map(|(disk, sample)| sample.weigh(&peek, *disk, runs));
    let weights = try_join_all(Vec::from_iter(each)).await?;
    let (coded, stored) =
        weights.iter().fold((0.0, 0.0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
    let missing: f64 = samples.iter().map(|sample| sample.chunk_bytes).sum();
    let rate = crew.rate(from).await.map(|(rate, _)| rate);
    Ok(Estimate {
        logical_bytes: wanted.iter().map(|wanted| wanted.root.data_bytes()).sum(),
        missing_bytes: missing as u64,
        link_bytes: coded as u64,
        stored_bytes: stored as u64,
        seconds: rate.map(|rate| coded / rate).or((coded == 0.0).then_some(0.0)),
    })
}

/// The chunks and pages that this site lacks, uncompressed. `source` reads the disks' pages.
pub async fn missing_bytes(
    site: &Site,
    source: &dyn ChunkSource,
    wanted: &[Wanted],
) -> Result<u64, LinkError> {
    let samples = sample_all(site, source, &disks(wanted)).await?;
    Ok(samples.iter().map(|sample| sample.chunk_bytes + sample.page_bytes).sum::<f64>() as u64)
}

fn disks(wanted: &[Wanted]) -> Vec<Disk> {
    wanted.iter().map(|wanted| Disk::new(wanted.root, wanted.basis)).collect()
}

fn large(disks: &[Disk]) -> usize {
    disks.iter().filter(|disk| disk.root.level() > 0).count().max(1)
}

async fn sample_all(
    site: &Site,
    source: &dyn ChunkSource,
    disks: &[Disk],
) -> Result<Vec<Sample>, LinkError> {
    let (seen, large) = (Mutex::default(), large(disks));
    try_join_all(Vec::from_iter(disks.iter().map(|disk| sample(site, source, *disk, large, &seen))))
        .await
}

/// Some of the chunks that one disk lacks, and the bytes of all that it lacks.
struct Sample {
    chunks: Vec<(Item, Extent)>,
    chunk_bytes: f64,
    page_bytes: f64,
}

/// `seen` has what other disks have counted.
async fn sample(
    site: &Site,
    source: &dyn ChunkSource,
    disk: Disk,
    disks: usize,
    seen: &Seen,
) -> Result<Sample, LinkError> {
    // How many pages each that is read stands for, the bytes of all those, and the top's patches.
    let tally = &Mutex::new((1.0, 0.0, Vec::new()));
    let open = |_, pages| async move {
        let unsealed = maps::unsealed(site, pages, FLOOR).await?;
        let mut sample =
            at_common_places(&unsealed, (PAGES_PER_LEVEL / disks).max(PAGES_PER_DISK_MIN));
        let times =
            maps::data_bytes(&unsealed).max(1) as f64 / maps::data_bytes(&sample).max(1) as f64;
        sample.retain(|(_, page)| seen.lock().insert((page.page, 0)));
        let pages = maps::read(source, sample).await?;
        let (scale, page_bytes, patches) = &mut *tally.lock();
        *scale *= times;
        for (_, page) in &pages {
            *page_bytes += *scale * page.bytes().len() as f64;
            patches.extend(maps::patch_refs(page)?);
        }
        Ok::<_, LinkError>(pages)
    };
    let mut chunks = Vec::new();
    for (span, leaf) in open(0, maps::descend(disk.root, 0, |_| true, open).await?).await? {
        let extents = (0..).zip(maps::extents(&leaf)?);
        chunks.extend(extents.map(|(index, extent)| (Item::At { span, extent: index }, extent)));
    }
    let (scale, mut page_bytes, patches) = tally.lock().clone();
    let extents = chunks.len().max(1);
    let mut sample = Sample::lacking(site, chunks, scale, seen).await?;
    if disk.basis.is_some() {
        // Against a basis, a page costs about what its new entries do.
        page_bytes *= sample.chunks.len() as f64 / extents as f64;
    }
    let patched = sample_patches(site, source, tree::unlist(source, patches).await?, seen).await?;
    sample.chunks.extend(patched.chunks);
    sample.chunk_bytes += patched.chunk_bytes;
    sample.page_bytes = page_bytes + patched.page_bytes;
    Ok(sample)
}

async fn sample_patches(
    site: &Site,
    source: &dyn ChunkSource,
    patches: Vec<PatchRef>,
    seen: &Seen,
) -> Result<Sample, LinkError> {
    let ids = Vec::from_iter(patches.iter().map(|patch| patch.page));
    let mut listed = Vec::from_iter((0..).zip(patches).zip(site.sealed(&ids, FLOOR).await?));
    listed.retain(|((_, patch), sealed)| !sealed && seen.lock().insert((patch.page, 0)));
    let (mut chunks, mut page_bytes) = (Vec::new(), 0);
    let some = spread(&listed, PAGES_PER_DISK_MIN);
    let scale = listed.len() as f64 / some.len().max(1) as f64;
    let ids = Vec::from_iter(some.iter().map(|((_, patch), _)| patch.page));
    for (page, ((patch, _), _)) in source.get(&ids).await?.iter().zip(some) {
        page_bytes += page.bytes().len();
        chunks.extend(
            maps::patch(page)?.extents().map(|(change, _, extent)| {
                (Item::Patched { patch, change: change as u16 }, *extent)
            }),
        );
    }
    let sample = Sample::lacking(site, chunks, scale, seen).await?;
    Ok(Sample { page_bytes: scale * page_bytes as f64, ..sample })
}

impl Sample {
    /// Each of `chunks` stands for `scale` of the disk's.
    async fn lacking(
        site: &Site,
        mut chunks: Vec<(Item, Extent)>,
        scale: f64,
        seen: &Seen,
    ) -> Result<Self, LinkError> {
        chunks.retain(|(_, extent)| seen.lock().insert(extent.share().0));
        let ids: Vec<_> = chunks.iter().map(|(_, extent)| extent.chunk).collect();
        let mut held = site.have(&ids, FLOOR).await?.into_iter();
        chunks.retain(|_| held.next() == Some(false));
        let missing: usize = chunks.iter().map(|(_, extent)| extent.share().1).sum();
        let mut listed = HashSet::new();
        chunks.retain(|(_, extent)| listed.insert(extent.chunk));
        Ok(Self { chunks, chunk_bytes: scale * missing as f64, page_bytes: 0.0 })
    }

    /// The disk's link bytes and stored bytes, from how the source codes this many runs of its chunks.
    async fn weigh(
        &self,
        peek: &Peek<'_>,
        disk: Disk,
        runs: usize,
    ) -> Result<(f64, f64), LinkError> {
        let runs = spread(&Vec::from_iter(self.chunks.chunks(WEIGHED_RUN_CHUNKS)), runs);
        let weigh = |run: &[(Item, Extent)]| {
            let weigh = Weigh { disk, items: run.iter().map(|(item, _)| *item).collect() };
            async move { Ok::<_, LinkError>(peek.crew.relay(peek.from, &weigh).await??) }
        };
        let weights = try_join_all(Vec::from_iter(runs.into_iter().map(weigh))).await?;
        let sum = |bytes: fn(&Weight) -> u64| weights.iter().map(bytes).sum::<u64>() as f64;
        let scale = self.chunk_bytes / sum(|weight| weight.raw_bytes).max(1.0);
        let whole = |bytes| scale * sum(bytes) + self.page_bytes;
        Ok((whole(|weight| weight.coded_bytes), whole(|weight| weight.stored_bytes)))
    }
}

/// At most `count` of `items`, evenly spaced.
fn spread<T: Clone>(items: &[T], count: usize) -> Vec<T> {
    let count = count.min(items.len());
    (0..count).map(|i| items[(2 * i + 1) * items.len() / (2 * count)].clone()).collect()
}
