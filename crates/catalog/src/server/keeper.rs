//! When a node runs its voter.
//!
//! A storage node costs the catalog nothing until a voter calls on it. A node that cannot read its
//! file is silent, as if it were off, and tries that file again while its other roles work.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use rpc::{Method, Peer, Router};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::folder::{self, StartError, storage_error};
use super::gated::Poll;
use super::peers::{Append, Canvass, Piece};
use super::recovery::Refusal;
use super::saved::{self, Seen};
use super::types::Id;
use super::{Options, start_with, survey};
use crate::{Catalog, Dump};

const PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);
/// A file is given up once it has failed this many starts, each after a commit without it.
const READ_TRIES: usize = 2;

/// One node's copy of the catalog, which may be none.
#[derive(Clone, Debug)]
pub struct Keeper {
    pub me: Peer,
    /// In the node's data folder.
    pub dir: PathBuf,
    /// A file outside the data folder, by which the node knows an old disk.
    pub mark: PathBuf,
    /// A node with the catalog role starts its voter at once, and fails with it. Any other waits
    /// until it is wanted, and starts it again if it fails.
    pub has_role: bool,
}

impl Keeper {
    /// Runs until `stop`. Never creates a catalog. `client` is the node's own, and must have begun
    /// with the last [`Catalog::voters`] that this node saved, outside its data folder.
    pub async fn run(
        self,
        client: Catalog,
        router: Router,
        stop: CancellationToken,
    ) -> Result<(), StartError> {
        let (mut commits_without, mut pause) = (0, PERIOD);
        while !stop.is_cancelled() {
            let has_file = folder::may_have_file(&self.dir);
            let called = stand_by(&router);
            survey::serve_without_voter(&client, has_file, &router);
            if !self.has_role && !has_file {
                tokio::select! {
                    biased;
                    () = stop.cancelled() => break,
                    () = called.notified() => {}
                    () = self.next_is_ready() => {}
                }
            }
            match self.run_once(&client, &router, stop.child_token()).await {
                Ok(()) => commits_without = 0,
                // A majority without this node has stored an entry that follows all that it holds.
                Err(StartError::Unreadable { .. }) if commits_without == READ_TRIES => {
                    let outcome = folder::give_up_file(&self.dir);
                    tracing::warn!(?outcome, "giving up the catalog's file to copy the others'");
                    commits_without = 0;
                }
                Err(error @ StartError::Unreadable { .. }) => {
                    tracing::error!(%error, "this node has no vote until it can read its file");
                    let (ticked, ()) =
                        tokio::join!(timeout(2 * PERIOD, client.tick()), sleep(PERIOD));
                    commits_without += usize::from(matches!(ticked, Ok(Ok(_))));
                }
                Err(error) if self.has_role => return Err(error),
                Err(error) => {
                    tracing::error!(%error, "this node has no vote for now");
                    stop.run_until_cancelled(sleep(pause)).await;
                    (commits_without, pause) = (0, RETRY_PAUSE_MAX.min(2 * pause));
                }
            }
        }
        Ok(())
    }

    /// Returns at `stop`, or once another catalog is to take this one's place.
    async fn run_once(
        &self,
        client: &Catalog,
        router: &Router,
        stop: CancellationToken,
    ) -> Result<(), StartError> {
        let io = |error: io::Error| storage_error(&self.dir, error);
        let mut seeds = client.voters().borrow().clone();
        if folder::has_next(&self.dir) {
            self.take_next()?;
            seeds = vec![self.me.clone()];
        }
        let lost = fs::read(self.lost_file()).unwrap_or_default();
        let options = Options {
            mark: Some(self.mark.clone()),
            client: Some(client.clone()),
            lost: serde_json::from_slice(&lost).unwrap_or_default(),
            ..Options::default()
        };
        let (me, endpoint) = (self.me.clone(), client.endpoint().clone());
        let server =
            start_with(options, &self.dir, me, seeds, endpoint, router, stop.clone()).await?;
        let _if_any = fs::remove_file(self.lost_file());
        let mut stopped = std::pin::pin!(server.stopped());
        tokio::select! {
            biased;
            result = &mut stopped => return result.map_err(io),
            () = self.next_is_ready() => stop.cancel(),
        }
        stopped.await.map_err(io)
    }

    async fn next_is_ready(&self) {
        // On another thread, since the disk may have stalled.
        let look = |dir: PathBuf| rpc::spawn_blocking(move || folder::has_next(&dir));
        while !look(self.dir.clone()).await.unwrap_or(false) {
            sleep(PERIOD).await;
        }
    }

    /// Readies the catalog that `make` creates in an empty folder. The node takes it in place of its
    /// own within a second if it is running, and otherwise at [`Self::take_next`] or its next start.
    pub fn prepare_next(
        &self,
        make: impl FnOnce(&Path) -> Result<(), StartError>,
    ) -> Result<(), StartError> {
        folder::prepare_next(&self.dir, make)
    }

    /// Keeps a log that is about to be given up as a backup, and returns its file.
    pub fn save(&self, log: &Dump) -> Result<PathBuf, StartError> {
        saved::save(&self.dir, log).map_err(|error| storage_error(&self.dir, error))
    }

    /// No voter may be running. The node's own log is [saved](saved::save_unseen) first.
    pub fn take_next(&self) -> Result<(), StartError> {
        let io = |error: io::Error| storage_error(&self.dir, error);
        let own = folder::may_have_file(&self.dir).then(|| folder::open_briefly(&self.dir));
        let own = match own.transpose() {
            // The operator has been told, and the file is kept.
            Err(StartError::Unreadable { .. }) => None,
            own => own?.and_then(|(_, it)| survey::replay(it.image, it.log)),
        };
        if let Some(own) = own {
            let next = survey::records_of(folder::read_next(&self.dir)?).unwrap_or_default();
            let seen = next.get(Seen::KEY)?.unwrap_or_default();
            saved::save_unseen(&self.dir, &self.me.name, &own, &seen).map_err(io)?;
        }
        folder::take_next(&self.dir, &self.mark).map_err(io)
    }

    /// Has the next start do without these voters.
    pub(super) fn give_up(&self, lost: &BTreeSet<Id>) -> Result<(), StartError> {
        let write = || fs::write(self.lost_file(), serde_json::to_vec(lost)?);
        write().map_err(|error| storage_error(&self.dir, error))
    }

    fn lost_file(&self) -> PathBuf {
        self.mark.with_extension("lost")
    }
}

/// Answers voters as one that abstains. Each such call is notified.
fn stand_by(router: &Router) -> Arc<Notify> {
    fn refuse<M: Method>(router: &Router, called: &Arc<Notify>, reply: fn() -> M::Reply) {
        router.handle_with(called, move |called, _, _: M| async move {
            called.notify_one();
            reply()
        });
    }
    let called = Arc::default();
    refuse::<Poll>(router, &called, || None);
    refuse::<Append>(router, &called, || Err(Refusal::Abstaining));
    refuse::<Canvass>(router, &called, || Err(Refusal::Abstaining));
    refuse::<Piece>(router, &called, || Err(Refusal::Abstaining));
    called
}
