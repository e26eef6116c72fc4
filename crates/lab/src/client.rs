//! The `flockshift` command, driven from outside as a user would.

use std::path::PathBuf;
use std::process::{Output, Stdio};

use anyhow::{Context, ensure};
use serde_json::Value;
use tokio::process::Command;

#[derive(Debug, Clone)]
pub struct Cli {
    binary: PathBuf,
    config: PathBuf,
}

impl Cli {
    pub fn new(binary: PathBuf, config: PathBuf) -> Self {
        Self { binary, config }
    }

    /// The process is killed if its future is dropped.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(args).env("FLOCKSHIFT_CONFIG", &self.config);
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    pub async fn output(&self, args: &[&str]) -> anyhow::Result<Output> {
        Ok(self.command(args).output().await?)
    }

    /// Runs a command with `--json` that should succeed, and returns what it printed.
    pub async fn json(&self, args: &[&str]) -> anyhow::Result<Value> {
        let output = self.command(args).arg("--json").output().await?;
        let (command, errors) = (args.join(" "), String::from_utf8_lossy(&output.stderr));
        ensure!(output.status.success(), "`flockshift {command}` failed: {}", errors.trim());
        serde_json::from_slice(&output.stdout)
            .with_context(|| format!("`flockshift {command}` did not print one JSON document"))
    }

    /// Runs a command that should exit with status 1, and returns its standard error.
    pub async fn fails(&self, args: &[&str]) -> anyhow::Result<String> {
        let output = self.output(args).await?;
        let (command, errors) = (args.join(" "), String::from_utf8_lossy(&output.stderr));
        let status = output.status;
        ensure!(status.code() == Some(1), "`flockshift {command}` ended with {status}: {errors}");
        Ok(errors.into_owned())
    }
}
