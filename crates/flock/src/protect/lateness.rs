//! Which protected flocks' copies are late.
//!
//! The link node that runs a schedule keeps its deadline in memory, so asking reads no record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use catalog::{Node, Role};
use futures::future::join_all;
use jiff::Timestamp;
use parking_lot::Mutex;
use rpc::Router;
use serde::{Deserialize, Serialize};

use super::Protection;
use crate::Flocks;

/// However short the interval, a copy has this long to arrive. packaging/alerts.yml has the same rule.
const GRACE_S_MIN: f64 = 10.;
const TIMEOUT: Duration = Duration::from_secs(3);

impl Protection {
    /// The age of the newest copy, or of the schedule if there is none.
    pub fn exposure_s(&self, now: Timestamp) -> f64 {
        let since = self.arrived.filter(|arrived| *arrived <= now).unwrap_or(self.since);
        self.age_s.unwrap_or(now.duration_since(since).abs().as_secs_f64())
    }

    /// When it will be late, unless another copy arrives. It must have been read `now`.
    fn deadline(&self, now: Timestamp) -> Timestamp {
        let left_s = self.every_s + self.every_s.max(GRACE_S_MIN) - self.exposure_s(now);
        now + Duration::from_secs_f64(left_s.max(0.))
    }
}

/// One schedule's. It counts for as long as its task holds it.
#[derive(Default)]
pub struct Deadline(Mutex<Option<Timestamp>>);

impl Deadline {
    pub fn set(&self, protection: Option<&Protection>) {
        *self.0.lock() = protection.map(|it| it.deadline(Timestamp::now()));
    }
}

/// Those of the schedules that this node runs, by flock.
#[derive(Default)]
pub struct Deadlines(Mutex<BTreeMap<String, Weak<Deadline>>>);

impl Deadlines {
    pub fn add(&self, path: &str) -> Arc<Deadline> {
        let deadline = Arc::default();
        self.0.lock().insert(path.into(), Arc::downgrade(&deadline));
        deadline
    }

    fn missed(&self, now: Timestamp) -> Vec<String> {
        let mut all = self.0.lock();
        all.retain(|_, deadline| deadline.strong_count() > 0);
        let due = |deadline: &Weak<Deadline>| *deadline.upgrade()?.0.lock();
        let missed = all.iter().filter(|(_, deadline)| due(deadline).is_some_and(|due| due <= now));
        missed.map(|(path, _)| path.clone()).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct ListLate;

rpc::method!(ListLate, "flock.late.v1" -> Vec<String>);

pub fn serve(flocks: &Flocks, router: &Router) {
    router.handle_with(flocks, |flocks, _, ListLate| async move {
        flocks.deadlines.missed(Timestamp::now())
    });
}

/// The flocks whose copies are late, and the link nodes that are up and did not say.
pub async fn survey(flocks: &Flocks) -> (BTreeSet<String>, BTreeSet<format::Name>) {
    let members = flocks.members();
    let ask = async |node: &Node| {
        let late = flocks.site.endpoint().call(&node.peer(), &ListLate, TIMEOUT).await;
        late.map_err(|_| node.name.clone())
    };
    let others = members.up_with_role(Role::Link).filter(|node| node.name != flocks.me);
    let mut late = BTreeSet::from_iter(flocks.deadlines.missed(Timestamp::now()));
    let mut silent = BTreeSet::new();
    for answer in join_all(Vec::from_iter(others.map(ask))).await {
        match answer {
            Ok(theirs) => late.extend(theirs),
            Err(node) => _ = silent.insert(node),
        }
    }
    (late, silent)
}
