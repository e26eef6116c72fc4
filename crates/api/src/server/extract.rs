//! Request parts whose refusals are a [`Problem`], and the errors of the layers below as one.

use std::time::Duration;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use catalog::CatalogError;
use futures::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use tree::{ReadError, WriteError};

use super::Api;
use crate::{Code, Problem};

/// Room for the most spans in a request, even if nothing in them compresses.
pub const BODY_BYTES_MAX: usize = 20 << 20;
/// A sender that stalls for this long gives up its turn.
const BODY_IDLE_MAX: Duration = Duration::from_secs(30);

#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(Problem))]
pub struct Json<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

/// A route's own parameters: all but `project`, which every route takes.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Api> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self, Problem> {
        let pairs = parts.uri.query().unwrap_or_default().split('&');
        let own = Vec::from_iter(pairs.filter(|pair| !pair.starts_with("project=")));
        let uri = format!("/?{}", own.join("&")).parse().expect("parts of a valid query");
        Ok(Self(axum::extract::Query::try_from_uri(&uri)?.0))
    }
}

pub type Reply<T> = Result<axum::Json<T>, Problem>;

pub fn reply<T>(result: Result<T, impl Into<Problem>>) -> Reply<T> {
    result.map(axum::Json).map_err(Into::into)
}

/// A postcard body. Only so many are in memory at once, and the others wait unread.
pub struct Bulk<T>(pub T, pub OwnedSemaphorePermit);

impl<T: DeserializeOwned> FromRequest<Api> for Bulk<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, api: &Api) -> Result<Self, Problem> {
        let declared = axum::body::HttpBody::size_hint(request.body()).lower() as usize;
        let too_large = || Code::Invalid.because("the request is over 20 MiB; send less at a time");
        if declared > BODY_BYTES_MAX {
            return Err(too_large());
        }
        let turn = api.bulk_turns.clone().acquire_owned().await.expect("it is never closed");
        let broken =
            || Code::Unavailable.because("the request did not arrive whole; send it again");
        let mut frames = request.into_body().into_data_stream();
        let mut body = Vec::with_capacity(declared);
        while let Some(frame) =
            tokio::time::timeout(BODY_IDLE_MAX, frames.next()).await.map_err(|_| broken())?
        {
            body.extend_from_slice(&frame.map_err(|_| broken())?);
            if body.len() > BODY_BYTES_MAX {
                return Err(too_large());
            }
        }
        let value = postcard::from_bytes(&body)
            .map_err(|error| Code::Invalid.because(format!("the body is malformed: {error}")))?;
        Ok(Self(value, turn))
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
invalid_from!(JsonRejection, PathRejection, QueryRejection);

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
            ReadError::Unavailable(_) => Code::Unavailable,
            ReadError::Missing(_) | ReadError::Malformed(_) => Code::Failed,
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
            flock::Error::Unavailable(_) => Code::Unavailable,
            flock::Error::Failed(_) => Code::Failed,
        }
        .because(error)
    }
}
