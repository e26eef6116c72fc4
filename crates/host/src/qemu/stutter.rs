//! Halves the speed of a QEMU that cannot slow its own guest, by stopping it for every other moment.
//!
//! A process of its own does that, so that an agent which dies or stalls leaves no guest stopped. Its
//! standard input closes when the agent loses interest or dies.

use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::paths::LaunchDir;
use crate::process::Process;

/// The name under which this program does so.
const NAME: &str = "flockshift-slow";
const MOMENT: Duration = Duration::from_millis(10);
/// Longer than any move asks for.
const TIME_MAX: Duration = Duration::from_secs(65);

/// The slowing lasts until the socket is dropped. Another user's QEMU needs `CAP_KILL`.
pub fn begin(qemu: Process, dir: &LaunchDir) -> io::Result<UnixStream> {
    qemu.signal(Signal::CONT)?;
    let (named, (near, far)) = (serde_json::to_string(&qemu)?, UnixStream::pair()?);
    std::fs::write(dir.slowed_file(), &named)?;
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0(NAME).arg(named).stdin(OwnedFd::from(far)).process_group(0);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let dir = dir.clone();
    tokio::spawn(async move {
        _ = child.wait().await;
        end_leftover(&dir);
    });
    Ok(near)
}

/// In case that process was killed.
pub fn end_leftover(dir: &LaunchDir) {
    let named = std::fs::read(dir.slowed_file()).unwrap_or_default();
    if let Ok(qemu) = serde_json::from_slice::<Process>(&named) {
        let _or_it_has_ended = qemu.signal(Signal::CONT);
        let _or_it_is_continued_again = std::fs::remove_file(dir.slowed_file());
    }
}

/// Returns unless the program was started for this.
pub fn run_if_asked() {
    let mut words = std::env::args_os();
    if words.next().is_some_and(|name| name == NAME) {
        let ran = run(words.next().unwrap_or_default().as_encoded_bytes());
        std::process::exit(ran.is_err().into());
    }
}

fn run(named: &[u8]) -> io::Result<()> {
    let (qemu, began) = (serde_json::from_slice::<Process>(named)?, Instant::now());
    let mut line = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    line.set_nonblocking(true)?;
    while line.read(&mut [0]).is_err() && began.elapsed() < TIME_MAX {
        for signal in [Signal::STOP, Signal::CONT] {
            qemu.signal(signal)?;
            std::thread::sleep(MOMENT);
        }
    }
    Ok(())
}
