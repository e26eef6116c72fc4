//! The process between the agent and one run of a hook.
//!
//! It is a subreaper: whatever the hook begins stays below it, however often that forks or changes
//! its session, and the kernel says when none is left. It holds the VM's turn until then. Its
//! standard input is a socket to the agent, which closes when the agent loses interest or dies.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, wait};

use super::turn::{self, Turn};
use super::{HookError, Kind, Order};
use crate::paths::LaunchDir;
use crate::process::Process;

/// The name under which this program is a keeper.
pub const NAME: &str = "flockshift-hook";
pub const LOOK_EVERY: Duration = Duration::from_millis(10);
const OUTPUT_BYTES_MAX: usize = 4096;

/// Returns unless the program was started to keep a hook.
pub fn keep_hook_if_asked() {
    let mut words = std::env::args_os();
    if words.next().is_none_or(|name| name != NAME) {
        return;
    }
    let mut keep = || -> io::Result<()> {
        let order = serde_json::from_slice(words.next().unwrap_or_default().as_encoded_bytes())?;
        let line = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let keeper = Keeper { order, line };
        keeper.keep().inspect_err(|error| keeper.tell(Err(keeper.order.cannot_run(error))))
    };
    std::process::exit(keep().is_err().into());
}

struct Keeper {
    order: Order,
    /// It does not block.
    line: UnixStream,
}

impl Keeper {
    fn keep(&self) -> io::Result<()> {
        let Order { kind, limit, .. } = self.order;
        let dir = LaunchDir(self.order.dir.clone());
        set_child_subreaper(Some(getpid()))?;
        // A hook may start a hypervisor, which must not get the node's capabilities.
        rustix::thread::clear_ambient_capability_set()?;
        let deadline = Instant::now() + limit;
        let gives_up = || Instant::now() > deadline || self.is_forsaken();
        let Some(mut turn) = Turn::take(&self.order.turn, kind, gives_up)? else {
            self.tell(Err(HookError::Busy));
            return Ok(());
        };
        let deadline = Instant::now() + limit;
        // Files, since a hypervisor that the hook leaves running would keep a pipe open.
        let scratch = || io::Result::Ok(File::from(memfd_create("hook", MemfdFlags::CLOEXEC)?));
        let (output, errors) = match kind {
            Kind::Status => (scratch()?, scratch()?),
            _ => {
                let mut anew = File::options();
                anew.read(true).write(true).create(true).truncate(true);
                (File::options().write(true).open("/dev/null")?, anew.open(dir.hook_log())?)
            }
        };
        let mut command = Command::new(&self.order.program);
        turn.tag(&mut command);
        command.args(&self.order.arguments).process_group(0);
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(errors.try_clone()?);
        let hook = Pid::from_child(&command.spawn()?);
        turn.note(Process::numbered(hook.as_raw_pid()));

        let is_called_off = || match kind {
            // See `interrupt`.
            Kind::Start => errors.metadata().is_ok_and(|log| log.nlink() == 0),
            _ => self.is_forsaken(),
        };
        let is_wanted = || Instant::now() <= deadline && !is_called_off();
        let mut family = Family { hook, status: None };
        while family.reap() && family.status.is_none() && is_wanted() {
            sleep(LOOK_EVERY);
        }
        let program = self.order.program.display();
        let outcome = match family.status {
            Some(status) if status.success() => Ok(tail(&output)),
            Some(status) => {
                let said = tail(&errors);
                let last = said.lines().next_back().unwrap_or("it gave no reason");
                Err(HookError::Failed(format!("{program} ended with {status}: {last}")))
            }
            None => Err(HookError::Late(program.to_string())),
        };
        // First, since another user's process cannot be killed, and is waited for.
        self.tell(outcome);
        match (kind, family.status) {
            (Kind::Start, Some(_)) => {}
            // One of its children may be a guest that has its disks.
            (Kind::Start, None) if !is_called_off() && dir.has_tickets() => family.kill_hook(),
            (Kind::Stop, Some(status)) if status.success() => {
                turn.admit_status();
                while family.reap() && is_wanted() {
                    sleep(LOOK_EVERY);
                }
                family.kill_all();
            }
            _ => family.kill_all(),
        }
        Ok(())
    }

    fn is_forsaken(&self) -> bool {
        !(&self.line).read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    fn tell(&self, outcome: Result<String, HookError>) {
        let line = format!("{}\n", serde_json::json!(outcome));
        let _or_nobody_listens = (&self.line).write_all(line.as_bytes());
    }
}

/// The hook and all below it.
struct Family {
    hook: Pid,
    status: Option<ExitStatus>,
}

impl Family {
    /// Returns whether any is left.
    fn reap(&mut self) -> bool {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if pid == self.hook => {
                    self.status.get_or_insert(ExitStatus::from_raw(status.as_raw()));
                }
                Ok(Some(_)) => {}
                left => return left.is_ok(),
            }
        }
    }

    fn kill_hook(&mut self) {
        while self.reap() && self.status.is_none() {
            _ = kill_process(self.hook, Signal::KILL);
            sleep(LOOK_EVERY);
        }
    }

    /// From the top down, so that no script goes on to its next step because its child has died.
    /// Only children are signalled, whose numbers cannot pass to strangers before they are reaped.
    fn kill_all(&mut self) {
        let me = getpid().as_raw_pid();
        while self.reap() {
            turn::kill_each(|process| process.stat().is_ok_and(|stat| stat.ppid == me));
            sleep(LOOK_EVERY);
        }
    }
}

fn tail(file: &File) -> String {
    let mut bytes = [0; OUTPUT_BYTES_MAX];
    let start = file.metadata().map_or(0, |it| it.len().saturating_sub(bytes.len() as u64));
    let len = file.read_at(&mut bytes, start).unwrap_or(0);
    String::from_utf8_lossy(&bytes[..len]).into()
}
