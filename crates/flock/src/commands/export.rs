//! `export`: keeping one state of a flock readable while a client fetches it.

use catalog::Txn;
use format::Name;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::lease::{Lease, Purpose, ended};
use crate::commands::snapshot::Awaited;
use crate::flocks::Once;
use crate::records::{Flock, Key, random_id};
use crate::{Description, Error, Flocks, Result};

/// Any fold of a disk that a transaction has read makes it start over.
const VMS_PINNED_AT_ONCE: usize = 32;

/// A snapshot that stays readable, even if it is deleted, until the export ends. Deleting the whole
/// flock ends it.
#[derive(Clone, Debug)]
pub struct Export {
    pub id: String,
    /// Empty for the present state of a stopped flock.
    pub snapshot: String,
    pub description: Description,
}

/// What a request's first export was of.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Exported {
    /// The one that it took, if the flock was running.
    snapshot: Option<Name>,
    digest: u64,
}

fn changed(key: &Key) -> Error {
    Error::Conflict(format!(
        "{key} has changed since it was exported under this request id; choose a new one"
    ))
}

impl Flocks {
    /// With no `snapshot`, the flock's present state. That of a running flock is snapshotted first.
    pub async fn export_begin(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<Export> {
        self.export_begin_once(project, flock, snapshot, None).await
    }

    /// As [`Self::export_begin`]. A repeat gives the same bytes as the first request with its id, or fails.
    #[rpc::boxed]
    pub async fn export_begin_once(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
        request_id: Option<&String>,
    ) -> Result<Export> {
        let key = &Key::new(project, flock);
        let once = &Once::new("export", key, &(), request_id)?;
        if snapshot.is_some() {
            return self.pin_state(key, snapshot, true).await;
        }
        let earlier =
            self.transact(|tx| async move { once.earlier::<Exported>(&tx).await }).await?;
        let cut = match earlier {
            Some(Exported { snapshot: None, .. }) if self.flock(key).await?.mode().is_some() => {
                return Err(changed(key));
            }
            Some(first) => first.snapshot,
            None => self.snapshot_if_running(key, once, None, Awaited::Whole).await?,
        };
        let export = self.pin_state(key, cut.as_ref(), true).await?;
        let digest = |it: &Description| xxh3_64(serde_json::json!(it).to_string().as_bytes());
        // Boot profiles change when a guest merely reads. The receipts of 0.8.0 have them in their digests.
        let mut content = export.description.clone();
        content.vms.iter_mut().flat_map(|vm| &mut vm.disks).for_each(|disk| disk.profile = None);
        let this = &Exported { snapshot: cut, digest: digest(&content) };
        let former = Exported { digest: digest(&export.description), ..this.clone() };
        let first = self.once(once, |_| async { Ok(this.clone()) }).await;
        if first.as_ref().is_ok_and(|first| [this, &former].contains(&first)) {
            return Ok(export);
        }
        self.export_end(project, &export.id).await?;
        first.and(Err(changed(key)))
    }

    /// An open export. One that nobody asks for in an hour is ended.
    #[rpc::boxed]
    pub async fn export(&self, project: &Name, id: &str) -> Result<Export> {
        self.touch(project, id).await.and_then(as_export)
    }

    #[rpc::boxed]
    pub async fn export_end(&self, project: &Name, id: &str) -> Result<()> {
        self.end_lease(project, id, |purpose| matches!(purpose, Purpose::Export { .. })).await
    }

    /// Keeps a snapshot or the present state readable, under an export's lease. Without `one_cut`,
    /// a running flock's disks are taken as last folded.
    pub(crate) async fn pin_state(
        &self,
        key: &Key,
        snapshot: Option<&Name>,
        one_cut: bool,
    ) -> Result<Export> {
        let open = |tx| async move {
            let mut flock = Flock::load(&tx, key).await?;
            let mut later = Vec::new();
            if let Some(disks) = flock.disks.as_mut().filter(|disks| disks.mode.is_some())
                && flock.standing.live
                && snapshot.is_none()
                && !one_cut
            {
                later = disks.vms.split_off(disks.vms.len().min(VMS_PINNED_AT_ONCE));
            }
            let (description, entry) = flock.state(&tx, snapshot).await?;
            let (snapshot, id) = entry.map(|entry| (entry.label.name, entry.label.id)).unzip();
            match &snapshot {
                Some(name) => drop(flock.whole(Some(name))?),
                None if one_cut && flock.mode().is_some() => {
                    return Err(Error::Unavailable(format!(
                        "{key} was launched just now; try again"
                    )));
                }
                None => flock.require_whole()?,
            }
            let purpose = Purpose::Export { snapshot, description: description.clone() };
            let mut lease = Lease::open(&tx, random_id(), key, purpose, Some(&description));
            // A verification ends with its request.
            if one_cut {
                self.admit_export(&tx, (&flock, &lease.id), id, &description).await?;
            }
            if !later.is_empty() {
                lease.parts = Some(later.len().div_ceil(VMS_PINNED_AT_ONCE));
                tx.put(&lease.id, &lease);
            }
            Ok((lease, Vec::from_iter(later.into_iter().map(|vm| vm.name))))
        };
        let (lease, later) = &self.transact(open).await?;
        let mut export = as_export(lease.clone())?;
        let pin =
            |(at, vms)| self.transact(move |tx| async move { pin_vms(&tx, lease, at, vms).await });
        // Folds that sweep through the disks hold up each part in turn, so none waits for the one before.
        let pins = Vec::from_iter(later.chunks(VMS_PINNED_AT_ONCE).enumerate().map(pin));
        for part in join_all(pins).await {
            match part {
                Ok(part) => export.description.vms.extend(part.vms),
                Err(error) => {
                    _ = self.export_end(&key.project, &export.id).await;
                    return Err(error);
                }
            }
        }
        Ok(export)
    }
}

/// Adds the present disks of these VMs to what the lease keeps.
async fn pin_vms(tx: &Txn, lease: &Lease, at: usize, vms: &[Name]) -> Result<Description> {
    Lease::find(tx, &lease.flock.project, &lease.id).await?.ok_or_else(|| ended(&lease.id))?;
    let flock = Flock::load(tx, &lease.flock).await?;
    flock.require_whole()?;
    let mut disks = flock.live()?.clone();
    disks.vms.retain(|vm| vms.contains(&vm.name));
    // Read last, so that a fold has little time to come before the commit.
    let part = disks.describe(tx).await?;
    lease.pin_part(tx, at, &part);
    Ok(part)
}

fn as_export(lease: Lease) -> Result<Export> {
    match lease.purpose {
        Purpose::Export { snapshot, description } => Ok(Export {
            id: lease.id,
            snapshot: snapshot.as_deref().unwrap_or_default().into(),
            description,
        }),
        _ => Err(ended(&lease.id)),
    }
}
