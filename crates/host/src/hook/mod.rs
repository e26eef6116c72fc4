//! The operator's programs for driving someone else's hypervisor.
//!
//! One VM's hooks take [turns](turn), whichever launch or agent they are run for. Each runs under a
//! [keeper], which outlives the agent and needs no privilege to end all that a hook has begun.

mod keeper;
mod turn;

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use format::Name;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::task::JoinHandle;

pub use self::keeper::keep_hook_if_asked;
pub use self::turn::sweep;
use crate::paths::{LaunchDir, RunDir};
use crate::{Assignment, VmSpec};

pub const START_TIME_MAX: Duration = Duration::from_secs(120);
/// How long the agent waits for a keeper to kill what is left. The VM's next hook waits for longer.
const END_TIME_MAX: Duration = Duration::from_secs(5);

/// When a hook is killed before its time limit, and what becomes of its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Only its launch's end interrupts it. What it leaves behind may be a guest, and lives on.
    Start,
    /// It and its children end with its [`Run`].
    Stop,
    /// As `Stop`, but its children end with it, and it may run beside those of a `Stop`.
    Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HookError {
    /// It has not run.
    #[error("an earlier hook of this VM, or something that it began, is still running")]
    Busy,
    #[error("{0} is taking too long")]
    Late(String),
    #[error("{0}")]
    Failed(String),
}

/// What a keeper is told.
#[derive(Serialize, Deserialize)]
struct Order {
    program: PathBuf,
    arguments: Vec<String>,
    kind: Kind,
    limit: Duration,
    turn: PathBuf,
    dir: PathBuf,
}

/// One run of `program FLOCK VM URI...`. No shell is involved.
pub struct Hook {
    program: PathBuf,
    flock: String,
    vm: Name,
    uris: Vec<String>,
    variables: Vec<(&'static str, OsString)>,
}

impl Hook {
    pub fn new(program: &Path, flock: &str, vm: &Name) -> Self {
        let (program, flock, vm) = (program.into(), flock.into(), vm.clone());
        Self { program, flock, vm, uris: Vec::new(), variables: Vec::new() }
    }

    /// A hook that is given the URIs that `show` gives.
    pub fn for_launch(program: &Path, vm: &Assignment, run_dir: &RunDir) -> Self {
        Self::new(program, &vm.flock, &vm.spec.name)
            .with_disks(&vm.spec, |disk| run_dir.uri(vm, disk))
    }

    pub fn with_disks(mut self, vm: &VmSpec, uri: impl Fn(&Name) -> String) -> Self {
        self.uris.extend(vm.disks.iter().map(|disk| uri(&disk.name)));
        let large_sectors = Vec::from_iter(vm.large_sectors.iter().map(|disk| disk.as_str()));
        let text = |id: Option<uuid::Uuid>| id.map(|id| id.to_string()).unwrap_or_default();
        self.with("FLOCKSHIFT_LARGE_SECTORS", large_sectors.join(","))
            .with("FLOCKSHIFT_UUID", text(vm.uuid))
            .with("FLOCKSHIFT_GENERATION_ID", text(vm.generation))
            .with("FLOCKSHIFT_FIRMWARE_VARS", vm.firmware_vars.as_deref().unwrap_or_default())
    }

    pub fn with(mut self, variable: &'static str, value: impl AsRef<OsStr>) -> Self {
        self.variables.push((variable, value.as_ref().into()));
        self
    }

    /// Returns what a [`Kind::Status`] hook has printed.
    pub async fn run(
        self,
        kind: Kind,
        limit: Duration,
        dir: &LaunchDir,
    ) -> Result<String, HookError> {
        let mut run = self.begin(kind, limit, dir)?;
        let outcome = run.outcome().await;
        run.end().await;
        outcome
    }

    pub fn begin(self, kind: Kind, limit: Duration, dir: &LaunchDir) -> Result<Run, HookError> {
        let Self { program, flock, vm, uris, variables } = self;
        let run_dir = dir.run_dir();
        let turn = run_dir.hook_turn(&flock, &vm);
        let arguments = [flock, vm.to_string()].into_iter().chain(uris).collect();
        let order = Order { program, arguments, kind, limit, turn, dir: dir.0.clone() };
        let spawn = || -> io::Result<Run> {
            let (near, far) = UnixStream::pair()?;
            // That link still leads to this program once an upgrade has replaced its file.
            let mut command = Command::new("/proc/self/exe");
            command.arg0(keeper::NAME).arg(serde_json::to_string(&order)?).envs(variables);
            command
                .stdin(OwnedFd::from(far.into_std()?))
                .stdout(Stdio::null())
                .stderr(Stdio::null());
            let mut keeper = command.process_group(0).spawn()?;
            let ended = tokio::spawn(async move {
                if !keeper.wait().await.is_ok_and(|status| status.success()) {
                    sweep(&run_dir).await;
                }
            });
            Ok(Run { line: BufReader::new(near), ended })
        };
        spawn().map_err(|error| order.cannot_run(&error))
    }
}

impl Order {
    fn cannot_run(&self, error: &io::Error) -> HookError {
        HookError::Failed(format!("cannot run {}: {error}", self.program.display()))
    }
}

/// A hook and its children. Dropping it ends them as their [`Kind`] says, and so does the agent's death.
pub struct Run {
    line: BufReader<UnixStream>,
    ended: JoinHandle<()>,
}

impl Run {
    /// Waits for the hook itself to exit. Fails with the last line of its error output.
    pub async fn outcome(&mut self) -> Result<String, HookError> {
        let mut said = String::new();
        let _or_it_is_empty = self.line.read_line(&mut said).await;
        serde_json::from_str(&said)
            .unwrap_or_else(|_| Err(HookError::Failed("the process that ran it was killed".into())))
    }

    /// As dropping it, but waits until they are gone.
    pub async fn end(self) {
        drop(self.line);
        let _or_the_next_hook_waits = tokio::time::timeout(END_TIME_MAX, self.ended).await;
    }
}

/// Has a [`Kind::Start`] hook killed with all its children, if one is running for this launch.
pub fn interrupt(dir: &LaunchDir) {
    let _none_has_run = std::fs::remove_file(dir.hook_log());
}
