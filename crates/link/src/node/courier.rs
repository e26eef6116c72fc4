//! Carries bytes from a node of this site to a node of another, for data that is in no store.
//!
//! The sender pushes, but is paced like pieces that were asked for. A parcel is cut into parts, the far
//! link node borrows credit for each, and each then waits at the gate. Urgent bytes do neither.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catalog::{Mirror, Node, Role};
use format::Name;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rpc::{Call, Method, Router};
use serde::{Deserialize, Serialize};
use site::Site;
use tokio::sync::OnceCell;

use super::LinkNode;
use super::dispatch::Credit;
use crate::metrics::CALL_OVERHEAD_BYTES;
use crate::remote::Way;
use crate::source::Gates;
use crate::wire::GateId;
use crate::{Class, Link, LinkError, PairedSite, handle};

/// The pacer takes a burst much over this for a full link, and slows down.
const PART_BYTES: usize = 64 << 10;
/// Credit for bytes that never come goes back after this long.
const CREDIT_LIFE: Duration = Duration::from_secs(4);
/// A parcel whose parts have stopped coming is dropped after this long.
const PARTS_LIFE: Duration = Duration::from_secs(60);
const HOST_TIME_MAX: Duration = Duration::from_secs(60);
const HOST_LANE: u8 = crate::LANE + 2;

/// The only call that another site can have passed to a host. A link node has checked `from`.
#[derive(Serialize, Deserialize)]
pub struct Parcel {
    /// `None` from within the site.
    pub from: Option<Name>,
    pub bytes: Bytes,
}

impl Method for Parcel {
    const NAME: &str = "link.parcel.v1";
    type Reply = Bytes;
}

