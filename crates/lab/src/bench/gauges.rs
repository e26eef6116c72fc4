//! Readings taken from the nodes' processes and metrics ports.

use anyhow::Context;
use catalog::Role;
use futures::future::try_join_all;

use crate::dev::NodeStatus;
use crate::emulator::Side;
use crate::harness::Lab;

/// For each live node of a site that has a role, the sum of the series that begin with `prefix`.
pub async fn read(
    lab: &Lab,
    site: Side,
    role: Role,
    prefix: &str,
) -> anyhow::Result<Vec<(String, f64)>> {
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?;
    let prefix = format!("flockshift_{prefix}");
    let readings = live(lab, role).filter(|node| node.site == site).map(async |node| {
        let text =
            http.get(format!("http://{}/metrics", node.metrics)).send().await?.text().await?;
        let series = text.lines().filter(|line| line.starts_with(&prefix));
        let sum = series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum();
        Ok((node.name, sum))
    });
    try_join_all(readings).await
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
