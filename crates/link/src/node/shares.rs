//! Leaves a chunk that several disks' boot sets name to the first of their tasks.
//!
//! Claims would do as much, at the price of credit and several look-ups for each disk.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use format::Fingerprint;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::flight::Want;

/// Turns true when a task has brought its chunks. It closes when the task ends either way.
type Outcome = watch::Receiver<bool>;

#[derive(Default)]
pub struct Shares(Mutex<HashMap<Fingerprint, Outcome>>);

/// One task's chunks, which are free again once it is dropped.
pub struct Share<'a> {
    shares: &'a Shares,
    ids: Vec<Fingerprint>,
    brought: watch::Sender<bool>,
}

/// Chunks that other tasks have taken.
pub struct Others(Vec<(Want, Outcome)>);

impl Shares {
    pub fn take(&self, wants: Vec<Want>) -> (Share<'_>, Vec<Want>, Others) {
        let (brought, outcome) = watch::channel(false);
        let (mut taken, mut own, mut others) = (self.0.lock(), Vec::new(), Vec::new());
        for want in wants {
            match taken.entry(want.id) {
                Entry::Occupied(other) => others.push((want, other.get().clone())),
                Entry::Vacant(free) => {
                    free.insert(outcome.clone());
                    own.push(want);
                }
            }
        }
        let ids = own.iter().map(|want| want.id).collect();
        (Share { shares: self, ids, brought }, own, Others(others))
    }
}

impl Share<'_> {
    pub fn finish(self) {
        self.brought.send_replace(true);
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let mut taken = self.shares.0.lock();
        self.ids.iter().for_each(|id| _ = taken.remove(id));
        if taken.is_empty() {
            taken.shrink_to_fit();
        }
    }
}

impl Others {
    /// Waits for those tasks, and returns the chunks of any that failed.
    pub async fn left_undone(self) -> Vec<Want> {
        let mut undone = Vec::new();
        for (want, mut outcome) in self.0 {
            if outcome.wait_for(|brought| *brought).await.is_err() {
                undone.push(want);
            }
        }
        undone
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_chunk_is_left_to_the_first_task_unless_that_fails() {
        let wants = |names: &[u8]| {
            Vec::from_iter(names.iter().map(|name| Want::by_id(Fingerprint::of_data(&[*name]))))
        };
        let ids = |wants: Vec<Want>| Vec::from_iter(wants.iter().map(|want| want.id));
        let shares = Shares::default();
        let ((done, ..), (failed, ..)) = (shares.take(wants(&[1])), shares.take(wants(&[2])));
        let (_third, own, others) = shares.take(wants(&[1, 2, 3]));
        assert_eq!(ids(own), ids(wants(&[3])));
        done.finish();
        drop(failed);
        assert_eq!(ids(others.left_undone().await), ids(wants(&[2])));
        assert_eq!(ids(shares.take(wants(&[2, 3])).1), ids(wants(&[2])));
    }
}
