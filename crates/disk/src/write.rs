//! A guest's write, from its request to the journal.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};

use crate::DiskError;
use crate::batches::Batches;
use crate::entry::Entry;
use crate::journal::Chain;
use crate::live::{Attached, State, cost};
use crate::named::{Named, fresh_floor};

/// Longer writes are split, so that no one entry can exceed the budget or a frame.
const ENTRY_BYTES_MAX: usize = 1 << 20;
/// The ends of a write stay in the journal, and would be most of a shorter one.
const NAMED_BYTES_MIN: usize = 256 << 10;
/// A chunk is synced before it is confirmed. Only with this much under way is that wait hidden.
const STREAM_BYTES_MIN: usize = 2 << 20;
/// After this a write goes to the journal whole, and so do all for a while.
const STORE_PATIENCE: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_secs(5);

/// A writer's part in [`crate::named`].
#[derive(Default)]
pub(crate) struct Naming {
    /// The hold's floor, as last seen in the catalog.
    pub held: Option<u64>,
    /// The floor that new writes are stored at.
    pub grant: Option<u64>,
    pub wants_grant: bool,
    /// The data of the unfolded entries that are named.
    pub bytes: u64,
    /// The large writes that have not been answered.
    streaming_bytes: usize,
    /// The floors of those that are being stored.
    floors: Vec<u64>,
    /// For each floor, the position after the last entry that was stored at it.
    journalled: BTreeMap<u64, u64>,
    rests_until: Option<Instant>,
}

impl Naming {
    pub fn new(inherited: &Chain) -> Self {
        let journalled =
            inherited.floor.map(|floor| (floor, inherited.folded)).into_iter().collect();
        Self { held: inherited.floor, journalled, ..Self::default() }
    }

    pub fn note(&mut self, entry: &Entry) {
        self.bytes += entry.named_bytes();
        self.journalled.extend(entry.named.as_ref().map(|named| (named.floor, entry.end())));
    }

    /// The floor that the listed segments need. Folded entries count, since a backup may lack that fold.
    pub fn floor_listed(&self, chain: &Chain) -> Option<u64> {
        let start = chain.start()?;
        self.journalled.iter().find(|(_, end)| **end > start).map(|(floor, _)| *floor)
    }

    pub fn adopt(&mut self, chain: &Chain) {
        self.held = chain.floor;
        self.journalled.retain(|_, end| *end > chain.start().unwrap_or(chain.folded));
    }

    pub fn rest(&mut self) {
        (self.grant, self.rests_until) = (None, Some(Instant::now() + REST));
    }
}

impl State {
    /// The floor that writes still need once all before `position` are folded. With none, new ones get none.
    pub fn floor_needed_after(&mut self, position: u64) -> Option<u64> {
        let later = self.entries.iter().rev().take_while(|entry| entry.position >= position);
        let floors = later.filter_map(|entry| Some(entry.named.as_ref()?.floor));
        let in_use = floors.chain(self.naming.floors.iter().copied()).min();
        self.naming.grant.take_if(|_| in_use.is_none() && self.naming.streaming_bytes == 0);
        in_use.into_iter().chain(self.naming.grant).min()
    }
}

/// Counts a large write, and keeps its floor held, until it is answered or dropped.
pub(crate) struct Streaming<'a> {
    disk: &'a Attached,
    bytes: usize,
    floor: Option<u64>,
}

impl Drop for Streaming<'_> {
    fn drop(&mut self) {
        let naming = &mut self.disk.state.lock().naming;
        naming.streaming_bytes -= self.bytes;
        if let Some(own) = naming.floors.iter().position(|floor| Some(*floor) == self.floor) {
            naming.floors.swap_remove(own);
        }
    }
}

