//! What a copy knows of its home: how the flock runs there, and how much it matters.
//!
//! Every save of a flock at its home [restates](Flock::restated) the [`Bulletin`], so no command can
//! forget to. Notices, jobs' letters and the check of a standby's copy all carry it, and a site keeps the
//! latest. See journal/standby.md.

use std::collections::BTreeSet;

use format::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Flock, Fork};
use crate::handover::Term;

/// Orders copies, moves and launches. `high` sorts first.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    High,
    #[default]
    Normal,
    Low,
}

impl Priority {
    pub fn is_normal(&self) -> bool {
        *self == Self::Normal
    }
}

/// How a flock runs at its home.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Manner {
    /// It is launched, or stopped only for the length of a move.
    pub running: bool,
    /// The VMs that are launched. An older copy may have others, which have been removed since.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub running_vms: BTreeSet<Name>,
    /// The VMs that are stopped while the others run.
    #[schema(value_type = Vec<String>)]
    pub stopped_vms: BTreeSet<Name>,
    /// Another hypervisor runs the guests, or did until they were stopped.
    pub disks_only: bool,
    /// It is a clone whose network cards are not connected.
    pub isolated: bool,
}

impl Manner {
    pub fn runs(&self, vm: &Name) -> bool {
        self.running_vms.contains(vm)
    }
}

/// A home's word on its flock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The term in which it was issued, and a count of changes. Of two the later one holds.
    pub version: (Term, u64),
    pub manner: Manner,
    pub priority: Priority,
    /// See [`Flock::displaced_from`]. Never left out, since calls encode fields by position.
    #[serde(default)]
    pub displaced_from: super::Displacement,
    #[serde(default)]
    pub forks: Vec<Fork>,
}

impl Flock {
    /// How the flock runs at its home, as far as this site knows. A copy that a release before 0.8.0
    /// brought knows nothing until its home speaks again.
    pub fn manner(&self) -> Option<Manner> {
        let told = self.bulletin.as_ref().map(|it| it.manner.clone());
        // That job may be about to start the guests again, here or elsewhere.
        let is_between_runs = self.busy.is_some() && self.mode().is_none() && told.is_some();
        if !self.standing.live || is_between_runs {
            return told;
        }
        Some(Manner {
            running: self.mode().is_some(),
            running_vms: self
                .disks
                .iter()
                .flat_map(|it| it.launched())
                .map(|vm| vm.name.clone())
                .collect(),
            stopped_vms: self.off(),
            disks_only: self.is_disks_only(),
            isolated: self.isolated,
        })
    }

    /// What to tell another site.
    pub fn latest_bulletin(&self) -> Option<Bulletin> {
        self.bulletin.clone().or_else(|| self.issue(0))
    }

    fn issue(&self, changes: u64) -> Option<Bulletin> {
        let manner = self.manner().filter(|_| self.standing.live && !self.unconfirmed)?;
        Some(Bulletin {
            version: (self.standing.term.clone(), changes),
            manner,
            priority: self.priority,
            displaced_from: self.displaced_from.clone(),
            forks: self.forks.clone(),
        })
    }

    /// The record with its bulletin brought up to date, and the sites to tell. `None` if there is no news.
    pub(super) fn restated(&self) -> Option<(Self, BTreeSet<Name>)> {
        let last = self.bulletin.as_ref();
        let next = self.issue(last.map_or(0, |last| last.version.1) + 1)?;
        // After a promotion, the old home may have issued later ones than this site has heard.
        let stands = last.is_some_and(|last| {
            (&last.manner, last.priority, last.version.0.promotions)
                == (&next.manner, next.priority, next.version.0.promotions)
                && last.displaced_from == next.displaced_from
        });
        let holders = self.snapshots.iter().flat_map(|entry| &entry.shared);
        let new = BTreeSet::from_iter(holders.filter(|it| !self.readers.contains(*it)).cloned());
        if stands && new.is_empty() {
            return None;
        }
        let readers = &self.readers | &new;
        let (bulletin, untold) =
            if stands { (self.bulletin.clone(), new) } else { (Some(next), readers.clone()) };
        Some((Self { bulletin, readers, ..self.clone() }, untold))
    }

    /// Takes in a bulletin that site `from` has passed on. Returns whether the flock needs saving.
    pub fn hear(&mut self, from: &Name, bulletin: &Bulletin) -> bool {
        let is_news = !self.standing.live
            && self.bulletin.as_ref().is_none_or(|known| known.version < bulletin.version);
        if is_news {
            self.bulletin = Some(bulletin.clone());
            self.learn_forks(&bulletin.forks);
            self.readers.insert(from.clone());
            self.follow_bulletin();
        }
        is_news
    }

    /// Sets a copy up to be launched as its home last did.
    pub fn follow_bulletin(&mut self) {
        if let Some(Bulletin { manner, priority, displaced_from, .. }) = &self.bulletin
            && !self.standing.live
        {
            (self.was_disks_only, self.isolated) = (manner.disks_only, manner.isolated);
            self.priority = *priority;
            self.displaced_from = displaced_from.clone();
        }
    }
}
