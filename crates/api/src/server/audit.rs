//! The audit log: who asked for each change, and what came of it.
//!
//! An entry is in the catalog before its request is acted on, so no failure leaves a change without
//! one. It keeps only those words of a request that are listed here, and so never a secret.

use std::collections::{HashMap, VecDeque};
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

const ENTRIES_MAX: usize = 50_000;
/// One entry in about this many is followed by a trim, whichever node writes it.
const TRIM_ODDS: u32 = 500;
const PAGE_ENTRIES_DEFAULT: usize = 100;
/// Of an entry's path, and of its details.
const TEXT_BYTES_MAX: usize = 320;
/// The only text that is kept of a request or its reply. Numbers and flags are kept too.
const NAMES: [&str; 15] = [
    "action",
    "addition",
    "as",
    "bridge",
    "change",
    "disk",
    "mac_prefix",
    "name",
    "project",
    "role",
    "snapshot",
    "to",
    "vm",
    "vms",
    "when",
];
const REPLY_NAMES: [&str; 4] = ["code", "flock", "job", "snapshot"];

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
        credential_project: caller.credential.project.as_ref().map(ToString::to_string),
        address: address.ip().to_canonical().to_string(),
        project: project(&caller, path),
        path: clipped(path),
        details: clipped(&words(&parse(&body)).join(" ")),
        outcome: None,
    };
    let key = format!("{}.{:08x}", time_key(entry.at), rand::random::<u32>());
    api.site.catalog().put(&key, &entry).await?;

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

/// The safe part of a request, as `key=value`. What describes VMs is left out whole.
fn words(request: &Value) -> Vec<String> {
    let mut all = Vec::new();
    for (key, value) in request.as_object().into_iter().flatten() {
        let is_name = NAMES.contains(&key.as_str());
        match value {
            Value::Object(_) if key == "quota" => {
                let lifted = value.as_object().into_iter().flatten().filter(|(_, to)| to.is_null());
                all.extend(
                    words(value).into_iter().chain(lifted.map(|(key, _)| format!("{key}=none"))),
                );
            }
            Value::Object(_) if key != "description" => {
                all.push(key.clone());
                all.extend(words(value));
            }
            Value::Array(items) if is_name => {
                all.extend(
                    items.iter().filter_map(|item| Some(format!("{key}={}", item.as_str()?))),
                );
            }
            Value::String(text) if is_name => all.push(format!("{key}={text}")),
            Value::Number(number) => all.push(format!("{key}={number}")),
            Value::Bool(true) => all.push(key.clone()),
            _ => {}
        }
    }
    all
}

/// Short, and safe to print on an admin's terminal.
fn clipped(text: &str) -> String {
    let plain = |char: char| if char.is_ascii_graphic() || char == ' ' { char } else { '?' };
    text.chars().take(TEXT_BYTES_MAX).map(plain).collect()
}

fn time_key(time: Timestamp) -> String {
    format!("{:020}", time.as_nanosecond().max(0))
}

impl AuditEntry {
    /// An error's text is not kept, since it may quote the request.
    fn conclude(&mut self, is_ok: bool, reply: &Value) {
        let [code, made @ ..] = REPLY_NAMES.map(|key| Some((key, reply[key].as_str()?)));
        let failure = code.map_or("failed", |(_, code)| code);
        self.outcome = Some(if is_ok { "ok" } else { failure }.into());
        for (key, name) in made.into_iter().flatten() {
            let word = format!("{key}={name}");
            if self.path.split('/').all(|part| part != name) && !self.details.contains(&word) {
                self.details = clipped(format!("{} {word}", self.details).trim_start());
            }
        }
    }

    fn matches(&self, search: &AuditSearch) -> bool {
        let outcome = self.outcome.as_deref().unwrap_or("unknown");
        let texts = [&self.credential, &self.address, &self.path, &self.details, outcome];
        let mut wanted = search.text.iter().flat_map(|text| text.split_whitespace());
        wanted.all(|word| texts.iter().any(|text| text.contains(word)))
            && search.credential.as_ref().is_none_or(|name| *name == self.credential)
            && search.since.is_none_or(|since| self.at >= since)
    }
}

async fn finish(catalog: &Catalog, key: &str, entry: &AuditEntry) -> Result<(), CatalogError> {
    catalog.put(key, entry).await?;
    if rand::random_ratio(1, TRIM_ODDS) { trim(catalog).await } else { Ok(()) }
}

async fn trim(catalog: &Catalog) -> Result<(), CatalogError> {
    let trim = |tx: catalog::Txn| async move {
        let mut keys = HashMap::<_, Vec<String>>::new();
        let sort = |key, entry: AuditEntry| {
            keys.entry(entry.credential_project).or_default().push(key);
            ControlFlow::Continue(())
        };
        tx.scan("", sort).await?;
        let surplus = surplus(keys.into_values().collect(), ENTRIES_MAX);
        surplus.iter().for_each(|key| tx.delete::<AuditEntry>(key));
        Ok(())
    };
    catalog.transact(trim).await
}

/// The oldest of those who have the most, so that a customer who floods the log drops only its own.
fn surplus<T>(mut authors: Vec<Vec<T>>, mut room: usize) -> Vec<T> {
    authors.sort_by_key(Vec::len);
    let shares = (1..=authors.len()).rev().zip(authors);
    let dropped = shares.flat_map(|(authors_left, mut oldest_first)| {
        let kept = oldest_first.len().min(room / authors_left);
        room -= kept;
        oldest_first.truncate(oldest_first.len() - kept);
        oldest_first
    });
    dropped.collect()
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_flood_drops_only_its_own_oldest_entries() {
        let authors = || vec![Vec::from_iter(0..100), vec![200, 201], Vec::from_iter(300..310)];
        assert_eq!(surplus(authors(), 112), [0; 0]);
        assert_eq!(surplus(authors(), 30), Vec::from_iter(0..82));
        assert_eq!(surplus(authors(), 12), Vec::from_iter((300..305).chain(0..95)));
    }

    #[test]
    fn only_names_numbers_and_flags_are_kept() {
        let request = json!({
            "name": "ops\u{1b}[2J", "token": "secret", "request_id": "secret", "force": true,
            "live": false, "description": { "name": "secret" }, "receipts": [{ "name": "secret" }],
            "change": { "set_vm": { "vm": "db", "cpus": 4, "cmdline": "secret" } },
            "quota": { "jobs": null },
        });
        let mut kept = Vec::from_iter(words(&request).iter().map(|word| clipped(word)));
        kept.sort();
        let expected =
            ["change", "cpus=4", "force", "jobs=none", "name=ops?[2J", "set_vm", "vm=db"];
        assert_eq!(kept, expected);
    }
}
