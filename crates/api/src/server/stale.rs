//! A catalog that too few storage nodes vouch for may have been replaced by a restore, so it answers a
//! read only if that says so. Changes need no such guard, since the catalog confirms none.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use catalog::CatalogError;
use tokio::time::timeout;

use super::{Api, page};
use crate::{Code, Problem, STALE};

/// Longer than the leader waits for a storage node that is paused.
const VOUCH_TIMEOUT: Duration = Duration::from_secs(5);
/// By these an operator finds out what is wrong. Each shows the site's problems.
const OF_STATUS: [&str; 3] = ["/v1/status", "/metrics", "/v1/night"];

/// Ask before the read, so that no restore had ended when the request came.
pub async fn is_vouched_for(api: &Api) -> Result<bool, CatalogError> {
    let asked = timeout(VOUCH_TIMEOUT, api.site.catalog().is_vouched_for_now()).await;
    asked.unwrap_or(Err(CatalogError::Unavailable))
}

fn marked(mut response: Response) -> Response {
    response.headers_mut().insert(STALE, HeaderValue::from_static("true"));
    response
}

pub async fn guard(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if request.method() == Method::POST {
        return Ok(next.run(request).await);
    }
    if page::is_own(request.uri().path()) {
        // Its figures were read some time ago, and that is when this was asked.
        let response = next.run(request).await;
        return Ok(if api.overview.is_unvouched() { marked(response) } else { response });
    }
    let asked = is_vouched_for(&api).await;
    if asked == Ok(true) {
        return Ok(next.run(request).await);
    }
    if !OF_STATUS.contains(&request.uri().path()) && !request.headers().contains_key(STALE) {
        asked?;
        return Err(Code::Unavailable.because(format!(
            "too few storage nodes vouch for the catalog of site {}, so its records may be out of \
             date; start those that `status` names, or add --stale to read them as they are",
            api.name
        )));
    }
    Ok(marked(next.run(request).await))
}
