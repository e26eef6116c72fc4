//! An exhaustive search of the hand-over when east's catalog is restored from a backup.
//!
//! The backup is taken at any moment and restored at any later one, once or twice. A letter or its
//! answer may be lost, and west may act on an answer at any later time. It may also repeat a notice
//! under a term that has since ended, and any of its offers and hand-overs may come again after a
//! restore. Other late letters are left to `handover_model.rs`.
//! Before the restore east may move the flock on to north, which only a confirmation or a refusal asks.

use flock::handover::{Arrival, Ask, Departure, Standing, Term};
use format::Name;
use stateright::{Checker, HasDiscoveries, Model, Property};

const EAST: usize = 0;
const WEST: usize = 1;
const MOVES_MAX: usize = 3;
const ONE_WRITER: &str = "one writer";
const STAYS_AWAY: &str = "east does not write a flock that it has moved to north";
const NOT_TAKEN_BACK: &str = "west does not write a flock that east has moved to north";
const COMES_BACK: &str = "a flock that was at east in the backup and at its loss runs there again";

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Break {
    Nothing,
    /// A destination refuses a move that it took and has pruned, and a source on 0.6.0 trusts that.
    RefusePruned,
    /// East is fenced by its own later terms.
    HeedOwnTerms,
    /// East is confirmed while west still waits to hear who has the flock.
    IgnoreUnsettledMoves,
    /// A destination keeps the term of a hand-over that it has refused.
    LearnUntakenTerms,
    /// East is fenced by a letter that may be a repeat.
    HeedRepeatedLetters,
    /// East writes as soon as a move in its backup makes it the home.
    TrustRestoredMoves,
    /// East refuses a hand-over that it may have taken, without asking north.
    RefuseUnasked,
    /// East acts on an offer without asking whether west still holds the flock.
    TrustLateOffers,
    /// East is fenced by the term of an offer that west no longer makes.
    HeedLateOffers,
}

/// One site's records. A move's departure is at one site and its arrival at the other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Records {
    standing: Standing,
    is_unconfirmed: bool,
    departures: [Option<Departure>; MOVES_MAX],
    arrivals: [Option<Arrival>; MOVES_MAX],
    pruned: [bool; MOVES_MAX],
    /// The moves that are from a backup, and have not been offered since.
    restored: [bool; MOVES_MAX],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    sites: [Records; 2],
    moves: usize,
    /// An answer that west has yet to act on: the move, its arrival and east's term.
    late: Option<(usize, Arrival, Term)>,
    /// The term in which west last gave the flock away.
    ended: Option<Term>,
    /// The terms of the offer and the hand-over of each of west's moves.
    sent: [[Option<Term>; 2]; MOVES_MAX],
    north: Option<Term>,
    backup: Option<Records>,
    restores: u64,
    /// The flock was at east in the backup, and with no move under way when the catalog was lost.
    is_owed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin(usize),
    Give(usize, usize),
    Refuse(usize, usize),
    Talk { from: usize, id: usize, is_answered: bool },
    HearLate,
    LateOffer(usize),
    LateTake(usize),
    Prune(usize, usize),
    MoveOn,
    BackUp,
    Restore,
    Confirm,
    Notice,
    RepeatNotice,
}

fn name(site: usize) -> Name {
    thread_local!(static NAMES: [Name; 2] = ["east", "west"].map(|name| Name::new(name).unwrap()));
    NAMES.with(|names| names[site].clone())
}

impl Records {
    fn new(standing: Standing) -> Self {
        let (departures, arrivals, pruned, restored) = Default::default();
        Self { standing, is_unconfirmed: false, departures, arrivals, pruned, restored }
    }

    fn writes(&self) -> bool {
        self.standing.live && !self.is_unconfirmed
    }

    fn is_giving(&self) -> bool {
        self.departures.iter().any(|one| matches!(one, Some(Departure::Given(_))))
    }
}

impl Break {
    fn learn(self, state: &mut State, site: usize, term: &Term) {
        let (records, is_restored) = (&mut state.sites[site], site == EAST && state.restores > 0);
        let may_pass_over = !is_restored && self != Self::LearnUntakenTerms;
        if may_pass_over && records.standing.is_untaken(term, &name(site)) {
            return;
        }
        let is_doubtful = records.is_unconfirmed && self != Self::HeedOwnTerms;
        if !(is_doubtful && records.standing.is_own_past(term)) && records.standing.learn(term) {
            records.is_unconfirmed = false;
        }
    }

    fn read_repeatable(self, state: &mut State, site: usize, term: &Term) {
        if !state.sites[site].is_unconfirmed || self == Self::HeedRepeatedLetters {
            self.learn(state, site, term);
        }
    }

    fn trade_terms(self, state: &mut State, from: usize) {
        let terms = state.sites.clone().map(|records| records.standing.term);
        self.learn(state, 1 - from, &terms[from]);
        self.learn(state, from, &terms[1 - from]);
    }

