//! Any node's way to the link.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catalog::CatalogError;
use format::{Fingerprint, Name};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::{Method, RpcError};
use site::Site;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::calls::{GetUsage, Poll, Precede, Relay, StoreTallies};
use crate::crew::{Crew, Ping};
use crate::node::StatsRecord;
use crate::walk::{self, Plans};
use crate::{
    Class, Estimate, Lead, LinkError, LinkSource, Precedence, Progress, Stats, Transfer, Tuning,
    Usage, Wanted, estimate,
};

#[derive(Clone)]
pub struct Link {
    pub(crate) crew: Crew,
    pub(crate) plans: Arc<Plans>,
}

const PRECEDENCE_PERIOD: Duration = Duration::from_secs(1);

impl Link {
    pub fn connect(site: Site) -> Link {
        Link::tuned(site, &Tuning::USUAL)
    }

    pub fn tuned(site: Site, tuning: &'static Tuning) -> Link {
        Link { crew: Crew::new(site.for_transfers(), tuning), plans: Arc::default() }
    }

    pub fn tuning(&self) -> &'static Tuning {
        self.crew.tuning
    }

    /// Reads fail with [`tree::ReadError::Unavailable`] within seconds while the link is cut.
    pub fn source(&self, transfer: &Transfer, class: Class) -> LinkSource {
        LinkSource::new(&self.crew, transfer, class)
    }

    /// Returns when the boot sets are in this site: each profile, and the pages and chunks that it
    /// names. It also brings each map's branches, and all of a small map. Fails if the link stays cut.
    #[rpc::boxed]
    pub async fn stage(&self, transfer: &Transfer, wanted: &[Wanted]) -> Result<(), LinkError> {
        self.stage_with_notice(transfer, wanted, |_| Duration::ZERO, &CancellationToken::new())
            .await
    }

    /// As [`Link::stage`], and cancels `notice` when no more than about `lead` is left to go.
    #[rpc::boxed]
    pub async fn stage_with_notice(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
        lead: Lead,
        notice: &CancellationToken,
    ) -> Result<(), LinkError> {
        walk::stage(self, transfer, wanted, lead, notice).await
    }

    /// Brings the leaves of large disks. A small disk's come with its boot set. `likeliest_here` is
    /// cancelled once those have come that let most misses cost one round trip.
    #[rpc::boxed]
    pub async fn bring_maps(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
        likeliest_here: &CancellationToken,
    ) -> Result<(), LinkError> {
        // Comparing many disks with many bases keeps a core busy, and a launch must not wait.
        let (link, transfer, wanted) = (self.clone(), transfer.clone(), wanted.to_vec());
        let likeliest_here = likeliest_here.clone();
        let maps = async move { walk::maps(&link, &transfer, &wanted, &likeliest_here).await };
        AbortOnDropHandle::new(tokio::spawn(maps))
            .await
            .unwrap_or_else(|_| Err(LinkError::stopping()))
    }

    /// Brings the pages in which the maps differ from their bases', up to 8 MiB, in two round trips at most
    /// and whatever the cap. Of a map with no basis it brings the top page and the first patches.
    /// Returns false if it has left some for [`Self::bring_many_changes`].
    pub async fn bring_changes(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
    ) -> Result<bool, LinkError> {
        walk::changes::at_once(&self.crew, transfer, wanted).await
    }

    /// Brings all the pages in which the maps differ from their bases', however many, like a boot set.
    pub async fn bring_many_changes(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
    ) -> Result<(), LinkError> {
        walk::changes::in_bulk(&self.crew, transfer, wanted).await
    }

    /// Returns once the guests of a large flock have stopped missing all the time, or after some seconds.
    #[rpc::boxed]
    pub async fn await_lull(&self, transfer: &Transfer, wanted: &[Wanted]) {
        walk::lull::wait(&self.crew, transfer, wanted).await;
    }

    /// Returns when every root and profile is sealed at the transfer's floor. Drop it to stop, and
    /// call it again, on any node, to resume. It waits out whatever may pass, and says why in
    /// `progress`, so it never fails with [`LinkError::Unavailable`].
    #[rpc::boxed]
    pub async fn pull(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
        progress: watch::Sender<Progress>,
    ) -> Result<(), LinkError> {
        walk::pull(self, transfer, wanted, progress).await
    }

    /// Gives a transfer the precedence that `now` says, until this is dropped. It is said again and
    /// again, for link nodes that restart.
    pub async fn keep_precedence(&self, transfer: &Transfer, now: impl Fn() -> Precedence) {
        let mut was_told = false;
        loop {
            let precedence = now();
            was_told |= precedence != Precedence::Normal;
            if was_told {
                self.crew.call_all(&Precede(transfer.clone(), precedence)).await;
            }
            tokio::time::sleep(PRECEDENCE_PERIOD).await;
        }
    }

    /// What pulling `wanted` from the site `from` would cost. Stores nothing.
    #[rpc::boxed]
    pub async fn estimate(&self, from: &Name, wanted: &[Wanted]) -> Result<Estimate, LinkError> {
        estimate::estimate(&self.crew, from, wanted).await
    }

    /// What this site lacks of `wanted`, uncompressed, going by a sample. It is much quicker than
    /// [`Link::estimate`], and keeps the pages that it reads.
    #[rpc::boxed]
    pub async fn missing_bytes(
        &self,
        transfer: &Transfer,
        wanted: &[Wanted],
    ) -> Result<u64, LinkError> {
        let pages = self.source(transfer, Class::Demand);
        estimate::missing_bytes(&self.crew.site, &pages, wanted).await
    }

    /// A link node that dies takes its last quarter second of counts with it.
    #[rpc::boxed]
    pub async fn stats(&self, transfer_id: &str) -> Stats {
        let (poll, prefix) = (
            Poll { transfer: transfer_id.into(), is_staging: false, remaining_bytes: None },
            format!("{transfer_id}/"),
        );
        let (recorded, live) = tokio::join!(
            self.crew.site.catalog().list::<StatsRecord>(&prefix),
            self.crew.call_all(&poll)
        );
        let recorded = recorded
            .unwrap_or_default()
            .into_iter()
            .map(|(_, record)| (record.count, record.stats));
        let counts: HashMap<_, _> = recorded
            .chain(live.into_iter().map(|standing| (standing.count, standing.stats)))
            .collect();
        counts.values().fold(Stats::default(), |sum, count| Stats {
            link_bytes: sum.link_bytes + count.link_bytes,
            chunks_sent: sum.chunks_sent + count.chunks_sent,
            chunks_sent_again: sum.chunks_sent_again + count.chunks_sent_again,
            landed_bytes: sum.landed_bytes + count.landed_bytes,
        })
    }

    /// Drops what the catalog keeps for [`Link::stats`]. Call it after the transfer's hold has ended.
    #[rpc::boxed]
    pub async fn forget(tx: &catalog::Txn, transfer_id: &str) -> Result<(), CatalogError> {
        let records = tx.list::<StatsRecord>(&format!("{transfer_id}/")).await?;
        records.iter().for_each(|(key, _)| tx.delete::<StatsRecord>(key));
        Ok(())
    }

    /// Has the [tallies](crate::Tally) in the catalog brought up to now, by the link nodes that answer.
    #[rpc::boxed]
    pub async fn store_tallies(&self) {
        self.crew.call_all(&StoreTallies).await;
    }

    #[rpc::boxed]
    pub async fn usage(&self) -> Usage {
        let mut sum = Usage::default();
        for usage in self.crew.call_all(&GetUsage).await {
            for class in 0..Class::ALL.len() {
                sum.received_bytes[class] += usage.received_bytes[class];
                sum.sent_bytes[class] += usage.sent_bytes[class];
            }
            sum.round_trip_ms = sum.round_trip_ms.or(usage.round_trip_ms);
        }
        sum
    }

    /// Stores those of these lost chunks that the site `from` has, under whatever map. They cross
    /// as bulk, within the cap. Says whether there were any.
    #[rpc::boxed]
    pub async fn fetch_lost(&self, from: &Name, ids: &[Fingerprint], floor: u64) -> bool {
        Box::pin(walk::lost::fetch(self, from, ids, floor)).await
    }

    /// This site's nodes that answer as link nodes now.
    #[rpc::boxed]
    pub async fn working_nodes(&self) -> Vec<Name> {
        let ask =
            async |node: rpc::Peer| self.crew.call(&node, &Ping).await.ok().map(|()| node.name);
        let nodes = self.crew.nodes().await.unwrap_or_default();
        futures::future::join_all(Vec::from_iter(nodes.into_iter().map(ask)))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// Calls a handler on the `wan` router of one of `site`'s link nodes, at most once.
    pub async fn call<M: Method>(
        &self,
        site: &Name,
        request: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let relayed = tokio::time::timeout(timeout, self.crew.relay(site, request)).await;
        relayed.unwrap_or_else(|_| Err(RpcError::TimedOut(site.clone())))
    }

    /// Puts a question to `site` through each of this site's link nodes, and returns the first answer. So
    /// silence cannot be due to one node's route.
    pub async fn call_by_every_route<M: Method>(
        &self,
        site: &Name,
        question: &M,
        timeout: Duration,
    ) -> Option<M::Reply> {
        let first = async {
            let nodes = self.crew.nodes().await.ok()?;
            let relay = Relay::of(site, question).ok()?;
            let calls = nodes.iter().map(|node| self.crew.call(node, &relay));
            let mut answers = FuturesUnordered::from_iter(calls);
            loop {
                if let Ok(Ok(answer)) = answers.next().await? {
                    return Relay::read::<M>(site, &answer).ok();
                }
            }
        };
        tokio::time::timeout(timeout, first).await.ok()?
    }
}

