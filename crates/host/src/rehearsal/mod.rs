//! What hosts know of a rehearsal's clones: their names, and their private networks.
//!
//! A clone's VMs are assigned under a path that no flock can have, and in a [`Mode`](crate::Mode) that connects
//! no card to a bridge. So all that treats them as ordinary VMs leaves them cut off. Each card is instead a
//! socket, whose frames the agents [switch](switch) among the clone's VMs. See journal/rehearsal.md.

pub(crate) mod switch;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use format::Name;
use serde::{Deserialize, Serialize};

use crate::wire::LANE;
use crate::{HostError, Hosts, VmSpec};

/// No name holds it.
const MARK: char = '#';
/// So that no cut waits behind a guest's traffic.
pub(crate) const FRAMES_LANE: u8 = LANE + 2;
pub(crate) const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// A jumbo frame. Longer ones are dropped.
pub const FRAME_BYTES_MAX: usize = 9216;
/// In one call.
pub const FRAMES_MAX: usize = 128;

/// What stands for the flock in the assignments of its clone `id`.
pub fn rehearsal_path(flock: &str, id: &str) -> String {
    format!("{flock}{MARK}{id}")
}

/// `flock` is as in [`Assignment::flock`](crate::Assignment::flock).
pub fn is_rehearsal(flock: &str) -> bool {
    flock.contains(MARK)
}

/// The networks that these VMs' cards name, in the order by which [`Frame`]s number them.
pub fn networks_of<'a>(vms: impl IntoIterator<Item = &'a VmSpec>) -> Vec<String> {
    let names = vms.into_iter().flat_map(|vm| &vm.nics).map(|nic| &nic.bridge);
    BTreeSet::from_iter(names).into_iter().cloned().collect()
}

/// An Ethernet frame on one of a clone's networks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub network: usize,
    pub bytes: Bytes,
}

/// Frames from the caller's VMs of a clone. A host that has none of its VMs drops them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forward {
    pub flock: String,
    pub frames: Vec<Frame>,
}

rpc::method!(Forward, "host.forward_frames.v1" -> ());

/// Frames from a clone's check. With none, it waits a moment for frames that are for the check.
#[derive(Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub flock: String,
    pub frames: Vec<Frame>,
}

rpc::method!(Exchange, "host.exchange_frames.v1" -> Vec<Frame>);

impl Hosts {
    /// Sends `frames` from the check's port on `host`, or with none returns what has come for it.
    #[rpc::boxed]
    pub async fn exchange_frames(
        &self,
        host: &Name,
        flock: String,
        frames: Vec<Frame>,
    ) -> Result<Vec<Frame>, HostError> {
        let (peer, request) = (self.peer(host).await?, Exchange { flock, frames });
        let answer = self.site.endpoint().call_on(FRAMES_LANE, &peer, &request, CALL_TIME_MAX);
        let silence =
            |cause: rpc::RpcError| HostError::Unavailable(format!("host {host}: {cause}"));
        answer.await.map_err(silence)
    }
}
