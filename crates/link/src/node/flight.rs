//! One trip over the link: claim, look again, ask, verify, store, release.
//!
//! A claim is released only once its chunk is durable or the trip has failed, and whoever takes it
//! next looks in the site before asking. So a confirmed chunk is never asked for again. A flight
//! never waits on another's claim, so no two can wait on each other.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use format::{Chunk, Fingerprint, Packed};
use parking_lot::Mutex;
use site::{Claims, Holder, Verdict};
use tokio::sync::watch;

use super::overtake::Overtaker;
use super::{Job, LinkNode};
use crate::calls::Join;
use crate::code::{Decoder, Entry, hashed_bytes};
use crate::maps::{self, Against};
use crate::metrics::{METRICS, timed};
use crate::remote::Remote;
use crate::room::Held;
use crate::wire::{Disk, Item, PAGE_BYTES_USUAL, Piece};
use crate::{Class, LinkError, blocking, site_for};

/// A guest waits this long for a slower class to bring a chunk, and then has it sent again.
const PROMOTED_WAIT_MAX: Duration = Duration::from_millis(2500);
/// A site that is slower than this to say what it lacks is asked for the bytes instead.
const GLANCE_PATIENCE: Duration = Duration::from_secs(1);

/// A chunk that this site lacks.
#[derive(Clone, Debug)]
pub struct Want {
    pub id: Fingerprint,
    pub item: Item,
    pub against: Against,
    /// Its length, or a guess at it.
    pub bytes: usize,
    /// About how many bytes a guest will read before it needs this one.
    pub due: u64,
    /// Whether it is one of a few among many that the site has. Those mostly code to very little.
    pub is_scattered: bool,
    /// Who held its claim at the last try.
    pub holder: Option<Holder>,
}

impl Want {
    /// The memory for the chunk and its basis.
    fn bytes_to_open(&self) -> usize {
        match &self.against {
            Against::Nothing => self.bytes,
            Against::Page(_) | Against::Range(_) => 2 * self.bytes,
            Against::Chunks { hashes, .. } => self.bytes + hashed_bytes(hashes),
        }
    }

    pub fn by_id(id: Fingerprint) -> Want {
        let bytes = if id.is_page() { PAGE_BYTES_USUAL } else { 32 << 10 };
        Want {
            id,
            item: Item::Id(id),
            against: Against::Nothing,
            bytes,
            due: 0,
            is_scattered: false,
            holder: None,
        }
    }
}

pub type Arrived = Arc<Vec<(Fingerprint, Packed)>>;
type Listed = (Class, watch::Receiver<Option<Arrived>>, Arc<Overtaker>);

/// This node's trips, for those who wait on their claims.
#[derive(Clone, Default)]
pub struct Flights(Arc<Mutex<HashMap<u64, Listed>>>);

impl Flights {
    pub async fn join(&self, join: Join) -> Vec<(Fingerprint, Packed)> {
        let Some((class, mut arrived, overtaker)) = self.0.lock().get(&join.flight).cloned() else {
            return Vec::new();
        };
        if join.urgent.is_empty() {
            while arrived.changed().await.is_ok() {}
            return Vec::new();
        }
        let patience = if class == Class::Demand { Duration::MAX } else { PROMOTED_WAIT_MAX };
        tokio::select! {
                    biased;
                    _ = tokio::time::timeout(patience, arrived.wait_for(Option::is_some)) => {}
        () = overtaker.source_falls_silent() => {}
                    Some(early) = overtaker.get(&join.urgent) => {
                        return early.iter().map(|chunk| (chunk.id(), chunk.pack())).collect();
                    }
                }
        let chunks = arrived.borrow().clone().unwrap_or_default();
        chunks.iter().filter(|(id, _)| join.urgent.contains(id)).cloned().collect()
    }
}

/// Lists a trip in [`Flights`] until it is dropped.
struct Listing {
    flights: Flights,
    number: u64,
    arrived: watch::Sender<Option<Arrived>>,
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.flights.0.lock().remove(&self.number);
    }
}

pub struct Flight {
    node: Arc<LinkNode>,
    job: Arc<Job>,
    class: Class,
    claims: Claims,
    listing: Listing,
    pub overtaker: Arc<Overtaker>,
    again: HashSet<Fingerprint>,
    /// What to ask for.
    pub wants: Vec<Want>,
    /// What must be tried again: chunks that others have claimed, or that came in an unusable form.
    pub later: Vec<Want>,
    /// For a demand, the chunks that turned out to be in the site, and those that have arrived.
    pub found: Vec<Chunk>,
    pub arrived: Arrived,
    /// The length of the data among them.
    data_bytes: u64,

    /// The room for the coded piece, and later for the packed chunks.
    pub room: Option<Held>,
}

