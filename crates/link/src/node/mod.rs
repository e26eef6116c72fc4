//! The link role at the destination: fetches what this site's nodes ask for.

mod around;
mod courier;

mod fault;
mod fetch;
mod flight;
mod job;
mod lane;
mod lanes;
mod overtake;
mod pages;
mod pairing;
mod patches;

mod queue;
mod rooms;

mod shares;
mod task;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use parking_lot::Mutex;
use rpc::{Call, Endpoint, Router, RpcError};
use site::Site;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::courier::Courier;
pub use self::courier::Parcel;
use self::flight::Flights;
use self::job::Job;
pub use self::job::StatsRecord;
use self::pairing::Pairing;
use self::rooms::Rooms;

use crate::calls::*;
use crate::crew::{Crew, Ping};
use crate::kin::Kin;
use crate::maps::Pages;
use crate::metrics::{CALL_OVERHEAD_BYTES, Traffic};
use crate::pace::Renew;
use crate::pace::gate::{GateId, Gates};
use crate::source::Source;
use crate::{Class, LinkError, handle};

/// A request may be quicker than this node's view of a pairing that was just recorded.
const PAIRING_WAIT_MAX: Duration = Duration::from_secs(2);
const STAGING_LINGER: Duration = Duration::from_millis(300);
const UPKEEP_EVERY: Duration = Duration::from_secs(1);

pub struct LinkNode {
    me: Name,
    site: Site,
    crew: Crew,
    wan: Endpoint,
    gate: GateId,
    pages: Pages,
    kin: Kin,
    traffic: Arc<Traffic>,
    pairings: watch::Sender<BTreeMap<Name, Arc<Pairing>>>,
    jobs: Mutex<HashMap<String, Arc<Job>>>,
    flights: Flights,
    rooms: [Rooms; 3],

    stop: CancellationToken,
}

/// Starts the link role. `router` serves this site; `wan` and `wan_router` face the paired ones.
pub fn start(
    site_name: &Name,
    me: Name,
    site: Site,
    router: &Router,
    wan: Endpoint,
    wan_router: &Router,
    stop: CancellationToken,
) {
    let (pages, traffic) = (Pages::new(site.clone()), Arc::new(Traffic::default()));
    let source = Source::serve(site.clone(), pages.clone(), traffic.clone(), wan_router);
    let node = Arc::new(LinkNode {
        gate: GateId::of(site_name, &me),
        me,
        crew: Crew::new(site.clone()),
        kin: Kin::new(site.clone(), pages.clone()),
        site,
        wan,

        pages,
        traffic,
        pairings: watch::Sender::default(),
        jobs: Mutex::default(),
        flights: Flights::default(),
        rooms: Class::ALL.map(Rooms::new),

        stop,
    });
    serve(router, &node);
    let gates = Gates::serve(source.clone(), wan_router);
    Courier::serve(site_name.clone(), node.clone(), gates.clone(), router, wan_router);
    node.spawn(gates.run());
    node.spawn(node.clone().follow_pairings());
    let site = node.site.clone();
    node.spawn(async move { site.keep_connected().await });
    node.spawn(node.clone().record_stats());
    let upkeep = node.clone();
    node.spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            source.streams.drop_idle_encoders();
            for pairing in upkeep.pairings.borrow().values() {
                pairing.pacer.set_linger(upkeep.site.streaming().linger_when_busy());
                pairing.upkeep();
            }
        }
    });
}

