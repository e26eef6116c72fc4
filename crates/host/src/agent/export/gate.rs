//! Who has been let in to write a launch's disks, and who of them may come back.
//!
//! Each connection has a ticket, a file that outlives the agent. It is handed in by asking to
//! disconnect, and is void once its QEMU has ended. A client that merely hangs up may have lost its
//! connection and be about to dial again, so its ticket keeps the socket from the next launch.
//!
//! A fence sets the tickets of the open connections aside, until those close or a guest is back.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use format::Name;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::agent::process::Process;
use crate::hook::Trace;
use crate::paths::{self, LaunchDir, Mark};

pub const STOPPING: &str = "this VM is being stopped";
const CUT_OFF: &str = "its disks were fenced under its hypervisor, which now gets errors; destroy that guest, and `launch` it";
const WAS_CUT_OFF: &str = "its disks were fenced under its hypervisor for a time; if that guest hangs, destroy it, and `launch` it";
/// For clients that cannot be told apart, and so are never known to be off.
const STRANGERS: &str = "strangers";
/// For whoever was connected to an earlier agent that kept no tickets.
const UNRECORDED: &str = "unrecorded";
/// How long a relay may outlive the connection that it was started for.
const RELAY_LINGER: Duration = Duration::from_secs(2);

/// What a ticket says.
type Holder = (Process, Name);

/// Counts the connections of someone else's hypervisor, and can keep new ones out.
pub struct Gate {
    state: watch::Sender<GateState>,
    /// The tickets of an earlier agent's connections, until their holders dial again.
    expected: Mutex<Vec<(PathBuf, Option<Holder>)>>,
    /// Whose those tickets were, also once they have been taken up.
    hung_up_on: Mutex<Vec<Option<Process>>>,
    /// The QEMU that came while a start hook ran.
    hooks_qemu: Mutex<Option<Process>>,
    /// The only absentee has dialled this agent.
    has_met_hypervisor: AtomicBool,
    has_sign_of_guest: AtomicBool,
    /// The folder is now that of the launch's next gate.
    is_cut_off: AtomicBool,
    made: Instant,
    dir: LaunchDir,
}

#[derive(Default)]
struct GateState {
    shut: bool,
    connections: usize,
    was_used: bool,
}

impl Gate {
    pub fn new(dir: LaunchDir) -> Self {
        let state = GateState { shut: dir.has(Mark::Off), ..Default::default() };
        let expected = held_tickets(&dir).unwrap_or_default();
        let holders = Vec::from_iter(expected.iter().map(|(_, holder)| process_of(holder)));
        Self {
            state: watch::Sender::new(state),
            expected: expected.into(),
            hung_up_on: holders.into(),
            hooks_qemu: None.into(),
            has_met_hypervisor: false.into(),
            has_sign_of_guest: false.into(),
            is_cut_off: false.into(),
            made: Instant::now(),
            dir,
        }
    }

    /// Must succeed before anyone enters. Unless the agent `knows_all` who came before, only an
    /// earlier agent's tickets can tell, and it may have kept none. Its client is then a `guess`.
    pub fn keep_tickets(
        &self,
        knows_all: bool,
        guess: impl FnOnce() -> Option<Holder>,
    ) -> io::Result<()> {
        let folder = self.dir.tickets();
        if folder.exists() {
            return Ok(());
        }
        let draft = folder.with_extension("new");
        paths::create_private(&draft)?;
        let was_used = self.state.borrow().was_used;
        if !knows_all || was_used {
            std::fs::write(draft.join(STRANGERS), "")?;
        }
        let absent = (!was_used && self.dir.has(Mark::Connected)).then(guess);
        if let Some(holder) = &absent {
            let ticket = draft.join(UNRECORDED);
            // An empty file fits on a full file system.
            std::fs::write(&ticket, serde_json::json!(holder).to_string())
                .or_else(|_| std::fs::write(&ticket, ""))?;
        }
        // An agent that kept no tickets did not mark a hang-up either.
        if self.dir.has(Mark::Started) && !self.dir.has(Mark::Connected) {
            self.dir.set(Mark::Left, true);
        }
        std::fs::rename(draft, &folder)?;
        self.hung_up_on.lock().extend(absent.iter().map(process_of));
        self.expected.lock().extend(absent.map(|holder| (folder.join(UNRECORDED), holder)));
        Ok(())
    }

    /// Whether a client that has been in may dial again.
    pub fn may_be_dialled(&self) -> bool {
        !live_tickets(&self.dir.tickets()).is_ok_and(|tickets| tickets.is_empty())
    }

