//! Any node's way to the link.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catalog::CatalogError;
use format::{Chunk, Fingerprint, Name, Packed, Root, SPAN_BYTES};
use futures::future::try_join_all;
use rpc::{Method, RpcError};
use site::Site;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tree::{ChunkSource, ReadError};

use crate::calls::{Brought, Demand, Fault, GetUsage, Miss, Order, Part, Poll, Relay, Task};
use crate::coming::Coming;
use crate::crew::Crew;
use crate::node::StatsRecord;
use crate::{
    Class, Estimate, Guide, Lead, LinkError, Progress, Stats, Transfer, Usage, Wanted, maps, walk,
};

/// About what one piece holds. A larger read is asked for in parts, all at once.
const DEMAND_CHUNKS_MAX: usize = 48;

#[derive(Clone)]
pub struct Link {
    pub(crate) crew: Crew,
    coming: Coming,
}

impl Link {
    pub fn connect(site: Site) -> Link {
        Link { crew: Crew::new(site), coming: Coming::default() }
    }

    /// Reads fail with [`ReadError::Unavailable`] within seconds while the link is cut.
    pub fn source(&self, transfer: &Transfer, class: Class) -> LinkSource {
        let source = LinkSource::new(self.crew.clone(), transfer.clone(), class);
        LinkSource { coming: Some(self.coming.clone()), ..source }
    }

    /// Returns when the boot sets are in this site: each profile, and the pages and chunks that it
    /// names. It also brings each map's branches, and all of a small map. Fails if the link stays cut.
    pub async fn stage(&self, transfer: &Transfer, wanted: &[Wanted]) -> Result<(), LinkError> {
        self.stage_with_notice(transfer, wanted, |_| Duration::ZERO, &CancellationToken::new())
            .await
    }

    /// As [`Link::stage`], and cancels `notice` when no more than about `lead` is left to go.
    pub async fn stage_with_notice(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
        lead: Lead,
        notice: &CancellationToken,
    ) -> Result<(), LinkError> {
        walk::stage(&self.crew, transfer, wanted, lead, notice).await
    }

    /// Brings the leaves of large disks. A small disk's come with its boot set. `likeliest_here` is
    /// cancelled once those have come that let most misses cost one round trip.
    pub async fn bring_maps(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
        likeliest_here: &CancellationToken,
    ) -> Result<(), LinkError> {
        // Comparing many disks with many bases keeps a core busy, and a launch must not wait.
        let (crew, transfer, wanted) = (self.crew.clone(), transfer.clone(), wanted.to_vec());
        let likeliest_here = likeliest_here.clone();
        let maps = async move { walk::maps(&crew, &transfer, &wanted, &likeliest_here).await };
        let stopped = |_| Err(LinkError::Unavailable("this node is stopping".into()));
        AbortOnDropHandle::new(tokio::spawn(maps)).await.unwrap_or_else(stopped)
    }

    /// Returns once the guests of a large flock have stopped missing all the time, or after some seconds.
    pub async fn await_lull(&self, transfer: &Transfer, wanted: &[Wanted]) {
        walk::lull::wait(&self.crew, transfer, wanted).await;
    }

    /// Returns when every root and profile is sealed at the transfer's floor. Drop it to stop, and
    /// call it again, on any node, to resume. It waits out whatever may pass, and says why in
    /// `progress`, so it never fails with [`LinkError::Unavailable`].
    pub async fn pull(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
        progress: watch::Sender<Progress>,
    ) -> Result<(), LinkError> {
        walk::pull(&self.crew, transfer, wanted, progress).await
    }

    /// What pulling `wanted` from the site `from` would cost. Stores nothing.
    pub async fn estimate(&self, from: &Name, wanted: &[Wanted]) -> Result<Estimate, LinkError> {
        crate::survey::estimate(&self.crew, from, wanted).await
    }

    /// What this site lacks of `wanted`, uncompressed, going by a sample. It is much quicker than
    /// [`Link::estimate`], and keeps the pages that it reads.
    pub async fn missing_bytes(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
    ) -> Result<u64, LinkError> {
        let pages = self.source(transfer, Class::Demand);
        crate::survey::missing_bytes(&self.crew.site, &pages, wanted).await
    }

