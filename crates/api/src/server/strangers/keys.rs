//! Tells a client whether a key is one of this site's nodes', before it gives that machine a token.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use catalog::Catalog;
use rpc::KeyId;
use tokio::time::{Instant, sleep_until, timeout};

use crate::client::vetting::{ENROLLED, KEY_HEADER, REMOVED, STRANGER};
use crate::server::Api;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The question takes no token, so this bounds what it can cost the catalog.
const LOOKUP_SPACING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Keys {
    enrolled: parking_lot::Mutex<BTreeSet<KeyId>>,
    /// When the last lookup began, and whether the catalog then confirmed a change.
    last_lookup: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl Keys {
    /// Only a catalog that confirms changes calls a key a stranger, since any other may be one that
    /// the key's holder has replaced.
    async fn judge(&self, catalog: &Catalog, key: &KeyId) -> Option<&'static str> {
        let is_enrolled = || self.enrolled.lock().contains(key);
        if catalog.endpoint().is_revoked(key) {
            return Some(REMOVED);
        } else if is_enrolled() {
            return Some(ENROLLED);
        }
        let (asked, mut last) = (Instant::now(), self.last_lookup.lock().await);
        if !last.is_some_and(|(began, is_confirmed)| began > asked && is_confirmed) {
            sleep_until(last.map_or(asked, |(began, _)| began + LOOKUP_SPACING)).await;
            let began = Instant::now();
            *last = Some((began, false));
            let keys = catalog.transact(catalog::keys::enrolled).await.ok()?;
            *self.enrolled.lock() = keys.iter().map(|(_, key)| key).collect();
            if !is_enrolled() {
                catalog.tick().await.ok()?;
                *last = Some((began, true));
            }
        }
        Some(if is_enrolled() { ENROLLED } else { STRANGER })
    }
}

pub(in crate::server) async fn answer(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Response {
    let key =
        request.headers().get(KEY_HEADER).and_then(|it| Some(KeyId(it.to_str().ok()?.into())));
    let mut response = next.run(request).await;
    if let Some(key) = key
        && let Ok(Some(word)) =
            timeout(LOOKUP_TIMEOUT, api.strangers.keys.judge(api.site.catalog(), &key)).await
    {
        response.headers_mut().insert(KEY_HEADER, HeaderValue::from_static(word));
    }
    response
}
