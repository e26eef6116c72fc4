//! Finds the blocks of a piece that have crossed before, inside other chunks of the same transfer.
//!
//! Disks that hold the same small files in other orders share their blocks and few of their chunks.
//! A few of the source's link nodes each keep a part of one table of the blocks that have been sent,
//! so it does not matter which node sent them. The destination **borrows** such a block from the chunk
//! that brought it. A wrong or stale entry fails the chunk's check, and the chunk is then sent whole.
//!
//! A chunk is entered only once it has been coded, so no two can wait for each other's blocks.

use std::sync::Arc;
use std::time::Duration;

use format::{BLOCK_BYTES, Fingerprint, bundle};
use futures::future::join_all;
use quick_cache::sync::Cache;
use rpc::{Method, Peer, Router};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::moved::{Moved, Sought};
use crate::code::{Basis, Input, block_hashes};
use crate::crew::Crew;
use crate::handle;
use crate::wire::{Borrowed, Item, LENDERS_MAX, Subject};

/// Each piece makes two calls to each of this many nodes.
const KEEPERS_MAX: usize = 4;
/// At each: 2 GB of data, in about 35 MB.
const BLOCKS_MAX: usize = 1 << 19;
/// A piece waits this long for the reading of its basis, and then takes what has been found. A guest
/// does not wait with it, since its chunk overtakes a piece that has not been coded.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(10);
/// A chunk with fewer new blocks is a scattered change.
const DENSE_BLOCKS_MIN: usize = 5;

/// A chunk, and the number of one of its blocks.
pub type Place = (Fingerprint, u8);

#[derive(Serialize, Deserialize)]
struct Find(Vec<u64>);

impl Method for Find {
    const NAME: &str = "link.find-blocks.v1";
    type Reply = Vec<Option<Place>>;
}

#[derive(Serialize, Deserialize)]
struct Enter(Vec<(u64, Place)>);

impl Method for Enter {
    const NAME: &str = "link.enter-blocks.v1";
    type Reply = ();
}

pub fn serve(router: &Router) {
    let table = Arc::new(Cache::<u64, Place>::new(BLOCKS_MAX));
    handle(router, &table, |table, _, Find(hashes)| async move {
        hashes.iter().map(|hash| table.get(hash)).collect()
    });
    handle(router, &table, |table, _, Enter(blocks)| async move {
        blocks.into_iter().for_each(|(hash, place)| table.insert(hash, place));
    });
}

struct Block {
    /// Of its chunk, among the piece's inputs.
    position: usize,
    place: Place,
    hash: u64,
    earlier: Option<Borrowed>,
}

impl Block {
    fn note(&mut self, earlier: Option<Place>, is_held: bool) {
        let earlier = earlier.filter(|(id, _)| *id != self.place.0);
        let run = |(chunk, first)| Borrowed { chunk, first, blocks: 1, is_held };
        self.earlier = self.earlier.or(earlier.map(run));
    }
}

/// The blocks of one piece that their bases lack, by keeper. One that does not answer only costs bytes.
pub struct Blocks {
    crew: Crew,
    scope: u32,
    parts: Vec<(Peer, Vec<Block>)>,
}

impl Blocks {
    /// `scope` tells the transfer from others. A chunk that did not open is asked for again by its
    /// fingerprint, so only those that are named by place take part.
    pub async fn of(crew: &Crew, scope: u32, items: &[Item], inputs: &[Input]) -> Blocks {
        let keepers = crew.nodes().await.unwrap_or_default().into_iter().take(KEEPERS_MAX);
        let mut parts = Vec::from_iter(keepers.map(|keeper| (keeper, Vec::new())));
        let keepers = parts.len();
        for (position, input) in
            inputs.iter().enumerate().filter(|(at, _)| keepers > 0 && items[*at].is_by_place())
        {
            let Input::Coded(chunk, basis) = input else { continue };
            let blocks = (0..).zip(chunk.bytes().chunks_exact(BLOCK_BYTES));
            for (number, block) in blocks.filter(|(number, block)| !has(basis, *number, block)) {
                let (place, hash) = ((chunk.id(), number), xxh3_64_with_seed(block, scope.into()));
                parts[hash as usize % keepers].1.push(Block {
                    position,
                    place,
                    hash,
                    earlier: None,
                });
            }
        }
        parts.retain(|(_, blocks)| !blocks.is_empty());
        Blocks { crew: crew.clone(), scope, parts }
    }

