//! Signatures by which a node shows that it was enrolled, where no catalog and no running node knows so.
//!
//! A node gets one from the link node that enrols it, along with all that this one has. At each start it
//! also asks other nodes for theirs. A backup is not enough to forge one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rpc::{Backoff, Holder, KeyId, NodeKey, Peer, Router};
use serde::{Deserialize, Serialize};

use super::{ASK_TIMEOUT, Doorman};

/// How many a node keeps, and checks of another's. The oldest make way.
const KEPT_MAX: usize = 512;
const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(60);

/// Asks a node of the caller's own site for a [`Reference`].
#[derive(Serialize, Deserialize)]
struct Refer;

rpc::method!(Refer, "node.refer.v2" -> Option<Reference>);

/// One node's word that a key is enrolled under a name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reference {
    name: format::Name,
    key: KeyId,
    /// The author's.
    public_pem: String,
    signature: Vec<u8>,
}

impl Reference {
    fn text(name: &str, KeyId(key): &KeyId) -> Vec<u8> {
        format!("Flockshift node {name} has the enrolled key {key}").into_bytes()
    }

    pub fn new(key_pem: &str, Holder { name, key, .. }: &Holder) -> Option<Self> {
        let author = NodeKey::from_pem(key_pem).ok()?;
        let signature = author.sign(&Self::text(name, key)).ok()?;
        Some(Self {
            name: name.clone(),
            key: key.clone(),
            public_pem: author.public_pem,
            signature,
        })
    }

    fn is_for(&self, holder: &Holder) -> bool {
        (&self.name, &self.key) == (&holder.name, &holder.key)
    }

    fn is_sound(&self) -> bool {
        NodeKey::has_signed(&self.public_pem, &Self::text(&self.name, &self.key), &self.signature)
    }
}

/// The newest first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct References(Vec<Reference>);

impl References {
    /// Keeps one from each author for each key. Returns whether any was new.
    pub fn add(&mut self, newer: Self) -> bool {
        let of = |it: &Reference| (it.key.clone(), it.public_pem.clone());
        let mut seen = BTreeSet::from_iter(self.0.iter().map(of));
        let new = Vec::from_iter(newer.0.into_iter().filter(|it| seen.insert(of(it))));
        let is_news = !new.is_empty();
        self.0.splice(0..0, new);
        self.0.truncate(KEPT_MAX);
        is_news
    }

    /// Whether a chain of them leads from a key that `is_known` to the holder's, by no key that `is_revoked`.
    pub fn vouch_for(
        &self,
        holder: &Holder,
        is_known: impl Fn(&KeyId) -> bool,
        is_revoked: impl Fn(&KeyId) -> bool,
    ) -> bool {
        let all = || self.0.iter().take(KEPT_MAX);
        let mut next = Vec::from_iter(all().filter(|it| it.is_for(holder)));
        let mut reached = BTreeSet::from([holder.key.clone()]);
        while let Some(reference) = next.pop() {
            let author = KeyId::of_pem(&reference.public_pem).ok();
            let Some(author) = author.filter(|it| !reached.contains(it) && reference.is_sound())
            else {
                continue;
            };
            if is_known(&author) {
                return true;
            }
            if !is_revoked(&author) {
                next.extend(all().filter(|it| it.key == author));
            }
            reached.insert(author);
        }
        false
    }
}

impl FromIterator<Reference> for References {
    fn from_iter<T: IntoIterator<Item = Reference>>(all: T) -> Self {
        Self(Vec::from_iter(all))
    }
}

pub(super) fn serve(doorman: &Arc<Doorman>, router: &Router) {
    router.handle_with(doorman, |it, call, Refer| async move { it.refer(&call.holder) });
}

impl Doorman {
    /// A key that got in by references gets no more. Their author may have been removed, unknown to this node.
    fn refer(&self, holder: &Holder) -> Option<Reference> {
        self.knows(holder).then_some(())?;
        Reference::new(&self.endpoint().identity().key_pem, holder)
    }

