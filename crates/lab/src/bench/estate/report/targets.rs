//! Each target, beside the worst figure of the steps that bear on it.

use std::fmt;

use serde::Serialize;
use serde_json::Value;

use super::number;

#[derive(Serialize)]
pub struct Row {
    what: &'static str,
    /// `None` if no step measured it.
    measured: Option<f64>,
    at_most: f64,
}

pub fn rows(steps: &[Value], writes_per_s: f64) -> Vec<Row> {
    let named = |names: &[&str]| {
        Vec::from_iter(steps.iter().filter(|it| names.iter().any(|name| it["step"] == *name)))
    };
    let failovers_after = |names: &[&str], is_meant: bool| {
        let follows = |pair: &&[Value]| names.iter().any(|it| pair[0]["step"] == *it) == is_meant;
        let next = steps.windows(2).filter(follows).map(|pair| &pair[1]);
        Vec::from_iter(next.filter(|it| it["step"] == "failover"))
    };
    let (after_cut, outrun) = (failovers_after(&["cut"], true), failovers_after(&["outrun"], true));
    let plain = failovers_after(&["cut", "outrun"], false);
    let (failovers, moves) = (named(&["failover"]), named(&["evacuate", "failback"]));
    let faults = named(&["kill", "pause"]);
    let (steady, bare): (Vec<_>, Vec<_>) =
        named(&["wait"]).into_iter().partition(|it| it["protected"] == true);

    let worst_by = |steps: &[&Value], figure: &dyn Fn(&Value) -> Option<f64>| {
        steps.iter().filter_map(|step| figure(step)).reduce(f64::max)
    };
    let worst = |steps: &[&Value], figure: &str| worst_by(steps, &|step| step[figure].as_f64());
    let skipped = worst_by(&steady, &|step| {
        Some(100.0 * number(&step["skipped_writes"]) / writes_per_s / step["seconds"].as_f64()?)
    });
    let cost = worst_by(&steady, &|step| {
        let seconds = number(&step["hosts_processor_s"]) + number(&step["others_processor_s"]);
        step["written_bytes"].as_f64().filter(|it| *it > 0.0).map(|bytes| seconds * 1e9 / bytes)
    });
    let least_p99 = bare.iter().filter_map(|it| it["write_p99_s"].as_f64()).reduce(f64::min);
    let slowing =
        worst(&steady, "write_p99_s").zip(least_p99).map(|(with, without)| with / without);

    let rows = [
        ("Writes that protected guests had to skip, %", skipped, 0.0),
        (
            "Work lost, read from the disks: the urgent tenth, s",
            worst(&plain, "urgent_work_lost_s"),
            10.0,
        ),
        ("All flocks", worst(&plain, "work_lost_s"), 30.0),
        (
            "Two minutes after a minute's cut: the tenth",
            worst(&after_cut, "urgent_work_lost_s"),
            10.0,
        ),
        ("All flocks", worst(&after_cut, "work_lost_s"), 30.0),
        (
            "History: minutes without a snapshot",
            worst(&named(&["history"]), "minutes_missing"),
            0.0,
        ),
        ("Failover: until the tenth runs, s", worst(&failovers, "urgent_running_s"), 30.0),
        ("Until all run", worst(&failovers, "last_running_s"), 120.0),
        ("Rehearsal: flocks that do not boot", worst(&named(&["rehearse"]), "not_booted"), 0.0),
        ("Evacuation, until complete, s", worst(&named(&["evacuate"]), "seconds"), 300.0),
        ("Failback", worst(&named(&["failback"]), "seconds"), 300.0),
        (
            "A flock's downtime beyond its first launch's, s",
            worst(&moves, "worst_added_downtime_s"),
            10.0,
        ),
        ("Work lost if a site dies meanwhile, s", None, 30.0),
        (
            "A dead host: until its VMs run elsewhere, s",
            worst(&named(&["host"]), "last_running_s"),
            45.0,
        ),
        (
            "Another node's death or pause: the slowest write, s",
            worst(&faults, "slowest_write_s"),
            1.0,
        ),
        ("99.9% of that minute's", worst(&faults, "write_p999_s"), 0.25),
        (
            "A lost rack: until its VMs run elsewhere, s",
            worst(&named(&["rack"]), "last_running_s"),
            75.0,
        ),
        ("Processor seconds for each GB written", cost, 150.0),
        ("Writes' p99 with protection, over that without", slowing, 2.0),
        (
            "Work lost beside a flock that outruns the link: the tenth, s",
            worst(&outrun, "urgent_work_lost_s"),
            10.0,
        ),
        ("All others", worst(&outrun, "work_lost_s"), 30.0),
        (
            "Flocks that `status` is wrong to name so, or not to",
            worst(&named(&["outrun"]), "misnamed"),
            0.0,
        ),
        ("An unprotected flock of 3 TB: until it runs, s", None, 10.0),
    ];
    rows.map(|(what, measured, at_most)| Row { what, measured, at_most }).into()
}

impl fmt::Display for Row {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Row { what, measured, at_most } = self;
        let Some(measured) = measured else {
            return write!(out, "| {what} | | {at_most} | not run |");
        };
        let verdict = if measured <= at_most { "met" } else { "MISSED" };
        let digits = if *measured < 10.0 { 2 } else { 1 };
        write!(out, "| {what} | {measured:.digits$} | {at_most} | {verdict} |")
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_row_has_the_worst_of_its_own_steps() {
        let failover = |lost: u8| json!({ "step": "failover", "urgent_work_lost_s": lost });
        let steps = [failover(4), failover(7), failover(5), json!({ "step": "cut" }), failover(12)];
        let rows = Vec::from_iter(rows(&steps, 1.0).iter().map(Row::to_string));
        assert!(rows[1].ends_with("| 7.00 | 10 | met |"), "{}", rows[1]);
        assert!(rows[2].ends_with("| | 30 | not run |"), "{}", rows[2]);
        assert!(rows[3].ends_with("| 12.0 | 10 | MISSED |"), "{}", rows[3]);
    }
}
