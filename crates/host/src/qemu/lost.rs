//! QEMUs whose monitors went with the run folder. Only their processes show that they live.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;

use crate::paths::{self, LaunchDir};
use crate::process::Process;

const POLL: Duration = Duration::from_millis(10);
/// For another user's QEMU, which may be on its way out.
const EXIT_WAIT: Duration = Duration::from_secs(5);

/// This machine's QEMUs, each with the launch whose disks it was given.
pub fn survey() -> Vec<(LaunchDir, Process)> {
    let with_launch = |process: procfs::process::Process| {
        let words = process.cmdline().ok()?;
        // A guest's owner writes its kernel's command line.
        let mut trusted = words.windows(2).filter(|pair| pair[0] != "-append");
        let dir = trusted.find_map(|pair| launch_in(&pair[1]))?;
        // A hook gets the same disks, and may have a name that starts like QEMU's.
        let qemu = Process::numbered(process.pid);
        Some((dir, qemu.filter(Process::is_qemu)?))
    };
    let all = procfs::process::all_processes().into_iter().flatten().flatten();
    all.filter_map(with_launch).collect()
}

fn launch_in(word: &str) -> Option<LaunchDir> {
    let (before, _) = word.split_once("/disk.sock")?;
    let start = ["\"/", "=/"].iter().filter_map(|lead| before.rfind(lead)).max();
    Some(LaunchDir(before[start.map_or(0, |at| at + 1)..].into()))
}

/// Whether the folder that it names is the one that this process knows by that name, or has gone. A
/// node in a container may have the same path for its run folder.
pub fn is_unclaimed_elsewhere(qemu: Process) -> bool {
    let mounts = |process: &str| std::fs::read_link(format!("/proc/{process}/ns/mnt")).ok();
    let mut files =
        std::fs::read_dir(format!("/proc/{}/fd", qemu.pid)).into_iter().flatten().flatten();
    let is_deleted_pid_file = |file: &Path| {
        file.read_link().is_ok_and(|name| name.to_string_lossy().contains("/qemu.pid"))
            && file.metadata().is_ok_and(|it| it.nlink() == 0)
    };
    mounts(&qemu.pid.to_string()).is_some_and(|its| Some(its) == mounts("self"))
        || files.any(|file| is_deleted_pid_file(&file.path()))
}

/// Nodes may share a run folder, but not their consoles.
pub fn has_console_in(qemu: Process, consoles: &Path) -> bool {
    let folder = super::command::escape(&consoles.to_string_lossy());
    // Releases before 0.10.0 gave it as `path`.
    let named = ["logfile", "path"].map(|option| format!("{option}={folder}/"));
    let words = procfs::process::Process::new(qemu.pid).and_then(|it| it.cmdline());
    words.unwrap_or_default().iter().any(|word| named.iter().any(|it| word.contains(it)))
}

/// Leaves word of it for whoever ends the launch, be that a later agent.
pub fn note(dir: &LaunchDir, qemu: Process) -> io::Result<()> {
    paths::create_private(&dir.0)?;
    std::fs::write(dir.lost_file(), serde_json::to_vec(&qemu)?)
}

/// It may have ended since.
pub fn noted(dir: &LaunchDir) -> Option<Process> {
    serde_json::from_slice(&std::fs::read(dir.lost_file()).ok()?).ok()
}

/// Returns once it has ended.
pub async fn kill(dir: &LaunchDir, qemu: Process) -> io::Result<()> {
    let signalled = qemu.signal(Signal::KILL);
    let patience = if signalled.is_ok() { super::kill::TIME_MAX } else { EXIT_WAIT };
    let ended = async {
        while !qemu.has_ended() {
            tokio::time::sleep(POLL).await;
        }
    };
    let waited = tokio::time::timeout(patience, ended).await;
    waited.map_err(|late| signalled.err().unwrap_or(late.into()))?;
    let _was_never_noted = std::fs::remove_file(dir.lost_file());
    Ok(())
}
