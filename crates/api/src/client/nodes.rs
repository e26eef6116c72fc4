//! Which of a site's API nodes answer, and which one gets the next request.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};

use super::channel::Channel;
use super::vetting::Vetting;
use crate::protocol;

/// A node that was heard from this recently needs no ping.
const PING_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIMEOUT_MIN: Duration = Duration::from_millis(1500);
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(12);
/// How long a node has to answer a ping before the next one is tried as well.
const STAGGER: Duration = Duration::from_millis(100);
/// How long a node that failed is passed over, while others work.
const SHUN: Duration = Duration::from_secs(30);

pub(super) struct Nodes {
    all: Vec<Node>,
    /// When a search last found no node. Held by the one request that searches on behalf of all.
    searched_in_vain: tokio::sync::Mutex<Option<Instant>>,
}

pub(super) struct Node {
    vetting: Arc<Vetting>,
    channel: Mutex<Arc<Channel>>,
    url: String,
    in_flight: AtomicUsize,
    seen: Mutex<Seen>,
    /// Held by the one request that pings on behalf of all.
    pinging: tokio::sync::Mutex<()>,
}

struct Seen {
    heard: Option<Instant>,
    failure: Option<(Instant, String)>,
    /// Doubles whenever it runs out, so that a slow network is not taken for a dead node forever.
    ping_timeout: Duration,
    slowest_ping: Duration,
}

/// A node with one more request counted against it.
pub(super) struct Chosen<'a>(&'a Node);

impl Nodes {
    pub fn new(vetting: Arc<Vetting>, urls: &[String]) -> Result<Self, String> {
        if urls.is_empty() {
            return Err("`urls` is empty; list at least one API node".into());
        }
        let node = |url: &String| match reqwest::Url::parse(url) {
            Ok(parsed) if parsed.scheme() == "https" => Ok(Node {
                vetting: vetting.clone(),
                channel: Mutex::new(vetting.anchor.channel().into()),
                url: url.trim_end_matches('/').to_owned(),
                in_flight: AtomicUsize::new(0),
                seen: Mutex::new(Seen {
                    heard: None,
                    failure: None,
                    ping_timeout: PING_TIMEOUT_MIN,
                    slowest_ping: Duration::ZERO,
                }),
                pinging: tokio::sync::Mutex::new(()),
            }),
            _ => Err(format!("{url:?} is not of the form https://HOST:PORT")),
        };
        let all = urls.iter().map(node).collect::<Result<_, _>>()?;
        Ok(Self { all, searched_in_vain: Default::default() })
    }

    /// The nodes at `urls`, if these are among them. Otherwise the site is reached some other way,
    /// such as through a proxy, and that is not to be bypassed.
    pub fn widened(&self, urls: &[String]) -> Option<Self> {
        let is_direct = self.all.iter().all(|node| urls.contains(&node.url));
        let is_wider = is_direct && urls.len() > self.all.len();
        is_wider.then(|| Self::new(self.all[0].vetting.clone(), urls).ok()).flatten()
    }

    /// Returns `None` when no node answers.
    pub async fn choose(&self, spread: bool) -> Option<Chosen<'_>> {
        let mut usable = self.all.iter().filter(|node| !node.shunned());
        let known = if spread {
            // At random among equals, or many small clients would all load the first few.
            usable.min_by_key(|node| (node.in_flight.load(Relaxed), rand::random::<u16>()))
        } else {
            usable.find(|node| node.seen.lock().heard.is_some())
        };
        let node = match known {
            Some(node) => node,
            None => self.search().await?,
        };
        node.in_flight.fetch_add(1, Relaxed);
        Some(Chosen(node))
    }

    /// Returns, with the cause, once `node` is silent and another answers, or all have been silent
    /// for `patience`. On an overloaded site every node is slow, and sending again makes it worse.
    pub async fn given_up(&self, node: &Node, patience: Duration) -> String {
        loop {
            let cause = node.fallen_silent().await;
            let since = Instant::now();
            loop {
                match self.search().await {
                    Some(found) if std::ptr::eq(found, node) => break,
                    None if since.elapsed() < patience => tokio::time::sleep(PING_INTERVAL).await,
                    _ => return cause,
                }
            }
        }
    }

    /// Whether some node neither answers nor refuses, so that it may only be slow.
    pub fn any_slow(&self) -> bool {
        self.all.iter().any(|node| node.seen.lock().ping_timeout > PING_TIMEOUT_MIN)
    }

    async fn search(&self) -> Option<&Node> {
        let asked = Instant::now();
        let mut in_vain = self.searched_in_vain.lock().await;
        let answered = |node: &&Node| !node.shunned() && node.seen.lock().heard > Some(asked);
        if let Some(node) = self.all.iter().find(answered) {
            return Some(node);
        }
        if *in_vain > Some(asked) {
            return None;
        }
        let found = self.first_to_answer().await;
        *in_vain = found.is_none().then(Instant::now);
        found
    }

    /// Pings the nodes one shortly after another, those that failed most recently last.
    async fn first_to_answer(&self) -> Option<&Node> {
        let mut order: Vec<_> = self.all.iter().collect();
        order.sort_by_cached_key(|node| node.seen.lock().failure.as_ref().map(|(at, _)| *at));
        let mut untried = order.into_iter();
        let mut pings = FuturesUnordered::new();
        loop {
            pings.extend(untried.next().map(|node| async move { (node, node.ping().await) }));
            tokio::select! {
                answer = pings.next() => if let (node, Ok(())) = answer? {
                    node.seen.lock().failure = None;
                    return Some(node);
                },
                () = tokio::time::sleep(STAGGER) => {}
            }
        }
    }

    /// Each node's last failure.
    pub fn causes(&self) -> String {
        let cause = |node: &Node| {
            node.seen.lock().failure.as_ref().map(|(_, cause)| format!("{}: {cause}", node.url))
        };
        self.all.iter().filter_map(cause).collect::<Vec<_>>().join("; ")
    }
}

