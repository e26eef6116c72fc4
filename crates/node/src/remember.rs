//! What a node keeps of the catalog in its own folder, for the day that the catalog is lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use api::Credential;
use catalog::{Catalog, CatalogError, Node, Restored, Txn};
use flock::{Pledge, Withdrawal};
use format::Name;
use futures::future::join_all;
use link::PairedSite;
use rpc::Peer;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Folder;
use crate::admission::Doorman;
use crate::enrol::{self, Enrolment};
use crate::memory::{self, Memory};
use crate::revoke::{self, Refused, Revoked};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// What the node has failed to write in its folder, and goes on trying to.
pub(crate) type Unwritten = BTreeSet<&'static str>;

pub(crate) fn start(
    folder: &Folder,
    catalog: &Catalog,
    doorman: Arc<Doorman>,
    me: Peer,
) -> watch::Receiver<Unwritten> {
    let scribe = Scribe { folder: folder.clone(), unwritten: watch::Sender::default() };
    let unwritten = scribe.unwritten.subscribe();
    tokio::spawn(follow_whereabouts(catalog.clone(), me.clone()));
    tokio::spawn(scribe.run(catalog.clone(), doorman, me.name));
    unwritten
}

struct Scribe {
    folder: Folder,
    unwritten: watch::Sender<Unwritten>,
}

impl Scribe {
    /// Besides its [`Memory`], a node keeps the voters, so that it finds them after losing its data
    /// folder. A catalog may be restored on a node that had no vote, so it keeps the spares too.
    async fn run(self, catalog: Catalog, doorman: Arc<Doorman>, me: Name) {
        tokio::join!(
            self.keep("the voters", async { catalog.voters() }, |folder, voters| {
                let is_news = !voters.is_empty() && folder.seeds().ok().as_ref() != Some(voters);
                if is_news { folder.save_seeds(voters) } else { Ok(()) }
            }),
            self.keep("the spares", catalog.members_loaded(), move |folder, members| {
                folder.save_spares(spares(members))?;
                // The joins of early releases saved none.
                let lacks_place = folder.place().ok().flatten().is_none();
                members.get(&me).filter(|_| lacks_place).map_or(Ok(()), |it| folder.save_place(it))
            }),
            self.keep("the nodes' keys", doorman.follow(), Folder::save_roll),
            self.keep("the paired sites", catalog.mirror::<PairedSite>(""), |folder, sites| {
                folder.add_paired(sites.values().map(|site| site.name.clone()))
            }),
            self.keep("revoked credentials", catalog.mirror::<Credential>(""), |folder, all| {
                folder.add_revoked_credentials(memory::revoked(&**all).collect())
            }),
            self.keep("removed nodes' keys", catalog.mirror::<Revoked>(""), |folder, all| {
                folder.add_refused(Refused::of(all.iter()))
            }),
            self.keep("withdrawn rights", catalog.mirror::<Withdrawal>(""), |folder, all| {
                folder.add_withdrawals(all)
            }),
            self.keep("the locks", catalog.mirror::<Pledge>(""), |folder, all| folder
                .add_locks(all)),
        );
    }

    /// Writes each value of `source`, and tries again until that works.
    async fn keep<T: Clone + Send + 'static>(
        &self,
        what: &'static str,
        source: impl Future<Output = watch::Receiver<T>>,
        write: impl Fn(&Folder, &T) -> anyhow::Result<()> + Clone + Send + 'static,
    ) {
        let mut source = source.await;
        loop {
            let value = source.borrow_and_update().clone();
            let (folder, write) = (self.folder.clone(), write.clone());
            match rpc::joined(rpc::spawn_blocking(move || write(&folder, &value))).await {
                Ok(()) => {
                    self.unwritten.send_if_modified(|all| all.remove(what));
                    if source.changed().await.is_err() {
                        return;
                    }
                }
                Err(error) => {
                    if self.unwritten.send_if_modified(|all| all.insert(what)) {
                        tracing::warn!("cannot record {what}, and will try again: {error:#}");
                    }
                    if let Ok(Err(_)) = timeout(RETRY_PAUSE, source.changed()).await {
                        return;
                    }
                }
            }
        }
    }
}

