//! A snapshot's name, identity and place in time.

use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::{SCHEDULED, random_id};

const NAME_ID_CHARS: usize = 6;
const TICK: SignedDuration = SignedDuration::from_micros(1);

/// What names a snapshot at every site that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub name: Name,
    pub id: String,
    /// By the clock of the node that made it.
    pub created: Timestamp,
    /// Its place among the flock's snapshots, if an earlier one claims a later time than `created`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sorts_at: Option<Timestamp>,
}

impl Label {
    /// A label that sorts after `last`. With no `name`, one is made from `purpose` and the time.
    pub fn after(last: Option<&Self>, now: Timestamp, name: Option<&Name>, purpose: &str) -> Self {
        let sorts_at = last.map(|last| last.order() + TICK).filter(|next| *next > now);
        let id = random_id();
        let made = || {
            let time = now.strftime("%Y%m%d-%H%M%S");
            Name::new(format!("{purpose}-{time}-{}", &id[..NAME_ID_CHARS]))
                .expect("a purpose, digits and dashes make a name")
        };
        Self { name: name.cloned().unwrap_or_else(made), id, created: now, sorts_at }
    }

    /// Whether `created` may be no more than `previous`'s time plus one, as release 0.5.0 stored it
    /// after a clock had been ahead.
    pub fn has_borrowed_time(&self, previous: &Self) -> bool {
        self.created == previous.created + TICK
    }

    pub fn order(&self) -> Timestamp {
        self.sorts_at.unwrap_or(self.created)
    }

    /// Whether a command made it to keep writes that it was about to replace.
    pub fn saves_writes(&self) -> bool {
        Rescue::ALL.iter().any(|rescue| self.was_made_for(rescue.purpose()))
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
#[derive(Clone, Copy, Debug)]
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
