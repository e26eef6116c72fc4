//! Turns a bearer token into a [`Caller`], before any route sees the request.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use axum::extract::{ConnectInfo, MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use format::Name;
use jiff::Timestamp;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{Parameter, ParameterIn};

use super::Api;
use super::extract::own_parameters;
use crate::{Code, Credential, Problem, Role, Token};

/// Short, so that a client soon leaves a node that is cut off from its catalog.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Scope {
    /// By default the credential's own project, or else `default`. A list then covers all that it may see.
    #[param(value_type = Option<String>)]
    project: Option<Name>,
}

#[derive(Clone)]
pub struct Caller {
    pub credential: Credential,
    pub token: Token,
    asked: Option<Name>,
}

impl Caller {
    /// The projects that the request may see: one, or with `None` all of them.
    pub fn projects(&self, needed: Role) -> Result<Option<&Name>, Problem> {
        let Credential { name, role, project, .. } = &self.credential;
        if !role.covers(needed) {
            let other = if needed == Role::Backup { "operator or " } else { "" };
            return Err(Code::Forbidden.because(format!(
                "credential {name} has the role {role}, and this needs {other}{needed}; ask an admin"
            )));
        }
        match (project, &self.asked) {
            (Some(own), Some(asked)) if own != asked => Err(self.limited(own)),
            _ => Ok(self.named_project()),
        }
    }

    /// The credential's own project, or else the one that the request names. Checks nothing.
    pub fn named_project(&self) -> Option<&Name> {
        self.credential.project.as_ref().or(self.asked.as_ref())
    }

    /// The one project that the request works in.
    pub fn project(&self, needed: Role) -> Result<Name, Problem> {
        let default = || Name::new(flock::DEFAULT_PROJECT).expect("a valid name");
        Ok(self.projects(needed)?.cloned().unwrap_or_else(default))
    }

    /// For what concerns the site itself, or adds up several projects' data.
    pub fn whole_site(&self, needed: Role) -> Result<(), Problem> {
        self.projects(needed)?;
        self.credential.project.as_ref().map_or(Ok(()), |own| Err(self.limited(own)))
    }

    /// Whether the caller must not learn what data the site already holds.
    pub fn is_limited(&self) -> bool {
        self.credential.project.is_some()
    }

    fn limited(&self, project: &Name) -> Problem {
        let name = &self.credential.name;
        Code::Forbidden.because(format!(
            "credential {name} works only on the flocks of project {project}; ask a site admin"
        ))
    }
}

/// Reads the catalog each time, so a revoked token stops working at once.
pub async fn fresh(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (is_page, token) = (request.uri().path() == "/", token(&request));
    let answer = async {
        let token = token?;
        admit(&api, look_up(&api, &token.key).await?, token, request, next).await
    };
    match answer.await {
        Err(problem) if is_page => Ok(super::page::refusal(problem)),
        answer => answer,
    }
}

/// Once the body has been read. The page's requests have none, and should not wait for a busy catalog twice.
pub async fn again(api: State<Api>, request: Request, next: Next) -> Result<Response, Problem> {
    match request.method() == Method::GET && super::page::is_own(request.uri().path()) {
        true => Ok(next.run(request).await),
        false => fresh(api, request, next).await,
    }
}

/// For chunk traffic, which may go on for a few seconds after its token is revoked.
pub async fn recent(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let token = token(&request)?;
    let credential = api.credentials.get(token.key.clone(), look_up(&api, &token.key)).await?;
    admit(&api, credential, token, request, next).await
}

fn token(request: &Request) -> Result<Token, Problem> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let secret = match header.and_then(|value| value.split_once(' ')) {
        Some((scheme, secret)) if scheme.eq_ignore_ascii_case("bearer") => {
            Some(secret.trim().into())
        }
        // A browser adds its password to requests that other sites' pages make, so it only reads.
        Some(("Basic", pair)) if request.method() == Method::GET => password(pair),
        _ => None,
    };
    secret.map(Token::from_secret).ok_or_else(|| {
        Code::Unauthorized.because("no token was sent; add `Authorization: Bearer TOKEN`")
    })
}

fn password(pair: &str) -> Option<String> {
    let pair = String::from_utf8(STANDARD.decode(pair).ok()?).ok()?;
    Some(pair.split_once(':')?.1.trim().into())
}

async fn look_up(api: &Api, key: &str) -> Result<Credential, Problem> {
    let found = tokio::time::timeout(LOOKUP_TIMEOUT, api.site.catalog().get::<Credential>(key));
    found.await.unwrap_or(Err(catalog::CatalogError::Unavailable))?.ok_or_else(|| {
        Code::Unauthorized.because(format!(
            "site {} does not know this token; check `token` in the client configuration",
            api.name
        ))
    })
}

async fn admit(
    api: &Api,
    credential: Credential,
    token: Token,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    require_working(&credential)?;
    if let Some(&ConnectInfo::<SocketAddr>(client)) = request.extensions().get() {
        api.strangers.release(client);
    }
    // A bad name is left to `check_parameters`, whose refusal is audited.
    let asked = Query::<Scope>::try_from_uri(request.uri()).ok().and_then(|scope| scope.0.project);
    request.extensions_mut().insert(Caller { credential, token, asked });
    Ok(next.run(request).await)
}

pub fn require_working(credential: &Credential) -> Result<(), Problem> {
    if !credential.works_at(Timestamp::now()) {
        return Err(Code::Unauthorized.because(format!(
            "credential {} has expired or was revoked; ask an admin for a new one",
            credential.name
        )));
    }
    Ok(())
}

/// The routes that read no parameter but `project`. The others refuse unknown ones as they read theirs.
static WITHOUT_PARAMETERS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let routes = super::control_routes().into_openapi().paths.paths.into_iter();
    let is_own = |it: &RefOr<Parameter>| match it {
        RefOr::T(it) => it.parameter_in == ParameterIn::Query && it.name != "project",
        RefOr::Ref(_) => true,
    };
    let bare = routes.filter(|(_, route)| {
        route.get.as_ref().is_some_and(|get| !get.parameters.iter().flatten().any(is_own))
    });
    bare.map(|(path, _)| path).collect()
});

pub async fn check_parameters(request: Request, next: Next) -> Result<Response, Problem> {
    Query::<Scope>::try_from_uri(request.uri()).map(drop)?;
    // Ignoring the parameter of `remove?snapshot=old` would delete the whole flock.
    if request.method() == Method::POST
        && let Some(stray) = own_parameters(request.uri()).next()
    {
        return Err(Code::Invalid.because(format!(
            "a POST takes no parameter but `project`; put {stray} in its JSON body"
        )));
    }
    let route = request.extensions().get::<MatchedPath>();
    if let Some((route, stray)) = route.zip(own_parameters(request.uri()).next())
        && WITHOUT_PARAMETERS.contains(route.as_str())
    {
        let route = route.as_str();
        return Err(
            Code::Invalid.because(format!("{route} does not take {stray}; see openapi.json"))
        );
    }
    Ok(next.run(request).await)
}
