//! Carries bytes from a node of this site to a node of another, for data that is in no store.
//!
//! The sender pushes, but is paced like a piece that was asked for: the far link node borrows credit
//! for the bytes first, and they then wait at the gate. Urgent bytes do neither.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catalog::{Node, Role};
use format::Name;
use parking_lot::Mutex;
use rpc::{Call, Method, Router};
use serde::{Deserialize, Serialize};
use site::Site;

use super::LinkNode;
use crate::metrics::CALL_OVERHEAD_BYTES;
use crate::pace::Credit;
use crate::pace::gate::{GateId, Gates};
use crate::{Class, Link, LinkError, PairedSite, handle};

/// Credit for bytes that never come goes back after this long.
const CREDIT_LIFE: Duration = Duration::from_secs(4);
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
            true = async { members.wait_for(|now| !now.is_up(host)).await.is_ok() } => Err(down()),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Post {
    site: Name,
    host: Name,
    is_urgent: bool,
    bytes: Bytes,
}

impl Method for Post {
    const NAME: &str = "link.post.v1";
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

#[derive(Serialize, Deserialize)]
struct Deliver {
    from: Name,
    host: Name,
    ticket: Option<u64>,
    bytes: Bytes,
}

impl Method for Deliver {
    const NAME: &str = "link.wan.deliver.v1";
    type Reply = Result<Bytes, LinkError>;
}

impl Link {
    /// Hands `bytes` to a host of `site` as a [`Parcel`], and returns its answer. After an error the
    /// host may or may not have had it.
    pub async fn post(
        &self,
        site: &Name,
        host: &Name,
        bytes: Bytes,
        is_urgent: bool,
    ) -> Result<Bytes, LinkError> {
        let post = Post { site: site.clone(), host: host.clone(), is_urgent, bytes };
        self.crew.call_any(Class::Bulk, rand::random(), &post).await?
    }
}

pub struct Courier {
    site_name: Name,
    node: Arc<LinkNode>,
    gates: Arc<Gates>,
    /// Parcels borrow in the order that they were announced.
    line: tokio::sync::Mutex<()>,
    credits: Mutex<HashMap<u64, Credit>>,
}

impl Courier {
    pub fn serve(
        site_name: Name,
        node: Arc<LinkNode>,
        gates: Arc<Gates>,
        router: &Router,
        wan: &Router,
    ) {
        let (line, credits) = Default::default();
        let courier = Arc::new(Self { site_name, node, gates, line, credits });
        handle(router, &courier, |courier, _, post| async move { courier.post(post).await });
        handle(wan, &courier, |courier, call, announce| courier.lend(call, announce));
        handle(wan, &courier, |courier, call, deliver| courier.deliver(call, deliver));
    }

    async fn post(&self, Post { site, host, is_urgent, bytes }: Post) -> Result<Bytes, LinkError> {
        let pairing = self.node.pairing(&site).await?;
        let (remote, from) = (pairing.remote()?, self.site_name.clone());
        let (down, size) = (|error| pairing.unreachable(error), link_bytes(&bytes));
        let mut ticket = None;
        if !is_urgent {
            let announce = Announce { from: from.clone(), bytes: size };
            ticket = Some(remote.call(&announce).await.map_err(down)??);
        }
        let class = class(ticket);
        self.gates.pass(GateId::of(&site, &remote.peer.name), class, size).await;
        self.node.traffic.count(class, 0, size);
        remote.call(&Deliver { from, host, ticket, bytes }).await.map_err(down)?
    }

    async fn lend(self: Arc<Self>, call: Call, announce: Announce) -> Result<u64, LinkError> {
        self.require_sender(&call, &announce.from).await?;
        let pairing = self.node.pairing(&announce.from).await?;
        let _turn = self.line.lock().await;
        let bytes = announce.bytes.min(rpc::PAYLOAD_BYTES_MAX as u64);
        let mut credit = pairing.pacer.borrow(Class::Bulk, bytes).await;
        credit.expect(bytes);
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

    async fn deliver(self: Arc<Self>, call: Call, deliver: Deliver) -> Result<Bytes, LinkError> {
        let Deliver { from, host, ticket, bytes } = deliver;
        self.require_sender(&call, &from).await?;
        ticket.inspect(|ticket| self.spend(*ticket, link_bytes(&bytes)));
        self.node.traffic.count(class(ticket), link_bytes(&bytes), 0);
        Parcel { from: Some(from), bytes }.hand_to(&self.node.site, &host).await
    }

    /// Any paired site can connect, so the certificate must be from the site that the call names.
    async fn require_sender(&self, call: &Call, from: &Name) -> Result<(), LinkError> {
        match self.node.site.catalog().get::<PairedSite>(from).await {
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
