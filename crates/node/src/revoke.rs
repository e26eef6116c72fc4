//! Refusing the key of a node that was removed, here and at paired sites.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{Code, Problem};
pub(crate) use catalog::keys::Revoked;
use catalog::{Catalog, CatalogError, Node, Txn};
use format::Name;
use futures::future::join_all;
use rpc::{Endpoint, KeyId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Folder;
use crate::enrol::Enrolment;

/// Long enough for a heartbeat to bring news of the voters.
const SETTLE: Duration = Duration::from_secs(2);
const UNSEAT_TRIES: usize = 12;
const REPEAT: Duration = Duration::from_hours(1);

pub(crate) fn end(tx: &Txn, name: &Name, enrolment: &Enrolment) {
    enrolment.key().iter().for_each(|key| Revoked::record(tx, name, key));
}

/// A removed voter needs its key for as long as it has a seat. A join would revoke that key, or else bring
/// the node back on a token alone.
pub(crate) async fn require_no_seat(catalog: &Catalog, removed: &Name) -> Result<(), Problem> {
    for _ in 0..UNSEAT_TRIES {
        if catalog.ask_voters().await?.iter().all(|voter| voter.name != *removed) {
            return Ok(());
        }
        sleep(SETTLE / 4).await;
    }
    Err(Code::Conflict.because(format!(
        "node {removed} was removed, and the catalog still needs its vote; start the voters that are \
         down and join again, or choose another --name"
    )))
}

/// What a node keeps in its own folder, since it answers calls before it has reached the catalog.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Refused {
    pub here: BTreeSet<KeyId>,
    pub anywhere: BTreeSet<KeyId>,
    /// Of removed nodes that may still have to answer. Only a restore refuses these.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub leaving: BTreeSet<KeyId>,
}

impl Refused {
    pub fn of<'a>(records: impl Iterator<Item = (&'a String, &'a Revoked)> + Clone) -> Self {
        let key = |(key, _): (&String, _)| KeyId(key.clone());
        let here = records.clone().filter(|(_, revoked)| revoked.by_this_site).map(key).collect();
        Self { here, anywhere: records.map(key).collect(), leaving: BTreeSet::new() }
    }

    /// The nodes that were removed, and whose keys have yet to be revoked.
    pub fn leaving(nodes: &[(String, Node)], enrolments: &[(String, Enrolment)]) -> Self {
        let staying = BTreeSet::from_iter(nodes.iter().map(|(name, _)| name));
        let removed = enrolments.iter().filter(|(name, _)| !staying.contains(name));
        Self { leaving: removed.filter_map(|(_, it)| it.key()).collect(), ..Self::default() }
    }

    pub fn extend(&mut self, more: Self) {
        self.here.extend(more.here);
        self.anywhere.extend(more.anywhere);
        self.leaving = &(&self.leaving | &more.leaving) - &self.here;
    }

    /// The records that say so in a restored catalog, by their keys.
    pub fn records(&self) -> impl Iterator<Item = (&str, Revoked)> {
        let is_own = |key| self.here.contains(key) || self.leaving.contains(key);
        let all = self.anywhere.union(&self.leaving);
        all.map(move |key| (&*key.0, Revoked { by_this_site: is_own(key) }))
    }
}

/// Keeps a node's endpoints in step with the catalog. The list only grows, since a
/// restored catalog has forgotten the removals after its backup.
pub(crate) async fn follow(folder: Folder, catalog: Catalog, wan: Option<Endpoint>) {
    let mut records = catalog.mirror::<Revoked>("").await;
    let mut refused = folder.refused().unwrap_or_default();
    loop {
        refused.extend(Refused::of(records.borrow_and_update().iter()));
        catalog.endpoint().set_revoked(refused.here.clone());
        wan.iter().for_each(|wan| wan.set_revoked(refused.anywhere.clone()));
        if records.changed().await.is_err() {
            return;
        }
    }
}

/// A link node's task. It follows a removal instead of being part of it, because a removed voter must go on voting
/// until the others have agreed to do without it.
pub(crate) async fn revoke_removed(catalog: Catalog) {
    let (mut members, mut voters) = (catalog.members_loaded().await, catalog.voters());
    loop {
        let known = Vec::from_iter(members.borrow().nodes().map(|node| node.name.clone()));
        voters.mark_unchanged();
        sleep(SETTLE).await;
        if revoke_departed(&catalog).await.is_err() {
            continue;
        }
        let changed = members.wait_for(|now| !now.nodes().map(|node| &node.name).eq(&known));
        tokio::select! {
            _ = async { changed.await.map(drop) } => {}
            _ = voters.changed() => {}
            () = sleep(REPEAT) => {}
        }
    }
}

