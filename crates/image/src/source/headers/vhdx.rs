//! QEMU compares a VHDX's blocks with the file's length, but rounds that up to a whole sector, and
//! does not compare the tables that list them.

use super::{Flaw, little_endian, read, within};
use crate::source::raw::Raw;
use crate::source::{SECTOR_BYTES, Source};

const REGION_TABLE: u64 = 192 << 10;
const REGION_TABLE_BYTES: u64 = 64 << 10;

pub fn check(file: &Raw) -> Result<(), Flaw> {
    within(file, 0, file.size().next_multiple_of(SECTOR_BYTES))?;
    let table = read(file, REGION_TABLE, REGION_TABLE_BYTES)?;
    for region in table[16..].chunks_exact(32).take(little_endian(&table[8..12]) as usize) {
        within(file, little_endian(&region[16..24]), little_endian(&region[24..28]))?;
    }
    Ok(())
}
