//! Two histories of one site, and how each is kept from destroying the other.
//!
//! A blind restore may have missed nodes that still run the site. So its epoch fences only the nodes
//! that it knew. Any node whose own roster shows that it missed some refuses it, and both sides record a
//! [`Fork`]. An epoch's number shows whether it may be blind, so no other is ever checked.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use format::Name;
use rpc::{Endpoint, Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::pledge::Pledge;
use super::roster::{Roster, Version};
use super::rounds::{CALL_TIMEOUT, LANE};
use super::takeover::{belongs_to, may_be_blind};
use super::witness::{Promise, Witness};
use crate::{Catalog, CatalogError, Record, Txn};

/// A term this little above one that was checked is of the same epoch.
const SAME_EPOCH_MAX: u64 = 1 << 20;

/// What a blind restore knew. Every later roster carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindRestore {
    pub epoch: u64,
    /// That of the newest roster that it found.
    pub found: Version,
    pub nodes: BTreeSet<Name>,
}

impl Roster {
    /// Whether a node with this roster has seen the site grow in a way that the `later` one never heard of.
    pub fn is_missed_by(&self, later: &Self) -> bool {
        later.blind_restores.iter().any(|restore| {
            restore.found < self.version
                && self.version.epoch < restore.epoch
                && self.members.keys().any(|name| !restore.nodes.contains(name))
        })
    }
}

/// Another history of the site. Nothing is collected while one is recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fork {
    /// The node follows it. Keyed by the node's name.
    Followed { node: Name },
    /// The node has given up a log with changes that no restore saw, and saved it as a backup.
    Saved { node: Name, file: PathBuf, revision: u64, flocks: BTreeSet<String> },
}

impl Record for Fork {
    const TABLE: &'static str = "fork";
}

impl Fork {
    pub(crate) fn key(&self) -> String {
        match self {
            Self::Followed { node } => node.to_string(),
            Self::Saved { node, revision, .. } => format!("{node}/{revision}"),
        }
    }

    /// Takes the operator's word that the other histories may be lost. Their files stay.
    pub async fn dismiss_all(tx: Txn) -> Result<(), CatalogError> {
        tx.list::<Self>("").await?.iter().for_each(|(key, _)| tx.delete::<Self>(key));
        Ok(())
    }
}

impl std::fmt::Display for Fork {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        const NAMED_MAX: usize = 10;
        match self {
            Self::Followed { node } => write!(
                f,
                "the site has forked: {node} follows another catalog, since one of the two was \
                 restored without knowing of the other; choose one, stop the nodes of the other, and \
                 join them again or remove them"
            ),
            Self::Saved { node, file, revision, flocks } => {
                let mut names = Vec::from_iter(flocks.iter().take(NAMED_MAX).map(String::as_str));
                names.extend((flocks.len() > NAMED_MAX).then_some("and more"));
                write!(
                    f,
                    "the site has forked: {node} had changes to {} that the restore did not see, up \
                     to revision {revision}; go back to them with `site restore {} --force` there, or \
                     let them go with `gc --dismiss-forks`",
                    names.join(", "),
                    file.display()
                )
            }
        }
    }
}

/// Asks whether the caller, which has this roster, is on another side of a fork. The nodes that a blind
/// restore missed are strangers to it.
#[derive(Serialize, Deserialize)]
struct IsForked(Roster);

rpc::method!(IsForked, "catalog.is-forked.v1" -> bool, Stranger);

/// For a node that has just joined the catalog of this epoch, which is the operator's choice of a side.
pub fn choose_epoch(dir: &Path, epoch: u64) -> std::io::Result<()> {
    Pledge::raise(dir, epoch, None).map(drop)
}

impl Witness {
    async fn pledge(&self) -> Option<Pledge> {
        let dir = self.dir.clone();
        rpc::joined(rpc::spawn_blocking(move || Pledge::read(&dir))).await.ok()
    }

