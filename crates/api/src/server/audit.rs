//! The audit log: who asked for each change, and what came of it.
//!
//! An entry is in the catalog before its request is acted on, so no failure leaves a change without
//! one.

mod entry;
mod retention;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::ControlFlow;

use axum::Extension;
use axum::body::{Body, to_bytes};
use axum::extract::{ConnectInfo, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use catalog::{Catalog, CatalogError, Record};
use jiff::Timestamp;
use serde_json::Value;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Query, Reply};
use crate::{AuditEntry, AuditLog, AuditSearch, Code, Problem, Role};

const PAGE_ENTRIES_DEFAULT: usize = 100;

/// Keyed by its time.
impl Record for AuditEntry {
    const TABLE: &'static str = "audit";
}

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(search))
}

/// Records every request that can change something or read a disk, and every backup.
pub async fn record(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    ConnectInfo(address): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let is_post = request.method() == Method::POST;
    if !is_post && request.uri().path() != "/v1/backup" {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    let (body, path) = (collect(body).await?, head.uri.path());
    let mut entry = AuditEntry {
        at: Timestamp::now(),
        credential: caller.credential.name.clone(),
        role: caller.credential.role,
        credential_project: caller.credential.project.as_ref().map(ToString::to_string),
        address: address.ip().to_canonical().to_string(),
        project: project(&caller, path),
        path: entry::path(path),
        details: entry::details(&parse(&body)),
        outcome: None,
    };
    let key = format!("{}.{:08x}", time_key(entry.at), rand::random::<u32>());
    retention::append(api.site.catalog(), &key, &entry).await?;

    let mut response = next.run(Request::from_parts(head, body.into())).await;
    let (is_ok, mut reply) = (response.status().is_success(), Bytes::new());
    if is_post || !is_ok {
        reply = collect(std::mem::take(response.body_mut())).await?;
        *response.body_mut() = reply.clone().into();
    }
    tokio::spawn(async move {
        entry.conclude(is_ok, &parse(&reply));
        tracing::info!(entry = %serde_json::json!(entry), "audit");
        if let Err(error) = finish(api.site.catalog(), &key, &entry).await {
            tracing::warn!(%error, "could not complete an entry of the audit log");
        }
    });
    Ok(response)
}

/// The body is in memory already.
async fn collect(body: Body) -> Result<Bytes, Problem> {
    to_bytes(body, usize::MAX).await.map_err(|error| Code::Failed.because(error))
}

fn parse(body: &[u8]) -> Value {
    serde_json::from_slice(body).unwrap_or_default()
}

/// A limited credential's entries stay in its own project, whichever it asked for.
fn project(caller: &Caller, path: &str) -> Option<String> {
    let is_on_flock = ["/v1/flocks/", "/v1/imports/", "/v1/exports/"];
    let is_on_flock = is_on_flock.iter().any(|start| path.starts_with(start));
    let named = caller.named_project().map(ToString::to_string);
    named.or(is_on_flock.then(|| flock::DEFAULT_PROJECT.into()))
}

fn time_key(time: Timestamp) -> String {
    format!("{:020}", time.as_nanosecond().max(0))
}

async fn finish(catalog: &Catalog, key: &str, entry: &AuditEntry) -> Result<(), CatalogError> {
    catalog.put(key, entry).await?;
    retention::trim_sometimes(catalog).await
}

/// Searches the audit log of the request's project, or with none of the whole site.
#[utoipa::path(get, path = "/v1/audit", tag = "projects", params(AuditSearch, Scope),
    responses((status = OK, description = "The latest entries that match", body = AuditLog)))]
async fn search(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(search): Query<AuditSearch>,
) -> Reply<AuditLog> {
    let (project, search) = (caller.projects(Role::Admin)?.map(|name| name.as_str()), &search);
    let limit = search.limit.map_or(PAGE_ENTRIES_DEFAULT, Into::into);
    let find = |tx: catalog::Txn| async move {
        let (mut found, mut has_more) = (VecDeque::new(), false);
        let keep = |key: String, entry: AuditEntry| {
            if search.before.as_ref().is_some_and(|before| key >= *before) {
                return ControlFlow::Break(());
            }
            if (project.is_none() || entry.project.as_deref() == project) && entry.matches(search) {
                found.push_back((key, entry));
                has_more |= found.len() > limit && found.pop_front().is_some();
            }
            ControlFlow::Continue(())
        };
        tx.scan("", keep).await?;
        let next = found.front().filter(|_| has_more).map(|(key, _)| key.clone());
        let entries = found.into_iter().map(|(_, entry)| entry).collect();
        Ok::<_, Problem>(AuditLog { entries, next })
    };
    Ok(api.site.catalog().transact(find).await?.into())
}