/// Gives [`revoke_removed`] time for the nodes that were just removed. A voter may be needed for longer,
/// and this node would not live to answer its own removal, so it is only [leaving](Refused::leaving).
pub(crate) async fn await_departed(catalog: &Catalog) -> Result<(), CatalogError> {
    let (nodes, enrolments) = catalog.snapshot2::<Node, Enrolment>().await?;
    let mut staying = BTreeSet::from_iter(nodes.iter().map(|(name, _)| name.as_str()));
    staying.insert(catalog.endpoint().name());
    let departed = enrolments.iter().filter(|(name, _)| !staying.contains(name.as_str()));
    let waits = departed.map(|(name, _)| catalog.wait::<Enrolment>(name, |it| it.is_none()));
    let _or_later = timeout(3 * SETTLE, join_all(Vec::from_iter(waits))).await;
    Ok(())
}

async fn revoke_departed(catalog: &Catalog) -> Result<(), CatalogError> {
    let (nodes, enrolments) = catalog.snapshot2::<Node, Enrolment>().await?;
    let mut staying = BTreeSet::from_iter(nodes.into_iter().map(|(name, _)| name));
    let voters = catalog.ask_voters().await?;
    // The caller learns of a seat's end from heartbeats, so they must have brought its beginning.
    if voters != *catalog.voters().borrow() {
        return Err(CatalogError::Unavailable);
    }
    staying.extend(voters.iter().map(|voter| voter.name.to_string()));
    for (name, _) in enrolments.iter().filter(|(name, _)| !staying.contains(name)) {
        let revoke = |tx: Txn| async move {
            if let (None, Some(enrolment)) =
                tokio::try_join!(tx.get::<Node>(name), tx.get::<Enrolment>(name))?
            {
                Name::new(name).iter().for_each(|name| end(&tx, name, &enrolment));
                tx.delete::<Enrolment>(name);
            }
            Ok::<_, CatalogError>(())
        };
        catalog.transact(revoke).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_link_node_that_was_away_spares_a_removed_voter_that_still_has_its_seat() {
        let cluster = catalog::testing::Cluster::start(2).await;
        let enrol = async |name: &str| {
            let public_pem = rpc::NodeKey::generate().unwrap().public_pem;
            let key = KeyId::of_pem(&public_pem).unwrap();
            cluster.catalog().put(name, &Enrolment { public_pem }).await.unwrap();
            key
        };
        let (_, retired) = (enrol("catalog1").await, enrol("retired").await);
        // With both gone, neither has anyone to give its seat to.
        let remove = |tx: Txn| async move {
            ["catalog0", "catalog1"].into_iter().for_each(|name| tx.delete::<Node>(name));
            Ok::<_, CatalogError>(())
        };
        cluster.catalog().transact(remove).await.unwrap();

        let returning = Catalog::connect(cluster.endpoint("link"), vec![cluster.peer(0)]);
        let _too_soon = revoke_departed(&returning).await;
        revoke_departed(&cluster.catalog()).await.unwrap();
        let revoked = returning.list::<Revoked>("").await.unwrap();
        assert_eq!(Vec::from_iter(revoked.into_iter().map(|(key, _)| key)), [retired.0]);
    }

    #[test]
    fn stored_revocations_keep_their_meaning() {
        let public_pem = "-----BEGIN PUBLIC KEY-----\nYWJj\n-----END PUBLIC KEY-----\n";
        // The published BLAKE3 hash of "abc".
        let own = "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85";
        assert_eq!(KeyId::of_pem(public_pem).unwrap().0, own);

        let table = format!(r#"{{"{own}":{{"by_this_site":true}},"ff":{{"by_this_site":false}}}}"#);
        let table: std::collections::BTreeMap<_, _> = serde_json::from_str(&table).unwrap();
        let file = format!(r#"{{"here":["{own}"],"anywhere":["{own}","ff"]}}"#);
        assert!(Refused::of(table.iter()) == serde_json::from_str(&file).unwrap());
    }
}