    /// Whether this node may take up a term or an epoch that it has heard of from `peer`. If so, it can
    /// tell the next node what that epoch knew.
    pub(crate) async fn may_follow(&self, endpoint: &Endpoint, peer: &Peer, number: u64) -> bool {
        if !may_be_blind(number) || number <= self.checked.load(Relaxed) + SAME_EPOCH_MAX {
            return true;
        }
        let check = async {
            let own = self.pledge().await?;
            if number > own.promise + SAME_EPOCH_MAX {
                let asking = Promise::default();
                let answer = endpoint.call_on(LANE, peer, &asking, CALL_TIMEOUT).await;
                let roster = answer.ok()??.1.roster?;
                let epoch = roster.version.epoch;
                (belongs_to(number, epoch) && !own.refuses(&roster)).then_some(())?;
                let dir = self.dir.clone();
                // With a full disk this node goes on, and the next asks another.
                let _or_not =
                    rpc::spawn_blocking(move || Pledge::raise(&dir, epoch, Some(roster))).await;
            }
            self.checked.fetch_max(number, Relaxed);
            Some(())
        };
        Box::pin(check).await.is_some()
    }

    pub(super) async fn refuses(&self, roster: &Roster) -> bool {
        !roster.blind_restores.is_empty()
            && self.pledge().await.is_some_and(|it| it.refuses(roster))
    }

    /// For a node that runs, and will not say which catalog it follows or follows one that is refused.
    pub(crate) async fn look_for_fork(&self, endpoint: &Endpoint, peer: &Peer) -> Option<()> {
        let question = IsForked(self.pledge().await?.roster?);
        endpoint.call(peer, &question, CALL_TIMEOUT).await.ok()?.then_some(())?;
        self.forks.try_send(peer.name.clone()).ok()
    }
}

impl Pledge {
    fn refuses(&self, later: &Roster) -> bool {
        self.promise < later.version.epoch
            && self.roster.as_ref().is_some_and(|own| own.is_missed_by(later))
    }
}

impl Catalog {
    /// See [`Witness::may_follow`]. A client that is no node follows any.
    pub(crate) async fn may_follow(&self, peer: &Peer, number: u64) -> bool {
        self.route().may_follow(peer, number).await
    }

    pub(super) fn answer_about_forks(&self, router: &Router) {
        router.handle_with(self, |catalog, call, IsForked(theirs)| async move {
            let Some(witness) = catalog.own_witness() else { return false };
            let Some(own) = witness.pledge().await else { return false };
            // A stranger's word counts only where a restore here has left room for it.
            let was_missed = own.roster.as_ref().is_some_and(|own| theirs.is_missed_by(own));
            if was_missed && theirs.members.contains_key(&call.caller) {
                let _or_next_time = witness.forks.try_send(call.caller.clone());
            }
            was_missed || own.refuses(&theirs)
        });
    }

    /// Records each node that was found on the other side. They are found again every few seconds.
    pub(super) async fn record_forks(&self, mut found: mpsc::Receiver<Name>) {
        while let Some(node) = found.recv().await {
            let fork = &Fork::Followed { node };
            let record = |tx: Txn| async move {
                if tx.get::<Fork>(&fork.key()).await?.is_none() {
                    tracing::error!("{fork}");
                    tx.put(&fork.key(), fork);
                }
                Ok::<_, CatalogError>(())
            };
            let _or_next_time = self.transact(record).await;
        }
    }

    /// This node is on no other side of a catalog that it follows.
    pub(super) async fn end_own_fork(&self) -> Option<()> {
        self.latest_restore().wait_for(|epoch| may_be_blind(*epoch)).await.ok()?;
        let me = self.endpoint().name();
        loop {
            self.wait::<Fork>(me, |fork| fork.is_some()).await.ok()?;
            let _or_again = self.delete::<Fork>(me).await;
        }
    }
}
