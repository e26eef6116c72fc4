//! A node's word in a [look-up](crate::proof).

use std::sync::Arc;

use format::Fingerprint;
use rpc::Call;

use super::Service;
use crate::proof::hearing::{Knowledge, Word};
use crate::wire::{ENTRIES_MAX, Testify};

impl Service {
    pub(super) async fn testify(self: Arc<Self>, _: Call, Testify(ids): Testify) -> Vec<Word> {
        self.on_disk(move |service| {
            let words = ids.iter().take(ENTRIES_MAX).map(|&id| service.word(id)).collect();
            service.store.sync_read_errors();
            words
        })
        .await
    }

    pub(super) fn word(&self, id: Fingerprint) -> Word {
        self.knowledge(id).map_or(Word::CannotRead, |known| known.word())
    }

    /// The index comes last: a gap is closed, and a loss struck off, only once the chunk is back in it.
    fn knowledge(&self, id: Fingerprint) -> store::Result<Knowledge> {
        let had_gaps = self.store.has_gaps();
        let copy = self.store.read(id)?;
        if copy.as_ref().is_some_and(|copy| copy.verify(id).is_err()) {
            self.store.discard(&[id])?;
        }
        let may_have_lost = || {
            self.collect_damage();
            let chores = self.chores.lock();
            !self.confessed.is_cancelled() || chores.has_lost_track || chores.is_missing(id)
        };
        let (had_lost, is_listed) = (may_have_lost(), self.store.entries(&[id])? != [None]);
        Ok(Knowledge {
            is_listed,
            gave_read_error: copy.is_none() && self.store.gave_read_error(id),
            had_gaps,
            may_have_lost: had_lost || may_have_lost(),
        })
    }
}
