//! Routes that hand out and take back credentials.

use axum::Extension;
use axum::extract::State;
use catalog::{CatalogError, Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope, require_working};
use super::extract::{Json, Path, Query, Reply, reply};
use super::once::once;
use super::paging::{Listed, Listing};
use crate::{
    Code, Credential, CredentialList, CredentialRequest, Empty, NewCredential, Once, Problem, Role,
    Token,
};

const PER_PROJECT_MAX: usize = 1000;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(whoami))
        .routes(routes!(list_credentials, create_credential))
        .routes(routes!(revoke_credential))
}

/// Describes the caller's own credential.
#[utoipa::path(get, path = "/v1/whoami", tag = "credentials",
    responses((status = OK, body = Credential)))]
async fn whoami(Extension(caller): Extension<Caller>) -> Reply<Credential> {
    Ok(caller.credential.into())
}

/// Lists the credentials that work.
#[utoipa::path(get, path = "/v1/credentials", tag = "credentials", params(Listing, Scope),
    responses((status = OK, body = CredentialList)))]
async fn list_credentials(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(listing): Query<Listing>,
) -> Reply<CredentialList> {
    let project = caller.projects(Role::Admin)?;
    let all = api.site.catalog().list::<Credential>("").await?.into_iter().map(|(_, one)| one);
    let working: Vec<_> = all
        .filter(|one| one.works_at(Timestamp::now()))
        .filter(|one| project.is_none() || one.project.as_ref() == project)
        .collect();
    let (credentials, next) = listing.page(working, |one| {
        let key = format!("{},{}", one.project.as_deref().unwrap_or_default(), one.name);
        Listed { key, name: &one.name, state: one.role }
    })?;
    Ok(CredentialList { credentials, next }.into())
}

/// Creates a credential.
#[utoipa::path(post, path = "/v1/credentials", tag = "credentials", params(Scope),
    request_body = CredentialRequest, responses((status = OK, body = NewCredential)))]
async fn create_credential(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<CredentialRequest>,
) -> Reply<NewCredential> {
    let project = caller.projects(Role::Admin)?.cloned();
    if request.role == Role::Join && project.is_some() {
        return Err(Code::Forbidden.because("nodes belong to no project; ask a site admin"));
    }
    if let Some(token) = &request.token
        && !(Token::BYTES.contains(&token.len())
            && token.bytes().all(|byte| byte.is_ascii_graphic()))
    {
        return Err(Code::Invalid.because("a token is 32 to 256 ASCII characters with no spaces"));
    }
    let now = Timestamp::now();
    let asked = request.valid_for_s.map(|seconds| now + SignedDuration::from_secs(seconds.into()));
    // Otherwise an admin whose credential expires could give itself one that does not.
    let expires = asked.into_iter().chain(caller.credential.expires).min();
    let name = request.name.to_string();
    let new = &Credential { name, role: request.role, project, expires, revoked: false };
    let (caller, request) = (&caller, &request);
    let create = |tx: Txn, is_repeat: bool| async move {
        let all = tx.list::<Credential>("").await?;
        let own = all.iter().find(|(key, _)| *key == caller.token.key);
        own.map_or(Ok(()), |(_, own)| require_working(own))?;
        let Token { secret, key } = &match &request.token {
            Some(chosen) => Token::from_secret(chosen.clone()),
            None => make_token(&tx, &caller.token, request.request_id.as_deref()).await?,
        };
        let token = request.token.is_none().then(|| secret.clone());
        let conflict = |why: String| Err(Code::Conflict.because(why));
        if let Some((_, old)) = all.iter().find(|(other, _)| other == key) {
            let lasts_as_asked = match tx.get::<Lifetime>(key).await? {
                Some(Lifetime { seconds }) => seconds == request.valid_for_s,
                None => {
                    old.expires.is_some() == new.expires.is_some() && old.expires <= new.expires
                }
            };
            if (&old.name, old.role, &old.project) == (&new.name, new.role, &new.project)
                && lasts_as_asked
                && (is_repeat || old.works_at(now))
            {
                return Ok(NewCredential { credential: old.clone(), token });
            }
            return conflict("that token or request id has been used; choose another".into());
        }
        let working = all.iter().filter(|(_, one)| one.project == new.project && one.works_at(now));
        if working.clone().any(|(_, one)| one.name == new.name) {
            return conflict(format!("a credential named {} exists; revoke it first", new.name));
        }
        if working.count() >= PER_PROJECT_MAX {
            return conflict(format!("there are {PER_PROJECT_MAX} credentials; revoke some"));
        }
        tx.put(key, new);
        tx.put(key, &Lifetime { seconds: request.valid_for_s });
        Ok::<_, Problem>(NewCredential { credential: new.clone(), token })
    };
    let CredentialRequest { name, role, valid_for_s, token, request_id } = request;
    let what = ("create", &caller.token.key, &new.project, name, role, valid_for_s, token);
    let create = |is_repeat| api.site.catalog().transact(move |tx| create(tx, is_repeat));
    let mut made = None;
    let first = async { create(false).await.map(|first| made = Some(first)) };
    once(&api, request_id.as_deref(), what, first).await.map(drop)?;
    match made {
        Some(made) => Ok(made.into()),
        None => reply(create(true).await),
    }
}