impl Node {
    /// A request that may carry the token. Fails, with the cause, if the node is not to have it.
    pub async fn request(&self, method: Method, path: &str) -> Result<RequestBuilder, String> {
        let (channel, asked) = (self.channel(), Instant::now());
        let vet = || async {
            // Requests that wait together share a failure too.
            if let Some((_, cause)) = self.seen.lock().failure.clone().filter(|it| it.0 > asked) {
                return Err(cause);
            }
            if channel.key().is_none() {
                self.ping().await?;
            }
            let (key, took) = (channel.key().ok_or("no answer")?, self.seen.lock().slowest_ping);
            Ok(self.vetting.check(&self.url, key, took).await)
        };
        channel.vetted.get_or_try_init(vet).await?.clone()?;
        Ok(self.request_on(&channel, method, path))
    }

    fn request_on(&self, channel: &Channel, method: Method, path: &str) -> RequestBuilder {
        let request = channel.http.request(method, format!("{}{path}", self.url));
        request.header(protocol::HEADER, rpc::PROTOCOL)
    }

    fn channel(&self) -> Arc<Channel> {
        let mut channel = self.channel.lock();
        if channel.is_outdated() {
            *channel = self.vetting.anchor.channel().into();
        }
        channel.clone()
    }

    pub fn heard(&self) {
        self.seen.lock().heard = Some(Instant::now());
    }

    pub fn failed(&self, cause: String) {
        self.seen.lock().failure = Some((Instant::now(), cause));
    }

    fn shunned(&self) -> bool {
        self.seen.lock().failure.as_ref().is_some_and(|(at, _)| at.elapsed() < SHUN)
    }

    /// Returns, with the cause, once the node stops answering pings.
    async fn fallen_silent(&self) -> String {
        let since = Instant::now();
        loop {
            tokio::time::sleep(PING_INTERVAL).await;
            let _turn = self.pinging.lock().await;
            {
                let seen = self.seen.lock();
                if seen.heard.is_some_and(|at| at.elapsed() < PING_INTERVAL) {
                    continue;
                }
                if let Some((at, cause)) = &seen.failure
                    && *at > since
                    && seen.heard < Some(*at)
                {
                    return cause.clone();
                }
            }
            if let Err(cause) = self.ping().await {
                return cause;
            }
        }
    }

    /// Carries no token, so a live node refuses it at once, without asking its catalog.
    async fn ping(&self) -> Result<(), String> {
        let (sent, timeout) = (Instant::now(), self.seen.lock().ping_timeout);
        let ping = self.request_on(&self.channel(), Method::GET, "/v1/whoami");
        let cause = match ping.timeout(timeout).send().await {
            // A proxy's own error says nothing of the node behind it.
            Ok(reply)
                if !reply.status().is_server_error()
                    && let Err(other) = protocol::require_of_site(reply.headers()) =>
            {
                other.to_string()
            }
            Ok(_) => {
                self.heard();
                let mut seen = self.seen.lock();
                seen.slowest_ping = seen.slowest_ping.max(sent.elapsed());
                return Ok(());
            }
            Err(error) if error.is_timeout() => {
                let mut seen = self.seen.lock();
                seen.ping_timeout = PING_TIMEOUT_MAX.min(timeout * 2);
                if seen.heard > Some(sent) {
                    return Ok(());
                }
                format!("no answer in {:.1} s", timeout.as_secs_f32())
            }
            Err(error) => root_cause(&error),
        };
        self.failed(cause.clone());
        Err(cause)
    }
}

impl Deref for Chosen<'_> {
    type Target = Node;

    fn deref(&self) -> &Node {
        self.0
    }
}

impl Drop for Chosen<'_> {
    fn drop(&mut self) {
        self.0.in_flight.fetch_sub(1, Relaxed);
    }
}

/// The innermost error, which is the one that says "connection refused" or "unknown issuer".
pub(super) fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
