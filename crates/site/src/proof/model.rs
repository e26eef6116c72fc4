//! An exhaustive check of the shipped [`Hearing`], on one confirmed chunk with three owners, a stand-in,
//! and a node that had it under an earlier layout.
//!
//! Between any two answers a copy is damaged or gives read errors, a node restarts on an empty disk or
//! with its copy in an unread stretch, the errors end, nodes repair each other and hand over, and the site
//! settles while any of the owners are full. Any two nodes may be silent. Two faults strike, and at most
//! one of them destroys a copy while the nodes are being asked.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::hearing::*;

const OWNERS: std::ops::Range<usize> = 0..3;
const STAND_IN: usize = 3;
const FORMER: usize = 4;
const NODES: usize = 5;

/// A guard to leave out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    DenyDespiteAGap,
    DenyDespiteAReadError,
    SettleDespiteAGap,
    SettleAmongOwners,
    AskOnlyWhomReadsAsk,
    AskOneRoundTooFew,
    PresumeUnsettled,
    TakeAnySettlementForTheSame,
    TakeTheWordOfTheFull,
    BelieveADamagedNode,
    BelieveAStartingNode,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Copy {
    #[default]
    None,
    Good,
    GivesErrors,
    InGap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    copy: Copy,
    has_lost_it: bool,
    /// The catalog has yet to hear of its start.
    is_starting: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    faults: u8,
    starts: u8,
    /// How many owners, from the first, the site has settled without.
    settlement: Option<usize>,
    asking: Option<Asking>,
    is_absent: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Asking {
    began_with: (Option<usize>, u8),
    words: [Word; NODES],
    answers: [usize; NODES],
    has_met_loss: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Begin,
    Answer(usize),
    StaySilent(usize),
    End,
    Damage(usize),
    Fail(usize),
    Restart(usize, Copy),
    NoteStart(usize),
    Recover(usize),
    Repair(usize),
    HandOver(usize),
    Settle(usize),
}

struct Site(Option<Break>);

impl Site {
    fn keeps(&self, guard: Break) -> bool {
        self.0 != Some(guard)
    }

    fn word(&self, node: Node) -> Word {
        let gave_read_error =
            node.copy == Copy::GivesErrors && self.keeps(Break::DenyDespiteAReadError);
        let known = Knowledge {
            is_listed: node.copy == Copy::Good || gave_read_error,
            gave_read_error,
            had_gaps: node.copy == Copy::InGap && self.keeps(Break::DenyDespiteAGap),
            may_have_lost: (node.has_lost_it && self.keeps(Break::BelieveADamagedNode))
                || (node.is_starting && self.keeps(Break::BelieveAStartingNode)),
        };
        known.word()
    }

    fn end(&self, state: &State) -> Option<Finding> {
        let Asking { began_with, words, answers, .. } = state.asking.as_ref()?;
        let rounds = if self.keeps(Break::AskOneRoundTooFew) { ROUNDS } else { ROUNDS - 1 };
        let is_same = began_with.0 == state.settlement
            && (began_with.1 == state.starts || !self.keeps(Break::TakeAnySettlementForTheSame));
        (is_same && answers.iter().all(|&given| given >= rounds)).then_some(())?;
        let full = state.settlement.filter(|_| self.keeps(Break::TakeTheWordOfTheFull));
        let part = |node| match node {
            STAND_IN => Part::StandIn,
            FORMER => Part::Member,
            owner => Part::Owner { was_full: Some(owner) < full },
        };
        let silent = words[..FORMER].iter().filter(|&&word| word == Word::Silent);
        let hearing = Hearing {
            nodes: (0..NODES).map(|node| (part(node), words[node])).collect(),
            is_settled: state.settlement.is_some() || !self.keeps(Break::PresumeUnsettled),
            are_silent_too_few: silent.count() < crate::layout::QUORUM,
        };
        Some(hearing.finding())
    }
}

impl Asking {
    fn hear(&mut self, node: usize, word: Word) -> Option<()> {
        let round = self.answers[node];
        (round < ROUNDS && self.answers.iter().all(|&other| other >= round)).then_some(())?;
        // Silence in a later round comes to the same as silence throughout.
        self.answers[node] = match word {
            Word::Silent => (round == 0).then_some(ROUNDS)?,
            _ => round + 1,
        };
        self.words[node] = word.max(self.words[node]);
        let unheard = self.words.iter().filter(|&&word| word >= Word::Silent);
        // No later answer takes a greater word back.
        (unheard.count() <= 2 && word <= Word::Silent).then_some(())
    }
}

impl Model for Site {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let confirmed = |(a, b): (usize, usize)| {
            let mut state = State { settlement: (b != FORMER).then_some(0), ..State::default() };
            (state.nodes[a].copy, state.nodes[b].copy) = (Copy::Good, Copy::Good);
            state
        };
        // Owners differ only in that the first are the ones that may be full.
        [(0, 1), (1, 2), (0, STAND_IN), (2, STAND_IN), (0, FORMER), (2, FORMER)]
            .map(confirmed)
            .into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.is_absent.is_some() {
            return;
        }
        actions.push(if state.asking.is_none() { Begin } else { End });
        actions.extend((0..=OWNERS.end).filter(|_| state.settlement.is_none()).map(Settle));
        for (at, node) in state.nodes.iter().enumerate() {
            actions.extend([Answer(at), StaySilent(at)]);
            actions.extend(node.is_starting.then_some(NoteStart(at)));
            match node.copy {
                Copy::None => actions.push(Repair(at)),
                Copy::GivesErrors | Copy::InGap => actions.push(Recover(at)),
                Copy::Good => actions.extend((at >= STAND_IN).then_some(HandOver(at))),
            }
            if node.copy == Copy::Good && state.faults < 2 {
                actions.extend([Damage(at), Fail(at)]);
                actions.extend([Copy::None, Copy::InGap].map(|copy| Restart(at, copy)));
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, has) = (last.clone(), |node: usize| last.nodes[node].copy == Copy::Good);
        let is_loss = matches!(action, Action::Damage(_) | Action::Restart(_, Copy::None));
        state.faults +=
            u8::from(is_loss || matches!(action, Action::Fail(_) | Action::Restart(..)));
        if let Some(asking) = state.asking.as_mut().filter(|_| is_loss) {
            (!std::mem::replace(&mut asking.has_met_loss, true)).then_some(())?;
        }
        match action {
            Action::Begin => {
                state.asking = Some(Asking {
                    began_with: (last.settlement, last.starts),
                    words: [Word::NeverHad; NODES],
                    answers: [0; NODES],
                    has_met_loss: false,
                });
            }
            Action::Answer(FORMER) if !self.keeps(Break::AskOnlyWhomReadsAsk) => {
                state.asking.as_mut()?.hear(FORMER, Word::NeverHad)?;
            }
            Action::Answer(at) => state.asking.as_mut()?.hear(at, self.word(last.nodes[at]))?,
            Action::StaySilent(at) => state.asking.as_mut()?.hear(at, Word::Silent)?,
            Action::End => {
                (state.is_absent, state.asking) = (Some(self.end(last)? == Finding::Absent), None);
            }
            Action::Damage(at) => {
                state.nodes[at] = Node { copy: Copy::None, has_lost_it: true, ..last.nodes[at] };
            }
            Action::Fail(at) => state.nodes[at].copy = Copy::GivesErrors,
            Action::Restart(at, copy) => {
                state.nodes[at] = Node { copy, has_lost_it: false, is_starting: true };
            }
            Action::NoteStart(at) => {
                state.nodes[at].is_starting = false;
                (state.settlement, state.starts) = (None, last.starts + 1);
            }
            Action::Recover(at) => state.nodes[at].copy = Copy::Good,
            Action::Repair(at) => {
                let is_due = OWNERS.contains(&at) || last.nodes[at].has_lost_it;
                (is_due && (0..NODES).any(has)).then_some(())?;
                state.nodes[at] = Node { copy: Copy::Good, has_lost_it: false, ..last.nodes[at] };
            }
            Action::HandOver(at) => {
                OWNERS.into_iter().all(has).then(|| state.nodes[at].copy = Copy::None)?;
            }
            Action::Settle(full) => {
                let has_passed_on = |node: &Node| match node.copy {
                    _ if node.is_starting => false,
                    Copy::None => true,
                    Copy::InGap => !self.keeps(Break::SettleDespiteAGap),
                    Copy::Good | Copy::GivesErrors => (full..OWNERS.end).all(has),
                };
                let asked = if self.keeps(Break::SettleAmongOwners) { NODES } else { OWNERS.end };
                let has_settled = last.nodes[..asked].iter().all(has_passed_on);
                state.settlement = Some(has_settled.then_some(full)?);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SOUND, |_, state: &State| {
                state.is_absent != Some(true) || state.nodes.iter().all(|it| it.copy == Copy::None)
            }),
            Property::sometimes("a loss is proven", |_, state: &State| {
                state.is_absent == Some(true)
            }),
        ]
    }
}

const SOUND: &str = "a confirmed chunk that is on any disk is never proven absent";

#[test]
fn no_chunk_that_a_disk_has_is_proven_absent() {
    let checker = Site(None).checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn one_node_that_has_a_chunk_or_cannot_read_outweighs_all_denials() {
    let owner = Part::Owner { was_full: false };
    for part in [owner, Part::StandIn, Part::Member, Part::GivenUp, Part::Outsider] {
        let finding = |word| {
            let nodes = vec![(part, word), (owner, Word::NeverHad), (owner, Word::NeverHad)];
            Hearing { nodes, is_settled: true, are_silent_too_few: true }.finding()
        };
        assert_eq!(finding(Word::Has), Finding::Present);
        assert_eq!(finding(Word::CannotRead), Finding::Unknown(vec![(0, tree::Why::ReadErrors)]));
    }
}

#[test]
fn each_guard_is_needed() {
    use Break::*;
    for guard in [
        DenyDespiteAGap,
        DenyDespiteAReadError,
        SettleDespiteAGap,
        SettleAmongOwners,
        AskOnlyWhomReadsAsk,
        AskOneRoundTooFew,
        PresumeUnsettled,
        TakeAnySettlementForTheSame,
        TakeTheWordOfTheFull,
        BelieveADamagedNode,
        BelieveAStartingNode,
    ] {
        let checker = Site(Some(guard)).checker().finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_dfs().join().discovery(SOUND).is_some(), "{guard:?} went unnoticed");
    }
}
