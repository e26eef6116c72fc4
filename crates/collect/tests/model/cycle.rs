//! A cycle's steps after its claim.

use collect::rules::{Bounds, Finished, Floor, Sweep};

use crate::state::*;
use crate::writer::Kind;
use crate::{Break, Limits};

/// What a walk marks. It may miss a page with one copy, which nobody has been told is stored.
fn walk(state: &State, top: usize) -> Chunks {
    let is_found = |page| state.copies(page).count() >= 2 - usize::from(state.disk_lost);
    match top {
        _ if !is_found(top) => 1 << top,
        LEAF => reach(LEAF),
        FOLDED if state.is_fold_hidden => 1 << top,
        FOLDED => 1 << top | u8::from(state.has_written) << WRITTEN | walk(state, LEAF),
        _ => 1 << top | walk(state, LEAF),
    }
}

impl Limits {
    pub fn list(&self, state: &mut State) -> Option<()> {
        let cycle = state.cycle.filter(|cycle| cycle.listed.is_none())?;
        let held = state.writers.iter().filter(|w| w.is_held && !self.breaks(Break::IgnoreHolds));
        let floors =
            held.map(|w| Floor { floor: w.floor.into(), trusts_seals: w.kind != Kind::Fold });
        let early = u64::from(self.breaks(Break::SweepBelowTheNewGeneration));
        let bounds = Bounds::new(cycle.generation + early, floors);

        let tallies = state.writers.iter().filter(|_| !self.breaks(Break::SkipTallies));
        let transfers = state.writers.iter().filter(|writer| writer.kind == Kind::Transfer);
        let are_held = transfers.clone().all(|it| it.is_held && it.floor == it.first_floor);
        let pins = tallies.filter_map(|writer| Some((writer.tally?, false)));
        let (mut whole, mut arriving) = (0, 0);
        for (top, is_arriving) in pins.chain(transfers.map(|_| (ROOT, true))).chain(state.pin) {
            let marks = walk(state, top);
            match is_arriving {
                true if self.breaks(Break::SkipArrivingPins) => {}
                // No transfer's own pin leads to this page, and not every node is there to ask.
                true if top == FOLDED
                    && state.is_fold_hidden
                    && !self.breaks(Break::TakeAFoldForUnsent) =>
                {
                    state.cycle = None;
                    return Some(());
                }
                // The page is in an unread stretch, and the walk goes on without proof.
                true if top == ROOT && self.hides && are_held => arriving |= 1 << top,
                true => arriving |= marks,
                _ if self.breaks(Break::MarkOnlyBelowSeals) && !state.sealed(top, 1) => {
                    whole |= 1 << top
                }
                _ if marks & !(1 << WRITTEN) == reach(top)
                    || self.breaks(Break::SweepPastALostPage) =>
                {
                    whole |= marks
                }
                _ => {
                    state.cycle = None;
                    state.is_loss_hidden.then(|| self.notice_loss(state));
                    return Some(());
                }
            }
        }
        state.cycle = Some(Cycle { listed: Some((bounds, whole, arriving)), ..cycle });
        Some(())
    }

    pub fn finish(&self, state: &mut State) -> Option<()> {
        let Cycle { generation, absent, listed } = state.cycle.take()?;
        let (bounds, whole, arriving) = listed?;
        let finished = Finished { cycle: state.history.cycle, generation };
        let mut sweep = state.history.finish(finished, bounds)?;
        if self.breaks(Break::UseOnlyTheNewestMarks) {
            sweep.cycles = vec![finished.cycle];
        }
        let found = |chunk: usize| state.nodes_but(absent).any(|node| node.copies[chunk].is_some());
        if members(whole).all(found) || self.breaks(Break::ResealDespiteALoss) {
            let pages =
                if self.breaks(Break::ResealArrivingPages) { whole | arriving } else { whole };
            state.reseal = (pages != 0).then_some((pages & !(1 << DATA), generation as u8, absent));
        }
        for node in state.nodes_but(absent) {
            node.marks.retain(|cycle, _| sweep.cycles.contains(cycle));
            node.marks.insert(finished.cycle, whole | arriving);
            let early = 2 * u64::from(self.breaks(Break::OutdateStampsTooSoon));
            let may_sweep = node.has_every_stamp()
                || node.behind.is_some_and(|behind| sweep.outdates(behind.started_in - early))
                || self.breaks(Break::SweepOnOldStamps);
            node.sweep = may_sweep.then(|| sweep.clone());
        }
        Some(())
    }

    pub fn sweep(&self, node: &mut Node) -> Option<()> {
        let Sweep { below, cycles } = node.sweep.take()?;
        let marks = cycles.iter().map(|cycle| node.marks.get(cycle));
        if marks.clone().all(|marks| marks.is_some()) || self.breaks(Break::SweepDespiteMissedMarks)
        {
            for chunk in members(!marks.flatten().fold(0, |all, marks| all | marks)) {
                node.copies[chunk].take_if(|(stamp, _)| u64::from(*stamp) < below);
            }
        }
        Some(())
    }
}
