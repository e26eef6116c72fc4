//! What plans owe a flock: its way back, and the launch of the VMs that ran. See journal/what-is-owed.md.

use std::collections::BTreeSet;

use format::Name;
use serde::{Deserialize, Deserializer, Serialize};

use super::Flock;
use crate::handover::Term;

/// The sites that evacuations and failovers have taken a flock from, and that no failback has returned it
/// to, earliest first. A failback returns it to any of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Displacement(Vec<Name>);

impl Displacement {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn includes(&self, site: &Name) -> bool {
        self.0.contains(site)
    }

    /// After an evacuation or a failover has taken the flock from that site, even to one that it once came from.
    pub fn taken_from(&self, from: &Name) -> Self {
        Self(self.0.iter().filter(|site| *site != from).chain([from]).cloned().collect())
    }

    /// After a failback, which undoes all since the flock was taken from that site.
    pub fn returned_to(&self, to: &Name) -> Self {
        Self(self.0.iter().take_while(|site| *site != to).cloned().collect())
    }
}

impl<'de> Deserialize<'de> for Displacement {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Stored {
            All(Vec<Name>),
            /// By 0.8.0.
            Last(Option<Name>),
        }
        // A call's encoding does not say what comes next.
        if !from.is_human_readable() {
            return Vec::deserialize(from).map(Self);
        }
        Ok(Self(match Stored::deserialize(from)? {
            Stored::All(sites) => sites,
            Stored::Last(site) => Vec::from_iter(site),
        }))
    }
}

/// The last move from this site, until its destination is known to have started the flock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leaving {
    pub job: String,
    /// The one that its hand-over begins.
    pub term: Term,
    pub displaced_from: Displacement,
    /// An evacuation or a failback began it.
    #[serde(default)]
    pub is_sites: bool,
}

impl Flock {
    /// The move that has handed the flock from here to its present home, if that may not have started it.
    pub fn unfinished_move(&self) -> Option<&Leaving> {
        self.leaving.as_ref().filter(|it| it.term == self.standing.term)
    }

    /// As at its home, which may not have spoken since the hand-over.
    pub fn displacement(&self) -> &Displacement {
        self.unfinished_move().map_or(&self.displaced_from, |it| &it.displaced_from)
    }

    /// Takes in that the destination of the move `job` owes no launch.
    pub fn finish_move(&mut self, job: &str) {
        if self.leaving.as_ref().is_some_and(|it| it.job == job) {
            (self.displaced_from, self.leaving) = (self.displacement().clone(), None);
        }
    }

    /// The VMs that a move, a failover or a restart was to start here, and that nobody has launched or stopped since.
    pub fn unstarted(&self) -> Vec<Name> {
        let is_owed = |vm: &Name| match &self.owed_vms {
            Some(owed) => owed.contains(vm),
            // 0.8.0 stored only these.
            None => {
                let ran = self.before_promotion.as_ref().is_some_and(|it| it.runs(vm));
                ran && self.keeps_mode && self.failed_over_from.is_some()
            }
        };
        let vms = self.disks.iter().flat_map(|disks| &disks.vms);
        vms.map(|vm| vm.name.clone()).filter(is_owed).collect()
    }

    /// These should run, and have no guest.
    pub fn owe_launch(&mut self, vms: &[Name]) {
        self.owed_vms = Some(self.unstarted().into_iter().chain(vms.iter().cloned()).collect());
    }

    /// Those of [`Self::given_up`] that have been neither launched nor removed since.
    pub fn still_given_up(&self) -> BTreeSet<Name> {
        // The job that stops them may have the flock.
        let disks = self.disks.as_ref().filter(|_| self.standing.live && self.busy.is_none());
        let Some(disks) = disks else { return self.given_up.clone() };
        let is_off =
            |vm: &&Name| disks.vm(vm).is_ok() && disks.launched().all(|on| on.name != **vm);
        self.given_up.iter().filter(is_off).cloned().collect()
    }

    /// No launch is owed to these VMs any more, or with none named to any. Returns whether one was.
    pub fn settle_launch(&mut self, vms: &[Name]) -> bool {
        let is_named = |vm: &Name| vms.is_empty() || vms.contains(vm);
        let (settled, left): (BTreeSet<_>, _) = self.unstarted().into_iter().partition(is_named);
        if !settled.is_empty() {
            self.owed_vms = Some(left);
        }
        !settled.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::name;

    #[test]
    fn a_flock_that_an_earlier_release_displaced_finds_its_way_back_by_any_steps() {
        let [east, west] = &["east", "west"].map(name);
        let at_west: Displacement = serde_json::from_str(r#""east""#).unwrap();
        assert_eq!(at_west, Displacement::default().taken_from(east));
        assert!(serde_json::from_str::<Displacement>("null").unwrap().is_empty());
        let at_north = at_west.taken_from(west);
        assert_eq!(at_north, serde_json::from_str(r#"["east", "west"]"#).unwrap());
        assert_eq!(at_north.returned_to(west), at_west);
        assert!(at_north.returned_to(east).is_empty() && at_west.returned_to(east).is_empty());
    }

    #[test]
    fn only_a_failback_undoes_a_displacement() {
        let [east, west] = &["east", "west"].map(name);
        let evacuated = Displacement::default().taken_from(west);
        let failed_over = evacuated.taken_from(east);
        assert!(failed_over.includes(east));
        assert_eq!(failed_over.returned_to(east), evacuated);
        assert_eq!(failed_over.taken_from(west).taken_from(east), failed_over);
    }
}
