//! Works through a node's chores. With none to do, it sets no timer and sends nothing.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catalog::{Catalog, CatalogError, Members, Restored, Txn};
use format::{Fingerprint, Name};
use rpc::Backoff;
use store::Entry;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Service;
use super::catch_up::Pulled;
use super::chores::Task;
use crate::layout::{Layout, Partition};
use crate::loss::{self, Loss};
use crate::metrics::METRICS;
use crate::records::Generation;
use crate::wire::{READS_MAX, Version, Work};

/// How often a node with work to do takes stock.
const TICK: Duration = Duration::from_secs(1);
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(2);

/// At most one worker runs for each.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Line {
    Pull(Name),
    Push(Name),
    Damage,
    Strays,
}

#[derive(Default)]
struct Attempts {
    running: bool,
    not_before: Option<Instant>,
    backoff: Option<Backoff>,
}

/// Keeps the catalog's record of whether this node may have lost copies.
pub(super) async fn report_emptiness(service: Arc<Service>, is_empty: bool) {
    let (catalog, me) = (service.site.catalog(), &service.me);
    if is_empty {
        persist(catalog, |tx| async move { loss::note_emptied(&tx, me).await }).await;
    }
    let floor = persist(catalog, |tx| async move { loss::note_restart(&tx, me).await }).await;
    persist(catalog, |tx| async move { loss::doubt_restarts(&tx, me, floor).await }).await;
    service.confessed.cancel();

    while !service.chores.lock().is_caught_up() {
        sleep(TICK / 4).await;
    }
    persist(catalog, |tx| async move { loss::note_caught_up(&tx, me).await }).await;
}

/// A node that takes up a layout can have missed no more than one that starts under it.
pub(super) async fn date_layouts(service: Arc<Service>) {
    let mut taken_up = service.taken_up.subscribe();
    loop {
        // In this order, so that the generation covers all that the layout lets it have missed.
        let layout = *taken_up.borrow_and_update();
        if let Some(layout) = layout {
            let read = |tx| async move { Generation::read(&tx).await };
            let Generation { g } = persist(service.site.catalog(), read).await;
            *service.started_in.lock() = Some((layout, g));
        }
        if taken_up.changed().await.is_err() {
            return;
        }
    }
}

async fn persist<T, F>(catalog: &Catalog, work: impl Fn(Txn) -> F) -> T
where
    F: Future<Output = Result<T, CatalogError>>,
{
    loop {
        match catalog.transact(&work).await {
            Ok(done) => return done,
            Err(_) => sleep(RETRY_MIN).await,
        }
    }
}

/// A restored catalog may pin chunks that this node has swept and others have not.
pub(super) async fn follow_restores(service: Arc<Service>) {
    let mut restores = service.site.catalog().mirror::<Restored>("").await;
    loop {
        let floor = restores.borrow_and_update().get(Restored::KEY).map(|last| last.number_floor);
        service.restored_at.store(floor.unwrap_or(0), Relaxed);
        if service.has_void_marks() {
            service.chores.lock().start_over();
            service.chores_added.notify_one();
        }
        if restores.changed().await.is_err() {
            return;
        }
    }
}

