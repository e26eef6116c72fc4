//! Which program is at the other end of a socket.

use tokio::net::UnixStream;

/// When the peer started, in clock ticks since boot, if it is a QEMU that dials for itself alone.
/// Those that serve disks may have been started for a client that is much older.
pub fn qemu_since(stream: &UnixStream) -> Option<u64> {
    let stat = std::fs::read(format!("/proc/{}/stat", stream.peer_cred().ok()?.pid()?)).ok()?;
    // The second field is the program's name, which may hold anything. The 22nd is the start.
    let stat = String::from_utf8_lossy(&stat);
    let (name, rest) = stat.split_once(" (")?.1.rsplit_once(") ")?;
    let is_server = name.starts_with("qemu-nbd") || name.starts_with("qemu-storage");
    (name.starts_with("qemu") && !is_server).then_some(rest.split(' ').nth(19)?.parse().ok()?)
}
