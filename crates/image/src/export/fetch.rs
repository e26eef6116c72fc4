//! Walks a snapshot's maps and writes their data, checking every hash from the roots down.
//!
//! Zeros are never visited. Disks are written side by side, the same span of each at once, so what
//! clones share with their base is fetched and checked once for all of them.

use std::collections::HashMap;
use std::sync::Arc;

use api::Client;
use api::wire::{ExportBegun, GRANTS_MAX, Grant, Granted};
use format::{BLOCK_BYTES, FANOUT, Fingerprint, Leaf, Page, PatchRef, SPAN_BYTES};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, mpsc};

use super::loads::{Bundles, Chunks, Load, Loads};
use super::output::{Blank, Output};
use super::patches::{Granting, Patches};
use crate::{Error, Progress, blocking, cores, spawn};

/// Only these are open, since a flock may have more disks than a process can have files.
const DISKS_AT_ONCE: usize = 32;
/// Rows in progress, beyond one for each core: they cover the latency of the site and the files.
const ROWS_SPARE: usize = 12;
const WRITES_AT_ONCE: usize = 16;
const OUT_OF_PLACE: &str = "a map page is out of place";

#[derive(Clone)]
pub struct Fetch(Arc<Shared>);

struct Shared {
    client: Client,
    path: String,
    tops: HashMap<Fingerprint, Grant>,
    writes: Semaphore,
    bundles: parking_lot::Mutex<Bundles>,
    progress: Arc<Progress>,
}

struct Span {
    output: Arc<Output>,
    number: u64,
    leaf: Leaf,
    /// One for each extent.
    grants: Vec<Grant>,
}

/// One disk's walk.
struct Walk<'a> {
    output: &'a Arc<Output>,
    spans: mpsc::Sender<Span>,
    patches: Patches,
}

/// The spans that some disks have at one place.
type Row = Vec<Span>;

impl Fetch {
    pub fn new(client: &Client, begun: &ExportBegun, progress: Arc<Progress>) -> Self {
        Self(Arc::new(Shared {
            client: client.clone(),
            path: format!("/v1/exports/{}/read", begun.id),
            tops: begun.grants.iter().map(|grant| (grant.id, *grant)).collect(),
            writes: Semaphore::new(WRITES_AT_ONCE),
            bundles: Default::default(),
            progress,
        }))
    }

    pub fn tops(&self) -> &HashMap<Fingerprint, Grant> {
        &self.0.tops
    }

    /// Fills the files and syncs them.
    pub async fn write_all(self, mut blanks: Vec<Blank>) -> Result<(), Error> {
        self.0.progress.total.add(blanks.iter().map(|blank| blank.root.data_bytes()).sum());
        // Clones have the same size.
        blanks.sort_by_key(|blank| blank.root.size);
        for blanks in blanks.chunks(DISKS_AT_ONCE) {
            let outputs = blanks.iter().map(|blank| blank.open().map(Arc::new));
            let outputs = outputs.collect::<Result<Vec<_>, _>>()?;
            self.write_together(&outputs).await?;
            // Syncs that overlap share the file system's commits.
            try_join_all(outputs.into_iter().map(|output| blocking(move || output.sync()))).await?;
        }
        Ok(())
    }

    async fn write_together(&self, outputs: &[Arc<Output>]) -> Result<(), Error> {
        let (rows, found) = mpsc::channel(1);
        let walk = async move { self.walk_together(outputs, &rows).await };
        let covered = stream::unfold((found, Loads::default()), |(mut found, mut loads)| async {
            let row: Row = found.recv().await?;
            let covering = loads.cover(Vec::from_iter(row.iter().flat_map(Span::chunks))).await;
            Some(((row, covering), (found, loads)))
        });
        let write = covered
            .map(|(row, loads)| spawn(self.clone().write(row, loads)))
            .buffer_unordered(cores() + ROWS_SPARE)
            .try_collect::<()>();
        tokio::try_join!(walk, write).map(drop)
    }

