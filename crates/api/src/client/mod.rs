//! Calls to one site's API, carried past dead and paused nodes.
//!
//! A request has no deadline, since a move or an upload may rightly take minutes. Instead its
//! node is pinged while it waits. When the node falls silent, the request goes to another one
//! under the same request id, so it takes effect once.

mod channel;
mod nodes;
pub(crate) mod vetting;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use format::Name;
use jiff::Timestamp;
use reqwest::Method;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::channel::Anchor;
use self::nodes::{Node, Nodes, root_cause};
use self::vetting::Vetting;
use crate::{
    Access, Code, Credential, CredentialRequest, Empty, NewCredential, PairRequest, Problem, Role,
    SiteInfo, Urls,
};

/// How long a request keeps trying after its first failure, while every node refuses connections.
const REFUSED_PATIENCE: Duration = Duration::from_secs(8);
/// The same while nodes are silent or answer "unavailable", as they do during an election.
const PATIENCE: Duration = Duration::from_secs(30);
/// The same, whatever the cause, in the middle of an import or an export.
const BULK_PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Problem(#[from] Problem),
    #[error(
        "site {site} is unreachable ({causes}); check that its link nodes are running, and its \
         `urls` and `ca` in the client configuration"
    )]
    Unreachable { site: String, causes: String },
    #[error(
        "{cause}. The request may have taken effect: repeat it with --request-id {request_id}, \
         which never acts twice"
    )]
    Unknown { cause: Box<ClientError>, request_id: String },
    #[error("site {site} gave a reply that this version cannot read ({cause}); upgrade the client")]
    Unreadable { site: String, cause: String },
}

impl ClientError {
    pub fn code(&self) -> Code {
        match self {
            Self::Problem(problem) => problem.code,
            Self::Unreachable { .. } | Self::Unknown { .. } => Code::Unavailable,
            Self::Unreadable { .. } => Code::Failed,
        }
    }
}

/// A handle on one site. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    site: String,
    nodes: Arc<Nodes>,
    bearer: HeaderValue,
    project: Option<String>,
    request_id: Option<String>,
    accepts_stale: bool,
    was_stale: Arc<AtomicBool>,
}

/// One request, kept whole so that it can be sent again.
struct Request<'a> {
    method: Method,
    path: &'a str,
    content_type: &'static str,
    body: Bytes,
    /// Set on requests that change something.
    id: Option<String>,
    asked: Timestamp,
    /// Bulk data goes to the least busy node, and everything else stays with one.
    spread: bool,
    /// Takes the reply as it comes, in place of memory.
    file: Option<&'a File>,
}

enum Failure {
    NotSent(String),
    Lost(String),
    Answered(Problem),
}

impl Client {
    pub(crate) fn new(access: &Access) -> Result<Self, String> {
        let mut bearer = HeaderValue::try_from(format!("Bearer {}", access.token.trim()))
            .map_err(|_| "the token holds characters that no token has; copy it again")?;
        bearer.set_sensitive(true);
        let anchor = Anchor::new(&access.ca_pem).ok_or("`ca` does not name a PEM certificate")?;
        let vetting = Vetting::new(anchor, &access.urls, access.known_nodes.clone());
        let nodes = Arc::new(Nodes::new(vetting.into(), &access.urls)?);
        Ok(Self {
            site: access.site.clone(),
            nodes,
            bearer,
            project: None,
            request_id: None,
            accepts_stale: false,
            was_stale: Arc::default(),
        })
    }

    pub fn site(&self) -> &str {
        &self.site
    }

    /// Works in `project` instead of the credential's own or the default one.
    pub fn in_project(self, project: Option<String>) -> Self {
        Self { project, ..self }
    }

    /// Sends changes under `request_id` instead of a fresh id each.
    pub fn with_request_id(self, request_id: Option<String>) -> Self {
        Self { request_id, ..self }
    }

    /// Sets `was_stale` if a reply comes from records that may be out of date. Only that of `status` does,
    /// unless the caller `accepts_stale` ones.
    pub fn noting_stale(self, accepts_stale: bool, was_stale: Arc<AtomicBool>) -> Self {
        Self { accepts_stale, was_stale, ..self }
    }

    /// Also uses the site's API nodes that the configuration does not list.
    pub async fn with_all_nodes(self) -> Result<Self, ClientError> {
        let Urls { urls, .. } = self.get("/v1/urls").await?;
        Ok(Self { nodes: self.nodes.widened(&urls).map_or(self.nodes, Arc::new), ..self })
    }

