//! When an attached disk is folded, and how the result reaches the catalog.

use std::time::Duration;

use catalog::Txn;
use format::{Root, SPAN_BYTES};
use futures::FutureExt;
use site::{Hold, HoldRecord};
use tokio::time::{Instant, sleep_until};

use crate::DiskError;
use crate::disks::Need;
use crate::error::Backoff;
use crate::fold::fold;
use crate::live::Attached;
use crate::record::{DiskRecord, Kept, close_fold_hold, open_fold_hold};

/// A fold starts at this much, which is then about the most that a cut has left to store.
pub(crate) const FOLD_BYTES: u64 = 16 << 20;
/// It also starts at this age, which frees an idle disk's memory. Each costs two catalog writes.
const FOLD_AGE: Duration = Duration::from_secs(30);
/// The unchanged data that even a small fold may cut afresh.
const COMPACTION_BYTES: u64 = 2 * SPAN_BYTES;

#[derive(Clone, Copy)]
pub(crate) enum Goal<'a> {
    Background,
    Checkpoint,
    Cut { position: u64, hold: &'a Hold },
    Detach,
}

pub(crate) struct Folded {
    /// The disk at the goal's position, which the record's root may stop short of.
    pub root: Root,
    pub record: DiskRecord,
}

/// What a fold has stored and now commits.
struct Outcome {
    parent_position: u64,
    position: u64,
    /// False when an earlier cut still needs the parent.
    advances: bool,
    root: Root,
    profile: Option<(Root, Vec<u64>)>,
    hold: Option<Hold>,
}

impl Attached {
    pub async fn keep_folding(&self) {
        let mut backoff = Backoff::default();
        loop {
            self.fold_wanted().await;
            while let Err(error) = self.fold(Goal::Background).await {
                let full = matches!(error, DiskError::Full(_)).then(|| error.clone());
                self.site_full.send_replace(full);
                backoff.after(&self.lease.disk, "a fold", &error).await;
            }
            self.site_full.send_replace(None);
            backoff = Backoff::default();
        }
    }

    async fn fold_wanted(&self) {
        loop {
            let due = {
                let state = self.state.lock();
                let can_advance = state.cuts.iter().min().unwrap_or(&state.end) > &state.folded;
                if can_advance && state.unfolded_bytes() >= FOLD_BYTES {
                    return;
                }
                can_advance.then(|| state.dirty_since + FOLD_AGE)
            };
            tokio::select! {
                () = self.fold_due.notified() => {}
                () = self.journal.weakened.notified() => return,
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => return,
            }
        }
    }

    /// Stops going by way of the link once the transfer has ended.
    pub async fn await_arrival(&self) {
        let Some(arriving) = self.state.lock().arriving.clone() else { return };
        let (catalog, hold) = (self.shared.site.catalog(), &arriving.transfer.hold.id);
        if catalog.wait::<HoldRecord>(hold, |hold| hold.is_none()).await.is_ok() {
            self.state.lock().arriving = None;
        }
    }

    /// Safe to cancel, even while it commits: the next fold starts from what the catalog has.
    pub async fn fold(&self, goal: Goal<'_>) -> Result<Folded, DiskError> {
        let turn = async {
            let _turn = self.folding.lock().await;
            let outcome = self.store(goal).boxed().await?;
            let commit = |tx| self.commit(tx, goal, &outcome);
            let (record, before) = self.shared.site.catalog().transact(commit).await?;
            self.shared.nodes.discard(before.dropped_from(&record.journal));
            self.adopt(&record);
            Ok(Folded { root: outcome.root, record })
        };
        let folded = self.unless_ended(turn.boxed()).await;
        if let Err(DiskError::Fenced(_)) = folded {
            self.ended.cancel();
        }
        folded
    }

