//! Just enough of QEMU's monitor protocol: commands, and events as wake-ups.

use std::io;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::UnixStream;

pub struct Qmp {
    lines: Lines<BufReader<UnixStream>>,
    /// An event arrived during a command.
    event: bool,
}

impl Qmp {
    /// Returns once QEMU has built the machine and is taking commands.
    pub async fn greet(stream: UnixStream) -> io::Result<Self> {
        let mut qmp = Self { lines: BufReader::new(stream).lines(), event: false };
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
            self.event = true;
        }
    }

    /// Waits until something may have changed. Survives cancellation.
    pub async fn event(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.event) {
            self.next().await?;
        }
        Ok(())
    }

    async fn next(&mut self) -> io::Result<Value> {
        let line = self.lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(serde_json::from_str(&line).unwrap_or_default())
    }
}
