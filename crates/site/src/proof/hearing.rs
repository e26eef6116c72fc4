//! What follows from the storage nodes' words about one chunk. The model check drives this code.

use serde::{Deserialize, Serialize};
use tree::Why;

/// How often every node is asked. A copy can move to a node that has answered from one that has
/// not. Under one layout it does so twice at most: to mend a stand-in's, and when that is handed over.
pub(crate) const ROUNDS: usize = 3;

/// What a node says of a chunk. Of its answers in several rounds, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Word {
    /// It has no copy, has lost none since it started, and the catalog knows of that start.
    NeverHad,
    /// It has no copy.
    Lacks,
    Silent,
    CannotRead,
    Has,
}

/// What a node knows of its own copy.
pub(crate) struct Knowledge {
    /// Its index has the chunk.
    pub is_listed: bool,
    pub gave_read_error: bool,
    /// A stretch of its log was unread before it looked.
    pub had_gaps: bool,
    pub may_have_lost: bool,
}

impl Knowledge {
    pub fn word(&self) -> Word {
        match *self {
            Self { is_listed: true, gave_read_error: false, .. } => Word::Has,
            Self { is_listed: true, .. } | Self { had_gaps: true, .. } => Word::CannotRead,
            Self { may_have_lost: true, .. } => Word::Lacks,
            Self { .. } => Word::NeverHad,
        }
    }
}

/// What a node is to the chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    /// `was_full` if the site settled without passing copies on to it.
    Owner {
        was_full: bool,
    },
    StandIn,
    /// Another member of the layout. It may have been either of those under an earlier one.
    Member,
    /// It was an owner or a stand-in when the site gave it up.
    GivenUp,
    /// Any other node outside the layout.
    Outsider,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Present,
    Absent,
    /// With the positions of the nodes that may have it.
    Unknown(Vec<(usize, Why)>),
}

pub(crate) struct Hearing {
    /// Every node that may hold any chunk.
    pub nodes: Vec<(Part, Word)>,
    /// The site was [settled](crate::unsettled) throughout the rounds.
    pub is_settled: bool,
    /// The caller asks only whether the chunk was ever confirmed, and the silent owners and
    /// stand-ins could not have done that alone.
    pub are_silent_too_few: bool,
}

impl Hearing {
    pub fn finding(&self) -> Finding {
        if self.nodes.iter().any(|&(_, word)| word == Word::Has) {
            return Finding::Present;
        }
        let was_never_confirmed = self.was_never_confirmed();
        let why = |(part, word)| match (word, part) {
            (Word::CannotRead, _) => Some(Why::ReadErrors),
            (Word::Silent, Part::Owner { .. } | Part::StandIn | Part::Member)
                if was_never_confirmed =>
            {
                None
            }
            (Word::Silent, Part::Owner { .. }) => Some(Why::OwnerSilent),
            (Word::Silent, Part::GivenUp) => Some(Why::GivenUp),
            (Word::Silent, _) => Some(Why::OtherSilent),
            (Word::NeverHad | Word::Lacks | Word::Has, _) => None,
        };
        let nodes = self.nodes.iter().enumerate();
        let unheard = Vec::from_iter(nodes.filter_map(|(at, &node)| Some((at, why(node)?))));
        if unheard.is_empty() { Finding::Absent } else { Finding::Unknown(unheard) }
    }

    /// An owner with room got all that was confirmed before the site settled. What was confirmed
    /// since is on a node that has answered, unless that has lost it.
    fn was_never_confirmed(&self) -> bool {
        let may_have_lost = |&(part, word): &(Part, Word)| {
            matches!(part, Part::Owner { .. } | Part::StandIn) && word == Word::Lacks
        };
        self.is_settled
            && self.are_silent_too_few
            && self.nodes.contains(&(Part::Owner { was_full: false }, Word::NeverHad))
            && !self.nodes.iter().any(may_have_lost)
    }
}
