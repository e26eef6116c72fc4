//! Keeps each of two paired sites told of the other's link nodes.
//!
//! A site both asks and tells, so the two stay in touch while either knows one node of the other.

use std::sync::Arc;
use std::time::Duration;

use catalog::{CatalogError, Members, Role};
use format::Name;
use rpc::{Call, Peer, Router};

use super::LinkNode;
use super::pairing::Pairing;
use crate::wire::{OwnRoster, Roster};
use crate::{PairedSite, handle};

/// This exchange is all that an idle link carries. It also keeps the shared connection warm.
const EVERY: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(2);

pub fn serve(wan_router: &Router, node: &Arc<LinkNode>) {
    handle(wan_router, node, |node, _, Roster| async move { node.own_roster() });
    handle(wan_router, node, |node, call, OwnRoster { site, link_nodes }| async move {
        node.record_roster(&site, &link_nodes, Some(&call)).await;
    });
}

fn roster(members: &Members) -> Vec<Peer> {
    let peer = |node: &catalog::Node| {
        Some(Peer { name: node.name.clone(), address: node.wan_address.clone()? })
    };
    members.with_role(Role::Link).filter_map(peer).collect()
}

impl LinkNode {
    fn own_roster(&self) -> Vec<Peer> {
        roster(&self.site.catalog().members().borrow())
    }

    pub(super) async fn follow_roster(&self, pairing: &Pairing) {
        let mut members = self.site.catalog().members();
        loop {
            let own = self.own_roster();
            let pause = if self.exchange_rosters(pairing).await.is_some() { EVERY } else { RETRY };
            let change = async { members.wait_for(|now| roster(now) != own).await.is_ok() };
            if tokio::time::timeout(pause, change).await == Ok(false) {
                return;
            }
        }
    }

    /// Every link node probes its partner and tells it of this site's. The first also asks.
    async fn exchange_rosters(&self, pairing: &Pairing) -> Option<()> {
        let remote = pairing.remote().ok()?;
        let Some((stamp, _)) = remote.probe().await else {
            remote.mark_down(&"it does not answer probes");
            return None;
        };
        pairing.dispatcher.change(|schedule, now| schedule.credits.rate.on_stamp(now, stamp));
        tokio::join!(remote.keep_ready(), remote.sound());
        // Only advice, since release 0.6.0 refuses it.
        remote
            .advise(&OwnRoster { site: self.site_name.clone(), link_nodes: self.own_roster() })
            .await;
        if self.crew.nodes().await.ok()?[0].name != self.me {
            return Some(());
        }
        self.record_roster(&pairing.from, &remote.call(&Roster).await.ok()?, None).await
    }

    /// Any paired site can call, so one that is `told_in` a call must come from the site it names.
    async fn record_roster(
        &self,
        site: &Name,
        roster: &[Peer],
        told_in: Option<&Call>,
    ) -> Option<()> {
        roster.first()?;
        let record = self.site.catalog().transact(|tx| async move {
            if let Some(known) = tx.get::<PairedSite>(site).await?
                && known.link_nodes != roster
                && told_in.is_none_or(|call| call.is_signed_by(&known.ca_pem))
            {
                tx.put(site, &PairedSite { link_nodes: roster.to_vec(), ..known });
            }
            Ok::<(), CatalogError>(())
        });
        record.await.ok()
    }
}