    fn receive(self, state: &mut State, from: usize, id: usize, ask: Ask, term: &Term) -> Arrival {
        let to = &mut state.sites[1 - from];
        let was_taken = to.arrivals[id].is_none()
            && self != Self::RefusePruned
            && Arrival::may_have_been_taken(
                &ask,
                term,
                &to.standing,
                &name(1 - from),
                to.pruned[id],
            );
        let was_live = to.standing.live;
        let is_given = matches!(ask, Ask::Take(_));
        to.restored[id] |= is_given && from == WEST && to.arrivals[id].is_none();
        let arrival = match was_taken {
            true => Arrival::Taken,
            false => Arrival::answer(to.arrivals[id], &ask, &mut to.standing, !to.pruned[id]),
        };
        to.arrivals[id] = Some(arrival);
        to.restored[id] &= ask != Ask::Offer;
        to.is_unconfirmed |= to.restored[id] && to.standing.live && !was_live;
        match ask {
            Ask::Offer | Ask::Take(_) => self.learn(state, 1 - from, term),
            Ask::Withdraw | Ask::Watch => self.read_repeatable(state, 1 - from, term),
        }
        let is_traced = is_given
            && from == WEST
            && state.sites[EAST].restored[id]
            && self != Self::RefuseUnasked;
        if let Some(north) =
            state.north.clone().filter(|_| is_traced && arrival == Arrival::Refused)
        {
            [EAST, WEST].into_iter().for_each(|site| self.learn(state, site, &north));
        }
        arrival
    }

    fn talk(self, state: &mut State, from: usize, id: usize, is_answered: bool) -> Option<()> {
        let source = state.sites[from].clone();
        let ask = source.departures[id].as_ref()?.ask(Some(&source.standing));
        let arrival = self.receive(state, from, id, ask, &source.standing.term);
        let answer = (id, arrival, state.sites[1 - from].standing.term.clone());
        // A runner gives up on one answer before it asks for the next.
        state.late.take_if(|late| from == WEST && late.0 == id);
        if is_answered {
            self.hear(state, from, answer)?;
        } else if from == WEST && state.sites[WEST].is_giving() {
            state.late = Some(answer);
        }
        Some(())
    }

    fn hear(self, state: &mut State, site: usize, answer: (usize, Arrival, Term)) -> Option<()> {
        let (id, arrival, term) = answer;
        self.learn(state, site, &term);
        let Records { standing, departures, .. } = &mut state.sites[site];
        if departures[id].as_mut()?.hear(arrival, Some(standing), &name(site)) {
            state.sites[site].is_unconfirmed = state.sites[site].restored[id];
        }
        Some(())
    }
}

