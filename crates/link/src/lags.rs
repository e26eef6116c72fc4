//! Tells which link nodes are slow to answer guests, though they do answer.
//!
//! A boot's misses visit every node that takes them, so one slow node would delay every boot.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use format::Name;
use rpc::Peer;

/// A miss counts for no more than this, since a few wait long for reasons that are not the node's.
pub const LAG_MAX: Duration = Duration::from_millis(150);
/// A node that is passed over gets another try after this long.
const MEMORY: Duration = Duration::from_secs(8);
const SLOW_TIMES: f64 = 1.5;
const SLOW_BY: Duration = Duration::from_millis(5);

/// What each node's recent misses took beyond their round trip, and when the last ended.
#[derive(Default)]
pub struct Lags(HashMap<Name, (Duration, Instant)>);

impl Lags {
    pub fn note(&mut self, now: Instant, node: &Name, lag: Duration) {
        let (lag, before) = (lag.min(LAG_MAX), self.of(now, node).or_else(|| self.median(now)));
        self.0.insert(node.clone(), ((before.unwrap_or(lag) * 3 + lag) / 4, now));
    }

    /// Where to start looking for a node to call: at `home`, or at the next that is not slow.
    pub fn choose(&self, now: Instant, nodes: &[Peer], home: usize) -> usize {
        let Some(median) = self.median(now) else { return home };
        let limit = median.mul_f64(SLOW_TIMES) + SLOW_BY;
        let is_fit = |at: &usize| self.of(now, &nodes[*at].name).is_none_or(|lag| lag <= limit);
        (home..nodes.len()).chain(0..home).find(is_fit).unwrap_or(home)
    }

    fn of(&self, now: Instant, node: &Name) -> Option<Duration> {
        self.0.get(node).filter(|(_, at)| now - *at < MEMORY).map(|(lag, _)| *lag)
    }

    /// The lower one of an even count.
    fn median(&self, now: Instant) -> Option<Duration> {
        let mut lags = Vec::from_iter(self.0.keys().filter_map(|node| self.of(now, node)));
        lags.sort_unstable();
        lags.get(lags.len().checked_sub(1)? / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_is_passed_over_for_a_while_and_a_slow_link_blames_none() {
        let peer = |name: &str| Peer { name: name.parse().unwrap(), address: String::new() };
        let (nodes, now) = (["a", "b", "c"].map(peer), Instant::now());
        let chosen = |ms: [u64; 3], after| {
            let mut lags = Lags::default();
            for (node, ms) in nodes.iter().zip(ms).cycle().take(12) {
                lags.note(now, &node.name, Duration::from_millis(ms));
            }
            [0, 1, 2].map(|home| lags.choose(now + after, &nodes, home))
        };
        assert_eq!(chosen([12, 18, 90], Duration::ZERO), [0, 1, 0]);
        assert_eq!(chosen([12, 18, 90], MEMORY), [0, 1, 2]);
        assert_eq!(chosen([200, 900, 4000], Duration::ZERO), [0, 1, 2]);
    }
}
