//! Every order in which copies of transactions can reach the real [`Fates`].
//!
//! A copy may arrive at any time after it was sent, be answered from a leader's older state without being
//! logged, or have its answer lost. Clients give up when they like, and the voters remember only one.

use std::collections::{BTreeSet, HashSet};

use crate::protocol::{Origin, Outcome};
use crate::server::fates::Fates;

/// The client and number of each transaction.
const SENT: [(u64, u64); 3] = [(1, 1), (1, 2), (2, 1)];
const COPIES_MAX: [u8; SENT.len()] = [2, 2, 1];

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// The client calls every earlier transaction settled.
    SettlesEarly,
    /// Each copy carries the revision at which it arrives.
    RenewsBase,
    /// The client takes "forgotten" for "not applied" whatever became of its other copies.
    TrustsForgotten,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Transaction {
    /// With its base.
    origin: Option<(Origin, u64)>,
    sent: u8,
    arrived: u8,
    applied: u8,
    is_settled: bool,
    /// Whether its caller was told that it applied.
    told: Option<bool>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    all: [Transaction; SENT.len()],
    revision: u64,
    fates: Fates<1>,
    /// What a leader that lags has applied.
    older: Fates<1>,
    was_refused_needlessly: bool,
}

impl World {
    fn send(&mut self, at: usize, flaw: Option<Flaw>) {
        let (client, number) = SENT[at];
        let is_open =
            |it: &usize| *it == at || (!self.all[*it].is_settled && self.all[*it].sent > 0);
        let open = (0..SENT.len()).filter(is_open).filter(|it| SENT[*it].0 == client);
        let first_open =
            open.map(|it| SENT[it].1).min().filter(|_| flaw != Some(Flaw::SettlesEarly));
        let origin = Origin { client, number, first_open: first_open.unwrap_or(number) };
        self.all[at].origin.get_or_insert((origin, self.revision));
        self.all[at].sent += 1;
    }

    /// With no `verdict` for a first copy, it is answered from the older state or not at all.
    fn arrive(
        &mut self,
        at: usize,
        verdict: Option<Outcome>,
        flaw: Option<Flaw>,
    ) -> Option<Outcome> {
        let (origin, base) = self.all[at].origin?;
        let base = if flaw == Some(Flaw::RenewsBase) { self.revision } else { base };
        self.all[at].arrived += 1;
        let Some(verdict) = verdict else { return self.older.of(origin, base) };
        self.fates.of(origin, base).or_else(|| {
            self.revision += 1;
            self.fates.remember(origin, self.revision, verdict);
            self.all[at].applied += u8::from(verdict == Outcome::Applied);
            Some(verdict)
        })
    }

    fn hear(&mut self, at: usize, outcome: Outcome, flaw: Option<Flaw>) {
        let is_alone = (0..SENT.len()).all(|it| SENT[it].0 == SENT[at].0 || self.all[it].sent == 0);
        self.was_refused_needlessly |= outcome == Outcome::Forgotten && is_alone;
        let it = &mut self.all[at];
        let is_sure =
            outcome != Outcome::Forgotten || it.sent == 1 || flaw == Some(Flaw::TrustsForgotten);
        (it.is_settled, it.told) = (true, is_sure.then_some(outcome == Outcome::Applied));
    }

    fn next(&self, flaw: Option<Flaw>) -> Vec<Self> {
        let mut next = vec![Self { older: self.fates.clone(), ..self.clone() }];
        let mut with = |change: &dyn Fn(&mut Self)| {
            let mut world = self.clone();
            change(&mut world);
            next.push(world);
        };
        for (at, it) in self.all.iter().enumerate() {
            let is_due = SENT[at].1 == 1 || self.all[at - 1].sent > 0;
            if !it.is_settled && is_due && it.sent < COPIES_MAX[at] {
                with(&|world| world.send(at, flaw));
            }
            with(&|world| world.all[at].is_settled |= it.sent > 0);
            let verdicts = [Some(Outcome::Applied), Some(Outcome::Conflict), None];
            for verdict in verdicts
                .into_iter()
                .take(if at == 0 { 3 } else { 1 })
                .filter(|_| it.arrived < it.sent)
            {
                for is_heard in [false, !it.is_settled] {
                    with(&|world| {
                        let heard = world.arrive(at, verdict, flaw).filter(|_| is_heard);
                        heard.into_iter().for_each(|outcome| world.hear(at, outcome, flaw));
                    });
                }
            }
        }
        next
    }

    fn faults(&self) -> impl Iterator<Item = &'static str> {
        let faults = [
            (self.all.iter().any(|it| it.applied > 1), "applied twice"),
            (self.all.iter().any(|it| it.told == Some(it.applied == 0)), "told wrongly"),
            (self.was_refused_needlessly, "refused needlessly"),
        ];
        faults.into_iter().filter_map(|(is_so, fault)| is_so.then_some(fault))
    }
}

/// Stops at the first.
fn faults(flaw: Option<Flaw>) -> BTreeSet<&'static str> {
    let (mut seen, mut worlds) = (HashSet::new(), vec![World::default()]);
    while !worlds.is_empty() && worlds.iter().flat_map(World::faults).next().is_none() {
        let next = worlds.iter().flat_map(|world| world.next(flaw));
        worlds = next.filter(|world| !seen.contains(world) && seen.insert(world.clone())).collect();
    }
    println!("{} states", seen.len());
    worlds.iter().flat_map(World::faults).collect()
}

#[test]
fn each_transaction_is_applied_at_most_once_and_its_caller_is_told_the_truth() {
    assert_eq!(faults(None), [].into());
}

#[test]
fn each_guard_is_needed() {
    assert!(faults(Some(Flaw::SettlesEarly)).contains("refused needlessly"));
    assert!(faults(Some(Flaw::RenewsBase)).contains("applied twice"));
    assert!(faults(Some(Flaw::TrustsForgotten)).contains("told wrongly"));
}
