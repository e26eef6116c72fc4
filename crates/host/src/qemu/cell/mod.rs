//! Keeps a guest that breaks out of QEMU from the node's key and from other guests. It needs no privilege.
//!
//! QEMU starts in namespaces of its own, with no network, and with the node's folders hidden. Once it
//! has opened its files, and before its guest runs, the cell is [sealed](seal): QEMU's root becomes a
//! folder that holds only the socket of its disks. See `journal/confined-guests.md`.

mod builder;

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;
use tokio::process::Command;

pub use self::builder::build_if_asked;
use super::Machine;
use crate::paths::{LaunchDir, Mark};
use crate::process::Process;

// It lets a host start guests that it cannot confine. It is off because a guest that broke out of
// QEMU would have the node's key. Set it only if every guest is trusted with the whole site.
// See journal/confined-guests.md.
/// A variable of the node's environment, for machines that give users no namespaces.
const WAIVER: &str = "FLOCKSHIFT_UNCONFINED";

/// What the [builder] is told.
#[derive(Serialize, Deserialize)]
enum Order {
    /// Enter a new cell, and become the program in the further arguments, if there are any.
    Enter {
        hidden: Vec<PathBuf>,
        kept: Vec<PathBuf>,
    },
    /// Only become that program.
    Run,
    /// Bind the socket that is standard input as that of a sealed QEMU's disks.
    Bind {
        pid: i32,
    },
    Seal {
        pid: i32,
        dir: PathBuf,
    },
}

impl Order {
    fn command(&self) -> io::Result<Command> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0(builder::NAME).arg(serde_json::to_string(self)?);
        // Only a process with one thread may change its user namespace.
        command.env(builder::ALLOCATOR_OPTIONS, "background_thread:false");
        Ok(command)
    }

    async fn carry_out(&self) -> io::Result<()> {
        outcome(self.command()?.output().await?)
    }
}

fn outcome(builder: std::process::Output) -> io::Result<()> {
    let said = || io::Error::other(String::from_utf8_lossy(&builder.stderr).trim());
    builder.status.success().then_some(()).ok_or_else(said)
}

pub fn is_waived() -> bool {
    std::env::var_os(WAIVER).is_some_and(|value| value == "1")
}

/// Runs `qemu` in a cell, once it has been given its arguments.
pub fn command(qemu: &Path, machine: &Machine) -> io::Result<Command> {
    let dir = machine.dir;
    dir.try_set(Mark::Unsealed, !is_waived())?;
    if is_waived() {
        let mut command = Order::Run.command()?;
        command.arg(qemu);
        return Ok(command);
    }
    std::fs::File::options().create(true).append(true).open(dir.pid_file())?;
    let is_in_path = qemu.components().count() == 1;
    let qemu = if is_in_path { qemu.into() } else { std::path::absolute(qemu)? };
    let mut kept = vec![dir.pid_file(), dir.disk_socket(), machine.firmware.into()];
    kept.extend(machine.kernel.iter().chain(&machine.initrd).cloned());
    kept.extend(super::keyboard::files(dir));
    kept.extend(machine.console.parent().map(PathBuf::from));
    kept.extend((!is_in_path).then(|| qemu.clone()));
    // The system's daemons take orders at sockets under /run.
    let hidden = [machine.secrets, &["/run".into(), dir.0.clone()]].concat();
    let mut command = Order::Enter { hidden, kept }.command()?;
    command.arg(qemu);
    Ok(command)
}

/// Takes all other files out of the reach of a QEMU that has started.
pub async fn seal(qemu: Option<Process>, dir: &LaunchDir) -> io::Result<()> {
    let pid = qemu.ok_or_else(|| io::Error::other("cannot find its QEMU to confine it"))?.pid;
    Order::Seal { pid, dir: dir.0.clone() }.carry_out().await?;
    dir.try_set(Mark::Unsealed, false)
}

/// What a sealed QEMU has in place of its launch's folder. It does not go with the run folder.
pub fn inside(qemu: Process) -> Option<LaunchDir> {
    Some(LaunchDir(format!("/proc/{}/root", qemu.pid).into())).filter(|it| it.pid_file().exists())
}

/// Where a sealed QEMU dials its disks, in place of an earlier agent's socket.
pub fn listen(qemu: Process) -> Option<io::Result<UnixListener>> {
    let from_within = || {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket =
            rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        let mut command = Order::Bind { pid: qemu.pid }.command()?.into_std();
        outcome(command.stdin(socket.try_clone()?).output()?)?;
        rustix::net::listen(&socket, -1)?;
        UnixListener::from_std(socket.into())
    };
    Some(match crate::bind_for_group(&inside(qemu)?.disk_socket()) {
        // The cell knows only the user and group of the agent that made it.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::OVERFLOW) => from_within(),
        bound => bound,
    })
}

/// Fails if this host cannot confine a guest.
pub async fn try_out() -> io::Result<()> {
    let trial = Order::Enter { hidden: vec!["/run".into()], kept: Vec::new() };
    if is_waived() { Ok(()) } else { trial.carry_out().await }
}
