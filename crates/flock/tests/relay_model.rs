//! An exhaustive search of promotions among four sites that are not all paired with each other.
//!
//! Copies, moves, deletions and two promotions happen in any order, also in the middle of a job's
//! canvass. Any visit may fail, a notice may come at any later time, and fencing takes time. A move is
//! one step here, since `handover_model.rs` searches its parts. In some searches the first home is restored,
//! at any time, from a backup that is older than all of this.

use std::collections::BTreeSet;

use flock::canvass::{Canvass, Succession, Testimony};
use flock::handover::{Departure, Standing, Term};
use format::Name;
use stateright::{Checker, HasDiscoveries, Model, Property};

const SITES: [&str; 4] = ["a", "b", "c", "d"];
const CHAIN: Pairings = &[(0, 1), (1, 2), (2, 3)];
const FORK: Pairings = &[(0, 1), (0, 2), (2, 3)];
const RING: Pairings = &[(0, 1), (1, 2), (2, 3), (3, 0)];

const FENCED: &str = "no earlier home writes once a job is done";
const ENDS: &str = "a job that has visited every site waits for none";
const ONE_HOME: &str = "a restored flock is not confirmed beside a later home whose job is done";
const COMES_BACK: &str = "a third site's news fences no restored flock that had come back";
const PROMOTED_BACK: &str = "a flock that was promoted back is confirmed despite older news";

type Pairings = &'static [(usize, usize)];

/// A guard to leave out, to show that the search notices.
#[derive(Clone, Copy, PartialEq)]
enum Break {
    Nothing,
    /// The job looks no further than its partners' partners.
    StopAtTwoPairings,
    /// A site counts as soon as it has heard.
    IgnoreFencing,
    /// A site that has moved the flock on passes for its home.
    TrustFormerHomes,
    /// The job does not wait for a site that is known to hold a snapshot.
    IgnoreHolders,
    /// A promoted home passes for the only one before its own job is done.
    IgnoreOpenJobs,
    /// A site that has deleted a copy passes for the flock's last home.
    TrustAnyDeletion,
    /// A restored site gives way to a third site's news at once.
    HeedHearsay,
    /// A restored site passes such news over.
    ForgetHearsay,
    /// A restored site passes over news of a home that gave way only after it had moved the flock on.
    TrustOwnPromotions,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    /// Without `holds`, a remnant.
    standing: Option<Standing>,
    holds: bool,
    /// The term under which its disks confirm writes.
    writes: Option<Term>,
    holders: BTreeSet<Name>,
    succession: Succession,
    doubt: Option<Doubt>,
    fenced_by_hearsay: Option<Term>,
}

