//! What a disk's first sectors give away: that its end is missing, or that it needs large sectors.

use std::io;
use std::ops::Range;

use bytemuck::AnyBitPattern;
use gpt_disk_types::{GptHeader, GptPartitionEntry, MasterBootRecord, MbrPartitionRecord};

use super::Source;

const SMALL: u64 = 512;
const LARGE: u64 = 4096;
/// Holds a GPT's header, whichever size the sectors have, and the superblock of Btrfs.
const HEAD_BYTES: u64 = 68 << 10;
/// Room for 8,192 partitions.
const ENTRIES_BYTES_MAX: u64 = 1 << 20;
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

fn decode<T: AnyBitPattern>(bytes: &[u8], at: u64) -> Option<T> {
    Some(bytemuck::pod_read_unaligned(bytes.get(at as usize..)?.get(..size_of::<T>())?))
}

/// The MBR's entries that are in use, if the disk has one.
fn mbr(head: &[u8]) -> Option<Vec<MbrPartitionRecord>> {
    let entries =
        decode::<MasterBootRecord>(head, 0).filter(|_| has(head, BOOT_SECTOR))?.partitions;
    // A file system's boot sector has code here.
    let is_table = entries.iter().all(|entry| matches!(entry.boot_indicator, 0 | 0x80));
    is_table.then(|| entries.into_iter().filter(|entry| entry.os_indicator != 0).collect())
}

/// The sectors of each primary partition.
fn of_mbr(head: &[u8]) -> Vec<Range<u64>> {
    let used = mbr(head).into_iter().flatten().filter(|entry| entry.os_indicator != MBR_KIND_GPT);
    let sectors = |entry: MbrPartitionRecord| {
        let first = u64::from(entry.starting_lba.to_u32());
        first..first + u64::from(entry.size_in_lba.to_u32())
    };
    used.map(sectors).collect()
}

/// The GPT's header, and the size of its sectors. Behind an MBR with no protective entry, it is a
/// leftover that Linux ignores.
fn gpt(head: &[u8]) -> Option<(GptHeader, u64)> {
    if mbr(head).is_some_and(|used| used.iter().all(|entry| entry.os_indicator != MBR_KIND_GPT)) {
        return None;
    }
    let at = |bytes| Some((decode(head, bytes).filter(GptHeader::is_signature_valid)?, bytes));
    [SMALL, LARGE].into_iter().find_map(at)
}

fn end_of_gpt_partitions(disk: &dyn Source, head: &[u8]) -> io::Result<Option<u64>> {
    let Some((header, sector)) = gpt(head) else { return Ok(None) };
    let Ok(layout) = header.get_partition_entry_array_layout() else { return Ok(None) };
    let (start, bytes) = (layout.start_lba.0.saturating_mul(sector), layout.num_bytes_exact());
    let bytes = bytes.unwrap_or(u64::MAX).min(ENTRIES_BYTES_MAX);
    if start.saturating_add(bytes) > disk.size() {
        let is_sound = header.calculate_header_crc32() == header.header_crc32;
        return Ok(is_sound.then_some(start.saturating_add(bytes)));
    }
    let table = disk.peek(start, bytes)?;
    let entries = table.chunks(layout.entry_size.to_u32() as usize);
    let used = entries.filter_map(|entry| decode(entry, 0)).filter(GptPartitionEntry::is_used);
    let last = used.map(|entry| entry.ending_lba.to_u64()).max();
    Ok(last.map(|last| last.saturating_add(1).saturating_mul(sector)))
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
/// An MBR counts sectors of `sector_bytes`. It may block.
pub(super) fn missing_end(disk: &dyn Source, sector_bytes: u64) -> io::Result<Option<u64>> {
    let head = disk.peek(0, HEAD_BYTES)?;
    let by_mbr = || of_mbr(&head).iter().map(|sectors| sectors.end * sector_bytes).max();
    let end =
        end_of_gpt_partitions(disk, &head)?.or_else(by_mbr).or_else(|| end_of_file_system(&head));
    Ok(end.filter(|end| *end > disk.size()))
}

/// Whether the disk was partitioned for sectors of 4,096 bytes, and so would show a guest with
/// smaller ones nothing. It may block.
pub(crate) fn needs_large_sectors(disk: &dyn Source) -> io::Result<bool> {
    let head = disk.peek(0, HEAD_BYTES)?;
    let by_gpt = gpt(&head).map(|(_, sector_bytes)| sector_bytes);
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
