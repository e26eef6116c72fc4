//! Transfers, imports and folds, one request at a time.

use crate::state::*;
use crate::{Break, Limits};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Transfer,
    Import,
    Fold,
}

impl Kind {
    pub const ALL: &[Self] = &[Self::Transfer, Self::Import, Self::Fold];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    CheckRoot,
    CheckLeaf,
    PutData,
    SealLeaf,
    SealRoot,
    /// An import pins this page.
    Tally(usize),
    PutTop,
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    pub kind: Kind,
    stage: Stage,
    pub first_floor: u8,
    pub floor: u8,
    /// Its hold has been neither closed nor overtaken.
    pub is_held: bool,
    /// The highest page that an import has pinned.
    pub tally: Option<usize>,
    /// The node that its writes never reach.
    misses: usize,
}

impl Writer {
    pub fn begin(state: &mut State, kind: Kind, misses: usize) -> Option<()> {
        match (kind, state.pin) {
            (Kind::Transfer, None) => state.pin = Some((ROOT, true)),
            // Sending a snapshot again is how it is repaired.
            (Kind::Transfer, Some((ROOT, false))) if state.excused != 0 => {}
            (Kind::Import, None) | (Kind::Fold, Some((ROOT, _))) => {}
            _ => return None,
        }
        let floor = state.generation as u8 - 1;
        let (stage, first_floor) = (Self::first_stage(kind, None), floor);
        state.writers.push(Self {
            kind,
            stage,
            first_floor,
            floor,
            is_held: true,
            tally: None,
            misses,
        });
        state.writers_begun += 1;
        Some(())
    }

    fn first_stage(kind: Kind, tally: Option<usize>) -> Stage {
        match (kind, tally) {
            (Kind::Transfer, _) => Stage::CheckRoot,
            (Kind::Import, None) => Stage::CheckLeaf,
            (Kind::Import, Some(ROOT)) => Stage::Commit,
            _ => Stage::PutTop,
        }
    }

    pub fn restart(state: &mut State, index: usize) -> Option<()> {
        let writer = &mut state.writers[index];
        let is_void = !writer.is_held || u64::from(writer.floor) < state.loss_floor;
        (is_void && writer.kind != Kind::Fold).then_some(())?;
        (writer.floor, writer.is_held) = (state.generation as u8 - 1, true);
        writer.stage = Self::first_stage(writer.kind, writer.tally);
        Some(())
    }

    pub fn cancel(state: &mut State, index: usize) -> Option<()> {
        match state.writers.remove(index).kind {
            Kind::Transfer if state.pin.is_some_and(|(_, arriving)| arriving) => {
                state.pin = None;
                state.writers.retain(|writer| writer.kind == Kind::Import);
            }
            Kind::Import => {}
            _ => return None,
        }
        Some(())
    }
}

impl Limits {
    pub fn advance(&self, state: &mut State, index: usize) {
        let Writer { kind, stage, first_floor, floor, is_held, misses, .. } = state.writers[index];
        // A node that is catching up confirms nothing, so the write goes to the other two.
        let absent = state.nodes.iter().position(|node| node.behind.is_some()).or(Some(misses));
        let put = |state: &mut State, chunk| {
            state.nodes_but(absent).for_each(|n| n.put(chunk, (floor, 0)))
        };
        // Sealing a page that has gone fails.
        let seal = |state: &mut State, page, stamp, next| {
            state.nodes_but(absent).for_each(|node| node.seal(page, stamp));
            if state.copies(page).count() >= 2 { next } else { stage }
        };
        let is_intact = is_held || self.breaks(Break::CommitThoughOvertaken);
        let after_leaf = if kind == Kind::Import { Stage::Tally(LEAF) } else { Stage::SealRoot };
        state.writers[index].stage = match stage {
            Stage::CheckRoot if state.sealed(ROOT, floor) => {
                state.trusted_a_reseal |= floor > 1 && state.writers_begun == 1;
                Stage::Commit
            }
            Stage::CheckRoot => {
                put(state, ROOT);
                Stage::CheckLeaf
            }
            Stage::CheckLeaf if state.sealed(LEAF, floor) => after_leaf,
            Stage::CheckLeaf => {
                put(state, LEAF);
                Stage::PutData
            }
            Stage::PutData => {
                put(state, DATA);
                Stage::SealLeaf
            }
            Stage::SealLeaf => seal(state, LEAF, floor, after_leaf),
            Stage::SealRoot if kind == Kind::Transfer => seal(state, ROOT, floor, Stage::Commit),
            // The leaf may have been stamped before the hold was renewed.
            Stage::SealRoot => {
                let is_bold = self.breaks(Break::SealBranchesAtTheRenewedFloor);
                seal(state, ROOT, if is_bold { floor } else { first_floor }, Stage::Tally(ROOT))
            }
            Stage::Tally(page) if is_intact => {
                state.writers[index].tally = Some(page);
                Writer::first_stage(kind, Some(page))
            }
            Stage::PutTop if kind == Kind::Import => {
                put(state, ROOT);
                Stage::SealRoot
            }
            Stage::PutTop => {
                put(state, FOLDED);
                if self.hides {
                    put(state, WRITTEN);
                    state.has_written = true;
                }
                Stage::Commit
            }
            Stage::Commit if kind == Kind::Fold => return self.commit_fold(state, index),
            Stage::Commit if is_intact => return self.commit(state, index),
            Stage::Tally(_) | Stage::Commit => stage,
        };
    }

    fn commit(&self, state: &mut State, index: usize) {
        let Writer { kind, first_floor, floor, .. } = state.writers[index];
        let is_doubted = match kind {
            Kind::Transfer => u64::from(floor) < state.loss_floor,
            // It looks for each chunk, and need not start again if they are all there.
            _ => {
                u64::from(first_floor) < state.loss_floor
                    && members(reach(ROOT)).any(|chunk| state.copies(chunk).count() < 2)
            }
        };
        if (is_doubted && !self.breaks(Break::CommitDespiteALoss))
            || (kind == Kind::Import && state.pin.is_some())
        {
            return;
        }
        state.writers.remove(index);
        state.pin = Some((state.pin.map_or(ROOT, |(top, _)| top), false));
        if !state.is_loss_hidden {
            state.excused = 0;
        }
    }

    fn commit_fold(&self, state: &mut State, index: usize) {
        let Writer { is_held, floor, .. } = state.writers.remove(index);
        // Most folds record no hold, which is as if it were closed as soon as it was opened.
        let slack = u64::from(self.breaks(Break::CommitAGenerationLate));
        let is_fresh = state.generation <= u64::from(floor) + 1 + slack;
        let parent = state.pin.filter(|(top, _)| *top == ROOT);
        if (is_held || is_fresh || self.breaks(Break::CommitWithoutTheHold))
            && (parent.is_some()
                || (state.pin.is_none() && self.breaks(Break::FoldAnUnpinnedParent)))
        {
            state.pin = Some((FOLDED, parent.is_some_and(|(_, arriving)| arriving)));
        }
    }
}
