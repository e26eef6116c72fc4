//! Whether a site has been silent for long enough to be failed over. The rules alone, with no I/O and no clock.
//!
//! All of the silence must follow the command. East may have been paused just then, and only cut off before, and then
//! it has not been away for long enough to notice. See journal/counting-silence.md.
//!
//! The operator's [`Word`] is about one [outage](crate::outage). If east comes back and asks which flocks west has
//! taken, it runs the others. So that question ends the word, even if west's own questions never get through.

use std::time::Duration;

/// Outlasts an election there, and the finding that one of its link nodes is silent.
pub const PATIENCE: Duration = Duration::from_secs(8);
pub const ASK_PAUSE: Duration = Duration::from_millis(500);
/// A longer gap between two answers of this site's catalog breaks the silence, which may be this node's own.
pub const GAP_MAX: Duration = Duration::from_secs(2);

/// By a clock that takes no steps.
pub type Time = Duration;

/// What one node has seen of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Silence {
    /// From then until `to` the site was asked, and never said that it could evacuate.
    from: Time,
    to: Time,
    /// When the latest question was sent to which it said so.
    able: Option<Time>,
    /// How often it had come back, throughout that time.
    returns: u64,
}

/// The operator's word that the site is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Word {
    /// How often the site had come back before.
    pub returns: u64,
    /// `None` once a failover has been admitted on it.
    pub given: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Down,
    Able,
    Returned,
}

impl Silence {
    pub fn new(now: Time) -> Self {
        Self { from: now, to: now, able: None, returns: 0 }
    }

    /// For an answer of this site's catalog, which keeps the count of `returns`.
    pub fn reach_own_site(&mut self, now: Time, returns: u64) {
        let is_broken = now.saturating_sub(self.to) > GAP_MAX || returns != self.returns;
        (self.from, self.to, self.returns) =
            (if is_broken { now } else { self.from }, now, returns);
    }

    pub fn hear_able(&mut self, asked: Time, now: Time) {
        *self = Self { able: self.able.max(Some(asked)), returns: self.returns, ..Self::new(now) };
    }

    pub fn is_down(&self, word: Word, now: Time) -> bool {
        self.returns == word.returns
            && self.to >= self.from.max(word.given.unwrap_or_default()) + PATIENCE
            && now <= self.to + GAP_MAX
    }

    /// For a caller that has waited since `began`. `None` if it must wait on.
    pub fn judge(&self, word: Word, began: Time, now: Time) -> Option<Finding> {
        match () {
            () if self.able >= Some(began) => Some(Finding::Able),
            () if self.returns > word.returns => Some(Finding::Returned),
            () => self.is_down(word, now).then_some(Finding::Down),
        }
    }
}

#[cfg(test)]
mod model;
