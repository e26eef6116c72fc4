//! The storage role: answers clients from one node's store, and keeps that store in step with its peers'.

mod answer;
mod catch_up;
mod chores;
mod claims;
pub(crate) mod copy;
mod hand_over;
mod intake;
mod planner;
mod read;
mod testify;
mod upkeep;

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use parking_lot::{Mutex, RwLock};
use rpc::{Method, Router};
use store::Store;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use self::answer::Crews;
use self::chores::{Chores, Lag};
use self::copy::Copier;
use crate::Site;
use crate::layout::Partition;
use crate::plan::Settings;
use crate::wire::{Ask, AskClaiming, Version};

/// An empty file, made when a node first catches up. Without it the disk may be a wiped one.
pub const CAUGHT_UP_FILE: &str = "caught-up";
/// Repair keeps off the clients' connections.
const REPAIR_LANE: u8 = 14;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

/// A running storage node.
#[derive(Clone)]
pub struct Storage(Arc<Service>);

/// Equal at two times only if the node has not restarted and the layout has not changed in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    epoch: u64,
    layout: u64,
}

struct Service {
    me: Name,
    site: Site,
    store: Store,
    caught_up_file: PathBuf,
    /// Cancelled once the catalog knows that the node started empty, or at once if it did not.
    confessed: CancellationToken,
    stop: CancellationToken,
    /// The highest version that any request has carried. It needs no file: a restart raises it anyway.
    version: Mutex<Version>,
    /// The tick that this run of the node took.
    epoch: std::sync::OnceLock<u64>,
    /// The version of the last layout that the node took up.
    taken_up: watch::Sender<Option<u64>>,
    /// Such a version, and the generation just after that.
    started_in: Mutex<Option<(u64, u64)>>,
    /// The [`catalog::Restored::number_floor`] of the last restore, or 0.
    restored_at: std::sync::atomic::AtomicU64,
    /// Writers share it, and deleting a partition takes it alone.
    deleting: RwLock<()>,
    chores: Mutex<Chores>,
    chores_added: Notify,
    chores_done: watch::Sender<()>,
    claims: Mutex<claims::Table>,
    copier: Copier,
    offered: Mutex<hand_over::Offered>,
    crews: Crews,
    intake: Mutex<intake::Intake>,
    pulse: read::Pulse,
    last_error: Mutex<Option<String>>,
}

/// Runs the storage role with the default [`Settings`] until `stop` is cancelled.
///
/// The node serves what it has at once, even with the catalog down. `data_dir` is a folder that is
/// lost whenever the store is; one small file is kept there.
pub fn serve(
    site: &Site,
    me: Name,
    store: Store,
    data_dir: &Path,
    router: &Router,
    stop: CancellationToken,
) -> io::Result<Storage> {
    serve_with(Settings::default(), site, me, store, data_dir, router, stop)
}

pub fn serve_with(
    settings: Settings,
    site: &Site,
    me: Name,
    store: Store,
    data_dir: &Path,
    router: &Router,
    stop: CancellationToken,
) -> io::Result<Storage> {
    std::fs::create_dir_all(data_dir)?;
    let caught_up_file = data_dir.join(CAUGHT_UP_FILE);
    let blank = !caught_up_file.try_exists()? || store.usage().chunks == 0;
    let service = Arc::new(Service {
        confessed: CancellationToken::new(),
        chores: Mutex::new(Chores::new(me.clone(), !caught_up_file.try_exists()?)),
        me: me.clone(),
        site: site.clone(),
        store,
        caught_up_file,
        stop,
        version: Mutex::default(),
        epoch: std::sync::OnceLock::new(),
        taken_up: watch::Sender::new(None),
        started_in: Mutex::new(None),
        restored_at: 0.into(),
        deleting: RwLock::new(()),
        chores_added: Notify::new(),
        chores_done: watch::Sender::new(()),
        claims: Mutex::default(),
        copier: Copier::default(),
        offered: Mutex::default(),
        crews: Crews::default(),
        intake: Mutex::default(),
        pulse: read::Pulse::default(),
        last_error: Mutex::new(None),
    });
    let answering = Arc::clone(&service);
    router.handle_with_reply(move |_, ask: Ask, reply| {
        Arc::clone(&answering).answer(ask, |answers| reply.send(answers))
    });
    let answering = Arc::clone(&service);
    router.handle_with_reply(move |call, ask: AskClaiming, reply| {
        Arc::clone(&answering).answer_claiming(call, ask, |answers| reply.send(answers))
    });
    router.handle_with(&service, Service::testify);
    router.handle_with(&service, Service::inspect);
    router.handle_with(&service, Service::take_stock);
    router.handle_with(&service, Service::is_in_step);
    router.handle_with(&service, Service::has_passed_on);
    router.handle_with(&service, Service::compare);
    router.handle_with(&service, Service::slice);
    router.handle_with(&service, Service::list);
    router.handle_with(&service, Service::lend);
    router.handle_with(&service, Service::take_offer);
    router.handle_with(&service, Service::take_stamps);
    router.handle_with(&service, Service::take_invitation);
    service.spawn(upkeep::report_emptiness(Arc::clone(&service), blank));
    service.spawn(upkeep::date_layouts(Arc::clone(&service)));
    service.spawn(upkeep::follow_restores(Arc::clone(&service)));
    service.spawn(upkeep::run(Arc::clone(&service)));
    service.spawn(crate::unsettled::run(site.clone(), me.clone()));
    service.spawn(planner::run(site.clone(), me, settings));
    Ok(Storage(service))
}

