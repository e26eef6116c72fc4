//! The operator's programs for driving someone else's hypervisor.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use format::Name;
use tokio::process::Command;

use crate::paths::{LaunchDir, RunDir};
use crate::{Assignment, VmSpec};

pub const START_TIME_MAX: Duration = Duration::from_secs(120);

/// One run of `program FLOCK VM URI...`. No shell is involved.
pub struct Hook(Command);

impl Hook {
    pub fn new(program: &Path, flock: &str, vm: &Name) -> Self {
        let mut command = Command::new(program);
        command.arg(flock).arg(vm.as_str());
        Self(command)
    }

    pub fn with_disks(mut self, vm: &VmSpec, uri: impl Fn(&Name) -> String) -> Self {
        self.0.args(vm.disks.iter().map(|disk| uri(&disk.name)));
        let large_sectors = Vec::from_iter(vm.large_sectors.iter().map(|disk| disk.as_str()));
        self.with("FLOCKSHIFT_LARGE_SECTORS", large_sectors.join(","))
            .with("FLOCKSHIFT_FIRMWARE_VARS", vm.firmware_vars.as_deref().unwrap_or_default())
    }

    pub fn with(mut self, variable: &str, value: impl AsRef<std::ffi::OsStr>) -> Self {
        self.0.env(variable, value);
        self
    }

    /// Fails with the last line of the program's error output. Dropping the future kills it.
    pub async fn run(mut self, dir: &LaunchDir) -> Result<(), String> {
        let program = self.program();
        // A file, since a hypervisor that the hook leaves running would keep a pipe open.
        let log = dir.0.join("hook.log");
        let status = async {
            self.0.stdin(Stdio::null()).stdout(Stdio::null()).stderr(std::fs::File::create(&log)?);
            self.0.process_group(0).kill_on_drop(true).status().await
        };
        match status.await {
            Ok(status) if status.success() => Ok(()),
            Ok(status) => {
                let said = std::fs::read_to_string(&log).unwrap_or_default();
                let last = said.lines().next_back().unwrap_or("it gave no reason");
                Err(format!("{program} ended with {status}: {last}"))
            }
            Err(error) => Err(format!("cannot run {program}: {error}")),
        }
    }

    pub async fn run_within(self, limit: Duration, dir: &LaunchDir) -> Result<(), String> {
        let late = format!("{} is taking too long", self.program());
        tokio::time::timeout(limit, self.run(dir)).await.unwrap_or(Err(late))
    }

    /// A hook that is given the URIs that `show` gives.
    pub fn for_launch(program: &Path, vm: &Assignment, run_dir: &RunDir) -> Self {
        Self::new(program, &vm.flock, &vm.spec.name)
            .with_disks(&vm.spec, |disk| run_dir.uri(vm, disk))
    }

    fn program(&self) -> String {
        self.0.as_std().get_program().display().to_string()
    }
}
