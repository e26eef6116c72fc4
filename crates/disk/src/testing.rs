//! A site with journal services, in this process. Every function panics on failure.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::{Name, Root};
use link::Link;
use site::Site;
use site::testing::{Cluster, Node};

use crate::entry::Entry;
use crate::journal::Nodes;
use crate::named::{Named, Piece};
use crate::record::DiskRecord;
use crate::upkeep::Chore;
use crate::{DiskState, Disks, LiveDisk};

/// Starts a node's journal service. Call it from a [`site::testing::Hook`].
pub fn serve_journal(node: &Node) {
    let (dir, name) = (node.dir.join("journal"), node.name.clone());
    crate::journal::serve(&dir, None, name, node.site.clone(), &node.router, node.stop.clone())
        .unwrap();
}

/// A site whose storage nodes all keep journals.
pub async fn cluster(nodes: usize) -> Cluster {
    Cluster::start_with(nodes, serve_journal).await
}

/// A host with an endpoint of its own and an empty cache.
pub fn host(cluster: &Cluster, name: &str) -> Disks {
    let site = cluster.client(name);
    Disks::new(site.clone(), Link::connect(site), Name::new(name).unwrap(), 64 << 20)
}

/// Stores `bytes` as the disk `id`, and returns its root.
pub async fn create(site: &Site, id: &str, bytes: impl Into<Bytes>) -> Root {
    let hold = &site.open_hold(&format!("create/{id}"), "import").await.unwrap();
    let root = tree::write_blob(&site.writer(hold), bytes.into()).await.unwrap();
    let commit = |tx| async move {
        hold.close(&tx);
        crate::create(&tx, id, root, None, None).await
    };
    site.catalog().transact(commit).await.unwrap();
    root
}

pub async fn state(site: &Site, id: &str) -> DiskState {
    let state = site.catalog().transact(|tx| async move { crate::state(&tx, id).await }).await;
    state.unwrap().expect("the disk exists")
}

/// Fences the disk and reads all of it from the site.
pub async fn settled_bytes(site: &Site, id: &str) -> Bytes {
    let state = crate::fence(site, &Link::connect(site.clone()), id, None).await.unwrap();
    tree::read_blob(site, state.root).await.unwrap()
}

/// Waits until no fold is due in the background. A cut would make one give way.
pub async fn finish_upkeep(disk: &LiveDisk) {
    while matches!(disk.disk.state.lock().chore(disk.disk.shared.budget.share()), Some(Chore::Fold))
    {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Leaves what a host of release 0.8.0 did if it died after writing all of `image` in large requests:
/// a journal that names the chunks, and their hold. With `is_folded`, it had folded and overwritten them all.
pub async fn journal_by_name(site: &Site, id: &str, image: &[u8], is_folded: bool) {
    const CHUNK_BYTES: usize = 8 * format::BLOCK_BYTES;
    let floor = |tx| async move { crate::named::fresh_floor(&tx).await };
    let floor = site.catalog().transact(floor).await.unwrap();
    let mut record: DiskRecord = site.catalog().get(id).await.unwrap().unwrap();
    let (mut entries, mut position, mut offset) = (Vec::new(), record.journal.folded, 0);
    for write in image.chunks(1 << 20) {
        let (head, rest) = write.split_at(CHUNK_BYTES);
        let (mut pieces, mut chunks) = (vec![Piece::Bytes(head.to_vec().into())], Vec::new());
        for part in rest.chunks(CHUNK_BYTES) {
            if format::is_zero(part) {
                pieces.push(Piece::Zeros(part.len() as u32));
            } else {
                let chunk = format::Chunk::data(Bytes::copy_from_slice(part));
                pieces.push(Piece::Chunk(chunk.id()));
                chunks.push(chunk);
            }
        }
        site.put(chunks, floor).await.unwrap();
        let named = Some(Box::new(Named { list: postcard::to_stdvec(&pieces).unwrap().into() }));
        let entry =
            Entry { named, ..Entry::new(position, offset..offset + write.len() as u64, None) };
        (position, offset) = (entry.end(), entry.range.end);
        entries.push(Arc::new(entry));
    }
    Nodes::new(site.clone()).extend(id, &mut record.journal, &entries).await;
    if is_folded {
        record.journal.fold_to(position);
    }
    let save = |tx| {
        let mut record = record.clone();
        record.set_floor(&tx, id, Some(floor));
        record.save(&tx, id);
        std::future::ready(Ok::<_, crate::DiskError>(()))
    };
    site.catalog().transact(save).await.unwrap();
}

/// Leaves what a host does that dies after flushing these writes, by offset.
pub async fn journal(site: &Site, id: &str, writes: impl Iterator<Item = (u64, Bytes)>) {
    let mut record: DiskRecord = site.catalog().get(id).await.unwrap().unwrap();
    let mut position = record.journal.folded;
    let entries = Vec::from_iter(writes.map(|(offset, data)| {
        let entry = Entry::new(position, offset..offset + data.len() as u64, Some(data));
        position = entry.end();
        Arc::new(entry)
    }));
    Nodes::new(site.clone()).extend(id, &mut record.journal, &entries).await;
    site.catalog().put(id, &record).await.unwrap();
}

/// The files of the segments that the catalog lists for a disk.
pub async fn journal_files(cluster: &Cluster, id: &str) -> Vec<std::path::PathBuf> {
    let record: DiskRecord = cluster.site().catalog().get(id).await.unwrap().unwrap();
    let files = record.journal.segments.iter().flat_map(|segment| {
        let holders =
            (0..cluster.size()).filter(|node| segment.nodes.contains(&cluster.name(*node)));
        holders.map(|node| cluster.dir(node).join(format!("journal/{:016x}.segment", segment.id)))
    });
    files.collect()
}

/// Does what a journal's nodes do once its host has been down for a while.
pub async fn renew_hold(site: &Site, id: &str) {
    crate::named::renew(&Nodes::new(site.clone()), id).await.unwrap();
}
