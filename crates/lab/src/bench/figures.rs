//! What a benchmark reports.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Spread {
    pub count: usize,
    pub mean: f64,
    pub median: f64,
    pub p99: f64,
    pub worst: f64,
}

impl FromIterator<f64> for Spread {
    fn from_iter<T: IntoIterator<Item = f64>>(values: T) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let count = values.len();
        let at = |percent: usize| values.get(count * percent / 100).or(values.last()).copied();
        let [median, p99, worst] = [50, 99, 100].map(|percent| at(percent).unwrap_or(0.0));
        let mean = values.iter().sum::<f64>() / count.max(1) as f64;
        Self { count, mean, median, p99, worst }
    }
}

impl Spread {
    /// The reads that took a round trip or more, in round trips. A read that joins a fetch already
    /// under way takes less, and would flatter the figure.
    pub fn of_misses<'a>(reads: impl IntoIterator<Item = &'a Duration>, rtt: Duration) -> Self {
        let trips = reads.into_iter().map(|read| read.div_duration_f64(rtt));
        trips.filter(|trips| *trips >= 1.0).collect()
    }
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Figures {
    /// From the request until the disks were served at west, over the flocks or clones.
    pub time_to_launch_s: Spread,
    /// From the request to the last boot read.
    pub time_to_running_s: Spread,
    /// From stopping a moved flock at east to its last boot read at west.
    pub downtime_s: Spread,
    /// The same boots from plain local files.
    pub local_boot_s: f64,
    pub time_to_complete_s: f64,
    /// From the request to the end of each job.
    pub job_s: Spread,
    /// Boot reads that crossed the link, in round trips.
    pub boot_misses: Spread,
    /// Random reads that crossed the link between the boot and the copy's end, in round trips.
    pub later_misses: Spread,
    /// Those of them in the fifth minute after the boot, or later.
    pub late_misses: Spread,
    pub data_bytes: u64,
    /// What guests wrote at east after the requests.
    pub written_bytes: u64,
    /// Every byte in both directions, from the requests until the copies were complete.
    pub link_bytes: u64,
    pub minimum_bytes: u64,
    pub chunks_sent_again: u64,
    /// The shares of the link's rate that the moves and the other traffic used meanwhile.
    pub link_fill: f64,
    pub other_fill: f64,
    /// The bytes that west's busiest storage node had served by the last boot read, over the mean.
    pub busiest_node_ratio: f64,
    /// The largest resident size that any one process had reached when the copies were complete.
    pub node_peak_bytes: u64,
    pub host_peak_bytes: u64,
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { count, median, p99, worst, .. } = self;
        write!(f, "median {median:.2}, p99 {p99:.2}, worst {worst:.2}, of {count}")
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        let (bytes, minimum) = (megabytes(self.link_bytes), megabytes(self.minimum_bytes));
        let (node, host) = (megabytes(self.node_peak_bytes), megabytes(self.host_peak_bytes));
        let (fill, other) = (self.link_fill * 100.0, self.other_fill * 100.0);
        writeln!(f, "seconds to launch     {}", self.time_to_launch_s)?;
        writeln!(f, "seconds to running    {}", self.time_to_running_s)?;
        writeln!(f, "seconds of downtime   {}", self.downtime_s)?;
        writeln!(f, "seconds, local boot   {:.2}", self.local_boot_s)?;
        writeln!(f, "seconds to complete   {:.2}", self.time_to_complete_s)?;
        writeln!(f, "seconds for each job  {}", self.job_s)?;
        writeln!(f, "boot misses, trips    {}", self.boot_misses)?;
        writeln!(f, "later misses, trips   {}", self.later_misses)?;
        writeln!(f, "link bytes            {bytes:.1} MB, {:.3} of the minimum", bytes / minimum)?;
        writeln!(f, "chunks sent again     {}", self.chunks_sent_again)?;
        writeln!(f, "link fill             {fill:.0}%, and other traffic {other:.0}%")?;
        writeln!(f, "busiest storage node  {:.2} of the mean", self.busiest_node_ratio)?;
        write!(f, "peak memory           node {node:.0} MB, host {host:.0} MB")
    }
}