impl Flight {
    /// Claims the chunks, which are distinct, and keeps those that the site still lacks. With
    /// `needs_bytes`, it also reads those that the site has.
    pub async fn board(
        node: &Arc<LinkNode>,
        job: &Arc<Job>,
        class: Class,
        number: u64,
        wants: Vec<Want>,
        needs_bytes: bool,
    ) -> Result<Flight, LinkError> {
        let (arrived, receiver) = watch::channel(None);
        let listing = Listing { flights: node.flights.clone(), number, arrived };
        let overtaker = Arc::<Overtaker>::default();
        node.flights.0.lock().insert(listing.number, (class, receiver, overtaker.clone()));

        let bids = wants.iter().map(|want| (want.id, want.holder.clone())).collect();
        let site = site_for(&node.site, class);
        let claim = async {
            match needs_bytes {
                true => Ok(site.claim(listing.number, bids).await),
                // No guest relies on a stamp, and raising one would make it wait for a sync.
                false if class == Class::Demand => {
                    site.with_patience(GLANCE_PATIENCE).claim_lacking(listing.number, bids, 0).await
                }
                false => site.claim_lacking(listing.number, bids, job.floor()).await,
            }
        };
        let (claims, verdicts) = timed(class, "claim", claim).await?;
        let (mut granted, mut later, mut again) = (Vec::new(), Vec::new(), HashSet::new());
        for (want, verdict) in wants.into_iter().zip(verdicts) {
            match verdict {
                Verdict::Held(holder) => later.push(Want { holder: Some(holder), ..want }),
                Verdict::Granted { again: repeat } => {
                    again.extend(repeat.then_some(want.id));
                    granted.push(want);
                }
                Verdict::Stored => {}
            }
        }

        let (mut wants, mut found) = (granted, Vec::new());
        if needs_bytes {
            // A guest needs readable bytes, not an index entry: this is how a lost chunk returns.
            let ids: Vec<_> = wants.iter().map(|want| want.id).collect();
            found.extend(
                timed(class, "look", site.find(&ids))
                    .await
                    .unwrap_or_default()
                    .into_iter()
                    .flatten(),
            );
            wants.retain(|want| !found.iter().any(|chunk| chunk.id() == want.id));
        }
        Ok(Flight {
            node: node.clone(),
            job: job.clone(),
            class,
            claims,
            listing,
            overtaker,
            again,
            wants,
            later,
            found,
            arrived: Arc::default(),
            data_bytes: 0,

            room: None,
        })
    }

    /// Looks for chunks here that resemble the wanted ones, and returns what to tell the source.
    pub async fn compare(&mut self, disk: Disk) -> Vec<(u16, Bytes)> {
        let sought = Vec::from_iter(self.wants.iter().map(|want| (want.id, want.item)));
        let found = self.node.kin.find(&site_for(&self.node.site, self.class), disk, &sought).await;
        for (want, against) in self.wants.iter_mut().zip(found) {
            against.into_iter().for_each(|against| want.against = against);
        }
        let held = (0..).zip(&self.wants).filter_map(|(position, want)| match &want.against {
            Against::Chunks { hashes, .. } => Some((position, hashes.clone())),
            _ => None,
        });
        held.collect()
    }

    /// The request's items. From here on they count as asked for, and other claims are let go.
    pub fn depart(&mut self) -> Vec<Item> {
        self.claims.unconfirmed = self.wants.iter().map(|want| want.id).collect();
        self.claims.split_off_idle().release_at_leisure();
        self.wants.iter().map(|want| want.item).collect()
    }

    pub fn count_bytes(&self, received: u64, sent: u64) {
        self.node.traffic.count(self.class, received, sent);
        self.job.stats.lock().link_bytes += received + sent;
    }

