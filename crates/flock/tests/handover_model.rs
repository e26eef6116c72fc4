//! An exhaustive search of the hand-over, driving the functions that ship.
//!
//! Each action is one catalog transaction, so a crash is simply a gap between actions. A message
//! stays in the network for good: it can be delivered at any later time, any number of times, or
//! never. That also covers a runner that was taken over and wakes up late.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use flock::handover::{Arrival, Ask, Departure, Promotion, Standing, Term};
use format::Name;
use stateright::{Checker, Model, Property};

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Break {
    Nothing,
    /// The source takes the flock back without hearing a refusal, as after a timeout.
    ResumeUnheard,
    /// The destination prunes its record of a move while the source may still ask.
    PruneEarly,
    /// The destination answers a withdrawal that overtook the offer, but does not record it.
    NoTombstone,
    /// The destination prunes a refusal and does not turn late offers away.
    NoHorizon,
    /// The destination relies on the source's word for a move that it has pruned since.
    StaleWord,
    /// A site that deletes its copy of a flock also forgets that the flock was promoted.
    ForgetPromotions,
    /// A site goes on telling of its promotion after it has deleted the flock.
    NoRetraction,
}

const STAYS: &str = "the only writer is not fenced";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Notice {
    /// No message has carried the term.
    Unsent,
    Due,
    Answered,
    Retracted,
}

