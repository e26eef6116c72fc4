//! Just enough of QEMU's monitor protocol: commands, events as wake-ups, and a migration's passes.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Interest, Lines};
use tokio::net::UnixStream;
use tokio::sync::watch;

pub struct Qmp {
    lines: Lines<BufReader<UnixStream>>,
    /// An event has arrived that nobody has been woken by.
    event: bool,
    passes: watch::Sender<u64>,
}

impl Qmp {
    /// Returns once QEMU has built the machine and is taking commands.
    pub async fn greet(stream: UnixStream, passes: watch::Sender<u64>) -> io::Result<Self> {
        let mut qmp = Self { lines: BufReader::new(stream).lines(), event: false, passes };
        qmp.next().await?;
        qmp.execute("qmp_capabilities").await?;
        Ok(qmp)
    }

    /// The command's result, or null if QEMU refused it.
    pub async fn execute(&mut self, command: &str) -> io::Result<Value> {
        Ok(self.call(command, json!({})).await?.unwrap_or_default())
    }

    /// The inner error is QEMU's refusal.
    pub async fn call(&mut self, command: &str, arguments: Value) -> io::Result<io::Result<Value>> {
        // The id tells this answer from one that was meant for an agent that has since died.
        let id = rand::random::<u32>();
        let line = format!("{}\n", json!({"execute": command, "arguments": arguments, "id": id}));
        self.lines.get_mut().write_all(line.as_bytes()).await?;
        loop {
            let mut message = self.next().await?;
            if message["id"] == id {
                return Ok(match message["error"]["desc"].as_str() {
                    Some(why) => Err(io::Error::other(format!("QEMU refused {command}: {why}"))),
                    None => Ok(message["return"].take()),
                });
            }
        }
    }

    /// Gives QEMU a descriptor for the next command.
    pub async fn attach(&mut self, descriptor: OwnedFd) -> io::Result<()> {
        let (socket, descriptors) = (self.lines.get_ref().get_ref(), [descriptor.as_fd()]);
        let send = || {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(sendmsg(socket, &[IoSlice::new(b" ")], &mut control, SendFlags::NOSIGNAL)?)
        };
        socket.async_io(Interest::WRITABLE, send).await.map(drop)
    }

    /// Waits until the guest's state may have changed. Survives cancellation.
    pub async fn event(&mut self) -> io::Result<()> {
        while !std::mem::take(&mut self.event) {
            self.next().await?;
        }
        Ok(())
    }

    async fn next(&mut self) -> io::Result<Value> {
        let line = self.lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let message: Value = serde_json::from_str(&line).unwrap_or_default();
        let (event, data) = (message["event"].as_str(), &message["data"]);
        let passes = match (event, data["status"].as_str()) {
            (Some("MIGRATION_PASS"), _) => data["pass"].as_u64(),
            (Some("MIGRATION"), Some("setup")) => Some(0),
            (Some("MIGRATION"), Some("completed" | "failed" | "cancelled")) => Some(u64::MAX),
            _ => None,
        };
        passes.inspect(|passes| _ = self.passes.send_replace(*passes));
        self.event |= event.is_some_and(|event| event != "MIGRATION_PASS");
        Ok(message)
    }
}