    /// Verifies the reply, shows its chunks to whoever waits, and returns them once there is room to
    /// store them. What the source left off stays in `wants`, unclaimed. `pass_on` gets the decoder
    /// as soon as the next piece can have it.
    pub async fn arrive(
        &mut self,
        remote: &Remote,
        disk: Option<Disk>,
        mut decoder: Decoder,
        piece: Piece,
        pass_on: impl FnOnce(Decoder),
    ) -> Result<Vec<Chunk>, LinkError> {
        let bad = || {
            METRICS.bad_pieces.inc();
            let why = format!(
                "link node {} of the source sent bytes that fail verification; check that node",
                remote.peer.name
            );
            remote.mark_down(&why);
            LinkError::Unavailable(why)
        };
        let count = piece.count as usize;
        if !(1..=self.wants.len()).contains(&count) {
            return Err(bad());
        }
        let (node, class) = (self.node.clone(), self.class);
        let rooms = &node.rooms[class as usize];
        let raw_bytes = self.wants[..count].iter().map(Want::bytes_to_open).sum();
        let mut raw = timed(class, "raw", rooms.raw.take(raw_bytes)).await;
        let (entries, decoder) = blocking(class, move || (decoder.entries(piece), decoder)).await;
        let entries = entries.ok_or_else(bad)?;
        pass_on(decoder);
        self.room = None;
        // A chunk that is named by its fingerprint may be longer than was guessed.
        raw.resize(raw_bytes.max(entries.iter().map(Entry::len).sum()));

        let sent: Vec<_> = self.wants.drain(..count).collect();
        let needed = |(want, entry): (&Want, &Entry)| {
            if entry.is_delta { want.against.clone() } else { Against::Nothing }
        };
        let against: Vec<_> = sent.iter().zip(&entries).map(needed).collect();
        let basis = disk.and_then(|disk| disk.basis);
        let pages = self.node.pages.for_class(class);
        let bases =
            maps::bases(&site_for(&self.node.site, self.class), &pages, basis, &against).await;
        let opened = blocking(class, move || {
            let each = sent.into_iter().zip(entries).zip(bases);
            Vec::from_iter(each.map(|((want, entry), basis)| {
                (entry.is_forwarded, entry.open_to_store(want.id, basis.as_deref()), want)
            }))
        });
        let (mut chunks, mut arrived) = (Vec::new(), Vec::new());
        let (mut opened, early) = tokio::join!(opened, self.overtaker.close());
        let came_early = |want: &Want| early.get(&want.id).and_then(Option::as_ref);
        let left_off = self.wants.extract_if(.., |want| came_early(want).is_some());
        opened.extend(left_off.map(|want| (false, None, want)));
        for (is_forwarded, chunk, want) in opened {
            // The source does not verify what it forwards, and forwards only what is named by place.
            let was_verified = !is_forwarded || !matches!(want.item, Item::At { .. });
            let chunk =
                chunk.or_else(|| came_early(&want).map(|chunk| (chunk.pack(), chunk.clone())));
            match (chunk, &want.against) {
                (Some((packed, chunk)), _) => {
                    arrived.push((want.id, packed));
                    chunks.push(chunk);
                }
                (None, Against::Nothing) if was_verified && !early.contains_key(&want.id) => {
                    return Err(bad());
                }
                // Perhaps this site has lost the basis, the source's copy has rotted, or the chunk
                // was to come early and did not.
                (None, _) => self.later.push(Want { bytes: want.bytes, ..Want::by_id(want.id) }),
            }
        }

        let data = chunks.iter().filter(|chunk| !chunk.id().is_page());
        self.data_bytes = data.map(|chunk| chunk.bytes().len() as u64).sum();
        let again = chunks.iter().filter(|chunk| self.again.contains(&chunk.id())).count() as u64;
        METRICS.count_chunks(self.class, chunks.len() as u64);
        METRICS.chunks_again.inc_by(again);
        {
            let mut stats = self.job.stats.lock();
            stats.chunks_sent += chunks.len() as u64;
            stats.chunks_sent_again += again;
        }
        chunks
            .iter()
            .filter(|chunk| chunk.id().is_page())
            .for_each(|page| self.node.pages.remember(page));
        if !self.wants.is_empty() {
            self.wants.iter().for_each(|want| _ = self.claims.unconfirmed.remove(&want.id));
            self.claims.split_off_idle().release().await;
        }
        self.arrived = Arc::new(arrived);
        self.listing.arrived.send_replace(Some(self.arrived.clone()));
        let packed_bytes = self.arrived.iter().map(|(_, packed)| packed.bytes().len()).sum();
        self.room = Some(timed(class, "room", rooms.unstored.take(packed_bytes)).await);
        Ok(chunks)
    }

    /// Makes what arrived durable, and only then releases the claims. Returns [`Flight::later`].
    pub async fn land(mut self) -> Result<Vec<Want>, LinkError> {
        if !self.arrived.is_empty() {
            // A task cannot go on until its pages are here, but has plenty of data in flight.
            let site = match self.class {
                Class::Bulk if !self.arrived[0].0.is_page() => self.node.site.unhurried(),
                Class::Bulk => self.node.site.streaming(),
                // Guests have their bytes already, but staging may be waiting for a page.
                Class::Demand if !self.arrived[0].0.is_page() => self.node.site.unhurried(),
                Class::Demand | Class::Boot => self.node.site.gathering(),
            };
            let store = site.put_packed(self.arrived.to_vec(), self.job.floor());
            timed(self.class, "store", store).await?;
            self.job.stats.lock().landed_bytes += self.data_bytes;
        }
        self.arrived.iter().for_each(|(id, _)| _ = self.claims.unconfirmed.remove(id));
        self.claims.release_at_leisure();
        Ok(self.later)
    }
}
