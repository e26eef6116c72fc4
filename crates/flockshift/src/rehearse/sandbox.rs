//! Gives a check a network namespace of its own, whose only cards are tap devices that the command holds.
//!
//! It needs no privilege. Only a process with one thread may enter a new user namespace, so this program
//! starts itself again to do that, hands the devices back, and becomes the check.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, ensure};
use host::{FRAME_BYTES_MAX, FRAMES_MAX};
use nix::sched::{CloneFlags, unshare};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use rustix::process::{Pid, Signal, getegid, geteuid, kill_process_group};
use tokio::io::Interest;
use tokio::net::unix::pipe::Receiver;
use tun_tap::{Iface, Mode};

/// The name under which this program makes a sandbox.
const NAME: &str = "flockshift-check";
const ALLOCATOR_OPTIONS: &str = "MALLOC_CONF";

/// The far end of one of a check's cards. Tokio can wait for it as for a pipe.
pub struct Card(Receiver);

impl Card {
    /// Waits for the check to send a frame, and returns those that it has sent.
    pub async fn take(&self) -> io::Result<Vec<Vec<u8>>> {
        let (mut frames, mut buffer) = (Vec::new(), vec![0; FRAME_BYTES_MAX]);
        while frames.len() < FRAMES_MAX {
            match self.0.try_read(&mut buffer) {
                Ok(length) => frames.extend(buffer.get(..length).map(<[u8]>::to_vec)),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if frames.is_empty() => self.0.readable().await?,
                Err(_) => break,
            }
        }
        Ok(frames)
    }

    pub fn give(&self, frame: &[u8]) {
        let _or_dropped = rustix::io::write(&self.0, frame);
    }
}

/// Dropping it kills the check and what that has started.
pub struct Sandbox {
    child: tokio::process::Child,
    group: Option<Pid>,
}

impl Sandbox {
    /// Also returns the far ends of its cards, which it knows as `eth0` and so on.
    pub async fn start(
        program: &Path,
        cards: usize,
        variables: impl IntoIterator<Item = (&'static str, String)>,
        output: &File,
    ) -> anyhow::Result<(Self, Vec<Card>)> {
        let (mut command, ours) = command(cards)?;
        command.arg(program).envs(variables).process_group(0);
        command.stdout(output.try_clone()?).stderr(output.try_clone()?);
        let child = tokio::process::Command::from(command).spawn()?;
        let group = child.id().and_then(|id| Pid::from_raw(id as i32));
        let sandbox = Self { child, group };
        ours.set_nonblocking(true)?;
        let (ours, mut devices) = (tokio::net::UnixStream::from_std(ours)?, Vec::new());
        // If it ends first, its output says why.
        while devices.len() < cards
            && let Some(device) = ours.async_io(Interest::READABLE, || receive(&ours)).await?
        {
            rustix::io::ioctl_fionbio(&device, true)?;
            devices.push(Card(Receiver::from_owned_fd_unchecked(device)?));
        }
        Ok((sandbox, devices))
    }

    pub async fn wait(&mut self) -> io::Result<ExitStatus> {
        self.child.wait().await
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        let _or_all_have_ended = self.group.map(|group| kill_process_group(group, Signal::KILL));
    }
}

/// Fails if this machine cannot make one.
pub fn try_out() -> anyhow::Result<()> {
    let (mut command, _ours) = command(1)?;
    let tried = command.output()?;
    let said = String::from_utf8_lossy(&tried.stderr);
    ensure!(tried.status.success(), "this machine cannot run a check: {}", said.trim());
    Ok(())
}

/// With the socket at which the devices come.
fn command(cards: usize) -> io::Result<(Command, UnixStream)> {
    let ((ours, theirs), mut command) = (UnixStream::pair()?, Command::new("/proc/self/exe"));
    command.arg0(NAME).arg(cards.to_string()).stdin(OwnedFd::from(theirs));
    command.env(ALLOCATOR_OPTIONS, "background_thread:false");
    Ok((command, ours))
}

fn receive(socket: &tokio::net::UnixStream) -> io::Result<Option<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC;
    rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    Ok(control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    }))
}

/// Returns unless the program was started to make a sandbox.
pub fn enter_if_asked() {
    let mut words = std::env::args_os();
    if words.next().is_some_and(|name| name == NAME) {
        let entered = enter(words).inspect_err(|error| eprintln!("{error:#}"));
        std::process::exit(entered.is_err().into());
    }
}

fn enter(mut words: impl Iterator<Item = OsString>) -> anyhow::Result<()> {
    let cards: usize = words.next().unwrap_or_default().to_string_lossy().parse()?;
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    let leave = || {
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
        fs::write("/proc/self/setgroups", "deny")?;
        // As root there, the check can give itself an address.
        fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group} 1"))
    };
    leave().context("it needs a user namespace; let your user create those")?;
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    bring_up("lo")?;
    for name in (0..cards).map(|card| format!("eth{card}")) {
        let device = Iface::without_packet_info(&name, Mode::Tap)
            .context("it needs a tap device; let your user open /dev/net/tun")?;
        bring_up(&name)?;
        hand_over(&device)?;
    }
    let Some(program) = words.next() else { return Ok(()) };
    let error = Command::new(&program).stdin(Stdio::null()).env_remove(ALLOCATOR_OPTIONS).exec();
    Err(error).with_context(|| format!("cannot run {}", program.display()))
}

fn bring_up(card: &str) -> anyhow::Result<()> {
    let status = Command::new("ip").args(["link", "set", card, "up"]).status();
    ensure!(status.context("it needs `ip`; install iproute2")?.success(), "{card} stays down");
    Ok(())
}

fn hand_over(device: &Iface) -> io::Result<()> {
    #[expect(unsafe_code, reason = "the library gives only a number, which is open while borrowed")]
    let device = unsafe { BorrowedFd::borrow_raw(device.as_raw_fd()) };
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, descriptors) = (SendAncillaryBuffer::new(&mut space), [device]);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    rustix::net::sendmsg(io::stdin(), &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    Ok(())
}