#[derive(Clone)]
struct Sites {
    moves_max: usize,
    promotions_max: usize,
    /// The horizon was set by clocks that were ahead.
    rechecks: bool,
    broken: Break,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Move {
    from: usize,
    departure: Departure,
    arrival: Option<Arrival>,
    /// The destination has pruned its record.
    pruned: bool,
    /// The source has said that it still offers the move, which lets it pass the horizon.
    vouched: bool,
    letters: Vec<(Ask, Term)>,
    reports: Vec<(Arrival, Option<Term>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// `None` at a site that knows nothing of the flock.
    standings: [Option<Standing>; 2],
    moves: Vec<Move>,
    /// Each promotion, with its site.
    promotions: Vec<(usize, Promotion, Notice)>,
    /// What has happened at least once, so that the search can be shown to reach it.
    seen: BTreeSet<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin(usize),
    Give(usize),
    /// A cancel or a failure at the source.
    Keep(usize),
    /// A cancel or a failure at the destination.
    Refuse(usize),
    /// `job cancel` after the hand-over, which writes to the destination itself.
    SendWithdraw(usize),
    Send(usize),
    Deliver {
        id: usize,
        letter: usize,
        able: bool,
        crash: bool,
    },
    Hear {
        id: usize,
        report: usize,
    },
    Prune(usize),
    /// The destination asks whether the move is still offered.
    Recheck(usize),
    ResumeUnheard(usize),
    Promote(usize),
    Notice(usize),
    Copy(usize),
    Delete(usize),
    /// The site of this promotion deletes the flock before any message has carried its term.
    DeletePromoted(usize),
}

fn name(site: usize) -> Name {
    thread_local!(static NAMES: [Name; 2] = ["east", "west"].map(|name| Name::new(name).unwrap()));
    NAMES.with(|names| names[site].clone())
}

/// Adds to a set that is kept in a fixed order, so that equal states compare equal.
fn post<T: PartialEq + Hash>(set: &mut Vec<T>, message: T) {
    if !set.contains(&message) {
        set.push(message);
        set.sort_by_cached_key(|message| {
            let mut hasher = DefaultHasher::new();
            message.hash(&mut hasher);
            hasher.finish()
        });
    }
}

impl Notice {
    fn is_pending(self) -> bool {
        matches!(self, Self::Unsent | Self::Due)
    }
}

impl Move {
    fn is_unsettled(&self) -> bool {
        matches!(self.departure, Departure::Holding | Departure::Given(_))
    }
}

impl State {
    fn writers(&self) -> usize {
        (0..2).filter(|site| self.is_live(*site)).count()
    }

    fn is_live(&self, site: usize) -> bool {
        self.standings[site].as_ref().is_some_and(|standing| standing.live)
    }

    fn term(&self, site: usize) -> Option<Term> {
        self.standings[site].as_ref().map(|standing| standing.term.clone())
    }

    /// The term for a message from `site`, whose promotions can then no longer be retracted.
    fn tell(&mut self, site: usize) -> Option<Term> {
        let unsent = self.promotions.iter_mut().filter(|it| (it.0, it.2) == (site, Notice::Unsent));
        unsent.for_each(|promotion| promotion.2 = Notice::Due);
        self.term(site)
    }

    fn learn(&mut self, site: usize, term: Option<&Term>) {
        if let Some(term) = term.filter(|term| term.must_be_remembered()) {
            self.standings[site].get_or_insert(Standing::heard_of(term.clone()));
        }
        if let (Some(standing), Some(term)) = (&mut self.standings[site], term)
            && !standing.is_untaken(term, &name(site))
            && standing.learn(term)
        {
            self.seen.insert("fenced");
        }
    }

    fn send(&mut self, id: usize, ask: Option<Ask>) -> (Ask, Term) {
        let term = self.tell(self.moves[id].from).unwrap_or(Standing::founded(&name(0)).term);
        let standing = self.standings[self.moves[id].from].as_ref();
        let letter = (ask.unwrap_or_else(|| self.moves[id].departure.ask(standing)), term);
        post(&mut self.moves[id].letters, letter.clone());
        letter
    }

    fn answer(
        &mut self,
        id: usize,
        (ask, term): &(Ask, Term),
        able: bool,
        broken: Break,
    ) -> Arrival {
        let job = &mut self.moves[id];
        let known = &mut self.standings[1 - job.from];
        let mut standing = known.clone().unwrap_or(Standing::heard_of(term.clone()));
        let is_past_horizon = job.pruned && !job.vouched && broken != Break::NoHorizon;
        let arrival = Arrival::answer(job.arrival, ask, &mut standing, able && !is_past_horizon);
        if !(broken == Break::NoTombstone && job.arrival.is_none() && arrival == Arrival::Refused) {
            job.arrival = Some(arrival);
        }
        if arrival == Arrival::Expected || standing.live {
            *known = Some(standing);
        }
        arrival
    }

    fn hear(&mut self, id: usize, (arrival, term): &(Arrival, Option<Term>)) {
        let from = self.moves[id].from;
        self.learn(from, term.as_ref());
        if self.moves[id].departure.hear(*arrival, self.standings[from].as_mut(), &name(from)) {
            self.seen.insert("resumed");
        }
    }

    fn notice(&mut self, index: usize) {
        let (site, promotion, notice) = self.promotions[index].clone();
        if notice != Notice::Retracted {
            self.learn(1 - site, Some(&promotion.term));
            let answer = self.tell(1 - site);
            self.learn(site, answer.as_ref());
            self.promotions[index].2 = Notice::Answered;
        }
    }

    fn copy(&mut self, from: usize) -> Option<()> {
        let term = self.tell(from)?;
        self.standings[1 - from].get_or_insert(Standing::heard_of(term.clone()));
        self.learn(1 - from, Some(&term));
        Some(())
    }

    fn delete(&mut self, site: usize, broken: Break) {
        self.standings[site].take_if(|standing| {
            !standing.term.must_be_remembered() || broken == Break::ForgetPromotions
        });
    }

    /// What the runners do, with no operator, once every letter gets through.
    fn healed(&self, broken: Break) -> Self {
        let mut state = self.clone();
        for _ in 0..3 {
            for id in 0..state.moves.len() {
                let from = state.moves[id].from;
                if let (Some(standing), Some(Arrival::Expected)) =
                    (&mut state.standings[from], state.moves[id].arrival)
                    && !state.moves[id].departure.give(standing, &name(1 - from))
                {
                    let _ = state.moves[id].departure.keep();
                }
                let letter = state.send(id, None);
                let arrival = state.answer(id, &letter, true, broken);
                state.learn(1 - from, Some(&letter.1));
                state.hear(id, &(arrival, state.term(1 - from)));
            }
            for index in 0..state.promotions.len() {
                if state.promotions[index].2.is_pending() {
                    state.notice(index);
                }
            }
        }
        state
    }
}

impl Model for Sites {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let standings = [Some(Standing::founded(&name(0))), None];
        vec![State { standings, moves: Vec::new(), promotions: Vec::new(), seen: BTreeSet::new() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for site in 0..2 {
            let is_moving = |job: &Move| match job.from == site {
                true => job.is_unsettled(),
                false => job.arrival == Some(Arrival::Expected),
            };
            let is_held = state.standings[site].is_some();
            if state.is_live(site) {
                actions.extend((state.moves.len() < self.moves_max).then_some(Action::Begin(site)));
            } else if is_held {
                actions.extend(
                    (state.promotions.len() < self.promotions_max).then_some(Action::Promote(site)),
                );
                actions
                    .extend((!state.moves.iter().any(is_moving)).then_some(Action::Delete(site)));
            }
            for (index, (at, _, notice)) in state.promotions.iter().enumerate() {
                let may =
                    (*at, *notice) == (site, Notice::Unsent) && !state.moves.iter().any(is_moving);
                actions.extend(may.then_some(Action::DeletePromoted(index)));
            }
            actions.extend(is_held.then_some(Action::Copy(site)));
        }
        actions.extend((0..state.promotions.len()).map(Action::Notice));
        for (id, job) in state.moves.iter().enumerate() {
            if job.is_unsettled() {
                actions.extend([Action::Give(id), Action::Keep(id)]);
                actions.extend(self.rechecks.then_some(Action::Recheck(id)));
                actions.extend((0..job.reports.len()).map(|report| Action::Hear { id, report }));
            }
            if matches!(job.departure, Departure::Given(_)) {
                actions.push(Action::SendWithdraw(id));
                actions.extend(
                    (self.broken == Break::ResumeUnheard).then_some(Action::ResumeUnheard(id)),
                );
            }
            let is_final = matches!(job.arrival, Some(Arrival::Taken | Arrival::Refused));
            if is_final && (!job.is_unsettled() || self.broken == Break::PruneEarly) {
                actions.push(Action::Prune(id));
            }
            actions.extend(
                (job.is_unsettled() || !(is_final || job.pruned)).then_some(Action::Send(id)),
            );
            actions.extend((job.arrival == Some(Arrival::Expected)).then_some(Action::Refuse(id)));
            for letter in 0..job.letters.len() {
                let ways = [(true, false), (false, false), (true, true)];
                actions.extend(ways.map(|(able, crash)| Action::Deliver {
                    id,
                    letter,
                    able,
                    crash,
                }));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Begin(from) => state.moves.push(Move {
                from,
                departure: Departure::Holding,
                arrival: None,
                pruned: false,
                vouched: false,
                letters: Vec::new(),
                reports: Vec::new(),
            }),
            Action::Give(id) => {
                let job = &mut state.moves[id];
                job.departure
                    .give(state.standings[job.from].as_mut()?, &name(1 - job.from))
                    .then_some(())?;
            }
            Action::Keep(id) => state.moves[id].departure.keep().then_some(())?,
            Action::Refuse(id) => {
                let term = state.term(1 - state.moves[id].from)?;
                state.answer(id, &(Ask::Withdraw, term), false, self.broken);
            }
            Action::SendWithdraw(id) => drop(state.send(id, Some(Ask::Withdraw))),
            Action::Send(id) => drop(state.send(id, None)),
            Action::Deliver { id, letter, able, crash } => {
                let (letter, to) =
                    (state.moves[id].letters[letter].clone(), 1 - state.moves[id].from);
                let arrival = state.answer(id, &letter, able, self.broken);
                if !crash {
                    state.learn(to, Some(&letter.1));
                    let report = (arrival, state.tell(to));
                    post(&mut state.moves[id].reports, report);
                }
            }
            Action::Hear { id, report } => state.hear(id, &before.moves[id].reports[report]),
            Action::Prune(id) => {
                let job = &mut state.moves[id];
                (job.arrival, job.pruned) = (None, true);
                job.vouched &= self.broken == Break::StaleWord;
            }
            Action::Recheck(id) => state.moves[id].vouched = true,
            Action::ResumeUnheard(id) => state.hear(id, &(Arrival::Refused, None)),
            Action::Promote(site) => {
                state.seen.remove("deleted at its home");
                state.standings[site].as_mut()?.promote(&name(site));
                let promotion = Promotion { term: state.term(site)?, before: before.term(site)? };
                state.promotions.push((site, promotion, Notice::Unsent));
            }
            Action::Notice(index) => state.notice(index),
            Action::Copy(from) => state.copy(from)?,
            Action::Delete(site) => state.delete(site, self.broken),
            Action::DeletePromoted(index) => {
                let (site, promotion, _) = &before.promotions[index];
                let standing = state.standings[*site].as_mut()?;
                promotion.retract(standing).then_some(())?;
                match self.broken {
                    Break::NoRetraction => standing.term = promotion.term.clone(),
                    _ => state.promotions[index].2 = Notice::Retracted,
                }
                state.delete(*site, self.broken);
                state.seen.insert("deleted at its home");
            }
        }
        // A source that has settled a move reads no more reports of it.
        state
            .moves
            .iter_mut()
            .filter(|job| !job.is_unsettled())
            .for_each(|job| job.reports.clear());
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("one writer", |_, state| {
                state.writers() <= 1 || state.promotions.iter().any(|one| one.2.is_pending())
            }),
            Property::<Self>::always("running at one site once healed", |sites, state| {
                let healed = state.healed(sites.broken);
                let is_deleted =
                    healed.writers() == 0 && state.seen.contains("deleted at its home");
                (healed.writers() == 1 || is_deleted)
                    && !healed.moves.iter().any(Move::is_unsettled)
            }),
            Property::<Self>::always(STAYS, |sites, state| {
                state.writers() != 1 || state.moves.iter().any(Move::is_unsettled) || {
                    let mut healed = state.healed(sites.broken);
                    (0..2).for_each(|from| _ = healed.copy(from));
                    (0..2).all(|site| healed.is_live(site) == state.is_live(site))
                }
            }),
            Property::<Self>::always("only a promotion fences a site", |_, state| {
                !state.seen.contains("fenced") || !state.promotions.is_empty()
            }),
            Property::<Self>::sometimes("a refused flock comes back", |_, state| {
                state.seen.contains("resumed")
            }),
            Property::<Self>::sometimes("every move is taken", |sites, state| {
                state.moves.iter().filter(|job| job.departure == Departure::Taken).count()
                    == sites.moves_max
            }),
        ];
        if self.promotions_max > 0 {
            properties.push(Property::<Self>::sometimes("both sites write", |_, state| {
                state.writers() == 2
            }));
            properties.push(Property::<Self>::sometimes("one is fenced", |_, state| {
                state.seen.contains("fenced")
            }));
        }
        properties
    }
}

fn check(moves_max: usize, promotions_max: usize) {
    let sites = Sites { moves_max, promotions_max, rechecks: false, broken: Break::Nothing };
    let checker = sites.checker().threads(2).spawn_bfs().join();
    println!(
        "{moves_max} moves, {promotions_max} promotions: {} states",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

#[test]
fn a_move_and_a_move_back() {
    check(2, 0);
}

#[test]
fn a_move_and_two_promotions() {
    check(1, 2);
}

#[test]
#[ignore = "takes minutes"]
fn two_moves_and_a_promotion() {
    check(2, 1);
}

#[test]
fn each_guard_is_needed() {
    let guards = [Break::ResumeUnheard, Break::PruneEarly, Break::NoTombstone, Break::NoHorizon];
    for (broken, promotions_max) in
        guards.map(|guard| (guard, 0)).into_iter().chain([(Break::ForgetPromotions, 2)])
    {
        let sites = Sites { moves_max: 1, promotions_max, rechecks: false, broken };
        sites.checker().spawn_bfs().join().assert_any_discovery("one writer");
    }
}

#[test]
fn the_sources_word_lets_a_move_pass_the_horizon_until_the_next_pruning() {
    let search = |broken| {
        let sites = Sites { moves_max: 1, promotions_max: 0, rechecks: true, broken };
        sites.checker().spawn_bfs().join()
    };
    search(Break::Nothing).assert_properties();
    search(Break::StaleWord).assert_any_discovery("one writer");
}

#[test]
fn a_promotion_that_outlived_its_flock_would_fence_the_only_writer() {
    let sites =
        Sites { moves_max: 1, promotions_max: 2, rechecks: false, broken: Break::NoRetraction };
    sites.checker().spawn_bfs().join().assert_any_discovery(STAYS);
}
