//! What every command shares: its sites, its one document on standard output, and its progress.

use std::cell::Cell;
use std::fmt::{self, Display};
use std::io::{IsTerminal, Write};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use api::{Client, ClientError, Code, Config};
use flock::FlockView;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Globals;
use crate::args::Target;
use crate::text::{inert, inert_json};

const TICK: Duration = Duration::from_millis(100);
const STALE: &str =
    "Stale: too few storage nodes vouch for these records, so they may be out of date.";

pub const PROJECT_VARIABLE: &str = "FLOCKSHIFT_PROJECT";

pub struct Session {
    globals: Globals,
    printed: Cell<bool>,
    json_lines: Cell<bool>,
    was_stale: Arc<AtomicBool>,
}

/// A mistake in the command line that its parser cannot see.
#[derive(Debug)]
pub struct Usage(pub String);

impl Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Usage {}

impl Session {
    pub fn new(globals: Globals) -> Self {
        let (printed, json_lines, was_stale) = Default::default();
        Self { globals, printed, json_lines, was_stale }
    }

    pub fn json(&self) -> bool {
        self.globals.json
    }

    /// For a command whose output is a log: with `--json`, even a failure is one object a line.
    pub fn keep_to_json_lines(&self) {
        self.json_lines.set(self.json());
    }

    pub fn config_path(&self) -> Option<&std::path::Path> {
        self.globals.config.as_deref()
    }

    pub fn config(&self) -> anyhow::Result<Config> {
        Ok(Config::load(self.config_path())?)
    }

    /// The project to work in, if the environment names it.
    pub fn project_from_environment(&self) -> Option<&str> {
        let project = self.globals.project.as_ref()?.as_str();
        std::env::var(PROJECT_VARIABLE).is_ok_and(|named| named == project).then_some(project)
    }

    pub fn client(&self, site: &str) -> anyhow::Result<Client> {
        let client = self.config()?.client(site)?;
        let client = client.noting_stale(self.globals.stale, self.was_stale.clone());
        let project = self.globals.project.as_ref().map(ToString::to_string);
        Ok(client.in_project(project).with_request_id(self.globals.request_id.clone()))
    }

    /// Asks for a change to a flock, and shows that it is waiting.
    pub async fn act<R: DeserializeOwned>(
        &self,
        target: &Target,
        action: &str,
        request: &impl Serialize,
    ) -> anyhow::Result<R> {
        let (client, route) = (self.client(&target.site)?, target.route(action));
        Ok(spin(format!("{action} {target}"), client.change(&route, request)).await?)
    }

    pub async fn view(&self, target: &Target) -> anyhow::Result<FlockView> {
        Ok(self.client(&target.site)?.get(&target.view_route()).await?)
    }

    /// Prints the command's result: `document` with `--json`, and otherwise `text`.
    pub fn print(&self, document: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let text = match (self.json(), self.was_stale.load(Ordering::Relaxed)) {
            (false, false) => text.to_string(),
            (false, true) => format!("{STALE}\n{text}"),
            (true, false) => serde_json::to_string_pretty(document)?,
            (true, true) => {
                let mut document = serde_json::to_value(document)?;
                document.as_object_mut().map(|fields| fields.insert("stale".into(), true.into()));
                serde_json::to_string_pretty(&document)?
            }
        };
        let text = if self.json() { inert_json(&text) } else { inert(&text) };
        self.printed.set(true);
        match writeln!(std::io::stdout(), "{}", text.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// As [`Self::print`], for a command that fails and still has a result. The document also gets
    /// what every failure has: `error`, and a `code` unless it has one of its own.
    pub fn print_failure(
        &self,
        document: &impl Serialize,
        text: impl Display,
        error: String,
    ) -> anyhow::Result<()> {
        let mut document = serde_json::to_value(document)?;
        document["error"] = error.as_str().into();
        if document["code"].is_null() {
            document["code"] = serde_json::to_value(Code::Failed)?;
        }
        self.print(&document, text)?;
        anyhow::bail!(error)
    }

    pub fn fail(&self, error: &anyhow::Error) -> ExitCode {
        let message = format!("{error:#}");
        if !self.json_lines.get() {
            let _ = writeln!(std::io::stderr(), "error: {}", inert(&message));
        }
        let code = match (error.downcast_ref::<ClientError>(), error.downcast_ref()) {
            (Some(error), _) | (_, Some(image::Error::Site(error))) => error.code(),
            (_, Some(image::Error::Invalid(_))) => Code::Invalid,
            _ if error.is::<Usage>() => Code::Invalid,
            _ => Code::Failed,
        };
        if self.json_lines.get() {
            let line = serde_json::json!(code.because(message)).to_string();
            let _ = writeln!(std::io::stdout(), "{}", inert_json(&line));
        } else if self.json() && !self.printed.get() {
            let _ = self.print(&code.because(message), "");
        }
        ExitCode::from(match () {
            () if error.is::<Usage>() => 2,
            () if error.is::<node::Removed>() => 3,
            () => 1,
        })
    }
}

pub fn confirm(what: &str) -> anyhow::Result<()> {
    if !std::io::stdin().is_terminal() {
        return Err(Usage(format!("this deletes {what} for good; add --yes to do so")).into());
    }
    eprint!("Delete {what} for good? [y/N] ");
    let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was deleted");
    Ok(())
}

/// A bar of bytes on standard error, drawn only on a terminal and wiped when dropped.
pub fn bar(message: impl Display) -> ProgressBar {
    indicator(message, "{spinner} {msg} {wide_bar} {bytes}/{total_bytes} {elapsed}")
}

/// Shows that `work` is going on.
pub async fn spin<T>(message: impl Display, work: impl Future<Output = T>) -> T {
    let _spinner = indicator(message, "{spinner} {msg} {elapsed}");
    work.await
}

fn indicator(message: impl Display, template: &str) -> ProgressBar {
    let bar = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template(template).expect("a valid template"))
        .with_message(message.to_string())
        .with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(TICK);
    }
    bar
}
