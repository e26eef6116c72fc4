//! The audit log: who asked for each change, and what came of it.
//!
//! An entry is in the catalog before its request is acted on, so no failure leaves a change without
//! one.

mod entry;
pub mod plans;
mod retention;
pub mod writer;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::ControlFlow;

use axum::Extension;
use axum::body::{Body, to_bytes};
use axum::extract::{ConnectInfo, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use catalog::Record;
use flock::{PartnerDeletion, PlanIntake, Restart};
use format::Name;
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

/// Marks the reply to a request that came as far as [`record`].
#[derive(Clone)]
struct Seen;

/// Every request that can change something or read a disk, and every backup.
fn is_audited(request: &Request) -> bool {
    request.method() == Method::POST || request.uri().path() == "/v1/backup"
}

/// Records a request that is refused before it comes to [`record`], so with its body unread.
pub async fn record_refusal(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    ConnectInfo(address): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (is_audited, uri) = (is_audited(&request), request.uri().clone());
    let mut response = next.run(request).await;
    if is_audited
        && response.extensions().get::<Seen>().is_none()
        && response.status().is_client_error()
    {
        let mut entry = begin(&api, &caller, address, uri.path(), Value::Null).await?;
        entry.conclude(false, &read(&mut response).await?);
        retention::append(&api, &new_key(&entry), &entry).await?;
        log(&entry);
    }
    Ok(response)
}

/// Records a request whose body has arrived, and then lets it act.
pub async fn record(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    ConnectInfo(address): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    if !is_audited(&request) {
        return next.run(request).await;
    }
    (Extension(Seen), record_and_run(api, &caller, address, request, next).await).into_response()
}

async fn record_and_run(
    api: Api,
    caller: &Caller,
    address: SocketAddr,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let is_post = request.method() == Method::POST;
    let (head, body) = request.into_parts();
    let body = collect(body).await?;
    // The route refuses a body that is too much to parse.
    let (sent, turn) = api.parsing.run(Some(caller), body.clone(), parse).await.ok().unzip();
    let entry = begin(&api, caller, address, head.uri.path(), sent.unwrap_or_default()).await?;
    drop(turn);
    let key = new_key(&entry);
    retention::append(&api, &key, &entry).await?;
    let mut entry = Logged(entry);

    let acting = next.run(Request::from_parts(head, body.into()));
    let mut response = plans::ENTRY.scope(entry.0.clone(), acting).await;
    let is_ok = response.status().is_success();
    let reply = if is_post || !is_ok { read(&mut response).await? } else { Value::Null };
    entry.0.conclude(is_ok, &reply);
    let concluded = entry.0.clone();
    tokio::spawn(async move {
        if let Err(error) = api.audit.put(&key, &concluded).await {
            tracing::warn!(%error, "could not complete an entry of the audit log");
        }
    });
    Ok(response)
}

/// Goes to the node's log when its request ends, also if that is by a hang-up.
struct Logged(AuditEntry);

impl Drop for Logged {
    fn drop(&mut self) {
        log(&self.0);
    }
}

fn log(entry: &AuditEntry) {
    tracing::info!(entry = %serde_json::json!(entry), "audit");
}

/// The body is in memory already.
async fn collect(body: Body) -> Result<Bytes, Problem> {
    to_bytes(body, usize::MAX).await.map_err(|error| Code::Failed.because(error))
}

fn parse(body: &[u8]) -> Value {
    serde_json::from_slice(body).unwrap_or_default()
}

/// Leaves the reply as it was.
async fn read(response: &mut Response) -> Result<Value, Problem> {
    let reply = collect(std::mem::take(response.body_mut())).await?;
    *response.body_mut() = reply.clone().into();
    Ok(parse(&reply))
}

async fn begin(
    api: &Api,
    caller: &Caller,
    address: SocketAddr,
    path: &str,
    mut request: Value,
) -> Result<AuditEntry, Problem> {
    let path = entry::path(path);
    let project = project(api, caller, &path, &request).await?;
    // The entry is for that project's admin to read, and the plan leaves these out.
    if let (Some(own), false) = (&project, caller.is_limited())
        && let Some(Value::Array(steps)) = request.get_mut("steps")
    {
        steps.retain(|step| {
            let path = step["flock"].as_str().and_then(|flock| flock.split_once('/'));
            path.is_none_or(|(whose, _)| whose == own)
        });
    }
    Ok(AuditEntry {
        at: Timestamp::now(),
        credential: caller.credential.name.clone(),
        role: caller.credential.role,
        credential_project: caller.credential.project.as_ref().map(ToString::to_string),
        address: address.ip().to_canonical().to_string(),
        project,
        path,
        details: entry::details(&request),
        outcome: None,
    })
}

/// The project that the route acts on. The routes of the site itself ignore the one that a request
/// names. A limited credential's entries stay in its own project, whatever it asked for.
async fn project(
    api: &Api,
    caller: &Caller,
    path: &str,
    request: &Value,
) -> Result<Option<String>, Problem> {
    let named = caller.named_project().map(ToString::to_string);
    if caller.is_limited() {
        return Ok(named);
    }
    let valid = |name: &str| Name::new(name).ok().map(|name| name.to_string());
    Ok(match Vec::from_iter(path.split('/'))[..] {
        ["", "v1", "flocks" | "imports" | "exports" | "templates", ..] => {
            named.or_else(|| Some(flock::DEFAULT_PROJECT.into()))
        }
        ["", "v1", "site", "settings"] => None,
        ["", "v1", "credentials" | "plans" | "site", ..] => named,
        ["", "v1", "projects", name] => valid(name),
        ["", "v1", "networks", _] => {
            let whose = |change| request["change"][change]["project"].as_str();
            whose("grant").or(whose("revoke")).and_then(valid)
        }
        ["", "v1", "jobs", id, ..] => match api.flocks.job(None, id).await {
            Ok(job) => job.plan.map_or(Some(job.project), |plan| plan.project),
            Err(error @ flock::Error::Unavailable(_)) => return Err(error.into()),
            Err(_) => None,
        },
        _ => None,
    })
}

fn new_key(entry: &AuditEntry) -> String {
    format!("{}.{:08x}", time_key(entry.at), rand::random::<u32>())
}

fn time_key(time: Timestamp) -> String {
    format!("{:020}", time.as_nanosecond().max(0))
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
    // For the outcome of a request that has just been answered.
    tokio::time::sleep(2 * writer::LINGER).await;
    let limit = search.limit.map_or(PAGE_ENTRIES_DEFAULT, Into::into);
    let find = |tx: catalog::Txn| async move {
        let (mut found, mut has_more) = (BTreeMap::new(), false);
        let is_wanted = |entry: &AuditEntry| {
            (project.is_none() || entry.project.as_deref() == project) && entry.matches(search)
        };
        let mut keep = |key: String, entry: AuditEntry| {
            if search.before.as_ref().is_some_and(|before| key >= *before) {
                return ControlFlow::Break(());
            }
            if is_wanted(&entry) {
                found.insert(key, entry);
                has_more |= found.len() > limit && found.pop_first().is_some();
            }
            ControlFlow::Continue(())
        };
        tx.scan("", &mut keep).await?;
        // These are not in order of time.
        let dated = |at, key: String| {
            format!("{}.{}", time_key(at), &blake3::hash(key.as_bytes()).to_hex()[..8])
        };
        tx.scan("", |key, deletion: PartnerDeletion| {
            _ = keep(dated(deletion.at, key), deletion.into());
            ControlFlow::Continue(())
        })
        .await?;
        tx.scan("", |key, restart: Restart| {
            _ = keep(dated(restart.at, key), restart.into());
            ControlFlow::Continue(())
        })
        .await?;
        tx.scan("", |key, intake: PlanIntake| {
            let key = dated(intake.at, key);
            for (place, entry) in plans::entries(&intake).enumerate() {
                _ = keep(format!("{key}.{place:06}"), entry);
            }
            ControlFlow::Continue(())
        })
        .await?;
        let next = found.first_key_value().filter(|_| has_more).map(|(key, _)| key.clone());
        let entries = found.into_values().collect();
        Ok::<_, Problem>(AuditLog { entries, next })
    };
    Ok(api.site.catalog().transact(find).await?.into())
}
