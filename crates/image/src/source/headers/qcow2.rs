//! `qemu-img check` lets a qcow2's last cluster be partial, whatever that cluster holds.

use std::io::{self, Read};

use super::{Flaw, big_endian, read};
use crate::source::raw::Raw;
use crate::source::{SECTOR_BYTES, Source};

const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;
const COMPRESSED: u64 = 1 << 62;
/// Among the incompatible features of version 3.
const ZSTD: u64 = 1 << 3;
const EXTENDED_L2: u64 = 1 << 4;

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
