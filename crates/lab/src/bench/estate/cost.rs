//! What a step costs the nodes. A node that is dead at its end is left out.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::ground::{Ground, Node};
use crate::bench::gauges;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
const PROCESSOR: &str = "process_cpu_seconds";
const COUNTERS: [(&str, &str); 4] = [
    ("commits", "catalog_commit_seconds_count"),
    ("conflicts", "catalog_conflicts"),
    ("reads", "catalog_reads"),
    ("link_bytes", "link_received_bytes"),
];

/// The metrics of each node that answered.
pub struct Cost<'a>(HashMap<&'a str, (&'a Node, String)>);

impl<'a> Cost<'a> {
    pub async fn read(ground: &'a Ground) -> Self {
        let pages = ground.nodes.iter().map(async |node| {
            let page = timeout(ANSWER_TIME_MAX, gauges::page(node.metrics)).await.ok()?.ok()?;
            Some((node.name.as_str(), (node, page)))
        });
        Cost(join_all(pages).await.into_iter().flatten().collect())
    }

    pub fn since(&self, before: &Cost) -> Value {
        let mut sums = BTreeMap::from([("nodes", self.0.len() as f64)]);
        for (name, (node, page)) in &self.0 {
            // A node that has restarted counts from zero.
            let ran_on = |old: &&str| gauges::sum(old, PROCESSOR) <= gauges::sum(page, PROCESSOR);
            let old = before.0.get(name).map(|it| it.1.as_str()).filter(ran_on).unwrap_or_default();
            let role = if node.is_host { "hosts_processor_s" } else { "others_processor_s" };
            let leads = gauges::sum(page, "catalog_leading") > 0.0;
            let leader = leads.then_some(("leaders_processor_s", PROCESSOR));
            for (figure, series) in COUNTERS.into_iter().chain([(role, PROCESSOR)]).chain(leader) {
                *sums.entry(figure).or_default() +=
                    gauges::sum(page, series) - gauges::sum(old, series);
            }
        }
        json!(sums)
    }
}
