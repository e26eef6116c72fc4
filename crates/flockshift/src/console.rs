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
use tokio::sync::{mpsc, watch};

use crate::args::{self, Target};
use crate::session::Session;

/// Ctrl-], as in telnet and virsh.
const LEAVE_KEY: u8 = 0x1d;
const IN_DOUBT: &str =
    "warning: the host's agent restarted, and the last keys may not have arrived";
const SKIPPED: &str = "warning: some of the guest's output may be missing here";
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
    /// Leave once the output has this text. With piped input, only what follows that counts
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

/// What has been shown and typed.
#[derive(Default)]
struct Screen {
    /// With `--json`, all of the output.
    kept: Option<Vec<u8>>,
    /// The end of the output in which `--until` is sought, enough to find it across two replies.
    tail: Vec<u8>,
    is_found: bool,
    has_recent_output: bool,
    /// Input that has been read, and that the guest has not taken.
    untyped_bytes: usize,
    has_input_ended: bool,
}

impl Screen {
    fn note(&mut self, bytes: &[u8], wanted: Option<&str>) {
        self.has_recent_output = true;
        self.kept.iter_mut().for_each(|kept| kept.extend(bytes));
        if let Some(wanted) = wanted {
            self.tail.extend(bytes);
            self.is_found |= self.tail.windows(wanted.len()).any(|at| at == wanted.as_bytes());
            self.tail.drain(..self.tail.len().saturating_sub(wanted.len()));
        }
    }

    /// What has come so far is no answer to what is typed next.
    fn seek_afresh(&mut self) {
        (self.tail, self.is_found) = (Vec::new(), false);
    }
}

impl Console {
    pub async fn run(mut self, session: &Session) -> anyhow::Result<()> {
        self.recent |= session.json() && self.until.is_none() && self.timeout.is_none();
        let line = &RefCell::new(self.open(session, &self.target.site).await?);
        let kept = session.json().then(Vec::new);
        let (screen, mut seen) = watch::channel(Screen { kept, ..Screen::default() });
        let mut terminated = signal(SignalKind::terminate())?;
        let raw = if self.recent { None } else { RawTerminal::enter()? };
        let is_terminal = raw.is_some();
        let time_up = async {
            let Some(timeout) = self.timeout else { return pending().await };
            tokio::time::sleep(timeout).await;
        };
        // Only a pipe's end shows that no more input will come.
        let is_done = |it: &Screen| {
            it.is_found && (is_terminal || it.has_input_ended && it.untyped_bytes == 0)
        };
        tokio::select! {
            read = self.follow(session, line, &screen) => read?,
            typed = self.pass_input(line, &screen, is_terminal), if !self.recent => typed?,
            _ = seen.wait_for(is_done) => {}
            () = time_up => {}
            _ = terminated.recv() => {}
        }
        drop(raw);
        let Screen { kept, is_found, untyped_bytes, .. } = &*screen.borrow();
        if !is_terminal && *untyped_bytes > 0 {
            bail!(
                "VM {} has not taken all of the input; see that it runs and reads its console",
                self.vm
            );
        }
        if let Some(text) = self.until.as_ref().filter(|_| !is_found) {
            bail!("VM {} has not printed {text:?}; see what it has with --recent", self.vm);
        }
        if let Some(kept) = kept {
            let (site, output) =
                (line.borrow().client.site().to_owned(), String::from_utf8_lossy(kept));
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

    /// Returns once it has shown `--recent`, or nobody reads it.
    async fn follow(
        &self,
        session: &Session,
        line: &RefCell<Line>,
        screen: &watch::Sender<Screen>,
    ) -> anyhow::Result<()> {
        let (route, mut cursor) = (self.target.route("console/read"), None);
        loop {
            let Line { client, ticket } = line.borrow().clone();
            let request = ConsoleRead { vm: self.vm.clone(), ticket, cursor };
            let output: ConsoleOutput = client.post(&route, &request).await?;
            if output.skipped {
                eprint!("\r\n{SKIPPED}\r\n");
            }
            screen.send_modify(|screen| screen.note(&output.data, self.until.as_deref()));
            let shown = if session.json() { Ok(()) } else { show(&output.data) };
            match shown {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                Ok(()) if !self.recent => cursor = Some(output.cursor),
                shown => return Ok(shown?),
            }
            if let Some(site) = output.moved_to {
                let opened = self.open(session, &site).await;
                line.replace(opened.with_context(|| format!("the flock has moved to {site}"))?);
                cursor = Some("start".into());
            }
        }
    }

    /// Returns when the user leaves. The end of a pipe or a file only ends the typing.
    async fn pass_input(
        &self,
        line: &RefCell<Line>,
        screen: &watch::Sender<Screen>,
        is_terminal: bool,
    ) -> anyhow::Result<()> {
        let ((sender, mut pieces), reading) = (mpsc::channel(PIECES_MAX), screen.clone());
        std::thread::spawn(move || {
            let mut buffer = [0; CONSOLE_INPUT_BYTES_MAX];
            while let Ok(count @ 1..) = io::stdin().read(&mut buffer) {
                let piece = &buffer[..count];
                if is_terminal && piece.contains(&LEAVE_KEY) {
                    break;
                }
                reading.send_modify(|screen| screen.untyped_bytes += count);
                _ = sender.blocking_send(piece.to_vec());
            }
            reading.send_modify(|screen| screen.has_input_ended = true);
        });
        let (mut seen, mut ended) = (screen.subscribe(), screen.subscribe());
        let typing = async {
            _ = seen.wait_for(|screen| screen.has_recent_output).await.map(drop);
            let mut is_after_pause = true;
            while let Some(mut data) = pieces.recv().await {
                // Keys that came during the last round trip go together.
                while data.len() < CONSOLE_INPUT_BYTES_MAX
                    && let Ok(more) = pieces.try_recv()
                {
                    data.extend(more);
                }
                for part in data.chunks(CONSOLE_INPUT_BYTES_MAX) {
                    let is_first = std::mem::take(&mut is_after_pause) && !is_terminal;
                    let untaken = || {
                        if is_first {
                            screen.send_modify(Screen::seek_afresh);
                        }
                    };
                    self.write(line, part, untaken).await?;
                    screen.send_modify(|screen| screen.untyped_bytes -= part.len());
                }
                is_after_pause = pieces.is_empty();
            }
            pending().await
        };
        tokio::select! {
            failed = typing => failed,
            _ = ended.wait_for(|screen| screen.has_input_ended), if is_terminal => Ok(()),
        }
    }

    /// `untaken` is called before it is sent, and whenever the guest has not taken it.
    async fn write(
        &self,
        line: &RefCell<Line>,
        data: &[u8],
        untaken: impl Fn(),
    ) -> anyhow::Result<()> {
        untaken();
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
                answer => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    answer.iter().for_each(|_| untaken());
                }
            }
        }
    }
}

fn show(bytes: &[u8]) -> io::Result<()> {
    let mut out = io::stdout().lock();
    out.write_all(bytes).and_then(|()| out.flush())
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
