//! Following a process that is not the agent's child.

use procfs::process::Stat;
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

/// Programs that use a disk themselves, as do those named `qemu-system-…`. Any other, such as one of
/// QEMU's servers, may dial for a client that outlives it.
const END_USERS: [&str; 7] =
    ["qemu-kvm", "qemu-img", "qemu-io", "nbdcopy", "nbdinfo", "fio", "flockshift"];

/// Names one process among all since the machine booted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

impl Process {
    pub fn behind(stream: &UnixStream) -> Option<Self> {
        Self::numbered(stream.peer_cred().ok()?.pid()?)
    }

    pub fn this() -> Option<Self> {
        Self::numbered(rustix::process::getpid().as_raw_pid())
    }

    pub fn numbered(pid: i32) -> Option<Self> {
        let Stat { comm, starttime: started, .. } = stat(pid).ok()?;
        let is_end_user = comm.starts_with("qemu-system") || END_USERS.contains(&comm.as_str());
        Some(Self { pid, started, is_end_user, counts_sectors: comm.starts_with("qemu") })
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
