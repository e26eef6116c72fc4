use format::Name;

use crate::protocol::{Ballot, Presence};
use crate::server::presence::Attendance;

#[test]
fn a_new_leader_reports_only_what_it_has_evidence_for() {
    let [live, silent] = ["live", "silent"].map(|name| Name::new(name).unwrap());
    let mut all = Attendance::new(Ballot { term: 2, candidate: 1 });
    all.expect(&live);
    all.expect(&silent);
    let from_old_leader = Presence { ballot: Ballot { term: 1, candidate: 1 }, after: 99 };
    assert_eq!(all.since(from_old_leader).changes, []);

    all.beat(live.clone(), 1);
    let delta = all.since(from_old_leader);
    assert_eq!(delta.changes, [(live.clone(), true)]);
    let mut probed = Vec::new();
    for _ in 0..20 {
        probed.extend(all.tick());
        all.beat(live.clone(), 1);
    }
    assert_eq!(all.since(delta.next).changes, [(silent.clone(), false)]);
    assert_eq!(probed, [silent]);
}

#[test]
fn only_the_latest_connection_closing_takes_a_node_down() {
    let (name, mut all) = (Name::new("n").unwrap(), Attendance::default());
    all.beat(name.clone(), 1);
    all.beat(name.clone(), 2);
    all.lost(&name, Some(1));
    all.lost(&name, None);
    assert!(all.is_up(&name));
    all.lost(&name, Some(2));
    assert!(!all.is_up(&name));
}
