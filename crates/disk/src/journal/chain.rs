//! The catalog's account of a disk's journal, and the rules for changing and recovering it.
//!
//! Everything here is a plain function, so that the model checker drives the code that ships.

use format::{Name, Root};
use serde::{Deserialize, Serialize};

/// The segments that hold a journal from `folded` onward.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// The disk's root includes every entry before this position.
    pub folded: u64,
    /// Each ends where the next starts. Only the last can grow.
    pub segments: Vec<Segment>,
    /// A segment is made on its nodes first and listed afterwards, which is allowed only while
    /// the ticket that it was made under is current. So an unlisted segment with another ticket
    /// is garbage, and no clock is needed to say so.
    pub ticket: u64,
    /// The list comes from a backup of the catalog, so its segments may rightly be long gone.
    #[serde(default)]
    pub from_backup: bool,
    /// Whether the last fold left out writes that are older than some it took in. Without the
    /// segments the root is then no state that the disk had. A fold by 0.6.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_left_out: Option<bool>,
    /// Of the hold that keeps the chunks which entries [name](crate::named), while there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<u64>,
    /// Where the journal ended when that hold was renewed. A longer copy may have names from here on,
    /// which were never acknowledged and which the hold does not keep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub renewed_to: Option<u64>,
    /// If the entry at `folded` is lost, the disk's root with the sound entries after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub past_damage: Option<Root>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub id: u64,
    pub start: u64,
    /// Each of them received every acknowledged entry of the segment.
    pub nodes: Vec<Name>,
}

impl Chain {
    /// Makes `segment` the journal's continuation from its start, if `ticket` is still current.
    /// The segment must already hold, synced, every acknowledged entry from there on.
    pub fn extend(&mut self, segment: Segment, ticket: u64) -> bool {
        if self.lists(segment.id) {
            return true;
        }
        if ticket != self.ticket {
            return false;
        }
        (self.ticket, self.from_backup, self.renewed_to) = (segment.id, false, None);
        self.past_damage = None;
        self.segments.retain(|earlier| earlier.start < segment.start);
        self.segments.push(segment);
        self.fold_to(self.folded);
        true
    }

    /// Notes that the root now includes everything before `position`.
    pub fn fold_to(&mut self, position: u64) {
        self.past_damage.take_if(|_| position != self.folded);
        self.folded = position;
        let spent = self.segments.iter().skip(1).take_while(|next| next.start <= position).count();
        self.segments.drain(..spent);
    }

    /// Drops every segment. Nothing unfolded may have been acknowledged, now or later.
    pub fn close(&mut self, new_ticket: u64) {
        self.segments.clear();
        self.past_damage = None;
        (self.ticket, self.from_backup, self.renewed_to) = (new_ticket, false, None);
    }

    /// The first position that a listed segment has.
    pub fn start(&self) -> Option<u64> {
        self.segments.first().map(|segment| segment.start)
    }

    pub fn lists(&self, id: u64) -> bool {
        self.segments.iter().any(|segment| segment.id == id)
    }

    /// The segments of this chain that its successor no longer lists, and that may be deleted. Those
    /// of a backup may be in a newer backup too, so they are left to their nodes.
    pub fn dropped_from(self, after: &Self) -> impl Iterator<Item = Segment> {
        let is_spared = self.from_backup;
        self.segments.into_iter().filter(move |segment| !is_spared && !after.lists(segment.id))
    }

    /// Whether a segment made under `ticket` is unlisted and always will be.
    pub fn disowns(&self, id: u64, ticket: u64) -> bool {
        !self.lists(id) && ticket != self.ticket
    }

    /// Each segment with the positions to read it from and, unless it is the last, to.
    pub fn unfolded(&self) -> impl Iterator<Item = (&Segment, u64, Option<u64>)> {
        self.segments.iter().enumerate().map(|(index, segment)| {
            let end = self.segments.get(index + 1).map(|next| next.start);
            (segment, segment.start.max(self.folded), end)
        })
    }
}

/// What one node had of a segment, read after fencing it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Found {
    /// The node has not restarted since the segment was made, and every entry checks out.
    Whole { end: u64 },
    /// Sound up to `end`. The node restarted, perhaps on an old disk, or the copy is damaged.
    Part { end: u64 },
    /// The node has no copy, or has left the site.
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// The copy at this index holds every acknowledged entry.
    Take(usize),
    /// More nodes must answer first.
    Wait,
    Lost,
}

/// Chooses among the copies of a segment that ends at `end`, or that may still have been growing.
/// `copies` has one place per node, `None` until it answers.
///
/// One fenced node stops the writer, since an entry is acknowledged only once all have it, and a
/// node never takes more entries for a segment after a restart. What is left to decide is whose
/// length to believe.
pub(crate) fn choose(copies: &[Option<Found>], end: Option<u64>) -> Verdict {
    let mut parts = Vec::new();
    for (index, found) in copies.iter().enumerate() {
        match (*found, end) {
            (Some(Found::Whole { .. }), None) => return Verdict::Take(index),
            (Some(Found::Whole { end: has } | Found::Part { end: has }), _) => {
                parts.push((has, index));
            }
            (Some(Found::Nothing) | None, _) => {}
        }
    }
    let all_answered = copies.iter().all(Option::is_some);
    match (parts.iter().max(), end) {
        (Some(&(has, index)), Some(end)) if has >= end => Verdict::Take(index),
        // Either of two may be the old disk, but not both. An empty disk has no say.
        (Some(&(_, index)), None) if parts.len() >= 2 || all_answered => Verdict::Take(index),
        _ if all_answered => Verdict::Lost,
        _ => Verdict::Wait,
    }
}
