//! Finds this site's link nodes that cannot reach a site which others can.
//!
//! Such a node answers its own site, so only its failures give it away. While no node reaches the
//! other site, none is passed over.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::{CatalogError, Node, Role};
use format::Name;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rpc::Peer;
use serde::{Deserialize, Serialize};

use crate::crew::Crew;
use crate::{LANE, Link, LinkError, PairedSite};

const ASK_EVERY: Duration = Duration::from_secs(2);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(8);
/// How long a site has to answer before it is reported as cut off, and how long if it was before.
const PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_IF_CUT: Duration = Duration::from_secs(1);
const HEAD_START: Duration = Duration::from_millis(500);

/// Asks a link node whether a link node of that site answers its probe now.
#[derive(Serialize, Deserialize)]
pub struct Reaches(pub Name);

rpc::method!(Reaches, "link.reaches.v1" -> bool);

/// Asks another site which link nodes of the caller's site, which it names, answer a probe now.
#[derive(Serialize, Deserialize)]
pub struct Hears(pub Name);

rpc::method!(Hears, "link.wan.hears.v1" -> Vec<Name>);

/// Asks a link node which sites it has found that only others reach. Each comes after its own name.
#[derive(Serialize, Deserialize)]
pub struct ListLostRoutes;

rpc::method!(ListLostRoutes, "link.lost-routes.v1" -> Vec<(Name, Name)>);

/// For each site and node that is being looked into, whether the node is passed over.
pub type Stranded = Arc<Mutex<HashMap<(Name, Name), bool>>>;

impl Crew {
    /// As [`Self::nodes`], for work that needs the link to `site`.
    pub async fn nodes_towards(&self, site: &Name) -> Result<Vec<Peer>, LinkError> {
        let all = self.nodes().await?;
        let stranded = self.stranded.lock();
        let is_able =
            |node: &&Peer| stranded.get(&(site.clone(), node.name.clone())) != Some(&true);
        let able = Vec::from_iter(all.iter().filter(is_able).cloned());
        Ok(if able.is_empty() { all } else { able })
    }

    /// Takes note of a node's reply to work that needed the link.
    pub fn note<T>(&self, node: &Peer, site: &Name, reply: &Result<T, LinkError>) {
        if let Err(LinkError::Unavailable(_)) = reply {
            self.doubt(node, site);
        }
    }

    /// Has the node passed over for as long as it does not reach `site` and another does.
    pub fn doubt(&self, node: &Peer, site: &Name) {
        let key = (site.clone(), node.name.clone());
        if let Entry::Vacant(unknown) = self.stranded.lock().entry(key.clone()) {
            unknown.insert(false);
            let (crew, node) = (self.clone(), node.clone());
            tokio::spawn(async move {
                loop {
                    let is_stranded = crew.is_stranded(&node, &key.0).await;
                    crew.stranded.lock().insert(key.clone(), is_stranded);
                    tokio::time::sleep(ASK_EVERY).await;
                    if !is_stranded {
                        break;
                    }
                }
                crew.stranded.lock().remove(&key);
            });
        }
    }

    /// Answers [`ListLostRoutes`].
    pub fn lost_routes(&self, me: &Name) -> Vec<(Name, Name)> {
        let stranded = self.stranded.lock();
        let lost = stranded.iter().filter(|((_, node), is_stranded)| node == me && **is_stranded);
        lost.map(|((site, node), _)| (node.clone(), site.clone())).collect()
    }

    /// `None` if the node does not say, as one of release 0.6.0 cannot.
    async fn reaches(&self, node: &Peer, site: &Name) -> Option<bool> {
        let (endpoint, ask) = (self.site.endpoint(), Reaches(site.clone()));
        endpoint.call_on(LANE, node, &ask, ANSWER_TIME_MAX).await.ok()
    }

    pub async fn is_reached_by_another(&self, me: &Name, site: &Name) -> bool {
        let nodes = self.nodes().await.unwrap_or_default();
        let others = nodes.iter().filter(|node| node.name != *me);
        join_all(Vec::from_iter(others.map(|node| self.reaches(node, site))))
            .await
            .contains(&Some(true))
    }

    async fn is_stranded(&self, node: &Peer, site: &Name) -> bool {
        let reaches = async |node: &Peer| self.reaches(node, site).await;
        if reaches(node).await != Some(false) {
            return false;
        }
        for other in self.nodes().await.unwrap_or_default().iter().filter(|other| *other != node) {
            // The link may just have come back, so the node is asked again.
            if reaches(other).await == Some(true) {
                return reaches(node).await == Some(false);
            }
        }
        false
    }
}

impl Link {
    /// At a link node, whether it has lately found that none of this site's reaches `site`.
    pub fn is_cut(&self, site: &Name) -> bool {
        self.crew.cut_off.lock().get(site) == Some(&true)
    }

    /// At a link node, whether `site` answers any of this site's now, or did a moment ago.
    #[rpc::boxed]
    pub async fn answers(&self, site: &Name) -> bool {
        let crew = &self.crew;
        if crew.heard_at.lock().get(site).is_some_and(|at| at.elapsed() < ASK_EVERY) {
            return true;
        }
        let ask = async |node: Peer| {
            if node.name != *crew.site.endpoint().name() {
                tokio::time::sleep(HEAD_START).await;
            }
            crew.reaches(&node, site).await == Some(true)
        };
        let nodes = crew.nodes().await.unwrap_or_default();
        let any = FuturesUnordered::from_iter(nodes.into_iter().map(ask)).any(std::future::ready);
        let patience = if self.is_cut(site) { PATIENCE_IF_CUT } else { PATIENCE };
        let is_heard = tokio::time::timeout(patience, any).await == Ok(true);
        if is_heard {
            crew.heard_at.lock().insert(site.clone(), Instant::now());
        }
        is_heard
    }

    /// Each link node that does not reach a site which another does, with that site. Nothing crosses
    /// the link for this.
    #[rpc::boxed]
    pub async fn lost_routes(&self) -> BTreeSet<(Name, Name)> {
        self.crew.call_all(&ListLostRoutes).await.into_iter().flatten().collect()
    }

    /// A paired site that, of the link nodes that are up, only `node` reaches or is reached from.
    /// `None` also if there is no other.
    #[rpc::boxed]
    pub async fn site_reached_only_by(
        &self,
        here: &Name,
        node: &Name,
    ) -> Result<Option<Name>, CatalogError> {
        let (crew, catalog) = (&self.crew, self.crew.site.catalog());
        let members = catalog.members().borrow().clone();
        let (own, others): (Vec<_>, Vec<_>) =
            members.up_with_role(Role::Link).map(Node::peer).partition(|peer| peer.name == *node);
        let Some(own) = own.first().filter(|_| !others.is_empty()) else { return Ok(None) };
        for (_, PairedSite { name, .. }) in catalog.list("").await? {
            let dials_alone = async {
                let asks = Vec::from_iter(others.iter().map(|other| crew.reaches(other, &name)));
                crew.reaches(own, &name).await == Some(true)
                    && join_all(asks).await.iter().all(|reaches| *reaches == Some(false))
            };
            let ask = Hears(here.clone());
            let (dials_alone, heard) =
                tokio::join!(dials_alone, self.call(&name, &ask, ANSWER_TIME_MAX));
            let is_dialled_alone = heard.is_ok_and(|heard| {
                heard.contains(node) && others.iter().all(|other| !heard.contains(&other.name))
            });
            if dials_alone || is_dialled_alone {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }
}
