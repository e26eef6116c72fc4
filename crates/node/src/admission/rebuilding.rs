//! Bringing a site back from a machine whose key no node knows.
//!
//! Such a machine has only a backup or a log, and so has a thief. What tells them apart is the site:
//! each node lets the machine fence it only after finding, with others, that the site does not work.
//! Only the new epoch enrols its key.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use catalog::{Dump, Node, Role, Taken};
use futures::future::{BoxFuture, join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rpc::{Endpoint, Gate, Holder, KeyId, Peer, Router, Standing};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::roll::Rebuilder;
use super::{ASK_TIMEOUT, Doorman, Roll, any, ask};
use crate::Folder;

/// Outlasts an election, and the restart of a node's process.
const WATCH_TIME: Duration = Duration::from_secs(4);
const WATCH_PAUSE: Duration = Duration::from_millis(500);
const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
/// From a command's first call to its fence, with the largest log fetched in between.
const CLAIM_LASTS: Duration = Duration::from_mins(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Condition {
    #[default]
    Down,
    /// The catalog confirms changes, but no link node could enrol a machine.
    LacksLink,
    Works,
}

/// Asks how the site looks from a node.
#[derive(Serialize, Deserialize)]
struct Look;

rpc::method!(Look, "node.look.v1" -> Condition);

/// Asks for the standing of a rebuilder. The answer is `None` if the site works.
#[derive(Serialize, Deserialize)]
struct Claim;

rpc::method!(Claim, "node.claim.v1" -> Option<Granted>, Stranger);

#[derive(Serialize, Deserialize)]
struct Granted {
    /// Left at its default for a caller that is enrolled.
    condition: Condition,
    roll: Roll,
    revoked: BTreeSet<KeyId>,
}

/// Says that the caller began this epoch, and where its catalog will be. The answer is whether the node will let it in from now on.
#[derive(Serialize, Deserialize)]
struct Succeed(u64, Peer);

rpc::method!(Succeed, "node.succeed.v1" -> bool, Rebuilder);

#[derive(Serialize, Deserialize)]
struct AskEpoch;

rpc::method!(AskEpoch, "node.ask-epoch.v1" -> u64, Stranger);

#[derive(Default)]
pub(super) struct Claims {
    /// When each was granted, and in which epoch.
    granted: Mutex<HashMap<Holder, (Instant, u64)>>,
    /// Held while looking, so that callers who wait together share the result.
    last_look: tokio::sync::Mutex<Option<(Instant, Condition)>>,
}

impl Claims {
    pub fn epoch_at(&self, holder: &Holder) -> Option<u64> {
        let mut granted = self.granted.lock();
        granted.retain(|_, (since, _)| since.elapsed() < CLAIM_LASTS);
        granted.get(holder).map(|(_, epoch)| *epoch)
    }
}

pub(super) fn serve(doorman: &Arc<Doorman>, router: &Router) {
    router.handle_with(doorman, |it, _, Look| async move { it.look().await });
    router.handle_with(doorman, |it, _, AskEpoch| async move { it.epoch() });
    router.handle_with(doorman, |it, call, Claim| async move { it.grant(&call.holder).await });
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

    /// The best that this node sees within [`WATCH_TIME`].
    async fn look(&self) -> Condition {
        let (asked, mut last) = (Instant::now(), self.claims.last_look.lock().await);
        if let Some((_, seen)) = last.filter(|(ended, _)| *ended > asked) {
            return seen;
        }
        let mut seen = Condition::Down;
        let watch = async {
            self.catalog.tick().await.ok()?;
            seen = Condition::LacksLink;
            let nodes = self.catalog.list::<Node>("").await.ok()?;
            let links = nodes.into_iter().map(|(_, it)| it).filter(|it| it.has(Role::Link));
            let links = Vec::from_iter(links.map(|it| it.peer()));
            let runs = |peer: Peer| async move { self.endpoint().connect(&peer).await.is_ok() };
            while !any(links.clone().into_iter().map(runs)).await {
                sleep(WATCH_PAUSE).await;
            }
            seen = Condition::Works;
            Some(())
        };
        _ = timeout(WATCH_TIME, watch).await;
        *last = Some((Instant::now(), seen));
        seen
    }

    /// The best that this node or another sees, since this one may be cut off from the leader.
    async fn condition(&self) -> Condition {
        let ask = |peer: Peer| async move {
            let seen = self.endpoint().call(&peer, &Look, WATCH_TIME + ASK_TIMEOUT).await;
            seen.unwrap_or(Condition::Down)
        };
        let others = self.witnesses().into_iter().map(|peer| ask(peer).boxed());
        let mut looks = FuturesUnordered::from_iter(others.chain([self.look().boxed()]));
        let mut best = Condition::Down;
        while best < Condition::Works
            && let Some(seen) = looks.next().await
        {
            best = best.max(seen);
        }
        best
    }

    async fn grant(&self, holder: &Holder) -> Option<Granted> {
        let condition = match self.endpoint().standing(holder).await {
            Standing::Enrolled => Condition::default(),
            _ => self.condition().await,
        };
        if condition == Condition::Works {
            self.claims.granted.lock().remove(holder);
            return None;
        }
        self.claims.granted.lock().insert(holder.clone(), (Instant::now(), self.epoch()));
        let mut roll = Roll::clone(&self.roll());
        roll.peers.extend(self.catalog.voters().borrow().iter().cloned());
        Some(Granted { condition, roll, revoked: self.endpoint().revoked_keys() })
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
    /// It takes a machine with the name and the address of a member, unless the site does without.
    pub(super) async fn accept_missed_rebuild(&self, holder: &Holder) -> bool {
        for peer in Vec::from_iter(self.roll().addresses_of(&holder.name).cloned()) {
            let answer = ask(self.endpoint(), &peer, &AskEpoch, ASK_TIMEOUT, ASK_TIMEOUT).await;
            let Some((_, epoch)) = answer.filter(|(found, _)| found == holder) else { continue };
            let condition = self.condition().await;
            if epoch <= self.epoch() || condition == Condition::Works {
                // The voters may be waiting for its log. It enrols itself once they serve.
                return condition == Condition::Down;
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

/// Gets a command heard by every node that it can find, and returns the best that any of those
/// that do not know its key sees of the site. Call it before any other use of `endpoint`.
pub(crate) async fn claim(
    folder: &Folder,
    endpoint: &Endpoint,
    records: &Dump,
) -> anyhow::Result<Condition> {
    let mut known = Survivors { roll: Roll::in_records(records)?, revoked: folder.refused()?.here };
    known.roll.extend(folder.roll()?.unwrap_or_default());
    known.roll.keys.extend([(endpoint.name().clone(), folder.key_id()?)]);
    known.roll.peers.extend(folder.spares()?);
    let (mut asked, mut answers, mut best) = (BTreeSet::new(), Vec::new(), Condition::Down);
    loop {
        let fresh = &known.roll.peers - &asked;
        let ask = |peer| ask(endpoint, peer, &Claim, 2 * ASK_TIMEOUT, CLAIM_TIMEOUT);
        answers.extend(join_all(Vec::from_iter(fresh.iter().map(ask))).await.into_iter().flatten());
        asked.extend(fresh);
        // Known keys speak first, since they may say that another is of a removed node.
        answers.sort_by_key(|(holder, _)| known.roll.has(holder));
        match answers.pop() {
            None => break,
            Some((holder, _)) if known.standing(&holder) == Standing::Removed => {}
            Some((_, None)) => best = Condition::Works,
            Some((_, Some(Granted { condition, roll, revoked }))) => {
                best = best.max(condition);
                known.roll.extend(roll);
                known.revoked.extend(revoked);
            }
        }
    }
    endpoint.set_gate(Arc::new(known));
    Ok(best)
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
