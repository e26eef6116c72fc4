//! Bringing a site back from a machine whose key no node knows.
//!
//! Such a machine has only a backup or a log, and so has a thief. So the operator runs `node admit` on one node
//! that is left. That node gives the machine a reference, for which the others let it fence them.
//! Only the new epoch enrols its key there. See journal/backup-is-no-identity.md.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use catalog::{Dump, Taken};
use format::Name;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use parking_lot::Mutex;
use rpc::{Endpoint, Gate, Holder, KeyId, Peer, Router, Standing};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::roll::Rebuilder;
use super::{ASK_TIMEOUT, Doorman, References, Roll, admit_command, ask};
use crate::Folder;

const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
/// From a command's first call to its fence, with the largest log fetched in between.
const CLAIM_LASTS: Duration = Duration::from_mins(10);

/// Asks for the standing of a rebuilder.
#[derive(Serialize, Deserialize)]
struct Claim(References);

rpc::method!(Claim, "node.claim.v2" -> Result<Granted, Denied>, Stranger);

#[derive(Serialize, Deserialize)]
struct Granted {
    roll: Roll,
    revoked: BTreeSet<KeyId>,
    /// For the caller's key, if the node has that on its roll.
    references: References,
}

#[derive(Serialize, Deserialize)]
struct Denied {
    catalog_serves: bool,
}

/// A node does not know the key of the machine that would restore or recover its site.
#[derive(Debug, thiserror::Error)]
#[error(
    "this machine has a key that the site does not know, and a backup or a log alone lets no machine \
     in; run `{command}` on node {by}, and repeat this"
)]
pub(crate) struct NotAdmitted {
    by: Name,
    command: String,
    pub catalog_serves: bool,
}

/// Says that the caller began this epoch, and where its catalog will be. The answer is whether the node will let it in from now on.
#[derive(Serialize, Deserialize)]
struct Succeed(u64, Peer);

rpc::method!(Succeed, "node.succeed.v1" -> bool, Rebuilder);

/// Asks a node for the latest epoch that it knows of, and for its references.
#[derive(Serialize, Deserialize)]
struct AskPapers;

rpc::method!(AskPapers, "node.ask-papers.v1" -> (u64, References), Stranger);

#[derive(Default)]
pub(super) struct Claims {
    /// When each was granted, and in which epoch.
    granted: Mutex<HashMap<Holder, (Instant, u64)>>,
}

impl Claims {
    pub fn epoch_at(&self, holder: &Holder) -> Option<u64> {
        let mut granted = self.granted.lock();
        granted.retain(|_, (since, _)| since.elapsed() < CLAIM_LASTS);
        granted.get(holder).map(|(_, epoch)| *epoch)
    }
}

pub(super) fn serve(doorman: &Arc<Doorman>, router: &Router) {
    router.handle_with(doorman, |it, _, AskPapers| async move {
        (it.epoch(), it.stored_references().await)
    });
    router.handle_with(doorman, |it, call, Claim(shown)| async move {
        it.grant(&call.holder, &shown).await
    });
    router.handle_with(doorman, |it, call, Succeed(epoch, voter)| async move {
        let has_fenced = |before| before < epoch && epoch == it.epoch();
        let is_let_in = it.standing(&call.holder) == Standing::Enrolled
            || it.claims.epoch_at(&call.holder).is_some_and(has_fenced)
                && it.accept_rebuilder(&call.holder, epoch).await;
        if is_let_in && voter.name == call.holder.name {
            it.look_for_catalog_at(voter).await;
        }
        is_let_in
    });
}

impl Doorman {
    fn epoch(&self) -> u64 {
        *self.catalog.latest_restore().borrow()
    }

    async fn catalog_serves(&self) -> bool {
        matches!(timeout(ASK_TIMEOUT, self.catalog.tick()).await, Ok(Ok(_)))
    }

    /// References count only with no catalog, since `node admit` tells one that serves.
    async fn grant(&self, holder: &Holder, shown: &References) -> Result<Granted, Denied> {
        if self.standing(holder) < Standing::Enrolled && !self.find_in_folder(holder).await {
            let (standing, catalog_serves) =
                tokio::join!(self.endpoint().standing(holder), self.catalog_serves());
            let is_let_in = match standing {
                Standing::Enrolled => true,
                Standing::Removed => false,
                _ => !catalog_serves && self.is_referred(holder, shown, false),
            };
            if !is_let_in {
                self.claims.granted.lock().remove(holder);
                return Err(Denied { catalog_serves });
            }
        }
        self.claims.granted.lock().insert(holder.clone(), (Instant::now(), self.epoch()));
        let mut roll = Roll::clone(&self.roll());
        roll.peers.extend(self.catalog.voters().borrow().iter().cloned());
        let references = self.refer_with_chain(holder).await;
        Ok(Granted { roll, revoked: self.endpoint().revoked_keys(), references })
    }

    async fn accept_rebuilder(&self, Holder { name, key, .. }: &Holder, epoch: u64) -> bool {
        tracing::warn!(node = %name, key = key.0, "a new machine has rebuilt this site");
        let (folder, rebuilder) =
            (self.folder.clone(), Some(Rebuilder { name: name.clone(), key: key.clone(), epoch }));
        let accept = move |roll: &mut Roll| roll.rebuilder = rebuilder.clone();
        self.change(&accept);
        rpc::joined(rpc::spawn_blocking(move || folder.change_roll(accept))).await.is_ok()
    }

