//! Changing a stopped flock's VMs and disks in place. No change reads or writes a disk's data.

use catalog::Txn;
use format::Name;
use serde::{Deserialize, Serialize};
use site::Hold;
use utoipa::ToSchema;

use crate::flocks::Once;
use crate::records::{Flock, Key, Rescue, random_id};
use crate::{Description, Error, Flocks, Result, Vm};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    pub change: Change,
    #[serde(default)]
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    GrowDisk {
        vm: String,
        disk: String,
        size: u64,
    },
    RemoveDisk {
        vm: String,
        disk: String,
    },
    RemoveVm {
        vm: String,
    },
    SetVm {
        vm: String,
        cpus: Option<u32>,
        memory_bytes: Option<u64>,
    },
    /// Sets these VMs back to a snapshot, first saving the flock's state as another.
    RestoreVms {
        snapshot: String,
        vms: Vec<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Changed {
    pub flock: String,
    /// The snapshot that holds the state which a restore replaced.
    pub saved_as: Option<String>,
}

/// What an import adds to a flock, instead of replacing it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Addition {
    Vms,
    /// Each VM's disks go to the flock's VM of that name.
    Disks,
}

impl Flocks {
    pub async fn change(
        &self,
        project: &Name,
        flock: &Name,
        request: ChangeRequest,
    ) -> Result<Changed> {
        let (key, change) = (&Key::new(project, flock), &request.change);
        let once = Once::new("change", key, &request, request.request_id.as_ref())?;
        // For the pages that a grown disk gains. Like a fold, it inherits the rest from a pinned root.
        let hold = &self.site.open_hold(&format!("change/{}", random_id()), Hold::FOLD).await?;
        let changed = self.once(&once, |tx| self.apply(tx, key, change, hold)).await;
        // Collection closes it if this fails.
        _ = self.site.close_hold(hold).await;
        changed
    }

    async fn apply(&self, tx: Txn, key: &Key, change: &Change, hold: &Hold) -> Result<Changed> {
        let mut flock = Flock::load(&tx, key).await?;
        let mut description = flock.live()?.describe(&tx).await?;
        flock.require_idle()?;
        flock.require_whole()?;
        let mut saved_as = None;
        match change {
            Change::GrowDisk { vm, disk, size } => {
                let vm = description.vm_mut(vm)?;
                let at = vm.position(disk)?;
                let root = vm.disks[at].root;
                if *size < root.size {
                    return Err(Error::Invalid(format!(
                        "disk {disk} has {} bytes and can only grow; to shrink it, export it and \
                         `import --update --discard`",
                        root.size
                    )));
                }
                let grown = tree::grow(&self.site, &self.site.writer(hold), root, *size).await;
                vm.disks[at].root = grown.map_err(|error| match error {
                    tree::UpdateError::Read(error) => Error::from(error),
                    tree::UpdateError::Write(error) => Error::from(error),
                })?;
                vm.spec.disks[at].size = *size;
                hold.require(&tx).await?;
            }
            Change::RemoveDisk { vm, disk } => {
                let vm = description.vm_mut(vm)?;
                let at = vm.position(disk)?;
                vm.disks.remove(at);
                let removed = vm.spec.disks.remove(at);
                vm.spec.large_sectors.remove(&removed.name);
            }
            Change::RemoveVm { vm } => {
                description.vm_mut(vm)?;
                description.retain_vms(|name| name.as_str() != vm);
            }
            Change::SetVm { vm, cpus, memory_bytes } => {
                let spec = &mut description.vm_mut(vm)?.spec;
                spec.cpus = cpus.unwrap_or(spec.cpus);
                spec.memory_bytes = memory_bytes.unwrap_or(spec.memory_bytes);
                description.check_runnable()?;
            }
            Change::RestoreVms { snapshot, vms } => {
                let entry = flock.whole(Some(&Name::new(snapshot)?))?;
                let mut then = flock.contents_to_boot(&tx, entry).await?;
                for name in vms {
                    let restored = then.vm_mut(name)?.clone();
                    match description.vm_mut(name) {
                        Ok(present) => *present = restored,
                        Err(_) => description.vms.push(restored),
                    }
                }
                saved_as = flock.save_disks(&tx, Rescue::BeforeRestore).await?;
            }
        }
        description.check()?;
        flock.set_disks(&tx, &description, None).await?;
        flock.save(&tx);
        Ok(Changed { flock: key.to_string(), saved_as: saved_as.map(|name| name.to_string()) })
    }
}

impl Description {
    pub fn vm_mut(&mut self, name: &str) -> Result<&mut Vm> {
        let found = self.vms.iter_mut().find(|vm| vm.spec.name.as_str() == name);
        found.ok_or_else(|| {
            Error::NotFound(format!("there is no VM named {name}; `show` lists them"))
        })
    }

    /// Drops the other VMs, also from the start order of those that stay.
    pub fn retain_vms(&mut self, stays: impl Fn(&Name) -> bool) {
        self.vms.retain(|vm| stays(&vm.spec.name));
        self.vms.iter_mut().for_each(|vm| vm.spec.after.retain(&stays));
    }

    pub(crate) fn adding(mut self, addition: Addition, new: &Self) -> Result<Self> {
        for vm in new.vms.iter().cloned() {
            match addition {
                Addition::Vms => self.vms.push(vm),
                Addition::Disks => {
                    let present = self.vm_mut(&vm.spec.name)?;
                    present.disks.extend(vm.disks);
                    present.spec.disks.extend(vm.spec.disks);
                    present.spec.large_sectors.extend(vm.spec.large_sectors);
                }
            }
        }
        self.check().and(self.check_runnable()).map(|()| self)
    }
}

impl Vm {
    fn position(&self, disk: &str) -> Result<usize> {
        let missing =
            || format!("VM {} has no disk named {disk}; `show` lists them", self.spec.name);
        let found = self.spec.disks.iter().position(|known| known.name.as_str() == disk);
        found.ok_or_else(|| Error::NotFound(missing()))
    }
}