impl Parcel {
    /// Fails for good once the site counts the host as down.
    #[rpc::boxed]
    pub async fn hand_to(&self, site: &Site, host: &Name) -> Result<Bytes, LinkError> {
        let mut members = site.catalog().members_loaded().await;
        let peer = members
            .borrow()
            .up_with_role(Role::Host)
            .find(|node| node.name == *host)
            .map(Node::peer);
        let down = || LinkError::Malformed(format!("host {host} is down"));
        let peer = peer.ok_or_else(down)?;
        tokio::select! {
            answer = site.endpoint().call_on(HOST_LANE, &peer, self, HOST_TIME_MAX) => {
                answer.map_err(|error| LinkError::Unavailable(error.to_string()))
            }
            true = async { members.wait_for(|now| !now.is_running(host)).await.is_ok() } => Err(down()),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Post {
    site: Name,
    host: Name,
    project: Name,
    is_urgent: bool,
    bytes: Bytes,
}

impl Method for Post {
    const NAME: &str = "link.post.v2";
    type Reply = Result<Bytes, LinkError>;
}

/// Returns a ticket once there is credit for this many bytes.
#[derive(Serialize, Deserialize)]
struct Announce {
    from: Name,
    bytes: u64,
}

impl Method for Announce {
    const NAME: &str = "link.wan.announce.v1";
    type Reply = Result<u64, LinkError>;
}

/// One part of a parcel. The part that comes last gets the host's answer.
#[derive(Serialize, Deserialize)]
struct Deliver {
    from: Name,
    host: Name,
    project: Name,
    ticket: Option<u64>,
    parcel: u64,
    position: usize,
    parts: usize,
    bytes: Bytes,
}

impl Method for Deliver {
    const NAME: &str = "link.wan.deliver.v3";
    type Reply = Result<Option<Bytes>, LinkError>;
}

impl Link {
    /// Hands a project's `bytes` to a host of `site` as a [`Parcel`], and returns its answer. After an error the
    /// host may or may not have had it.
    #[rpc::boxed]
    pub async fn post(
        &self,
        site: &Name,
        host: &Name,
        project: &Name,
        bytes: Bytes,
        is_urgent: bool,
    ) -> Result<Bytes, LinkError> {
        let post = Post {
            site: site.clone(),
            host: host.clone(),
            project: project.clone(),
            is_urgent,
            bytes,
        };
        self.crew.call_any(site, Class::Bulk, rand::random(), &post).await
    }
}

pub struct Courier {
    site_name: Name,
    node: Arc<LinkNode>,
    gates: Arc<Gates>,
    credits: Mutex<HashMap<u64, Credit>>,
    paired: OnceCell<Mirror<PairedSite>>,
    /// By the sending site and the parcel.
    arriving: Mutex<HashMap<(Name, u64), Arriving>>,
}

struct Arriving {
    parts: BTreeMap<usize, Bytes>,
    expires: Instant,
}

impl Courier {
    pub fn serve(
        site_name: Name,
        node: Arc<LinkNode>,
        gates: Arc<Gates>,
        router: &Router,
        wan: &Router,
    ) {
        let (credits, paired, arriving) = Default::default();
        let courier = Arc::new(Self { site_name, node, gates, credits, paired, arriving });
        handle(router, &courier, |courier, _, post| async move { courier.post(post).await });
        handle(wan, &courier, |courier, call, announce| courier.lend(call, announce));
        handle(wan, &courier, |courier, call, deliver| courier.deliver(call, deliver));
    }

    async fn post(
        &self,
        Post { site, host, project, is_urgent, bytes }: Post,
    ) -> Result<Bytes, LinkError> {
        let pairing = self.node.pairing(&site).await?;
        let (remote, from, parcel) = (pairing.remote()?, &self.site_name, rand::random());
        let (down, parts) =
            (|error| pairing.unreachable(error), bytes.len().div_ceil(PART_BYTES).max(1));
        let send = async |position: usize| {
            let bytes =
                bytes.slice(position * PART_BYTES..bytes.len().min((position + 1) * PART_BYTES));
            let announce = Announce { from: from.clone(), bytes: link_bytes(&bytes) };
            let ticket = async {
                if is_urgent {
                    Ok(None)
                } else {
                    remote.call(&announce).await.map_err(down)?.map(Some)
                }
            };
            let (ticket, prompt) = (ticket.await?, remote.prompt().await.map_err(down)?);
            let gate = GateId::of(&site, &remote.peer.name);
            self.gates.pass(gate, class(ticket), true, announce.bytes).await;
            self.node.traffic.count(class(ticket), 0, announce.bytes);
            let (from, host, project) = (from.clone(), host.clone(), project.clone());
            let deliver = Deliver { from, host, project, ticket, parcel, position, parts, bytes };
            let way = if is_urgent { Way::Prompt } else { Way::Usual };
            remote.carry(&prompt, way, announce.bytes, &deliver).await.0.map_err(down)?
        };
        let answers = try_join_all(Vec::from_iter((0..parts).map(send))).await?;
        let lost = || LinkError::Unavailable("part of a parcel came too late".into());
        answers.into_iter().flatten().next().ok_or_else(lost)
    }

    async fn lend(self: Arc<Self>, call: Call, announce: Announce) -> Result<u64, LinkError> {
        self.require_sender(&call, &announce.from).await?;
        let pairing = self.node.pairing(&announce.from).await?;
        let bytes = announce.bytes.min(rpc::PAYLOAD_BYTES_MAX as u64);
        // A sender that has gone would leave each of its credits unused for their whole life.
        let credit = call.closed.run_until_cancelled(pairing.admit(bytes)).await;
        let credit = credit.ok_or_else(|| LinkError::Unavailable("the sender has gone".into()))?;
        let (ticket, courier) = (rand::random(), self.clone());
        self.credits.lock().insert(ticket, credit);
        self.node.spawn(async move {
            tokio::time::sleep(CREDIT_LIFE).await;
            // Charged, since on a slow link the bytes may only be late.
            courier.spend(ticket, bytes);
        });
        Ok(ticket)
    }

    fn spend(&self, ticket: u64, bytes: u64) {
        if let Some(credit) = self.credits.lock().remove(&ticket) {
            credit.spend(bytes);
        }
    }

    async fn deliver(
        self: Arc<Self>,
        call: Call,
        deliver: Deliver,
    ) -> Result<Option<Bytes>, LinkError> {
        let Deliver { from, host, project, ticket, parcel, position, parts, bytes } = deliver;
        self.require_sender(&call, &from).await?;
        ticket.inspect(|ticket| self.spend(*ticket, link_bytes(&bytes)));
        self.node.traffic.count(class(ticket), link_bytes(&bytes), 0);
        self.node.pairing(&from).await?.counter.count(&project, link_bytes(&bytes));
        match self.assemble((from.clone(), parcel), position, parts, bytes) {
            Some(bytes) => {
                Parcel { from: Some(from), bytes }.hand_to(&self.node.site, &host).await.map(Some)
            }
            None => Ok(None),
        }
    }

    /// Returns the parcel once all its parts are here.
    fn assemble(
        self: &Arc<Self>,
        key: (Name, u64),
        position: usize,
        parts: usize,
        bytes: Bytes,
    ) -> Option<Bytes> {
        let (mut all, expires) = (self.arriving.lock(), Instant::now() + PARTS_LIFE);
        let mut came = all.remove(&key).map(|parcel| parcel.parts).unwrap_or_default();
        came.insert(position, bytes);
        if came.len() >= parts.min(rpc::PAYLOAD_BYTES_MAX / PART_BYTES) {
            drop(all);
            return Some(Vec::from_iter(came.into_values()).concat().into());
        }
        if came.len() == 1 {
            self.node.spawn(self.clone().expire(key.clone()));
        }
        all.insert(key, Arriving { parts: came, expires });
        None
    }

    async fn expire(self: Arc<Self>, key: (Name, u64)) {
        let expires = || Some(self.arriving.lock().get(&key)?.expires);
        while let Some(at) = expires().filter(|at| *at > Instant::now()) {
            tokio::time::sleep_until(at.into()).await;
        }
        self.arriving.lock().remove(&key);
    }

    /// Any paired site can connect, so the certificate must be from the site that the call names.
    async fn require_sender(&self, call: &Call, from: &Name) -> Result<(), LinkError> {
        let catalog = self.node.site.catalog();
        let paired = self.paired.get_or_init(|| catalog.mirror("")).await;
        if paired.borrow().get(from.as_str()).is_some_and(|site| call.is_signed_by(&site.ca_pem)) {
            return Ok(());
        }
        match catalog.get::<PairedSite>(from).await {
            Ok(Some(site)) if call.is_signed_by(&site.ca_pem) => Ok(()),
            Ok(_) => Err(LinkError::NotPaired(from.clone())),
            Err(error) => Err(LinkError::Unavailable(error.to_string())),
        }
    }
}

fn link_bytes(bytes: &Bytes) -> u64 {
    bytes.len() as u64 + CALL_OVERHEAD_BYTES
}

fn class(ticket: Option<u64>) -> Class {
    if ticket.is_some() { Class::Bulk } else { Class::Demand }
}