    async fn walk_together(
        &self,
        outputs: &[Arc<Output>],
        rows: &mpsc::Sender<Row>,
    ) -> Result<(), Error> {
        let (senders, mut disks): (Vec<_>, Vec<_>) =
            outputs.iter().map(|_| mpsc::channel::<Span>(1)).unzip();
        let walks = outputs.iter().zip(senders).map(|(output, spans)| async move {
            let Some(top) = output.root.top else { return Ok(()) };
            let grant = self.0.tops.get(&top.page).ok_or_else(|| damaged("a root is missing"))?;
            let mut walk = Walk { output, spans, patches: Patches::default() };
            self.descend(&mut walk, output.root.level(), vec![(0, *grant)]).await?;
            self.emit(&mut walk, Vec::new(), output.root.spans()).await
        });
        let merge = async {
            let mut next: Vec<Option<Span>> = disks.iter().map(|_| None).collect();
            loop {
                for (next, disk) in next.iter_mut().zip(&mut disks).filter(|(n, _)| n.is_none()) {
                    *next = disk.recv().await;
                }
                let Some(first) = next.iter().flatten().map(|span| span.number).min() else {
                    return Ok(());
                };
                let row = next.iter_mut().filter_map(|next| next.take_if(|s| s.number == first));
                // The receiver goes away only with an error of its own.
                let _ = rows.send(row.collect()).await;
            }
        };
        tokio::try_join!(try_join_all(Vec::from_iter(walks)), merge).map(drop)
    }

    /// `pages` are of one `level`, each with its position in that level.
    async fn descend(
        &self,
        walk: &mut Walk<'_>,
        level: u8,
        pages: Vec<(u64, Grant)>,
    ) -> Result<(), Error> {
        for pages in pages.chunks(GRANTS_MAX) {
            let (positions, grants): (Vec<_>, Vec<_>) = pages.iter().copied().unzip();
            let (mut below, mut leaves) = (Vec::new(), Vec::new());
            for (position, (page, mut grants)) in
                positions.into_iter().zip(self.open(&grants).await?)
            {
                match page {
                    Page::Branch(branch) if branch.level == level => {
                        let own = grants.split_off(branch.children.len());
                        self.list(&mut walk.patches, branch.patches, own).await?;
                        let slots = branch.children.into_keys();
                        below.extend(
                            slots.map(|slot| position * FANOUT + u64::from(slot)).zip(grants),
                        );
                    }
                    Page::Leaf(leaf) if level == 0 => leaves.push((position, (leaf, grants))),
                    _ => return Err(damaged(OUT_OF_PLACE)),
                }
            }
            match leaves.last().map(|(last, _)| last + 1) {
                Some(end) => self.emit(walk, leaves, end).await?,
                None => Box::pin(self.descend(walk, level - 1, below)).await?,
            }
        }
        Ok(())
    }

    async fn list(
        &self,
        patches: &mut Patches,
        listed: Vec<PatchRef>,
        grants: Vec<Grant>,
    ) -> Result<(), Error> {
        for (it, grant) in listed.into_iter().zip(grants) {
            if !it.is_list() {
                patches.list(vec![it], vec![grant]);
            } else if let Some((page, grants)) = self.open(&[grant]).await?.pop() {
                patches.list(it.listed(&page).map_err(damaged)?.to_vec(), grants);
            }
        }
        Ok(())
    }

    /// Hands on every span before `end` that has data. `leaves` are their stored leaves.
    async fn emit(
        &self,
        walk: &mut Walk<'_>,
        leaves: Vec<(u64, Granting)>,
        end: u64,
    ) -> Result<(), Error> {
        for grants in walk.patches.unread_before(end).chunks(GRANTS_MAX) {
            for (grant, (page, grants)) in grants.iter().zip(self.open(grants).await?) {
                let Page::Patch(patch) = page else { return Err(damaged(OUT_OF_PLACE)) };
                walk.patches.add(grant.id, patch, grants);
            }
        }
        for (number, (leaf, grants)) in walk.patches.apply(leaves, end) {
            let span = Span { output: walk.output.clone(), number, leaf, grants };
            // The receiver goes away only with an error of its own.
            let _ = walk.spans.send(span).await;
        }
        Ok(())
    }

