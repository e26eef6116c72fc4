//! Which nodes are up, as one leader sees it. No I/O.
//!
//! Silence is counted in the leader's own ticks, so a leader that was paused blames nobody. A node
//! is neither up nor down until there is evidence, so a new leader changes nobody's mind.

use std::collections::BTreeMap;
use std::time::Duration;

use format::Name;

use crate::protocol::{Ballot, HEARTBEAT_PERIOD, Presence, PresenceDelta};

pub const TICK: Duration = Duration::from_millis(250);
const SILENT_TICKS_MAX: u32 = (4 * HEARTBEAT_PERIOD.as_millis() / TICK.as_millis()) as u32;
/// Live nodes greet a new leader at once, so one that has not by now is worth a knock.
const PROBE_AT_TICK: u32 = 2;

#[derive(Default)]
pub struct Attendance {
    pub ballot: Ballot,
    changes: u64,
    nodes: BTreeMap<Name, Seat>,
}

#[derive(Default)]
struct Seat {
    up: Option<bool>,
    changed: u64,
    connection: Option<u64>,
    silent_ticks: u32,
}

impl Seat {
    fn set(&mut self, up: bool, changes: &mut u64) {
        if self.up.replace(up) != Some(up) {
            *changes += 1;
            self.changed = *changes;
        }
    }
}

impl Attendance {
    pub fn new(ballot: Ballot) -> Self {
        Self { ballot, ..Self::default() }
    }

    pub fn cursor(&self) -> Presence {
        Presence { ballot: self.ballot, after: self.changes }
    }

    /// Returns true for a connection's first beat, after which its closing should be reported.
    pub fn beat(&mut self, name: Name, connection: u64) -> bool {
        let seat = self.nodes.entry(name).or_default();
        seat.silent_ticks = 0;
        seat.set(true, &mut self.changes);
        seat.connection.replace(connection) != Some(connection)
    }

    /// The node's connection closed, or with `None`, it refused a probe. Stale news is ignored.
    pub fn lost(&mut self, name: &Name, connection: Option<u64>) {
        if let Some(seat) = self.nodes.get_mut(name).filter(|seat| seat.connection == connection) {
            seat.connection = None;
            seat.set(false, &mut self.changes);
        }
    }

    /// Starts counting the silence of a node that has a record.
    pub fn expect(&mut self, name: &Name) {
        self.nodes.entry(name.clone()).or_default();
    }

    /// Returns the nodes to probe.
    pub fn tick(&mut self) -> Vec<Name> {
        let mut probes = Vec::new();
        for (name, seat) in &mut self.nodes {
            seat.silent_ticks = seat.silent_ticks.saturating_add(1);
            if seat.silent_ticks > SILENT_TICKS_MAX {
                if seat.up != Some(false) {
                    tracing::info!(%name, "a node has stopped sending heartbeats");
                }
                seat.set(false, &mut self.changes);
            } else if seat.up.is_none() && seat.silent_ticks == PROBE_AT_TICK {
                probes.push(name.clone());
            }
        }
        probes
    }

    pub fn is_up(&self, name: &Name) -> bool {
        self.nodes.get(name).is_some_and(|seat| seat.up == Some(true))
    }

    pub fn up(&self) -> usize {
        self.nodes.values().filter(|seat| seat.up == Some(true)).count()
    }

    pub fn silence(&self, name: &Name) -> Duration {
        self.nodes.get(name).map_or(Duration::ZERO, |seat| TICK * seat.silent_ticks)
    }

    pub fn since(&self, cursor: Presence) -> PresenceDelta {
        let after = if cursor.ballot == self.ballot { cursor.after } else { 0 };
        let changed = self.nodes.iter().filter(|(_, seat)| seat.changed > after);
        let changes = changed.filter_map(|(name, seat)| Some((name.clone(), seat.up?))).collect();
        PresenceDelta { next: self.cursor(), changes }
    }
}
