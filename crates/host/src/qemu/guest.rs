//! One QEMU process, steered towards what the agent wishes for it.
//!
//! Only QEMU holds the listening end of its monitor socket, so it is alive exactly when that socket
//! accepts connections. That is how a new agent finds it, with no process number to go stale.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use command_fds::{CommandFdExt, FdMapping};
use serde_json::{Value, json};
use tokio::net::UnixStream;
use tokio::sync::{OnceCell, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::qmp::Qmp;
use super::{Machine, cell, foreign_disk, hooked, kill, latch, open_tap, own_process, stutter};
use crate::Config;
use crate::paths::{LaunchDir, Mark};
use crate::process::Process;

/// A guest that is still booting misses the power button, and a disk error may last.
const REPEAT_EVERY: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(2);
const HOOKED_REFUSAL: &str = "its QEMU gave up; the hypervisor's log of the VM says why";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// Do not begin to run. A guest that has begun goes on.
    Wait,
    /// As `Wait`, and do not go on after a disk error either.
    Pause,
    Run,
    PowerOff,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// QEMU has not answered yet, or is still taking the guest over from another.
    Loading,
    Waiting,
    Running,
    Stalled,
    /// The guest has stopped for good, with the reason unless it powered off. QEMU may still be there.
    Gone(Option<String>),
}

type Command = (String, Value, Option<OwnedFd>, oneshot::Sender<io::Result<Value>>);

/// Dropping it leaves QEMU running.
pub struct Guest {
    pub wish: watch::Sender<Wish>,
    pub phase: watch::Receiver<Phase>,
    /// How often QEMU has collected the pages that were written, which it does when it has nearly
    /// sent all that it collected before. The greatest number once its stream has ended.
    pub passes: watch::Receiver<u64>,
    pub is_hooked: bool,
    pub(super) dir: LaunchDir,
    /// Known once QEMU has answered.
    process: Arc<OnceLock<Process>>,
    /// While set, a guest that has paused stays so, whatever is wished.
    pub(super) is_held: Arc<AtomicBool>,
    pub(super) release: OnceCell<u64>,
    commands: mpsc::Sender<Command>,
    _monitor: AbortOnDropHandle<()>,
}

impl Guest {
    pub async fn spawn(config: &Config, machine: &Machine<'_>) -> io::Result<Self> {
        let (qemu, dir) = (&config.qemu, machine.dir);
        let mut inherited = Vec::new();
        for (card, (child_fd, nic)) in machine.cards().enumerate() {
            if machine.is_private {
                let listener = crate::bind(&dir.card_socket(card))?.into_std()?;
                inherited.push(FdMapping { parent_fd: listener.into(), child_fd });
                continue;
            }
            let senders = machine.grants.senders(nic);
            let tap = open_tap(&config.bridge_helper, &nic.bridge, &senders).await;
            inherited.push(FdMapping { parent_fd: tap.map_err(io::Error::other)?, child_fd });
        }
        if machine.spec.has_agent() {
            let listener = crate::bind(&dir.guest_agent_socket())?.into_std()?;
            inherited.push(FdMapping { parent_fd: listener.into(), child_fd: machine.agent_fd() });
        }
        super::keyboard::prepare(dir)?;
        let listener = crate::bind(&dir.qmp_socket())?.into_std()?;
        let stream = UnixStream::connect(dir.qmp_socket()).await?;
        let log = File::create(dir.qemu_log())?;
        let _or_a_drain_guesses =
            std::fs::write(dir.boot_disk_file(), machine.boot_disk.to_string());
        let mut command = cell::command(qemu, machine)?;
        command.args(machine.arguments()).stdin(OwnedFd::from(listener));
        // Any mapping makes the spawn copy the agent's page tables.
        if !inherited.is_empty() {
            command.fd_mappings(inherited).map_err(io::Error::other)?;
        }
        command.stdout(log.try_clone()?).stderr(log);
        let mut child =
            tokio::task::spawn_blocking(move || command.spawn()).await?.map_err(|error| {
                io::Error::other(format!(
                    "cannot run {}: {error}; install QEMU on the host",
                    qemu.display()
                ))
            })?;
        tokio::spawn(async move { child.wait().await });
        Ok(Self::watch(Some(stream), dir, !cell::is_waived()))
    }

    /// The guest that an earlier agent started, if it is still there.
    pub async fn adopt(dir: &LaunchDir) -> Option<Self> {
        stutter::end_leftover(dir);
        // It could not reach this agent's disks.
        if dir.has(Mark::Unsealed) {
            kill(dir).await;
            return None;
        }
        Some(Self::watch(dial(dir).await.ok()?, dir, false))
    }

