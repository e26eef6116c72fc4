//! What the catalog stores about flocks and jobs. Records are JSON, and grow by defaulted fields.

mod fitness;
mod flock;
mod job;
mod label;
mod manner;
mod owed;
mod schedule;
mod stamp;
#[cfg(test)]
mod tests;
mod transfer;

pub use fitness::*;
pub use flock::*;
pub use job::*;
pub use label::*;
pub use manner::*;
pub use owed::*;
pub use schedule::*;
pub use stamp::*;
pub use transfer::*;

/// An id that no other site or process will draw.
pub fn random_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}
