use std::fmt::Display;
use std::io;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The user has to change the flock file, an image or the destination.
    #[error("{0}")]
    Invalid(String),
    #[error("cannot read {0}: {1}; check that it exists and can be read, then try again")]
    Read(String, io::Error),
    #[error("cannot write {0}: {1}; check the folder's space and permissions, then try again")]
    Write(String, io::Error),
    #[error("the site sent damaged data ({0}); run `flockshift verify` on the snapshot")]
    Damaged(String),
    #[error("VM {0}, at its source: {1}")]
    Guest(String, io::Error),
    #[error("interrupted; run the same command to go on")]
    Interrupted,
    #[error(transparent)]
    Site(#[from] api::ClientError),
}

impl Error {
    pub(crate) fn reading(what: impl Display) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Read(what.to_string(), error)
    }

    pub(crate) fn writing(what: impl Display) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Write(what.to_string(), error)
    }
}