    /// With no `stream`, it waits until the monitor takes a connection.
    fn watch(mut stream: Option<UnixStream>, dir: &LaunchDir, must_seal: bool) -> Self {
        let (wish, wishes) = watch::channel(Wish::Wait);
        let (phases, phase) = watch::channel(Phase::Loading);
        let (counted, passes) = watch::channel(0);
        let (commands, queue) = mpsc::channel(1);
        let (own_dir, dir, is_hooked) = (dir.clone(), dir.clone(), dir.is_hooked());
        let (process, is_held) = (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
        let (found, holding) = (process.clone(), is_held.clone());
        let monitor = tokio::spawn(async move {
            let steering = async {
                let stream = loop {
                    if let Some(stream) = stream {
                        break stream;
                    }
                    sleep(REPEAT_EVERY).await;
                    stream = dial(&dir).await?;
                };
                let stream = if is_hooked { hooked::monitor(stream, &dir).await } else { stream };
                let listener =
                    is_hooked.then(|| Process::behind(&stream)).flatten().filter(Process::is_qemu);
                let qmp = Qmp::greet(stream, counted).await?;
                listener.or_else(|| own_process(&dir)).map(|process| found.set(process));
                if must_seal && let Err(error) = cell::seal(found.get().copied(), &dir).await {
                    return Ok(Some(error.to_string()));
                }
                hooked::admit_qemus(&dir, false);
                steer(qmp, wishes, &holding, queue, &phases, is_hooked.then_some(&dir)).await
            };
            let fault = steering.await.unwrap_or_else(|_| match is_hooked {
                true => (*phases.borrow() == Phase::Loading).then(|| HOOKED_REFUSAL.into()),
                false => Some(last_words(&dir)),
            });
            hooked::admit_qemus(&dir, true);
            phases.send_replace(Phase::Gone(fault));
        });
        let (release, _monitor) = (OnceCell::new(), AbortOnDropHandle::new(monitor));
        let dir = own_dir;
        Self { wish, phase, passes, is_hooked, dir, process, is_held, release, commands, _monitor }
    }

    pub fn process(&self) -> Option<Process> {
        self.process.get().copied()
    }

    /// Otherwise a reboot powers the guest off. QEMU holds to that while no agent is there.
    pub async fn allow_reboot(&self, is_allowed: bool) -> io::Result<()> {
        let action = if is_allowed { "reset" } else { "shutdown" };
        self.execute("set-action", json!({"reboot": action})).await.map(drop)
    }

    /// Shows the guest which of its cards are plugged in. That moves with its memory.
    pub async fn set_links(&self, are_up: &[bool]) -> io::Result<()> {
        for (i, is_up) in are_up.iter().enumerate() {
            self.execute("set_link", json!({"name": format!("net{i}"), "up": is_up})).await?;
        }
        Ok(())
    }

    /// Whether the guest has yet to run its first instruction.
    pub async fn is_unbooted(&self) -> bool {
        self.execute("query-status", json!({})).await.is_ok_and(|it| it["status"] == "prelaunch")
    }

    pub(super) async fn execute(&self, command: &str, arguments: Value) -> io::Result<Value> {
        self.execute_with(command, arguments, None).await
    }

    pub(super) async fn execute_with(
        &self,
        command: &str,
        arguments: Value,
        descriptor: Option<OwnedFd>,
    ) -> io::Result<Value> {
        let (reply, answer) = oneshot::channel();
        _ = self.commands.send((command.into(), arguments, descriptor, reply)).await;
        match answer.await {
            Ok(answer) => answer,
            Err(_) => Err(io::Error::other(match self.reach(|_| false).await {
                Phase::Gone(Some(cause)) => cause,
                _ => "the guest has powered off".into(),
            })),
        }
    }

    /// Waits for a phase that satisfies `done`, or for the guest to go.
    pub async fn reach(&self, done: impl Fn(&Phase) -> bool) -> Phase {
        let mut phase = self.phase.clone();
        let reached = phase.wait_for(|phase| matches!(phase, Phase::Gone(_)) || done(phase)).await;
        reached.map_or(Phase::Gone(Some("the agent is stopping".into())), |phase| phase.clone())
    }
}

/// None if QEMU is there but held up, with its backlog full of earlier agents' connections.
async fn dial(dir: &LaunchDir) -> io::Result<Option<UnixStream>> {
    loop {
        match UnixStream::connect(dir.qmp_socket()).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            Err(error) if crate::is_shortage(&error) => {
                sleep(REPEAT_EVERY).await;
            }
            connected => return connected.map(Some),
        }
    }
}

