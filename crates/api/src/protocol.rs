//! Keeps the command line and a site apart unless they speak the same protocol.
//!
//! Each names its version in a header. Other programs need send none, since the routes that the
//! manual describes keep their meaning.

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use rpc::{OtherProtocol, PROTOCOL};

use crate::Code;

pub const HEADER: &str = "flockshift-protocol";
/// The last version whose sites send no header.
const LAST_UNNAMED: u16 = 7;

fn named_in(headers: &HeaderMap) -> Option<u16> {
    headers.get(HEADER)?.to_str().ok()?.parse().ok()
}

/// Checks the headers of a site's reply.
pub fn require_of_site(headers: &HeaderMap) -> Result<(), OtherProtocol> {
    match named_in(headers).unwrap_or(LAST_UNNAMED) {
        PROTOCOL => Ok(()),
        other => Err(OtherProtocol(other)),
    }
}

pub async fn require_of_client(request: Request, next: Next) -> Response {
    let mut response = match named_in(request.headers()) {
        None | Some(PROTOCOL) => next.run(request).await,
        Some(other) => {
            let text = format!("the site refused the client: {}", OtherProtocol(other));
            Code::Invalid.because(text).into_response()
        }
    };
    response.headers_mut().insert(HEADER, PROTOCOL.into());
    response
}
