//! Readings taken from the nodes' processes and metrics ports.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Context;
use catalog::Role;
use futures::future::try_join_all;
use tokio::time::interval;

use crate::dev::NodeStatus;
use crate::emulator::Side;
use crate::harness::Lab;

const TIMELINE_STEP: Duration = Duration::from_millis(200);

/// For each live node of a site that has a role, the sum of the series that begin with `prefix`.
pub async fn read(
    lab: &Lab,
    site: Side,
    role: Role,
    prefix: &str,
) -> anyhow::Result<Vec<(String, f64)>> {
    let nodes = live(lab, role).filter(|node| node.site == site);
    try_join_all(
        nodes.map(async |node| Ok((node.name.clone(), sum(&page(node.metrics).await?, prefix)))),
    )
    .await
}

/// A node's metrics.
pub async fn page(metrics: SocketAddr) -> anyhow::Result<String> {
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?;
    Ok(http.get(format!("http://{metrics}/metrics")).send().await?.text().await?)
}

/// Each series of a page, without the prefix that all have.
pub fn series(page: &str) -> impl Iterator<Item = (&str, f64)> {
    page.lines().filter_map(|line| {
        let (name, value) = line.strip_prefix("flockshift_")?.rsplit_once(' ')?;
        Some((name, value.parse().ok()?))
    })
}

pub fn sum(page: &str, prefix: &str) -> f64 {
    series(page).filter(|(name, _)| name.starts_with(prefix)).map(|(_, value)| value).sum()
}

/// The node on which [`read`] is largest.
pub async fn highest(lab: &Lab, site: Side, role: Role, prefix: &str) -> anyhow::Result<String> {
    let readings = read(lab, site, role, prefix).await?.into_iter();
    Ok(readings.max_by(|a, b| a.1.total_cmp(&b.1)).context("no such node is up")?.0)
}

pub async fn busiest_node_ratio(lab: &Lab) -> anyhow::Result<f64> {
    let served = read(lab, Side::West, Role::Storage, "site_served_bytes").await?;
    let bytes = served.iter().map(|(_, bytes)| *bytes);
    Ok(bytes.clone().fold(0.0, f64::max) * served.len() as f64 / bytes.sum::<f64>())
}

/// Prints what has reached west so far in each class, and the pacer's state, until dropped.
pub async fn print_timeline(lab: &Lab) -> anyhow::Result<Infallible> {
    let (began, mut ticks) = (Instant::now(), interval(TIMELINE_STEP));
    let columns = ["demand", "boot", "bulk"]
        .map(|class| (format!("link_received_bytes_total{{class=\"{class}\"}}"), 1e-6))
        .into_iter()
        .chain([("link_window_bytes".into(), 1e-6), ("link_queue_seconds".into(), 1e3)]);
    eprintln!("seconds demand_MB boot_MB bulk_MB window_MB queue_ms");
    loop {
        ticks.tick().await;
        let mut line = format!("{:7.2}", began.elapsed().as_secs_f64());
        for (prefix, scale) in columns.clone() {
            let readings = read(lab, Side::West, Role::Link, &prefix).await?;
            line += &format!("{:9.2}", readings.iter().map(|node| node.1 * scale).sum::<f64>());
        }
        eprintln!("{line}");
    }
}

pub fn peak_memory_bytes(lab: &Lab, role: Role) -> u64 {
    let peaks = live(lab, role).filter_map(|node| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid?)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        line.trim_end_matches("kB").trim().parse::<u64>().ok()
    });
    peaks.max().unwrap_or(0) << 10
}

fn live(lab: &Lab, role: Role) -> impl Iterator<Item = NodeStatus> {
    let nodes = lab.plan().nodes().into_iter();
    nodes.filter(move |node| node.pid.is_some() && node.roles.contains(&role))
}
