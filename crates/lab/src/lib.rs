//! Local clusters, the link emulator, synthetic flocks and benchmarks.

mod bench;
pub mod client;
pub mod dev;
pub mod emulator;
pub mod harness;
mod synth;
pub mod synthetic;
pub mod wait;
pub mod workload;

pub use catalog::Role;

/// The commands that this crate adds to the binary.
pub mod cli {
    pub use crate::bench::{Bench, Demo};
    pub use crate::dev::cli::Dev;
    pub use crate::synth::Synth;
}
