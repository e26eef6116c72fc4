//! The clients of a launch's writable socket that are not known to have finished.
//!
//! Each connection takes a ticket, which is kept in a file for the next agent. A client hands it in
//! by asking to disconnect, and it is void once an [end user](Process::is_end_user) has ended. Nothing
//! else ends it: a client that hangs up may dial again, and one that has ended may have been a relay
//! for a guest. A process that dials again for the same disk takes its ticket up again. Any program but
//! an end user may be a relay that dials for another client, so a doubt then stays.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::{fs, io};

use format::Name;
use parking_lot::{Mutex, MutexGuard};

use crate::hypervisor::Doubt;
use crate::paths::{self, LaunchDir, Mark};
use crate::process::Process;

/// The ticket of any clients that were not recorded.
const STRANGERS: &str = "strangers";

/// A process and the disk that it has opened.
pub type Holder = (Process, Name);
pub type TicketId = OsString;

pub struct Tickets {
    dir: LaunchDir,
    held: Mutex<BTreeMap<TicketId, Ticket>>,
}

#[derive(Default)]
struct Ticket {
    holder: Option<Holder>,
    is_connected: bool,
    /// A fence has left its connection with only errors.
    is_cut_off: bool,
}

impl Ticket {
    fn doubt(&self) -> Option<Doubt> {
        match self.holder.as_ref().map(|(process, _)| *process) {
            _ if self.is_connected => Some(Doubt::Connected),
            // QEMU dials again at its guest's next request.
            Some(process) if process.is_end_user => {
                (!process.has_ended()).then_some(Doubt::Connected)
            }
            Some(process) if !process.has_ended() => Some(Doubt::HungUp(process.pid)),
            _ => Some(Doubt::Untraceable),
        }
    }
}

/// A host's [`Tickets`]. A launch that is served again after a fence gets the same ones.
#[derive(Default)]
pub struct TicketsByLaunch(Mutex<HashMap<PathBuf, Weak<Tickets>>>);

impl TicketsByLaunch {
    pub fn of(&self, dir: &LaunchDir) -> Arc<Tickets> {
        let mut all = self.0.lock();
        // Only when it would otherwise grow, so that a launch does not cost as much as all the others.
        if all.len() == all.capacity() {
            all.retain(|_, tickets| tickets.strong_count() > 0);
            let kept = all.len();
            all.reserve(kept);
        }
        let known = all.get(&dir.0).and_then(Weak::upgrade);
        let tickets = known.unwrap_or_else(|| Arc::new(Tickets::load(dir.clone())));
        all.insert(dir.0.clone(), Arc::downgrade(&tickets));
        tickets
    }
}

impl Tickets {
    fn load(dir: LaunchDir) -> Self {
        let mut held = BTreeMap::new();
        for is_cut_off in [false, true] {
            let mut read = || -> io::Result<()> {
                for entry in dir.tickets(is_cut_off).read_dir()? {
                    let entry = entry?;
                    let holder = serde_json::from_slice(&fs::read(entry.path())?).ok();
                    held.insert(
                        entry.file_name(),
                        Ticket { holder, is_connected: false, is_cut_off },
                    );
                }
                Ok(())
            };
            let may_be_missing = is_cut_off || !dir.has(Mark::Writable);
            // Looking needs no descriptor, as reading does.
            let is_missing = || matches!(dir.tickets(is_cut_off).try_exists(), Ok(false));
            if read().is_err() && !(may_be_missing && is_missing()) {
                held.insert(STRANGERS.into(), Ticket::default());
            }
        }
        Self { dir, held: held.into() }
    }

    /// For a launch whose folder was lost while clients may have been connected.
    pub fn note_strangers(dir: &LaunchDir) -> io::Result<()> {
        paths::create_private(&dir.tickets(false))?;
        fs::write(dir.tickets(false).join(STRANGERS), "")
    }

    /// Must succeed before anyone is let in. From then on, a missing record counts as a lost one.
    pub fn begin(&self) -> io::Result<()> {
        if self.dir.has(Mark::Writable) {
            return Ok(());
        }
        paths::create_private(&self.dir.tickets(false))?;
        // A full file system leaves the mark empty, which will do.
        let marked = self.dir.try_set(Mark::Writable, true);
        if self.dir.has(Mark::Writable) { Ok(()) } else { marked }
    }

