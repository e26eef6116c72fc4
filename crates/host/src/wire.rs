//! What an agent answers, apart from cuts. Every request names launches, never just VMs.

use std::time::Duration;

use link::Transfer;
use rpc::{Endpoint, Method, Peer};
use serde::{Deserialize, Serialize};

use crate::record::VmId;
use crate::{Awaited, HostError, VmSpec, VmState, Want, Warm};

/// Nothing large travels to a host, so one lane serves all calls without delaying a cut.
pub const LANE: u8 = 40;
const PING_EVERY: Duration = Duration::from_millis(500);
/// The silence after which a host counts as away.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// Waits for as long as the work takes, provided that the host goes on answering pings.
pub async fn call<M: Method>(
    endpoint: &Endpoint,
    host: &Peer,
    request: &M,
    patience: Duration,
) -> Result<M::Reply, HostError> {
    let answer = tokio::select! {
        biased;
        answer = async { endpoint.pooled(LANE, host).await?.call(request).await } => answer,
        error = endpoint.silence(LANE, host, &Ping, PING_EVERY, patience) => Err(error),
    };
    answer.map_err(|error| HostError::Unreachable {
        host: host.name.clone(),
        cause: error.to_string(),
    })
}

#[derive(Serialize, Deserialize)]
pub struct Ping;

rpc::method!(Ping, "host.ping.v1" -> ());

impl crate::Hosts {
    /// Whether this node's calls get through to `host`.
    pub async fn answers(&self, host: &format::Name) -> bool {
        self.call(host, &Ping, PATIENCE).await.is_ok()
    }
}

/// Passes on wants that the catalog has, and answers once each has an outcome or has been replaced.
#[derive(Serialize, Deserialize)]
pub struct Follow {
    pub vms: Vec<(Want, VmId)>,
    /// It answers after this time in any case.
    pub patience: Duration,
}

rpc::method!(Follow, "host.follow.v1" -> Result<Vec<Report>, HostError>);

/// Answers, for each VM, why QEMU could not start it. Changes nothing, so it names no launch.
#[derive(Serialize, Deserialize)]
pub struct CheckStart {
    /// JSON, because a [`VmSpec`] leaves fields out.
    vms: String,
    pub network: bool,
}

impl CheckStart {
    pub fn new(vms: &[&VmSpec], network: bool) -> Self {
        Self { vms: serde_json::json!(vms).to_string(), network }
    }

    pub fn vms(&self) -> Vec<VmSpec> {
        serde_json::from_str(&self.vms).unwrap_or_default()
    }
}

rpc::method!(CheckStart, "host.check_start.v1" -> Vec<Option<String>>);

/// Gives each VM, and its guest, the disks that its assignment now has.
#[derive(Serialize, Deserialize)]
pub struct Refit(pub Vec<VmId>);

rpc::method!(Refit, "host.refit.v1" -> Result<Vec<()>, HostError>);

/// Fails if a shut-down is bound to be refused. Answers, for each, whether its guest can be asked.
#[derive(Serialize, Deserialize)]
pub struct CheckShutDown(pub Vec<VmId>);

rpc::method!(CheckShutDown, "host.check_shut_down.v1" -> Result<Vec<bool>, HostError>);

/// Answers, for each, with any disk that is known not to be the flock's.
#[derive(Serialize, Deserialize)]
pub struct CheckDisks(pub Vec<VmId>);

rpc::method!(CheckDisks, "host.check_disks.v1" -> Result<Vec<Result<(), HostError>>, HostError>);

/// Answers, for each, whether it has proof that no guest is on and no client has the disks.
#[derive(Serialize, Deserialize)]
pub struct IsVacant(pub Vec<VmId>);

rpc::method!(IsVacant, "host.is_vacant.v1" -> Result<Vec<bool>, HostError>);

/// Answers, for each, whether its guest has powered off by itself, or died.
#[derive(Serialize, Deserialize)]
pub struct HasPoweredOff(pub Vec<VmId>);

rpc::method!(HasPoweredOff, "host.powered_off.v1" -> Result<Vec<bool>, HostError>);

/// Answers, for each, once its guest is held to the catalog's present grants, or with why it is not.
#[derive(Serialize, Deserialize)]
pub struct ConfirmGrants(pub Vec<VmId>);

rpc::method!(ConfirmGrants, "host.confirm_grants.v1" -> Result<Vec<Result<(), String>>, HostError>);

/// Ends launches whose assignments are gone. Answers, for each, whether its disks were detached.
#[derive(Serialize, Deserialize)]
pub struct End(pub Vec<VmId>);

rpc::method!(End, "host.end.v1" -> Vec<bool>);

#[derive(Serialize, Deserialize)]
pub struct Status(pub Vec<VmId>);

rpc::method!(Status, "host.status.v1" -> Result<Vec<Report>, HostError>);

#[derive(Serialize, Deserialize)]
pub struct Prewarm {
    pub vms: Vec<Warm>,
    pub arriving: Option<Transfer>,
}

rpc::method!(Prewarm, "host.prewarm.v1" -> ());

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    pub state: VmState,
    /// Its sockets are listening.
    pub is_served: bool,
    pub awaits: Option<Awaited>,
    pub has_lost_memory: bool,
    pub is_unbegun: bool,
    /// Its guest has been started, whatever has become of it since.
    pub has_begun: bool,
    pub is_ready: Option<bool>,
    /// The VMs that come after it must wait for it to be ready.
    pub is_awaited: bool,
    pub error: Option<String>,
    /// Of the shut-down that is wanted.
    pub time_left: Option<Duration>,
    /// What has come of the want that [`Follow`] named.
    pub outcome: Option<Result<Stage, HostError>>,
}

impl Report {
    pub fn unknown(error: HostError) -> Self {
        let (state, text) = (VmState::Unknown, error.to_string());
        Self { state, error: Some(text), outcome: Some(Err(error)), ..Self::default() }
    }
}

/// Where a host has done all that it can for a want, or all that is worth waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The guest is owed a start, and gets none under this want. That does not prove it off.
    Waiting,
    /// Its host goes on by itself once it knows the boot disk.
    Delayed,
    /// The guest has had its start, though it may have powered off since.
    Begun,
    /// There is proof of that, and no client is let in.
    Off,
}
