//! What a step costs the nodes. A node that dies in it is left out.

use std::collections::{BTreeMap, HashMap};

use serde_json::{Value, json};

use crate::bench::gauges;
use crate::harness::{Lab, PATIENCE};
use crate::wait::until;

const COUNTERS: [(&str, &str); 3] = [
    ("commits", "catalog_commit_seconds_count"),
    ("conflicts", "catalog_conflicts"),
    ("reads", "catalog_reads"),
];

/// Each process's counters.
pub struct Cost(HashMap<(u32, &'static str), f64>);

impl Cost {
    pub async fn read(lab: &Lab) -> anyhow::Result<Cost> {
        let mut counts = HashMap::new();
        for node in lab.plan().nodes() {
            let Some(pid) = node.pid else { continue };
            let page = until("metrics", PATIENCE, async || gauges::page(&node).await).await?;
            counts.extend(COUNTERS.map(|(name, series)| ((pid, name), gauges::sum(&page, series))));
            let is_host = node.roles.contains(&catalog::Role::Host);
            let name = if is_host { "hosts_processor_s" } else { "others_processor_s" };
            counts.extend(gauges::processor_s(pid).map(|spent| ((pid, name), spent)));
        }
        Ok(Cost(counts))
    }

    pub fn since(&self, before: &Cost) -> Value {
        let mut sums = BTreeMap::<_, f64>::new();
        for (key, count) in &self.0 {
            *sums.entry(key.1).or_default() += count - before.0.get(key).unwrap_or(&0.0);
        }
        json!(sums)
    }
}
