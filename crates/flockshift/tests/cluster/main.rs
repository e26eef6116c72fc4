//! Tests of the real binary against local clusters.

mod api_access;
mod api_night;
mod cli_commands;
mod cut;
mod damage;
mod disk_durability;
mod flock_commands;
mod flock_support;
mod full_disk;
mod guest_move;
mod import_downloads;
mod import_failures;
mod import_images;
mod import_leftovers;
mod job_commands;
mod link_bytes;
mod move_bounds;
mod move_commands;
mod move_faults;
mod move_kernels;
mod nbd_tools;
mod node_folders;
mod release_fixture;
mod safe_defaults;
mod stranded;
mod user;