    /// A link node that dies takes its last quarter second of counts with it.
    pub async fn stats(&self, transfer_id: &str) -> Stats {
        let (poll, prefix) = (
            Poll { transfer: transfer_id.into(), remaining_bytes: None },
            format!("{transfer_id}/"),
        );
        let (recorded, live) = tokio::join!(
            self.crew.site.catalog().list::<StatsRecord>(&prefix),
            self.crew.call_all(&poll)
        );
        let recorded = recorded
            .unwrap_or_default()
            .into_iter()
            .map(|(_, record)| (record.count, record.stats));
        let counts: HashMap<_, _> = recorded
            .chain(live.into_iter().map(|standing| (standing.count, standing.stats)))
            .collect();
        counts.values().fold(Stats::default(), |sum, count| Stats {
            link_bytes: sum.link_bytes + count.link_bytes,
            chunks_sent: sum.chunks_sent + count.chunks_sent,
            chunks_sent_again: sum.chunks_sent_again + count.chunks_sent_again,
            landed_bytes: sum.landed_bytes + count.landed_bytes,
        })
    }

    /// Drops what the catalog keeps for [`Link::stats`]. Call it after the transfer's hold has ended.
    pub async fn forget(&self, transfer_id: &str) {
        let prefix = &format!("{transfer_id}/");
        let forgotten = self.crew.site.catalog().transact(|tx| async move {
            tx.list::<StatsRecord>(prefix)
                .await?
                .iter()
                .for_each(|(key, _)| tx.delete::<StatsRecord>(key));
            Ok::<(), CatalogError>(())
        });
        if let Err(error) = forgotten.await {
            tracing::warn!(%error, transfer_id, "a finished transfer's counts stay in the catalog");
        }
    }

    pub async fn usage(&self) -> Usage {
        let mut sum = Usage::default();
        for usage in self.crew.call_all(&GetUsage).await {
            for class in 0..Class::ALL.len() {
                sum.received_bytes[class] += usage.received_bytes[class];
                sum.sent_bytes[class] += usage.sent_bytes[class];
            }
            sum.round_trip_ms = sum.round_trip_ms.or(usage.round_trip_ms);
        }
        sum
    }

    /// Calls a handler on the `wan` router of one of `site`'s link nodes, at most once.
    pub async fn call<M: Method>(
        &self,
        site: &Name,
        request: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let relayed = tokio::time::timeout(timeout, self.crew.relay(site, request)).await;
        relayed.unwrap_or_else(|_| Err(RpcError::TimedOut(site.clone())))
    }
}

impl Crew {
    pub(crate) async fn relay<M: Method>(
        &self,
        site: &Name,
        request: &M,
    ) -> Result<M::Reply, RpcError> {
        let garbled = |error: postcard::Error| {
            RpcError::Refused(format!("{} to site {site} failed: {error}", M::NAME))
        };
        let request = postcard::to_stdvec(request).map_err(garbled)?.into();
        let relay = Relay { site: site.clone(), method: M::NAME.into(), request };
        let mut tries = 0;
        loop {
            let nodes =
                self.nodes().await.map_err(|error| RpcError::Unreachable(error.to_string()))?;
            let me = nodes.iter().find(|node| node.name == *self.site.endpoint().name());
            match self.call(me.unwrap_or(&nodes[rand::random_range(0..nodes.len())]), &relay).await
            {
                Err(RpcError::Unreachable(_)) if tries < 2 => tries += 1,
                reply => return postcard::from_bytes(&reply??).map_err(garbled),
            }
        }
    }
}

/// Sends misses in one span to one link node, which acts on the first.
fn span_key(Miss { root, read, .. }: &Miss) -> u64 {
    root.top.map_or(0, |top| top.page.prefix()).wrapping_add(read.start / SPAN_BYTES)
}

type Keep = Arc<dyn Fn(&Chunk) + Send + Sync>;

/// Reads from this site, and then from the transfer's source.
#[derive(Clone)]
pub struct LinkSource {
    crew: Crew,
    order: Order,
    near: Option<(Miss, Keep)>,
    coming: Option<Coming>,
    along_profile: Option<u64>,
}

