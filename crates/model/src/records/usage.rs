//! What flocks and jobs count for against a quota. Plain functions of their records.

use host::VmSpec;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Description;
use crate::records::{Cargo, Entry, Flock, Incoming, Job, Task};

/// What a project has at one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Usage {
    /// The sizes of the disks, written or not, and of the VMs' files. A flock that lives elsewhere counts its largest snapshot's.
    pub disk_bytes: u64,
    pub snapshots: u64,
    /// Of the VMs that live here, running or not.
    pub cpus: u64,
    pub memory_bytes: u64,
    /// Copies and moves, from or to this site, that have not ended.
    pub jobs: u64,
}

impl Usage {
    pub const NONE: Self = Self { disk_bytes: 0, snapshots: 0, cpus: 0, memory_bytes: 0, jobs: 0 };
    pub const SNAPSHOT: Self = Self { snapshots: 1, ..Self::NONE };
    pub const JOB: Self = Self { jobs: 1, ..Self::NONE };

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    /// How much each figure exceeds `other`'s, or zero.
    pub fn over(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            disk_bytes: with(self.disk_bytes, other.disk_bytes),
            snapshots: with(self.snapshots, other.snapshots),
            cpus: with(self.cpus, other.cpus),
            memory_bytes: with(self.memory_bytes, other.memory_bytes),
            jobs: with(self.jobs, other.jobs),
        }
    }

    pub fn of_vms<'a>(vms: impl IntoIterator<Item = &'a VmSpec>) -> Self {
        let of_vm = |vm: &VmSpec| Self {
            disk_bytes: (vm.disks.iter().map(|disk| disk.size))
                .chain(vm.blobs().map(|file| file.size))
                .fold(0, u64::saturating_add),
            cpus: vm.cpus.into(),
            memory_bytes: vm.memory_bytes,
            ..Self::NONE
        };
        vms.into_iter().map(of_vm).fold(Self::NONE, Self::plus)
    }
}

impl Description {
    /// What these VMs count for where they live.
    pub fn usage(&self) -> Usage {
        Usage::of_vms(self.specs())
    }
}

impl Flock {
    pub fn usage(&self) -> Usage {
        // A move deletes the snapshots that it made on its way.
        let stays = |entry: &&Entry| entry.interim_of.is_none() || entry.interim_of != self.moving;
        let counts = |entry: &&Entry| !self.is_free(entry);
        let snapshots = self.snapshots.iter().filter(stays).filter(counts).count() as u64;
        let vms = match (&self.disks, &self.awaited) {
            (Some(disks), _) => Usage::of_vms(&disks.vms),
            (None, Some((job, usage))) if self.moving.as_ref() == Some(job) => *usage,
            (None, _) => {
                // Release 0.5.0 recorded only the bytes that are not zero.
                let size = |entry: &Entry| entry.disk_bytes.unwrap_or(entry.logical_bytes);
                let counted = |entry: &Entry| match self.left_with {
                    Some((last, bytes)) if entry.label.order() <= last => size(entry).min(bytes),
                    _ => size(entry),
                };
                let disk_bytes = self.snapshots.iter().map(counted).max().unwrap_or(0);
                Usage { disk_bytes, ..Usage::NONE }
            }
        };
        vms.plus(Usage { snapshots, ..Usage::NONE })
    }

    /// Keeps room for `vms` while it is open whether `job` leaves them here, and for the snapshots in case it does not.
    pub fn keep_room(&mut self, job: &str, vms: Usage) {
        let disk_bytes = vms.disk_bytes.max(self.usage().disk_bytes);
        self.awaited = Some((job.into(), Usage { disk_bytes, ..vms }));
    }

    /// A flock may leave whatever its quota, so the snapshot of that counts only once it is coming back.
    fn is_free(&self, entry: &Entry) -> bool {
        let is_awaited = self.awaited.iter().any(|(job, _)| self.moving.as_ref() == Some(job));
        self.left_behind.as_ref() == Some(&entry.label.id) && !is_awaited
    }

    /// What a new job from another site would add to this flock's project.
    pub fn gain_from(&self, cargo: &Cargo, is_move: bool) -> Usage {
        let (brought, has) = (cargo.description.usage(), Usage { snapshots: 0, ..self.usage() });
        let is_held = cargo.snapshot.iter().any(|label| self.entry_by_id(&label.id).is_some());
        let vms = match (is_move, &self.disks) {
            (true, _) => brought,
            (false, None) => Usage { disk_bytes: brought.disk_bytes, ..Usage::NONE },
            (false, Some(_)) => Usage::NONE,
        };
        let ends_freedom = is_move && self.snapshots.iter().any(|entry| self.is_free(entry));
        let snapshots = u64::from(is_move || !is_held) + u64::from(ends_freedom);
        Usage { snapshots, jobs: 1, ..vms.over(has) }
    }
}

impl Job {
    pub fn usage(&self) -> Usage {
        match (&self.task, &self.outcome) {
            (Task::Send(task), _) if task.has_given_way => Usage::NONE,
            (Task::Send(_) | Task::Receive(Incoming { part: None, .. }), None) => Usage::JOB,
            _ => Usage::NONE,
        }
    }
}
