//! Local clusters, the link emulator, synthetic flocks and benchmarks.
