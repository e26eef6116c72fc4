//! What a job does with the hosts, less the job's own records.

use host::{Author, Change, HostError, Hosts, Wants};

use super::*;

struct Unfenced<'a>(&'a Hosts, &'a [Assignment]);

impl Wants for Unfenced<'_> {
    type Error = HostError;

    async fn change(&self, change: Change<'_>) -> Result<Vec<Assignment>, HostError> {
        let body = |tx: Txn| async move {
            Ok(host::change_wants(&tx, host::assignments(&tx, &self.1[0].flock).await?, change))
        };
        host::testing::catalog(self.0).transact(body).await
    }
}

pub trait AsJob {
    async fn start(&self, vms: &[Assignment]) -> Result<Vec<VmStatus>, HostError>;
    async fn shut_down(&self, vms: &[Assignment], timeout: Duration) -> Result<(), HostError>;
}

fn new_job() -> Author {
    Author::of(&rand::random::<u64>().to_string())
}

impl AsJob for Hosts {
    async fn start(&self, vms: &[Assignment]) -> Result<Vec<VmStatus>, HostError> {
        let (wants, by) = (Unfenced(self, vms), new_job());
        let is_meant = |vm: &&mut Assignment| vms.iter().any(|it| it.launch == vm.launch);
        let flock = wants
            .change(&|all| all.iter_mut().filter(is_meant).for_each(|vm| vm.want_boot(by)))
            .await?;
        self.start_in_order(&wants, flock, vms).await?
    }

    async fn shut_down(&self, vms: &[Assignment], timeout: Duration) -> Result<(), HostError> {
        let wants = Unfenced(self, vms);
        let stopped = self.stop_in_order(&wants, vms, new_job(), timeout).await?;
        if stopped.is_err() {
            let flock =
                wants.change(&|all| all.iter_mut().for_each(Assignment::want_as_before)).await?;
            self.start_in_order(&wants, flock, vms).await??;
        }
        stopped
    }
}

/// The flock's assignments as they are now.
pub async fn assignments(hosts: &Hosts, vms: &[Assignment]) -> Vec<Assignment> {
    Unfenced(hosts, vms).change(&|_| {}).await.unwrap()
}

/// What a runner does that wakes late with these assignments, and can write no more.
pub async fn start_late(hosts: &Hosts, stale: &[Assignment]) -> Result<(), HostError> {
    struct Fenced;

    impl Wants for Fenced {
        type Error = HostError;

        async fn change(&self, _: Change<'_>) -> Result<Vec<Assignment>, HostError> {
            Ok(Vec::new())
        }
    }

    hosts.start_in_order(&Fenced, stale.to_vec(), stale).await?.map(drop)
}
