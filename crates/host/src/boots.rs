//! How many guests are booting on each machine. See journal/admission.md.
//!
//! A host tells a boot by its reads alone, so it needs no word from a guest or a hypervisor. The count only
//! decides when other flocks start, and a wrong one costs only time.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

use catalog::{Node, Role};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Hosts;
use crate::wire::LANE;

/// A guest that has not read this long after its disks were served is not about to.
const START_TIME: Duration = Duration::from_secs(3);
/// A boot is over once its guest has not read for this long.
const QUIET_TIME: Duration = Duration::from_secs(2);
/// Past either of these, a guest that still reads is at work. A boot of Debian has about 1,700 reads.
const BOOT_READS_MAX: u32 = 5000;
const BOOT_TIME_MAX: Duration = Duration::from_secs(120);

static CORES: LazyLock<u32> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get) as u32);

#[derive(Serialize, Deserialize)]
pub(crate) struct CountBoots;

rpc::method!(CountBoots, "host.boots.v1" -> Boots);

/// One machine's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Boots {
    pub cores: u32,
    /// Guests whose disks have just been served, and that have yet to read.
    pub starting: u32,
    pub reading: u32,
}

impl Boots {
    pub(crate) fn of<'a>(launches: impl Iterator<Item = &'a BootWatch>) -> Self {
        let (mut boots, now) = (Self { cores: *CORES, ..Self::default() }, Instant::now());
        for boot in launches.filter_map(|it| *it.0.lock()) {
            let has_read = boot.reads > 0;
            let is_on = now - boot.last < if has_read { QUIET_TIME } else { START_TIME };
            *(if has_read { &mut boots.reading } else { &mut boots.starting }) += u32::from(is_on);
        }
        boots
    }

    /// With those of another host on the same machine.
    fn beside(self, other: Self) -> Self {
        Self {
            cores: self.cores.max(other.cores),
            starting: self.starting + other.starting,
            reading: self.reading + other.reading,
        }
    }
}

/// One launch's. It is empty until the disks are served, and once the guest is at work.
#[derive(Default)]
pub(crate) struct BootWatch(Mutex<Option<Boot>>);

#[derive(Clone, Copy)]
struct Boot {
    served: Instant,
    last: Instant,
    reads: u32,
}

impl BootWatch {
    pub fn begin(&self) {
        let now = Instant::now();
        *self.0.lock() = Some(Boot { served: now, last: now, reads: 0 });
    }

    pub fn note_read(&self) {
        let boot = &mut *self.0.lock();
        *boot = boot
            .map(|it| Boot { last: Instant::now(), reads: it.reads + 1, ..it })
            .filter(|it| it.reads < BOOT_READS_MAX && it.last - it.served < BOOT_TIME_MAX);
    }
}

impl Hosts {
    /// Asks up to `machines_max` machines, which are the same each time for one `asker`. Hosts at one address
    /// share a machine. One that does not answer within `patience` is left out.
    #[rpc::boxed]
    pub async fn boots(&self, asker: &str, machines_max: usize, patience: Duration) -> Vec<Boots> {
        let members = self.site.catalog().members().borrow().clone();
        let mut machines = BTreeMap::<_, Vec<&Node>>::new();
        for host in members.up_with_role(Role::Host) {
            let machine = host.address.rsplit_once(':').map_or("", |(machine, _)| machine);
            let rank = xxhash_rust::xxh3::xxh3_64(format!("{asker}/{machine}").as_bytes());
            machines.entry(rank).or_default().push(host);
        }
        let mut answers = Vec::new();
        for hosts in machines.into_values().take(machines_max) {
            let peers = Vec::from_iter(hosts.into_iter().map(Node::peer));
            answers.push(join_all(peers.into_iter().map(move |peer| async move {
                self.site.endpoint().call_on(LANE, &peer, &CountBoots, patience).await.ok()
            })));
        }
        let answers = join_all(answers).await.into_iter();
        answers.filter_map(|hosts| hosts.into_iter().flatten().reduce(Boots::beside)).collect()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn count(watch: &BootWatch) -> (u32, u32) {
        let boots = Boots::of([watch].into_iter());
        (boots.starting, boots.reading)
    }

    #[tokio::test(start_paused = true)]
    async fn a_guest_boots_while_it_reads_even_if_it_begins_late() {
        let watch = &BootWatch::default();
        assert_eq!(count(watch), (0, 0));
        watch.begin();
        assert_eq!(count(watch), (1, 0));
        advance(START_TIME).await;
        assert_eq!(count(watch), (0, 0));
        watch.note_read();
        assert_eq!(count(watch), (0, 1));
        advance(QUIET_TIME).await;
        assert_eq!(count(watch), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_guest_that_never_stops_reading_does_not_boot_for_ever() {
        for (reads, pause) in [(BOOT_READS_MAX, Duration::ZERO), (120, BOOT_TIME_MAX / 120)] {
            let watch = &BootWatch::default();
            watch.begin();
            for _ in 0..reads {
                assert_ne!(count(watch), (0, 0));
                advance(pause).await;
                watch.note_read();
            }
            watch.note_read();
            assert_eq!(count(watch), (0, 0));
        }
    }
}
