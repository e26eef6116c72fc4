//! The tables of where a step's time went.

use std::fmt;

use serde_json::Value;

use super::{number, title};

const PHASES: [(&str, &str); 4] = [
    ("began", "Out of the queue"),
    ("served", "Served"),
    ("running", "Running"),
    ("complete", "Complete"),
];
const SHARES: [(&str, &str); 9] = [
    ("computing", "Computing"),
    ("kernel", "In the kernel"),
    ("network_interrupts", "Network interrupts"),
    ("awaiting_disk", "Awaiting the disk"),
    ("stolen", "Stolen"),
    ("idle", "Idle"),
    ("guests", "The guests' part"),
    ("busiest", "The busiest"),
    ("disk_busy", "Disk busy"),
];

/// A step's number and figures.
pub struct TimeSpent<'a>(pub usize, pub &'a Value);

impl fmt::Display for TimeSpent<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Self(nth, step) = self;
        if step["phases"].is_object() { write(out, &title(nth, step), step) } else { Ok(()) }
    }
}

fn write(out: &mut fmt::Formatter<'_>, title: &str, step: &Value) -> fmt::Result {
    let (phases, usage) = (&step["phases"], &step["until_most_ran"]);
    let [took, limit] = ["last_running_s", "limit_s"].map(|it| number(&step[it]));
    let [boots, link] = ["boots_s", "link_s"].map(|it| number(&step["limits"][it]));
    writeln!(out, "\n## {title}\n")?;
    writeln!(
        out,
        "All ran after {took:.1} s, and the limit is {limit:.2} s. The boots' requests would take \
         {boots:.2} s through bare sockets on all the hosts' cores, and the bytes that a move \
         needed or the schedules sent meanwhile {link:.2} s on a full link."
    )?;

    writeln!(out, "\n| Flocks, s | Half | 90% | The last |\n|---|--:|--:|--:|")?;
    for (phase, name) in PHASES {
        let [half, most, last] = ["half", "most", "last"].map(|it| number(&phases[phase][it]));
        writeln!(out, "| {name} | {half:.1} | {most:.1} | {last:.1} |")?;
    }

    writeln!(out, "\n| Means | VMs | Queued, s | Until served | Booting |\n|---|--:|--:|--:|--:|")?;
    for (group, name) in [("first", "The first 90%"), ("last", "The last 10%")] {
        let [vms, queued, moving, booting] =
            ["vms", "queued_s", "moving_s", "booting_s"].map(|it| number(&phases[group][it]));
        writeln!(out, "| {name} | {vms:.0} | {queued:.1} | {moving:.1} | {booting:.1} |")?;
    }
    let [typical, slow] = ["write_p50_s", "write_p99_s"].map(|it| number(&step[it]) * 1e3);
    let (host, share) = (
        phases["slowest_host"][0].as_str().unwrap_or(""),
        100.0 * number(&phases["slowest_host"][1]),
    );
    writeln!(
        out,
        "\nFor {share:.0}% of the last, the slowest host was {host}. A typical write took \
         {typical:.1} ms, and the slowest 1% {slow:.0} ms."
    )?;

    let (names, rule) = (SHARES.map(|it| it.1).join(" | "), "--:|".repeat(SHARES.len() + 2));
    writeln!(out, "\n| Until 90% ran, % | Cores | {names} | Sent, MB/s |\n|---|{rule}")?;
    for (kind, it) in usage["machines"].as_object().into_iter().flatten() {
        let [count, cores, sent] = ["count", "cores", "sent_bytes_per_s"].map(|n| number(&it[n]));
        let shares = SHARES.map(|(share, _)| format!("{:.0}", 100.0 * number(&it[share])));
        let (shares, sent) = (shares.join(" | "), sent / 1e6);
        writeln!(out, "| {kind} | {count} × {cores} | {shares} | {sent:.0} |")?;
    }
    let cores = usage["nodes_cores"].as_object().into_iter().flatten();
    let cores = Vec::from_iter(cores.map(|(kind, cores)| format!("{kind} {:.1}", number(cores))));
    writeln!(out, "\n- The nodes' cores: {}.", cores.join(", "))?;
    for (list, name) in [("longest_waits_s", "Waits, s"), ("commonest_calls", "Calls")] {
        let pairs = usage[list].as_array().into_iter().flatten();
        let pair = |it: &Value| format!("`{}` {:.0}", it[0].as_str().unwrap_or(""), number(&it[1]));
        writeln!(out, "- {name}: {}.", Vec::from_iter(pairs.map(pair)).join(", "))?;
    }
    Ok(())
}
