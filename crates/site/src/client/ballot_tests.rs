use super::Vote::*;
use super::*;

const VOTES: [Vote; 9] = [Unasked, Avoided, Waiting, Late, Failed, Yes, No, Unsure, Full];

/// Members 0, 1 and 2 own the partition. With more votes than that, it is moving to the last three.
fn ballot(votes: &[Vote]) -> Ballot {
    let holders = votes.len();
    let mut ballot = Ballot {
        owners: (0..holders.min(COPIES)).collect(),
        next: (holders.saturating_sub(COPIES)..holders).collect(),
        votes: std::array::from_fn(|member| (member as u16, Unasked)),
        holders,
    };
    votes.iter().enumerate().for_each(|(member, &vote)| ballot.set(member, vote));
    ballot
}

#[test]
fn no_combination_of_votes_gives_an_unfounded_verdict_or_a_dead_end() {
    for holders in 1..=5 {
        for code in 0..VOTES.len().pow(holders as u32) {
            let votes: Vec<Vote> = (0..holders)
                .map(|at| VOTES[code / VOTES.len().pow(at as u32) % VOTES.len()])
                .collect();
            let count = |part: &[Vote], wanted| part.iter().filter(|&&vote| vote == wanted).count();
            let (old, new) = (&votes[..holders.min(3)], &votes[holders.saturating_sub(3)..]);
            let confirmed = count(old, Yes) >= holders.min(2) && count(new, Yes) >= holders.min(2);
            let absent = count(old, No) >= holders.min(2)
                || count(&votes, No) + count(&votes, Unsure) == holders;

            for goal in [Goal::Read, Goal::Store, Goal::Confirm, Goal::Glance, Goal::Probe] {
                match (goal, ballot(&votes).step(goal)) {
                    (Goal::Read, Step::Done(Verdict::Yes)) => assert!(votes.contains(&Yes)),
                    (_, Step::Done(Verdict::Yes)) => assert!(confirmed, "{goal:?} {votes:?}"),
                    (Goal::Read | Goal::Confirm | Goal::Glance, Step::Done(Verdict::No)) => {
                        assert!(absent && !votes.contains(&Yes), "{goal:?} {votes:?}");
                    }
                    (_, Step::AskAll(vote) | Step::AskOne(vote)) => assert!(votes.contains(&vote)),
                    // A put is never answered with a no, and a read never with "full".
                    (Goal::Store, Step::Wait) if votes.contains(&No) || votes.contains(&Unsure) => {
                    }
                    (Goal::Read | Goal::Confirm, Step::Wait) if votes.contains(&Full) => {}
                    (_, Step::Wait) => {
                        assert!(
                            [Waiting, Late, Failed].iter().any(|vote| votes.contains(vote)),
                            "{goal:?} {votes:?}"
                        );
                    }
                    (_, Step::Done(_)) => {}
                }
            }
        }
    }
}

#[test]
fn a_slow_or_dead_third_holds_nothing_up() {
    for third in [Avoided, Late, Failed] {
        assert_eq!(ballot(&[Yes, Yes, third]).step(Goal::Store), Step::Done(Verdict::Yes));
        assert_eq!(ballot(&[No, No, third]).step(Goal::Confirm), Step::Done(Verdict::No));
        assert_eq!(ballot(&[No, No, third]).step(Goal::Read), Step::Done(Verdict::No));
        assert_eq!(ballot(&[Yes, No, third]).step(Goal::Confirm), Step::Done(Verdict::Short));
        assert_eq!(ballot(&[Unasked, Unasked, third]).step(Goal::Read), Step::AskOne(Unasked));
    }
}

#[test]
fn a_prompt_third_is_heard_before_a_chunk_is_called_absent() {
    assert_eq!(ballot(&[No, No, Waiting]).step(Goal::Confirm), Step::Wait);
    assert_eq!(ballot(&[No, Unasked, Unasked]).step(Goal::Read), Step::AskAll(Unasked));
}
