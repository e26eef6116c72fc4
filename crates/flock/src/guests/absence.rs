//! How long a command waits for hosts that are down, each from when it went.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::Members;
use format::Name;
use tokio::time::Instant;

/// Counts from the command's start for a host that was down by then.
#[derive(Default)]
pub struct Absences(BTreeMap<Name, Instant>);

impl Absences {
    /// Takes in which of these hosts are down now. One that is back starts afresh.
    pub fn look<'a>(&mut self, members: &Members, hosts: impl IntoIterator<Item = &'a Name>) {
        self.0.retain(|host, _| !members.is_running(host));
        for host in hosts.into_iter().filter(|host| !members.is_running(host)) {
            self.0.entry(host.clone()).or_insert_with(Instant::now);
        }
    }

    pub fn has_lasted(&self, host: &Name, time: Duration) -> bool {
        self.0.get(host).is_some_and(|since| since.elapsed() >= time)
    }
}
