//! The one table of the chunks that a link node is bringing, and of who waits for each.
//!
//! A **run** is one caller's list of chunks. Runs may overlap: a chunk crosses on the trip of
//! whichever reaches it first, so the most urgent sets its turn. A run ends when all its chunks are
//! settled, and returns those that it must look for again.

use foldhash::HashMap;
use format::Fingerprint;
use site::Holder;

use crate::LinkError;
use crate::maps::Against;
use crate::wire::{Item, PAGE_BYTES_USUAL};

/// A chunk that this site may lack.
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
    /// Whether it is one of a few that each of many disks needs.
    pub is_convoyed: bool,
    /// Who held its claim at the last try.
    pub holder: Option<Holder>,
}

impl Want {
    pub fn by_id(id: Fingerprint) -> Want {
        Want {
            id,
            item: Item::Id(id),
            against: Against::Nothing,
            bytes: if id.is_page() { PAGE_BYTES_USUAL } else { 32 << 10 },
            due: 0,
            is_scattered: false,
            is_convoyed: false,
            holder: None,
        }
    }
}

pub fn total_bytes(wants: &[Want]) -> u64 {
    wants.iter().map(|want| want.bytes as u64).sum()
}

/// The chunks to look for again, or why a run's own trip failed.
pub type Outcome = Result<Vec<Want>, LinkError>;

/// What became of a chunk on a trip or in a look-up.
#[derive(Clone, Copy)]
pub enum Fate<'a> {
    /// It is durable at this job's floor. Another job may have a higher one.
    Stored {
        job: u64,
    },
    /// Only `run` knows how to ask for it in this way.
    Deferred {
        run: u64,
        want: &'a Want,
    },
    Unknown,
}

#[derive(Default)]
struct Entry {
    trip: Option<u64>,
    /// In the order that they came, each with the bytes that it expects.
    runs: Vec<(u64, usize)>,
}

struct Run {
    job: u64,
    unsettled: usize,
    /// Of all its chunks that are not known to be durable, settled or not.
    lacking_bytes: u64,
    later: Vec<Want>,
}

#[derive(Default)]
pub struct Wants {
    chunks: HashMap<Fingerprint, Entry>,
    runs: HashMap<u64, Run>,
    pub finished: Vec<(u64, Outcome)>,
}

impl Wants {
    /// Drops repeats from `wants`. Returns the chunks that no run of this job has entered before.
    pub fn enter(&mut self, run: u64, job: u64, wants: &mut Vec<Want>) -> Vec<Fingerprint> {
        let mut new = Vec::new();
        wants.retain(|want| {
            let runs = &mut self.chunks.entry(want.id).or_default().runs;
            if runs.last().is_some_and(|(last, _)| *last == run) {
                return false;
            }
            let is_of_job =
                |(other, _): &(u64, _)| self.runs.get(other).is_some_and(|other| other.job == job);
            if !runs.iter().any(is_of_job) {
                new.push(want.id);
            }
            runs.push((run, want.bytes));
            true
        });
        if wants.is_empty() {
            self.finished.push((run, Ok(Vec::new())));
        } else {
            let (unsettled, lacking_bytes) = (wants.len(), total_bytes(wants));
            self.runs.insert(run, Run { job, unsettled, lacking_bytes, later: Vec::new() });
        }
        new
    }

    pub fn is_open(&self, run: u64) -> bool {
        self.runs.contains_key(&run)
    }

    pub fn lacking_bytes(&self, run: u64) -> Option<u64> {
        Some(self.runs.get(&run)?.lacking_bytes)
    }

    pub fn trip_of(&self, id: Fingerprint) -> Option<u64> {
        self.chunks.get(&id)?.trip
    }

    /// Whether `run` waits for the chunk, and no trip has it.
    pub fn is_queued(&self, run: u64, id: Fingerprint) -> bool {
        self.queued_runs(id).any(|other| other == run)
    }

    /// The first of a job's runs for which [`Self::is_queued`] holds.
    pub fn first_queued(&self, job: u64, id: Fingerprint) -> Option<u64> {
        self.queued_runs(id).find(|run| self.runs.get(run).is_some_and(|run| run.job == job))
    }

    fn queued_runs(&self, id: Fingerprint) -> impl Iterator<Item = u64> {
        let entry = self.chunks.get(&id).filter(|entry| entry.trip.is_none());
        entry.into_iter().flat_map(|entry| &entry.runs).map(|(run, _)| *run)
    }

    pub fn set_trip(&mut self, id: Fingerprint, trip: u64) {
        self.chunks.entry(id).or_default().trip = Some(trip);
    }

    /// Takes a chunk off its trip, for `run` to queue again. The other runs may have dropped it
    /// from their queues, so they look for it again.
    pub fn put_back(&mut self, run: u64, id: Fingerprint) {
        let runs = &mut self.chunks.entry(id).or_default().runs;
        let runs = Vec::from_iter(
            runs.extract_if(.., |(other, _)| *other == run && self.runs.contains_key(&run)),
        );
        self.settle(id, Fate::Unknown);
        self.chunks.extend((!runs.is_empty()).then_some((id, Entry { trip: None, runs })));
    }

    pub fn settle(&mut self, id: Fingerprint, fate: Fate) {
        for (number, bytes) in self.chunks.remove(&id).unwrap_or_default().runs {
            let Some(run) = self.runs.get_mut(&number) else { continue };
            let by_id = || Want { bytes, ..Want::by_id(id) };
            run.later.extend(match fate {
                Fate::Stored { job } if job == run.job => {
                    run.lacking_bytes -= bytes as u64;
                    None
                }
                Fate::Deferred { run, want } if run == number => Some(want.clone()),
                Fate::Deferred { want, .. } => {
                    Some(Want { holder: want.holder.clone(), ..by_id() })
                }
                Fate::Stored { .. } | Fate::Unknown => Some(by_id()),
            });
            run.unsettled -= 1;
            if run.unsettled == 0 {
                let later = std::mem::take(&mut run.later);
                self.runs.remove(&number);
                self.finished.push((number, Ok(later)));
            }
        }
        if self.chunks.is_empty() {
            self.chunks.shrink_to(0);
        }
    }

    /// Ends a run early. `queued` are its chunks that it has put on no trip.
    pub fn withdraw(&mut self, run: u64, queued: impl Iterator<Item = Fingerprint>) {
        self.runs.remove(&run);
        for id in queued {
            let Some(entry) = self.chunks.get_mut(&id) else { continue };
            entry.runs.retain(|(other, _)| *other != run);
            if entry.runs.is_empty() && entry.trip.is_none() {
                self.chunks.remove(&id);
            }
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty() && self.runs.is_empty()
    }
}
