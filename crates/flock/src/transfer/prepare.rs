//! What the destination of a move does while the guests still run at the source.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use catalog::Txn;
use format::Root;
use futures::{StreamExt, TryStreamExt, stream};
use host::{HostError, Warm};
use link::{Class, LinkSource, Transfer};
use tokio_util::sync::CancellationToken;

use super::destination::Event;
use super::figures::{Pacer, report};
use super::{incoming, room};
use crate::records::{Cargo, Flock, Incoming, Job, Reached};
use crate::runner::Runner;
use crate::{Error, Flocks, Result};

/// The guests are stopped when about this much of the boot set's time remains. Their shutdown, the
/// hand-over and the first of their boots then overlap it.
const STOP_LEAD: Duration = Duration::from_millis(1500);
/// A boot that reads many places also misses in many, so more of the boot set can cross meanwhile.
const STOP_LEAD_PER_RANGE: Duration = Duration::from_millis(6);
const STOP_LEAD_MAX: Duration = Duration::from_secs(4);

/// Kernels are asked for in parts, since a flock may have thousands, of up to 1 GiB each.
const KERNEL_PART_BYTES: u64 = 32 << 20;
const KERNEL_PARTS_AT_ONCE: usize = 8;

type Received = Job<Incoming>;

/// Reserves room, brings the kernels, and then brings the boot set while it warms the hosts.
pub async fn prepare(
    runner: &Runner,
    job: &Received,
    transfer: &Transfer,
    cargo: &Cargo,
) -> Result<()> {
    let link = &runner.flocks.link;
    let mut blobs: Vec<_> = cargo.description.specs().flat_map(|spec| spec.boot_blobs()).collect();
    blobs.retain(|_| !job.task.disks_only);
    blobs.sort_unstable_by_key(|root| root.top.map(|top| top.page));
    blobs.dedup();
    // A repeat move lacks little of its boot set, so waiting for it would mostly add round trips.
    let is_staged = cargo.wanted.iter().all(|it| it.profile.is_none() || it.basis.is_some())
        && (blobs.is_empty() || cargo.wanted.iter().any(|wanted| wanted.basis.is_some()));
    let reached = if is_staged { Reached::Staged } else { Reached::Checked };
    if cargo.has_many_changes && job.task.reached < Reached::Checked {
        Box::pin(room::admit(runner, transfer, cargo, Reached::Recorded)).await?;
        tokio::select! {
            brought = Box::pin(link.bring_many_changes(transfer, &cargo.wanted)) => brought?,
            never = keep_reporting(runner, job) => match never {},
        }
    }
    Box::pin(room::admit(runner, transfer, cargo, reached)).await?;
    tracing::debug!(job = job.id, "there is room");
    let source = &link.source(transfer, Class::Boot);
    let nearly_staged = &CancellationToken::new();
    let checked = async {
        nearly_staged.cancelled().await;
        incoming::tell(runner, Event::Reached(Reached::Staged)).await
    };
    let staged = async {
        Ok(Box::pin(link.stage_with_notice(transfer, &cargo.wanted, stop_lead, nearly_staged))
            .await?)
    };
    let warmed = async {
        prewarm(runner, job, transfer, cargo).await;
        Ok(())
    };
    // No guest can start without its kernel, so a late one holds up the stop, whereas a late boot set
    // crosses during the shutdown. Beside boot sets, a kernel would get one link node's share of the link.
    let brought = async {
        summon_whole(source, &blobs).await?;
        tokio::try_join!(staged, warmed)
    };
    let mapping = async {
        // The rest would take processors from the boot sets.
        let enough = CancellationToken::new();
        enough
            .run_until_cancelled(Box::pin(link.bring_maps(transfer, &cargo.wanted, &enough)))
            .await;
        std::future::pending().await
    };
    tokio::select! {
        done = async { tokio::try_join!(checked, brought) } => done?,
        never = mapping => never,
        never = keep_reporting(runner, job) => match never {},
    };
    Ok(())
}

async fn keep_reporting(runner: &Runner, job: &Received) -> Infallible {
    let pacer = Pacer::start();
    loop {
        pacer.tick().await;
        report(runner, job, |_| {}).await;
    }
}

/// Brings files to this site, and reads none of their data.
async fn summon_whole(source: &LinkSource, files: &[Root]) -> Result<()> {
    let mut parts = Vec::new();
    for root in files {
        let starts = (0..root.size).step_by(KERNEL_PART_BYTES as usize);
        parts.extend(starts.map(|start| (*root, start..root.size.min(start + KERNEL_PART_BYTES))));
    }
    let summon = |(root, range)| async move {
        let extents = tree::extents(source, root, &[range]).await?;
        let mut seen = HashSet::new();
        let ids = extents.iter().map(|extent| extent.chunk).filter(|id| seen.insert(*id));
        Ok(source.summon(ids.collect()).await?)
    };
    stream::iter(parts).map(Ok).try_for_each_concurrent(KERNEL_PARTS_AT_ONCE, summon).await
}

fn stop_lead(boot_ranges: usize) -> Duration {
    STOP_LEAD_PER_RANGE.mul_f64(boot_ranges as f64).clamp(STOP_LEAD, STOP_LEAD_MAX)
}

/// Chooses the VMs' hosts and has them start filling their caches. A failure only costs time.
pub async fn prewarm(runner: &Runner, job: &Received, transfer: &Transfer, cargo: &Cargo) {
    let specs = &cargo.description.specs().cloned().collect::<Vec<_>>();
    let choose = |tx: Txn, job: Received| async move {
        let mut flock = job.load_flock(&tx).await?;
        let hosts =
            runner.flocks.hosts.placing(&flock.key.path()).choose(specs, &flock.hosts).await?;
        if hosts != flock.hosts {
            flock.hosts = hosts;
            flock.save(&tx);
        }
        Ok(flock.hosts)
    };
    let Ok(chosen) = runner.update(choose).await else { return };
    let warm = cargo.description.vms.iter().map(|vm| Warm {
        host: chosen[&vm.spec.name].clone(),
        blobs: vm.spec.boot_blobs().filter(|_| !job.task.disks_only).collect(),
        disks: vm.disks.iter().map(|image| (image.root, image.profile)).collect(),
    });
    let (hosts, warm, transfer) = (runner.flocks.hosts.clone(), warm.collect(), transfer.clone());
    tokio::spawn(async move { hosts.prewarm(warm, Some(&transfer)).await });
}

/// Why a hand-over must be refused, if the hosts have filled since the offer. The flock can still run at its
/// source. The choice counts as load, so that two flocks do not take the same seats.
pub async fn lack_of_seats(
    flocks: &Flocks,
    job: &Received,
    flock: &Flock,
    cargo: &Cargo,
) -> Option<Error> {
    // Guests that move live are on their hosts already.
    let (off, boots) = (job.task.off(cargo), job.task.memory_bytes.is_none());
    let specs = cargo.description.specs().filter(|vm| boots && !off.contains(&vm.name));
    let specs = Some(Vec::from_iter(specs.cloned())).filter(|specs| !specs.is_empty())?;
    // An earlier host would be kept even if it were full.
    match flocks.hosts.placing(&flock.key.path()).choose(&specs, &Default::default()).await {
        Err(HostError::Unavailable(cause)) => {
            Some(Error::Conflict(format!("at site {}, {cause}", flocks.name)))
        }
        _ => None,
    }
}
