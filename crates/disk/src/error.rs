//! What can go wrong with a disk, and how long to wait before trying again.

use std::time::Duration;

use catalog::CatalogError;
use site::HoldError;
use tree::{ReadError, UpdateError, WriteError};

use crate::DiskId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum DiskError {
    #[error("disk {0} does not exist; its flock may have been removed or restored")]
    NotFound(DiskId),
    #[error("disk {0} is no longer assigned to this host")]
    Refused(DiskId),
    #[error("disk {0} has been attached again since, so it was left alone")]
    Superseded(DiskId),
    #[error("disk {0} was stopped or attached elsewhere, and cannot be used here any more")]
    Fenced(DiskId),
    #[error("the request reaches past the end of the disk")]
    OutOfRange,
    /// The text names the nodes.
    #[error("the disk is full on {0}; delete snapshots and run `gc`, or add storage nodes")]
    Full(String),
    /// Worth retrying. A guest's reads and writes wait instead of returning this.
    #[error("{0}")]
    Unavailable(String),
    /// Retrying will not help.
    #[error("{0}")]
    Damaged(String),
    /// A read has met a hole, at this offset.
    #[error("{}", ReadError::NeverArrived(*.0))]
    NeverArrived(u64),
    /// No node has a chunk. Retrying helps only once one has come back, or the chunk is mended.
    #[error("{0}")]
    Missing(ReadError),
    /// As `Missing`, but a node that is silent may have the chunk, so no write may be given up for it.
    #[error("{0}")]
    Unfound(ReadError),
    /// A fence needs a chunk whose absence is not proven. Nothing should wait for it, and no write
    /// may be given up.
    #[error("{0}")]
    Doubtful(String),
}

impl From<CatalogError> for DiskError {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Malformed { .. } => Self::Damaged(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<HoldError> for DiskError {
    fn from(error: HoldError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<ReadError> for DiskError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Malformed(_) => Self::Damaged(error.to_string()),
            ReadError::NeverArrived(offset) => Self::NeverArrived(offset),
            ReadError::Missing(_) => Self::Missing(error),
            ReadError::Unfound { .. } => Self::Unfound(error),
            ReadError::Unavailable(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<WriteError> for DiskError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Full(nodes) => Self::Full(nodes),
            WriteError::Unavailable(cause) => Self::Unavailable(cause),
        }
    }
}

impl From<UpdateError> for DiskError {
    fn from(error: UpdateError) -> Self {
        match error {
            UpdateError::Read(error) => error.into(),
            UpdateError::Write(error) => error.into(),
        }
    }
}

/// Pauses between attempts, doubling up to a second.
pub(crate) struct Backoff {
    failures: u32,
    pauses: rpc::Backoff,
}

impl Default for Backoff {
    fn default() -> Self {
        let pauses = rpc::Backoff::new(Duration::from_millis(16), Duration::from_millis(1024));
        Self { failures: 0, pauses }
    }
}

impl Backoff {
    /// Logs ever more rarely, so that a long stall does not flood the log.
    pub async fn after(&mut self, disk: &str, doing: &str, error: &DiskError) {
        self.failures += 1;
        if self.failures.is_power_of_two() {
            tracing::warn!(disk, %error, failures = self.failures, "{doing} failed; retrying");
        }
        tokio::time::sleep(self.pauses.next_pause().mul_f64(rand::random_range(0.5..1.0))).await;
    }
}
