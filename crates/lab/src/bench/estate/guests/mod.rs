//! The estate's guests, which run in processes of their own, beside the hosts that serve their disks.

mod disk;
mod guest;
mod ledger;
mod process;
mod readings;
mod wire;

pub use disk::{BASES, DISK_BYTES, Load, WRITE_BYTES, base_image};
pub use ledger::{Ledger, Lost, unix_s};
pub use process::Guests;
pub use readings::{Latencies, Readings};
pub use wire::{Booted, Crew, Failure};
