//! The short-lived process that makes a QEMU's cell, or seals it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use landlock::{Ruleset, RulesetAttr, Scope};
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Gid, Uid, getegid, geteuid};

use super::{Order, WAIVER};
use crate::paths::LaunchDir;

/// The name under which this program is a builder.
pub const NAME: &str = "flockshift-cell";
pub const ALLOCATOR_OPTIONS: &str = "MALLOC_CONF";
/// What the node's user and group are called inside. Root would keep its capabilities there.
const INMATE: u32 = 1;
const NONE: Option<&str> = None;

/// Returns unless the program was started as a builder.
pub fn build_if_asked() {
    let mut words = std::env::args_os();
    if words.next().is_none_or(|name| name != NAME) {
        return;
    }
    let built = build(words).inspect_err(|error| eprintln!("{error}"));
    std::process::exit(built.is_err().into());
}

fn build(mut words: impl Iterator<Item = OsString>) -> Result<(), String> {
    let order = serde_json::from_slice(words.next().unwrap_or_default().as_encoded_bytes());
    match order.map_err(|error| error.to_string())? {
        Order::Run => {
            rustix::thread::clear_ambient_capability_set().map_err(|error| error.to_string())?;
        }
        Order::Bind { pid } => {
            bind_socket(pid).map_err(|error| format!("cannot listen for its QEMU: {error}"))?;
        }
        Order::Seal { pid, dir } => {
            seal(pid, &dir).map_err(|error| format!("cannot confine its QEMU: {error}"))?;
        }
        Order::Enter { hidden, kept } => enter(&hidden, &kept).map_err(|error| {
            format!(
                "it cannot confine guests ({error}); let the node's user create user namespaces, \
                 or start the node with {WAIVER}=1 if you trust all guests"
            )
        })?,
    }
    let Some(program) = words.next() else { return Ok(()) };
    // This keeps the agent's signals away, and the hang-up that a stopped process gets when its parent dies.
    rustix::process::setsid().map_err(|error| error.to_string())?;
    let mut command = Command::new(&program);
    let is_ours = |name: &OsString| name.as_encoded_bytes().starts_with(b"FLOCKSHIFT_");
    for name in std::env::vars_os().map(|(name, _)| name).filter(is_ours) {
        command.env_remove(name);
    }
    let error = command.args(words).env_remove(ALLOCATOR_OPTIONS).exec();
    Err(format!("cannot run {}: {error}; install QEMU on the host", program.display()))
}

fn enter(hidden: &[PathBuf], kept: &[PathBuf]) -> io::Result<()> {
    // Root is about to lose its right to enter other users' closed folders.
    let is_closed =
        |it: &&Path| it.metadata().is_ok_and(|it| it.uid() != 0 && it.mode() & 0o001 == 0);
    let real = Vec::from_iter(kept.iter().flat_map(|path| path.canonicalize()));
    let above = kept.iter().chain(&real).flat_map(|path| path.ancestors().skip(1));
    let closed = BTreeSet::from_iter(above.filter(is_closed).map(PathBuf::from));
    if geteuid().is_root() && !closed.is_empty() {
        unshare(CloneFlags::CLONE_NEWNS)?;
        cover(&Vec::from_iter(closed), kept)?;
    }
    leave_namespaces(CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWIPC)?;
    cover(hidden, kept)?;
    // Mounts that are inherited from another user namespace cannot be taken apart.
    leave_namespaces(CloneFlags::empty())?;
    std::env::set_current_dir("/")?;
    // Kernels before 6.12 ignore this.
    let no_signals = || Ruleset::default().scope(Scope::Signal)?.create()?.restrict_self();
    no_signals().map(drop).map_err(io::Error::other)
}

fn cover(hidden: &[PathBuf], kept: &[PathBuf]) -> io::Result<()> {
    mount(NONE, "/", NONE, MsFlags::MS_REC | MsFlags::MS_PRIVATE, NONE)?;
    let mut originals = Vec::new();
    for path in kept.iter().filter(|path| path.exists()) {
        let handle = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        originals.push((path, path.canonicalize()?, handle));
    }
    for folder in hidden.iter().filter(|folder| folder.exists()) {
        let limits = Some("size=64k,nr_inodes=256,mode=700");
        mount(Some("tmpfs"), folder, Some("tmpfs"), MsFlags::MS_NOEXEC, limits)?;
    }
    for (path, real, handle) in originals {
        [&real, path].iter().filter_map(|it| it.parent()).try_for_each(fs::create_dir_all)?;
        let original = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        if !path.exists() {
            if original.is_dir() { fs::create_dir(path) } else { fs::write(path, "") }?;
        }
        bind(&original, path)?;
    }
    Ok(())
}

fn leave_namespaces(others: CloneFlags) -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNS | others)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{INMATE} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{INMATE} {group} 1"))
}

/// Returns QEMU's folder in `/proc`, which the cell may lack.
fn join(pid: i32) -> io::Result<File> {
    let qemu = File::open(format!("/proc/{pid}"))?;
    let open = |name| rustix::fs::openat(&qemu, name, OFlags::CLOEXEC, Mode::empty());
    // Entering one's own user namespace fails, so this never touches the machine's mounts.
    for namespace in [open("ns/user")?, open("ns/mnt")?] {
        setns(namespace, CloneFlags::empty())?;
    }
    Ok(qemu)
}

fn bind_socket(pid: i32) -> io::Result<()> {
    join(pid)?;
    rustix::thread::set_thread_gid(Gid::from_raw(INMATE))?;
    rustix::thread::set_thread_uid(Uid::from_raw(INMATE))?;
    let path = LaunchDir("/".into()).disk_socket();
    let _nothing_there = fs::remove_file(&path);
    Ok(rustix::net::bind(io::stdin(), &rustix::net::SocketAddrUnix::new(path)?)?)
}

/// The kernel moves every process of the namespace to its new root.
fn seal(pid: i32, dir: &Path) -> io::Result<()> {
    let qemu = join(pid)?;
    bind(dir, dir)?;
    std::env::set_current_dir(dir)?;
    nix::unistd::pivot_root(".", ".")?;
    umount2(".", MntFlags::MNT_DETACH)?;
    dir.parent().into_iter().try_for_each(fs::create_dir_all)?;
    symlink("/", dir)?;
    let cwd = rustix::fs::openat(&qemu, "cwd", OFlags::CLOEXEC, Mode::empty())?;
    let [cwd, root] = [File::from(cwd).metadata()?, fs::metadata("/")?];
    match (cwd.dev(), cwd.ino()) == (root.dev(), root.ino()) {
        true => Ok(()),
        false => Err(io::Error::other("the host's `qemu` program must not change its directory")),
    }
}

fn bind(source: &Path, target: &Path) -> nix::Result<()> {
    mount(Some(source), target, NONE, MsFlags::MS_BIND | MsFlags::MS_REC, NONE)
}
