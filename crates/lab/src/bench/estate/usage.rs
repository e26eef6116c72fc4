//! What the nodes, the guests and their machines did between two moments. One that is silent at the end is left out.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::{Map, Value, json};
use tokio::time::timeout;

use super::ground::{Ground, Machine, Node};
use super::guests::{Latencies, Readings};
use crate::bench::gauges;
use crate::emulator::Side;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
const PROCESSOR: &str = "process_cpu_seconds";
const COUNTERS: [(&str, &str); 4] = [
    ("commits", "catalog_commit_seconds_count"),
    ("conflicts", "catalog_conflicts"),
    ("reads", "catalog_reads"),
    ("link_bytes", "link_received_bytes"),
];
/// Seconds of waiting, summed over all that waited.
const WAITS: [&str; 4] = [
    "catalog_commit_seconds_sum",
    "disk_wait_seconds_total",
    "link_step_seconds_total",
    "link_demand_seconds_sum",
];
const SERIES_NAMED_MAX: usize = 8;

pub struct Usage<'a> {
    at: Instant,
    /// The metrics of each node that answered.
    pages: HashMap<&'a str, (&'a Node, String)>,
    /// For each of a machine's processes of guests.
    machines: Vec<(&'a Machine, Vec<Option<Readings>>)>,
}

type Sums = BTreeMap<String, f64>;

fn add(sums: &mut Sums, name: &str, value: f64) {
    *sums.entry(name.into()).or_default() += value;
}

fn raise(sums: &mut Sums, name: &str, value: f64) {
    let most = sums.entry(name.into()).or_default();
    *most = most.max(value);
}

impl<'a> Usage<'a> {
    pub async fn read(ground: &'a Ground) -> Self {
        let at = Instant::now();
        let pages = ground.nodes.iter().map(async |node| {
            let page = timeout(ANSWER_TIME_MAX, gauges::page(node.metrics)).await.ok()?.ok()?;
            Some((node.name.as_str(), (node, page)))
        });
        let machines = ground.machines.iter().map(async |machine| {
            let crews = machine.crews.iter();
            let all = crews.map(async |it| timeout(ANSWER_TIME_MAX, it.read()).await.ok()?.ok());
            (machine, join_all(all).await)
        });
        let (pages, machines) = tokio::join!(join_all(pages), join_all(machines));
        Usage { at, pages: pages.into_iter().flatten().collect(), machines }
    }

    pub fn guests_off(&self) -> impl Iterator<Item = u64> {
        let crews = self.machines.iter().flat_map(|(_, crews)| crews).flatten();
        crews.flat_map(|crew| crew.off.iter().copied())
    }

    /// Of the machines that a site's guests run on.
    pub fn hosts_cores(&self, site: Side) -> usize {
        let hosts = self.machines.iter().filter(|(it, _)| it.hosts_for.contains(&site));
        hosts.filter_map(|(_, crews)| Some(crews[0].as_ref()?.cores)).sum()
    }

    /// The bytes that have come to a site over the link.
    pub fn received_since(&self, before: &Usage, site: Side) -> f64 {
        let pages = self.pages_since(before).filter(|(node, ..)| node.site == site);
        pages.map(|(_, page, old)| growth(page, old, "link_received_bytes")).sum()
    }

    pub fn since(&self, before: &Usage) -> Map<String, Value> {
        let seconds = (self.at - before.at).as_secs_f64();
        let mut figures = self.of_nodes(before, seconds);
        figures.extend(self.of_guests(before, seconds));
        figures.insert("machines".into(), self.of_machines(before, seconds));
        figures
    }

