//! A snapshot's name, identity and place in its flock's history.

use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::{SCHEDULED, Stamp, random_id};
use crate::handover::Term;

const NAME_ID_CHARS: usize = 6;
const TICK: SignedDuration = SignedDuration::from_micros(1);

/// What names a snapshot at every site that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub name: Name,
    pub id: String,
    /// It has every write that was answered before this.
    pub created: Timestamp,
    /// The same clock once the cut was made, so it has no later write. Releases before 0.9.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<Stamp>,
    /// Its place among the flock's snapshots, if an earlier one claims a later time than `created`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sorts_at: Option<Timestamp>,
    /// The tenure whose writes it holds. Releases before 0.7.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term: Option<Term>,
    /// A guest with `freeze` was not frozen for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unfrozen: bool,
}

impl Label {
    /// A label whose [order](Self::order) is past `last`. With no `name`, one is made from `purpose`
    /// and the time.
    pub fn after(
        last: Option<Timestamp>,
        now: Timestamp,
        name: Option<&Name>,
        purpose: &str,
    ) -> Self {
        let sorts_at = last.map(|last| last + TICK).filter(|next| *next > now);
        let id = random_id();
        let made = || {
            let time = now.strftime("%Y%m%d-%H%M%S");
            Name::new(format!("{purpose}-{time}-{}", &id[..NAME_ID_CHARS]))
                .expect("a purpose, digits and dashes make a name")
        };
        let name = name.cloned().unwrap_or_else(made);
        Self { name, id, created: now, stamp: None, sorts_at, term: None, is_unfrozen: false }
    }

    /// Whether `created` may be no more than `previous`'s time plus one, as release 0.5.0 stored it
    /// after a clock had been ahead.
    pub fn has_borrowed_time(&self, previous: &Self) -> bool {
        self.created == previous.created + TICK
    }

    /// Rises with each snapshot of a term, whatever the clocks do.
    pub fn order(&self) -> Timestamp {
        self.sorts_at.unwrap_or(self.created)
    }

    /// A home that has yet to hear of a promotion goes on making snapshots, and those come before all
    /// of the new home's. One with no term need not be the older: during an upgrade, nodes of an
    /// earlier release make such labels, and drop the terms of any that they rewrite.
    pub fn precedes(&self, other: &Self) -> bool {
        match (&self.term, &other.term) {
            (Some(term), Some(others)) if term != others => term < others,
            _ => self.order() <= other.order(),
        }
    }

    /// Whether a command made it to keep writes that it was about to replace.
    pub fn saves_writes(&self) -> bool {
        Rescue::ALL.iter().any(|rescue| self.was_made_for(rescue.purpose()))
    }

    /// Whether its disks may be of different instants.
    pub fn is_salvaged(&self) -> bool {
        self.was_made_for(Rescue::Salvaged.purpose())
    }

    pub fn is_fenced(&self) -> bool {
        self.was_made_for(Rescue::Fenced.purpose())
    }

    pub fn is_of_copy(&self) -> bool {
        self.was_made_for("copy")
    }

    pub fn is_of_move(&self) -> bool {
        self.was_made_for("move")
    }

    pub fn is_scheduled(&self) -> bool {
        self.was_made_for(SCHEDULED)
    }

    /// No name that a user chose ends with the start of its own id.
    fn was_made_for(&self, purpose: &str) -> bool {
        self.name.starts_with(purpose)
            && self.id.get(..NAME_ID_CHARS).is_some_and(|id| self.name.ends_with(id))
    }
}

/// Why a present state that no snapshot holds is being saved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rescue {
    BeforeImport,
    BeforePromote,
    BeforeRestore,
    Fenced,
    /// Disks that lost their last writes are not one cut, and the name must not suggest it.
    Salvaged,
}

impl Rescue {
    const ALL: [Self; 5] = [
        Self::BeforeImport,
        Self::BeforePromote,
        Self::BeforeRestore,
        Self::Fenced,
        Self::Salvaged,
    ];

    pub fn purpose(self) -> &'static str {
        match self {
            Self::BeforeImport => "before-import",
            Self::BeforePromote => "before-promote",
            Self::BeforeRestore => "before-restore",
            Self::Fenced => "fenced",
            Self::Salvaged => "salvaged",
        }
    }
}
