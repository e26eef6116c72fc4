//! The one place where a chunk is found to be absent.
//!
//! Reads and writers' look-ups ask a few nodes and pass over those that cannot say, since a wrong
//! "no" only has a chunk fetched or stored again. Whatever gives data up takes a [`Proof`], for which
//! every storage node is asked.

pub(crate) mod hearing;
#[cfg(test)]
mod model;

use std::time::Duration;

use catalog::{CatalogError, Node, Role, Txn};
use format::{Fingerprint, Name};
use futures::future::join_all;
use tree::{ReadError, Unheard, Why};

use self::hearing::{Finding, Hearing, Part, ROUNDS, Word};
use crate::client::could_confirm_sent_page;
use crate::layout::{Layout, Partition};
use crate::leaving::Departure;
use crate::records::HoldRecord;
use crate::unsettled::Settlement;
use crate::wire::{ENTRIES_MAX, Testify};
use crate::{LostWitnesses, NewerNode, Site};

const LANE: u8 = 10;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ATTEMPTS_MAX: usize = 4;

/// Shows that a chunk was on no storage node of the site. Only a look-up makes one.
#[derive(Debug, PartialEq, Eq)]
pub struct Proof(Fingerprint);

impl Proof {
    pub fn chunk(&self) -> Fingerprint {
        self.0
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    /// Some node has a good copy, though maybe not yet one that reads ask.
    Present,
    Absent(Proof),
    /// No node that could say has it, and these may.
    Unknown(Unheard),
}

impl Lookup {
    pub fn proof(&self) -> Option<&Proof> {
        if let Self::Absent(proof) = self { Some(proof) } else { None }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    IsAnywhere,
    HasArrived,
}

/// Whom to ask, and what their words are weighed by. A hearing counts only if this stays the same.
#[derive(PartialEq)]
struct Roll {
    layout: Layout,
    settlement: Option<Settlement>,
    nodes: Vec<Name>,
    /// Each [`NewerNode`] that has yet to join again, and the [`LostWitnesses`].
    left_out: Vec<(Name, Why)>,
}

impl Roll {
    async fn read(tx: Txn, asked: Asked) -> Result<Option<Self>, CatalogError> {
        let (layout, nodes, newer, witnesses, mut departures) = futures::try_join!(
            tx.get::<Layout>(Layout::KEY),
            tx.list::<Node>(""),
            tx.list::<NewerNode>(""),
            tx.get::<LostWitnesses>(LostWitnesses::KEY),
            tx.list::<Departure>("")
        )?;
        let Some(layout) = layout else { return Ok(None) };
        let holds = match asked {
            Asked::HasArrived if !departures.is_empty() => Some(tx.list::<HoldRecord>("").await?),
            _ => None,
        };
        departures.retain(|(_, it)| it.is_drained || holds.iter().any(|open| it.precedes(open)));
        let counts = |node: &Node| {
            node.has(Role::Storage) && departures.iter().all(|(name, _)| name != node.name.as_str())
        };
        let stores =
            |name: &Name| nodes.iter().any(|(_, it)| it.name == *name && it.has(Role::Storage));
        let newer = newer.into_iter().map(|(_, it)| it.name).filter(|it| !stores(it));
        let witnesses = witnesses.unwrap_or_default().in_doubt(stores).into_iter();
        let left_out = witnesses.map(|it| (it, Why::LostWitness));
        let left_out = left_out.chain(newer.map(|it| (it, Why::NotInBackup))).collect();
        let nodes = nodes.into_iter().filter_map(|(_, node)| counts(&node).then_some(node.name));
        let (nodes, settlement) = (nodes.collect(), Settlement::read(&tx, &layout));
        Ok(Some(Self { nodes, left_out, settlement: settlement.await?, layout }))
    }

