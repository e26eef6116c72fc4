//! The catalog's account of guests that are moving with their memory.
//!
//! A QEMU lives while a [`Transit`] or an [`Assignment`] names it, but runs only under an assignment,
//! with its disks attached. Disks have one writer, so a guest runs in at most one place.
//!
//! A move has a transit at each end. Whichever end then has the flock's disks [launches](Transit::launch)
//! the guest that lies paused in its transit, and the other end gives its transit up.

use std::time::Duration;

use catalog::{CatalogError, Dump, Record, Txn};
use format::{Name, Root};
use link::Transfer;
use serde::{Deserialize, Serialize};

use crate::record::VmId;
use crate::{Assignment, Hardware, VmSpec};

/// Keeps one VM's QEMU on a host, for one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transit {
    pub job: String,
    pub flock: String,
    pub host: Name,
    pub spec: VmSpec,
    /// Names the QEMU, as [`Assignment::guest`] does.
    pub guest: String,
    /// `None` at the source.
    pub landing: Option<Landing>,
}

/// What a host needs to take a guest's memory in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landing {
    pub hardware: Hardware,
    pub network: bool,
    /// A recent state of each disk, which the job keeps, and then the boot files. Pages are looked for there.
    pub roots: Vec<Root>,
    /// `None` within a site.
    pub arriving: Option<Transfer>,
    /// Becomes [`Assignment::late_for`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_for: Option<Duration>,
    /// The disk that the guest reboots from at the host which it leaves, if that host has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot_disk: Option<usize>,
}

impl Record for Transit {
    const TABLE: &str = "host_berth";
}

impl Transit {
    /// The transit that keeps a running guest once its launch has ended.
    pub fn departing(job: &str, vm: &Assignment) -> Self {
        Self {
            job: job.into(),
            flock: vm.flock.clone(),
            host: vm.host.clone(),
            spec: vm.spec.clone(),
            guest: vm.guest_id().launch,
            landing: None,
        }
    }

    pub fn landing(job: &str, flock: String, host: Name, spec: VmSpec, landing: Landing) -> Self {
        Self { job: job.into(), flock, host, spec, guest: job.into(), landing: Some(landing) }
    }

    /// Makes a new assignment take the guest over, in place of booting one.
    pub fn launch(&self, tx: &Txn, vm: Assignment) -> Assignment {
        self.give_up(tx);
        let late_for = self.landing.as_ref().and_then(|landing| landing.late_for);
        let (host, guest) = (self.host.clone(), Some(self.guest.clone()));
        Assignment { host, guest, late_for, power_off: None, ..vm }
    }

    pub fn save(&self, tx: &Txn) {
        tx.put(&self.key(), self);
    }

    /// Its host kills the QEMU, unless an assignment names it.
    pub fn give_up(&self, tx: &Txn) {
        tx.delete::<Self>(&self.key());
    }

    pub(crate) fn key(&self) -> String {
        key(&self.job, &self.spec.name, &self.host)
    }

    pub(crate) fn guest_id(&self) -> VmId {
        VmId { flock: self.flock.clone(), vm: self.spec.name.clone(), launch: self.guest.clone() }
    }
}

pub(crate) fn key(job: &str, vm: &Name, host: &Name) -> String {
    format!("{job}/{vm}/{host}")
}

/// A job's transits at this site, by VM name.
#[rpc::boxed]
pub async fn transits(tx: &Txn, job: &str) -> Result<Vec<Transit>, CatalogError> {
    Ok(tx.list(&format!("{job}/")).await?.into_iter().map(|(_, transit)| transit).collect())
}

#[rpc::boxed]
pub async fn give_up_transits(tx: &Txn, job: &str) -> Result<(), CatalogError> {
    transits(tx, job).await?.iter().for_each(|transit| transit.give_up(tx));
    Ok(())
}

pub(crate) fn after_restore(dump: &mut Dump) -> Result<(), CatalogError> {
    dump.list::<Transit>()?.iter().for_each(|(key, _)| dump.delete::<Transit>(key));
    Ok(())
}