fn serve(router: &Router, node: &Arc<LinkNode>) {
    router.handle(|_, Ping| async {});
    handle(router, node, |node, _, demand: Demand| async move {
        let chunks = node.demand(&node.job(&demand.transfer).await?, &demand.ids).await?;
        Ok(chunks.iter().map(format::Chunk::pack).collect())
    });
    handle(router, node, |node, _, fault| node.fault(fault));
    handle(router, node, |node, _, Likeness { transfer, likes }| async move {
        if let Ok(job) = node.job(&transfer).await {
            job.likes.lock().extend(likes);
        }
    });
    handle(router, node, |node, call, task: Task| async move {
        if task.order.class == Class::Boot {
            let transfer = task.order.transfer.id.clone();
            return node.while_staging(&call, &transfer, node.run(task)).await;
        }
        call.closed.run_until_cancelled(node.run(task)).await.unwrap_or_else(caller_gone)
    });
    handle(router, node, |node, call, request| async move {
        call.closed.run_until_cancelled(node.complete(request)).await.unwrap_or_else(caller_gone)
    });
    handle(router, node, |node, call, request: Leafage| async move {
        let job = node.job(&request.order.transfer).await?;
        job.note_basis(request.disk);
        node.while_staging(&call, &job.transfer.id, node.leafage(request)).await
    });
    handle(router, node, |node, _, poll: Poll| async move {
        let job = node.jobs.lock().get(&poll.transfer).cloned();
        job.map(|job| job.poll(poll.remaining_bytes)).unwrap_or_default()
    });
    handle(router, node, |node, _, Unasked { transfer, total_bytes }| async move {
        let job = node.jobs.lock().get(&transfer).cloned();
        job.map_or(Some(0), |job| job.unasked_boot_bytes(total_bytes))
    });
    handle(router, node, |node, _, join| async move { node.flights.join(join).await });
    handle(router, node, |node, _, relay| async move { node.relay(relay).await });
    handle(router, node, |node, call, renew: Renew| async move {
        let nodes = node.crew.nodes().await.ok()?.len();
        Some(node.pairing(&renew.from).await.ok()?.pacer.renew(call.caller, nodes, renew))
    });
    handle(router, node, |node, _, GetRate(from)| async move {
        node.pairing(&from).await.ok()?.pacer.rate()
    });
    handle(router, node, |node, _, GetBootRate(from)| async move {
        let rate = node.pairing(&from).await.ok()?.pacer.rate()?;
        Some(rate / node.jobs.lock().values().filter(|job| job.is_staging()).count().max(1) as f64)
    });
    handle(router, node, |node, _, GetUsage| async move {
        let round_trip = node
            .pairings
            .borrow()
            .values()
            .find_map(|pairing| pairing.remotes.pick()?.round_trip());
        crate::Usage {
            round_trip_ms: round_trip.map(|time| time.as_secs_f64() * 1e3),
            ..node.traffic.usage()
        }
    });
}

fn caller_gone<T>() -> Result<T, LinkError> {
    Err(LinkError::Unavailable("the caller has gone".into()))
}

impl LinkNode {
    fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(work));
    }

    /// A hand-over restarts the job that is staging, just as its guests start. So the work goes on
    /// without its caller for as long as anyone stages for that transfer.
    async fn while_staging<T>(
        &self,
        call: &Call,
        transfer: &str,
        work: impl Future<Output = Result<T, LinkError>>,
    ) -> Result<T, LinkError> {
        let abandoned = async {
            call.closed.cancelled().await;
            loop {
                tokio::time::sleep(STAGING_LINGER).await;
                if !self.jobs.lock().get(transfer).is_some_and(|job| job.is_staging()) {
                    break;
                }
            }
        };
        tokio::select! {
            done = work => done,
            () = abandoned => caller_gone(),
        }
    }

    async fn pairing(&self, site: &Name) -> Result<Arc<Pairing>, LinkError> {
        let mut pairings = self.pairings.subscribe();
        _ = tokio::time::timeout(PAIRING_WAIT_MAX, pairings.wait_for(|all| all.contains_key(site)))
            .await;
        if let Some(pairing) = pairings.borrow().get(site) {
            return Ok(pairing.clone());
        }
        // Only the catalog can say that there is none: this node's view may be out of date.
        Err(match self.site.catalog().get::<crate::PairedSite>(site).await {
            Ok(None) => LinkError::NotPaired(site.clone()),
            Ok(Some(_)) => {
                LinkError::Unavailable(format!("link node {} is still starting", self.me))
            }
            Err(error) => LinkError::Unavailable(error.to_string()),
        })
    }

    /// Tries another of the site's link nodes only while the request is known not to have left.
    async fn relay(&self, relay: Relay) -> Result<bytes::Bytes, RpcError> {
        let pairing = self.pairing(&relay.site).await.map_err(|error| match error {
            LinkError::NotPaired(_) => RpcError::Refused(error.to_string()),
            _ => RpcError::Unreachable(error.to_string()),
        })?;
        let mut tries = pairing.remotes.len().min(2);
        let (remote, connection) = loop {
            let remote =
                pairing.remote().map_err(|error| RpcError::Unreachable(error.to_string()))?;
            match remote.shared().await {
                Ok(connection) => break (remote, connection),
                Err(_) if tries > 1 => tries -= 1,
                Err(error) => {
                    return Err(RpcError::Unreachable(format!("site {} ({error})", relay.site)));
                }
            }
        };
        let reply = remote
            .watch(Some(&connection), connection.call_raw(&relay.method, &relay.request))
            .await?;
        let size = |bytes: &[u8]| bytes.len() as u64 + CALL_OVERHEAD_BYTES;
        self.traffic.count(Class::Demand, size(&reply), size(&relay.request));
        Ok(reply.into())
    }
}
