//! An exhaustive search of Raft with voters that restart and forget, driving the real [`Gate`].
//!
//! Each leader writes one entry. A request and its reply are one step, but the sender remembers
//! what it has counted while the peer restarts, and a poll asks one peer at a time.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::protocol::Ballot;
use crate::server::recovery::{Gate, Position, Refusal, Report, Standing, Verdict};
use crate::server::types::Id;

const SAFE: &str = "every later leader holds each committed entry";
const RECOVERS: &str = "a voter that lost its disk helps to commit a second leader's entry";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// Plain Raft.
    None,
    /// Follow any leader, and vote only after one has sent its log.
    AbstainUntilCaughtUp,
    /// The gate, with doubts ignored.
    PollOnly,
    /// The gate, with a memo that says only whether it was open.
    MemoWithoutGate,
    Gate,
}

struct Site {
    rule: Rule,
    voters: Id,
    /// Voters below this may campaign. The rest are alike, so one of them stands for all as the
    /// voter that loses its disk.
    campaigners: Id,
    campaigns: u8,
    /// Whether a poll may ask its peers in any order, or only in order of number.
    any_order: bool,
    /// Restarts that keep the disk, besides the one that does not.
    restarts: u8,
}

type Log = Vec<Ballot>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    vote: Ballot,
    log: Log,
    wiped: bool,
    /// Bits of those who granted its ballot, then of those who stored its entry.
    granted: u8,
    stored: u8,
    gate: Gate,
    poll: Option<(BTreeSet<Id>, BTreeMap<Id, Report>)>,
    /// From a restart until a leader's log arrives.
    fresh: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    voters: Vec<Voter>,
    campaigns: u8,
    restarts: u8,
    lost: Option<Id>,
    committed: BTreeSet<Log>,
    recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign(Id),
    Canvass(Id, Id),
    Replicate(Id, Id),
    Restart(Id),
    /// Only the process ends, so its memo is kept.
    Crash(Id),
    Resume(Id),
    Wipe(Id),
    /// Back to before its last entry.
    RollBack(Id),
    BeginPoll(Id, Option<Id>),
    Ask(Id, Id),
}

fn position(log: &Log) -> Position {
    Position { ballot: log.last().copied().unwrap_or_default(), index: log.len() as u64 + 1 }
}

impl Site {
    fn standing(&self, voter: &Voter) -> Standing {
        match voter.wiped {
            true => Standing { vote: voter.vote, ..Standing::default() },
            false => Standing {
                vote: voter.vote,
                log: position(&voter.log),
                voters: vec![(0..self.voters).collect()],
            },
        }
    }

    fn is_majority(&self, bits: u8) -> bool {
        u64::from(bits.count_ones()) > self.voters / 2
    }

    fn admit(
        &self,
        voter: &Voter,
        ballot: Ballot,
        candidate: Option<Position>,
    ) -> Result<(), Refusal> {
        let gate = &voter.gate;
        let verdict = candidate
            .map_or_else(|| gate.admit_leader(ballot), |log| gate.admit_candidate(ballot, log));
        match (self.rule, verdict) {
            (Rule::AbstainUntilCaughtUp, _) if voter.fresh && candidate.is_some() => {
                Err(Refusal::Abstaining)
            }
            (Rule::None | Rule::AbstainUntilCaughtUp, _) => Ok(()),
            (Rule::PollOnly, Err(Refusal::Doubted(ticket))) => {
                let mut trusting = voter.clone();
                trusting.gate.resolve(
                    ballot.candidate,
                    ticket,
                    Ballot { term: 0, candidate: Id::MAX },
                );
                self.admit(&trusting, ballot, candidate)
            }
            (_, verdict) => verdict,
        }
    }

    /// Returns whether `to` accepted the ballot of `from`, as a candidate's or as a leader's.
    fn deliver(&self, state: &mut State, from: Id, to: Id, candidate: Option<Position>) -> bool {
        let ballot = state.voters[from as usize].vote;
        let voter = &mut state.voters[to as usize];
        let higher = match self.admit(voter, ballot, candidate) {
            Err(Refusal::Doubted(ticket)) => {
                voter.gate.resolve(from, ticket, ballot);
                return false;
            }
            Err(Refusal::Overruled(floor)) => floor,
            Err(_) => return false,
            Ok(()) if ballot < voter.vote => voter.vote,
            Ok(()) if candidate.is_some_and(|log| log < self.standing(voter).log) => return false,
            Ok(()) => {
                adopt(voter, ballot);
                return true;
            }
        };
        adopt(&mut state.voters[from as usize], higher);
        false
    }