/// Returns when the guest has stopped for good, with the fault if there was one.
///
/// A guest that is `hooked` has a second master. Once it has begun, that one may pause it, and says
/// what follows its power-off or panic.
async fn steer(
    mut qmp: Qmp,
    mut wishes: watch::Receiver<Wish>,
    is_held: &AtomicBool,
    mut commands: mpsc::Receiver<Command>,
    phases: &watch::Sender<Phase>,
    hooked: Option<&LaunchDir>,
) -> io::Result<Option<String>> {
    let (mut not_before, mut next_look) = (Instant::now(), Instant::now());
    let mut has_begun = hooked.is_some_and(|dir| dir.has(Mark::Begun));
    loop {
        // First, since libvirt ends QEMU as soon as it hears of the guest's end.
        let is_due = Instant::now() >= next_look;
        if let Some(dir) = hooked {
            foreign_disk::note(&mut qmp, dir, is_due).await?;
        }
        if is_due {
            next_look = Instant::now() + foreign_disk::LOOK_EVERY;
        }
        let status = qmp.execute("query-status").await?;
        let status = status["status"].as_str().unwrap_or_default();
        let wish = *wishes.borrow_and_update();
        let is_ours_to_resume = wish == Wish::Pause || status == "io-error";
        let is_begun = !is_ours_to_resume && (has_begun || status == "running");
        if let Some(dir) = hooked.filter(|_| is_begun != has_begun) {
            has_begun = is_begun;
            dir.set(Mark::Begun, has_begun);
        }
        let (phase, nudge) = match (status, wish) {
            // The other master let it go before the latch closed, and it has no disks.
            ("running", Wish::Pause) if *phases.borrow() == Phase::Waiting => {
                (Phase::Waiting, Some("stop"))
            }
            ("paused" | "postmigrate" | "prelaunch", Wish::PowerOff) if has_begun => {
                (Phase::Stalled, Some("cont"))
            }
            (status, _) if has_begun && !["running", "suspended"].contains(&status) => {
                (Phase::Stalled, None)
            }
            ("shutdown", _) | ("prelaunch", Wish::PowerOff) => return Ok(None),
            ("internal-error" | "guest-panicked", _) => {
                return Ok(Some(format!("QEMU stopped it: {status}")));
            }
            ("inmigrate", Wish::Wait | Wish::Pause) => (Phase::Loading, None),
            ("inmigrate", _) => return Ok(Some("not all of its memory arrived".into())),
            // No event marks the end of this state.
            ("finish-migrate", _) => {
                sleep(POLL).await;
                continue;
            }
            ("prelaunch" | "paused" | "postmigrate", Wish::Wait | Wish::Pause)
            | ("io-error", Wish::Pause) => (Phase::Waiting, None),
            ("prelaunch" | "paused" | "postmigrate", _) => (Phase::Waiting, Some("cont")),
            // QEMU tries the failed request again, and stops again if it still fails.
            ("io-error", _) => (Phase::Stalled, Some("cont")),
            ("suspended", Wish::PowerOff) => (Phase::Running, Some("system_wakeup")),
            (_, Wish::PowerOff) => (Phase::Running, Some("system_powerdown")),
            _ => (Phase::Running, None),
        };
        phases.send_replace(phase);
        let nudge = nudge.filter(|_| !is_held.load(SeqCst));
        match nudge {
            Some(command) if Instant::now() >= not_before => {
                if command == "cont" && hooked.is_some() && !latch::is_needed(&mut qmp).await? {
                    latch::remove(&mut qmp).await?;
                }
                qmp.execute(command).await?;
                not_before = Instant::now() + REPEAT_EVERY;
            }
            _ => loop {
                tokio::select! {
                    event = qmp.event() => break event?,
                    Some((command, arguments, descriptor, reply)) = commands.recv() => {
                        if let Some(descriptor) = descriptor {
                            qmp.attach(descriptor).await?;
                        }
                        _ = reply.send(qmp.call(&command, arguments).await?);
                    }
                    Ok(()) = wishes.changed() => break not_before = Instant::now(),
                    () = tokio::time::sleep_until(not_before), if nudge.is_some() => break,
                    () = tokio::time::sleep_until(next_look), if hooked.is_some() => break,
                }
            },
        }
    }
}

fn last_words(dir: &LaunchDir) -> String {
    let log = std::fs::read_to_string(dir.qemu_log()).unwrap_or_default();
    let mut errors = log.lines().filter(|line| !line.contains("warning:"));
    errors.next_back().unwrap_or("QEMU died").to_owned()
}
