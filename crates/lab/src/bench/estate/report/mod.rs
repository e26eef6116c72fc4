//! What a run prints at its end: its size, each target beside its figure, and where the time went.

mod targets;
mod time;

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use serde_json::{Map, Value};

use self::targets::Row;
pub use self::time::TimeSpent;
use super::guests::WRITE_BYTES;
use super::options::{FLOCKS, WRITTEN_BYTES_PER_S};
use super::steps::Estate;

/// Guests that wake later than this for their writes are short of processors.
const LATE_MAX_S: f64 = 0.05;
/// A machine this busy, with this share of its time going to the guests, is held up by them.
const BUSY: f64 = 0.9;
const GUESTS_SHARE_MAX: f64 = 0.25;

#[derive(Serialize)]
pub struct Report {
    scale: String,
    targets: Vec<Row>,
    /// The steps in which the guests' own processes were a limit.
    limited_by_guests: Vec<String>,
    failed_flocks: Map<String, Value>,
    steps: Vec<Value>,
}

impl Report {
    pub fn new(estate: &Estate, steps: Vec<Value>, failed: &Map<String, Value>) -> Self {
        Self {
            scale: scale(estate),
            targets: targets::rows(&steps, estate.options.writes_per_s()),
            limited_by_guests: (1..).zip(&steps).filter_map(limited_by_guests).collect(),
            failed_flocks: failed.clone(),
            steps,
        }
    }
}

pub fn scale(estate: &Estate) -> String {
    let Estate { flocks, options, ground, .. } = estate;
    let vms: usize = flocks.iter().map(|flock| flock.guests.clone().count()).sum();
    let projects = BTreeSet::from_iter(flocks.iter().map(|flock| &flock.project)).len();
    let bytes = options.writes_per_s() * WRITE_BYTES as f64;
    let urgent = flocks.iter().filter(|it| it.is_urgent).map(|it| it.writes_per_s).sum::<f64>();
    let slowest = flocks.iter().map(|it| it.writes_per_s).fold(f64::INFINITY, f64::min);
    let boots = options.load().boot_requests;
    let hosts = ground.nodes.iter().filter(|node| node.is_host()).count();
    format!(
        "{} flocks ({:.1}% of the targets') with {vms} VMs, in {projects} projects. They are asked \
         to write {:.1} MB/s ({:.1}%), the urgent ones {:.0}% of that, and the quietest flock \
         {slowest:.2} times a second. Boots are {}. The link has {:.0} Mbit/s. The two sites have \
         {hosts} hosts and {} other nodes, on {} machine(s). A minute lasts {:?}.",
        flocks.len(),
        100.0 * flocks.len() as f64 / FLOCKS,
        bytes / 1e6,
        100.0 * bytes / WRITTEN_BYTES_PER_S,
        100.0 * urgent / options.writes_per_s(),
        boots.map_or("whole".into(), |count| format!("CUT SHORT after {count} requests")),
        options.link_bits_per_s() / 1e6,
        ground.nodes.len() - hosts,
        ground.machines.len(),
        options.minute,
    )
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(0.0)
}

/// As in `3. wait`.
fn title(nth: usize, step: &Value) -> String {
    format!("{nth}. {}", step["step"].as_str().unwrap_or_default())
}

fn limited_by_guests((nth, step): (usize, &Value)) -> Option<String> {
    let late_s = number(&step["guests_late_p99_s"]);
    let machines = step.get("until_most_ran").unwrap_or(step)["machines"].as_object()?.values();
    let busy = machines.filter(|it| number(&it["busiest"]) > BUSY);
    let share = busy.map(|it| number(&it["guests"])).fold(0.0, f64::max);
    let causes = [
        (late_s > LATE_MAX_S).then(|| format!("1% of the guests' writes began {late_s:.2} s late")),
        (share > GUESTS_SHARE_MAX)
            .then(|| format!("the guests took {:.0}% of machines that were full", share * 100.0)),
    ];
    let causes = Vec::from_iter(causes.into_iter().flatten());
    (!causes.is_empty()).then(|| format!("{}: {}", title(nth, step), causes.join(", and ")))
}

/// Leaves out the scale and the steps, which are printed as they become known.
impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n## The targets\n\n| | Measured | Target | |\n|---|--:|--:|---|")?;
        self.targets.iter().try_for_each(|row| writeln!(out, "{row}"))?;
        if self.limited_by_guests.is_empty() {
            writeln!(out, "\nThe load generator kept up in every step.")?;
        } else {
            writeln!(
                out,
                "\nThe load generator was short of processors, and so a limit itself:\n"
            )?;
            self.limited_by_guests.iter().try_for_each(|step| writeln!(out, "- {step}"))?;
        }
        if !self.failed_flocks.is_empty() {
            writeln!(out, "\nThese flocks FAILED, and later figures leave them out:\n")?;
            self.failed_flocks.iter().try_for_each(|(it, why)| writeln!(out, "- {it}: {why}"))?;
        }
        Ok(())
    }
}
