//! A site's HTTPS API, and the client that the command line uses.

pub mod backup;
mod bodies;
mod client;
mod config;
pub mod console;
mod credential;
mod problem;
mod protocol;
mod server;
pub mod wire;

pub use bodies::*;
pub use client::{Client, ClientError};
pub use collect::Report as Collected;
pub use config::{Access, Config, ConfigError, SiteConfig};
pub use credential::{Credential, Role, Token};
pub use problem::{Code, Problem};
pub use server::{Enrol, Server, openapi, routes, serve};

/// The header that says when a client first sent a change.
const ASKED: &str = "flockshift-asked";
/// The header of a read that may be answered from records that are out of date, and of one that was.
const STALE: &str = "flockshift-stale";

fn to_postcard(value: &impl serde::Serialize) -> Vec<u8> {
    let size = postcard::experimental::serialized_size(value).expect("bodies have known lengths");
    postcard::to_io(value, Vec::with_capacity(size)).expect("bodies have known lengths")
}
