//! `qemu-img check` lets a qcow2's last cluster be partial, whatever that cluster holds.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use super::{Flaw, big_endian, read};
use crate::source::raw::Raw;
use crate::source::{SECTOR_BYTES, Source};

const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;
const COMPRESSED: u64 = 1 << 62;
/// Among the incompatible features of version 3.
const ZSTD: u64 = 1 << 3;
const EXTENDED_L2: u64 = 1 << 4;
const DATA_FILE_EXTENSION: u64 = 0x4441_5441;
/// The header and its extensions fit in one cluster.
const CLUSTER_BYTES_MAX: u64 = 2 << 20;

/// The name of the file that holds the image's data, if that is another. QEMU judges all else.
pub fn data_file(file: &Raw) -> Result<Option<PathBuf>, Flaw> {
    let head = read(file, 0, file.size().min(CLUSTER_BYTES_MAX))?;
    let field = |at: usize| head.get(at..at + 4).map(|bytes| big_endian(bytes) as usize);
    let is_version_3 = head.starts_with(b"QFI\xfb\0\0\0\x03");
    let (mut next, mut name) = (field(100).filter(|_| is_version_3), None);
    while let Some(at) = next
        && let Some((kind @ 1.., length)) = field(at).zip(field(at + 4))
    {
        if kind as u64 == DATA_FILE_EXTENSION {
            name = head.get(at + 8..at + 8 + length);
        }
        next = Some(at + 8 + length.next_multiple_of(8));
    }
    Ok(name.map(|name| OsStr::from_bytes(name).into()))
}

pub fn check(file: &Raw) -> Result<(), Flaw> {
    let header = read(file, 0, 80)?;
    let cluster_bits = big_endian(&header[20..24]);
    let features = if big_endian(&header[4..8]) >= 3 { big_endian(&header[72..80]) } else { 0 };
    let entry_bytes = if features & EXTENDED_L2 == 0 { 8 } else { 16 };

    let top = read(file, big_endian(&header[40..48]), 8 * big_endian(&header[36..40]))?;
    for table in top.chunks(8).map(|entry| big_endian(entry) & OFFSET_MASK).filter(|at| *at != 0) {
        let table = read(file, table, 1 << cluster_bits)?;
        let entries = table.chunks(entry_bytes).map(|entry| big_endian(&entry[..8]));
        for entry in entries.filter(|entry| entry & COMPRESSED != 0) {
            check_compressed(file, entry, cluster_bits, features & ZSTD != 0)?;
        }
    }
    Ok(())
}

/// An entry counts whole sectors, and a sound file may end within the last. So only unpacking tells.
fn check_compressed(file: &Raw, entry: u64, cluster_bits: u64, is_zstd: bool) -> Result<(), Flaw> {
    let offset_bits = 62 - (cluster_bits - 8);
    let start = entry & ((1 << offset_bits) - 1);
    let sectors = ((entry & (COMPRESSED - 1)) >> offset_bits) + 1;
    if (start / SECTOR_BYTES + sectors) * SECTOR_BYTES <= file.size() {
        return Ok(());
    }
    let packed = read(file, start, file.size().saturating_sub(start))?;
    let unpacked: Box<dyn Read> = match is_zstd {
        true => Box::new(zstd::Decoder::with_buffer(&packed[..])?),
        false => Box::new(flate2::bufread::DeflateDecoder::new(&packed[..])),
    };
    match io::copy(&mut unpacked.take(1 << cluster_bits), &mut io::sink()) {
        Ok(length) if length == 1 << cluster_bits => Ok(()),
        _ => Err(Flaw::EndsEarly(file.name())),
    }
}