    /// Whether a QEMU that has been in still runs and has not asked to disconnect, or another
    /// hypervisor still runs and has yet to dial this agent.
    pub fn has_running_hypervisor(&self) -> bool {
        let mut holders =
            live_tickets(&self.dir.tickets()).into_iter().flatten().filter_map(|it| it.1);
        holders.any(|(process, _)| process.qemu_since().is_some())
            || !self.has_met_hypervisor.load(Relaxed)
                && self.hypervisor().is_some_and(|it| self.absentees() == [it])
    }

    /// The processes that an earlier agent hung up on, and that the guest may be in. None if one is
    /// unknown or has ended, since the guest may have been behind that.
    fn absentees(&self) -> Vec<Process> {
        let mut all = self.hung_up_on.lock().clone();
        match self.hypervisor().filter(|it| it.runs_guests && all.contains(&Some(*it))) {
            Some(qemu) => all = vec![Some(qemu)],
            None => all.retain(|process| !process.is_some_and(Process::is_off)),
        }
        all.dedup();
        let running = all.into_iter().map(|process| process.filter(|it| !it.has_ended()));
        running.collect::<Option<_>>().unwrap_or_default()
    }

    /// Those absentees that will not end just for having been hung up on, as a relay may.
    pub async fn lasting_absentees(&self) -> Vec<Process> {
        if self.absentees().iter().any(|process| process.qemu_since().is_none()) {
            tokio::time::sleep_until(self.made + RELAY_LINGER).await;
        }
        self.absentees()
    }

    /// Whether some client of this agent may have been the guest, and not just an onlooker.
    pub fn has_sign_of_guest(&self) -> bool {
        self.has_sign_of_guest.load(Relaxed)
    }

    pub fn note_sign_of_guest(&self) {
        self.has_sign_of_guest.store(true, Relaxed);
    }

    /// Whether a client is connected, or was when an earlier agent hung up and may be back.
    pub fn is_in_use(&self) -> bool {
        // Under the lock, so that nobody enters meanwhile.
        self.state.send_if_modified(|state| {
            if state.connections == 0
                && self.dir.has(Mark::Connected)
                && held_tickets(&self.dir).is_ok_and(|tickets| tickets.is_empty())
            {
                self.note_left();
            }
            false
        });
        self.dir.has(Mark::Connected)
    }

    fn note_left(&self) {
        self.dir.set(Mark::Left, true);
        self.dir.set(Mark::Connected, false);
    }

    /// Whether a hypervisor has come since the start hook began, and has ended. Other clients come
    /// and go, and say nothing of the guest.
    pub fn has_hypervisor_ended(&self) -> bool {
        self.hypervisor().is_some_and(Process::has_ended) && !self.is_in_use()
    }

    fn hypervisor(&self) -> Option<Process> {
        serde_json::from_slice(&std::fs::read(self.dir.hypervisor_file()).ok()?).ok()
    }

    pub fn expect_hypervisor(&self) {
        if !self.is_in_use() {
            let _none_has_come = std::fs::remove_file(self.dir.hypervisor_file());
        }
    }

    /// Sets [`Mark::Owed`] until someone enters, unless someone is inside.
    pub fn owe_boot(&self) {
        let state = self.state.borrow();
        self.dir.set(Mark::Owed, state.connections == 0);
    }

    pub fn open(&self) {
        self.state.send_modify(|state| state.shut = false);
    }

    pub async fn vacant(&self) {
        drop(self.state.subscribe().wait_for(|state| state.connections == 0).await);
    }

    pub fn is_vacant(&self) -> bool {
        self.state.borrow().connections == 0
    }

    pub fn is_shut(&self) -> bool {
        self.state.borrow().shut
    }

    /// Shuts the gate, and says whether it has never let anyone in.
    pub fn shut_for_good(&self) -> bool {
        self.state.send_modify(|state| state.shut = true);
        !self.state.borrow().was_used
    }