impl Storage {
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// Whether the node has copied everything that its peers had when it started or gained a partition.
    pub fn caught_up(&self) -> bool {
        self.0.chores.lock().is_caught_up()
    }

    /// None until the node's copies have the other owners' stamps. It may still lack chunks.
    pub fn standing(&self) -> Option<Standing> {
        let chores = self.0.chores.lock();
        let layout = chores.layout().filter(|_| chores.lag() < Lag::ChunksAndStamps)?.version;
        Some(Standing { epoch: *self.0.epoch.get()?, layout })
    }

    /// The generation in which the node started, or took up its present layout if that was later. No
    /// stamp that it has yet to learn, or that an older disk has made it forget, is above this.
    pub fn started_in(&self) -> Option<u64> {
        let (layout, generation) = (*self.0.started_in.lock())?;
        (self.0.chores.lock().layout()?.version == layout).then_some(generation)
    }

    /// The prefixes that the node owns or is receiving, by the last layout that it took up.
    pub fn owned(&self) -> Vec<RangeInclusive<u64>> {
        let layout = self.0.chores.lock().layout().cloned();
        layout.iter().flat_map(|layout| layout.held_by(&self.0.me)).map(Partition::range).collect()
    }
}

#[cfg(test)]
impl Storage {
    pub(crate) fn note_damage(&self, ids: Vec<format::Fingerprint>, overflowed: bool) {
        self.0.chores.lock().note_damage(ids, overflowed);
        self.0.chores_added.notify_one();
    }

    pub(crate) fn word(&self, id: format::Fingerprint) -> crate::proof::hearing::Word {
        self.0.word(id)
    }

    /// Lets a test put its own handler in front of the real one.
    pub(crate) async fn answer(self, call: rpc::Call, ask: Ask) -> answer::Answers {
        let (reply, answers) = tokio::sync::oneshot::channel();
        self.0.answer_claiming(call, AskClaiming(ask), |answers| _ = reply.send(answers)).await;
        answers.await.expect("every call is answered")
    }
}

impl Service {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    /// Keeps the higher of this node's version and `version`, and returns it.
    fn raise(&self, version: Version) -> Version {
        let mut current = self.version.lock();
        *current = current.merge(version);
        *current
    }

    fn version(&self) -> Version {
        *self.version.lock()
    }

    /// Runs `work` on a blocking thread. It is queued at once.
    fn on_disk<T, W>(self: &Arc<Self>, work: W) -> impl Future<Output = T> + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce(&Self) -> T + Send + 'static,
    {
        let service = Arc::clone(self);
        self.crews.upkeep.run(move || work(&service))
    }

    async fn call<M: Method>(&self, peer: &Name, request: &M) -> Result<M::Reply, String> {
        let address = self.site.members().get(peer).map(catalog::Node::peer);
        let address = address.ok_or_else(|| format!("{peer} is not a member of the site"))?;
        let call = self.site.endpoint().call_on(REPAIR_LANE, &address, request, REPAIR_TIMEOUT);
        // A call to a node that has stopped answering must not tie up repair from the others.
        let mut members = self.site.catalog().members();
        let was_up = members.borrow().is_up(peer);
        let fell = async { members.wait_for(|members| !members.is_up(peer)).await.is_ok() };
        tokio::select! {
            reply = call => reply.map_err(|error| error.to_string()),
            true = fell, if was_up => Err(format!("{peer} went down")),
            () = self.stop.cancelled() => Err(format!("{} is stopping", self.me)),
        }
    }
}
