//! Ending a QEMU for certain. Its folder is all that can find it, and so stays until it is gone.

use std::fs::File;
use std::io;
use std::time::Duration;

use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process};
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{hooked, is_nobody_there, lost};
use crate::hook;
use crate::paths::LaunchDir;
use crate::process::Process;

const POLL: Duration = Duration::from_millis(2);
pub(super) const TIME_MAX: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Pulls the plug on the launch's QEMU, if there is one. Returns whether it is known to be gone.
pub async fn kill(dir: &LaunchDir) -> bool {
    hook::interrupt(dir);
    let killed = match (dir.is_hooked(), lost::noted(dir)) {
        (true, lost) => hooked::kill(dir, lost).await,
        (false, Some(qemu)) => lost::kill(dir, qemu).await,
        (false, None) => kill_own(dir).await,
    };
    let failed = |error: &_| tracing::error!(%error, dir = %dir.0.display(), "cannot kill a QEMU");
    killed.inspect_err(failed).is_ok()
}

/// Removes the folder. Unless its QEMU `is_gone`, that is first killed in the background, for as long
/// as it takes.
pub fn clear_away(dir: &LaunchDir, is_gone: bool, stop: &CancellationToken) {
    hook::interrupt(dir);
    if is_gone && std::fs::remove_dir_all(&dir.0).is_ok() || !dir.0.exists() {
        return;
    }
    let dir = dir.clone();
    tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
        while !is_gone && !kill(&dir).await {
            sleep(RETRY_PAUSE).await;
        }
        let _or_the_next_agent_does = std::fs::remove_dir_all(&dir.0);
    }));
}

async fn kill_own(dir: &LaunchDir) -> io::Result<()> {
    let deadline = Instant::now() + TIME_MAX;
    while Instant::now() < deadline {
        match holder(dir)? {
            Some(pid) => _ = kill_process(pid, Signal::KILL),
            // A QEMU that has only just started holds the socket but not yet the lock.
            None => match has_no_monitor(dir).await {
                Ok(true) => return Ok(()),
                // One that is dying resets a connection that it has not accepted.
                Err(error) if error.kind() != io::ErrorKind::ConnectionReset => return Err(error),
                _ => {}
            },
        }
        sleep(POLL).await;
    }
    Err(io::Error::other("it will not die"))
}

/// Whether the launch has no QEMU process.
pub async fn has_ended(dir: &LaunchDir) -> io::Result<bool> {
    Ok(holder(dir)?.is_none() && has_no_monitor(dir).await?)
}

/// The QEMU that an agent has started for this launch.
pub fn own_process(dir: &LaunchDir) -> Option<Process> {
    Process::numbered(holder(dir).ok()??.as_raw_pid())
}

fn holder(dir: &LaunchDir) -> io::Result<Option<Pid>> {
    if !dir.pid_file().exists() {
        return Ok(None);
    }
    match File::open(dir.pid_file()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => Ok(fcntl_getlk(file?, &Flock::from(FlockType::WriteLock))?.and_then(|it| it.pid)),
    }
}

pub(super) async fn has_no_monitor(dir: &LaunchDir) -> io::Result<bool> {
    match UnixStream::connect(dir.qmp_socket()).await {
        Err(error) if is_nobody_there(&error) || !dir.qmp_socket().exists() => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        connected => connected.map(|_| false),
    }
}