    /// Finds those that the disk's basis has in another place, or one of its lenders.
    pub async fn find_moved(
        &mut self,
        moved: &Moved,
        Subject { disk, lenders }: &Subject,
        items: &[Item],
        inputs: &[Input],
    ) {
        // Two chunks of a basis that is arriving could wait for each other's blocks.
        let basis = disk.basis.filter(|_| !disk.may_lack_basis).map(|basis| (basis, 1));
        let lenders = lenders.iter().take(LENDERS_MAX).map(|root| (*root, lenders.len() as u64));
        let mut blocks = Vec::from_iter(self.parts.iter_mut().flat_map(|(_, blocks)| blocks));
        let mut new_blocks = vec![0; inputs.len()];
        blocks.iter().for_each(|block| new_blocks[block.position] += 1);
        let is_dense = |at: &usize| match &inputs[*at] {
            Input::Coded(chunk, _) => {
                new_blocks[*at] >= DENSE_BLOCKS_MIN && bundle::untie(chunk.bytes()).is_none()
            }
            Input::Forwarded(_) => false,
        };
        let dense = Vec::from_iter((0..inputs.len()).filter(is_dense));
        let span =
            |at: &usize| if let Item::At { span, .. } = items[*at] { Some(span) } else { None };
        let sought = |(basis, sharers)| Sought {
            root: disk.root,
            basis,
            sharers,
            scope: self.scope,
            spans: dense.iter().filter_map(span).collect(),
            hashes: blocks.iter().map(|block| block.hash).collect(),
            dense_blocks: dense.iter().map(|at| new_blocks[*at] as u64).sum(),
        };
        let sought = Vec::from_iter(basis.into_iter().chain(lenders).map(sought));
        let searches = join_all(Vec::from_iter(sought.iter().map(|sought| moved.search(sought))));
        _ = tokio::time::timeout(SEARCH_TIME_MAX, searches).await;
        for sought in &sought {
            blocks
                .iter_mut()
                .zip(moved.known(sought))
                .for_each(|(block, known)| block.note(known, true));
        }
        let found = blocks.iter().filter(|block| block.earlier.is_some()).count();
        moved.note_yield(disk.root, self.scope, blocks.len() as u64, found as u64);
    }

    /// Finds those that have crossed before. A piece that repeats a chunk takes none: the chunks that
    /// brought them may be crossing again too, in this piece or in one that waits for it.
    pub async fn find_sent(&mut self) {
        let Blocks { crew, parts, .. } = self;
        let find = async |(keeper, blocks): &(Peer, Vec<Block>)| {
            let find = Find(blocks.iter().map(|block| block.hash).collect());
            crew.call_unless_silent(keeper, &find).await.unwrap_or_default()
        };
        let answers = join_all(Vec::from_iter(parts.iter().map(find))).await;
        let each = parts.iter_mut().zip(answers);
        let found = Vec::from_iter(each.flat_map(|((_, blocks), it)| blocks.iter_mut().zip(it)));
        if !found.iter().any(|(block, earlier)| *earlier == Some(block.place)) {
            found.into_iter().for_each(|(block, earlier)| block.note(earlier, false));
        }
    }

    /// Puts the blocks that each input can borrow in front of its basis, and says where they are.
    pub fn borrow(&self, inputs: &mut [Input]) -> Vec<Vec<Borrowed>> {
        let mut found = vec![Vec::new(); inputs.len()];
        for block in self.parts.iter().flat_map(|(_, blocks)| blocks) {
            found[block.position].extend(block.earlier.map(|earlier| (block.place.1, earlier)));
        }
        inputs.iter_mut().zip(found).map(|(input, found)| lend(input, found)).collect()
    }

    /// Enters the new blocks of the first `count` inputs, which have been coded.
    pub fn enter(self, count: usize) {
        for (keeper, blocks) in self.parts {
            let new =
                blocks.iter().filter(|block| block.position < count && block.earlier.is_none());
            let (crew, enter) =
                (self.crew.clone(), Enter(new.map(|block| (block.hash, block.place)).collect()));
            tokio::spawn(async move { crew.call_unless_silent(&keeper, &enter).await });
        }
    }
}

/// `found` has the numbers of some of the input's blocks, each with its earlier place.
fn lend(input: &mut Input, mut found: Vec<(u8, Borrowed)>) -> Vec<Borrowed> {
    let (Input::Coded(chunk, basis), false) = (input, found.is_empty()) else { return Vec::new() };
    found.sort_unstable_by_key(|(number, _)| *number);
    let block =
        |(number, _): &(u8, _)| &chunk.bytes()[usize::from(*number) * BLOCK_BYTES..][..BLOCK_BYTES];
    let bytes = Vec::from_iter(found.iter().map(block)).concat();
    *basis = Some(match basis.take() {
        Some(Basis::Bytes(rest)) => Basis::Bytes([&bytes[..], &rest].concat().into()),
        Some(Basis::Runs(rest, runs)) => Basis::Runs([&bytes[..], &rest].concat().into(), runs),
        Some(Basis::Hashes(rest)) => {
            Basis::Hashes([&block_hashes(&bytes)[..], &rest].concat().into())
        }
        None => Basis::Hashes(block_hashes(&bytes).into()),
    });
    let runs =
        found.chunk_by(|(_, a), (_, b)| Borrowed { first: a.first.wrapping_add(1), ..*a } == *b);
    runs.map(|run| Borrowed { blocks: run.len() as u8, ..run[0].1 }).collect()
}

/// Whether a chunk's basis has one of its blocks already.
fn has(basis: &Option<Basis>, number: u8, block: &[u8]) -> bool {
    match basis {
        Some(Basis::Bytes(bytes)) => bytes.chunks(BLOCK_BYTES).nth(number.into()) == Some(block),
        Some(Basis::Runs(bytes, _)) => bytes.chunks(BLOCK_BYTES).any(|old| old == block),
        Some(Basis::Hashes(hashes)) => {
            let hash = block_hashes(block);
            hashes.chunks(hash.len()).any(|held| held == hash)
        }
        None => false,
    }
}
