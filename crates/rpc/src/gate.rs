//! Who is let in. A certificate shows only that its holder once had a site's authority's key at hand,
//! as every node and every backup has.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use format::Name;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::KeyId;

/// How long the result of an inquiry stands.
const ADMISSION_LASTS: Duration = Duration::from_secs(10);
const REFUSAL_LASTS: Duration = Duration::from_secs(1);

/// Whoever is at the other end of a connection.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Holder {
    pub name: Name,
    pub key: KeyId,
    /// The certificate of the authority that signed the holder's, if that is another site's.
    pub authority: Option<Arc<str>>,
}

/// Each may do what those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It is told so, and stops.
    Removed,
    /// It has a good certificate, and nothing else.
    Stranger,
    /// It is bringing back a site that does not work.
    Rebuilder,
    Enrolled,
}

/// Knows which keys are enrolled, under which names.
pub trait Gate: Send + Sync {
    /// As far as is known without asking. Called for every request.
    fn standing(&self, holder: &Holder) -> Standing;

    /// Called when that is too low, once at a time for each holder.
    fn inquire(self: Arc<Self>, holder: Holder) -> BoxFuture<'static, Standing>;
}

/// How peers have refused an endpoint's own key.
#[derive(Default)]
pub(crate) struct Refusals {
    pub as_removed: CancellationToken,
    pub as_stranger: Notify,
}

/// One endpoint's checks. With no gate, every key that is not revoked counts as enrolled.
#[derive(Clone, Default)]
pub(crate) struct Door(Arc<Inner>);

#[derive(Default)]
struct Inner {
    revoked: ArcSwap<BTreeSet<KeyId>>,
    gate: OnceLock<Arc<dyn Gate>>,
    inquiries: Mutex<HashMap<Holder, Shared<BoxFuture<'static, Standing>>>>,
}

impl Door {
    pub fn set_revoked(&self, keys: BTreeSet<KeyId>) {
        self.0.revoked.store(Arc::new(keys));
    }

    pub fn is_revoked(&self, key: &KeyId) -> bool {
        self.0.revoked.load().contains(key)
    }

    pub fn revoked_keys(&self) -> BTreeSet<KeyId> {
        BTreeSet::clone(&self.0.revoked.load())
    }

    pub fn set_gate(&self, gate: Arc<dyn Gate>) {
        assert!(self.0.gate.set(gate).is_ok(), "an endpoint has one gate");
    }

    /// Makes an inquiry only if what is known falls short of the `wanted`.
    pub async fn standing(&self, holder: &Holder, wanted: Standing) -> Standing {
        if self.is_revoked(&holder.key) {
            return Standing::Removed;
        }
        let Some(gate) = self.0.gate.get() else { return Standing::Enrolled };
        match gate.standing(holder) {
            known if known >= wanted => known,
            _ => self.inquiry(gate, holder).await,
        }
    }

    /// It is a task of its own, since it may wait for a dial that waits for it, and must outlive
    /// callers with short time limits.
    fn inquiry(
        &self,
        gate: &Arc<dyn Gate>,
        holder: &Holder,
    ) -> Shared<BoxFuture<'static, Standing>> {
        let begin = || {
            let task = tokio::spawn(gate.clone().inquire(holder.clone()));
            let result = crate::joined(task).boxed().shared();
            let (door, holder, ended) = (self.clone(), holder.clone(), result.clone());
            tokio::spawn(async move {
                let is_in = ended.await == Standing::Enrolled;
                tokio::time::sleep(if is_in { ADMISSION_LASTS } else { REFUSAL_LASTS }).await;
                door.0.inquiries.lock().remove(&holder);
            });
            result
        };
        self.0.inquiries.lock().entry(holder.clone()).or_insert_with(begin).clone()
    }

    /// Checks the node that was dialled.
    pub async fn admit(&self, holder: &Holder, dialled: &Name, wanted: Standing) -> io::Result<()> {
        // A certificate can be good for several names, and only its first is judged.
        if holder.name != *dialled {
            return Err(io::Error::other(format!("it is node {}", holder.name)));
        }
        match self.standing(holder, wanted).await {
            Standing::Removed => Err(io::Error::other("it was removed from its site")),
            found if found < wanted && holder.authority.is_some() => Err(io::Error::other(
                "its key is not known here; if its site was rebuilt, run `flockshift site pair` for the two",
            )),
            found if found < wanted => Err(io::Error::other("its key is not enrolled in its site")),
            _ => Ok(()),
        }
    }
}
