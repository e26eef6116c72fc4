//! A site's **lag**: how long a call waits at its typical storage node or host before it is answered.
//!
//! A node that is short of processors answers a ping late, whatever has used them up. The typical one counts,
//! so a node or a rack that is paused changes nothing.

use std::time::{Duration, Instant};

use catalog::{Node, Role};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Flocks;

/// No other call uses it, so a ping waits behind no data.
const LANE: u8 = 80;
/// Of each role.
const SAMPLE_NODES: usize = 7;
const SAMPLE_MACHINES: usize = 16;
/// Every kind of work has its fewest places well before this.
const PING_TIME_MAX: Duration = Duration::from_millis(500);
/// A new round's share of the lag.
const WEIGHT: f64 = 0.4;

/// Every node answers it at once, in [`catalog::reach::serve`].
#[derive(Serialize, Deserialize)]
struct Ping;

rpc::method!(Ping, "node.ping.v1" -> ());

#[derive(Default)]
pub struct Probe {
    /// The quickest ping so far, which is the network's share of any.
    floor: Option<Duration>,
    /// The first round may have had to connect.
    is_warm: bool,
    lag: Option<Duration>,
}

impl Probe {
    /// Pings a sample of the nodes, and returns the lag so far.
    pub async fn measure(&mut self, flocks: &Flocks) -> Option<Duration> {
        let members = flocks.members();
        let ping_some = async |role| {
            // Each link node has a sample of its own, which lasts, and so needs few connections.
            let mut nodes = Vec::from_iter(members.up_with_role(role));
            nodes.sort_by_cached_key(|node| {
                xxhash_rust::xxh3::xxh3_64(format!("{}/{}", flocks.me, node.name).as_bytes())
            });
            nodes.truncate(SAMPLE_NODES);
            let pings = Vec::from_iter(nodes.into_iter().map(|node| ping(flocks, node)));
            Vec::from_iter(join_all(pings).await.into_iter().flatten())
        };
        let (storage, hosts) = tokio::join!(ping_some(Role::Storage), ping_some(Role::Host));
        self.take_in([storage, hosts])
    }

    fn take_in(&mut self, mut roles: [Vec<Duration>; 2]) -> Option<Duration> {
        roles.iter_mut().for_each(|times| times.sort_unstable());
        self.floor = roles.iter().filter_map(|it| it.first().copied()).chain(self.floor).min();
        let typical = |times: &Vec<Duration>| times.get(times.len().checked_sub(1)? / 2).copied();
        if std::mem::replace(&mut self.is_warm, true)
            && let Some((slowest, floor)) = roles.iter().filter_map(typical).max().zip(self.floor)
        {
            let (new, old) = (slowest - floor, self.lag.unwrap_or(slowest - floor));
            self.lag = Some(old.mul_f64(1. - WEIGHT) + new.mul_f64(WEIGHT));
        }
        self.lag
    }

    /// Forgets the lag, which will be out of date when it is next wanted.
    pub fn rest(&mut self) {
        (self.is_warm, self.lag) = (false, None);
    }
}

/// At the fullest of a sample of the hosts' machines, since a flock runs only once its last VM does.
pub async fn boots_per_core(flocks: &Flocks) -> f64 {
    let machines = flocks.hosts.boots(flocks.me.as_str(), SAMPLE_MACHINES, PING_TIME_MAX).await;
    machines.iter().map(|it| f64::from(it.reading) / f64::from(it.cores.max(1))).fold(0., f64::max)
}

/// `None` for a node that is gone, which says nothing of the others' load.
async fn ping(flocks: &Flocks, node: &Node) -> Option<Duration> {
    let began = Instant::now();
    let answer = flocks.site.endpoint().call_on(LANE, &node.peer(), &Ping, PING_TIME_MAX).await;
    Some(began.elapsed()).filter(|took| answer.is_ok() || *took >= PING_TIME_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag in milliseconds, once these rounds have each been repeated for long.
    fn lag_after(rounds: &[[&[u64]; 2]]) -> u128 {
        let mut probe = Probe::default();
        for round in rounds.iter().flat_map(|round| [round; 30]) {
            probe.take_in(round.map(|it| it.iter().copied().map(Duration::from_millis).collect()));
        }
        (probe.lag.unwrap() + Duration::from_micros(500)).as_millis()
    }

    #[test]
    fn neither_distance_nor_a_paused_rack_is_lag() {
        assert_eq!(lag_after(&[[&[12, 12, 12], &[12]]]), 0);
        assert_eq!(lag_after(&[[&[500, 2, 500, 2, 2], &[2, 500]]]), 0);
    }

    #[test]
    fn the_busier_of_storage_nodes_and_hosts_sets_the_lag() {
        let idle = [&[2, 2, 2][..], &[2]];
        assert_eq!(lag_after(&[idle, [&[82, 62, 42], &[3]]]), 60);
        assert_eq!(lag_after(&[idle, [&[3, 3, 3], &[32]]]), 30);
        assert_eq!(lag_after(&[idle, [&[82, 62, 42], &[]], idle]), 0);
    }
}
