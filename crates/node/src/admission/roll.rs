//! A node's own copy of who belongs to its site, since it answers calls before it has reached the catalog.

use std::collections::{BTreeMap, BTreeSet};

use catalog::keys::{self, KnownKey, NodeKeys};
use catalog::{Catalog, CatalogError, Dump, Enrolment, Epoch, Node, Restored, Txn};
use format::Name;
use rpc::{Holder, KeyId, Peer};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

type Table<R> = BTreeMap<String, R>;
type Rows<R> = Vec<(String, R)>;
type AllRows = (Rows<Node>, Rows<Enrolment>, Rows<KnownKey>, Rows<Restored>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// With those that have been revoked since.
    pub keys: NodeKeys,
    /// Whom to ask about any other key.
    pub peers: BTreeSet<Peer>,
    /// That of the catalog which this is from.
    pub epoch: u64,
    /// A machine that has begun a later epoch under a new key, until its catalog has been heard.
    pub rebuilder: Option<Rebuilder>,
    /// Those that `node admit` was given on this machine, until a catalog lists them.
    #[serde(default)]
    pub admitted: NodeKeys,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rebuilder {
    pub name: Name,
    pub key: KeyId,
    pub epoch: u64,
}

impl Roll {
    fn of(
        nodes: &Table<Node>,
        bound: &Table<Enrolment>,
        known: &Table<KnownKey>,
        restores: &Table<Restored>,
    ) -> Self {
        let mut peers = BTreeSet::from_iter(nodes.values().flat_map(Node::whereabouts));
        for it in known.values().filter(|it| !nodes.contains_key(it.name.as_str())) {
            let at = |address: &String| Peer { name: it.name.clone(), address: address.clone() };
            peers.extend(it.addresses.iter().map(at));
        }
        let Epoch(epoch) = Epoch::of(restores.get(Restored::KEY));
        Self { keys: keys::named(bound, known), peers, epoch, ..Self::default() }
    }

    fn of_rows((nodes, bound, known, restores): AllRows) -> Self {
        fn table<R>(rows: Rows<R>) -> Table<R> {
            Table::from_iter(rows)
        }
        Self::of(&table(nodes), &table(bound), &table(known), &table(restores))
    }

    pub fn in_records(records: &Dump) -> Result<Self, CatalogError> {
        Ok(Self::of_rows((records.list()?, records.list()?, records.list()?, records.list()?)))
    }

    pub async fn in_catalog(tx: Txn) -> Result<Self, CatalogError> {
        tokio::try_join!(tx.list(""), tx.list(""), tx.list(""), tx.list("")).map(Self::of_rows)
    }

    /// Waits for the catalog's, and keeps it fresh.
    pub async fn follow(catalog: &Catalog) -> watch::Receiver<Self> {
        let (mut nodes, mut bound, mut known, mut restores) = tokio::join!(
            catalog.mirror(""),
            catalog.mirror(""),
            catalog.mirror(""),
            catalog.mirror("")
        );
        let all = (nodes.clone(), bound.clone(), known.clone(), restores.clone());
        let now =
            move || Self::of(&all.0.borrow(), &all.1.borrow(), &all.2.borrow(), &all.3.borrow());
        let (sender, roll) = watch::channel(now());
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    () = sender.closed() => return,
                    Ok(()) = nodes.changed() => {}
                    Ok(()) = bound.changed() => {}
                    Ok(()) = known.changed() => {}
                    Ok(()) = restores.changed() => {}
                }
                sender.send_if_modified(|roll| std::mem::replace(roll, now()) != *roll);
            }
        });
        roll
    }

    pub fn has(&self, Holder { name, key, .. }: &Holder) -> bool {
        self.keys.has(name, key)
            || self.admitted.has(name, key)
            || self.rebuilder.as_ref().is_some_and(|it| (&it.name, &it.key) == (name, key))
    }

    pub fn admit(&mut self, name: &Name, key: &KeyId) {
        if !self.keys.has(name, key) {
            self.admitted.extend([(name.clone(), key.clone())]);
        }
    }

    pub fn update(&mut self, newer: &Self) {
        let rebuilder = self.rebuilder.take().filter(|it| it.epoch > newer.epoch);
        let admitted =
            self.admitted.iter().filter(|(name, key)| !newer.keys.has(name, key)).collect();
        *self = Self { rebuilder, admitted, ..newer.clone() };
    }

    pub fn extend(&mut self, more: Self) {
        self.keys.extend(more.keys.iter().chain(more.admitted.iter()));
        self.keys.extend(more.rebuilder.map(|it| (it.name, it.key)));
        self.peers.extend(more.peers);
    }

    pub fn addresses_of(&self, name: &Name) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(move |peer| peer.name == *name)
    }

    /// Adds the keys that a backup lacks, so that their nodes can go on, and a removal finds them.
    pub fn repeat_in_backup(&self, dump: &mut Dump) -> Result<(), CatalogError> {
        let listed = Self::in_records(dump)?.keys;
        for (name, key) in self.keys.iter().filter(|(name, key)| !listed.has(name, key)) {
            let addresses = self.addresses_of(&name).map(|it| it.address.clone()).collect();
            let known = KnownKey { name, key, addresses };
            dump.put(&known.path(), &known);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_admitted_key_counts_until_a_catalog_lists_it_and_then_as_long_as_one_does() {
        let holder =
            Holder { name: "e1".parse().unwrap(), key: KeyId("ab".into()), authority: None };
        let mut roll = Roll::default();
        roll.admit(&holder.name, &holder.key);
        roll.update(&Roll::default());
        assert!(roll.has(&holder));
        roll.update(&Roll { keys: roll.admitted.clone(), ..Roll::default() });
        assert!(roll.has(&holder));
        roll.update(&Roll::default());
        assert!(!roll.has(&holder));
    }

    #[test]
    fn a_stored_rebuilder_counts_until_a_catalog_of_its_epoch_is_heard() {
        let known = r#"{"e2/ab":{"name":"e2","key":"ab","addresses":["e2:7400"]}}"#;
        let file = r#"{"keys":{"e2":["ab"]},"peers":[{"name":"e2","address":"e2:7400"}],
            "epoch":0,"rebuilder":{"name":"e1","key":"cd","epoch":7}}"#;
        let stored: Roll = serde_json::from_str(file).unwrap();
        let has = |roll: &Roll, name: &str, key: &str| {
            let (name, key) = (name.parse().unwrap(), KeyId(key.into()));
            roll.has(&Holder { name, key, authority: None })
        };
        assert!(has(&stored, "e2", "ab") && has(&stored, "e1", "cd") && !has(&stored, "e1", "ab"));

        let known = serde_json::from_str(known).unwrap();
        let (mut roll, old) =
            (stored.clone(), Roll::of(&[].into(), &[].into(), &known, &[].into()));
        roll.update(&old);
        assert_eq!(roll, stored);
        roll.update(&Roll { epoch: 7, ..old });
        assert!(has(&roll, "e2", "ab") && !has(&roll, "e1", "cd"));
    }
}
