//! Reading chunks for someone who passes them on as they are stored.

use format::{Chunk, Fingerprint, Packed};
use tree::ReadError;

use super::Site;
use super::ballot::Goal;
use crate::wire::Question;

impl Site {
    /// Each chunk, and the stored form that it was verified from.
    pub async fn get_with_stored(
        &self,
        ids: &[Fingerprint],
    ) -> Result<Vec<(Chunk, Packed)>, ReadError> {
        let items = self.ask(Goal::Read, ids, Question::Read).await;
        let items = items.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        items.into_iter().map(|item| item.found.ok_or(ReadError::Missing(item.id))).collect()
    }
}
