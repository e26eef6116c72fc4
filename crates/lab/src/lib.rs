//! Local clusters, the link emulator, synthetic flocks and benchmarks.

pub mod client;
pub mod dev;
pub mod emulator;
pub mod harness;
pub mod synthetic;
pub mod wait;

pub use catalog::Role;

/// The commands that this crate adds to the binary.
pub mod cli {
    pub use crate::dev::cli::Dev;
}
