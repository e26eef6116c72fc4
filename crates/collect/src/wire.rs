//! The messages of a cycle, and how to wait for one that may take hours.

use std::time::Duration;

use format::Fingerprint;
use rpc::{Method, Peer};
use serde::{Deserialize, Serialize};
use site::Site;
use store::{Freed, Missing};

use crate::plan::Plan;
use crate::rules::Sweep;
use crate::shelter::LostPages;
use crate::{Error, Report};

const LANE: u8 = 70;
const PING_EVERY: Duration = Duration::from_secs(2);
const PING_LIMIT: Duration = Duration::from_secs(20);
/// Only a backstop: a node that stops answering is noticed by its pings.
const STEP_LIMIT: Duration = Duration::from_secs(7 * 24 * 3600);

/// Why a node could not do its part.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Fault {
    #[error("it restarted, or has moved on to another cycle")]
    NotInCycle,
    #[error("it restarted or is catching up")]
    CatchingUp,
    #[error(transparent)]
    Store(#[from] store::Error),
    /// `pin` is a position in the coordinator's list.
    #[error("{cause}")]
    DamagedMap { pin: u32, cause: String },
    /// What lies below the page cannot be marked.
    #[error("a page of a map may be on {unheard}")]
    Unknown { pin: u32, unheard: tree::Unheard },
    #[error("{0}")]
    Unreachable(String),
}

/// A page to walk, and one of the pins that lead to it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Visit {
    pub page: Fingerprint,
    pub pin: u32,
}

/// Only the catalog of this epoch is collected.
#[derive(Serialize, Deserialize)]
pub struct RunCycle(pub catalog::Epoch);

#[derive(Serialize, Deserialize)]
pub struct Ping;

/// Joins a cycle, leaving any older one. Answered with the highest stamp that the node has seen.
#[derive(Serialize, Deserialize)]
pub struct Begin {
    pub cycle: u64,
    /// Earlier cycles whose marks are still needed.
    pub keep: Vec<u64>,
    /// See [`store::Store::stamp_at_least`].
    pub least_stamp: u64,
}

/// What the pins of a walk promise.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Everything below them is here.
    #[default]
    Whole,
    /// Whatever is here must be kept, but none of it is missed or resealed.
    Sent,
    /// As `Sent`, but holds still keep all that has arrived, so a page may be passed over unproven.
    /// So may one that [only a backup can name](site::Pin::FORMER).
    Held,
    /// As `Sent`, but a page that the walk of the sources' maps did not meet may be this site's own.
    Folded,
    /// As `Folded`, once the sources' maps have all arrived. No page can be on its way.
    Own,
}

/// The pages that a node has walked in one round.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Walked {
    pub pages: u64,
    pub were_some_absent: bool,
    pub lost: LostPages,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Deliver {
    pub cycle: u64,
    pub reach: Reach,
    /// The prefixes of data chunks to mark.
    pub data: Vec<u64>,
    pub pages: Vec<Fingerprint>,
    pub visits: Vec<Visit>,
}

/// Walks the pages that are waiting. Answered with their number, once everything that they lead to
/// has been delivered.
#[derive(Serialize, Deserialize)]
pub struct Walk {
    pub cycle: u64,
    pub reach: Reach,
    pub plan: Plan,
    /// A page that should be here and is proven absent is counted, and does not fail the walk.
    pub passes_lost: bool,
}

/// Whether the node has this cycle's marks for all that it keeps under the plan.
#[derive(Serialize, Deserialize)]
pub struct HasMarks {
    pub cycle: u64,
    pub plan: Plan,
}

/// Has every chunk that the node stores marked, at each node that keeps it.
#[derive(Serialize, Deserialize)]
pub struct MarkAll {
    pub cycle: u64,
    pub plan: Plan,
}

