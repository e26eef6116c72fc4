//! Keeps a link node in step with the catalog's list of paired sites.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::Role;
use format::Name;
use parking_lot::Mutex;
use rpc::RpcError;
use tokio_util::sync::CancellationToken;

use super::LinkNode;
use super::dispatch::Dispatcher;
use super::lane::Lane;
use super::tally::Counter;
use super::window::{HOLD_TIME, Window};
use crate::calls::MakeWay;
use crate::remote::{Remote, Remotes};
use crate::schedule::{LANES, Parts};
use crate::{Class, LinkError, PairedSite, room};

const RATE_AGE_MAX: Duration = Duration::from_millis(250);
const CUT_AFTER: Duration = Duration::from_secs(5);

/// What one link node keeps for one paired site.
pub struct Pairing {
    pub from: Name,
    pub remotes: Remotes,
    pub dispatcher: Dispatcher,
    pub window: Window,
    pub counter: Counter,
    /// In use at the site's first link node.
    pub parts: Mutex<Parts>,
    /// The link's rate as this node last heard it, and when it asked.
    rate: Mutex<Option<(Instant, f64)>>,
    /// For boot sets, and for bulk.
    lanes: [[Lane; LANES]; 2],
    unpaired: CancellationToken,
}

impl Pairing {
    pub fn lane(&self, class: Class, lane: usize) -> &Lane {
        &self.lanes[usize::from(class == Class::Bulk)][lane]
    }

    /// At the site's first link node, the bytes a second that the site can expect, if that is known.
    pub fn site_rate(&self) -> Option<f64> {
        let seen = Some(self.parts.lock().peak()).filter(|rate| *rate > 0.0);
        let cap = self.dispatcher.change(|schedule, _| schedule.credits.cap_bytes_per_s);
        seen.into_iter().chain(cap).reduce(f64::min)
    }

    /// As [`LinkNode::rate`], without asking.
    pub fn known_rate(&self) -> f64 {
        self.rate.lock().map_or(0.0, |(_, rate)| rate)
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
        let site = &self.from;
        LinkError::Unavailable(match error {
            RpcError::Refused(_) => format!(
                "site {site} refuses this site's requests for data ({error}); if that lasts, upgrade \
                 the link nodes of both sites to the same release"
            ),
            _ => format!(
                "the link to site {site} is down ({error}); check the network and that site's link nodes"
            ),
        })
    }

    pub fn upkeep(&self, site: &site::Site) {
        self.dispatcher.change(|schedule, _| {
            schedule.credits.rate.linger_s = site.streaming().linger_when_busy().as_secs_f64();
            schedule.bulk_depth = room::depth(site, Class::Bulk);
        });
        self.remotes.upkeep();
        if self.dispatcher.change(|schedule, now| schedule.credits.is_crowded(now)) {
            self.remotes.keep_spare_ready();
        }
        self.lanes.iter().flatten().for_each(Lane::shed);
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
                    gone.dispatcher.close();
                }
                for site in paired.values() {
                    let pairing =
                        pairings.entry(site.name.clone()).or_insert_with(|| self.pair(site));
                    pairing.remotes.set(&self.wan, self.gate, &site.link_nodes, index);
                    let cap = site.cap_bits_per_s.map(|bits| bits.max(1) as f64 / 8.0);
                    pairing.dispatcher.change(|schedule, _| schedule.credits.cap_bytes_per_s = cap);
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

    fn pair(self: &Arc<Self>, site: &PairedSite) -> Arc<Pairing> {
        let pairing = Arc::new(Pairing {
            from: site.name.clone(),
            counter: Counter::new(site),
            remotes: Remotes::default(),
            dispatcher: Dispatcher::new(self.tuning),
            window: Window::default(),
            parts: Mutex::default(),
            rate: Mutex::default(),
            lanes: Default::default(),
            unpaired: self.stop.child_token(),
        });
        let (node, running) = (self.clone(), pairing.clone());
        tokio::spawn(pairing.unpaired.clone().run_until_cancelled_owned(async move {
            // Waits out the update that is adding this pairing, and its list of link nodes.
            _ = node.pairing(&running.from).await;
            tokio::join!(
                node.dispatch(&running),
                node.follow_roster(&running),
                node.watch_for_cut(&running),
                node.make_way_for_pieces(&running)
            );
        }));
        pairing
    }

    /// Holds back the whole site's new reads while they crowd out a piece that a guest here waits for.
    async fn make_way_for_pieces(&self, Pairing { from, window, dispatcher, .. }: &Pairing) {
        let is_crowded = || dispatcher.change(|schedule, now| schedule.credits.is_crowded(now));
        loop {
            let pause = tokio::time::sleep(HOLD_TIME / 2);
            if window.has_starving_guest() && is_crowded() {
                self.crew.call_all(&MakeWay(from.clone())).await;
            }
            pause.await;
        }
    }

    /// Keeps [`crate::Link::is_cut`] up to date.
    async fn watch_for_cut(&self, Pairing { from, remotes, .. }: &Pairing) {
        loop {
            let is_cut = remotes.have_been_down_for(CUT_AFTER)
                && !self.crew.is_reached_by_another(&self.me, from).await
                && remotes.have_been_down_for(CUT_AFTER);
            self.crew.cut_off.lock().insert(from.clone(), is_cut);
            tokio::time::sleep(super::UPKEEP_EVERY).await;
        }
    }

    /// The bytes a second that the link has lately carried, or zero if that is not known. Only the
    /// first caller waits to learn it.
    pub(super) async fn rate(self: &Arc<Self>, pairing: &Arc<Pairing>) -> f64 {
        let (node, asking) = (self.clone(), pairing.clone());
        let ask = async move {
            let (rate, _) = node.crew.rate(&asking.from).await?;
            Some(asking.rate.lock().insert((Instant::now(), rate)).1)
        };
        if let Some((asked, rate)) = &mut *pairing.rate.lock() {
            if asked.elapsed() > RATE_AGE_MAX {
                *asked = Instant::now();
                self.spawn(async move { _ = ask.await });
            }
            return *rate;
        }
        let rate = ask.await.unwrap_or(0.0);
        pairing.rate.lock().insert((Instant::now(), rate)).1
    }
}
