//! What can be made of the logs that survive. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use super::recovery::{Position, Report, holds_every_commit};
use super::types::Id;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Way {
    /// Most voters are left, and they elect a leader once they have given up the rest. Their gates
    /// see to it that nothing is lost, so this is safe to try while some are silent.
    Elect,
    /// A commit may have died with the lost. The best log must begin a new epoch.
    NewEpoch,
    /// These may have a better log than any that was reported.
    AskFirst(BTreeSet<Id>),
    NoLog,
}

/// The node with the best log.
pub fn best(reports: &BTreeMap<Id, Report>) -> Option<(Id, &Report)> {
    let with_logs = reports.iter().filter(|(_, it)| it.standing.log != Position::default());
    with_logs.max_by_key(|(_, it)| it.standing.log).map(|(&id, report)| (id, report))
}

/// `remembered` are the voters as any node last heard of them, which may be news to every log.
pub fn way_on(
    reports: &BTreeMap<Id, Report>,
    remembered: &BTreeSet<Id>,
    lost: &BTreeSet<Id>,
    may_keep_epoch: bool,
) -> Way {
    let best = best(reports).map(|(_, report)| report);
    let voters = best.map_or(&[][..], |best| &best.standing.voters);
    let is_silent = |id: &Id| !reports.contains_key(id) && !lost.contains(id);
    let hoped = best.map(|best| Report { held: Position::default(), ..best.clone() });
    let report_of = |id: &Id| if is_silent(id) { hoped.as_ref() } else { reports.get(id) };
    let most_are_left = |set: &BTreeSet<Id>| set.difference(lost).count() > set.len() / 2;
    if may_keep_epoch
        && best.is_some()
        && voters.iter().all(most_are_left)
        && holds_every_commit(voters, report_of)
    {
        return Way::Elect;
    }
    let silent = voters.iter().flatten().chain(remembered).copied().filter(is_silent);
    match (BTreeSet::from_iter(silent), best) {
        (silent, _) if !silent.is_empty() => Way::AskFirst(silent),
        (_, Some(_)) => Way::NewEpoch,
        (_, None) => Way::NoLog,
    }
}
