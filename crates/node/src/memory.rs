//! The facts that no restore may undo: locks, revocations, withdrawn rights, pairings and nodes' keys.
//!
//! Every node keeps them in its own folder, and a command that adds one is confirmed only once enough
//! do. A restore gathers them from the nodes that it has fenced, so the restored catalog has them before
//! it obeys anyone. A node that it missed reports later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow};
use api::{Code, Credential, Problem};
use catalog::{Catalog, CatalogError, Dump, Enrolment, Node, Txn, keepers};
use flock::{Pledge, Withdrawal};
use format::Name;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use link::PairedSite;
use rpc::{Endpoint, Peer, Router};
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::admission::Roll;
use crate::revoke::{self, Refused, Revoked};

const TIMEOUT: Duration = Duration::from_secs(10);
const LEARN_TIMEOUT: Duration = Duration::from_secs(4);
const ASKED_AT_ONCE: usize = 32;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// Only in what a node recites, and in a log.
    roll: Roll,
    refused: Refused,
    revoked_credentials: BTreeSet<String>,
    withdrawals: BTreeMap<String, Withdrawal>,
    locks: BTreeMap<String, Pledge>,
    pub ever_paired: BTreeSet<Name>,
}

type Table<R> = Vec<(String, R)>;
type Tables =
    (Table<Revoked>, Table<Credential>, Table<Withdrawal>, Table<Pledge>, Table<PairedSite>);

/// Asks a node for its [`Memory`]. That comes as JSON, the only form that records have.
#[derive(Serialize, Deserialize)]
struct Recite;

rpc::method!(Recite, "node.recite.v1" -> Result<String, String>, Rebuilder);

/// Adds to a node's memory. The answer says whether that is on its disk.
#[derive(Serialize, Deserialize)]
struct Learn(String);

rpc::method!(Learn, "node.learn.v1" -> bool);

/// Succeeds once every restore will find what the catalog has now.
pub(crate) async fn spread(catalog: Catalog) -> Result<(), Problem> {
    revoke::await_departed(&catalog).await?;
    // In this order, so that a key that is revoked meanwhile is in one or the other.
    let (nodes, enrolments) = catalog.snapshot2::<Node, Enrolment>().await?;
    let mut memory = catalog.transact(Memory::in_catalog).await?;
    memory.refused.extend(Refused::leaving(&nodes, &enrolments));
    let (request, endpoint) = (&Learn(serde_json::json!(memory).to_string()), catalog.endpoint());
    let store =
        |node| async move { endpoint.call(&node, request, LEARN_TIMEOUT).await == Ok(true) };
    keepers::spread(&catalog, store).await?.then_some(()).ok_or_else(|| {
        Code::Unavailable.because(
            "the change is in force, but too few storage nodes could record it for it to outlast a \
             restore; start them, or make room in their --dir",
        )
    })
}

pub(crate) fn store_withdrawals_of(flocks: &flock::Flocks, catalog: Catalog) {
    flocks.store_withdrawals_by(Box::new(move || {
        spread(catalog.clone()).map(|it| it.is_ok()).boxed()
    }));
}

pub(crate) fn serve(folder: &Folder, router: &Router) {
    router.handle_with(folder, |folder, _, Learn(text)| async move {
        let learn = move || serde_json::from_str::<Memory>(&text)?.add_to(&folder);
        rpc::joined(rpc::spawn_blocking(learn)).await.is_ok()
    });
    router.handle_with(folder, |folder, _, Recite| async move {
        let recite = move || anyhow::Ok(serde_json::to_string(&Memory::in_folder(&folder)?)?);
        rpc::joined(rpc::spawn_blocking(recite)).await.map_err(|error| format!("{error:#}"))
    });
}

pub(crate) fn revoked<'a>(
    credentials: impl IntoIterator<Item = (&'a String, &'a Credential)>,
) -> impl Iterator<Item = String> {
    credentials.into_iter().filter(|(_, it)| it.revoked).map(|(key, _)| key.clone())
}

/// The record to store for a revoked credential, unless the `known` one will do. A catalog that never had
/// it gets one too, so that later nodes learn of it.
fn revoke_again(key: &str, known: Option<Credential>) -> Option<Credential> {
    let known = known.unwrap_or_else(|| Credential {
        name: format!("revoked-{key:.8}"),
        role: api::Role::ReadOnly,
        ..Credential::first_admin()
    });
    (!known.revoked).then_some(Credential { revoked: true, ..known })
}

impl Memory {
    pub fn in_folder(folder: &Folder) -> anyhow::Result<Self> {
        let mut roll = Roll::default();
        roll.extend(folder.roll()?.unwrap_or_default());
        if let Some(settings) = folder.settings()? {
            roll.keys.extend([(settings.name, folder.key_id()?)]);
        }
        Ok(Self {
            roll,
            refused: folder.refused()?,
            revoked_credentials: folder.revoked_credentials()?,
            withdrawals: folder.withdrawals()?,
            locks: folder.locks()?,
            ever_paired: folder.ever_paired()?,
        })
    }

