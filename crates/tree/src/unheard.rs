//! The storage nodes that keep a chunk's absence from being certain.

use std::collections::BTreeMap;
use std::fmt;

use format::Name;
use serde::{Deserialize, Serialize};

/// Why a node has not said that it lacks a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Why {
    /// It should have a copy, and does not answer.
    OwnerSilent,
    /// It may have taken a copy for others, and does not answer.
    OtherSilent,
    /// It may have had a copy when the site gave it up.
    GivenUp,
    /// Its copy, or a part of its log, gives read errors.
    ReadErrors,
    /// The catalog was restored from before it joined.
    NotInBackup,
    /// A restore did without it, and it may have known of nodes that the backup lacks.
    LostWitness,
}

impl Why {
    /// Follows the node's name, for a cause that repair does not end by itself.
    pub fn remark(self) -> Option<&'static str> {
        match self {
            Self::OwnerSilent | Self::OtherSilent => None,
            Self::GivenUp => Some(" (given up)"),
            Self::ReadErrors => Some(" (whose disk gives read errors)"),
            Self::NotInBackup => Some(" (which the backup lacks, so it must join again)"),
            Self::LostWitness => {
                Some(" (or a node that only it knew of; join any such again, and then run `gc`)")
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheard(pub BTreeMap<Name, Why>);

impl Unheard {
    pub fn has(&self, why: Why) -> bool {
        self.0.values().any(|it| *it == why)
    }
}

impl FromIterator<(Name, Why)> for Unheard {
    fn from_iter<I: IntoIterator<Item = (Name, Why)>>(nodes: I) -> Self {
        Self(nodes.into_iter().collect())
    }
}

impl fmt::Display for Unheard {
    /// A silent node is the first thing to see to, so the remarks wait until there is none.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let remarked = self.0.iter().map(|(name, why)| Some(format!("{name}{}", why.remark()?)));
        let names = Option::<Vec<_>>::from_iter(remarked);
        let names = names.unwrap_or_else(|| self.0.keys().map(Name::to_string).collect());
        f.write_str(&names.join(" or "))
    }
}
