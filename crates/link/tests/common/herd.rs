//! Many small disks that change a little at a time, as folds change them.

use std::collections::BTreeMap;

use format::{BLOCK_BYTES, Change, Chunk, Extent, Patch, Root, SPAN_BLOCKS, SPAN_BYTES};
use futures::{StreamExt, stream};
use link::Wanted;
use link::testing::Side;
use site::{Hold, Pin, Site};
use tree::ChunkSink;

use super::noise;

const SPAN: u64 = SPAN_BLOCKS as u64;
const AT_ONCE: usize = 64;
/// What each span starts with.
const FIRST_BLOCKS: u64 = 4;

#[derive(Clone)]
pub struct Member {
    pub root: Root,
    pub earlier: Option<Root>,
    /// Its spans that have data, and its blocks.
    spans: [u64; 2],
    blocks: BTreeMap<u64, Vec<u8>>,
}

pub struct Herd {
    pub members: Vec<Member>,
    site: Site,
    hold: Hold,
    round: u64,
}

impl Member {
    /// Its map has one level of branches, or two.
    async fn new(writer: &dyn ChunkSink, seed: u64) -> Member {
        let (spans, mut blocks, mut leaves) =
            ([0, [9, 300][seed as usize % 2]], BTreeMap::new(), Vec::new());
        for span in spans {
            let bytes = noise(seed << 32 | span, FIRST_BLOCKS as usize * BLOCK_BYTES);
            blocks.extend((span * SPAN..).zip(bytes.chunks(BLOCK_BYTES).map(<[u8]>::to_vec)));
            leaves.push((span, tree::write_span(writer, bytes.into()).await.unwrap().unwrap()));
        }
        let root = tree::build(writer, (spans[1] + 1) * SPAN_BYTES, leaves).await.unwrap();
        Member { root, earlier: None, spans, blocks }
    }

    /// Writes whole blocks by a new patch, or by one that is merged with the last.
    pub async fn patch(
        &mut self,
        site: &Site,
        hold: &Hold,
        writes: BTreeMap<u64, Vec<u8>>,
        merges: bool,
    ) {
        let (mut patch, mut chunks) = (Patch::default(), Vec::new());
        for (at, bytes) in writes {
            let chunk = Chunk::data(bytes.clone().into());
            let (block, id) = ((at % SPAN) as u16, chunk.id());
            let extent = Extent {
                block,
                blocks: 1,
                chunk: id,
                chunk_block: 0,
                chunk_blocks: 1,
                is_bundled: false,
            };
            patch.changes.push(Change::Data { span: at / SPAN, extent });
            chunks.push(chunk);
            self.blocks.insert(at, bytes);
        }
        let mut refs = tree::patch_refs(site, self.root).await.unwrap();
        if let Some(last) = refs.pop_if(|_| merges) {
            patch = patch.over(&tree::patches(site, &[last]).await.unwrap()[0]);
        }
        let (listed, page) = patch.encode().unwrap();
        refs.push(listed);
        chunks.push(page);
        let writer = site.writer(hold);
        writer.put(chunks).await.unwrap();
        self.root = tree::repatch(site, &writer, self.root, BTreeMap::new(), refs).await.unwrap();
    }

    /// Moves the patches down into the leaves.
    async fn flatten(&mut self, site: &Site, hold: &Hold) {
        let (writer, whole, mut changed) = (site.writer(hold), 0..self.root.size, BTreeMap::new());
        for (span, leaf) in tree::leaves(site, self.root, &[whole]).await.unwrap() {
            let (placed, page) = leaf.encode().unwrap();
            writer.put(vec![page]).await.unwrap();
            changed.insert(span, Some(placed));
        }
        self.root = tree::repatch(site, &writer, self.root, changed, Vec::new()).await.unwrap();
    }

    /// Replaces a span, which it must have no patch over.
    pub async fn rewrite(&mut self, site: &Site, hold: &Hold, span: u64, bytes: Vec<u8>) {
        self.blocks.extend((span * SPAN..).zip(bytes.chunks(BLOCK_BYTES).map(<[u8]>::to_vec)));
        let writer = site.writer(hold);
        let leaf = tree::write_span(&writer, bytes.into()).await.unwrap();
        self.root = tree::update(site, &writer, self.root, [(span, leaf)].into()).await.unwrap();
    }

    /// One new block, and one old block that changes in a few bytes.
    async fn change(&mut self, site: &Site, hold: &Hold, seed: u64, round: u64) {
        let edited = self.spans[1] * SPAN + round % FIRST_BLOCKS;
        let edit = [&noise(!seed, 16), &self.blocks[&edited][16..]].concat();
        let writes = [(FIRST_BLOCKS + round, noise(seed, BLOCK_BYTES)), (edited, edit)];
        self.patch(site, hold, writes.into(), seed % 3 == 1).await;
        if seed % 5 == 2 {
            self.flatten(site, hold).await;
        }
    }

    async fn assert_at(&self, side: &Side, floor: u64) {
        let (site, block) = (side.site(), BLOCK_BYTES as u64);
        for run in Vec::from_iter(&self.blocks).chunk_by(|a, b| a.0 + 1 == *b.0) {
            let range = run[0].0 * block..(run[0].0 + run.len() as u64) * block;
            let bytes = Vec::from_iter(run.iter().map(|(_, bytes)| &bytes[..])).concat();
            assert!(
                tree::read(&site, self.root, range).await.unwrap() == bytes,
                "the bytes differ"
            );
        }
        assert!(side.cluster.is_sealed(self.root.top.unwrap().page, floor));
    }
}

impl Herd {
    pub async fn new(side: &Side, seeds: impl IntoIterator<Item = u64>) -> Herd {
        let site = side.site();
        let hold = site.open_hold("herd", "import").await.unwrap();
        let writer = site.writer(&hold);
        let members = Vec::from_iter(seeds.into_iter().map(|seed| Member::new(&writer, seed)));
        let members = stream::iter(members).buffered(AT_ONCE).collect().await;
        Herd { members, site, hold, round: 0 }
    }

    /// Begins a new version of each disk, and returns what to write with.
    pub fn turn(&mut self) -> (Site, Hold) {
        self.round += 1;
        self.members.iter_mut().for_each(|member| member.earlier = Some(member.root));
        (self.site.clone(), self.hold.clone())
    }

    pub async fn change_all(&mut self) {
        let ((site, hold), round) = (&self.turn(), self.round);
        let each = (0..).zip(&mut self.members);
        let changes = each
            .map(|(number, it)| it.change(site, hold, (1 << 62) + (round << 32) + number, round));
        stream::iter(Vec::from_iter(changes)).buffered(AT_ONCE).collect::<()>().await;
    }

    pub fn wanted(&self) -> Vec<Wanted> {
        let wanted = |it: &Member| Wanted { root: it.root, basis: it.earlier, profile: None };
        self.members.iter().map(wanted).collect()
    }

    pub fn pin(&self) -> Pin {
        Pin { roots: self.members.iter().map(|it| it.root).collect(), covered_by: None }
    }

    /// Checks that the site by itself holds every disk, and has sealed it.
    pub async fn assert_at(&self, side: &Side, floor: u64) {
        let checks = Vec::from_iter(self.members.iter().map(|it| it.assert_at(side, floor)));
        stream::iter(checks).buffered(AT_ONCE).collect::<()>().await;
    }
}
