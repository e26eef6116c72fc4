//! The monitor of someone else's QEMU, at its own socket or through libvirt.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::time::timeout;

const GREETING_TIMEOUT: Duration = Duration::from_secs(20);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);

pub enum Monitor {
    Socket {
        qmp: host::Qmp,
        /// QEMU's command line, for what its monitor does not tell.
        arguments: Vec<String>,
    },
    Libvirt(Domain),
}

/// Its UUID, at the libvirt that `virsh` finds, so by `LIBVIRT_DEFAULT_URI`.
#[derive(Clone)]
pub struct Domain(String);

pub struct DomainInfo {
    uuid: String,
    /// libvirt will still know it once it has shut down.
    pub is_persistent: bool,
    pub starts_with_host: bool,
}

impl host::storage::Ask for Monitor {
    async fn ask(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.call(command, arguments).await
    }
}

impl Monitor {
    pub async fn connect(socket: &Path) -> io::Result<Self> {
        let stream = UnixStream::connect(socket).await?;
        let pid = stream.peer_cred()?.pid().unwrap_or_default();
        let line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let arguments = String::from_utf8_lossy(&line).split('\0').map(Into::into).collect();
        let busy = |_| {
            io::Error::other("no greeting came; it must be a QMP socket that has no other client")
        };
        let greeting = host::Qmp::greet(stream, Default::default());
        Ok(Self::Socket {
            qmp: timeout(GREETING_TIMEOUT, greeting).await.map_err(busy)??,
            arguments,
        })
    }

    pub async fn query(&mut self, command: &str) -> io::Result<Value> {
        self.call(command, json!({})).await
    }

    pub async fn list(&mut self, command: &str) -> io::Result<Vec<Value>> {
        Ok(serde_json::from_value(self.query(command).await?)?)
    }

    pub async fn call(&mut self, command: &str, arguments: Value) -> io::Result<Value> {
        self.call_with(command, arguments, None).await
    }

    /// Also hands QEMU a descriptor.
    pub async fn call_with(
        &mut self,
        command: &str,
        arguments: Value,
        descriptor: Option<OwnedFd>,
    ) -> io::Result<Value> {
        match self {
            Self::Socket { qmp, .. } => {
                let call = async {
                    if let Some(descriptor) = descriptor {
                        qmp.attach(descriptor).await?;
                    }
                    qmp.call(command, arguments).await
                };
                let ended =
                    |error| io::Error::other(format!("QEMU has ended or hung up ({error})"));
                timeout(ANSWER_TIMEOUT, call).await.map_err(silent)?.map_err(ended)?
            }
            Self::Libvirt(domain) => {
                let line = json!({ "execute": command, "arguments": arguments }).to_string();
                let mut words = vec!["qemu-monitor-command", "--domain", &domain.0];
                words.extend(descriptor.iter().flat_map(|_| ["--pass-fds", "0"]));
                words.extend(["--cmd", &line]);
                let mut answer: Value = serde_json::from_str(&virsh(&words, descriptor).await?)?;
                match answer["error"]["desc"].as_str() {
                    Some(why) => Err(io::Error::other(format!("QEMU refused {command}: {why}"))),
                    None => Ok(answer["return"].take()),
                }
            }
        }
    }

    /// Such as `running`, `paused` or `shutdown`.
    pub async fn status(&mut self) -> io::Result<String> {
        Ok(self.query("query-status").await?["status"].as_str().unwrap_or_default().into())
    }
}

impl Domain {
    /// By its name, its UUID or the number of its present run.
    pub async fn find(given: &str) -> io::Result<Self> {
        Ok(Self(Self(given.into()).info().await?.uuid))
    }

    pub async fn run(&self, command: &str, options: &[&str]) -> io::Result<String> {
        virsh(&[&[command, "--domain", &self.0], options].concat(), None).await
    }

    pub async fn is_shut_off(&self) -> io::Result<bool> {
        Ok(self.run("domstate", &[]).await?.trim() == "shut off")
    }

    pub async fn info(&self) -> io::Result<DomainInfo> {
        let text = self.run("dominfo", &[]).await?;
        let field = |name: &str| {
            let value = text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
            value.ok_or_else(|| io::Error::other(format!("virsh dominfo has no line {name}")))
        };
        Ok(DomainInfo {
            uuid: field("UUID:")?.into(),
            is_persistent: field("Persistent:")? == "yes",
            starts_with_host: field("Autostart:")? == "enable",
        })
    }
}

async fn virsh(words: &[&str], input: Option<OwnedFd>) -> io::Result<String> {
    let mut command = Command::new("virsh");
    command.args(words).env("LC_ALL", "C.UTF-8").stdin(input.map_or_else(Stdio::null, Stdio::from));
    // A terminal's Ctrl-C is for the follower, which may need this very command to undo its work.
    command.process_group(0).kill_on_drop(true);
    let output = timeout(ANSWER_TIMEOUT, command.output()).await.map_err(silent)?;
    let output = output.map_err(|error| io::Error::other(format!("cannot run virsh: {error}")))?;
    if !output.status.success() {
        let why = String::from_utf8_lossy(&output.stderr).replace("error: ", "");
        return Err(io::Error::other(format!("virsh {}: {}", words[0], why.trim())));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

fn silent(_: tokio::time::error::Elapsed) -> io::Error {
    io::Error::other(format!("its monitor gave no answer in {ANSWER_TIMEOUT:?}"))
}
