//! The processes of a local cluster.
//!
//! Each carries its home folder in its environment, and so do the guests that it starts. That
//! tells them from whatever else has been given a process id that the cluster once used.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, kill_process};

const HOME_VARIABLE: &str = "FLOCKSHIFT_DEV_HOME";
const POLL: Duration = Duration::from_millis(20);
const POLLS_MAX: usize = 3000;

/// Runs this binary detached, logging to `home/log`.
pub fn spawn(home: &Path, args: &[&str], dir: &Path, threads: usize) -> anyhow::Result<Child> {
    fs::create_dir_all(home)?;
    let log = File::options().create(true).append(true).open(home.join("log"))?;
    let threads = threads.min(std::thread::available_parallelism()?.get());
    let child = Command::new(std::env::current_exe()?)
        .args(args)
        .arg("--dir")
        .arg(dir)
        .env(HOME_VARIABLE, home)
        .env("TOKIO_WORKER_THREADS", threads.to_string())
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .spawn()?;
    fs::write(home.join("pid"), child.id().to_string())?;
    Ok(child)
}

/// The process that [`spawn`] started in `home`, if it is still there.
pub fn pid(home: &Path) -> Option<u32> {
    let pid = fs::read_to_string(home.join("pid")).ok()?.parse().ok()?;
    (home_of(pid)? == home).then_some(pid)
}

fn home_of(pid: u32) -> Option<PathBuf> {
    let environment = fs::read(format!("/proc/{pid}/environ")).ok()?;
    let home = environment
        .split(|byte| *byte == 0)
        .find_map(|entry| entry.strip_prefix(HOME_VARIABLE.as_bytes())?.strip_prefix(b"="))?;
    Some(std::ffi::OsStr::from_bytes(home).into())
}

pub fn signal(pid: u32, signal: Signal) -> anyhow::Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("no such process")?, signal)?)
}

/// Waits until a killed process has let go of its files and ports, which is later than it loses
/// its environment.
pub fn wait_for_exit(pid: u32) -> anyhow::Result<()> {
    for _ in 0..POLLS_MAX {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        if threads == 0 || (threads == 1 && status.contains("State:\tZ")) {
            return Ok(());
        }
        std::thread::sleep(POLL);
    }
    bail!("process {pid} was killed but has not ended")
}

/// Waits for the last process started in `home` if it is on its way out, as just after `kill -9`.
pub fn settle(home: &Path) -> anyhow::Result<()> {
    let Ok(last) = fs::read_to_string(home.join("pid")) else { return Ok(()) };
    let status = fs::read_to_string(format!("/proc/{last}/status")).unwrap_or_default();
    let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    // After a reboot the number may be a kernel thread's, which has no memory either.
    if matches!(field("PPid:"), Some("2")) || last == "2" {
        return Ok(());
    }
    let pending = field("ShdPnd:").and_then(|mask| u64::from_str_radix(mask, 16).ok());
    let killed = pending.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0);
    if killed || field("VmSize:").is_none() { wait_for_exit(last.parse()?) } else { Ok(()) }
}

/// Kills every process whose home is in `dir`, guests included.
pub fn kill_all(dir: &Path) -> anyhow::Result<()> {
    loop {
        let pids: Vec<u32> = fs::read_dir("/proc")?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .filter(|pid| home_of(*pid).is_some_and(|home| home.parent() == Some(dir)))
            .collect();
        if pids.is_empty() {
            return Ok(());
        }
        pids.iter().for_each(|pid| _ = signal(*pid, Signal::KILL));
        pids.into_iter().try_for_each(wait_for_exit)?;
    }
}

pub fn log_tail(home: &Path) -> String {
    let log = fs::read_to_string(home.join("log")).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}
