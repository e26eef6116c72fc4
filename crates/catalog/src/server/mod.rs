//! A node that keeps a copy of the catalog.

mod checked;
mod commits;
mod disk;
mod fates;
mod file;
mod folder;
mod format1;
mod gated;
mod history;
mod image;
mod keeper;
mod lead;
mod listings;
mod loading;
mod log;
mod machine;
mod mark;
pub mod memo;
mod metrics;
pub mod packed;
mod peers;
mod presence;
mod reads;
mod records;
mod recovery;
mod rest;
mod returning;
mod roster;
mod saved;
mod second_copy;
mod service;
mod survey;
mod survivors;
#[cfg(test)]
mod tests;
mod types;
mod upkeep;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use openraft::SnapshotPolicy;
use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use rpc::{Endpoint, Peer, Router};
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use self::disk::{Contents, Disk};
use self::file::Reserve;
use self::folder::storage_error;
pub use self::folder::{StartError, bootstrap, restore};
pub use self::keeper::Keeper;
use self::log::Log;
use self::machine::Machine;
use self::mark::{BEHIND_THE_MARK, Mark};
use self::memo::Memo;
use self::peers::Network;
use self::presence::Attendance;
use self::recovery::Gate;
pub(crate) use self::roster::seats;
pub use self::saved::{Seen, changed_flocks};
pub use self::survey::{Plan, Survey, SurveyError, records_in};
use self::types::{Id, Raft, ballot_of, id_of, position_of};
use crate::Catalog;
use crate::client::turns::Turns;
use crate::protocol::{Leader, Presence};

const HEARTBEAT_MS: u64 = 100;

/// What tests vary.
#[derive(Clone)]
pub struct Options {
    pub reserve_bytes: u64,
    /// How long a voter may be silent before it counts as dead.
    pub replace_after: Duration,
    /// A follower campaigns after silence for the end of this range plus a draw from it.
    pub election_ms: Range<u64>,
    /// A checkpoint follows this many entries, or this many transactions.
    pub checkpoint_entries: u64,
    /// The cost of the transactions that the leader works on at once, and that of the reads. Twice as
    /// many requests of each priority may wait.
    pub under_way_max: usize,
    /// See [`disk::Writer::run`].
    pub simulated_sync: Option<Duration>,
    /// The file of the [`Mark`].
    pub mark: Option<PathBuf>,
    /// The node's own client, through which it hears of restores.
    pub client: Option<Catalog>,
    /// The voters that an operator gave up while this node was stopped.
    pub lost: BTreeSet<Id>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            reserve_bytes: 64 << 20,
            replace_after: Duration::from_secs(60),
            election_ms: 500..800,
            checkpoint_entries: 2000,
            under_way_max: 1024,
            simulated_sync: None,
            mark: None,
            client: None,
            lost: BTreeSet::new(),
        }
    }
}

impl Options {
    fn raft(&self) -> openraft::Config {
        openraft::Config {
            heartbeat_interval: HEARTBEAT_MS,
            election_timeout_min: self.election_ms.start,
            election_timeout_max: self.election_ms.end,
            enable_pre_vote: Some(true),
            // A restarted node campaigns only once it has recovered.
            enable_elect: false,
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(self.checkpoint_entries),
            max_in_snapshot_log_to_keep: self.checkpoint_entries / 2,
            backoff: Some("20ms 40ms ...200ms".into()),
            ..openraft::Config::default()
        }
    }
}

/// A running catalog node. Dropping this does not stop it.
pub struct Server(JoinHandle<io::Result<()>>);

impl Server {
    /// Returns once the node has stopped and closed its files. It stops by itself, with an error,
    /// if its disk fails; the process should then exit.
    pub async fn stopped(self) -> io::Result<()> {
        self.0.await?
    }
}