impl Relay {
    fn of<M: Method>(site: &Name, request: &M) -> Result<Self, RpcError> {
        let request = postcard::to_stdvec(request).map_err(|error| garbled::<M>(site, error))?;
        Ok(Self { site: site.clone(), method: M::NAME.into(), request: request.into() })
    }

    fn read<M: Method>(site: &Name, reply: &[u8]) -> Result<M::Reply, RpcError> {
        postcard::from_bytes(reply).map_err(|error| garbled::<M>(site, error))
    }
}

fn garbled<M: Method>(site: &Name, error: postcard::Error) -> RpcError {
    RpcError::Refused(format!("{} to site {site} failed: {error}", M::NAME))
}

impl Crew {
    pub(crate) async fn relay<M: Method>(
        &self,
        site: &Name,
        request: &M,
    ) -> Result<M::Reply, RpcError> {
        Relay::read::<M>(site, &self.pass_on(site, &Relay::of(site, request)?).await?)
    }

    #[rpc::boxed]
    async fn pass_on(&self, site: &Name, relay: &Relay) -> Result<Bytes, RpcError> {
        let mut tries = 0;
        loop {
            let nodes = self
                .nodes_towards(site)
                .await
                .map_err(|why| RpcError::Unreachable(why.to_string()))?;
            let me = nodes.iter().find(|node| node.name == *self.site.endpoint().name());
            let node = me.unwrap_or(&nodes[rand::random_range(0..nodes.len())]);
            match self.call(node, relay).await {
                Err(RpcError::Unreachable(_)) if tries < 2 => tries += 1,
                reply => return reply?.inspect_err(|_| self.doubt(node, site)),
            }
        }
    }
}
