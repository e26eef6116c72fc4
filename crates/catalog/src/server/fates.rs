//! What became of the transactions that their clients may yet send again. No I/O.
//!
//! It is the same on every voter. Each client says which of its own are settled, so no number of other
//! clients' transactions pushes one out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::protocol::{Origin, Outcome};

/// Past this many clients, the one that has been quiet for longest is forgotten. Each start of a node
/// is a client. Every voter must use the same value.
const CLIENTS_MAX: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fates<const CLIENTS: usize = CLIENTS_MAX> {
    clients: BTreeMap<u64, Client>,
    /// A client that is not listed has had no transaction after this revision.
    forgotten: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Client {
    /// Its transactions up to this revision may have been forgotten.
    since: u64,
    /// The revision of its latest.
    last: u64,
    first_open: u64,
    /// By number, from `first_open` on.
    outcomes: BTreeMap<u64, Outcome>,
}

impl<const CLIENTS: usize> Fates<CLIENTS> {
    /// Refuses every transaction that began before `revision`.
    pub fn forgotten_before(revision: u64) -> Self {
        Self { forgotten: revision, ..Self::default() }
    }

    /// The answer to this copy of a transaction, unless it is surely the first.
    pub fn of(&self, origin: Origin, base: u64) -> Option<Outcome> {
        let Some(client) = self.clients.get(&origin.client) else {
            return (base < self.forgotten).then_some(Outcome::Forgotten);
        };
        let is_forgotten = origin.number < client.first_open || base < client.since;
        client.outcomes.get(&origin.number).copied().or(is_forgotten.then_some(Outcome::Forgotten))
    }

    /// A conflict is remembered too: a key that was absent, and is absent again, would let a late
    /// copy through after the client had run the transaction anew.
    pub fn remember(&mut self, origin: Origin, revision: u64, outcome: Outcome) {
        let new = || Client { since: self.forgotten, ..Client::default() };
        let client = self.clients.entry(origin.client).or_insert_with(new);
        (client.last, client.first_open) = (revision, client.first_open.max(origin.first_open));
        client.outcomes.insert(origin.number, outcome);
        while let Some(oldest) = client.outcomes.first_entry()
            && *oldest.key() < client.first_open
        {
            oldest.remove();
        }
        if self.clients.len() > CLIENTS
            && let Some((last, quiet)) = self.clients.iter().map(|(id, it)| (it.last, *id)).min()
        {
            self.clients.remove(&quiet);
            self.forgotten = last;
        }
    }
}
