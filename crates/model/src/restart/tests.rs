use std::collections::HashSet;

use super::*;
use crate::samples::{flock, name, time};

const HOSTS: [&str; 3] = ["a1", "a2", "b1"];
const RACKS: [&str; 3] = ["a", "a", "b"];
const STEP_S: u64 = 2;
const AFTER_S: u64 = 6;
/// No rule tells apart ages beyond this, unless two silences are that far apart.
const AGE_MAX_S: u64 = 2 * AFTER_S + STEP_S;

/// The rule, beside what has truly happened.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    silences: Silences,
    /// For each silent host, the seconds of its silence in which the catalog could have heard it.
    unheard_s: [Option<u64>; 3],
    /// Since the catalog last failed, up to the grace.
    calm_s: u64,
}

impl World {
    fn after(&self, silent: u8, is_gap: bool) -> Self {
        let mut next = self.clone();
        let (elapsed, watched) = if is_gap { (100, 0) } else { (STEP_S, STEP_S) };
        for (host, unheard) in next.unheard_s.iter_mut().enumerate() {
            *unheard = (silent >> host & 1 == 1).then(|| unheard.map_or(0, |it| it + watched));
        }
        next.calm_s = if is_gap { 0 } else { GRACE.as_secs().min(self.calm_s + STEP_S) };
        let silent = next.silent().map(|(host, _)| host).collect();
        next.silences.look(Duration::from_secs(elapsed), &silent, crowd_max(RACKS));
        next
    }

    fn silent(&self) -> impl Iterator<Item = (Name, u64)> {
        HOSTS.into_iter().zip(self.unheard_s).filter_map(|(host, it)| Some((name(host), it?)))
    }

    /// The same state with the clock at a fixed time, so that the search ends.
    fn normal(mut self) -> Self {
        let Silences { clock, steady_since, began, .. } = &mut self.silences;
        let now = Duration::from_secs(1000);
        began.values_mut().for_each(|began| *began = now - (*clock - *began));
        (*steady_since, *clock) = (now - GRACE.min(*clock - *steady_since), now);
        self
    }
}

#[test]
fn every_order_of_silences_and_outages_gets_the_promised_verdict() {
    let (mut seen, mut due, mut verdicts) = (HashSet::new(), vec![World::default()], [0; 4]);
    while let Some(world) = due.pop() {
        for host in HOSTS.map(name) {
            let verdict = world.silences.judge(&host, Duration::from_secs(AFTER_S));
            let own = world.silent().find(|it| it.0 == host).map(|it| it.1);
            let Some(own) = own.filter(|own| *own >= AFTER_S && world.calm_s >= GRACE.as_secs())
            else {
                assert_eq!(verdict, Verdict::Wait, "after a short silence, or an outage");
                verdicts[0] += 1;
                continue;
            };
            let together = world.silent().filter(|(_, other)| other.abs_diff(own) < AFTER_S);
            let together = BTreeSet::from_iter(together.map(|(host, _)| host));
            verdicts[together.len()] += 1;
            let silence = Duration::from_secs(own);
            let promised = match together.len() {
                3 => Verdict::AskOperator(together),
                hosts => Verdict::Restart { silence, is_alone: hosts == 1 },
            };
            assert_eq!(verdict, promised);
        }
        let steps = (0..8).flat_map(|silent| [false, true].map(|gap| world.after(silent, gap)));
        let young = steps.filter(|next| next.silent().all(|(_, age)| age <= AGE_MAX_S));
        due.extend(young.map(World::normal).filter(|next| seen.insert(next.clone())));
    }
    assert!(verdicts.iter().all(|count| *count > 0), "{verdicts:?}");
}

#[test]
fn a_host_that_is_heard_by_another_way_starts_its_silence_again() {
    let (mut silences, host, step) = (Silences::default(), name("a1"), Duration::from_secs(1));
    let wait = |silences: &mut Silences, looks| {
        (0..looks).for_each(|_| silences.look(step, &[host.clone()].into(), 1));
        silences.judge(&host, AFTER_MIN) != Verdict::Wait
    };
    assert!(wait(&mut silences, 6));
    silences.hear(&host);
    assert!(!wait(&mut silences, 5));
    assert!(wait(&mut silences, 1));
}

#[test]
fn neither_a_host_at_work_nor_one_that_died_long_ago_makes_a_lone_death_a_crowd() {
    let [dead, old, unheard] = HOSTS.map(name);
    let (mut silences, all) = (Silences::default(), BTreeSet::from(HOSTS.map(name)));
    silences.look(Duration::ZERO, &all, 1);
    silences.backdate(&old, 2 * AFTER_MIN);
    for _ in 0..AFTER_MIN.as_secs() {
        silences.hear(&unheard);
        silences.look(Duration::from_secs(1), &all, 1);
    }
    let alone = Verdict::Restart { silence: AFTER_MIN, is_alone: true };
    assert_eq!(silences.judge(&dead, AFTER_MIN), alone);
}

#[test]
fn a_rack_may_vanish_unasked_unless_it_has_every_host() {
    assert_eq!(crowd_max(["a", "a", "a", "b", "b", ""]), 3);
    assert_eq!(crowd_max(["", "", ""]), 1);
    assert_eq!(crowd_max(["a", "a", "a"]), 2);
    assert_eq!(crowd_max([""]), 0);
}

#[test]
fn only_recent_lone_losses_since_it_was_last_given_up_count_against_a_vm() {
    let (vm, minute) = (&name("db"), |n| time() + SignedDuration::from_mins(n));
    let is_given_up = |earlier: &[(i64, Deed, bool)]| {
        let restart = |&(at, deed, is_alone): &(i64, Deed, bool)| Restart {
            at: minute(at),
            flock: flock("shop").key,
            lineage: String::new(),
            job: String::new(),
            deed,
            vms: [(vm.clone(), name("a1"))].into(),
            suspects: is_alone.then(|| vm.clone()).into_iter().collect(),
            silence_s: Some(30),
        };
        keeps_crashing_hosts(&Vec::from_iter(earlier.iter().map(restart)), vm, minute(70))
    };
    let lone = |at| (at, Deed::Restarted, true);
    assert!(is_given_up(&[lone(11), lone(30), lone(69)]));
    assert!(!is_given_up(&[lone(9), lone(30), lone(69)]));
    assert!(!is_given_up(&[lone(11), (30, Deed::Restarted, false), lone(69)]));
    assert!(!is_given_up(&[lone(11), lone(12), lone(13), (14, Deed::GivenUp, true), lone(69)]));
}
