//! Many flocks' cuts, whose messages to one host travel together.
//!
//! Each flock has its own [`Coordinator`] and its own tickets, exactly as if it were cut alone. So it has its own
//! instant, and a host that fails voids only the cuts of the flocks that it serves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use disk::{DiskId, Unkept};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rpc::{Endpoint, Peer, Router};
use serde::{Deserialize, Serialize};
use site::{Hold, Site};
use tokio::time::timeout;

use super::driver::{HOLD_TIME_MAX, Share, Side, Writers};
use super::machine::{Action, Coordinator, Event, Ticket};
use crate::Assignment;
use crate::client::by_host;
use crate::record::VmId;
use crate::wire::{self, LANE};

/// A flock that takes a host longer is left out, since the others wait for the same answer.
const CHECK_TIME_MAX: Duration = Duration::from_secs(2);
const FOLD_TIME_MAX: Duration = Duration::from_secs(8);
/// The silence after which the flocks of a host are left out.
const PATIENCE: Duration = Duration::from_secs(2);

/// Each request has an item for each flock, and so has its answer.
#[derive(Serialize, Deserialize)]
struct CheckEach(Vec<Vec<VmId>>);

rpc::method!(CheckEach, "host.cut.check-each.v1" -> Vec<bool>);

#[derive(Serialize, Deserialize)]
struct HoldEach(Vec<Vec<VmId>>);

rpc::method!(HoldEach, "host.cut.hold-each.v1" -> Vec<Option<Ticket>>);

#[derive(Serialize, Deserialize)]
struct ReleaseEach(Vec<Ticket>, Hold);

rpc::method!(ReleaseEach, "host.cut.release-each.v1" -> Vec<Option<Share>>);

#[derive(Serialize, Deserialize)]
struct AbandonEach(Vec<Ticket>);

rpc::method!(AbandonEach, "host.cut.abandon-each.v1" -> ());

pub(super) fn serve<W: Writers>(router: &Router, side: &Arc<Side<W>>) {
    router.handle_with(side, |side, _, CheckEach(flocks)| async move {
        let checks = flocks.iter().map(|vms| timeout(CHECK_TIME_MAX, side.writers.check(vms)));
        let checked = join_all(Vec::from_iter(checks)).await;
        checked.iter().map(|it| matches!(it, Ok(Ok(())))).collect()
    });
    router.handle_with(side, |side, call, HoldEach(flocks)| async move {
        flocks.iter().map(|vms| side.hold(&call, vms).ok()).collect()
    });
    router.handle_with(side, |side, _, ReleaseEach(tickets, hold)| async move {
        let releases =
            tickets.iter().map(|it| timeout(FOLD_TIME_MAX, side.release(*it, &hold, false)));
        let shares = join_all(Vec::from_iter(releases)).await;
        shares.into_iter().map(|share| share.ok()??.ok()).collect()
    });
    router.handle_with(side, |side, _, AbandonEach(tickets)| async move {
        tickets.into_iter().for_each(|ticket| side.abandon(ticket));
    });
}

/// `None` if the cut was voided.
pub type Cut = Option<BTreeMap<DiskId, Unkept>>;

/// Cuts each flock, given its VMs. It needs no flock's lock, and whoever pins a cut must
/// [require](disk::require_cut) it.
#[rpc::boxed]
pub async fn cut_each(site: &Site, flocks: &[&[Assignment]], hold: &Hold) -> Vec<Cut> {
    let members = site.catalog().members().borrow().clone();
    let parts = |vms: &&[Assignment]| {
        let part = |(host, vms): (_, Vec<&Assignment>)| {
            let peer = members.get(&host).filter(|_| members.is_running(&host))?.peer();
            Some((peer, vms.into_iter().map(Assignment::id).collect()))
        };
        let hosts = by_host(*vms, |vm| vm.host.clone());
        hosts.into_iter().map(part).collect::<Option<_>>().unwrap_or_default()
    };
    coordinate_each(site.endpoint(), flocks.iter().map(parts).collect(), hold).await
}

