//! `console`: joins the terminal to a guest's serial console, and follows the guest to other sites.

use std::cell::RefCell;
use std::io::{self, IsTerminal, Read, Write};
use std::time::Duration;

use anyhow::{Context, bail};
use api::console::{
    ConsoleOpened, ConsoleOutput, ConsoleRead, ConsoleRequest, ConsoleWrite, ConsoleWritten,
};
use api::{Client, Code};
use flock::CONSOLE_INPUT_BYTES_MAX;
use format::Name;
use futures::future::pending;
use nix::sys::termios::{self, SetArg, Termios};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::args::{self, Target};
use crate::session::Session;

/// Ctrl-], as in telnet and virsh.
const LEAVE_KEY: u8 = 0x1d;
const IN_DOUBT: &str =
    "warning: the host's agent restarted, and the last keys may not have arrived";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How many pieces of input may wait for the guest.
const PIECES_MAX: usize = 4096;

/// Use a guest's serial console, from its recent output on. Ctrl-] leaves
#[derive(clap::Args)]
pub struct Console {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    vm: Name,
    /// Only print the recent output. So does --json without --until or --timeout
    #[arg(long, conflicts_with_all = ["until", "timeout"])]
    recent: bool,
    /// Leave once the output has this text
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    until: Option<String>,
    /// Leave after this long. With --until, that is a failure
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    timeout: Option<Duration>,
}

/// The console at one site.
#[derive(Clone)]
struct Line {
    client: Client,
    ticket: String,
}

/// Where the output goes.
struct Screen {
    /// With `--json`, all of it. Otherwise enough to find `--until` across two replies.
    kept: Vec<u8>,
    is_json: bool,
}

impl Screen {
    /// Returns whether the output has come to hold `wanted`.
    fn show(&mut self, bytes: &[u8], wanted: Option<&str>) -> io::Result<bool> {
        let from = self.kept.len().saturating_sub(wanted.map_or(0, str::len));
        self.kept.extend(bytes);
        let is_found = |it: &str| self.kept[from..].windows(it.len()).any(|at| at == it.as_bytes());
        let is_found = wanted.is_some_and(is_found);
        if !self.is_json {
            self.kept.drain(..from);
            let mut out = io::stdout().lock();
            out.write_all(bytes).and_then(|()| out.flush())?;
        }
        Ok(is_found)
    }
}

impl Console {
    pub async fn run(mut self, session: &Session) -> anyhow::Result<()> {
        self.recent |= session.json() && self.until.is_none() && self.timeout.is_none();
        let line = &RefCell::new(self.open(session, &self.target.site).await?);
        let mut screen = Screen { kept: Vec::new(), is_json: session.json() };
        let mut terminated = signal(SignalKind::terminate())?;
        let raw = if self.recent { None } else { RawTerminal::enter()? };
        let time_up = async {
            let Some(timeout) = self.timeout else { return pending().await };
            tokio::time::sleep(timeout).await;
        };
        let is_found = tokio::select! {
            read = self.follow(session, line, &mut screen) => read.map(|()| true)?,
            typed = self.pass_input(line, raw.is_some()), if !self.recent => typed.map(|()| false)?,
            () = time_up => false,
            _ = terminated.recv() => false,
        };
        drop(raw);
        if let Some(text) = self.until.as_ref().filter(|_| !is_found) {
            bail!("VM {} has not printed {text:?}; see what it has with --recent", self.vm);
        }
        if screen.is_json {
            let (site, output) =
                (line.borrow().client.site().to_owned(), String::from_utf8_lossy(&screen.kept));
            session
                .print(&serde_json::json!({ "site": site, "vm": self.vm, "output": output }), "")?;
        }
        Ok(())
    }

    async fn open(&self, session: &Session, site: &str) -> anyhow::Result<Line> {
        // Each write needs an id of its own.
        let client = session.client(site)?.with_request_id(None);
        let request = ConsoleRequest { vm: self.vm.clone() };
        let ConsoleOpened { ticket } = client.post(&self.target.route("console"), &request).await?;
        Ok(Line { client, ticket })
    }