    /// Passes `request` to the site's enrolment of new nodes.
    pub async fn enrol<R: DeserializeOwned>(
        &self,
        request: &impl Serialize,
    ) -> Result<R, ClientError> {
        self.post("/v1/enrol", request).await
    }

    /// Makes this site trust `other`. Pairing takes one call in each direction.
    pub async fn trust(&self, other: &Self, replace: bool) -> Result<(), ClientError> {
        let site: SiteInfo = other.get("/v1/site").await?;
        let request = PairRequest { site, replace, request_id: None };
        self.change("/v1/pairs", &request).await.map(|Empty {}| ())
    }

    /// Returns the credential and its token. With no name, it gets one that starts with its role.
    pub async fn create_credential(
        &self,
        name: Option<Name>,
        role: Role,
        valid_for_s: Option<u32>,
    ) -> Result<(Credential, String), ClientError> {
        let id = self.request_id();
        let mark = blake3::hash(&crate::to_postcard(&(self.bearer.as_bytes(), &id)));
        let made_up =
            || Name::new(format!("{role}-{}", &mark.to_hex()[..8])).expect("a valid name");
        // Only the site can give a later process the same token again.
        let (name, request_id) = (name.unwrap_or_else(made_up), Some(id));
        let request = CredentialRequest { name, role, valid_for_s, token: None, request_id };
        let NewCredential { credential, token } = self.change("/v1/credentials", &request).await?;
        Ok((credential, token.ok_or_else(|| self.unreadable("no token"))?))
    }

    pub async fn get<R: DeserializeOwned>(&self, path: &str) -> Result<R, ClientError> {
        self.parse(&self.get_bytes(path).await?)
    }

    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, ClientError> {
        self.send(Request::new(Method::GET, path)).await
    }

    /// Writes a reply of any size to `file`, starting again if it is cut off.
    pub async fn download(&self, path: &str, file: &File) -> Result<(), ClientError> {
        self.send(Request { file: Some(file), ..Request::new(Method::GET, path) }).await.map(drop)
    }

