//! Tap devices on the host's bridges.
//!
//! QEMU could run its bridge helper itself, but its sandbox sets `no_new_privs`, which takes the
//! helper's rights away. So the agent runs the helper, and QEMU inherits the open device.

use std::fmt::Display;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use super::command::FIRST_TAP;
use super::port_filter;
use crate::grant::Senders;
use crate::process::Process;

/// A new port of `bridge`, which lasts until the last copy of the descriptor is closed.
pub async fn open_tap(helper: &Path, bridge: &str, senders: &Senders) -> Result<OwnedFd, String> {
    let tap = ask_helper(helper, bridge).await?;
    if *senders != Senders::Any {
        port_filter::set(&device("self", tap.as_raw_fd())?, senders).await?;
    }
    Ok(tap)
}

/// Changes what the ports of a running QEMU let through, given the senders of each of its cards.
pub async fn filter_ports(qemu: Process, senders: &[Senders]) -> Result<(), String> {
    let mut outcome = Ok(());
    for (tap, senders) in (FIRST_TAP..).zip(senders) {
        let set = async { port_filter::set(&device(qemu.pid, tap)?, senders).await }.await;
        // An agent that may not filter has set no filter to lift.
        outcome = outcome.and(if *senders == Senders::Any { Ok(()) } else { set });
    }
    outcome
}

fn device(process: impl Display, tap: RawFd) -> Result<String, String> {
    let path = format!("/proc/{process}/fdinfo/{tap}");
    let unfound = |cause| format!("cannot find its port to filter it: {path}: {cause}");
    let facts = std::fs::read_to_string(&path).map_err(|error| unfound(error.to_string()))?;
    let name = facts.lines().find_map(|line| line.strip_prefix("iff:"));
    Ok(name.ok_or_else(|| unfound("not a tap device".into()))?.trim().into())
}

async fn ask_helper(helper: &Path, bridge: &str) -> Result<OwnedFd, String> {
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
