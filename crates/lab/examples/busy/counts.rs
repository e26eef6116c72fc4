//! What all nodes at both sites have done so far.

use std::collections::BTreeMap;

use lab::harness::Lab;

/// Each Prometheus counter, summed over the nodes, and their `processor_seconds`.
pub struct Counts(pub BTreeMap<String, f64>);

impl Counts {
    pub async fn read(lab: &Lab) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?;
        let mut counts = BTreeMap::new();
        for node in lab.plan().nodes() {
            let page = http.get(format!("http://{}/metrics", node.metrics)).send().await?;
            for line in page.text().await?.lines().filter(|line| line.contains("_total")) {
                if let Some((name, count)) = line.strip_prefix("flockshift_").and_then(split) {
                    *counts.entry(name.to_owned()).or_default() += count;
                }
            }
            let seconds = node.pid.and_then(processor_seconds).unwrap_or(0.0);
            for name in ["processor_seconds".into(), format!("processor_seconds{{{}}}", node.name)]
            {
                *counts.entry(name).or_default() += seconds;
            }
        }
        Ok(Self(counts))
    }

    pub fn since(&self, before: &Self) -> Self {
        let rises = self.0.iter().map(|(name, count)| (name.clone(), count - before.of(name)));
        Self(rises.filter(|(_, rise)| *rise > 0.0).collect())
    }

    pub fn of(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }
}

fn split(series: &str) -> Option<(&str, f64)> {
    let (name, count) = series.rsplit_once(' ')?;
    Some((name, count.parse().ok()?))
}

fn processor_seconds(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(fields.map(|field| field.parse::<f64>().ok()).sum::<Option<f64>>()? / 100.0)
}