    fn pages_since<'s>(
        &'s self,
        before: &'s Usage,
    ) -> impl Iterator<Item = (&'s Node, &'s str, &'s str)> {
        self.pages.iter().map(|(name, (node, page))| {
            // A node that has restarted counts from zero.
            let ran_on = |old: &&str| gauges::sum(old, PROCESSOR) <= gauges::sum(page, PROCESSOR);
            let old = before.pages.get(name).map(|it| it.1.as_str()).filter(ran_on);
            (*node, page.as_str(), old.unwrap_or_default())
        })
    }

    fn of_nodes(&self, before: &Usage, seconds: f64) -> Map<String, Value> {
        let mut sums = Sums::from([("nodes".into(), self.pages.len() as f64)]);
        let (mut cores, mut calls, mut waits) = (Sums::new(), Sums::new(), Sums::new());
        for (node, page, old) in self.pages_since(before) {
            let role = if node.is_host() { "hosts_processor_s" } else { "others_processor_s" };
            let leads = gauges::sum(page, "catalog_leading") > 0.0;
            let leader = leads.then_some(("leaders_processor_s", PROCESSOR));
            for (figure, series) in COUNTERS.into_iter().chain([(role, PROCESSOR)]).chain(leader) {
                add(&mut sums, figure, growth(page, old, series));
            }
            add(&mut sums, "memory_bytes", gauges::sum(page, "process_resident"));
            raise(&mut sums, "catalog_records", gauges::sum(page, "catalog_records"));
            add(&mut cores, &node.kind(), growth(page, old, PROCESSOR) / seconds);
            for (text, sign) in [(page, 1.0), (old, -1.0)] {
                for (series, value) in gauges::series(text) {
                    if let Some(method) = series.strip_prefix("rpc_answered_total") {
                        add(&mut calls, method.split('"').nth(1).unwrap_or(method), sign * value);
                    } else if WAITS.iter().any(|wait| series.starts_with(wait)) {
                        add(&mut waits, &series.replace('"', ""), sign * value);
                    }
                }
            }
        }
        sums.insert("calls".into(), calls.values().sum());
        let parts = [
            ("nodes_cores", json!(cores)),
            ("commonest_calls", largest(calls)),
            ("longest_waits_s", largest(waits)),
        ];
        let sums = sums.into_iter().map(|(name, sum)| (name, sum.into()));
        sums.chain(parts.map(|(name, part)| (name.into(), part))).collect()
    }

    /// For each machine, the readings of each process that answered both times.
    fn readings_since<'s>(
        &'s self,
        before: &'s Usage,
    ) -> impl Iterator<Item = (&'s Machine, Vec<(&'s Readings, &'s Readings)>)> {
        self.machines.iter().zip(&before.machines).map(|((machine, now), (_, old))| {
            let pairs = now.iter().zip(old).filter_map(|(now, old)| now.as_ref().zip(old.as_ref()));
            (*machine, pairs.collect())
        })
    }

    fn of_guests(&self, before: &Usage, seconds: f64) -> Map<String, Value> {
        let (mut writes, mut wakings) = (Latencies::default(), Latencies::default());
        let mut sums = Sums::new();
        for (now, old) in self.readings_since(before).flat_map(|(_, pairs)| pairs) {
            writes.add(&now.writes, &old.writes);
            wakings.add(&now.wakings, &old.wakings);
            let bytes = (now.written_bytes - old.written_bytes) as f64;
            add(&mut sums, "written_bytes", bytes);
            add(&mut sums, "written_bytes_per_s", bytes / seconds);
            add(&mut sums, "skipped_writes", (now.skipped_writes - old.skipped_writes) as f64);
            add(&mut sums, "guests_processor_s", now.processor_s - old.processor_s);
            add(&mut sums, "guests_off", now.off.len() as f64);
        }
        let times = [
            ("writes", Some(writes.count() as f64)),
            ("write_p50_s", writes.quantile(0.5)),
            ("write_p99_s", writes.quantile(0.99)),
            ("write_p999_s", writes.quantile(0.999)),
            ("slowest_write_s", writes.quantile(1.0)),
            ("guests_late_p99_s", wakings.quantile(0.99)),
        ];
        let sums = sums.into_iter().map(|(name, sum)| (name, sum.into()));
        sums.chain(times.map(|(name, time)| (name.into(), time.into()))).collect()
    }

    /// For each kind of machine, the mean of its shares of time and of its traffic.
    fn of_machines(&self, before: &Usage, seconds: f64) -> Value {
        let mut kinds = BTreeMap::<_, (Sums, Sums)>::new();
        for (machine, pairs) in self.readings_since(before) {
            let Some((now, old)) = pairs.first() else { continue };
            let (sums, others) = kinds.entry(&machine.kind).or_default();
            let spent = |name: &str| now.time[name] - old.time[name];
            let all = now.time.keys().map(|name| spent(name)).sum::<f64>().max(f64::EPSILON);
            now.time.keys().for_each(|name| add(sums, name, spent(name) / all));
            let guests = pairs.iter().map(|(now, old)| now.processor_s - old.processor_s);
            add(sums, "guests", guests.sum::<f64>() / all);
            add(sums, "disk_busy", (now.disk_busy_s - old.disk_busy_s) / seconds);
            let sent = now.sent_bytes.saturating_sub(old.sent_bytes);
            add(sums, "sent_bytes_per_s", sent as f64 / seconds);
            add(others, "count", 1.0);
            raise(others, "cores", now.cores as f64);
            raise(others, "busiest", 1.0 - (spent("idle") + spent("awaiting_disk")) / all);
        }
        let kinds = kinds.into_iter().map(|(kind, (sums, mut all))| {
            let count = all["count"];
            all.extend(sums.into_iter().map(|(name, sum)| (name, sum / count)));
            (kind.clone(), json!(all))
        });
        Map::from_iter(kinds).into()
    }
}

fn growth(page: &str, old: &str, series: &str) -> f64 {
    gauges::sum(page, series) - gauges::sum(old, series)
}

/// As pairs of a name and its sum, the largest first.
fn largest(sums: Sums) -> Value {
    let mut all = Vec::from_iter(sums.into_iter().filter(|(_, sum)| *sum > 0.0));
    all.sort_by(|a, b| b.1.total_cmp(&a.1));
    all.truncate(SERIES_NAMED_MAX);
    json!(all)
}
