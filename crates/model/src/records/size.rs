//! Whether a flock is small enough to be handed over.
//!
//! Taking a flock is one catalog transaction, and the largest that a flock ever needs. A source that
//! has given the flock up cannot be told "too large", so the size is bounded beforehand.

use crate::{Description, Error, Result};

/// As JSON, with the largest size and count of blocks.
const ROOT_BYTES: usize = 128;
/// A disk's root and profile each stand in the snapshot, the cargo (twice), the disk's record and two
/// pins. Its root also stands as it was sent, and its basis twice.
const ROOTS_PER_DISK: usize = 15;
/// The other fields of a disk's records, and what their keys have beside the names.
const OTHER_BYTES_PER_DISK: usize = 560;
/// A VM's files stand in the cargo's list of wants and in two pins, beside the VM's description.
const ROOTS_PER_FILE: usize = 4;
/// The job, and the flock's list of snapshots.
const FIXED_BYTES: usize = 2 << 20;

impl Description {
    /// Refuses a flock that could not move away from `site`.
    pub fn check_size(&self, site: &str) -> Result<()> {
        let bytes = self.hand_over_bytes(site);
        if bytes <= catalog::CHANGE_BYTES_MAX {
            return Ok(());
        }
        let disks = self.images().count();
        Err(Error::Invalid(format!(
            "a flock of {disks} disks with these names and descriptions is too large to move in one \
             step, and about {} would fit; split it into several flocks",
            disks * (catalog::CHANGE_BYTES_MAX - FIXED_BYTES) / (bytes - FIXED_BYTES)
        )))
    }

    fn hand_over_bytes(&self, site: &str) -> usize {
        // The snapshot, the cargo and the flock each hold the description, and the flock a host.
        let vms = self.specs().map(|spec| {
            // An import gives it a generation only after this check.
            let spec = &host::VmSpec { generation: Some(Default::default()), ..spec.clone() };
            let json = serde_json::to_vec(spec).map_or(0, |json| json.len());
            3 * json + spec.name.len() + 128 + spec.blobs().count() * ROOTS_PER_FILE * ROOT_BYTES
        });
        // Three keys name the disk. Its transfer names the source once, and the job's id thrice.
        let disks = self.images().map(|(vm, disk, _)| {
            3 * (vm.len() + disk.len())
                + 4 * site.len()
                + ROOTS_PER_DISK * ROOT_BYTES
                + OTHER_BYTES_PER_DISK
        });
        // A root with holes names two more maps.
        let holes = self.with_holes().len() * 2 * ROOTS_PER_DISK * ROOT_BYTES;
        FIXED_BYTES + holes + vms.chain(disks).sum::<usize>()
    }
}
