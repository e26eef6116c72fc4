//! Fetches the pages that a hand-over has changed: a few in one round trip, and more in two.
//!
//! It claims nothing, since it learns only from the reply which pages those are. So a guest that reads
//! meanwhile may have a few of them sent a second time.

use std::sync::Arc;

use format::{Chunk, Fingerprint};
use tree::ChunkSource;

use super::flight::blame;
use super::{Job, LinkNode};
use crate::calls::FetchChanges;
use crate::code::Decoder;
use crate::metrics::{CALL_OVERHEAD_BYTES, METRICS};
use crate::remote::Remote;
use crate::wire::{AskChanges, AskPages, Changes, Disk, PagePiece, wire_bytes};
use crate::{Class, LinkError, blocking};

impl LinkNode {
    pub(super) async fn fetch_changes(
        self: &Arc<Self>,
        FetchChanges { transfer, disks }: FetchChanges,
    ) -> Result<bool, LinkError> {
        let job = &self.job(&transfer).await?;
        let fetched = job.ended.run_until_cancelled(self.fetch_changes_for(job, disks)).await;
        fetched.unwrap_or_else(|| Err(LinkError::Unavailable("the transfer has ended".into())))
    }

    async fn fetch_changes_for(&self, job: &Job, disks: Vec<Disk>) -> Result<bool, LinkError> {
        let pairing = &job.pairing;
        let remote = &pairing.remotes.pick_heard().map_or_else(|| pairing.remote(), Ok)?;
        let count = |received, asked| self.count_bytes(job, Class::Demand, received, asked);
        let asked = (disks.len() * size_of::<Disk>()) as u64 + CALL_OVERHEAD_BYTES;
        let reply = remote.call(&AskChanges(disks)).await;
        let Changes { mut pieces, names, is_complete } =
            reply.map_err(|error| pairing.unreachable(error))??;
        count(wire_bytes(&pieces, &names), asked);

        let ids = Vec::from_iter(names.iter().map(|(id, _)| *id));
        let held =
            if ids.is_empty() { Vec::new() } else { self.site.have(&ids, job.floor()).await? };
        let lacked = names.into_iter().zip(held).filter(|(_, is_held)| !is_held);
        let lacked = Vec::from_iter(lacked.map(|(name, _)| name));
        if !lacked.is_empty() {
            let asked = wire_bytes(&[], &lacked);
            let reply = remote.call(&AskPages(lacked)).await;
            pieces = reply.map_err(|error| pairing.unreachable(error))??;
            count(wire_bytes(&pieces, &[]), asked);
        }
        let landing = Vec::from_iter(pieces.into_iter().map(|it| self.land_pages(job, remote, it)));
        futures::future::try_join_all(landing).await.map(|_| is_complete)
    }

    async fn land_pages(
        &self,
        job: &Job,
        remote: &Remote,
        (names, piece): PagePiece,
    ) -> Result<(), LinkError> {
        let earlier = Vec::from_iter(names.iter().filter_map(|(_, earlier)| *earlier));
        let mut earlier = self.pages.get(&earlier).await?.into_iter();
        let open = move || {
            let entries = Decoder::default().piece(&piece.bytes, names.len())?;
            let open = |((id, against), entry): ((Fingerprint, Option<_>), crate::code::Entry)| {
                let basis = against.and_then(|_| earlier.next());
                entry.open(id, basis.as_ref().map(|page| &page.bytes()[..]))
            };
            names.into_iter().zip(entries).map(open).collect::<Option<Vec<Chunk>>>()
        };
        let pages = blocking(Class::Demand, open).await.ok_or_else(|| blame(remote))?;
        pages.iter().for_each(|page| self.pages.remember(page));
        METRICS.count_chunks(Class::Demand, pages.len() as u64);
        job.stats.lock().chunks_sent += pages.len() as u64;
        Ok(self.site.put(pages, job.floor()).await?)
    }
}
