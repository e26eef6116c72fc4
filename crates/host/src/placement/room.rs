//! How near a host is to its limits on memory and file descriptors.

use std::path::Path;
use std::{fmt, io};

use catalog::Record;
use procfs::process::Process;
use procfs::{Current, Meminfo};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

/// The fewest that a VM needs once its disk is in use.
const DESCRIPTORS_PER_VM: u64 = 3;
/// A host is near a limit when less than one part in this many is left.
const DESCRIPTORS_MARGIN: u64 = 10;
const MEMORY_MARGIN: u64 = 50;

/// Written by a host's agent, and keyed by its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// What its descriptors allow. Launches can come faster than a shortage is reported.
    pub vms_max: Option<u64>,
    pub shortage: Option<Shortage>,
}

/// Why no host can take guests that come with their memory.
#[derive(Debug, thiserror::Error)]
pub enum NoRoom {
    #[error(
        "every host that could take the guests is down or out of service; start one, end its \
         maintenance, or add a host"
    )]
    Hosts,
    #[error("the hosts are short of file descriptors; raise their limit, or add a host")]
    Descriptors,
    #[error(
        "the hosts have too little memory that is not promised to other VMs; add a host, or stop some"
    )]
    Memory,
}

#[derive(Serialize, Deserialize)]
pub struct AskRoom;

rpc::method!(AskRoom, "host.room.v1" -> Room);

impl Record for Room {
    const TABLE: &str = "host_room";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    Memory,
    Descriptors,
}

impl fmt::Display for Shortage {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(match self {
            Self::Memory => "is nearly out of memory; add a host, or stop some VMs",
            Self::Descriptors => "is near its limit on open files; raise that, or add a host",
        })
    }
}

impl Room {
    pub fn measure() -> Self {
        let limit = getrlimit(Resource::Nofile).current;
        let is_spent = |error: io::Error| Errno::from_io_error(&error) == Some(Errno::MFILE);
        // Counting takes descriptors too.
        let open = (Process::myself().and_then(|me| me.fd_count()).ok())
            .or_else(|| io::pipe().is_err_and(is_spent).then_some(usize::MAX));
        let lacks_descriptors = limit
            .zip(open)
            .is_some_and(|(limit, open)| is_near(open as u64, limit, DESCRIPTORS_MARGIN));
        let mut memories = machine_memory().into_iter().chain(cgroup_memory());
        let lacks_memory = memories.any(|(used, limit)| is_near(used, limit, MEMORY_MARGIN));
        Self {
            vms_max: limit.map(|limit| (limit - limit / DESCRIPTORS_MARGIN) / DESCRIPTORS_PER_VM),
            shortage: (lacks_descriptors.then_some(Shortage::Descriptors))
                .or(lacks_memory.then_some(Shortage::Memory)),
        }
    }

    /// Why a host with this many VMs takes no more.
    pub fn shortage_at(&self, vms: u64) -> Option<Shortage> {
        self.shortage.or(self.vms_max.filter(|max| vms >= *max).map(|_| Shortage::Descriptors))
    }
}

fn is_near(used: u64, limit: u64, margin: u64) -> bool {
    used > limit - limit / margin
}

/// The bytes in use and the limit. Cached files do not count.
fn machine_memory() -> Option<(u64, u64)> {
    let memory = Meminfo::current().ok()?;
    Some((memory.mem_total.saturating_sub(memory.mem_available?), memory.mem_total))
}

/// The same for the agent's own cgroup, if that has a limit.
fn cgroup_memory() -> Option<(u64, u64)> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let read =
        |file| std::fs::read_to_string(Path::new("/sys/fs/cgroup").join(own).join(file)).ok();
    let number = |text: &str| text.trim().parse::<u64>().ok();
    let limit = number(&read("memory.max")?)?;
    let is_cache = |(name, _): &(&str, &str)| ["active_file", "inactive_file"].contains(name);
    let counts = read("memory.stat")?;
    let cached = counts.lines().filter_map(|line| line.split_once(' ')).filter(is_cache);
    let cached: u64 = cached.filter_map(|(_, bytes)| number(bytes)).sum();
    Some((number(&read("memory.current")?)?.saturating_sub(cached), limit))
}
