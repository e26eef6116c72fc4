//! One cut across many hosts.
//!
//! Every host first holds back new writes and notes where its disks stand. Only when all have done
//! so is any released, so there is an instant at which every disk stood still: a write that began
//! after another had finished cannot be in the cut without it. A host that waits too long releases
//! by itself, and that voids the cut. So timeouts decide how long guests may pause, and never
//! whether a cut is right.
//!
//! `machine` makes the decisions, and `driver` carries them over the network. `bundle` does that for
//! many flocks at once.

mod bundle;
#[cfg(test)]
mod bundle_simulation;
mod driver;
mod machine;
#[cfg(test)]
mod model;
#[cfg(test)]
mod simulation;

pub use bundle::cut_each;
pub use driver::{Writers, coordinate, participate};
