//! Driving the hosts of a live move. Every call names a job's transits, and is safe to repeat.

use std::collections::BTreeMap;
use std::time::Duration;

use format::Name;
use futures::future::try_join_all;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::client::by_host;
use crate::wire::PATIENCE;
use crate::{Hardware, HostError, Hosts, Transit};

/// What a guest's memory has cost so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub bytes: u64,
    /// Those that were not zeros, counted each time that they were read.
    pub pages: u64,
    /// The latest round folded enough of a disk's writes for their amount to set its time.
    pub has_folded_much: bool,
}

/// Where a move's memory goes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    /// `None` within the site.
    pub site: Option<Name>,
    /// By VM.
    pub hosts: BTreeMap<Name, Name>,
}

/// A step, for some of one host's transits.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tend<S> {
    pub job: String,
    pub vms: Vec<Name>,
    pub step: S,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Depart;

impl Method for Tend<Depart> {
    const NAME: &str = "host.move.depart.v1";
    type Reply = Result<Vec<Hardware>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Visit;

impl Method for Tend<Visit> {
    const NAME: &str = "host.move.visit.v1";
    type Reply = Result<Vec<()>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lateness;

impl Method for Tend<Lateness> {
    const NAME: &str = "host.move.lateness.v1";
    type Reply = Result<Vec<Option<Duration>>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BootDisk;

impl Method for Tend<BootDisk> {
    const NAME: &str = "host.move.boot_disk.v1";
    type Reply = Result<Vec<Option<usize>>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Prepare;

impl Method for Tend<Prepare> {
    const NAME: &str = "host.move.prepare.v1";
    type Reply = Result<Vec<()>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    pub route: Route,
    /// The host that notes which pages have been sent.
    pub keeper: Name,
    pub is_slowed: bool,
}

impl Method for Tend<Round> {
    const NAME: &str = "host.move.round.v1";
    type Reply = Result<Vec<Sent>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Finish;

impl Method for Tend<Finish> {
    const NAME: &str = "host.move.finish.v1";
    type Reply = Result<Vec<Sent>, HostError>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Confirm;

impl Method for Tend<Confirm> {
    const NAME: &str = "host.move.confirm.v1";
    type Reply = Result<Vec<()>, HostError>;
}

impl Hosts {
    /// At the source: has QEMU get ready to send each guest, and fails unless all run. From now on,
    /// the end of its launch pauses a guest in place of killing it.
    #[rpc::boxed]
    pub async fn depart(
        &self,
        transits: &[Transit],
    ) -> Result<BTreeMap<Name, Hardware>, HostError> {
        self.tend(transits, Depart).await
    }

    /// At the source: asks the catalog and QEMU about every guest, as a pause does, and changes nothing.
    #[rpc::boxed]
    pub async fn visit(&self, transits: &[Transit]) -> Result<(), HostError> {
        self.tend(transits, Visit).await.map(drop)
    }

    /// At the source: the guests that may yet obey a shut-down that failed, and for how long.
    #[rpc::boxed]
    pub async fn lateness(&self, transits: &[Transit]) -> BTreeMap<Name, Duration> {
        let each = self.tend(transits, Lateness).await.unwrap_or_default();
        each.into_iter().filter_map(|(vm, left)| Some((vm, left?))).collect()
    }

    /// At the source: the disk that each guest would reboot from.
    #[rpc::boxed]
    pub async fn boot_disks(&self, transits: &[Transit]) -> BTreeMap<Name, Option<usize>> {
        self.tend(transits, BootDisk).await.unwrap_or_default()
    }

    /// At the destination: starts the QEMUs that will take the guests over.
    #[rpc::boxed]
    pub async fn prepare(&self, transits: &[Transit]) -> Result<(), HostError> {
        self.tend(transits, Prepare).await.map(drop)
    }

    /// At the source: returns once the destination has the memory as it was at this call, and the
    /// disks' writes until then are folded. Slowed guests get half of their processors' time.
    #[rpc::boxed]
    pub async fn send_round(
        &self,
        transits: &[Transit],
        route: &Route,
        is_slowed: bool,
    ) -> Result<Sent, HostError> {
        let Some(keeper) = transits.first().map(|transit| transit.host.clone()) else {
            return Ok(Sent::default());
        };
        self.tend(transits, Round { route: route.clone(), keeper, is_slowed }).await.map(total)
    }

    /// At the source, once the launches have been [released](Self::release): returns when the
    /// destination has loaded every guest as it was paused.
    #[rpc::boxed]
    pub async fn finish_sending(&self, transits: &[Transit]) -> Result<Sent, HostError> {
        self.tend(transits, Finish).await.map(total)
    }

    /// At the destination: fails unless every guest is there and ready to run.
    #[rpc::boxed]
    pub async fn confirm_loaded(&self, transits: &[Transit]) -> Result<(), HostError> {
        self.tend(transits, Confirm).await.map(drop)
    }

    async fn tend<S: Clone, T>(
        &self,
        transits: &[Transit],
        step: S,
    ) -> Result<BTreeMap<Name, T>, HostError>
    where
        Tend<S>: Method<Reply = Result<Vec<T>, HostError>>,
    {
        let mut calls = Vec::new();
        for (host, transits) in by_host(transits, |transit| transit.host.clone()) {
            let vms = transits.iter().map(|transit| transit.spec.name.clone()).collect();
            let request = Tend { job: transits[0].job.clone(), vms, step: step.clone() };
            calls.push(async move {
                let answers = self.call(&host, &request, PATIENCE).await??;
                Ok::<_, HostError>(request.vms.into_iter().zip(answers))
            });
        }
        Ok(try_join_all(calls).await?.into_iter().flatten().collect())
    }
}

fn total(each: BTreeMap<Name, Sent>) -> Sent {
    Sent {
        bytes: each.values().map(|sent| sent.bytes).sum(),
        pages: each.values().map(|sent| sent.pages).sum(),
        has_folded_much: each.values().any(|sent| sent.has_folded_much),
    }
}