    /// With this node's own, for whoever does not know it.
    pub(super) async fn refer_with_chain(&self, holder: &Holder) -> References {
        let Some(reference) = self.refer(holder) else { return References::default() };
        let mut chain = self.stored_references().await;
        chain.0.retain(|it| it.is_for(&self.me));
        chain.add(References(vec![reference]));
        chain
    }

    pub(super) async fn stored_references(&self) -> References {
        let folder = self.folder.clone();
        rpc::joined(rpc::spawn_blocking(move || folder.references())).await.unwrap_or_default()
    }

    async fn ask_reference(&self, peer: &Peer) -> Option<Reference> {
        self.endpoint().call(peer, &Refer, ASK_TIMEOUT).await.ok().flatten()
    }

    /// Those in this node's folder, and those that other nodes give now.
    pub(super) async fn references(&self) -> References {
        let peers = self.witnesses();
        let given = join_all(Vec::from_iter(peers.iter().map(|it| self.ask_reference(it)))).await;
        let mut all = self.stored_references().await;
        all.add(given.into_iter().flatten().collect());
        all
    }

    /// Stores a reference from each voter and some other nodes, as soon as each answers.
    pub(super) async fn collect_references(self: Arc<Self>) {
        let (mut peers, mut backoff) = (self.witnesses(), Backoff::new(RETRY_MIN, RETRY_MAX));
        while !peers.is_empty() {
            let asks = Vec::from_iter(peers.iter().map(|it| self.ask_reference(it)));
            let (folder, given) = (self.folder.clone(), join_all(asks).await);
            let new = given.iter().flatten().cloned().collect();
            let stored = rpc::joined(rpc::spawn_blocking(move || folder.add_references(new))).await;
            let roll = self.roll();
            let owing = peers.into_iter().zip(given).filter(|it| it.1.is_none() || stored.is_err());
            peers = owing.map(|it| it.0).filter(|peer| roll.peers.contains(peer)).collect();
            backoff.wait().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(name: &str, key: &NodeKey) -> Holder {
        let key = KeyId::of_pem(&key.public_pem).unwrap();
        Holder { name: name.parse().unwrap(), key, authority: None }
    }

    #[test]
    fn a_reference_holds_only_for_its_name_and_key_and_only_under_its_authors() {
        let [author, own, other] = [(); 3].map(|()| NodeKey::generate().unwrap());
        let reference = Reference::new(&author.key_pem, &holder("e1", &own)).unwrap();
        let holds = |reference: &Reference, holder: Holder, by: &NodeKey| {
            let by = KeyId::of_pem(&by.public_pem).unwrap();
            References(vec![reference.clone()]).vouch_for(&holder, |it| *it == by, |_| false)
        };
        assert!(holds(&reference, holder("e1", &own), &author));
        assert!(!holds(&reference, holder("e1", &own), &other));
        for false_holder in [holder("e2", &own), holder("e1", &other)] {
            let Holder { name, key, .. } = false_holder.clone();
            assert!(!holds(&reference, false_holder.clone(), &author));
            assert!(!holds(&Reference { name, key, ..reference.clone() }, false_holder, &author));
        }
        let forged = Reference { public_pem: other.public_pem.clone(), ..reference };
        assert!(!holds(&forged, holder("e1", &own), &other));
    }

    #[test]
    fn a_chain_counts_unless_it_passes_a_revoked_key() {
        let [first, second, third] = [(); 3].map(|()| NodeKey::generate().unwrap());
        let [e1, e2, e3] =
            [("e1", &first), ("e2", &second), ("e3", &third)].map(|it| holder(it.0, it.1));
        let links = [(&second, &e3), (&third, &e2), (&first, &e2)];
        let chain =
            References::from_iter(links.map(|it| Reference::new(&it.0.key_pem, it.1).unwrap()));
        assert!(chain.vouch_for(&e3, |it| *it == e1.key, |_| false));
        assert!(!chain.vouch_for(&e3, |it| *it == e1.key, |it| *it == e2.key));
        assert!(!chain.vouch_for(&e3, |_| false, |_| false));
    }
}
