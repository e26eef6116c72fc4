//! Guests that run under QEMU and outlive the agent.

pub mod cell;
mod command;
mod features;
mod flash;
mod foreign_disk;
mod guest;
mod guest_agent;
mod hooked;
mod hotplug;
pub mod keyboard;
mod kill;
mod kvm;
mod latch;
pub mod lost;
mod migration;
mod outflow;
mod port_filter;
mod qmp;
pub mod storage;
pub mod stutter;
mod tap;
#[cfg(test)]
mod tests;

pub use command::Machine;
pub use foreign_disk::{last_foreign_disk, note_foreign_disk};
pub use guest::{Guest, Phase, Wish};
pub use guest_agent::GuestAgent;
pub use hooked::note_origin;
pub use kill::{clear_away, has_ended, kill, own_process};
pub use kvm::kvm_works;
pub use migration::Hardware;
pub use outflow::Outflow;
pub use qmp::Qmp;
pub use tap::{filter_ports, open_tap};

pub fn is_nobody_there(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{ConnectionRefused, NotFound};
    matches!(error.kind(), NotFound | ConnectionRefused)
}
