//! Tests of the real binary against local clusters.

mod flock_commands;
mod flock_support;
mod job_commands;
mod move_commands;
mod move_faults;
