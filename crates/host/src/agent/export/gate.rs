//! Counts the connections that may write a launch's disks, and can keep new ones out.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::tickets::{Holder, TicketId, Tickets};

const STOPPING: &str = "this VM is being stopped";

pub struct Gate {
    state: Mutex<State>,
    pub tickets: Arc<Tickets>,
}

struct State {
    is_shut: bool,
    /// Also those whose clients have left, while their last writes are being made.
    connections: usize,
}

impl Gate {
    pub fn new(tickets: Arc<Tickets>, is_shut: bool) -> Self {
        Self { state: State { is_shut, connections: 0 }.into(), tickets }
    }

    pub fn set_shut(&self, is_shut: bool) {
        self.state.lock().is_shut = is_shut;
    }

    pub fn is_vacant(&self) -> bool {
        self.state.lock().connections == 0 && !self.tickets.has_user()
    }

    /// Returns whether nobody is inside.
    pub fn shut_if_vacant(&self) -> bool {
        let mut state = self.state.lock();
        state.is_shut |= state.connections == 0;
        state.connections == 0
    }

    pub(super) fn enter(self: &Arc<Self>, holder: Option<Holder>) -> Result<Pass, String> {
        let mut state = self.state.lock();
        if state.is_shut {
            return Err(STOPPING.into());
        }
        state.connections += 1;
        Ok(Pass { gate: self.clone(), holder, ticket: None })
    }
}

/// One connection's stay.
pub(super) struct Pass {
    gate: Arc<Gate>,
    holder: Option<Holder>,
    ticket: Option<TicketId>,
}

impl Pass {
    /// Must succeed before the client may send requests.
    pub fn take_ticket(&mut self) -> io::Result<()> {
        self.ticket = Some(self.gate.tickets.take(self.holder.clone())?);
        Ok(())
    }

    pub fn hand_in(&self) {
        self.ticket.iter().for_each(|ticket| self.gate.tickets.hand_in(ticket));
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.ticket.iter().for_each(|ticket| self.gate.tickets.hang_up(ticket));
        self.gate.state.lock().connections -= 1;
    }
}
