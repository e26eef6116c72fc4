//! Which process is connected to which launch, kept in files that outlive the agent.
//!
//! This guards a VM's first socket, which a link node of release 0.2.0 gives to every launch. A
//! hypervisor whose launch has ended stays out of the next because its connections are left open,
//! answering with errors. An agent that dies hangs up, though, and the hypervisor dials again. So
//! each connection has a ticket, which only the client's own hanging up removes, and a process that
//! dials with a ticket outstanding gets back the launch that it had.
//!
//! No agent can see whether a client gave up while none was running. QEMU never does, and runs one
//! guest, so its tickets always stand. Another program may have gone on to open the next launch on
//! purpose, so its ticket stands only if it was seen to stay after its launch had ended.
//!
//! Tickets are not synced: they describe processes, which a power cut ends too.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio_util::sync::CancellationToken;

use crate::paths::{self, hash};
use crate::record::VmId;

/// A process's id and start time, as `PID.TICKS`. The pair is never reused.
#[derive(Clone, PartialEq, Eq)]
pub struct Process(String);

impl Process {
    /// `None` if the peer has exited, or is hidden from this process.
    pub fn behind(stream: &UnixStream) -> Option<Self> {
        Self::with_id(&stream.peer_cred().ok()?.pid()?.to_string())
    }

    fn with_id(pid: &str) -> Option<Self> {
        let stat = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
        // The second field is the program's name, which may hold anything. The 22nd is the start.
        let stat = String::from_utf8_lossy(&stat);
        let started = stat.rsplit_once(") ")?.1.split(' ').nth(19)?;
        Some(Self(format!("{pid}.{started}")))
    }

    /// When it started, if it is a QEMU that dials for itself alone. Those that serve disks may
    /// have been started for a client that is much older.
    pub fn qemu_since(&self) -> Option<u64> {
        let name = self.name()?;
        let is_server = name.starts_with(b"qemu-nbd") || name.starts_with(b"qemu-storage");
        (name.starts_with(b"qemu") && !is_server).then_some(self.0.split_once('.')?.1.parse().ok()?)
    }

    /// The program's name, or `None` if it has exited.
    fn name(&self) -> Option<Vec<u8>> {
        let (pid, _) = self.0.split_once('.')?;
        Self::with_id(pid).filter(|now| now == self)?;
        std::fs::read(format!("/proc/{pid}/comm")).ok()
    }
}

pub struct Clients {
    dir: PathBuf,
    /// The names, `PROCESS-DISK-LAUNCH-NUMBER`, of the tickets that earlier agents hung up on.
    outstanding: Mutex<Vec<String>>,
    stop: CancellationToken,
}

/// One connection's claim to one launch.
pub struct Ticket {
    path: PathBuf,
    /// The launch that the client was using has ended.
    pub is_stale: bool,
    stop: CancellationToken,
}

impl Clients {
    pub fn open(dir: &Path, stop: CancellationToken) -> io::Result<Arc<Self>> {
        paths::create_private(dir)?;
        let mut outstanding = Vec::new();
        for file in dir.read_dir()? {
            let file = file?;
            let name = file.file_name().to_string_lossy().into_owned();
            let stayed = file.metadata()?.len() > 0;
            match name.split_once('-').and_then(|(process, _)| Process(process.into()).name()) {
                Some(program) if stayed || program.starts_with(b"qemu") => outstanding.push(name),
                _ => std::fs::remove_file(file.path())?,
            }
        }
        Ok(Arc::new(Self { dir: dir.into(), outstanding: outstanding.into(), stop }))
    }

    /// A ticket to `disk` of the launch `vm`, unless the process has one to an earlier launch.
    pub fn admit(&self, process: &Process, vm: &VmId, disk: &str) -> io::Result<Ticket> {
        let of_disk =
            format!("{}-{}-", process.0, hash(format!("{}\n{disk}", vm.key()).as_bytes()));
        let of_launch = format!("{of_disk}{}-", launch_hash(vm));
        let mut outstanding = self.outstanding.lock();
        // A stale one goes first, should a process have both kinds.
        let held = outstanding.iter().enumerate().filter(|(_, name)| name.starts_with(&of_disk));
        let name = match held.min_by_key(|(_, name)| name.starts_with(&of_launch)) {
            Some((index, _)) => outstanding.swap_remove(index),
            None => {
                let name = format!("{of_launch}{:016x}", rand::random::<u64>());
                std::fs::write(self.dir.join(&name), "")?;
                name
            }
        };
        let is_stale = !name.starts_with(&of_launch);
        Ok(Ticket { path: self.dir.join(name), is_stale, stop: self.stop.clone() })
    }

    /// Notes who is still connected to a launch that has ended.
    pub fn note_end(&self, vm: &VmId) -> io::Result<()> {
        let launch = launch_hash(vm);
        for file in self.dir.read_dir()? {
            let file = file?;
            if file.file_name().to_string_lossy().contains(&launch) {
                // Not created: a ticket that has just been given up must stay gone.
                match std::fs::File::options().write(true).open(file.path()) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    ticket => ticket?.set_len(1)?,
                }
            }
        }
        Ok(())
    }
}

fn launch_hash(vm: &VmId) -> String {
    hash(format!("{}\n{}", vm.key(), vm.launch).as_bytes())
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if !self.stop.is_cancelled() {
            let _dropped_once_the_process_is_gone = std::fs::remove_file(&self.path);
        }
    }
}