pub(super) async fn run(service: Arc<Service>) {
    service.confessed.cancelled().await;
    let epoch = loop {
        match service.site.catalog().tick().await {
            Ok(epoch) => break epoch,
            Err(error) => {
                tracing::warn!(%error, "serving what is here, and waiting for the catalog to catch up on the rest")
            }
        }
        sleep(RETRY_MIN).await;
    };
    service.raise(Version { layout: 0, epoch });
    service.epoch.get_or_init(|| epoch);

    let (mut views, mut losses) = (service.site.views(), service.store.losses());
    let mut lines = HashMap::<Line, Attempts>::new();
    let mut workers = JoinSet::new();
    let (mut next_tick, mut ticks_unlisted) = (Instant::now(), 0);
    loop {
        let now = Instant::now();
        if let Some(view) = views.borrow_and_update().clone() {
            service.take_up(&view.layout);
        }
        service.collect_damage();
        if next_tick <= now {
            ticks_unlisted += 1;
            if service.chores.lock().is_worth_listing(ticks_unlisted) {
                service.list_writes();
                ticks_unlisted = 0;
            }
            service.publish_progress();
            next_tick = now + TICK;
        }

        let due = service.due(&service.site.members());
        lines.retain(|line, attempts| attempts.running || due.contains(line));
        if lines.is_empty() {
            service.publish_progress();
            *service.last_error.lock() = None;
        }
        let mut wake = (!workers.is_empty() || service.chores.lock().has_unlisted_writes())
            .then_some(next_tick);
        for line in due {
            let attempts = lines.entry(line.clone()).or_default();
            if let Some(later) = attempts.not_before.filter(|&later| later > now) {
                wake = Some(wake.map_or(later, |wake| wake.min(later)));
            } else if !std::mem::replace(&mut attempts.running, true) {
                let service = Arc::clone(&service);
                workers.spawn(async move { (service.work(&line).await, line) });
            }
        }

        tokio::select! {
            Some(ended) = workers.join_next() => {
                for ended in [ended].into_iter().chain(std::iter::from_fn(|| workers.try_join_next())) {
                    let Ok((result, line)) = ended else { panic!("a repair worker failed: {ended:?}") };
                    let attempts = lines.entry(line.clone()).or_default();
                    attempts.running = false;
                    // Strays that are still listed after a pass are waiting for something, so they pause too.
                    if result.is_err() || line == Line::Strays {
                        let backoff = attempts.backoff.get_or_insert(Backoff::new(RETRY_MIN, RETRY_MAX));
                        attempts.not_before = Some(Instant::now() + backoff.next_pause());
                    }
                    if let Err(error) = result {
                        tracing::debug!(?line, %error, "repair will try again");
                        *service.last_error.lock() = Some(error);
                    }
                }
            }
            // A peer that has come back, or a new layout, is worth trying at once.
            Ok(()) = views.changed() => lines.values_mut().for_each(|attempts| attempts.not_before = None),
            Ok(()) = losses.changed() => {}
            () = service.chores_added.notified() => {}
            () = sleep_until(wake.unwrap_or(now)), if wake.is_some() => {}
        }
    }
}

impl Service {
    /// Whether the last sweep here went by a catalog that has since been lost.
    fn has_void_marks(&self) -> bool {
        (1..self.restored_at.load(Relaxed).saturating_sub(1)).contains(&self.store.swept_below())
    }

    /// Which of the entries are garbage, as far as this node knows.
    pub(super) fn doomed(&self, entries: &[Entry]) -> store::Result<Vec<bool>> {
        if self.has_void_marks() {
            Ok(vec![false; entries.len()])
        } else {
            self.store.doomed(entries)
        }
    }

    fn take_up(&self, layout: &Arc<Layout>) {
        // Raised first: every catch-up that the layout starts must carry its version.
        self.raise(Version { layout: layout.version, epoch: 0 });
        let mut chores = self.chores.lock();
        if chores.layout().is_none_or(|taken| taken.version < layout.version) {
            chores.adopt(Arc::clone(layout));
            let version = Some(layout.version);
            self.taken_up.send_if_modified(|last| std::mem::replace(last, version) != version);
        }
    }

    /// Ticks, unless a writer has shown that there is a newer layout and so maybe other holders.
    pub(super) fn list_writes(&self) -> u64 {
        let (version, mut chores) = (self.version(), self.chores.lock());
        if chores.layout().is_some_and(|layout| layout.version == version.layout) {
            chores.tick()
        } else {
            u64::MAX
        }
    }

    /// The lines that have chores and may get somewhere.
    fn due(&self, members: &Members) -> HashSet<Line> {
        let mut chores = self.chores.lock();
        if chores.layout().is_none() {
            return HashSet::new();
        }
        if chores.blank && chores.is_caught_up() {
            // Not synced: losing the file only makes the next start more careful.
            chores.blank = false;
            if let Err(error) = std::fs::File::create(&self.caught_up_file) {
                tracing::warn!(%error, path = %self.caught_up_file.display(), "cannot note that the node has caught up");
            }
        }
        let mut due = HashSet::new();
        for peer in chores.busy_peers().filter(|peer| members.is_up(peer)) {
            let (pulls, pushes) = chores.pending(peer);
            due.extend(pulls.then(|| Line::Pull(peer.clone())));
            due.extend(pushes.then(|| Line::Push(peer.clone())));
        }
        due.extend((!chores.damaged.is_empty()).then_some(Line::Damage));
        due.extend((!chores.strays.is_empty()).then_some(Line::Strays));
        due
    }

    fn publish_progress(&self) {
        let members = self.site.members();
        let work: Work = self.chores.lock().work(u64::MAX, |name| members.is_up(name));
        METRICS.repair_partitions.set(work.repair_partitions as i64);
        METRICS.repair_chunks.set(work.repair_chunks as i64);
        METRICS.lost_chunks.set(work.lost_chunks as i64);
        METRICS.moving_partitions.set((work.incoming_partitions + work.outgoing_partitions) as i64);
    }

