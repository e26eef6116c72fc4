//! Reading bytes for someone who checks them later.

use std::ops::Range;

use bytes::Bytes;
use format::{Fingerprint, Packed};
use tree::ReadError;

use super::Site;
use super::ballot::Goal;
use super::chunks::item;
use super::remote::PART_BYTES_MAX;
use super::round::Item;
use crate::wire::Question;

impl Site {
    /// As [`Site::find`], for some bytes of each chunk. Bulk's short parts are cut out by the storage
    /// nodes and come **unverified**, so the caller must check whatever it makes of them.
    #[rpc::boxed]
    pub async fn find_parts(
        &self,
        parts: &[(Fingerprint, Range<usize>)],
    ) -> Result<Vec<Option<Bytes>>, ReadError> {
        let ask = |(id, range): &(Fingerprint, Range<usize>)| match range.len() {
            ..=PART_BYTES_MAX if !self.urgent => {
                item(*id, Question::Part(range.start as u32, range.end as u32))
            }
            _ => item(*id, Question::Read),
        };
        let mut items = Vec::from_iter(parts.iter().map(ask));
        let read = self.settle_in_windows(Goal::Look, &mut items).await;
        read.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        let bytes = |(item, (_, range)): (Item, &(_, Range<usize>))| match item.chunk {
            Some(whole) => Some(whole.bytes().slice_ref(whole.bytes().get(range.clone())?)),
            None => item.packed?.raw().filter(|part| part.len() == range.len()),
        };
        Ok(items.into_iter().zip(parts).map(bytes).collect())
    }

    /// One copy of each chunk, **unverified**. Whoever finds that one does not open must ask for
    /// the chunk itself, which tries the other copies and has the bad one replaced.
    #[rpc::boxed]
    pub async fn get_unverified(&self, ids: &[Fingerprint]) -> Result<Vec<Packed>, ReadError> {
        let unverified = |id: &Fingerprint| Item { verifies: false, ..item(*id, Question::Read) };
        let mut items = Vec::from_iter(ids.iter().map(unverified));
        self.read_all(&mut items).await?;
        Ok(items.into_iter().map(|item| item.packed.expect("all were read")).collect())
    }
}
