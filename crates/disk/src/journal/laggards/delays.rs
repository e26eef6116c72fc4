//! The delays of one kind that a site's nodes have lately caused a host.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use format::Name;
use tokio::time::Instant;

const MEMORY: Duration = Duration::from_secs(20);
/// A node's delays that end within this of the first count as one, since a stall holds up many calls.
const EPISODE: Duration = Duration::from_secs(1);
/// So one node can never make a delay usual.
const DELAYS_A_NODE: usize = 2;
/// A delay is usual once there were this many as long, or one for each ten nodes if that is more.
const DELAYS_MIN: usize = 3;
const NODES_A_DELAY: usize = 10;

#[derive(Default)]
pub(super) struct Delays(HashMap<Name, History>);

#[derive(Default)]
struct History {
    rack: String,
    episodes: VecDeque<(Instant, Duration)>,
}

impl Delays {
    pub fn note(&mut self, node: &Name, rack: String, length: Duration) {
        let history = self.0.entry(node.clone()).or_default();
        history.rack = rack;
        history.forget_old();
        match history.episodes.back_mut() {
            Some((at, longest)) if at.elapsed() < EPISODE => *longest = length.max(*longest),
            _ => history.episodes.push_back((Instant::now(), length)),
        }
    }

    /// What a journal that left `node` would meet elsewhere. Its rack is left out, since that may be what is slow.
    pub fn usual_apart_from(&mut self, node: &Name, rack: &str, node_count: usize) -> Duration {
        let mut delays = Vec::new();
        self.0.retain(|name, history| {
            history.forget_old();
            if name != node && (rack.is_empty() || history.rack != rack) {
                let first = delays.len();
                delays.extend(history.episodes.iter().map(|(_, length)| Reverse(*length)));
                delays[first..].sort_unstable();
                delays.truncate(first + DELAYS_A_NODE);
            }
            !history.episodes.is_empty()
        });
        delays.sort_unstable();
        let rank = DELAYS_MIN.max(node_count / NODES_A_DELAY);
        delays.get(rank - 1).map_or(Duration::ZERO, |delay| delay.0)
    }
}

impl History {
    fn forget_old(&mut self) {
        while self.episodes.pop_front_if(|(at, _)| at.elapsed() >= MEMORY).is_some() {}
    }
}