    /// For a log that a restore drops. The nodes may have had no time or room to copy it.
    pub fn in_log(log: &Dump) -> Result<Self, CatalogError> {
        let mut memory =
            Self::in_tables((log.list()?, log.list()?, log.list()?, log.list()?, log.list()?));
        memory.roll = Roll::in_records(log)?;
        memory.refused.extend(Refused::leaving(&log.list()?, &log.list()?));
        Ok(memory)
    }

    async fn in_catalog(tx: Txn) -> Result<Self, CatalogError> {
        tokio::try_join!(tx.list(""), tx.list(""), tx.list(""), tx.list(""), tx.list(""))
            .map(Self::in_tables)
    }

    fn in_tables((keys, credentials, withdrawals, locks, sites): Tables) -> Self {
        Self {
            roll: Roll::default(),
            refused: Refused::of(BTreeMap::from_iter(keys).iter()),
            revoked_credentials: revoked(&BTreeMap::from_iter(credentials)).collect(),
            withdrawals: BTreeMap::from_iter(withdrawals),
            locks: BTreeMap::from_iter(locks),
            ever_paired: sites.into_iter().map(|(_, it)| it.name).collect(),
        }
    }

    pub fn locks_and_credentials(self) -> Self {
        Self { locks: self.locks, revoked_credentials: self.revoked_credentials, ..Self::default() }
    }

    fn add_to(self, folder: &Folder) -> anyhow::Result<()> {
        folder.add_refused(self.refused)?;
        folder.add_revoked_credentials(Vec::from_iter(self.revoked_credentials))?;
        folder.add_withdrawals(&self.withdrawals)?;
        folder.add_locks(&self.locks)?;
        folder.add_paired(self.ever_paired.into_iter())
    }

    pub async fn of(endpoint: &Endpoint, node: &Peer, limit: Duration) -> anyhow::Result<Self> {
        let text = endpoint.call(node, &Recite, limit).await?.map_err(|cause| anyhow!(cause))?;
        Ok(serde_json::from_str(&text)?)
    }

    /// Those that differ, of this node's and the `others'`. Fails unless each answers.
    pub async fn gather(
        folder: &Folder,
        endpoint: &Endpoint,
        others: &BTreeSet<Peer>,
    ) -> anyhow::Result<Vec<Self>> {
        let ask = async |node: &Peer| {
            Self::of(endpoint, node, TIMEOUT).await.with_context(|| {
                format!(
                    "node {} did not say which locks and revocations it keeps, and the old catalog \
                     is stopped already; mend that node, and repeat this command",
                    node.name
                )
            })
        };
        let mut answers =
            stream::iter(Vec::from_iter(others.iter().map(ask))).buffer_unordered(ASKED_AT_ONCE);
        let mut all = vec![Self::in_folder(folder)?];
        while let Some(memory) = answers.try_next().await? {
            if !all.contains(&memory) {
                all.push(memory);
            }
        }
        Ok(all)
    }

    pub fn repeat_in_backup(&self, dump: &mut Dump) -> Result<(), CatalogError> {
        self.roll.repeat_in_backup(dump)?;
        self.withdrawals.values().try_for_each(|it| it.repeat_in_backup(dump))?;
        self.locks.iter().try_for_each(|(key, pledge)| pledge.repeat_in_backup(key, dump))?;
        for (key, revoked) in self.refused.records() {
            if revoked.adds_to(dump.get(key)?) {
                dump.put(key, &revoked);
            }
        }
        for key in &self.revoked_credentials {
            if let Some(revoked) = revoke_again(key, dump.get(key)?) {
                dump.put(key, &revoked);
            }
        }
        Ok(())
    }

    /// As [`Self::repeat_in_backup`], once the backup has become the catalog.
    pub async fn repeat(&self, catalog: &Catalog) -> Result<(), CatalogError> {
        let revoke = |tx: Txn| async move {
            for (key, revoked) in self.refused.records() {
                if revoked.adds_to(tx.get(key).await?) {
                    tx.put(key, &revoked);
                }
            }
            for key in &self.revoked_credentials {
                if let Some(revoked) = revoke_again(key, tx.get(key).await?) {
                    tx.put(key, &revoked);
                }
            }
            for withdrawal in self.withdrawals.values() {
                withdrawal.repeat(&tx).await?;
            }
            Ok::<_, CatalogError>(())
        };
        catalog.transact(revoke).await?;
        for (key, pledge) in &self.locks {
            catalog.transact(|tx| pledge.repeat(key, tx)).await?;
        }
        Ok(())
    }
}
