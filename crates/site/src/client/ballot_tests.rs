use super::Vote::*;
use super::*;

const VOTES: [Vote; 11] =
    [Unasked, Avoided, Down, Waiting, Late, Silent, Failed, Yes, No, Unsure, Full];

/// Members 0, 1 and 2 own the partition. With more votes than that, it is moving to the last three.
/// The site has no other node to stand in.
fn ballot(votes: &[Vote]) -> Ballot {
    let holders = votes.len();
    let (owners, next) = (0..holders.min(COPIES), holders.saturating_sub(COPIES)..holders);
    let mut ballot = Ballot { presumes: true, ..Ballot::blank(owners.collect(), next.collect()) };
    votes.iter().enumerate().for_each(|(member, &vote)| ballot.add(member, vote));
    ballot.add_stand_ins(Row::EMPTY, |_| true);
    ballot
}

fn with_stand_ins(holders: &[Vote], stand_ins: &[Vote]) -> Ballot {
    let (mut ballot, members) = (ballot(holders), holders.len()..holders.len() + stand_ins.len());
    ballot.add_stand_ins(members.clone().collect(), |_| true);
    members.zip(stand_ins).for_each(|(member, &vote)| ballot.set(member, vote));
    ballot
}

#[test]
fn stand_ins_make_up_a_quorum_only_with_an_owner_from_before_and_after_a_move() {
    let stored = |holders: &[Vote]| {
        with_stand_ins(holders, &[Yes, Yes]).step(Goal::Store) == Step::Done(Verdict::Yes)
    };
    assert!(stored(&[Yes, Down, Silent]) && stored(&[Yes, Failed, Failed, Yes]));
    assert!(!stored(&[Failed; 3]) && !stored(&[Yes, Failed, Failed, Failed]));
}

#[test]
fn stand_ins_are_not_called_for_owners_that_are_only_slow() {
    let uncalled = |votes: &[Vote]| Ballot { stand_ins: None, ..ballot(votes) };
    assert_eq!(uncalled(&[Yes, Late, Late]).step(Goal::Store), Step::Wait);
    assert_eq!(uncalled(&[Unasked, Down, Silent]).step(Goal::Store), Step::CallStandIns);
    assert_eq!(uncalled(&[No, No, Down]).step(Goal::Confirm), Step::Done(Verdict::No));
}

/// Whether this verdict is sound, worked out without the ballot. Only once stand-ins are called may
/// one side of a move help the other.
fn is_founded(
    goal: Goal,
    verdict: Verdict,
    votes: &[Vote],
    is_called: bool,
    presumes: bool,
) -> bool {
    let needed = votes.len().min(2);
    let (old, new) = (&votes[..votes.len().min(3)], &votes[votes.len().saturating_sub(3)..]);
    let count = |part: &[Vote], is: fn(&Vote) -> bool| part.iter().filter(|vote| is(vote)).count();
    let are_quorum = |is| match is_called {
        true => count(old, is) > 0 && count(new, is) > 0 && count(votes, is) >= needed,
        false => count(old, is) >= needed && count(new, is) >= needed,
    };
    let denies = |vote: &Vote| matches!(vote, No | Unsure);
    let is_over = |vote: &Vote| matches!(vote, No | Unsure | Down | Silent | Failed);
    let receivers = &votes[old.len()..];
    let is_certain = votes.iter().all(denies);
    let is_denied = is_certain || count(old, |vote| *vote == No) >= needed;
    match (goal, verdict) {
        (Goal::Read | Goal::Look, Verdict::Yes) => votes.contains(&Yes),
        (_, Verdict::Yes) => are_quorum(|vote| *vote == Yes),
        (Goal::Probe, _) => votes.iter().any(denies),
        _ if votes.contains(&Yes) => false,
        (Goal::Read | Goal::Seal, _) if is_certain || !presumes => is_called && is_certain,
        (Goal::Read | Goal::Seal, _) => {
            let may_have_confirmed = are_quorum(|vote| !matches!(vote, No | Unsure));
            is_called && is_denied && receivers.iter().all(is_over) && !may_have_confirmed
        }
        // Those that answer could take new copies.
        (Goal::Look | Goal::Confirm, _) => {
            let could_take_it = receivers.iter().any(denies) || are_quorum(denies);
            is_denied || (is_called && could_take_it && votes.iter().all(is_over))
        }
        (Goal::Glance, _) => is_denied,
        (Goal::Store | Goal::Count, _) => false,
    }
}

#[test]
fn no_combination_of_votes_gives_an_unfounded_verdict_or_a_dead_end() {
    for holders in 1..=5 {
        for code in 0..VOTES.len().pow(holders as u32) {
            let votes: Vec<Vote> = (0..holders)
                .map(|at| VOTES[code / VOTES.len().pow(at as u32) % VOTES.len()])
                .collect();
            let is_final = votes.iter().all(|it| matches!(it, Yes | No | Unsure | Silent | Failed));

            use Goal::{Confirm, Glance, Look, Probe, Read, Seal, Store};
            for goal in [Read, Look, Store, Confirm, Seal, Glance, Probe] {
                for (is_called, presumes) in [(false, true), (true, true), (true, false)] {
                    let stand_ins = is_called.then_some(Row::EMPTY);
                    let step = Ballot { stand_ins, presumes, ..ballot(&votes) }.step(goal);
                    for verdict in [Verdict::Yes, Verdict::No] {
                        let is_sound = is_founded(goal, verdict, &votes, is_called, presumes);
                        let is_given = step == Step::Done(verdict);
                        // Once nobody is left to hear, a sound verdict is also owed.
                        let may_wait =
                            !(is_final && is_called) || (goal, verdict) == (Probe, Verdict::No);
                        assert!(
                            is_given == is_sound || (is_sound && may_wait),
                            "{step:?} for {goal:?} {votes:?} {is_called} {presumes}"
                        );
                    }
                }
                match (goal, ballot(&votes).step(goal)) {
                    (_, Step::AskAll(vote) | Step::AskOne(vote)) => assert!(votes.contains(&vote)),
                    // A put is never answered with a no, and a read never with "full".
                    (Store, Step::Wait) if votes.contains(&No) || votes.contains(&Unsure) => {}
                    (Read | Look | Confirm | Seal, Step::Wait) if votes.contains(&Full) => {}
                    (_, Step::Wait) => {
                        assert!(
                            [Waiting, Late, Silent, Failed].iter().any(|vote| votes.contains(vote)),
                            "{goal:?} {votes:?}"
                        );
                    }
                    (_, Step::Done(_)) => {}
                    (_, step) => panic!("{step:?} with no stand-ins: {goal:?} {votes:?}"),
                }
            }
        }
    }
}

