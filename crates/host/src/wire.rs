//! What an agent answers, apart from cuts. Every request names launches, never just VMs.

use std::time::Duration;

use link::Transfer;
use rpc::{Endpoint, Method, Peer};
use serde::{Deserialize, Serialize};

use crate::record::VmId;
use crate::{HostError, VmSpec, VmState, Warm};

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

/// Serves every VM's disks and makes its QEMU ready.
#[derive(Serialize, Deserialize)]
pub struct Start(pub Vec<(VmId, Starting)>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Starting {
    /// The guest also begins to run.
    pub runs: bool,
    /// The [`shut_downs`](crate::Assignment::shut_downs) that the sender knows of.
    pub shut_downs: u32,
}

rpc::method!(Start, "host.start.v1" -> Result<Vec<Report>, HostError>);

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

/// Fails if a shut-down is bound to be refused. Changes nothing.
#[derive(Serialize, Deserialize)]
pub struct CheckShutDown(pub Vec<VmId>);

rpc::method!(CheckShutDown, "host.check_shut_down.v1" -> Result<Vec<Report>, HostError>);

#[derive(Serialize, Deserialize)]
pub struct ShutDown {
    /// Each with its [`shut_downs`](crate::Assignment::shut_downs).
    pub vms: Vec<(VmId, u32)>,
    pub timeout: Duration,
    /// The launches will be ended whatever comes of it, so no guest that obeys is booted again.
    pub is_forced: bool,
}

rpc::method!(ShutDown, "host.shut_down.v1" -> Result<Vec<()>, HostError>);

#[derive(Serialize, Deserialize)]
pub struct GetPower(pub Vec<VmId>);

rpc::method!(GetPower, "host.power.v1" -> Result<Vec<Power>, HostError>);

/// Whether a guest is meant to run.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Power {
    On,
    /// It was on until a shut-down asked it to go, and may have gone.
    Asked,
    /// It powered off by itself, or died.
    Off,
}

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

#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub state: VmState,
    pub is_put_off: bool,
    pub error: Option<String>,
}
