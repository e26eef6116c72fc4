//! A host's way to read a disk that is still arriving.

use std::ops::Range;
use std::sync::Arc;

use format::{Chunk, Fingerprint, Root, SPAN_BYTES};
use futures::future::try_join_all;
use tree::{ChunkSource, ReadError};

use crate::calls::{Miss, Part, Stray, Task};
use crate::crew::Crew;
use crate::maps::{absent, fill, fill_some};
use crate::{Class, Guide, LinkError, Transfer};

/// About what one piece holds. A larger read is asked for in parts, all at once.
const MISS_CHUNKS_MAX: usize = 48;

#[derive(Clone)]
enum Purpose {
    Plain,
    /// The second is given the chunks that came with the read's own.
    Stray(Stray, Arc<dyn Fn(&Chunk) + Send + Sync>),
    AlongProfile(u64),
}

/// Reads from this site, and then from the transfer's source.
#[derive(Clone)]
pub struct LinkSource {
    crew: Crew,
    transfer: Transfer,
    class: Class,
    purpose: Purpose,
}

impl LinkSource {
    pub(crate) fn new(crew: &Crew, transfer: &Transfer, class: Class) -> LinkSource {
        LinkSource {
            crew: crew.clone(),
            transfer: transfer.clone(),
            class,
            purpose: Purpose::Plain,
        }
    }

    /// Says where the guest is reading, so that a miss also brings the data around it.
    /// `root` is the disk's root as it arrived. `keep` is given the chunks that came with the read's own.
    pub fn near(
        &self,
        root: Root,
        read: Range<u64>,
        guide: Guide,
        keep: impl Fn(&Chunk) + Send + Sync + 'static,
    ) -> LinkSource {
        LinkSource {
            purpose: Purpose::Stray(Stray { root: root.map(), read, guide }, Arc::new(keep)),
            ..self.clone()
        }
    }

    /// Says how far along a boot profile the reads are, so that they take their turn in its staging.
    pub fn along_profile(&self, bytes: u64) -> LinkSource {
        LinkSource { purpose: Purpose::AlongProfile(bytes), ..self.clone() }
    }

    /// Returns once the chunks are in this site, and reads none of them.
    #[rpc::boxed]
    pub async fn summon(&self, ids: Vec<Fingerprint>) -> Result<(), LinkError> {
        let Some(key) = ids.first().map(|id| id.prefix()) else { return Ok(()) };
        let part = match self.purpose {
            Purpose::AlongProfile(bytes) => Part::Ahead(ids, bytes),
            _ => Part::Chunks(ids),
        };
        let task = Task { transfer: self.transfer.clone(), class: self.class, part };
        self.crew.call_any(&self.transfer.from, self.class, key, &task).await.map(drop)
    }

    /// A site that cannot answer is no reason not to ask the source.
    async fn find(&self, ids: &[Fingerprint]) -> Vec<Option<Chunk>> {
        self.crew.site.find(ids).await.unwrap_or_else(|_| vec![None; ids.len()])
    }

    async fn miss(
        &self,
        ids: &[Fingerprint],
        is_first_part: bool,
    ) -> Result<Vec<Chunk>, LinkError> {
        let (stray, keep) = match &self.purpose {
            Purpose::Stray(stray, keep) if is_first_part => (Some(stray.clone()), Some(keep)),
            _ => (None, None),
        };
        // The reads of one file meet at one link node, which knows what it has on its way.
        let span = |Stray { root, read, .. }: &Stray| {
            root.top.map_or(0, |top| top.page.prefix()).wrapping_add(read.start / SPAN_BYTES)
        };
        let key = stray.as_ref().map_or(ids[0].prefix(), span);
        let miss = Miss { transfer: self.transfer.clone(), ids: ids.to_vec(), stray };
        let brought = self.crew.call_any(&self.transfer.from, Class::Demand, key, &miss).await?;
        let mut chunks =
            Vec::from_iter(brought.iter().filter_map(|(id, packed)| packed.open(*id).ok()));
        if !chunks.iter().map(Chunk::id).take(ids.len()).eq(ids.iter().copied()) {
            return Err(LinkError::Unavailable(
                "a link node of this site sent bytes that fail verification".into(),
            ));
        }
        chunks.drain(ids.len()..).for_each(|chunk| keep.into_iter().for_each(|keep| keep(&chunk)));
        Ok(chunks)
    }
}

#[async_trait::async_trait]
impl ChunkSource for LinkSource {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let (mut found, mut summoned) = (vec![None; ids.len()], None);
        match self.purpose {
            // Each such miss holds up the next, so it is left to a link node to look properly.
            Purpose::Stray(..) if ids.first().is_some_and(|id| id.is_page()) => {}
            Purpose::Stray(..) => {
                fill_some(&mut found, self.crew.site.hasty().find(ids).await.unwrap_or_default())
            }
            // Link nodes gather many hosts' look-ups, where each miss from here would cost three calls.
            Purpose::AlongProfile(_) => {
                summoned = Some(self.summon(ids.to_vec()).await);
                found = self.find(ids).await;
            }
            Purpose::Plain => found = self.find(ids).await,
        }
        let lacking = absent(ids, &found);
        if self.class != Class::Demand && !lacking.is_empty() {
            summoned.transpose()?;
            self.summon(lacking.clone()).await?;
            fill_some(&mut found, self.find(&lacking).await);
        }
        let lacking = absent(ids, &found);
        let parts =
            lacking.chunks(MISS_CHUNKS_MAX).enumerate().map(|(at, ids)| self.miss(ids, at == 0));
        match try_join_all(Vec::from_iter(parts)).await {
            Ok(chunks) => Ok(fill(found, chunks.concat())),
            // A link node that cannot reach the source may not have looked in the site.
            Err(error) => {
                self.find(ids).await.into_iter().collect::<Option<_>>().ok_or(error.into())
            }
        }
    }
}
