//! Only an enrolled key is a node. See journal/enrolled-keys.md.
//!
//! A node judges by its [`Roll`]. About any other key it asks the catalog, or without one the nodes that
//! it knows, and last of all goes by that key's [`references`]. The authority's signature alone counts for nothing, not even for [`rebuilding`] the site.

mod latecomers;
pub(crate) mod partners;
pub(crate) mod rebuilding;
mod references;
mod roll;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use catalog::keys::{self, KnownKey};
use catalog::{Catalog, CatalogError, Node, Txn};
use format::Name;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rpc::{Endpoint, Gate, Holder, KeyId, Method, Peer, Router, Standing};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub(crate) use self::references::{Reference, References};
pub(crate) use self::roll::Roll;
use crate::Folder;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// A catalog that serves has answered by then.
const ASK_PEERS_AFTER: Duration = Duration::from_millis(200);
/// How many nodes are asked besides the voters. Each time they are the next ones.
const OTHERS_ASKED: usize = 16;
/// How long `node admit` waits for a catalog, which is often lost when it is run.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks whether a node's roll has this key under this name.
#[derive(Serialize, Deserialize)]
struct Knows(Name, KeyId);

// Two nodes that were away at different times may each have to ask about the other.
rpc::method!(Knows, "node.knows.v1" -> bool, Stranger);

pub(crate) struct Doorman {
    folder: Folder,
    catalog: Catalog,
    me: Holder,
    /// Release 0.8.0 kept none. Until the catalog gives one, every certificate counts, as it did then.
    roll: ArcSwapOption<Roll>,
    inquiries: AtomicUsize,
    claims: rebuilding::Claims,
    introduced: latecomers::Introduced,
    refused_a_member: Notify,
    has_admitted: Notify,
}

impl Doorman {
    /// Call it before the catalog's endpoint is used.
    pub fn start(folder: &Folder, catalog: &Catalog, router: &Router) -> anyhow::Result<Arc<Self>> {
        let name = catalog.endpoint().name().clone();
        let doorman = Arc::new(Self {
            me: Holder { name, key: folder.key_id()?, authority: None },
            roll: ArcSwapOption::from_pointee(folder.roll()?),
            folder: folder.clone(),
            catalog: catalog.clone(),
            inquiries: AtomicUsize::new(0),
            claims: rebuilding::Claims::default(),
            introduced: latecomers::Introduced::default(),
            refused_a_member: Notify::new(),
            has_admitted: Notify::new(),
        });
        catalog.endpoint().set_gate(doorman.clone());
        router.handle_with(&doorman, |it, _, Knows(name, key)| async move {
            it.knows(&Holder { name, key, authority: None })
        });
        rebuilding::serve(&doorman, router);
        latecomers::serve(&doorman, router);
        references::serve(&doorman, router);
        Ok(doorman)
    }

    /// Judges by the catalog's roll from now on. Returns that, to be written in the folder.
    pub async fn follow(self: Arc<Self>) -> watch::Receiver<Roll> {
        let roll = Roll::follow(&self.catalog).await;
        let mut news = roll.clone();
        self.change(|roll| roll.update(&news.borrow()));
        tokio::spawn(self.clone().collect_references());
        tokio::spawn(self.clone().record_admitted());
        tokio::spawn(async move {
            while news.changed().await.is_ok() {
                self.change(|roll| roll.update(&news.borrow()));
            }
        });
        roll
    }

    fn change(&self, edit: impl Fn(&mut Roll)) {
        self.roll.rcu(|roll| {
            let mut roll = roll.as_deref().cloned().unwrap_or_default();
            edit(&mut roll);
            Some(Arc::new(roll))
        });
    }

    fn endpoint(&self) -> &Endpoint {
        self.catalog.endpoint()
    }

    fn roll(&self) -> Arc<Roll> {
        self.roll.load_full().unwrap_or_default()
    }

    fn knows(&self, holder: &Holder) -> bool {
        self.roll().has(holder) && !self.endpoint().is_revoked(&holder.key)
    }

    /// The voters, and some other nodes.
    fn witnesses(&self) -> Vec<Peer> {
        let (roll, mut asked) = (self.roll(), self.catalog.voters().borrow().clone());
        let first = self.inquiries.fetch_add(OTHERS_ASKED, Relaxed) % roll.peers.len().max(1);
        asked.extend(roll.peers.iter().cycle().skip(first).take(OTHERS_ASKED).cloned());
        asked.retain(|peer| peer.name != self.me.name);
        asked.sort();
        asked.dedup();
        asked
    }

    async fn is_known_to_a_peer(&self, holder: &Holder) -> bool {
        let question = &Knows(holder.name.clone(), holder.key.clone());
        any(self.witnesses().into_iter().map(|peer| async move {
            let answer = ask(self.endpoint(), &peer, question, ASK_TIMEOUT, ASK_TIMEOUT).await;
            answer.is_some_and(|(witness, knows)| knows && self.knows(&witness))
        }))
        .await
    }