    fn restart(&self, state: &mut State, id: Id, forget: impl FnOnce(&mut Voter)) {
        let Voter { vote, log, wiped, .. } = std::mem::take(&mut state.voters[id as usize]);
        let fresh = self.rule == Rule::AbstainUntilCaughtUp;
        state.voters[id as usize] = Voter { vote, log, wiped, fresh, ..Voter::default() };
        forget(&mut state.voters[id as usize]);
    }
}

fn adopt(voter: &mut Voter, ballot: Ballot) {
    if ballot > voter.vote {
        (voter.vote, voter.granted, voter.stored) = (ballot, 0, 0);
    }
}

impl Model for Site {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let standing = self.standing(&Voter::default());
        let reports =
            (0..self.voters).map(|id| (id, Gate::default().report(standing.clone()))).collect();
        let mut voter = Voter::default();
        let verdict = voter.gate.judge(0, &standing, &BTreeSet::new(), &BTreeSet::new(), &reports);
        assert_eq!(verdict, Verdict::Open);
        vec![State {
            voters: vec![voter; self.voters as usize],
            campaigns: 0,
            restarts: 0,
            lost: None,
            committed: BTreeSet::new(),
            recovered: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (id, voter) in (0..).zip(&state.voters) {
            let others = || (0..self.voters).filter(move |&other| other != id);
            let lacking = |bits: u8| others().filter(move |other| bits & 1 << other == 0);
            if id < self.campaigners && state.campaigns < self.campaigns && !voter.wiped {
                steps.push(Step::Campaign(id));
            }
            if voter.stored != 0 {
                // A voter that has restarted is sent the log again.
                steps.extend(others().map(|to| Step::Replicate(id, to)));
            } else if voter.granted != 0 {
                steps.extend(lacking(voter.granted).map(|to| Step::Canvass(id, to)));
            }
            if state.lost.is_none() && id <= self.campaigners {
                steps.extend([Step::Wipe(id), Step::RollBack(id)]);
            }
            if state.restarts < self.restarts {
                steps.extend([Step::Restart(id), Step::Crash(id)]);
            }
            if !voter.gate.is_open() {
                steps.push(Step::Resume(id));
            }
            match &voter.poll {
                _ if matches!(self.rule, Rule::None | Rule::AbstainUntilCaughtUp) => {}
                Some((absent, reports)) => {
                    let unasked = others()
                        .filter(|peer| !absent.contains(peer) && !reports.contains_key(peer));
                    let choices = if self.any_order { usize::MAX } else { 1 };
                    steps.extend(unasked.take(choices).map(|peer| Step::Ask(id, peer)));
                }
                None if !voter.gate.is_open() => {
                    steps.extend(
                        others().map(Some).chain([None]).map(|absent| Step::BeginPoll(id, absent)),
                    );
                }
                None => {}
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Campaign(id) => {
                let voter = &mut state.voters[id as usize];
                let ballot = Ballot { term: voter.vote.term + 1, candidate: id };
                match self.admit(voter, ballot, Some(position(&voter.log))) {
                    Ok(()) => {
                        (voter.vote, voter.granted, voter.stored) = (ballot, 1 << id, 0);
                        state.campaigns += 1;
                    }
                    Err(Refusal::Overruled(floor)) => adopt(voter, floor),
                    Err(_) => return None,
                }
            }
            Step::Canvass(from, to) => {
                let log = position(&state.voters[from as usize].log);
                if self.deliver(&mut state, from, to, Some(log)) {
                    let candidate = &mut state.voters[from as usize];
                    candidate.granted |= 1 << to;
                    if self.is_majority(candidate.granted) {
                        candidate.log.push(candidate.vote);
                        (candidate.granted, candidate.stored) = (0, 1 << from);
                    }
                }
            }
            Step::Replicate(from, to) => {
                if self.deliver(&mut state, from, to, None) {
                    let leader = &mut state.voters[from as usize];
                    let (log, counted) = (leader.log.clone(), self.is_majority(leader.stored));
                    leader.stored |= 1 << to;
                    if self.is_majority(leader.stored) {
                        // Past a majority the count no longer matters.
                        leader.stored = u8::MAX;
                        state.recovered |= !counted && log.len() > 1 && state.lost == Some(to);
                        state.committed.insert(log.clone());
                    }
                    let follower = &mut state.voters[to as usize];
                    (follower.log, follower.wiped, follower.fresh) = (log, false, false);
                }
            }
            Step::Restart(id) => {
                state.restarts += 1;
                self.restart(&mut state, id, |_| {});
            }
            Step::Crash(id) => {
                state.restarts += 1;
                let voter = &state.voters[id as usize];
                let (mut last, log) = (voter.gate.clone(), self.standing(voter).log);
                if self.rule == Rule::MemoWithoutGate && last.is_open() {
                    last = self.init_states()[0].voters[0].gate.clone();
                }
                self.restart(&mut state, id, |voter| voter.gate.take_over(last, log));
            }
            Step::Resume(id) => state.voters[id as usize].gate.resume().then_some(())?,
            Step::Wipe(id) | Step::RollBack(id) => {
                state.lost = Some(id);
                self.restart(&mut state, id, |voter| {
                    voter.wiped = step == Step::Wipe(id);
                    voter.log.truncate(if voter.wiped {
                        0
                    } else {
                        voter.log.len().saturating_sub(1)
                    });
                    voter.vote = position(&voter.log).ballot;
                });
            }
            Step::BeginPoll(id, absent) => {
                state.voters[id as usize].poll =
                    Some((absent.into_iter().collect(), BTreeMap::new()));
            }
            Step::Ask(id, peer) => {
                let (absent, mut reports) = state.voters[id as usize].poll.take()?;
                let asked = &mut state.voters[peer as usize];
                asked.gate.doubt(peer, &absent);
                reports.insert(peer, asked.gate.report(self.standing(asked)));
                let voter = &mut state.voters[id as usize];
                let own = self.standing(voter);
                if voter.gate.judge(id, &own, &BTreeSet::new(), &absent, &reports) != Verdict::Open
                {
                    voter.poll = Some((absent, reports));
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = |_: &Self, state: &State| {
            let leaders =
                state.voters.iter().filter(|voter| voter.stored != 0).map(|leader| &leader.log);
            leaders.chain(&state.committed).all(|log| {
                state
                    .committed
                    .iter()
                    .all(|committed| log.last() < committed.last() || log.starts_with(committed))
            })
        };
        vec![
            Property::always(SAFE, safe),
            Property::sometimes(RECOVERS, |_, state: &State| state.recovered),
        ]
    }
}

fn site(rule: Rule, voters: Id) -> Site {
    Site { rule, voters, campaigners: 2, campaigns: 2, any_order: voters < 5, restarts: 0 }
}

fn assert_loses_an_entry(site: Site) {
    let checker = site.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{:?}", checker.assert_any_discovery(SAFE).into_actions());
}

fn assert_safe(site: Site) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker =
        site.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    if let Some(path) = checker.discovery(SAFE) {
        panic!("an entry is lost by {:?}", path.into_actions());
    }
    checker.assert_any_discovery(RECOVERS);
}

#[test]
fn plain_raft_loses_an_entry() {
    assert_loses_an_entry(site(Rule::None, 3));
}

#[test]
fn abstaining_until_any_leader_has_sent_its_log_loses_an_entry() {
    assert_loses_an_entry(site(Rule::AbstainUntilCaughtUp, 3));
}

#[test]
fn polling_three_of_four_without_doubts_loses_an_entry() {
    assert_loses_an_entry(site(Rule::PollOnly, 5));
}

#[test]
fn resuming_without_the_last_gates_floors_loses_an_entry() {
    assert_loses_an_entry(Site { restarts: 1, ..site(Rule::MemoWithoutGate, 3) });
}

#[test]
fn the_gate_is_safe_with_three_voters() {
    assert_safe(Site { campaigners: 3, restarts: 1, ..site(Rule::Gate, 3) });
}

#[test]
fn the_gate_is_safe_with_five_voters() {
    assert_safe(site(Rule::Gate, 5));
}

#[test]
#[ignore = "takes minutes"]
fn the_gate_is_safe_with_five_voters_polled_in_any_order() {
    assert_safe(Site { any_order: true, ..site(Rule::Gate, 5) });
}
