//! Nodes whose keys a restore could not gather, since no node that it reached knew them.
//!
//! Each has a [`Reference`] from the node that enrolled it, which a backup is not enough to forge.
//! Its author may be a lost machine, so a reference alone only adds locks and revokes credentials.

use std::sync::Arc;
use std::time::Duration;

use catalog::keys::KnownKey;
use catalog::{CatalogError, Enrolment, Node, Restored, Txn};
use flock::ForgottenSite;
use futures::future::join_all;
use rpc::{Holder, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::partners::Reference;
use super::{ASK_TIMEOUT, Doorman, OTHERS_ASKED};
use crate::enrol;
use crate::memory::Memory;

const TIMEOUT: Duration = Duration::from_secs(10);
const REPEAT_MIN: Duration = Duration::from_secs(2);

/// From a node that was taken for a stranger.
#[derive(Serialize, Deserialize)]
struct Introduce {
    references: Vec<Reference>,
    /// Its [`Memory`], as JSON.
    memory: String,
}

rpc::method!(Introduce, "node.introduce.v1" -> (), Stranger);

pub(super) fn serve(doorman: &Arc<Doorman>, router: &Router) {
    router.handle_with(doorman, |it, call, word| async move {
        it.hear_latecomer(&call.holder, &word).await;
    });
}

impl Doorman {
    pub async fn introduce_when_refused(self: Arc<Self>) {
        loop {
            self.endpoint().taken_for_stranger().await;
            let folder = self.folder.clone();
            let read = move || {
                let memory = serde_json::to_string(&Memory::in_folder(&folder)?)?;
                anyhow::Ok(Introduce { references: folder.references()?, memory })
            };
            match rpc::joined(rpc::spawn_blocking(read)).await {
                Ok(word) => {
                    let peers = self.witnesses();
                    let calls = peers.iter().map(|it| self.endpoint().call(it, &word, TIMEOUT));
                    join_all(Vec::from_iter(calls)).await;
                }
                Err(error) => tracing::warn!("cannot tell the site who this node is: {error:#}"),
            }
            sleep(REPEAT_MIN).await;
        }
    }

    /// By an enrolled node, or by the machine whose place this one has taken.
    fn is_referred(&self, caller: &Holder, references: &[Reference]) -> bool {
        let authors = references.iter().take(OTHERS_ASKED).filter_map(|it| it.author(caller));
        let authors = Vec::from_iter(authors);
        self.roll().keys.iter().any(|(name, key)| {
            authors.contains(&key) && (name == self.me.name || !self.endpoint().is_revoked(&key))
        })
    }

    async fn hear_latecomer(&self, caller: &Holder, word: &Introduce) -> Option<()> {
        let (catalog, Holder { name, key, .. }) = (&self.catalog, caller);
        self.is_referred(caller, &word.references).then_some(())?;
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