    /// Leaves the folder to the next gate, after a fence. Whoever is inside gets only errors from now
    /// on, but a client that has yet to dial again has noticed nothing, and is still expected.
    pub fn cut_off(&self) {
        // Under the lock, so that nobody leaves meanwhile.
        self.state.send_modify(|_| {
            self.is_cut_off.store(true, Relaxed);
            self.dir.set(Mark::Fenced, true);
            self.dir.set(Mark::Started, false);
            let mut expected = self.expected.lock();
            // The next gate will not know that the guest has come, and would wait for any onlooker.
            let may_be_guest =
                |it: Process| it.runs_guests || self.hypervisor() == Some(it) && !it.has_ended();
            // Any other QEMU may be a tool's, which only looked at the disk.
            let is_own_qemu = |it: Process| {
                it.runs_guests && self.hung_up_on.lock().contains(&Some(it))
                    || *self.hooks_qemu.lock() == Some(it)
            };
            let has_come = self.has_met_hypervisor.load(Relaxed)
                || self.has_sign_of_guest() && self.hypervisor().is_some_and(is_own_qemu);
            expected.retain(|(ticket, holder)| {
                !has_come
                    || process_of(holder).is_some_and(may_be_guest)
                    || self.note_stranger().and_then(|()| std::fs::remove_file(ticket)).is_err()
            });
            let held = held_tickets(&self.dir).unwrap_or_default();
            for (ticket, _) in
                held.iter().filter(|it| expected.iter().all(|(path, _)| *path != it.0))
            {
                if let Err(error) = self.set_aside(ticket) {
                    tracing::warn!(%error, "cannot record that a client was cut off");
                }
            }
            if expected.is_empty() {
                self.dir.set(Mark::Connected, false);
            }
        });
    }

    fn note_stranger(&self) -> io::Result<()> {
        std::fs::write(self.dir.tickets().join(STRANGERS), "")
    }

    /// For a new agent. The connections that were cut off have ended with the last one, and a guest
    /// that never used them can dial again like any other.
    pub fn expect_cut_off(dir: &LaunchDir) {
        for (ticket, _) in live_tickets(&dir.cut_off_tickets()).unwrap_or_default() {
            dir.set(Mark::Connected, true);
            if let Err(error) = std::fs::copy(&ticket, twin(&ticket, &dir.tickets())) {
                tracing::warn!(%error, "cannot record that a client may dial again");
            }
        }
    }

    fn set_aside(&self, ticket: &Path) -> io::Result<()> {
        self.note_stranger()?;
        paths::create_private(&self.dir.cut_off_tickets())?;
        std::fs::rename(ticket, self.aside(ticket))
    }

    fn aside(&self, ticket: &Path) -> PathBuf {
        twin(ticket, &self.dir.cut_off_tickets())
    }

    /// What to do about a client that a fence has cut off, and that may be the guest.
    pub fn advice(&self) -> Option<&'static str> {
        let tickets = live_tickets(&self.dir.cut_off_tickets()).ok().filter(|it| !it.is_empty())?;
        let may_dial = tickets.iter().all(|(ticket, _)| twin(ticket, &self.dir.tickets()).exists());
        Some(if may_dial { WAS_CUT_OFF } else { CUT_OFF })
    }

    /// A client acts as the guest would, so those that were cut off no longer matter. Only the start
    /// hook's QEMU outweighs another QEMU among them, or the client's own way to another disk.
    fn supersede_cut_off(&self, client: &Option<Holder>) {
        let tickets = live_tickets(&self.dir.cut_off_tickets()).ok();
        let Some(tickets) = tickets.filter(|_| !self.is_cut_off.load(Relaxed)) else { return };
        let process = process_of(client);
        let others = tickets.iter().filter(|(_, holder)| holder != client);
        let has_rival = others
            .filter_map(|(_, holder)| process_of(holder))
            .any(|it| it.runs_guests || Some(it) == process);
        let is_new = tickets.iter().all(|(_, holder)| process_of(holder) != process);
        let is_hooks =
            is_new && process.is_some_and(|it| it.runs_guests) && !self.dir.has(Mark::Started);
        for (ticket, holder) in &tickets {
            if is_hooks || !has_rival || holder == client {
                let _or_it_still_counts = std::fs::remove_file(ticket);
            }
        }
    }

    /// Shuts the gate at a moment when nobody is inside.
    pub async fn shut_when_vacant(&self) {
        let shut = |state: &mut GateState| {
            state.shut |= state.connections == 0;
            state.shut
        };
        while !self.state.send_if_modified(shut) {
            self.vacant().await;
        }
    }

    pub(super) fn enter(
        self: &Arc<Self>,
        process: Option<Process>,
        disk: &Name,
        stop: &CancellationToken,
    ) -> Result<Pass, String> {
        let entered = self.state.send_if_modified(|state| {
            if !state.shut {
                state.connections += 1;
                state.was_used = true;
                self.dir.set(Mark::Connected, true);
                self.dir.set(Mark::Owed, false);
            }
            !state.shut
        });
        // Tools such as libguestfs look at a disk through a QEMU of their own.
        let is_taken = || self.hypervisor().is_some_and(|it| self.absentees().contains(&it));
        let is_hypervisor =
            |it: &Process| it.runs_guests && !is_taken() || !self.dir.has(Mark::Started);
        if let Some(process) = process.filter(|it| entered && is_hypervisor(it)) {
            let noted = serde_json::json!(process).to_string();
            let _or_it_counts_as_on = std::fs::write(self.dir.hypervisor_file(), noted);
            self.supersede_cut_off(&Some((process, disk.clone())));
            if process.runs_guests && Trace::of_start(&self.dir).is_running() {
                *self.hooks_qemu.lock() = Some(process);
            }
        }
        if entered && process.is_some_and(|it| self.absentees() == [it]) {
            self.has_met_hypervisor.store(true, Relaxed);
            self.note_sign_of_guest();
        }
        let holder = process.map(|process| (process, disk.clone()));
        let pass = || Pass {
            gate: self.clone(),
            ticket: None,
            holder,
            has_written: false.into(),
            stop: stop.clone(),
        };
        entered.then(pass).ok_or_else(|| STOPPING.into())
    }
}