#[test]
fn a_slow_or_dead_third_holds_nothing_up() {
    for third in [Avoided, Down, Late, Silent, Failed] {
        assert_eq!(ballot(&[Yes, Yes, third]).step(Goal::Store), Step::Done(Verdict::Yes));
        assert_eq!(ballot(&[No, No, third]).step(Goal::Confirm), Step::Done(Verdict::No));
        assert_eq!(ballot(&[No, No, third]).step(Goal::Read), Step::Done(Verdict::No));
        assert_eq!(ballot(&[Yes, No, third]).step(Goal::Confirm), Step::Done(Verdict::Short));
        assert_eq!(ballot(&[Unasked, Unasked, third]).step(Goal::Read), Step::AskOne(Unasked));
    }
}

#[test]
fn owners_that_lost_their_copies_are_believed_only_for_mending() {
    let step = |votes: &[Vote], believes_unsure| {
        Ballot { believes_unsure, ..ballot(votes) }.step(Goal::Read)
    };
    assert_eq!(step(&[Unsure, Unsure, Failed], true), Step::Done(Verdict::No));
    assert_eq!(step(&[Unsure, Unsure, Failed], false), Step::Wait);
    for votes in [&[Unsure, Failed, Failed][..], &[Unsure, Unsure, Late], &[Failed]] {
        assert_eq!(step(votes, true), Step::Wait);
    }
}

#[test]
fn a_receiver_is_heard_before_a_chunk_is_presumed_absent() {
    assert_eq!(ballot(&[No, No, Down, Avoided]).step(Goal::Read), Step::AskAll(Avoided));
    assert_eq!(ballot(&[No, No, Down, Unsure]).step(Goal::Read), Step::Done(Verdict::No));
}

#[test]
fn a_prompt_third_is_heard_before_a_chunk_is_called_absent() {
    assert_eq!(ballot(&[No, No, Waiting]).step(Goal::Confirm), Step::Wait);
    assert_eq!(ballot(&[No, Unasked, Unasked]).step(Goal::Read), Step::AskAll(Unasked));
}

#[test]
fn a_chunk_is_presumed_absent_with_a_rack_down_only_if_its_quorum_spans_racks() {
    let step = |presumes, racks: Option<usize>| {
        let mut ballot = with_stand_ins(&[Failed, No, No], &[Failed, No, No]);
        (ballot.presumes, ballot.needs_recount) = (presumes, false);
        racks.inspect(|racks| ballot.span_racks(|a, b| a % racks == b % racks));
        ballot.step(Goal::Read)
    };
    assert_eq!(step(true, Some(3)), Step::Done(Verdict::No));
    for (presumes, racks) in [(false, Some(3)), (true, Some(2)), (true, None)] {
        assert_eq!(step(presumes, racks), Step::Wait);
    }
}

#[test]
fn a_quorum_that_spans_racks_is_left_with_any_rack_and_one_more_node_down() {
    for (rack, more) in (0..3).flat_map(|rack| (0..6).map(move |more| (rack, more))) {
        let vote = |node| if node % 3 == rack || node == more { Failed } else { Yes };
        let mut ballot = with_stand_ins(&[0, 1, 2].map(vote), &[3, 4, 5].map(vote));
        ballot.span_racks(|a, b| a % 3 == b % 3);
        assert_eq!(ballot.step(Goal::Store), Step::Done(Verdict::Yes));
    }
}

#[test]
fn one_rack_of_a_small_site_confirms_a_page_only_when_no_other_can_help() {
    let is_confined = |other_stand_in| {
        let mut ballot = with_stand_ins(&[Yes, Failed, Failed], &[Yes, other_stand_in]);
        ballot.span_racks(|a, b| a == b || [a.min(b), a.max(b)] == [0, 3]);
        assert_eq!(ballot.step(Goal::Store) == Step::Done(Verdict::Yes), other_stand_in == Yes);
        ballot.is_confined_to_a_rack()
    };
    assert_eq!([Yes, Late, Silent, Full].map(is_confined), [false, false, true, true]);
}

#[test]
fn a_probe_waits_for_a_slow_holder_only_if_that_could_make_its_quorum() {
    assert_eq!(ballot(&[Yes, No, Late]).step(Goal::Probe), Step::Wait);
    for votes in [[No, No, Late], [Yes, No, Silent]] {
        let called = Ballot { stand_ins: Some(Row::EMPTY), ..ballot(&votes) };
        assert_eq!(called.step(Goal::Probe), Step::Done(Verdict::No));
    }
}