    async fn store(&self, goal: Goal<'_>) -> Result<Outcome, DiskError> {
        let (position, advances, has_writes) = {
            let state = self.state.lock();
            let limit = state.cuts.iter().copied().min().unwrap_or(state.end);
            let position = match goal {
                Goal::Background | Goal::Checkpoint => limit,
                Goal::Cut { position, .. } => position,
                Goal::Detach => state.end,
            };
            let advances = position <= limit || matches!(goal, Goal::Detach);
            (position, advances, position > state.folded)
        };
        let profile = self.unsaved_profile();
        let has_work = has_writes || profile.is_some();
        let begin = |tx| async move {
            let record = self.lease.load(&tx).await?;
            let hold = match goal {
                Goal::Cut { hold, .. } => Some(hold.clone()),
                _ if has_work => Some(open_fold_hold(&tx, &self.lease.disk).await?),
                _ => None,
            };
            Ok::<_, DiskError>((record, hold))
        };
        let (parent, hold) = self.shared.site.catalog().transact(begin).await?;
        self.adopt(&parent);
        let parent_position = parent.journal.folded;
        assert!(parent_position <= position, "a fold passed a position that was still needed");
        let mut outcome =
            Outcome { parent_position, position, advances, root: parent.root, profile: None, hold };
        let Some(hold) = &outcome.hold else { return Ok(outcome) };

        let entries: Vec<_> = {
            let state = self.state.lock();
            state.entries.iter().take_while(|entry| entry.position < position).cloned().collect()
        };
        let in_background = matches!(goal, Goal::Background);
        // Compaction must not wait for the link, lengthen a stop, or cost much more than the writes.
        let compaction_bytes = match goal {
            _ if parent.arriving.is_some() => 0,
            Goal::Background => COMPACTION_BYTES + 2 * (position - parent_position),
            Goal::Cut { .. } => COMPACTION_BYTES,
            Goal::Checkpoint | Goal::Detach => 0,
        };
        let reader = self.shared.reader(parent.arriving.as_ref(), Need::Ahead);
        let sink = self.shared.sink(hold, !in_background);
        outcome.root = fold(&reader, &sink, parent.root, &entries, compaction_bytes).await?;
        if let Some((profile, sample)) = profile {
            let stored = tree::write_blob(&*sink, profile.encode().into()).await?;
            outcome.profile = Some((stored, sample));
        }
        sink.finish().await?;
        Ok(outcome)
    }

    async fn commit(
        &self,
        tx: Txn,
        goal: Goal<'_>,
        outcome: &Outcome,
    ) -> Result<(DiskRecord, crate::journal::Chain), DiskError> {
        let mut record = self.lease.load(&tx).await?;
        let before = record.journal.clone();
        if before.folded != outcome.parent_position {
            return Err(DiskError::Unavailable("an earlier fold committed late; try again".into()));
        }
        if let Some(hold) = &outcome.hold {
            hold.require(&tx).await?;
        }
        if outcome.advances {
            record.root = outcome.root;
            record.journal.fold_to(outcome.position);
        }
        if let Some((profile, sample)) = &outcome.profile {
            (record.profile, record.boot_sample) = (Some(*profile), sample.clone());
        }
        if let Goal::Cut { hold, .. } = goal {
            let roots = [outcome.root].into_iter().chain(record.profile).collect();
            record.cuts.push(Kept { hold: hold.id.clone(), roots });
        }
        if let Goal::Detach = goal {
            record.holder = None;
            record.journal.close(rand::random());
        }
        close_fold_hold(&tx, &self.lease.disk);
        record.save(&tx, &self.lease.disk);
        Ok((record, before))
    }

    /// Takes up the catalog's root, and lets go of the entries that it includes.
    fn adopt(&self, record: &DiskRecord) {
        let folded = record.journal.folded;
        let mut state = self.state.lock();
        (state.profile, state.boot_sample) = (record.profile, record.boot_sample.clone());
        if folded <= state.folded {
            return;
        }
        (state.root, state.folded, state.dirty_since) = (record.root, folded, Instant::now());
        let count = state.entries.partition_point(|entry| entry.position < folded);
        let unfolded = state.entries.split_off(count);
        let overlay = std::mem::replace(&mut state.overlay, unfolded.iter().cloned().collect());
        let spent = std::mem::replace(&mut state.entries, unfolded);
        drop(state);
        // Freeing megabytes takes long enough to keep outside the lock.
        drop((overlay, spent));
        self.journal.folded(folded);
    }
}