/// A flock that awaits confirmation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Doubt {
    hearsay: Option<Term>,
    answered: BTreeSet<usize>,
    /// A job that knew of no snapshot here has passed this site over since its first answer.
    is_passed_over: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Visiting {
    job: usize,
    canvass: Canvass,
    heard: usize,
    /// The sites that it has heard, and those that they knew to hold a snapshot.
    in_sight: BTreeSet<Name>,
    /// The promotions as they were when it began.
    jobs: Vec<(Term, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sites: [Site; 4],
    commands: usize,
    /// Each promotion's term, and whether its job is done.
    jobs: Vec<(Term, bool)>,
    visiting: Option<Visiting>,
    is_done_early: bool,
    waits_needlessly: bool,
    has_passed_a_site_over: bool,
    /// The latest term under which site 0 had been the home before it was restored. Its own promotions
    /// do not count, since one may have been a confirmation that lacked a forgotten site's word.
    last_at_home: Option<Term>,
    is_restored: bool,
    has_two_homes: bool,
    has_passed_news_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Copy(usize, usize),
    Move(usize, usize),
    Notice(usize, usize),
    Delete(usize),
    Prune(usize),
    Promote(usize),
    Fence(usize),
    Begin(usize),
    Visit { is_reached: bool },
    Restore,
    Ask(usize),
    Confirm,
}

#[derive(Clone, Copy, PartialEq)]
enum Restores {
    Never,
    Once,
    /// Also in the middle of a canvass, and with no excuse for a site that a job has passed over.
    Unexcused,
    /// Only once site 0 has made the second promotion, whose job goes with the catalog.
    AfterOwnPromotion,
}

struct Relay(Pairings, Break, Restores);

fn name(site: usize) -> Name {
    thread_local!(static NAMES: [Name; 4] = SITES.map(|name| Name::new(name).unwrap()));
    NAMES.with(|names| names[site].clone())
}

fn index(site: &Name) -> usize {
    SITES.iter().position(|name| *name == site.as_str()).unwrap()
}

impl Site {
    fn term(&self) -> Option<Term> {
        Some(self.standing.as_ref()?.term.clone())
    }

    fn learn(&mut self, term: &Term) {
        if self.term().as_ref() < Some(term) {
            self.succession.learn(self.standing.clone(), term);
        }
        if self.standing.get_or_insert(Standing::heard_of(term.clone())).learn(term) {
            self.doubt = None;
        }
    }

    fn said_to_be_away(&self) -> Option<Term> {
        let (standing, doubt) = self.standing.as_ref().zip(self.doubt.as_ref())?;
        doubt.hearsay.clone().filter(|term| !standing.is_own_past(term))
    }

    fn hear(&mut self, term: &Term, teller: &Name, broken: Break) {
        let away = self.said_to_be_away();
        let (Some(standing), Some(doubt)) = (self.standing.clone(), &mut self.doubt) else {
            return self.learn(term);
        };
        let was = Standing::heard_of(doubt.hearsay.clone().unwrap_or(standing.term.clone()));
        let is_put_off = match broken {
            Break::HeedHearsay => standing.is_own_past(term),
            _ => standing.is_hearsay(term, teller),
        };
        if !is_put_off && standing.term < *term {
            self.fenced_by_hearsay = Some(term.clone()).filter(|it| it.home != *teller);
            self.learn(away.as_ref().map_or(term, |away| away.max(term)));
        } else if standing.is_later_hearsay(term, doubt.hearsay.as_ref()) {
            doubt.hearsay = Some(term.clone()).filter(|_| broken != Break::ForgetHearsay);
        }
        if was.term < *term {
            self.succession.learn(Some(was), term);
        }
        // It may have moved away since the backup.
        self.succession.overruled.iter_mut().for_each(|was| was.live = false);
    }
}

impl State {
    fn copy(&mut self, from: usize, to: usize, broken: Break) -> Option<()> {
        self.sites[from].holds.then_some(())?;
        for (teller, hearer) in [(from, to), (to, from)] {
            let (term, site) = (self.sites[teller].term()?, &mut self.sites[hearer]);
            site.hear(&term, &name(teller), broken);
            site.holds = true;
            site.holders.insert(name(teller));
        }
        Some(())
    }

    /// No job can know of a promotion at a site that is out of its sight. That one's own job stays open.
    fn finish(&mut self, visiting: &Visiting) {
        self.jobs[visiting.job].1 = true;
        let (term, earlier) = (&self.jobs[visiting.job].0, &visiting.jobs);
        let later = &self.jobs[earlier.len()..];
        let is_hidden = |job: &(Term, bool)| !job.1 && !visiting.in_sight.contains(&job.0.home);
        let is_excused = earlier.iter().any(is_hidden) || later.iter().any(|job| job.0 < *term);
        let mut writers = self.sites.iter().flat_map(|site| &site.writes);
        self.is_done_early |= !is_excused && writers.any(|writer| writer < term);
        if let Some(doubt) = self.sites[0].doubt.as_mut().filter(|it| !it.answered.is_empty()) {
            doubt.is_passed_over |= !visiting.in_sight.contains(&name(0));
        }
        self.has_passed_a_site_over |= visiting.in_sight.len() < SITES.len();
        self.sites[index(&term.home)].succession.settle(term);
    }
}

impl Relay {
    fn links(&self) -> impl Iterator<Item = (usize, usize)> {
        self.0.iter().flat_map(|&(one, other)| [(one, other), (other, one)])
    }

    fn testimony(&self, state: &State, site: usize) -> Testimony {
        let Site { mut succession, mut holders, .. } = state.sites[site].clone();
        match (self.1, &mut succession.overruled) {
            (Break::TrustFormerHomes, Some(was)) => was.live = true,
            (Break::IgnoreHolders, _) => holders.clear(),
            (Break::IgnoreOpenJobs, _) => succession.unsettled.clear(),
            _ => {}
        }
        let partners = self.links().filter(|link| link.0 == site).map(|link| name(link.1));
        Testimony { succession, holders, partners: partners.collect() }
    }

    fn is_spent(&self, state: &State, told: &Term) -> bool {
        let (at, home) = (index(&told.home), &state.sites[index(&told.home)]);
        let gave_way = |present: Term| match self.1 {
            Break::TrustOwnPromotions => present > *told && present.home == name(0),
            _ => home.succession.gave_way_to(&name(0), told, &present),
        };
        let is_partner = self.links().any(|link| link == (0, at));
        is_partner && home.writes.is_none() && home.term().is_some_and(gave_way)
    }

    fn confirm(&self, state: &mut State) -> Option<()> {
        let partners = self.links().filter(|link| link.0 == 0).count();
        let writers = state.sites.iter().flat_map(|site| site.writes.clone());
        let has_rival = writers.max() > state.last_at_home && state.jobs.iter().all(|job| job.1);
        let is_spent = state.sites[0].said_to_be_away().is_some_and(|it| self.is_spent(state, &it));
        let site = &mut state.sites[0];
        (site.doubt.as_ref()?.answered.len() == partners).then_some(())?;
        if let Some(term) = site.said_to_be_away().filter(|_| !is_spent) {
            site.hear(&term, &term.home, self.1);
            site.fenced_by_hearsay = Some(term);
            return Some(());
        }
        // What follows a confirmation is what follows any promotion.
        let is_excused = self.2 != Restores::Unexcused && site.doubt.as_ref()?.is_passed_over;
        // With no news of it at all, a home that the lost promotion had yet to fence stays unfenced.
        let is_forced = self.2 == Restores::AfterOwnPromotion && !is_spent;
        let has_two_homes = has_rival && !is_excused && !is_forced;
        *state = State { has_two_homes, has_passed_news_over: is_spent, ..State::default() };
        Some(())
    }

    fn visit(&self, state: &mut State, is_reached: bool) -> Option<()> {
        let mut visiting = state.visiting.take()?;
        let Some(route) = visiting.canvass.next_route() else {
            if visiting.canvass.awaited().is_none() {
                state.finish(&visiting);
            }
            return Some(());
        };
        if is_reached {
            let at = index(route.last()?);
            let promoted = &state.sites[index(&state.jobs[visiting.job].0.home)];
            let later = promoted.term().filter(|it| state.is_restored && it.home == name(at));
            let (site, term) = (&mut state.sites[at], &state.jobs[visiting.job].0);
            site.hear(
                later.as_ref().unwrap_or(term),
                route.iter().nth_back(1).unwrap_or(&term.home),
                self.1,
            );
            site.succession.note_rival(term, &site.said_to_be_away().or(site.term())?);
            let is_fencing = site.writes.is_some() && site.writes != site.term();
            if is_fencing && self.1 != Break::IgnoreFencing {
                return Some(());
            }
            let mut testimony = self.testimony(state, at);
            if route.len() > 1 && self.1 == Break::StopAtTwoPairings {
                testimony.partners.retain(|site| route.contains(site));
            }
            visiting.canvass.hear(&route, testimony);
            visiting.in_sight.extend(state.sites[at].holders.iter().cloned().chain([name(at)]));
            visiting.heard += 1;
            state.waits_needlessly |=
                visiting.heard == SITES.len() && visiting.canvass.awaited().is_some();
        }
        state.visiting = Some(visiting);
        Some(())
    }
}

impl Model for Relay {
    type State = State;
    type Action = Action;

    /// Site 0 has founded the flock, and it has been copied along the first few pairings.
    fn init_states(&self) -> Vec<State> {
        let (mut state, founded) = (State::default(), Standing::founded(&name(0)));
        let (writes, standing) = (Some(founded.term.clone()), Some(founded));
        state.last_at_home = writes.clone().filter(|_| self.2 != Restores::Never);
        state.sites[0] = Site { standing, writes, holds: true, ..Site::default() };
        let copy =
            |&(from, to): &(usize, usize)| state.copy(from, to, self.1).map(|()| state.clone());
        self.0[..3].iter().filter_map(copy).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // A ring has many more ways to go through it.
        if state.commands < if self.0 == RING { 2 } else { 3 } {
            actions
                .extend(self.links().flat_map(|(a, b)| [Action::Copy(a, b), Action::Move(a, b)]));
            let commands = [Action::Delete, Action::Prune, Action::Promote];
            actions.extend((0..SITES.len()).flat_map(|site| commands.map(|at| at(site))));
        }
        actions.extend(self.links().map(|(from, to)| Action::Notice(from, to)));
        actions.extend(self.links().filter(|link| link.0 == 0).map(|link| Action::Ask(link.1)));
        actions.extend([Action::Restore, Action::Confirm]);
        actions.extend((0..SITES.len()).map(Action::Fence));
        actions.extend((0..state.jobs.len()).map(Action::Begin));
        actions.extend([true, false].map(|is_reached| Action::Visit { is_reached }));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        use Action::*;
        let mut state = before.clone();
        state.commands +=
            usize::from(matches!(action, Copy(..) | Move(..) | Delete(_) | Prune(_) | Promote(_)));
        match action {
            Copy(from, to) => state.copy(from, to, self.1)?,
            Move(from, to) => {
                state.copy(from, to, self.1).filter(|()| before.sites[to].writes.is_none())?;
                [from, to].iter().all(|&at| state.sites[at].doubt.is_none()).then_some(())?;
                let standing = state.sites[from].standing.as_mut()?;
                Departure::Holding.give(standing, &name(to)).then_some(())?;
                let term = standing.term.clone();
                (state.sites[from].writes, state.sites[to].writes) = (None, Some(term.clone()));
                state.sites[to].standing = Some(Standing { term, live: true });
            }
            Notice(from, to) => {
                let term = before.sites[from].said_to_be_away().or(before.sites[from].term());
                state.sites[to].hear(&term.filter(Term::is_promotion)?, &name(from), self.1)
            }
            Delete(at) | Promote(at) if before.sites[at].doubt.is_some() => return None,
            Delete(at) => {
                let Site { standing, mut succession, writes, .. } = before.sites[at].clone();
                (writes.is_none() || standing.as_ref()?.live).then_some(())?;
                let former = before.sites[at].term().filter(|_| self.1 == Break::TrustAnyDeletion);
                succession.ended = writes.or(former).or(succession.ended);
                let kept = standing.filter(|it| it.term.must_be_remembered() || it.has_moved_on());
                let standing = kept.map(|it| Standing::heard_of(it.term));
                state.sites[at] = Site { standing, succession, ..Site::default() };
            }
            Prune(at) => state.sites[at].holders.clear(),
            Promote(at) => {
                let site = &mut state.sites[at];
                (site.holds && site.writes.is_none() && before.jobs.len() < 2).then_some(())?;
                let standing = site.standing.as_mut()?;
                let was = standing.clone();
                standing.promote(&name(at));
                site.succession.promote(was, &standing.term);
                site.writes = Some(standing.term.clone());
                state.jobs.push((standing.term.clone(), false));
            }
            Fence(at) => {
                state.sites[at].writes.take_if(|it| Some(&*it) != before.sites[at].term().as_ref());
            }
            Begin(job) => {
                let (term, is_done) = &before.jobs[job];
                (!is_done && before.visiting.is_none()).then_some(())?;
                let (at, jobs) = (index(&term.home), before.jobs.clone());
                let canvass = Canvass::new(term, self.testimony(before, at));
                let in_sight = before.sites[at].holders.iter().cloned().chain([name(at)]).collect();
                state.visiting = Some(Visiting { job, canvass, heard: 1, in_sight, jobs });
            }
            Visit { is_reached } => self.visit(&mut state, is_reached)?,
            // A restore outlasts a canvass.
            Restore if before.visiting.is_some() && self.2 != Restores::Unexcused => return None,
            Restore => {
                let own_job = before.jobs.iter().position(|job| job.0.home == name(0));
                let is_due = own_job == (self.2 == Restores::AfterOwnPromotion).then_some(1);
                (before.last_at_home.is_some() && !before.is_restored && is_due).then_some(())?;
                // It runs no more.
                own_job.inspect(|&job| state.jobs[job].1 = true);
                let (standing, doubt) = (Some(Standing::founded(&name(0))), Some(Doubt::default()));
                state.sites[0] = Site { standing, doubt, holds: true, ..Site::default() };
                state.is_restored = true;
            }
            Ask(at) => {
                state.sites[0].doubt.as_mut()?.answered.insert(at);
                let asked = &before.sites[at];
                if let Some(term) = asked.term().filter(|it| asked.holds || it.home != name(at)) {
                    state.sites[0].hear(&term, &name(at), self.1);
                }
            }
            Confirm => self.confirm(&mut state)?,
        }
        if state.last_at_home.is_some() && !state.is_restored {
            let handed = state.sites[0].writes.clone().filter(|term| !term.is_promotion());
            state.last_at_home = handed.or(state.last_at_home);
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCED, |_, state: &State| !state.is_done_early),
            Property::always(ENDS, |_, state: &State| !state.waits_needlessly),
            Property::always(ONE_HOME, |_, state: &State| !state.has_two_homes),
            Property::always(COMES_BACK, |_, state: &State| {
                let hearsay = &state.sites[0].fenced_by_hearsay;
                hearsay.is_none() || *hearsay > state.last_at_home
            }),
            Property::sometimes(PROMOTED_BACK, |model: &Self, state: &State| {
                state.has_passed_news_over || model.2 != Restores::AfterOwnPromotion
            }),
            Property::sometimes("a job ends though a site is lost", |_, state: &State| {
                state.has_passed_a_site_over
            }),
        ]
    }
}

