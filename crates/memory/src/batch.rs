//! What crosses: some of a guest's pages, each in the cheapest form that the source knows of.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Layout, Malformed, PAGE_BYTES, Place, Served, key, likeness};

const ZSTD_LEVEL: i32 = 3;
/// Far over what a [`crate::Packer`] makes, to leave room for the devices.
const DECODED_BYTES_MAX: u64 = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// In a stream's first batch.
    pub(crate) layout: Option<Layout>,
    /// Each page's number, as its distance from the one before, since that compresses.
    pub(crate) entries: Vec<(i64, Content)>,
    /// Whether it must be loaded after every earlier batch. Otherwise none of those has its pages.
    pub(crate) follows: bool,
    /// In a stream's last batch.
    pub(crate) devices: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    Zero,
    Whole(Bytes),
    /// Against the page as last sent.
    Delta(Bytes),
    /// With what to add to the page that is there, if they are only alike.
    Elsewhere(Reference, Option<Bytes>),
}

/// Where the destination may find a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reference {
    /// On the guest's disk. `check` is part of its [`key`], to tell which blocks have changed since.
    Disk { place: Place, check: [u8; 2] },
    /// Among the pages that one of the destination's hosts has received whole, by [`key`].
    Sibling { holder: u16, key: [u8; 8] },
}

impl Reference {
    pub(crate) fn on_disk(place: Place, key: u64) -> Self {
        Self::Disk { place, check: (key as u16).to_le_bytes() }
    }

    fn admits(&self, page: &[u8], served: &Served) -> bool {
        match *self {
            _ if page.len() != PAGE_BYTES => false,
            Self::Disk { place, .. } => {
                let key = key(page);
                served.insert(key, place);
                Self::on_disk(place, key) == *self
            }
            Self::Sibling { .. } => true,
        }
    }
}

impl Batch {
    pub fn encode(&self) -> Bytes {
        let plain = postcard::to_stdvec(self).expect("a batch has a known length");
        zstd::bulk::compress(&plain, ZSTD_LEVEL)
            .expect("compressing into memory cannot fail")
            .into()
    }

    pub fn decode(coded: &[u8]) -> Result<Self, Malformed> {
        let read = || -> Result<Self, Box<dyn std::error::Error>> {
            let length = zstd::zstd_safe::get_frame_content_size(coded).ok().flatten();
            let plain =
                zstd::bulk::decompress(coded, length.unwrap_or(0).min(DECODED_BYTES_MAX) as _)?;
            Ok(postcard::from_bytes(&plain)?)
        };
        read().map_err(|error| Malformed(format!("a batch of pages is damaged: {error}")))
    }

    pub fn is_last(&self) -> bool {
        self.devices.is_some()
    }

    pub fn whole_pages(&self) -> impl Iterator<Item = &Bytes> {
        self.entries.iter().filter_map(|(_, content)| match content {
            Content::Whole(page) => Some(page),
            _ => None,
        })
    }

    pub fn references(&self) -> impl Iterator<Item = Reference> {
        self.entries.iter().filter_map(|(_, content)| match content {
            Content::Elsewhere(reference, _) => Some(*reference),
            _ => None,
        })
    }

    /// Puts in the pages that were `found`, one for each of [`Self::references`]. The loader passes
    /// over the others. Any of them may be wrong until the source has [checked](crate::Referred::check)
    /// the receipt. Those from a disk are noted in `served`.
    pub fn resolve(&mut self, found: Vec<Option<Bytes>>, served: &Served) -> Receipt {
        let mut receipt = Receipt::default();
        let (mut proved, mut found) = (Vec::new(), found.into_iter());
        let contents = self.entries.iter_mut().map(|(_, content)| content);
        for (position, content) in
            (0..).zip(contents.filter(|c| matches!(c, Content::Elsewhere(..))))
        {
            let Content::Elsewhere(reference, difference) = content else { continue };
            match found.next().flatten().filter(|page| reference.admits(page, served)) {
                Some(page) => {
                    let page =
                        difference.as_ref().map_or(page.clone(), |by| likeness::add(&page, by));
                    proved.push(page.clone());
                    *content = Content::Whole(page);
                }
                None => receipt.lacking.push(position),
            }
        }
        Receipt { proof: proof(proved.iter()), ..receipt }
    }
}

/// Hashes many pages at a time, since BLAKE3 is three times as fast on 16 KiB as on 4.
pub(crate) fn proof<'a>(pages: impl Iterator<Item = &'a Bytes>) -> [u8; 32] {
    let (mut hasher, mut run) = (blake3::Hasher::new(), Vec::with_capacity(16 * PAGE_BYTES));
    for page in pages {
        run.extend_from_slice(page);
        if run.len() == 16 * PAGE_BYTES {
            hasher.update(&run);
            run.clear();
        }
    }
    hasher.update(&run).finalize().into()
}

/// The destination's answer to a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Positions among the references.
    pub(crate) lacking: Vec<u32>,
    /// A hash of the pages that it did find.
    pub(crate) proof: [u8; 32],
}
