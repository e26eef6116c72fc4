//! Whether a site may have been failed over unawares. The rules alone, with no I/O and no date.
//!
//! East loses power, and west fails it over. East then starts again before its link does. Its records still say that
//! its flocks live there, so only the gap in its [`Pulse`] tells it to ask west before it attaches their disks.
//!
//! Only a link node that has run throughout can vouch that a gap was short. So a restart of them all is an outage,
//! however brief: an operator may have given the word meanwhile, and a cut link then looks like the same silence.

use std::collections::BTreeSet;
use std::time::Duration;

use format::Name;
use serde::{Deserialize, Serialize};

pub const BEAT_PERIOD: Duration = Duration::from_secs(2);
/// A failover takes 8 s of silence for a death. This leaves room for its last questions, which are still unanswered.
pub const GAP_MAX: Duration = Duration::from_secs(7);

pub type Partners = BTreeSet<Name>;

/// A paired site's link nodes write it every [`BEAT_PERIOD`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    #[serde(default)]
    pub beats: u64,
    /// How many gaps there have been.
    pub outages: u64,
    /// The sites that have yet to say, since the last, which flocks they have taken.
    pub unheard: Partners,
}

impl catalog::Record for Pulse {
    const TABLE: &str = "site_pulse";
}

impl Pulse {
    pub const KEY: &str = "site";

    /// For a node that knows the site to have been working so long ago, by a running link node's monotonic clock.
    pub fn beat(&mut self, seen_working: Option<Duration>, partners: &Partners) {
        if seen_working.is_none_or(|ago| ago >= GAP_MAX) {
            (self.outages, self.unheard) = (self.outages + 1, partners.clone());
        }
        self.unheard.retain(|site| partners.contains(site));
        self.beats += 1;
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
        let west = Name::new("west").unwrap();
        let partners = &BTreeSet::from([west.clone()]);
        let after = |seen_s: Option<u64>| {
            let mut pulse = Pulse::default();
            pulse.beat(seen_s.map(Duration::from_secs), partners);
            pulse
        };
        for (seen_s, is_gap) in [(None, true), (Some(2), false), (Some(6), false), (Some(7), true)]
        {
            assert_eq!(after(seen_s).unheard == *partners, is_gap, "{seen_s:?}");
        }
        let mut pulse = after(None);
        pulse.beat(None, partners);
        pulse.hear(&west, 1);
        assert_eq!(pulse.unheard, *partners);
        pulse.hear(&west, 2);
        assert!(pulse.unheard.is_empty());
    }

    #[test]
    fn the_dated_pulse_of_an_earlier_release_keeps_its_unheard_partners() {
        let stored = r#"{"at":"2027-01-10T12:00:00Z","outages":3,"unheard":["west"]}"#;
        let pulse: Pulse = serde_json::from_str(stored).unwrap();
        assert_eq!((pulse.outages, pulse.unheard.len()), (3, 1));
    }
}
