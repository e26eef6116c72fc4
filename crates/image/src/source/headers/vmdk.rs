//! A VMDK's descriptor is text that lists its extents. It is a file, or lies within the only extent.

use std::path::PathBuf;

use super::{Flaw, little_endian, read, within};
use crate::source::raw::Raw;
use crate::source::{SECTOR_BYTES, Source};

/// As much as QEMU reads.
const DESCRIPTOR_BYTES_MAX: u64 = 1 << 20;
const USUAL_GRAIN_BYTES: u64 = 64 << 10;
const HOSTED_MAGIC: &[u8] = b"KDMV";
const ESX_MAGIC: &[u8] = b"COWD";
const ACCESSES: [&str; 3] = ["RW", "RDONLY", "NOACCESS"];
const FLAT_KINDS: [&str; 2] = ["FLAT", "VMFS"];
const SPARSE_KINDS: [&str; 3] = ["SPARSE", "VMFSSPARSE", "SESPARSE"];
const CONVERT: &str = "convert it to a single file with the program that made it";

#[derive(Default)]
pub struct Descriptor {
    extents: Vec<Extent>,
    is_own_extent: bool,
    pub has_parent: bool,
}

struct Extent {
    file: PathBuf,
    bytes: u64,
    /// Where a flat extent starts in its file.
    start: Option<u64>,
}

impl Descriptor {
    /// Refuses lines that QEMU would pass over, or take twice. It may block.
    pub fn read(file: &Raw) -> Result<Self, Flaw> {
        let head = read(file, 0, file.size().min(DESCRIPTOR_BYTES_MAX))?;
        let is_embedded = head.starts_with(HOSTED_MAGIC);
        // Such a file is its own extent, and QEMU reads it whatever its descriptor's line says.
        let is_own_extent = is_embedded && head.get(12..20).is_some_and(|size| size != [0; 8]);
        let text = match head.get(28..44).filter(|_| is_embedded) {
            Some(place) => {
                let (start, length) = (sectors(&place[..8]), sectors(&place[8..]));
                read(file, start, length.min(DESCRIPTOR_BYTES_MAX))?
            }
            None => head,
        };
        let text = String::from_utf8_lossy(text.split(|byte| *byte == 0).next().unwrap_or(&[]));

        let (mut descriptor, mut follows_gap) = (Self { is_own_extent, ..Self::default() }, false);
        for (line, number) in text.lines().map(str::trim).zip(1..) {
            let first = line.split_whitespace().next().unwrap_or_default();
            if ACCESSES.iter().any(|access| access.eq_ignore_ascii_case(first)) {
                let misread = |why| Flaw::Misread(format!("has {line:?} on line {number}, {why}"));
                if follows_gap && !is_own_extent {
                    let why = "which QEMU would read twice; delete the empty line before it";
                    return Err(misread(why.into()));
                }
                let why = format!("but only flat and sparse extents marked RW are read; {CONVERT}");
                let extent = Extent::parse(line).filter(|_| first == "RW" || is_own_extent);
                descriptor.extents.push(extent.ok_or_else(|| misread(why))?);
            } else if let Some((key, value)) = line.split_once('=') {
                let value = value.trim().trim_matches('"');
                descriptor.has_parent |= match key.trim() {
                    "parentCID" => !matches!(u32::from_str_radix(value, 16), Ok(0 | u32::MAX)),
                    "ddb.uuid.parent" => {
                        value.contains(|c: char| c.is_ascii_hexdigit() && c != '0')
                    }
                    _ => false,
                };
            }
            follows_gap = line.is_empty();
        }
        Ok(descriptor)
    }

    /// The other files that it names as extents.
    pub fn files(&self) -> Vec<PathBuf> {
        let others = self.extents.iter().filter(|_| !self.is_own_extent);
        others.map(|extent| extent.file.clone()).collect()
    }

    /// `found` has the length and the file of each extent that QEMU will read. It may block.
    pub fn check(&self, found: &[(u64, &Raw)]) -> Result<(), Flaw> {
        let listed = Vec::from_iter(self.extents.iter().map(|extent| extent.bytes));
        let lengths = Vec::from_iter(found.iter().map(|(bytes, _)| *bytes));
        // Some makers round the size in the header up to a whole grain.
        let unit = if self.is_own_extent { USUAL_GRAIN_BYTES } else { 1 };
        let rounded = |sizes: &[u64]| Vec::from_iter(sizes.iter().map(|size| size.div_ceil(unit)));
        if rounded(&listed) != rounded(&lengths) {
            return Err(Flaw::Misread(format!(
                "lists extents of {listed:?} bytes, but its files hold extents of {lengths:?}; {CONVERT}"
            )));
        }
        self.extents.iter().zip(found).try_for_each(|(extent, &(length, file))| {
            match extent.start {
                Some(start) => within(file, start, length).map(drop),
                None => check_sparse(file, length),
            }
        })
    }
}

impl Extent {
    /// As in `RW 2048 FLAT "disk-flat.vmdk" 0`.
    fn parse(line: &str) -> Option<Self> {
        let bytes = |sectors: &str| sectors.parse::<u64>().ok()?.checked_mul(SECTOR_BYTES);
        let (before, quoted) = line.split_once('"')?;
        let [_access, length, kind] = Vec::from_iter(before.split_whitespace())[..] else {
            return None;
        };
        let (file, after) = quoted.split_once('"').unwrap_or((quoted, ""));
        let start = if FLAT_KINDS.contains(&kind) {
            Some(bytes(after.split_whitespace().next().unwrap_or("0"))?)
        } else {
            SPARSE_KINDS.contains(&kind).then_some(None)?
        };
        Some(Self { file: file.into(), bytes: bytes(length)?, start })
    }
}

/// Whether the file has every table and grain of a sparse extent of `length` bytes.
fn check_sparse(file: &Raw, length: u64) -> Result<(), Flaw> {
    let mut header = read(file, 0, SECTOR_BYTES)?;
    let (directory, grain_bytes, table_entries, is_packed) = match &header[..4] {
        HOSTED_MAGIC => {
            if little_endian(&header[56..64]) == u64::MAX {
                // A stream gives the place of its directory in a footer.
                header = read(file, file.size().saturating_sub(2 * SECTOR_BYTES), SECTOR_BYTES)?;
            }
            let entries = little_endian(&header[44..48]);
            (sectors(&header[56..64]), sectors(&header[20..28]), entries, header[77] != 0)
        }
        ESX_MAGIC => (sectors(&header[20..24]), sectors(&header[16..20]), 4096, false),
        // The third kind keeps all its tables ahead of its data.
        _ => return Ok(()),
    };
    let table_covers = grain_bytes.saturating_mul(table_entries).max(1);
    let directory = read(file, directory, 4 * length.div_ceil(table_covers))?;
    for (table, first) in directory.chunks(4).map(sectors).zip((0..).map(|n| n * table_covers)) {
        if table == 0 {
            continue;
        }
        for (grain, index) in read(file, table, 4 * table_entries)?.chunks(4).map(sectors).zip(0..)
        {
            let held = length.saturating_sub(first + index * grain_bytes).min(grain_bytes);
            // 0 and 1 stand for no grain and for zeros.
            if grain <= SECTOR_BYTES || held == 0 {
                continue;
            }
            // A packed grain follows its address and its length.
            let stored =
                if is_packed { 12 + little_endian(&read(file, grain + 8, 4)?) } else { held };
            within(file, grain, stored)?;
        }
    }
    Ok(())
}

/// In bytes.
fn sectors(field: &[u8]) -> u64 {
    little_endian(field).saturating_mul(SECTOR_BYTES)
}