fn search(pairings: Pairings, restores: Restores) {
    let checker = Relay(pairings, Break::Nothing, restores).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_job_in_a_chain_is_done_only_once_the_earlier_home_is_fenced() {
    search(CHAIN, Restores::Never);
}

#[test]
fn so_is_one_whose_earlier_home_has_two_partners() {
    search(FORK, Restores::Never);
}

#[test]
fn so_is_one_in_a_ring() {
    search(RING, Restores::Never);
}

#[test]
fn a_restored_home_with_two_partners_goes_by_the_latest_news() {
    search(FORK, Restores::Once);
}

#[test]
fn so_does_one_in_a_ring() {
    search(RING, Restores::Once);
}

#[test]
fn a_restored_home_passes_over_news_of_a_partner_that_gave_way_to_it() {
    search(FORK, Restores::AfterOwnPromotion);
}

#[test]
fn so_does_one_that_was_promoted_in_a_ring() {
    search(RING, Restores::AfterOwnPromotion);
}

/// Passes while the bugs stay: see the known issues in the README.
#[test]
fn a_restore_during_a_promotion_can_still_leave_two_homes() {
    for property in [FENCED, ONE_HOME] {
        assert!(
            [RING, FORK].into_iter().any(|pairings| {
                let checker = Relay(pairings, Break::Nothing, Restores::Unexcused).checker();
                let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into()));
                checker.spawn_dfs().join().discovery(property).is_some()
            }),
            "{property}"
        );
    }
}

fn assert_breaks(model: Relay, property: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    checker.spawn_dfs().join().assert_any_discovery(property);
}

#[test]
fn each_guard_is_needed() {
    for (pairings, broken) in [
        (CHAIN, Break::StopAtTwoPairings),
        (CHAIN, Break::IgnoreFencing),
        (FORK, Break::TrustFormerHomes),
        (FORK, Break::IgnoreHolders),
        (CHAIN, Break::IgnoreOpenJobs),
        (FORK, Break::TrustAnyDeletion),
    ] {
        assert_breaks(Relay(pairings, broken, Restores::Never), FENCED);
    }
    assert_breaks(Relay(RING, Break::HeedHearsay, Restores::Once), COMES_BACK);
    assert_breaks(Relay(RING, Break::ForgetHearsay, Restores::Once), ONE_HOME);
}

#[test]
fn a_restored_homes_own_promotion_is_not_enough() {
    assert_breaks(Relay(FORK, Break::TrustOwnPromotions, Restores::AfterOwnPromotion), ONE_HOME);
}