/// A flock with no host is not cut. If this is dropped, the hosts' own timers release their writes.
pub(super) async fn coordinate_each(
    endpoint: &Endpoint,
    flocks: Vec<Vec<(Peer, Vec<VmId>)>>,
    hold: &Hold,
) -> Vec<Cut> {
    let bundler = Bundler { endpoint, flocks, hold };
    let (mut machines, mut actions) = (BTreeMap::new(), Vec::new());
    for flock in bundler.ready().await {
        let (machine, first) = Coordinator::begin(bundler.flocks[flock].len());
        machines.insert(flock, machine);
        actions.extend(first.into_iter().map(|action| (flock, action)));
    }
    let (mut cuts, mut calls) = (vec![None; bundler.flocks.len()], FuturesUnordered::new());
    loop {
        let mut bundles = BTreeMap::<_, Vec<_>>::new();
        for (flock, action) in actions.drain(..) {
            let (kind, host, ticket) = match action {
                Action::Hold(host) => (Kind::Hold, host, 0),
                Action::Release(host, ticket) => (Kind::Release, host, ticket),
                Action::Abandon(host, ticket) => (Kind::Abandon, host, ticket),
                Action::Commit(shares) => {
                    cuts[flock] = Some(shares.into_iter().flatten().collect());
                    continue;
                }
                Action::Void(_, ()) => continue,
            };
            let part = Part { flock, host };
            bundles.entry((kind, &bundler.peer(part).name)).or_default().push((part, ticket));
        }
        calls.extend(bundles.into_iter().map(|((kind, _), parts)| bundler.send(kind, parts)));
        let Some(events) = calls.next().await else { return cuts };
        for (Part { flock, host }, event) in events {
            let machine = machines.get_mut(&flock).expect("only a machine's hosts are asked");
            actions.extend(machine.apply(host, event).into_iter().map(|action| (flock, action)));
        }
    }
}

/// A flock, and one of its hosts by that flock's own numbering.
#[derive(Clone, Copy)]
struct Part {
    flock: usize,
    host: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Hold,
    Release,
    Abandon,
}

struct Bundler<'a> {
    endpoint: &'a Endpoint,
    flocks: Vec<Vec<(Peer, Vec<VmId>)>>,
    hold: &'a Hold,
}

impl Bundler<'_> {
    fn peer(&self, part: Part) -> &Peer {
        &self.flocks[part.flock][part.host].0
    }

    fn vms(&self, parts: &[Part]) -> Vec<Vec<VmId>> {
        parts.iter().map(|part| self.flocks[part.flock][part.host].1.clone()).collect()
    }

    /// The flocks all of whose hosts are likely to hold their writes.
    async fn ready(&self) -> Vec<usize> {
        let parts = self.flocks.iter().enumerate();
        let parts =
            parts.flat_map(|(flock, it)| (0..it.len()).map(move |host| Part { flock, host }));
        let bundles = by_host(parts, |part| self.peer(*part).name.clone());
        let check = async |parts: &Vec<Part>| {
            let (peer, request) = (self.peer(parts[0]), CheckEach(self.vms(parts)));
            wire::call(self.endpoint, peer, &request, PATIENCE).await.unwrap_or_default()
        };
        let answers = join_all(Vec::from_iter(bundles.values().map(check))).await;
        let mut ready_hosts = vec![0; self.flocks.len()];
        for (part, is_ready) in
            bundles.values().zip(answers).flat_map(|(it, all)| it.iter().zip(all))
        {
            ready_hosts[part.flock] += usize::from(is_ready);
        }
        let is_ready = |at: &usize| ready_hosts[*at] == self.flocks[*at].len().max(1);
        (0..self.flocks.len()).filter(is_ready).collect()
    }

    /// The `items` are all for one host. One that gets no answer has failed.
    async fn send(&self, kind: Kind, items: Vec<(Part, Ticket)>) -> Vec<(Part, Event<Share, ()>)> {
        let (parts, tickets): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let (endpoint, peer) = (self.endpoint, self.peer(parts[0]));
        let events: Vec<_> = match kind {
            Kind::Hold => {
                let request = HoldEach(self.vms(&parts));
                let held = endpoint.call_on(LANE, peer, &request, HOLD_TIME_MAX).await;
                held.into_iter().flatten().map(|ticket| ticket.map(Event::Held)).collect()
            }
            Kind::Release => {
                let request = ReleaseEach(tickets, self.hold.clone());
                let shares = wire::call(endpoint, peer, &request, PATIENCE).await;
                shares.into_iter().flatten().map(|share| share.map(Event::Cut)).collect()
            }
            Kind::Abandon => {
                // If this is lost, the host's own timer frees them.
                _ = endpoint.call_on(LANE, peer, &AbandonEach(tickets), HOLD_TIME_MAX).await;
                return Vec::new();
            }
        };
        let mut events = events.into_iter();
        let pair = |part| (part, events.next().flatten().unwrap_or(Event::Failed(())));
        parts.into_iter().map(pair).collect()
    }
}