    fn weigh(&self, id: Fingerprint, words: Vec<Word>, asked: Asked) -> Lookup {
        let (layout, partition) = (&self.layout, Partition::of(id));
        let stand_ins = layout.stand_ins(partition);
        let part = |name: &Name| match layout.position(name) {
            Some(at) if layout.holds(at, partition) => {
                Part::Owner { was_full: self.settlement.iter().any(|it| it.full.contains(name)) }
            }
            Some(at) if stand_ins.contains(at) => Part::StandIn,
            Some(_) => Part::Member,
            None if layout.gave_up(name, partition) => Part::GivenUp,
            None => Part::Outsider,
        };
        let is_silent = |member: usize| {
            let at = self.nodes.iter().position(|name| *name == layout.members[member].name);
            at.is_none_or(|at| words[at] == Word::Silent)
        };
        let hearing = Hearing {
            are_silent_too_few: asked == Asked::HasArrived
                && !could_confirm_sent_page(layout, id, is_silent),
            nodes: self.nodes.iter().map(part).zip(words).collect(),
            is_settled: self.settlement.is_some(),
        };
        let unheard = match hearing.finding() {
            Finding::Present => return Lookup::Present,
            Finding::Absent if self.left_out.is_empty() => return Lookup::Absent(Proof(id)),
            Finding::Absent => Vec::new(),
            Finding::Unknown(nodes) => nodes,
        };
        let named = unheard.into_iter().map(|(at, why)| (self.nodes[at].clone(), why));
        Lookup::Unknown(self.left_out.iter().cloned().chain(named).collect())
    }
}

impl Site {
    /// Asks every storage node, so it is for chunks that a read has missed. It waits a few seconds at
    /// most for any node.
    #[rpc::boxed]
    pub async fn look_up(&self, ids: &[Fingerprint]) -> Result<Vec<Lookup>, ReadError> {
        self.hear_all(ids, Asked::IsAnywhere).await
    }

    /// As [`Site::look_up`], for pages that open transfers bring. One also counts as absent if no
    /// transfer can have been told that it is stored, which needs no word from a dead node.
    #[rpc::boxed]
    pub async fn look_up_sent(&self, ids: &[Fingerprint]) -> Result<Vec<Lookup>, ReadError> {
        self.hear_all(ids, Asked::HasArrived).await
    }

    /// The error for a chunk that a search has missed.
    #[rpc::boxed]
    pub async fn explain_miss(&self, id: Fingerprint) -> ReadError {
        match self.look_up(&[id]).await.map(|mut found| found.remove(0)) {
            Ok(Lookup::Present) => ReadError::Unavailable(format!("chunk {id} is between nodes")),
            Ok(Lookup::Absent(_)) => ReadError::Missing(id),
            Ok(Lookup::Unknown(unheard)) => ReadError::Unfound { id, unheard },
            Err(error) => error,
        }
    }

    async fn hear_all(&self, ids: &[Fingerprint], asked: Asked) -> Result<Vec<Lookup>, ReadError> {
        let mut found = Vec::with_capacity(ids.len());
        for ids in ids.chunks(ENTRIES_MAX) {
            found.extend(Box::pin(self.hear(ids, asked)).await?);
        }
        Ok(found)
    }

    async fn hear(&self, ids: &[Fingerprint], asked: Asked) -> Result<Vec<Lookup>, ReadError> {
        let (request, mut roll) = (&Testify(ids.to_vec()), self.roll(asked).await?);
        for _ in 0..ATTEMPTS_MAX {
            let mut words = vec![vec![Word::NeverHad; ids.len()]; roll.nodes.len()];
            for _ in 0..ROUNDS {
                let asks = roll.nodes.iter().zip(&mut words);
                join_all(Vec::from_iter(asks.map(|(node, to)| self.add_words(node, request, to))))
                    .await;
            }
            let before = std::mem::replace(&mut roll, self.roll(asked).await?);
            if before == roll {
                let of = |at: usize| Vec::from_iter(words.iter().map(|node| node[at]));
                let weigh = |(at, &id)| roll.weigh(id, of(at), asked);
                return Ok(ids.iter().enumerate().map(weigh).collect());
            }
        }
        Err(ReadError::Unavailable("storage nodes keep restarting; look at their logs".into()))
    }

    async fn roll(&self, asked: Asked) -> Result<Roll, ReadError> {
        let roll = self.catalog().transact(|tx| Roll::read(tx, asked)).await;
        roll.map_err(|error| ReadError::Unavailable(error.to_string()))?
            .ok_or_else(|| ReadError::Unavailable("no storage node has started yet".into()))
    }

    /// A node that is down, is starting, fails or refuses is silent.
    async fn add_words(&self, node: &Name, request: &Testify, words: &mut [Word]) {
        let members = self.members();
        let is_asked = members.is_up(node) && !words.contains(&Word::Silent);
        let said = match members.get(node).filter(|_| is_asked).map(Node::peer) {
            Some(peer) => self.endpoint().call_on(LANE, &peer, request, ANSWER_TIMEOUT).await.ok(),
            None => None,
        };
        let mut said = said.into_iter().flatten();
        for word in words {
            *word = said.next().unwrap_or(Word::Silent).max(*word);
        }
    }
}
