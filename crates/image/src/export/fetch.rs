//! Walks a snapshot's maps and writes their data, checking every hash from the roots down.
//!
//! Holes are never visited. A chunk that this export has written before is copied from there.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use api::Client;
use api::wire::{ExportBegun, GRANTS_MAX, Grant, Granted};
use format::{BLOCK_BYTES, Chunk, FANOUT, Fingerprint, Leaf, Page, Root, SPAN_BYTES};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::mpsc;

use crate::{Error, Progress, blocking, cores, spawn};

/// Spans in memory at once, beyond one for each core: they cover the site's latency.
const SPANS_SPARE: usize = 12;
const SPANS_MAX: usize = 40;
/// Files written at once. A file takes one write at a time, but neighbours in a flock tend to be
/// alike, and a chunk that two lanes want at the same moment is fetched twice.
const LANES_MAX: usize = 3;
/// How many written chunks are remembered: about 16 GB of data, in 40 MB.
const WRITTEN_MAX: usize = 1 << 19;

pub struct Output {
    pub file: File,
    pub path: PathBuf,
    pub root: Root,
    /// Writers sleep here, since they would spin on the kernel's lock.
    pub writing: Mutex<()>,
}

#[derive(Clone)]
pub struct Fetch(Arc<Shared>);

struct Shared {
    client: Client,
    path: String,
    tops: HashMap<Fingerprint, Grant>,
    /// Where whole chunks have been written.
    written: Cache<Fingerprint, Place>,
    progress: Arc<Progress>,
}

#[derive(Clone)]
struct Place {
    output: Arc<Output>,
    offset: u64,
}

struct Span {
    output: Arc<Output>,
    number: u64,
    leaf: Leaf,
    /// One for each extent.
    grants: Vec<Grant>,
}

/// Neighbouring extents that one system call writes.
struct Run {
    offset: u64,
    length: u64,
    from: Origin,
}

enum Origin {
    Bytes(Vec<u8>),
    Written(Place),
}

impl Fetch {
    pub fn new(client: &Client, begun: &ExportBegun, progress: Arc<Progress>) -> Self {
        Self(Arc::new(Shared {
            client: client.clone(),
            path: format!("/v1/exports/{}/read", begun.id),
            tops: begun.grants.iter().map(|grant| (grant.id, *grant)).collect(),
            written: Cache::new(WRITTEN_MAX),
            progress,
        }))
    }

    /// Fills files that are all holes and already have their full length.
    pub async fn write_all(self, outputs: Vec<Arc<Output>>) -> Result<(), Error> {
        self.0.progress.total.add(outputs.iter().map(|output| output.root.data_bytes()).sum());
        let (spans, mut found) = mpsc::channel(1);
        let per_lane = outputs.len().div_ceil(LANES_MAX.min(cores().div_ceil(2))).max(1);
        let walks: Vec<_> =
            outputs.chunks(per_lane).map(|lane| self.walk(lane, spans.clone())).collect();
        drop(spans);
        let write = stream::poll_fn(move |context| found.poll_recv(context))
            .map(|span| spawn(self.clone().write(span)))
            .buffer_unordered(SPANS_MAX.min(cores() + SPANS_SPARE))
            .try_collect::<()>();
        tokio::try_join!(try_join_all(walks), write).map(drop)
    }

    async fn walk(&self, outputs: &[Arc<Output>], spans: mpsc::Sender<Span>) -> Result<(), Error> {
        for output in outputs {
            let Some(top) = output.root.top else { continue };
            let grant = self.0.tops.get(&top.page).ok_or_else(|| damaged("a root is missing"))?;
            self.descend(output, output.root.level(), vec![(0, *grant)], &spans).await?;
        }
        Ok(())
    }

    /// `pages` are of one `level`, each with its position in that level.
    async fn descend(
        &self,
        output: &Arc<Output>,
        level: u8,
        pages: Vec<(u64, Grant)>,
        spans: &mpsc::Sender<Span>,
    ) -> Result<(), Error> {
        for pages in pages.chunks(GRANTS_MAX) {
            let grants: Vec<_> = pages.iter().map(|(_, grant)| *grant).collect();
            let mut below = Vec::new();
            for ((position, grant), granted) in pages.iter().zip(self.read(&grants).await?) {
                let page = granted.packed.open(grant.id).map_err(damaged)?;
                let page = Page::decode(&page).map_err(damaged)?;
                let children = page.children();
                if page.level() != level || children.len() != granted.children.len() {
                    return Err(damaged("a map page is out of place"));
                }
                let grants =
                    children.into_iter().zip(granted.children).map(|(id, mac)| Grant { id, mac });
                match page {
                    Page::Branch(branch) => {
                        let slots = branch.children.into_keys();
                        below.extend(
                            slots.map(|slot| position * FANOUT + u64::from(slot)).zip(grants),
                        );
                    }
                    Page::Leaf(leaf) => {
                        let (output, grants) = (output.clone(), grants.collect());
                        // The receiver goes away only with an error of its own.
                        let _ = spans.send(Span { output, number: *position, leaf, grants }).await;
                    }
                }
            }
            if level > 0 {
                Box::pin(self.descend(output, level - 1, below, spans)).await?;
            }
        }
        Ok(())
    }

