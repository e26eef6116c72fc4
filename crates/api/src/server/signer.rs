//! MACs under a secret that the site's API nodes share through the catalog.

use catalog::{CatalogError, Record};
use format::{BLOCK_BYTES, Chunk, Extent, Fingerprint, Name, PageRef};
use serde::{Deserialize, Serialize};

use super::Api;
use crate::wire::{Grant, Mac, Receipt};
use crate::{Code, Problem};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signer {
    key: [u8; 32],
}

impl Record for Signer {
    const TABLE: &'static str = "api_secret";
}

impl Signer {
    /// The site's signer, made on first use.
    pub async fn of(api: &Api) -> Result<Self, Problem> {
        let load = api.site.catalog().transact(|tx| async move {
            Ok::<_, CatalogError>(tx.get("mac").await?.unwrap_or_else(|| {
                let signer = Self { key: rand::random() };
                tx.put("mac", &signer);
                signer
            }))
        });
        api.signer.get(String::new(), async { Ok(load.await?) }).await
    }

    /// A signer whose MACs mean nothing outside `context`.
    pub fn within(&self, context: &impl Serialize) -> Self {
        Self { key: blake3::keyed_hash(&self.key, &crate::to_postcard(context)).into() }
    }

    fn mac(&self, message: &[u8]) -> Mac {
        *blake3::keyed_hash(&self.key, message).as_bytes().first_chunk().expect("32 bytes")
    }

    /// Shows that this site has agreed to `terms`.
    pub fn seal(&self, terms: &impl Serialize) -> Mac {
        self.within(terms).mac(&[])
    }

    pub fn receipt(&self, page: PageRef, level: u8) -> Receipt {
        Receipt { page, level, mac: self.mac(&crate::to_postcard(&(page, level))) }
    }

    pub fn grant(&self, id: Fingerprint) -> Grant {
        Grant { id, mac: self.mac(id.as_bytes()) }
    }

    /// Says that the extent's chunk has the length that it gives, and was stamped at `floor`.
    pub fn voucher(&self, extent: &Extent, floor: u64) -> Mac {
        self.voucher_on(extent.chunk, terms(extent, floor))
    }

    /// The terms take the place of the MAC's last bytes. The message is longer than any receipt's,
    /// so one cannot pass for the other.
    fn voucher_on(&self, chunk: Fingerprint, terms: [u8; 4]) -> Mac {
        let mut voucher = self.mac(&[&chunk.as_bytes()[..], &terms, &[0; 28]].concat());
        voucher[12..].copy_from_slice(&terms);
        voucher
    }

    /// False for one that is genuine, but for another length or from before the import's hold was
    /// renewed.
    pub fn check_voucher(&self, extent: &Extent, floor: u64, mac: Mac) -> Result<bool, Problem> {
        let given = *mac.last_chunk().expect("16 bytes");
        check(self.voucher_on(extent.chunk, given), mac).map(|()| given == terms(extent, floor))
    }

    pub fn check_receipt(&self, receipt: &Receipt) -> Result<(), Problem> {
        check(self.receipt(receipt.page, receipt.level).mac, receipt.mac)
    }

    pub fn check_grant(&self, grant: &Grant) -> Result<(), Problem> {
        check(self.grant(grant.id).mac, grant.mac)
    }

    /// A chunk that nobody else can make, stored once `project` has sent all of `leaf`'s bytes.
    /// Nothing refers to it, so it lasts until collection finds it.
    pub fn witness(&self, project: &Name, leaf: Fingerprint) -> Chunk {
        let mut block = self.within(&("witness", project, leaf)).key.to_vec();
        block.resize(BLOCK_BYTES, 0);
        Chunk::data(block.into())
    }
}

/// The low bytes of the floor, with the chunk's length mixed into the highest of them.
fn terms(extent: &Extent, floor: u64) -> [u8; 4] {
    (floor as u32 ^ u32::from(extent.chunk_blocks) << 24).to_le_bytes()
}

/// Compares whole words, so the time taken does not tell how many bytes were right.
fn check(expected: Mac, given: Mac) -> Result<(), Problem> {
    if u128::from_ne_bytes(expected) ^ u128::from_ne_bytes(given) == 0 {
        return Ok(());
    }
    Err(Code::Forbidden
        .because("a reference was not issued for this import or export; start again"))
}
