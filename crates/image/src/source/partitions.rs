//! What a disk's first sectors give away: that its end is missing, or that it needs large sectors.

use std::io;
use std::ops::Range;

use super::Source;

const SMALL: u64 = 512;
const LARGE: u64 = 4096;
/// Holds a GPT's usual 128 entries, whichever size the sectors have, and the superblock of Btrfs.
const HEAD_BYTES: u64 = 68 << 10;
const GPT: &[u8] = b"EFI PART";
const MBR_KIND_GPT: u8 = 0xee;
const BOOT_SECTOR: (usize, &[u8]) = (510, b"\x55\xaa");
const EXT: (usize, &[u8]) = (1080, b"\x53\xef");
const XFS: (usize, &[u8]) = (0, b"XFSB");
const NTFS: (usize, &[u8]) = (3, b"NTFS    ");
const BTRFS: (usize, &[u8]) = (0x10040, b"_BHRfS_M");
/// How FAT and NTFS, ext4, XFS, LUKS, LVM and swap begin.
const VOLUMES: [(usize, &[u8]); 6] =
    [BOOT_SECTOR, EXT, XFS, (0, b"LUKS\xba\xbe"), (512, b"LABELONE"), (4086, b"SWAPSPACE2")];

pub(super) fn has(bytes: &[u8], (at, mark): (usize, &[u8])) -> bool {
    bytes.get(at..).is_some_and(|rest| rest.starts_with(mark))
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |sum, byte| sum << 8 | u64::from(*byte))
}

/// The sectors of each primary partition.
fn of_mbr(head: &[u8]) -> Vec<Range<u64>> {
    let table = head.get(446..510).filter(|_| has(head, BOOT_SECTOR)).unwrap_or_default();
    // A file system's boot sector has code here.
    let is_table = table.chunks(16).all(|entry| matches!(entry[0], 0 | 0x80));
    let used = table.chunks(16).filter(|entry| is_table && !matches!(entry[4], 0 | MBR_KIND_GPT));
    let sectors = |entry: &[u8]| (number(&entry[8..12]), number(&entry[12..]));
    used.map(sectors).map(|(first, count)| first..first + count).collect()
}

fn gpt_sector_bytes(head: &[u8]) -> Option<u64> {
    [SMALL, LARGE].into_iter().find(|bytes| has(head, (*bytes as usize, GPT)))
}

fn end_of_gpt_partitions(head: &[u8]) -> Option<u64> {
    let sector = gpt_sector_bytes(head)?;
    let header = head.get(sector as usize..)?.get(..88)?;
    let entries = head.get(number(&header[72..80]).checked_mul(sector)? as usize..)?;
    let (count, length) = (number(&header[80..84]), number(&header[84..88]).max(128));
    let entries = entries.chunks_exact(length as usize).take(count as usize);
    let last = entries.filter(|entry| entry[..16] != [0; 16]).map(|entry| number(&entry[40..48]));
    Some(last.max()?.saturating_add(1).saturating_mul(sector))
}

/// The length that a file system gives itself. Its mark counts only beside other fields that fit,
/// since any data may have a short one by chance.
fn end_of_file_system(head: &[u8]) -> Option<u64> {
    let field = |at: usize, bytes: usize| head.get(at..at + bytes).map(number);
    if has(head, EXT) && field(1048, 4)? <= 6 && field(1100, 4)? <= 1 {
        let is_64_bit = field(1120, 4)? & 0x80 != 0;
        let blocks = field(1028, 4)? | if is_64_bit { field(1360, 4)? << 32 } else { 0 };
        blocks.checked_mul(1024 << field(1048, 4)?)
    } else if has(head, XFS) && field(4, 4)?.is_power_of_two() {
        field(8, 8)?.swap_bytes().checked_mul(field(4, 4)?.swap_bytes() >> 32)
    } else if has(head, NTFS) {
        field(40, 8)?.checked_mul(field(11, 2)?)
    } else if has(head, BTRFS) {
        // That of this device, which may be one of several.
        field(0x100d1, 8)
    } else {
        None
    }
}

/// Where the last partition ends, or a file system that has the whole disk, if that is beyond the disk.
/// It may block.
pub(super) fn missing_end(disk: &dyn Source) -> io::Result<Option<u64>> {
    let head = disk.peek(0, HEAD_BYTES)?;
    let by_mbr = || of_mbr(&head).iter().map(|sectors| sectors.end * SMALL).max();
    let end = end_of_gpt_partitions(&head).or_else(by_mbr).or_else(|| end_of_file_system(&head));
    Ok(end.filter(|end| *end > disk.size()))
}

/// Whether the disk was partitioned for sectors of 4,096 bytes, and so would show a guest with
/// smaller ones nothing. It may block.
pub(crate) fn needs_large_sectors(disk: &dyn Source) -> io::Result<bool> {
    let head = disk.peek(0, HEAD_BYTES)?;
    let by_gpt = gpt_sector_bytes(&head);
    if disk.has_large_sectors() || by_gpt == Some(LARGE) {
        return Ok(true);
    }
    // An MBR does not say, but only one size leads to its first volume.
    let first = of_mbr(&head).iter().map(|sectors| sectors.start).min();
    let Some(first) = first.filter(|_| by_gpt.is_none()) else { return Ok(false) };
    let finds_volume = |sector_bytes| {
        let start = disk.peek(first * sector_bytes, LARGE)?;
        io::Result::Ok(VOLUMES.into_iter().any(|mark| has(&start, mark)))
    };
    Ok(!finds_volume(SMALL)? && finds_volume(LARGE)?)
}
