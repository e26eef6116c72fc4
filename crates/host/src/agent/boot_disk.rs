//! Which disk a guest boots from. A BIOS tries just one, so the agent looks unless the VM names it.

use std::time::Duration;

use crate::VmSpec;

pub const SECTOR: u64 = 512;
/// The rest of the sector is the partition table and the signature.
const CODE_BYTES: usize = 440;
/// Where FAT12 and FAT16 have a volume's name, by which cloud-init's seed is known.
const FAT_LABEL: std::ops::Range<usize> = 43..54;
const SIGNATURE: [u8; 2] = [0x55, 0xaa];
const PARTITION_ENTRIES: [usize; 4] = [446, 462, 478, 494];
const ACTIVE: u8 = 0x80;
/// How the code begins that GNU Parted puts on every disk.
const PARTED: [u8; 9] = [0xfa, 0xb8, 0x00, 0x10, 0x8e, 0xd0, 0xbc, 0x00, 0xb0];
/// A disk may have yet to arrive, which must not hold up a launch for long.
pub const TIME_MAX: Duration = Duration::from_secs(10);

/// The named disk, or the first that may be bootable, given a way to read each one's first sector.
pub async fn find<F>(vm: &VmSpec, sector: impl Fn(usize) -> F) -> usize
where
    F: Future<Output = Option<Vec<u8>>>,
{
    let named = vm.disks.iter().position(|disk| Some(&disk.name) == vm.boot_disk.as_ref());
    if named.is_some() || vm.kernel.is_some() || vm.firmware_vars.is_some() || vm.disks.len() < 2 {
        return named.unwrap_or(0);
    }
    for (i, _) in vm.disks.iter().enumerate().filter(|(_, disk)| disk.size >= SECTOR) {
        if sector(i).await.is_none_or(|sector| is_bootable(&sector)) {
            return i;
        }
    }
    0
}

/// A partition table has the signature too, but on a disk of data it comes with no code.
fn is_bootable(sector: &[u8]) -> bool {
    sector.ends_with(&SIGNATURE)
        && sector.iter().take(CODE_BYTES).any(|byte| *byte != 0)
        && !is_dead_end(sector)
}

/// Whether it is code that tools put on disks of data too, and that has nothing to start. Only known
/// code counts, since GRUB and others need no active partition.
fn is_dead_end(sector: &[u8]) -> bool {
    let says = |text: &str| sector.windows(text.len()).any(|bytes| bytes == text.as_bytes());
    let is_microsofts = says("Invalid partition table") && says("Missing operating system");
    let has_active = PARTITION_ENTRIES.iter().any(|at| sector.get(*at) >= Some(&ACTIVE));
    (is_microsofts || sector.starts_with(&PARTED)) && !has_active
        || says("This is not a bootable disk")
        || sector.get(FAT_LABEL).is_some_and(|label| label.eq_ignore_ascii_case(b"cidata     "))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskSpec;

    #[tokio::test]
    async fn blank_and_partitioned_disks_are_passed_over_but_not_unreadable_ones() {
        let sector = |code, end: [u8; 2]| Some([&[code][..], &[0; 509], &end].concat());
        let (blank, data, root) = (sector(0, [0; 2]), sector(0, SIGNATURE), sector(1, SIGNATURE));
        let disk = DiskSpec { name: "disk".parse().unwrap(), size: SECTOR };
        let vm = VmSpec::new("vm".parse().unwrap(), vec![disk; 3]);
        for (disks, wanted) in [
            ([&blank, &data, &root], 2),
            ([&root, &root, &data], 0),
            ([&blank, &None, &root], 1),
            ([&blank, &data, &blank], 0),
        ] {
            assert_eq!(find(&vm, async |i| disks[i].clone()).await, wanted);
        }
    }

    #[tokio::test]
    async fn a_named_disk_needs_no_sector() {
        let disks =
            ["data", "root"].map(|name| DiskSpec { name: name.parse().unwrap(), size: SECTOR });
        let vm = VmSpec {
            boot_disk: "root".parse().ok(),
            ..VmSpec::new("vm".parse().unwrap(), disks.into())
        };
        assert_eq!(find(&vm, async |_| panic!("a sector was read")).await, 1);
    }

    #[test]
    fn code_that_only_starts_an_active_partition_needs_one() {
        let windows =
            b"Invalid partition table\0Error loading operating system\0Missing operating system";
        for (code, wanted) in [
            (&PARTED[..], [false, true]),
            (windows, [false, true]),
            (b"This is not a bootable disk.", [false, false]),
            (b"GRUB", [true, true]),
        ] {
            let found = [0, ACTIVE].map(|flag| {
                let mut sector = code.to_vec();
                sector.resize(510, 0);
                sector[462] = flag;
                is_bootable(&[&sector[..], &SIGNATURE].concat())
            });
            assert_eq!(found, wanted, "{code:?}");
        }
    }
}