impl Attached {
    pub fn streaming(&self, bytes: usize) -> Option<Streaming<'_>> {
        let state = &mut *(bytes >= NAMED_BYTES_MIN).then(|| self.state.lock())?;
        state.naming.streaming_bytes += bytes;
        // The folds of an arriving disk may wait for days.
        let is_worth_it = state.naming.streaming_bytes >= STREAM_BYTES_MIN
            && state.naming.rests_until.is_none_or(|until| until <= Instant::now())
            && !state.may_be_replaced();
        let floor = state.naming.grant.filter(|_| is_worth_it);
        state.naming.floors.extend(floor);
        if is_worth_it && floor.is_none() {
            state.naming.wants_grant = true;
            self.fold_due.notify_one();
        }
        Some(Streaming { disk: self, bytes, floor })
    }

    /// Opens the hold. Call it in a fold's turn.
    pub async fn get_grant(&self) {
        let open = |tx| async move {
            let (mut record, fresh) = futures::try_join!(self.lease.load(&tx), fresh_floor(&tx))?;
            record.set_floor(&tx, &self.lease.disk, record.journal.floor.or(Some(fresh)));
            // Even if unchanged, so that a fold which would end the hold cannot commit late.
            record.save(&tx, &self.lease.disk);
            Ok::<_, DiskError>((record.journal.floor, Some(fresh)))
        };
        let opened = self.shared.catalog.transact(open).await;
        let state = &mut *self.state.lock();
        state.naming.wants_grant = false;
        if state.entries.is_empty() {
            state.dirty_since = Instant::now();
        }
        match opened {
            Ok(opened) => (state.naming.held, state.naming.grant) = opened,
            Err(_) => {
                // It may be open all the same, and a fold will see to that.
                state.naming.held.get_or_insert(0);
                state.naming.rest();
            }
        }
    }

    /// Spares `sink` the chunks that these entries have stored. Returns the floor that this relies on.
    pub fn skip_stored(&self, sink: &Batches, entries: &[Arc<Entry>]) -> Option<u64> {
        let held = self.state.lock().naming.held?;
        let named = entries.iter().filter_map(|entry| entry.named.as_deref());
        let named = named.filter(|named| named.floor >= held);
        sink.skip(named.clone().flat_map(|named| &named.chunks));
        named.map(|named| named.floor).min()
    }

    /// Makes a write visible and hands it to the journal. Returns the position after it.
    pub async fn write(
        &self,
        offset: u64,
        data: Bytes,
        streaming: Option<&Streaming<'_>>,
    ) -> Result<u64, DiskError> {
        let floor = streaming.and_then(|streaming| streaming.floor);
        let part = |at: usize| {
            let (part, start) =
                (data.slice(at..data.len().min(at + ENTRY_BYTES_MAX)), offset + at as u64);
            self.apply(start..start + part.len() as u64, Some(part), floor)
        };
        if (1..=ENTRY_BYTES_MAX).contains(&data.len()) {
            return part(0).await;
        }
        let parts = Vec::from_iter((0..data.len()).step_by(ENTRY_BYTES_MAX).map(part));
        Ok(try_join_all(parts).await?.into_iter().max().unwrap_or(0))
    }

    /// The same for one entry. With a `floor`, its data is stored first.
    pub async fn apply(
        &self,
        range: Range<u64>,
        data: Option<Bytes>,
        floor: Option<u64>,
    ) -> Result<u64, DiskError> {
        if let Some(error) = self.journal.full() {
            return Err(error);
        }
        let _budget = match self.budget.clone().try_acquire_many_owned(cost(data.as_ref())) {
            Ok(budget) => Some(budget),
            Err(_) => self.await_budget(cost(data.as_ref())).boxed().await?,
        };
        let named = match data.as_ref().zip(floor) {
            Some((data, floor)) => {
                self.store_ahead(range.clone(), data.clone(), floor).boxed().await
            }
            None => None,
        };
        loop {
            let released = self.writes_released.notified();
            {
                let mut state = self.state.lock();
                if state.detaching {
                    return Err(self.lease.fenced());
                }
                if state.holds == 0 {
                    let entry = Entry { position: state.end, range, data, named, _budget };
                    return Ok(self.append(&mut state, Arc::new(entry)));
                }
            }
            released.await;
        }
    }

    async fn await_budget(&self, cost: u32) -> Result<Option<OwnedSemaphorePermit>, DiskError> {
        let mut site_full = self.site_full.subscribe();
        let wait = async {
            tokio::select! {
                biased;
                budget = self.budget.clone().acquire_many_owned(cost) => Ok(budget.ok()),
                Ok(full) = site_full.wait_for(Option::is_some) => {
                    Err(full.clone().expect("it was waited for"))
                }
            }
        };
        crate::metrics::timed("fold", wait).await.0
    }

    async fn store_ahead(&self, range: Range<u64>, data: Bytes, floor: u64) -> Option<Box<Named>> {
        let named = rpc::spawn_blocking(move || Named::cut(range, &data, floor)).await.ok()??;
        let put = self.shared.site.put(named.chunks.clone(), floor);
        if !matches!(timeout(STORE_PATIENCE, put).await, Ok(Ok(()))) {
            self.state.lock().naming.rest();
            return None;
        }
        Some(Box::new(named))
    }
}
