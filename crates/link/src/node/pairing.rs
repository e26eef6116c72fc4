//! Keeps a link node in step with the catalog's list of paired sites.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::{CatalogError, Role};
use format::Name;
use parking_lot::Mutex;
use rpc::RpcError;
use tokio_util::sync::CancellationToken;

use super::LinkNode;
use super::lanes::Lanes;

use crate::calls::GetRate;
use crate::pace::Pacer;
use crate::remote::{Remote, Remotes};
use crate::wire::Roster;
use crate::{Class, LinkError, PairedSite};

/// This exchange is all that an idle link carries. It also keeps the shared connection warm.
const ROSTER_EVERY: Duration = Duration::from_secs(60);
const RATE_AGE_MAX: Duration = Duration::from_millis(250);
const ROSTER_RETRY: Duration = Duration::from_secs(2);

/// What one link node keeps for one paired site.
pub struct Pairing {
    pub from: Name,
    pub remotes: Arc<Remotes>,
    pub pacer: Arc<Pacer>,
    /// The link's rate as this node last heard it, and when.
    rate: Mutex<Option<(Instant, f64)>>,
    boot: Arc<Lanes>,
    bulk: Arc<Lanes>,
    unpaired: CancellationToken,
}

impl Pairing {
    pub fn lanes(&self, class: Class) -> &Arc<Lanes> {
        if class == Class::Bulk { &self.bulk } else { &self.boot }
    }

    pub fn remote(&self) -> Result<Arc<Remote>, LinkError> {
        let none = || {
            LinkError::Unavailable(format!(
                "site {} lists no link node; pair the sites again",
                self.from
            ))
        };
        self.remotes.pick().ok_or_else(none)
    }

    pub fn unreachable(&self, error: RpcError) -> LinkError {
        LinkError::Unavailable(format!(
            "the link to site {} is down ({error}); check the network and that site's link nodes",
            self.from
        ))
    }

    pub fn upkeep(&self) {
        self.remotes.revive();
        self.boot.shed_idle();
        self.bulk.shed_idle();
    }
}

impl LinkNode {
    pub(super) async fn follow_pairings(self: Arc<Self>) {
        let catalog = self.site.catalog();
        let (mut records, mut members) =
            tokio::join!(catalog.mirror::<PairedSite>(""), catalog.members_loaded());
        let mut trusted = Vec::new();
        loop {
            let paired = records.borrow_and_update().clone();
            let crew: Vec<Name> = members
                .borrow_and_update()
                .with_role(Role::Link)
                .map(|node| node.name.clone())
                .collect();
            let index = crew.iter().position(|name| *name == self.me).unwrap_or(0);
            let authorities: Vec<_> = paired.values().map(|site| site.ca_pem.clone()).collect();
            if authorities != trusted {
                if let Err(error) = self.wan.set_trust(authorities.clone()) {
                    tracing::error!(%error, "a paired site's certificate cannot be used; pair the sites again");
                }
                trusted = authorities;
            }
            self.pairings.send_modify(|pairings| {
                for (_, gone) in
                    pairings.extract_if(.., |name, _| !paired.contains_key(name.as_str()))
                {
                    gone.unpaired.cancel();
                }
                for site in paired.values() {
                    let pairing = pairings
                        .entry(site.name.clone())
                        .or_insert_with(|| self.pair(site.name.clone()));
                    pairing.remotes.set(&self.wan, self.gate, &site.link_nodes, index);
                    pairing.pacer.set_cap(site.cap_bits_per_s);
                }
            });
            let changed = tokio::select! {
                changed = records.changed() => changed,
                changed = members.changed() => changed,
            };
            if changed.is_err() {
                return;
            }
        }
    }

    fn pair(self: &Arc<Self>, from: Name) -> Arc<Pairing> {
        let pairing = Arc::new(Pairing {
            from,
            remotes: Arc::default(),
            pacer: Arc::default(),
            rate: Mutex::default(),
            boot: Lanes::new(Class::Boot),
            bulk: Lanes::new(Class::Bulk),
            unpaired: self.stop.child_token(),
        });
        let (node, running) = (self.clone(), pairing.clone());
        tokio::spawn(pairing.unpaired.clone().run_until_cancelled_owned(async move {
            // Waits out the update that is adding this pairing, and its list of link nodes.
            _ = node.pairing(&running.from).await;
            tokio::join!(
                running.pacer.keep_leased(&node.crew, &running.from),
                running.pacer.keep_probing(&running.remotes),
                running.boot.dispatch(&node, &running),
                running.bulk.dispatch(&node, &running),
                node.follow_roster(&running),
            );
        }));
        pairing
    }

    /// The bytes a second that the link has lately carried, or zero if that is not known.
    pub(super) async fn rate(&self, pairing: &Pairing) -> f64 {
        if let Some((_, rate)) = pairing.rate.lock().filter(|(at, _)| at.elapsed() < RATE_AGE_MAX) {
            return rate;
        }
        let asked = async {
            let first = self.crew.nodes().await.ok()?.swap_remove(0);
            self.crew.call_unless_silent(&first, &GetRate(pairing.from.clone())).await?
        };
        let rate = asked.await.unwrap_or(0.0);
        pairing.rate.lock().insert((Instant::now(), rate)).1
    }

    async fn follow_roster(&self, pairing: &Pairing) {
        loop {
            let refreshed = self.refresh_roster(pairing).await;
            tokio::time::sleep(if refreshed.is_some() { ROSTER_EVERY } else { ROSTER_RETRY }).await;
        }
    }

    /// Every link node probes its partner. The first also records the other site's link nodes.
    async fn refresh_roster(&self, pairing: &Pairing) -> Option<()> {
        let remote = pairing.remote().ok()?;
        let Some((stamp, _)) = remote.probe().await else {
            remote.mark_down(&"it does not answer probes");
            return None;
        };
        pairing.pacer.note(stamp);
        tokio::join!(pairing.boot.keep_ready(pairing), remote.sound());
        if self.crew.nodes().await.ok()?[0].name != self.me {
            return Some(());
        }
        let roster = &remote.call(&Roster).await.ok().filter(|roster| !roster.is_empty())?;
        let record = self.site.catalog().transact(|tx| async move {
            let stale = tx
                .get::<PairedSite>(&pairing.from)
                .await?
                .filter(|site| site.link_nodes != *roster);
            if let Some(site) = stale {
                tx.put(&pairing.from, &PairedSite { link_nodes: roster.clone(), ..site });
            }
            Ok::<(), CatalogError>(())
        });
        record.await.ok()
    }
}
