//! A collection cycle's search for pages that may not have arrived.

use std::collections::BTreeMap;

use format::{Chunk, Fingerprint, Name};
use tree::ReadError;

use super::Site;
use super::ballot::Goal;
use crate::Settlement;
use crate::layout::Partition;
use crate::wire::Question;

/// For each node, the chunks that were presumed absent on its word.
pub type Denials = BTreeMap<Name, Vec<Fingerprint>>;

impl Site {
    /// As a [presuming](Site::presuming) search, but the word of owners that the site has settled
    /// without is not enough. A None holds if the settlement has lasted, and if each node then
    /// [stands by](crate::Storage::stands_by) its denials.
    pub async fn search_since(
        &self,
        settlement: &Settlement,
        ids: &[Fingerprint],
    ) -> Result<(Vec<Option<Chunk>>, Denials), ReadError> {
        let site = Self { excused: Some(settlement.full.as_slice().into()), ..self.presuming() };
        let items = site.ask(Goal::Read, ids, Question::Read).await;
        let items = items.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        let (layout, mut denials) = (self.layout().await?, Denials::new());
        for item in items.iter().filter(|item| item.chunk.is_none() && !item.unheard.is_empty()) {
            let partition = Partition::of(item.id);
            for member in
                layout.holder_positions(partition).chain(layout.stand_ins(partition).iter())
            {
                let name = &layout.members[member].name;
                if item.unheard.iter().all(|(unheard, _)| unheard != name) {
                    denials.entry(name.clone()).or_default().push(item.id);
                }
            }
        }
        Ok((items.into_iter().map(|item| item.chunk).collect(), denials))
    }
}