    async fn look_for_catalog_at(&self, voter: Peer) {
        let (folder, catalog) = (self.folder.clone(), self.catalog.clone());
        let save = move || {
            let mut spares = folder.spares()?;
            spares.retain(|it| it.name != voter.name);
            spares.push(voter);
            catalog.also_asking(spares.clone());
            folder.save_spares(spares)
        };
        if let Err(error) = rpc::joined(rpc::spawn_blocking(save)).await {
            tracing::warn!(%error, "could not save where the restored catalog is");
        }
    }

    /// For a node that was off while another got a new key by `site init --backup` or `site recover`.
    /// It asks whoever has the name and the address of a member for its references.
    pub(super) async fn accept_missed_rebuild(&self, holder: &Holder) -> bool {
        for peer in Vec::from_iter(self.roll().addresses_of(&holder.name).cloned()) {
            let answer = ask(self.endpoint(), &peer, &AskPapers, ASK_TIMEOUT, ASK_TIMEOUT).await;
            let Some((_, (epoch, shown))) = answer.filter(|(found, _)| found == holder) else {
                continue;
            };
            if !self.is_referred(holder, &shown, false) || self.catalog_serves().await {
                return false;
            }
            if epoch <= self.epoch() {
                // The voters may be waiting for its log.
                return true;
            }
            // With a full disk this node goes on, and decides again at its next start.
            self.accept_rebuilder(holder, epoch).await;
            self.catalog.note_restore(epoch);
            return true;
        }
        false
    }
}

/// What a command that restores or recovers knows of the site's keys. It must hear nodes that have
/// lost their folders or are newer than all that it knows, so it shuts out only removed names.
#[derive(Default)]
struct Survivors {
    roll: Roll,
    revoked: BTreeSet<KeyId>,
}

impl Gate for Survivors {
    fn standing(&self, Holder { name, key, .. }: &Holder) -> Standing {
        let is_revoked = |key: &KeyId| self.revoked.contains(key);
        let is_out = is_revoked(key) || self.roll.keys.has_ended(name, is_revoked);
        if is_out { Standing::Removed } else { Standing::Enrolled }
    }

    fn inquire(self: Arc<Self>, holder: Holder) -> BoxFuture<'static, Standing> {
        ready(self.standing(&holder)).boxed()
    }
}

/// Gets a command heard by every node that it can find, or fails with [`NotAdmitted`].
/// Call it before any other use of `endpoint`.
pub(crate) async fn claim(
    folder: &Folder,
    endpoint: &Endpoint,
    records: &Dump,
) -> anyhow::Result<()> {
    let mut known = Survivors { roll: Roll::in_records(records)?, revoked: folder.refused()?.here };
    known.roll.extend(folder.roll()?.unwrap_or_default());
    known.roll.keys.extend([(endpoint.name().clone(), folder.key_id()?)]);
    known.roll.peers.extend(folder.spares()?);
    let (mut asked, mut answers, mut denials) = (BTreeSet::new(), Vec::new(), Vec::new());
    let mut question = Claim(folder.references().unwrap_or_default());
    let (mut given, mut has_new_references) = (References::default(), false);
    loop {
        let fresh = &known.roll.peers - &asked;
        let shown = &question;
        let ask = |peer| async move {
            Some((peer, ask(endpoint, peer, shown, 2 * ASK_TIMEOUT, CLAIM_TIMEOUT).await?))
        };
        let heard = join_all(Vec::from_iter(fresh.iter().map(ask))).await.into_iter().flatten();
        answers.extend(heard.map(|(peer, (holder, answer))| (peer.clone(), holder, answer)));
        asked.extend(fresh);
        // Known keys speak first, since they may say that another is of a removed node.
        answers.sort_by_key(|(_, holder, _)| known.roll.has(holder));
        match answers.pop() {
            Some((_, holder, _)) if known.standing(&holder) == Standing::Removed => {}
            Some((peer, holder, Err(denied))) => denials.push((peer, holder, denied)),
            Some((_, _, Ok(Granted { roll, revoked, references }))) => {
                known.roll.extend(roll);
                known.revoked.extend(revoked);
                has_new_references |= given.add(references);
            }
            None if has_new_references && !denials.is_empty() => {
                has_new_references = false;
                question.0.add(given.clone());
                denials.drain(..).for_each(|(peer, ..)| _ = asked.remove(&peer));
            }
            None => break,
        }
    }
    denials.retain(|(_, holder, _)| known.standing(holder) != Standing::Removed);
    if let Some(by) = denials.iter().map(|(peer, ..)| peer.name.clone()).min() {
        let command = admit_command(endpoint.name(), &folder.key_id()?);
        let catalog_serves = denials.iter().any(|(.., denied)| denied.catalog_serves);
        return Err(NotAdmitted { by, command, catalog_serves }.into());
    }
    // For the nodes that are off, and for paired sites. The node asks for them again when it starts.
    _ = folder.add_references(given);
    endpoint.set_gate(Arc::new(known));
    Ok(())
}

/// Has the nodes that a command has fenced let its key in for good, and look for the catalog on it.
pub(crate) async fn succeed(endpoint: &Endpoint, me: Peer, taken: &Taken) -> anyhow::Result<()> {
    let word = &Succeed(taken.epoch.0, me);
    let tell = async |peer: &Peer| {
        ensure!(
            endpoint.call(peer, word, CLAIM_TIMEOUT).await == Ok(true),
            "node {} did not record this node's key, and the old catalog is stopped already; mend \
             that node, and repeat this command",
            peer.name
        );
        Ok(())
    };
    join_all(Vec::from_iter(taken.fenced.iter().map(tell))).await.into_iter().collect()
}
