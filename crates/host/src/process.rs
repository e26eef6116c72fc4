//! Following a process that is not the agent's child.

use std::path::{Path, PathBuf};

use procfs::process::Stat;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

/// Programs that use a disk themselves, as do those named `qemu-system-…`. Any other, such as one of
/// QEMU's servers, may dial for a client that outlives it.
const END_USERS: [&str; 8] =
    ["kvm", "qemu-kvm", "qemu-img", "qemu-io", "nbdcopy", "nbdinfo", "fio", "flockshift"];

/// Names one process among all since the machine booted.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: i32,
    /// In clock ticks since boot.
    started: u64,
    /// It is one of [`END_USERS`], so whatever used the disk ends with it.
    #[serde(rename = "is_qemu")]
    pub is_end_user: bool,
    /// It is any of QEMU's programs, all of which take a disk for whole sectors.
    #[serde(default)]
    pub counts_sectors: bool,
}

/// What it is taken for may change with its name, or with the release that looks.
impl PartialEq for Process {
    fn eq(&self, other: &Self) -> bool {
        (self.pid, self.started) == (other.pid, other.started)
    }
}

impl Process {
    pub fn behind(stream: &UnixStream) -> Option<Self> {
        Self::numbered(stream.peer_cred().ok()?.pid()?)
    }

    pub fn this() -> Option<Self> {
        Self::numbered(rustix::process::getpid().as_raw_pid())
    }

    pub fn numbered(pid: i32) -> Option<Self> {
        let process = procfs::process::Process::new(pid).ok()?;
        let Stat { comm, starttime: started, .. } = process.stat().ok()?;
        let words = process.cmdline().unwrap_or_default();
        // QEMU may be run by a link, or rename itself. Another user's process hides its file.
        let paths = [process.exe().ok(), words.first().map(PathBuf::from), Some(comm.into())];
        let names = Vec::from_iter(paths.iter().flatten().filter_map(|path| program_name(path)));
        let is_own_relay = words.windows(2).any(|pair| pair == ["bench", "relay"]);
        let is_end_user = !is_own_relay
            && names.iter().any(|name| name.starts_with("qemu-system") || END_USERS.contains(name));
        let counts_sectors = names.iter().any(|name| name.starts_with("qemu") || *name == "kvm");
        Some(Self { pid, started, is_end_user, counts_sectors })
    }

    pub fn is_qemu(&self) -> bool {
        self.counts_sectors && self.is_end_user
    }

    /// Does nothing if it has ended.
    pub fn signal(self, signal: Signal) -> std::io::Result<()> {
        let pid = Pid::from_raw(self.pid).filter(|_| !self.has_ended());
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Kills the group that it leads, unless it has ended.
    pub fn kill_group(self) {
        if let Some(pid) = Pid::from_raw(self.pid)
            && stat(self.pid).is_ok_and(|now| now.starttime == self.started)
        {
            let _or_it_has_ended = kill_process_group(pid, Signal::KILL);
        }
    }

    /// False if that cannot be found out.
    pub fn has_ended(self) -> bool {
        match stat(self.pid) {
            Ok(now) => now.starttime != self.started || matches!(now.state, 'Z' | 'X'),
            Err(error) => matches!(error, procfs::ProcError::NotFound(_)),
        }
    }
}

/// Also of a file that an upgrade has replaced.
fn program_name(path: &Path) -> Option<&str> {
    Some(path.file_name()?.to_str()?.trim_end_matches(" (deleted)"))
}

fn stat(pid: i32) -> procfs::ProcResult<Stat> {
    procfs::process::Process::new(pid)?.stat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_child_that_ends_before_it_is_named_is_known_to_have_ended() {
        let child = tokio::process::Command::new("true").spawn().unwrap();
        let pid = child.id().unwrap().try_into().unwrap();
        while stat(pid).unwrap().state != 'Z' {
            tokio::task::yield_now().await;
        }
        assert!(Process::numbered(pid).is_some_and(Process::has_ended));
    }
}
