//! When a silent host's VMs are started elsewhere.
//!
//! No promise rests on these rules: a VM's next host fences its disks, however wrong the verdict. What
//! a wrong one costs is the memory of guests that were still running.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Record;
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::records::Key;

/// A paused host shows as down 4 s later than a dead one, and an agent takes seconds to restart.
pub const AFTER_MIN: Duration = Duration::from_secs(5);
pub const AFTER_MAX: Duration = Duration::from_secs(24 * 3600);
/// Looks that are further apart were held up by the catalog or by this node, and prove no silence.
const GAP_MAX: Duration = Duration::from_secs(3);
/// After such a gap, hosts have this long to be heard again.
const GRACE: Duration = Duration::from_secs(4);
/// A VM is given up when it loses another host after so many within [`SUSPICION`].
pub const RESTARTS_MAX: usize = 3;
const SUSPICION: SignedDuration = SignedDuration::from_hours(1);

/// Which hosts are silent and since when, as one link node has seen it.
///
/// Its clock runs only while the catalog answers, since that is who hears the hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Silences {
    clock: Duration,
    /// When the last gap ended.
    steady_since: Duration,
    began: BTreeMap<Name, Duration>,
    /// How long each of these had been silent when this node first saw that.
    earlier: BTreeMap<Name, Duration>,
    /// When each of these silent hosts was last found at work.
    heard: BTreeMap<Name, Duration>,
    crowd_max: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    /// `is_alone` if no other host fell silent with it, so that one of its guests may be the cause.
    Restart {
        silence: Duration,
        is_alone: bool,
    },
    /// These vanished together, and are too many for one fault of hardware.
    AskOperator(BTreeSet<Name>),
}

/// The most hosts that may vanish together with no question asked, given the rack of each: as many as
/// the largest rack has, but not all. A host with no rack has one to itself.
pub fn crowd_max<'a>(racks: impl IntoIterator<Item = &'a str>) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    racks.into_iter().for_each(|rack| *sizes.entry(rack).or_default() += 1);
    let hosts: usize = sizes.values().sum();
    sizes.remove("");
    sizes.into_values().max().unwrap_or(1).min(hosts.saturating_sub(1))
}

impl Silences {
    /// Takes in which hosts are `silent`, now that the catalog has answered again after `elapsed`.
    pub fn look(&mut self, elapsed: Duration, silent: &BTreeSet<Name>, crowd_max: usize) {
        match elapsed <= GAP_MAX {
            true => self.clock += elapsed,
            false => self.steady_since = self.clock,
        }
        self.began.retain(|host, _| silent.contains(host));
        self.earlier.retain(|host, _| silent.contains(host));
        self.heard.retain(|host, at| silent.contains(host) && self.clock - *at <= GRACE);
        silent.iter().for_each(|host| _ = self.began.entry(host.clone()).or_insert(self.clock));
        self.crowd_max = crowd_max;
    }

    /// The host has turned out to be at work, though the catalog does not hear it.
    pub fn hear(&mut self, host: &Name) {
        self.began.remove(host);
        self.earlier.remove(host);
        self.heard.insert(host.clone(), self.clock);
    }

    /// A host that this node has just found silent has been so for `time`, as another saw. That says only
    /// which hosts it vanished with, since it may have been back while nobody looked.
    pub fn backdate(&mut self, host: &Name, time: Duration) {
        self.earlier.insert(host.clone(), time);
    }

    /// How long each host has been silent that is not known to be at work.
    pub fn ages(&self) -> impl Iterator<Item = (&Name, Duration)> + Clone {
        let unheard = self.began.iter().filter(|(host, _)| !self.heard.contains_key(*host));
        unheard.map(|(host, began)| (host, self.age(host, *began)))
    }

    fn age(&self, host: &Name, began: Duration) -> Duration {
        self.clock - began + self.earlier.get(host).copied().unwrap_or_default()
    }

    /// Whether the hosts have had time to be heard since this node's start, and since the catalog last failed.
    pub fn has_settled(&self) -> bool {
        self.clock - self.steady_since >= GRACE
    }

    pub fn hosts_silent_for(&self, time: Duration) -> impl Iterator<Item = &Name> {
        self.began.iter().filter(move |(_, began)| self.clock - **began >= time).map(|it| it.0)
    }

    /// For those of the host's VMs that are to restart `after` so much silence.
    pub fn judge(&self, host: &Name, after: Duration) -> Verdict {
        let Some(began) = self.began.get(host) else { return Verdict::Wait };
        let silence = self.clock - *began;
        if silence < after || !self.has_settled() {
            return Verdict::Wait;
        }
        let age = self.age(host, *began);
        let crowd = self.ages().filter(|(_, other)| other.abs_diff(age) < after);
        match crowd.clone().count() {
            hosts if hosts > self.crowd_max => {
                Verdict::AskOperator(crowd.map(|(host, _)| host.clone()).collect())
            }
            hosts => Verdict::Restart { silence, is_alone: hosts == 1 },
        }
    }
}

/// What the site has done with a flock's VMs that lost their hosts. It is also the audit log's entry.
/// Keyed by the flock and the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restart {
    pub at: Timestamp,
    pub flock: Key,
    pub lineage: String,
    pub job: String,
    pub deed: Deed,
    /// Each with the host that it lost.
    pub vms: BTreeMap<Name, Name>,
    /// Those whose hosts fell alone.
    pub suspects: BTreeSet<Name>,
    /// `None` if an operator asked for it.
    pub silence_s: Option<u64>,
}

impl Record for Restart {
    const TABLE: &str = "audit_restart";
}

/// In the order in which they are done to one flock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    Restarted,
    /// They had powered themselves off.
    LeftOff,
    GivenUp,
}

/// Whether a VM whose host has fallen alone has seen that too often, by its flock's `earlier` restarts.
/// One that was given up and launched again starts afresh.
pub fn keeps_crashing_hosts(earlier: &[Restart], vm: &Name, now: Timestamp) -> bool {
    let own = || earlier.iter().filter(|it| it.suspects.contains(vm));
    let given_up = own().filter(|it| it.deed == Deed::GivenUp).map(|it| it.at).max();
    let counts = |it: &&Restart| Some(it.at) > given_up && now.duration_since(it.at) < SUSPICION;
    own().filter(|it| it.deed == Deed::Restarted).filter(counts).count() >= RESTARTS_MAX
}