/// With the address that each will have from its next start.
fn spares(members: &catalog::Members) -> Vec<Peer> {
    members.nodes().filter(|node| node.can_vote()).flat_map(Node::whereabouts).collect()
}

async fn follow_whereabouts(catalog: Catalog, me: Peer) {
    let mut members = catalog.members_loaded().await;
    members.mark_changed();
    while members.changed().await.is_ok() {
        let spares = spares(&members.borrow_and_update());
        catalog.endpoint().set_whereabouts(spares.into_iter().chain([me.clone()]));
    }
}

/// The pairings that those of the `known` nodes have seen which the backup lacks. No flock waits for
/// such a node's own report, and it may be the only one that was up for a pairing.
async fn ask_unlisted(catalog: &Catalog, known: &[Peer]) -> Result<BTreeSet<Name>, CatalogError> {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let listed =
        BTreeSet::from_iter(catalog.list::<Node>("").await?.into_iter().map(|it| it.1.name));
    let unlisted = known.iter().filter(|peer| !listed.contains(&peer.name));
    let calls = unlisted.map(|peer| Memory::of(catalog.endpoint(), peer, TIMEOUT));
    Ok(join_all(Vec::from_iter(calls))
        .await
        .into_iter()
        .flatten()
        .flat_map(|it| it.ever_paired)
        .collect())
}

/// Tells each restored catalog what this node has kept, whether or not the backup lists the node.
/// `known` are the nodes that its folder named when it started.
pub(crate) async fn recall(folder: Folder, catalog: Catalog, me: Name, known: Vec<Peer>) {
    let mut restores = catalog.mirror::<Restored>("").await;
    let enrol = async || {
        let own = Enrolment { public_pem: folder.key()?.public_pem };
        anyhow::Ok(catalog.transact(|tx| enrol_again(tx, &me, &own)).await?)
    };
    let recall = async |is_restored: bool| {
        if !is_restored || flock::ForgottenSite::has_heard(&catalog, &me).await? {
            return enrol().await;
        }
        let memory = Memory::in_folder(&folder)?;
        memory.repeat(&catalog).await?;
        enrol().await?;
        let (home, seen) = (
            folder.required_settings()?.site,
            &memory.ever_paired | &ask_unlisted(&catalog, &known).await?,
        );
        Ok(flock::ForgottenSite::report(&catalog, &home, &me, &Vec::from_iter(seen)).await?)
    };
    loop {
        let last = restores.borrow_and_update().get(Restored::KEY).map(|last| last.number_floor);
        // This closes the journals of before. It comes first, since the report lets flocks be written again.
        catalog.note_restore(last.unwrap_or(0));
        // A node whose disk is full must go on, since making room takes the catalog.
        catalog.store_latest_restore().await;
        if let Err(error) = recall(last.is_some()).await {
            tracing::warn!("cannot tell the catalog what it has missed: {error:#}");
            sleep(RETRY_PAUSE).await;
        } else if restores.changed().await.is_err() {
            return;
        }
    }
}

/// A node has a newer key than the catalog's if it was removed and joined again since the backup, or
/// has lost its folder. Its next removal must revoke its present key.
async fn enrol_again(tx: Txn, me: &Name, own: &Enrolment) -> Result<(), CatalogError> {
    if let Some(known) = tx.get::<Enrolment>(me).await?.filter(|it| it.public_pem != own.public_pem)
        && !enrol::is_revoked(&tx, Some(own)).await?
    {
        revoke::end(&tx, me, &known);
        tx.put(me, own);
        flock::ForgottenSite::note_new_machine(&tx, me).await?;
    }
    Ok(())
}