impl Model for Break {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founded = Standing::founded(&name(EAST));
        let sites = [founded.clone(), Standing::heard_of(founded.term)].map(Records::new);
        vec![State {
            sites,
            moves: 0,
            late: None,
            ended: None,
            sent: Default::default(),
            north: None,
            backup: None,
            restores: 0,
            is_owed: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::BackUp, Action::Restore, Action::Confirm, Action::Notice]);
        actions.extend([Action::HearLate, Action::RepeatNotice, Action::MoveOn]);
        if state.restores > 0 && !matches!(self, Self::TrustRestoredMoves | Self::RefusePruned) {
            let late = |id| [Action::LateOffer(id), Action::LateTake(id)];
            actions.extend((0..state.moves).flat_map(late));
        }
        for site in [EAST, WEST] {
            actions.push(Action::Begin(site));
            for id in 0..state.moves {
                actions
                    .extend([Action::Give, Action::Refuse, Action::Prune].map(|to| to(site, id)));
                let talk = |is_answered| Action::Talk { from: site, id, is_answered };
                actions.extend([true, false].map(talk));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let is_open =
            |one: &Option<Departure>| matches!(one, Some(Departure::Holding | Departure::Given(_)));
        match action {
            Action::Begin(site) => {
                let records = &mut state.sites[site];
                let is_free = records.writes() && !records.departures.iter().any(is_open);
                (is_free && before.restores == 0).then_some(())?;
                *records.departures.get_mut(state.moves)? = Some(Departure::Holding);
                state.sent[state.moves][0] = (site == WEST).then(|| records.standing.term.clone());
                state.moves += 1;
            }
            Action::Give(site, id) => {
                let is_expected = before.sites[1 - site].arrivals[id] == Some(Arrival::Expected);
                (is_expected && before.sites[site].writes()).then_some(())?;
                let Records { standing, departures, .. } = &mut state.sites[site];
                departures[id].as_mut()?.give(standing, &name(1 - site)).then_some(())?;
                state.is_owed = false;
                if site == WEST {
                    state.ended = Some(before.sites[WEST].standing.term.clone());
                    state.sent[id][1] = Some(state.sites[WEST].standing.term.clone());
                }
            }
            Action::Refuse(site, id) => {
                let arrival = state.sites[site].arrivals[id].as_mut();
                *arrival.filter(|arrival| **arrival == Arrival::Expected)? = Arrival::Refused;
            }
            Action::Talk { from, id, is_answered } => {
                is_open(&before.sites[from].departures[id]).then_some(())?;
                self.talk(&mut state, from, id, is_answered)?;
            }
            Action::HearLate => {
                let answer = state.late.take()?;
                self.hear(&mut state, WEST, answer)?;
            }
            Action::LateOffer(id) => {
                let (term, west) = (before.sent[id][0].as_ref()?, &before.sites[WEST]);
                let is_held = is_open(&west.departures[id]) && west.standing.term == *term;
                if is_held || *self == Self::TrustLateOffers {
                    self.receive(&mut state, WEST, id, Ask::Offer, term);
                } else if *self == Self::HeedLateOffers {
                    self.learn(&mut state, EAST, term);
                } else {
                    self.read_repeatable(&mut state, EAST, term);
                }
            }
            Action::LateTake(id) => {
                let term = before.sent[id][1].as_ref()?;
                self.receive(&mut state, WEST, id, Ask::Take(term.clone()), term);
            }
            Action::Prune(site, id) => {
                let has_parted = before.sites[1 - site].departures[id].is_some()
                    && !is_open(&before.sites[1 - site].departures[id]);
                state.sites[site].arrivals[id].take_if(|_| has_parted)?;
                state.sites[site].pruned[id] = true;
            }
            Action::MoveOn => {
                let east = &mut state.sites[EAST];
                (before.restores == 0 && !east.departures.iter().any(is_open)).then_some(())?;
                Departure::Holding
                    .give(&mut east.standing, &Name::new("north").ok()?)
                    .then_some(())?;
                state.north = Some(east.standing.term.clone());
            }
            Action::BackUp => drop(state.backup.get_or_insert(before.sites[EAST].clone())),
            Action::Restore => {
                let backup = state.backup.clone().filter(|_| before.restores < 2)?;
                let [east, west] = &before.sites;
                let is_home = east.standing.live && !west.standing.live && !west.is_giving();
                (state.restores, state.is_owed) =
                    (state.restores + 1, is_home && backup.standing.live && before.north.is_none());
                let is_unconfirmed = backup.standing.live;
                let is_trusted = matches!(self, Self::TrustRestoredMoves | Self::RefusePruned);
                let restored = [!is_unconfirmed && !is_trusted; MOVES_MAX];
                state.sites[EAST] = Records { is_unconfirmed, restored, ..backup };
            }
            Action::Confirm => {
                self.trade_terms(&mut state, EAST);
                before.north.iter().for_each(|term| self.learn(&mut state, EAST, term));
                let may = !state.sites[WEST].is_giving() || *self == Self::IgnoreUnsettledMoves;
                let east = &mut state.sites[EAST];
                if may && std::mem::take(&mut east.is_unconfirmed) {
                    east.standing.promote_above(&name(EAST), 100 * before.restores);
                }
            }
            Action::RepeatNotice => self.read_repeatable(&mut state, EAST, before.ended.as_ref()?),
            Action::Notice => self.trade_terms(&mut state, EAST),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WRITER, |_, state: &State| {
                !state.sites.iter().all(Records::writes)
            }),
            Property::always(STAYS_AWAY, |_, state: &State| {
                state.north.is_none() || !state.sites[EAST].writes()
            }),
            Property::always(NOT_TAKEN_BACK, |_, state: &State| {
                state.north.is_none() || !state.sites[WEST].writes()
            }),
            Property::always(COMES_BACK, |_, state: &State| {
                !state.is_owed || state.sites[EAST].standing.live
            }),
            Property::sometimes("a flock that had been away is confirmed", |_, state: &State| {
                let was_taken = state.sites[WEST].departures.contains(&Some(Departure::Taken));
                was_taken && state.restores == 2 && state.sites[EAST].writes()
            }),
        ]
    }
}

#[test]
fn a_restore_leaves_one_writer() {
    let checker = Break::Nothing.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// As release 0.6.0 does. With no late letters, only a third site can then become a second writer.
#[test]
fn so_does_one_that_trusts_its_moves() {
    let checker = Break::TrustRestoredMoves.checker().spawn_bfs().join();
    checker.assert_no_discovery(ONE_WRITER);
    checker.assert_no_discovery(COMES_BACK);
    checker.assert_any_discovery(STAYS_AWAY);
}

#[test]
fn each_guard_is_needed() {
    for (broken, property) in [
        (Break::RefusePruned, ONE_WRITER),
        (Break::IgnoreUnsettledMoves, ONE_WRITER),
        (Break::RefuseUnasked, NOT_TAKEN_BACK),
        (Break::TrustLateOffers, ONE_WRITER),
        (Break::TrustLateOffers, STAYS_AWAY),
        (Break::HeedLateOffers, COMES_BACK),
        (Break::HeedOwnTerms, COMES_BACK),
        (Break::LearnUntakenTerms, COMES_BACK),
        (Break::HeedRepeatedLetters, COMES_BACK),
    ] {
        let found = HasDiscoveries::AnyOf([property].into());
        broken.checker().finish_when(found).spawn_bfs().join().assert_any_discovery(property);
    }
}
