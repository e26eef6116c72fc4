//! Errors, sorted by what the caller can do next. Each text names its cause and the next step.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Error {
    /// The request can never work as written.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    /// The flock's state forbids it for now.
    #[error("{0}")]
    Conflict(String),
    /// The site has no room.
    #[error("{0}")]
    Full(String),
    /// A node or the link did not answer. Repeat the request with the same request id.
    #[error("{0}")]
    Unavailable(String),
    /// It was tried and did not work.
    #[error("{0}")]
    Failed(String),
}

impl Error {
    pub fn http_status(&self) -> u16 {
        match self {
            Self::Invalid(_) => 400,
            Self::NotFound(_) => 404,
            Self::Conflict(_) => 409,
            Self::Failed(_) => 422,
            Self::Unavailable(_) => 503,
            Self::Full(_) => 507,
        }
    }
}

pub type Result<T, E = Error> = std::result::Result<T, E>;
