//! Reading chunks for someone who passes them on as they are stored.

use format::{Fingerprint, Packed};
use tree::ReadError;

use super::Site;
use super::chunks::item;
use super::round::Item;
use crate::wire::Question;

impl Site {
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