    /// Returns once it has shown what was asked for, or nobody reads it.
    async fn follow(
        &self,
        session: &Session,
        line: &RefCell<Line>,
        screen: &mut Screen,
    ) -> anyhow::Result<()> {
        let (route, mut cursor) = (self.target.route("console/read"), None);
        loop {
            let Line { client, ticket } = line.borrow().clone();
            let request = ConsoleRead { vm: self.vm.clone(), ticket, cursor };
            let output: ConsoleOutput = client.post(&route, &request).await?;
            match screen.show(&output.data, self.until.as_deref()) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                Ok(false) if !self.recent => cursor = Some(output.cursor),
                shown => return Ok(shown.map(drop)?),
            }
            if let Some(site) = output.moved_to {
                let opened = self.open(session, &site).await;
                line.replace(opened.with_context(|| format!("the flock has moved to {site}"))?);
                cursor = Some("start".into());
            }
        }
    }

    /// Returns when the user leaves. The end of a pipe or a file only ends the typing.
    async fn pass_input(&self, line: &RefCell<Line>, is_terminal: bool) -> anyhow::Result<()> {
        let (sender, mut pieces) = mpsc::channel(PIECES_MAX);
        let (leave, left) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            let mut buffer = [0; CONSOLE_INPUT_BYTES_MAX];
            while let Ok(count @ 1..) = io::stdin().read(&mut buffer) {
                let piece = &buffer[..count];
                if is_terminal && piece.contains(&LEAVE_KEY) {
                    break;
                }
                _ = sender.blocking_send(piece.to_vec());
            }
            _ = leave.send(());
        });
        let typing = async {
            while let Some(mut data) = pieces.recv().await {
                // Keys that came during the last round trip go together.
                while data.len() < CONSOLE_INPUT_BYTES_MAX
                    && let Ok(more) = pieces.try_recv()
                {
                    data.extend(more);
                }
                for part in data.chunks(CONSOLE_INPUT_BYTES_MAX) {
                    self.write(line, part).await?;
                }
            }
            pending().await
        };
        tokio::select! {
            failed = typing => failed,
            _ = left, if is_terminal => Ok(()),
        }
    }

    async fn write(&self, line: &RefCell<Line>, data: &[u8]) -> anyhow::Result<()> {
        let (route, id) = (self.target.route("console/write"), line.borrow().client.request_id());
        loop {
            let Line { client, ticket } = line.borrow().clone();
            let (vm, data, write_id) = (self.vm.clone(), data.to_vec(), id.clone());
            match client.post(&route, &ConsoleWrite { vm, ticket, data, write_id }).await {
                Ok(ConsoleWritten { taken: true, in_doubt }) => {
                    if in_doubt {
                        eprint!("\r\n{IN_DOUBT}\r\n");
                    }
                    return Ok(());
                }
                Err(error) if error.code() != Code::Unavailable => return Err(error.into()),
                _ => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }
}

/// While it lasts, each key goes to the guest as it is, Ctrl-C too.
struct RawTerminal(Termios);

impl RawTerminal {
    fn enter() -> anyhow::Result<Option<Self>> {
        if !io::stdin().is_terminal() {
            return Ok(None);
        }
        eprintln!("Press Ctrl-] to leave the console.");
        let before = termios::tcgetattr(io::stdin())?;
        let mut raw = before.clone();
        termios::cfmakeraw(&mut raw);
        termios::tcsetattr(io::stdin(), SetArg::TCSANOW, &raw)?;
        Ok(Some(Self(before)))
    }
}

impl Drop for RawTerminal {
    fn drop(&mut self) {
        _ = termios::tcsetattr(io::stdin(), SetArg::TCSANOW, &self.0);
        eprintln!();
    }
}
