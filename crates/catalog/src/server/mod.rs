//! A node with the catalog role.
#![allow(unused, clippy::todo)]

use std::path::{Path, PathBuf};

use rpc::{Endpoint, Peer, Router};
use tokio_util::sync::CancellationToken;

use crate::Dump;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0} already holds a catalog; move it away first if you mean to replace it")]
    Exists(PathBuf),
}

/// A running catalog node. Dropping this does not stop it.
pub struct Server;

impl Server {
    /// Returns once the node has stopped and closed its files.
    pub async fn stopped(self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Creates a new site's catalog in `data_dir`, with `first` as its only voter.
pub fn bootstrap(data_dir: &Path, first: Peer, records: Dump) -> Result<(), StartError> {
    todo!()
}

/// Creates a catalog in `data_dir` from a backup, with `first` as its only voter. `adjust` gets
/// the records and a number above every counter that the lost catalog gave out.
pub fn restore(
    data_dir: &Path,
    first: Peer,
    backup: Dump,
    adjust: impl FnOnce(&mut Dump, u64) -> Result<(), crate::CatalogError>,
) -> Result<(), StartError> {
    todo!()
}

/// Runs the catalog role on whatever `data_dir` holds, even nothing. Never creates a catalog.
pub async fn start(
    data_dir: &Path,
    me: Peer,
    seeds: Vec<Peer>,
    endpoint: Endpoint,
    router: &Router,
    stop: CancellationToken,
) -> Result<Server, StartError> {
    todo!()
}
#[derive(Default)]
pub struct Options {
    pub reserve_bytes: u64,
    pub replace_after: std::time::Duration,
    pub other: u8,
}
pub async fn start_with(
    options: Options,
    data_dir: &Path,
    me: Peer,
    seeds: Vec<Peer>,
    endpoint: Endpoint,
    router: &Router,
    stop: CancellationToken,
) -> Result<Server, StartError> {
    todo!()
}
