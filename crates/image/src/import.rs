//! Uploading disks: spans are cut and hashed here, and only chunks that the site asks for are sent.
//!
//! Nothing is kept on this side between runs. An import resumes because the site still has the
//! spans of the last attempt, and says so.

mod cut;
mod replica;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use api::wire::{
    self, Commit, ImportBegun, NewBranch, Outcome, Receipt, SpanReply, Spans, Uploaded,
};
use api::{Client, ClientError, Code, Empty};
use flock::{Committed, Description, ImportRequest};
use format::{FANOUT, Fingerprint, Name, Root, SPAN_BYTES};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use self::cut::{Cut, Vouchers, cut};
pub(crate) use self::replica::Replica;
use crate::{Error, Progress, Source, blocking, cores, spawn};

/// Batches of whole spans in memory at once, beyond one for each core: they cover an offer's latency.
const BATCHES_SPARE: usize = 2;
/// Compressed chunks on their way to the site. Their spans are no longer in memory by then.
const UPLOADING_BYTES_MAX: usize = 48 << 20;
/// What a batch counts for at least, which bounds the requests too.
const UPLOADING_BYTES_MIN: usize = 4 << 20;
/// Threads beyond one for each core, which cover the latency of reads.
const THREADS_SPARE: usize = 2;
/// With more in flight, a disk would offer chunks that are still on their way from the one before.
const BATCHES_MAX: usize = 12;
/// How far batches may finish ahead of a slow one.
const BATCHES_AHEAD_MAX: usize = 1024;
/// Receipts that gather before they are traded for their branches', which bounds their memory.
const LEAVES_PENDING_MAX: usize = 2048;
/// How many confirmed chunks are remembered: about 16 GB of data, in 50 MB.
const VOUCHERS_MAX: usize = 1 << 19;
/// How many stored leaves are remembered: about 256 GB of data, in 10 MB.
const RECEIPTS_MAX: usize = 1 << 16;
const REQUESTS_IN_FLIGHT: usize = 16;
/// An offer, the chunks, and once more for each thing that can change at the site in between.
const ROUNDS_MAX: usize = 6;
/// The site ends an import that it has not heard from in an hour.
const SIGN_OF_LIFE_PERIOD: Duration = Duration::from_secs(60);

pub enum Begun {
    Open(Import),
    /// An import with the same request id has already been committed.
    Done(Committed),
}

/// An import that takes data. Nothing of it shows at the site until [`Import::commit`].
#[derive(Clone)]
pub struct Import {
    client: Client,
    id: String,
    /// That of the request which began it.
    request_id: Option<String>,
    progress: Arc<Progress>,
    vouchers: Arc<Vouchers>,
    /// A span that equals one of these needs no request.
    receipts: Arc<Cache<Fingerprint, Receipt>>,
    /// More threads than this would only push each other's spans out of the processor's cache.
    threads: Arc<Semaphore>,
    uploading_bytes: Arc<Semaphore>,
}

/// A disk or a file to upload.
#[derive(Clone)]
pub struct Upload {
    pub source: Arc<dyn Source>,
    /// The VM and the disk. In an update, blocks that equal that disk's are not stored again.
    pub disk: Option<(Name, Name)>,
}

/// Pages of one level, by their position in it, ascending.
type Level = Vec<(u64, Receipt)>;

struct Batch {
    index: usize,
    upload: Upload,
    spans: Vec<u64>,
}

impl Import {
    pub async fn begin(
        client: &Client,
        flock: &Name,
        request: &ImportRequest,
    ) -> Result<Begun, Error> {
        let request_id = Some(request.request_id.clone().unwrap_or_else(|| client.request_id()));
        let request = ImportRequest { request_id: request_id.clone(), ..request.clone() };
        Ok(match client.change(&format!("/v1/flocks/{flock}/import"), &request).await? {
            ImportBegun::Open(id) => Begun::Open(Self { request_id, ..Self::join(client, id) }),
            ImportBegun::Done(committed) => Begun::Done(committed),
        })
    }

    /// Takes part in an import that was begun elsewhere.
    pub fn join(client: &Client, id: String) -> Self {
        Self {
            client: client.clone(),
            id,
            request_id: None,
            progress: Arc::default(),
            vouchers: Arc::new(Cache::new(VOUCHERS_MAX)),
            receipts: Arc::new(Cache::new(RECEIPTS_MAX)),
            threads: Arc::new(Semaphore::new(cores() + THREADS_SPARE)),
            uploading_bytes: Arc::new(Semaphore::new(UPLOADING_BYTES_MAX)),
        }
    }

    pub fn with_progress(self, progress: Arc<Progress>) -> Self {
        Self { progress, ..self }
    }

    pub fn id(&self) -> &str {
        &self.id
    }