/// Runs a voter on whatever `data_dir` holds, even nothing. Never creates a catalog.
///
/// `seeds` must be the last [`crate::Catalog::voters`] that this node saved, outside `data_dir`.
/// A site's first node starts with only itself.
pub async fn start_with(
    options: Options,
    data_dir: &Path,
    me: Peer,
    seeds: Vec<Peer>,
    endpoint: Endpoint,
    router: &Router,
    stop: CancellationToken,
) -> Result<Server, StartError> {
    let (dir, reserve_bytes, stopping) = (data_dir.to_owned(), options.reserve_bytes, stop.clone());
    let opening = rpc::spawn_blocking(move || folder::open(&dir, reserve_bytes, stopping));
    let (database, contents, reserve) =
        opening.await.map_err(|error| storage_error(data_dir, error))??;
    let storage =
        Storage { database, contents, reserve: Some(reserve), dir: Some(data_dir.into()) };
    run(options, storage, me, seeds, endpoint, router, stop)
        .await
        .map_err(|error| storage_error(data_dir, error))
}

struct Storage {
    database: redb::Database,
    contents: Contents,
    reserve: Option<Arc<Reserve>>,
    dir: Option<PathBuf>,
}

/// A catalog node's shared state, whether it votes, learns or waits as a spare.
struct Voter {
    id: Id,
    me: Peer,
    options: Options,
    endpoint: Endpoint,
    raft: Raft,
    log: Log,
    disk: Disk,
    machine: Machine,
    reserve: Option<Arc<Reserve>>,
    leader: watch::Sender<Option<Leader>>,
    /// See [`Catalog::latest_restore`].
    restore: watch::Receiver<u64>,
    /// See [`returning`].
    has_asked: watch::Sender<bool>,
    checking_leader: tokio::sync::Mutex<()>,
    vouching: vouching::Vouching,
    commits: commits::Commits,
    reads: reads::Reads,
    attendance: Mutex<Attendance>,
    presence: watch::Sender<Presence>,
    gate: Arc<Mutex<Gate>>,
    memo: Arc<Memo>,
    seeds: Vec<Peer>,
    /// Other catalog nodes heard of during recovery.
    known: Mutex<BTreeMap<Id, Peer>>,
    /// A snapshot's checksum, and as much of it as has arrived.
    incoming: Mutex<(u64, image::Arriving)>,
    outgoing: Mutex<Option<survey::Outgoing>>,
    dir: Option<PathBuf>,
    /// See [`saved`].
    has_saved: Notify,
    /// See [`second_copy`].
    paying_copy: tokio::sync::Mutex<()>,
}

