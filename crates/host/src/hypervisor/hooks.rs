//! Someone else's hypervisor, driven by as many of the operator's hooks as the host has.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::sync::Mutex;

use super::{Abilities, Doubt, Hypervisor, Seen};
use crate::hook::{self, Hook, HookError, Kind, Run};
use crate::paths::LaunchDir;
use crate::qemu::{last_foreign_disk, note_foreign_disk};
use crate::tickets::Tickets;
use crate::{Assignment, Config, ForeignDisk, Unsaved};

const STATUS_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Hooks {
    start: Option<PathBuf>,
    stop: Option<PathBuf>,
    status: Option<PathBuf>,
    disks: Option<PathBuf>,
    dir: LaunchDir,
    tickets: Arc<Tickets>,
    asking: Mutex<Option<Run>>,
}

impl Hooks {
    pub fn new(config: &Config, dir: LaunchDir, tickets: Arc<Tickets>) -> Self {
        let (start, stop) = (config.start_hook.clone(), config.stop_hook.clone());
        let (status, disks) = (config.status_program(), config.disks_program());
        Self { start, stop, status, disks, dir, tickets, asking: None.into() }
    }

    fn hook(&self, program: &Path, vm: &Assignment) -> Hook {
        Hook::for_launch(program, vm, &self.dir.run_dir())
    }
}

#[async_trait]
impl Hypervisor for Hooks {
    fn abilities(&self) -> Abilities {
        let (starts, stops) = (self.start.is_some(), self.stop.is_some());
        Abilities { starts, stops, steers: false, is_shared: false }
    }

    async fn start(&self, vm: &Assignment) -> Result<(), HookError> {
        let Some(program) = &self.start else { return Ok(()) };
        self.hook(program, vm).run(Kind::Start, hook::START_TIME_MAX, &self.dir).await.map(drop)
    }

    async fn ask_to_stop(
        &self,
        vm: &Assignment,
        limit: Duration,
        is_forced: bool,
    ) -> Result<(), HookError> {
        let Some(program) = &self.stop else { return Ok(()) };
        let hook =
            self.hook(program, vm).with("FLOCKSHIFT_FORCED", if is_forced { "1" } else { "" });
        let run = hook.begin(Kind::Stop, limit, &self.dir)?;
        self.asking.lock().await.insert(run).outcome().await.map(drop)
    }

    async fn stop_asking(&self) {
        if let Some(run) = self.asking.lock().await.take() {
            run.end().await;
        }
    }

    async fn kill(&self) -> bool {
        false
    }

    async fn check_disks(&self, vm: &Assignment) -> Result<(), Unsaved> {
        let Some(program) = &self.disks else { return Ok(()) };
        let said = self.hook(program, vm).run(Kind::Status, STATUS_TIME_MAX, &self.dir).await;
        let said = said.map_err(|error| Unsaved::Unknown(error.to_string()))?;
        if let Some(line) = said.trim().lines().next() {
            let (device, place) = line.split_once(' ').unwrap_or((line, "another place"));
            let disk = ForeignDisk { device: device.into(), place: place.into() };
            note_foreign_disk(&self.dir, Some(&disk));
            return Err(Unsaved::Foreign(disk));
        }
        let Some(last) = last_foreign_disk(&self.dir) else { return Ok(()) };
        // The hook sees only a guest that is on.
        match self.observe(vm).await {
            Seen::Off if self.status.is_some() => return Err(Unsaved::Left(last)),
            Seen::Unknown(doubt @ Doubt::Status(_)) => {
                return Err(Unsaved::Unknown(doubt.to_string()));
            }
            _ => note_foreign_disk(&self.dir, None),
        }
        Ok(())
    }

    async fn observe(&self, vm: &Assignment) -> Seen {
        let program = match (&self.status, &self.start) {
            (Some(program), _) => program,
            // Its guest need not have dialled yet, so the clients prove nothing.
            (None, Some(_)) => return Seen::Unknown(Doubt::NoStatusHook),
            (None, None) => return self.tickets.doubt().map_or(Seen::Off, Seen::Unknown),
        };
        let said = self.hook(program, vm).run(Kind::Status, STATUS_TIME_MAX, &self.dir).await;
        Seen::Unknown(Doubt::Status(match said.as_deref().map(str::trim) {
            Ok("on") => return Seen::On,
            Ok("off") => return Seen::Off,
            Ok(other) => {
                let (program, other) =
                    (program.display(), String::from_iter(other.chars().take(80)));
                HookError::Failed(format!("{program} printed {other:?}, and not `on` or `off`"))
            }
            Err(error) => error.clone(),
        }))
    }
}