    /// Sends chunk traffic to the least busy node, which must answer with `count` items.
    pub async fn bulk<R: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        count: usize,
    ) -> Result<Vec<R>, ClientError> {
        let (body, content_type) = (crate::to_postcard(body).into(), "application/octet-stream");
        let request =
            Request { body, content_type, spread: true, ..Request::new(Method::POST, path) };
        match postcard::from_bytes::<Vec<R>>(&self.send(request).await?) {
            Ok(items) if items.len() == count => Ok(items),
            Ok(items) => Err(self.unreadable(format!("{} items, not {count}", items.len()))),
            Err(error) => Err(self.unreadable(error)),
        }
    }

    /// Sends a request that may safely arrive twice.
    pub async fn post<R: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, ClientError> {
        self.post_for(None, path, body).await
    }

    /// As [`Self::post`], for a step of the change with this id, which an error gives if in doubt.
    pub async fn post_for<R: DeserializeOwned>(
        &self,
        id: Option<String>,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, ClientError> {
        let body = serde_json::to_vec(body).expect("requests have string keys").into();
        self.parse(&self.send(Request { body, id, ..Request::new(Method::POST, path) }).await?)
    }

    /// Sends a request with its `request_id` filled in, so that it takes effect once.
    pub async fn change<R: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<R, ClientError> {
        let mut body = serde_json::to_value(body).expect("requests have string keys");
        let id = body["request_id"].as_str().map_or_else(|| self.request_id(), str::to_owned);
        body["request_id"] = id.as_str().into();
        self.post_for(Some(id), path, &body).await
    }

    /// The id for the next change.
    pub fn request_id(&self) -> String {
        self.request_id.clone().unwrap_or_else(|| hex::encode(rand::random::<[u8; 12]>()))
    }

    fn parse<R: DeserializeOwned>(&self, body: &[u8]) -> Result<R, ClientError> {
        serde_json::from_slice(body).map_err(|error| self.unreadable(error))
    }

    fn unreadable(&self, cause: impl ToString) -> ClientError {
        ClientError::Unreadable { site: self.site.clone(), cause: cause.to_string() }
    }

    async fn send(&self, request: Request<'_>) -> Result<Bytes, ClientError> {
        let mut failing_since = None;
        let mut backoff = rpc::Backoff::new(Duration::from_millis(10), RETRY_PAUSE_MAX);
        let mut maybe_applied = false;
        let mut answer = None;
        loop {
            if let Some(node) = self.nodes.choose(request.spread).await {
                match self.attempt(&node, &request).await {
                    Ok(body) => return Ok(body),
                    Err(Failure::Answered(problem)) if problem.code != Code::Unavailable => {
                        return Err(problem.into());
                    }
                    Err(Failure::Answered(problem)) => {
                        maybe_applied = true;
                        node.failed(problem.error.clone());
                        answer = Some(problem);
                    }
                    Err(Failure::Lost(cause)) => {
                        maybe_applied = true;
                        node.failed(cause);
                    }
                    Err(Failure::NotSent(cause)) => node.failed(cause),
                }
            }
            let is_alive = answer.is_some() || self.nodes.any_slow();
            let patience =
                if is_alive || request.spread { request.patience() } else { REFUSED_PATIENCE };
            if failing_since.get_or_insert_with(Instant::now).elapsed() > patience {
                break;
            }
            backoff.wait().await;
        }
        let cause = match answer {
            Some(problem) => problem.into(),
            None => {
                ClientError::Unreachable { site: self.site.clone(), causes: self.nodes.causes() }
            }
        };
        Err(match request.id {
            Some(request_id) if maybe_applied => {
                ClientError::Unknown { cause: Box::new(cause), request_id }
            }
            _ => cause,
        })
    }

    async fn attempt(&self, node: &Node, request: &Request<'_>) -> Result<Bytes, Failure> {
        let mut builder = node
            .request(request.method.clone(), request.path)
            .await
            .map_err(Failure::NotSent)?
            .header(AUTHORIZATION, &self.bearer)
            .header(CONTENT_TYPE, request.content_type)
            .body(request.body.clone());
        if request.id.is_some() {
            builder = builder.header(crate::ASKED, request.asked.to_string());
        }
        if self.accepts_stale {
            builder = builder.header(crate::STALE, "true");
        }
        if let Some(project) = &self.project {
            builder = builder.query(&[("project", project)]);
        }
        let exchange = async {
            let response = builder.send().await?;
            let status = response.status();
            let is_stale = response.headers().contains_key(crate::STALE);
            self.was_stale.fetch_or(is_stale, Ordering::Relaxed);
            let body = match request.file.filter(|_| status.is_success()) {
                Some(file) => save(response, file).await?.map(|()| Bytes::new()),
                None => Ok(response.bytes().await?),
            };
            Ok::<_, reqwest::Error>((status, body))
        };
        let (status, body) = tokio::select! {
            biased;
            reply = exchange => reply.map_err(|error| match root_cause(&error) {
                cause if error.is_builder() => Failure::Answered(Code::Invalid.because(cause)),
                cause if error.is_connect() => Failure::NotSent(cause),
                cause => Failure::Lost(cause),
            })?,
            cause = self.nodes.given_up(node, request.patience()) => {
                return Err(Failure::Lost(cause));
            }
        };
        node.heard();
        let unsaved = |error| Code::Failed.because(format!("cannot save the reply: {error}"));
        let body = body.map_err(|error| Failure::Answered(unsaved(error)))?;
        if status.is_success() {
            return Ok(body);
        }
        Err(Failure::Answered(serde_json::from_slice(&body).unwrap_or_else(|_| {
            Code::Failed.because(format!("{status}: {}", String::from_utf8_lossy(&body)))
        })))
    }
}

async fn save(mut response: reqwest::Response, file: &File) -> reqwest::Result<io::Result<()>> {
    let mut length = 0;
    while let Some(bytes) = response.chunk().await? {
        if let Err(error) = file.write_all_at(&bytes, length) {
            return Ok(Err(error));
        }
        length += bytes.len() as u64;
    }
    Ok(file.set_len(length))
}

impl<'a> Request<'a> {
    fn patience(&self) -> Duration {
        if self.spread { BULK_PATIENCE } else { PATIENCE }
    }

    fn new(method: Method, path: &'a str) -> Self {
        let (content_type, asked) = ("application/json", Timestamp::now());
        Self {
            method,
            path,
            content_type,
            body: Bytes::new(),
            id: None,
            asked,
            spread: false,
            file: None,
        }
    }
}
