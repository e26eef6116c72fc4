//! Which program is at the other end of a socket.

use std::path::Path;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

/// Names one process among all since the machine booted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pid: i32,
    /// In clock ticks since boot.
    started: u64,
    /// It is a QEMU that dials for itself alone. Those that serve disks may have been started for a
    /// client that is much older, and that outlives them.
    is_qemu: bool,
    /// It is any of QEMU's programs, all of which take a disk for whole sectors.
    #[serde(default)]
    pub counts_sectors: bool,
    /// It is the QEMU that runs guests, and none of its tools.
    #[serde(default)]
    pub runs_guests: bool,
}

impl Process {
    pub fn behind(stream: &UnixStream) -> Option<Self> {
        Self::find(stream.peer_cred().ok()?.pid()?).ok()
    }

    pub fn this() -> Option<Self> {
        Self::find(rustix::process::getpid().as_raw_nonzero().get()).ok()
    }

    /// Also names a child that has ended already.
    pub fn of(child: &tokio::process::Child) -> Option<Self> {
        let process = procfs::process::Process::new(child.id()?.try_into().ok()?).ok()?;
        Some(Self::from_stat(&process.stat().ok()?))
    }

    /// `with_group`, also the processes of the group that it leads.
    pub fn kill(self, with_group: bool) {
        let kill = if with_group { kill_process_group } else { kill_process };
        if let Some(pid) = Pid::from_raw(self.pid)
            && Self::find(self.pid).is_ok_and(|now| now.started == self.started)
        {
            let _or_it_has_ended = kill(pid, Signal::KILL);
        }
    }

    /// A QEMU that runs a guest, and whose command line names `socket`.
    pub fn told_of(socket: &Path) -> Option<Self> {
        let socket = socket.to_str()?;
        procfs::process::all_processes().ok()?.flatten().find_map(|process| {
            let qemu = Self::find(process.pid).ok().filter(|it| it.runs_guests)?;
            process.cmdline().ok()?.iter().any(|word| word.contains(socket)).then_some(qemu)
        })
    }

    fn find(pid: i32) -> procfs::ProcResult<Self> {
        let stat = procfs::process::Process::new(pid)?.stat()?;
        if matches!(stat.state, 'Z' | 'X') {
            return Err(procfs::ProcError::NotFound(None));
        }
        Ok(Self::from_stat(&stat))
    }

    fn from_stat(stat: &procfs::process::Stat) -> Self {
        let counts_sectors = stat.comm.starts_with("qemu");
        let is_server = stat.comm.starts_with("qemu-nbd") || stat.comm.starts_with("qemu-storage");
        let is_qemu = counts_sectors && !is_server;
        let runs_guests = stat.comm.starts_with("qemu-system") || stat.comm == "qemu-kvm";
        Self { pid: stat.pid, started: stat.starttime, is_qemu, counts_sectors, runs_guests }
    }

    pub fn qemu_since(self) -> Option<u64> {
        self.is_qemu.then_some(self.started)
    }

    /// Whether it was a QEMU and has ended. Any other program may have been a relay.
    pub fn is_off(self) -> bool {
        self.is_qemu && self.has_ended()
    }

    pub fn has_ended(self) -> bool {
        match Self::find(self.pid) {
            Ok(now) => now.started != self.started,
            Err(error) => matches!(error, procfs::ProcError::NotFound(_)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_child_that_ends_before_it_is_named_is_known_to_have_ended() {
        let child = tokio::process::Command::new("true").spawn().unwrap();
        while Process::find(child.id().unwrap().try_into().unwrap()).is_ok() {
            tokio::task::yield_now().await;
        }
        assert!(Process::of(&child).is_some_and(Process::has_ended));
    }
}
