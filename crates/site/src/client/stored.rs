//! Reading chunks for someone who passes them on as they are stored.

use format::{Fingerprint, Packed};
use tree::ReadError;

use super::Site;
use super::ballot::Goal;
use super::chunks::item;
use super::round::Item;
use crate::wire::Question;

impl Site {
    /// One copy of each chunk, **unverified**. Whoever finds that one does not open must ask for
    /// the chunk itself, which tries the other copies and has the bad one replaced.
    pub async fn get_unverified(&self, ids: &[Fingerprint]) -> Result<Vec<Packed>, ReadError> {
        let unverified = |id: &Fingerprint| Item { verifies: false, ..item(*id, Question::Read) };
        let mut items = Vec::from_iter(ids.iter().map(unverified));
        let read = self.for_data().settle_in_windows(Goal::Read, &mut items).await;
        read.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        items.into_iter().map(|item| item.packed.ok_or(ReadError::Missing(item.id))).collect()
    }
}
