//! The body of every failed request.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the caller should do about a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed or past a limit.
    Invalid,
    /// The token is missing, unknown or expired.
    Unauthorized,
    /// The credential does not allow this.
    Forbidden,
    NotFound,
    /// The present state does not allow this.
    Conflict,
    /// A joining node's key was revoked, so it must join with a new one.
    KeyRevoked,
    /// The site has no space left.
    Full,
    /// Repeat the request with the same request id, at any node.
    Unavailable,
    /// The work was tried and failed.
    #[serde(other)]
    Failed,
}

/// A failure, with its cause and the next step in `error`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{error}")]
pub struct Problem {
    pub code: Code,
    pub error: String,
}

impl Code {
    pub fn because(self, error: impl ToString) -> Problem {
        Problem { code: self, error: error.to_string() }
    }

    fn status(self) -> StatusCode {
        match self {
            Self::Invalid => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Conflict | Self::KeyRevoked => StatusCode::CONFLICT,
            Self::Full => StatusCode::INSUFFICIENT_STORAGE,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::Failed => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let challenge =
            [(WWW_AUTHENTICATE, r#"Basic realm="Flockshift: the password is a token""#)];
        let challenge = (self.code == Code::Unauthorized).then_some(challenge);
        (self.code.status(), challenge, Json(self)).into_response()
    }
}
