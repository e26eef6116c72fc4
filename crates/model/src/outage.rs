//! Whether a site has been down for long enough to have been failed over. The rules alone, with no I/O.
//!
//! East loses power, and west fails it over. East then starts again before its link does. Its records still say that
//! its flocks live there, so only the gap in its [`Pulse`] tells it to ask west before it attaches their disks.

use std::collections::BTreeSet;
use std::time::Duration;

use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

pub const BEAT_PERIOD: Duration = Duration::from_secs(2);
/// A failover takes 8 s of silence for a death. This leaves room for its last questions, which are still unanswered.
pub const GAP_MAX: Duration = Duration::from_secs(7);

/// A paired site's link nodes write it every [`BEAT_PERIOD`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    /// By the writer's clock.
    pub at: Timestamp,
    /// How many gaps there have been.
    pub outages: u64,
    /// The partners that have yet to say, since the last, which flocks they have taken.
    pub unheard: BTreeSet<Name>,
}

impl catalog::Record for Pulse {
    const TABLE: &str = "site_pulse";
}

impl Pulse {
    pub const KEY: &str = "site";

    /// A clock that is wrong either way only makes the site ask.
    pub fn is_recent(&self, now: Timestamp) -> bool {
        now.duration_since(self.at).unsigned_abs() < GAP_MAX
    }

    /// For a node that last saw the site working so long ago, by a clock that takes no steps. Only one that cannot
    /// vouch for the site in that way goes by the date.
    pub fn beat(
        &mut self,
        now: Timestamp,
        seen_working: Option<Duration>,
        partners: &BTreeSet<Name>,
    ) {
        if seen_working.is_none_or(|ago| ago >= GAP_MAX) && !self.is_recent(now) {
            (self.outages, self.unheard) = (self.outages + 1, partners.clone());
        }
        self.unheard.retain(|site| partners.contains(site));
        self.at = now;
    }

    /// For the answer to a question that was asked after so many `outages`.
    pub fn hear(&mut self, site: &Name, outages: u64) {
        if outages == self.outages {
            self.unheard.remove(site);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_counts_unless_this_node_has_seen_the_site_working_and_a_late_answer_ends_no_later_one()
    {
        let (west, at) = (Name::new("west").unwrap(), |s| Timestamp::from_second(s).unwrap());
        let partners = &BTreeSet::from([west.clone()]);
        let after = |now, seen_s: Option<u64>| {
            let mut pulse = Pulse { at: at(100), ..Pulse::default() };
            pulse.beat(at(now), seen_s.map(Duration::from_secs), partners);
            pulse
        };
        for (now, seen_s, is_gap) in [
            (106, None, false),
            (107, None, true),
            (50, None, true),
            (108, Some(8), true),
            (500, Some(2), false),
            (101, Some(60), false),
        ] {
            assert_eq!(after(now, seen_s).unheard == *partners, is_gap, "{now}, {seen_s:?}");
        }
        let mut pulse = after(200, None);
        pulse.beat(at(300), None, partners);
        pulse.hear(&west, 1);
        assert_eq!(pulse.unheard, *partners);
        pulse.hear(&west, 2);
        assert!(pulse.unheard.is_empty());
    }
}
