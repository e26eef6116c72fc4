//! What the catalog stores about flocks and jobs. Records are JSON, and grow by defaulted fields.

mod flock;
mod job;
mod label;
mod manner;
mod schedule;
#[cfg(test)]
mod tests;
mod transfer;

pub use flock::*;
pub use job::*;
pub use label::*;
pub use manner::*;
pub use schedule::*;
pub use transfer::*;

/// An id that no other site or process will draw.
pub fn random_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}
