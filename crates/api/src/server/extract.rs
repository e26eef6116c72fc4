//! Request parts whose refusals are a [`Problem`], and the errors of the layers below as one.

use axum::extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::Uri;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use catalog::CatalogError;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tree::{ReadError, WriteError};

use super::Api;
pub use super::body::{Json, NoOptions};
use crate::{Code, Problem};

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

/// Each `key=value` of a query but `project`, which every route takes.
pub fn own_parameters(uri: &Uri) -> impl Iterator<Item = &str> {
    let pairs = uri.query().unwrap_or_default().split('&');
    pairs.filter(|pair| !pair.is_empty() && !pair.starts_with("project="))
}

/// A route's [`own_parameters`].
pub struct Query<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Api> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self, Problem> {
        let own = Vec::from_iter(own_parameters(&parts.uri));
        let uri = format!("/?{}", own.join("&")).parse().expect("parts of a valid query");
        Ok(Self(axum::extract::Query::try_from_uri(&uri)?.0))
    }
}

pub type Reply<T> = Result<axum::Json<T>, Problem>;

pub fn reply<T>(result: Result<T, impl Into<Problem>>) -> Reply<T> {
    result.map(axum::Json).map_err(Into::into)
}

/// A postcard body. An empty item of a list takes one byte there and dozens here, so a list of such items has a
/// bound that fits its route.
pub struct Bulk<T, const BYTES_MAX: usize = { 2 << 20 }>(pub T);

impl<T: DeserializeOwned, const BYTES_MAX: usize> FromRequest<Api> for Bulk<T, BYTES_MAX> {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Api) -> Result<Self, Problem> {
        let bytes = Bytes::from_request(request, api).await?;
        at_most(BYTES_MAX, bytes.len(), "bytes on this route")?;
        postcard::from_bytes(&bytes)
            .map(Self)
            .map_err(|error| Code::Invalid.because(format!("the body is malformed: {error}")))
    }
}

pub fn postcard_reply(value: &impl Serialize) -> Result<Response, Problem> {
    Ok(crate::to_postcard(value).into_response())
}

pub fn at_most(limit: usize, count: usize, what: &str) -> Result<(), Problem> {
    if count > limit {
        return Err(Code::Invalid.because(format!("a request has at most {limit} {what}")));
    }
    Ok(())
}

macro_rules! invalid_from {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for Problem {
            fn from(rejection: $rejection) -> Self {
                Code::Invalid.because(rejection.body_text())
            }
        }
    )*};
}
invalid_from!(BytesRejection, JsonRejection, PathRejection, QueryRejection);

impl From<CatalogError> for Problem {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Unavailable | CatalogError::Unknown => Code::Unavailable,
            CatalogError::TooLarge { .. } => Code::Invalid,
            _ => Code::Failed,
        }
        .because(error)
    }
}

impl From<ReadError> for Problem {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Unavailable(_) | ReadError::Unfound { .. } => Code::Unavailable,
            ReadError::Missing(_) | ReadError::Malformed(_) | ReadError::NeverArrived(_) => {
                Code::Failed
            }
        }
        .because(error)
    }
}

impl From<WriteError> for Problem {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Unavailable(_) => Code::Unavailable,
            WriteError::Full(_) => Code::Full,
        }
        .because(error)
    }
}

impl From<flock::Error> for Problem {
    fn from(error: flock::Error) -> Self {
        match error {
            flock::Error::Invalid(_) => Code::Invalid,
            flock::Error::NotFound(_) => Code::NotFound,
            flock::Error::Conflict(_) => Code::Conflict,
            flock::Error::Full(_) => Code::Full,
            flock::Error::Unavailable(_) | flock::Error::Unreachable(_) => Code::Unavailable,
            flock::Error::Failed(_) | flock::Error::MemoryLost(_) => Code::Failed,
        }
        .because(error)
    }
}
