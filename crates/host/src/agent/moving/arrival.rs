//! Takes one guest's memory in, and feeds it to a QEMU that waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::Name;
use futures::future::{join, join_all};
use memory::{Batch, PAGE_BYTES, Reference, Served};
use tokio::time::timeout;
use tree::ReadError;

use super::feed::Feed;
use super::siblings::{Share, Siblings};
use super::{Answer, Held, Load, receiver};
use crate::agent::Host;
use crate::agent::doorway::{Behind, Doorway};
use crate::paths::LaunchDir;
use crate::qemu::{Guest, Wish, keyboard};
use crate::{HostError, Landing};

/// After this, the source sends the pages that the disks should have had.
const DISK_WAIT: Duration = Duration::from_secs(30);
const LAST_WORDS_WAIT: Duration = Duration::from_secs(2);

pub struct Arrival {
    host: Arc<Host>,
    job: String,
    dir: LaunchDir,
    landing: Landing,
    guest: Arc<Guest>,
    siblings: Arc<Siblings>,
    /// For the guest's next move, since this host never served what it has cached.
    pub served: Arc<Served>,
    feed: Feed,
}

impl Arrival {
    pub async fn open(host: &Arc<Host>, held: &Held) -> Result<Self, HostError> {
        let (transit, dir) = (&held.transit, &held.dir);
        let here = |cause: String| held.fault(format!("on host {}, {cause}", host.me));
        let failed = |error: std::io::Error| here(error.to_string());
        let landing =
            transit.landing.clone().ok_or_else(|| held.fault("it is leaving this host"))?;
        let spec = &transit.spec;
        host.owner.claim(dir).map_err(failed)?;
        let socket = crate::bind_for_group(&dir.disk_socket()).map_err(failed)?;
        let blanks = Behind::Blanks(spec.disks.clone());
        let doorway = Doorway::open(vec![socket], &transit.flock, spec, blanks, &host.stop);
        let guest = Arc::new(receiver::spawn(host, held, &landing).await?);
        guest.wish.send_replace(Wish::Pause);
        guest.inherit(&landing.hardware);
        if !guest.hardware().await.map_err(failed)?.can_take(&landing.hardware) {
            return Err(here(receiver::mismatch(&landing.hardware).into()));
        }
        doorway.lead_to(Behind::Nothing);
        *held.doorway.lock() = Some(doorway);
        let streams = guest.receive(dir).await.map_err(failed)?;
        let feed = Feed::open(streams, spec.uuid.unwrap_or_default()).await.map_err(failed)?;
        *held.guest.lock() = Some(guest.clone());
        Ok(Self {
            guest,
            siblings: held.siblings.clone(),
            host: host.clone(),
            job: transit.job.clone(),
            dir: dir.clone(),
            served: Arc::new(Served::new(spec.memory_bytes)),
            feed,
            landing,
        })
    }

    /// The last batch is answered only once QEMU has the whole guest.
    pub(super) async fn receive(&self, load: Load) -> Answer {
        let (Load { number, stage, holders, batch: coded, typed, .. }, workers) =
            (load, &self.host.transits.workers);
        keyboard::take_over(&self.dir, &typed).map_err(|error| {
            format!("at the destination, cannot note its console's input: {error}")
        })?;
        let siblings = self.siblings.clone();
        let decode = move || {
            let batch = Batch::decode(&coded).map_err(|error| error.to_string())?;
            siblings.keep(batch.whole_pages());
            Ok::<_, String>(batch)
        };
        let mut batch = workers.run(stage, decode).await?;
        let found = self.find(Vec::from_iter(batch.references()), &holders).await;
        let (is_last, served) = (batch.is_last(), self.served.clone());
        let resolve = move || (batch.resolve(found, &served), batch);
        let (receipt, batch) = workers.run(stage, resolve).await;
        let fed = self.feed.take(number, batch, receipt).await;
        match fed {
            Ok(receipt) if !is_last => Ok(receipt),
            Ok(receipt) => self.guest.loaded().await.map(|()| receipt),
            // If QEMU refused the stream, it has said why.
            Err(error) => match timeout(LAST_WORDS_WAIT, self.guest.loaded()).await {
                Ok(Err(last_words)) => Err(last_words),
                _ => Err(error),
            },
        }
        .map_err(|error| format!("at the destination, {error}"))
    }

    async fn find(&self, references: Vec<Reference>, holders: &[Name]) -> Vec<Option<Bytes>> {
        let (mut blocks, mut keys) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for reference in &references {
            match *reference {
                Reference::Disk { place, .. } => {
                    blocks.entry(place.disk).or_default().push(place.block)
                }
                Reference::Sibling { holder, key } => {
                    keys.entry(holder).or_default().push(u64::from_le_bytes(key))
                }
            }
        }
        let reads = blocks.into_iter().map(|(disk, blocks)| async move {
            let read = timeout(DISK_WAIT, self.read(disk, blocks)).await;
            (disk, read.ok().and_then(Result::ok).unwrap_or_default())
        });
        let shares = keys.into_iter().map(|(holder, keys)| async move {
            let share = Share { job: self.job.clone(), keys };
            let pages = async { self.host.ask(holders.get(usize::from(holder))?, &share).await };
            (holder, pages.await.unwrap_or_default().into_iter())
        });
        let (disks, shared) =
            join(join_all(Vec::from_iter(reads)), join_all(Vec::from_iter(shares))).await;
        let (disks, mut shared) = (BTreeMap::from_iter(disks), BTreeMap::from_iter(shared));
        let find = |reference| match reference {
            Reference::Disk { place, .. } => disks[&place.disk].get(&place.block).cloned(),
            Reference::Sibling { holder, .. } => shared.get_mut(&holder)?.next()?,
        };
        references.into_iter().map(find).collect()
    }

    /// What this site lacks of the blocks crosses as disk data, which it would have to anyway.
    async fn read(
        &self,
        disk: u8,
        mut blocks: Vec<u64>,
    ) -> Result<BTreeMap<u64, Bytes>, ReadError> {
        const BLOCK: u64 = PAGE_BYTES as u64;
        let Some(&root) = self.landing.roots.get(usize::from(disk)) else {
            return Ok(BTreeMap::new());
        };
        blocks.retain(|block| *block < root.size / BLOCK);
        if blocks.is_empty() {
            return Ok(BTreeMap::new());
        }
        blocks.sort_unstable();
        blocks.dedup();
        let runs = blocks.chunk_by(|a, b| a + 1 == *b);
        let ranges =
            Vec::from_iter(runs.map(|run| run[0] * BLOCK..(run[0] + run.len() as u64) * BLOCK));
        let arriving = self.landing.arriving.as_ref();
        let mut found = BTreeMap::new();
        for (offset, bytes) in self.host.disks.read_root(arriving, root, &ranges).await? {
            let pages = bytes.chunks_exact(PAGE_BYTES).map(|page| bytes.slice_ref(page));
            found.extend((offset / BLOCK..).zip(pages));
        }
        Ok(found)
    }
}
