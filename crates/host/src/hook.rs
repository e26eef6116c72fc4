//! The operator's programs for driving someone else's hypervisor.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use format::Name;
use tokio::process::Command;

use crate::agent::process::Process;
use crate::paths::{self, LaunchDir, RunDir};
use crate::{Assignment, VmSpec};

pub const START_TIME_MAX: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A file that names a hook's process until an agent has seen it end, since it may outlive its own.
pub struct Trace(PathBuf);

impl Trace {
    pub fn of_start(dir: &LaunchDir) -> Self {
        Self(dir.0.join(format!("start-hook-{}", paths::boot())))
    }

    pub fn of_stop(dir: &LaunchDir) -> Self {
        Self(dir.0.join(format!("stop-hook-{}", paths::boot())))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    pub fn is_running(&self) -> bool {
        self.process().is_some_and(|process| !process.has_ended())
    }

    fn process(&self) -> Option<Process> {
        serde_json::from_slice(&std::fs::read(&self.0).ok()?).ok()
    }

    /// Never returns for a hook that its agent could not name.
    pub async fn ended(&self) {
        while self.exists() && !self.process().is_some_and(Process::has_ended) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    pub fn end_both(dir: &LaunchDir) {
        Self::of_start(dir).end(false);
        Self::of_stop(dir).end(false);
    }

    /// Kills the hook if it still runs, and forgets it.
    pub fn end(&self, with_children: bool) {
        self.process().inspect(|process| process.kill(with_children));
        let _nothing_there = std::fs::remove_file(&self.0);
    }
}

/// One run of `program FLOCK VM URI...`. No shell is involved.
pub struct Hook(Command, Option<Trace>);

impl Hook {
    pub fn new(program: &Path, flock: &str, vm: &Name) -> Self {
        let mut command = Command::new(program);
        command.arg(flock).arg(vm.as_str()).kill_on_drop(true);
        Self(command, None)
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

    pub fn traced(self, trace: Trace) -> Self {
        Self(self.0, Some(trace))
    }

    /// Has it go on if its future is dropped.
    pub fn lasting(mut self) -> Self {
        self.0.kill_on_drop(false);
        self
    }

    /// Fails with the last line of the program's error output. Dropping the future kills it.
    pub async fn run(mut self, dir: &LaunchDir) -> Result<(), String> {
        let program = self.program();
        // A file, since a hypervisor that the hook leaves running would keep a pipe open.
        let log = dir.0.join("hook.log");
        let status = async {
            self.0.stdin(Stdio::null()).stdout(Stdio::null()).stderr(std::fs::File::create(&log)?);
            let note = |text: &str| self.1.iter().try_for_each(|it| std::fs::write(&it.0, text));
            // First, so that no crash leaves a hook of which there is no sign.
            note("")?;
            let status = async {
                let mut child = self.0.process_group(0).spawn()?;
                let _or_it_is_unnamed = note(&serde_json::json!(Process::of(&child)).to_string());
                child.wait().await
            };
            let status = status.await;
            self.1.iter().for_each(|trace| trace.end(false));
            status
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
