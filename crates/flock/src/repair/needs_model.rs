//! Every order of a salvage, deletions, unpairing, pairing again, a restore and collection around one
//! transfer. It drives [`outlasts_job`] and [`Facts::end_need`], and then removes each guard in turn.

use stateright::{Checker, Model, Property};

use super::needs::Facts;
use crate::records::Severed;
use model::transfer::outcome::outlasts_job;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    NeedAfterSalvage,
    NeedAfterUnpairing,
    NeedIfForgotten,
    SilenceIsNoAnswer,
    NeedLastsWithSnapshot,
    HolesAreWants,
    SpareAfterRestore,
    SpareAfterPairing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Destination {
    #[default]
    Arriving,
    Holed,
    /// Whole, or deleted.
    Content,
}

/// The source's catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    has_job: bool,
    has_need: bool,
    has_snapshot: bool,
    /// The snapshot's own holes have been filled, so it no longer has the pages that were sent.
    is_reshaped: bool,
    is_sparing: bool,
    has_given_up: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    source: Catalog,
    /// At first, one from before the transfer.
    backup: Catalog,
    was_restored: bool,
    is_swept: bool,
    /// It was swept while wanted, and without the operator's having given up both site and snapshot.
    is_lost: bool,
    destination: Destination,
    was_salvaged: bool,
    has_forgotten_job: bool,
    has_unpaired: bool,
    had_unpaired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Salvage,
    Fetch,
    DeleteThere,
    ForgetJob,
    UnpairThere,
    GiveUp,
    Pair,
    Report,
    Settle,
    EndSparing,
    Delete,
    Reshape,
    Backup,
    Restore,
    Sweep,
}

struct Needs(Option<Guard>);

impl Needs {
    fn has(&self, guard: Guard) -> bool {
        self.0 != Some(guard)
    }

    fn end_job(&self, source: &mut Catalog, salvaged: Option<bool>, severed: Option<Severed>) {
        let guard = match (salvaged, &severed) {
            (None, _) => Guard::NeedAfterUnpairing,
            (_, Some(_)) => Guard::NeedIfForgotten,
            _ => Guard::NeedAfterSalvage,
        };
        if std::mem::take(&mut source.has_job) {
            source.has_need = self.has(guard) && outlasts_job(salvaged, severed.as_ref());
        }
    }
}

impl Model for Needs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let source = Catalog { has_job: true, has_snapshot: true, ..Catalog::default() };
        vec![State { source, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Salvage, Fetch, DeleteThere, ForgetJob, UnpairThere, GiveUp, Pair, Report]);
        actions.extend([Settle, EndSparing, Delete, Reshape, Backup, Restore, Sweep]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        use Destination::*;
        let (mut state, there) = (*before, before.destination);
        let source = &mut state.source;
        let are_paired = !source.has_given_up && !state.has_unpaired;
        let wants = there == Arriving || (there == Holed && self.has(Guard::HolesAreWants));
        match action {
            Action::Salvage if there == Arriving => {
                (state.destination, state.was_salvaged) = (Holed, true)
            }
            Action::Fetch if are_paired && !state.is_swept => state.destination = Content,
            Action::DeleteThere => state.destination = Content,
            Action::ForgetJob if state.had_unpaired && there != Arriving => {
                state.has_forgotten_job = true
            }
            Action::UnpairThere => (state.has_unpaired, state.had_unpaired) = (true, true),
            Action::GiveUp => {
                (source.has_given_up, source.is_sparing) = (true, false);
                self.end_job(source, None, Some(Severed::Unpaired));
            }
            Action::Pair => {
                source.is_sparing |= source.has_given_up && self.has(Guard::SpareAfterPairing);
                (source.has_given_up, state.has_unpaired) = (false, false);
            }
            Action::Report if are_paired && state.has_forgotten_job => {
                self.end_job(source, Some(false), Some(Severed::Forgotten))
            }
            Action::Report if are_paired && state.had_unpaired => {
                self.end_job(source, None, Some(Severed::Unpaired))
            }
            Action::Report if are_paired && there != Arriving => {
                self.end_job(source, Some(state.was_salvaged), None)
            }
            Action::Settle => {
                let silence = (!self.has(Guard::SilenceIsNoAnswer)).then_some(false);
                let facts = Facts {
                    is_wanted: if are_paired { Some(wants) } else { silence },
                    is_given_up: source.has_given_up,
                    has_use_here: source.has_snapshot && self.has(Guard::NeedLastsWithSnapshot),
                };
                source.has_need &= !facts.end_need();
            }
            Action::EndSparing if are_paired && (!wants || source.has_need || state.is_swept) => {
                source.is_sparing = false
            }
            Action::Delete => source.has_snapshot = false,
            Action::Reshape => source.is_reshaped = true,
            Action::Backup if !source.has_given_up && !state.was_restored => state.backup = *source,
            Action::Restore if !std::mem::replace(&mut state.was_restored, true) => {
                *source = Catalog { is_sparing: self.has(Guard::SpareAfterRestore), ..state.backup }
            }
            Action::Sweep if !source.keeps() && !std::mem::replace(&mut state.is_swept, true) => {
                state.is_lost = there != Content && (!source.has_given_up || source.has_snapshot)
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_freed = |model: &Self, state: &State| {
            use Action::*;
            let rest = [Pair, DeleteThere, Report, Settle, EndSparing, Delete].into_iter();
            !rest
                .fold(*state, |it, action| model.next_state(&it, action).unwrap_or(it))
                .source
                .keeps()
        };
        vec![
            Property::always("kept", |_, state: &State| !state.is_lost),
            Property::always("freed", is_freed),
        ]
    }
}

impl Catalog {
    fn keeps(self) -> bool {
        self.has_job || self.has_need || self.is_sparing || (self.has_snapshot && !self.is_reshaped)
    }
}

#[test]
fn what_is_wanted_is_kept_and_the_rest_is_freed() {
    Needs(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_guard_is_needed() {
    use Guard::*;
    let of_needs = [NeedAfterSalvage, NeedAfterUnpairing, NeedIfForgotten, NeedLastsWithSnapshot];
    let of_questions = [SilenceIsNoAnswer, HolesAreWants, SpareAfterRestore, SpareAfterPairing];
    for guard in of_needs.into_iter().chain(of_questions) {
        let found = Needs(Some(guard)).checker().spawn_bfs().join().discovery("kept");
        assert!(found.is_some(), "nothing is lost without {guard:?}");
    }
}
