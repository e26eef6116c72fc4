//! A site's replicated records: a typed, transactional key-value store on Raft.
//!
//! Other crates define their own [`Record`] types and reach them through a [`Catalog`]. Catalog and
//! storage nodes run a [`Keeper`]; they become voters, and replace dead ones, by themselves.

mod client;
mod dump;
mod epoch;
pub mod keys;
mod node;
mod parsed;
mod protocol;
pub mod reach;
mod record;
mod server;
#[cfg(feature = "testing")]
pub mod testing;

pub use client::{Catalog, Changed, Changes, Kept, Mirror, Txn, in_same_epoch, provided};
pub use dump::Dump;
pub use epoch::{
    EpochError, Fork, Known, READ_LEASE, Taken, Takeover, Vouchers, can_serve_without,
    choose_epoch, forget_epochs, keepers, partners, take_epoch,
};
pub use keys::Enrolment;
pub use node::{Fitness, Members, Node, NodeState, Role};
pub use parsed::Parsed;
pub use protocol::{CHANGE_BYTES_MAX, Priority};
pub use record::{CatalogError, Epoch, Record, Restored};
pub use server::{
    Keeper, Plan, Seen, Server, StartError, Survey, SurveyError, bootstrap, changed_flocks,
    records_in, restore,
};
