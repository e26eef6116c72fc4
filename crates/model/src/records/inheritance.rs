//! The schedule that a project's flocks have unless they have their own. No I/O.
//!
//! It is copied into each flock's [`Plan`], so nothing else reads it, and it goes wherever the flock goes.
//! See journal/protection-by-default.md.

use std::collections::BTreeSet;

use catalog::Record;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Flock, Plan, Rule};

/// Keyed by the project.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProjectSchedule {
    pub choice: ProjectChoice,
    /// The lineages of the flocks that the last command counted, until it has reached them all. Only those
    /// can lose snapshots or a schedule by it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub counted: BTreeSet<String>,
    /// Nobody has chosen at this site. It is that of flocks which a failover or an evacuation has brought,
    /// and lasts while they are here.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_borrowed: bool,
}

impl Record for ProjectSchedule {
    const TABLE: &str = "project_schedule";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProjectChoice {
    Schedule(Rule),
    /// The flocks are to have no copy.
    Off,
    /// An earlier choice has been taken back.
    Lifted,
}

impl ProjectChoice {
    pub fn rule(&self) -> Option<&Rule> {
        if let Self::Schedule(rule) = self { Some(rule) } else { None }
    }

    /// The plan that follows `known` by this choice, for a flock that lives here.
    pub fn plan(&self, flock: &Flock, known: Option<&Plan>) -> Plan {
        let rule = self.rule().map(|rule| Rule { since: Timestamp::now(), ..rule.clone() });
        Plan {
            is_waived: *self == Self::Off,
            is_inherited: true,
            ..Plan::after(known, flock, rule)
        }
    }

    /// Whether the flock's plan says the same already.
    pub fn is_met_by(&self, flock: &Flock, plan: Option<&Plan>) -> bool {
        let terms = |rule: &Rule| (rule.standby(flock).clone(), rule.every, rule.keep);
        self.rule().map(terms) == plan.and_then(|it| it.rule.as_ref()).map(terms)
            && (*self == Self::Off) == plan.is_some_and(|it| it.is_waived)
    }
}

impl ProjectSchedule {
    /// What a flock lends its project at this site, if that has no choice of its own.
    pub fn lent_by(flock: &Flock, plan: Option<&Plan>) -> Option<Self> {
        let is_displaced = flock.standing.live && !flock.displaced_from.is_empty();
        let rule = plan.filter(|it| it.is_inherited && is_displaced)?.rule.as_ref()?;
        let (from, to) = (flock.standing.term.home.clone(), rule.standby(flock).clone());
        let choice = ProjectChoice::Schedule(Rule { from, to, ..rule.clone() });
        Some(Self { choice, counted: BTreeSet::new(), is_borrowed: true })
    }

    /// Whether the flock has yet to take its [plan](ProjectChoice::plan). One that comes here with a schedule
    /// never loses that to a project which has none.
    pub fn is_owed_to(&self, flock: &Flock, plan: Option<&Plan>) -> bool {
        let may_change = match plan.filter(|it| it.rule.is_some() || it.is_waived) {
            None => true,
            Some(plan) if !plan.is_inherited || self.is_borrowed => false,
            Some(_) => self.choice.rule().is_some() || self.counted.contains(&flock.lineage),
        };
        flock.standing.live && may_change && !self.choice.is_met_by(flock, plan)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Keep;
    use crate::records::Displacement;
    use crate::samples::{flock, name, time};

    fn every(seconds: u64) -> ProjectChoice {
        let (from, keep) = (flock("shop").standing.term.home, Keep { last: 3, ..Keep::NONE });
        let every = Duration::from_secs(seconds);
        ProjectChoice::Schedule(Rule { from, to: name("north"), every, keep, since: time() })
    }

    #[test]
    fn a_flock_follows_its_project_unless_it_chose_or_would_lose_its_schedule_unasked() {
        use ProjectChoice::{Lifted, Off};
        let shop = &flock("shop");
        let inherited = |choice: ProjectChoice| Some(choice.plan(shop, None));
        let own = |choice| inherited(choice).map(|it| Plan { is_inherited: false, ..it });
        // Owed to a flock that came later, to one that the command counted, and by a borrowed schedule.
        for (choice, plan, expected) in [
            (every(5), None, [true, true, true]),
            (every(5), own(Lifted), [true, true, true]),
            (every(5), own(every(9)), [false; 3]),
            (every(5), own(Off), [false; 3]),
            (every(5), inherited(every(5)), [false; 3]),
            (every(5), inherited(every(9)), [true, true, false]),
            (every(5), inherited(Off), [true, true, false]),
            (Off, None, [true, true, true]),
            (Off, own(every(9)), [false; 3]),
            (Off, inherited(every(9)), [false, true, false]),
            (Lifted, None, [false; 3]),
            (Lifted, inherited(every(9)), [false, true, false]),
            (Lifted, inherited(Off), [false, true, false]),
        ] {
            let owed =
                [(false, false), (true, false), (false, true)].map(|(is_counted, is_borrowed)| {
                    let counted = is_counted.then(|| shop.lineage.clone()).into_iter().collect();
                    let project = ProjectSchedule { choice: choice.clone(), counted, is_borrowed };
                    assert!(!project.is_owed_to(shop, Some(&choice.plan(shop, plan.as_ref()))));
                    project.is_owed_to(shop, plan.as_ref())
                });
            assert_eq!(owed, expected, "{choice:?} over {plan:?}");
        }
    }

    #[test]
    fn only_a_displaced_flock_lends_its_schedule_and_that_leads_back() {
        let mut shop = flock("shop");
        let (plan, home) = (every(5).plan(&shop, None), shop.standing.term.home.clone());
        shop.standing.term.home = name("north");
        assert_eq!(ProjectSchedule::lent_by(&shop, Some(&plan)), None);
        shop.displaced_from = Displacement::default().taken_from(&home);
        let lent = ProjectSchedule::lent_by(&shop, Some(&plan)).unwrap();
        assert_eq!(lent.choice.rule().unwrap().to, home);
        assert_eq!(
            ProjectSchedule::lent_by(&shop, Some(&Plan { is_inherited: false, ..plan })),
            None
        );
    }
}
