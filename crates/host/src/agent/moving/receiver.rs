//! Starts the QEMU that will take an arriving guest over.

use futures::future::OptionFuture;
use tokio::time::{sleep, timeout};

use super::Held;
use crate::agent::boot_disk::{self, SECTOR};
use crate::agent::boot_files::Unloaded;
use crate::agent::{Host, RETRY_PAUSE, ability, console};
use crate::grant::Grants;
use crate::qemu::{Guest, Machine};
use crate::{Hardware, HostError, Landing, paths};

pub async fn spawn(host: &Host, held: &Held, landing: &Landing) -> Result<Guest, HostError> {
    let (transit, dir, takes_over) = (&held.transit, &held.dir, Some(&landing.hardware));
    let here = |cause: String| held.fault(format!("on host {}, {cause}", host.me));
    let (spec, arriving) = (&transit.spec, landing.arriving.as_ref());
    if landing.hardware.is_hooked {
        let program = host.config.qemu_hook.as_ref();
        let program = program.ok_or_else(|| here("there is no QEMU hook; give it one".into()))?;
        let spawned = Guest::spawn_by_hook(program, &transit.flock, spec, takes_over, dir).await;
        return spawned.map_err(|error| here(error.to_string()));
    }
    let obstacles =
        ability::obstacles(&host.config, std::slice::from_ref(spec), landing.network, &[]);
    obstacles.await.into_iter().flatten().try_for_each(|cause| Err(here(cause)))?;
    let load = |blob| await_boot_file(arriving.is_some(), move || host.boot_file(blob, arriving));
    let boot_file = |blob: Option<_>| OptionFuture::from(blob.map(&load));
    let (kernel, initrd) = tokio::join!(boot_file(spec.kernel), boot_file(spec.initrd));
    let (kernel, initrd) = (kernel.transpose()?, initrd.transpose()?);
    // For when the guest reboots.
    let read = async |i: usize| {
        let (root, first) = (*landing.roots.get(i)?, 0..SECTOR);
        let mut sector = vec![0; SECTOR as usize];
        for (at, bytes) in host.disks.read_root(arriving, root, &[first]).await.ok()? {
            sector.get_mut(at as usize..at as usize + bytes.len())?.copy_from_slice(&bytes);
        }
        Some(sector)
    };
    let sector = async |i: usize| match await_sector(arriving.is_some(), || read(i)).await {
        // The last host passed this disk over.
        None if Some(i) < landing.boot_disk => Some(Vec::new()),
        sector => sector,
    };
    let machine = Machine {
        spec,
        boot_disk: boot_disk::find(spec, sector).await,
        network: landing.network,
        is_private: false,
        grants: Grants::read(host.site.catalog(), &transit.flock, &spec.nics).await?,
        kvm: landing.hardware.kvm,
        cpu_model: None,
        takes_over,
        kernel: kernel.as_ref().map(|file| file.to_path_buf()),
        initrd: initrd.as_ref().map(|file| file.to_path_buf()),
        firmware: &host.config.firmware,
        console: &paths::console(&host.consoles, &transit.guest_id()),
        dir,
        secrets: &host.secrets(),
    };
    console::begin_afresh(machine.console, "");
    Guest::spawn(&host.config, &machine).await.map_err(|error| here(error.to_string()))
}

async fn await_boot_file<T, F>(is_arriving: bool, load: impl Fn() -> F) -> Result<T, Unloaded>
where
    F: Future<Output = Result<T, Unloaded>>,
{
    loop {
        match load().await {
            Err(error) if is_arriving && error.is_out_of_reach() => sleep(RETRY_PAUSE).await,
            loaded => return loaded,
        }
    }
}

/// A move between sites waits for its link anyway. A drain has no reason to.
async fn await_sector<F>(is_arriving: bool, read: impl Fn() -> F) -> Option<Vec<u8>>
where
    F: Future<Output = Option<Vec<u8>>>,
{
    loop {
        match timeout(boot_disk::TIME_MAX, read()).await.ok().flatten() {
            None if is_arriving => sleep(RETRY_PAUSE).await,
            sector => return sector,
        }
    }
}

/// What to tell the operator when that QEMU does not have the guest's hardware.
pub fn mismatch(wanted: &Hardware) -> &'static str {
    match wanted.is_hooked {
        true => {
            "the QEMU hook gave it another processor or size of memory than it has; give both \
             hosts the same domain, with a CPU model that they share"
        }
        false => {
            "the processor differs from the one that the guest has; set `cpu_model` on both hosts \
             to one that they share, and restart the guest once"
        }
    }
}

#[cfg(test)]
#[path = "receiver_tests.rs"]
mod tests;