    async fn read(&self, grants: &[Grant]) -> Result<Vec<Granted>, Error> {
        let granted: Vec<Granted> = self.0.client.bulk(&self.0.path, &grants, grants.len()).await?;
        self.0
            .progress
            .transferred
            .add(granted.iter().map(|g| g.packed.bytes().len() as u64).sum());
        Ok(granted)
    }

    async fn write(self, span: Span) -> Result<(), Error> {
        let mut places = HashMap::new();
        let mut wanted = Vec::new();
        for grant in &span.grants {
            places.entry(grant.id).or_insert_with(|| {
                let place = self.0.written.get(&grant.id);
                wanted.extend(place.is_none().then_some(*grant));
                place
            });
        }
        let mut granted = Vec::new();
        for grants in wanted.chunks(GRANTS_MAX) {
            granted.extend(self.read(grants).await?);
        }
        blocking(move || {
            let opened = wanted.iter().zip(granted).map(|(grant, granted)| {
                Ok((grant.id, granted.packed.open(grant.id).map_err(damaged)?))
            });
            let runs = span.runs(&opened.collect::<Result<_, Error>>()?, &places)?;
            let Output { file, path, root, writing } = &*span.output;
            let turn = writing.lock();
            runs.into_iter()
                .try_for_each(|run| run.write(file))
                .map_err(Error::writing(path.display()))?;
            drop(turn);
            // Starts writing to the disk now, so that the final sync finds little left to do.
            let length = NonZeroU64::new(SPAN_BYTES);
            let _ = rustix::fs::fadvise(file, span.offset(0), length, rustix::fs::Advice::DontNeed);

            for extent in &span.leaf.extents {
                let blocks = extent.block_range();
                if extent.blocks == extent.chunk_blocks
                    && span.offset(blocks.end) <= root.size
                    && places[&extent.chunk].is_none()
                {
                    let (output, offset) = (span.output.clone(), span.offset(blocks.start));
                    self.0.written.insert(extent.chunk, Place { output, offset });
                }
            }
            self.0.progress.done.add(span.leaf.blocks() * BLOCK_BYTES as u64);
            Ok(())
        })
        .await
    }
}

impl Span {
    fn offset(&self, block: usize) -> u64 {
        self.number * SPAN_BYTES + (block * BLOCK_BYTES) as u64
    }

    fn runs(
        &self,
        chunks: &HashMap<Fingerprint, Chunk>,
        places: &HashMap<Fingerprint, Option<Place>>,
    ) -> Result<Vec<Run>, Error> {
        let mut runs: Vec<Run> = Vec::new();
        for extent in &self.leaf.extents {
            let offset = self.offset(extent.block.into());
            let end = self.offset(extent.block_range().end).min(self.output.root.size);
            let Some(length) = end.checked_sub(offset) else { break };
            let within = usize::from(extent.chunk_block) * BLOCK_BYTES;
            let last = runs.last_mut().filter(|last| last.offset + last.length == offset);
            let from = match &places[&extent.chunk] {
                Some(place) => {
                    let place = Place { offset: place.offset + within as u64, ..place.clone() };
                    if let Some(Run { from: Origin::Written(first), length: so_far, .. }) = last
                        && Arc::ptr_eq(&first.output, &place.output)
                        && first.offset + *so_far == place.offset
                    {
                        *so_far += length;
                        continue;
                    }
                    Origin::Written(place)
                }
                None => {
                    let chunk = chunks[&extent.chunk].bytes();
                    if chunk.len() != usize::from(extent.chunk_blocks) * BLOCK_BYTES {
                        return Err(damaged("a chunk is not the length that its page says"));
                    }
                    let bytes = &chunk[within..within + length as usize];
                    if let Some(Run { from: Origin::Bytes(first), length: so_far, .. }) = last {
                        first.extend_from_slice(bytes);
                        *so_far += length;
                        continue;
                    }
                    Origin::Bytes(bytes.to_vec())
                }
            };
            runs.push(Run { offset, length, from });
        }
        Ok(runs)
    }
}

impl Run {
    fn write(self, file: &File) -> io::Result<()> {
        let Place { output, offset: mut from } = match self.from {
            Origin::Bytes(bytes) => return file.write_all_at(&bytes, self.offset),
            Origin::Written(place) => place,
        };
        let (mut to, end) = (self.offset, self.offset + self.length);
        while to < end {
            let left = (end - to) as usize;
            if rustix::fs::copy_file_range(
                &output.file,
                Some(&mut from),
                file,
                Some(&mut to),
                left,
            )? == 0
            {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

fn damaged(cause: impl ToString) -> Error {
    Error::Damaged(cause.to_string())
}
