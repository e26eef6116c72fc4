//! Just enough of the protocol of QEMU's guest agent. The guest may answer anything, or nothing, so
//! callers set deadlines.

use std::io;
use std::path::Path;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Take};
use tokio::net::UnixStream;
use tokio::time::timeout;

/// Never part of JSON. It resets the agent's parser, and starts the agent's answer to a sync.
const READ_BYTES: usize = 16 << 10;
const DELIMITER: u8 = 0xff;
const ANSWERS_BYTES_MAX: u64 = 1 << 16;
const STATUS: &str = "guest-fsfreeze-status";
const PROBE_EVERY: Duration = Duration::from_secs(2);

pub struct GuestAgent(BufReader<Take<UnixStream>>);

impl GuestAgent {
    /// Returns once the agent has answered, past whatever an earlier client left in the channel.
    /// `None` if QEMU is not running.
    pub async fn connect(socket: &Path) -> io::Result<Option<Self>> {
        let stream = match UnixStream::connect(socket).await {
            Err(error) if super::is_nobody_there(&error) => return Ok(None),
            stream => stream?,
        };
        let mut agent = Self(BufReader::new(stream.take(ANSWERS_BYTES_MAX)));
        let id = rand::random::<u32>();
        agent.send(&[DELIMITER]).await?;
        let sync = json!({"execute": "guest-sync-delimited", "arguments": {"id": id}});
        agent.send(format!("{sync}\n").as_bytes()).await?;
        while agent.answer().await?["return"] != id {}
        Ok(Some(agent))
    }

    /// Returns how many file systems it has frozen.
    pub async fn freeze(&mut self) -> io::Result<u64> {
        Ok(self.call("guest-fsfreeze-freeze", json!({})).await?.as_u64().unwrap_or_default())
    }

    pub async fn is_thawed(&mut self) -> io::Result<bool> {
        Ok(self.call(STATUS, json!({})).await? == "thawed")
    }

    /// The agent runs the guest's hook at each such request, even with nothing frozen.
    pub async fn ask_to_thaw(&mut self) -> io::Result<()> {
        self.request("guest-fsfreeze-thaw", json!({})).await
    }

    /// Waits for the answer to [`Self::ask_to_thaw`], which comes only when the guest's hook has ended.
    /// Returns whether as many file systems as were `frozen` had stayed so. A guest may have rebooted or
    /// thawed itself, which Windows does after 10 s, and then reports as an error.
    ///
    /// Fails only if a later try might still thaw the guest. An agent may have the commands blocked,
    /// or a hook that fails once all is thawed.
    pub async fn await_thaw(&mut self, frozen: u64, was_thawed: bool) -> io::Result<bool> {
        // Answers come in order. So one to a later request shows that an agent has died with this one.
        while timeout(PROBE_EVERY, self.0.fill_buf()).await.is_err() {
            self.request(STATUS, json!({})).await?;
        }
        let error = match self.result().await {
            Ok(Value::String(_)) => return Err(io::Error::other("its agent has restarted")),
            Ok(thawed) => return Ok(thawed.as_u64().unwrap_or_default() >= frozen),
            Err(error) => error,
        };
        if error.kind() == io::ErrorKind::Unsupported || self.is_thawed().await? {
            return Ok(!was_thawed && error.to_string().contains("fsfreeze hook"));
        }
        Err(error)
    }

    /// One of the guest's files, up to its end or until what has been read `is_enough`.
    pub async fn read_file(
        &mut self,
        path: &str,
        is_enough: impl Fn(&[u8]) -> bool,
    ) -> io::Result<Vec<u8>> {
        let handle = self.call("guest-file-open", json!({"path": path})).await?;
        let read = async {
            let mut bytes = Vec::new();
            loop {
                self.0.get_mut().set_limit(ANSWERS_BYTES_MAX);
                let request = json!({"handle": handle, "count": READ_BYTES});
                let (part, before) = (self.call("guest-file-read", request).await?, bytes.len());
                let text = part["buf-b64"].as_str().unwrap_or_default();
                BASE64_STANDARD.decode_vec(text, &mut bytes).map_err(io::Error::other)?;
                if bytes.len() - before < READ_BYTES || is_enough(&bytes) {
                    return Ok(bytes);
                }
            }
        };
        let read = read.await;
        self.call("guest-file-close", json!({"handle": handle})).await.and(read)
    }

    pub async fn call(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.request(command, arguments).await?;
        self.result().await
    }

    async fn request(&mut self, command: &str, arguments: Value) -> io::Result<()> {
        let request = json!({"execute": command, "arguments": arguments});
        self.send(format!("{request}\n").as_bytes()).await
    }

    async fn result(&mut self) -> io::Result<Value> {
        let mut answer = self.answer().await?;
        match answer.get_mut("return") {
            Some(result) => Ok(result.take()),
            None => {
                let is_unknown = answer["error"]["class"] == "CommandNotFound";
                let kind =
                    if is_unknown { io::ErrorKind::Unsupported } else { io::ErrorKind::Other };
                Err(io::Error::new(kind, format!("its agent said {}", answer["error"]["desc"])))
            }
        }
    }

    async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.get_mut().get_mut().write_all(bytes).await
    }

    /// Null for a line that is not JSON.
    async fn answer(&mut self) -> io::Result<Value> {
        let mut line = Vec::new();
        if self.0.read_until(b'\n', &mut line).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let last = line.rsplit(|byte| *byte == DELIMITER).next().unwrap_or_default();
        Ok(serde_json::from_slice(last).unwrap_or_default())
    }
}
