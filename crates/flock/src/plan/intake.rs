//! Whether a destination could take a plan's moves all together. A move's own dry run counts only itself.

use std::collections::HashMap;
use std::time::Duration;

use format::Name;
use host::{Mode, VmSpec};
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use crate::handover::Standing;
use crate::protect::readiness::{self, Demand};
use crate::records::{Flock, Key};
use crate::transfer::wire::{decode, encode};
use crate::{Flocks, MoveRequest, Result, Usage, vms};

const TIMEOUT: Duration = Duration::from_secs(120);

/// A flock as it would live at its destination.
#[derive(Serialize, Deserialize)]
pub struct Applicant {
    flock: Key,
    lineage: String,
    usage: Usage,
    mode: Mode,
    /// Those that would start.
    vms: Vec<VmSpec>,
}

/// [`Applicant`]s, encoded as a letter is.
#[derive(Serialize, Deserialize)]
struct Weigh(bytes::Bytes);

rpc::method!(Weigh, "flock.weigh.v1" -> Result<Vec<(String, String)>>);

/// Fails unless the receiver could store so many bytes.
#[derive(Serialize, Deserialize)]
struct FindRoom(u64);

rpc::method!(FindRoom, "flock.find-room.v1" -> Result<()>);

impl Applicant {
    pub fn new(flock: &Flock, request: &MoveRequest) -> Result<Self> {
        let mut vms = flock.live()?.vms.clone();
        let off = flock.off();
        vms.retain(|vm| {
            !off.contains(&vm.name) && (flock.mode().is_some() || !request.keep_stopped)
        });
        let mode = match request.disks_only || flock.is_disks_only() {
            true => Mode::DisksOnly,
            false => Mode::Qemu { network: !flock.isolated },
        };
        let (lineage, usage) = (flock.lineage.clone(), flock.usage());
        Ok(Self { flock: flock.key.clone(), lineage, usage, mode, vms })
    }
}

/// The path of each flock that would not fit beside those before it, and why.
pub async fn ask(flocks: &Flocks, to: &Name, all: &[Applicant]) -> Result<Vec<(String, String)>> {
    flocks.ask(to, &Weigh(encode(&all)), TIMEOUT).await
}

pub async fn require_room(flocks: &Flocks, to: &Name, bytes: u64) -> Result<()> {
    flocks.ask(to, &FindRoom(bytes), TIMEOUT).await
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, FindRoom(bytes)| async move {
        flocks.caller(&call).await?;
        crate::transfer::room::require(&flocks, bytes).await
    });
    wan.handle_with(flocks, |flocks, call: Call, Weigh(bytes)| async move {
        let from = flocks.caller(&call).await?;
        Box::pin(weigh(&flocks, &from, decode(&bytes)?)).await
    });
}

async fn weigh(flocks: &Flocks, from: &Name, all: Vec<Applicant>) -> Result<Vec<(String, String)>> {
    let mut found = HashMap::<_, _>::from_iter(flocks.catalog().list::<Flock>("").await?);
    let held = Vec::from_iter(all.iter().map(|it| {
        let flock = found.remove(&it.flock.path());
        let unknown = || Flock::new(it.flock.clone(), it.lineage.clone(), Standing::founded(from));
        flock.filter(|flock| flock.lineage == it.lineage).unwrap_or_else(unknown)
    }));
    let mut demands = Vec::new();
    for (it, flock) in all.iter().zip(&held) {
        let read = |tx| async move { vms::as_run(&tx, flock, it.mode, it.vms.iter()).await };
        let gain = Usage { snapshots: 1, ..it.usage.over(flock.usage()) };
        demands.push(Demand { flock, gain, mode: it.mode, vms: flocks.transact(read).await });
    }
    let unready = readiness::shortages(flocks, &demands).await?;
    Ok(unready.into_iter().map(|it| (it.flock, it.cause)).collect())
}
