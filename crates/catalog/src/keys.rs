//! Which machines a node's name stands for.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use rpc::KeyId;
use serde::{Deserialize, Serialize};

use crate::{CatalogError, Record, Txn};

/// The key that a node's name is bound to for as long as the node is in the site.
#[derive(Clone, Serialize, Deserialize)]
pub struct Enrolment {
    pub public_pem: String,
}

impl Record for Enrolment {
    const TABLE: &'static str = "enrolment";
}

impl Enrolment {
    pub fn key(&self) -> Option<KeyId> {
        KeyId::of_pem(&self.public_pem).ok()
    }
}

/// A key that goes with a name, whether or not an [`Enrolment`] says so: the nodes remembered it at a
/// restore, `node admit` let it in, or it is [`Revoked`]. Keyed by [`Self::path`], and never deleted.
#[derive(Clone, Serialize, Deserialize)]
pub struct KnownKey {
    pub name: Name,
    pub key: KeyId,
    /// Where the node listened before the restore.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addresses: Vec<String>,
}

impl Record for KnownKey {
    const TABLE: &'static str = "known_key";
}

impl KnownKey {
    pub fn new(name: &Name, key: &KeyId) -> Self {
        Self { name: name.clone(), key: key.clone(), addresses: Vec::new() }
    }

    pub fn path(&self) -> String {
        format!("{}/{}", self.name, self.key.0)
    }

    pub async fn of(tx: &Txn, name: &Name) -> Result<Vec<Self>, CatalogError> {
        Ok(tx.list(&format!("{name}/")).await?.into_iter().map(|(_, known)| known).collect())
    }
}

/// Keyed by the [`KeyId`], and never deleted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Revoked {
    /// A paired site's word counts only at the port that faces paired sites.
    pub by_this_site: bool,
}

impl Record for Revoked {
    const TABLE: &'static str = "revoked";
}

impl Revoked {
    pub fn record(tx: &Txn, name: &Name, key: &KeyId) {
        let known = KnownKey::new(name, key);
        tx.put(&known.path(), &known);
        tx.put(&key.0, &Self { by_this_site: true });
    }

    /// Revokes every key of a name but that of its [`Enrolment`], which may still have to vote.
    /// Returns whether there was one.
    pub async fn record_others(tx: &Txn, name: &Name) -> Result<bool, CatalogError> {
        let bound = tx.get::<Enrolment>(name).await?.and_then(|it| it.key());
        let mut has_any = false;
        for KnownKey { key, .. } in KnownKey::of(tx, name).await? {
            if bound.as_ref() != Some(&key) && !Self::includes(tx, &key).await? {
                Self::record(tx, name, &key);
                has_any = true;
            }
        }
        Ok(has_any)
    }

    /// Whether this adds to what is `known` of its key.
    pub fn adds_to(&self, known: Option<Self>) -> bool {
        known.is_none_or(|known| self.by_this_site && !known.by_this_site)
    }

    pub async fn includes(tx: &Txn, key: &KeyId) -> Result<bool, CatalogError> {
        Ok(tx.get::<Self>(&key.0).await?.is_some_and(|revoked| revoked.by_this_site))
    }
}

/// Whether the holder of `key` may act as the node `name`.
pub async fn is_enrolled(tx: &Txn, name: &Name, key: &KeyId) -> Result<bool, CatalogError> {
    let path = KnownKey::new(name, key).path();
    let (bound, known, is_revoked) = futures::try_join!(
        tx.get::<Enrolment>(name),
        tx.get::<KnownKey>(&path),
        Revoked::includes(tx, key)
    )?;
    Ok(!is_revoked && (known.is_some() || bound.and_then(|it| it.key()).as_ref() == Some(key)))
}

/// Keys, by the names that they go with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeKeys(BTreeMap<Name, BTreeSet<KeyId>>);

impl NodeKeys {
    pub fn has(&self, name: &Name, key: &KeyId) -> bool {
        self.0.get(name).is_some_and(|keys| keys.contains(key))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Name, KeyId)> {
        self.0.iter().flat_map(|(name, keys)| keys.iter().map(|key| (name.clone(), key.clone())))
    }

    /// Whether the name has had keys, and has none left.
    pub fn has_ended(&self, name: &Name, is_revoked: impl FnMut(&KeyId) -> bool) -> bool {
        self.0.get(name).is_some_and(|keys| keys.iter().all(is_revoked))
    }
}

impl Extend<(Name, KeyId)> for NodeKeys {
    fn extend<T: IntoIterator<Item = (Name, KeyId)>>(&mut self, more: T) {
        for (name, key) in more {
            self.0.entry(name).or_default().insert(key);
        }
    }
}

impl FromIterator<(Name, KeyId)> for NodeKeys {
    fn from_iter<T: IntoIterator<Item = (Name, KeyId)>>(all: T) -> Self {
        let mut keys = Self::default();
        keys.extend(all);
        keys
    }
}

/// Every key for which [`is_enrolled`] holds.
pub async fn enrolled(tx: Txn) -> Result<NodeKeys, CatalogError> {
    let (bound, known, revoked) =
        futures::try_join!(tx.list(""), tx.list(""), tx.list::<Revoked>(""))?;
    let revoked = BTreeMap::from_iter(revoked);
    let all = named(&BTreeMap::from_iter(bound), &BTreeMap::from_iter(known));
    let stays = |(_, key): &(_, KeyId)| revoked.get(&key.0).is_none_or(|it| !it.by_this_site);
    Ok(all.iter().filter(stays).collect())
}

/// The keys in these two tables, revoked or not.
pub fn named(bound: &BTreeMap<String, Enrolment>, known: &BTreeMap<String, KnownKey>) -> NodeKeys {
    let bound = bound.iter().filter_map(|(name, it)| Some((name.parse().ok()?, it.key()?)));
    bound.chain(known.values().map(|it| (it.name.clone(), it.key.clone()))).collect()
}

/// The enrolled keys of a paired site, as it last gave them. Keyed by its name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PartnerKeys {
    /// They say nothing of a later site of that name.
    pub ca_pem: String,
    pub keys: NodeKeys,
}

impl Record for PartnerKeys {
    const TABLE: &'static str = "partner_keys";
}
