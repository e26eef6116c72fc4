//! A VHD ends with a footer. Every kind but the fixed one also starts with a copy of it.

use super::{Flaw, big_endian, read, within};
use crate::source::raw::Raw;
use crate::source::{SECTOR_BYTES, Source};

const FIXED: u64 = 2;
const DIFFERENCING: u64 = 4;

pub fn check(file: &Raw) -> Result<(), Flaw> {
    let head = read(file, 0, SECTOR_BYTES)?;
    let foot = read(file, file.size() - SECTOR_BYTES, SECTOR_BYTES)?;
    let kind = |sector: &[u8]| sector.starts_with(b"conectix").then(|| big_endian(&sector[60..64]));
    match (kind(&head), kind(&foot)) {
        (Some(_), Some(FIXED)) => Err(Flaw::Misread(
            "is a fixed VHD whose first sector looks like a VHD too; cut off its last 512 bytes, \
             and import it with format = \"raw\""
                .into(),
        )),
        (Some(DIFFERENCING), _) => Err(Flaw::NeedsParent),
        (None, Some(FIXED)) => within(file, SECTOR_BYTES, big_endian(&foot[48..56])).map(drop),
        _ => Ok(()),
    }
}
