//! The rule that keeps an old catalog from confirming anything beside a restored one.
//!
//! Each node promises, on its disk, to vouch for no epoch below the highest that it has heard of. A
//! leader logs a commit only after enough storage nodes have vouched for its epoch since the request
//! came. A restore first takes a higher epoch from so many that the rest are not enough.

pub(crate) mod fork;
#[cfg(test)]
mod fork_model;
pub mod keepers;
pub(crate) mod lease;
#[cfg(test)]
mod lease_model;
#[cfg(test)]
mod model;
pub mod partners;
mod pledge;
mod recall;
pub(crate) mod roster;
pub(crate) mod rounds;
mod takeover;
pub(crate) mod witness;

pub use fork::{Fork, choose_epoch};
pub use pledge::forget_epochs;
pub use recall::READ_LEASE;
pub use roster::Vouchers;
pub use takeover::{EpochError, Known, Taken, Takeover, can_serve_without, take_epoch};
