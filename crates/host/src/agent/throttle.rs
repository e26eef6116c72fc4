//! Holds each disk to its project's [`DiskLimit`]. A request over the limit waits, and never fails.

mod churn;

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use catalog::Mirror;
use format::Name;
use parking_lot::Mutex;
use site::Site;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::churn::Churn;
use crate::DiskLimit;
use crate::boots::BootWatch;
use crate::brake::Brake;

/// How much unused allowance a disk saves up.
const BURST: Duration = Duration::from_millis(100);

/// The times up to which a disk's allowances of operations and of bytes are spent. Its queue is fair.
type Paid = tokio::sync::Mutex<[Instant; 2]>;
type Limits = Arc<BTreeMap<String, DiskLimit>>;

/// The limits of all projects, which are none until the catalog has answered.
#[derive(Default)]
pub struct Limiter(watch::Sender<Limits>, Arc<Churn>);

impl Limiter {
    pub async fn follow(&self, site: &Site, me: &Name) {
        self.1.connect(site, me).await;
        let mut mirror: Mirror<DiskLimit> = site.catalog().mirror("").await;
        mirror.mark_changed();
        while mirror.changed().await.is_ok() {
            self.0.send_replace(mirror.borrow_and_update().clone());
        }
    }

    /// For one launch of a VM of `flock`, which is written `project/name`.
    pub fn for_vm(&self, flock: &str, ended: CancellationToken) -> Arc<Throttles> {
        Arc::new(Throttles {
            project: flock.split('/').next().unwrap_or_default().into(),
            limits: self.0.subscribe(),
            churn: self.1.clone(),
            ended,
            disks: Mutex::default(),
            brake: Brake::default(),
            boot: BootWatch::default(),
            recall: watch::Sender::new(false),
        })
    }
}

/// One VM's.
pub struct Throttles {
    project: String,
    limits: watch::Receiver<Limits>,
    churn: Arc<Churn>,
    /// Lifts the limit. QEMU cannot pause a guest until its requests are answered, and a hand-over
    /// waits for that.
    ended: CancellationToken,
    disks: Mutex<HashMap<Name, Arc<Paid>>>,
    pub(super) brake: Brake,
    pub(super) boot: BootWatch,
    /// While set, the guest's requests fail where they would wait, and QEMU repeats them later.
    pub(super) recall: watch::Sender<bool>,
}

impl Throttles {
    pub fn of(self: &Arc<Self>, disk: &Name) -> Throttle {
        Throttle { vm: self.clone(), disk: disk.clone() }
    }

    fn paid(&self, disk: &Name) -> Arc<Paid> {
        let unused = || Arc::new(Paid::new([Instant::now(); 2]));
        self.disks.lock().entry(disk.clone()).or_insert_with(unused).clone()
    }

    fn limit(&self) -> Option<DiskLimit> {
        let limit = self.limits.borrow().get(&self.project).copied();
        limit.filter(|_| !self.ended.is_cancelled())
    }
}

/// One disk's. All its connections draw on one allowance.
pub struct Throttle {
    vm: Arc<Throttles>,
    disk: Name,
}

impl Throttle {
    pub fn brake(&self) -> &Brake {
        &self.vm.brake
    }

    pub fn boot(&self) -> &BootWatch {
        &self.vm.boot
    }

    /// Waits while the project is filling the site.
    pub async fn admit_churn(&self, bytes: u64) {
        self.vm.ended.run_until_cancelled(self.vm.churn.admit(&self.vm.project, bytes)).await;
    }

    /// `None` if `work` has to wait while the guest's requests are recalled.
    pub async fn unless_recalled<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            true = async { self.vm.recall.subscribe().wait_for(|it| *it).await.is_ok() } => None,
        }
    }

    /// Waits until the disk has earned one request of this size. There is no debt, so a client gains
    /// nothing by hanging up, and a raised limit applies to those that wait.
    pub async fn admit(&self, bytes: u64) {
        if self.vm.limit().is_none() {
            return;
        }
        let mut paid = self.vm.paid(&self.disk).lock_owned().await;
        let mut limits = self.vm.limits.clone();
        let now = Instant::now();
        let from = paid.map(|paid| paid.max(now.checked_sub(BURST).unwrap_or(now)));
        limits.mark_unchanged();
        while let Some(limit) = self.vm.limit() {
            let due =
                [from[0] + time_for(1, limit.iops), from[1] + time_for(bytes, limit.bytes_per_s)];
            let latest = due[0].max(due[1]);
            if latest > Instant::now() {
                tokio::select! {
                    () = sleep_until(latest) => {}
                    Ok(()) = limits.changed() => continue,
                    () = self.vm.ended.cancelled() => {},
                }
            }
            *paid = due;
            return;
        }
    }
}

fn time_for(amount: u64, per_s: Option<NonZeroU64>) -> Duration {
    per_s.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(amount as f64 / rate.get() as f64))
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    fn set(limiter: &Limiter, iops: u64, bytes_per_s: u64) {
        let limit =
            DiskLimit { iops: iops.try_into().ok(), bytes_per_s: bytes_per_s.try_into().ok() };
        limiter.0.send_replace(Arc::new([("acme".into(), limit)].into()));
    }

    /// In tenths of a second, with each request on a connection of its own.
    async fn time_of(vm: &Arc<Throttles>, disk: &str, requests: usize, bytes: u64) -> u128 {
        let (began, disk) = (Instant::now(), &Name::new(disk).unwrap());
        join_all((0..requests).map(|_| async move { vm.of(disk).admit(bytes).await })).await;
        began.elapsed().as_millis() / 100
    }

    #[tokio::test(start_paused = true)]
    async fn the_tighter_limit_holds_for_each_disk_of_its_project_alone() {
        let limiter = Limiter::default();
        let [acme, other] = ["acme/shop", "acme2/shop"]
            .map(|flock| limiter.for_vm(flock, CancellationToken::new()));
        set(&limiter, 5000, 100_000_000);
        let times = tokio::join!(
            time_of(&acme, "small", 10_000, 4096),
            time_of(&acme, "large", 10, 30_000_000),
            time_of(&other, "large", 10_000, 30_000_000),
        );
        assert_eq!(times, (20, 30, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_wait_go_once_the_limit_is_raised_or_the_launch_ends() {
        let limiter = Limiter::default();
        let vm = limiter.for_vm("acme/shop", CancellationToken::new());
        let changes: [&dyn Fn(); 2] = [&|| set(&limiter, 0, 0), &|| vm.ended.cancel()];
        for change in changes {
            set(&limiter, 0, 1);
            let later = async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                change();
            };
            assert_eq!(tokio::join!(time_of(&vm, "root", 100, 4096), later).0, 10);
        }
    }
}