/// The `valid_for_s` that a credential was made with, under the same key. Absent before 0.9.0.
#[derive(Serialize, Deserialize)]
struct Lifetime {
    seconds: Option<u32>,
}

impl Record for Lifetime {
    const TABLE: &'static str = "credential_lifetime";
}

/// The random part of a token that the site made. Keyed by a hash of the request's id and token.
#[derive(Serialize, Deserialize)]
struct Salt([u8; 32]);

impl Record for Salt {
    const TABLE: &'static str = "credential_salt";
}

/// The same token for a repeat. Working it out takes both the caller's secret, which the catalog
/// lacks, and the salt, which a revoked caller cannot get.
async fn make_token(tx: &Txn, caller: &Token, id: Option<&str>) -> Result<Token, CatalogError> {
    let Some(id) = id else { return Ok(Token::generate()) };
    let key = blake3::hash(&crate::to_postcard(&(&caller.secret, id))).to_hex();
    let salt = tx.get(&key).await?.unwrap_or_else(|| Salt(rand::random()));
    tx.put(&key, &salt);
    Ok(Token::from_seed(&crate::to_postcard(&(&caller.secret, salt))))
}

/// Revokes a credential of the request's project, or with none one for the whole site.
#[utoipa::path(post, path = "/v1/credentials/{name}/revoke", tag = "credentials",
    params(("name" = String, Path), Scope), request_body = Once,
    responses((status = OK, body = Empty)))]
async fn revoke_credential(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<Name>,
    Json(request): Json<Once>,
) -> Reply<Empty> {
    let (project, name) = (caller.projects(Role::Admin)?, name.as_str());
    let revoke = api.site.catalog().transact(|tx| async move {
        let all = tx.list::<Credential>("").await?.into_iter();
        let (named, others): (Vec<_>, Vec<_>) =
            all.partition(|(_, one)| one.name == name && one.project.as_ref() == project);
        if named.is_empty() {
            return Err(Code::NotFound.because(format!(
                "there is no credential {name}; if it belongs to a project, add --project"
            )));
        }
        let lasts = |one: &Credential| !one.revoked && one.expires.is_none();
        if !others
            .iter()
            .any(|(_, one)| one.role == Role::Admin && one.project.is_none() && lasts(one))
        {
            return Err(Code::Conflict.because(format!(
                "{name} is the site's last admin credential that does not expire; create another"
            )));
        }
        for (key, one) in named {
            tx.put(&key, &Credential { revoked: true, ..one });
        }
        Ok(())
    });
    api.lasting(once(&api, request.request_id.as_deref(), ("revoke", project, name), revoke).await)
        .await
}
