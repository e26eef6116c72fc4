//! Local clusters, the link emulator, synthetic flocks and benchmarks.

pub mod emulator;
pub mod synthetic;
