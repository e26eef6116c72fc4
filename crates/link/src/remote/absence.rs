//! Finds the other site's link nodes that still answer this site, but are cut off from their own.
//!
//! Such a node answers probes and can do nothing else. Its own site's word decides, so a site that is
//! slow or has no catalog is not taken for one whose nodes are all cut off.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catalog::Role;
use format::Name;
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::Site;

use super::{Remote, TICK};
use crate::{LANE, PairedSite};

const CATALOG_TIME_MAX: Duration = Duration::from_secs(1);
const ASKED_MAX: usize = 3;
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Asks which link nodes the other site counts as down. `None` if the node cannot know.
#[derive(Serialize, Deserialize)]
struct Absent;

rpc::method!(Absent, "link.wan.absent.v1" -> Option<Vec<Name>>);

pub fn serve(wan_router: &Router, site: &Arc<Site>) {
    crate::handle(wan_router, site, |site, _, Absent| async move {
        // Any read shows that this node's view of the members is not left from before a cut.
        let read = site.catalog().get::<PairedSite>("");
        tokio::time::timeout(CATALOG_TIME_MAX, read).await.ok()?.ok()?;
        let members = site.catalog().members().borrow().clone();
        let names = members.with_role(Role::Link).map(|node| node.name.clone());
        Some(names.filter(|name| !members.works_as(name, Role::Link)).collect())
    });
}

#[derive(Default)]
pub struct Absence {
    is_doubted: AtomicBool,
    is_asking: AtomicBool,
    is_absent: AtomicBool,
}

impl Remote {
    /// For when a call is slow, or is refused for lack of data.
    pub fn doubt(&self) {
        self.absence.is_doubted.store(true, Relaxed);
    }

    pub(super) fn is_absent(&self) -> bool {
        self.absence.is_absent.load(Relaxed)
    }

    /// Asks this node, and failing that the others, unless there is no cause or no other to use.
    pub(super) fn settle_doubt(self: &Arc<Self>, all: &[Arc<Remote>]) {
        let Absence { is_doubted, is_asking, is_absent } = &self.absence;
        if all.len() < 2 {
            return is_absent.store(false, Relaxed);
        }
        if !(is_doubted.load(Relaxed) || self.is_absent()) || is_asking.swap(true, Relaxed) {
            return;
        }
        is_doubted.store(false, Relaxed);
        let others = all.iter().filter(|other| !Arc::ptr_eq(other, self) && !other.is_down());
        let asked = Vec::from_iter([self].into_iter().chain(others).take(ASKED_MAX).cloned());
        tokio::spawn(async move {
            let (remote, mut absent) = (&asked[0], None);
            for other in &asked {
                absent = other.ask_who_is_absent().await;
                if absent.is_some() {
                    break;
                }
            }
            let is_absent = absent.is_some_and(|names| names.contains(&remote.peer.name));
            if is_absent {
                remote.mark_down(&"its own site counts it as down");
            }
            remote.absence.is_absent.store(is_absent, Relaxed);
            tokio::time::sleep(ASK_EVERY).await;
            remote.absence.is_asking.store(false, Relaxed);
        });
    }

    async fn ask_who_is_absent(&self) -> Option<Vec<Name>> {
        let ask = async { self.wan.pooled(LANE, &self.peer).await?.call(&Absent).await };
        let patience = CATALOG_TIME_MAX + 4 * self.round_trip().unwrap_or(TICK);
        tokio::time::timeout(patience, ask).await.ok()?.ok()?
    }
}
