//! What a failover from site `lost` to site `me` has to do with each flock. No I/O.

use std::collections::BTreeSet;

use format::Name;

use crate::Error;
use crate::records::inventory::{Cover, Listed};
use crate::records::plan::End;
use crate::records::{Flock, Job, Key, Schedule, Task};

const OTHER_STANDBY: &str = "its standby is site ";

pub struct Parties {
    pub lost: Name,
    pub me: Name,
    /// The sites that `me` has given up.
    pub gone: BTreeSet<Name>,
}

impl Parties {
    /// A third site that has been given up is no standby.
    pub fn heed(&self, cover: Cover) -> Cover {
        match cover {
            Cover::Standby(site) if site != self.lost && self.gone.contains(&site) => {
                Cover::Missing
            }
            cover => cover,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Need {
    Promotion,
    /// An earlier attempt or failover has promoted it, and could not start it.
    Launch,
    /// It lives here, and this job would hand it to the lost site.
    CallOff(String),
    Nothing(End),
}

impl Need {
    /// Of a flock that this site has a record of, with the job that is [moving](Flock::moving) it.
    /// `None` if the failover does not concern it.
    pub fn of(
        flock: &Flock,
        schedule: Option<&Schedule>,
        mover: Option<&Job>,
        parties: &Parties,
    ) -> Option<Self> {
        let Parties { lost, me, .. } = parties;
        if flock.standing.live {
            return Self::of_resident(flock, mover, lost);
        }
        let skip = |why: String| Some(Self::Nothing(End::Skipped(why)));
        let plan = schedule.map(|schedule| &schedule.plan);
        match parties.heed(Cover::of(flock, plan)) {
            _ if flock.standing.term.home != *lost => None,
            // A copy takes the bulletin of a home that is not paired with this site, but not its term.
            _ if let Some((term, _)) = flock.bulletin.as_ref().map(|it| &it.version)
                && *term > flock.standing.term
                && ![lost, me].contains(&&term.home) =>
            {
                skip(format!("it lives at site {} by now", term.home))
            }
            _ if plan.is_some_and(|plan| plan.says_deleted(flock)) => {
                skip("it was deleted at its home".into())
            }
            // This site has its last state, and no other may take it while the move is open.
            _ if flock.moving.is_some() && flock.as_handed_over(me).is_some() => {
                Some(Self::Promotion)
            }
            Cover::Standby(other) if other != *me && other != *lost => {
                Some(Self::elsewhere(&other))
            }
            _ => Some(Self::Promotion),
        }
    }

    fn of_resident(flock: &Flock, mover: Option<&Job>, lost: &Name) -> Option<Self> {
        // Either way out gives up confirmed writes or blocks, so the choice is an operator's.
        if flock.arriving().is_some_and(|transfer| transfer.from == *lost) {
            return Some(failure(format!(
                "it has moved here, but some of its data is only at site {lost}; `salvage` it to keep its \
                 new writes, or `promote --force` its last complete copy"
            )));
        }
        if let Some(Job { id, task: Task::Send(task), outcome: None, .. }) = mover
            && task.to == *lost
        {
            return Some(Self::CallOff(id.clone()));
        }
        let is_from_there =
            flock.failed_over_from.as_ref() == Some(lost) || flock.displacement().includes(lost);
        (is_from_there && !flock.unstarted().is_empty()).then_some(Self::Launch)
    }

    pub fn elsewhere(standby: &Name) -> Self {
        Self::Nothing(End::Skipped(format!("{OTHER_STANDBY}{standby}")))
    }

    /// The site that the flock is left to.
    pub fn other_standby(&self) -> Option<Name> {
        let Self::Nothing(End::Skipped(why)) = self else { return None };
        Name::new(why.strip_prefix(OTHER_STANDBY)?).ok()
    }

    /// Of a flock that site `source` has handed to the `lost` one, with no answer.
    pub fn handed_over(source: &Name, lost: &Name) -> Self {
        failure(format!(
            "site {source} had handed it to site {lost}, and has its latest state; fail it over at {source}"
        ))
    }

    /// Of a flock whose `standby` cannot be asked.
    pub fn unvouched(standby: &Name, me: &Name) -> Self {
        failure(format!(
            "{OTHER_STANDBY}{standby}, which does not answer or is not paired with this one; fail it over \
             there, or here after `site unpair {me} {standby} --force` if that site is lost too"
        ))
    }

    /// Of a flock that its `standby`, as this site knows it, would not see to.
    pub fn disowned(key: &Key, has_copy: bool, standby: &Name, me: &Name) -> Self {
        let project = &key.project;
        let cure = match has_copy {
            true => format!("`promote {me}:{key} --force --project {project}` takes the copy here"),
            false => "this site has no copy, so `promote --force` it at a site that has".into(),
        };
        failure(format!("{OTHER_STANDBY}{standby}, which would not fail it over; {cure}"))
    }

    /// Of a flock of this site's that waits for the lost one's answer after an [outage](crate::outage).
    pub fn held_back(Parties { lost, me, .. }: &Parties) -> Self {
        failure(format!(
            "site {lost} may have failed it over while this site was down, so it does not start here; \
             `site resume {me} --force` starts it as it was, without any work that it did at {lost}"
        ))
    }

    /// Of a flock that the lost site lists, and of which this site has no snapshot to promote.
    pub fn without_copy(listed: &Listed, lost: &Name, me: &Name) -> Self {
        let (Listed { key, runs, .. }, project) = (listed, &listed.key.project);
        match &listed.cover {
            Cover::Standby(other) if other != me => Self::elsewhere(other),
            Cover::Standby(_) => failure(format!(
                "this site has no copy from its schedule; `show {lost}:{key} --project {project}` says why"
            )),
            Cover::Waived => {
                Self::Nothing(End::Skipped("it has no copy here, as `protect --off` chose".into()))
            }
            Cover::Missing => failure(format!(
                "it {} at site {lost}, and has no copy here; while that site is up, `protect {lost}:{key} \
                 {me} --every TIME --project {project}` makes one, and `--off` chooses to have none",
                if *runs { "runs" } else { "is stopped" }
            )),
        }
    }

    /// Of a flock that the lost site lists, while its copy here follows an earlier home.
    pub fn with_stray_copy(copy: &Flock, listed: &Listed, me: &Name) -> Self {
        let (key, project, home) = (&copy.key, &copy.key.project, &copy.standing.term.home);
        match &listed.cover {
            Cover::Standby(other) if other != me => Self::elsewhere(other),
            _ => failure(format!(
                "its copy here is from when it lived at site {home}; `promote {me}:{key} --force \
                 --project {project}` takes that"
            )),
        }
    }
}

fn failure(why: String) -> Need {
    Need::Nothing(End::failed(Error::Conflict(why)))
}