async fn run(
    options: Options,
    Storage { database, contents, reserve, dir }: Storage,
    me: Peer,
    seeds: Vec<Peer>,
    endpoint: Endpoint,
    router: &Router,
    stop: CancellationToken,
) -> io::Result<Server> {
    let (disk, writer) = Disk::new(database);
    let close_disk = CancellationToken::new();
    let mark = options.mark.as_ref().map(|path| Mark::open(path, id_of(&me.name), &contents));
    let (mark, held) = mark.transpose()?.unzip();
    let last = position_of(contents.last().as_ref());
    let held = held.unwrap_or(mark::held(last, None, false));
    // With others to ask, it abstains until one of them has what it lacks.
    if !contents.is_empty() && last < held && seeds.iter().all(|seed| seed.name == me.name) {
        return Err(io::Error::other(BEHIND_THE_MARK));
    }
    let (mut gate, vote) = (Gate::new(held), contents.vote.as_ref().map(ballot_of));
    let memo =
        options.mark.as_ref().map(|it| Memo::open(it, vote.unwrap_or_default(), last, &mut gate));
    let memo = Arc::new(memo.transpose()?.unwrap_or_default());
    gate.give_up(options.lost.clone());
    let writing =
        tokio::spawn(writer.run(options.simulated_sync, mark, memo.clone(), close_disk.clone()));
    let log = Log::new(disk.clone(), contents.vote, contents.purged, contents.log);
    let machine = Machine::new(disk.clone(), contents.image);
    let id = id_of(&me.name);
    let gate = Arc::new(Mutex::new(gate));
    let (rest, client) = (log.rest.clone(), options.client.clone());
    let network =
        Network { me: me.clone(), endpoint: endpoint.clone(), gate: gate.clone(), rest, client };
    let raft = Raft::new(id, Arc::new(options.raft()), network, log.clone(), machine.clone());
    let [commits, reads] = [options.under_way_max; 2].map(|max| Turns::new(max, 2 * max));
    let ((commits, ready), (reads, waiting)) =
        (commits::Commits::new(commits), reads::Reads::new(reads));
    let voter = Arc::new(Voter {
        raft: raft.await.map_err(io::Error::other)?,
        id,
        me,
        restore: options.client.as_ref().map_or(watch::channel(0).1, Catalog::latest_restore),
        has_asked: watch::Sender::new(false),
        checking_leader: Default::default(),
        options,
        endpoint,
        log,
        disk,
        machine,
        reserve,
        leader: watch::Sender::new(None),
        vouching: Default::default(),
        commits,
        reads,
        attendance: Mutex::default(),
        presence: watch::Sender::default(),
        gate,
        memo,
        seeds,
        known: Mutex::default(),
        incoming: Mutex::default(),
        outgoing: Mutex::default(),
        dir,
        has_saved: Notify::new(),
        paying_copy: Default::default(),
    });
    let serving = voter.clone();
    tokio::spawn(close_disk.clone().run_until_cancelled_owned(async move {
        tokio::join!(biased; serving.log_commits(ready), serving.confirm_reads(waiting))
    }));
    gated::serve(&voter, router);
    service::serve(&voter, router);
    survey::serve(&voter, router);
    crate::reach::serve(&voter.endpoint, router);
    Ok(Server(tokio::spawn(voter.work(stop, writing, close_disk))))
}

impl Voter {
    /// Runs until `stop` or a failure of Raft or the disk, and then shuts both down.
    async fn work(
        self: Arc<Self>,
        stop: CancellationToken,
        mut writing: JoinHandle<io::Result<()>>,
        close_disk: CancellationToken,
    ) -> io::Result<()> {
        let work = async {
            tokio::join!(
                biased;
                self.ask_whether_restored(),
                self.rejoin(),
                self.forget_the_lost(),
                self.poll_while_stranded(),
                self.watch_leader(),
                self.stay_connected(),
                self.lead(),
                self.checkpoint_when_due(),
                self.tidy(),
                self.save_when_restored(),
                self.report_saved(),
            )
        };
        let mut written = None;
        tokio::select! {
            biased;
            () = stop.cancelled() => {}
            result = &mut writing => written = Some(result),
            () = self.track_leader() => {}
            _ = work => {}
        }
        self.leader.send_replace(None);
        let fatal = self.raft.metrics().borrow_watched().running_state.clone().err();
        let _ = self.raft.shutdown().await;
        close_disk.cancel();
        let written = match written {
            Some(result) => result,
            None => writing.await,
        }?;
        let cause = written.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
        // Memory has all that was confirmed, and may be the only good copy.
        if let Some(dir) =
            self.dir.clone().filter(|_| cause.is_some_and(disk::DiskError::endangers_the_file))
        {
            let image = self.machine.state.lock().image();
            if let Some(updates) = self.log.with(image) {
                let outcome = rpc::spawn_blocking(move || folder::rewrite(&dir, updates)).await?;
                tracing::warn!(?outcome, "writing the catalog's file again from memory");
            }
        }
        let result = written.and(match fatal {
            None if stop.is_cancelled() => Ok(()),
            fatal => Err(io::Error::other(format!("Raft failed: {fatal:?}"))),
        });
        result.inspect_err(|error| tracing::error!(%error, "this catalog node has stopped"))
    }
}
