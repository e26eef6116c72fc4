//! Nodes that joined while another was away, or after the backup that their site was restored from.
//!
//! Each shows its [`References`] to those that refuse it. With no catalog to ask, they let it in. A restored
//! catalog that lacks its key only takes its locks and revoked credentials, since the chain may begin at a
//! lost machine. A node also tells those whom it refuses itself, so that a rebuilt site hears of its locks.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use catalog::keys::KnownKey;
use catalog::{CatalogError, Enrolment, Node, Restored, Txn};
use flock::ForgottenSite;
use futures::future::join_all;
use parking_lot::Mutex;
use rpc::{Holder, KeyId, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{ASK_TIMEOUT, Doorman, References, ask};
use crate::enrol;
use crate::memory::Memory;

const TIMEOUT: Duration = Duration::from_secs(10);
const REPEAT_MIN: Duration = Duration::from_secs(2);

/// From a node that was taken for a stranger.
#[derive(Serialize, Deserialize)]
struct Introduce {
    references: References,
    /// The locks and revoked credentials of its [`Memory`], as JSON.
    memory: String,
}

rpc::method!(Introduce, "node.introduce.v2" -> (), Stranger);

/// The references that were good when they were shown.
pub(super) type Introduced = Mutex<HashMap<Holder, References>>;

pub(super) fn serve(doorman: &Arc<Doorman>, router: &Router) {
    router.handle_with(doorman, |it, call, word| async move {
        it.hear_latecomer(&call.holder, &word).await;
    });
}

impl Doorman {
    pub async fn introduce_when_refused(self: Arc<Self>) {
        loop {
            tokio::select! {
                () = self.endpoint().taken_for_stranger() => {}
                () = self.refused_a_member.notified() => {}
            }
            let folder = self.folder.clone();
            let read = move || {
                let memory =
                    serde_json::to_string(&Memory::in_folder(&folder)?.locks_and_credentials())?;
                anyhow::Ok(Introduce { references: folder.references()?, memory })
            };
            match rpc::joined(rpc::spawn_blocking(read)).await {
                Ok(word) => {
                    let peers = self.witnesses();
                    let calls = peers
                        .iter()
                        .map(|it| ask(self.endpoint(), it, &word, ASK_TIMEOUT, TIMEOUT));
                    join_all(Vec::from_iter(calls)).await;
                }
                Err(error) => tracing::warn!("cannot tell the site who this node is: {error:#}"),
            }
            sleep(REPEAT_MIN).await;
        }
    }

    /// Whether they lead back to an enrolled node or, if `or_predecessor`, to a machine whose place this one
    /// has taken.
    pub(super) fn is_referred(
        &self,
        holder: &Holder,
        references: &References,
        or_predecessor: bool,
    ) -> bool {
        let is_revoked = |key: &KeyId| self.endpoint().is_revoked(key);
        let counts =
            |(name, key): &(_, _)| !is_revoked(key) || or_predecessor && *name == self.me.name;
        let known = Vec::from_iter(self.roll().keys.iter().filter(counts).map(|(_, key)| key));
        references.vouch_for(holder, |key| known.contains(key), is_revoked)
    }

    /// This node would let their author in, so it risks no more by letting the holder in.
    pub(super) fn has_good_references(&self, holder: &Holder) -> bool {
        let shown = self.introduced.lock().get(holder).cloned();
        shown.is_some_and(|references| self.is_referred(holder, &references, false))
    }

    async fn hear_latecomer(&self, caller: &Holder, word: &Introduce) -> Option<()> {
        let (catalog, Holder { name, key, .. }) = (&self.catalog, caller);
        self.is_referred(caller, &word.references, true).then_some(())?;
        self.introduced.lock().insert(caller.clone(), word.references.clone());
        catalog.get::<Restored>(Restored::KEY).await.ok()??;
        let memory: Memory = serde_json::from_str(&word.memory).ok()?;
        memory.locks_and_credentials().repeat(catalog).await.ok()?;

        // A member that has been missing since the restore is let in, at its own address.
        (!ForgottenSite::has_heard(catalog, name).await.ok()?).then_some(())?;
        let peer = catalog.get::<Node>(name).await.ok()??.peer();
        let found = timeout(ASK_TIMEOUT, self.endpoint().connect_to_anyone(&peer)).await;
        (found.ok()?.ok()?.peer() == caller).then_some(())?;
        let known = &KnownKey::new(name, key);
        let admit = |tx: Txn| async move {
            if !enrol::is_revoked(&tx, tx.get::<Enrolment>(name).await?.as_ref()).await? {
                tx.put(&known.path(), known);
            }
            Ok::<_, CatalogError>(())
        };
        catalog.transact(admit).await.ok()
    }
}