    /// Must succeed before the client may send requests.
    pub fn take(&self, holder: Option<Holder>) -> io::Result<TicketId> {
        let mut held = self.held.lock();
        let is_own = |it: &Ticket| !it.is_connected && holder.is_some() && it.holder == holder;
        let id = match held.iter().find(|(_, ticket)| is_own(ticket)).map(|it| it.0.clone()) {
            Some(id) => {
                if holder.as_ref().is_some_and(|(process, _)| !process.is_end_user) {
                    held.insert(self.issue(&None)?, Ticket::default());
                }
                let _was_not_cut_off = fs::rename(self.file(&id, true), self.file(&id, false));
                id
            }
            None => self.issue(&holder)?,
        };
        held.insert(id.clone(), Ticket { holder, is_connected: true, is_cut_off: false });
        Ok(id)
    }

    fn issue(&self, holder: &Option<Holder>) -> io::Result<TicketId> {
        let id = format!("{:016x}", rand::random::<u64>()).into();
        let (file, folder) = (self.file(&id, false), self.dir.tickets(false));
        // An agent that dies half way must leave no empty ticket, which nobody could hand in.
        let draft = folder.with_extension("draft");
        let _or_it_stays_empty = fs::write(&draft, serde_json::json!(holder).to_string());
        if fs::rename(draft, file).is_err() && folder.exists() {
            // The next agent must not take the other tickets for all.
            fs::rename(&folder, folder.with_extension("lost"))?;
        }
        Ok(id)
    }

    pub fn hand_in(&self, id: &TicketId) {
        self.keep(|other, _| other != id);
    }

    pub fn hang_up(&self, id: &TicketId) {
        let was_held = self.held.lock().get_mut(id).map(|it| it.is_connected = false).is_some();
        if was_held {
            drop(self.pruned());
        }
    }

    /// `None` is proof that every client has finished. Otherwise, a doubt that will last, if any.
    pub fn doubt(&self) -> Option<Doubt> {
        self.pruned().values().filter_map(Ticket::doubt).min_by_key(Doubt::may_pass)
    }

    /// Whether a client has a working disk open. A QEMU does until it leaves, connected or not.
    pub fn has_user(&self) -> bool {
        self.held.lock().values().any(|it| !it.is_cut_off && it.doubt() == Some(Doubt::Connected))
    }

    /// The disks were fenced. A client that is not connected has noticed nothing.
    pub fn cut_off(&self) {
        for (id, ticket) in self.held.lock().iter_mut().filter(|(_, it)| it.is_connected) {
            ticket.is_cut_off = true;
            let _or_the_next_agent_gives_no_advice = paths::create_private(&self.dir.tickets(true))
                .and_then(|()| fs::rename(self.file(id, false), self.file(id, true)));
        }
    }

    pub fn has_cut_off(&self) -> bool {
        self.pruned().values().any(|ticket| ticket.is_cut_off)
    }

    /// For when the guest is known to be off, and so is behind none of them.
    pub fn forget_cut_off(&self) {
        self.keep(|_, ticket| !ticket.is_cut_off);
    }

    /// Drops the void tickets. Those that nothing can end would pile up, so one stands for them all.
    fn pruned(&self) -> MutexGuard<'_, BTreeMap<TicketId, Ticket>> {
        let mut has_one = [false; 2];
        self.keep(|_, ticket| match ticket.doubt() {
            Some(Doubt::Untraceable) => {
                !std::mem::replace(&mut has_one[usize::from(ticket.is_cut_off)], true)
            }
            doubt => doubt.is_some(),
        });
        self.held.lock()
    }

    fn keep(&self, mut stays: impl FnMut(&TicketId, &Ticket) -> bool) {
        self.held.lock().retain(|id, ticket| {
            let stays = stays(id, ticket);
            for is_cut_off in [false, true].into_iter().filter(|_| !stays) {
                let _or_the_next_agent_doubts = fs::remove_file(self.file(id, is_cut_off));
            }
            stays
        });
    }

    fn file(&self, id: &TicketId, is_cut_off: bool) -> PathBuf {
        self.dir.tickets(is_cut_off).join(id)
    }
}
