//! Keeps the site's record of a guest that writes to a disk which is not the flock's. See journal/foreign-disks.md.
//!
//! The launch's folder has the last finding, and its assignment a copy for when this host cannot be asked.

use std::time::Duration;

use catalog::Txn;
use tokio::time::{sleep, timeout};

use super::Vm;
use super::state::Life;
use crate::qemu::{last_foreign_disk, note_foreign_disk};
use crate::{Assignment, ForeignDisk, HostError, Mode, Power, Unsaved};

const RECORD_EVERY: Duration = Duration::from_millis(500);
/// Each runs the disks hook. A QEMU is asked every second in any case.
const LOOK_EVERY: Duration = Duration::from_secs(10);
const LOOK_AGAIN_EVERY: Duration = Duration::from_secs(2);
/// Only an answer clears a finding, so a hypervisor that has had one gets at least this long.
const CLEARING_PATIENCE: Duration = Duration::from_secs(10);

impl Vm {
    /// Fails unless the flock's disks get all that the guest writes. A hypervisor that stays silent
    /// for the `patience` fails it if its answer `is_needed`, or by what it said last.
    pub async fn check_disks(&self, patience: Duration, is_needed: bool) -> Result<(), HostError> {
        if self.assignment.mode != Mode::DisksOnly {
            return Ok(());
        }
        let check = async {
            self.machine().await;
            match self.is_steered && self.is_unbegun() {
                // Its QEMU may be slow to come up, and has written nothing.
                true => self.left_behind(),
                false => self.hypervisor.check_disks(&self.revised()).await,
            }
        };
        let patience =
            self.last_foreign_disk().map_or(patience, |_| patience.max(CLEARING_PATIENCE));
        let silence = || Err(Unsaved::Unknown(format!("no answer for {patience:?}")));
        let checked = match timeout(patience, check).await.unwrap_or_else(|_| silence()) {
            Err(Unsaved::Unknown(_)) if !is_needed => {
                self.last_foreign_disk().map(Unsaved::Foreign).map_or(Ok(()), Err)
            }
            checked => checked,
        };
        if let Err(Unsaved::Foreign(disk)) = &checked {
            note_foreign_disk(&self.dir, Some(disk));
        }
        let _or_it_is_tried_again = Box::pin(self.record_foreign_disk()).await;
        checked.map_err(|cause| HostError::Unsaved { vm: self.name(), cause })
    }

    /// For a guest that has ended.
    pub(super) fn left_behind(&self) -> Result<(), Unsaved> {
        self.last_foreign_disk().map(Unsaved::Left).map_or(Ok(()), Err)
    }

    pub(super) fn last_foreign_disk(&self) -> Option<ForeignDisk> {
        (self.assignment.mode == Mode::DisksOnly).then(|| last_foreign_disk(&self.dir))?
    }

    /// A reboot of the host takes the launch's folder.
    pub(super) fn recall_foreign_disk(&self) {
        if let Some(disk) = &self.assignment.foreign_disk
            && self.last_foreign_disk().is_none()
        {
            note_foreign_disk(&self.dir, Some(disk));
        }
    }

    /// Never returns.
    pub async fn watch_foreign_disks(&self) {
        let has_hook = !self.is_steered && self.host.config.disks_program().is_some();
        if self.assignment.mode != Mode::DisksOnly || !(self.is_steered || has_hook) {
            return std::future::pending().await;
        }
        self.machine().await;
        let recording = async {
            loop {
                let _or_the_next_round = self.record_foreign_disk().await;
                sleep(RECORD_EVERY).await;
            }
        };
        let looking = async {
            while has_hook && let Some(()) = self.await_next_look().await {
                let _is_noted = self.hypervisor.check_disks(&self.revised()).await;
            }
        };
        tokio::join!(recording, looking);
    }

    /// `None` if the launch ends first.
    async fn await_next_look(&self) -> Option<()> {
        sleep(self.last_foreign_disk().map_or(LOOK_EVERY, |_| LOOK_AGAIN_EVERY)).await;
        self.show(|it| it.state.life == Life::Begun && it.want.power == Power::Run).await.map(drop)
    }

    async fn record_foreign_disk(&self) -> Result<(), HostError> {
        let (vm, mut recorded) = (&self.assignment, self.recorded_disk.lock().await);
        let found = &self.last_foreign_disk();
        // Its folder goes with it, and is not known to be up to date before the task has begun.
        if *found == *recorded || self.ended.is_cancelled() || self.shown.borrow().is_none() {
            return Ok(());
        }
        let write = |tx: Txn| async move {
            let now = tx.get::<Assignment>(&vm.id().key()).await?;
            if let Some(now) = now.filter(|now| now.launch == vm.launch) {
                Assignment { foreign_disk: found.clone(), ..now }.save(&tx);
            }
            Ok::<_, HostError>(())
        };
        self.host.site.catalog().transact(write).await.map(|()| recorded.clone_from(found))
    }
}