    /// Each page, with a grant for each of its children.
    async fn open(&self, grants: &[Grant]) -> Result<Vec<(Page, Vec<Grant>)>, Error> {
        let open = |(grant, granted): (&Grant, Granted)| {
            let page = granted.packed.open(grant.id).map_err(damaged)?;
            let page = Page::decode(&page).map_err(damaged)?;
            let children = page.children();
            if children.len() != granted.children.len() {
                return Err(damaged(OUT_OF_PLACE));
            }
            let grants = children.into_iter().zip(granted.children);
            Ok((page, grants.map(|(id, mac)| Grant { id, mac }).collect()))
        };
        grants.iter().zip(self.read(grants).await?).map(open).collect()
    }

    pub async fn read(&self, grants: &[Grant]) -> Result<Vec<Granted>, Error> {
        let granted: Vec<Granted> = self.0.client.bulk(&self.0.path, &grants, grants.len()).await?;
        self.0
            .progress
            .transferred
            .add(granted.iter().map(|g| g.packed.bytes().len() as u64).sum());
        Ok(granted)
    }

    async fn load(&self, load: &Arc<Load>) -> Result<Chunks, Error> {
        let kept = Vec::from_iter(load.grants.iter().map(|it| self.0.bundles.lock().get(it.id)));
        let wanted = load.grants.iter().zip(&kept).filter(|(_, kept)| kept.is_none());
        let wanted = Vec::from_iter(wanted.map(|(grant, _)| *grant));
        let reads = wanted.chunks(GRANTS_MAX).map(|grants| self.read(grants));
        let mut read = try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten();
        let next = |kept: Option<_>| kept.or_else(|| Some(read.next()?.packed));
        let packed = Vec::from_iter(kept.into_iter().map_while(next));
        let (load, shared) = (load.clone(), self.0.clone());
        blocking(move || {
            let chunks = load.open(&packed).map_err(damaged)?;
            let mut bundles = shared.bundles.lock();
            for (Grant { id, .. }, packed) in load.grants.iter().zip(&packed) {
                bundles.offer(*id, &chunks[id], packed);
            }
            Ok(chunks)
        })
        .await
    }

    async fn write(self, spans: Row, loads: Vec<Arc<Load>>) -> Result<(), Error> {
        let loaded = loads.iter().map(|load| load.chunks.get_or_try_init(|| self.load(load)));
        let chunks = try_join_all(Vec::from_iter(loaded)).await?.into_iter().flatten();
        let chunks = &Arc::new(Chunks::from_iter(chunks.map(|(id, bytes)| (*id, bytes.clone()))));
        let shared = &self.0;
        let writes = spans.into_iter().map(|span| async move {
            let (output, chunks) = (span.output.clone(), chunks.clone());
            let _turns = (output.turn().await, shared.writes.acquire().await);
            let bytes = span.leaf.blocks() * BLOCK_BYTES as u64;
            blocking(move || span.write(&chunks)).await?;
            shared.progress.done.add(bytes);
            Ok(())
        });
        try_join_all(Vec::from_iter(writes)).await.map(drop)
    }
}

impl Span {
    fn chunks(&self) -> impl Iterator<Item = (Grant, u8)> {
        self.grants.iter().copied().zip(self.leaf.extents.iter().map(|extent| extent.chunk_blocks))
    }

    fn write(&self, chunks: &Chunks) -> Result<(), Error> {
        let adjoin =
            |a: &format::Extent, b: &format::Extent| a.block_range().end == b.block_range().start;
        for run in self.leaf.extents.chunk_by(adjoin) {
            let slices = run.iter().map(|extent| {
                let chunk = &chunks[&extent.chunk];
                if chunk.len() != usize::from(extent.chunk_blocks) * BLOCK_BYTES {
                    return Err(damaged("a chunk is not the length that its page says"));
                }
                let within = usize::from(extent.chunk_block) * BLOCK_BYTES;
                Ok(&chunk[within..][..usize::from(extent.blocks) * BLOCK_BYTES])
            });
            let offset = self.number * SPAN_BYTES + u64::from(run[0].block) * BLOCK_BYTES as u64;
            self.output.write(offset, &slices.collect::<Result<Vec<_>, _>>()?)?;
        }
        Ok(())
    }
}

fn damaged(cause: impl ToString) -> Error {
    Error::Damaged(cause.to_string())
}