    /// `None` if the catalog does not answer.
    async fn ask_catalog(&self, Holder { name, key, .. }: &Holder) -> Option<Standing> {
        let read = self.catalog.transact(|tx: Txn| async move {
            if keys::is_enrolled(&tx, name, key).await? {
                return Ok(Standing::Enrolled);
            }
            let has_left =
                tx.get::<Node>(name).await?.is_none() && !KnownKey::of(&tx, name).await?.is_empty();
            Ok::<_, CatalogError>(if has_left { Standing::Removed } else { Standing::Stranger })
        });
        let found = timeout(ASK_TIMEOUT, read).await.ok()?.ok()?;
        if found == Standing::Removed {
            // That stops the caller, so it takes a catalog that no restore has overruled.
            timeout(ASK_TIMEOUT, self.catalog.tick()).await.ok()?.ok()?;
        }
        Some(found)
    }

    /// A command on this machine may have added the key to the stored roll.
    async fn find_in_folder(&self, holder: &Holder) -> bool {
        let folder = self.folder.clone();
        let stored = rpc::joined(rpc::spawn_blocking(move || folder.roll())).await;
        let Some(stored) = stored.ok().flatten().filter(|it| it.has(holder)) else { return false };
        if stored.admitted.has(&holder.name, &holder.key) {
            self.change(|roll| roll.admit(&holder.name, &holder.key));
            self.has_admitted.notify_one();
        }
        true
    }

    /// Hands the keys of `node admit` to the catalog, where a removal finds them.
    async fn record_admitted(self: Arc<Self>) {
        loop {
            for (name, key) in Vec::from_iter(self.roll().admitted.iter()) {
                while record_known(&self.catalog, &name, &key).await.is_err() {
                    sleep(ASK_TIMEOUT).await;
                }
            }
            self.has_admitted.notified().await;
        }
    }

    async fn find_out(&self, holder: &Holder) -> Standing {
        if self.find_in_folder(holder).await {
            return Standing::Enrolled;
        }
        let by_peers = sleep(ASK_PEERS_AFTER).then(|()| self.is_known_to_a_peer(holder));
        let found = tokio::select! {
            Some(found) = self.ask_catalog(holder) => found,
            true = by_peers => Standing::Enrolled,
            else => if self.has_good_references(holder) { Standing::Enrolled } else { Standing::Stranger },
        };
        if found == Standing::Stranger && self.accept_missed_rebuild(holder).await {
            return Standing::Enrolled;
        }
        found
    }
}

impl Gate for Doorman {
    fn standing(&self, holder: &Holder) -> Standing {
        if self.roll.load().as_ref().is_none_or(|roll| roll.has(holder)) || *holder == self.me {
            Standing::Enrolled
        } else if self.claims.epoch_at(holder).is_some() {
            Standing::Rebuilder
        } else {
            Standing::Stranger
        }
    }

    fn inquire(self: Arc<Self>, holder: Holder) -> BoxFuture<'static, Standing> {
        Box::pin(async move {
            let found = self.find_out(&holder).await;
            if found == Standing::Stranger {
                if self.roll().addresses_of(&holder.name).next().is_some() {
                    self.refused_a_member.notify_one();
                }
                tracing::warn!(
                    "refused a key that is not known to be enrolled; if that machine is yours, run `{}` here",
                    admit_command(&holder.name, &holder.key)
                );
            }
            found
        })
    }
}

/// The answer of whoever is at the peer's address, and who that is.
async fn ask<M: Method>(
    endpoint: &Endpoint,
    peer: &Peer,
    question: &M,
    to_connect: Duration,
    to_answer: Duration,
) -> Option<(Holder, M::Reply)> {
    let connection = timeout(to_connect, endpoint.connect_to_anyone(peer)).await.ok()?.ok()?;
    let answer = timeout(to_answer, connection.call(question)).await.ok()?.ok()?;
    Some((connection.peer().clone(), answer))
}

/// Makes the checks side by side, until one holds.
fn any<F: Future<Output = bool>>(checks: impl Iterator<Item = F>) -> impl Future<Output = bool> {
    FuturesUnordered::from_iter(checks).any(std::future::ready)
}

pub(crate) fn admit_command(name: &Name, KeyId(key): &KeyId) -> String {
    format!("flockshift node admit {name} {key}")
}

async fn record_known(catalog: &Catalog, name: &Name, key: &KeyId) -> Result<(), CatalogError> {
    let known = &KnownKey::new(name, key);
    let record = |tx: Txn| async move {
        if tx.get::<KnownKey>(&known.path()).await?.is_none() {
            tx.put(&known.path(), known);
        }
        Ok(())
    };
    catalog.transact(record).await
}

/// Lets a key in on the word of the node in `folder`, which need not be running. Returns whether the
/// catalog has it already. Otherwise that node vouches for the key, and records it when it can.
pub async fn admit(folder: &Folder, name: &Name, key: &KeyId) -> anyhow::Result<bool> {
    folder.require_own()?;
    let catalog = folder.connect_as_node()?;
    anyhow::ensure!(
        !catalog.endpoint().is_revoked(key),
        "that key was revoked when its node was removed; delete key.pem in that machine's folder, and start again"
    );
    folder.change_roll(|roll| roll.admit(name, key))?;
    Ok(matches!(timeout(ADMIT_TIMEOUT, record_known(&catalog, name, key)).await, Ok(Ok(()))))
}
