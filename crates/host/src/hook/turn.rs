//! The locks by which one VM's hooks take turns.
//!
//! A keeper holds two: one while its hook runs, and one until a stop hook's children have gone too,
//! which a status hook does without. It removes their files when it is done. So a file that is
//! unlocked and not empty was left by a keeper that was killed, and says what to clear up.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;

use procfs::process::LimitValue;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde::{Deserialize, Serialize};

use super::keeper::LOOK_EVERY;
use super::{Kind, START_TIME_MAX};
use crate::paths::{self, RunDir};
use crate::process::Process;

/// A variable that a hook's children inherit, by which they can be found without their keeper.
const TAG: &str = "FLOCKSHIFT_HOOK_RUN";
/// Tags are also limits, which must be far above any real one, and below "unlimited".
const TAGS: Range<u64> = 1 << 61..1 << 62;

#[derive(Serialize, Deserialize)]
struct Running {
    kind: Kind,
    tag: String,
    hook: Option<Process>,
}

pub struct Turn {
    running: Running,
    locks: Vec<Lock>,
}

impl Turn {
    pub fn take(path: &Path, kind: Kind, gives_up: impl Fn() -> bool) -> io::Result<Option<Self>> {
        let outer = (kind != Kind::Status).then(|| path.with_extension("children"));
        let mut locks = Vec::new();
        for path in outer.into_iter().chain([path.into()]) {
            locks.push(loop {
                match Lock::try_take(&path)? {
                    Some(lock) => break lock,
                    None if gives_up() => return Ok(None),
                    None => sleep(LOOK_EVERY),
                }
            });
        }
        let tag = format!("{:016x}", rand::random_range(TAGS));
        let mut turn = Self { running: Running { kind, tag, hook: None }, locks };
        turn.note(None);
        Ok((!gives_up()).then_some(turn))
    }

    /// Marks the hook, and so all that it begins.
    ///
    /// A daemon may clear its environment. So the tag is also the limit on file locks, which Linux hands
    /// down and shows, but has not enforced since 2.4. That fails only under a lower hard limit.
    pub fn tag(&self, hook: &mut Command) {
        hook.env(TAG, &self.running.tag);
        let limit = Rlimit { current: self.running.limit(), ..getrlimit(Resource::Locks) };
        let _or_the_variable_must_do = setrlimit(Resource::Locks, limit);
    }

    pub fn note(&mut self, hook: Option<Process>) {
        self.running.hook = hook;
        let text = serde_json::json!(self.running).to_string();
        for lock in &self.locks {
            let _or_the_folder_is_full = lock.file.write_all_at(text.as_bytes(), 0);
        }
    }

    /// The hook has exited, and only its children are left.
    pub fn admit_status(&mut self) {
        self.locks.pop();
    }
}

struct Lock {
    path: PathBuf,
    file: File,
}

impl Lock {
    fn try_take(path: &Path) -> io::Result<Option<Self>> {
        path.parent().map_or(Ok(()), paths::create_private)?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        match flock(&file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => return Ok(None),
            locked => locked?,
        }
        let found = file.metadata()?;
        if found.nlink() == 0 {
            return Ok(None);
        }
        let is_overdue = found.modified()?.elapsed().is_ok_and(|age| age > START_TIME_MAX);
        let left = serde_json::from_str::<Running>(&io::read_to_string(&file)?);
        if left.is_ok_and(|left| !left.clear_up(is_overdue)) {
            return Ok(None);
        }
        file.set_len(0)?;
        Ok(Some(Self { path: path.into(), file }))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _gone_with_its_folder = std::fs::remove_file(&self.path);
    }
}

impl Running {
    fn limit(&self) -> Option<u64> {
        u64::from_str_radix(&self.tag, 16).ok().filter(|tag| TAGS.contains(tag))
    }

    /// Does as its keeper would have, and returns whether there is no more to wait for.
    fn clear_up(&self, is_overdue: bool) -> bool {
        if self.kind != Kind::Start || is_overdue {
            self.hook.inspect(|hook| hook.kill_group());
        }
        let is_tagged = |process: &procfs::process::Process| {
            let variables = process.environ().unwrap_or_default();
            let limit = process.limits().map(|limits| limits.max_file_locks.soft_limit);
            let has_limit = matches!(limit, Ok(LimitValue::Value(it)) if Some(it) == self.limit());
            // One that has ended keeps its limits until it is reaped.
            variables.get(OsStr::new(TAG)).is_some_and(|tag| *tag == *self.tag)
                || has_limit && process.is_alive()
        };
        while self.kind != Kind::Start && kill_each(is_tagged) {
            sleep(LOOK_EVERY);
        }
        self.hook.is_none_or(Process::has_ended)
    }
}

/// Returns whether it has signalled any.
pub fn kill_each(is_meant: impl Fn(&procfs::process::Process) -> bool) -> bool {
    let all = procfs::process::all_processes().into_iter().flatten().flatten();
    let meant = all.filter(is_meant).filter_map(|process| Pid::from_raw(process.pid));
    meant.filter(|pid| kill_process(*pid, Signal::KILL).is_ok()).count() > 0
}

/// Clears up after every keeper that was killed.
pub async fn sweep(run_dir: &RunDir) {
    for entry in run_dir.hook_turns().read_dir().into_iter().flatten().flatten() {
        let clear_up = move || drop(Lock::try_take(&entry.path()));
        let _or_the_next_hook_does = tokio::task::spawn_blocking(clear_up).await;
    }
}
