use std::io;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// Nothing was stored. Reads, raises, deletions and collection still work.
    #[error("the disk is full; delete snapshots and run `flockshift gc`, or add storage nodes")]
    Full,
    /// The disk or the index misbehaved. Use another copy.
    #[error("the chunk store failed: {0}; check this node's disk, then restart the node")]
    Failed(String),
    /// The request itself is wrong, and repeating it will not help.
    #[error("the chunk store refused: {0}")]
    Refused(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Failed(error.to_string()),
        }
    }
}