fn twin(ticket: &Path, folder: &Path) -> PathBuf {
    folder.join(ticket.file_name().unwrap_or_default())
}

fn process_of(holder: &Option<Holder>) -> Option<Process> {
    holder.as_ref().map(|(process, _)| *process)
}

/// Removes those that are void.
fn live_tickets(folder: &Path) -> io::Result<Vec<(PathBuf, Option<Holder>)>> {
    let mut live = Vec::new();
    for entry in folder.read_dir()? {
        let path = entry?.path();
        let holder = std::fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        match holder {
            Some::<Holder>((process, _)) if process.is_off() => std::fs::remove_file(path)?,
            holder => live.push((path, holder)),
        }
    }
    Ok(live)
}

/// The live tickets, but for those of clients that hung up by themselves and cannot be followed.
fn held_tickets(dir: &LaunchDir) -> io::Result<Vec<(PathBuf, Option<Holder>)>> {
    Ok(live_tickets(&dir.tickets())?
        .into_iter()
        .filter(|(path, _)| !path.ends_with(STRANGERS))
        .collect())
}

/// One connection's stay.
pub(super) struct Pass {
    gate: Arc<Gate>,
    ticket: Option<PathBuf>,
    holder: Option<Holder>,
    has_written: AtomicBool,
    stop: CancellationToken,
}

impl Pass {
    /// Must succeed before the client may send requests.
    pub fn take_ticket(&mut self) -> io::Result<()> {
        let mut expected = self.gate.expected.lock();
        let former =
            expected.iter().position(|(_, known)| known.is_some() && *known == self.holder);
        if let Some(index) = former {
            self.ticket = Some(expected.swap_remove(index).0);
            return Ok(());
        }
        let path = self.gate.dir.tickets().join(format!("{:016x}", rand::random::<u64>()));
        let holder = serde_json::json!(self.holder).to_string();
        // With no folder nobody is known to be off, so a full file system costs only the socket.
        std::fs::write(self.ticket.insert(path), holder).or_else(|_| match std::fs::remove_dir_all(
            self.gate.dir.tickets(),
        ) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        })
    }

    pub fn note_write(&self) {
        self.gate.note_sign_of_guest();
        if !self.has_written.swap(true, Relaxed) {
            self.gate.supersede_cut_off(&self.holder);
        }
    }

    pub fn hand_in(&self) {
        let _or_the_socket_is_retired = self.ticket.as_ref().map(std::fs::remove_file);
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        // A client that the agent hangs up on will be back.
        let has_left = !self.stop.is_cancelled();
        if has_left && self.holder.as_ref().and_then(|holder| holder.0.qemu_since()).is_none() {
            // Nothing can void it, so one file does for all such, and it names nobody.
            let is_held = self.ticket.as_ref().is_some_and(|ticket| ticket.exists());
            if is_held && self.gate.note_stranger().is_ok() {
                self.hand_in();
            }
        }
        self.gate.state.send_modify(|state| {
            state.connections -= 1;
            if self.gate.is_cut_off.load(Relaxed) {
                let ticket = self.ticket.as_ref().filter(|_| has_left);
                let _or_superseded = ticket.map(|it| std::fs::remove_file(self.gate.aside(it)));
                return;
            }
            let mut expected = self.gate.expected.lock();
            expected.retain(|(path, holder)| match holder {
                Some((process, _)) => !process.is_off(),
                None if self.gate.has_sign_of_guest() => {
                    let _or_the_next_agent_waits =
                        std::fs::rename(path, path.with_file_name(STRANGERS));
                    false
                }
                None => true,
            });
            if state.connections == 0 && has_left && expected.is_empty() {
                self.gate.note_left();
            }
        });
    }
}
