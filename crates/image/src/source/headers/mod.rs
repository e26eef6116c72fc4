//! What an image's own headers say, which QEMU's reading of it must agree with.
//!
//! QEMU reads what lies past the end of a file as zeros, tables included, and passes over the parts
//! of a VMDK's descriptor that it does not know. Either would import as a whole disk of other bytes.

mod qcow2;
mod vhd;
mod vhdx;
pub mod vmdk;

use std::io;
use std::ops::Range;

use bytes::Bytes;

pub use self::qcow2::data_file;
use super::raw::Raw;
use super::{Format, Source};

/// Each reads as the end of a sentence that starts with the image's name.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("is damaged or cut short ({0} ends early); copy it again")]
    EndsEarly(String),
    #[error("holds only the differences from a parent; merge the two first")]
    NeedsParent,
    #[error("{0}")]
    Misread(String),
    #[error("cannot be read: {0}")]
    Unreadable(#[from] io::Error),
}

/// For a file that QEMU has opened as `format`. A VMDK has [`vmdk::Descriptor`] instead. It may block.
pub fn check(format: Format, file: &Raw) -> Result<(), Flaw> {
    match format {
        Format::Qcow2 => qcow2::check(file),
        Format::Vhd => vhd::check(file),
        Format::Vhdx => vhdx::check(file),
        // A VDI has no table behind its data.
        Format::Raw | Format::Vdi | Format::Vmdk => Ok(()),
    }
}

fn within(file: &Raw, start: u64, length: u64) -> Result<Range<u64>, Flaw> {
    let end = start.checked_add(length).filter(|end| *end <= file.size());
    Ok(start..end.ok_or_else(|| Flaw::EndsEarly(file.name()))?)
}

fn read(file: &Raw, start: u64, length: u64) -> Result<Bytes, Flaw> {
    Ok(file.read(within(file, start, length)?)?)
}

fn big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
}