    async fn work(self: &Arc<Self>, line: &Line) -> Result<(), String> {
        let Some(layout) = self.chores.lock().layout().cloned() else { return Ok(()) };
        let (peer, pulling) = match line {
            Line::Damage => return self.replace_damaged(&layout).await,
            Line::Strays => return self.hand_over_strays(&layout).await,
            Line::Pull(peer) => (peer, true),
            Line::Push(peer) => (peer, false),
        };
        let Some((task, begun)) = self.chores.lock().next(peer, pulling) else { return Ok(()) };
        match &task {
            Task::Pull(partitions, lag) => {
                let pulled = self.pull(peer, partitions, *lag).await;
                let pulled =
                    pulled.inspect_err(|_| self.chores.lock().put_off(peer, partitions))?;
                if pulled == Pulled::Stamps {
                    self.chores.lock().finish_stamps(peer, partitions, begun);
                    return Ok(());
                }
            }
            Task::Offer(entries) => {
                let (unreadable, rest): (Vec<Entry>, _) =
                    entries.iter().partition(|entry| self.store.gave_read_error(entry.id));
                self.offer(peer, rest).await?;
                self.chores.lock().invite_for(peer, &unreadable);
            }
            Task::Invite(partitions) => self.invite(peer, partitions.clone()).await?,
        }
        self.chores.lock().finish(peer, &task, begun);
        self.chores_done.send_replace(());
        Ok(())
    }

    /// Stops reporting a lost chunk once a later sweep has found that nothing refers to it, or once
    /// the copy here reads again.
    pub(super) async fn forget_collected_losses(self: &Arc<Self>) {
        let lost = Vec::from_iter(self.chores.lock().lost.keys().copied());
        if !lost.is_empty() {
            self.on_disk(move |service| {
                for id in lost.into_iter().filter(|id| service.store.holds(*id) == Ok(true)) {
                    service.chores.lock().lost.remove(&id);
                }
            })
            .await;
        }
        let swept_below = self.store.swept_below();
        let earlier = |(&id, &then): (&Fingerprint, &u64)| {
            (then < swept_below).then_some(Entry { id, stamp: 0, seal: None })
        };
        let losses: Vec<Entry> = self.chores.lock().lost.iter().filter_map(earlier).collect();
        if losses.is_empty() {
            return;
        }
        self.on_disk(move |service| {
            for (entry, doomed) in losses.iter().zip(service.doomed(&losses).unwrap_or_default()) {
                if doomed {
                    service.chores.lock().lost.remove(&entry.id);
                }
            }
        })
        .await;
    }

    /// Asks every other holder, since any one of them may lack the stamp that this node's copy had.
    async fn replace_damaged(self: &Arc<Self>, layout: &Layout) -> Result<(), String> {
        let (members, damaged) =
            (self.site.members(), Vec::from_iter(self.chores.lock().damaged.iter().copied()));
        let mut asks = vec![Vec::new(); layout.members.len()];
        for &id in &damaged {
            layout.holder_positions(Partition::of(id)).for_each(|holder| asks[holder].push(id));
        }
        let (mut unanswered, mut last_error) = (HashSet::<Fingerprint>::new(), Ok(()));
        for (holder, ids) in
            layout.members.iter().zip(asks).filter(|(holder, _)| holder.name != self.me)
        {
            for ids in ids.chunks(READS_MAX) {
                let fetched = if members.is_up(&holder.name) {
                    self.fetch(&holder.name, ids).await
                } else {
                    Err(format!("{} is down", holder.name))
                };
                if let Err(error) = fetched {
                    unanswered.extend(ids);
                    last_error = Err(error);
                }
            }
        }
        let mut lost = damaged;
        lost.retain(|id| !unanswered.contains(id) && self.chores.lock().damaged.contains(id));
        if let Some(first) = lost.first() {
            tracing::error!(chunks = lost.len(), %first, "no node has a good copy; `status` will name any snapshots that need them");
            // First, since `status` leaves lost chunks to the survey that this starts.
            let record = |tx| async move { Loss::record(&tx).await };
            self.stop.run_until_cancelled(persist(self.site.catalog(), record)).await;
        }
        self.chores.lock().give_up(&lost, self.store.swept_below());
        last_error
    }
}