    pub async fn upload(&self, upload: Upload) -> Result<Uploaded, Error> {
        Ok(self.upload_all(vec![upload]).await?[0])
    }

    /// Takes the disks one after another with no pause between them, so that what a disk shares
    /// with an earlier one is already at the site when it is offered.
    pub async fn upload_all(&self, uploads: Vec<Upload>) -> Result<Vec<Uploaded>, Error> {
        let sizes: Vec<_> = uploads.iter().map(|upload| upload.source.size()).collect();
        self.progress.total.add(sizes.iter().sum());
        let (batches, mut found) = mpsc::channel(1);
        let progress = self.progress.clone();
        let sources = Vec::from_iter(uploads.iter().map(|upload| upload.source.clone()));
        let scan = blocking(move || scan(uploads, &batches, &progress));

        let turns = Arc::new(Semaphore::new(BATCHES_MAX.min(cores() + BATCHES_SPARE)));
        let store = async {
            let sent =
                stream::poll_fn(move |context| found.poll_recv(context))
                    .then(|batch| turns.clone().acquire_owned().map(|turn| (batch, turn)))
                    .map(|(batch, turn)| {
                        let import = self.clone();
                        let turn = turn.expect("it is never closed");
                        spawn(async move {
                            Ok::<_, Error>((batch.index, import.send(batch, turn).await?))
                        })
                    })
                    .buffered(BATCHES_AHEAD_MAX);
            let mut sent = std::pin::pin!(sent);
            let mut disks = vec![(Level::new(), Level::new()); sizes.len()];
            while let Some((index, receipts)) = sent.try_next().await? {
                let (leaves, branches) = &mut disks[index];
                leaves.extend(receipts);
                if leaves.len() > LEAVES_PENDING_MAX {
                    let open = leaves[leaves.len() - 1].0 / FANOUT;
                    let whole = leaves.partition_point(|(span, _)| span / FANOUT < open);
                    branches.extend(self.branches(leaves.drain(..whole).collect()).await?);
                }
            }
            Ok(disks)
        };
        let read = async {
            let (((), disks), progress) = (tokio::try_join!(scan, store)?, self.progress.clone());
            let confirm = move |source: &Arc<dyn Source>| {
                source.confirm(&progress).map_err(Error::reading(source.name()))
            };
            blocking(move || sources.iter().try_for_each(confirm)).await.map(|()| disks)
        };
        let disks = tokio::select! {
            read = read => read?,
            never = self.give_signs_of_life() => match never {},
        };

        let tops: Vec<_> = (sizes.into_iter().zip(disks))
            .map(|(size, (leaves, branches))| self.finish(size, leaves, branches))
            .collect();
        stream::iter(tops).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// Zeros and repeated spans need no request, however long they take to read.
    async fn give_signs_of_life(&self) -> Infallible {
        loop {
            let done = self.progress.done.get();
            tokio::time::sleep(SIGN_OF_LIFE_PERIOD).await;
            if self.progress.done.get() > done {
                let (path, nothing) = (self.path("branches"), Vec::<NewBranch>::new());
                // A failure that lasts is reported by the next request that matters.
                let _ = self.client.bulk::<Receipt>(&path, &nothing, 0).await;
            }
        }
    }

    /// Makes the snapshot. Each root in `description` must be that of one of `uploaded`.
    pub async fn commit(
        &self,
        description: Description,
        uploaded: &[Uploaded],
    ) -> Result<Committed, Error> {
        self.commit_as(description, uploaded, None).await
    }

    /// With an `addition`, the description has only what an update adds to the flock.
    pub async fn commit_as(
        &self,
        description: Description,
        uploaded: &[Uploaded],
        addition: Option<flock::Addition>,
    ) -> Result<Committed, Error> {
        let receipts = uploaded.iter().filter_map(|uploaded| uploaded.top).collect();
        let commit = &Commit { description, receipts, addition };
        Ok(self.client.post_for(self.request_id.clone(), &self.path("commit"), commit).await?)
    }

    pub async fn abort(&self) -> Result<(), Error> {
        Ok(self.client.post(&self.path("abort"), &Empty {}).await.map(|Empty {}| ())?)
    }

    fn path(&self, step: &str) -> String {
        format!("/v1/imports/{}/{step}", self.id)
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _thread = self.threads.acquire().await;
        blocking(work).await
    }

    /// Holds `turn` while it has whole spans in memory, and room to upload once it has only their
    /// compressed chunks.
    async fn send(&self, batch: Batch, turn: OwnedSemaphorePermit) -> Result<Level, Error> {
        let Batch { upload, spans, .. } = batch;
        let (mut turn, mut _room) = (Some(turn), None);
        let cuts = spans.into_iter().map(|number| {
            let (source, progress) = (upload.source.clone(), self.progress.clone());
            self.compute(move || {
                let cut = cut(&*source, number)?;
                progress.done.add(SPAN_BYTES.min(source.size() - number * SPAN_BYTES));
                Ok::<_, Error>(cut)
            })
        });
        let mut pending: Vec<_> = try_join_all(cuts).await?.into_iter().flatten().collect();
        let mut stored = Level::new();
        pending.retain(|cut: &Cut| {
            let known = self.receipts.get(&cut.span.leaf.0);
            stored.extend(known.map(|receipt| (cut.span.number, receipt)));
            known.is_none()
        });
        for _ in 0..ROUNDS_MAX {
            if pending.is_empty() {
                stored.sort_unstable_by_key(|(span, _)| *span);
                return Ok(stored);
            }
            let spans = pending.iter_mut().map(|cut| cut.offer(&self.vouchers)).collect();
            let request = Spans { disk: upload.disk.clone(), spans };
            let replies = self.client.bulk(&self.path("spans"), &request, pending.len()).await?;
            let mut packing = Vec::new();
            for (mut cut, SpanReply { outcome, vouchers }) in pending.into_iter().zip(replies) {
                cut.keep_vouchers(vouchers, &self.vouchers);
                match outcome {
                    Outcome::Stored(receipt) => {
                        self.receipts.insert(receipt.page.page, receipt);
                        stored.push((cut.span.number, receipt));
                    }
                    Outcome::Needs(extents) => {
                        let (source, progress) = (upload.source.clone(), self.progress.clone());
                        let pack = move || cut.with_chunks(&extents, &*source, &progress);
                        packing.push(self.compute(pack));
                    }
                }
            }
            pending = try_join_all(packing).await?;
            if let Some(_turn) = turn.take().filter(|_| !pending.is_empty()) {
                let chunks = pending.iter().flat_map(|cut| &cut.span.chunks);
                let bytes: usize = chunks.map(|(_, packed)| packed.bytes().len()).sum();
                let bytes = bytes.max(UPLOADING_BYTES_MIN) as u32;
                _room = Some(self.uploading_bytes.acquire_many(bytes).await);
            }
        }
        let problem = Code::Failed.because("the site keeps losing chunks; check its `status`");
        Err(ClientError::from(problem).into())
    }

    /// Has the site store the branches over `level`.
    async fn branches(&self, level: Level) -> Result<Level, Error> {
        let groups = level.chunk_by(|a, b| a.0 / FANOUT == b.0 / FANOUT);
        let slots = |group: &[(u64, Receipt)]| -> NewBranch {
            group.iter().map(|(position, page)| ((position % FANOUT) as u8, *page)).collect()
        };
        let (positions, branches): (Vec<_>, Vec<_>) =
            groups.map(|group| (group[0].0 / FANOUT, slots(group))).unzip();
        let mut receipts: Vec<Receipt> = Vec::new();
        for request in branches.chunks(wire::BRANCHES_MAX) {
            let path = self.path("branches");
            receipts.extend(self.client.bulk::<Receipt>(&path, &request, request.len()).await?);
        }
        Ok(positions.into_iter().zip(receipts).collect())
    }

    async fn finish(
        &self,
        size: u64,
        leaves: Level,
        mut earlier: Level,
    ) -> Result<Uploaded, Error> {
        let mut level = leaves;
        for _ in 0..Root::zeros(size).level() {
            earlier.extend(self.branches(level).await?);
            level = std::mem::take(&mut earlier);
        }
        Ok(Uploaded { size, top: level.pop().map(|(_, top)| top) })
    }
}

/// Lists the spans that may hold data, until the receiver goes away. Holes cost nothing.
fn scan(
    uploads: Vec<Upload>,
    batches: &mpsc::Sender<Batch>,
    progress: &Progress,
) -> Result<(), Error> {
    for (index, upload) in uploads.into_iter().enumerate() {
        let (source, size) = (&upload.source, upload.source.size());
        let (mut offset, mut data_end) = (0, 0);
        while offset < size {
            let mut spans = Vec::new();
            while spans.len() < wire::SPANS_MAX && offset < size {
                if offset >= data_end {
                    let data = source.next_data(offset).map_err(Error::reading(source.name()))?;
                    let data = data.filter(|data| data.start < size);
                    let next =
                        data.as_ref().map_or(size, |data| data.start / SPAN_BYTES * SPAN_BYTES);
                    progress.done.add(next.saturating_sub(offset));
                    (offset, data_end) = (next.max(offset), data.map_or(size, |data| data.end));
                }
                spans.extend((offset < size).then_some(offset / SPAN_BYTES));
                offset += SPAN_BYTES;
            }
            if batches.blocking_send(Batch { index, upload: upload.clone(), spans }).is_err() {
                return Ok(());
            }
        }
    }
    Ok(())
}