impl LinkSource {
    pub(crate) fn new(crew: Crew, transfer: Transfer, class: Class) -> LinkSource {
        LinkSource {
            crew,
            order: Order { transfer, class },
            near: None,
            coming: None,
            along_profile: None,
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
        LinkSource { near: Some((Miss { root, read, guide }, Arc::new(keep))), ..self.clone() }
    }

    /// Says how far along a boot profile the reads are, so that they take their turn in its staging.
    pub fn along_profile(&self, bytes: u64) -> LinkSource {
        LinkSource { along_profile: Some(bytes), ..self.clone() }
    }

    /// Returns once the chunks are in this site, and reads none of them.
    pub async fn summon(&self, ids: Vec<Fingerprint>) -> Result<(), LinkError> {
        let Some(key) = ids.first().map(|id| id.prefix()) else { return Ok(()) };
        let part = Part::Ahead(ids, self.along_profile.unwrap_or(0));
        let task = Task { order: self.order.clone(), part };
        self.crew.call_any(self.order.class, key, &task).await.flatten().map(drop)
    }

    /// A site that cannot answer is no reason not to ask the source.
    async fn find(&self, ids: &[Fingerprint]) -> Vec<Option<Chunk>> {
        self.crew.site.find(ids).await.unwrap_or_else(|_| vec![None; ids.len()])
    }

    async fn demand(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, LinkError> {
        open(ids, self.crew.call_any(Class::Demand, ids[0].prefix(), &self.ask(ids)).await??)
    }

    /// Reads for a guest that has left its profile. Each such miss holds up the next, so this asks
    /// as few nodes in turn as it can, and leaves it to a link node to look properly.
    ///
    /// `None` if no link node took the call, or this is no such read.
    async fn fault(&self, ids: &[Fingerprint]) -> Option<Result<Vec<Chunk>, LinkError>> {
        let (miss, keep) = self.near.as_ref().filter(|_| ids.len() <= DEMAND_CHUNKS_MAX)?;
        let (coming, is_page) = (self.coming.as_ref()?, ids.first()?.is_page());
        let came = coming.take(&self.crew, ids).await;
        came.iter().filter(|chunk| !ids.contains(&chunk.id())).for_each(|chunk| keep(chunk));
        let among = |id: &Fingerprint| came.iter().find(|chunk| chunk.id() == *id).cloned();
        let mut found = Vec::from_iter(ids.iter().map(among));
        if !is_page {
            let held = self.crew.site.hasty().find(&maps::absent(ids, &found)).await;
            maps::fill_some(&mut found, held.unwrap_or_default());
        }
        let absent = maps::absent(ids, &found);
        if absent.is_empty() {
            return Some(Ok(maps::fill(found, Vec::new())));
        }
        let fault = Fault { demand: self.ask(&absent), miss: miss.clone() };
        let brought = self.crew.call_any(Class::Demand, span_key(miss), &fault).await.ok()?;
        let Brought { demanded, following, behind, .. } = match brought {
            Ok(brought) => brought,
            // A link node that cannot reach the source may not have looked in the site.
            Err(error) => {
                return Some(self.find(ids).await.into_iter().collect::<Option<_>>().ok_or(error));
            }
        };
        let following = following.iter().filter_map(|(id, packed)| packed.open(*id).ok());
        following.for_each(|chunk| keep(&chunk));
        behind.into_iter().for_each(|piece| coming.note(piece));
        Some(open(&absent, demanded).map(|chunks| maps::fill(found, chunks)))
    }

    fn ask(&self, ids: &[Fingerprint]) -> Demand {
        Demand { transfer: self.order.transfer.clone(), ids: ids.to_vec() }
    }
}

fn open(ids: &[Fingerprint], packed: Vec<Packed>) -> Result<Vec<Chunk>, LinkError> {
    let chunks: Vec<_> =
        ids.iter().zip(packed).filter_map(|(id, packed)| packed.open(*id).ok()).collect();
    if chunks.len() != ids.len() {
        return Err(LinkError::Unavailable(
            "a link node of this site sent bytes that fail verification".into(),
        ));
    }
    Ok(chunks)
}

#[async_trait::async_trait]
impl ChunkSource for LinkSource {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let unavailable = |error: LinkError| ReadError::Unavailable(error.to_string());
        if let Some(read) = self.fault(ids).await {
            return read.map_err(unavailable);
        }
        let task = async |part| {
            let task = Task { order: self.order.clone(), part };
            self.crew
                .call_any(self.order.class, ids[0].prefix(), &task)
                .await
                .flatten()
                .map_err(unavailable)
        };
        // Link nodes gather many hosts' look-ups, where each miss from here would cost three calls.
        let ahead = match self.along_profile.filter(|_| !ids.is_empty()) {
            Some(bytes) => task(Part::Ahead(ids.to_vec(), bytes)).await,
            None => Ok(0),
        };
        let mut found = self.find(ids).await;
        let mut absent = maps::absent(ids, &found);
        if self.order.class != Class::Demand && !absent.is_empty() {
            ahead?;
            task(Part::Chunks(absent.clone())).await?;
            maps::fill_some(&mut found, self.find(&absent).await);
            absent = maps::absent(ids, &found);
        }
        if absent.is_empty() {
            return Ok(maps::fill(found, Vec::new()));
        }
        let demands = Vec::from_iter(absent.chunks(DEMAND_CHUNKS_MAX).map(|ids| self.demand(ids)));
        Ok(maps::fill(found, try_join_all(demands).await.map_err(unavailable)?.concat()))
    }
}
