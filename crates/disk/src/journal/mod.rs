//! A disk's writes, replicated on storage nodes until they are folded into its root.
//!
//! The journal is a chain of segments, listed in the disk's record. Each lives on up to three
//! nodes, and an entry is acknowledged only once all of them have it. When one fails or lags, the
//! writer does not wait for it: it continues in a new segment on other nodes.

mod chain;
mod copies;
mod file;
mod flush_log;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod header;
mod janitor;
mod laggards;
#[cfg(test)]
mod model;
mod nodes;
mod older_log;
mod parts;
mod recover;
mod replay;
#[cfg(test)]
mod restore_model;
mod ring;
mod room;
mod service;
mod spread;
mod summary;
#[cfg(test)]
mod tests;
mod wire;
mod witness;
mod writer;

pub(crate) use chain::{Chain, Segment};
pub(crate) use copies::Unreadable;
pub use copies::{health, keep_for_backup, ok_to_forget, ok_to_stop};
pub(crate) use nodes::Nodes;
pub(crate) use recover::{Remains, recover, remains};
pub use service::{Service, serve};
pub(crate) use writer::{Durability, Writer};
