//! A catalog that too few storage nodes vouch for may have been replaced by a restore, so it answers a
//! read only if that says so. Changes need no such guard, since the catalog confirms none.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use catalog::CatalogError;
use tokio::time::timeout;

use super::Api;
use crate::{Code, Problem, STALE};

/// Longer than the leader waits for a storage node that is paused.
const VOUCH_TIMEOUT: Duration = Duration::from_secs(5);
/// By these an operator finds out what is wrong. Each shows the site's problems.
const OF_STATUS: [&str; 4] = ["/v1/status", "/metrics", "/", "/v1/night"];

pub async fn guard(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if request.method() == Method::POST {
        return Ok(next.run(request).await);
    }
    // Before the read, so that no restore had ended when the request came.
    let asked = timeout(VOUCH_TIMEOUT, api.site.catalog().is_vouched_for_now()).await;
    if asked == Ok(Ok(true)) {
        return Ok(next.run(request).await);
    }
    if !OF_STATUS.contains(&request.uri().path()) && !request.headers().contains_key(STALE) {
        asked.unwrap_or(Err(CatalogError::Unavailable))?;
        return Err(Code::Unavailable.because(format!(
            "too few storage nodes vouch for the catalog of site {}, so its records may be out of \
             date; start those that `status` names, or add --stale to read them as they are",
            api.name
        )));
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(STALE, HeaderValue::from_static("true"));
    Ok(response)
}