/// Makes the marks durable.
#[derive(Serialize, Deserialize)]
pub struct Save {
    pub cycle: u64,
    pub plan: Plan,
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub missing: Missing,
    /// So the node may have some of those after all.
    pub has_read_errors: bool,
}

/// Reseals the marked pages, unless `stamp` is `None`, and stops trusting seals under `below`.
#[derive(Serialize, Deserialize)]
pub struct Reseal {
    pub cycle: u64,
    pub stamp: Option<u64>,
    pub below: u64,
}

/// Sweeps if told to, and leaves the cycle.
#[derive(Serialize, Deserialize)]
pub struct End {
    pub cycle: u64,
    pub sweep: Option<Sweep>,
    /// See [`crate::rules::accounted_below`].
    pub accounted_below: u64,
}

rpc::method!(RunCycle, "collect.run.v2" -> Result<Result<Report, Error>, Fault>);
rpc::method!(Ping, "collect.ping.v1" -> ());
rpc::method!(Begin, "collect.begin.v2" -> Result<u64, Fault>);
rpc::method!(Deliver, "collect.deliver.v2" -> Result<(), Fault>);
rpc::method!(Walk, "collect.walk.v3" -> Result<Walked, Fault>);
rpc::method!(HasMarks, "collect.has_marks.v1" -> Result<bool, Fault>);
rpc::method!(MarkAll, "collect.mark_all.v1" -> Result<(), Fault>);
rpc::method!(Save, "collect.save.v1" -> Result<Saved, Fault>);
rpc::method!(Reseal, "collect.reseal.v1" -> Result<(), Fault>);
rpc::method!(End, "collect.end.v1" -> Result<Freed, Fault>);

/// Waits for the answer for as long as the node is up and answers pings.
pub async fn call<T, M>(site: &Site, peer: &Peer, request: &M) -> Result<T, Fault>
where
    M: Method<Reply = Result<T, Fault>>,
{
    let endpoint = site.endpoint();
    let down = async {
        // The hint may lag behind a node that has just come back.
        tokio::time::sleep(PING_EVERY).await;
        let mut members = site.catalog().members();
        let _ = members.wait_for(|members| members.is_loaded() && !members.is_up(&peer.name)).await;
        format!("{} is down", peer.name)
    };
    tokio::select! {
           reply = endpoint.call_on(LANE, peer, request, STEP_LIMIT) => {
               reply.map_err(|error| Fault::Unreachable(error.to_string()))?
           }
           error = endpoint.silence(LANE, peer, &Ping, PING_EVERY, PING_LIMIT) => {
    Err(Fault::Unreachable(error.to_string()))
    }
           cause = down => Err(Fault::Unreachable(cause)),
       }
}

/// A node that is down may still answer, but be unable to call its peers or to use its disk.
pub async fn require_up(site: &Site, peer: &Peer) -> Result<(), Fault> {
    let mut members = site.catalog().members();
    // The hint may lag behind a node that has just come back.
    let up = members.wait_for(|members| members.is_up(&peer.name));
    let up = tokio::time::timeout(PING_EVERY, up).await.map(drop);
    up.map_err(|_| Fault::Unreachable(format!("{} is down", peer.name)))
}

/// Sends each node of the plan its parcel, unless that is empty.
pub async fn deliver(site: &Site, plan: &Plan, parcels: &[Deliver]) -> Result<(), Fault> {
    let full = plan.nodes.iter().zip(parcels).filter(|(_, parcel)| {
        !(parcel.data.is_empty() && parcel.pages.is_empty() && parcel.visits.is_empty())
    });
    let calls: Vec<_> = full.map(|(peer, parcel)| call(site, peer, parcel)).collect();
    futures::future::try_join_all(calls).await.map(drop)
}

pub fn empty_parcels(cycle: u64, plan: &Plan, reach: Reach) -> Vec<Deliver> {
    plan.nodes.iter().map(|_| Deliver { cycle, reach, ..Deliver::default() }).collect()
}
