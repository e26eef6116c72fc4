//! Tap devices on the host's bridges.
//!
//! QEMU could run its bridge helper itself, but its sandbox sets `no_new_privs`, which takes the
//! helper's rights away. So the agent runs the helper, and QEMU inherits the open device.

use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

/// A new port of `bridge`, which lasts until the last copy of the descriptor is closed.
pub async fn open_tap(helper: &Path, bridge: &str) -> Result<OwnedFd, String> {
    let program = helper.display();
    let cannot_run = |error| format!("cannot run {program}: {error}; install QEMU on the host");
    let (ours, theirs) = UnixStream::pair().map_err(cannot_run)?;
    let mut command = tokio::process::Command::new(helper);
    command.args(["--use-vnet", "--fd=0", &format!("--br={bridge}")]);
    let output = command.stdin(OwnedFd::from(theirs)).output().await.map_err(cannot_run)?;
    receive(&ours).ok_or_else(|| {
        let said = String::from_utf8_lossy(&output.stderr);
        format!(
            "{program} cannot use bridge {bridge} ({}); allow the bridge in /etc/qemu/bridge.conf, \
             and give the helper CAP_NET_ADMIN",
            said.lines().next_back().unwrap_or("it gave no reason")
        )
    })
}

fn receive(socket: &UnixStream) -> Option<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags).ok()?;
    control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    })
}
