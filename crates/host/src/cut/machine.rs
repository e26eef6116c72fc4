//! Both sides of a cut, with no I/O and no clock. Hosts are numbered from zero.

use std::collections::BTreeMap;

/// Names one unbroken hold at one host.
pub type Ticket = u64;

/// A host's holds. `H` keeps writes held for as long as it exists.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Participant<H> {
    next: Ticket,
    holds: BTreeMap<Ticket, H>,
}

impl<H> Participant<H> {
    /// `first` must be far from the tickets of this host's earlier lives.
    pub fn new(first: Ticket) -> Self {
        Self { next: first, holds: BTreeMap::new() }
    }

    pub fn hold(&mut self, held: H) -> Ticket {
        let ticket = self.next;
        self.next = ticket.wrapping_add(1);
        self.holds.insert(ticket, held);
        ticket
    }

    /// Ends a hold, whether the coordinator asks or the host gives up. Only the first to ask gets
    /// it, so whoever does knows that writes were held throughout.
    pub fn release(&mut self, ticket: Ticket) -> Option<H> {
        self.holds.remove(&ticket)
    }

    #[cfg(test)]
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.holds.keys().copied()
    }
}

/// What a host answered. `S` is its share of the cut, and `E` a failure.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event<S, E> {
    Held(Ticket),
    /// Held throughout, under the same attachments, and durable up to the noted positions.
    Cut(S),
    /// A refusal, a broken hold, or no answer.
    Failed(E),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Action<S, E> {
    Hold(usize),
    /// Release, and answer with the host's share.
    Release(usize, Ticket),
    /// Release, and answer nothing.
    Abandon(usize, Ticket),
    Commit(Vec<S>),
    Void(usize, E),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Coordinator<S> {
    Holding(Vec<Option<Ticket>>),
    Releasing(Vec<Option<S>>),
    Ended,
}

impl<S> Coordinator<S> {
    pub fn begin<E>(hosts: usize) -> (Self, Vec<Action<S, E>>) {
        match hosts {
            0 => (Self::Ended, vec![Action::Commit(Vec::new())]),
            _ => (Self::Holding(vec![None; hosts]), (0..hosts).map(Action::Hold).collect()),
        }
    }

    pub fn apply<E>(&mut self, host: usize, event: Event<S, E>) -> Vec<Action<S, E>> {
        match (&mut *self, event) {
            (Self::Holding(tickets), Event::Held(ticket)) if tickets[host].is_none() => {
                tickets[host] = Some(ticket);
                let Some(all) = tickets.iter().copied().collect::<Option<Vec<_>>>() else {
                    return Vec::new();
                };
                *self = Self::Releasing(all.iter().map(|_| None).collect());
                all.into_iter()
                    .enumerate()
                    .map(|(host, ticket)| Action::Release(host, ticket))
                    .collect()
            }
            (_, Event::Held(ticket)) => vec![Action::Abandon(host, ticket)],
            (Self::Holding(tickets), Event::Failed(cause)) => {
                let held = tickets.iter().enumerate();
                let held =
                    held.filter_map(|(host, ticket)| Some(Action::Abandon(host, (*ticket)?)));
                let actions = held.chain([Action::Void(host, cause)]).collect();
                *self = Self::Ended;
                actions
            }
            (Self::Releasing(shares), Event::Cut(share)) => {
                shares[host] = Some(share);
                if shares.iter().any(Option::is_none) {
                    return Vec::new();
                }
                let shares = shares.drain(..).flatten().collect();
                *self = Self::Ended;
                vec![Action::Commit(shares)]
            }
            (Self::Releasing(_), Event::Failed(cause)) => {
                *self = Self::Ended;
                vec![Action::Void(host, cause)]
            }
            (Self::Holding(_), Event::Cut(_)) | (Self::Ended, _) => Vec::new(),
        }
    }
}
