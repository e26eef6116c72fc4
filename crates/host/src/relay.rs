//! Telling whether others may reach a disk through a process. NBD has no name for a client, so this goes
//! by the process's descriptors.

use std::collections::HashSet;
use std::io;

use procfs::ProcResult;
use procfs::process::{FDInfo, FDPermissions, FDTarget, Process, all_processes};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink};

/// A pipe or a FIFO, and whether this is the end that is read.
type End = (FDTarget, bool);

/// Whether it has a socket on the network, one that listens or was accepted, a terminal, or a channel in
/// both directions to other programs, as under `ssh HOST COMMAND`. True if that cannot be found out.
pub fn has_way_in(pid: i32) -> bool {
    let look = || -> ProcResult<bool> {
        let process = Process::new(pid)?;
        let files = files_of(&process)?;
        Ok(files.is_empty()
            || files.iter().any(is_terminal)
            || has_socket(&process, &files)?
            || has_pipes(pid, &files)?)
    };
    // The kernel's list may skip a socket while others come and go.
    (0..3).all(|_| look().unwrap_or(true))
}

fn files_of(process: &Process) -> ProcResult<Vec<FDInfo>> {
    Ok(process.fd()?.flatten().collect())
}

/// One that it may read from.
fn is_terminal(file: &FDInfo) -> bool {
    let FDTarget::Path(path) = &file.target else { return false };
    let name = path.to_string_lossy();
    !(1..=2).contains(&file.fd)
        && ["/dev/pts/", "/dev/ptmx", "/dev/tty", "/dev/console"]
            .iter()
            .any(|it| name.starts_with(it))
}

fn sockets(files: &[FDInfo]) -> HashSet<u64> {
    let inode = |file: &FDInfo| match file.target {
        FDTarget::Socket(inode) => Some(inode),
        _ => None,
    };
    files.iter().filter_map(inode).collect()
}

fn has_socket(process: &Process, files: &[FDInfo]) -> ProcResult<bool> {
    let own = sockets(files);
    let dialled = process.unix()?.into_iter().filter(|socket| socket.path.is_none());
    if !own.is_subset(&dialled.map(|socket| socket.inode).collect()) {
        return Ok(true);
    }
    let peers: Vec<_> = own.iter().map(|it| speaker_at(*it)).collect::<io::Result<_>>()?;
    let agents = sockets(&files_of(&Process::myself()?)?);
    Ok(peers.iter().flatten().any(|peer| !own.contains(peer) && !agents.contains(peer)))
}

/// The other end of a Unix socket, if anything can still come from there. See sock_diag(7).
fn speaker_at(inode: u64) -> io::Result<Option<u64>> {
    const BY_FAMILY: u16 = 20;
    const SHOW_PEER: u32 = 4;
    const PEER: u16 = 2;
    const SHUTDOWN: u16 = 6;
    let (is_request, family) = (1u16, [AddressFamily::UNIX.as_raw() as u8, 0, 0, 0]);
    let header = [&40u32.to_ne_bytes()[..], &BY_FAMILY.to_ne_bytes(), &is_request.to_ne_bytes()];
    let query = [u32::MAX, inode as u32, SHOW_PEER, u32::MAX, u32::MAX].map(u32::to_ne_bytes);
    let request = [&header.concat()[..], &[0; 8], &family, &query.concat()].concat();
    let flags = rustix::net::SocketFlags::CLOEXEC;
    let kernel = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        flags,
        Some(netlink::SOCK_DIAG),
    )?;
    rustix::net::send(&kernel, &request, SendFlags::empty())?;
    let mut reply = [0; 64];
    let (length, _) = rustix::net::recv(&kernel, &mut reply, RecvFlags::DONTWAIT)?;
    if reply[4..6] != BY_FAMILY.to_ne_bytes() || length < 32 {
        return Err(io::ErrorKind::NotFound.into());
    }
    // Both attributes take 8 bytes: a length, a type and a value.
    let value = |kind: u16| {
        let mut all = reply[32..length].as_chunks::<8>().0.iter();
        all.find(|it| it[2..4] == kind.to_ne_bytes()).map(|it| [it[4], it[5], it[6], it[7]])
    };
    let is_deaf = value(SHUTDOWN).is_some_and(|it| it[0] & 1 != 0);
    Ok(value(PEER).map(u32::from_ne_bytes).filter(|peer| *peer != 0 && !is_deaf).map(u64::from))
}

