//! Divides the link among the link nodes that have work for it. Times are seconds on any steady clock.
//!
//! Each node judges the whole link's rate by its own queue, and sends at its **part** of that. So
//! one that runs out of work, or has a boot set to bring, changes the others' rates at once, without
//! their having to find out by probing. The cap is divided in the same parts.

use std::collections::HashMap;

use format::Name;
use serde::{Deserialize, Serialize};

use super::rate::{Estimate, PEAK_HALF_LIFE_S};

pub const REPORT_EVERY_S: f64 = 0.03;
/// A node that has not reported for this long is paused or gone.
const REPORT_LIFE_S: f64 = 0.5;
/// After a longer pause the link may have changed.
const PAUSE_S_MAX: f64 = 1.0;
/// The queue is let drain this often, by all nodes together, or the least delay would come to include it.
const DRAIN_EVERY_S: f64 = 10.0;
/// What the site carries is averaged over this long.
pub const CARRIED_MEMORY_S: f64 = 0.15;
/// Guests' reads are taken out before the rest is divided, up to this share of the link.
const GUESTS_SHARE_MAX: f64 = 0.9;

/// What a node has for the link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Need {
    Nothing,
    Some,
    /// More of a boot set than its part carries.
    Urgent,
}

impl Need {
    fn weight(self) -> f64 {
        match self {
            Need::Nothing => 0.0,
            Need::Some => 1.0,
            Need::Urgent => 16.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    pub need: Need,
    /// `None` from a node that has been idle.
    pub estimate: Option<Estimate>,
    /// Since its last report.
    pub carried_bytes: u64,
    /// The bytes a second that its guests' reads have lately taken. They wait for no turn.
    pub demand: f64,
}

impl Report {
    pub fn has_work(&self) -> bool {
        self.need != Need::Nothing
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lease {
    /// From 0 to 1.
    pub part: f64,
    /// The mean of the busy nodes' estimates.
    pub estimate: Estimate,
    /// See [`Parts::peak`].
    pub peak: f64,
    /// The sum of the busy nodes' [`Report::demand`].
    pub demand: f64,
    pub drain_in_s: f64,
}

/// Kept by the site's first link node that is up. Its successor learns it again in a second.
#[derive(Default)]
pub struct Parts {
    busy: HashMap<Name, (f64, Report)>,
    estimate: Estimate,
    reported_at: f64,
    drain_at: f64,
    carried: f64,
    peak: f64,
}

impl Parts {
    /// The most bytes a second that the link has carried of late. Zero before the first transfer.
    pub fn peak(&self) -> f64 {
        self.peak
    }

    /// `nodes` is how many link nodes the site has.
    pub fn report(&mut self, now: f64, node: Name, nodes: usize, report: Report) -> Lease {
        let since_s = now - std::mem::replace(&mut self.reported_at, now);
        if since_s > PAUSE_S_MAX {
            self.estimate = self.estimate.after_pause(self.peak);
        }
        if since_s > PAUSE_S_MAX || now >= self.drain_at {
            self.drain_at = now + DRAIN_EVERY_S;
        }
        self.carried = self.carried * (-since_s / CARRIED_MEMORY_S).exp()
            + report.carried_bytes as f64 / CARRIED_MEMORY_S;
        let aged = 0.5f64.powf(since_s.min(REPORT_LIFE_S) / PEAK_HALF_LIFE_S);
        self.peak = self.carried.max(self.peak * aged);

        self.busy.insert(node, (now, report));
        self.busy.retain(|_, (at, _)| now - *at < REPORT_LIFE_S);
        let estimates =
            Vec::from_iter(self.busy.values().filter_map(|(_, report)| report.estimate));
        self.estimate = Estimate::mean(&estimates).unwrap_or(self.estimate);
        self.busy.retain(|_, (_, report)| report.need != Need::Nothing);
        let weights: f64 = self.busy.values().map(|(_, report)| report.need.weight()).sum();
        // The others may be about to begin too, and credit that is out cannot be taken back.
        let is_first = report.estimate.is_none() && self.estimate.starting;
        let rest = report.need.weight() / weights.max(if is_first { nodes as f64 } else { 1.0 });
        let demand: f64 = self.busy.values().map(|(_, report)| report.demand).sum();
        let whole = self.estimate.share.max(demand / GUESTS_SHARE_MAX);
        Lease {
            part: if report.has_work() {
                (report.demand + rest * (whole - demand)) / whole
            } else {
                0.0
            },
            estimate: self.estimate,
            peak: self.peak,
            demand,
            drain_in_s: self.drain_at - now,
        }
    }
}