fn ends(files: &[FDInfo]) -> Vec<End> {
    let ways = [(FDPermissions::READ, true), (FDPermissions::WRITE, false)];
    let each = files.iter().flat_map(|file| {
        let ways = ways.iter().filter(|(way, _)| file.mode().contains(*way));
        ways.map(|(_, is_read)| (file.target.clone(), *is_read))
    });
    each.collect()
}

/// Whether it writes to a pipe, and reads one that is its standard input, or that the same other process
/// holds. Another user's process is hidden, so pipes both ways with no visible holder count too.
fn has_pipes(pid: i32, files: &[FDInfo]) -> ProcResult<bool> {
    let is_pipe = |file: &&FDInfo| {
        let found = std::fs::metadata(format!("/proc/{pid}/fd/{}", file.fd));
        found.is_ok_and(|it| std::os::unix::fs::FileTypeExt::is_fifo(&it.file_type()))
    };
    let own = ends(&Vec::from_iter(files.iter().filter(is_pipe).cloned()));
    let mut far = Vec::from_iter(own.iter().map(|(pipe, is_read)| (pipe.clone(), !is_read)));
    // A FIFO may be opened both ways, though another process is at its far end.
    far.retain(|end| !own.contains(end) || matches!(end.0, FDTarget::Path(_)));
    let is_two_way =
        |ends: &[End]| [true, false].iter().all(|way| ends.iter().any(|it| it.1 == *way));
    if !is_two_way(&far) {
        return Ok(false);
    }
    if files.iter().filter(is_pipe).any(|file| file.fd == 0) {
        return Ok(true);
    }
    let mut unseen = far.clone();
    for other in all_processes()?.flatten().filter(|other| other.pid != pid) {
        let mut held = ends(&files_of(&other).unwrap_or_default());
        held.retain(|end| far.contains(end));
        if is_two_way(&held) {
            return Ok(true);
        }
        unseen.retain(|end| !held.contains(end));
    }
    Ok(is_two_way(&unseen))
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;
    use std::process::Stdio;

    use tokio::process::{Child, Command};

    use super::*;

    fn holder(input: impl Into<Stdio>, output: impl Into<Stdio>) -> Child {
        let mut sleep = Command::new("sleep");
        sleep.arg("600").stdin(input).stdout(output).stderr(Stdio::null());
        let child = sleep.kill_on_drop(true).spawn().unwrap();
        // Until then it may have all of this process's descriptors.
        let words = format!("/proc/{}/cmdline", child.id().unwrap());
        while !std::fs::read(&words).unwrap().starts_with(b"sleep") {
            std::thread::yield_now();
        }
        child
    }

    fn may_relay(child: &Child) -> bool {
        has_way_in(child.id().unwrap() as i32)
    }

    #[tokio::test]
    async fn pipes_are_a_way_in_if_they_lead_both_ways() {
        assert!(may_relay(&holder(Stdio::piped(), Stdio::piped())));
        assert!(!may_relay(&holder(Stdio::null(), Stdio::piped())));
        let (input, feed) = io::pipe().unwrap();
        let _first_of_a_pipeline = holder(Stdio::null(), feed);
        assert!(may_relay(&holder(input, Stdio::piped())));
    }

    #[tokio::test]
    async fn a_dialled_socket_is_a_way_in_while_another_program_than_the_agent_is_at_it() {
        let (near, far) = UnixStream::pair().unwrap();
        let client = holder(OwnedFd::from(near), Stdio::null());
        assert!(!may_relay(&client));
        let mut other = holder(OwnedFd::from(far), Stdio::null());
        assert!(may_relay(&client));
        other.kill().await.unwrap();
        assert!(!may_relay(&client));
    }
}
